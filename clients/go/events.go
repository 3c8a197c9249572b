package meridian

import "time"

// Event is an [Entry], a [Progress] or a [SnapshotPage].
type Event interface {
	// ResumeAfter is the position to save once this has been handled, with the client's bookmark.
	// There is none in the middle of a snapshot.
	ResumeAfter() (position Position, ok bool)
}

// Entry is a committed write or transaction, with those of its writes that pass the filter.
type Entry struct {
	Position Position
	// Time is when it was merged into the global log.
	Time time.Time
	// Origin is the region that took it.
	Origin string
	// ID is zero if its request had none.
	ID     ID
	Writes []Write
}

// ID names a write or a transaction.
type ID struct {
	Client   string
	Sequence uint64
}

// Write is what an entry did to one entity. Removed, Erased and Set are as in a [Change].
type Write struct {
	Entity  string
	Removed bool
	Set     Values
	// AsOf is a plain write's mark, or 0. With one, Set is only what was asked for, and may have lost on
	// any attribute. SetAsOf is a transaction's mark, or 0.
	AsOf, SetAsOf int64
	// Values and Marks are the whole entity just after the entry, in a watch with Values.
	Values Values
	Marks  Marks
	Erased bool
}

// Progress says that nothing else matched through its position.
type Progress struct{ Position Position }

// SnapshotPage is part of the state that a watch starts from.
type SnapshotPage struct {
	Snapshot
	// First says to drop any earlier pages: a snapshot that cannot be resumed starts over.
	First bool
	// More says that another page follows.
	More bool
	// Partial says that the next page has more attributes of this one's last entity.
	Partial bool
}

// ResumeAfter implements [Event].
func (e Entry) ResumeAfter() (Position, bool) { return e.Position, true }

// ResumeAfter implements [Event].
func (p Progress) ResumeAfter() (Position, bool) { return p.Position, true }

// ResumeAfter implements [Event].
func (p SnapshotPage) ResumeAfter() (Position, bool) { return p.Position, !p.More }

type writeJSON struct {
	Entity  string
	Remove  bool
	Erased  bool
	Set     map[string]value
	AsOf    int64 `json:"as_of"`
	SetAsOf int64 `json:"set_as_of"`
	Values  entityCells
}

func (w writeJSON) write() Write {
	set := make(Values, len(w.Set))
	for name, it := range w.Set {
		set[name] = it.any
	}
	write := Write{Entity: w.Entity, Removed: w.Remove, Set: set, AsOf: w.AsOf, SetAsOf: w.SetAsOf, Erased: w.Erased}
	if w.Values != nil {
		write.Values, write.Marks = w.Values.values(), w.Values.marks()
	}
	return write
}

type eventJSON struct {
	envelope
	Position      Position
	Time          time.Time
	Origin        string
	ID            ID
	Writes        []writeJSON
	Entities      cells
	More, Partial bool
	NextPage      string `json:"next_page"`
}

// event gives nil for a later release's kind.
func (e eventJSON) event(name string, isFirst bool) Event {
	switch name {
	case "":
		entry := Entry{Position: e.Position, Time: e.Time, Origin: e.Origin, ID: e.ID}
		for _, it := range e.Writes {
			entry.Writes = append(entry.Writes, it.write())
		}
		return entry
	case "progress":
		return Progress{e.Position}
	case "snapshot":
		return SnapshotPage{e.Entities.snapshot(e.Position, false), isFirst, e.More, e.Partial}
	}
	return nil
}
