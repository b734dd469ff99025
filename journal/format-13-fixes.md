# The fixes between 0.1 and format 13

Every fix up to `a27f4ec4`, the newest first. [bugs.md](bugs.md) says what found them.

- **Security:** a few cached rows among many deleted ones could take all three replicas past their budget.
- `lockstep init` could stall when hundreds of secure nodes shared a few cores, since every node then called on every other.
- A replica that fetched state slowly could chase its donor's newest idempotency records for as long as the load lasted, and never serve.
- After 4,096 changes to the catalog, the repeat of a deploy ended *unknown*, and a roll-back to kept code could abort. Each module now also remembers 16 earlier changes of its code. Checkpoints and the state hash have a new field.
- **Security:** a node could pass its memory budget under large values, because the allocator kept up to 50 MiB of freed memory for each thread, and RocksDB's freed memory was not returned either.
  Blocks of 8 to 512 KiB now come from the C library, which must be glibc.
- **Security:** no token could be revoked once a dead partition's backlog had filled the logs. The end of each log is now kept for changes to tokens, roll-backs and the reads that precede them. Proposals have a new form.
- While no log could be trimmed, a secure cluster's own reads of its tokens went on adding epochs beyond their share of memory. They now stop with other requests, except for one after each change to the catalog.
- A lane that stood in for a dead one, and had dropped its backlog for lack of room, could go without it for the whole outage although it would have fitted. The logs then filled.
- A burst of refusals renewed all of a token's records, and so could fill its quota. Gateways now pass on every id, and only those are renewed, up to 500,000 repeats of recorded requests a second. The reminder has a new form.
- **Security:** a request was refused as `hot_key` when another token's slow request had locked one of its keys for 400 ms. A few light requests now wait for such a key, until their timeout.
- **Security:** a reconnaissance query could carry megabytes of keys whatever its allowance, and its sequencer's gate charged nothing for them. A call that touches over 512 keys may now need one more run.
- **Security:** at a slowed gate, light floods of many procedures or tokens could shut out other tokens' heavy requests for seconds.
- **Security:** a sequencer that heard of epochs late spared long requests their rests. A large module that was in use was dropped from the cache before small idle ones.
- A full sent log took one more large row set for each token whenever its receiver's checkpoint had left an epoch open. Such a row set now waits, for up to 4 s in an outage.
- A repeat that was refused for its token's share of the API's memory did not renew its record, and could run again after `request_ttl_s`. Its id is now picked from the body as that is discarded, or from the path of a look-up.
- A client whose clocks hid a long stop could end a fresh write as *unknown*. The clients now ask a sequencer for the time before each write, with the new `time_only` of `GetStatus`. That costs a round trip, which concurrent writes share.
- **Security:** while a flood had slowed a gate, a token that sent only a few light requests was held to the flood's pace, and refused.
- **Security:** calls that took turns among large modules kept other tokens' small modules out of the cache, and so made their calls wait.
- Narrow or local requests that got stuck behind a dead partition could fill a healthy one's memory and stop it, and wide ones were refused beside many stuck locks. All requests are now [paced](../docs/fairness.md)
  by the memory that the replicas have left. Pulls, health reports and status broadcasts have new fields.
- A partition or lane that died in a bulk load filled the logs. Copy-forwards now take the log's spare room first, and a large one starts at once. Requests leave room for the next one. Status broadcasts have one more field.
- In a long outage, fees were refused once deposits into new keys had used up the room, if the dead partition's replicas still talked, or if a busy partition was taken for dead too. Health reports and status broadcasts have new fields.
- Deposits into known keys of a dead partition stop before they overfill their host, as they could while another partition came and went. Health reports have a new field.
- Overwrites that added no data got `disk_full` if they outran compaction. They now wait for it, and it has the priority of checkpoints. A grown volume is noticed at once. Health reports have a changed field.
- A replica that was short of room could run out of disk in two compactions with no checkpoint between them.
- A replica whose compaction lagged could run out of disk on constant data, and stop. It now waits for compaction, and falls behind meanwhile.
- **Security:** a call that touched over 4,096 keys under a prefix told a token that may not read the size of other rows. Such a call now commits whatever those rows hold, up to 16,384 keys and 4 MiB of names, and is always `too_large` beyond. A transaction with guesses has a new field.
- **Security:** a table of tokens that was forged in one node's folder spread to all nodes. Each node now seals its copy with a key in its `NODE.pem`. Existing certificates go on working.
- **Security:** the rows that one transaction borrowed had no share of its host's memory. The cache now gives way to them. The least budget is 1 MiB more for each partition beyond 64: 648 MiB for 200.
- Every version of a module took memory for ever. The catalog now remembers 4,096 replaced versions, and a copy of a change that it has forgotten ends *unknown*. Checkpoints, the state hash and execution results have a new form.
- Heavy requests across partitions could wait out every rest at one gate, though the others had granted them. All gates now serve them in one order, and asks have a new field.
  A long request that is answered quickly now earns a shorter rest.
- A replica that had fallen behind on wide requests spent most of its time reporting its stuck locks, and stayed behind.
- A state transfer to a very slow disk began again and again, since the donor took the silent replica for dead.
- Transactions that join two contended sets could be spread over two epochs, which cost both sets another trip.
- A new token got `unauthenticated`, which is final, from nodes that had not heard of it yet. They now answer `not_serving`, which is retryable. Tokens are 17 characters longer.
- If a lane stopped together with its deputies' sequencers, as in a power cut, the other lanes waited until it was back. A deputy now syncs every entry of its wards before that is ordered, in one log for each ward.
  So sequencers write twice as much with two lanes, and three times as much with more.
- No log was trimmed while three lanes in a row had no majority. Any lane can now stand in for another, and the slices that it keeps for that lane count against its memory budget.
  Status broadcasts now give the room for deposits of each such lane.
- A stuttering leader could hand over late, and among equally noisy machines a leader could hand over needlessly. Sequencers now ping their siblings four times as often, and use a steadier figure.
- After `--accept-data-loss`, a replica that had run the lost history joined the new one if it returned after the log had been trimmed. It now stops with a fork. Epoch records and checkpoints have new fields.
- **Lost writes:** such replicas reported their checkpoints before they stopped, so the log dropped what their partition's backup needed. A restarted replica now reports only once a dispatcher has checked its history.
- **Lost writes:** `lockstep init` founded a second history if every volume had failed to mount. Nodes now note the founding in the folder `founded` beside the cluster file, which they must be able to write:
  see the systemd unit. **To begin anew, a cluster needs a new id.** An empty node that finds the note heals even if every other node has moved. A node's standing has one more field.
- To start a sequencer's outdated folder beside its old note made the newer folder count as outdated too. `lockstep recover` now says that no other folder may be started afterwards.
- A request could run twice if its repeats were shed for a whole `request_ttl_s`. A repeat or look-up that is read but gets no outcome now renews its record. There is a new message, and a new field in reports, service marks and checkpoints.
- Idempotency records did not expire while their lane had one sequencer, so that a long outage of the other two filled the quota. A deputy now writes their service marks.
- **Security:** large reads with ids that were stuck in an outage could take a partition past its share for idempotency records. Room is now kept for them, which replicas report in a new field.
- A replica that was never idle could report no wait, so that trades beside a flood waited longer than they had to.
- **Security:** a flood that kept every partition behind got an administrator's revocations and roll-backs refused. They now wait their turn in the log.
- **Security:** a local user who filled `/dev/shm` could keep a sequencer from starting.
- A follower that was behind on the epochs did not trim its lane's log, which could pass its bound. Messages of consensus now say how far their sender has trimmed.
- **Security:** one token could fill another lane's log, or grow its pending calls by discovery, until all tokens were refused. Both now count against its quotas. Status broadcasts have one more field.
- A flood on one hot key got the requests for other busy keys refused as `hot_key`. Each hot key now has a line of its own. Gates' asks and grants have a new form.
- Transactions on thousands of keys that waited for a dead partition could stop a healthy one. Transactions across partitions on more than about 20 keys now pass a new kind of gate, which [limits their rate](../docs/fairness.md).
- A partition with one replica left could gather a backlog that filled every log. It is now refused requests sooner.
- **Security:** a burst of large reads with ids, through several sequencers, took a partition past its share for idempotency records. Replicas now report the room that is left, in a new field,
  and each sequencer admits only its part of that, while further requests wait briefly. A request that may leave a large record gets `over_quota` slightly before the share is full.
- A sequencer could pass its budget with the log of a leader or a ward that had a larger one. All now keep to the smallest share for the log, which status broadcasts state in a new field.
- **Security:** a replica with a backlog never evicted the rows of a tag whose prefixes stayed in use, and could pass its memory budget.
- **Security:** crafted HTTP/2 frames could take a node past its memory budget. Hostile tokens could block deploys, and a flood of connections cut the handshakes of callers at other addresses.
  A token that is newer than a restarted cluster's copies now gets `not_serving`, and not `unauthenticated`.
- With long epochs, a request whose timeout left no time for a second run could be refused however often it was sent.
- A replica that lacked room for small row sets could stay behind for good under a steady load. It now takes no requests until it has caught up, and says so in a new health report.
- A key that waited for a dead partition got its whole tag refused, and a few other tags by chance. Replicas now report stuck keys, in a new form.
- A deputy whose sequencers all restarted during its ward's outage waited for the ward. It now stores the entries of a ward that has no leader, in a third log in the same files.
- While the logs could not be trimmed, idle epochs grew a sequencer by 30 to 60 MB an hour. They now stop once their share is full. Status broadcasts have one more field.
- A lender could pass its share for loans by one row set for each host and token. While the share is full, a row set now waits unless it fits in its token's reserve.
- Under heavy writes, a slow replica that fetched state got callers refused, or never caught up. Nobody waits for it now: its siblings archive what it must replay, on up to half their memory budget's worth of disk.
  Siblings have new messages for that. The counter `asked_for_patience` has given way to `archive_stored`, `archive_overflowed` and `archive_replayed`.
- **Security:** a token that may write could fill a partition's disks, and stop all three replicas. What could add to them is now refused in time, with the new code `disk_full`. Reads, deletions and
  administration go on. Health reports have one more field.
- Two builds of one format version could word an abort differently, and so differ in their hashes. Outcomes, their fuel and the interpreter's version are now pinned to the format. Two traps have new words.
- A long outage of a fee wallet's own partition got all trades that pay the fee refused. Hosts now pool their deposits for it, in memory that does not grow with the outage.
  Epoch records, batches, slices, status broadcasts and checkpoints each have a new field.
- In an overload, requests were answered, and run, seconds after their timeout. A timeout now counts from when the request is read, and a flood that a sequencer cannot take in is refused as `overloaded` after about 100 ms.
- A request that timed out in line or lay unread was refused as `no_leader`. It now gets the reason that held it up, or the new code `late`. A date that is far ahead gets the new code `date_ahead`.
- A token rested for long requests that had expired in line and never ran, and could starve that way.
- The copy of a second call under one id ran again if a proxy held it. A dated copy now runs only if it arrives within 10 s of `sent_after_ms`, and the clients date each copy afresh.
  They remember the first date of a call that has no outcome, which `first_sent_ms` and `--first-sent-ms` carry to another process. They send no write while they do not know the log's time.
  A change to a token with a date in the future is `invalid`.
- A cut between two lanes, or two members of a lane that could send but not hear, stopped every partition. Loans and results now go round a cut, and an entry is ordered only once a deputy holds it.
  Sequencers have two more messages, and one more field in their status broadcasts.
- All requests ended up refused while a lane had one sequencer left, or while a lane and its deputy were both down. A deputy now writes the watermarks of a lane that has no leader, in a new form.
  With three lanes or more each lane has two deputies, and the shares of memory for the log and for slices are 8/11 of what they were.
- **Lost writes:** a copy of a sequencer's folder that ran on an operator's word left its original free to vote, and so did a backup beside an original that had stopped while it rejoined.
  `--trust-disk`, `recover` and `disks_never_restored` now enrol too, which takes 1.5 s if a peer is silent. An enrolment is one number, raised twice, in logs, notes and messages.
  They also count a sequencer's restarts under its note, so that a copy which takes over with no reboot outdates its original too.
- A quota of records that filled just before a quiet moment was reported up to 100 ms late, and so was passed by a few more records.
- **Security:** a revoked root token could found a lane again, if the lane and its first partition were on empty folders. The first node now has to reach every node, and find it empty.
- **Lost writes:** a former cluster's processes could capture an empty node, if all of them had moved. Such a node now waits until its cluster file lists one of its peers.
- With every node up, keys that were only backlogged, and partitions whose task queue was full, were called `partition_unavailable`. They now get `hot_key` and `overloaded`. Replicas have one more message.
- A request could run twice if its repeats were refused for longer than `request_ttl_s`, as after a deposit on a partition that was down. A request with an id is now looked up before it is refused.
- While a partition was down, the others kept twice their usual idempotency records, and refused honest callers. They now keep only those that the outage concerns.
  Records, service marks, checkpoints, replicas' reports and sequencers' broadcasts have new fields.
- **Security:** a read-only token could stop checkout with reads of absent keys or scans over deleted rows. Each token's loads now queue apart, and one that wants more than its share of the disk is
  refused as `overloaded`. A replica's health and a reconnaissance query have one more field each. Absent keys within a declared prefix no longer take quadratic time.
  A token's loads also yield the processor while they are many.
- A replica answered wrongly if a stored row had vanished, was an older version or had come back, or if a bit had flipped in its cache. Every stored key now has a second entry, its *witness*, which
  [doubles the reads and the entries on disk](bugs/r2-changed-row.md). A cached row takes 8 bytes more, and a replica replays from its store if one has changed.
- **Security:** a caller could make two values with one state hash. The hash is now keyed by a secret of the cluster, so all hashes are different. `GetStanding`, and so `lockstep replace`, needs an admin's token.
- **Security:** any reader could keep the replicas scrubbing their stores. `scrubbed_since` now needs an admin's token. With another, `lockstep verify` only compares hashes, and says so.
- **Security:** a token that may not read could tell the size of rows from a call that touched a key of over 1,024 bytes. A call that discovers its keys now aborts on such a key even under a declared prefix.
- **Security:** a token that may not read could spell out other players' keys from the answer `too_large`. What it declares no longer decides its answer. A traced transaction has one more field.
- One read of 200 partitions had each loan sent dozens of times, and held up checkout. A replica now probes for late row sets, and requests at most 4 MiB at once. Those messages have changed.
- A copy of a request that a proxy held beyond `request_ttl_s` ran again, and a held change to a module or a token could undo a later one. Requests have a new field, `sent_after_ms`,
  which the clients set from the new `log_time_ms` of answers, statuses and descriptions. A copy that is too old gets the answer on record, or the new refusal `too_old`.
  A date that is far ahead of the log is refused as `date_ahead`.
- **Lost writes:** a request under an id that another request had used could be answered *saved*, and never ran. A request with an id is now *saved* only if it has the new field
  `id_is_random`, which the clients set for the ids that they make. Under a chosen id, `saved_only` waits for the outcome, and a timeout gives *unknown*.
- With constant data, a replica's folder could reach 3.3 times the data, and all three stopped on full disks. The store now compacts in levels, which [costs more CPU](bugs/h15-disk-amplification.md).
- A replica answered from a stored row that had changed, and `lockstep verify` passed. Each stored row now ends with a checksum of 4 bytes, and differing results make
  replicas check themselves, by a new message. `verify` has every replica read its whole store, through the new `scrubbed_since` of `GetHash`, and exits with 9 if one is damaged.
- While one partition was down, requests could queue without bound on healthy ones and stop them: past 256 stuck tags, as look-ups of a stuck id, or behind an aborted deposit.
  Replicas now report every stuck lock, in a new form.
- **Security:** a revoked token could write for a moment if all nodes restarted from old copies of the tokens, or none. Sequencers now wait for the catalog's. Gossip has one more message.
- **Security:** calls without keys that took turns among large modules froze a partition.
- A module could not be rolled back, nor a procedure disabled, while the API's memory was full.
- The key `\xfflockstep/tokens` is refused as `invalid` again, as the API's description has always said.
- A token that overloaded a partition with a mix of small and large calls got as little as 15% of its time, and could hold up other tokens' trades for over 100 ms.
- A bulk load got the same token's small requests refused. The last eighth of a token's quota of the log is now kept for those.
- While the logs could not be trimmed, a light load took sequencers past their memory budget. Epochs now have a share of it.
- **Security:** large reads that were hosted by many partitions took all three replicas of their lender past their memory budget.
- One dead or fetching replica could fill a log or a sent log and get every request refused for minutes, deadlock a lender with its host, or take sequencers past their memory budget.
  What is kept for it now gives way before any caller is refused, and a state transfer follows its donor's writes. A log or sent log that fills asks for checkpoints.
  There are three new messages for that, and the messages of a state transfer have changed.
- A replica that could send but not hear could keep its zone's other partitions from getting its partition's loans in time.
- After a lane's outage, a sequencer could refuse one kind of request as `overloaded` for ever.
- **Lost writes:** a blank block at the end of a sequencer's log passed for a torn write. The log now notes its durable end in a new file, `data/end`.
  Each write to the log takes [two syncs](bugs/l5-blank-block.md) and not one, and `log_sync_seconds_total` counts both.
- **Lost writes:** a deposit cut a long value to 128 bytes. It now keeps the whole value. A return that holds deposits has a new meaning. While deposits into long values wait their turn, only some epochs have a hash.
- A request that only deposits on a partition no longer waits while that partition is down, up to a bound on the sequencers' memory. Status broadcasts have one more field.
- With a fee wallet, one partition that paused for a second got the trades of all the others refused. Deposits that wait now merge, and go on for any length of
  outage. Checkpoints hold them in a new form.
- **Security:** a replica that was slower or had a larger budget switched off its siblings' quota of idempotency records, and they ran out of memory.
  The smallest budget in a partition now sets the quota. Siblings send each other one more message, and checkpoints have one more field.
  Replicas that hang behind a dead sibling keep the quota too.
- **Lost writes:** nodes deleted sound data after an edit of `identity`, the removal of an empty folder, or a failed sync of RocksDB's manifest. None of these
  counts as damage now. A store that does seem damaged is [set aside](../docs/runbook.md#damaged-data) as `doubted-N` until the node has caught up. `data/staging` is gone.
- A leader that kept its majority, but was cut off from some lanes or replicas, stopped the trimming of every log and then all service. The others now pass on
  what it cannot hear, and a lane's leader that cannot assemble hands over. Status broadcasts have changed, and sequencers send one more kind of message.
- A sequencer whose disk hung reported perfect health, and its memory grew without bound. It is now unready, says why, and takes no entries until the disk moves.
  A replica copies the end of RocksDB's manifest to `data/tail`, so that damage there no longer deletes its newest tables.
  A start goes back to exactly that copy, so that a power cut after a compaction cannot make a sound store look damaged. Tables have a second name for this, `NAME.kept`:
  copy a replica's folder with `cp -a` or `rsync -H`, which keep hard links.
- **Lost writes:** a sequencer that had run on another folder or machine, and then returned to its first, could vote with the log that it had left there.
  A member now [enrols with its peers](../docs/guarantees.md#when-a-log-is-trusted) before it rejoins. Logs, notes, epochs and the messages of consensus carry the enrolments.
  `--trust-disk` does not override an enrolment, so a backup from before one needs `replace --adopt-log` as well.
- **Lost writes:** sequencers on empty folders began a second history, and a process of a former cluster with the same id could make the logs drop
  what no replica had stored. **A new cluster now waits for `lockstep init`,** which `lockstep up` runs for a new folder. Each folder has a new file,
  `founding`, and nodes state their [founding](../docs/guarantees.md#a-cluster-is-founded-once) in the handshake. A replica whose `data` is empty waits for a sibling.
- **Lost writes:** `lockstep replace` accepted a sibling that served from memory, though its stored checkpoint was too old to restart from. It now waits for one that could restart,
  and for the next checkpoint of one that serves alone.
- **Lost writes:** an empty replacement machine could vouch for another member's old disk. A member that has lost its data now counts as a silent one.
- **Lost writes:** a name that `lockstep replace` gave back to a former machine voted with the log that it had left there, if `disks_never_restored`, `recover` or
  `--trust-disk` vouched for that disk. Such a log now counts as lost. To bring back an old disk on purpose, pass `--adopt-log`.
- **Security:** one token could exhaust a node's memory, stop a partition with slow calls, or shut it with idempotency records. Work is now
  [admitted by cost, and shared between tokens](../docs/fairness.md).
- **Security:** one token could overdraw the API's memory with long paths, shut out all others, and then not be revoked. Every call now finds room first.
  Administrators, status, metrics and health checks have room outside the tokens' pool.
- **Security:** a read-only token could take a node past its memory budget with unread errors that quoted a long method name, or with pipelines whose path was
  spelt with escapes. Errors are now cut short, and a gRPC method's name is never percent-decoded.
- **Security:** a revoked token kept its connections and their memory. They are now closed after about 10 s.
- Clients that stayed connected after a burst of calls used up their token's share of a sequencer for good. Such a connection is now sent HTTP/2's `GOAWAY`.
- **Security:** one flipped bit in one node's `tokens.json` could make the whole cluster ignore revocations. The table of tokens and `root.hash` now have checksums, and the
  catalog overrules any copy. The table's encoding and its gossip have changed. An earlier `root.hash` is refused: delete it, and run `lockstep certs`.
- A tag whose rows came and went could take 44 times the memory that the cache counted for it.
- `saved_only` writes that arrived together were refused as `overloaded` on an idle cluster. Those for which there is no room now get their outcome instead.
- **Security:** any local user could keep a sequencer from starting, with a file in `/dev/shm`. The sequencer now starts without its note, and warns.
- **Security:** a node's status named hot and stuck keys to tokens that may not read.
- **Security:** a burst of cheap calls could freeze a partition for half a minute, through a host function that paid only afterwards, or through modules that had to be compiled again.
  Host functions now pay first, so a call that lacks the fuel may end as `out_of_fuel` where it ended with another error. Calls that must compile give way to short ones.
- **Security:** thousands of busy tags that shared one tag could stop all sequencers for a second.
- Large requests that waited for a dead partition could fill a healthy partition's memory for loans or for tasks, and stop it for the whole outage.
- Ordinary trades were refused beside large swaps, large items or large reads of the same token, and beside a drop if a second token was active.
- **Security:** reads that name many partitions were charged as if they named one, and could take a replica past its memory budget.
- **Security:** a read-only token could stop a partition by scanning a prefix under which it had asked for many absent keys.
- A request could run twice if an outage of one of its partitions outlasted `request_ttl_s`. An id's record now ages only while its outcome can be learnt.
  Lanes' logs have a new kind of entry, and slices, checkpoints, replicas' reports and sequencers' broadcasts have one more field.
- A call with `discover` could abort as `too_large` for rows that it never touched, and one that needed over 4,096 keys was told to retry. Transactions in the log
  now say whether they hold guesses.
- `lockstep deploy`, `rollback`, `disable` and `enable` could print "saved" and exit with 0 without sending the change, and so could `get` and `verify` without a result.
  *Saved* now exits with 5 unless `--saved-only` asked for it. Reads, listings and look-ups end *unknown* in its place, and all three clients refuse a change that they did not send.
- At its quota of records, a token could not learn the outcome of a request that had committed. A repeat is now answered from its record, through a new kind of transaction.
  The program's help and the clients' examples no longer take a refused repeat for proof that the request did not run.
- A deploy, roll-back, disable or enable with version 0 could lie at a paused sequencer beyond its timeout, and then undo a later change. So could a change to the tokens. Both are now refused.
  The Rust client refuses to send version 0, since it may send a request twice.
- A call that discovered a few dozen keys was always refused as `stale`.
- Every checkpoint stored the code of all modules again, and a large catalog took replicas past their memory budget.
- A replica whose inbox of loans was full could fall further and further behind.
- While a partition was down, a sequencer's log could take three times its share of memory.
- A partition's buffer of rows for other partitions could pass its share of memory, and one token that filled it got other tokens refused.
- A partition whose buffer of rows for other partitions was full learned only up to two seconds late that it could empty it, and refused requests meanwhile.
- The Rust client never gave up a TLS handshake with a frozen node. `lockstep replace --host ::1` stored an address that locked out every command.
- `lockstep status` called a large, healthy secure cluster unavailable. Certificates expired with no warning: status, metrics and an alert now give 60 days' notice.
- A secure node could abort while it was stopping.
- A dead lane made most trades fail on the partitions of the other lanes.
- Renewing certificates after `lockstep replace` issued them for the old address.
- With an `epoch_interval_ms` over 500, sequencers reported that they were not serving.
