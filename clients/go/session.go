package meridian

import (
	"slices"
	"strings"
	"sync"
)

// sequences numbers a client's requests, and knows the oldest that might be sent again.
type sequences struct {
	mutex sync.Mutex
	last  uint64
	open  []uint64
}

// reserve takes count consecutive sequences.
func (s *sequences) reserve(count int) (first, settledBelow uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	first = s.last + 1
	s.last += uint64(max(count, 1))
	s.open = append(s.open, first)
	return first, s.open[0]
}

func (s *sequences) release(first uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if at, found := slices.BinarySearch(s.open, first); found {
		s.open = slices.Delete(s.open, at, at+1)
	}
}

// Bookmarks are opaque, so those of overlapping calls are all kept, and all sent. The answer's then
// replaces them: there are never more than there were calls at once.
type bookmarks struct {
	mutex sync.Mutex
	kept  []string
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
}

// union gives a new sorted list.
func union(list []string, joined string) []string {
	all := append(strings.FieldsFunc(joined, func(r rune) bool { return r == ',' }), list...)
	slices.Sort(all)
	return slices.Compact(all)
}
