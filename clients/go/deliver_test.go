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

	"lockstep.invalid/lockstep.git/clients/go/internal/pb"
)

var (
	commit   = &pb.Answer{Status: pb.Status_STATUS_COMMITTED}
	saved    = &pb.Answer{Status: pb.Status_STATUS_SAVED}
	noLeader = verdict(pb.Status_STATUS_REFUSED, "no_leader", "", true)
	noTime   = verdict(pb.Status_STATUS_REFUSED, "clocks_disagree", "", true)
	hotKey   = verdict(pb.Status_STATUS_REFUSED, "hot_key", "", true)
	// These two stand for no answer at all.
	silence, crash = &pb.Answer{}, &pb.Answer{}
)

// script is three sequencers, which give the nth copy to arrive at any of them the nth answer.
type script struct {
	pb.UnimplementedLockstepServer
	cluster *pb.Cluster
	answers []*pb.Answer
	// If this is set, it replaces answers.
	answerTo func(id string) *pb.Answer
	mu       sync.Mutex
	ids      []string
	values   []string
	// What statuses give as the log's time, and how many asked for that alone.
	statusMs, questions atomic.Uint64
}

func (s *script) Describe(context.Context, *pb.DescribeRequest) (*pb.Cluster, error) {
	return s.cluster, nil
}

func (s *script) GetStatus(ctx context.Context, request *pb.StatusRequest) (*pb.NodeStatus, error) {
	if request.TimeOnly {
		s.questions.Add(1)
	}
	return &pb.NodeStatus{Serving: true, LogTimeMs: s.statusMs.Load()}, nil
}

func (s *script) Execute(ctx context.Context, request *pb.Request) (*pb.Answer, error) {
	s.mu.Lock()
	s.ids = append(s.ids, string(request.Id))
	for _, mutation := range request.GetUpdate().GetMutations() {
		s.values = append(s.values, string(mutation.GetPut()))
	}
	answer := commit
	if len(s.ids) <= len(s.answers) {
		answer = s.answers[len(s.ids)-1]
	}
	if s.answerTo != nil {
		answer = s.answerTo(string(request.Id))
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
		"nor is a call that got no time":              {[]*pb.Answer{noTime, noTime, noTime}, ErrRefused},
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

func (s *script) connect(t *testing.T) *Client {
	client, err := Connect(context.Background(), s.cluster.Nodes[0].Address, Config{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.Close)
	return client
}

func TestAValueIsSentAsItWasWhenItWasGiven(t *testing.T) {
	s, buffer := serve(t, 600, nil), []byte("1")
	first := Put("a", buffer)
	buffer[0] = '2'
	if _, err := s.connect(t).Execute(context.Background(), Update{Mutations: []Mutation{first, Put("b", buffer)}}); err != nil {
		t.Fatal(err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.values[0] != "1" || s.values[1] != "2" {
		t.Errorf("it sent %q", s.values)
	}
}

func TestANameThatCannotBeSentIsRefused(t *testing.T) {
	if _, err := serve(t, 600, nil).connect(t).Execute(context.Background(), Call{Procedure: "shop.\xff"}); !errors.Is(err, ErrRefused) {
		t.Errorf("got %v", err)
	}
}

func TestWhatCannotWriteGetsNoID(t *testing.T) {
	for _, op := range []Operation{Read{Keys: []string{"a"}}, Call{ReadPrefixes: []string{"{a}"}}} {
		if request := build(op, nil); request.IdIsRandom || len(request.Id) > 0 {
			t.Errorf("%v gets an id", op)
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

func TestAnEmptyIDIsNotTakenForNone(t *testing.T) {
	_, err := serve(t, 600, nil).connect(t).Execute(context.Background(), write, WithID(""))
	if !errors.Is(err, ErrRefused) {
		t.Errorf("got %v", err)
	}
}

func TestAPrefixThatIsPartlyDeletedIsNotRefused(t *testing.T) {
	page := &pb.Answer{Status: pb.Status_STATUS_COMMITTED, Result: []byte("1000")}
	s := serve(t, 600, []*pb.Answer{page, hotKey, hotKey, hotKey, hotKey, hotKey})
	if rows, err := s.connect(t).DeletePrefix(context.Background(), "{a}"); rows != 1000 || !errors.Is(err, ErrUnknown) {
		t.Errorf("got %d rows and %v", rows, err)
	}
}
