# The fleet

200 partitions, 10 lanes, 40M players and 400,000 trades/s, of which 15% cross. We could not get 638 machines, so the 630
processes ran on 60 with eight cores each, beside 8 generators. [The runs](../docs/figures/fleet.csv) are single ones.

## What one machine had hidden

On one machine, CPU per trade was flat up to 320 partitions, and we took that for scaling. But there a message costs a few
microseconds. Here the first run had a median of 72 ms and a p99 of 149, and a drop got 34,000 claims a second of 60,000.

The replicas were 4% busy, and the sequencers' own threads 35 to 60%, nearly half of that in the kernel. A sequencer sent 25,000
messages a second, because the router writes to all 29 others and to its 20 replicas as often as it may. The machines' network
runs in software on their own cores, and the hosts were short of cores too: some sequencers had up to four of their eight stolen.

We changed the router's pause every 10 s within one run, with a drop on top.

| Pause between flushes | Two sequencers a machine: trades' median | One a machine: trades' median, p99 | Claims committed a second |
|---|---|---|---|
| 1.25 ms, as it was | 83 ms, in another run | 80, 120 or more | 36,000 to 52,000 |
| 2.5 ms | 100 | 76, 115 or more | 45,000 to 57,000 |
| 3.75 ms | 78 | 51, 84 to 147 | all |
| 5 or 5.5 ms | 66 | 42 to 54, 68 to 159 | all |
| 7.5 ms | 73 | | |

Waiting longer is faster. The pause was 25 µs for each peer, which keeps one sequencer's messages constant while the cluster's
grow. It is now at least 2 µs times the square of the peers: 5 ms here, and hardly more than before for 16 partitions. That rule
fits two sizes, and no more can be said for it.

| On paper, and not built | |
|---|---|
| parcels only to the receiver's feeder in the same zone | a third of the messages, but one slow replica then holds up its whole zone, and after a random copy of everything is lost, many pairs have no path but asking, at 40 ms |
| parcels through one relay in each zone | 3 peers and not 29, for one more hop. This is what we would build next |

## What is left

A p99 of 75 ms, and 89 and 111 with the drop, against a target of 50. It did not rise at 800,000 trades/s, so it is the cost of
messages and not of trades. At 1.2M offered, 1.07M committed, and at 1.6M, 1.12M: the median passed 110 ms, and
[the shared window](overload.md), which allows for 60 ms, refused the rest. Nothing failed otherwise, and no check.

Pauses and kills hid in that noise for trades, none of which failed. Claims have less slack: a key's window is 512 for each of ten
sequencers, which at 60,000 a second is 85 ms, and 0.6% of claims were refused, nearly all after a leader's fault.
