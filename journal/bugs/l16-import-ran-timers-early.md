# L16. An import ran timers before their rows were there

**Found by** an independent test that went by other systems' bug reports, by a model.

**How it showed.** A third of 200 payments by due timers were lost: the timer paid, and a later batch put the exported wallet over it.

**Cause.** Timers are rows, and were loaded in the file's order.

**Fix.** The first phase loads every row and every timer, and deletes the entry that the put of a timer writes. Only then does a second phase write the entries, which make the timers run.
Loading the timers themselves last was argued and dropped: one timer could then cancel or set another that a later batch puts back.

**Elsewhere.** A restore and a migration fill the stores before any node runs.

**Second try.** An independent test of this fix, by a model, imported into a cluster that had the same timers. Their old entries fired between batches: 14 of 200 payments were lost, and 8 doubled.
A phase before the rows now cancels the file's timers (`import_over_live_timers.py`).

**Third try.** An independent test of clients, by a model, lost 49 of 200 payments again. Cancelling a timer leaves its filed entry, which fired it as soon as its row was back. After cancelling, the import now deletes every entry
whose timer is gone (`import_meets_old_entries.py`). From format 18, a firing whose entry has gone does nothing, since a sequencer may have read the entry just before.
That sweep at first ignored the import's window, and failed over 2 Mbit/s (`import_of_timers_on_slow_link.py`).

**Fourth try.** An independent test of the connectors, by a model, had the game set some of the file's timers during the import. Those entries ran the imported timers early, and 24 of 102 payments were lost. Keeping entries away
cannot be made safe, so the timers' own rows now hold them back. They are loaded after all other rows, due in the year 9999, and then each gets its value unless something has set or cancelled it meanwhile. The sweep of idle entries is gone.
`import_runs_rearmed_timers.py` judged only timers that the import had written by then. It now demands a payment in every wallet.

**Tests.** `no_timer_is_due_until_the_last_phase…`, and `import_runs_timers_too_soon.py`.

**Cost.** A file with timers is read five times. The timers of an interrupted import wait until it is finished.
