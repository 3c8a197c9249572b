package meridian

// Lays a transaction's buffered writes over its snapshot.
//
// What a write leaves may depend on stored values: the one that it adds to, copies, or is pointed by.
// Each that is looked at becomes one of the transaction's reads. No other does.

import (
	"math"
	"slices"
)

// stored reads an attribute from the snapshot.
func (a *attempt) stored(field Field) (any, error) {
	names := []string{field.Attribute}
	if err := a.fetch(selection{[]string{field.Entity}, names}, Recent()); err != nil {
		return nil, err
	}
	values := a.known.of(field.Entity).values
	a.seen.of(field.Entity).learn(names, values)
	return values[field.Attribute], nil
}

// write buffers an update. The cluster takes pointers and copies from the state before the
// transaction, so this fills in those that earlier writes have changed.
func (a *attempt) write(update Update) error {
	if update.from != nil {
		pointer, isWritten, err := a.written(*update.from)
		if err != nil || (isWritten && pointer == nil) {
			return err
		}
		if key, isKey := pointer.(string); isKey {
			update.entity, update.from = key, nil
		} else if isWritten {
			return a.declined("wrong_type", *update.from, pointer)
		}
	}
	update.edits = slices.Clone(update.edits)
	for at, it := range update.edits {
		switch operand := it.operand.(type) {
		case error:
			return operand
		case Field:
			if value, isWritten, err := a.written(operand); err != nil {
				return err
			} else if isWritten {
				update.edits[at] = edit{"set", it.attribute, value}
			}
		}
	}
	a.updates, a.writes = append(a.updates, update), a.writes+len(update.writes())
	return nil
}

// written gives what the writes so far leave in an attribute, if they touch it.
func (a *attempt) written(field Field) (value any, isWritten bool, err error) {
	edits, err := a.editsThatCount(field)
	for at := 0; at < len(edits) && err == nil; at++ {
		switch it := edits[at]; it.kind {
		case "set":
			value = it.operand
		case "copy":
			value, err = a.stored(it.operand.(Field))
		case "add":
			if at == 0 {
				value, err = a.stored(field)
			}
			if err == nil {
				value, err = a.sum(field, value, it.operand)
			}
		}
	}
	return value, edits != nil, err
}

// editsThatCount gives an attribute's edits in order, from the last that replaced its value.
func (a *attempt) editsThatCount(field Field) (edits []edit, _ error) {
	for _, update := range slices.Backward(a.updates) {
		var own []edit
		if update.remove {
			own = append(own, edit{kind: "set"})
		}
		for _, it := range update.edits {
			if it.attribute == field.Attribute {
				own = append(own, it)
			}
		}
		if own == nil {
			continue
		}
		if entity, err := a.target(update); err != nil {
			return nil, err
		} else if entity != field.Entity {
			continue
		}
		for _, it := range slices.Backward(own) {
			if edits = slices.Insert(edits, 0, it); it.kind != "add" {
				return edits, nil
			}
		}
	}
	return edits, nil
}

// target gives the key that an update writes to, or "" if its pointer holds none.
func (a *attempt) target(update Update) (string, error) {
	if update.from == nil {
		return update.entity, nil
	}
	pointer, err := a.stored(*update.from)
	key, _ := pointer.(string)
	return key, err
}

// sum adds as the cluster does: two integers make an integer, and anything else a float.
func (a *attempt) sum(field Field, found, amount any) (any, error) {
	if found == nil {
		found = int64(0)
	}
	second, isNumber := asFloat(amount)
	if !isNumber {
		return nil, invalid("only a number can be added")
	}
	first, isNumber := asFloat(found)
	if !isNumber {
		return nil, a.declined("wrong_type", field, found)
	}
	whole, isWhole := found.(int64)
	if step, isWholeStep := amount.(int64); isWhole && isWholeStep {
		if total := whole + step; (total > whole) == (step > 0) {
			return total, nil
		}
	} else if total := first + second; !math.IsInf(total, 0) {
		return total, nil
	}
	return nil, a.declined("overflow", field, found)
}

func asFloat(number any) (float64, bool) {
	if whole, is := number.(int64); is {
		return float64(whole), true
	}
	float, is := number.(float64)
	return float, is
}

func (a *attempt) declined(reason string, field Field, found any) error {
	return &DeclinedError{a.position(), reason, -1, map[Field]any{field: found}}
}
