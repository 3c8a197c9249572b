package meridian

// Keeps a client quiet while a region is closed: cut off, catching up, or out of reach.
//
// The calls that the region would refuse go to another if they may, or wait at the client. After each
// pause one of them is sent, to find out whether the region has opened. So a closed region hears from a
// client once in each pause, and a call that was never sent is known to have had no effect.

import (
	"math/rand/v2"
	"sync"
	"time"
)

// The pause between attempts to reach another region while the call's own is closed. In a cut, they all fail.
const detourPause = time.Second

// hold is for one region. Its zero value holds nothing.
type hold struct {
	mutex sync.Mutex
	until time.Time
	pause time.Duration
	// why is the reason for which the region is taken to be closed.
	why string
}

// isInForce is false once no call has wanted the last turn. None is waiting then, and what was known is
// out of date. The caller has the mutex.
func (h *hold) isInForce() bool { return time.Now().Before(h.until.Add(h.pause)) }

func (h *hold) reason() (why string, isClosed bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.why, h.isInForce()
}

// closed notes a refusal that every gateway of the region would give.
func (h *hold) closed(pause time.Duration, why string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.pause, h.why = min(max(pause, firstPause), longestSend), why
	h.until = time.Now().Add(jittered(h.pause))
}

// unreachable notes that a call which was sent while its own region was closed got no answer.
func (h *hold) unreachable(why string) {
	if _, isClosed := h.reason(); !isClosed {
		h.closed(detourPause, why)
	}
}

func (h *hold) opened() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.until = time.Time{}
}

// takeTurn gives zero if one call may be sent now, and otherwise how long it should wait before it asks
// again. Each draws its own wait, so that they do not all go at once when the region opens.
func (h *hold) takeTurn() time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if left := time.Until(h.until); left > 0 {
		return min(left, h.pause/10+rand.N(h.pause*9/10))
	}
	if h.isInForce() {
		h.until = time.Now().Add(jittered(h.pause))
	}
	return 0
}

// firstOpen gives the first of these routes that may be sent a call now, or else how long to wait.
func firstOpen(routes []*route) (*route, time.Duration) {
	shortest := longestSend
	for _, it := range routes {
		wait := it.hold.takeTurn()
		if wait == 0 {
			return it, 0
		}
		shortest = min(shortest, wait)
	}
	return nil, shortest
}
