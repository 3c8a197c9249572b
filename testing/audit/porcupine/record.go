// Turns the audit's calls on its pairs into a history. All the sends of one request are one operation, from the
// start of the first that may have run to the end of the first final answer.

package main

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"

	"github.com/anishathalye/porcupine"
)

const (
	prefix     = "audit/pair/"
	longestRow = 1 << 30
)

var noEffect = []int{0, 400, 401, 403, 410, 429, 503}

type id struct {
	Client   string
	Sequence int
}

type part struct {
	Entity, Equals string
	Set            struct{ V string }
}

type row struct {
	N          int
	Kind, Saw  string
	Start, End float64
	Status     *int // Nil if the request left and no answer came.
	Sent       struct {
		part
		ID                        id
		Latest                    bool
		Entities                  []string
		Reads, Conditions, Writes []part
	}
	Got struct {
		Outcome  string
		Entities map[string]struct{ V struct{ Value string } }
	}
}

func load(path string) ([]porcupine.Operation, error) {
	requests, err := sendsByRequest(path)
	if err != nil {
		return nil, err
	}
	var history []porcupine.Operation
	for sends := range maps.Values(requests) {
		call := porcupine.Operation{Call: math.MaxInt64, Return: math.MaxInt64}
		saw, isExpired := "", false
		for _, send := range sends {
			saw = cmp.Or(saw, send.Saw)
			if send.Status != nil && slices.Contains(noEffect, *send.Status) {
				continue
			}
			call.Call = min(call.Call, nanoseconds(send.Start))
			if send.isFinal() && nanoseconds(send.End) < call.Return {
				call.Return, call.Output = nanoseconds(send.End), send.answer()
				isExpired = send.Got.Outcome == "expired"
			}
		}
		switch {
		case call.Output != nil && !isExpired:
			call.Input = sends[0].request(saw)
			history = append(history, call)
		case call.Output == nil && call.Call != math.MaxInt64 && sends[0].Kind != "read":
			return nil, fmt.Errorf("the outcome of row %d was never settled", sends[0].N)
		}
	}
	slices.SortFunc(history, func(a, b porcupine.Operation) int { return cmp.Compare(a.Call, b.Call) })
	return history, nil
}

func sendsByRequest(path string) (map[id][]row, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	requests, lines := map[id][]row{}, bufio.NewScanner(file)
	lines.Buffer(nil, longestRow)
	for lines.Scan() {
		var it row
		if err := json.Unmarshal(lines.Bytes(), &it); err != nil {
			return nil, err
		}
		if it.Kind == "read" && it.Sent.Latest {
			requests[id{Sequence: it.N}] = []row{it}
		} else if it.Kind == "write" || it.Kind == "transact" {
			requests[it.Sent.ID] = append(requests[it.Sent.ID], it)
		}
	}
	return requests, lines.Err()
}

func (r row) isFinal() bool {
	return r.Status != nil && (*r.Status == 200 || *r.Status == 409)
}

// A transaction that names a position leaves the value that it read there in the record, as `saw`.
func (r row) request(saw string) request {
	switch sent := r.Sent; {
	case r.Kind == "read":
		return about(sent.Entities[0], request{kind: read})
	case r.Kind == "write":
		return about(sent.Entity, request{kind: write, value: sent.Set.V})
	default:
		test := slices.Concat(sent.Reads, sent.Conditions)[0]
		saw, value := cmp.Or(test.Equals, saw), sent.Writes[0].Set.V
		return about(test.Entity, request{kind: transact, saw: saw, value: value})
	}
}

// Keys are such as audit/pair/0/a.
func about(key string, sent request) request {
	sent.pair, sent.side = int(key[len(prefix)]-'0'), int(key[len(key)-1]-'a')
	return sent
}

func (r row) answer() answer {
	got := answer{committed: r.Got.Outcome == "committed"}
	for side, key := range r.Sent.Entities {
		got.values[side] = r.Got.Entities[key].V.Value
	}
	return got
}

func nanoseconds(seconds float64) int64 {
	return int64(seconds * 1e9)
}
