package meridian

import (
	"encoding/json"
	"errors"
	"testing"
)

func TestAJSONNumberStaysANumber(t *testing.T) {
	numbers := map[json.Number]any{"120": int64(120), "-9223372036854775807": int64(-9223372036854775807), "2.0": 2.0, "1e3": 1000.0}
	for given, want := range numbers {
		if got := normal(given); got != want {
			t.Errorf("%s became %#v", given, got)
		}
	}
	for _, given := range []json.Number{"", "true", `"1"`, "1_0", "9223372036854775808", "1e999"} {
		if err, _ := normal(given).(error); !errors.Is(err, ErrInvalid) {
			t.Errorf("%q became %#v", given, normal(given))
		}
	}
}
