// What each status and each request id promises, whatever the request does.

package check

import (
	"net/http"

	. "lockstep/checker/history"
)

// saved holds every ack to its word: a later look-up finds the id, at or before the ack's position.
func saved(r *record, v *Verdict) {
	acks := 0
	for _, i := range r.identities {
		for _, user := range i.users {
			for _, attempt := range user.attempts {
				if attempt.Answer.Status != Saved || !placed(&attempt.Answer) {
					continue
				}
				acks++
				if user.outcome == nil {
					v.fail("%v was saved at %v and has no outcome", user, attempt.Answer.Position)
				} else if user.outcome != nil && attempt.Answer.Position.Before(user.position()) {
					v.fail("%v was saved at %v, and ran later", user, attempt.Answer.Position)
				}
			}
			for _, lookUp := range i.lookUps {
				if user.ackNs < lookUp.startNs && lookUp.outcome.Found == nil {
					v.fail("%v was acknowledged at %s, and is lost to %v", user, Seconds(user.ackNs), lookUp)
				}
			}
		}
	}
	v.cover("%d saved answers to ids", acks)
}

// refused looks for records. Effects on data are for the replay, Porcupine and the tally to find.
func refused(r *record, v *Verdict) {
	count := 0
	for _, i := range r.identities {
		all := true
		for _, user := range i.users {
			all = all && user.refused()
		}
		if !all || len(i.users) == 0 {
			continue
		}
		count++
		for _, lookUp := range i.lookUps {
			if lookUp.outcome.Found != nil {
				v.fail("%v was only ever refused, yet %v", i.users[0], lookUp)
			}
		}
	}
	v.cover("%d ids that were only ever refused", count)
}

func ids(r *record, v *Verdict) {
	repeats := 0
	for _, i := range r.identities {
		var outcomes []*Answer
		for _, user := range i.users {
			for _, attempt := range user.attempts {
				if attempt.Answer.Status.IsOutcome() && placed(&attempt.Answer) {
					outcomes = append(outcomes, &attempt.Answer)
				}
				if attempt.Answer.Code() == "id_reused" && user == i.owner() {
					v.fail("%v was told that its own id is another's", user)
				}
			}
		}
		if ran := withOutcome(i.users); len(ran) > 1 {
			v.fail("two requests have an outcome under one id: %v and %v", ran[0], ran[1])
		}
		for _, lookUp := range i.lookUps {
			if placed(lookUp.outcome.Found) {
				outcomes = append(outcomes, lookUp.outcome.Found)
			}
		}
		if len(outcomes) == 0 {
			continue
		}
		for _, outcome := range outcomes[1:] {
			repeats++
			if JSON(outcome) != JSON(outcomes[0]) {
				v.fail("id %s was answered both %s and %s", i.id, brief(outcomes[0]), brief(outcome))
			}
		}
		for _, lookUp := range i.lookUps {
			if (lookUp.outcome.Found != nil) != outcomes[0].Position.Before(lookUp.position()) {
				v.fail("id %s ran at %v, which contradicts %v", i.id, outcomes[0].Position, lookUp)
			}
		}
	}
	v.cover("%d ids, and %d further answers to them", len(r.identities), repeats)
}

// tally counts each request's effects in the final audit, trusting no record and no position.
func tally(r *record, v *Verdict) {
	counted := 0
	for _, w := range r.worlds {
		final := w.last(Final)
		if w.Style != Tally || final == nil {
			continue
		}
		rows := map[string]string{}
		for _, row := range final.outcome.Rows {
			rows[row.Key] = row.Value
		}
		ranUnder, ackedUnder := map[string]int{}, map[string]bool{}
		for _, t := range w.transactions {
			if t.Request.Kind != Update {
				continue
			}
			counted++
			first, second := t.Request.Mutations[0].Key, t.Request.Mutations[1].Key
			effects, acked := rows[first], t.ackNs < final.startNs
			switch {
			case effects != rows[second]:
				v.fail("%v took effect in part: %q and %q", t, effects, rows[second])
			case effects != "" && effects != "1":
				v.fail("%v took effect %s times", t, effects)
			case effects == "1" && t.refused():
				v.fail("%v was refused, and took effect", t)
			case effects == "" && acked:
				v.fail("%v was acknowledged, and took no effect", t)
			}
			delete(rows, first)
			delete(rows, second)
			if t.Purpose == Rival {
				ackedUnder[t.Request.ID] = ackedUnder[t.Request.ID] || acked
				if effects != "" {
					ranUnder[t.Request.ID]++
				}
			}
		}
		for id, acked := range ackedUnder {
			if ranUnder[id] > 1 || acked && ranUnder[id] == 0 {
				v.fail("%d of the requests that raced for id %s took effect", ranUnder[id], id)
			}
		}
		for key := range rows {
			v.fail("nobody wrote %s", key)
		}
	}
	v.cover("%d writes that were never retried, most without an id", counted)
}

// answers checks the form of every answer, and the grounds of every `version_ahead`.
func answers(r *record, v *Verdict) {
	for _, attempt := range r.attempts {
		if flaw := flawOf(attempt); flaw != "" {
			v.fail("%s: op %d %s => %d %s", flaw, attempt.Op, brief(attempt.Request), attempt.HTTPStatus, brief(attempt.Answer))
		}
		if attempt.Answer.Code() == "version_ahead" {
			if known := r.knownVersion(attempt.Request.Module, attempt.SentNs); attempt.Request.Version <= known+1 {
				v.fail("op %d %s was called ahead, though sent after version %d was acknowledged", attempt.Op, brief(attempt.Request), known)
			}
		}
	}
	v.cover("%d attempts", len(r.attempts))
}

// knownVersion is the newest that a listing, or a change's commit or conflict, had shown before a time.
func (r *record) knownVersion(module string, beforeNs int64) (known int64) {
	for _, t := range r.transactions {
		if t.Request.Module != module || t.outcome == nil || t.ackNs >= beforeNs || t.outcome.Code() == "version_unavailable" {
			continue
		}
		for _, version := range []int64{t.Request.Version, t.outcome.VersionOf(module)} {
			if version > known {
				known = version
			}
		}
	}
	return known
}

func flawOf(attempt *Attempt) string {
	answer, code := attempt.Answer, attempt.HTTPStatus
	expected := map[Status]int{
		Committed: http.StatusOK,
		Aborted:   http.StatusConflict,
		Saved:     http.StatusAccepted,
		Unknown:   http.StatusGatewayTimeout,
	}[answer.Status]
	switch {
	case answer.Status == Committed && attempt.Request.Kind == LookUp && answer.Found == nil:
		expected = http.StatusNotFound
	case answer.Code() == "version_ahead":
		if answer.Status != Refused || answer.Reason.Retryable || attempt.Request.Kind != Deploy {
			return "version_ahead is not a deploy's refusal for good"
		}
		expected = http.StatusUnprocessableEntity
	case answer.Status == Refused && answer.Code() == "id_reused":
		expected = http.StatusUnprocessableEntity
	case answer.Status == Refused && (answer.Reason == nil || !answer.Reason.Retryable):
		return "a valid request was refused for good"
	case answer.Status == Refused && code == http.StatusTooManyRequests:
		expected = code
	case answer.Status == Refused:
		expected = http.StatusServiceUnavailable
	}
	switch {
	case expected == 0:
		return "there is no such status"
	case code != 0 && code != expected:
		return "the HTTP code does not fit the status"
	case answer.Status.IsAck() && answer.Position == nil:
		return "an ack has no position"
	case answer.Found != nil && !(placed(answer.Found) && answer.Found.Status.IsOutcome()):
		return "a look-up found something that is not an outcome"
	case answer.Status != Committed && answer.Status != Saved && answer.Reason == nil:
		return "the reason is missing"
	case answer.Status == Aborted && answer.Reason.Retryable:
		return "an abort is retryable"
	case answer.Status == Saved && attempt.Request.Discovers():
		return "a call with reconnaissance was answered saved"
	}
	return ""
}
