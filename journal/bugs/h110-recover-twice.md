# H110. After a power cut as an era closed, the first `recover` failed

**Found by** an independent test of the upgrade, by a model, in 4 of 8 runs.

**How it showed.** With a zone gone for good, `recover` timed out, and a second one worked.

**Cause.** The logs had the closing epoch, and no node had stored the era. The vouchers let the epoch log commit that epoch, and every sequencer restarted on new logs, for which nobody had vouched.
Three cuts earlier in the pause did not show it.

**Fix.** `recover` follows the cluster into the new era, and judges its logs afresh, with every check. In an upgrade it runs the previous program as a child for that, and goes on by itself once the nodes have the new format.

Carrying the vouchers over inside the sequencers was dropped on paper: in an upgrade, 0.2.1 would have to do it.

**Test.** `recover_as_era_closes`, for a change of lanes and with `CASE=upgrade`. Both fail on 0.3.0.

**Cost.** The command explains itself twice in that case.
