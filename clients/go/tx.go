package meridian

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
)

// Tx is one run of a transaction's function. It reads from one snapshot, with its own writes laid over
// that. Goroutines may share it until the function returns; after that it does nothing. A wrong argument or
// a failed read fails the run, even if the function passes over the error.
type Tx struct {
	mutex    sync.Mutex
	attempt  *attempt
	hasEnded atomic.Bool
	// failure fails the whole run, which must not commit without one of its reads or writes.
	failure error
}

type txKey struct{}

// Unchecked allows a search or a scan inside a transaction's function, though what it finds may change
// before the commit.
func Unchecked(ctx context.Context) context.Context { return context.WithValue(ctx, txKey{}, nil) }

// outsideTransaction gives a body that cannot be sent, if ctx is that of a transaction's function.
func outsideTransaction(ctx context.Context, body object) object {
	if tx, has := ctx.Value(txKey{}).(*Tx); has && !tx.hasEnded.Load() {
		return object{"where": invalid("a transaction does not protect the client's search or scan, so its hits may have " +
			"changed by the commit; use Tx.Search, or pass Unchecked(ctx)")}
	}
	return body
}

// call runs the function once.
func (a *attempt) call(body func(context.Context, *Tx) error) error {
	tx := &Tx{attempt: a}
	err := body(context.WithValue(a.ctx, txKey{}, tx), tx)
	tx.mutex.Lock()
	defer tx.mutex.Unlock()
	tx.hasEnded.Store(true)
	if err != nil {
		return err
	}
	return tx.failure
}

// query tells the gateway whether the transaction has begun, since it sheds only one that has not.
func (a *attempt) query(path string, body object, reply any) error {
	at := laterCall
	if a.anchor == "" {
		at = firstCall
	}
	anchor := &a.anchor
	// A later read hands back the client's unmerged writes. If those were lost with their region, an anchor
	// that had them would keep the commit from ever being settled.
	if kept := a.anchor; a.snapshot != nil {
		anchor = &kept
	}
	return a.client.queryAt(a.ctx, at, path, body, anchor, reply)
}

// step first checks the arguments, which are given as they would be sent.
func (tx *Tx) step(arguments any, do func(*attempt) error) error {
	tx.mutex.Lock()
	defer tx.mutex.Unlock()
	if tx.hasEnded.Load() {
		return invalid("this run of the transaction's function has ended")
	}
	if tx.failure == nil {
		_, tx.failure = encode(arguments)
	}
	if tx.failure == nil {
		tx.failure = do(tx.attempt)
	}
	return tx.failure
}

// Get reads one attribute. It gives nil if that is absent.
func (tx *Tx) Get(entity, attribute string) (any, error) {
	found, err := tx.Read([]string{entity}, attribute)
	return found.Entities[entity][attribute], err
}

// Read reads several entities in one call. With no attributes named it reads them whole, and then
// conflicts with any write to them.
func (tx *Tx) Read(entities []string, attributes ...string) (Snapshot, error) {
	found := Snapshot{Entities: map[string]Values{}}
	err := tx.step([]any{entities, attributes}, func(a *attempt) error {
		err := a.fetch(selection{entities, attributes}, Recent())
		for at := 0; at < len(entities) && err == nil; at++ {
			found.Entities[entities[at]], err = a.entity(entities[at], attributes)
		}
		found.Position = a.position()
		return err
	})
	if err != nil {
		return Snapshot{}, err
	}
	return found, nil
}

// entity gives attributes that have been fetched, as the writes so far leave them.
func (a *attempt) entity(key string, names []string) (Values, error) {
	if len(names) == 0 {
		stored := a.known.of(key).values
		a.seen.of(key).learn(nil, stored)
		all := maps.Clone(stored)
		for _, update := range a.updates {
			for _, it := range update.edits {
				all[it.attribute] = nil
			}
		}
		names = slices.Sorted(maps.Keys(all))
	}
	values := Values{}
	for _, name := range names {
		value, isWritten, err := a.written(Field{key, name})
		if err == nil && !isWritten {
			value, err = a.stored(Field{key, name})
		}
		if err != nil {
			return nil, err
		}
		if value != nil {
			values[name] = normal(value)
		}
	}
	return values, nil
}

// Write adds writes, which apply after those so far. Nothing is sent until the function returns. If one
// cannot be applied, the run fails with that error.
func (tx *Tx) Write(updates ...Update) {
	for _, update := range updates {
		_ = tx.step(update.writes(), func(a *attempt) error { return a.write(update) })
	}
}

// Require has the transaction declined, and not run again, unless the condition holds where it
// commits. It is tested after the writes so far.
func (tx *Tx) Require(condition Condition) {
	_ = tx.step(conditionsJSON([]Condition{condition}), func(a *attempt) error {
		if a.writes > 0 {
			condition = All(condition)
			condition.json["after_writes"] = a.writes
		}
		a.conditions = append(a.conditions, condition)
		return nil
	})
}
