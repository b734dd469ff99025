// Reaching every node through the endpoint: a load balancer, a tunnel or a published port.
//
// Each call still names its node, and whichever node gets it passes it on. That costs a hop, so a
// client does so only if, as it connects, a few sequencers answer that way and not directly.

package lockstep

import (
	"context"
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
	// How long the nodes' own addresses are tried alone, and again once the endpoint has worked.
	headStart = 500 * time.Millisecond
)

// chooseWay says how to reach the nodes of the cluster that the endpoint has described.
func chooseWay(ctx context.Context, direct dialer, endpoint string, cluster *pb.Cluster) dialer {
	for _, node := range cluster.Nodes {
		if node.Address == endpoint {
			return direct
		}
	}
	forwarded := func(string, ...grpc.DialOption) (*grpc.ClientConn, error) {
		link := &forwarding{}
		return direct(endpoint, grpc.WithPerRPCCredentials(link), grpc.WithContextDialer(link.dial),
			grpc.WithUnaryInterceptor(link.hangUpIfSilent))
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	probe := make(chan bool, 1)
	go func() {
		probe <- anyAnswers(ctx, direct, cluster, probeTimeout+2*headStart)
		close(probe)
	}()
	isDirect := func() bool {
		select {
		case hasAnswered := <-probe:
			return hasAnswered
		case <-time.After(headStart):
			return false
		}
	}
	if isDirect() || !anyAnswers(ctx, forwarded, cluster, probeTimeout) || isDirect() {
		return direct
	}
	return forwarded
}

// anyAnswers asks a sequencer in each zone, and of different lanes if there are several.
func anyAnswers(ctx context.Context, dial dialer, cluster *pb.Cluster, patience time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var sequencers []*pb.Node
	for _, node := range cluster.Nodes {
		if _, isSequencer := node.Group.(*pb.Node_Lane); isSequencer {
			sequencers = append(sequencers, node)
		}
	}
	answers, asked := make(chan bool, zones), 0
	for ; asked < zones && asked < len(sequencers); asked++ {
		go func(node *pb.Node) {
			named := metadata.AppendToOutgoingContext(ctx, nodeHeader, node.Name+"@"+identityOf(cluster))
			_, _, err := describe(named, node.Address, dial)
			answers <- err == nil
		}(sequencers[4*asked%len(sequencers)])
	}
	for ; asked > 0; asked-- {
		if <-answers {
			return true
		}
	}
	return false
}

// forwarding is one connection to the endpoint.
type forwarding struct {
	socket atomic.Pointer[net.Conn]
}

func (*forwarding) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{forwardHeader: "1"}, nil
}

func (*forwarding) RequireTransportSecurity() bool { return false }

func (link *forwarding) dial(ctx context.Context, address string) (net.Conn, error) {
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err == nil {
		link.socket.Store(&socket)
	}
	return socket, err
}

// hangUpIfSilent has the endpoint dialled again after a poll without an answer, since the silent
// node may be the one that forwards.
func (link *forwarding) hangUpIfSilent(ctx context.Context, method string, request, reply any,
	conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	err := invoke(ctx, method, request, reply, conn, options...)
	if method == pb.Lockstep_GetStatus_FullMethodName && status.Code(err) == codes.DeadlineExceeded {
		if socket := link.socket.Swap(nil); socket != nil {
			(*socket).Close()
		}
	}
	return err
}
