// Keeping most of a flood inside the client. clients/PROTOCOL.md has the rule, under Slowing down.

package lockstep

import (
	"context"
	"sync"
	"time"

	"lockstep.invalid/lockstep.git/clients/go/internal/pb"
)

const (
	throttleLasts     = 100 * time.Millisecond
	creditsPerOutcome = 2
	firstCredits      = 64
	throttledMessage  = "the cluster is refusing such calls, so the client did not send this one: send less"
)

type callClass struct {
	procedure string
	home      uint32
}

type throttle struct {
	credits      int
	until        time.Time
	retryAfterMs uint32
}

type throttles struct {
	mu      sync.Mutex
	byClass map[callClass]*throttle
}

// deliverUnlessThrottled is deliver, for a call that has a credit or needs none.
func deliverUnlessThrottled(ctx context.Context, rs *routes, request *pb.Request) *pb.Answer {
	if request.GetCall() == nil {
		return deliver(ctx, rs, request)
	}
	home, _ := rs.topology.Load().home(request)
	class := callClass{request.GetCall().GetProcedure(), home}
	if refusal := rs.throttles.takeCredit(class, time.Now()); refusal != nil {
		return refusal
	}
	answer := deliver(ctx, rs, request)
	rs.throttles.learn(class, answer, time.Now())
	return answer
}

// takeCredit gives the refusal of a call that is not to be sent.
func (ts *throttles) takeCredit(class callClass, now time.Time) *pb.Answer {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	t := ts.byClass[class]
	if t == nil || !now.Before(t.until) {
		delete(ts.byClass, class)
		return nil
	}
	if t.credits > 0 {
		t.credits--
		return nil
	}
	refusal := verdict(pb.Status_STATUS_REFUSED, "overloaded", throttledMessage, true)
	refusal.Reason.RetryAfterMs = t.retryAfterMs
	return refusal
}

func (ts *throttles) learn(class callClass, answer *pb.Answer, now time.Time) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	t := ts.byClass[class]
	if t != nil && isOutcome(answer) {
		t.credits += creditsPerOutcome
	}
	if !answer.SlowDown {
		return
	}
	if ts.byClass == nil {
		ts.byClass = map[callClass]*throttle{}
	}
	if t == nil {
		t = &throttle{credits: firstCredits}
		ts.byClass[class] = t
	}
	t.until, t.retryAfterMs = now.Add(throttleLasts), answer.Reason.GetRetryAfterMs()
}
