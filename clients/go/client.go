// Package meridian is the Go client for Meridian, a geo-replicated database.
//
// Every write has a position in one global log, and every read is a snapshot at one position.
// Transactions are strictly serializable. A client reads its own writes and never goes back in time.
//
// A call is resent, to other gateways and regions if need be, until it is answered or its context
// ends. It takes effect at most once. Every error means that it had no effect, except [ErrUnknown].
package meridian

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/base64"
	"encoding/json"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"
)

// Each call takes a connection. Further calls wait for one.
const callsAtOnce = 256

// Config says where a cluster is. Only Gateways is required.
type Config struct {
	// Gateways are those of the client's own region, as URLs or host:port.
	Gateways []string
	// OtherRegions has each other region's gateways, for when those before are down or refuse.
	OtherRegions [][]string
	// Token is from `meridian token`. It is never sent without TLS.
	Token string
	// TLS should trust the cluster's ca.pem. With it, host:port means https.
	TLS *tls.Config
	// Timeout limits a call whose context has no deadline. The default is five seconds.
	Timeout time.Duration
	// Attempts is how many times a transaction's function may be run. The default is 16.
	Attempts int
	// Label starts the client's name, which subscribers see in ids.
	Label string
}

// Client is a connection to a cluster, which any number of goroutines may share.
type Client struct {
	name        string
	timeout     time.Duration
	attempts    int
	isPrivate   bool
	http        *http.Client
	permits     chan struct{}
	routes      []*route
	credentials atomic.Pointer[credentials]
	sequences   sequences
	bookmarks   bookmarks
}

// Ids belong to a token's holder.
type credentials struct{ token, holder string }

// New makes a client, which connects when it is first used.
func New(config Config) (*Client, error) {
	transport := &http.Transport{
		TLSClientConfig:     config.TLS.Clone(),
		TLSHandshakeTimeout: 30 * time.Second,
		MaxIdleConnsPerHost: callsAtOnce,
		IdleConnTimeout:     time.Minute,
		Protocols:           new(http.Protocols),
	}
	// Over HTTP/2, giving up on a call would not close a connection that has gone silent.
	transport.Protocols.SetHTTP1(true)
	stay := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	c := &Client{
		// The random part keeps a restarted program from reusing an id.
		name:      rand.Text()[:20],
		timeout:   cmp.Or(config.Timeout, 5*time.Second),
		attempts:  cmp.Or(config.Attempts, 16),
		isPrivate: true,
		http:      &http.Client{Transport: transport, CheckRedirect: stay},
		permits:   make(chan struct{}, callsAtOnce),
	}
	if config.Label != "" {
		c.name = config.Label + "-" + c.name
	}
	for _, region := range append([][]string{config.Gateways}, config.OtherRegions...) {
		if err := c.addRegion(region, config.TLS != nil); err != nil {
			return nil, err
		}
	}
	if config.TLS != nil && !c.isPrivate {
		return nil, invalid("with TLS, every gateway must be https")
	}
	c.credentials.Store(&credentials{})
	if config.Token != "" {
		if err := c.SetToken(config.Token); err != nil {
			return nil, err
		}
	}
	return c, nil
}

func (c *Client) addRegion(addresses []string, hasTLS bool) error {
	if len(addresses) == 0 {
		return invalid("each region needs a gateway")
	}
	scheme := "http://"
	if hasTLS {
		scheme = "https://"
	}
	var gateways []string
	for _, address := range addresses {
		if !strings.Contains(address, "://") {
			address = scheme + address
		}
		parsed, err := url.Parse(address)
		if err != nil || parsed.Host == "" || (parsed.Scheme != "http" && parsed.Scheme != "https") {
			return invalid("%q is not a gateway's address", address)
		}
		c.isPrivate = c.isPrivate && parsed.Scheme == "https"
		gateways = append(gateways, strings.TrimRight(address, "/"))
	}
	c.routes = append(c.routes, newRoute(gateways))
	return nil
}

// Close closes the connections that no call or watch is using.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// Name is the Client in its requests' ids.
//
// While a [Request] has been kept unanswered for over 5 seconds, later ones may go under a spare
// name, so that the cluster can forget them and remember that one. A spare name differs only in its
// last two characters, which are ".1" to ".f".
func (c *Client) Name() string { return c.name }

// SetToken replaces the token for later calls. The client keeps its ids and its bookmark.
func (c *Client) SetToken(token string) error {
	if !c.isPrivate {
		return invalid("with a token, every gateway must be https")
	}
	token = strings.TrimSpace(token)
	if token == "" || strings.ContainsFunc(token, func(r rune) bool { return r < '!' || r > '~' }) {
		return invalid("the token is malformed")
	}
	c.credentials.Store(&credentials{token, claimedHolder(token)})
	return nil
}

func claimedHolder(token string) string {
	_, rest, _ := strings.Cut(token, ".")
	encoded, _, _ := strings.Cut(rest, ".")
	text, err := base64.RawURLEncoding.DecodeString(encoded)
	var claims struct{ Sub string }
	if err != nil || json.Unmarshal(text, &claims) != nil {
		return ""
	}
	return claims.Sub
}

// Bookmark covers everything that this client has written and seen. It is empty at first.
func (c *Client) Bookmark() string { return c.bookmarks.with("") }

// JoinBookmark makes later answers include everything that another client's bookmark covers.
func (c *Client) JoinBookmark(bookmark string) { c.bookmarks.absorb(bookmark, "") }

// ForgetBookmark drops the bookmark. Use it if the cluster refuses that as invalid.
func (c *Client) ForgetBookmark() { c.bookmarks.forget() }

// limit gives a context that has a deadline.
func (c *Client) limit(ctx context.Context) (context.Context, context.CancelFunc) {
	if _, has := ctx.Deadline(); has {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, c.timeout)
}
