package meridian

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"unicode/utf8"
)

// FindInStream settles a request whose resend got [ErrTooOld], and so can no longer run.
//
// It gives the position at which the request took effect, or 0 if it never did: one for each of many
// writes, or else just one. The token must be able to read what the request writes. It fails with
// ErrTooOld if the stream no longer goes back far enough, and with ErrUnknown if any of it may yet run.
func (r *Request[T]) FindInStream(ctx context.Context) ([]Position, error) {
	sent := r.call
	if sent.mayYetRun() {
		return nil, &UnknownError[T]{r, &Error{Message: "send it again before looking for it"}}
	}
	if sent.lookAfter == nil {
		return nil, invalid("only a request whose resend was too old can be looked for")
	}
	var last struct{ Position Position }
	body := Latest().into(readBody([]string{cmp.Or(sent.parts[0].key, "-")}, []string{"-"}))
	latest := call{client: sent.client, path: "read", body: body, reply: &last}
	// Only a plain write's own region knows of the writes that it has yet to merge.
	if sent.isPlainWrite() {
		latest.route, latest.region = sent.route, sent.parts[0].stamp.region
	}
	if err := latest.deliver(ctx); err != nil {
		return nil, err
	}
	positions := make([]Position, len(sent.parts))
	for event, err := range sent.client.Watch(ctx, filterFor(sent.parts), After(*sent.lookAfter)) {
		if err != nil {
			return nil, err
		}
		if entry, is := event.(Entry); is && sent.isFrom(entry.ID.Client) {
			if at := entry.ID.Sequence - sent.first; at < uint64(len(positions)) {
				positions[at] = entry.Position
			}
		}
		if through, _ := event.ResumeAfter(); through >= last.Position || !slices.Contains(positions, 0) {
			break
		}
	}
	return positions, nil
}

// isFrom reports whether a name in the stream is that of the call's client. Any holder but the sender
// sees the sender's name before it.
func (c *call) isFrom(name string) bool {
	return name == c.client.name || name == c.holder+":"+c.client.name
}

// filterFor passes the key of every part.
func filterFor(parts []*part) Filter {
	shared := parts[0].key
	if !slices.ContainsFunc(parts, func(it *part) bool { return it.key != shared }) {
		return Filter{Entity: shared}
	}
	for _, it := range parts {
		for !strings.HasPrefix(it.key, shared) || !utf8.ValidString(shared) {
			shared = shared[:len(shared)-1]
		}
	}
	return Filter{Prefix: shared}
}
