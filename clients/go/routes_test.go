// Which sequencer gets a request.

package lockstep

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"

	"lockstep.invalid/lockstep.git/clients/go/internal/pb"
)

func TestRequestsArePlacedAsTheSharedVectorsSay(t *testing.T) {
	var vectors []struct {
		Name    string
		Request struct {
			Op, ID                                           string
			Keys, Prefixes, Checks, Mutations, Writes, Reads []string
			Deposits                                         []string
			WritePrefixes                                    []string `json:"write_prefixes"`
			ReadPrefixes                                     []string `json:"read_prefixes"`
		}
		Partitions, Lanes uint32
		Lane              *int
	}
	text, err := os.ReadFile("../placement.json")
	if err == nil {
		err = json.Unmarshal(text, &vectors)
	}
	if err != nil {
		t.Fatal(err)
	}
	for _, v := range vectors {
		request, fields := &pb.Request{}, v.Request
		switch fields.Op {
		case "read":
			request, _ = Read{Keys: fields.Keys, Prefixes: fields.Prefixes}.encode()
		case "update":
			var update Update
			for _, key := range fields.Checks {
				update.Checks = append(update.Checks, Exists(key))
			}
			for _, key := range fields.Mutations {
				update.Mutations = append(update.Mutations, Delete(key))
			}
			request, _ = update.encode()
		case "call":
			request, _ = Call{Writes: fields.Writes, WritePrefixes: fields.WritePrefixes,
				Reads: fields.Reads, ReadPrefixes: fields.ReadPrefixes, Deposits: fields.Deposits}.encode()
		}
		request.Id = []byte(fields.ID)
		want := anyLane
		if v.Lane != nil {
			want = *v.Lane
		}
		if got := (topology{partitions: v.Partitions, lanes: v.Lanes}).homeLane(request); got != want {
			t.Errorf("%s: got lane %d, want %d", v.Name, got, want)
		}
	}
}

// A sequencer commits with its own name as the result. Its status always says that lane L is led
// from zone L, so only its answers can tell of a handover.
type sequencer struct {
	pb.UnimplementedLockstepServer
	cluster    *pb.Cluster
	node       *pb.Node
	leaderZone atomic.Pointer[uint32]
	refuses    atomic.Bool
}

func (s *sequencer) Describe(context.Context, *pb.DescribeRequest) (*pb.Cluster, error) {
	return s.cluster, nil
}

func (s *sequencer) GetStatus(context.Context, *pb.StatusRequest) (*pb.NodeStatus, error) {
	return &pb.NodeStatus{Serving: true, LaneLeader: s.node.GetLane() == s.node.Zone}, nil
}

func (s *sequencer) Execute(context.Context, *pb.Request) (*pb.Answer, error) {
	if s.refuses.Load() {
		return noLeader, nil
	}
	return &pb.Answer{Status: commit.Status, Result: []byte(s.node.Name), LeaderZone: s.leaderZone.Load()}, nil
}

// twoLanes has two partitions. Lane 0 feeds {ann}, and lane 1 feeds {bob}.
func twoLanes(t *testing.T) (*Client, map[string]*sequencer) {
	cluster, all := &pb.Cluster{Partitions: 2, Lanes: 2}, map[string]*sequencer{}
	for i := uint32(0); i < 6; i++ {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		name, address := fmt.Sprintf("seq-%d-%d", i/3, i%3), listener.Addr().String()
		node := &pb.Node{Name: name, Address: address, Group: &pb.Node_Lane{Lane: i / 3}, Zone: i % 3}
		cluster.Nodes, all[name] = append(cluster.Nodes, node), &sequencer{cluster: cluster, node: node}
		server := grpc.NewServer()
		pb.RegisterLockstepServer(server, all[name])
		t.Cleanup(server.Stop)
		go server.Serve(listener)
	}
	client, err := Connect(context.Background(), cluster.Nodes[0].Address, Config{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.Close)
	return client, all
}

func answeredBy(t *testing.T, client *Client, key string) string {
	done, err := client.Execute(context.Background(), Call{Writes: []string{key}})
	if err != nil {
		t.Fatal(err)
	}
	return string(done.Result)
}

// untilRoutedTo waits for a long run of requests that all reach these sequencers. A run can end
// honestly: a client hedges around a sequencer that a busy machine has stalled.
func untilRoutedTo(t *testing.T, client *Client, forAnn, forBob string) {
	for sent, run := 0, 0; run < 30; sent++ {
		if sent == 20_000 {
			t.Fatalf("requests do not go to %s and %s", forAnn, forBob)
		}
		if run++; answeredBy(t, client, "{ann}") != forAnn || answeredBy(t, client, "{bob}") != forBob {
			run = 0
		}
	}
}

func TestRequestsGoToTheLeaderOfTheirHomeLaneAndFollowAHandover(t *testing.T) {
	client, all := twoLanes(t)
	untilRoutedTo(t, client, "seq-0-0", "seq-1-1")
	zone := uint32(2)
	all["seq-0-0"].leaderZone.Store(&zone)
	untilRoutedTo(t, client, "seq-0-2", "seq-1-1")
}

func TestAnotherLaneTakesWhatTheHomeLaneCannot(t *testing.T) {
	client, all := twoLanes(t)
	for _, s := range all {
		s.refuses.Store(s.node.GetLane() == 0)
	}
	answeredBy(t, client, "{ann}")
}

func TestALateAnswerDoesNotReplaceAMarkThatItsSequencerHasNotChecked(t *testing.T) {
	const first, lost, other = "0000000000000001-a", "0000000000000002-a", "0000000000000003-b"
	rs := &routes{history: first}
	for _, step := range [][3]string{{lost, first, lost}, {other, first, lost}, {other, lost, other}} {
		if rs.hearMark(step[0], step[1]); rs.history != step[2] {
			t.Fatalf("after %v the mark is %s", step, rs.history)
		}
	}
}
