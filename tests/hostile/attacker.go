// The attacker's process, and its ways of sending. attacks.go says what it sends.
//
// It is apart from checkout's generator and held to a few cores, so that it slows checkout only
// through the cluster. It reads a plan on stdin, and prints a tally for each turn when it is done.

package main

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"math/rand"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"time"
)

const (
	attackerCores   = 5
	attackerCommand = "attacker"
	maxBatchBytes   = 1 << 20 // a batch ends with the request that passes this

	application, readOnly = "hostile-application", "hostile-read-only" // the tokens' names
)

type plan struct {
	Access access
	Data   dataset
	Tokens map[string]string // secrets, by name
	Seed   int64
	Start  time.Time
	Turns  []turn
}

// A tally is what one turn achieved.
type tally struct {
	Outcomes map[string]int
	// For each token, when the last request that was ordered had been sent, since the plan's start.
	LastServed map[string]time.Duration
}

// runAttacker follows the plan in a new process.
func runAttacker(ctx context.Context, p plan) (tallies []tally, err error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	command := exec.CommandContext(ctx, self, attackerCommand)
	command.Stdin, command.Stderr = bytes.NewReader(toJSON(p)), os.Stderr
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("the attacker: %w", err)
	}
	return tallies, json.Unmarshal(output, &tallies)
}

func attackerMain() error {
	runtime.GOMAXPROCS(attackerCores)
	var p plan
	if err := json.NewDecoder(os.Stdin).Decode(&p); err != nil {
		return err
	}
	var tallies []tally
	for i, t := range p.Turns {
		ctx, cancel := context.WithDeadline(context.Background(), p.Start.Add(t.Stop))
		a := &attacker{plan: p, dataset: p.Data, ctx: ctx, onset: p.Start.Add(t.Begin),
			random: rand.New(rand.NewSource(p.Seed + int64(i))),
			tally:  tally{map[string]int{}, map[string]time.Duration{}}}
		for _, name := range t.Attacks {
			attacks[name](a)
		}
		sleep(ctx, time.Until(a.onset))
		progress("%3.0f s: %s", t.Begin.Seconds(), t.Name)
		a.workers.Wait()
		<-ctx.Done()
		cancel()
		tallies = append(tallies, a.tally)
	}
	return json.NewEncoder(os.Stdout).Encode(tallies)
}

// An attacker lasts for one turn. Its methods start workers, which all begin at the onset.
type attacker struct {
	plan
	dataset
	ctx     context.Context
	onset   time.Time
	random  *rand.Rand // for preparing an attack: each worker has its own
	workers sync.WaitGroup
	mutex   sync.Mutex
	tally   tally
}

func (a *attacker) count(outcome string) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.ctx.Err() == nil {
		a.tally.Outcomes[outcome]++
	}
}

// record counts an answer. The attacker's sequence numbers are its send times.
func (a *attacker) record(token string, result answer) {
	a.count(result.outcome())
	if sent := time.Duration(result.sequence); result.ran() || result.Status == "saved" {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		if sent > a.tally.LastServed[token] {
			a.tally.LastServed[token] = sent
		}
	}
}

func (a *attacker) now() uint64 { return uint64(time.Since(a.Start)) }

// connect gives a client for each sequencer.
func (a *attacker) connect(token string, version protocol) []*client {
	return a.connectTo(a.Access.Sequencers, token, version)
}

func (a *attacker) connectTo(addresses []string, token string, version protocol) (clients []*client) {
	for _, address := range addresses {
		clients = append(clients, newClient(a.ctx, a.Access.CA, address, a.Tokens[token], version))
	}
	return clients
}

// keep runs copies of a step on every client, again and again until the turn ends.
func (a *attacker) keep(clients []*client, copies int, step func(*client, *rand.Rand) error) {
	for i := 0; i < copies*len(clients); i++ {
		c, random := clients[i%len(clients)], rand.New(rand.NewSource(a.random.Int63()))
		spawn(&a.workers, func() {
			for sleep(a.ctx, time.Until(a.onset)) {
				if step(c, random) != nil {
					a.count("disconnected")
					sleep(a.ctx, 100*time.Millisecond)
				}
			}
		})
	}
}

// A source gives the next request to send.
type source func(*rand.Rand) request

// flood keeps a window of requests in flight on a pipeline to each sequencer. It never backs off.
func (a *attacker) flood(token string, window int, next source) {
	a.keep(a.connect(token, http2), 1, func(c *client, random *rand.Rand) error {
		inFlight := make(chan struct{}, window)
		return c.pipeline(func(ctx context.Context, w *bufio.Writer) {
			for {
				var batch []request
				for size := 0; size == 0 || (size < maxBatchBytes && len(inFlight) < window); {
					select {
					case <-ctx.Done():
						return
					case inFlight <- struct{}{}:
					}
					r := next(random)
					r.sequence = a.now()
					batch, size = append(batch, r), size+len(r.encoded)+len(r.id)
				}
				if writeBatch(w, batch) != nil {
					return
				}
			}
		}, func(result answer) {
			<-inFlight
			a.record(token, result)
		})
	})
}

// volleys sends a batch on pipelines to every sequencer at the same instants, answered or not.
func (a *attacker) volleys(token string, pipelines, size int, period time.Duration, next source, consume func(answer)) {
	a.keep(a.connect(token, http2), pipelines, func(c *client, random *rand.Rand) error {
		return c.pipeline(func(ctx context.Context, w *bufio.Writer) {
			for batch := make([]request, size); ; {
				for i := range batch {
					batch[i] = next(random)
					batch[i].sequence = a.now()
				}
				if writeBatch(w, batch) != nil {
					return
				}
				a.count("volley_sent")
				if !sleep(ctx, period-time.Since(a.onset)%period) {
					return
				}
			}
		}, consume)
	})
}

// floodHTTP keeps requests in flight to each client. A nil body makes them GETs.
func (a *attacker) floodHTTP(clients []*client, token string, window int, path string, body []byte) {
	method := "POST"
	if body == nil {
		method = "GET"
	}
	a.keep(clients, window, func(c *client, _ *rand.Rand) error {
		result := answer{sequence: a.now()}
		response, err := c.do(a.ctx, method, path, "application/json", bytes.NewReader(body))
		if err != nil {
			return err
		}
		defer response.Body.Close()
		switch {
		case response.StatusCode != http.StatusOK:
			result.Status = fmt.Sprint("http_", response.StatusCode)
			json.NewDecoder(response.Body).Decode(&result)
		case body == nil:
			result.Status = "fetched"
		default:
			result.Status = "committed"
		}
		a.record(token, result)
		_, err = io.Copy(io.Discard, response.Body)
		return err
	})
}

// openRaw sends bytes on a new HTTP/1 connection, after a request's first line and its token.
func openRaw(c *client, firstLine string, rest ...[]byte) (*tls.Conn, error) {
	plain, err := c.dial()
	if err != nil {
		return nil, err
	}
	// Checking the node's certificate would make a handshake cost the attacker more than the node.
	conn := tls.Client(plain, &tls.Config{InsecureSkipVerify: true})
	_, err = fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\n", firstLine, c.address, c.token)
	for i := 0; i < len(rest) && err == nil; i++ {
		_, err = conn.Write(rest[i])
	}
	if err != nil {
		plain.Close()
	}
	return conn, err
}
