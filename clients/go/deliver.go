// Seeing one request through: retries, failover and hedging.
//
// A request may have several copies out, each on a different sequencer and all under one id. The
// first outcome wins. Only the client knows of all the copies, so only it may conclude "refused",
// and it does so only when every copy was refused. Once any copy is known to be saved, the answer
// is never less than that. Only the refusal expired speaks for all copies of an id.

package lockstep

import (
	"context"
	"math/rand"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"lockstep.invalid/lockstep.git/clients/go/internal/pb"
)

const (
	maxCopies  = 3
	backOffMin = 5 * time.Millisecond
	backOffMax = 500 * time.Millisecond
	// A copy may take this long to cross a slow link, where another would only hold it up.
	transitPerByte = 8 * time.Microsecond

	timeoutDefault = 10 * time.Second
	timeoutMax     = 5 * time.Minute
	// Sequencers answer up to this long before the deadline, since what they say beats a guess.
	grace = 100 * time.Millisecond
)

// With these a retry would only add to the load: the cluster is protecting itself, or an admin must act first.
var unretriedCodes = map[string]bool{"overloaded": true, "over_quota": true, "disk_full": true, "hot_key": true, "partition_unavailable": true,
	"unknown_procedure": true, "procedure_disabled": true, "invalid_module": true, "clocks_disagree": true}

type reply struct {
	from   *route
	answer *pb.Answer
}

// deliver also gives the request an id, if the client is to make that.
func deliver(ctx context.Context, rs *routes, request *pb.Request) *pb.Answer {
	if proto.Size(request) > maxMessageBytes/2 {
		return verdict(pb.Status_STATUS_REFUSED, "invalid", "the request is too large: split it up", false)
	}
	if !utf8.ValidString(request.GetCall().GetProcedure()) || !utf8.ValidString(request.GetDeploy().GetName()) {
		return verdict(pb.Status_STATUS_REFUSED, "invalid", "the name of the procedure or module is not UTF-8", false)
	}
	if refusal := rs.refusalOfHistory(); refusal != nil {
		return refusal
	}
	timeout := timeoutDefault
	if deadline, ok := ctx.Deadline(); ok {
		timeout = time.Until(deadline)
	}
	timeout = clamp(timeout, 0, timeoutMax)
	// Returning cancels the copies that lost.
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	answerBy := time.Now().Add(timeout - clamp(timeout/10, 0, grace))
	if read := request.GetRead(); read != nil && read.MaxAgeMs != nil {
		if answer := readAtReplicas(ctx, rs, request, answerBy); answer != nil {
			return answer
		}
	}
	var known knowledge
	var last *route
	var arrivedBy time.Time
	transit := time.Duration(proto.Size(request)) * transitPerByte
	avoided := map[uint32]bool{}
	out, replies := map[*route]bool{}, make(chan reply, maxCopies)
	review, backOff := time.After(0), backOffMin
	pause := func() {
		review = time.After(backOff/2 + time.Duration(rand.Int63n(int64(backOff/2))))
		backOff = clamp(2*backOff, backOffMin, backOffMax)
	}
	mayRetry := func() bool {
		return !known.final && ctx.Err() == nil && rs.open.Err() == nil && time.Now().Before(answerBy)
	}
	for len(out) > 0 || mayRetry() {
		select {
		case <-ctx.Done():
			return known.conclude(len(out))
		case <-review:
			if refusal := rs.refusalOfHistory(); refusal != nil {
				known.learn(refusal)
			}
			isEarly := len(out) > 0 && time.Now().Before(arrivedBy)
			if len(out) < maxCopies && mayRetry() && !isEarly {
				// Until a copy has been sent, the id can take a newer date.
				if last == nil && request.IdIsRandom {
					rs.topology.Load().drawID(request, rs.time.get(), avoided)
				}
				if r := rs.pick(rs.topology.Load().homeLane(request), out, last); r != nil {
					out[r], last = true, r
					arrivedBy = time.Now().Add(clamp(time.Until(answerBy)/2, 0, transit))
					go send(ctx, rs, r, copyFor(request, answerBy), replies)
				}
			}
			if len(out) == 0 {
				pause()
			} else {
				review = time.After(rs.quietAfter())
			}
		case ended := <-replies:
			answer := ended.answer
			if isOutcome(answer) || request.SavedOnly && answer.Status == pb.Status_STATUS_SAVED {
				return answer
			}
			delete(out, ended.from)
			known.learn(answer)
			if isExpired(answer) || rs.topology.Load().avoid(request, known.conclude(len(out)), avoided) {
				if !request.IdIsRandom {
					return answer
				}
				// No caller has seen the id, so start again under a new one, and hear no more of the old.
				known, last = knowledge{refused: answer}, nil
				out, replies = map[*route]bool{}, make(chan reply, maxCopies)
			}
			pause()
		}
	}
	return known.conclude(0)
}

func copyFor(request *pb.Request, answerBy time.Time) *pb.Request {
	return &pb.Request{
		Id:         request.Id,
		IdIsRandom: request.IdIsRandom,
		SavedOnly:  request.SavedOnly,
		TimeoutMs:  uint32(clamp(time.Until(answerBy), time.Millisecond, time.Minute).Milliseconds()),
		Operation:  request.Operation,
	}
}

func send(ctx context.Context, rs *routes, r *route, request *pb.Request, replies chan<- reply) {
	sent := time.Now()
	var trailer metadata.MD
	ctx, checked := rs.stamp(ctx, r, request)
	answer, err := r.stub.Execute(ctx, request, grpc.Trailer(&trailer))
	rs.hearMark(answer.GetHistory(), checked)
	rs.replicas.see(answer.GetPosition())
	rs.settle(r, answer, time.Since(sent))
	if err != nil {
		answer = answerFor(err, trailer)
	}
	// Only a sequencer that has just had the request ordered is sure to know the present time.
	if answer.Position != nil || isExpired(answer) {
		rs.time.hear(answer.LogTimeMs, sent)
	}
	replies <- reply{r, answer}
}

// answerFor interprets a failed call. Only one that was turned away at the door had no effect.
func answerFor(err error, trailer metadata.MD) *pb.Answer {
	failed := status.Convert(err)
	// Only a refusal at the door comes with this advice.
	waitMs, noAdvice := strconv.ParseUint(strings.Join(trailer.Get("grpc-retry-pushback-ms"), ""), 10, 32)
	if failed.Code() == codes.ResourceExhausted && noAdvice == nil {
		refusal := verdict(pb.Status_STATUS_REFUSED, "overloaded", failed.Message(), true)
		refusal.Reason.RetryAfterMs = uint32(waitMs)
		return refusal
	}
	switch failed.Code() {
	case codes.Unauthenticated:
		return verdict(pb.Status_STATUS_REFUSED, "unauthenticated", failed.Message(), false)
	case codes.DeadlineExceeded, codes.Canceled:
		return timedOut()
	default:
		return verdict(pb.Status_STATUS_UNKNOWN, "disconnected", failed.Message(), true)
	}
}

func timedOut() *pb.Answer {
	return verdict(pb.Status_STATUS_UNKNOWN, "timeout", "no answer came in time", true)
}

func unreachable() *pb.Answer {
	return verdict(pb.Status_STATUS_REFUSED, "unreachable", "no sequencer that serves could be reached", true)
}

func isOutcome(answer *pb.Answer) bool {
	return answer.GetStatus() == pb.Status_STATUS_COMMITTED || answer.GetStatus() == pb.Status_STATUS_ABORTED
}

func isExpired(answer *pb.Answer) bool {
	return answer.Status == pb.Status_STATUS_REFUSED && answer.Reason.GetCode() == "expired"
}

// knowledge is what the copies that ended without an outcome have said.
type knowledge struct {
	saved, unknown, refused *pb.Answer
	// final is set once an answer has ruled out further copies.
	final bool
}

func (k *knowledge) learn(answer *pb.Answer) {
	switch answer.Status {
	case pb.Status_STATUS_SAVED:
		k.saved = answer
	case pb.Status_STATUS_REFUSED:
		k.refused = answer
		k.final = k.final || !answer.Reason.GetRetryable() || unretriedCodes[answer.Reason.GetCode()]
	default:
		k.unknown = answer
		k.final = k.final || answer.Reason.GetCode() == "forgotten"
	}
}

// conclude gives the most that can be said without an outcome.
func (k *knowledge) conclude(unanswered int) *pb.Answer {
	switch {
	case k.saved != nil:
		return k.saved
	case k.unknown != nil:
		return k.unknown
	case unanswered > 0:
		return timedOut()
	case k.refused != nil:
		return k.refused
	}
	return unreachable()
}
