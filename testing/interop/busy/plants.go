package main

import (
	"fmt"
	"slices"
	"strings"
)

// plantedCalls is how much of a record is checked again for each plant.
const plantedCalls = 40_000

// plant puts a breach into a copy of a good record. A rule that contains `rule` must catch it.
type plant struct {
	rule  string
	alter func(*Record)
}

// inCall alters a call of this kind that succeeded, and that wrote if `writes`.
func inCall(kind string, writes bool, alter func(*Call)) func(*Record) {
	return func(r *Record) {
		for nth, it := range slices.Backward(r.Calls[:len(r.Calls)*3/4]) {
			if it.Kind == kind && it.Outcome == Done && (it.Tag != "") == writes && !it.WasUnknown && (it.Saw == nil || sawAWrite(it)) {
				r.Calls = slices.Clone(r.Calls)
				alter(&r.Calls[nth])
				return
			}
		}
	}
}

func sawAWrite(call Call) bool {
	for _, it := range call.Saw {
		if it.By != "" {
			return true
		}
	}
	return false
}

func inLog(alter func([]Entry) []Entry) func(*Record) {
	return func(r *Record) { r.Watches = [][]Entry{alter(slices.Clone(r.Watches[0]))} }
}

func seeing(by string) func(*Call) {
	return func(c *Call) {
		saw := map[string]Cell{}
		for key := range c.Saw {
			saw[key] = Cell{By: by}
		}
		c.Saw = saw
	}
}

func seeTheStart(c *Call) { seeing("")(c); c.Position = 1 }

var plants = []plant{
	{"watches differ", func(r *Record) { r.Watches = [][]Entry{r.Watches[0], r.Watches[1][1:]} }},
	{"ran twice", inLog(func(log []Entry) []Entry { return append(log, log[0]) })},
	{"positions fell", inLog(func(log []Entry) []Entry { log[0], log[1] = log[1], log[0]; return log })},
	{"ack is not in the log", inLog(func(log []Entry) []Entry { return log[1:] })},
	{"ack is not in the log", inCall("global", true, func(c *Call) { c.Position++ })},
	{"nobody sent", inLog(func(log []Entry) []Entry { log[0].Tag = "invented"; return log })},
	{"increment", inLog(func(log []Entry) []Entry { log[0].Counts = []int64{-1}; return log })},
	{"not the request", inCall("global", true, func(c *Call) { c.AsOf++ })},
	{"no effect", inCall("chain", true, func(c *Call) { c.Outcome = NoEffect })},
	{"never settled", inCall("cold", true, func(c *Call) { c.Outcome = Unknown })},
	{"forgotten", inCall("cold", true, func(c *Call) { c.WasTooOld = true })},
	{"must not", inCall("cold", true, func(c *Call) { c.Outcome = Wrong })},
	{"stale read", inCall("chain", true, seeing(""))},
	{"not the snapshot", inCall("read", false, seeing(""))},
	{"not the snapshot", inCall("chain", false, seeing("pending"))},
	{"never committed", inCall("chain", false, func(c *Call) { seeing("pending")(c); c.Outcome = Aborted })},
	{"were stale", inCall("chain", false, func(c *Call) { seeing("")(c); c.Outcome = Aborted })},
	{"only read missed", inCall("chain", false, seeTheStart)},
	{"went back", inCall("read", false, seeTheStart)},
	{"before an earlier ack", inCall("latest", false, func(c *Call) { seeTheStart(c); c.Caller = "new" })},
}

var regionalPlants = []plant{
	{"ack is not in the log", inCall("regional", true, func(c *Call) { c.Tag = "lost" })},
	{"before an earlier ack", inCall("regional", true, func(c *Call) { c.Start, c.Caller = now(), "new" })},
}

func catchesPlants(good Record) bool {
	caught, plants := 0, plants
	if *hasRegional {
		plants = slices.Concat(plants, regionalPlants)
	}
	// Without the later calls and entries, some rules seem broken. A plant must break one more often.
	part := Record{good.Calls[:min(plantedCalls, len(good.Calls))], nil}
	for _, log := range good.Watches[:2] {
		part.Watches = append(part.Watches, log[:min(plantedCalls, len(log))])
	}
	usual := check(part)
	for _, it := range plants {
		altered, before := part, caught
		it.alter(&altered)
		for rule, evidence := range check(altered) {
			if strings.Contains(rule, it.rule) && len(evidence) > len(usual[rule]) {
				caught = before + 1
			}
		}
		if caught == before {
			fmt.Printf("MISSED a plant for %q\n", it.rule)
		}
	}
	fmt.Printf("planted breaches caught: %d of %d\n", caught, len(plants))
	return caught == len(plants)
}
