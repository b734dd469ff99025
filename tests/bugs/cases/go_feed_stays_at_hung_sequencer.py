"""A Go reader that gives each `Next` five seconds stays with a sequencer that hangs.

`Next` forgets its sequencer only if it goes round again, which it does not once the caller's
context has ended. Twenty readers each ask for 25 s while one sequencer is paused, and the cluster
serves. CONTROL=1 gives each `Next` ten seconds. It needs Go.
"""

import signal
import subprocess

from common import CONTROL, PORT, SRC, Cluster, conclude, scratch, until

READERS = """package main
import ("context"; "fmt"; "os"; "time"; lockstep "lockstep.invalid/lockstep.git/clients/go")
func main() {
    client, err := lockstep.Connect(context.Background(), os.Args[1], lockstep.Config{})
    if err != nil { panic(err) }
    patience, _ := time.ParseDuration(os.Args[2])
    paused, done := make(chan int), make(chan float64)
    for i := 0; i < 20; i++ {
        feed := client.Feed("", lockstep.FeedFilter{})
        if _, err := feed.Next(context.Background()); err != nil { panic(err) }
        go func() {
            <-paused
            began := time.Now()
            for time.Since(began) < 25*time.Second {
                ctx, cancel := context.WithTimeout(context.Background(), patience)
                _, err := feed.Next(ctx)
                cancel()
                if err == nil { break }
            }
            done <- time.Since(began).Seconds()
        }()
    }
    fmt.Println()
    fmt.Scanln()
    close(paused)
    for i := 0; i < 20; i++ { fmt.Println(<-done) }
}
"""
folder = scratch()
with open(f"{folder}/main.go", "w") as file:
    file.write(READERS)
build = ["go", "build", "-o", f"{folder}/readers", file.name]
subprocess.run(build, cwd=f"{SRC}/clients/go", check=True)
cluster = Cluster()
cluster.processes["readers"] = readers = subprocess.Popen(
    [f"{folder}/readers", f"127.0.0.1:{PORT}", "10s" if CONTROL else "5s"],
    stdin=subprocess.PIPE,
    stdout=subprocess.PIPE,
)
assert readers.stdout.readline()
cluster.signal(signal.SIGSTOP, "seq-0-2")
assert until(lambda: cluster.pay("ann") == "committed", 10)
waits = sorted(round(float(it)) for it in readers.communicate(b"\n")[0].split())
conclude(waits[-1] >= 25, f"the seconds without a page, of 25: {waits}")
