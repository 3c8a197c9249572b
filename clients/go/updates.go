package meridian

import (
	"maps"
	"slices"
	"sync/atomic"
)

// Update is some changes to one entity. Several changes to one attribute apply in turn. Only Set and
// SetAll, of a named entity, make a plain write. Each method returns a new Update.
type Update struct {
	entity string
	from   *Field
	remove bool
	erase  bool
	edits  []edit
	// Each of these is empty, or has the one field that gives the mark.
	asOf, setAsOf object
	// Copies of an Update share its edits. Only the first to be extended may use their spare room.
	isExtended *atomic.Bool
}

type edit struct {
	kind      string // "set", "add" or "copy"
	attribute string
	operand   any // for a copy, a Field
}

// Entity starts an update of the entity with this key, which need not exist.
func Entity(key string) Update { return Update{entity: key} }

// EntityFrom starts an update of the entity whose key this attribute holds just before the commit,
// if it holds one. In a transaction's function, that is after the function's earlier writes.
func EntityFrom(entity, attribute string) Update { return Update{from: &Field{entity, attribute}} }

// Remove removes the whole entity, before any other change in the same update.
func Remove(key string) Update { return Update{entity: key, remove: true} }

// Erase is like Remove, but the entity's history so far goes too. See [Client.Erase].
func Erase(key string) Update { return Update{entity: key, remove: true, erase: true} }

// Set gives an attribute a value. Nil removes it.
func (u Update) Set(attribute string, value any) Update {
	return u.with(edit{"set", attribute, normal(value)})
}

// SetAll is Set for each of the values.
func (u Update) SetAll(values Values) Update {
	var edits []edit
	// A map's order differs in each process, and a resend with a saved id must be the same request.
	for _, attribute := range slices.Sorted(maps.Keys(values)) {
		edits = append(edits, edit{"set", attribute, normal(values[attribute])})
	}
	return u.with(edits...)
}

// Add adds to a number, where the transaction commits. An absent one counts as 0.
func (u Update) Add(attribute string, amount any) Update {
	return u.with(edit{"add", attribute, normal(amount)})
}

// Copy gives an attribute the value that source has just before the commit. In a transaction's
// function, that is after the function's earlier writes.
func (u Update) Copy(attribute string, source Field) Update {
	return u.with(edit{"copy", attribute, source})
}

func (u Update) with(edits ...edit) Update {
	if u.isExtended == nil || u.isExtended.Swap(true) {
		u.edits = slices.Clip(u.edits)
	}
	u.edits, u.isExtended = append(u.edits, edits...), new(atomic.Bool)
	return u
}

// writes gives those of a transaction.
func (u Update) writes() []object {
	if u.asOf != nil {
		return []object{{"set": invalid("a transaction always wins, and has no AsOf; use SetAsOf")}}
	}
	return u.split(u.setAsOf)
}

// split gives more than one write if need be, since the cluster takes each attribute once in a write.
func (u Update) split(mark object) []object {
	write := object{"entity": u.entity}
	if u.from != nil {
		write["entity"] = object{"from": u.from.json()}
	}
	if u.remove {
		write["remove"] = true
	}
	if u.erase {
		write["erase"] = true
	}
	writes, kinds := []object{write}, map[string]string{}
	for _, it := range u.edits {
		if earlier, has := kinds[it.attribute]; has && (earlier != it.kind || it.kind == "add") {
			write, kinds = object{"entity": write["entity"]}, map[string]string{}
			writes = append(writes, write)
		}
		if write[it.kind] == nil {
			write[it.kind] = object{}
		}
		if source, is := it.operand.(Field); is {
			it.operand = source.json()
		}
		write[it.kind].(object)[it.attribute], kinds[it.attribute] = it.operand, it.kind
	}
	maps.Copy(write, mark)
	return writes
}

// plain gives the body of a plain write.
func (u Update) plain() object {
	if u.from != nil || u.remove || slices.ContainsFunc(u.edits, func(it edit) bool { return it.kind != "set" }) {
		return object{"set": invalid("only a transaction can add, copy, remove an entity or follow a key")}
	}
	if u.setAsOf != nil {
		return object{"set": invalid("only a transaction has a SetAsOf; use AsOf")}
	}
	return u.split(u.asOf)[0]
}

// Condition is tested where a transaction commits, so it is never stale.
type Condition struct{ json object }

// When starts a condition, as in When("slot/8", "holder").IsAbsent().
func When(entity, attribute string) Field { return Field{entity, attribute} }

// Equals compares integers and floats by value. Nil is absent.
func (f Field) Equals(value any) Condition { return f.test("equals", value) }

// NotEquals holds where Equals does not.
func (f Field) NotEquals(value any) Condition { return f.test("not_equals", value) }

// IsAbsent holds if the attribute has no value.
func (f Field) IsAbsent() Condition { return f.test("present", false) }

// IsPresent holds if the attribute has a value.
func (f Field) IsPresent() Condition { return f.test("present", true) }

// LessThan compares numbers. Like every ordering, it is false of an absent attribute.
func (f Field) LessThan(bound any) Condition { return f.test("less_than", bound) }

// AtMost compares numbers.
func (f Field) AtMost(bound any) Condition { return f.test("at_most", bound) }

// GreaterThan compares numbers.
func (f Field) GreaterThan(bound any) Condition { return f.test("greater_than", bound) }

// AtLeast compares numbers.
func (f Field) AtLeast(bound any) Condition { return f.test("at_least", bound) }

func (f Field) test(name string, operand any) Condition {
	json := f.json()
	json[name] = normal(operand)
	return Condition{json}
}

// All holds if each of the conditions does.
func All(conditions ...Condition) Condition { return group("all", conditions) }

// Any holds if one of the conditions does.
func Any(conditions ...Condition) Condition { return group("any", conditions) }

func group(kind string, conditions []Condition) Condition {
	return Condition{object{kind: conditionsJSON(conditions)}}
}

func conditionsJSON(conditions []Condition) (json []object) {
	for _, it := range conditions {
		if it.json == nil {
			it.json = object{"all": invalid("a Condition must be made by When, All or Any")}
		}
		json = append(json, it.json)
	}
	return json
}
