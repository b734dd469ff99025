# Where the time goes

## The questions

One machine cannot run Kestrel's peak, and its messages cost microseconds. Before the message path is redesigned, these need separate machines:

1. At 400,000 trades/s, how far is each stage from its limit, on the median machine and on the last?
2. Do the machines compute, send, sync or wait?
3. Are the slowest lanes those whose leaders' machines stall, and did those leaders have better siblings? A rig of simulated machines says so.
4. What gives way first as the load rises?

The smallest cluster that answers them is the target's own: 30 servers of 8 cores and four generators, for about ten minutes, by [`tools/fleet`](../tools/fleet).
