// Keeps a cluster busy through the client libraries until its input closes, and then checks what they
// were told. ../README.md says how to run it.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"meridian.example/meridian.git/clients/go"
)

const (
	// Each of a region's kinds of caller has so many, and so many of those share a client.
	callersOfAKind, callersOfAClient = 120, 8
	chainCallers                     = 48
)

var (
	prefix       = fmt.Sprintf("busy%d/", began.Unix())
	transactions = flag.Float64("transactions", 700, "cold ones in each region, a second")
	writes       = flag.Float64("writes", 150, "calls with each kind of ack in each region, a second")
	reads        = flag.Float64("reads", 150, "in each region, a second")
	crowd        = flag.Int("crowd", callersOfAKind, "callers of each kind in each region")
	hasMarks     = flag.Bool("marks", false, "most plain writes have an as_of")
	hasRegional  = flag.Bool("regional", true, "some writes have a regional ack, which keeps batches from being held back")
	shipments    = flag.Int("shipments", 300, "the entities that plain writes set, and that transactions also read")
	keep         = flag.String("keep", "record.json", "where a record that fails is kept")
)

func must[T any](result T, err error) T {
	if err != nil {
		panic(err)
	}
	return result
}

// connect makes a client. One that fails over also knows the other regions.
func connect(regions []string, home int, failsOver bool) *meridian.Client {
	config := meridian.Config{Gateways: strings.Split(regions[home], ",")}
	for _, other := range slices.Delete(slices.Clone(regions), home, home+1) {
		if failsOver {
			config.OtherRegions = append(config.OtherRegions, strings.Split(other, ","))
		}
	}
	return must(meridian.New(config))
}

// offer runs every caller until the context ends.
func offer(ctx context.Context, regions []string, drivers []string) {
	var running sync.WaitGroup
	repeat := func(interval time.Duration, step func()) {
		running.Add(1)
		go func() {
			defer running.Done()
			for ctx.Err() == nil {
				due := time.After(rand.N(2 * interval))
				step()
				select {
				case <-due:
				case <-ctx.Done():
				}
			}
		}()
	}
	for home := range regions {
		start := func(kind string, count int, rate float64, step func(*caller, context.Context)) {
			var client *meridian.Client
			for nth := range count {
				if nth%callersOfAClient == 0 {
					client = connect(regions, home, kind != "regional" && nth/callersOfAClient%2 == 0)
				}
				who := &caller{fmt.Sprint(kind, "-", home, "-", nth), "go", fmt.Sprint(home), client, 0}
				repeat(time.Duration(float64(count)/rate*float64(time.Second)), func() {
					ctx, cancel := context.WithTimeout(context.Background(), timeout())
					defer cancel()
					step(who, ctx)
				})
			}
		}
		writeOrRead := func(ack meridian.Ack) func(*caller, context.Context) {
			return func(c *caller, ctx context.Context) {
				if c.write(ctx, ack); rand.N(10) == 0 {
					c.read(ctx)
				}
			}
		}
		start("cold", *crowd, *transactions, func(c *caller, ctx context.Context) { c.transact(ctx, false) })
		start("hot", chainCallers, 100, func(c *caller, ctx context.Context) { c.transact(ctx, true) })
		start("global", *crowd/2, *writes, writeOrRead(meridian.Global))
		if *hasRegional {
			start("regional", *crowd/2, *writes, writeOrRead(meridian.Regional))
		}
		start("read", *crowd/4, *reads, (*caller).read)
		for _, it := range drivers {
			library, command, _ := strings.Cut(it, "=")
			words := slices.Concat(strings.Fields(command), regions[home:], regions[:home])
			who := caller{name: fmt.Sprint(library, "-", home), library: library, region: fmt.Sprint(home)}
			repeat(20*time.Millisecond, startDriver(who, words).step)
		}
	}
	running.Wait()
	settling.Wait()
}

// writeFence is acked only once the region's earlier regional acks are in the log.
func writeFence(client *meridian.Client, name string) meridian.Position {
	request := client.PrepareWrite(meridian.Entity(prefix+name).Set("by", "fence"), meridian.Global)
	for deadline := now() + patience; ; {
		if position, err := resend(request); err == nil || now() > deadline {
			return must(position, err)
		}
	}
}

// follow gives the log, through the write to the last fence.
func follow(client *meridian.Client, after meridian.Position) (log []Entry) {
	filter := meridian.Filter{Prefix: prefix, Marks: *hasMarks}
	for event, err := range client.Watch(context.Background(), filter, meridian.After(after)) {
		it, isEntry := must(event, err).(meridian.Entry)
		if !isEntry {
			continue
		}
		first := it.Writes[0]
		entry := Entry{Position: it.Position, Tag: first.Set["by"].(string), AsOf: first.AsOf}
		for _, write := range it.Writes {
			count, _ := write.Set["n"].(int64)
			entry.Writes, entry.Counts = append(entry.Writes, write.Entity), append(entry.Counts, count)
		}
		if first.Entity == prefix+"last" {
			break
		} else if entry.Tag != "fence" {
			log = append(log, entry)
		}
	}
	return log
}

func main() {
	var drivers []string
	flag.Func("driver", "NAME=COMMAND: one more caller in each region", func(it string) error {
		drivers = append(drivers, it)
		return nil
	})
	flag.Parse()
	regions := flag.Args()
	start := writeFence(connect(regions, 0, false), "first")
	var following sync.WaitGroup
	record.Watches = make([][]Entry, len(regions))
	for home := range regions {
		following.Add(1)
		go func() {
			defer following.Done()
			record.Watches[home] = follow(connect(regions, home, home == 0), start)
		}()
	}
	ctx, stop := context.WithCancel(context.Background())
	go func() { must(io.Copy(io.Discard, os.Stdin)); stop() }()
	offer(ctx, regions, drivers)
	for home := range regions {
		writeFence(connect(regions, home, false), "fence")
	}
	writeFence(connect(regions, 0, false), "last")
	following.Wait()

	describe(record)
	if passed := report(check(record)); !passed || !catchesPlants(record) {
		must(0, os.WriteFile(*keep, must(json.Marshal(record)), 0o644))
		os.Exit(1)
	}
}
