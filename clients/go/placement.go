// Where a request will probably run. clients/PROTOCOL.md defines the rule, under Routing.

package lockstep

import (
	"bytes"

	"github.com/zeebo/xxh3"

	"lockstep.invalid/lockstep.git/clients/go/internal/pb"
)

const (
	slots = 16384
	// anyLane is the home lane of a request that has neither a key nor an id.
	anyLane = -1
)

type topology struct {
	partitions, lanes, version uint32
	// The slot map, which is empty until the cluster has been resized.
	owners []uint32
}

// homeLane gives the lane that feeds the partition on which the request will probably run.
func (t topology) homeLane(request *pb.Request) int {
	partition, known := t.home(request)
	if !known || t.lanes == 0 {
		return anyLane
	}
	return int(partition % t.lanes)
}

// Every partition may be down, and those that are up may own no slots.
const (
	maxAvoided = 8
	maxDraws   = 100
)

// avoid says whether another id may succeed, because chance put this one on the refusing partition.
func (t topology) avoid(request *pb.Request, answer *pb.Answer, avoided map[uint32]bool) bool {
	if answer.Status != pb.Status_STATUS_REFUSED || answer.Reason == nil || answer.Reason.Partition == nil {
		return false
	}
	home, _ := t.home(request)
	if !request.IdIsRandom || len(firstKey(request)) > 0 || home != *answer.Reason.Partition || avoided[home] {
		return false
	}
	avoided[home] = true
	return len(avoided) < maxAvoided && len(avoided) < int(t.partitions)
}

func (t topology) drawID(request *pb.Request, dateMs uint64, avoided map[uint32]bool) {
	request.Id = freshID(firstKey(request), dateMs)
	for draws := 1; len(avoided) > 0 && draws < maxDraws; draws++ {
		if home, _ := t.home(request); !avoided[home] {
			return
		}
		request.Id = freshID(nil, dateMs)
	}
}

func (t topology) home(request *pb.Request) (partition uint32, known bool) {
	key := request.Id
	if explicitTag(key) == nil {
		if first := firstKey(request); len(first) > 0 {
			key = first
		}
	}
	if len(key) == 0 || t.partitions == 0 {
		return 0, false
	}
	return t.partitionOf(key), true
}

func (t topology) partitionOf(key []byte) uint32 {
	slot := uint32(xxh3.Hash(tagOf(key)) % slots)
	if len(t.owners) > 0 {
		return t.owners[int(slot)%len(t.owners)]
	}
	return slot % t.partitions
}

// onlyPartition gives the partition that has all the keys of a read, if one does.
func (t topology) onlyPartition(read *pb.Read) (partition uint32, isOnOne bool) {
	keys := append(append([][]byte{}, read.Keys...), read.Prefixes...)
	for _, page := range read.Ranges {
		keys = append(keys, page.Prefix)
	}
	for i, key := range keys {
		if other := t.partitionOf(key); i == 0 {
			partition = other
		} else if other != partition {
			return 0, false
		}
	}
	return partition, len(keys) > 0
}

func firstKey(request *pb.Request) []byte {
	read, update, call := request.GetRead(), request.GetUpdate(), request.GetCall()
	if checks := update.GetChecks(); len(checks) > 0 {
		return checks[0].GetKey()
	}
	if mutations := update.GetMutations(); len(mutations) > 0 {
		return mutations[0].GetKey()
	}
	for _, list := range [...][][]byte{
		read.GetKeys(), read.GetPrefixes(),
		call.GetWrites(), call.GetWritePrefixes(), call.GetReads(), call.GetReadPrefixes(),
	} {
		if len(list) > 0 {
			return list[0]
		}
	}
	for _, ranges := range [...][]*pb.Range{read.GetRanges(), call.GetRanges()} {
		if len(ranges) > 0 {
			return ranges[0].GetPrefix()
		}
	}
	if deposits := call.GetDeposits(); len(deposits) > 0 {
		return deposits[0]
	}
	return nil
}

func tagOf(key []byte) []byte {
	if tag := explicitTag(key); tag != nil {
		return tag
	}
	return key
}

// explicitTag gives what stands between the first { and the next }, or nil if nothing does.
func explicitTag(key []byte) []byte {
	_, rest, _ := bytes.Cut(key, []byte("{"))
	if tag, _, closed := bytes.Cut(rest, []byte("}")); closed && len(tag) > 0 {
		return tag
	}
	return nil
}
