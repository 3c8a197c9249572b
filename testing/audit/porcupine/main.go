// Asks Porcupine whether the calls on the audit's pairs are linearizable:
//
//	go run . FOLDER/pairs.jsonl
//
// It goes by the times of calls and the values in them, and uses neither positions nor the log.
// Then it plants wrong answers in that history, each of which Porcupine must refuse.
package main

import (
	"fmt"
	"log"
	"os"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

const timeout = time.Minute

// The values of a pair's two entities. An absent one is empty, and none is written twice.
type values [2]string

type kind int

const (
	read kind = iota
	write
	transact
)

// A write sets one side. A transaction sets both, if that side is still what its caller saw.
type request struct {
	kind       kind
	pair, side int
	saw, value string
}

type answer struct {
	values    values
	committed bool
}

var model = porcupine.Model{
	Partition: byPair,
	Init:      func() any { return values{} },
	Step: func(state, input, output any) (bool, any) {
		now, sent, got := state.(values), input.(request), output.(answer)
		switch {
		case sent.kind == read:
			return got.values == now, now
		case sent.kind == write:
			now[sent.side] = sent.value
			return true, now
		case now[sent.side] == sent.saw:
			return got.committed, values{sent.value, sent.value}
		default:
			return !got.committed, now
		}
	},
}

func byPair(history []porcupine.Operation) (pairs [][]porcupine.Operation) {
	for _, call := range history {
		pair := call.Input.(request).pair
		for len(pairs) <= pair {
			pairs = append(pairs, nil)
		}
		pairs[pair] = append(pairs[pair], call)
	}
	return pairs
}

// A plant changes one answer, and says whether that call had a place for it.
type plant struct {
	name  string
	alter func(sent request, got *answer, history []porcupine.Operation, at int) bool
}

var plants = []plant{
	{"a stale read", func(sent request, got *answer, history []porcupine.Operation, at int) bool {
		// Of two reads that ended before this one began, the later saw the earlier's values replaced.
		later := readBefore(history, sent.pair, history[at].Call)
		if sent.kind != read || later == nil {
			return false
		}
		earlier := readBefore(history, sent.pair, later.Call)
		if earlier == nil || earlier.Output == later.Output {
			return false
		}
		*got = earlier.Output.(answer)
		return true
	}},
	{"half a transaction", func(sent request, got *answer, history []porcupine.Operation, at int) bool {
		earlier := readBefore(history, sent.pair, history[at].Call)
		if sent.kind != read || earlier == nil || got.values[0] != got.values[1] {
			return false
		}
		old := earlier.Output.(answer).values[1]
		got.values[1] = old
		return old != got.values[0]
	}},
	{"two winners of one race", func(sent request, got *answer, history []porcupine.Operation, _ int) bool {
		hasLost := sent.kind == transact && !got.committed
		got.committed = true
		return hasLost && slices.ContainsFunc(history, func(call porcupine.Operation) bool {
			rival := call.Input.(request)
			return rival.kind == transact && call.Output.(answer).committed &&
				rival.pair == sent.pair && rival.saw == sent.saw
		})
	}},
	{"a rejection that took effect", func(sent request, got *answer, history []porcupine.Operation, _ int) bool {
		got.committed = false
		return sent.kind == transact && slices.ContainsFunc(history, func(call porcupine.Operation) bool {
			return call.Output.(answer).values[0] == sent.value
		})
	}},
}

// The last read of the pair to begin, of those that ended before this time.
func readBefore(history []porcupine.Operation, pair int, time int64) *porcupine.Operation {
	for _, call := range slices.Backward(history) {
		if sent := call.Input.(request); sent.kind == read && sent.pair == pair && call.Return < time {
			return &call
		}
	}
	return nil
}

// What Porcupine says once the plant is in the second half of the history.
func (p plant) try(history []porcupine.Operation) porcupine.CheckResult {
	for at := len(history) / 2; at < len(history); at++ {
		got := history[at].Output.(answer)
		if p.alter(history[at].Input.(request), &got, history, at) {
			planted := slices.Clone(history)
			planted[at].Output = got
			return porcupine.CheckOperationsTimeout(model, planted, timeout)
		}
	}
	return "no place for it"
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("give the path of an audit's pairs.jsonl")
	}
	history, err := load(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	counts := map[kind]int{}
	for _, call := range history {
		counts[call.Input.(request).kind]++
	}
	result := porcupine.CheckOperationsTimeout(model, history, timeout)
	fmt.Printf("%d reads, %d writes, %d transactions: %s\n",
		counts[read], counts[write], counts[transact], result)
	passed := result == porcupine.Ok
	for _, plant := range plants {
		result := plant.try(history)
		fmt.Printf("with %s: %s\n", plant.name, result)
		passed = passed && result == porcupine.Illegal
	}
	if !passed {
		log.Fatal("FAILED")
	}
	fmt.Println("PASSED")
}
