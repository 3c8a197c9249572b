package meridian

import (
	"cmp"
	"context"
	"errors"
	"maps"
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
	readable := sent.parts[0].key
	hasOnlyPointers := readable == "" && sent.pointers != nil
	if hasOnlyPointers {
		readable = sent.pointers[0].Entity
	}
	body := Latest().into(readBody([]string{cmp.Or(readable, "-")}, []string{"-"}))
	latest := call{client: sent.client, path: "read", body: body, reply: &last}
	// Only a plain write's own region knows of the writes that it has yet to merge.
	if sent.isPlainWrite() {
		latest.route, latest.region = sent.route, sent.parts[0].stamp.region
	}
	if err := latest.deliver(ctx); err != nil {
		return nil, err
	}
	positions, keys := make([]Position, len(sent.parts)), make([]string, len(sent.parts))
	for at, it := range sent.parts {
		keys[at] = it.key
	}
	slices.Sort(keys)
	err := sent.lookUnder(ctx, slices.Compact(keys), last.Position, positions)
	// The token may not read every key, so find those that the From writes can have meant.
	if errors.Is(err, ErrForbidden) && hasOnlyPointers {
		if keys, err = sent.keysHeld(ctx, last.Position); len(keys) > 0 {
			err = sent.lookUnder(ctx, keys, last.Position, positions)
		}
	}
	if err != nil {
		return nil, err
	}
	return positions, nil
}

// keysHeld gives, in order, every key that the call's pointers have held since it was made.
func (c *call) keysHeld(ctx context.Context, last Position) ([]string, error) {
	held := map[string]bool{}
	for _, pointer := range c.pointers {
		hold := func(values Values) {
			if key, _ := values[pointer.Attribute].(string); key != "" {
				held[key] = true
			}
		}
		first, err := c.client.Read(ctx, Exactly(*c.lookAfter), []string{pointer.Entity}, pointer.Attribute)
		if err != nil {
			return nil, err
		}
		hold(first.Entities[pointer.Entity])
		for event, err := range c.client.Watch(ctx, Filter{Entity: pointer.Entity, Marks: true}, After(*c.lookAfter)) {
			if err != nil {
				return nil, err
			}
			entry, _ := event.(Entry)
			for _, write := range entry.Writes {
				hold(write.Set)
			}
			if through, _ := event.ResumeAfter(); through >= last {
				break
			}
		}
	}
	return slices.Sorted(maps.Keys(held)), nil
}

// lookUnder fills in the positions of the parts that write these keys, which are sorted and distinct.
// If the token may not read all that the keys share, they are split where they differ.
func (c *call) lookUnder(ctx context.Context, keys []string, last Position, positions []Position) error {
	filter := filterFor(keys[0], keys[len(keys)-1])
	// It looks only for ids, so it does not matter whether a write has lost.
	marked := filter
	marked.Marks = true
	for event, err := range c.client.Watch(ctx, marked, After(*c.lookAfter)) {
		if errors.Is(err, ErrForbidden) && len(keys) > 1 {
			cut := 1 + slices.IndexFunc(keys[1:], func(it string) bool { return filterFor(keys[0], it) == filter })
			if err = c.lookUnder(ctx, keys[:cut], last, positions); err == nil {
				return c.lookUnder(ctx, keys[cut:], last, positions)
			}
		}
		if err != nil {
			return err
		}
		if entry, is := event.(Entry); is && c.isFrom(entry.ID.Client) {
			if at := entry.ID.Sequence - c.parts[0].sequence; at < uint64(len(positions)) {
				positions[at] = entry.Position
			}
		}
		if through, _ := event.ResumeAfter(); through >= last || !slices.Contains(positions, 0) {
			break
		}
	}
	return nil
}

// isFrom reports whether a name in the stream is that of the call's client. Any holder but the sender
// sees the sender's name before it.
func (c *call) isFrom(name string) bool {
	return name == c.name() || name == c.holder+":"+c.name()
}

// filterFor passes both keys, and all between them.
func filterFor(first, last string) Filter {
	if first == last {
		return Filter{Entity: first}
	}
	for !strings.HasPrefix(last, first) || !utf8.ValidString(first) {
		first = first[:len(first)-1]
	}
	return Filter{Prefix: first}
}
