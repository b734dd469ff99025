# R64. Timers fire early if most sequencers boot with clocks that are ahead

**Open, and no design closes it.** It is the remainder of [R16](r16-clock-step.md), which the guarantees had made an assumption.

**How it shows.** `time_stays_ahead.py` with `CASE=timers` sets a timer for an hour from now. All sequencers then boot with clocks that are a day ahead, and it fires at once.

**Proof.** It needs two things of a design: timers run after a power cut without an operator, and the time comes from the machines' clocks. Take two runs that are the same until the power fails.

1. The power returns after a day, and the clocks are right.
2. It returns after a minute, and the clocks are a day ahead.

Every machine has the same disk, reads the same clocks and gets the same messages in both, for as long as the clocks stay as they are. In the first run the timer must fire, so it fires in the second.

| A design that gives up one of the two | What it would cost |
|---|---|
| After a gap of over some minutes, timers wait for `set-time` | Every long power cut stops sent payments and the ends of auctions until someone comes |
| Timers wait five minutes after such a gap, as they do after a step | It helps only if the clocks are set within that time, and delays every true return. A machine that does not know the time yet can be made to wait by `After=time-sync.target` |
| Trust the clients' clocks | They come from the same source, and from callers who gain by a wrong time |
| Ask the kernel whether the clock is synchronised | A wrong source is synchronised too, and many containers and virtual machines never say so |
