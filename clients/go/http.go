package meridian

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"
)

// Every answer names its region, and a gateway refuses a request that names another.
const regionHeader = "Meridian-Region"

// An answer has this if its request kept the headers of markHop, which HTTP proxies remove.
const directHeader = "meridian-direct"

func markHop(header http.Header) {
	header.Set("Connection", "keep-alive")
	header.Set("Keep-Alive", directHeader)
}

// Any other error is a proxy's or a later release's, and leaves the outcome unknown.
var codeByStatus = map[int]Code{
	400: ErrInvalid, 401: ErrUnauthenticated, 403: ErrForbidden, 404: ErrInvalid, 405: ErrInvalid,
	410: ErrTooOld, 429: ErrRefused, 503: ErrRefused, 504: ErrUnknown,
}

type answer struct {
	status   int
	region   string
	isDirect bool
	level    *level
	body     []byte
}

// leavesDoubt reports whether the send may have run, though the answer has this error.
func (a answer) leavesDoubt(why *failure) bool {
	if why.Code == ErrRefused || why.Code == ErrTooOld || why.Code == ErrUnauthenticated {
		return !a.isDirect
	}
	return !why.isFinal()
}

// wasTaken reports whether a gateway has dealt with the call, and neither refused nor lost it.
func (a answer) wasTaken() bool {
	return a.status != 0 && a.status != http.StatusTooManyRequests && a.status < http.StatusInternalServerError
}

// envelope is what any answer or event may have.
type envelope struct {
	Bookmark, Stamp string
	Error           *failure
}

// lastFields reads the envelope from the end of a reply, where a gateway puts it. Parsing all of a large page
// for that would take a quarter of the call. An attribute of the same name leaves text that is not one object.
func (a answer) lastFields() (it envelope, isFound bool) {
	at := bytes.LastIndex(a.body, []byte(`,"bookmark":`))
	if a.status != http.StatusOK || at < largeAnswer || json.Unmarshal(append([]byte("{"), a.body[at+1:]...), &it) != nil {
		return it, false
	}
	return it, it.Bookmark != "" && it.Stamp != "" && it.Error == nil
}

const largeAnswer = 4 << 10

func (a answer) open() envelope {
	if it, isFound := a.lastFields(); isFound {
		return it
	}
	var it envelope
	if json.Unmarshal(a.body, &it) == nil {
		isReply := it.Bookmark != "" && (a.status == http.StatusOK || a.status == http.StatusConflict)
		code, isError := codeByStatus[a.status]
		if (it.Error == nil && isReply) || (it.Error != nil && isError && it.Error.Code == code) {
			return it
		}
	}
	why := fmt.Sprintf("an answer with status %d was not a gateway's", a.status)
	return envelope{Error: &failure{Error: Error{Code: ErrUnknown, Message: why}}}
}

func (c *credentials) header() http.Header {
	header := http.Header{}
	if c.token != "" {
		header.Set("Authorization", "Bearer "+c.token)
	}
	return header
}

// start sends a POST if there is a body, or else a GET.
func (c *Client) start(ctx context.Context, url string, header http.Header, body []byte) (*http.Response, error) {
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
		header.Set("Content-Type", "application/json")
	}
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header = header
	return c.http.Do(request)
}

func (c *Client) exchange(ctx context.Context, url string, header http.Header, body []byte) (answer, error) {
	response, err := c.start(ctx, url, header, body)
	if err != nil {
		return answer{}, err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	region, isDirect := response.Header.Get(regionHeader), response.Header.Get(directHeader) != ""
	return answer{response.StatusCode, region, isDirect, parseLevel(response.Header.Get(levelHeader)), text}, err
}

func (c *Client) askIfRunning(gateway string, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	got, err := c.exchange(ctx, gateway+"/livez", http.Header{}, nil)
	if err == nil && got.status >= http.StatusInternalServerError {
		return fmt.Errorf("%s: status %d", gateway, got.status)
	}
	return err
}
