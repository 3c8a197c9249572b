package meridian

import (
	"strings"
	"testing"
)

func TestALargeAnswersEnvelopeIsNeverTakenFromAnAttribute(t *testing.T) {
	const own, attributes = `"bookmark":"own","stamp":"s"`, `"set":{"a":1,"bookmark":"other","stamp":"t"}`
	long := `"long":"` + strings.Repeat("x", largeAnswer) + `"`
	for _, fields := range [][]string{{long, attributes, own}, {own, long, attributes}} {
		body := "{" + strings.Join(fields, ",") + "}"
		expect(t, answer{status: 200, body: []byte(body)}.open(), envelope{Bookmark: "own", Stamp: "s"})
	}
}
