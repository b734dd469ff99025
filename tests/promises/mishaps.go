package main

// Mishaps with folders in which no disk is lost, so that every promise must hold.

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math/rand"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// startOddly starts nodes that may rightly refuse to run, and gives the function that kills them again.
func (c *Cluster) startOddly(nodes []*Node) (stop func()) {
	for _, n := range nodes {
		n.mayEnd.Store(true)
		c.start(n)
	}
	return func() {
		c.kill(nodes...)
		for _, n := range nodes {
			n.mayEnd.Store(false)
		}
	}
}

// unmount hides a node's folder, untouched, and gives the function that puts it back.
func (c *Cluster) unmount(n *Node) (mount func()) {
	must(0, os.Rename(c.folder(n), c.folder(n)+".volume"))
	return func() {
		os.RemoveAll(c.folder(n))
		must(0, os.Rename(c.folder(n)+".volume", c.folder(n)))
	}
}

// unmounted runs whole groups on empty folders for one start, and then gives them their disks back.
func (l *Load) unmounted() {
	kind := pick("sequencers", "sequencers", "lane", "lane", "two-of-lane", "partition")
	nodes := l.target(kind)
	heal := l.harm(pick("kill", "reboot"), kind+"-to-unmount", nodes)
	var mounts []func()
	reboots := chance(.5)
	for _, n := range nodes {
		if mounts = append(mounts, l.unmount(n)); reboots {
			l.forget(n.name)
		}
	}
	record.count("fault: unmounted "+kind, 1)
	stop := l.startOddly(nodes)
	if time.Sleep(millis(1000)); chance(.3) {
		say("an operator tries `init`: %v", l.found(nodes[0], 3*time.Second))
	}
	time.Sleep(millis(pick(500, 3000, 6000)))
	stop()
	for _, mount := range mounts {
		mount()
	}
	heal()
}

// withoutWitness has a sequencer acknowledge writes that a second misses. It then comes back with less, while the third is paused.
func (l *Load) withoutWitness(member func(int) []*Node, how string, damage func()) {
	rejoin := l.harm(pick("cut", "kill"), "sequencer", member(1))
	time.Sleep(millis(1500))
	wake := l.harm("pause", "sequencer", member(2))
	restart := l.harm(how, "sequencer", member(0))
	damage()
	restart()
	rejoin()
	time.Sleep(millis(4000))
	wake()
}

func (l *Load) anyLane() func(int) []*Node {
	zone, lane := rand.Intn(3), rand.Intn(l.lanes)
	return func(n int) []*Node { return []*Node{l.sequencers[3*lane+(zone+n)%3]} }
}

// moved runs a sequencer on an empty folder, and then on its first again: on its first machine, with its old note, or after a reboot.
func (l *Load) moved() bool {
	member := l.anyLane()
	n, notes := member(0)[0], map[string][]byte{}
	heal := l.harm("kill", "to-move", member(0))
	mount := l.unmount(n)
	for _, note := range l.notes(n.name) {
		notes[note] = must(os.ReadFile(note))
	}
	l.forget(n.name)
	if heal(); !l.recover() {
		return false
	}
	record.count("fault: moved and back", 1)
	l.withoutWitness(member, pick("kill", "kill", "reboot"), func() {
		mount()
		l.forget(n.name)
		for note, content := range notes {
			must(0, os.WriteFile(note, content, 0o600))
		}
	})
	return true
}

// copied runs a sequencer on a faithful copy of its folder, for which an operator vouches while all its peers are up.
// The original then comes back after a reboot, unvouched.
func (l *Load) copied() bool {
	member := l.anyLane()
	n := member(0)[0]
	heal := l.harm("reboot", "to-copy", member(0))
	mount := l.unmount(n)
	must(0, os.CopyFS(l.folder(n), os.DirFS(l.folder(n)+".volume")))
	n.vouched = true
	if heal(); !l.recover() {
		return false
	}
	record.count("fault: a vouched copy, and its original", 1)
	l.withoutWitness(member, "reboot", mount)
	return true
}

// blanked cuts a sequencer's power, and zeroes the block in which its log ends.
func (l *Load) blanked() {
	const block, header = 4096, 28
	member := l.anyLane()
	l.withoutWitness(member, "reboot", func() {
		segments := must(filepath.Glob(l.folder(member(0)[0]) + "/data/[0-9]*"))
		modified := func(path string) time.Time { return must(os.Stat(path)).ModTime() }
		slices.SortFunc(segments, func(a, b string) int { return modified(b).Compare(modified(a)) })
		for _, path := range segments {
			content, end := must(os.ReadFile(path)), 0
			for end+header <= len(content) {
				length := binary.LittleEndian.Uint64(content[end+16:])
				if length == 0 || length > uint64(len(content)-end-header) ||
					crc32.ChecksumIEEE(content[end+header:][:length]) != binary.LittleEndian.Uint32(content[end+24:]) {
					break
				}
				end += header + int(length)
			}
			if end > 0 {
				from := (end - 1) / block * block
				clear(content[from:min(len(content), from+block)])
				must(0, os.WriteFile(path, content, 0o644))
				record.count("fault: blank block", 1)
				return
			}
		}
		record.incident("check no log was found to damage in %v", segments)
	})
}

// removeEmptyFolders does what a clean-up job would, and gives how many it removed.
func removeEmptyFolders(root string) (removed int) {
	filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && path != root && os.Remove(path) == nil {
			removed++
		}
		return nil
	})
	return removed
}

// tidied lets an operator edit `identity` for one start, or a clean-up job remove empty folders.
func (l *Load) tidied() {
	kind := pick("everything", "partition", "lane", "replicas")
	nodes := l.target(kind)
	if chance(.3) {
		for _, n := range nodes {
			n.mayEnd.Store(true)
			record.count("fault: empty folder removed", removeEmptyFolders(l.folder(n)))
		}
		time.Sleep(millis(4000))
		heal := l.harm("kill", kind+"-after-a-clean-up", nodes)
		for _, n := range nodes {
			n.mayEnd.Store(false)
		}
		heal()
		return
	}
	heal := l.harm("kill", kind+"-to-edit", nodes)
	setting, originals := fmt.Append(nil, l.ttl.Milliseconds()), map[string][]byte{}
	for _, n := range nodes {
		path := l.folder(n) + "/identity"
		originals[path] = must(os.ReadFile(path))
		record.count("fault: identity edited", bytes.Count(originals[path], setting))
		must(0, os.WriteFile(path, bytes.ReplaceAll(originals[path], setting, append([]byte{'9'}, setting[1:]...)), 0o644))
	}
	stop := l.startOddly(nodes)
	time.Sleep(millis(2500))
	stop()
	for path, content := range originals {
		must(0, os.WriteFile(path, content, 0o644))
	}
	heal()
}
