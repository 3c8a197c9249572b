package main

import (
	"errors"
	"sync"
	"time"

	"meridian.example/meridian.git/clients/go"
)

// Outcome is what a caller was last told.
type Outcome string

const (
	Done     Outcome = "done"
	NoEffect Outcome = "no effect"
	// Aborted is a function's own error, which it returned because of what it saw.
	Aborted Outcome = "aborted"
	Unknown Outcome = "unknown"
	// Wrong is an error that a good request must never get.
	Wrong Outcome = "wrong"
)

// Cell is an entity's attribute `by`, which has the tag of the request that set it, and its mark.
type Cell struct {
	By   string
	Mark int64
}

// Call is one request, or one run of a transaction's function, or one read.
type Call struct {
	Caller, Library, Region, Kind string
	Start, End                    time.Duration
	Outcome                       Outcome
	Message                       string `json:",omitempty"`
	Position                      meridian.Position
	// Tag is what it writes to each of Writes. No other call has the same.
	Tag    string   `json:",omitempty"`
	Writes []string `json:",omitempty"`
	AsOf   int64    `json:",omitempty"`
	// Saw is what a read or a function found.
	Saw map[string]Cell `json:",omitempty"`
	// WasUnknown says that the outcome came from a resend, or from the stream if WasTooOld.
	WasUnknown, WasTooOld bool
}

// Entry is an event of a watch. A transaction that is no swap also raises the attribute `n` of each entity by one.
type Entry struct {
	Position meridian.Position
	Tag      string
	AsOf     int64
	Writes   []string
	Counts   []int64
}

// Record has every call, and the whole log as each region's watch gave it.
type Record struct {
	Calls   []Call
	Watches [][]Entry
}

var (
	began      = time.Now()
	record     Record
	recordLock sync.Mutex
	errAborted = errors.New("aborted")
)

func now() time.Duration { return time.Since(began) }

func (c Call) save() {
	recordLock.Lock()
	defer recordLock.Unlock()
	record.Calls = append(record.Calls, c)
}

// ended gives the call with what a library has just returned for it.
func (c Call) ended(position meridian.Position, err error) Call {
	c.End, c.Position, c.Outcome, c.Message = now(), position, Done, ""
	if err != nil {
		c.Position, c.Outcome, c.Message = 0, outcomeOf(err), err.Error()
	}
	return c
}

func outcomeOf(err error) Outcome {
	switch {
	case errors.Is(err, meridian.ErrUnknown):
		return Unknown
	case errors.Is(err, errAborted):
		return Aborted
	case errors.Is(err, meridian.ErrRefused), errors.Is(err, meridian.ErrContended), errors.Is(err, meridian.ErrDeclined):
		return NoEffect
	}
	return Wrong
}
