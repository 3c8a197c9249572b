package meridian

import (
	"context"
	"encoding/json"
	"strconv"
)

// RequestID is all that a cluster needs to recognise a resend, from any process.
//
// Make one with [Client.NewID], and save its String before the request is first sent. Every client
// library reads and writes the same text.
type RequestID struct {
	Client string `json:"client"`
	// Sequence is that of the request. Many writes take consecutive ones, from this.
	Sequence uint64 `json:"sequence"`
	// SettledBelow promises never to resend a lower sequence of this name, so that the cluster can
	// forget it.
	SettledBelow uint64 `json:"settled_below"`
	Stamp        string `json:"stamp"`
	// Region is that of the stamp. No other region takes a plain write with this id.
	Region json.Number `json:"region,omitempty"`
	// Holder is that of the token that it was made with. Another's would send a different id.
	Holder string `json:"holder,omitempty"`
}

// NewID makes an id for [Request.WithID]. No other request may have this name and sequence. It asks a
// gateway for a stamp, and a plain write can go only to that one's region.
func (c *Client) NewID(ctx context.Context, name string, sequence uint64) (RequestID, error) {
	var reply struct{ Stamp string }
	asked := call{client: c, path: "stamp", reply: &reply}
	if err := asked.deliver(ctx); err != nil {
		return RequestID{}, err
	}
	id := RequestID{Client: name, Sequence: sequence, Stamp: reply.Stamp, Holder: asked.holder}
	if _, err := strconv.Atoi(asked.answeredIn); err == nil {
		id.Region = json.Number(asked.answeredIn)
	}
	return id, id.check()
}

// ParseRequestID reads what [RequestID.String] gave.
func ParseRequestID(text string) (RequestID, error) {
	var id RequestID
	var required struct{ Sequence *uint64 }
	if json.Unmarshal([]byte(text), &id) != nil || json.Unmarshal([]byte(text), &required) != nil || required.Sequence == nil {
		return RequestID{}, invalid("the saved id is malformed")
	}
	return id, id.check()
}

// String gives the text to save.
func (id RequestID) String() string {
	text, _ := json.Marshal(id)
	return string(text)
}

func (id RequestID) check() error {
	if id.Client == "" || id.Stamp == "" || id.SettledBelow > id.Sequence {
		return invalid("an id needs a name, a stamp, and a sequence that is at least its SettledBelow")
	}
	return nil
}

// WithID gives a request that has yet to be sent this id, in place of the client's own, and returns it.
//
// An earlier process may have sent the request, so [Request.Send] treats it as one whose outcome is
// unknown: it gives the first outcome, and never says that nothing has run unless the request is
// invalid in every send.
//
// It panics if the request has been sent, since that could then take effect twice.
func (r *Request[T]) WithID(id RequestID) *Request[T] {
	c, err := r.call, id.check()
	if c.wasSent {
		panic("meridian: a request that has been sent must keep its id")
	}
	c.release()
	c.givenName, c.settledBelow, c.holder = id.Client, id.SettledBelow, id.Holder
	for at, it := range c.parts {
		it.sequence, it.stamp = id.Sequence+uint64(at), stamp{text: id.Stamp, region: id.Region.String()}
		it.mayHaveRun = err == nil
		if err != nil {
			it.body = object{"entity": err}
		}
	}
	return r
}
