// Dating copies, so that none runs after its id has been forgotten.
//
// A copy can run only within 20 s of its date, and a record lasts for request_ttl_s and those 20 s.
// So each copy gets the log's present time, but never a date over request_ttl_s after the first
// attempt. If a call ends without an outcome, that first date is kept for the next call under its id.

package lockstep

import (
	"sync"

	"lockstep/internal/pb"
)

const rememberedIDs = 100_000

type dates struct {
	requestTTLMs uint64

	mu        sync.Mutex
	logTimeMs uint64
	// The dates of the first attempts that have no outcome yet, by id. When newer is full, older is dropped.
	newer, older map[string]uint64
}

func newDates(cluster *pb.Cluster) *dates {
	return &dates{
		requestTTLMs: 1000 * uint64(cluster.RequestTtlS),
		logTimeMs:    cluster.LogTimeMs,
		newer:        map[string]uint64{},
	}
}

// hearStatus believes a sequencer that serves even if its time is earlier, since the cluster may have
// been rebuilt.
func (d *dates) hearStatus(status *pb.NodeStatus) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if status.GetServing() && status.LogTimeMs > 0 {
		d.logTimeMs = status.LogTimeMs
	}
}

func (d *dates) hearAnswer(answer *pb.Answer) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if answer.GetLogTimeMs() > d.logTimeMs {
		d.logTimeMs = answer.LogTimeMs
	}
}

func (d *dates) now() uint64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.logTimeMs
}

func (d *dates) first(id string) (firstSentMs uint64, found bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if firstSentMs, found = d.newer[id]; !found {
		firstSentMs, found = d.older[id]
	}
	return firstSentMs, found
}

func (d *dates) remember(id string, firstSentMs uint64) {
	if earlier, found := d.first(id); found && earlier < firstSentMs {
		firstSentMs = earlier
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.newer) >= rememberedIDs {
		d.newer, d.older = map[string]uint64{}, d.newer
	}
	d.newer[id] = firstSentMs
}

func (d *dates) forget(id string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.newer, id)
	delete(d.older, id)
}

// callDates dates the copies of one call.
type callDates struct {
	*dates
	// id is empty if the request leaves no record.
	id string
	// beganMs is the time that was heard after the call began. No copy is dated by an earlier one.
	beganMs uint64
	// firstSentMs is the date of the first copy under the id that may have run.
	firstSentMs uint64
	// isRepeat is set if that copy is an earlier call's, and isPastTTL once its record may be gone.
	isRepeat, isPastTTL bool
}

func (d *dates) forCall(request *pb.Request) *callDates {
	call := &callDates{dates: d}
	if request.GetLookUp() == nil {
		call.id = string(request.Id)
	}
	if request.SentAfterMs != nil {
		call.firstSentMs, call.isRepeat = *request.SentAfterMs, true
	} else {
		call.firstSentMs, call.isRepeat = d.first(call.id)
	}
	return call
}

// next gives the date of the next copy.
func (c *callDates) next(mayHaveRun bool) uint64 {
	logTimeMs := c.now()
	if logTimeMs < c.beganMs {
		logTimeMs = c.beganMs
	}
	if !mayHaveRun && !c.isRepeat {
		c.firstSentMs = logTimeMs
	}
	if lastDate := c.firstSentMs + c.requestTTLMs; logTimeMs > lastDate {
		c.isPastTTL = c.isRepeat
		return lastDate
	}
	return logTimeMs
}

// end takes note of the call's answer.
func (c *callDates) end(answer *pb.Answer, savedOnly bool) {
	switch {
	case c.id == "" || answer.Status == pb.Status_STATUS_REFUSED:
	case isOutcome(answer) || savedOnly && answer.Status == pb.Status_STATUS_SAVED:
		c.forget(c.id)
	default:
		c.remember(c.id, c.firstSentMs)
	}
}
