// Damage to a node's folder, knowing nothing of what its files mean. The node must be dead, except
// for a copy, which is taken while it is paused and so is what a crash would have left.

package cluster

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"math/rand"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"lockstep/checker/load"
)

func (n *Node) Wipe() error {
	if _, err := os.Stat(n.path("")); err != nil {
		return err
	}
	return os.RemoveAll(n.path(""))
}

// Copy keeps the folder as it is now, for RollBack.
func (n *Node) Copy() error {
	if err := n.Pause(); err != nil {
		return err
	}
	defer n.Resume()
	if err := os.RemoveAll(n.path(".old")); err != nil {
		return err
	}
	if output, err := exec.Command("cp", "-a", n.path(""), n.path(".old")).CombinedOutput(); err != nil {
		return fmt.Errorf("cp: %w: %s", err, output)
	}
	return nil
}

// SetAside leaves the node no folder, and keeps the one that it had for RollBack.
func (n *Node) SetAside() error {
	if err := os.RemoveAll(n.path(".old")); err != nil {
		return err
	}
	return os.Rename(n.path(""), n.path(".old"))
}

func (n *Node) RollBack() error {
	if err := n.Wipe(); err != nil {
		return err
	}
	return os.Rename(n.path(".old"), n.path(""))
}

// Twin starts the node a second time, on a copy of its old folder, while the first still runs. The
// twin must give up, since its ports are taken.
func (n *Node) Twin() error {
	dir := n.path(".twin")
	if err := os.Mkdir(dir, 0o755); err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	if output, err := exec.Command("cp", "-a", n.path(".old"), filepath.Join(dir, n.Name)).CombinedOutput(); err != nil {
		return fmt.Errorf("cp: %w: %s", err, output)
	}
	limit, cancel := context.WithTimeout(context.Background(), load.Deadline)
	defer cancel()
	twin := exec.CommandContext(limit, n.cluster.program, "node", "--name", n.Name, "--dir", dir, "--cluster", n.path(".toml"))
	twin.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if output, err := twin.CombinedOutput(); twin.ProcessState.ExitCode() != 1 {
		return fmt.Errorf("a second %s did not exit with code 1 (%v): %s", n, err, output)
	}
	return nil
}

// Flip changes one bit in each of up to three files, and says where. It leaves the zeros at a
// file's end alone, since those are probably unused.
func (n *Node) Flip(random *rand.Rand) (places []string, err error) {
	n.flipped = true
	var files []string
	err = filepath.WalkDir(n.path(""), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			files = append(files, path)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	wanted := 1 + random.Intn(3)
	for _, i := range random.Perm(len(files)) {
		content, err := os.ReadFile(files[i])
		if err != nil {
			return nil, err
		}
		used := len(bytes.TrimRight(content, "\x00"))
		if used == 0 {
			continue
		}
		offset, bit := random.Intn(used), random.Intn(8)
		content[offset] ^= 1 << bit
		if err := os.WriteFile(files[i], content, 0o644); err != nil {
			return nil, err
		}
		places = append(places, fmt.Sprintf("%s (bit %d of byte %d of %d)", filepath.Base(files[i]), bit, offset, used))
		if len(places) == wanted {
			break
		}
	}
	if len(places) == 0 {
		return nil, fmt.Errorf("%s has no byte to flip", n)
	}
	return places, nil
}
