package meridian

import (
	"bytes"
	"encoding/json"
	"math"
	"reflect"
	"strconv"
	"strings"
	"unicode/utf8"
)

// Position is a place in the global log. Positions rise, but may skip.
type Position uint64

// Values are attributes by name. One that is read is a string, int64, float64, bool or []byte.
// One that is written may be of any such kind, such as an int. Nil is absent.
type Values map[string]any

// Field is one attribute of one entity.
type Field struct{ Entity, Attribute string }

func (f Field) json() object { return object{"entity": f.Entity, "attribute": f.Attribute} }

// object is part of a request's body.
type object = map[string]any

// normal gives a copy of a value as it would be read back. If it is no value, it gives an error
// instead, which encode reports.
func normal(given any) any {
	if number, isNumber := given.(json.Number); isNumber {
		return parseNumber(number)
	}
	switch v := reflect.ValueOf(given); {
	case given == nil:
		return nil
	case v.Kind() == reflect.String:
		return v.String()
	case v.Kind() == reflect.Bool:
		return v.Bool()
	case v.CanInt():
		return v.Int()
	case v.CanUint() && v.Uint() <= math.MaxInt64:
		return int64(v.Uint())
	case v.CanFloat() && !math.IsInf(v.Float(), 0) && !math.IsNaN(v.Float()):
		return v.Float()
	case v.Kind() == reflect.Slice && v.Type().Elem().Kind() == reflect.Uint8:
		return append([]byte{}, v.Bytes()...)
	}
	return invalid("a value must be a string, an int64, a finite float, a bool or bytes; this %T is not", given)
}

// parseNumber goes by the rule for answers: a number with a point or an exponent is a float.
func parseNumber(number json.Number) any {
	var parsed value
	if json.Unmarshal([]byte(number), &parsed) == nil {
		switch parsed.any.(type) {
		case int64, float64:
			return parsed.any
		}
	}
	return invalid("the json.Number %q is neither an int64 nor a finite float", number)
}

// encode prepares a body for json.Marshal, which by itself would turn 1.0 into an integer and bytes
// into a string, and would change text that is not UTF-8.
func encode(part any) (any, error) {
	switch part := part.(type) {
	case error:
		return nil, part
	case string:
		if !utf8.ValidString(part) {
			return nil, invalid("keys, names and strings must be UTF-8; a value may be a []byte")
		}
	case float64:
		text := strconv.FormatFloat(part, 'g', -1, 64)
		if !strings.ContainsAny(text, ".e") {
			text += ".0"
		}
		return json.Number(text), nil
	case []byte:
		return object{"base64": part}, nil
	case []string:
		return encodeEach(part)
	case []any:
		return encodeEach(part)
	case []object:
		return encodeEach(part)
	case object:
		encoded := make(object, len(part))
		for name, it := range part {
			_, err := encode(name)
			if err == nil {
				encoded[name], err = encode(it)
			}
			if err != nil {
				return nil, err
			}
		}
		return encoded, nil
	}
	return part, nil
}

func encodeEach[T any](parts []T) (_ any, err error) {
	encoded := make([]any, len(parts))
	for at := 0; at < len(parts) && err == nil; at++ {
		encoded[at], err = encode(parts[at])
	}
	return encoded, err
}

// value is one in an answer.
type value struct{ any }

func (v *value) UnmarshalJSON(text []byte) (err error) {
	first := text[0]
	switch isNumber := first == '-' || '0' <= first && first <= '9'; {
	case first == '"' && bytes.IndexByte(text, '\\') < 0 && utf8.Valid(text):
		v.any = string(text[1 : len(text)-1])
	case first == '{':
		var wrapped struct{ Base64 []byte }
		err = json.Unmarshal(text, &wrapped)
		v.any = wrapped.Base64
	case isNumber && bytes.ContainsAny(text, ".eE"):
		v.any, err = strconv.ParseFloat(string(text), 64)
	case isNumber:
		v.any, err = strconv.ParseInt(string(text), 10, 64)
	default:
		err = json.Unmarshal(text, &v.any)
	}
	return err
}

// cells are entities in an answer.
type cells map[string]entityCells

type entityCells map[string]struct {
	Value value
	AsOf  int64 `json:"as_of"`
}

func (c entityCells) values() Values {
	values := make(Values, len(c))
	for name, cell := range c {
		if cell.Value.any != nil {
			values[name] = cell.Value.any
		}
	}
	return values
}

// marks gives nil if there are none.
func (c entityCells) marks() (marks Marks) {
	for name, cell := range c {
		if cell.AsOf != 0 {
			marks = put(marks, name, cell.AsOf)
		}
	}
	return marks
}

// put makes the map if it is nil.
func put[M ~map[string]V, V any](all M, key string, value V) M {
	if all == nil {
		all = M{}
	}
	all[key] = value
	return all
}

// marks leaves out the entities that have none.
func (c cells) marks() (all map[string]Marks) {
	for key, attributes := range c {
		if marks := attributes.marks(); marks != nil {
			all = put(all, key, marks)
		}
	}
	return all
}

func (c cells) snapshot(position Position, redacted bool) Snapshot {
	return Snapshot{position, c.entities(), c.marks(), redacted}
}

func (c cells) entities() map[string]Values {
	entities := make(map[string]Values, len(c))
	for key, attributes := range c {
		entities[key] = attributes.values()
	}
	return entities
}
