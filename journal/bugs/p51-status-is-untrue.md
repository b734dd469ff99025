# P51. The status is healthy beside failing payouts, and denies a backup in an outage

**Open,** but for [two other untruths](p51-backup-deletions-and-restore-time.md). Found by a new user's trial, by a model. Neither fix was tried.

**Payouts** (`stuck_payouts_look_healthy.py`). With 75 sent calls failing, the status was `healthy`, and with 896 no alert was about them. The console's `worry` knows no timers, and no rule reads `lockstep_timer_failures_total`.
A note shows for 60 s after an attempt, but the backoff grows to ten minutes. The note should outlast the backoff, count as a worry, and have a rule.

**The backup** (`console_denies_backup.py`). `Backup::of` counts only serving replicas, and gives `None` both for "off" and for "unknown". It should read every replica that answers, and say "unknown" if none does.
The trial saw the console's words in a browser. The script checks the overview that the console draws, and the line of `status`.
