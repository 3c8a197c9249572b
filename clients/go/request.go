package meridian

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"runtime"
	"slices"
	"time"
)

// Request is a write or a transaction with its id. However often it is sent, it takes effect at most
// once. One goroutine may use it at a time.
//
// Until it is answered or collected, the cluster is asked to remember its outcome and those of the
// later requests under the same [Client.Name]. So do not keep one for longer than you might send it.
type Request[T any] struct {
	call   *call
	result func() (T, error)
}

// Send sends the request until it is answered or the context ends. After that answer it sends
// nothing, and gives the same again. A [Regional] ack does not count: it can be lost with its region,
// so its write is sent again, and still takes effect only once.
func (r *Request[T]) Send(ctx context.Context) (T, error) {
	var none T
	r.call.reopenRegional()
	wasInDoubt := r.call.isInDoubt()
	switch err := r.call.failRest(r.call.deliver(ctx)); {
	case err == nil:
		if !r.call.isRegional() {
			r.call.release()
		}
		return r.result()
	// A forgotten id says nothing of an earlier send, so the caller must first have heard of the doubt.
	case r.call.isInDoubt() && !(wasInDoubt && err.Code == ErrTooOld && !r.call.mayYetRun()):
		return none, &UnknownError[T]{r, err}
	default:
		return none, err
	}
}

// sendOnce is for a request that the caller gets only if its outcome is unknown.
func (r *Request[T]) sendOnce(ctx context.Context) (T, error) {
	result, err := r.Send(ctx)
	if !errors.Is(err, ErrUnknown) {
		r.call.release()
	}
	return result, err
}

// call is what is sent to one path, with all that its sends so far have shown.
type call struct {
	client *Client
	path   string
	body   object
	stage  stage
	// reply is where the answer is decoded to. With many writes, their parts have it instead.
	reply any
	// parts has one for a write or a transaction, one for each of many writes, and none for a query.
	parts []*part
	// ownName and first are the name and the sequence that the client reserved for it.
	ownName             string
	first, settledBelow uint64
	// givenName is set if the caller chose its ids, so that another process may have sent it.
	givenName string
	// anchor is the bookmark of the answer that it goes on from, and then that of its own. A plain write has
	// none, since it would cover regional acks, which may be lost.
	anchor string
	// route and region are the only ones that it may go to, once they are set.
	route  *route
	region string
	// answeredIn is the region of its latest answer.
	answeredIn string
	// holder sent it last.
	holder string
	// onlyToken is set if every send that may have run had this one.
	onlyToken string
	// forgettings is how often the client had forgotten its bookmark when it was last sent.
	forgettings uint64
	// lookAfter is where to look for it in the stream, once its id has been forgotten.
	lookAfter *Position
	// pointers give a transaction's From writes their keys.
	pointers   []Field
	isAnswered bool
	// wasSent says that this process has tried to send it.
	wasSent bool
	// wasRelayed says that an HTTP proxy may have run it before the send that was last answered.
	wasRelayed bool
}

// part is what has an id of its own.
type part struct {
	body     object
	sequence uint64
	// key is one that it writes, or empty if none is known.
	key   string
	stamp stamp
	// keepsStamp holds it in the region that has answered others of its call.
	keepsStamp  bool
	mayHaveRun  bool
	isForgotten bool
	result      *Written
}

func (p *part) takesNewStamp() bool { return !p.mayHaveRun && !p.keepsStamp }

// withIDs numbers the parts.
func (c *call) withIDs() *call {
	c.ownName, c.first, c.settledBelow = c.client.sequences.reserve(c.client.name, len(c.parts), time.Now())
	for at, it := range c.parts {
		it.sequence = c.first + uint64(at)
	}
	runtime.AddCleanup(c, c.client.sequences.release, c.first)
	return c
}

// name is the client in its ids.
func (c *call) name() string { return cmp.Or(c.givenName, c.ownName) }

func (c *call) release() { c.client.sequences.release(c.first) }

func (c *call) isPlainWrite() bool { return c.path == "write" || c.path == "writes" }

// isMisdirected reports whether only a region other than that of its latest answer can take it, and the
// call has no route that is known to lead there.
func (c *call) isMisdirected() bool {
	wanted := c.region
	if c.givenName != "" && c.isPlainWrite() {
		wanted = c.parts[0].stamp.region
	}
	return c.route == nil && wanted != "" && c.answeredIn != "" && c.answeredIn != wanted
}

// mayLeaveRegion reports whether any region would take it.
func (c *call) mayLeaveRegion() bool {
	return c.route == nil && c.region == "" && !(c.givenName != "" && c.isPlainWrite())
}

func (c *call) isRegional() bool { return c.body["ack"] == Regional }

// reopenRegional puts in doubt each write that has had a regional ack, once the whole call has been
// answered. Otherwise a call that is admitted only in part would never end. It does so sooner if the client
// has forgotten its bookmark, as it must when acks have been lost.
func (c *call) reopenRegional() {
	if !c.isRegional() {
		return
	}
	wasAnswered, earlier := c.isAnswered, c.forgettings
	if c.forgettings = c.client.bookmarks.forgettings.Load(); !wasAnswered && c.forgettings == earlier {
		return
	}
	for _, it := range c.parts {
		if (it.result == nil && wasAnswered) || (it.result != nil && it.result.Err == nil) {
			it.result, it.mayHaveRun, c.isAnswered = nil, true, false
		}
	}
}

// open gives the parts that have no result yet.
func (c *call) open() []*part {
	return slices.DeleteFunc(slices.Clone(c.parts), func(it *part) bool { return it.result != nil })
}

func (c *call) isInDoubt() bool {
	return slices.ContainsFunc(c.open(), func(it *part) bool { return it.mayHaveRun })
}

func (c *call) mayYetRun() bool {
	mayRun := func(it *part) bool { return it.mayHaveRun && !it.isForgotten }
	return !c.isAnswered && slices.ContainsFunc(c.open(), mayRun)
}

// noteSending comes before each send.
func (c *call) noteSending(with *credentials) {
	if !c.isInDoubt() && len(c.open()) == len(c.parts) {
		c.onlyToken = with.token
	} else if c.onlyToken != with.token {
		c.onlyToken = ""
	}
	c.holder, c.wasSent = with.holder, true
}

// isRuledOutBy reports whether a gateway's error shows that no send has run.
func (c *call) isRuledOutBy(why *failure) bool {
	if why.Code == ErrForbidden && c.onlyToken != "" {
		// Every release holds a plain write to the same prefixes.
		return c.isPlainWrite() || why.InEverySend
	}
	return why.Code == ErrInvalid && (why.InEverySend || why.AsAWhole)
}

func (c *call) noteForgotten(it *part, why *failure) {
	it.isForgotten, it.keepsStamp = true, false
	if c.lookAfter == nil || *why.LookAfter < *c.lookAfter {
		c.lookAfter = why.LookAfter
	}
}

// json gives the body of the next send.
func (c *call) json(bookmark string, timeout time.Duration) ([]byte, error) {
	body := object{"bookmark": bookmark, "timeout_ms": max(1, timeout.Milliseconds())}
	maps.Copy(body, c.body)
	var parts []object
	for _, it := range c.open() {
		identified := maps.Clone(it.body)
		identified["id"] = object{
			"client": c.name(), "sequence": it.sequence,
			"settled_below": c.settledBelow, "stamp": it.stamp.text,
		}
		parts = append(parts, identified)
	}
	if c.path == "writes" {
		body["writes"] = parts
	} else if parts != nil {
		maps.Copy(body, parts[0])
	}
	encoded, err := encode(body)
	if err != nil {
		return nil, err
	}
	return json.Marshal(encoded)
}

// query makes a call that has no effect. It sends *anchor, and leaves the answer's bookmark there.
func (c *Client) query(ctx context.Context, path string, body object, anchor *string, reply any) error {
	return c.queryAt(ctx, "", path, body, anchor, reply)
}

func (c *Client) queryAt(ctx context.Context, at stage, path string, body object, anchor *string, reply any) error {
	it := call{client: c, path: path, body: body, stage: at, anchor: *anchor, reply: reply}
	if err := it.deliver(ctx); err != nil {
		return err
	}
	*anchor = it.anchor
	return nil
}
