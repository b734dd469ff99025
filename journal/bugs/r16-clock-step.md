# R16. A step of the clocks stopped procedures' time for a year

**Found by** an independent test of documented defaults, by a model.

**How it showed.** All clocks were a year ahead for three seconds. `now()` followed, so a year's timers came due, and it then stood still, also after a restart.

**Cause.** Time was the latest that a majority had reached, and never goes back. Machines share a time source, so a majority is no defence.

**Fix.** Each sequencer reports a *steady* clock (`sequencer/epochs/steady_clock.rs`). It follows a step forward of over 5 s only once that has lasted a whole window of five minutes, and until then
goes by the machine's uptime. It keeps the trusted boot time in the file `clock`, with the kernel's boot id, so a restart or a change of lanes does not accept the step.
While most clocks are far behind the log, time goes on at nine tenths of the pace of log time, so a cluster whose time has already leapt gets its timers again.

**Other designs,** argued and not built:

| Design | Why not |
|---|---|
| The leader limits each epoch's gain | A new leader cannot tell a step from the outage before it |
| Gain a tenth on the monotonic clock for as long as the step lasts | A true step of a day would take ten days |
| Report the uptime's time alone | Two monotonic clocks that jump would then move the time |
| Hold back a large gap after a reboot too | After a true outage, bids would pass on auctions that have ended |

**What remains.** If most members *boot* with clocks that are ahead, that looks exactly like an outage of that length, and time follows. So it does after ten minutes of a wrong source.
It then stays ahead for ten times the error. No design that keeps the other promises can avoid the leap. Take one cluster that was off for a year, and one that was off for a minute and boots with clocks a year ahead: every machine has the same disk and reads the same clocks in both.
The first must serve by itself and run its overdue timers, so the second does too, and its time may then never go back.
`known_issue_r16_…` in `crates/sim/tests/time_and_config.rs` is the expected failure.

The same holds for clocks that all step ahead and stay there. They read the same as clocks that were behind and have been set right. A design that ever follows the second follows the first, and one that never does leaves time wrong for good.

**Machines that reboot one by one** also moved the time, though the cluster never stopped, and the argument does not cover them. A member that has just booted, and hears most clocks far behind its own, now treats the difference as a step
(`time_ignores_clocks_that_are_ahead_when_their_machines_reboot_one_by_one`). It stops asking once the log has borne out its clock. A first version asked for five minutes. By reading, old broadcasts in the sockets of two members that were paused would then have held the time back.
Beside a dead member, a second machine that boots ahead still makes a majority. That reads the same as one running clock that is behind, which must be outvoted.

**Elsewhere.** Reconnaissance takes its time from the steady clock too. The backup's use of the uploader's clock is R11. Log time uses no wall clock.

**Tests.** The unit tests of `steady_clock.rs`, `time_ignores_a_step_forward_of_all_clocks…` and `clock_step_stops_time.py`. Two tests asserted that time stands still beside clocks
that are an hour behind, which is half of this bug. They now assert its pace.

**Cost.** A true step forward, as when a virtual machine with all the members is resumed, is followed 5 to 10 minutes late. Timers are late by then, and never early.

## Closed by one rule

From format 19, a time that has run ahead is given to no call once the clocks are right, and `lockstep set-time` takes it back ([the design](../time-and-rolls.md#one-rule-for-time)). The nine-tenths pace is gone.
`time_stays_ahead.py` shows `now()` 86,399 s ahead on `fcd08019`. The expected failure became `a_time_that_ran_ahead_is_given_to_no_call…`.

**The proof of the first leap holds,** with two premises that it left unsaid: the cluster must recover from an outage with no operator, and has no time source but its members' clocks. To ask an operator after every long
outage would close the leap, and stop timers after each real power cut. Clients' clocks come from the same source, and are not trusted. The guarantees state it as an assumption.

The story of a step forward asserted the true time during the step. It now asserts that the clocks disagree, and the true time a second after. The story of clocks that are set back asserts that time stands still, and is refused.
