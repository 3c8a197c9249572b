package main

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"

	"meridian.example/meridian.git/clients/go"
)

// driver is a caller in another language or of another release. ../drivers/README.md has its orders.
type driver struct {
	caller
	orders  *json.Encoder
	answers *json.Decoder
}

type object = map[string]any

func startDriver(who caller, words []string) *driver {
	command := exec.Command(words[0], words[1:]...)
	command.Stderr = os.Stderr
	d := &driver{who, json.NewEncoder(must(command.StdinPipe())), json.NewDecoder(must(command.StdoutPipe()))}
	must(0, command.Start())
	return d
}

func (d *driver) do(what string, order object, result any) error {
	order["do"], order["timeout"] = what, timeout().Seconds()
	answer := struct {
		Ok             any
		Error, Message string
	}{Ok: result}
	must(0, d.orders.Encode(order))
	must(0, d.answers.Decode(&answer))
	switch answer.Error {
	case "":
		return nil
	case "aborted":
		return errAborted
	}
	return fmt.Errorf("%w: %s", meridian.Code(answer.Error), answer.Message)
}

// finish saves a call, once its outcome is known.
func (d *driver) finish(call Call, position meridian.Position, err error) {
	call = call.ended(position, err)
	for deadline := now() + patience; call.Outcome == Unknown && now() < deadline; {
		err = d.do("settle", object{}, &position)
		call = call.ended(position, err)
		call.WasUnknown = true
	}
	call.save()
}

func (d *driver) step() {
	switch luck := rand.N(10); {
	case luck < 2:
		call, position := d.begin("global"), meridian.Position(0)
		call.Tag, call.Writes = d.newTag(), []string{key("shipment", *shipments)}
		err := d.do("write", object{"entity": call.Writes[0], "set": object{"by": call.Tag}}, &position)
		d.finish(call, position, err)
	default:
		d.transact(luck < 8)
	}
}

func (d *driver) transact(isHot bool) {
	call, keys, steps := d.begin("cold"), containers(isHot), [][]string{}
	if isHot {
		call.Kind = "chain"
	}
	if rand.N(10) > 0 {
		call.Tag, call.Writes = d.newTag(), keys[:1]
	}
	for _, key := range keys {
		steps = append(steps, []string{"get", key, "by"})
	}
	if call.Tag != "" {
		if !isHot || !isSwap(keys[0]) {
			steps = append(steps, []string{"increment", keys[0], "n"})
		}
		steps = append(steps, []string{"set", keys[0], "by", call.Tag})
	}
	var done struct {
		Position meridian.Position
		Seen     []any
	}
	err := d.do("transact", object{"steps": steps, "pipelined": isHot}, &done)
	call.Saw = map[string]Cell{}
	for nth := range min(len(keys), len(done.Seen)) {
		by, _ := done.Seen[nth].(string)
		call.Saw[keys[nth]] = Cell{By: by}
	}
	d.finish(call, done.Position, err)
}
