# Timers and limits in one place

## The problem

The protocol had 137 tuning constants, each beside the code that used it. Many depend on each other: a report must
count until the next one is due, and the queue that admission allows must be shorter than the timeout that takes a
batch for lost. Only comments said so. And the simulator could not change a constant, so with its few hundred requests
a second it had never filled an admission window. That code ran only under a benchmark, where nothing checks the answers.

## The design

[`model/src/tuning`](../crates/model/src/tuning) derives the timers from a few base values: a round trip, the report
interval, the epoch interval and the election timeout. The rules between them are code, and a cluster file that breaks
one is refused with that rule. A limit is given as its production value and its least value, and each seed divides all
limits by 1, 16, 256 or 4,096.

Making each constant a setting was rejected: operators would have over a hundred ways to break a rule, and no way to
choose. Drawing each one apart in the simulator was rejected too, because most draws would break a rule. The price of one
divisor is that limits shrink together, so seeds try few of the ratios between them.

## How many remain

The count here is of the sequencer, without consensus and the catch-up protocols.

- 69 constants and five unnamed factors became 70 fields with 16 rules. Seeds shrink 20 of the fields. So the numbers are
  related and checked now, but they are hardly fewer. Only two groups proved to be one idea: the two heartbeats, and three
  memories of recent traffic. The limit of a standing queue was already the throttling timeout.
- One constant proved to be two: 512 was both a contended tenant's floor and the weight above which a request is huge.
  The floor shrinks and the class does not.
- 21 constants stay in the code. They define the unit of weight and its classes, size the sketches and estimators, or
  shape notes for a person. One decides how slices are planned, so it must be the same on every node.

With default settings every value is as it was. With the base values pinned, 400 seeds gave the same digest as before.

## What the shrunk limits found

Each throttle reason has a counter, and the seeds test fails unless every counter is reached. Without shrinking, 400
seeds never meet a hot key, a busy partition, a busy client, a busy catalog, a full throttle queue or a full table of
pending requests. With shrinking they meet each of those at least 600 times.

We expected leaked charges and wrong refusals, and found neither: 10,000 seeds passed, 6,400 of them with the new
assertions. To show that those can fail, we planted a leaked charge, a cut that moves back and a slice that is sent twice.
An assertion caught each within 30 seeds.

A harsher sweep did fail. It used divisors from 64 to 4,096 and about eight times the load (`request_gap_us` from 0.5 to
4 ms), which goes on at a quarter of its rate after the faults end. Of 2,000 seeds, none gave a wrong answer, and six did not
settle within 30 s. The ordinary seeds do not draw such a load. The first cause below also failed an ordinary seed, and [a fix for it](bugs.md) has
since been made, but the harsher sweep was not repeated. **The second is not fixed.**

- **A lagging replica with a full inbox may never catch up** (four seeds, all with an inbox under 4 KiB; one was traced).
  A full inbox takes only the row sets of the oldest unfinished epoch, so the replica advances by one epoch in each round
  trip. If epochs come faster than that, it falls further behind. Admission does not slow down for it, because a partition
  counts as healthy while its best replica is. The partition keeps answering, but through one replica.
- **A request can be starved by a load that never lets up** (two seeds). The cluster kept running, but one of the final
  requests never committed. The gateways were throttling for stuck keys and loan quotas throughout. Those reasons have no
  fairness, and a request needs all its partitions to be clear at one moment, so the likely victim is the read of every tag.
