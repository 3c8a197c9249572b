package meridian

// A busy gateway says on every answer what share of each kind of call it sheds. The client sheds those
// itself, since a refusal costs the gateway a good part of what the call would.

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"time"
)

const (
	levelHeader       = "Meridian-Level"
	drawHeader        = "Meridian-Draw"
	transactionHeader = "Meridian-Transaction"
	// A level is forgotten this long after the answer that had it.
	levelLife = time.Second
	// Every refusal of a call that is shed ends with this.
	lackOfCores = "(resource: cores)"
)

var shedByClient = failure{
	Error:        Error{Code: ErrRefused, Message: "the region has more work than it can take " + lackOfCores},
	RetryAfterMs: 250,
}

// stage says where a call is in a transaction. Its zero value is for one that is in none.
type stage string

const (
	firstCall stage = "first"
	laterCall stage = "later"
)

// level has the thousandths that are shed of plain writes, of gets, and of transactions' first calls.
type level struct{ writes, gets, transactions int }

// parseLevel gives nil for a gateway that is not busy.
func parseLevel(header string) *level {
	var it level
	if _, err := fmt.Sscanf(header, "%d,%d,%d", &it.writes, &it.gets, &it.transactions); err != nil {
		return nil
	}
	return &it
}

func (l *level) share(path string, at stage) int {
	switch {
	case at == firstCall:
		return l.transactions
	case at == laterCall:
		return 0
	case path == "write" || path == "writes":
		return l.writes
	case path == "read" || path == "search" || path == "history" || path == "scan":
		return l.gets
	}
	return 0
}

// admits draws for one send. It tells the gateway the draw, so that the call is not shed twice.
func (l *level) admits(path string, at stage, header http.Header) bool {
	if at != "" {
		header.Set(transactionHeader, string(at))
	}
	if l == nil {
		return true
	}
	draw := rand.N(1000)
	header.Set(drawHeader, strconv.Itoa(draw))
	return draw >= l.share(path, at)
}

func (f *failure) isShed() bool { return strings.HasSuffix(f.Message, lackOfCores) }
