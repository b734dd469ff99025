// Taking reads of bounded age straight to the replicas.
//
// A read goes to its partition's replica in the client's zone, and if that one is behind or silent,
// to the next. Such a replica rests for a while, so that only a few reads wait for it. Whatever no
// replica answers goes to a sequencer, as do reads of several partitions and those whose replica is
// still being dialled.

package lockstep

import (
	"context"
	"fmt"
	"math/rand"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"

	"lockstep.invalid/lockstep.git/clients/go/internal/pb"
)

const (
	zones = 3
	rest  = 2 * time.Second
	// A replica may keep a read this long while it answers others.
	replicaTimeout = 100 * time.Millisecond
)

type place struct{ partition, zone uint32 }

type replica struct {
	node *pb.Node
	// It is dialled when it is first needed, under replicas.mu.
	conn *grpc.ClientConn
	// These are durations since started.
	heardAt, restsUntil atomic.Int64
}

type replicas struct {
	zone uint32
	// The greatest epoch among the positions that the caller has been given.
	seen atomic.Uint64

	mu sync.Mutex
	// It is empty if the cluster knows no reads of bounded age.
	all map[place]*replica
}

var started = time.Now()

// zone draws one if none is given, so that clients spread over the replicas.
func (config Config) zone() (uint32, error) {
	if config.Zone == "" {
		config.Zone = os.Getenv("LOCKSTEP_ZONE")
	}
	if config.Zone == "" {
		return uint32(rand.New(rand.NewSource(time.Now().UnixNano())).Intn(zones)), nil
	}
	zone, err := strconv.ParseUint(strings.TrimSpace(config.Zone), 10, 32)
	if err != nil || zone >= zones {
		return 0, fmt.Errorf("lockstep: `%s` is no zone: give 0, 1 or 2", config.Zone)
	}
	return uint32(zone), nil
}

// follow keeps the connections to the replicas that are still where they were.
func (all *replicas) follow(cluster *pb.Cluster) {
	all.mu.Lock()
	defer all.mu.Unlock()
	former := all.all
	all.all = map[place]*replica{}
	for _, node := range cluster.GetNodes() {
		if _, isReplica := node.Group.(*pb.Node_Partition); isReplica && cluster.BoundedReads {
			at := place{node.GetPartition(), node.Zone}
			all.all[at] = &replica{node: node}
			if old := former[at]; old != nil && old.node.Address == node.Address {
				all.all[at] = old
				delete(former, at)
			}
		}
	}
	for _, gone := range former {
		if gone.conn != nil {
			gone.conn.Close()
		}
	}
}

// hangUp has each replica dialled again when it is next needed.
func (all *replicas) hangUp() {
	all.mu.Lock()
	defer all.mu.Unlock()
	for at, r := range all.all {
		if all.all[at] = (&replica{node: r.node}); r.conn != nil {
			r.conn.Close()
		}
	}
}

// see must be called before the caller can learn of the position.
func (all *replicas) see(at *pb.Position) {
	for seen := all.seen.Load(); at.GetEpoch() > seen && !all.seen.CompareAndSwap(seen, at.Epoch); {
		seen = all.seen.Load()
	}
}

func (all *replicas) takeBounds() bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	return len(all.all) > 0
}

// dialled gives nil for a replica that rests or cannot be reached.
func (all *replicas) dialled(at place, dial dialer) *replica {
	all.mu.Lock()
	defer all.mu.Unlock()
	r := all.all[at]
	if r == nil || int64(time.Since(started)) < r.restsUntil.Load() {
		return nil
	}
	if r.conn == nil {
		r.conn, _ = dial(r.node.Address)
	}
	if r.conn == nil || r.conn.GetState() == connectivity.TransientFailure {
		return nil
	}
	return r
}

// readAtReplicas completes the bounds of a read. It gives nil if a sequencer is to answer.
func readAtReplicas(ctx context.Context, rs *routes, request *pb.Request, answerBy time.Time) *pb.Answer {
	read, seen := request.GetRead(), rs.replicas.seen.Load()
	if !rs.replicas.takeBounds() {
		// A cluster of the last release gives a strict answer, which keeps every bound.
		read.MaxAgeMs = nil
		return nil
	}
	read.MinEpoch = &seen
	partition, isOnOne := rs.topology.Load().onlyPartition(read)
	for step := uint32(0); step < zones && isOnOne && time.Now().Before(answerBy); step++ {
		r := rs.replicas.dialled(place{partition, (rs.replicas.zone + step) % zones}, rs.way.Load().dial)
		if r == nil {
			continue
		} else if r.conn.GetState() != connectivity.Ready {
			r.conn.Connect()
			return nil
		}
		wait := clamp(time.Until(answerBy), 0, replicaTimeout)
		switch answer := askReplica(ctx, rs, r, copyFor(request, time.Now().Add(wait))); answer.GetReason().GetCode() {
		case "":
			return answer
		case "replica_behind", "not_serving", "disconnected", "timeout":
			r.restsUntil.Store(int64(time.Since(started) + rest))
		case "overloaded":
		default:
			// Its siblings would say the same.
			return nil
		}
	}
	return nil
}

// askReplica gives up once the replica is quiet.
func askReplica(ctx context.Context, rs *routes, r *replica, request *pb.Request) *pb.Answer {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replies := make(chan *pb.Answer, 1)
	go func() {
		ctx, checked := rs.marked(rs.named(ctx, r.node.Name))
		answer, err := pb.NewLockstepClient(r.conn).Execute(ctx, request)
		if err != nil {
			replies <- answerFor(err, nil)
			return
		}
		r.heardAt.Store(int64(time.Since(started)))
		rs.hearMark(answer.History, checked)
		rs.replicas.see(answer.Position)
		replies <- answer
	}()
	limit := rs.quietAfter()
	review := time.NewTimer(limit)
	defer review.Stop()
	for {
		select {
		case answer := <-replies:
			return answer
		case <-review.C:
			silence := time.Since(started) - time.Duration(r.heardAt.Load())
			if silence >= limit {
				return timedOut()
			}
			review.Reset(limit - silence)
		}
	}
}
