package main

// Power cuts that drop all that was not synced, by the tools of tests/power.

import (
	"encoding/json"
	"math/rand"
	"os"
	"os/exec"
	"time"
)

// preparePower builds the library that keeps what the nodes have synced.
func (c *Cluster) preparePower() {
	must(0, os.Mkdir(c.dir+"/synced", 0o755))
	must(exec.Command("cc", "-shared", "-fPIC", "-o", c.dir+"/synced.so", c.power+"/synced.c").Output())
}

func (l *Load) cutPower() {
	if l.power == "" {
		panic("the round `power` needs -power")
	}
	time.Sleep(millis(rand.Intn(2000)))
	defer l.harm("reboot", "everything", l.all)()
	disks := exec.Command("python3", "-B", l.power+"/disks.py", l.dir, l.dir+"/synced")
	disks.Stderr = os.Stderr
	var losses map[string]int
	must(0, json.Unmarshal(must(disks.Output()), &losses))
	for what, n := range losses {
		record.count("changed by power cuts: "+what, n)
	}
}
