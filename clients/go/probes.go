package meridian

// How often a client dials a region whose gateways have fallen silent.
//
// Calls share their probes, and after a silence one probe goes before them. So a client dials the next
// gateway once, and not once for each waiting call. The client counts the failures, and not each call.

import (
	"context"
	"errors"
	"time"
)

// After this many gateways in a row have let a probe time out, their region counts as down.
const mostTimeouts = 3

// probing counts since the last answer to any of the client's calls. The route's mutex guards it.
type probing struct {
	failures, timeouts int
	// running and timedOut are the gateways whose probes last ended so.
	running, timedOut string
	dialAt            time.Time
}

type probeKey struct {
	gateway string
	timeout time.Duration
}

type sharedProbe struct {
	ended chan struct{}
	err   error
}

// isDown reports whether every gateway has failed to answer, or several have taken too long. The caller
// has the mutex.
func (r *route) isDown() bool {
	return r.silences >= len(r.gateways) || r.probing.timeouts >= mostTimeouts
}

// backoff gives the doublings of a probe's timeout. A call that can go elsewhere spends little on a
// region that is down.
func (r *route) backoff(others []*route) int {
	canLeave := false
	for _, other := range others {
		other.mutex.Lock()
		canLeave = canLeave || (other != r && !other.isDown())
		other.mutex.Unlock()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if canLeave && r.isDown() {
		return 0
	}
	return min(r.probing.timeouts, mostTimeouts)
}

// probe finds out whether a gateway is running at all.
func (c *Client) probe(ctx context.Context, r *route, gateway string, timeout time.Duration) error {
	key := probeKey{gateway, timeout}
	r.mutex.Lock()
	it := r.probes[key]
	if it == nil {
		it = &sharedProbe{ended: make(chan struct{})}
		r.probes[key] = it
		time.AfterFunc(time.Until(r.probing.dialAt), func() {
			it.err = c.askIfRunning(gateway, timeout)
			r.probed(key, it.err)
			close(it.ended)
		})
	}
	r.mutex.Unlock()
	select {
	case <-it.ended:
		return it.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (r *route) probed(key probeKey, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.probes, key)
	p := &r.probing
	if p.running, p.timedOut = "", ""; err == nil {
		p.running = key.gateway
		return
	}
	if errors.Is(err, context.DeadlineExceeded) {
		p.timedOut = key.gateway
	}
	if p.failures++; p.failures >= len(r.gateways) {
		p.dialAt = time.Now().Add(pause(p.failures-len(r.gateways), 0))
	}
}

// leave notes that the client has moved on from a silent gateway.
func (p *probing) leave(gateway string) {
	if gateway == p.timedOut {
		p.timeouts++
	}
	p.running, p.timedOut = "", ""
}
