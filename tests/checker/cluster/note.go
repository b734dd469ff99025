// The note that a sequencer keeps in its machine's memory, where docs/guarantees.md says it is. It
// outlives the process, and a reboot takes it away. Replicas keep none.

package cluster

import (
	"errors"
	"io/fs"
	"os"
)

func (n *Node) notePath() string { return "/dev/shm/lockstep-" + n.cluster.id + "-" + n.Name }

func (n *Node) Note() ([]byte, error) { return os.ReadFile(n.notePath()) }

func (n *Node) SetNote(note []byte) error { return os.WriteFile(n.notePath(), note, 0o600) }

// GiveNote changes the owner of the note, if there is one. It needs root.
func (n *Node) GiveNote(uid int) error {
	if err := os.Chown(n.notePath(), uid, -1); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// LoseNote makes a dead node's next start the first since a reboot.
func (n *Node) LoseNote() error {
	if err := os.Remove(n.notePath()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// RemoveNotes moves this cluster's notes, and no other's, out of memory to beside its logs.
func (c *Cluster) RemoveNotes() {
	for _, node := range c.Nodes {
		if note, err := node.Note(); err == nil {
			_ = os.WriteFile(node.path(".note"), note, 0o644) // It is only evidence.
		}
		if err := node.LoseNote(); err != nil {
			c.recorder.Incident("%v", err)
		}
	}
}
