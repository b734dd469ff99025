// Writes to chosen partitions, placed as clients/PROTOCOL.md says.

package load

import (
	"encoding/binary"
	"fmt"
	"math/bits"

	. "lockstep/checker/history"
)

// WriteThrough sends one write to the given partitions through the named sequencer.
// Slot S belongs to owners[S % length], and each of the partitions must have one.
func (l *Load) WriteThrough(name string, owners []int, partitions ...int) Answer {
	request := update()
	for _, partition := range partitions {
		key := fmt.Sprintf("{%s}/%s/%d", tagOn(partition, owners), l.name, l.unique())
		request.Mutations = append(request.Mutations, Mutation{Key: key, Add: Ptr[int64](1)})
	}
	op := l.newOperation("", "", request)
	op.request.TimeoutMs = lastTimeoutMs
	for index, sequencer := range l.sequencers {
		if sequencer.Name == name {
			return l.attempt(index, op)
		}
	}
	panic("there is no sequencer " + name)
}

func tagOn(partition int, owners []int) string {
	for number := 0; ; number++ {
		if tag := fmt.Sprintf("p%07d", number); owners[int(xxh3([]byte(tag))%16384)%len(owners)] == partition {
			return tag
		}
	}
}

// xxh3 is XXH3-64 for an input of 4 to 8 bytes.
func xxh3(input []byte) uint64 {
	const secret, prime = 0x1cad21f72c81017c ^ 0xdb979083e96dd4de, 0x9fb21c651e98df25
	first, last := binary.LittleEndian.Uint32(input), binary.LittleEndian.Uint32(input[len(input)-4:])
	hash := (uint64(first)<<32 + uint64(last)) ^ secret
	hash = (hash ^ bits.RotateLeft64(hash, 49) ^ bits.RotateLeft64(hash, 24)) * prime
	hash = (hash ^ (hash>>35 + uint64(len(input)))) * prime
	return hash ^ hash>>28
}
