// One node's process. A signal counts as applied only once its effect is seen, and an exit that
// was not asked for is an incident.

package cluster

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"

	"lockstep/checker/history"
	"lockstep/checker/load"
)

type Node struct {
	Name    string
	Zone    int
	cluster *Cluster
	index   int
	host    string
	process *process
	// Whether Flip has damaged it, and `lockstep verify` has not yet said so.
	flipped bool
}

type process struct {
	*os.Process
	killed atomic.Bool
	ended  chan struct{}
}

// Status is the part of /v1/status that the faults use.
type Status struct {
	Serving      bool              `json:"serving"`
	LaneLeader   bool              `json:"lane_leader"`
	EpochLeader  bool              `json:"epoch_leader"`
	LaneVoter    bool              `json:"lane_voter"`
	EpochVoter   bool              `json:"epoch_voter"`
	DurableEpoch uint64            `json:"durable_epoch"`
	Notes        []string          `json:"notes"`
	Counters     map[string]uint64 `json:"counters"`

	ContendedSets []struct{ Host int } `json:"contended_sets"` // busiest first
}

func (n *Node) String() string { return n.Name }

// Address is where clients reach the node. No fault of the network comes between them.
func (n *Node) Address() string { return fmt.Sprint(n.host, ":", firstPort) }

// peerAddressFor is the node's real peer port for itself, and a port of the proxy for any other.
// The port after the clients' is left free for a replacement.
func (n *Node) peerAddressFor(caller *Node) string {
	return fmt.Sprint(n.host, ":", firstPort+2+caller.index)
}

func (n *Node) path(suffix string) string { return filepath.Join(n.cluster.dir, n.Name+suffix) }

func (n *Node) Status() (status Status, err error) {
	err = load.Get(n.Address(), "/v1/status", &status)
	return status, err
}

func (n *Node) Alive() bool {
	if n.process == nil {
		return false
	}
	select {
	case <-n.process.ended:
		return false
	default:
		return true
	}
}

// Crashed tells whether the node's latest process ended without being killed.
func (n *Node) Crashed() bool { return n.process != nil && !n.Alive() && !n.process.killed.Load() }

// Start does nothing to a node that is alive.
func (n *Node) Start(flags ...string) error {
	return n.launch(append([]string{"node", "--name", n.Name}, flags...), false)
}

// Offer is Start for a node that is free to exit with code 1.
func (n *Node) Offer() error { return n.launch([]string{"node", "--name", n.Name}, true) }

// Replace runs `lockstep replace` for a dead node. Clients find it where it was. Its peers find it
// on a new port, past the proxy, so that no later cut would hold.
func (n *Node) Replace(flags ...string) error {
	return n.launch(append([]string{"replace", n.Name, "--host", n.host, "--port", fmt.Sprint(firstPort)}, flags...), false)
}

func (n *Node) launch(args []string, mayRefuse bool) error {
	if n.Alive() {
		return nil
	}
	log, err := os.OpenFile(n.path(".log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	fmt.Fprintf(log, "--- started at %s of the history\n", history.Seconds(n.cluster.recorder.NowNs()))
	command := exec.Command(n.cluster.program, append(args, "--dir", n.cluster.dir, "--cluster", n.path(".toml"))...)
	command.Stdout, command.Stderr = log, log
	command.Env = append(os.Environ(), "RUST_BACKTRACE=0") // The log's last lines then say why it died.
	if library := n.cluster.clockShifter; library != "" {
		command.Env = append(command.Env, "LD_PRELOAD="+library, "CLOCK_SHIFT="+n.path(".clock"))
	}
	// No node outlives the checker, however that ends.
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		return err
	}
	p := &process{Process: command.Process, ended: make(chan struct{})}
	n.process = p
	go func() {
		defer close(p.ended)
		_ = command.Wait() // The state says more than the error.
		state := command.ProcessState
		if mayRefuse && state.ExitCode() == 1 {
			p.killed.Store(true) // So it is dead, and has not crashed.
		} else if !p.killed.Load() || state.Sys().(syscall.WaitStatus).Signal() != syscall.SIGKILL {
			lines := n.logLines()
			if len(lines) > 4 {
				lines = lines[len(lines)-4:]
			}
			n.cluster.recorder.Incident("%s ended by itself (%v): %s", n, state, strings.Join(lines, "\n    "))
		}
	}()
	return nil
}

func (n *Node) logLines() []string {
	text, _ := os.ReadFile(n.path(".log")) // A node that never started has no log.
	return strings.Split(strings.TrimSpace(string(text)), "\n")
}

// signal ignores its error, which means that the process has ended. That is reported elsewhere.
func (n *Node) signal(signal syscall.Signal) {
	if n.Alive() {
		_ = n.process.Signal(signal)
	}
}

func (n *Node) Kill() { Kill(n) }

// Kill sends SIGKILL to all the nodes before it waits for any.
func Kill(nodes ...*Node) {
	for _, n := range nodes {
		if n.Alive() {
			n.process.killed.Store(true)
			n.signal(syscall.SIGKILL)
		}
	}
	for _, n := range nodes {
		if n.process != nil {
			<-n.process.ended
		}
	}
}

// Pause returns once every thread has stopped.
func (n *Node) Pause() error {
	n.signal(syscall.SIGSTOP)
	return load.Await(func() error {
		threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", n.process.Pid))
		if len(threads) == 0 && n.Alive() {
			return fmt.Errorf("/proc does not show %s", n)
		}
		for _, thread := range threads {
			if stat, err := os.ReadFile(thread); err == nil && !strings.Contains(string(stat), ") T ") {
				return fmt.Errorf("%s did not stop: %s", n, stat)
			}
		}
		return nil
	})
}

func (n *Node) Resume() { n.signal(syscall.SIGCONT) }
