// What a request came to.

package lockstep

import (
	"errors"
	"fmt"
	"time"

	"lockstep.invalid/lockstep.git/clients/go/internal/pb"
)

// Every [*Error] is one of these, by [errors.Is]. They ask different things of the caller.
var (
	// ErrAborted means that the request ran and changed nothing.
	ErrAborted = errors.New("aborted")
	// ErrRefused means that every copy that this call sent has had no effect, and never will. An
	// earlier call with the same id may have.
	ErrRefused = errors.New("refused")
	// ErrUnknown means that it may have taken effect, or may yet. Send it again with the same id.
	ErrUnknown = errors.New("unknown")
	// ErrSaved means that it is durable and will run, but its outcome did not come in time. Send it
	// again with the same id.
	ErrSaved = errors.New("saved")
)

// An Error is any answer but a commit.
type Error struct {
	// Status is ErrAborted, ErrRefused, ErrUnknown or ErrSaved.
	Status error
	// Code is for programs, and docs/api.md lists them. Message is for people.
	Code, Message string
	// Retryable says whether the same request may succeed later.
	Retryable bool
	// RetryAfter is how long to wait before sending a refused request again, or 0 if there is no advice.
	RetryAfter time.Duration
	// ID is the request's id, if it has one. Pass it to [WithID] to send the request again.
	ID string
	// Position is set if the request was aborted or saved.
	Position Position
}

func (e *Error) Error() string {
	text := fmt.Sprintf("lockstep: %v (%s): %s", e.Status, e.Code, e.Message)
	if e.RetryAfter > 0 {
		text += fmt.Sprintf(" (retry in %d ms)", e.RetryAfter.Milliseconds())
	}
	return text
}

func (e *Error) Unwrap() error { return e.Status }

// Committed is the answer to a transaction whose writes all took effect.
type Committed struct {
	Position Position
	// Result is what a call returned.
	Result []byte
	// Rows are what a read found, in key order.
	Rows []Row
	// Age is at most how old those were when a read with a MaxAge was sent.
	Age time.Duration
}

// An Outcome is what is on record for a request id. Exactly one field is set.
type Outcome struct {
	Committed *Committed
	Aborted   *Error
}

// A Position is a place in the one total order.
type Position struct {
	Epoch uint64
	Index uint32
}

// Before reports whether p is ordered before other.
func (p Position) Before(other Position) bool {
	return p.Epoch < other.Epoch || p.Epoch == other.Epoch && p.Index < other.Index
}

// A Row is a key and its value.
type Row struct {
	Key   string
	Value []byte
}

// A Module is one version of some deployed procedures.
type Module struct {
	Name     string
	Version  uint32
	Digest   string
	Deployed Position
}

func position(at *pb.Position) Position {
	return Position{at.GetEpoch(), at.GetIndex()}
}

func committed(answer *pb.Answer) *Committed {
	result := &Committed{Position: position(answer.Position), Result: answer.Result}
	result.Age = time.Duration(answer.GetAgeMs()) * time.Millisecond
	for _, row := range answer.Rows {
		result.Rows = append(result.Rows, Row{string(row.Key), row.Value})
	}
	return result
}

func failure(answer *pb.Answer, id []byte) *Error {
	status, why := ErrUnknown, answer.Reason
	switch answer.Status {
	case pb.Status_STATUS_ABORTED:
		status = ErrAborted
	case pb.Status_STATUS_REFUSED:
		status = ErrRefused
	case pb.Status_STATUS_SAVED:
		status = ErrSaved
		why = &pb.Reason{Code: "timeout", Message: "no outcome came in time", Retryable: true}
	}
	at := position(answer.Position)
	retryAfter := time.Duration(why.GetRetryAfterMs()) * time.Millisecond
	return &Error{status, why.GetCode(), why.GetMessage(), why.GetRetryable(), retryAfter, string(id), at}
}

// verdict is an answer that the client gives itself.
func verdict(status pb.Status, code, message string, retryable bool) *pb.Answer {
	return &pb.Answer{Status: status, Reason: &pb.Reason{Code: code, Message: message, Retryable: retryable}}
}
