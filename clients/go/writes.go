package meridian

import (
	"context"
	"encoding/json"
)

// Ack says how far a plain write must have got before it is answered.
type Ack string

const (
	// Global is in the global log, and on disk in two regions.
	Global Ack = "global"
	// Regional is durable in this region. It works while the region is cut off, but the write is lost
	// if the whole region is destroyed before it is merged into the global log.
	Regional Ack = "regional"
)

// Written is how one of many writes ended. A regional ack has no Position.
type Written struct {
	Position Position
	Err      error
}

// Write sets attributes of one entity, and waits for a [Global] ack. It replaces whatever they held,
// unless it has an [Update.AsOf].
func (c *Client) Write(ctx context.Context, update Update) (Position, error) {
	return c.PrepareWrite(update, Global).sendOnce(ctx)
}

// WriteRegional is Write with a [Regional] ack.
func (c *Client) WriteRegional(ctx context.Context, update Update) error {
	_, err := c.PrepareWrite(update, Regional).sendOnce(ctx)
	return err
}

// WriteMany makes up to 1,000 plain writes, which succeed or fail one by one, in order for each
// entity. If any is still unknown when the context ends, so is the whole call.
func (c *Client) WriteMany(ctx context.Context, updates []Update, ack Ack) ([]Written, error) {
	return c.PrepareWriteMany(updates, ack).sendOnce(ctx)
}

// WriteIf applies all of the updates atomically, if all of the conditions hold at the commit. It
// cannot conflict, however busy the entities are, so prefer it to Transact where it will do.
func (c *Client) WriteIf(ctx context.Context, conditions []Condition, updates ...Update) (Position, error) {
	return c.PrepareWriteIf(conditions, updates...).sendOnce(ctx)
}

// PrepareWrite gives a write its id, and sends nothing.
func (c *Client) PrepareWrite(update Update, ack Ack) *Request[Position] {
	var reply struct{ Position Position }
	it := c.plainWrites("write", []Update{update}, ack)
	it.reply = &reply
	return &Request[Position]{it, func() (Position, error) { return reply.Position, nil }}
}

// PrepareWriteMany is PrepareWrite for WriteMany.
func (c *Client) PrepareWriteMany(updates []Update, ack Ack) *Request[[]Written] {
	it := c.plainWrites("writes", updates, ack)
	it.isAnswered = len(updates) == 0
	return &Request[[]Written]{it, func() (results []Written, _ error) {
		for _, part := range it.parts {
			results = append(results, *part.result)
		}
		return results, nil
	}}
}

// PrepareWriteIf is PrepareWrite for WriteIf.
func (c *Client) PrepareWriteIf(conditions []Condition, updates ...Update) *Request[Position] {
	return c.prepareCommit(nil, nil, conditions, updates, new(verdict), 0)
}

func (c *Client) plainWrites(path string, updates []Update, ack Ack) *call {
	it := &call{client: c, path: path, body: object{"ack": ack}}
	for _, update := range updates {
		it.parts = append(it.parts, &part{body: update.plain(), key: update.entity})
	}
	return it.withIDs()
}

type writeResult struct {
	Position Position
	Error    *failure
}

// takeResults leaves open those of many writes that are to be sent again.
func (d *delivery) takeResults(got answer) bool {
	var reply struct{ Results []writeResult }
	sent, stuck := d.open(), 0
	if json.Unmarshal(got.body, &reply) != nil || len(reply.Results) != len(sent) {
		return false
	}
	restamps := d.restamps
	var obstacle *Error
	for at, it := range sent {
		why := reply.Results[at].Error
		if why == nil {
			it.result = &Written{Position: reply.Results[at].Position}
			continue
		}
		d.refusal, it.keepsStamp = why.Message, true
		it.mayHaveRun = it.mayHaveRun || got.leavesDoubt(why)
		if why.isForgottenID() {
			d.noteForgotten(it, why)
		}
		endsDoubt := d.isRuledOutBy(why) || (d.isSettling && why.isForgottenID())
		switch {
		case !why.isFinal():
			d.retryAfter = max(d.retryAfter, why.retryAfter())
		case it.takesNewStamp() && restamps < mostRestamps:
			d.restamps = restamps + 1
		case it.mayHaveRun && !endsDoubt:
			stuck, obstacle = stuck+1, &why.Error
		default:
			it.result = &Written{Err: &why.Error}
		}
	}
	if d.isAnswered = len(d.open()) == 0; stuck == len(d.open()) {
		d.final = obstacle
	}
	return true
}

// failRest gives an error to those of many writes that never ran, if others have their results. The
// call as a whole has then had an effect, so it must not fail.
func (c *call) failRest(err *Error) *Error {
	rest := c.open()
	if err == nil || len(rest) == len(c.parts) || c.isInDoubt() {
		return err
	}
	for _, it := range rest {
		it.result = &Written{Err: err}
	}
	c.isAnswered = true
	return nil
}
