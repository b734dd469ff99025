# Journal

One file for each decision: the problem, the options with their numbers, the choice, and the wrong guesses.

| | |
|---|---|
| [ordering](ordering.md) | lanes and an epoch log; log time; where a request id lives |
| [the configuration](configuration.md) | one numbered value in the epoch log; restating it; formats that can gain variants |
| [eras](eras.md) | changing the number of lanes, by closing the logs and restarting on the same stores |
| [rebalancing](rebalancing.md) | an overloaded partition sheds slots by itself; measuring demand; a bound on what one token can cause |
| [moves](moves.md) | slots that move as row sets; equal pages without a lock; partitions that join and retire |
| [time and rolls](time-and-rolls.md) | one rule for a majority of wall clocks, and seeds from request ids |
| [ranges](ranges.md) | pages of a prefix; what a shared loan must hold; deleted rows at the front |
| [reads outside the log](reads.md) | barriers and floors in place of clocks; a read's own rows in place of finished epochs |
| [watches](watches.md) | a prefix's own writes in place of the change log; a fresh copy as the one remedy; prompt replicas |
| [timers](timers.md) | rows in 16 queues, keys that do not depend on the time, and reads without locks |
| [inserted keys and sent calls](sent-calls.md) | a key that holds its position is new; one row for each sender, in the timers' queues |
| [the kits, and what operators see](kits-and-operators.md) | a compiler transform; a Rust kit without `std`; metrics by procedure; the console's history |
| [the trial of 0.2](trial-of-0.2.md) | a new operator's trial, from the documents alone |
| [a review of the manual](review-of-the-manual.md) | an independent review, by a model, of what the shorter manual lost, and of its promises beside the last release's |
| [full fleet](full-fleet.md) | 10 GB on machines of one core, and then 600 of them |
| [whole fleet](whole-fleet.md) | 500 machines, through to a complete check |
| [a quicker build](quick-build.md) | RocksDB in a program of its own, and no profile in the repository |
| [where the time goes](where-the-time-goes.md) | each stage and machine at Kestrel's peak, beside its limit |
| [packed replicas](packed-replicas.md) | many replicas in one process, on as few threads as keep up |
| [containers and load balancers](containers-and-balancers.md) | memory limits, the delay before a stop, and calls that a node forwards |
| [outside the core](outside-the-core.md) | what a trade costs the sequencers, the API and the client: compressing once, naps, and what is left |
| [trailing replicas](trailing.md) | one pipeline, the hedge, and how a wrong loan is found and undone |
| [thirty machines](thirty-machines.md) | what the fleet showed, and which switches helped |
| [data says its format](data-says-its-format.md) | a store is converted as it is restored, and logs are founded only on marked data |
| [a quicker suite](quicker-suite.md) | parts side by side, slow builds kept between clones, and six threads that spun |
| [the thin clients' links](links-of-the-thin-clients.md) | how Java and C# choose and prove a sequencer |
| [the tests of 0.3.1](independent-tests-of-0.3.1.md) | 31 finds, the changed tests, and the leads |
| [request ids](request-ids.md) | dated ids and receipts, in place of records that age |
| [lines of an export](export-lines.md) | carrying receipts and timers without breaking readers |
| [records on disk](records-on-disk.md) | keeping only an index of dated ids in memory |
| [eight cores](eight-cores.md) | a profile of even trades at full speed: memory, time slices and many small costs |
| [what a slow trade waits for](bursts.md) | a trace of the tail on one machine, and spreading checkpoints, merges and discards over time |
| [procedure runtime](procedure-runtime.md) | a WebAssembly sandbox with nothing to restore (its choice of engine is superseded by compiled procedures) |
| [storage](storage.md) | checkpoints by ingestion, and why the log is our own |
| [our own tables](own-tables.md) | the store that replaced RocksDB: tiered merges, a witness for each block, and runs with 10 GB |
| [packs](packs.md) | a small tag as one record; how the first read finds a tag's form; hashing rows in batches |
| [bulk stores and hashes by slot](bulk-stores.md) | a builder that writes each byte once; sums for each slot; who may see the rows hash |
| [change log and snapshots](change-log.md) | entries at the host, pending entries in the checkpoint, and a pause for an exact state |
| [export and import](export.md) | a lease on recording, a spare snapshot, and the first record of progress, which [L15](bugs/l15-import-after-resize.md) replaced |
| [the change feed](feed.md) | replicas filter, a sequencer merges, and the cursor is the only state |
| [backup and restore](backup.md), [what can be restored](backup-promises.md) | replicas upload without an election, every hole must be explained, and hosts restore from one deed |
| [the replay of power cuts](power-cut-replay.md) | 55 cuts with every request settled; why unsettled requests make a replay differ |
| [absent keys](absent-keys.md) | why a scan pays only for the rows that exist |
| [reconnaissance](reconnaissance.md) | reconnaissance queries, and validating keys and not values |
| [cohorts](cohorts.md) | calls that undo each other are discovered together; queries that fed on delay |
| [driver](driver.md) | sockets, timers and the API's cost |
| [compaction's pace](compaction-pace.md) | a filter that sleeps by the monotonic clock, in place of RocksDB's rate limiter. Superseded |
| [data of real size](real-size.md) | the base level, state transfers that write once, reads that yield to compaction, and the store's cache |
| [serving HTTP/2](http2.md) | h2 without hyper, so that small frames can be held back; the libraries' other defaults |
| [honour or refuse](honour-or-refuse.md) | headers, bodies and protobuf fields that were dropped; secrets and lost output |
| [certificates and files](certificates-and-files.md) | renewals, outside CAs and changing the CA; byte order marks; `data` on another volume |
| [client and benchmark](client-and-benchmark.md) | when to hedge, and counting honestly |
| [ids in the clients](ids-in-the-clients.md) | dating ids without asking the time; names, forks and proxies |
| [clients that install](clients.md) | TypeScript, blocking Python and Go's path; every feature timed through every interface; copies that share a call |
| [first version](first-version.md) | `v0.1.0` and its figures |
| [earlier figures](earlier-figures.md), [the fixes up to format 13](format-13-fixes.md) | what the report and the changelog said of earlier commits |
| [recovery](recovery.md) | checkpoints in mid-epoch, dead partitions, fetching state |
| [transfer by files](transfer-by-files.md) | a state transfer copies tables, follows with checkpoints, and is proven while the replica serves |
| [catching up](catch-up.md) | one retry schedule for five protocols, and what still differs between them |
| [what a replica asserts](executor-invariants.md) | what panics, what is a fault, and what is repaired |
| [stuck work](stuck-work.md) | requests that wait for a dead partition give up their memory; room is reserved before a loan is fetched |
| [dead lanes](dead-lanes.md) | silence is not health; a deputy that keeps the logs trimmed; long epochs |
| [old disks](old-disks.md) | recovery peers, and the one case that no protocol can tell apart |
| [lost data and recovery](lost-data.md) | why an empty machine is no recovery peer, and `lockstep recover` |
| [announced stops](announced-stops.md) | a sequencer hands its note to a peer; nine members of the epoch log against five |
| [registrars](registrars.md) | replicas remember the sequencers' starts, and clients notice a history that went back |
| [the model check](model-check.md) | consensus as a crate, and an exhaustive search of the old-disk rule |
| [replacing machines](replacing-machines.md) | one name, one live process |
| [migration](migration.md) | the old program finishes its logs on copies, and a new history begins on converted stores |
| [one protocol](one-protocol.md) | an upgrade is a change of era, and the previous program runs until then |
| [rolling upgrades](rolling-upgrades.md) | every node promises a format before the log raises it |
| [copied folders](copied-folders.md) | a copy of a folder is not the node |
| [pinned founding](pinned-founding.md) | one cluster file founds one cluster |
| [protocol in the driver](protocol-in-the-driver.md) | making fencing, gossip, request ageing and shedding pure, and simulating them |
| [bugs](bugs.md), [fuzzing](fuzzing.md), [seeds and planted bugs](seeds-and-planted-bugs.md), [the latest check](final-check.md) | what was wrong, and what found it |
| [random streams](random-streams.md) | a seed keeps its faults and load when the protocol changes; stories that passed by their draw; what a seed costs |
| [simulated costs](simulated-costs.md) | work takes time in the simulator; bounds on memory; service during a fault; the crowd's collapse |
| [hot keys](hot-keys.md) | bundles, renewals, direct loans, floods |
| [contention](contention.md) | gateways name a contended set's host; two rounds; a cadence for bridges; what took a backlog for a failure |
| [skew](skew.md) | busy players stay home and their crossings keep a cadence; a summary beside each crossing trade |
| [busy inventories](busy-inventories.md) | fences for large tags, ranks for long keys, results sent together, and quicker contended runs |
| [beats](beats.md) | two beats on their way; no tracking of chance repeats; a backlog of skewed traffic; a crowd that flapped |
| [slow beats](slow-beats.md) | a gate that bounds a beat, later probes for its rows, one cadence for fragments; what a claim waits for |
| [states that feed themselves](self-feeding-states.md) | work that grew with an outage or a replay; where a power cut's seconds go |
| [adds that commute](commuting-adds.md) | deposits: a fee wallet that joins no bundle, and a sum that cannot fail |
| [replay](replay.md) | why a power cut of 200 partitions cost 22 s: a storm of probes, and waits for parts |
| [early takeover](early-takeover.md) | a calm group suspects its leader after half of the timeout |
| [stragglers](stragglers.md) | the epoch log against waiting for every lane; throttling; timeouts; coming back |
| [overload](overload.md) | a window that follows the answers, and cheap refusals (superseded by gates) |
| [the catalog](catalog.md) | roll-backs, disabled procedures and revocations that need no particular partition |
| [tenants in the API](api-tenants.md) | one memory budget, a share for each token, and threads for each token |
| [admission by cost](admission.md) | binding allowances, fair shares between tokens, and the hostile-tenant run |
| [gates](gates.md) | one fair queue for each partition, paced by measured waits; what hostile tenants found in it |
| [what a trade costs a sequencer](intake-cost.md) | decoding once, and answers in batches |
| [convoys](convoys.md) | admitting alike requests as one, and what is left of a leader's work |
| [floods](floods.md) | refusing before decoding, and clients that slow down |
| [levelling off](levelling-off.md) | in an overload, refuse a request when it is read or not at all |
| [starved leaders](starved-leaders.md) | the election timer tells a lone hiccup from an overload, and a new flood starts slowly |
| [large requests](large-requests.md) | sharing bytes instead of copying them, and what still stalls a lane |
| [the sent log](sent-log.md) | who is stopped when a partition keeps too many loans, and what enforces the bound |
| [honest mixes](mixes.md) | a test that the limits spare honest users, and what it took to make it see each defect |
| [timers and limits](tuning.md) | one validated place for them, and what seeds found when they shrank the limits |
| [speed](speed.md) | each bottleneck, epochs and lanes, and where the design ends |
| [compiled procedures](compiled-procedures.md) | modules that count their own fuel, on an interpreter and on Winch; an index for one cache miss; why a trade gained so little |
| [the replica's path](replica-path.md) | what one trade or claim costs the core thread; why there is no second, quick path; a design for a bundle as one task |
| [chains and implicit locks](chains.md) | where a drop waits; why each claim keeps its own loan; what a loan costs |
| [streaks](streaks.md) | toward 200,000 claims/s on one key: claims that stay encoded, and compressed logs. The next entry supersedes its part on one core |
| [snapshots](snapshots.md) | a snapshot is a checkpoint and its unfinished tasks' writes, and a base changes snapshots when the disk is tight |
| [cold trades](cold-trades.md) | a replica's roofline at Kestrel's size: thinning the cache, reading ahead, and why neither huge pages nor prefetched code help a rare turn |
| [loads at once](loads-at-once.md) | a cold drop on one core: keys that the store answers from memory, wallets that outlast items, and backlogs that fed themselves |
| [the fleet](fleet.md) | 630 processes on real machines, where messages cost more than trades; three sizes, and the relevance filter |
| [the message path](message-path.md) | a common tick, one frame a phase, learners, and routing around slow machines |
| [the fixed cost of an epoch](epoch-cost.md) | the frames, wake-ups and syncs of one tick |
| [strides](strides.md) | why followers take several epochs at a time, sparse pings, and what a longer tick would give |
| [fewer frames](fewer-frames.md) | strides on uneven machines, rests between ticks, and relief for a full leader; why not more lanes |
| [a sequencer's other threads](sequencer-threads.md) | writers, a planner, flat row sets and extra epochs; why there is no reader |
| [the two commits](two-commits.md) | what the epoch's stage waits for; diversion, a tick that follows the load, and one long round trip across regions |
| [what a tick costs](cost-of-a-tick.md) | its frames and cores; eleven changes tried at random in one run, and what sets the p99 on shared machines |
| [the tail on one machine](tail-on-one-machine.md) | twelve changes to the drivers, none kept, and the stages that are slower than in 0.2 |
| [a zone's loss and return](returning-zone.md) | replays from a sibling, joined probes, and the copies that followed a stall |
| [slow disks](slow-disks.md) | elections timed by measured writes; overlapping syncs, and why three in a row are the least |
| [one sync for a lane's entries](one-sync.md) | why a lane needs no note of its end, and what a restarted member must doubt |
| [words, layout and the edit loop](renovation.md) | the rename, the crates, and `make quick` |
| [reading the tree before 0.2.0](reading-before-0.2.md) | what was removed, what was kept and why, and the golden files |
| [a quicker suite](suite.md) | parts side by side, compiling once, and what stalled |
| [delays and stages](stages.md) | a delay on every link, and timing requests without comparing clocks |
| [the cost of 0.3.1](cost-of-0.3.1.md) | its fixes in turn with 0.3.0: checkout, reads, watches and HTTP as before, and a later feed |
| [security](security.md), [on call](on-call.md), [building on it](building-on-it.md) | tokens, the console, the clients |

## Bugs

One file for each bug of `7b5c920` that has been fixed, wholly or in part: how it showed, its cause, the fix, the test and the cost. The README lists
[what is still open](../docs/known-issues.md), and another entry has [what the fixes cost together](fixes-cost.md).

- [L1. Sequencers on empty folders founded a second history](bugs/l1-second-history.md)
- [L2. One stray status broadcast lost a partition](bugs/l2-stray-status-broadcast.md)
- [L3. A node deleted sound data because it took something else for corruption](bugs/l3-deleted-sound-data.md)
- [L4. A stale folder voted](bugs/l4-stale-folder-votes.md)
- [L5. One blank block at a log's end passed for a torn write](bugs/l5-blank-block.md)
- [L6. A request was answered *saved*, and never ran](bugs/l6-saved-without-effect.md)
- [L7. A deposit destroyed most of a long value](bugs/l7-deposit-cut-value.md)
- [L8. `replace` removed the last replicas that could replay](bugs/l8-replace-beside-old-checkpoint.md)
- [L9. Three narrow ways to a second history, or to a stale vote](bugs/l9-narrow-second-histories.md)
- [L10. A copy that was vouched for left its original free to vote](bugs/l10-vouched-copy.md)
- [L11. `init` began a second history when every volume failed to mount](bugs/l11-init-without-volumes.md)
- [R1. A payment ran twice after a long outage](bugs/r1-outage-outlasts-id.md), superseded by [request ids](request-ids.md)
- [R1. A repeat that was shed for an id's whole life ran again](bugs/r1-shed-repeat.md), superseded by [request ids](request-ids.md)
- [L12. Copies that saw no move sent clients and claims to production](bugs/l12-unmoved-copies.md)
- [R51. A CSV's unknown header was loaded as a row](bugs/r51-unknown-header.md)
- [L40. A payment that met a disabled procedure was lost for ever](bugs/l40-payment-lost-to-disabled-procedure.md)
- [An independent check of ids, copies, founding and migration](bugs/check-of-ids-and-copies.md)
- [R2. A replica with a changed row answered wrongly for ever, and `verify` passed](bugs/r2-changed-row.md)
- [R3. A call with `discover` aborted for rows that it never touched](bugs/r3-phantom-keys.md)
- [R4. Commands reported success for a change that they never sent](bugs/r4-saved-listing.md)
- [R5. A refused repeat was reported as "it did not run"](bugs/r5-refused-repeat.md)
- [R6. A late copy of a deploy undid a roll-back](bugs/r6-late-deploy.md)
- [R7. A copy that was held on its way ran again](bugs/r7-held-copy.md)
- [R8. A replica of a lost history joined the new one](bugs/r8-lost-history.md)
- [H1. A deputy copied nothing forward for ever](bugs/h1-endless-copy-forward.md)
- [H1. One dead or recovering replica stopped every request](bugs/h1-retention.md)
- [H1. A slow replica got callers refused, or never caught up](bugs/h1-slow-replica.md)
- [H2. With a fee wallet, one paused partition froze all the others](bugs/h2-fee-wallet-froze-trades.md)
- [H3. The report of stuck locks kept a replica behind](bugs/h3-report-kept-replica-behind.md)
- [H3. Stuck keys spread until every partition had stopped](bugs/h3-stuck-keys-spread.md)
- [H4. A leader with a few bad links stopped the trimming of every log, and then all service](bugs/h4-half-cut-leaders.md)
- [H5. A cut between two lanes stopped the lanes that it did not concern](bugs/h5-cut-between-lanes.md)
- [H6. A sequencer whose disk hung reported perfect health, and grew without bound](bugs/h6-hung-disk.md)
- [H7. A bulk load shut out checkout](bugs/h7-bulk-load.md)
- [H8. A flow stayed shut for ever after a lane's outage](bugs/h8-line-shut-for-ever.md)
- [H9. Clients lost a cluster for good](bugs/h9-clients-lose-a-cluster.md)
- [H10. A lane's outage ended by stopping the other lanes](bugs/h10-lane-outages.md)
- [H11. Two stalls for which no fix is known](bugs/h11-two-stalls.md)
- [H12. Healthy connections used up a sequencer for good](bugs/h12-connections-ratchet.md)
- [H13. Nothing asked for a checkpoint when a log filled](bugs/h13-nobody-asked-for-checkpoints.md)
- [H14. One read of 200 partitions held up checkout](bugs/h14-wide-read.md)
- [H15. All three replicas outgrew the disk that the documents ask for](bugs/h15-disk-amplification.md)
- [H16. While a partition was down, honest callers on the others were refused](bugs/h16-records-doubled.md), superseded by [request ids](request-ids.md)
- [H17. Ids did not expire on a lane that had one sequencer left](bugs/h17-ids-without-a-leader.md)
- [H18. An empty node waited if every other node had moved](bugs/h18-all-peers-moved.md)
- [H19. Overwrites outrun compaction](bugs/h19-starved-compaction.md)
- [H20. A flood of refused repeats can keep a token's records until its quota is full](bugs/h20-bursts-keep-records.md), superseded by [request ids](request-ids.md)
- [H21. No token could be revoked beside a very large backlog](bugs/h21-no-room-to-revoke.md)
- [H22. Founding a large secure cluster on few cores could stall](bugs/h22-founders-all-called.md)
- [H24. With half of the registrars emptied, a restart waits for an operator](bugs/h24-half-the-registrars-empty.md)
- [V1. Any one token shut out all others, and could not be revoked](bugs/v1-header-overdraft.md)
- [V2. A read-only token took a node past its memory](bugs/v2-unreserved-memory.md)
- [V3. One flipped bit in `tokens.json` made the cluster ignore revocations](bugs/v3-false-token-table.md)
- [V4. One replica switched off its siblings' quota of records](bugs/v4-sibling-hides-quota.md)
- [V5. Reads from disk were charged to nobody](bugs/v5-unpaid-loads.md)
- [V6. Work was done before it was paid for](bugs/v6-unpaid-work.md)
- [V7. A burst of large records passed a partition's share](bugs/v7-burst-of-records.md), superseded by [request ids](request-ids.md)
- [V7. Quotas that could be passed](bugs/v7-quotas-passed.md)
- [V8. Untrimmed epochs had no share of memory](bugs/v8-untrimmed-epochs.md)
- [V9. A token that may not read can learn other players' keys](bugs/v9-keys-in-status.md)
- [V10. Any local user could keep a sequencer from starting](bugs/v10-note-squatter.md)
- [V10. A revoked token kept its connections](bugs/v10-revoked-hoard.md)
- [V11. Single bytes between other HTTP/2 frames took a node past its budget](bugs/v11-crafted-frames.md)
- [V11. A table of tokens that was forged in one folder spread to every node](bugs/v11-forged-table.md)
- [V11. A token that may write stopped a partition by filling its disks](bugs/v11-full-disks.md)
- [V11. One transaction's loans had no share of the budget](bugs/v11-loans-without-share.md)
- [V11. Old versions of modules took memory for ever](bugs/v11-old-versions.md)
- [V11. A full pool blocked deploys, a flood cut handshakes, and a new token was called unknown](bugs/v11-small-gaps.md)
- [V11. A sequencer with a small budget held what one with a large budget had accepted](bugs/v11-smaller-deputy.md)
- [V11. A tag whose prefixes were always in use never left the cache](bugs/v11-tag-never-shed.md)
- [V11. The other items: what did not show](bugs/v11-what-remains.md)
- [V11. Two builds of one format version could word an abort differently](bugs/v11-wording-of-aborts.md)
- [V12. With ten lanes, one dead replica put sequencers in a crash loop](bugs/v12-uncounted-slices.md)
- [V13. Reads alone took a partition's replicas past their budget](bugs/v13-loans-to-every-host.md)
- [V14. A tag whose rows came and went took up to 44 times the memory that was counted](bugs/v14-thin-pages.md)
- [V15. All attacks together get checkout refused](bugs/v15-attacks-together.md)
- [V16. A replica passes the least budget under large values](bugs/v16-large-values.md)
- [V17. Cached rows that outlive their neighbours could take a replica past its budget](bugs/v17-sparse-rows.md)
- [V18. A revoked admin token can list the tokens at a sequencer that has not heard](bugs/v18-revoked-token-lists.md)
- [P1. `saved_only` writes were refused on an idle cluster](bugs/p1-saved-burst.md)
- [P2. A hot key got another key's requests refused](bugs/p2-hot-key-refused-others.md)
- [P3. In an overload, timeouts were not kept](bugs/p3-timeouts-in-overload.md)
- [P4. Busy partitions were called unavailable](bugs/p4-busy-called-unavailable.md)
- [P5. The state hash could be forged](bugs/p5-forged-hash.md)
- [P6. Documents that were untrue](bugs/p6-untrue-documents.md)
- [P7. Operators were told the wrong thing, or nothing](bugs/p7-operators-told-wrong.md)
- [P8. A replica ended if a bit flipped in its cache](bugs/p8-cached-row-changed.md)
- [P9. A new token is refused by a node that has not heard of it](bugs/p9-new-token-refused.md)
- [P10. A change that names a forgotten version is not answered as promised](bugs/p10-forgotten-versions.md)
- [A block of the change log lacked entries](bugs/change-log-hole.md)
- [A lost batch shut its sequencer's gate](bugs/lost-batch-shut-gate.md)
- [H3. Copy-forwards that freed nothing](bugs/h3-wasted-copies.md)
- [T1. With tiny shares, a backlog of deposits never drained](bugs/t1-backlog-never-drained.md)
- [T1. Seeds that failed](bugs/t1-failing-seeds.md)
- [T1. A fetch of state chased the newest records for ever](bugs/t1-fetch-chased-records.md)
- [T1. A follower's log passed its bound](bugs/t1-followers-log.md)
- [T1. A sent log passed its share](bugs/t1-sent-log-bound.md)
- [T1. A replica with a wrong copy of moved slots was never repaired](bugs/t1-wrong-copy-never-repaired.md)
- [T1. More tests that passed by their draw](bugs/t1-stories-by-draw.md)
- [T2. Tests that were eased](bugs/t2-eased-tests.md)
- [T2. A mix raced its own outage](bugs/t2-mix-raced-its-outage.md)
- [T2. The model check ran out of memory](bugs/t2-model-check-memory.md)
- [T2. The story of an overload passed by luck](bugs/t2-overload-story.md)
- [T2. Stories that passed by their draw](bugs/t2-stories-by-draw.md)

## Bugs of 0.2.0

[The independent tests](independent-tests.md) says what found them, and what all fixes together cost. See also [the test of format 19's outcomes](independent-test-of-outcomes.md), [that of packing](independent-test-of-packing.md), [that of inserted keys](independent-test-of-inserts.md), [the earlier verdicts on every promise](earlier-verdicts.md), [that of the chart and the manual](independent-test-of-the-chart.md), [that of watches, sent calls and the proxy](independent-test-of-storefronts.md), [that of the rarer operations](independent-test-of-rare-operations.md), [the contradictions](contradictions.md), [the eased tests](eased-tests.md), [the leads on storage](storage-leads.md) and [three reports of refusals](bugs/refusals-tried-again.md).

- [L13. A resize deleted the folders of a live partition, or dropped a live lane from the cluster file](bugs/l13-resize-deletes-live-folders.md)
- [L14. A forgotten `join` shut out a live lane or partition](bugs/l14-stray-join.md)
- [L15. An import that was resumed after a resize missed rows](bugs/l15-import-after-resize.md)
- [L16. An import ran timers before their rows were there](bugs/l16-import-ran-timers-early.md)
- [L17. Repeating an import that had failed at its end overwrote later writes](bugs/l17-import-repeated-at-its-end.md)
- [L18. A backup was healthy while nothing in it could be restored](bugs/l18-bases-miss-moved-slots.md)
- [L19. A restore went back to an old shrink](bugs/l19-restore-falls-back-to-a-shrink.md)
- [L20. A backup mixed two histories](bugs/l20-two-histories-mix.md)
- [L21. A target forgot its retention](bugs/l21-retention-is-forgotten.md)
- [L22. The backup vouched for objects that it had lost](bugs/l22-lost-object-goes-unnoticed.md)
- [L23. A whole backup was unusable without its label](bugs/l23-label-kills-the-backup.md)
- [L24. `backup --stop` gave up after a second, and exited 0](bugs/l24-stop-gives-up-at-once.md)
- [L25. Two flipped bits cost a partition all three stores](bugs/l25-scattered-damage.md)
- [L26. A `replace` that nobody had heard later shut out a node that served](bugs/l26-repeated-replace.md)
- [L27. Clients committed writes in another cluster](bugs/l27-writes-to-another-cluster.md)
- [L28. A slow `backup --stop` stopped a later backup](bugs/l28-stop-hits-a-later-backup.md)
- [L29. Commands did not sync the parents of the folders that they created](bugs/l29-new-folders-not-synced.md)
- [L30. A quiet partition spoiled the backup of a lost history](bugs/l30-quiet-partition-spoils-kept-backup.md)
- [L31. A drill took over the backup of a cluster of 0.2.0](bugs/l31-drill-takes-target-of-old-release.md)
- [L32. `backup --to` on a moved cluster also let a drill's copy in](bugs/l32-invitation-lets-drill-in.md)
- [L33. `status --wait` passed a replica that lacked its checkpoint or its change log](bugs/l33-wait-passes-refilled-replica.md)
- [R9. The id that a command advised was another id](bugs/r9-advised-id-pays-twice.md)
- [R10. Nobody checked which node answered](bugs/r10-who-answered.md)
- [R11. A restore passed for a time that the backup never reached](bugs/r11-time-never-reached.md)
- [R12. Valid transactions with ranges aborted](bugs/r12-valid-transactions-abort.md)
- [R13. An import misread unusual or flawed files, and exited 0](bugs/r13-import-misread-files.md)
- [R14. The TypeScript client dropped arguments](bugs/r14-typescript-drops-arguments.md)
- [R15. Python sent a call's lists as they were later](bugs/r15-python-encodes-late.md)
- [R16. A step of the clocks stopped procedures' time for a year](bugs/r16-clock-step.md)
- [R17. Cursors and marks of a lost history passed](bugs/r17-lost-history-passes.md)
- [R18. A page of the feed lacked transactions when recording went on again](bugs/r18-recording-resumes-under-a-page.md)
- [R19. A pipeline that stayed open hid a roll-back](bugs/r19-open-pipeline-hides-roll-back.md)
- [R20. `verify` printed a wrong hash of all rows during a resize](bugs/r20-verify-sums-the-wrong-partitions.md)
- [R21. A `PUT` over HTTP/1.0 without `Content-Length` stored an empty value](bugs/r21-put-without-length.md)
- [R22. A request that was refused took effect](bugs/r22-refused-behind-a-proxy.md)
- [R23. `delete --prefix` said that it had no effect](bugs/r23-partly-deleted-prefix.md)
- [R24. The AssemblyScript kit built procedures that answered wrongly](bugs/r24-kit-mistakes-handles.md)
- [R25. Until an upgrade is finalised, a change of lanes could cost a feed reader its cursor](bugs/r25-upgrade-refuses-sound-cursor.md)
- [H90, formerly R26. A restore to a time left out earlier writes, after all clocks had been ahead](bugs/r26-restore-after-clocks-ran-ahead.md)
- [R27. A retention of receipts biased rolls](bugs/r27-retention-biased-rolls.md)
- [R28. Rows under the imports' prefix vanished from exports and the feed](bugs/r28-rows-hidden-as-import-progress.md)
- [R29. A late call, a fork or a change of tokens passed a roll-back](bugs/r29-calls-pass-a-roll-back.md)
- [R30. A replica that repaired itself kept its changed code](bugs/r30-repair-kept-changed-code.md)
- [R31. One fast clock drops receipts early](bugs/r31-fast-clock-drops-receipts.md)
- [R32. The first replica's result is believed](bugs/r32-first-result-is-believed.md)
- [V19. A revoked admin token moved the backup, and so all rows, to a target of its own](bugs/v19-revoked-token-moves-backup.md)
- [V20. A restore took its settings from a base up to a day old](bugs/v20-stale-settings.md)
- [V21. A line break in an S3 variable, or an odd answer from the target, killed every replica](bugs/v21-backup-kills-replicas.md)
- [H91, formerly V22. Requests filled a full partition's disks, and its replicas could not start](bugs/v22-deletions-fill-full-disks.md)
- [V23. A burst of `GetRecord` took replicas past their memory](bugs/v23-explain-passes-the-memory.md)
- [V24. A `feed` or `explain` token stopped the backup, exports and others' feeds](bugs/v24-readers-starve-the-backup.md)
- [V25. Every user of the machine could read a secure cluster's rows and secret](bugs/v25-readable-folders.md)
- [V26. One token's timers delay others'](bugs/v26-timer-flood.md)
- [V27. A caller pays only for the rolls that win](bugs/v27-free-rolls.md)
- [V28. A range beside many keys causes unpaid copying](bugs/v28-range-beside-keys.md)
- [V29. `GetRecord` gave the number of another's token](bugs/v29-record-names-the-token.md)
- [V30. An application's token fills the disks with receipts](bugs/v30-receipts-fill-disks.md)
- [V32. A token can use up another's id if it guesses it](bugs/v32-guessed-id.md)
- [V33. A restore to an earlier point revives a revoked token](bugs/v33-restore-revives-revoked-token.md)
- [V34. A page reads all the deleted rows before it, unpaid](bugs/v34-page-behind-deleted-rows.md)
- [V36. A drill's copy of the folders foretells the original's rolls](bugs/v36-copy-foretells-rolls.md)
- [H10. With the default lanes of `up`, one lane's pause froze every partition](bugs/h10-two-lanes-by-default.md)
- [H11. One paused partition stops a drop, and fails a part of a skewed market](bugs/h11-skew-and-drop.md)
- [H25. A drop with bots collapsed, and stayed so with every node back](bugs/h25-drop-collapse.md)
- [H26. One slow replica in each pipeline got a healthy partition's drop refused](bugs/h26-drop-behind-slow-replicas.md)
- [H27. The operator's commands did not know retired registrars](bugs/h27-retired-registrars.md)
- [H28. A timer whose keys took over 3 s to find never ran](bugs/h28-timer-never-ran.md)
- [H29. One legal transaction stopped every reader of the feed](bugs/h29-large-entry-stops-the-feed.md)
- [H30. `disk_full` outlasted the runbook's remedies](bugs/h30-disk-full-outlasts-remedies.md)
- [H31. A backup behind a slow link never caught up, and a restore gave up after a second](bugs/h31-slow-link.md)
- [H31. `backup --to` waited in silence for a target that refused bases](bugs/h31-too-small-target.md)
- [H32. Calls were refused for a dead partition that they did not need](bugs/h32-refused-for-unneeded-partition.md)
- [H33. Without the root token, `resize --dir` failed and `up` never got ready](bugs/h33-revoked-root.md)
- [H34. A node forgot a SIGTERM during a change of lanes](bugs/h34-sigterm-lost.md)
- [H35. A change of the CA shut running clients out](bugs/h35-clients-keep-the-old-ca.md)
- [H35. A change of the CA stopped the feed, and misled the console](bugs/h35-feed-keeps-the-old-ca.md)
- [H36. A change of lanes lost `--trust-disk`, and a restarted sequencer's note](bugs/h36-lost-at-change-of-lanes.md)
- [H37. `up` never got ready on a resized cluster](bugs/h37-up-never-ready.md)
- [H38. Replacements that remembered only each other's former machines never met](bugs/h38-replacements-never-meet.md)
- [H39. A reader of the feed behind a slow link hung for good](bugs/h39-feed-on-a-slow-link.md)
- [H40. The last sequencer that was moved with its folder never rejoined](bugs/h40-last-sequencer-cannot-move.md)
- [H41. An interrupted `up --port`, and then another port, left a cluster that never served](bugs/h41-interrupted-up.md)
- [H42. A shrink ended a running export](bugs/h42-shrink-breaks-export.md)
- [H43. A shrink that could not fit filled its target, until trades there were refused](bugs/h43-shrink-fills-target.md)
- [H44. Timers stopped while their partition served](bugs/h44-timers-without-a-way.md)
- [H45. A client never found sequencers that had all moved](bugs/h45-sequencers-never-found.md)
- [H46. The advice to a host that was restored late left the cluster down](bugs/h46-restore-advice-leads-nowhere.md)
- [H47. A long snapshot takes a small disk's room](bugs/h47-snapshot-takes-the-room.md)
- [H48. One start with the former pin ruined every restored or migrated folder](bugs/h48-former-pin-erases-charter.md)
- [H49. A migration could not fill a lost folder](bugs/h49-migration-with-lost-folder.md)
- [H50. A power cut on one host hung a migration on all others](bugs/h50-migration-waits-for-dead-host.md)
- [H51. A host that missed a migration's last message spun for ever](bugs/h51-migration-never-says-finish.md)
- [H52. Hosts that shared a cluster file were restored as different clusters](bugs/h52-two-first-restores.md)
- [H53. A slot that was appended to could never be moved](bugs/h53-appended-slot-cannot-move.md)
- [H54. A slot that gets large transactions cannot be moved](bugs/h54-large-writes-cancel-move.md)
- [H55. A full partition that lends rows stays full after its rows are deleted](bugs/h55-full-lender-stays-full.md)
- [H56. With a backup on, a partition at its floor cannot be emptied](bugs/h56-full-with-backup-stays-full.md)
- [H57. A full target was never pruned](bugs/h57-full-target-is-never-pruned.md)
- [H58. A replay stopped for ever behind a long transaction](bugs/h58-replay-behind-a-long-task.md)
- [H59. A sequencer that was killed twice took its own log for outdated](bugs/h59-killed-twice-outdated.md)
- [H60. An export behind a slow link failed](bugs/h60-export-on-a-slow-link.md)
- [H61. After a pause, discovery found one key in each run](bugs/h61-discovery-crawled.md)
- [H62. An outage put off a timer's first retry by minutes](bugs/h62-outage-lengthened-backoff.md)
- [H63. An import that replaced large rows by small ones never finished](bugs/h63-import-over-large-rows.md)
- [H64. An import over a slow uplink collapsed](bugs/h64-import-on-a-slow-link.md)
- [H65. A replacement that loses its disk does not catch up by itself](bugs/h65-emptied-replacement-stays-out.md)
- [H66. A stale refusal blocked every `replace`](bugs/h66-stale-refusal.md)
- [H67. An added node on an empty folder reached nobody, once all founders had been replaced](bugs/h67-added-node-empty.md)
- [H68. A removed node's folder stopped a later growth](bugs/h68-leftover-folders.md)
- [H69. Going back from a migration stalled, if a sequencer's folder was empty](bugs/h69-going-back-with-empty-sequencer.md)
- [H70. A replica fetched state for ever if each round outlasted the archive](bugs/h70-round-outlasts-archive.md)
- [H71. A lane whose last entry is damaged on every holder stays down, and no node names the damage](bugs/h71-every-tail-damaged.md)
- [P11. Times within the retention were refused, and a sound backup was called incomplete](bugs/p11-times-within-the-retention.md)
- [P12. An outage ended recording under a reader that kept asking](bugs/p12-outage-ends-recording.md)
- [P13. Neither program could resize a cluster of mixed builds](bugs/p13-resize-in-mixed-builds.md)
- [P14. A row with huge deposits stopped an export from being imported](bugs/p14-export-could-not-be-imported.md)
- [P15. A Python child could not connect after its parent had closed the client](bugs/p15-fork-after-close.md)
- [P16. `lockstep try` committed what a cluster aborts](bugs/p16-try-ignored-limits.md)
- [P17. `certs` certified a host that was commented out](bugs/p17-hosts-file-misread.md)
- [P18. Operators were told that all was well](bugs/p18-signals-stay-quiet.md)
- [P19. A shrink kept the feed's oldest entries, or none](bugs/p19-shrink-keeps-the-oldest.md)
- [P20. After going back from a migration, a node that had an empty folder could not start](bugs/p20-going-back-with-empty-folder.md)
- [P21. A resize deleted the old data that a migration had kept](bugs/p21-resize-deletes-way-back.md)
- [P22. `/v1/changes` accepted `from` twice](bugs/p22-from-twice.md)
- [P23. A copy from an export and the feed kept fired timers' rows](bugs/p23-copy-keeps-fired-timers.md)
- [P24. A change to a module that named its version ignored its deadline](bugs/p24-held-versioned-change.md)
- [P25. The repeat of a committed `enable` was refused for good](bugs/p25-repeated-enable-refused.md)
- [P26. The tutorial's board, and the trade history at its start](bugs/p26-tutorial-and-trade-history.md)
- [P27. Three clients took a full token for a lost connection](bugs/p27-full-token-is-unknown.md)
- [P28. `--first-sent-ms` was wrong at both ends of its window](bugs/p28-first-sent-window.md)
- [P29. A migrated copy kept the original's addresses of replaced nodes](bugs/p29-migrated-copy-points-home.md)
- [P30. An `up` that was killed as it started left nodes running](bugs/p30-killed-up-leaves-nodes.md)
- [P31. No backup started on an S3 server that refuses conditional writes with 400](bugs/p31-conditional-write-refused.md)
- [P32. Root's `backup --to` locked the operator out of the folder](bugs/p32-root-locks-operator-out-of-backup.md)
- [P33. `backup --stop` failed on a slow but sound target](bugs/p33-stop-fails-on-distant-bucket.md)
- [P34. With a retention of receipts, a reused id can end *unknown*](bugs/p34-reused-id-unknown.md)
- [P35. `explain` differed for an application's invalid key](bugs/p35-explain-differed.md)
- [P36. `backup --to` refused a folder whose parent cannot be listed](bugs/p36-backup-under-closed-parent.md)
- [P37. Expired receipts counted again after a restore](bugs/p37-restore-revives-receipts.md)
- [P38. After a change of lanes, an overload is refused as `no_leader`](bugs/p38-overload-called-no-leader.md)
- [P39. An update aborts by 0.2.0's rules after the epoch that `finalise` prints](bugs/p39-finalise-keeps-old-behaviour.md)
- [P40. A burst is refused as `partition_unavailable`](bugs/p40-burst-called-unavailable.md)
- [T1. Bulk rows took too long to move in tiny pages](bugs/t1-bulk-rows-in-tiny-pages.md)
- [T1. An empty replica had "another configuration at epoch 0"](bugs/t1-empty-store-in-a-new-era.md)
- [T1. Pages and configurations passed the check's bound on memory](bugs/t1-pages-and-configurations-beyond-the-bound.md)
- [T1. The remnants of dropped loans can pass the inbox's share](bugs/t1-remnants-beyond-the-inbox.md)
- [T1. A node stopped with "run a newer build"](bugs/t1-replaced-machine-on-the-old-build.md)
- [T1. A result went to a lane that had been removed](bugs/t1-result-for-a-removed-lane.md)
- [T1. A follower with a slow disk passed its share for the log](bugs/t1-unsynced-entries-beyond-the-share.md)
- [T2. Checks of the simulator that had been eased](bugs/t2-eased-simulator-checks.md)
- [T2. A test of replacements failed on a stalled disk](bugs/t2-replacements-on-a-slow-disk.md)
- [T2. The script of unfinished bodies lost its connections](bugs/t2-unfinished-bodies.md)
- [H72. A resize gave up on one look at a node](bugs/h72-resize-looks-once.md)
- [H73. A token that was lost in a roll-back waited for ever](bugs/h73-lost-token-waits.md)
- [R33. A client wrote on after the loss of what the feed had shown it](bugs/r33-feed-raises-no-mark.md)
- [H74. Joining as root stopped a backup to a folder](bugs/h74-roots-folders-stop-backup.md)
- [H75. After running as root, a sequencer kept no note](bugs/h75-roots-note.md)
- [P41. Clients refused a sound `ca.pem`](bugs/p41-clients-refuse-sound-ca.md)
- [P42. After lanes were removed, the Rust client called a revoked token `unreachable`](bugs/p42-rust-hides-revocation.md)
- [P43. During a rolling upgrade, the feed shows an import's progress rows](bugs/p43-feed-shows-import-progress.md)
- [R34. An import exited 4, "no effect", after loading rows](bugs/r34-partly-done-exits-4.md)
- [H76. A change of lanes stranded every replica](bugs/h76-retention-strands-lane-change.md)
- [T1. One write could cancel a move, with a tiny share for notes](bugs/t1-write-beyond-the-notes.md)
- [H78. One cut link made changes of the configuration fail](bugs/h78-cut-link-blocks-configuration.md)
- [H77. A feed reader with short timeouts stayed at a hung sequencer](bugs/h77-reader-stays-at-hung-sequencer.md)
- [H79: the TypeScript client could not reach a cluster on IPv6](bugs/h79-typescript-on-ipv6.md)
- [H80: hedges of a large write choked a slow link](bugs/h80-hedges-choke-slow-link.md)
- [L34: a repeated restore deleted node folders that had been put back](bugs/l34-repeated-restore-deletes-folders.md)
- [L36: a volume that was mounted late was overwritten](bugs/l36-late-volume-is-overwritten.md)
- [H92: a bad sector stopped a node at every start](bugs/h92-bad-sector-stops-node.md)
- [L35: an incomplete `import --restart` advised a repeat that overwrote later writes](bugs/l35-import-restart-advice.md)
- [R35: the AssemblyScript kit sliced at negative places and printed a large `u64` wrongly](bugs/r35-kit-slice-and-decimal.md)
- [V35. A tag that was only appended to used up the open files](bugs/v35-appended-tag-uses-up-files.md)
- [H81. A backlogged partition gave hardly any snapshot](bugs/h81-backlog-gives-no-snapshot.md)
- [H82. A hung measurement of the disk kept the last replica from answering reads](bugs/h82-hung-measurement.md)
- [H83. A state transfer copied all new records in one stream](bugs/h83-records-in-one-stream.md)
- [H84. A move's target loaded one row for ever](bugs/h84-page-is-never-applied.md)
- [H85. A change of tokens failed in an election](bugs/h85-token-change-in-election.md)
- [P44. Hosts restored replicas with different records of ids](bugs/p44-hosts-restore-other-records.md)
- [R39. Readers of the feed believed a copy of the cluster](bugs/r39-feed-believes-a-copy.md)
- [R40. HTTP drops a raw `#` and all that follows it](bugs/r40-hash-in-url.md)
- [R41. The AssemblyScript kit made a credit of an unsigned debit](bugs/r41-unsigned-debit.md)
- [R42. Python's feed skipped a page after an interrupted wait](bugs/r42-interrupted-feed-skips-page.md)
- [R45. An export took its rows from a copy of the cluster](bugs/r45-export-believes-a-copy.md)
- [R47. Commands believed a sequencer whose configuration was out of date](bugs/r47-stale-configuration.md)
- [R48. A history mark could trail its answer](bugs/r48-mark-trails-answer.md)
- [H86. Python's blocking client hung if a signal's handler closed it](bugs/h86-close-in-signal-handler.md)
- [P45. An upgrade never settled in a cluster that had shrunk](bugs/p45-retired-registrar-never-settles.md)
- [H87. A reader without a cursor kept a resize from moving](bugs/h87-cursorless-reader-starves-resize.md)
- [T2. Six tests failed on a nearly full disk](bugs/t2-full-disk.md)
- [P46. Status did not warn of a retired registrar's certificate](bugs/p46-retired-certificate.md)
- [T2. A test of tokens raced a read of the catalog](bugs/t2-token-shown-twice.md)
- [T2. Two tests failed by chance](bugs/t2-kill-within-an-upload.md)
- [R46. A restore could end early in silence, if the newest copy of a progress was lost](bugs/r46-lost-copy-shortens-restore.md)
- [T1. The last runs of fresh seeds](bugs/t1-fresh-seeds.md)
- [T1. The last kinds of failing seed](bugs/t1-last-kinds.md)
- [R49. After a shrink, status understated the backup's lag](bugs/r49-lag-of-a-removed-partition.md)
- [R36. A restore refused a time that a check had listed](bugs/r36-listed-time-is-refused.md)
- [R37. A check passed after the loss of a segment that came before the first promise](bugs/r37-check-misses-early-loss.md)
- [R38. A restore to the end was refused after a gap, until the first promise](bugs/r38-end-refused-before-first-promise.md)
- [H88. A backup's first base waited for a backlog of changes that no restore needs](bugs/h88-first-base-waits.md)
- [H89. While all sequencers' syncs take half a second, no election succeeds](bugs/h89-slow-syncs-elect-nobody.md)
- [R43. The restore of 0.2.0 took changes of format 18, and their timers never ran](bugs/r43-old-restore-takes-newer-changes.md)
- [R44. While partition 0 was down, status understated the backup's lag](bugs/r44-lag-without-partition-0.md)
- [L38. A bucket that took no deletions gave a backup that could not be restored](bugs/l38-undeletable-bucket.md)
- [H93. S3's passing errors ended a restore, or a backup's start](bugs/h93-s3-passing-errors.md)
- [Stories that failed once the redesigns were merged](bugs/stories-after-the-redesigns.md)
