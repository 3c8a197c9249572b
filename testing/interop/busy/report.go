package main

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"
)

const (
	examples  = 3
	longStall = 2 * time.Second
)

// describe counts the outcomes, and lists the spans in which a region's callers committed nothing.
func describe(record Record) {
	counts, commits, numbers := map[string]int{}, map[string][]time.Duration{}, regexp.MustCompile(`[0-9][0-9.:]*`)
	for _, call := range record.Calls {
		outcome := string(call.Outcome)
		if call.WasUnknown {
			outcome = "unknown, and then " + outcome
		}
		counts[fmt.Sprintf("%s %s: %s", call.Library, call.Kind, outcome)]++
		if call.Message != "" && call.Outcome != Aborted {
			counts[fmt.Sprintf("~ %.110s", numbers.ReplaceAllString(call.Message, "N"))]++
		}
		if call.Kind == "cold" && call.Outcome == Done {
			commits[call.Region] = append(commits[call.Region], call.End)
		}
	}
	for _, what := range slices.Sorted(maps.Keys(counts)) {
		fmt.Printf("%8d %s\n", counts[what], what)
	}
	for _, region := range slices.Sorted(maps.Keys(commits)) {
		times := slices.Sorted(slices.Values(commits[region]))
		perSecond := make([]int, int(times[len(times)-1].Seconds())+1)
		for nth, it := range times {
			if perSecond[int(it.Seconds())]++; nth > 0 && it-times[nth-1] > longStall {
				fmt.Printf("region %s committed nothing from %.1f to %.1f s\n", region, times[nth-1].Seconds(), it.Seconds())
			}
		}
		fmt.Printf("region %s's cold commits in each second: %v\n", region, perSecond)
	}
	fmt.Printf("%d calls, and %d entries\n", len(record.Calls), len(record.Watches[0]))
}

func report(breaches Breaches) (passed bool) {
	for rule, all := range breaches {
		fmt.Printf("BREACH of %s, %d times\n    %s\n", rule, len(all), strings.Join(all[:min(examples, len(all))], "\n    "))
	}
	return len(breaches) == 0
}
