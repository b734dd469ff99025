# H76. A change of lanes stranded every replica

**Found by** an independent test of the operator's commands, by a model. It came with the fix of P37, and was never released.

**How it showed.** `receipt_retention_s` had been edited, and the epoch log got a leader with the new value during the pause of `resize --lanes`. Every replica then looked for a donor, for good.

**Cause.** The leader writes its retention into each new version of the configuration, the closing one too. `Genesis::bridge` took a replica into the next era only if the closing version equalled what it computed from the paused one.

**Fix.** The bridge goes by the era and the version's number, which name one configuration in a history.

**Where else.** No other version can begin in a pause: operators' changes and revocations are refused, and leases and the listing of branches wait. What a leader adds to the closing version no longer matters.

**Tests.** `retention_strands_lane_change.py`, and the unit test in `era.rs`.

**Cost.** None.
