// How ids are dated, and when one may be replaced.

package lockstep

import (
	"context"
	"errors"
	"reflect"
	"strconv"
	"strings"
	"testing"
	"time"

	"lockstep.invalid/lockstep.git/clients/go/internal/pb"
)

var write = Call{Writes: []string{"{bob}/coins"}}

// dateOf gives 0 for an undated id.
func dateOf(id string) uint64 {
	_, suffix, _ := strings.Cut(id, "@t")
	if len(suffix) < 12 {
		return 0
	}
	date, _ := strconv.ParseUint(suffix[:12], 16, 64)
	return date
}

// dates gives the date of each different id that has been seen, in order of arrival.
func (s *script) dates() (dates []uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	seen := map[string]bool{}
	for _, id := range s.ids {
		if !seen[id] {
			seen[id], dates = true, append(dates, dateOf(id))
		}
	}
	return dates
}

func (s *script) expectDates(t *testing.T, want ...uint64) {
	t.Helper()
	if got := s.dates(); !reflect.DeepEqual(got, want) {
		t.Errorf("the ids had the dates %v, and not %v", got, want)
	}
}

// frozen gives a client that last heard the time 10, and hears no more from statuses. An id that is
// older than the window gets the answer late.
func frozen(t *testing.T, presentMs uint64, late *pb.Answer) (*script, *Client) {
	s := serve(t, 600, nil)
	s.cluster.LogTimeMs = 10
	s.answerTo = func(id string) *pb.Answer {
		if dateOf(id)+600_000 < presentMs {
			return &pb.Answer{Status: late.Status, Reason: late.Reason, LogTimeMs: presentMs}
		}
		return &pb.Answer{Status: pb.Status_STATUS_COMMITTED, Position: &pb.Position{}, LogTimeMs: presentMs}
	}
	return s, s.connect(t)
}

func untilNewIDsAreDated(t *testing.T, client *Client, date uint64) {
	for began := time.Now(); dateOf(client.NewID("k")) != date; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatalf("no id has the date %d", date)
		}
	}
}

func mustWrite(t *testing.T, client *Client) {
	t.Helper()
	if _, err := client.Execute(context.Background(), write); err != nil {
		t.Fatal(err)
	}
}

func TestWritesAreDatedByAnswersAndNeverAskTheTime(t *testing.T) {
	s, client := frozen(t, 20, nil)
	mustWrite(t, client)
	mustWrite(t, client)
	s.expectDates(t, 10, 20)
	if count := s.questions.Load(); count > 0 {
		t.Errorf("it asked %d times", count)
	}
}

func TestAnIdleClientFollowsTheTimeEvenBackToARebuiltClusters(t *testing.T) {
	s, client := frozen(t, 0, nil)
	for _, logTimeMs := range []uint64{900_000, 5} {
		s.statusMs.Store(logTimeMs)
		untilNewIDsAreDated(t, client, logTimeMs)
	}
}

func TestWithoutARecentTimeAWriteIsSentUnderAnUndatedID(t *testing.T) {
	s := serve(t, 2, nil)
	s.cluster.LogTimeMs = 10
	client := s.connect(t)
	untilNewIDsAreDated(t, client, 0)
	mustWrite(t, client)
	s.expectDates(t, 0)
}

func TestAnExpiredIDIsReplacedOnlyIfItsCallerHasNotSeenIt(t *testing.T) {
	s, client := frozen(t, 3_600_000, verdict(pb.Status_STATUS_REFUSED, "expired", "", false))
	seen := client.NewID("bob")
	mustWrite(t, client)
	_, err := client.Execute(context.Background(), write, WithID(seen))
	var refusal *Error
	if !errors.Is(err, ErrRefused) || !errors.As(err, &refusal) || refusal.Code != "expired" || refusal.ID != seen {
		t.Errorf("got %v", err)
	}
	s.expectDates(t, 10, 3_600_000, 10)
}

func TestAnIDThatMayHaveRunIsNeverReplaced(t *testing.T) {
	s, client := frozen(t, 3_600_000, verdict(pb.Status_STATUS_UNKNOWN, "forgotten", "", false))
	_, err := client.Execute(context.Background(), write)
	var unknown *Error
	if !errors.Is(err, ErrUnknown) || !errors.As(err, &unknown) || unknown.Code != "forgotten" {
		t.Errorf("got %v", err)
	}
	s.expectDates(t, 10)
}

func TestAnIDFitsWhateverItsKey(t *testing.T) {
	for length := 200; length < 300; length++ {
		if id := freshID(make([]byte, length), 1); len(id) > maxIDBytes {
			t.Errorf("a key of %d bytes gives an id of %d", length, len(id))
		}
	}
}
