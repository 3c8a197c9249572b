package meridian

// Optimistic transactions, as a function that is run until it commits.
//
// A rejection at position C lists every attribute that was read and has since been written, with its
// value at C. So what the function read, corrected by that list, is the snapshot at C, and the next
// run starts from that without asking a store.
//
// A run with nothing to commit is checked by reading the same again, at the latest position. If
// anything differs, the next run starts from there, and needs no check.
//
// A run that has seen pending values is checked by a transaction, however it ends. That follows their
// writers into the log, and lets their chain go on.
//
// The first pipelined run on a hot attribute is a rehearsal. What it writes is not sent, but is announced
// with the next run's reads, so that other callers need not wait for that run.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
)

// Later runs take no pending values, so that others' failures cannot use up the attempts.
const pipelinedRuns = 6

// TransactOption changes how a transaction is run.
type TransactOption int

const (
	// AllowStale leaves out the check of a run that only reads, or that fails. It then waits for no
	// other region, but may miss a write that another client made just before.
	AllowStale TransactOption = iota + 1
	// Pipelined is for a function that writes an attribute which many others write too. That then
	// takes many commits in each round trip between regions, and not one. If the function reads it by
	// name, it may be shown what the transaction before it has written but not yet committed, and is
	// run again if that one fails. Transact returns only once all that it saw is known to be true.
	// On such an attribute it is first run as a rehearsal, whose values others may be shown.
	//
	// It is not the default, because meanwhile the function may see a state that never existed, and
	// must not loop or panic on that. journal/chains.md has the measurements.
	Pipelined
)

// Transact runs body, and atomically commits what it wrote if nothing that it read has changed since.
// It returns the position of the commit, or of the snapshot if there was nothing to commit.
//
// After a conflict body is run again on fresh values, so it should have no other effects. If it
// returns an error, nothing is written. A run that only reads, or that fails, is checked too: it is run
// again if it has missed a write that was acked before this call.
func (c *Client) Transact(ctx context.Context, body func(context.Context, *Tx) error, options ...TransactOption) (Position, error) {
	ctx, cancel := c.limit(ctx)
	defer cancel()
	a := &attempt{ctx: ctx, client: c, options: options, rehearsal: object{"may_rehearse": true}}
	a.start(nil, views{}, false)
	for {
		if position, err := a.finish(a.call(body)); err != errRunAgain {
			return position, err
		}
		if a.runs > c.attempts || ctx.Err() != nil {
			why := fmt.Sprintf("the transaction did not commit in %d attempts", a.runs-1)
			return 0, &Error{Code: ErrContended, Message: why, cause: ctx.Err()}
		}
	}
}

// errRunAgain means that the next run is ready.
var errRunAgain = errors.New("run it again")

// attempt is a transaction in progress.
type attempt struct {
	ctx     context.Context
	client  *Client
	options []TransactOption
	anchor  string
	runs    int
	// rehearsal is what a pipelined read says of rehearsing.
	rehearsal object
	run
}

// run is what one run of the function has been given, and has done.
type run struct {
	snapshot *Position
	// known has been fetched, and seen is the part of it that the run depends on.
	known, seen views
	// mayBeStale says that the snapshot may predate the transaction. fetches read all that is known.
	mayBeStale bool
	fetches    []selection
	searches   []searchRead
	// failedFetch is the last error of a read.
	failedFetch error
	mayAssume   bool
	isRehearsal bool
	// assumed has the pending values that it has been given.
	assumed    map[Field]any
	conditions []Condition
	updates    []Update
	// writes counts those that the updates make.
	writes int
}

type selection struct{ entities, attributes []string }

// start readies the next run. A rejection may have brought the turn, and then there is nobody to wait for.
func (a *attempt) start(snapshot *Position, known views, wasRejected bool) {
	a.runs++
	a.run = run{snapshot: snapshot, known: known, seen: views{}, mayBeStale: snapshot == nil}
	a.mayAssume = slices.Contains(a.options, Pipelined) && snapshot == nil && !wasRejected && a.runs <= pipelinedRuns
}

func (a *attempt) position() Position {
	if a.snapshot == nil {
		return 0
	}
	return *a.snapshot
}

// finish commits or checks a run that ended with this error, or with none.
func (a *attempt) finish(ended error) (Position, error) {
	if ended == nil && (a.updates != nil || a.conditions != nil) {
		if a.isRehearsal && a.runs < a.client.attempts && a.ctx.Err() == nil {
			a.endRehearsal()
			return 0, errRunAgain
		}
		return a.commit()
	}
	isFailedFetch := a.failedFetch != nil && errors.Is(ended, a.failedFetch)
	position, err := a.position(), error(nil)
	if a.assumptions() != nil {
		position, err = a.confirm()
	} else if !isFailedFetch || isDisallowed(ended) {
		err = a.check()
	}
	var why *Error
	switch {
	case err != nil:
		return 0, err
	case ended == nil:
		return position, nil
	// The snapshot was dropped before the run had read it all.
	case isFailedFetch && a.snapshot != nil && errors.As(a.failedFetch, &why) && why.Kept != nil:
		a.start(nil, views{}, false)
		return 0, errRunAgain
	}
	return 0, ended
}

// endRehearsal readies a run that announces what this one has set of the attributes that it read.
func (a *attempt) endRehearsal() {
	left := map[Field]any{}
	for _, update := range a.updates {
		for _, it := range update.edits {
			if it.kind == "set" && a.seen.cover(update.entity, it.attribute) && !a.seen[update.entity].isWhole {
				left[Field{update.entity, it.attribute}] = it.operand
			}
		}
	}
	var announced []object
	for field, value := range left {
		announced = append(announced, object{"entity": field.Entity, "attribute": field.Attribute, "value": value})
	}
	a.rehearsal = nil
	if announced != nil {
		a.rehearsal = object{"announced": announced}
	}
	a.start(nil, views{}, false)
}

// isDisallowed reports whether a call had no effect because of what it asked for.
func isDisallowed(err error) bool {
	return !errors.Is(err, ErrUnknown) && (errors.Is(err, ErrInvalid) || errors.Is(err, ErrForbidden))
}

// check returns nil if a run with nothing to commit stands.
func (a *attempt) check() error {
	if !a.mayBeStale || slices.Contains(a.options, AllowStale) {
		return nil
	}
	ended := a.run
	a.run = run{known: views{}}
	for _, it := range ended.fetches {
		if err := a.fetch(it, Latest()); err != nil {
			return err
		}
	}
	for _, search := range ended.searches {
		if hits, err := a.fetchHits(search, Latest()); err != nil {
			return err
		} else if !slices.Equal(hits, search.hits) {
			a.start(a.snapshot, a.known, false)
			return errRunAgain
		}
	}
	for key, view := range ended.seen {
		if !view.isUnchangedIn(a.known.of(key)) {
			a.start(a.snapshot, a.known, false)
			return errRunAgain
		}
	}
	return nil
}

// assumptions has a test for each pending value that the run has read.
func (a *attempt) assumptions() (tests []Condition) {
	for field, value := range a.assumed {
		if a.seen.cover(field.Entity, field.Attribute) {
			tests = append(tests, field.test("pending", value))
		}
	}
	return tests
}

func (a *attempt) reads() (reads []object) {
	for key, view := range a.seen {
		var names []string
		for name := range view.values {
			if _, isAssumed := a.assumed[Field{key, name}]; !isAssumed {
				names = append(names, name)
			}
		}
		if view.isWhole {
			reads = append(reads, object{"entity": key, "position": a.position()})
		} else if names != nil {
			reads = append(reads, object{"entity": key, "position": a.position(), "attributes": names})
		}
	}
	return reads
}

// confirm commits only what the run has read. That writes nothing, so its outcome is never unknown.
func (a *attempt) confirm() (Position, error) {
	a.conditions, a.updates = nil, nil
	position, err := a.commit()
	if errors.Is(err, ErrUnknown) {
		err = &Error{Code: ErrRefused, Message: "no gateway answered in time", cause: errors.Unwrap(err)}
	}
	return position, err
}

func (a *attempt) commit() (Position, error) {
	var hidden []Condition
	if tests := a.assumptions(); tests != nil {
		hidden = []Condition{All(tests...)}
	}
	var reply verdict
	request := a.client.prepareCommit(a.reads(), a.searchesJSON(), slices.Concat(hidden, a.conditions), a.updates, &reply, len(hidden))
	request.call.anchor = a.anchor
	position, err := request.sendOnce(a.ctx)
	a.anchor = request.call.anchor
	// A proxy may have repeated it, and a check would take its own commit for a conflict.
	if isDisallowed(err) && request.call.wasRelayed {
		return 0, err
	}
	// A stale value may be why, or a pending one.
	if isDisallowed(err) && hidden == nil {
		return 0, cmp.Or(a.check(), err)
	}
	if isDisallowed(err) && (a.conditions != nil || a.updates != nil) {
		if _, err := a.confirm(); err != nil {
			return 0, err
		}
	}
	if !errors.Is(err, ErrContended) {
		return position, err
	}
	if a.mayAssume && a.rehearsal["may_rehearse"] == true && !reply.ReadAgain {
		// What it read may be turning hot, and a retry with no read would miss its chain.
		a.start(nil, views{}, false)
	} else if reply.listsEveryChange() && len(a.assumed) == 0 {
		for _, conflict := range reply.Conflicts {
			a.seen.correct(conflict)
		}
		a.start(&reply.Position, a.seen, true)
	} else {
		a.start(nil, views{}, reply.Outcome == "rejected")
	}
	return 0, errRunAgain
}

// fetch reads whatever is not yet known. If the run has no snapshot yet, first chooses it.
func (a *attempt) fetch(wanted selection, first At) error {
	isKnown := func(key string) bool { return a.known.cover(key, wanted.attributes...) }
	wanted = selection{slices.DeleteFunc(slices.Clone(wanted.entities), isKnown), slices.Clone(wanted.attributes)}
	if a.snapshot != nil {
		if len(wanted.entities) == 0 {
			return nil
		}
		first = Exactly(*a.snapshot)
	}
	body := first.into(readBody(wanted.entities, wanted.attributes))
	if a.mayAssume {
		body["pipelined"] = true
		maps.Copy(body, a.rehearsal)
	}
	var reply readReply
	err := a.query("read", body, &reply)
	// An older gateway knows no rehearsals, and an announcement may be too large.
	if errors.Is(err, ErrInvalid) && a.mayAssume && a.rehearsal != nil {
		a.rehearsal = nil
		return a.fetch(wanted, first)
	}
	if err != nil {
		a.failedFetch = err
		return err
	}
	if reply.Rehearse {
		a.mayAssume, a.isRehearsal = false, true
	}
	a.snapshot, a.fetches = &reply.Position, append(a.fetches, wanted)
	if len(reply.Pending) > 0 && a.mayAssume {
		a.mayAssume, a.assumed = false, map[Field]any{}
		for _, it := range reply.Pending {
			// What the run has read already must not change under it.
			if !a.known.cover(it.Entity, it.Attribute) {
				a.assumed[it.Field] = it.Value.any
			}
		}
	}
	for key, values := range reply.Entities.entities() {
		a.known.of(key).learn(wanted.attributes, values)
	}
	for field, value := range a.assumed {
		a.known.of(field.Entity).values[field.Attribute] = value
	}
	return nil
}
