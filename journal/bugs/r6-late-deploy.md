# R6. A late copy of a deploy undid a roll-back

**How it showed.** A deploy with version 0 lay at a paused sequencer beyond its timeout. Its caller deployed elsewhere, and rolled back. The sequencer woke, and deployed
the bad code again (`late_deploy.py`).

**Cause.** Version 0 means "whichever is next", and the API settles that by listing the modules. The timeout began when the request was read, so the listing could be of any later time.
The Rust client also let a caller pass version 0, and then hedged it.

**Fix.** The listing of such a change is timed from the request's arrival (`ArrivalClock::delay`), and no listing is used after the deadline. Once the version is named, a late copy is
harmless. The Rust client refuses version 0. Go and Python never send it. Changes to tokens had the same fault: a late revocation ended a newer token of the same name. They are timed alike.

**Tests.** `a_change_that_waits_at_a_paused_sequencer_beyond_its_timeout_does_not_undo_a_later_one` and its like for a revocation in `control.rs`, both with real processes, a unit test in `gateway/arrival.rs`, and
`a_change_that_names_no_version_is_never_sent` for the client.

**Cost.** For 2 s after a pause, a sequencer refuses such changes if their timeout is shorter than the pause. A pause counts in full, unless checking the code takes those 2 s. Any other wait is known only to within
6 s, and counts only beyond that, or requests on an idle connection would be refused. A copy that is held before it reaches the machine is R7.
