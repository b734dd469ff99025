# P10. A change that names a forgotten version is not answered as promised

**How it showed.** By reading the [fix for V11](v11-old-versions.md) against the API's promises. A deploy with `version` N commits "if version N has this very code", and a roll-back with `to` restores that version's code if it is kept.
Once N has been forgotten, the deploy ends *unknown* however often it is sent. The roll-back aborts with `version_unavailable`, unless it names a landmark. One without `to` can too, at the end of a long chain of them.

No answer is wrong, and nothing runs twice. It takes over 4,096 changes to the catalog. With 1,024 modules that all change, that can be as few as four of the module's own.

**Cause.** The answer describes the version, and the catalog has no description left.

**Partly fixed.** A version that is no longer recent joins a *span*: consecutive versions with the code of one deploy (`model/catalog/history.rs`). A span keeps the whole description of its first version, and every deploy begins one.
So a repeat of that deploy gets its first answer, and a roll-back can name any version of the span. No number of switches, or of changes to other modules, pushes a span out.

**What is left.** A module keeps 16 spans. Each counts once more for each procedure that was disabled at its start, since the answer lists those. Beyond that, the bug shows as before, and it always does for the repeat of a forgotten roll-back or switch.
No bounded memory can answer them all, because each answer has a position of its own. Refusing changes instead of forgetting would in the end refuse every revocation, since a module cannot be deleted. Keeping all descriptions in memory was V11, which is worse.
They could go to the store, as builds do. A roll-back that names one would then have to wait for the disk, and so would every later change and call of that module, whose versions depend on it.
That was weighed once more and not built. Descriptions in the store would also have to pass through state transfers, backups and the state hash, and nothing can bring back those that are forgotten already. More spans would only move the limit.

**Tests.** In `model/tests/catalog.rs`, the two `…_however_many_switches_have_come_since` were the expected failures. The two `known_issue_p10_…` now change the code 32 times first.
`catalog_differential.rs` compares every answer with a list of all versions.

**Cost.** Up to 5 KiB for each module, in memory and in checkpoints, once the catalog has begun to forget.
