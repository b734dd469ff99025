// Which sequencer gets a request.
//
// A new request goes to the leader of its home lane, where its result will turn up. Any other
// sequencer gives the same answer a little later, so if that leader is not fit, the request goes to
// the lane leader that owes the fewest answers. Leaders are known from statuses, and sooner from the
// answers of a sequencer that has handed over.
//
// A sequencer that owes answers and has sent nothing at all for a while is quiet, and is a last
// resort until it speaks again.

package lockstep

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/metadata"

	"lockstep.invalid/lockstep.git/clients/go/internal/pb"
)

const (
	// A sequencer is quiet after twice the usual wait, within these bounds.
	quietMin = 20 * time.Millisecond
	quietMax = time.Second
)

type route struct {
	node *pb.Node
	conn *grpc.ClientConn
	stub pb.LockstepClient

	// These are guarded by routes.mu.
	leader, behind, quiet bool
	met                   met
	// The name of the stranger that it has last met.
	stranger string
	// Whether it has said who it is over the present connection. Only then does it get requests.
	isKnown bool
	witness
	// Its newest ticket, and how many attempts have been made under that.
	ticket, attempts uint64
	owed             int
	// When it last answered, or began to owe.
	silentSince time.Time
}

type routes struct {
	// The description by which calls name the cluster.
	cluster  atomic.Pointer[pb.Cluster]
	way      atomic.Pointer[way]
	topology atomic.Pointer[topology]
	time     *recentTime
	// open is done once the client is closed.
	open context.Context
	stop context.CancelFunc
	// agreed is done once most members of the epoch log have been heard on one branch.
	agreed context.Context
	agree  context.CancelFunc

	throttles throttles
	replicas  replicas

	mu sync.Mutex
	// By name. The random order of a map spreads clients that are mostly idle over the lanes.
	all map[string]*route
	// Whether a sequencer of the client's own cluster has ever answered.
	hasMetOwn bool
	// The branch on which a sequencer has last served at its own address.
	directBranch string
	// How many replacements of machines all has followed.
	replacements uint64
	// A moving average of the time from sending a copy to its outcome.
	usualWait time.Duration
	// When a request last looked for a route.
	usedAt time.Time
	// The greatest history mark among the answers. Each call presents it.
	history string
	// Once that history is known to be lost, the answer to every further request.
	historyChanged *pb.Answer
}

func openRoutes(cluster *pb.Cluster, first way) (*routes, error) {
	rs := &routes{history: cluster.History, time: newRecentTime(cluster.RequestTtlS), all: map[string]*route{}}
	rs.cluster.Store(cluster)
	rs.way.Store(&first)
	rs.open, rs.stop = context.WithCancel(context.Background())
	rs.agreed, rs.agree = context.WithCancel(context.Background())
	if err := rs.follow(cluster); err != nil {
		rs.close()
		return nil, err
	}
	return rs, nil
}

// follow connects to each sequencer that is new or has moved, and drops those that are retired.
func (rs *routes) follow(cluster *pb.Cluster) error {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	// Only a node of 0.2.0 answers a call that is for another cluster.
	if cluster.Identity == "" && cluster.Id != rs.cluster.Load().Id {
		return nil
	}
	isRestored := rs.isRestored(cluster.Founding)
	if isRestored {
		rs.cluster.Store(cluster)
		rs.keepOnly(nil)
	}
	if known := rs.topology.Load(); known == nil || isRestored || cluster.ShapeVersion > known.version {
		rs.topology.Store(&topology{cluster.Partitions, cluster.Lanes, cluster.ShapeVersion, cluster.SlotOwners})
		rs.keepOnly(cluster.Nodes)
	} else if cluster.ShapeVersion < known.version {
		return nil
	}
	var replacements uint64
	for _, node := range cluster.Nodes {
		replacements += uint64(node.Replacements)
		_, isSequencer := node.Group.(*pb.Node_Lane)
		old := rs.all[node.Name]
		if !isSequencer || rs.open.Err() != nil || old != nil && old.node.Replacements >= node.Replacements {
			continue
		}
		if err := rs.connect(node); err != nil {
			return err
		}
	}
	rs.replacements = replacements
	if rs.open.Err() == nil {
		rs.replicas.follow(cluster)
	}
	return nil
}

// connect replaces a sequencer's route. It needs routes.mu.
func (rs *routes) connect(node *pb.Node) error {
	conn, err := rs.way.Load().dial(node.Address)
	if err != nil {
		return err
	}
	if old := rs.all[node.Name]; old != nil {
		old.conn.Close()
	}
	rs.all[node.Name] = &route{node: node, conn: conn, stub: pb.NewLockstepClient(conn)}
	go rs.watch(rs.all[node.Name])
	return nil
}

// take connects to every node by another way, unless the way has changed meanwhile.
func (rs *routes) take(other way, former *way) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if rs.open.Err() != nil || !rs.way.CompareAndSwap(former, &other) {
		return
	}
	// By this way, strangers may answer sooner than the cluster does.
	rs.hasMetOwn = false
	for _, r := range rs.all {
		// Only a malformed address fails, which keeps the route that it had.
		_ = rs.connect(r.node)
	}
	rs.replicas.hangUp()
}

func (rs *routes) keepOnly(nodes []*pb.Node) {
	listed := map[string]bool{}
	for _, node := range nodes {
		listed[node.Name] = true
	}
	for name, r := range rs.all {
		if !listed[name] {
			r.conn.Close()
			delete(rs.all, name)
		}
	}
}

func (rs *routes) close() {
	rs.stop()
	rs.mu.Lock()
	defer rs.mu.Unlock()
	for _, r := range rs.all {
		r.conn.Close()
	}
	rs.replicas.follow(nil)
}

// pick chooses the route for a request's next copy, and counts it as owed. It returns nil if none
// should be sent now: while other copies are out, only one that may rescue the request is.
func (rs *routes) pick(home int, out map[*route]bool, last *route) *route {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	now, stranded := time.Now(), true
	rs.usedAt = now
	for r := range out {
		r.quiet = r.quiet || now.Sub(r.silentSince) >= rs.quietAfterLocked()
		stranded = stranded && (r.quiet || r.behind)
	}
	if !stranded {
		return nil
	}
	var best *route
	for _, r := range rs.all {
		if out[r] || !r.isUsable() {
			continue
		}
		if best == nil || r.cost(home, last) < best.cost(home, last) {
			best = r
		}
	}
	if best == nil || len(out) > 0 && (best.quiet || best.behind) {
		return nil
	}
	if best.owed++; best.owed == 1 {
		best.silentSince = now
	}
	return best
}

// isUsable needs routes.mu. A call that fails leaves doubt, so none is made without a connection.
func (r *route) isUsable() bool {
	return r.isKnown && r.conn.GetState() == connectivity.Ready
}

// cost ranks a route. Whatever ailed the last one tried may ail its lane, or its zone.
func (r *route) cost(home int, last *route) int64 {
	elsewhere := last == nil && int(r.node.GetLane()) != home
	sameLane := last != nil && r.node.GetLane() == last.node.GetLane()
	sameZone := last != nil && r.node.Zone == last.node.Zone
	return rank(r.quiet, r.behind, sameLane, sameZone, !r.leader, elsewhere)<<32 + int64(r.owed)
}

// rank weighs each flaw above all that follow it.
func rank(flaws ...bool) (cost int64) {
	for _, flaw := range flaws {
		if cost <<= 1; flaw {
			cost++
		}
	}
	return cost
}

// settle ends a copy that pick counted. The answer is nil if none came.
func (rs *routes) settle(r *route, answer *pb.Answer, wait time.Duration) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	r.owed--
	if answer != nil {
		r.silentSince, r.quiet = time.Now(), false
		r.behind = r.behind || answer.Reason.GetCode() == "draining"
	}
	if answer != nil && answer.LeaderZone != nil {
		for _, other := range rs.all {
			if other.node.GetLane() == r.node.GetLane() {
				other.leader = other.node.Zone == *answer.LeaderZone
			}
		}
	}
	if answer.GetReason().GetCode() == "history_changed" {
		rs.historyChanged = answer
	}
	if isOutcome(answer) {
		// One straggler must not make the client slow to notice the next.
		rs.usualWait += (clamp(wait, 0, 2*rs.quietAfterLocked()) - rs.usualWait) / 16
	}
}

// stamp names a copy's attempt, so that the sequencer takes it at most once. It also lets the sequencer
// refuse the call if the cluster has lost what this client has seen, and gives the mark that it presents.
func (rs *routes) stamp(ctx context.Context, r *route, request *pb.Request) (context.Context, string) {
	ctx, mark := rs.marked(rs.named(ctx, r.node.Name))
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if r.ticket != 0 {
		r.attempts++
		request.Attempt = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, r.ticket), r.attempts)
		ctx = metadata.AppendToOutgoingContext(ctx, "lockstep-attempt", hex.EncodeToString(request.Attempt))
	}
	return ctx, mark
}

// marked has a call present the history mark, and gives that too.
func (rs *routes) marked(ctx context.Context) (context.Context, string) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	return metadata.AppendToOutgoingContext(ctx, "lockstep-history", rs.history), rs.history
}

// hearMark keeps the greater mark. It rejects one of another branch, which may lack what the client has
// seen since the call presented checked.
func (rs *routes) hearMark(heard, checked string) bool {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	continues := heard == "" || rs.history == checked || branchOf(rs.history) == branchOf(heard)
	if continues && heard > rs.history {
		rs.history = heard
	}
	return continues
}

func branchOf(mark string) string {
	const epochDigits = 16
	if len(mark) < epochDigits {
		return ""
	}
	return mark[epochDigits:]
}

func (rs *routes) refusalOfHistory() *pb.Answer {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	return rs.historyChanged
}

func (rs *routes) quietAfter() time.Duration {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	return rs.quietAfterLocked()
}

func (rs *routes) quietAfterLocked() time.Duration {
	return clamp(2*rs.usualWait, quietMin, quietMax)
}

func clamp(d, least, most time.Duration) time.Duration {
	switch {
	case d < least:
		return least
	case d > most:
		return most
	}
	return d
}
