# R5. A refused repeat was reported as "it did not run"

**How it showed.** After *unknown*, a repeat exited with "it has had no effect, and never will", and the write committed (`refused_after_unknown.py`). The clients' examples printed
"not paid" in that case. At its quota of records, an application could neither repeat nor look up a payment that had committed (`repeat_over_quota.py`).

**Cause.** A refusal speaks of one attempt, but the help, the glossary, the clients' table and their examples spoke of the request. And a sequencer cannot tell a repeat from a
new request, so it refused both at the quota.

**Fix.** The texts and examples say what a refusal means, and the program adds a note when it is refused under `--id`. At the quota, the gateway replaces a request with a *recall*,
which carries only its id and fingerprint. That is answered from the record as a repeat would be. If there is none it does nothing, and the request is refused as before.

**Test.** `only_the_token_that_fills_a_partition_with_records_is_refused_and_a_warning_comes_first`, which used to expect the repeat's refusal.

**Cost.** A refusal as `over_quota` now takes a trip through the log, of some 40 bytes, and passes the gates like a look-up. [Other refusals](r1-outage-outlasts-id.md) now do the same.
