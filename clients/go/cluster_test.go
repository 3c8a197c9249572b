package meridian

// Tests against a demo cluster in which `eta` is ordered. $MERIDIAN_GATEWAYS has the URLs of its
// region east, joined by commas.

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
)

// connect gives a client that is told of one gateway, and a prefix that no other test uses.
func connect(t *testing.T) (context.Context, *Client, string) {
	first, _, _ := strings.Cut(os.Getenv("MERIDIAN_GATEWAYS"), ",")
	if first == "" {
		t.Skip("it needs a cluster; `cargo xtask test interop` starts one")
	}
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
	t.Cleanup(cancel)
	client := must(New(Config{Gateways: []string{first}, Attempts: 1000}))
	return ctx, client, client.Name() + "/"
}

func TestAClientLearnsOfItsRegionsOtherGateways(t *testing.T) {
	ctx, client, own := connect(t)
	known := func() []string {
		client.routes[0].mutex.Lock()
		defer client.routes[0].mutex.Unlock()
		return slices.Clone(client.routes[0].gateways)
	}
	for _, err := range client.Watch(ctx, Filter{Entity: own}, Present()) {
		if must(0, err); len(known()) > 1 {
			break
		}
	}
	all := os.Getenv("MERIDIAN_GATEWAYS")
	expect(t, union(known(), all), union(nil, all))
}

func TestGoroutinesShareAClientAndReadTheirOwnWrites(t *testing.T) {
	ctx, client, own := connect(t)
	var group sync.WaitGroup
	for caller := range 40 {
		group.Add(1)
		go func() {
			defer group.Done()
			key, total := fmt.Sprint(own, caller), fmt.Sprint("total", caller%8)
			must(0, client.WriteRegional(ctx, Entity(key).Set("n", 1)))
			must(client.Transact(ctx, func(_ context.Context, tx *Tx) error {
				sum, _ := must(tx.Get(own, total)).(int64)
				tx.Write(Entity(own).Set(total, sum+must(tx.Get(key, "n")).(int64)))
				return nil
			}, Pipelined))
		}()
	}
	group.Wait()
	expect(t, slices.Collect(maps.Values(must(client.Get(ctx, own)))), slices.Repeat([]any{int64(5)}, 8))
	expect(t, strings.Count(client.Bookmark(), ",")+len(slices.Concat(client.sequences.open[:]...)), 0)
}

func TestListingsAndSnapshotsGiveAllThatWasWritten(t *testing.T) {
	ctx, client, own := connect(t)
	var updates []Update
	want := map[string]Values{}
	for n := range int64(7) {
		key := fmt.Sprint(own, n)
		want[key] = Values{"carrier": own, "eta": n, "seal": []byte{}}
		updates = append(updates, Entity(key).SetAll(want[key]))
	}
	written := must(client.WriteMany(ctx, updates, Global))
	where := Values{"carrier": AnyOf{own, 1}, "eta": Range{AtLeast: 1, LessThan: 5.5}}
	query := Query{Where: where, Sort: "eta", Descending: true, Attributes: []string{"eta"}, Count: true}
	var etas []int64
	for page, err := range client.Search(ctx, query, Paging{At: Latest(), Limit: 2}) {
		expect(t, must(page, err).Count, int64(5))
		for _, key := range page.Items {
			etas = append(etas, page.Values[key]["eta"].(int64))
		}
	}
	expect(t, etas, []int64{5, 4, 3, 2, 1})
	where = Values{"carrier": own, "eta": Range{GreaterThan: 1, AtMost: 3}}
	expect(t, must(client.Count(ctx, Recent(), Query{Where: where})), int64(2))

	scanned := map[string]Values{}
	for page, err := range client.Scan(ctx, own, Paging{Limit: 2}) {
		maps.Copy(scanned, must(page, err).Entities)
	}
	expect(t, scanned, want)

	state, removed := map[string]Values{}, Position(0)
	for event, err := range client.Watch(ctx, Filter{Prefix: own}, FromSnapshot()) {
		if page, is := must(event, err).(SnapshotPage); is {
			if maps.Copy(state, page.Entities); !page.More {
				removed = must(client.WriteIf(ctx, nil, Remove(own+"0")))
			}
		} else if entry, is := event.(Entry); is {
			expect(t, entry, Entry{removed, entry.Time, "east", ID{client.Name(), 8}, []Write{{Entity: own + "0", Removed: true, Set: Values{}}}})
			break
		}
	}
	expect(t, state, want)

	var changes []Change
	for page, err := range client.History(ctx, own+"0", Paging{Limit: 1}) {
		changes = append(changes, must(page, err).Items...)
	}
	expect(t, changes, []Change{
		{written[0].Position, false, want[own+"0"], changes[0].Time, "east", false, 0, 0, false},
		{removed, true, Values{}, changes[1].Time, "east", false, 0, 0, false},
	})
	expect(t, must(client.Read(ctx, AtTime(changes[1].Time), []string{own})).Position >= removed, true)
}

func TestRandomWritesAreReadBackAsTheClusterAppliesThemOneByOne(t *testing.T) {
	ctx, client, own := connect(t)
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			keys := []string{fmt.Sprint(own, seed, "a"), fmt.Sprint(own, seed, "b")}
			reset := []Update{Remove(keys[0]).Set("x", 1).Set("next", keys[1]), Remove(keys[1]).Set("y", 0.5)}
			updates := randomUpdates(rand.New(rand.NewPCG(seed, 0)), keys)
			must(client.WriteIf(ctx, nil, reset...))
			for _, update := range updates {
				must(client.WriteIf(ctx, nil, update))
			}
			want := must(client.Read(ctx, Recent(), keys)).Entities

			must(client.WriteIf(ctx, nil, reset...))
			var seen Snapshot
			must(client.Transact(ctx, func(_ context.Context, tx *Tx) (err error) {
				tx.Write(updates...)
				seen, err = tx.Read(keys)
				return err
			}))
			expect(t, seen.Entities, want)
			expect(t, must(client.Read(ctx, Recent(), keys)).Entities, want)
		})
	}
}

func randomUpdates(random *rand.Rand, keys []string) (updates []Update) {
	key := func() string { return keys[random.IntN(len(keys))] }
	name := func() string { return []string{"x", "y"}[random.IntN(2)] }
	for n := range 8 {
		choices := []Update{
			Entity(key()).Set(name(), n), Entity(key()).Set(name(), nil), Entity(key()).Set("next", key()),
			Entity(key()).Add(name(), 2).Add(name(), 1), Entity(key()).Copy(name(), Field{key(), name()}).Add(name(), 1),
			Remove(key()).Add(name(), 1), EntityFrom(key(), "next").Copy(name(), Field{key(), name()}),
		}
		updates = append(updates, choices[random.IntN(len(choices))])
	}
	return updates
}
