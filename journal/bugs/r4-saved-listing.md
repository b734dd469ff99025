# R4. Commands reported success for a change that they never sent

**How it showed.** With a partition stalled, `lockstep deploy`, `rollback` and `disable` printed "saved" and exited with 0, and nothing changed (`saved_listing.py`).

**Cause.** Each first lists the modules, and passed on the listing's answer as its own. Three mistakes met there:

- A sequencer answered *saved* for a request that only reads, though that is worth nothing without its result. For a look-up it also read like news of the request that was looked up.
- The program exited with 0 on any *saved*. So did `get` and `verify`, and a `call` or a deploy that went on to abort.
- The clients reported a preliminary step as the change. Go and Python have a second such step, which tries the current version.

**Fix.** A request that has no effect ends *unknown*, unless it asked for *saved*. The program exits with 5 on *saved*, unless it was given `--saved-only`. All three clients
refuse a change as `catalog_unavailable` if a step before it had no outcome.

**Tests.** `what_only_reads_is_not_answered_saved_when_its_partition_stops` in the simulator, `a_command_that_got_no_outcome_has_not_succeeded` in `cli/src/exit.rs`,
`a_change_whose_listing_has_no_outcome_is_refused` for the Rust client, and a test of a deploy that was never sent for each of the other two.

**Cost.** A script that took a late *saved* for success now sees exit code 5.
