package meridian

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/url"
	"strings"
	"time"
)

const (
	// How long a gateway may wait out refusals before it ends the stream.
	watchRefusals = 2 * time.Second
	// A healthy gateway sends something about every second.
	watchSilence = 5 * time.Second
	// A snapshot's page that is cut short is sent again, so both of those then double, this often at most.
	snapshotDoublings = 5
	// The most that goes in a URL. Proxies refuse one of a few times this.
	longestBookmark = 2000
)

// errStopped means that the subscriber has left its loop.
var errStopped = errors.New("the watch was stopped")

// Filter passes the keys that meet all of its tests. Its zero value passes every key.
type Filter struct {
	Entity, Prefix string
	// Share is one of Shares equal parts of the entities, from 0.
	Share, Shares int
	// A write with an AsOf may have lost, so a watch ends with ErrInvalid at the first one, unless it has
	// one of these two. With Values, each write comes with its entity's new state. Marks says that the
	// caller knows the rule, which [Write.Apply] follows; a snapshot then also has the marks of removed
	// attributes.
	Values, Marks bool
}

// Start is where a watch begins. Its zero value is [Present].
type Start struct {
	after    *Position
	snapshot bool
}

// Present begins with a [Progress] that says where that is.
func Present() Start { return Start{} }

// After resumes after this position, in any region.
func After(position Position) Start { return Start{after: &position} }

// FromSnapshot gives the matching entities at one position, and then follows the log from there.
func FromSnapshot() Start { return Start{snapshot: true} }

// Watch follows the log in order, and neither skips nor repeats an entry. It reconnects for as long
// as the context lasts. It ends only with an error: the context's, or one that will not pass.
func (c *Client) Watch(ctx context.Context, filter Filter, start Start) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		w := watch{client: c, filter: filter, Start: start, failover: failover{}, yield: yield}
		if err := w.run(ctx); err != errStopped {
			yield(nil, err)
		}
	}
}

type watch struct {
	Start
	client   *Client
	filter   Filter
	anchor   string
	failover failover
	// page is where an unfinished snapshot goes on.
	page string
	// failures counts the streams since the last event.
	failures int
	// closure is what ended the last stream, if that was the whole region and no fault of its gateway.
	closure *failure
	yield   func(Event, error) bool
}

func (w *watch) run(ctx context.Context) error {
	if _, err := encode([]string{w.filter.Entity, w.filter.Prefix}); err != nil {
		return err
	}
	if w.after == nil && !w.snapshot {
		// The start is fixed before any stream, which may be lost before its first event.
		present, bookmark, err := w.readPresent(ctx)
		if err != nil {
			return err
		}
		if err := w.emit(present, bookmark); err != nil {
			return err
		}
	}
	for {
		route, patience := w.failover.choose(w.client.routes), time.Duration(1)
		// Values may have to come from the archive, which is slower.
		if w.after == nil || w.filter.Values {
			patience <<= min(w.failures, snapshotDoublings)
		}
		gateway, _ := route.current()
		w.closure = nil
		if err := w.follow(ctx, route, gateway, patience); err != nil || ctx.Err() != nil {
			return cmp.Or(err, ctx.Err())
		}
		var retryAfter time.Duration
		if w.closure != nil {
			w.failover.skip(route)
			retryAfter = w.closure.retryAfter()
		} else {
			w.failover.failed(route, gateway, false)
		}
		sleep(ctx, pause(w.failures, retryAfter))
		w.failures++
	}
}

// readPresent gives a recent position, and one bookmark that covers all of the client's and the anchor.
func (w *watch) readPresent(ctx context.Context) (present Progress, bookmark string, err error) {
	// Whoever may follow these keys may read this one.
	body := AtLeast(0).into(readBody([]string{cmp.Or(w.filter.Entity, w.filter.Prefix, "-")}, []string{"-"}))
	for wait := time.Duration(0); sleep(ctx, wait); wait = pause(pauseDoublings, 0) {
		bookmark = w.anchor
		if err = w.client.query(ctx, "read", body, &bookmark, &present); !errors.Is(err, ErrRefused) {
			return present, bookmark, err
		}
	}
	return present, "", ctx.Err()
}

func (w *watch) emit(event Event, bookmark string) error {
	if position, resumes := event.ResumeAfter(); resumes {
		w.after = &position
	}
	w.anchor = bookmark
	if !w.yield(event, nil) {
		return errStopped
	}
	return nil
}

func (w *watch) parameters(bookmark string, timeout time.Duration) string {
	all := url.Values{"bookmark": {bookmark}, "timeout_ms": {fmt.Sprint(timeout.Milliseconds())}}
	if w.filter.Entity != "" {
		all.Set("entity", w.filter.Entity)
	}
	if w.filter.Prefix != "" {
		all.Set("prefix", w.filter.Prefix)
	}
	if w.filter.Share != 0 || w.filter.Shares != 0 {
		all.Set("share", fmt.Sprintf("%d/%d", w.filter.Share, w.filter.Shares))
	}
	if w.filter.Marks {
		all.Set("marks", "true")
	}
	if w.filter.Values {
		all.Set("values", "true")
	}
	if w.after != nil {
		all.Set("after", fmt.Sprint(*w.after))
	} else {
		all.Set("snapshot", "true")
	}
	if w.page != "" {
		all.Set("page", w.page)
	}
	return all.Encode()
}

// follow reads one stream. It returns nil if another may go on from there.
func (w *watch) follow(ctx context.Context, route *route, gateway string, patience time.Duration) (err error) {
	bookmark := w.client.bookmarks.with(w.anchor)
	if len(bookmark) > longestBookmark {
		if _, bookmark, err = w.readPresent(ctx); err != nil {
			return err
		}
	}
	opener := w.client.credentials.Load()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	body := timedReader{limit: watchSilence * patience, timer: time.AfterFunc(watchSilence*patience, cancel)}
	defer body.timer.Stop()
	address := gateway + "/v1/watch?" + w.parameters(bookmark, watchRefusals*patience)
	response, err := w.client.start(ctx, address, opener.header(), nil)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	body.Reader = response.Body
	if response.StatusCode != http.StatusOK {
		text, _ := io.ReadAll(body)
		why := answer{status: response.StatusCode, body: text}.open().Error
		if w.page != "" && why != nil && (why.Code == ErrTooOld || why.Code == ErrInvalid) {
			// Its position has been dropped, or this gateway cannot resume a snapshot. The anchor stays, so that
			// the watch fails if the cluster has lost what the earlier pages showed.
			w.page = ""
			return nil
		}
		return w.ifFinal(opener, why)
	}
	for name, data := range serverSentEvents(body) {
		var it eventJSON
		if ctx.Err() != nil || json.Unmarshal([]byte(data), &it) != nil {
			return nil
		} else if it.Error != nil {
			return w.ifFinal(opener, it.Error)
		}
		clear(w.failover)
		w.client.discover(route, gateway)
		if it.Bookmark != bookmark {
			w.client.bookmarks.absorb(it.Bookmark, bookmark)
		}
		bookmark, w.failures = it.Bookmark, 0
		if event := it.event(name, w.page == ""); event != nil {
			w.page = it.NextPage
			if err := w.emit(event, bookmark); err != nil {
				return err
			}
		}
	}
	return nil
}

// ifFinal passes over the denial of a token that has been replaced since it opened the stream.
func (w *watch) ifFinal(opener *credentials, it *failure) error {
	if it == nil || !it.isFinal() {
		if it != nil && it.RegionWide {
			w.closure = it
		}
		return nil
	}
	isDenial := it.Code == ErrUnauthenticated || it.Code == ErrForbidden
	if isDenial && w.client.credentials.Load().token != opener.token {
		return nil
	}
	return &it.Error
}

// timedReader runs its timer only during a read, so that a slow subscriber is not taken for silence.
type timedReader struct {
	io.Reader
	timer *time.Timer
	limit time.Duration
}

func (r timedReader) Read(buffer []byte) (int, error) {
	r.timer.Reset(r.limit)
	defer r.timer.Stop()
	return r.Reader.Read(buffer)
}

// serverSentEvents yields the name and data of whole events only, since a stream may break anywhere.
func serverSentEvents(stream io.Reader) iter.Seq2[string, string] {
	return func(yield func(name, data string) bool) {
		lines, fields := bufio.NewReader(stream), map[string]string{}
		for {
			line, err := lines.ReadString('\n')
			if err != nil {
				return
			}
			if line = strings.TrimRight(line, "\r\n"); line != "" {
				field, text, _ := strings.Cut(line, ": ")
				fields[field] = text
				continue
			}
			if fields["data"] != "" && !yield(fields["event"], fields["data"]) {
				return
			}
			clear(fields)
		}
	}
}
