// Stories that a real cluster cannot be made to tell on cue. ../cases.json has the rest.

package lockstep

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"lockstep/internal/pb"
)

var (
	commit   = &pb.Answer{Status: pb.Status_STATUS_COMMITTED}
	saved    = &pb.Answer{Status: pb.Status_STATUS_SAVED}
	noLeader = verdict(pb.Status_STATUS_REFUSED, "no_leader", "", true)
	hotKey   = verdict(pb.Status_STATUS_REFUSED, "hot_key", "", true)
	// These two stand for no answer at all.
	silence, crash = &pb.Answer{}, &pb.Answer{}
)

// script is three sequencers, which give the nth copy to arrive at any of them the nth answer.
type script struct {
	pb.UnimplementedLockstepServer
	cluster *pb.Cluster
	answers []*pb.Answer
	mu      sync.Mutex
	ids     []string
	dates   []uint64
	// If this is set, statuses are slow and give it as the log's time.
	logTimeMs uint64
	cutOff    bool
	// If this is set, it answers the questions for the time alone.
	tellTime func(context.Context) uint64
}

func (s *script) Describe(context.Context, *pb.DescribeRequest) (*pb.Cluster, error) {
	return s.cluster, nil
}

func (s *script) GetStatus(ctx context.Context, request *pb.StatusRequest) (*pb.NodeStatus, error) {
	if request.TimeOnly && s.tellTime != nil {
		return &pb.NodeStatus{Serving: true, LogTimeMs: s.tellTime(ctx)}, nil
	}
	if s.logTimeMs > 0 {
		time.Sleep(200 * time.Millisecond)
	}
	return &pb.NodeStatus{Serving: !s.cutOff, LogTimeMs: s.logTimeMs}, nil
}

func (s *script) Execute(ctx context.Context, request *pb.Request) (*pb.Answer, error) {
	s.mu.Lock()
	s.ids = append(s.ids, string(request.Id))
	s.dates = append(s.dates, request.GetSentAfterMs())
	answer := commit
	if len(s.ids) <= len(s.answers) {
		answer = s.answers[len(s.ids)-1]
	}
	s.mu.Unlock()
	if answer == silence {
		<-ctx.Done()
	}
	if answer == silence || answer == crash {
		return nil, status.Error(codes.Unavailable, "gone")
	}
	return answer, nil
}

func serve(t *testing.T, requestTTLSeconds uint32, answers []*pb.Answer) *script {
	s := &script{cluster: &pb.Cluster{RequestTtlS: requestTTLSeconds}, answers: answers}
	server := grpc.NewServer()
	pb.RegisterLockstepServer(server, s)
	t.Cleanup(server.Stop)
	for zone := uint32(0); zone < 3; zone++ {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		address := listener.Addr().String()
		node := &pb.Node{Name: address, Address: address, Group: &pb.Node_Lane{}, Zone: zone}
		s.cluster.Nodes = append(s.cluster.Nodes, node)
		defer func() { go server.Serve(listener) }()
	}
	return s
}

func TestTheAnswerIsTheMostThatAllCopiesAllow(t *testing.T) {
	for story, c := range map[string]struct {
		answers []*pb.Answer
		want    error
	}{
		"a hedge rescues a silent copy":               {[]*pb.Answer{silence, commit}, nil},
		"a passing refusal is retried":                {[]*pb.Answer{noLeader, crash, commit}, nil},
		"overload is not retried":                     {[]*pb.Answer{hotKey, hotKey, hotKey}, ErrRefused},
		"a refused hedge leaves a silent copy unsure": {[]*pb.Answer{silence, hotKey, hotKey}, ErrUnknown},
		"a refusal does not undo a lost connection":   {[]*pb.Answer{crash, hotKey, hotKey, hotKey}, ErrUnknown},
		"a refusal does not undo a save":              {[]*pb.Answer{saved, hotKey, hotKey, hotKey}, ErrSaved},
	} {
		t.Run(story, func(t *testing.T) {
			s := serve(t, 600, c.answers)
			client, err := Connect(context.Background(), s.cluster.Nodes[0].Address, Config{})
			if err != nil {
				t.Fatal(err)
			}
			defer client.Close()
			ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
			defer cancel()
			_, err = client.Execute(ctx, Call{Writes: []string{"{bob}/coins", "{drop}"}})
			if !errors.Is(err, c.want) {
				t.Errorf("got %v, want %v", err, c.want)
			}
			s.mu.Lock()
			defer s.mu.Unlock()
			for _, id := range s.ids {
				if id != s.ids[0] || !strings.HasPrefix(id, "{bob}") {
					t.Errorf("the copies had the ids %q", s.ids)
				}
			}
		})
	}
}

func TestNoDateIsOverTheTTLAfterThatOfACopyThatMayHaveRun(t *testing.T) {
	tooOld := func(logTimeMs uint64) *pb.Answer {
		answer := verdict(pb.Status_STATUS_REFUSED, "too_old", "", false)
		answer.LogTimeMs = logTimeMs
		return answer
	}
	s := serve(t, 600, []*pb.Answer{tooOld(20), crash, tooOld(900_000), noLeader, commit})
	s.cluster.LogTimeMs = 10
	client, err := Connect(context.Background(), s.cluster.Nodes[0].Address, Config{})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	if _, err := client.Execute(context.Background(), Call{Writes: []string{"k"}}); err != nil {
		t.Fatal(err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	// On a busy machine a hedge may go out before the first answer is in, and so fix the first date.
	for _, date := range s.dates[1:] {
		if s.dates[0] != 10 || date != 10 && date != 20 && date != 600_010 && date != 600_020 {
			t.Errorf("the copies had the dates %v", s.dates)
		}
	}
}

func TestARepeatIsDatedWithinTheTTLOfACallThatHadNoOutcome(t *testing.T) {
	late := verdict(pb.Status_STATUS_REFUSED, "hot_key", "", true)
	late.LogTimeMs = 900_000
	answers := []*pb.Answer{saved}
	for len(answers) < 100 {
		answers = append(answers, late)
	}
	s := serve(t, 600, answers)
	s.cluster.LogTimeMs = 10
	client, err := Connect(context.Background(), s.cluster.Nodes[0].Address, Config{})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	for _, options := range [][]Option{{WithID("order")}, {WithID("order")}, {WithID("another's"), WithFirstSent(10)}} {
		_, _ = client.Execute(context.Background(), Call{Writes: []string{"k"}}, options...)
	}
	if first, _ := client.FirstSent("order"); first != 10 {
		t.Errorf("it remembers the date %d", first)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, date := range s.dates {
		if date != 10 && date != 600_010 {
			t.Errorf("the copies had the dates %v", s.dates)
		}
	}
}

func TestAClientThatHearsNoTimeSendsNothingAndSaysSo(t *testing.T) {
	s := serve(t, 600, []*pb.Answer{silence, silence, silence})
	s.cluster.LogTimeMs, s.cutOff = 10, true
	client, err := Connect(context.Background(), s.cluster.Nodes[0].Address, Config{})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	if _, err := client.Execute(ctx, Call{Writes: []string{"k"}}); !errors.Is(err, ErrRefused) {
		t.Errorf("got %v", err)
	}
}

// dater connects to a cluster whose description and statuses give these times. It returns a function
// that sends a request, and gives its date.
func dater(t *testing.T, describedMs, statusMs uint64) func() uint64 {
	s := serve(t, 600, nil)
	s.cluster.LogTimeMs, s.logTimeMs = describedMs, statusMs
	client, err := Connect(context.Background(), s.cluster.Nodes[0].Address, Config{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.Close)
	return func() uint64 {
		if _, err := client.Execute(context.Background(), Call{Writes: []string{"k"}}); err != nil {
			t.Fatal(err)
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		return s.dates[len(s.dates)-1]
	}
}

func TestAClientThatDoesNotKnowTheTimeWaitsForIt(t *testing.T) {
	if date := dater(t, 0, 900_000)(); date != 900_000 {
		t.Errorf("it was sent at once, with the date %d", date)
	}
}

// An hour passes that no clock shows, while a question and all statuses are on their way.
func TestAWriteIsDatedByNoTimeThatWasAskedForBeforeItBegan(t *testing.T) {
	var presentMs atomic.Uint64
	presentMs.Store(10)
	s, asked := serve(t, 600, nil), make(chan bool, 1000)
	s.logTimeMs, s.tellTime = 10, func(context.Context) uint64 {
		toldMs := presentMs.Load()
		asked <- true
		time.Sleep(200 * time.Millisecond)
		return toldMs
	}
	client, err := Connect(context.Background(), s.cluster.Nodes[0].Address, Config{})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	go client.Execute(context.Background(), Call{Writes: []string{"k"}})
	select {
	case <-asked:
	case <-time.After(10 * time.Second):
	}
	presentMs.Store(3_600_000)
	if _, err := client.Execute(context.Background(), Call{Writes: []string{"k"}}, WithID("later")); err != nil {
		t.Fatal(err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, id := range s.ids {
		if id == "later" && s.dates[i] != 3_600_000 {
			t.Errorf("it had the date %d", s.dates[i])
		}
	}
}

func TestWritesShareAQuestionForTheTimeWhichPassesOverSilentSequencers(t *testing.T) {
	var questions atomic.Int32
	s := serve(t, 600, nil)
	s.tellTime = func(ctx context.Context) uint64 {
		if questions.Add(1) <= 2 {
			<-ctx.Done()
		}
		time.Sleep(20 * time.Millisecond)
		return 10
	}
	client, err := Connect(context.Background(), s.cluster.Nodes[0].Address, Config{})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	failures := make(chan error)
	for i := 0; i < 500; i++ {
		go func() {
			_, err := client.Execute(context.Background(), Call{Writes: []string{"k"}})
			failures <- err
		}()
	}
	for i := 0; i < 500; i++ {
		if err := <-failures; err != nil {
			t.Error(err)
		}
	}
	if count := questions.Load(); count <= 2 || count >= 250 {
		t.Errorf("it asked %d times", count)
	}
}

func TestTheTimeOfARebuiltClusterReplacesTheOldOne(t *testing.T) {
	for began, date := time.Now(), dater(t, 900_000, 5); date() != 5; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > 30*time.Second {
			t.Fatal("requests still have the old cluster's time")
		}
	}
}

func TestRetriesEndBeforeTheClusterCanForgetTheID(t *testing.T) {
	s := serve(t, 4, []*pb.Answer{silence, silence, silence})
	client, err := Connect(context.Background(), s.cluster.Nodes[0].Address, Config{})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	_, err = client.Execute(ctx, Call{Writes: []string{"{bob}/coins"}})
	if !errors.Is(err, ErrUnknown) || ctx.Err() != nil {
		t.Errorf("got %v, and the caller's own deadline says %v", err, ctx.Err())
	}
}

func TestWhatCannotWriteGetsNoID(t *testing.T) {
	for _, op := range []Operation{Read{Keys: []string{"a"}}, Call{ReadPrefixes: []string{"{a}"}}} {
		if id := build(op, nil).Id; len(id) > 0 {
			t.Errorf("%v got the id %q", op, id)
		}
	}
}

func TestOverloadIsReportedWithTheClustersAdvice(t *testing.T) {
	advised := verdict(pb.Status_STATUS_REFUSED, "overloaded", "not now", true)
	advised.Reason.RetryAfterMs = 250
	s := serve(t, 600, []*pb.Answer{advised, advised, advised})
	client, err := Connect(context.Background(), s.cluster.Nodes[0].Address, Config{})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	_, err = client.Execute(context.Background(), Call{Writes: []string{"{drop}"}})
	var refusal *Error
	if !errors.As(err, &refusal) || refusal.RetryAfter != 250*time.Millisecond {
		t.Fatalf("got %v", err)
	}
	if !strings.HasSuffix(err.Error(), "not now (retry in 250 ms)") {
		t.Errorf("the message is %q", err)
	}
}

func TestADeployThatWasNeverSentIsRefused(t *testing.T) {
	listing := &pb.Answer{Status: pb.Status_STATUS_COMMITTED, Modules: []*pb.Module{{Name: "shop", Version: 1}}}
	// Either the listing is saved, or the try of the current version is.
	for _, answers := range [][]*pb.Answer{{saved}, {listing, saved}} {
		s := serve(t, 600, append(answers, hotKey, hotKey, hotKey))
		client, err := Connect(context.Background(), s.cluster.Nodes[0].Address, Config{})
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close()
		if _, err = client.Deploy(context.Background(), "shop", nil); !errors.Is(err, ErrRefused) {
			t.Errorf("got %v", err)
		}
	}
}
