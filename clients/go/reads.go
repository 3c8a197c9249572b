package meridian

import (
	"context"
	"iter"
	"time"
)

// At chooses a snapshot. Its zero value is [Recent].
type At struct {
	field string
	value any
}

// Recent includes all that this client has written and seen, and waits for no other region.
func Recent() At { return At{} }

// Latest also includes everything that was globally acked, anywhere, before the call.
func Latest() At { return At{"latest", true} }

// AtLeast is a recent snapshot that includes this position.
func AtLeast(position Position) At { return At{"at_least", position} }

// Exactly is the snapshot at this position.
func Exactly(position Position) At { return At{"at", position} }

// AtTime is the snapshot at the last position that was merged at or before this time.
func AtTime(moment time.Time) At { return At{"at_time", formatTime(moment)} }

func (a At) into(body object) object {
	if a.field != "" {
		body[a.field] = a.value
	}
	return body
}

// Snapshot is some entities as they were at one position. An absent entity has no values.
type Snapshot struct {
	Position Position
	Entities map[string]Values
	// Marks has those of the entities that have any. A transaction's reads have none.
	Marks map[string]Marks
	// Redacted says that it is from before a purge, so entities that have been erased since may be missing.
	Redacted bool
}

type readReply struct {
	Position Position
	Entities cells
	Pending  []foundValue
	Rehearse bool
	Redacted bool
}

func readBody(entities, attributes []string) object {
	if len(attributes) == 0 {
		return object{"entities": entities}
	}
	return object{"entities": entities, "attributes": attributes}
}

// Get reads one whole entity from a [Recent] snapshot.
func (c *Client) Get(ctx context.Context, entity string) (Values, error) {
	found, err := c.Read(ctx, Recent(), []string{entity})
	return found.Entities[entity], err
}

// Read reads up to 1,000 entities from one snapshot. With no attributes named, it gives them all.
func (c *Client) Read(ctx context.Context, at At, entities []string, attributes ...string) (Snapshot, error) {
	var reply readReply
	if err := c.query(ctx, "read", at.into(readBody(entities, attributes)), new(string), &reply); err != nil {
		return Snapshot{}, err
	}
	return reply.Entities.snapshot(reply.Position, reply.Redacted), nil
}

// Paging says which pages of a listing to give. Its zero value is all of a recent one.
type Paging struct {
	At At
	// Limit is the most in one page. The default is 100.
	Limit int
	// Page is an earlier page's Next, to go on from there.
	Page string
}

// Page is part of a listing. All of a listing's pages are from one position.
type Page[T any] struct {
	Position Position
	Items    []T
	// Next goes on from here, in this client or another. It is empty on the last page.
	Next string
	// Redacted is as in a [Snapshot].
	Redacted bool
}

type pageHead struct {
	Position Position
	Next     string `json:"next_page"`
	Redacted bool
}

func (h pageHead) next() string { return h.Next }

// pages yields each answer to a listing. It changes body as it goes.
func pages[R interface{ next() string }](ctx context.Context, c *Client, path string, body object, paging Paging) iter.Seq2[R, error] {
	return func(yield func(R, error) bool) {
		body, token, anchor := paging.At.into(body), paging.Page, ""
		if paging.Limit != 0 {
			body["limit"] = paging.Limit
		}
		for {
			if token != "" {
				body["page"] = token
			}
			var reply R
			err := c.query(ctx, path, body, &anchor, &reply)
			if token = reply.next(); !yield(reply, err) || err != nil || token == "" {
				return
			}
		}
	}
}

// Change is what one position did to an entity.
type Change struct {
	Position Position
	// Removed says that the whole entity was removed before Set was applied.
	Removed bool
	// Set has nil for each attribute that was removed.
	Set Values
	// Time and Origin are as in an [Entry]. An import has neither.
	Time   time.Time
	Origin string
	// Forgotten says that this is no change: those through its position are past the retention.
	Forgotten bool
	// AsOf and SetAsOf are as in a [Write].
	AsOf, SetAsOf int64
	// Erased says that the removal was an erasure, so forget whatever you have kept of the entity's past.
	Erased bool
}

type historyReply struct {
	pageHead
	Changes []struct {
		writeJSON
		Position  Position
		Time      time.Time
		Origin    string
		Forgotten bool
	}
}

func (r historyReply) page() Page[Change] {
	page := Page[Change]{Position: r.Position, Next: r.Next, Redacted: r.Redacted}
	for _, it := range r.Changes {
		page.Items = append(page.Items, Change{it.Position, it.Remove, it.write().Set, it.Time, it.Origin, it.Forgotten, it.AsOf, it.SetAsOf, it.Erased})
	}
	return page
}

// History lists an entity's writes, oldest first. An error is the last thing that it yields.
func (c *Client) History(ctx context.Context, entity string, paging Paging) iter.Seq2[Page[Change], error] {
	return func(yield func(Page[Change], error) bool) {
		for reply, err := range pages[historyReply](ctx, c, "history", object{"entity": entity}, paging) {
			if !yield(reply.page(), err) {
				return
			}
		}
	}
}
