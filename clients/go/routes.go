// Which sequencer gets a request.
//
// A new request goes to the lane leader that owes the fewest answers. A sequencer that owes answers
// and has sent nothing at all for a while is quiet, and is a last resort until it speaks again.

package lockstep

import (
	"context"
	"math/rand"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"

	"lockstep/internal/pb"
)

const (
	// A sequencer is quiet after twice the usual wait, within these bounds.
	quietMin = 30 * time.Millisecond
	quietMax = time.Second

	statusInterval = 500 * time.Millisecond
	statusTimeout  = 2 * time.Second
)

type route struct {
	lane, zone uint32
	conn       *grpc.ClientConn
	stub       pb.LockstepClient

	// These are guarded by routes.mu.
	leader, behind, quiet bool
	owed                  int
	// When it last answered, or began to owe.
	silentSince time.Time
}

type routes struct {
	all []*route
	// open is done once the client is closed.
	open context.Context
	stop context.CancelFunc

	mu sync.Mutex
	// A moving average of the time from sending a copy to its outcome.
	usualWait time.Duration
}

func openRoutes(cluster *pb.Cluster, dial dialer) (*routes, error) {
	rs := &routes{}
	rs.open, rs.stop = context.WithCancel(context.Background())
	for _, node := range cluster.Nodes {
		if _, isSequencer := node.Group.(*pb.Node_Lane); !isSequencer {
			continue
		}
		conn, err := dial(node.Address)
		if err != nil {
			_ = rs.close()
			return nil, err
		}
		r := &route{lane: node.GetLane(), zone: node.Zone, conn: conn, stub: pb.NewLockstepClient(conn)}
		rs.all = append(rs.all, r)
		go rs.watch(r)
	}
	// Ties go to the first, so clients that are mostly idle would all choose the same lane.
	shuffle := rand.New(rand.NewSource(time.Now().UnixNano())).Shuffle
	shuffle(len(rs.all), func(i, j int) { rs.all[i], rs.all[j] = rs.all[j], rs.all[i] })
	return rs, nil
}

func (rs *routes) close() (err error) {
	rs.stop()
	for _, r := range rs.all {
		if failed := r.conn.Close(); failed != nil {
			err = failed
		}
	}
	return err
}

// watch learns whether a sequencer leads and serves, and keeps its connection open.
func (rs *routes) watch(r *route) {
	for {
		ctx, cancel := context.WithTimeout(rs.open, statusTimeout)
		status, err := r.stub.GetStatus(ctx, &pb.StatusRequest{})
		cancel()
		rs.mu.Lock()
		r.leader, r.behind = status.GetLaneLeader(), !status.GetServing()
		r.quiet = r.quiet && err != nil
		rs.mu.Unlock()
		select {
		case <-rs.open.Done():
			return
		case <-time.After(statusInterval):
		}
	}
}

// pick chooses the route for a request's next copy, and counts it as owed. It returns nil if none
// should be sent now: while other copies are out, only one that may rescue the request is.
func (rs *routes) pick(out map[*route]bool, last *route) *route {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	now, stranded := time.Now(), true
	for r := range out {
		r.quiet = r.quiet || now.Sub(r.silentSince) >= rs.quietAfterLocked()
		stranded = stranded && (r.quiet || r.behind)
	}
	if !stranded {
		return nil
	}
	var best *route
	for _, r := range rs.all {
		// A call that fails leaves doubt, so none is made without a connection.
		if out[r] || r.conn.GetState() != connectivity.Ready {
			continue
		}
		if best == nil || r.cost(last) < best.cost(last) {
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

// cost ranks a route. Whatever ailed the last one tried may ail its lane, or its zone.
func (r *route) cost(last *route) (cost int64) {
	sameLane, sameZone := last != nil && r.lane == last.lane, last != nil && r.zone == last.zone
	for _, flaw := range [...]bool{r.quiet, r.behind, sameLane, sameZone, !r.leader} {
		if cost <<= 1; flaw {
			cost++
		}
	}
	return cost<<32 + int64(r.owed)
}

// settle ends a copy that pick counted. The answer is nil if none came.
func (rs *routes) settle(r *route, answer *pb.Answer, wait time.Duration) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	r.owed--
	if answer != nil {
		r.silentSince, r.quiet = time.Now(), false
	}
	if isOutcome(answer) {
		// One straggler must not make the client slow to notice the next.
		rs.usualWait += (clamp(wait, 0, 2*rs.quietAfterLocked()) - rs.usualWait) / 16
	}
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
