package meridian

import (
	"testing"
	"time"
)

func TestASpareNameIsUsedOnlyWhileARequestIsBothOldAndFarBehind(t *testing.T) {
	var ids sequences
	next := func(count int, seconds int64) []any {
		name, first, settledBelow := ids.reserve("usual", count, time.Unix(seconds, 0))
		return []any{name, int(first), int(settledBelow)}
	}
	expect(t, next(31, 0), []any{"usual", 1, 1})
	expect(t, next(1, 5), []any{"usual", 32, 1})
	expect(t, next(100, 5), []any{"usu.1", 33, 33})
	expect(t, next(1, 9), []any{"usu.1", 133, 33})
	ids.release(33)
	expect(t, next(1, 9), []any{"usu.1", 134, 133})
	ids.release(1)
	expect(t, next(1, 9), []any{"usual", 135, 32})
}

func TestAClientThatSettlesNothingTakesNoMoreThanSixteenNames(t *testing.T) {
	var ids sequences
	names := map[string]bool{}
	for second := range int64(1000) {
		name, _, _ := ids.reserve("usual", 1, time.Unix(second, 0))
		names[name] = true
	}
	expect(t, len(names), 16)
}
