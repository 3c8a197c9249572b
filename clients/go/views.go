package meridian

import (
	"maps"
	"math"
	"reflect"
	"slices"
)

// views are what a transaction has of each entity. Wherever attributes are named, none means all.
type views map[string]*view

type view struct {
	isWhole bool
	// Nil is known to be absent.
	values Values
}

func (v views) of(key string) *view {
	if v[key] == nil {
		v[key] = &view{values: Values{}}
	}
	return v[key]
}

func (v views) cover(key string, names ...string) bool {
	view := v[key]
	isMissing := func(name string) bool { _, has := view.values[name]; return !has }
	return view != nil && (view.isWhole || (len(names) > 0 && !slices.ContainsFunc(names, isMissing)))
}

func (v views) correct(conflict foundValue) {
	if conflict.Attribute == "" {
		values := v.of(conflict.Entity).values
		for name := range values {
			values[name] = nil
		}
	} else if v.cover(conflict.Entity, conflict.Attribute) {
		v[conflict.Entity].values[conflict.Attribute] = conflict.Value.any
	}
}

func (v *view) learn(names []string, found Values) {
	if len(names) == 0 {
		v.isWhole = true
		maps.Copy(v.values, found)
	}
	for _, name := range names {
		v.values[name] = found[name]
	}
}

func (v *view) isUnchangedIn(later *view) bool {
	names := slices.Collect(maps.Keys(v.values))
	if v.isWhole {
		names = slices.AppendSeq(names, maps.Keys(later.values))
	}
	return !slices.ContainsFunc(names, func(it string) bool { return !isSame(v.values[it], later.values[it]) })
}

// isSame tells 1 from 1.0, and 0.0 from -0.0.
func isSame(a, b any) bool {
	first, _ := a.(float64)
	second, _ := b.(float64)
	return reflect.DeepEqual(a, b) && math.Signbit(first) == math.Signbit(second)
}
