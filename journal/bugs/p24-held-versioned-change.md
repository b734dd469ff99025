# P24. A change to a module that named its version ignored its deadline

**Found by** an independent test of the core, by a model.

**How it showed.** A `disable` with a `version` and `sent_after_ms` was held for 25 s, and then ran. No copy may run over 20 s after its date.

**Cause.** `Change::make` looked at the date only for version 0, and the gateway only for requests with a record.

**Fix.** A change that would create the named version is refused as `too_old` if its date is over 10 s old. The repeat of a committed one still gets its answer.

**Elsewhere.** Deploy, roll-back, disable and enable share this code. Changes to tokens already checked their date.

**Cost.** None.

**Test.** `held_versioned_change.py`.
