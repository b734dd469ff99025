// Starts and stops a secure cluster, acts as its administrator, and watches its nodes' memory.

package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// timeout bounds each step outside the measured run.
const maxWait = 60 * time.Second

// access is what a client needs to reach the cluster.
type access struct {
	CA                   []byte
	Sequencers, Replicas []string
}

type node struct {
	Name   string  `json:"name"`
	Pid    int     `json:"pid"`
	PeakMB float64 `json:"peak_mb"`
	Fate   string  `json:"fate,omitempty"` // empty while it runs
}

type cluster struct {
	access
	ctx                    context.Context
	program, dir, endpoint string
	adminToken             string
	up                     *exec.Cmd
	nodes                  []node
}

// startCluster returns a cluster to stop, even if it also returns an error.
func startCluster(ctx context.Context, o options) (c *cluster, err error) {
	c = &cluster{ctx: ctx, program: o.lockstep, endpoint: fmt.Sprint("127.0.0.1:", o.port)}
	if c.dir, err = os.MkdirTemp("", "lockstep-hostile-"); err != nil {
		return c, err
	}
	args := []string{"up", "--secure", "--dir", c.path("cluster"), "--port", fmt.Sprint(o.port),
		"--partitions", fmt.Sprint(o.partitions), "--lanes", fmt.Sprint(o.lanes)}
	if o.delayMs > 0 {
		args = append(args, "--delay-ms", fmt.Sprint(o.delayMs))
	}
	if help, _ := c.command("up", "--help"); strings.Contains(help, "--memory-mb") {
		args = append(args, "--memory-mb", fmt.Sprint(o.memoryMB))
	} else {
		progress("this program has no --memory-mb, so its nodes do not know their budget")
	}
	if err := c.launch(args); err != nil {
		return c, err
	}
	if c.CA, err = os.ReadFile(c.path("cluster/certs/ca.pem")); err != nil {
		return c, err
	}
	token, err := os.ReadFile(c.path("cluster/certs/root.token"))
	if err != nil {
		return c, err
	}
	c.adminToken = string(bytes.TrimSpace(token))
	return c, c.findNodes()
}

func (c *cluster) path(name string) string { return filepath.Join(c.dir, name) }

func (c *cluster) launch(args []string) error {
	up := exec.Command(c.program, args...)
	up.Stderr, up.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Setpgid: true}
	output, err := up.StdoutPipe()
	if err != nil {
		return err
	}
	if err := up.Start(); err != nil {
		return err
	}
	c.up = up
	defer time.AfterFunc(maxWait, func() { output.Close() }).Stop()
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if strings.HasPrefix(lines.Text(), "ready") {
			go io.Copy(io.Discard, output)
			return nil
		}
	}
	return fmt.Errorf("`lockstep up` did not become ready")
}

func (c *cluster) findNodes() error {
	text, err := c.command("status", "--json")
	if err != nil {
		return err
	}
	var status struct{ Nodes []node }
	if err := json.Unmarshal([]byte(text), &status); err != nil {
		return err
	}
	c.nodes = status.Nodes

	response, err := newClient(c.ctx, c.CA, c.endpoint, c.adminToken, http2).do(c.ctx, "GET", "/v1/cluster", "application/json", nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	var described struct {
		Nodes []struct{ Role, Address string }
	}
	if err := json.NewDecoder(response.Body).Decode(&described); err != nil {
		return err
	}
	for _, n := range described.Nodes {
		if n.Role == "sequencer" {
			c.Sequencers = append(c.Sequencers, n.Address)
		} else {
			c.Replicas = append(c.Replicas, n.Address)
		}
	}
	if len(c.nodes) != len(described.Nodes) || len(c.Sequencers) == 0 {
		return fmt.Errorf("status lists %d nodes, and /v1/cluster lists %d", len(c.nodes), len(described.Nodes))
	}
	return nil
}

func (c *cluster) stop() {
	if c.up != nil {
		c.up.Process.Signal(syscall.SIGTERM)
		force := time.AfterFunc(20*time.Second, func() { syscall.Kill(-c.up.Process.Pid, syscall.SIGKILL) })
		c.up.Wait()
		force.Stop()
	}
	os.RemoveAll(c.dir)
}

// command runs the program as the administrator, and returns what it printed.
func (c *cluster) command(args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(c.ctx, maxWait)
	defer cancel()
	var stderr strings.Builder
	command := exec.CommandContext(ctx, c.program, args...)
	command.Stderr = &stderr
	command.Env = append(os.Environ(), "LOCKSTEP_ENDPOINT="+c.endpoint,
		"LOCKSTEP_CA="+c.path("cluster/certs/ca.pem"), "LOCKSTEP_TOKEN="+c.adminToken)
	output, err := command.Output()
	if err != nil {
		// `verify` says on its standard output which replicas differ, or gave no hash.
		err = fmt.Errorf("lockstep %s: %w: %s", args[0], err, strings.TrimSpace(string(output)+stderr.String()))
	}
	return strings.TrimSpace(string(output)), err
}

func (c *cluster) deployRelease(release int) error { return c.deploy("hostile", assemble(release)) }

func (c *cluster) deploy(name string, module []byte) error {
	if err := os.WriteFile(c.path("module.wasm"), module, 0o600); err != nil {
		return err
	}
	_, err := c.command("deploy", name, c.path("module.wasm"))
	return err
}

// insist sends a request that is safe to repeat, as the administrator, until it commits.
func (c *cluster) insist(path string, body any) (a answer, err error) {
	ctx, cancel := context.WithTimeout(c.ctx, maxWait)
	defer cancel()
	for attempt := 0; ; attempt++ {
		admin := newClient(ctx, c.CA, c.Sequencers[attempt%len(c.Sequencers)], c.adminToken, http2)
		if a = admin.post(path, body); a.Status == "committed" {
			return a, nil
		}
		if !sleep(ctx, 200*time.Millisecond) {
			return a, fmt.Errorf("%s: %s: %s", path, a.outcome(), a.Reason.Message)
		}
	}
}

// watchMemory updates c.nodes until the context ends. The kernel keeps each peak, so none falls
// between two samples. A node that passes twice its budget is killed, to protect the machine.
func (c *cluster) watchMemory(ctx context.Context, budgetMB int) {
	for watching := true; watching; {
		watching = sleep(ctx, 20*time.Millisecond)
		for i := range c.nodes {
			n := &c.nodes[i]
			if n.Fate != "" {
				continue
			}
			if peakMB, running := peakMemoryMB(n.Pid); !running {
				n.Fate = "exited"
			} else if n.PeakMB = peakMB; peakMB > 2*float64(budgetMB) {
				syscall.Kill(n.Pid, syscall.SIGKILL)
				n.Fate = "was killed at twice its budget"
			}
			if n.Fate != "" {
				progress("%s %s", n.Name, n.Fate)
			}
		}
	}
}

func peakMemoryMB(pid int) (peakMB float64, running bool) {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	_, rest, running := strings.Cut(string(status), "VmHWM:")
	if !running {
		return 0, false
	}
	peakKB, _ := strconv.Atoi(strings.Fields(rest)[0])
	return float64(peakKB) / 1024, true
}

// sleep returns false if the context ends first.
func sleep(ctx context.Context, duration time.Duration) bool {
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-ctx.Done():
	case <-timer.C:
	}
	return ctx.Err() == nil
}
