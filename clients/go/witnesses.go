// Keeping a client away from a copy of its cluster that answers at a sequencer's address.
//
// Such a copy can have the cluster's identity, but is on another branch of the history. So if the
// marks in the sequencers' statuses differ in their branch, each sequencer is shown the others', and
// says whether they outvote it.

package lockstep

import (
	"context"
	"sort"
	"strings"
	"time"

	"google.golang.org/grpc/metadata"

	"lockstep.invalid/lockstep.git/clients/go/internal/pb"
)

const (
	maxWitnesses = 8
	// How long a new client waits for the first statuses, if over a third of the sequencers are silent.
	witnessPatience = time.Second
)

// checkWitnesses takes the mark that a poll has given, if any. It fails unless the sequencer may be used.
func (rs *routes) checkWitnesses(ctx context.Context, r *route, mark string) error {
	rs.noteWitness(r, mark)
	if mark == "" {
		return nil
	}
	patience := time.AfterFunc(witnessPatience, rs.endFirstPolls)
	<-rs.firstPolls.Done()
	patience.Stop()
	others := rs.witnessesOf(r)
	for _, other := range others {
		if branchOf(other) != branchOf(mark) {
			ctx = metadata.AppendToOutgoingContext(ctx, "lockstep-witnesses", strings.Join(others, ","))
			_, err := r.stub.GetStatus(ctx, &pb.StatusRequest{TimeOnly: true})
			return err
		}
	}
	return nil
}

func (rs *routes) noteWitness(r *route, mark string) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	r.isTried = true
	if mark != "" {
		r.mark = mark
	}
	areAllTried, heard := true, 0
	for _, other := range rs.all {
		areAllTried = areAllTried && other.isTried
		if other.mark != "" {
			heard++
		}
	}
	if areAllTried || 3*heard >= 2*len(rs.all) {
		rs.endFirstPolls()
	}
}

func (rs *routes) witnessesOf(r *route) (marks []string) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	var names []string
	for name, other := range rs.all {
		if other != r && other.mark != "" {
			names = append(names, name)
		}
	}
	sort.Strings(names)
	for i := 0; i < len(names) && i < maxWitnesses; i++ {
		marks = append(marks, rs.all[names[i]].mark)
	}
	return marks
}
