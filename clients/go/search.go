package meridian

import (
	"context"
	"iter"
)

// Query matches the entities that pass all of its tests.
type Query struct {
	// Where has the exact values of indexed attributes.
	Where Values
	// Text has words, each of which must be in some text attribute.
	Text string
	// Unchecked allows it inside a transaction's function, though its hits may change before the commit.
	Unchecked bool
}

type searchReply struct {
	pageHead
	Entities []string
}

func (r searchReply) page() (Page[string], string) {
	return Page[string]{r.Position, r.Entities, r.Next}, r.Next
}

// Search lists the keys that match. An error is the last thing that it yields.
func (c *Client) Search(ctx context.Context, query Query, paging Paging) iter.Seq2[Page[string], error] {
	return pages[searchReply](ctx, c, "search", func() object {
		if isInTransaction(ctx) && !query.Unchecked {
			return object{"where": invalid("a transaction does not protect a search, so its hits may have " +
				"changed by the commit; keep a counter or a list in an entity and read that, or set Unchecked")}
		}
		where := object{}
		for name, it := range query.Where {
			where[name] = normal(it)
		}
		return object{"where": where, "text": query.Text}
	}, paging)
}
