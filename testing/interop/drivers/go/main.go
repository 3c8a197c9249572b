// Runs the orders of the scenarios that every client shares. ../README.md describes them.
package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"errors"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"meridian.example/meridian.git/clients/go"
)

const errAborted meridian.Code = "aborted"

var codes = []meridian.Code{
	errAborted, meridian.ErrContended, meridian.ErrDeclined, meridian.ErrInvalid,
	meridian.ErrRefused, meridian.ErrTooOld, meridian.ErrUnknown,
	meridian.ErrForbidden, meridian.ErrUnauthenticated,
}

type order struct {
	Do, Entity, Attribute, Bookmark, Prefix string
	ID, Name, Token                         string
	Sequence                                uint64
	Timeout                                 float64
	Set, Where                              map[string]any
	Entities                                []string
	Limit                                   int
	Writes                                  []order
	Steps                                   [][5]any
	Regional, Forget                        bool
	Pipelined, Marks, Values                bool
	AsOf                                    *int64     `json:"as_of"`
	AsOfTime                                *time.Time `json:"as_of_time"`
	After, Through                          meridian.Position
}

type driver struct {
	*meridian.Client
	// unsettled is the last request whose outcome was unknown, or that was given an id.
	unsettled *meridian.Request[meridian.Position]
	// many takes its place, if that was a call of many writes.
	many *meridian.Request[[]meridian.Written]
}

func must[T any](result T, err error) T {
	if err != nil {
		panic(err)
	}
	return result
}

func main() {
	var regions [][]string
	for _, region := range os.Args[1:] {
		regions = append(regions, strings.Split(region, ","))
	}
	config := meridian.Config{Gateways: regions[0], OtherRegions: regions[1:], Token: os.Getenv("MERIDIAN_TOKEN")}
	if config.Token != "" {
		config.TLS = &tls.Config{RootCAs: x509.NewCertPool()}
		config.TLS.RootCAs.AppendCertsFromPEM(must(os.ReadFile(os.Getenv("MERIDIAN_CA"))))
	}
	d := driver{Client: must(meridian.New(config))}
	orders := json.NewDecoder(os.Stdin)
	orders.UseNumber()
	for it := (order{}); orders.Decode(&it) == nil; it = (order{}) {
		began := time.Now()
		answer := d.answer(d.run(it))
		answer["seconds"] = time.Since(began).Seconds()
		must(0, json.NewEncoder(os.Stdout).Encode(answer))
	}
}

func (d *driver) answer(result any, err error) map[string]any {
	if unknown := new(meridian.UnknownError[meridian.Position]); errors.As(err, &unknown) {
		d.unsettled, d.many = unknown.Request, nil
	}
	if unknown := new(meridian.UnknownError[[]meridian.Written]); errors.As(err, &unknown) {
		d.many = unknown.Request
	}
	for _, code := range codes {
		if errors.Is(err, code) {
			return map[string]any{"error": code, "message": err.Error()}
		}
	}
	return map[string]any{"ok": must(result, err)}
}

func (d *driver) run(it order) (any, error) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(it.Timeout*float64(time.Second)))
	defer cancel()
	var positions []any
	switch it.Do {
	case "new_id":
		id, err := d.NewID(ctx, it.Name, it.Sequence)
		return id.String(), err
	case "write":
		if it.ID != "" {
			return d.sendWithID(ctx, d.PrepareWrite(it.plain(), meridian.Global), it.ID)
		}
		return d.Write(ctx, it.plain())
	case "add":
		return d.sendWithID(ctx, d.PrepareWriteIf(nil, meridian.Entity(it.Entity).Add(it.Attribute, 1)), it.ID)
	case "write_many":
		return positionsOf(d.writeMany(ctx, it))
	case "token":
		return nil, d.SetToken(it.Token)
	case "forget":
		d.ForgetBookmark()
		return nil, nil
	case "get_at_once":
		return d.getAtOnce(ctx, it.Entities)
	case "transact":
		return d.transact(ctx, it)
	case "settle":
		if d.many != nil {
			return positionsOf(d.many.Send(ctx))
		}
		return d.unsettled.Send(ctx)
	case "find_in_stream":
		found, err := d.unsettled.FindInStream(ctx)
		for _, position := range found {
			positions = append(positions, orNull(position))
		}
		return positions, err
	case "get":
		values, err := d.Get(ctx, it.Entity)
		return encode(values[it.Attribute]), err
	case "bookmark":
		return d.Bookmark(), nil
	case "join":
		d.JoinBookmark(it.Bookmark)
		return nil, nil
	case "marks":
		return d.marks(ctx, it.Entity), nil
	case "erase":
		return d.erase(ctx, it.Entity)
	case "follow":
		return d.follow(ctx, it)
	case "snapshot":
		return d.snapshot(ctx, it)
	case "watch":
		return d.watch(ctx, it)
	}
	return d.count(ctx, it)
}

func (d *driver) sendWithID(ctx context.Context, request *meridian.Request[meridian.Position], text string) (any, error) {
	id, err := meridian.ParseRequestID(text)
	if err != nil {
		return nil, err
	}
	d.unsettled, d.many = request.WithID(id), nil
	return d.unsettled.Send(ctx)
}

func (d *driver) writeMany(ctx context.Context, it order) ([]meridian.Written, error) {
	var updates []meridian.Update
	for _, write := range it.Writes {
		updates = append(updates, write.plain())
	}
	ack := meridian.Global
	if it.Regional {
		ack = meridian.Regional
	}
	if it.ID == "" {
		return d.WriteMany(ctx, updates, ack)
	}
	d.many = d.PrepareWriteMany(updates, ack).WithID(must(meridian.ParseRequestID(it.ID)))
	return d.many.Send(ctx)
}

func positionsOf(results []meridian.Written, err error) ([]any, error) {
	positions := make([]any, len(results))
	for at, result := range results {
		if result.Err == nil {
			positions[at] = result.Position
		}
	}
	return positions, err
}

func (d *driver) getAtOnce(ctx context.Context, keys []string) (_ int, err error) {
	ends := make(chan error)
	for _, key := range keys {
		go func() {
			_, err := d.Get(ctx, key)
			ends <- err
		}()
	}
	for range keys {
		err = errors.Join(err, <-ends)
	}
	return len(keys), err
}

// count runs a query to its last page, and says how much it found.
func (d *driver) count(ctx context.Context, it order) (count int, err error) {
	addValues := func(found meridian.Snapshot, failure error) {
		for _, values := range found.Entities {
			count += len(values)
		}
		err = failure
	}
	switch paging := (meridian.Paging{Limit: it.Limit}); it.Do {
	case "read":
		addValues(d.Read(ctx, meridian.Recent(), it.Entities))
	case "scan":
		for page, failure := range d.Scan(ctx, it.Prefix, paging) {
			addValues(page.Snapshot, failure)
		}
	case "search":
		for page, failure := range d.Search(ctx, meridian.Query{Where: it.Where}, paging) {
			count, err = count+len(page.Items), failure
		}
	case "history":
		for page, failure := range d.History(ctx, it.Entity, paging) {
			count, err = count+len(page.Items), failure
		}
	default:
		panic(it.Do)
	}
	return count, err
}

func (d *driver) watch(ctx context.Context, it order) (seen []meridian.Position, _ error) {
	for event, err := range d.Watch(ctx, meridian.Filter{Prefix: it.Prefix}, meridian.After(it.After)) {
		if err != nil {
			return nil, err
		}
		if entry, is := event.(meridian.Entry); is {
			seen = append(seen, entry.Position)
		}
		if position, _ := event.ResumeAfter(); position >= it.Through {
			break
		}
	}
	return seen, nil
}

func cells(values meridian.Values, marks meridian.Marks) any {
	copied := meridian.Marks{}
	maps.Copy(copied, marks)
	return map[string]any{"values": maps.Clone(values), "marks": copied}
}

func (d *driver) erase(ctx context.Context, key string) ([]any, error) {
	position, err := d.Erase(ctx, key)
	var history [][]any
	for page, err := range d.History(ctx, key, meridian.Paging{}) {
		for _, change := range must(page, err).Items {
			history = append(history, []any{change.Position, change.Removed, change.Erased})
		}
	}
	return []any{position, history}, err
}

func (d *driver) marks(ctx context.Context, key string) []any {
	read := must(d.Read(ctx, meridian.Recent(), []string{key}))
	found, history := []any{cells(read.Entities[key], read.Marks[key])}, [][]any{}
	for page, err := range d.ScanWithMarks(ctx, key, meridian.Paging{}) {
		found = append(found, cells(must(page, err).Entities[key], page.Marks[key]))
	}
	for page, err := range d.History(ctx, key, meridian.Paging{}) {
		for _, change := range must(page, err).Items {
			history = append(history, []any{orNull(change.AsOf), orNull(change.SetAsOf)})
		}
	}
	return append(found, history)
}

func (d *driver) follow(ctx context.Context, it order) (states []any, _ error) {
	var values meridian.Values
	var marks meridian.Marks
	filter := meridian.Filter{Entity: it.Entity, Marks: it.Marks, Values: it.Values}
	for event, err := range d.Watch(ctx, filter, meridian.FromSnapshot()) {
		switch event := event.(type) {
		case meridian.SnapshotPage:
			values, marks = event.Entities[it.Entity], event.Marks[it.Entity]
			if values == nil {
				panic("the snapshot lacks the entity")
			}
			must(d.writeMany(ctx, it))
		case meridian.Entry:
			if write := event.Writes[0]; write.Values != nil {
				values, marks = write.Values, write.Marks
			} else {
				values, marks = write.Apply(values, marks)
			}
			states = append(states, cells(values, marks))
		}
		if err != nil || len(states) == len(it.Writes) {
			return states, err
		}
	}
	panic("a watch ends only with an error")
}

func (d *driver) snapshot(ctx context.Context, it order) (sizes []int, _ error) {
	for event, err := range d.Watch(ctx, meridian.Filter{Prefix: it.Prefix}, meridian.FromSnapshot()) {
		if err != nil {
			return nil, err
		}
		page, size := event.(meridian.SnapshotPage), 0
		if page.First {
			sizes = nil
		}
		for _, values := range page.Entities {
			size += len(values)
		}
		if it.Forget {
			d.ForgetBookmark()
		}
		if sizes = append(sizes, size); !page.More {
			break
		}
	}
	return sizes, nil
}

func (d *driver) transact(ctx context.Context, it order) (any, error) {
	var options []meridian.TransactOption
	if it.Pipelined {
		options = append(options, meridian.Pipelined)
	}
	var seen []any
	runs := 0
	position, err := d.Transact(ctx, func(ctx context.Context, tx *meridian.Tx) (err error) {
		runs++
		seen, err = d.runSteps(ctx, tx, it.Steps)
		return err
	}, options...)
	return map[string]any{"seen": seen, "runs": runs, "position": position}, err
}

func (d *driver) runSteps(ctx context.Context, tx *meridian.Tx, steps [][5]any) ([]any, error) {
	seen := []any{}
	for _, step := range steps {
		text := func(at int) string { it, _ := step[at].(string); return it }
		switch kind, key, name := text(0), text(1), text(2); kind {
		case "get", "increment", "expect":
			found, err := tx.Get(key, name)
			if err != nil {
				return nil, err
			}
			if count, _ := found.(int64); kind == "increment" {
				tx.Write(meridian.Entity(key).Set(name, count+1))
			} else if kind == "expect" && found != decode(step[3]) {
				return nil, errAborted
			}
			seen = append(seen, encode(found))
		case "try_get":
			_, _ = tx.Get(key, name)
		case "search":
			hits, err := tx.Search(key, decode(step[2]))
			if err != nil {
				return nil, err
			}
			seen = append(seen, strings.Join(hits, " "))
		case "meanwhile":
			must(d.WriteIf(ctx, nil, meridian.Entity(key).Set(name, decode(step[3]))))
		case "overtake":
			if value := decode(step[3]); !slices.Contains(seen, value) {
				must(d.Write(ctx, meridian.Entity(key).Set(name, value)))
			}
		case "set":
			tx.Write(meridian.Entity(key).Set(name, decode(step[3])))
		case "set_as_of":
			tx.Write(meridian.Entity(key).Set(name, decode(step[3])).SetAsOf(decode(step[4]).(int64)))
		case "add":
			tx.Write(meridian.Entity(key).Add(name, decode(step[3])))
		case "copy":
			tx.Write(meridian.Entity(key).Copy(name, meridian.Field{Entity: text(3), Attribute: text(4)}))
		case "set_from":
			tx.Write(meridian.EntityFrom(key, name).Set(text(3), decode(step[4])))
		case "remove":
			tx.Write(meridian.Remove(key))
		case "erase":
			tx.Write(meridian.Erase(key))
		case "require_at_most":
			tx.Require(meridian.When(key, name).AtMost(decode(step[3])))
		default:
			panic(kind)
		}
	}
	return seen, nil
}

func (o order) plain() meridian.Update {
	update := meridian.Entity(o.Entity)
	for name, value := range o.Set {
		update = update.Set(name, decode(value))
	}
	if o.AsOf != nil {
		return update.AsOf(*o.AsOf)
	} else if o.AsOfTime != nil {
		return update.AsOfTime(*o.AsOfTime)
	}
	return update
}

func orNull[T meridian.Position | int64](number T) any {
	if number == 0 {
		return nil
	}
	return number
}

func decode(value any) any {
	switch value := value.(type) {
	case json.Number:
		if whole, err := value.Int64(); err == nil {
			return whole
		}
		return must(value.Float64())
	case map[string]any:
		return must(base64.StdEncoding.DecodeString(value["base64"].(string)))
	}
	return value
}

func encode(value any) any {
	switch value := value.(type) {
	case float64:
		return json.Number(strconv.FormatFloat(value, 'e', -1, 64))
	case []byte:
		return map[string]any{"base64": value}
	}
	return value
}
