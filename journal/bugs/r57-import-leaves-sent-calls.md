# R57. An import made coins, because a call that was sent since the export still paid

**Found by** an independent test of backups, by a model.

**How it showed.** An import put a buyer's wallet back while the seller's payment waited as a sent call. 1,001 coins became 1,429.

**Cause.** An import cancelled only the calls and timers that were in its file.

**Fix.** Before a run begins, the import lists the cluster's sent calls and timers. It loads nothing if the file lacks some of them, the cluster has one of the file's keys, and those calls still wait 3 s later. The operator cancels them, or says `--keep-calls`.

Cancelling them by default would lose coins: a file does not say whether it is a whole export, and a call's sender may have written rows that the file does not touch. Refusing whenever a call waits would stop a file of new players from loading into a running game.

**A second try.** An independent test of this fix, by a model, still made coins: the file's own timers sent payments between that look and their cancellation, and a call that sent itself on had another name at each look.
So the import looks again just before its first row, and goes on only once two looks find no foreign call at all.

**Cost.** Four reads of each of the 16 queues, and one of each stream's counter. Only if they hold calls that the file lacks, the file's keys are read until one is found. A file that replaces rows in a game with timers now needs the flag.

**What remains.** An import merges, and is no roll-back: rows that were made since the export stay, such as an offer that holds coins. A restore is the way back.

**Tests.** `import_leaves_later_sent_calls.py` and `import_races_its_own_timers.py`.
