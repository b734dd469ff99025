# A delay on every link, and timing requests through their stages

**The problem.** The worst defects appeared only on separate machines, where a message takes time. On one
machine they could not be reproduced, and on any cluster the only measure was a request's whole wait.

## The delay

| Option | Why not, or why |
|---|---|
| `tc netem` on loopback | It needs privileges, and delays everything on the machine, clients included |
| A proxy between nodes | It doubles the system calls, and a node restarted by hand must find it |
| The receiver holds decoded messages | It needs a bound of its own on memory, and must check again on release whether the sender has been replaced |
| **The sender holds bytes in its outbox** | The stream's order and the bound on unsent bytes stay as they were, and the existing timer wakes the node |

The price is that a sender that is killed or paused takes its delayed bytes with it, and that a busy sender
releases them late by up to one turn. TCP's own handshake and acknowledgements are not delayed.

At first every node reported the delay as one of its notes. `lockstep status` has room for six, and shows first
those that most nodes share, so the delay pushed out the note that names the member for which the epoch log
waits. The checker found this in its first run with a delay. The delay is now a part of the `cluster` line.

## The stages

- **Which requests.** A flag in each transaction would have put timing in the log. Instead a request is sampled by
  its batch's number and its ordinal, which every node already has. It is the copy that gives the answer
  that counts, so requests that were retried are sampled as often as others.
- **No clocks are compared.** Other nodes report durations, and the gateway fits them inside the wait that it
  measured. The round trip to the replica is what remains, and is split in half. That is an estimate: the
  answer's path has one more hop than the slice's when another lane feeds the partition.
- **The lane's commit** is invisible to a gateway in another lane, and a follower learns of it one trip late. So
  the leader reports it in a message of its own, for batches with a sampled request. Clients mostly talk to
  leaders, which tell themselves: a leader sent 2 such frames in a run of 80,000 trades.
- **Two more stages** than the seven that were planned. Without `locks`, a wait behind a lent key would have
  read as slow execution. Without `intake`, the stages would not add up to `request_seconds`.
- **Histograms by stage cannot say where the slowest requests waited.** So each sequencer also groups its samples by
  their whole wait, in groups at most 12.5% wide, and the benchmark averages over ranks of those groups.

**Not done.** A core's clock stands still during a turn, so processor time is not a stage: it falls into the
round trip. Requests that are refused or time out are not timed, so in a collapse the table describes only the
survivors. The Grafana dashboard has no panel for stages or frames.

## With and without a delay

```sh
lockstep up --dir /tmp/shop --partitions 4 --lanes 2     # and then again with --delay-ms 3
lockstep bench --players 100000 --rate 8000 --seconds 10
```

Here are the two runs side by side, on a 32-core machine that was busy with other work, and before the message path was replaced. The smaller kinds
of frame are left out.

```
without a delay                                       with --delay-ms 3

wait in ms        median  slowest 1%                  wait in ms        median  slowest 1%
intake              0.16        0.25                  intake              0.41        1.89
admission           1.27        1.42                  admission           1.03        0.72
lane_commit         0.96        4.72                  lane_commit         8.51       16.43
epoch               3.45        7.00                  epoch              18.80       31.22
slice               0.26        0.72                  slice               4.07        5.83
locks               0.00        0.00                  locks               0.00        0.00
loan                0.06        0.38                  loan                1.01        9.82
execution           0.00        0.00                  execution           0.00        0.00
answer              0.26        0.72                  answer              4.07        5.82
in all              6.42       15.20                  in all             37.88       71.74

sent            frames/s  frames/txn  messages/s      sent            frames/s  frames/txn  messages/s
row_sets           14523       1.819       17904      row_sets           14612       1.828       18266
exec_results        4504       0.564       11244      exec_results        4470       0.559       10571
slices              2362       0.296        2363      slices              2098       0.262        2155
parts               2185       0.274        2276      parts               1780       0.223        1927
in all             31814       3.985       44860      in all             30655       3.835       44070
```

The delay cost a trade about eight one-way trips there: two for the lane's commit, up to four for the epoch, and one
each for the slice and the answer. The epoch now takes two.
