package meridian

import (
	"context"
	"iter"
	"maps"
)

// Query matches the entities that pass all of its tests.
type Query struct {
	// Where has, for each attribute, an exact value, an [AnyOf] or a [Range].
	Where Values
	// Text has words, each of which must be in some text attribute.
	Text string
	// Sort names an ordered attribute. Hits that lack it come last, and ties go by key.
	Sort       string
	Descending bool
	// Attributes are read from each hit.
	Attributes []string
	// Count asks for the number of hits in all pages.
	Count bool
}

// AnyOf matches an indexed attribute that has one of these values.
type AnyOf []any

// Range matches an ordered attribute that meets each of its bounds that is not nil.
type Range struct{ LessThan, AtMost, GreaterThan, AtLeast any }

// Hits is a page of the keys that match.
type Hits struct {
	Page[string]
	// Values has the query's Attributes, for each key.
	Values map[string]Values
	// Count is 0 unless the query asked for it.
	Count int64
	// Marks has those of the Values that have any, by key.
	Marks map[string]Marks
}

func (q Query) json() object {
	where := object{}
	for name, test := range q.Where {
		where[name] = testJSON(test)
	}
	body := object{"where": where, "text": q.Text, "count": q.Count}
	if q.Sort != "" || q.Descending {
		body["sort"] = object{"attribute": q.Sort, "descending": q.Descending}
	}
	if len(q.Attributes) > 0 {
		body["attributes"] = q.Attributes
	}
	return body
}

func testJSON(test any) any {
	switch test := test.(type) {
	case AnyOf:
		var values []any
		for _, it := range test {
			values = append(values, normal(it))
		}
		return object{"any_of": values}
	case Range:
		bounds := object{}
		for name, bound := range (object{
			"less_than": test.LessThan, "at_most": test.AtMost,
			"greater_than": test.GreaterThan, "at_least": test.AtLeast,
		}) {
			if bound != nil {
				bounds[name] = normal(bound)
			}
		}
		return bounds
	}
	return normal(test)
}

type searchReply struct {
	pageHead
	Entities []string
	Values   cells
	Count    int64
}

// Search lists the keys that match. An error is the last thing that it yields.
func (c *Client) Search(ctx context.Context, query Query, paging Paging) iter.Seq2[Hits, error] {
	return func(yield func(Hits, error) bool) {
		body, count := outsideTransaction(ctx, query.json()), int64(0)
		for reply, err := range pages[searchReply](ctx, c, "search", body, paging) {
			// Every page has the same count, so it is asked for only once.
			body["count"], count = false, max(count, reply.Count)
			if !yield(Hits{Page[string]{reply.Position, reply.Entities, reply.Next, false}, reply.Values.entities(), count, reply.Values.marks()}, err) {
				return
			}
		}
	}
}

// Count gives the exact number of entities that match, and fetches none of them.
func (c *Client) Count(ctx context.Context, at At, query Query) (int64, error) {
	var reply searchReply
	body := at.into(outsideTransaction(ctx, query.json()))
	body["count"], body["limit"] = true, 0
	err := c.query(ctx, "search", body, new(string), &reply)
	return reply.Count, err
}

// ScanPage is some whole entities. Their keys come after those of the page before.
type ScanPage struct {
	Snapshot
	// Partial says that the next page has more attributes of this one's last entity.
	Partial bool
	// Next is as in a [Page].
	Next string
}

// Scan lists the entities whose keys start with prefix, and needs no index. An error is the last thing
// that it yields.
func (c *Client) Scan(ctx context.Context, prefix string, paging Paging) iter.Seq2[ScanPage, error] {
	return c.scan(ctx, object{"prefix": prefix}, paging)
}

// ScanWithMarks is Scan, but also gives the marks of removed attributes, and entities that have only those.
func (c *Client) ScanWithMarks(ctx context.Context, prefix string, paging Paging) iter.Seq2[ScanPage, error] {
	return c.scan(ctx, object{"prefix": prefix, "marks": true}, paging)
}

func (c *Client) scan(ctx context.Context, question object, paging Paging) iter.Seq2[ScanPage, error] {
	type scanReply struct {
		pageHead
		Entities cells
		Partial  bool
	}
	return func(yield func(ScanPage, error) bool) {
		for reply, err := range pages[scanReply](ctx, c, "scan", outsideTransaction(ctx, maps.Clone(question)), paging) {
			if !yield(ScanPage{reply.Entities.snapshot(reply.Position, reply.Redacted), reply.Partial, reply.Next}, err) {
				return
			}
		}
	}
}
