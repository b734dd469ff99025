# P48. The previous program was given flags and settings that it lacks

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A node with `--stop-delay` exited until the upgrade was finalised. A folder from before it could not start once the cluster file had `rebalance` or `home_zone`.

**Cause.** `lockstep` ran the previous program with its own arguments and cluster file.

**Fix.** `cli/previous.rs` translates them. `--stop-delay` becomes its variable, which outlasts the handover, and `import --no-header` is dropped, since that program behaves so anyway.
If the cluster file has a newer setting, the node's folder gets a copy without it. After the handover the node goes back to the original.

**Tests.** `stop_delay_before_finalise` and `old_folder_meets_new_setting`, which fail on 0.3.0.

**Cost.** None.
