// The messages of lockstep.proto, by field number, so that building needs no code generator.

package load

import (
	"google.golang.org/protobuf/encoding/protowire"

	. "lockstep/checker/history"
)

type message []byte

func (m message) number(field protowire.Number, value uint64) message {
	return protowire.AppendVarint(protowire.AppendTag(m, field, protowire.VarintType), value)
}

func (m message) flag(field protowire.Number, value bool) message {
	return m.number(field, protowire.EncodeBool(value))
}

func (m message) signed(field protowire.Number, value int64) message {
	return m.number(field, protowire.EncodeZigZag(value))
}

func (m message) text(field protowire.Number, values ...string) message {
	for _, value := range values {
		m = protowire.AppendString(protowire.AppendTag(m, field, protowire.BytesType), value)
	}
	return m
}

func (m message) nested(field protowire.Number, inner message) message {
	return m.text(field, string(inner))
}

func encodeRequest(sequence uint64, r Request) message {
	m := message{}.number(1, sequence).text(2, r.ID).flag(3, r.SavedOnly).number(4, uint64(r.TimeoutMs)).flag(14, r.IDIsRandom)
	switch r.Kind {
	case Read:
		read := message{}.text(1, r.Keys...).text(2, r.Prefixes...)
		for _, page := range r.Ranges {
			read = read.nested(3, message{}.text(1, page.Prefix).number(2, uint64(page.Limit)).text(3, page.After).flag(4, page.Reverse))
		}
		return m.nested(5, read)
	case Update:
		return m.nested(6, encodeUpdate(padded(r.Body)))
	case Call:
		call := message{}.text(1, r.Procedure).text(2, r.Args...).text(3, r.Reads...).text(4, r.Writes...)
		return m.nested(7, call.text(5, r.ReadPrefixes...).flag(7, r.Discover).text(8, r.Deposits...))
	case Deploy:
		return m.nested(8, message{}.text(1, r.Module).nested(2, stampModule(r.Stamp)).number(3, uint64(r.Version)))
	case RollBack:
		return m.nested(11, message{}.text(1, r.Module).number(2, uint64(r.To)).number(3, uint64(r.Version)))
	case Disable:
		return m.nested(12, message{}.text(1, r.Module+".stamp").number(2, uint64(r.Version)))
	case Enable:
		return m.nested(13, message{}.text(1, r.Module+".stamp").number(2, uint64(r.Version)))
	case ListModules:
		return m.nested(9, nil)
	default:
		return m.nested(10, nil)
	}
}

func encodeUpdate(body Body) (update message) {
	for _, check := range body.Checks {
		m := message{}.text(1, check.Key)
		switch {
		case check.Exists != nil:
			m = m.flag(2, *check.Exists)
		case check.Equals != nil:
			m = m.text(3, *check.Equals)
		case check.AtLeast != nil:
			m = m.signed(4, *check.AtLeast)
		default:
			m = m.signed(5, *check.AtMost)
		}
		update = update.nested(1, m)
	}
	for _, mutation := range body.Mutations {
		m := message{}.text(1, mutation.Key)
		switch {
		case mutation.Put != nil:
			m = m.text(2, *mutation.Put)
		case mutation.Add != nil:
			m = m.signed(4, *mutation.Add)
		case mutation.DeleteFirst > 0:
			m = m.number(6, uint64(mutation.DeleteFirst))
		case mutation.Deposit != nil:
			m = m.signed(5, *mutation.Deposit)
		default:
			m = m.flag(3, true)
		}
		update = update.nested(2, m)
	}
	return update
}

// fields is a message taken apart, as far as it is well formed.
type fields struct {
	numbers map[protowire.Number]uint64
	lists   map[protowire.Number][]message
}

func (m message) fields() fields {
	f := fields{map[protowire.Number]uint64{}, map[protowire.Number][]message{}}
	for {
		field, kind, size := protowire.ConsumeField(m)
		if size < 0 {
			return f
		}
		value := m[protowire.SizeTag(field):size]
		if kind == protowire.VarintType {
			f.numbers[field], _ = protowire.ConsumeVarint(value)
		} else if kind == protowire.BytesType {
			content, _ := protowire.ConsumeBytes(value)
			f.lists[field] = append(f.lists[field], content)
		}
		m = m[size:]
	}
}

func (f fields) text(field protowire.Number) (last string) {
	for _, value := range f.lists[field] {
		last = string(value)
	}
	return last
}

func (f fields) each(field protowire.Number, visit func(fields)) {
	for _, inner := range f.lists[field] {
		visit(inner.fields())
	}
}

func decodeAnswer(f fields) Answer {
	statuses := map[uint64]Status{0: Unknown, 1: Saved, 2: Committed, 3: Aborted, 4: Refused}
	a := Answer{Status: statuses[f.numbers[2]], Result: f.text(5)}
	f.each(3, func(f fields) { a.Position = &Position{Epoch: f.numbers[1], Index: uint32(f.numbers[2])} })
	f.each(4, func(f fields) { a.Reason = &Reason{Code: f.text(1), Message: f.text(2), Retryable: f.numbers[3] != 0} })
	f.each(6, func(f fields) { a.Rows = append(a.Rows, Row{Key: f.text(1), Value: f.text(2)}) })
	f.each(7, func(f fields) { a.Modules = append(a.Modules, Module{Name: f.text(1), Version: int64(f.numbers[2])}) })
	f.each(8, func(f fields) { a.Found = Ptr(decodeAnswer(f)) })
	return a
}
