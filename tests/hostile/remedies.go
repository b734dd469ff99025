// Times the administrator's remedies while every attack runs: a roll-back of the hostile module,
// and the revocation of each hostile token.
//
// A remedy is timed from the start of its command until a probe shows its effect at every sequencer.

package main

import (
	"context"
	"math"
	"strconv"
	"sync"
	"time"
)

// When each step is due in the last turn. After the roll-back the hostile release is deployed again,
// so that the revocations meet the full attack.
const (
	rollBackAt          = 3 * time.Second
	revokeApplicationAt = 9 * time.Second
	revokeReadOnlyAt    = 12 * time.Second
	remediesLength      = 16 * time.Second

	probeTimeout = 10 * time.Second
)

type remedy struct {
	Name        string   `json:"name"`
	BySequencer []millis `json:"by_sequencer_ms"`
	Error       string   `json:"error,omitempty"`
	revoked     string   // the token's name, for a revocation
	began       time.Time
}

func applyRemedies(c *cluster, tokens map[string]string, d dataset, onset time.Time) []remedy {
	// The probes connect before the onset, as a client that is to be cut off would have.
	sleep(c.ctx, time.Until(onset.Add(-time.Second)))
	release := call("release").reading(d.own(0, "probe"))
	connect := func(token string) (clients []*client) {
		for _, address := range c.Sequencers {
			probe := newClient(c.ctx, c.CA, address, token, http2)
			go probe.post("/v1/call", release)
			clients = append(clients, probe)
		}
		return clients
	}
	admins, applications, readers := connect(c.adminToken), connect(tokens[application]), connect(tokens[readOnly])
	_, noRollBackCommand := c.command("rollback", "--help")

	remedies := make([]remedy, 3)
	var steps sync.WaitGroup
	spawn(&steps, func() {
		sleep(c.ctx, time.Until(onset.Add(rollBackAt)))
		remedies[0] = timeRemedy("roll-back", admins, func() error {
			if noRollBackCommand != nil {
				return c.deployRelease(harmlessRelease)
			}
			_, err := c.command("rollback", "hostile")
			return err
		}, func(probe *client) bool {
			return probe.post("/v1/call", release).Result == strconv.Itoa(harmlessRelease)
		})
		if err := c.deployRelease(hostileRelease); err != nil && remedies[0].Error == "" {
			remedies[0].Error = "deploying again afterwards: " + err.Error()
		}
	})
	revoke := func(token string, at time.Duration, probes []*client, path string, body operation) remedy {
		sleep(c.ctx, time.Until(onset.Add(at)))
		r := timeRemedy("revocation of "+token, probes, func() error {
			_, err := c.command("token", "revoke", token)
			return err
		}, func(probe *client) bool { return probe.post(path, body).Reason.Code == "unauthenticated" })
		r.revoked = token
		return r
	}
	spawn(&steps, func() { remedies[1] = revoke(application, revokeApplicationAt, applications, "/v1/call", release) })
	remedies[2] = revoke(readOnly, revokeReadOnlyAt, readers, "/v1/read", operation{Keys: release.Reads})
	steps.Wait()
	return remedies
}

func timeRemedy(name string, probes []*client, apply func() error, inForce func(*client) bool) remedy {
	r := remedy{Name: name, BySequencer: make([]millis, len(probes)), began: time.Now()}
	var watchers sync.WaitGroup
	for i := range probes {
		i := i
		spawn(&watchers, func() { r.BySequencer[i] = timeUntil(r.began, *probes[i], inForce) })
	}
	if err := apply(); err != nil {
		r.Error = err.Error()
	}
	watchers.Wait()
	return r
}

// timeUntil probes open loop, since a probe that was sent too early may be held up with the attack.
func timeUntil(began time.Time, probe client, inForce func(*client) bool) millis {
	ctx, cancel := context.WithTimeout(probe.ctx, probeTimeout)
	defer cancel()
	probe.ctx = ctx
	seen := make(chan time.Duration, 1)
	for sleep(ctx, 25*time.Millisecond) {
		select {
		case wait := <-seen:
			return millis(wait.Seconds() * 1000)
		default:
		}
		go func() {
			if inForce(&probe) {
				select {
				case seen <- time.Since(began):
				default:
				}
			}
		}()
	}
	return millis(math.Inf(1))
}
