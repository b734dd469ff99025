# On call: draining, status and the console

**The problem.** Whoever is on call needs one answer about 630 processes, and must be able to restart
them without anyone noticing. Neither may cost checkout more than 5%.

Everything was measured on 16 cores of a 32-core virtual machine that was shared with builds and
simulations, at a load average of 90 to 120. So waits are far worse than on a quiet machine, and CPU
time for a trade varies by a tenth from run to run.

## Draining

A leader that is killed costs its followers' timeout. One that is told to stop can say so. Raft's own
leadership transfer was not tried: resigning already existed, and followers already stand in a fixed
rank. So a draining member resigns, and never campaigns again, but still votes.

Two partitions, two lanes, 4,000 trades/s for 30 s. Every node was restarted in turn, and then the
epoch leader every few seconds. One run each:

| | From the signal to a new epoch leader, ms | p99 | max | failed of 120,000 |
|---|---|---|---|---|
| SIGKILL | 38, 39, 40, 41, 42, 44, 48 | 54 ms | 215 ms | 0 |
| SIGTERM | 2.4, 2.9, 3.2, 5.5, 9.0, 9.3 | 31 ms | 64 ms | 0 |

So "no request fails" is true without draining too, because the client retries. The real-process test
therefore also looks for the hand-over, and the simulator's story demands a successor sooner than any
timeout could give one. Draining is also one of the simulator's random faults.

`lockstep up` stops its nodes with SIGINT. If all drain at once, none finds a successor, and each
would wait out its two seconds.

## What watching costs

Eight partitions, 16,000 trades/s, runs of 10 s in turn on one cluster. "Watched" is the console open
in Chromium, and Prometheus scraping all 30 nodes every 5 s.

| Server CPU for a trade, µs | | | | | mean |
|---|---|---|---|---|---|
| not watched | 165 | 138 | 154 | 148 | 151 |
| watched | 137 | 139 | 144 | 142 | 140 |

That only shows that the cost is lost in the noise, so we read the threads' own clocks as well. The
gathering thread took 6 to 7 ms a second, and the API threads of all 24 replicas, which do nothing
else, 17 to 19. The cluster as a whole took about 2,300. With the six sequencers at the replicas' rate,
that is **about 1.3%**. By proportion, gathering 630 nodes takes a seventh of a core, which was not
measured, and is why it has its own thread.

What is always on: sampling for hot keys takes 5 ns a request in a loop by itself. The latency
histogram is two plain additions on the core thread, where it was a lock on the API threads.

## Choices

- **Nodes work out their own rates**, once a second. Otherwise `status` would have to ask twice, and
  wait twice for a paused node. The price is that a silent sequencer's last second is missing.
- **Lag is each node's own word.** Asking 630 nodes takes many epochs, so comparing their answers
  would show lag that is not there.
- **Margins count voters, not serving nodes.** A sequencer whose lane has lost its majority is not
  serving, yet still holds up the epoch log.
- **The demo's buttons live in `up`**, on a port of their own. A node has no code to kill anything.

## Wrong guesses

- The histogram's last bucket was rendered as `1.797e308` and not `+Inf`, which makes every quantile
  in Prometheus NaN. The test passed, because NaN is a result. We saw it by reading `/metrics`, and
  each panel must now show a number.
- The first `limit` looked only for a full event loop or a slow disk. On this crowded machine it said
  "nothing yet" during a drop with a p99 of 489 ms: no loop was full. It now asks the kernel how long
  each loop waits for a core, which in later runs was over 40% of the time. It also names admission
  when requests are being throttled.

## The runbook's drills

Each was done by hand on real processes, and a key written before it was read back after it.

| Fault | What it needed |
|---|---|
| one lane: one sequencer dead, one restarted | `--trust-disk` on the restarted one |
| three lanes: the same | nothing |
| one lane: all stopped, and one gone for good | `--trust-disk` on both others; one was not enough |
| one lane: two disks wiped | `--trust-disk` on one wiped member; the other then rejoined unaided |

**Not tried:** the dashboard in Grafana itself (its queries are run against a real Prometheus), the
unit under a running systemd, and the console on a real 200 partitions (its data is made up).
