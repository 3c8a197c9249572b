package meridian

import "time"

// Marks has, by attribute, the AsOf or SetAsOf of the write that set it, if that had one.
type Marks map[string]int64

// AsOf makes it a plain write that changes an attribute only if this number, from 1 to 2^53 - 1, is at
// least that attribute's mark. A write with no AsOf always wins, and clears the mark.
func (u Update) AsOf(version int64) Update {
	u.asOf = object{"as_of": version}
	return u
}

// AsOfTime is AsOf with the microseconds since 1970. A time over ten minutes ahead is invalid.
func (u Update) AsOfTime(moment time.Time) Update {
	u.asOf = object{"as_of_time": formatTime(moment)}
	return u
}

// SetAsOf has a transaction leave this mark on every attribute that it writes in the entity. A
// transaction always wins. Without a mark, any late write with an AsOf overwrites it.
func (u Update) SetAsOf(version int64) Update {
	u.setAsOf = object{"set_as_of": version}
	return u
}

// SetAsOfTime is SetAsOf with a time, as for AsOfTime.
func (u Update) SetAsOfTime(moment time.Time) Update {
	u.setAsOf = object{"set_as_of_time": formatTime(moment)}
	return u
}

func formatTime(moment time.Time) string { return moment.UTC().Format(time.RFC3339Nano) }

// Apply makes the write's changes to a whole entity, which a watch with Marks has given so far. Like
// append, it may change its arguments, which may be nil, and returns the result.
func (w Write) Apply(values Values, marks Marks) (Values, Marks) {
	if values == nil || w.Removed {
		values = Values{}
	}
	if marks == nil || w.Removed {
		marks = Marks{}
	}
	for name, value := range w.Set {
		if w.AsOf != 0 && w.AsOf < marks[name] {
			continue
		}
		if values[name] = value; value == nil {
			delete(values, name)
		}
		if marks[name] = max(w.AsOf, w.SetAsOf); marks[name] == 0 {
			delete(marks, name)
		}
	}
	return values, marks
}
