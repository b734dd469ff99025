# Thirty machines

## The questions

One machine cannot run 630 processes at 400,000 trades/s, and its messages cost a few microseconds. So these need separate machines:

1. What is the p99 at Kestrel's peak, against the floor and against `a27f4ec4`, and in which stage is it spent?
2. Do the [changes for skew](skew.md), which were judged in a model, hold with real loan times?
3. Which thread fills first on the way to 2M trades/s?
4. What does the failure of a whole machine cost, and how long does a power cut of all take?

The smallest cluster that answers them is the target's own: 30 machines of 8 cores, and the generators.
