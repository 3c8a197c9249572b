package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"meridian.example/meridian.git/clients/go"
)

const (
	hotContainers  = 3
	coldContainers = 20_000
	// patience bounds the wait for an outcome. Every fault must be over sooner.
	patience = 5 * time.Minute
)

// settling counts the requests that are being resent, while their callers go on with others.
var settling sync.WaitGroup

// caller makes one call at a time. Several may share a client.
type caller struct {
	name, library, region string
	client                *meridian.Client
	tags                  int
}

func key(kind string, among int) string { return fmt.Sprintf("%s%s/%d", prefix, kind, rand.N(among)) }

// timeout is often short, so that calls end while they are on their way.
func timeout() time.Duration {
	return []time.Duration{150, 400, 1000, 2000, 5000, 5000}[rand.N(6)] * time.Millisecond
}

func (c *caller) begin(kind string) Call {
	return Call{Caller: c.name, Library: c.library, Region: c.region, Kind: kind, Start: now()}
}

func (c *caller) newTag() string {
	c.tags++
	return fmt.Sprintf("%s:%d", c.name, c.tags)
}

// isSwap is whether this hot container's transactions replace its value, and keep no count.
func isSwap(key string) bool { return !strings.HasSuffix(key, "/0") }

// isCalm is whether its transactions are all pipelined and read nothing else, so that chains are long.
func isCalm(key string) bool { return strings.HasSuffix(key, "/1") }

// containers picks what a transaction reads. It writes the first.
func containers(isHot bool) []string {
	if hot := key("hot", hotContainers); isHot && (isCalm(hot) || rand.N(2) == 0) {
		return []string{hot}
	} else if isHot {
		return []string{hot, key("shipment", *shipments)}
	}
	return []string{key("container", coldContainers), key("shipment", *shipments)}
}

// transact runs a function that usually writes, and otherwise only reads, or fails.
func (c *caller) transact(ctx context.Context, isHot bool) {
	call, keys, luck := c.begin("cold"), containers(isHot), rand.Float64()
	var options []meridian.TransactOption
	if isHot {
		call.Kind = "turn"
		if isCalm(keys[0]) || rand.N(10) > 0 {
			call.Kind, options = "chain", append(options, meridian.Pipelined)
		}
	}
	// A swap writes the same in every run, so what its rehearsal announces is true.
	swapTag := ""
	if isHot && isSwap(keys[0]) {
		swapTag = c.newTag()
	}
	position, err := c.client.Transact(ctx, func(_ context.Context, tx *meridian.Tx) error {
		if call.Tag != "" && swapTag == "" {
			earlier := call.ended(0, meridian.ErrContended)
			earlier.Kind, earlier.Message = "rerun", ""
			earlier.save()
		}
		call.Tag, call.Writes, call.Saw = "", nil, map[string]Cell{}
		var count int64
		for nth, key := range keys {
			found, err := tx.Read([]string{key}, "by", "n")
			if err != nil {
				return err
			}
			by, _ := found.Entities[key]["by"].(string)
			call.Saw[key] = Cell{By: by}
			if nth == 0 {
				count, _ = found.Entities[key]["n"].(int64)
			}
		}
		if luck < 0.05 {
			return errAborted
		} else if luck > 0.1 && swapTag != "" {
			call.Tag, call.Writes = swapTag, keys[:1]
			tx.Write(meridian.Entity(keys[0]).Set("by", call.Tag))
		} else if luck > 0.1 {
			call.Tag, call.Writes = c.newTag(), keys[:1]
			tx.Write(meridian.Entity(keys[0]).Set("by", call.Tag).Set("n", count+1))
		}
		return nil
	}, options...)
	finish(call, position, err)
}

func (c *caller) plain(kind string) (Call, meridian.Update) {
	call := c.begin(kind)
	call.Tag, call.Writes = c.newTag(), []string{key("shipment", *shipments)}
	if rand.N(500) == 0 && kind == "global" {
		call.Writes[0] = key("hot", hotContainers)
	}
	update := meridian.Entity(call.Writes[0]).Set("by", call.Tag)
	if *hasMarks && rand.N(20) > 0 {
		call.AsOf = 1 + int64(now().Seconds()) + rand.N[int64](5)
		update = update.AsOf(call.AsOf)
	}
	return call, update
}

// write makes a plain write, or several in one call.
func (c *caller) write(ctx context.Context, ack meridian.Ack) {
	if rand.N(4) > 0 {
		call, update := c.plain(string(ack))
		if ack == meridian.Regional {
			finish(call, 0, c.client.WriteRegional(ctx, update))
		} else {
			position, err := c.client.Write(ctx, update)
			finish(call, position, err)
		}
		return
	}
	calls, updates := make([]Call, 6), make([]meridian.Update, 6)
	for nth := range calls {
		calls[nth], updates[nth] = c.plain(string(ack))
	}
	results, err := c.client.WriteMany(ctx, updates, ack)
	var unknown *meridian.UnknownError[[]meridian.Written]
	wasUnknown := errors.As(err, &unknown)
	save := func() {
		for nth, call := range calls {
			result := meridian.Written{Err: err}
			if nth < len(results) {
				result = results[nth]
			}
			call.WasUnknown = wasUnknown
			call.ended(result.Position, result.Err).save()
		}
	}
	if !wasUnknown {
		save()
		return
	}
	inBackground(func() { results, err = resend(unknown.Request); save() })
}

func (c *caller) read(ctx context.Context) {
	call, at := c.begin("read"), meridian.Recent()
	if rand.N(5) == 0 {
		call.Kind, at = "latest", meridian.Latest()
	}
	keys := append(containers(false), key("hot", hotContainers))
	found, err := c.client.Read(ctx, at, keys, "by")
	call.Saw = map[string]Cell{}
	for _, key := range keys {
		by, _ := found.Entities[key]["by"].(string)
		call.Saw[key] = Cell{by, found.Marks[key]["by"]}
	}
	call.ended(found.Position, err).save()
}

// finish saves a call. One whose outcome is unknown is first resent until it has one.
func finish(call Call, position meridian.Position, err error) {
	var unknown *meridian.UnknownError[meridian.Position]
	if call.WasUnknown = errors.As(err, &unknown); !call.WasUnknown {
		call.ended(position, err).save()
		return
	}
	inBackground(func() {
		position, err := resend(unknown.Request)
		if call.WasTooOld = errors.Is(err, meridian.ErrTooOld); call.WasTooOld {
			position, err = findInStream(unknown.Request)
		}
		call.ended(position, err).save()
	})
}

func inBackground(work func()) {
	settling.Add(1)
	go func() { defer settling.Done(); work() }()
}

// resending lets only a few requests be resent at once, as the API's guide advises.
var resending = make(chan struct{}, 400)

func resend[T any](request *meridian.Request[T]) (result T, err error) {
	for deadline := now() + patience; now() < deadline; time.Sleep(rand.N(time.Second)) {
		resending <- struct{}{}
		result, err = request.Send(context.Background())
		<-resending
		if !errors.Is(err, meridian.ErrUnknown) {
			break
		}
	}
	return result, err
}

func findInStream(request *meridian.Request[meridian.Position]) (meridian.Position, error) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	found, err := request.FindInStream(ctx)
	if err != nil {
		return 0, fmt.Errorf("%w: %v", meridian.ErrUnknown, err)
	} else if found[0] == 0 {
		return 0, meridian.ErrRefused
	}
	return found[0], nil
}
