package meridian

// When a call is sent again, and where.
//
//   - Every send of a request has the same id, so it takes effect once.
//   - A request gets a recent stamp from its gateway for each send, until one may have run. Every later
//     send keeps that stamp, which names the only region that will take a plain write.
//   - A refusal is about only the send that it answers, and ends no doubt about an earlier one. The
//     table in docs/internals/may-it-have-run.md has the whole rule.
//   - An HTTP proxy may repeat a send, and pass on only the last answer. So a refusal that has come
//     through one leaves doubt.
//   - An error about the whole region is no fault of the gateway, and the client stays with it.

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"math/bits"
	"math/rand/v2"
	"net/http"
	"net/http/httptrace"
	"reflect"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// While a gateway does not answer, a probe checks this often that it is running.
	probeEvery = time.Second
	// This doubles each time that a region has failed a call, as it may only be far away, and with each
	// of the client's probes in a row that has timed out there.
	probeTimeout   = 400 * time.Millisecond
	probeDoublings = 4
	// While the call's own region is closed, a probe that a cut has swallowed must not long outlast the heal.
	probeDoublingsWhileClosed = 1
	// A call that was held back is not sent with less time left, or it would likely end as unknown.
	timeToAnswer = time.Second
	// The most of a refusal's hint that is waited out before another gateway is tried.
	briefRetryAfter = 100 * time.Millisecond
	// A gateway's deadline is up to this much before the caller's, so that its answer comes in time.
	margin         = 200 * time.Millisecond
	firstPause     = 10 * time.Millisecond
	pauseDoublings = 5
	// Each refusal for overload doubles the wait that it asks for, this often at most.
	overloadDoublings = 4
	// How often a request that has never run is given a newer stamp, because it was too old.
	mostRestamps = 4
	// A gateway answers within two minutes.
	longestSend = 125 * time.Second
	// A gateway reads no more, and so cannot say whether a larger body is invalid in every send.
	mostBodyBytes = 8 << 20
)

var errSlow = errors.New("the gateway is running, but slow to answer")

// pause has jitter, which keeps callers that failed together from coming back together.
func pause(failures int, atLeast time.Duration) time.Duration {
	return jittered(max(atLeast, firstPause<<min(failures, pauseDoublings)))
}

func jittered(wait time.Duration) time.Duration { return wait + rand.N(wait/4) }

// sleep reports whether the context outlasted the wait.
func sleep(ctx context.Context, wait time.Duration) bool {
	if wait > 0 {
		select {
		case <-ctx.Done():
		case <-time.After(wait):
		}
	}
	return ctx.Err() == nil
}

// delivery is the retry loop of one call, within one deadline.
type delivery struct {
	*call
	deadline time.Time
	// shedDeadline is half way there. A call that was shed is not tried again after it, since it would
	// more likely run out of time than be served.
	shedDeadline time.Time
	// holdDeadline is when a call that is still held back is refused.
	holdDeadline time.Time
	failover     failover
	// needsOpenRegion says that it is of a kind that a closed region refuses, or that one has refused it.
	needsOpenRegion bool
	// isSettling says that the caller has been told that the outcome is unknown.
	isSettling bool
	hasSkipped bool
	refusals   uint
	overloads  int
	restamps   int
	// refusal is the latest, which names a cause. So it is reported even if a later send is lost.
	refusal string
	// These are set by a send that is not answered, or is held back. The last ends the loop.
	why        string
	retryAfter time.Duration
	heldFor    time.Duration
	wasShed    bool
	final      *Error
}

// deliver returns nil once the call is answered. An error is that of the last send.
func (c *call) deliver(ctx context.Context) *Error {
	ctx, cancel := c.client.limit(ctx)
	defer cancel()
	deadline, _ := ctx.Deadline()
	d := delivery{call: c, failover: failover{}, isSettling: c.isInDoubt(), why: "no gateway answered in time"}
	d.deadline = deadline.Add(-min(margin, time.Until(deadline)/10))
	d.shedDeadline = deadline.Add(-time.Until(deadline) / 2)
	d.holdDeadline = deadline.Add(-min(timeToAnswer, time.Until(deadline)/2))
	d.needsOpenRegion = c.parts != nil && !c.isRegional()
	var wait time.Duration
	for failures := 0; !c.isAnswered && d.final == nil; failures++ {
		if time.Until(d.lastTry()) <= wait || !sleep(ctx, wait) {
			return &Error{Code: ErrRefused, Message: cmp.Or(d.refusal, d.why), cause: cmp.Or(ctx.Err(), context.DeadlineExceeded)}
		}
		d.retryAfter, d.heldFor, d.wasShed = 0, 0, false
		d.send(ctx)
		if wait = pause(failures, d.retryAfter); d.heldFor > 0 {
			sleep(ctx, min(d.heldFor, time.Until(d.holdDeadline)))
			wait = 0
		}
	}
	return d.final
}

// lastTry is the latest time for another send, after what became of the last one.
func (d *delivery) lastTry() time.Time {
	switch {
	case d.heldFor > 0:
		return d.holdDeadline
	case d.wasShed:
		return d.shedDeadline
	}
	return d.deadline
}

// target is where one send goes, and in whose name.
type target struct {
	route        *route
	gateway      string
	credentials  *credentials
	probeTimeout time.Duration
	// whileClosed says that the call's own region is closed. It goes to another, or tries that again.
	whileClosed bool
}

// chooseRoute gives nil if the call is held back.
func (d *delivery) chooseRoute() (_ *route, whileClosed bool) {
	usual := cmp.Or(d.route, d.failover.choose(d.client.routes))
	why, isClosed := usual.hold.reason()
	if !isClosed || !d.needsOpenRegion {
		return usual, false
	}
	allowed := []*route{usual}
	if d.mayLeaveRegion() {
		allowed = d.client.routes
	}
	d.refusal = cmp.Or(d.refusal, "held back after another call was refused: "+why)
	chosen, wait := firstOpen(allowed)
	d.heldFor = wait
	return chosen, true
}

func (d *delivery) send(ctx context.Context) {
	select {
	case d.client.permits <- struct{}{}:
		defer func() { <-d.client.permits }()
	case <-ctx.Done():
		d.why = "the client has too many calls in progress"
		return
	}
	route, whileClosed := d.chooseRoute()
	if route == nil {
		return
	}
	gateway, needsProbe := route.current()
	others := d.client.routes
	if !d.mayLeaveRegion() {
		others = nil
	}
	doublings := min(max(d.failover.rounds(route), route.backoff(others)), probeDoublings)
	if whileClosed {
		doublings = min(doublings, probeDoublingsWhileClosed)
	}
	to := target{route, gateway, d.client.credentials.Load(), probeTimeout << doublings, whileClosed}
	// A cluster that has been secured since does recognise an id that had no holder.
	if d.isInDoubt() && d.holder != "" && d.holder != to.credentials.holder {
		d.final = &Error{Code: ErrForbidden, Message: "only the holder that first sent it can resend it"}
		return
	}
	if needsProbe {
		if err := d.client.probe(ctx, route, gateway, to.probeTimeout); err != nil {
			d.wasSilent(ctx, to, err)
			return
		}
	}
	if !d.stampParts(ctx, to) {
		return
	}
	bookmark := d.client.bookmarks.with(d.anchor)
	body, err := d.json(bookmark, time.Until(d.deadline))
	if len(body) > mostBodyBytes {
		err = invalid("the body is larger than %d bytes", mostBodyBytes)
	}
	if err != nil {
		if !errors.As(err, &d.final) {
			d.final = &Error{Code: ErrInvalid, Message: err.Error()}
		}
		return
	}
	d.noteSending(to.credentials)
	got, it, mayHaveRun := d.post(ctx, to, d.path, body)
	if whileClosed && got.wasTaken() {
		route.hold.opened()
	}
	// A given id's stamp may be from any region, and every other refuses it.
	if mayHaveRun && d.isPlainWrite() && d.givenName == "" {
		d.route = route
	}
	if it.Bookmark != "" && d.take(got) {
		d.client.bookmarks.absorb(it.Bookmark, bookmark)
		if !d.isPlainWrite() {
			d.anchor = it.Bookmark
		}
	} else if mayHaveRun {
		for _, part := range d.open() {
			part.mayHaveRun = true
		}
	}
}

// stampParts reports whether every part has the stamp that it should.
func (d *delivery) stampParts(ctx context.Context, to target) bool {
	parts := slices.DeleteFunc(d.open(), func(it *part) bool { return !it.takesNewStamp() })
	recent, isRecent := to.route.recentStamp(to.gateway)
	if len(parts) > 0 && !isRecent {
		got, it, _ := d.post(ctx, to, "stamp", []byte("{}"))
		if it.Stamp == "" {
			return false
		}
		recent = stamp{text: it.Stamp, region: got.region}
	}
	// Writes to one entity keep their order only while they all go to one region.
	if len(parts) > 0 && len(parts) < len(d.parts) && recent.region != parts[0].stamp.region {
		to.route.keepStamp(to.gateway, stamp{})
		d.failover.failed(to.route, to.gateway, false)
		return false
	}
	for _, it := range parts {
		it.stamp, it.isForgotten = recent, false
	}
	if len(parts) == len(d.parts) {
		d.lookAfter = nil
	}
	return true
}

// take reports whether the answer could be read.
func (d *delivery) take(got answer) bool {
	d.why = "an answer could not be read"
	if d.path == "writes" {
		return d.takeResults(got)
	}
	reflect.ValueOf(d.reply).Elem().SetZero()
	d.isAnswered = json.Unmarshal(got.body, d.reply) == nil
	return d.isAnswered
}

// post gives an empty envelope if the send failed, and has then noted what to do about that.
func (d *delivery) post(ctx context.Context, to target, path string, body []byte) (_ answer, _ envelope, mayHaveRun bool) {
	header := to.credentials.header()
	if _, level := to.route.lastHeard(to.gateway); path == d.path && !level.admits(path, d.stage, header) {
		d.takeError(to, http.StatusTooManyRequests, &shedByClient)
		return answer{}, envelope{}, false
	}
	limited, cancel := context.WithTimeout(ctx, longestSend)
	defer cancel()
	sending, abandon := context.WithCancelCause(limited)
	defer abandon(nil)
	// A region that is cut off would keep a query waiting for its bookmark to the end.
	maySkip := d.parts == nil && d.route == nil && len(d.client.routes) > 1 && !d.hasSkipped
	defer time.AfterFunc(probeEvery, func() { abandon(d.client.supervise(sending, to, maySkip)) }).Stop()

	markHop(header)
	if d.region != "" {
		header.Set(regionHeader, d.region)
	}
	var hasConnected atomic.Bool
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { hasConnected.Store(true) }}
	got, err := d.client.exchange(httptrace.WithClientTrace(sending, trace), to.gateway+"/v1/"+path, header, body)
	if err != nil {
		if context.Cause(sending) == errSlow {
			d.hasSkipped = true
			d.failover.skip(to.route)
		} else {
			d.wasSilent(ctx, to, err)
		}
		return got, envelope{}, hasConnected.Load()
	}
	to.route.answered(to.gateway, got.level)
	d.client.discover(to.route, to.gateway)
	d.wasRelayed, d.answeredIn = !got.isDirect, got.region
	it := got.open()
	if it.Error != nil {
		d.takeError(to, got.status, it.Error)
		return got, envelope{}, got.leavesDoubt(it.Error)
	}
	to.route.keepStamp(to.gateway, stamp{it.Stamp, got.region, time.Now()})
	return got, it, true
}

// supervise returns once a send is no longer worth waiting for. A gateway that answers other calls is
// not probed, and one that says that it is busy is not given up for being slow.
func (c *Client) supervise(ctx context.Context, to target, maySkip bool) error {
	for timeout := to.probeTimeout; ctx.Err() == nil; {
		silence, level := to.route.lastHeard(to.gateway)
		if silence >= probeEvery {
			if err := c.probe(ctx, to.route, to.gateway, timeout); err != nil {
				return err
			}
			silence, timeout = 0, probeTimeout<<probeDoublings
		}
		if maySkip && level == nil {
			return errSlow
		}
		sleep(ctx, probeEvery-silence)
	}
	return ctx.Err()
}

func (d *delivery) wasSilent(ctx context.Context, to target, err error) {
	d.why = err.Error()
	// A caller that changes its mind says nothing about the gateway. Nor does one that runs out of time
	// while others are answered.
	silence, _ := to.route.lastHeard(to.gateway)
	if ctx.Err() == nil || (ctx.Err() != context.Canceled && silence >= probeEvery) {
		d.failover.failed(to.route, to.gateway, true)
		if to.whileClosed {
			to.route.hold.unreachable(d.why)
		}
	}
}

func (d *delivery) takeError(to target, status int, it *failure) {
	if it.Code == ErrRefused && d.isMisdirected() {
		// The gateway is not at fault, and what the right region has said matters more.
		d.why = it.Message
		d.failover.skip(to.route)
		return
	}
	d.refusal = it.Message
	if status == http.StatusTooManyRequests {
		// An overloaded gateway is waited for: taking the load elsewhere would only spread it.
		d.retryAfter, d.wasShed = it.retryAfter()<<min(d.overloads, overloadDoublings), it.isShed()
		d.overloads++
		return
	}
	if it.RegionWide {
		if it.Code == ErrRefused {
			d.needsOpenRegion = true
			to.route.hold.closed(it.retryAfter(), it.Message)
		}
		return
	}
	// The stamp may be what was wrong. But a balancer may take the regions in turn, so the request
	// keeps to each for longer and longer.
	if it.Code == ErrRefused {
		d.refusals++
	}
	if it.Code != ErrRefused || bits.OnesCount(d.refusals) == 1 {
		to.route.keepStamp(to.gateway, stamp{})
	}
	if !it.isFinal() {
		d.failover.failed(to.route, to.gateway, false)
		d.retryAfter = min(it.retryAfter(), briefRetryAfter)
		return
	}
	if it.isForgottenID() && len(d.parts) == 1 {
		d.noteForgotten(d.parts[0], it)
		if d.restamps++; !d.isInDoubt() && d.restamps <= mostRestamps {
			return
		}
	}
	// A proxy's repeats all had one token, but an earlier send of ours may have had another.
	d.wasRelayed = d.wasRelayed && !it.InEverySend && !it.AsAWhole
	if d.isRuledOutBy(it) {
		for _, part := range d.open() {
			part.mayHaveRun = false
		}
	}
	d.final = &it.Error
}
