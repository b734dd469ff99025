# V26. One token's timers delay others'

**Found by** an independent test of roles, by a model.

**How it showed.** 400,000 timers of a revoked token made another token's timers 10 to 20 s late.

**Cause.** A queue is swept in order of time, a timer does not record who set it, and all timers run as one tenant.

**Fix, from format 18.** The timers that a token's calls set have a tenant of their own, and their entries lie under its number. A replica reports each tenant's first entry, and the sequencer sweeps each apart, with its own places and
its own share at the gates. A timer that sets another passes its tenant on. The number is a keyed hash of the token's, since readers can see the keys (V29). The other token's timers were then 78 to 233 ms late.

**Argued and dropped.** Sweeping the newest entries first fails beside a steady flood. Running timers as the token itself would let a backlog of timers slow that game server's trades.
Cancelling a revoked token's timers would leave its auctions open for ever.

**What it broke.** `explain` differed for an abort that names an entry's key, since it did not find the tenant there (`explain_differs_for_undeclared_timer.py`, from an independent test, by a model).
And in seed 108, with a cache of 862 bytes, a queue was never reported: its two parts evicted each other, and those loads used up the timers' share of the disks.
Charging them to another tenant did not help. A report now keeps how far it has got.

The same test found that calls which declare a timer's keys, as `lockstep try` prints them, aborted (`declared_timer_keys_abort.py`). Such a call now writes the keys that it has declared.

That left all hand-declared timers in one tenant (`declared_timer_flood.py`). So the gateway now puts the token's own entry in place of the declared one. The request's fingerprint is taken before that, so a repeat under another token gets its first answer.

**Elsewhere.** An import's timers, and those from before format 18, share one tenant. No token set the first, nothing says who set the second, and no application can add to them.

**Tests.** `timer_flood.py`, and `each_tokens_timers_get_a_tenant_of_their_own…`. The story `one_tokens_timers_pass_the_backlog_of_anothers` was changed after it had failed. Its 10,000 timers ran too soon to make a backlog, so its replicas are now slower, and for a while it awaited only half of the other token's timers, since some abort at first by design. It now gives all 24 a time at which they do not, and awaits them all. A second story declares the keys by hand.

**Cost.** Every 100 ms a replica looks up one key for each token that has timers in each of its queues. A token can use two shares: one for its calls and one for their timers.
