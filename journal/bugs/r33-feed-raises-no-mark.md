# R33. A client wrote on after the loss of what the feed had shown it

**Found by** an independent test of the clients, by a model. A worker read a purchase from the feed, the cluster was rolled back to before it, and the worker's reward committed. A revocation that was rolled back went unnoticed too.

**Cause.** Only the answers to transactions raised a client's history mark.

**Fix.** A page of the feed, and the reply to a change of tokens or of the configuration, carry a mark. It is empty if the call presented one that the sequencer lacks, so a lost mark is never replaced. All four clients keep it.

**Not done:** refusing a page for a lost mark. A reader that lags can have a sound cursor, and the refusal would tell it to rebuild its copy.

**Elsewhere.** Statuses, hashes and lists of tokens confirm nothing. Exports and backups check their own branches. Over HTTP, a reader has only its cursor.

**Test.** `feed_reader_writes_after_rollback.py`, with its case `token`. Both show without the fix.

**Cost.** 52 bytes a page.
