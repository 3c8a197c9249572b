package meridian

import "testing"

func TestTwoUpdatesThatExtendAThirdKeepTheirOwnEdits(t *testing.T) {
	base := Entity("shipment/1")
	for length := range 20 {
		left, right := base.Set("left", 1), base.Set("right", 2)
		if len(base.edits) != length || left.edits[length].attribute != "left" || right.edits[length].attribute != "right" {
			t.Fatalf("%v was extended to %v and %v", base.edits, left.edits, right.edits)
		}
		base = left
	}
}

func TestAChainOfSetsSeldomCopiesItsEdits(t *testing.T) {
	update, copies := Entity("shipment/1").Set("n", 0), 0
	for n := range 1000 {
		first := &update.edits[0]
		if update = update.Set("n", n); first != &update.edits[0] {
			copies++
		}
	}
	if copies > 20 {
		t.Fatalf("they were copied %d times", copies)
	}
}

func TestTheOrderOfAMapDoesNotChangeARequest(t *testing.T) {
	build := func() []object {
		return Entity("e").Add("c", 1).SetAll(Values{"a": 1, "b": 2, "c": 3, "d": 4, "e": 5}).writes()
	}
	for range 100 {
		expect(t, build(), build())
	}
}
