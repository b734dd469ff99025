// The promises about nodes rather than requests, and whether the run was worth judging at all.

package check

import (
	"fmt"
	"strings"
	"time"

	. "lockstep/checker/history"
)

// newestEpoch is the highest epoch that a client had been told of by some time.
func (r *record) newestEpoch(byNs int64) (epoch uint64) {
	for _, t := range r.transactions {
		if t.outcome != nil && t.ackNs <= byNs && t.position().Epoch > epoch {
			epoch = t.position().Epoch
		}
	}
	return epoch
}

func (r *record) end() *End {
	for _, event := range r.events {
		if event.End != nil {
			return event.End
		}
	}
	return nil
}

// hashes compares whatever was seen under load, and demands all three replicas at the end.
func hashes(r *record, v *Verdict) {
	type point struct {
		partition int
		epoch     uint64
	}
	first, witnesses := map[point]*Hash{}, map[point]map[string]bool{}
	compared, complete, lastEpoch := 0, map[int]bool{}, r.newestEpoch(never)
	for _, event := range r.events {
		hash := event.Hash
		if hash == nil {
			continue
		}
		at := point{hash.Partition, hash.Epoch}
		if first[at] == nil {
			first[at], witnesses[at] = hash, map[string]bool{}
		} else {
			compared++
		}
		if hash.Hash == "" || hash.Hash != first[at].Hash {
			v.fail("at epoch %d, %s has %q and %s has %q", at.epoch, first[at].Node, first[at].Hash, hash.Node, hash.Hash)
		}
		witnesses[at][hash.Node] = true
		complete[at.partition] = complete[at.partition] || len(witnesses[at]) == 3 && at.epoch >= lastEpoch
	}
	v.cover("%d comparisons", compared)
	if r.end() == nil {
		v.fail("could not compare: the history has no end")
		return
	}
	for partition := 0; partition < r.end().Partitions; partition++ {
		if !complete[partition] {
			v.fail("could not compare all replicas of partition %d at epoch %d or later", partition, lastEpoch)
		}
	}
}

// caughtUp: a replica that lost data may not offer, as its newest, an epoch from before it died.
func caughtUp(r *record, v *Verdict) {
	least, returns := map[string]uint64{}, 0
	since := map[string]int64{}
	for _, event := range r.events {
		if fault := event.Fault; fault != nil && strings.HasPrefix(fault.Destroyed, "rep") {
			least[fault.Destroyed], since[fault.Destroyed] = r.newestEpoch(fault.AtNs), fault.AtNs
			returns++
		} else if hash := event.Hash; hash != nil && hash.Newest && hash.SentNs > since[hash.Node] {
			if hash.Epoch < least[hash.Node] {
				v.fail("%s lost data after epoch %d, and at %s answered from epoch %d", hash.Node, least[hash.Node], Seconds(hash.SentNs), hash.Epoch)
			}
			// Having caught up once, it may lag again as any replica may.
			delete(least, hash.Node)
		}
	}
	v.cover("%d replicas that came back with less than they had", returns)
}

// majority: what is first sent during an outage is not acknowledged before its end.
func majority(r *record, v *Verdict) {
	outages, tried := 0, 0
	for _, event := range r.events {
		outage := event.Outage
		if outage == nil {
			continue
		}
		before := tried
		for _, t := range r.transactions {
			for _, attempt := range t.attempts {
				if t.SentNs < outage.FromNs || attempt.SentNs > outage.ToNs || outage.Node != "" && attempt.Node != outage.Node {
					continue
				}
				tried++
				if attempt.Answer.Status.IsAck() && attempt.AnsweredNs < outage.ToNs {
					v.fail("%s answered %s without a majority: %v", attempt.Node, attempt.Answer.Status, t)
				}
			}
		}
		if outages++; tried == before {
			v.fail("nothing was sent during the outage at %s", Seconds(outage.FromNs))
		}
	}
	v.cover("%d attempts in %d recorded outages", tried, outages)
}

// minServedPercent would be 100 on idle machines, since the others have already taken over when the
// requests are sent. A busy machine can stall a healthy leader into one more election, which costs
// each sequencer the request that it has open and at most the next: two of OwedRequests.
const minServedPercent = 90

// service: while only a minority is faulty, every healthy sequencer answers nearly all of the
// requests that it is owed with an outcome, within each request's own timeout.
func service(r *record, v *Verdict) {
	faults, allSent, allServed := 0, 0, 0
	for _, event := range r.events {
		minority := event.Minority
		if minority == nil {
			continue
		}
		faults++
		for _, node := range minority.Healthy {
			sent, served := 0, 0
			var missed *Attempt
			for _, attempt := range r.attempts {
				if attempt.Purpose != Owed || attempt.Node != node || attempt.SentNs < minority.FromNs || attempt.SentNs > minority.ToNs {
					continue
				}
				sent++
				timeout := time.Duration(attempt.Request.TimeoutMs) * time.Millisecond
				if attempt.Answer.Status == Committed && time.Duration(attempt.AnsweredNs-attempt.SentNs) <= timeout {
					served++
				} else {
					missed = attempt
				}
			}
			allSent, allServed = allSent+sent, allServed+served
			if sent < OwedRequests {
				v.fail("%s was sent only %d requests during the fault at %s", node, sent, Seconds(minority.FromNs))
			} else if 100*served < minServedPercent*sent {
				v.fail("with only %v faulty at %s, %s gave %d of %d requests an outcome in time. One got %s",
					minority.Faulty, Seconds(minority.FromNs), node, served, sent, brief(missed.Answer))
			}
		}
	}
	v.cover("%d of %d requests served during %d faults of a minority", allServed, allSent, faults)
}

func incidents(r *record, v *Verdict) {
	for _, event := range r.events {
		if event.Incident != nil {
			v.fail("at %s: %s", Seconds(event.Incident.AtNs), event.Incident.What)
		}
	}
	v.cover("crashes, panics, lack of service, and faults that missed")
}

const minCommits = 1000

// Each of these must have happened, or some check had nothing to look at.
var expected = strings.Fields(`read update deploy roll_back disable enable list_modules look_up stamp open withdraw
	trade transfer claim list cancel buy swap view inventory saved aborted id_reused version_ahead grpc http`)

func enough(r *record, v *Verdict) {
	seen, statuses := map[string]bool{}, map[Status]int{}
	for _, attempt := range r.attempts {
		statuses[attempt.Answer.Status]++
		seen[string(attempt.Answer.Status)], seen[attempt.Answer.Code()] = true, true
		if attempt.Answer.Status == Committed {
			seen["grpc"], seen["http"] = seen["grpc"] || attempt.GRPC, seen["http"] || !attempt.GRPC
		}
	}
	commits := 0
	for _, t := range withOutcome(r.transactions) {
		if t.outcome.Status == Committed {
			_, procedure, _ := strings.Cut(t.Request.Procedure, ".")
			seen[string(t.Request.Kind)], seen[procedure] = true, true
			if t.Request.Kind == Update || len(t.Request.Writes) > 0 {
				commits++
			}
		}
	}
	v.cover("%d writes committed; attempts: %s", commits, strings.TrimPrefix(fmt.Sprint(statuses), "map"))
	if commits < minCommits {
		v.fail("fewer than %d writes committed", minCommits)
	}
	for _, what := range expected {
		if !seen[what] {
			v.fail("there was no successful %s", what)
		}
	}
	for _, w := range r.worlds {
		if w.last(Final) == nil {
			v.fail("world %s has no final audit", w.Name)
		}
	}
	for _, i := range r.identities {
		closed := len(withOutcome(i.users)) > 0
		for _, lookUp := range i.lookUps {
			closed = closed || lookUp.Purpose == Final
		}
		if !closed {
			v.fail("the fate of id %s is not known", i.id)
		}
	}
}
