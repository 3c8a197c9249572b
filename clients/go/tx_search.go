package meridian

// A transaction's searches, whose whole results go to the certifier with it.

import (
	"math/big"
	"reflect"
	"slices"
)

// The cluster takes no more hits with one transaction.
const mostHits = 1000

// searchRead is a search of a run's snapshot. Its hits are in order.
type searchRead struct {
	attribute string
	equals    any
	hits      []string
}

// Search gives the keys of all the entities whose attribute equals value, in order, as the run's writes
// so far leave them. It is a conflict if another transaction adds an entity to that result, or takes one
// out. No other write is, even to a hit.
//
// It is invalid unless the attribute is both indexed and transactional; if there are over 1,000 hits;
// and in a [Pipelined] transaction.
func (tx *Tx) Search(attribute string, value any) (hits []string, _ error) {
	err := tx.step([]any{attribute, normal(value)}, func(a *attempt) error {
		search, err := a.search(attribute, normal(value))
		if err == nil {
			hits, err = a.hitsAfterWrites(search)
		}
		return err
	})
	return hits, err
}

func (a *attempt) search(attribute string, equals any) (search searchRead, err error) {
	if slices.Contains(a.options, Pipelined) {
		return search, invalid("a pipelined transaction cannot search, since the index has no pending values")
	}
	for _, made := range a.searches {
		if made.attribute == attribute && isSame(made.equals, equals) {
			return made, nil
		}
	}
	search = searchRead{attribute: attribute, equals: equals}
	if search.hits, err = a.fetchHits(search, Recent()); err == nil {
		a.searches = append(a.searches, search)
	} else {
		a.failedFetch = err
	}
	return search, err
}

// fetchHits makes a search on the snapshot. If the run has none yet, first chooses it.
func (a *attempt) fetchHits(search searchRead, first At) (hits []string, _ error) {
	if a.snapshot != nil {
		first = Exactly(*a.snapshot)
	}
	body := first.into(object{"where": object{search.attribute: search.equals}, "for_transaction": true, "limit": mostHits + 1})
	for {
		var reply searchReply
		if err := a.query("search", body, &reply); err != nil {
			return nil, err
		}
		a.snapshot, hits, body["page"] = &reply.Position, append(hits, reply.Entities...), reply.Next
		if len(hits) > mostHits {
			return nil, invalid("a transaction's search may have at most %d hits", mostHits)
		} else if reply.Next == "" {
			slices.Sort(hits)
			return hits, nil
		}
	}
}

func (a *attempt) hitsAfterWrites(search searchRead) ([]string, error) {
	hits := slices.Clone(search.hits)
	isSearched := func(it edit) bool { return it.attribute == search.attribute }
	for _, update := range a.updates {
		if !update.remove && !slices.ContainsFunc(update.edits, isSearched) {
			continue
		}
		entity, err := a.target(update)
		if err != nil {
			return nil, err
		} else if entity == "" {
			continue
		}
		value, _, err := a.written(Field{entity, search.attribute})
		if err != nil {
			return nil, err
		}
		at, wasHit := slices.BinarySearch(hits, entity)
		if isHit := areEqual(value, search.equals); isHit && !wasHit {
			hits = slices.Insert(hits, at, entity)
		} else if wasHit && !isHit {
			hits = slices.Delete(hits, at, at+1)
		}
	}
	return hits, nil
}

func (a *attempt) searchesJSON() (searches []object) {
	for _, it := range a.searches {
		searches = append(searches, object{"attribute": it.attribute, "equals": it.equals, "position": a.position(), "hits": it.hits})
	}
	return searches
}

// areEqual compares as the cluster does: integers and floats exactly, by value.
func areEqual(a, b any) bool {
	if first, second := exactly(a), exactly(b); first != nil && second != nil {
		return first.Cmp(second) == 0
	}
	return reflect.DeepEqual(a, b)
}

// exactly gives nil for anything but a number.
func exactly(value any) *big.Float {
	switch number := value.(type) {
	case int64:
		return new(big.Float).SetInt64(number)
	case float64:
		return big.NewFloat(number)
	}
	return nil
}
