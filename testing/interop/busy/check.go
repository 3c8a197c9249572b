package main

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"sort"
	"time"

	"meridian.example/meridian.git/clients/go"
)

// Breaches has the evidence for each rule that was broken.
type Breaches map[string][]string

func (b Breaches) add(rule string, evidence ...any) {
	b[rule] = append(b[rule], fmt.Sprintf("%+v", evidence))
}

type version struct {
	position meridian.Position
	cell     Cell
	count    int64
}

// replay has every state of each entity, and the position of each tag.
type replay struct {
	versions map[string][]version
	entries  map[string]Entry
}

func (r replay) at(key string, position meridian.Position) version {
	all := r.versions[key]
	if count := sort.Search(len(all), func(it int) bool { return all[it].position > position }); count > 0 {
		return all[count-1]
	}
	return version{}
}

// shows is whether the state at the position has what the call saw. A function is shown no marks.
func (r replay) shows(call Call, position meridian.Position) bool {
	for key, saw := range call.Saw {
		if cell := r.at(key, position).cell; cell.By != saw.By || (call.isRead() && cell != saw) {
			return false
		}
	}
	return true
}

func (c Call) isRead() bool { return c.Kind == "read" || c.Kind == "latest" }

func check(record Record) Breaches {
	breaches := Breaches{}
	for _, other := range record.Watches[1:] {
		if !reflect.DeepEqual(other, record.Watches[0]) {
			breaches.add("10, 17: the regions' watches differ", len(other), len(record.Watches[0]))
		}
	}
	log := replayLog(record.Watches[0], breaches)
	checkOutcomes(record.Calls, log, breaches)
	checkOrder(record.Calls, log, breaches)
	return breaches
}

func replayLog(log []Entry, breaches Breaches) replay {
	r, last := replay{map[string][]version{}, map[string]Entry{}}, meridian.Position(0)
	for _, entry := range log {
		if first, ran := r.entries[entry.Tag]; ran {
			breaches.add("8: it ran twice", first, entry)
		}
		if entry.Position <= last {
			breaches.add("10: positions fell", last, entry)
		}
		r.entries[entry.Tag], last = entry, entry.Position
		for nth, key := range entry.Writes {
			next := r.at(key, entry.Position)
			if count := entry.Counts[nth]; count != 0 {
				if count != next.count+1 {
					breaches.add("6: an increment was lost or repeated", next, entry)
				}
				next.count = count
			}
			if next.position = entry.Position; entry.AsOf == 0 || entry.AsOf >= next.cell.Mark {
				next.cell = Cell{entry.Tag, entry.AsOf}
			}
			r.versions[key] = append(r.versions[key], next)
		}
	}
	return r
}

func checkOutcomes(calls []Call, log replay, breaches Breaches) {
	unsent := maps.Clone(log.entries)
	for _, call := range calls {
		entry, ran := log.entries[call.Tag]
		delete(unsent, call.Tag)
		switch {
		case call.Outcome == Wrong:
			breaches.add("23: a good request got an error that it must not", call)
		case call.Outcome == Unknown:
			breaches.add("9: it was never settled", call)
		case call.WasTooOld:
			breaches.add("8: its id was forgotten within its quota", call)
		}
		switch {
		case ran && (call.Outcome == NoEffect || call.Outcome == Aborted):
			breaches.add("7: it ran, and was told that it had no effect", call, entry)
		case call.Outcome == Done && call.Tag != "" && (!ran || (call.Kind != "regional" && call.Position != entry.Position)):
			breaches.add("1: its ack is not in the log", call, entry)
		case ran && (!slices.Equal(entry.Writes, call.Writes) || entry.AsOf != call.AsOf):
			breaches.add("2: the entry is not the request", call, entry)
		case ran && !log.shows(call, entry.Position-1):
			breaches.add("6: it committed on a stale read", call)
		case call.Outcome == Done && call.Tag == "" && !log.shows(call, call.Position):
			breaches.add("3: it is not the snapshot at its position", call)
		}
	}
	for _, entry := range unsent {
		breaches.add("15: nobody sent it", entry)
	}
}

// acks tells the highest position that had been given by any time.
type acks []Call

func (a acks) sorted() acks {
	slices.SortFunc(a, func(x, y Call) int { return cmp.Compare(x.End, y.End) })
	for nth := 1; nth < len(a); nth++ {
		a[nth].Position = max(a[nth].Position, a[nth-1].Position)
	}
	return a
}

func (a acks) before(moment time.Duration) meridian.Position {
	if count := sort.Search(len(a), func(it int) bool { return a[it].End >= moment }); count > 0 {
		return a[count-1].Position
	}
	return 0
}

func checkOrder(calls []Call, log replay, breaches Breaches) {
	done, given := []Call{}, map[string]acks{}
	for _, call := range calls {
		if call.Tag != "" {
			call.Position = log.entries[call.Tag].Position
		}
		if call.Outcome != Done || call.Position == 0 {
			continue
		}
		done, given[call.Caller] = append(done, call), append(given[call.Caller], call)
		if call.Kind == "regional" {
			given[call.Region] = append(given[call.Region], call)
		} else if call.Tag != "" {
			given["global"] = append(given["global"], call)
		}
	}
	for _, it := range given {
		it.sorted()
	}
	for _, call := range calls {
		if call.Outcome != Aborted {
			continue
		}
		earliest := given["global"].before(call.Start)
		for _, saw := range call.Saw {
			earliest = max(earliest, log.entries[saw.By].Position)
		}
		if !log.shows(call, earliest) {
			breaches.add("3, 6: a function failed on values that were stale, or never committed", call, earliest)
		}
	}
	for _, call := range done {
		own, anywhere := given[call.Caller].before(call.Start), given["global"].before(call.Start)
		if call.Kind == "regional" {
			anywhere = max(anywhere, given[call.Region].before(call.Start))
		}
		switch {
		case call.Tag == "" && !call.isRead():
			// A function that only reads names where its reads held. They must also hold this late.
			if floor := max(own, anywhere); call.Position < floor && !log.shows(call, floor) {
				breaches.add("6: a function that only read missed an earlier ack", call, floor)
			}
		case call.Position < own:
			breaches.add("4, 14: its client went back", call, own)
		case call.Kind != "read" && call.Position < anywhere:
			breaches.add("11: it is before an earlier ack", call, anywhere)
		}
	}
}
