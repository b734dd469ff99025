// Seeing one request through: retries, failover and hedging.
//
// A request may have several copies out, each on a different sequencer and all under one id. The
// first outcome wins. Only the client knows of all the copies, so only it may conclude "refused",
// and it does so only when every copy was refused. Once any copy is known to be saved, the answer
// is never less than that.

package lockstep

import (
	"context"
	"math/rand"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"lockstep/internal/pb"
)

const (
	maxCopies  = 3
	backOffMin = 5 * time.Millisecond
	backOffMax = 500 * time.Millisecond

	timeoutDefault = 10 * time.Second
	timeoutMax     = 5 * time.Minute
	// Sequencers answer up to this long before the deadline, since what they say beats a guess.
	grace = 100 * time.Millisecond
)

// With these the cluster is protecting itself, and a retry would only add to the load.
var overloadCodes = map[string]bool{"overloaded": true, "over_quota": true, "disk_full": true, "hot_key": true, "partition_unavailable": true}

type reply struct {
	from   *route
	answer *pb.Answer
}

// longestTimeout ends retries well before the record of a first attempt can expire.
func longestTimeout(cluster *pb.Cluster) time.Duration {
	if cluster.RequestTtlS == 0 {
		return timeoutMax
	}
	return clamp(time.Duration(cluster.RequestTtlS)*time.Second/2, 0, timeoutMax)
}

func deliver(ctx context.Context, rs *routes, request *pb.Request) (result *pb.Answer) {
	if proto.Size(request) > maxMessageBytes/2 {
		return verdict(pb.Status_STATUS_REFUSED, "invalid", "the request is too large: split it up", false)
	}
	timeout := timeoutDefault
	if deadline, ok := ctx.Deadline(); ok {
		timeout = time.Until(deadline)
	}
	timeout = clamp(timeout, 0, rs.longestTimeout)
	// Returning cancels the copies that lost.
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	answerBy := time.Now().Add(timeout - clamp(timeout/10, 0, grace))
	dates := rs.dates.forCall(request)
	defer func() { dates.end(result, request.SavedOnly) }()
	if dates.id != "" {
		var refusal *pb.Answer
		if dates.beganMs, refusal = rs.askTime(ctx); refusal != nil {
			return refusal
		}
	}

	var known knowledge
	var last *route
	home := rs.topology.homeLane(request)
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
			mayHaveRun := len(out) > 0 || known.saved != nil || known.unknown != nil
			if len(out) < maxCopies && mayRetry() {
				if r := rs.pick(home, out, last); r != nil {
					out[r], last = true, r
					go func(date uint64) { replies <- reply{r, send(ctx, rs, r, request, date, answerBy)} }(dates.next(mayHaveRun))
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
			known.learn(answer, dates.isPastTTL)
			pause()
		}
	}
	return known.conclude(0)
}

func send(ctx context.Context, rs *routes, r *route, request *pb.Request, sentAfterMs uint64, answerBy time.Time) *pb.Answer {
	sent := time.Now()
	answer, err := r.stub.Execute(ctx, &pb.Request{
		Id:          request.Id,
		IdIsRandom:  request.IdIsRandom,
		SavedOnly:   request.SavedOnly,
		TimeoutMs:   uint32(clamp(answerBy.Sub(sent), time.Millisecond, time.Minute).Milliseconds()),
		SentAfterMs: &sentAfterMs,
		Operation:   request.Operation,
	})
	rs.settle(r, answer, time.Since(sent))
	if err != nil {
		return answerFor(err)
	}
	return answer
}

// answerFor interprets a failed call. Only one that was turned away at the door had no effect.
func answerFor(err error) *pb.Answer {
	switch failed := status.Convert(err); failed.Code() {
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

// knowledge is what the copies that ended without an outcome have said.
type knowledge struct {
	saved, unknown, refused *pb.Answer
	// final is set once a refusal has ruled out further copies.
	final bool
}

func (k *knowledge) learn(answer *pb.Answer, isPastTTL bool) {
	switch answer.Status {
	case pb.Status_STATUS_SAVED:
		k.saved = answer
	case pb.Status_STATUS_REFUSED:
		k.refused = answer
		// After too_old, the client may have known only an old time, and the answer has told it better.
		code := answer.Reason.GetCode()
		k.final = k.final || !answer.Reason.GetRetryable() && (code != "too_old" || isPastTTL) || overloadCodes[code]
	default:
		k.unknown = answer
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
