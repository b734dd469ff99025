// Asking for the log's time, after a write's call has begun and before its first copy.
//
// A first copy that has an old date and gets no answer leaves its call unknown for good. No clock here
// can tell that a date is old, since a paused machine's clocks may all stand still. So a write waits
// for an inquiry that is younger than itself. All that wait share one.
//
// An inquiry asks the sequencer that answered the last. If that is slow, it asks the others in turn.

package lockstep

import (
	"context"
	"time"

	"google.golang.org/grpc/connectivity"

	"lockstep/internal/pb"
)

// After this long without the time, another sequencer is asked too.
const timePatience = 30 * time.Millisecond

// word is what ends an inquiry: the time, or that most sequencers deny the token.
type word struct {
	from      *route
	logTimeMs uint64
	denial    *pb.Answer
}

type inquiry struct {
	done chan struct{}
	// word is nil if the inquiry gave up.
	word *word
}

// askTime gives a time that was asked for after it was called, or else the write's refusal.
func (rs *routes) askTime(ctx context.Context) (logTimeMs uint64, refusal *pb.Answer) {
	for ctx.Err() == nil && rs.open.Err() == nil {
		next := rs.joinInquiry()
		select {
		case <-ctx.Done():
		case <-next.done:
			if next.word != nil {
				return next.word.logTimeMs, next.word.denial
			}
		}
	}
	return 0, unreachable()
}

func (rs *routes) joinInquiry() *inquiry {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if rs.nextInquiry == nil {
		rs.nextInquiry = &inquiry{done: make(chan struct{})}
	}
	if !rs.inquiring {
		rs.inquiring = true
		go func() {
			for next := rs.beginInquiry(); next != nil; next = rs.beginInquiry() {
				next.word = rs.inquire()
				close(next.done)
			}
		}()
	}
	return rs.nextInquiry
}

func (rs *routes) beginInquiry() (next *inquiry) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	next, rs.nextInquiry = rs.nextInquiry, nil
	rs.inquiring = next != nil
	return next
}

func (rs *routes) inquire() *word {
	words := make(chan word, 1)
	for began := time.Now(); time.Since(began) < statusTimeout && rs.open.Err() == nil; {
		wait := backOffMin
		if r := rs.pickTeller(); r != nil {
			go rs.question(r, words)
			wait = timePatience
		}
		select {
		case word := <-words:
			rs.mu.Lock()
			defer rs.mu.Unlock()
			rs.teller = word.from
			return &word
		case <-time.After(wait):
		}
	}
	return nil
}

func (rs *routes) pickTeller() (best *route) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	isBetter := func(r *route) bool {
		if r.behind != best.behind {
			return best.behind
		}
		return r == rs.teller || best != rs.teller && r.askedTime.Before(best.askedTime)
	}
	for _, r := range rs.all {
		if !r.owesTime && r.conn.GetState() == connectivity.Ready && (best == nil || isBetter(r)) {
			best = r
		}
	}
	if best != nil {
		best.askedTime, best.owesTime = time.Now(), true
	}
	return best
}

// question puts what it learns in words, unless another has been quicker.
func (rs *routes) question(r *route, words chan<- word) {
	ctx, cancel := context.WithTimeout(rs.open, statusTimeout)
	defer cancel()
	status, err := r.stub.GetStatus(ctx, &pb.StatusRequest{TimeOnly: true})

	rs.mu.Lock()
	defer rs.mu.Unlock()
	r.owesTime, r.deniesToken = false, isDenial(err)
	if rs.teller == r && !status.GetServing() {
		rs.teller = nil
	}
	learned := word{from: r, logTimeMs: status.GetLogTimeMs()}
	if r.deniesToken && rs.mostDenyTokenLocked() {
		learned.denial = answerFor(err)
	} else if !status.GetServing() {
		return
	}
	select {
	case words <- learned:
	default:
	}
}

func isDenial(err error) bool {
	return err != nil && answerFor(err).Status == pb.Status_STATUS_REFUSED
}

func (rs *routes) mostDenyTokenLocked() bool {
	denials := 0
	for _, r := range rs.all {
		if r.deniesToken {
			denials++
		}
	}
	return 2*denials > len(rs.all)
}
