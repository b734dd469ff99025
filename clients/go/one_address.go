// The way to the nodes: at their own addresses, or through an endpoint, such as a load balancer, a
// tunnel or a published port.
//
// Through an endpoint each call still names its node, and whichever node gets it passes it on. That
// costs a hop, so a client begins direct if it can. It keeps a way only while a sequencer serves by
// it. Otherwise it takes any other way by which a sequencer answers that does not by this one.

package lockstep

import (
	"context"
	"math/rand"
	"net"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"lockstep.invalid/lockstep.git/clients/go/internal/pb"
)

const (
	forwardHeader = "lockstep-forward"
	probeTimeout  = 3 * time.Second
	// How long the present way is given, before another is tried and again once that has worked.
	headStart    = 500 * time.Millisecond
	seekInterval = 500 * time.Millisecond
)

type way struct {
	direct dialer
	// The endpoint at which every node is called, unless it is empty.
	via string
}

func (w way) dial(address string, more ...grpc.DialOption) (*grpc.ClientConn, error) {
	if w.via == "" {
		return w.direct(address, more...)
	}
	link := &forwarding{}
	return w.direct(w.via, append([]grpc.DialOption{grpc.WithPerRPCCredentials(link), grpc.WithContextDialer(link.dial),
		grpc.WithUnaryInterceptor(link.hangUpIfUnanswered)}, more...)...)
}

// firstWay says how to reach the nodes of the cluster that the endpoint has described.
func firstWay(ctx context.Context, dial dialer, endpoint string, cluster *pb.Cluster) way {
	direct, forwarded := way{dial, ""}, way{dial, endpoint}
	if isListed(endpoint, cluster) {
		return direct
	}
	var sequencers []*pb.Node
	for _, node := range cluster.Nodes {
		if _, isSequencer := node.Group.(*pb.Node_Lane); isSequencer {
			sequencers = append(sequencers, node)
		}
	}
	answersDirectly := func(ctx context.Context, node *pb.Node) bool { return direct.reaches(ctx, cluster, node, headStart) }
	if anyOfAFew(ctx, sequencers, answersDirectly) || !forwarded.beats(ctx, direct, cluster, sequencers) {
		return direct
	}
	return forwarded
}

// seek asks the endpoints where the sequencers are, and tries every other way to them, for as long as
// none serves. No round waits for the one before it, which a silent address may hold up.
func (rs *routes) seek(endpoints []string) {
	for {
		select {
		case <-rs.open.Done():
			return
		case <-time.After(seekInterval):
		}
		if !rs.isLost() {
			continue
		}
		direct := rs.way.Load().direct
		go rs.try(way{direct, ""})
		for _, endpoint := range endpoints {
			go func(endpoint string) {
				if cluster, address, err := describe(rs.named(rs.open, ""), endpoint, direct); err == nil {
					_ = rs.follow(cluster)
					if rs.mayForwardThrough(address, cluster) {
						rs.try(way{direct, address})
					}
				}
			}(endpoint)
		}
	}
}

func isListed(address string, cluster *pb.Cluster) bool {
	for _, node := range cluster.Nodes {
		if node.Address == address {
			return true
		}
	}
	return false
}

// mayForwardThrough is false for an endpoint that may be a dead node's address and lead to a copy of the
// cluster, whose nodes would then be all the witnesses.
func (rs *routes) mayForwardThrough(endpoint string, described *pb.Cluster) bool {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	return !isListed(endpoint, described) && (rs.directBranch == "" || rs.directBranch == branchOf(described.History))
}

func (rs *routes) try(other way) {
	present := rs.way.Load()
	if other.via != present.via && other.beats(rs.open, *present, rs.cluster.Load(), rs.unheard()) && rs.isLost() {
		rs.take(other, present)
	}
}

// beats says whether one of the nodes answers by this way, and even then not by the present one.
func (w way) beats(ctx context.Context, present way, cluster *pb.Cluster, nodes []*pb.Node) bool {
	return anyOfAFew(ctx, nodes, func(ctx context.Context, node *pb.Node) bool {
		return w.reaches(ctx, cluster, node, probeTimeout) && !present.reaches(ctx, cluster, node, headStart)
	})
}

func (w way) reaches(ctx context.Context, cluster *pb.Cluster, node *pb.Node, patience time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	_, _, err := describe(metadata.AppendToOutgoingContext(ctx, nodeHeader, node.Name+"@"+identityOf(cluster)), node.Address, w.dial)
	return err == nil
}

// anyOfAFew puts the question to three random nodes at once.
func anyOfAFew(ctx context.Context, nodes []*pb.Node, holds func(context.Context, *pb.Node) bool) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	few := rand.New(rand.NewSource(time.Now().UnixNano())).Perm(len(nodes))
	if len(few) > zones {
		few = few[:zones]
	}
	answers := make(chan bool, len(few))
	for _, at := range few {
		go func(node *pb.Node) { answers <- holds(ctx, node) }(nodes[at])
	}
	for range few {
		if <-answers {
			return true
		}
	}
	return false
}

// forwarding is one connection to the endpoint.
type forwarding struct {
	socket atomic.Pointer[dialled]
}

type dialled struct {
	net.Conn
	at time.Time
}

func (*forwarding) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{forwardHeader: "1"}, nil
}

func (*forwarding) RequireTransportSecurity() bool { return false }

func (link *forwarding) dial(ctx context.Context, address string) (net.Conn, error) {
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err == nil {
		link.socket.Store(&dialled{socket, time.Now()})
	}
	return socket, err
}

// hangUpIfUnanswered has the endpoint dialled again after a poll that has not got through, since the
// node that forwards may be silent, cut off or of another cluster.
func (link *forwarding) hangUpIfUnanswered(ctx context.Context, method string, request, reply any,
	conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	err := invoke(ctx, method, request, reply, conn, options...)
	code, socket := status.Code(err), link.socket.Load()
	hasFailed := method == pb.Lockstep_GetStatus_FullMethodName && (code == codes.DeadlineExceeded || code == codes.Unavailable)
	if hasFailed && socket != nil && time.Since(socket.at) >= statusInterval {
		socket.Close()
	}
	return err
}
