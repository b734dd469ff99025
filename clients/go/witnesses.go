// Keeping a client away from a copy of its cluster that answers at a sequencer's address.
//
// Such a copy can have the cluster's identity, but is on another branch of the history. So a client
// sends nothing until most of the epoch log's members have given marks of one branch. From then on,
// if the marks in the sequencers' statuses differ in their branch, each sequencer is shown the
// others', and says whether they outvote it.

package lockstep

import (
	"context"
	"sort"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"lockstep.invalid/lockstep.git/clients/go/internal/pb"
)

const maxWitnesses = 8

// witness is what a sequencer's last status with a mark said. Release 0.2.0 gives empty marks.
type witness struct {
	mark     string
	isMember bool
}

// checkWitnesses takes the status that a poll has given. It fails unless the sequencer may be used.
func (rs *routes) checkWitnesses(ctx context.Context, r *route, report *pb.NodeStatus) error {
	// Release 0.2.0 gives neither tickets nor marks.
	mark, isOld := report.Mark, report.Ticket == 0
	if mark != "" || isOld {
		rs.noteWitness(r, witness{mark, report.EpochVoter})
	}
	if isOld {
		return nil
	}
	if mark != "" {
		patience, cancel := context.WithTimeout(rs.agreed, statusInterval)
		<-patience.Done()
		cancel()
	}
	if rs.agreed.Err() == nil {
		return status.Error(codes.Unavailable, "most members of the epoch log have not been heard")
	}
	others := rs.witnessesOf(r)
	for _, other := range others {
		if mark != "" && branchOf(other) != branchOf(mark) {
			ctx = metadata.AppendToOutgoingContext(ctx, "lockstep-witnesses", strings.Join(others, ","))
			_, err := r.stub.GetStatus(ctx, &pb.StatusRequest{TimeOnly: true})
			return err
		}
	}
	return nil
}

func (rs *routes) noteWitness(r *route, heard witness) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	r.witness = heard
	// The epoch log has three members if there is one lane, and otherwise five.
	members, votes := 5, map[string]int{}
	if len(rs.all) == 3 {
		members = 3
	}
	for _, other := range rs.all {
		if other.isMember {
			votes[branchOf(other.mark)]++
		}
	}
	for branch, count := range votes {
		// A member of 0.2.0 agrees with every branch.
		if branch != "" {
			count += votes[""]
		}
		if 2*count > members {
			rs.agree()
		}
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
