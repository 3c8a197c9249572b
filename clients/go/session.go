package meridian

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// mostNames bounds the room that a client takes in its token's quota. The last is used even
	// while it is held up.
	mostNames = 16
	// A name is held up while its oldest open request is both this old and this far behind.
	heldUpAfter          = 5 * time.Second
	heldUpAfterSequences = 32
)

// sequences numbers a client's requests, and knows the oldest that might be sent again.
//
// The cluster keeps all of a name's outcomes from its oldest open request on, and drops the oldest
// when it runs short. So a new request goes under the first of the client's names that is not held up.
type sequences struct {
	mutex sync.Mutex
	last  uint64
	// open has, for each name, the requests that might be sent again, in order.
	open [mostNames][]openRequest
}

type openRequest struct {
	first uint64
	since time.Time
}

// reserve takes count consecutive sequences, under the client's usual name or a spare one.
func (s *sequences) reserve(usualName string, count int, now time.Time) (name string, first, settledBelow uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	first = s.last + 1
	s.last += uint64(max(count, 1))
	isHeldUp := func(open []openRequest) bool {
		return len(open) > 0 && first-open[0].first >= heldUpAfterSequences && now.Sub(open[0].since) >= heldUpAfter
	}
	name, nth := usualName, 0
	for nth < mostNames-1 && isHeldUp(s.open[nth]) {
		nth++
	}
	if nth > 0 {
		// It is no longer than the usual name, so it fits wherever that does.
		name = fmt.Sprintf("%s.%x", name[:len(name)-2], nth)
	}
	s.open[nth] = append(s.open[nth], openRequest{first, now})
	return name, first, s.open[nth][0].first
}

func (s *sequences) release(first uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	compare := func(it openRequest, first uint64) int { return cmp.Compare(it.first, first) }
	for nth, open := range s.open {
		if at, found := slices.BinarySearchFunc(open, first, compare); found {
			s.open[nth] = slices.Delete(open, at, at+1)
			return
		}
	}
}

// Bookmarks are opaque, so those of overlapping calls are all kept, and all sent. The answer's then
// replaces them: there are never more than there were calls at once.
type bookmarks struct {
	mutex       sync.Mutex
	kept        []string
	forgettings atomic.Uint64
}

// with adds the bookmark of an answer whose position a request goes on from. Only that says which
// branch of the log the position is on, so it is sent even if the client has forgotten its own.
func (b *bookmarks) with(anchor string) string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return strings.Join(union(b.kept, anchor), ",")
}

// absorb takes an answer's bookmark, which covers all that was sent.
func (b *bookmarks) absorb(answered, sent string) {
	covered := union(nil, sent)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.kept = union(slices.DeleteFunc(b.kept, func(it string) bool {
		_, found := slices.BinarySearch(covered, it)
		return found
	}), answered)
}

func (b *bookmarks) forget() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.kept = nil
	b.forgettings.Add(1)
}

// union gives a new sorted list.
func union(list []string, joined string) []string {
	all := append(strings.FieldsFunc(joined, func(r rune) bool { return r == ',' }), list...)
	slices.Sort(all)
	return slices.Compact(all)
}
