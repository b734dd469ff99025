// Learning who answers at each sequencer's address, and how it is.
//
// A dead sequencer's address can pass to another node, even of another cluster. So each call names
// the node that it is for, and any other refuses it. If the client's cluster has been rebuilt, its
// caller must be told, and not kept waiting. The client takes strangers for such a successor if it
// has once reached its own cluster, now reaches that nowhere, and finds strangers at two addresses
// at least, or two of them behind an endpoint.

package lockstep

import (
	"context"
	"encoding/hex"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"lockstep.invalid/lockstep.git/clients/go/internal/pb"
)

const (
	nodeHeader = "lockstep-node"
	succeeded  = "another cluster has taken the place of this client's, and acknowledged writes may be gone. " +
		"Check your recent writes with a new client"

	statusInterval    = 500 * time.Millisecond
	statusIntervalMin = 20 * time.Millisecond
	// An idle client asks less often. crates/client/src/pace.rs has the reasons.
	troubledInterval  = 2 * time.Second
	idleInterval      = 4 * time.Second
	idleWindowDivisor = 16
	statusTimeout     = 2 * time.Second
)

// met is who answered the last poll.
type met int

const (
	metNobody met = iota
	metOwn
	metStranger
)

// watch learns whether a sequencer leads and serves, and keeps its connection open.
func (rs *routes) watch(r *route) {
	for r.conn.GetState() != connectivity.Shutdown {
		rs.poll(r)
		for began := time.Now(); rs.staysReady(r) && !rs.isDue(r, began); {
		}
		time.Sleep(statusIntervalMin)
	}
}

// staysReady waits for one interval, or until the connection is made or lost.
func (rs *routes) staysReady(r *route) bool {
	ctx, cancel := context.WithTimeout(rs.open, statusInterval)
	defer cancel()
	state := r.conn.GetState()
	if state != connectivity.Ready {
		rs.forget(r)
	}
	if r.conn.WaitForStateChange(ctx, state) {
		rs.forget(r)
		return false
	}
	return state == connectivity.Ready && rs.open.Err() == nil
}

// isDue says whether a sequencer that was last asked then is to be asked again.
func (rs *routes) isDue(r *route, asked time.Time) bool {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	idle := idleInterval
	for _, other := range rs.all {
		if other.behind {
			idle = troubledInterval
		}
	}
	window := time.Duration(rs.cluster.Load().RequestTtlS) * time.Second
	return r.behind || rs.usedAt.After(asked) || time.Since(asked) >= clamp(window/idleWindowDivisor, 0, idle)
}

func (rs *routes) forget(r *route) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	r.isKnown, r.ticket = false, 0
}

func (rs *routes) poll(r *route) {
	ctx, cancel := context.WithTimeout(rs.open, statusTimeout)
	defer cancel()
	ctx = rs.named(ctx, r.node.Name)
	asked := time.Now()
	report, who, err := rs.askOwn(ctx, r)
	rs.meet(r, who)
	if err == nil {
		if err = rs.checkWitnesses(ctx, r, report); err != nil {
			report = nil
		}
	}
	if report.GetServing() {
		rs.time.hear(report.LogTimeMs, asked)
	}
	rs.mu.Lock()
	r.leader, r.behind = report.GetLaneLeader(), !report.GetServing()
	if err == nil {
		r.quiet, r.ticket, r.attempts = false, report.Ticket, 0
	}
	// A node that refuses the token is to tell the requests so. A silent one stays a last resort.
	if code := status.Code(err); code != codes.DeadlineExceeded {
		r.isKnown = code == codes.OK || code == codes.Unauthenticated || r.isKnown && code != codes.Unavailable
	}
	if report.GetServing() && rs.way.Load().via == "" {
		rs.directBranch = branchOf(report.Mark)
	}
	moved := report.GetReplacements() > rs.replacements || report.GetShapeVersion() > rs.topology.Load().version
	rs.mu.Unlock()
	// If this fails, the next status leads here again.
	if moved || rs.isRestored(report.GetFounding()) {
		if cluster, err := r.stub.Describe(ctx, &pb.DescribeRequest{}); err == nil {
			_ = rs.follow(cluster)
		}
	}
}

// askOwn gives a status only if it is that of the route's sequencer, in the client's own cluster.
func (rs *routes) askOwn(ctx context.Context, r *route) (*pb.NodeStatus, met, error) {
	var trailer metadata.MD
	report, err := r.stub.GetStatus(metadata.AppendToOutgoingContext(ctx, "lockstep-brief", "1"), &pb.StatusRequest{}, grpc.Trailer(&trailer))
	if name := strings.Join(trailer.Get(nodeHeader), ""); strings.HasSuffix(name, "@") {
		rs.mu.Lock()
		defer rs.mu.Unlock()
		r.stranger = name
		return nil, metStranger, err
	} else if err != nil {
		return nil, metNobody, err
	}
	rs.mu.Lock()
	isConfirmed := r.isKnown && r.met == metOwn
	rs.mu.Unlock()
	// A node of 0.2.0 gives no ticket, and answers whomever a call is for.
	if report.Ticket == 0 && !isConfirmed {
		other := status.Error(codes.Unavailable, "another node answers at its address")
		switch cluster, err := r.stub.Describe(ctx, &pb.DescribeRequest{}); {
		case err != nil:
			return nil, metNobody, err
		case cluster.Id != rs.cluster.Load().Id:
			return nil, metStranger, other
		case report.Node != nil && report.Node.Name != r.node.Name:
			return nil, metNobody, other
		}
	}
	return report, metOwn, nil
}

// meet notes who answered, and whether the cluster has a successor.
func (rs *routes) meet(r *route, who met) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	r.met, rs.hasMetOwn = who, rs.hasMetOwn || who == metOwn
	strangers := map[string]bool{}
	for name, r := range rs.all {
		switch {
		case r.met == metOwn:
			return
		case r.met == metStranger && rs.way.Load().via != "":
			strangers[r.stranger] = true
		case r.met == metStranger:
			strangers[name] = true
		}
	}
	if rs.hasMetOwn && len(strangers) >= 2 {
		rs.historyChanged = verdict(pb.Status_STATUS_REFUSED, "history_changed", succeeded, false)
	}
}

// isRestored says whether a node that answers to the cluster's identity has been restored from its backup.
func (rs *routes) isRestored(founding string) bool {
	known := rs.cluster.Load().GetFounding()
	return known != "" && founding != "" && known != founding
}

// identityOf gives what calls name the cluster by.
func identityOf(cluster *pb.Cluster) string {
	if cluster.Identity == "" {
		return hex.EncodeToString([]byte(cluster.Id))
	}
	return cluster.Identity
}

// named says which node a call is for. With an empty name, any node of the cluster will do.
func (rs *routes) named(ctx context.Context, name string) context.Context {
	return metadata.AppendToOutgoingContext(ctx, nodeHeader, name+"@"+identityOf(rs.cluster.Load()))
}

// isLost says whether no sequencer is known to serve.
func (rs *routes) isLost() bool {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	for _, r := range rs.all {
		if !r.behind && r.isUsable() {
			return false
		}
	}
	return true
}

// unheard lists the sequencers that have not answered their last poll.
func (rs *routes) unheard() (nodes []*pb.Node) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	for _, r := range rs.all {
		if r.met != metOwn {
			nodes = append(nodes, r.node)
		}
	}
	return nodes
}
