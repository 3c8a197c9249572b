package meridian

// verdict is the answer to a transaction.
type verdict struct {
	Outcome   string
	Position  Position
	Reason    string
	Condition *int
	Found     []foundValue
	// One with no Attribute is the removal of its entity, and comes before that entity's others.
	Conflicts     []foundValue
	Truncated     bool
	ReadAgain     bool `json:"read_again"`
	ValuesOmitted bool `json:"values_omitted"`
}

type foundValue struct {
	Field
	Value value
}

// prepareCommit makes a transaction. Its first `hidden` conditions are the client's own tests of
// pending values, which the caller knows nothing of.
func (c *Client) prepareCommit(reads, searches []object, conditions []Condition, updates []Update, reply *verdict, hidden int) *Request[Position] {
	var writes []object
	var key string
	var pointers []Field
	for _, update := range updates {
		writes = append(writes, update.writes()...)
		if update.from != nil {
			pointers = append(pointers, *update.from)
		}
		if key == "" && (update.remove || update.edits != nil) {
			key = update.entity
		}
	}
	body := object{"reads": reads, "conditions": conditionsJSON(conditions), "writes": writes}
	if searches != nil {
		body["searches"] = searches
	}
	it := &call{client: c, path: "transact", reply: reply, parts: []*part{{body: body, key: key}}, pointers: pointers}
	if len(reads) == 0 && searches == nil {
		it.stage = firstCall
	}
	return &Request[Position]{it.withIDs(), func() (Position, error) { return reply.result(hidden) }}
}

func (v *verdict) result(hidden int) (Position, error) {
	if v.Outcome == "committed" {
		return v.Position, nil
	}
	if v.Outcome != "declined" || (v.Condition != nil && *v.Condition < hidden) {
		return 0, &Error{Code: ErrContended, Message: "the transaction was overtaken, or reached the log too late"}
	}
	declined := &DeclinedError{Position: v.Position, Reason: v.Reason, Condition: -1}
	if v.Condition != nil {
		declined.Condition = *v.Condition - hidden
	}
	if !v.ValuesOmitted {
		declined.Found = map[Field]any{}
		for _, it := range v.Found {
			declined.Found[it.Field] = it.Value.any
		}
	}
	return 0, declined
}

func (v *verdict) listsEveryChange() bool {
	return v.Outcome == "rejected" && !v.ReadAgain && !v.Truncated && !v.ValuesOmitted
}
