package meridian

// Tests against a stand-in for a gateway.

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"
)

const patience = 90 * time.Second

func must[T any](result T, err error) T {
	if err != nil {
		panic(err)
	}
	return result
}

func expect(t *testing.T, got, want any) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("got %#v, want %#v", got, want)
	}
}

func expectError(t *testing.T, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
}

type sentWrite struct {
	ID struct {
		Sequence     int
		Stamp        string
		SettledBelow int `json:"settled_below"`
	}
}

type sentBody struct {
	sentWrite
	Bookmark          string
	Pipelined         bool
	Writes            []sentWrite
	Reads, Conditions json.RawMessage
}

type scriptedAnswer struct {
	status int
	fields string
}

func failing(code Code) string { return fmt.Sprintf(`"error": {"code": %q}`, string(code)) }

// scripted gives a client whose calls get these answers in turn, each with a new stamp.
func scripted(t *testing.T, answers ...scriptedAnswer) (*Client, func() []sentBody) {
	var mutex sync.Mutex
	var sent []sentBody
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		next := scriptedAnswer{200, `"position": 0`}
		if r.Method == http.MethodPost && r.URL.Path != "/v1/stamp" {
			var body sentBody
			must(0, json.NewDecoder(r.Body).Decode(&body))
			next, sent = answers[len(sent)], append(sent, body)
		}
		w.Header().Set(directHeader, "1")
		w.WriteHeader(next.status)
		fmt.Fprintf(w, `{%s, "bookmark": "b", "stamp": "s%d"}`, next.fields, len(sent))
	}))
	t.Cleanup(server.Close)
	trust := server.Client().Transport.(*http.Transport).TLSClientConfig
	client := must(New(Config{Gateways: []string{server.URL}, TLS: trust, Timeout: patience}))
	return client, func() []sentBody {
		mutex.Lock()
		defer mutex.Unlock()
		return sent
	}
}

func TestWhatJSONWouldChangeIsRefusedUnsent(t *testing.T) {
	client, sent := scripted(t)
	for _, update := range []Update{
		Entity("\xff").Set("a", 1), Entity("e").Set("\xff", 1), Entity("e").Set("a", "\xff"),
		Entity("e").Set("a", math.NaN()), Entity("e").Set("a", uint64(math.MaxUint64)),
		Entity("e").Set("a", []string{}), Entity("e").Add("a", 1), Remove("e"),
	} {
		_, err := client.Write(t.Context(), update)
		expectError(t, err, ErrInvalid)
	}
	expect(t, len(sent())+len(slices.Concat(client.sequences.open[:]...)), 0)
}

func TestATokenNeedsTLS(t *testing.T) {
	_, err := New(Config{Gateways: []string{"https://localhost"}, OtherRegions: [][]string{{"localhost"}}, Token: "t"})
	expectError(t, err, ErrInvalid)
}

func TestARequestInDoubtKeepsItsStampAndItsHolder(t *testing.T) {
	token := func(holder string) string {
		return "h." + base64.RawURLEncoding.EncodeToString([]byte(`{"sub":"`+holder+`"}`)) + ".s"
	}
	client, sent := scripted(t,
		scriptedAnswer{502, failing(ErrInvalid)}, scriptedAnswer{401, failing(ErrUnauthenticated)},
		scriptedAnswer{200, `"position": 8`}, scriptedAnswer{200, `"position": 7`}, scriptedAnswer{200, `"position": 9`})
	must(0, client.SetToken(token("depot")))
	update := Entity("e").Set("a", 1)
	_, err := client.Write(t.Context(), update)
	var unknown *UnknownError[Position]
	expect(t, errors.As(err, &unknown) && !errors.Is(err, ErrUnauthenticated), true)

	must(0, client.SetToken(token("another")))
	_, err = unknown.Request.Send(t.Context())
	expectError(t, err, ErrUnknown)
	must(0, client.SetToken(token("depot")))
	must(client.Write(t.Context(), update))
	expect(t, must(unknown.Request.Send(t.Context())), Position(7))
	must(client.Write(t.Context(), update))
	expect(t, sent()[3].ID, sent()[0].ID)
	expect(t, []int{sent()[2].ID.SettledBelow, sent()[4].ID.SettledBelow}, []int{1, 3})
}

func TestOfManyWritesOnlyTheOpenAreResentAndOnlyTheStaleRestamped(t *testing.T) {
	results := `"results": [{"position": 5}, {` + failing(ErrUnknown) + `}, {` + failing(ErrRefused) +
		`}, {"error": {"code": "too_old", "look_after": 1}}]`
	client, sent := scripted(t, scriptedAnswer{200, results},
		scriptedAnswer{200, `"results": [{"position": 6}, {` + failing(ErrRefused) + `}, {"position": 7}]`},
		scriptedAnswer{403, failing(ErrForbidden)})
	update := Entity("e").Set("a", 1)
	written := must(client.WriteMany(t.Context(), []Update{update, update, update, update}, Global))
	expect(t, written, []Written{{5, nil}, {6, nil}, {0, &Error{Code: ErrForbidden}}, {7, nil}})
	expect(t, sent()[1].Writes[:2], sent()[0].Writes[1:3])
	expect(t, sent()[1].Writes[2].ID.Stamp, "s1")
}

func TestAWriteWithARegionalAckCanBeSentAgain(t *testing.T) {
	acked := scriptedAnswer{200, `"position": null`}
	client, sent := scripted(t, acked, acked, acked)
	request := client.PrepareWrite(Entity("e").Set("a", 1), Regional)
	must(request.Send(t.Context()))
	must(0, client.WriteRegional(t.Context(), Entity("f").Set("a", 1)))
	client.ForgetBookmark()
	must(request.Send(t.Context()))
	expect(t, len(sent()), 3)
	expect(t, sent()[2].Bookmark, "")
	expect(t, sent()[1].ID.SettledBelow, 1)
	expect(t, sent()[2].ID, sent()[0].ID)
}

func TestALabelThatBeginsWithItsHolderIsFoundInTheStream(t *testing.T) {
	sent := call{ownName: "depots:7", holder: "depots"}
	for name, isOurs := range map[string]bool{"depots:7": true, "depots:depots:7": true, "7": false} {
		expect(t, sent.isFrom(name), isOurs)
	}
}

func TestAFailureOnAPendingValueIsNotBelieved(t *testing.T) {
	const stored = `"position": 5, "entities": {"e": {"n": {"value": 1}}}`
	client, sent := scripted(t,
		scriptedAnswer{200, stored + `, "pending": [{"entity": "e", "attribute": "n", "value": 2}]`},
		scriptedAnswer{409, `"outcome": "declined", "position": 6, "condition": 0`},
		scriptedAnswer{200, stored + `, "pending": [{"entity": "e", "attribute": "n", "value": 3.0}]`},
		scriptedAnswer{409, `"outcome": "declined", "position": 7, "condition": 1`})
	_, err := client.Transact(t.Context(), func(_ context.Context, tx *Tx) error {
		if must(tx.Get("e", "n")) == int64(2) {
			return errors.New("it never was 2")
		}
		tx.Require(When("f", "n").IsPresent())
		return nil
	}, Pipelined)
	expect(t, err, &DeclinedError{Position: 7, Condition: 0, Found: map[Field]any{}})
	expect(t, string(sent()[1].Reads), `[]`)
	expect(t, string(sent()[1].Conditions), `[{"all":[{"attribute":"n","entity":"e","pending":2}]}]`)
}

func TestATransactionRefusesASearchAndEndsWithItsFunction(t *testing.T) {
	client, _ := scripted(t, scriptedAnswer{200, `"count": 3`})
	var kept *Tx
	_, err := client.Transact(t.Context(), func(ctx context.Context, tx *Tx) (err error) {
		kept = tx
		expect(t, must(client.Count(Unchecked(ctx), Recent(), Query{Text: "fish"})), int64(3))
		for _, err = range client.Search(ctx, Query{Text: "fish"}, Paging{}) {
		}
		return err
	})
	expectError(t, err, ErrInvalid)
	_, err = kept.Get("e", "n")
	expectError(t, err, ErrInvalid)
}

func TestAWrongArgumentFailsTheRunThoughItsErrorIsPassedOver(t *testing.T) {
	for name, call := range map[string]func(*Tx){
		"Get":     func(tx *Tx) { _, _ = tx.Get("\xff", "n") },
		"Read":    func(tx *Tx) { _, _ = tx.Read([]string{"e"}, "\xff") },
		"Search":  func(tx *Tx) { _, _ = tx.Search("n", []string{"a"}) },
		"Require": func(tx *Tx) { tx.Require(Condition{}) },
		"All":     func(tx *Tx) { tx.Require(All(When("e", "n").Equals(struct{}{}))) },
		"Write":   func(tx *Tx) { tx.Write(Entity("e").Set("n", 1).AsOf(1)) },
	} {
		t.Run(name, func(t *testing.T) {
			client, sent := scripted(t, scriptedAnswer{200, `"outcome": "committed", "position": 1`})
			_, err := client.Transact(t.Context(), func(_ context.Context, tx *Tx) error {
				tx.Write(Entity("e").Set("n", 1))
				call(tx)
				return nil
			})
			expectError(t, err, ErrInvalid)
			expect(t, len(sent()), 0)
		})
	}
}

func TestARequestThatHasBeenSentKeepsItsID(t *testing.T) {
	id := RequestID{Client: "scanner", Sequence: 1, Stamp: "s"}
	committed := scriptedAnswer{200, `"outcome": "committed", "position": 1`}
	client, _ := scripted(t, scriptedAnswer{504, failing(ErrUnknown)}, scriptedAnswer{401, failing(ErrUnauthenticated)}, committed)
	inDoubt, answered := client.PrepareWriteIf(nil, Entity("e").Add("n", 1)), client.PrepareWriteIf(nil, Entity("e").Add("n", 1))
	_, err := inDoubt.Send(t.Context())
	expectError(t, err, ErrUnknown)
	must(answered.Send(t.Context()))
	for _, request := range []*Request[Position]{inDoubt, answered} {
		func() {
			defer func() { expect(t, recover(), "meridian: a request that has been sent must keep its id") }()
			request.WithID(id)
		}()
	}
}
