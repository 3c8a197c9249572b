package meridian

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

// streaming gives a client whose watches get the one event that next returns. Other calls succeed at 9.
func streaming(t *testing.T, next func(*http.Request) string) (*Client, context.Context) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/watch" {
			fmt.Fprintf(w, "data: {%s}\n\n", next(r))
		} else {
			fmt.Fprint(w, `{"bookmark": "b", "position": 9}`)
		}
	}))
	t.Cleanup(server.Close)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	trusting := server.Client().Transport.(*http.Transport).TLSClientConfig
	return must(New(Config{Gateways: []string{server.URL}, TLS: trusting, Token: "old"})), ctx
}

func TestAWatchOutlivesItsTokenOnlyIfThatWasRenewed(t *testing.T) {
	for token, want := range map[string]error{"new": nil, "old": ErrUnauthenticated} {
		var client *Client
		client, ctx := streaming(t, func(r *http.Request) string {
			if r.Header.Get("Authorization") == "Bearer new" {
				return `"bookmark": "b", "position": 1`
			}
			must(0, client.SetToken(token))
			return failing(ErrUnauthenticated)
		})
		for _, err := range client.Watch(ctx, Filter{}, After(0)) {
			expectError(t, err, want)
			break
		}
	}
}

func TestAForgottenBatchIsFoundByATokenWithTwoPrefixes(t *testing.T) {
	var client *Client
	client, ctx := streaming(t, func(r *http.Request) string {
		for at, allowed := range []string{"truck/", "trailer/"} {
			if strings.HasPrefix(r.FormValue("entity")+r.FormValue("prefix"), allowed) {
				const entry = `"bookmark": "b", "position": %d, "id": {"client": %q, "sequence": %d}`
				return fmt.Sprintf(entry, 9+at, client.name, 1+at)
			}
		}
		return failing(ErrForbidden)
	})
	request := client.PrepareWriteMany([]Update{Entity("truck/1").Set("n", 1), Entity("trailer/2").Set("n", 1)}, Global)
	request.call.lookAfter = new(Position)
	expect(t, must(request.FindInStream(ctx)), []Position{9, 10})
}

func TestSoIsATransactionWithOnlyAFromWrite(t *testing.T) {
	var client *Client
	client, ctx := streaming(t, func(r *http.Request) string {
		switch r.FormValue("entity") {
		case "truck/1":
			return `"bookmark": "b", "position": 9, "writes": [{"entity": "truck/1", "set": {"slot": "slot/2"}}]`
		case "slot/2":
			return fmt.Sprintf(`"bookmark": "b", "position": 10, "id": {"client": %q, "sequence": 1}`, client.name)
		}
		return failing(ErrForbidden)
	})
	request := client.PrepareWriteIf(nil, EntityFrom("truck/1", "slot").Set("n", 1))
	request.call.lookAfter = new(Position)
	expect(t, must(request.FindInStream(ctx)), []Position{10})
}
