package lockstep

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"lockstep.invalid/lockstep.git/clients/go/internal/pb"
)

func slowDown() *pb.Answer {
	answer := verdict(pb.Status_STATUS_REFUSED, "overloaded", "", true)
	answer.SlowDown = true
	return answer
}

func TestEachOutcomeLetsTwoMoreCallsOutUntilTheThrottleEnds(t *testing.T) {
	var ts throttles
	trades, now := callClass{"shop.trade", 0}, time.Now()
	expectSent := func(class callClass, at time.Time, want int) {
		t.Helper()
		sent := 0
		for sent < 1000 && ts.takeCredit(class, at) == nil {
			sent++
		}
		if sent != want {
			t.Errorf("%d were sent, and not %d", sent, want)
		}
	}
	ts.learn(trades, slowDown(), now)
	expectSent(trades, now, 64)
	expectSent(callClass{"shop.trade", 1}, now, 1000)
	ts.learn(trades, slowDown(), now)
	ts.learn(trades, commit, now)
	expectSent(trades, now, 2)
	expectSent(trades, now.Add(throttleLasts), 1000)
}

func TestAClientThatIsToldToSlowDownHoldsCallsBack(t *testing.T) {
	s := serve(t, 600, nil)
	s.answerTo = func(string) *pb.Answer { return slowDown() }
	client := s.connect(t)
	for try := 0; try < 5000; try++ {
		_, err := client.Execute(context.Background(), Call{Procedure: "shop.trade", Writes: []string{"{bob}"}})
		if !errors.Is(err, ErrRefused) {
			t.Fatalf("got %v", err)
		}
		if strings.Contains(err.Error(), throttledMessage) {
			return
		}
	}
	t.Error("every call was sent")
}
