# Bugs, and what found them

## Found by the simulator

A seed replays only on the code of its time, so each is given as it was before its fix. The first sweep
failed on every seed.

| Bug | Seed, and the check | Fix |
|---|---|---|
| An answer came up to 30 ms after its timeout, because timeouts were looked at every 25 ms. | 0 to 99: unanswered past its timeout | A submission brings the next look forward. |
| A follower panicked inside Raft when it was sent a snapshot: the library refuses to apply what has not synced. | 0, and 163 of the first 300 | Nothing is applied, so we set Raft's applied index ourselves. |
| A new group could commit while some members had never stored a term. One wiped disk then looked like a lost majority, and the cluster waited for an operator. | 41: no recovery | Nobody votes until every member has a term. |
| A replica waited for ever for a dropped row set. Its own report reopened the epoch in the partition's watermark, so nobody said that the row set was gone. | 204: no common epoch | Watermarks only grow. |
| **An id took effect twice.** Each resent copy got a new deadline, so a request that waited long enough outlived the record of its id. | 13, 164, and 33 of the first 1,000 | The deadline is fixed when the request arrives. |
| **A refused request took effect.** One copy was told `id_reused`, and a second ran after the other request's record had expired. | 472 | With a copy unaccounted for, the answer is "unknown". |
| **A partition was lost for good.** Stale word that slices or row sets were gone made replicas with good checkpoints overwrite them with an older sibling's. In the end all three lacked what had been trimmed. | 6, 256, 394, 857: no recovery | "Gone" names what is gone, and a replica fetches only while it still lacks that. A checkpoint counts towards a watermark only if it can be replayed. These went in together, and we did not tell apart which seed needed which. |
| A fetch that outlasted the replay window never ended. The log was kept for the fetch but not for the replay after it, so the replica was stranded again at once. | 113, 617: no recovery | The log is kept for 15 minutes from the start of a fetch, while the replica keeps reporting. |
| Deploys were admitted while a partition was down, so its copy-forward grew without bound. | the story of the partition that is down for minutes | Deploys are throttled too. |
| A rotten row stopped a partition. Two replicas disagreed and went mute, and the third could not settle it because it needed one of them as its donor. | 728, 1308, 1794: no recovery | A replica under suspicion adds up its stored rows. The one that fails discards its state. |
| A late copy of a request for state made a restarted donor offer a second checkpoint in the same session, and the fetcher mixed the two. The hash check caught it, at the price of the whole fetch. | 3418: corruption that nobody had caused | Rows are asked for by checkpoint. |
| **An id got two different answers.** A copy that had missed its deadline was answered from the record, which by then was of a later use of the id. | 6427, 14401, and 5 of 30,000 | An expired copy answers nothing. |
| **A partition was lost with one disk.** Dispatchers work out watermarks apart. One let a row set go that replica A lacked; another, not knowing, counted A towards its majority and left B behind. Only C could replay, and then its disk was destroyed. | 6457, 30570, of some 40,000 | A replica is left behind only as far as the other two have both finished. One that is left behind neither serves nor donates. |
| A replica with a full inbox fell further behind for ever. It asked again for the row sets that it had dropped only at each watch interval, and so completed about one epoch an interval. Only a replay asked sooner. | 671, once seeds shrank the task queue: never serving | A replica that has deferred row sets asks whenever it completes an epoch. |
| The epoch log never elected a leader. Two recovering members fenced it every 500 ms, while its elections had backed off to a second, so each fence cancelled the election that the one before had caused. | 9159: no recovery | A member waits for a whole election before it fences again. |
| A wide read never committed while its token's heavy flow was overloaded. The flow could rest for 4 s, though a heavy request waits only 400 ms, so the flow served one request in each rest and refused all the others. | 4716, 4926 and 7182 with the new message path, and later 2465, 2812 and 7568: fresh requests do not commit | A heavy flow rests for 100 ms at most. Two earlier fixes put requests that need another run before new ones. They starved the new ones instead, and were removed. |

The last fix left a narrow case that no seed reached, in which dispatchers that cannot hear each other still
rely on different pairs. So it was replaced: a lane's leader now works out the watermarks and writes them to the
lane's log, and they take effect with their epoch.

One more came later, from a fix. Once a replica ran nothing while its journal was full, deploys could queue too.
They take no locks, so they lost their order (seed 97). A deploy now always runs at once.

Two checks were wrong as first written, and were corrected:

- A feed from a copy-forward names an epoch behind the truncation point, and has no hash for it. The check now demands only
  that the epoch has been released. The execution results and hashes that follow are checked as ever.
- Only the replica with the rotten row was allowed to report corruption. But a sibling that fetches from it
  rightly does too (seed 246). No other partition may.

The stories of the message path found two more:

| Bug | Story | Fix |
|---|---|---|
| A planned handover made gateways resubmit requests. They took it for a lost leader, or sent to another lane that was handing over too, and the old leader dropped the batches that awaited its tick. | `a_slow_lane_leader_…`, `a_slow_member_of_each_lane_…` | The leader appends those batches first. Its lane's gateways wait for the successor, and trust it to have the log. |
| With all sequencers stuttering alike, the lead moved six times in ten seconds, because some rival always looked quicker for a moment. | `leadership_stays_put_…` | A machine advertises its worst recent latency, and a leader must be outrun for half a second. |

Still open: seeds 4716 and 4926 do not commit their last reads within 30 s. Their share for the sent log, 4 and 8 KiB, is about the
size of one loan, so a lender runs about one epoch for each watermark, and the seed's own load keeps it throttled. Seed 7182 misses the same
demand while its tokens are throttled for their shares, and has not been examined.

## Found around real processes

| Bug | What found it | Fix |
|---|---|---|
| A replica with an old or empty disk answered `/v1/hash` before it had caught up, in its first 400 ms. | the checker's `caught-up` | It is not serving until it has. |
| One flipped bit in the identity file stopped a node at every start. | the checker's flipped bits | The node discards its data and catches up. |
| Two replicas with 4 GiB ran out of memory while 10 GB were loaded. | [the run of recovery](recovery.md) | Nothing runs while the journal is full. |
| A replaced machine that came back never stopped, if all the nodes that it talks to had been replaced too. | the test that replaces every sequencer of a lane, before `replace` was released | A node that cannot reach a peer asks others for news. |
| A limit on file size killed a node by SIGXFSZ, without a word. | writing the tests of failing disks | The signal is caught, so the write fails and the node says why. |
| The test of a request that outlives its sequencer passed even if the retry had a new id, and so could take effect twice. | breaking the client's failover in four ways, of which the test caught three | It compares the ids. |

Fuzzing has found none so far: see [its entry](fuzzing.md).

## On separate machines, with power cuts

16 partitions and 2 lanes, each node on its own virtual machine. `checker load --seconds 210 --seed 11` recorded its
clients beside 16,000 trades and 5,000 claims a second. A power cut drops whatever has not been synced. In turn:

1. power cuts of a sequencer, of a replica, of two of a lane's three, and then of all 54 for some 11 s;
2. a zone cut off for 8 s, and one lane's sequencers cut off from the other's, one way, for 6 s;
3. a sequencer's disk and a replica's at 20 operations a second, for 10 s;
4. a sequencer's machine and a replica's destroyed, and replaced.

| Run | Build | Result |
|---|---|---|
| 1 | an early one | Every answer was right, in 254,106 attempts. But `hashes` and `incidents` **failed**: the new replica ran a newer build, whose messages had changed under the same format version. The version is now 2, and a test fails if the format changes without it. |
| 2 | a late one | **Void.** We started a cluster under the id of one whose processes were still running, and their status broadcasts moved its truncation point. Ids must differ. A sequencer could also ignore a status broadcast from beyond its own head, and does not yet. |
| 3 | `e5baa7a` | Every answer was right, in 242,245 attempts. `hashes` and `incidents` **failed**, because the checker asked for the replaced replica at its old address. So did the benchmark's check. Asked by hand, all 48 replicas agreed. |
| 4 | `e5baa7a` | With the checker corrected, and the same seeds and faults: **all 14 checks pass** on 240,296 attempts, and the benchmark's on 3.9 million commits. `majority` and `caught-up` had nothing to judge. |

In run 4, nothing failed outside two of the faults, and the worst second's p99 was otherwise 117 ms. Claims went on
failing for some 3 s after the power came back to all. And **the one-way cut between the lanes stopped checkout for
all of its 6 s**, in each of runs 1, 3 and 4. We have not looked for a way round it.

## Found by reading

Someone who had written none of the code read it for ways to lose data, or to stop a node with a request.
Each of these was then reproduced, and each fix has a test.

| Bug | Fix |
|---|---|
| **800 small reads killed a partition for good.** Each had an id and found 8 MB, which its record keeps. The offsets of one bucket of records overflowed at 4 GiB, and a replica that replayed them panicked too. | At first, a read with an id was admitted by what it might find, and the same burst left 2.3 GB. See below. |
| **Editing the identity file emptied the node.** The edit fails the checksum and passed for rot, as did any other node's rotted file. Someone who changed a setting that way on every node would have lost everything. | Only a file within three bytes of the node's own counts as rotted. |
| **`--trust-disk` let an empty log vote,** if the node had just discarded its data over a rotted identity file. | The flag lapses then, as it does for a corrupt log. |
| All the execution results of a slice were held at once: 8 MB for each of up to 12,288 reads from one sequencer. | Beyond 128 MiB in a turn, large execution results are dropped and their requests sent again. |
| The cache counted neither long tags nor the ranges that it knew to be empty, so reads of nothing could grow it without bound. | It counts both, and sheds a tag for its ranges too. |
| A reconnaissance query gathered everything that a procedure touched, up to 8 MB for each key or prefix. | It stops at what a transaction may read. |

The reader left these to someone else. The first was reproduced, and the rest traced through the code.

| Bug | Fix |
|---|---|
| Some 260 such reads still shut a partition until their records expired, and about 1,100 calls that each returned 4 MiB would overflow a bucket as the reads had. | A request with a record may return 64 KiB, and beyond that aborts with `too_large`. Weighing reads at admission was then needless, and is gone. The checker's model learnt the limit, since some of its reads with ids pass it. |
| **A value could make all three logs of a lane look corrupt.** It had only to hold the address of a later record, by segment and offset, and wait for its segment to be recycled. | Each log scrambles its addresses with a random salt that never leaves its disk. |
| **A client's retry could take effect twice.** All three clients retried for up to 300 s, whatever `request_ttl_s` was. | Describe gives it, and they give up after half of it. |

Two more were left open for a time. Each was then reproduced at true size, and looking for the same limit
elsewhere found the other two. The simulator's stories tell them with frames of 1 MiB. The format version is now 3.

| Bug | Fix |
|---|---|
| **A shared loan over 1 GiB fitted in no frame, so its host waited for ever.** So did the home of such a return. Worse, the lender copied the loan each time that it was asked for it: with 1.1 GiB, nine nodes took 115 GiB within 90 s, and the kernel killed a replica. | A row set over 16 MiB is only kept. Its receiver asks for it in fragments that double from 1 KiB to 512 KiB, and can go on from another replica. (With a fixed size of 64 bytes, seeds 2254 and 3133 were too slow to recover.) A renewal of that size is not sent. The same loan then took 9 s, and the nine nodes 30 GiB. Another run was stopped, unfinished, when it passed 33 GiB. Larger frames would have kept the copying, and held up Raft's messages behind the loan. |
| A checkpoint's summary holds the kept row sets, and was offered in one message. While they were over 1 GiB, no sibling could fetch state. | A summary is stored in fragments, under a label. The label is offered, and the fragments are fetched like rows. At first their size followed a setting, and at 84 bytes a fetch took 24 s: seed 1913, no recovery. They are now always 256 KiB, so few seeds have more than one, and a story covers them. |
| **4 GiB of records with one expiry overflowed an offset,** and the replica panicked. It took 66,000 of the largest. | A bucket is a run of pages of 4 MiB, and the index points into a page. |
| What a bucket gained between two checkpoints was one stored row, so over 1 GiB of it could not be fetched. | No chunk is larger than a page. |

Row sets that are each small can still add up to more than a frame, in a replica's turn or a router's. That
message is lost like any other, and they are asked for again, about 4 MiB at a time. The memory that either
extreme takes was not bounded until [allowances](admission.md) came.

## Found by a second reading

Each was reproduced on real processes, and each fix has a test.

| Bug | Fix |
|---|---|
| **A write was answered *committed* and never ran.** In `?id=`, bytes that are not UTF-8 were replaced, so `%FF` and `%FE` were one id. A look-up of either found nothing. | Such a query is `invalid`. |
| One read stopped all three replicas for 6 s. It named 990 prefixes, each within the last, and each was scanned anew. | A prefix within one that has been gathered is not scanned. |
| One `view` of 16,000 cold players made every other request wait 200 ms, for minutes. Its sequencer gave up on the reconnaissance query after 100 ms, but the replicas went on, a row a turn, comparing every key with every other. | Replicas drop a reconnaissance query after the same 100 ms, and search its keys. |
| **An id took effect twice.** A hedged copy lay in the socket of a paused sequencer until the record of the other had expired, and got a fresh deadline when it was read. All 20 payments of 20 were made twice. | A deadline now counts from before the pause (the third fix; see below). A copy that is held that long on its way is still not recognised. |

Three were left open for a time, and two more were suspected. The figures are from two partitions and one lane on one
shared machine.

| Bug | Fix |
|---|---|
| **Loans that are kept for replay had no bound.** Two callers, each repeating a cross-partition request that borrowed 8 MB, made the lender keep 800 MiB and take 2.5 GiB within 12 s. | A receiver checkpoints once it has used 64 MiB of row sets. A sender that keeps 256 MiB names the receivers with more than an even share, and what names both is throttled, then refused. The same load peaks at 276 MiB kept and 770 MiB in all, and runs a third slower. It is a bound at admission, since a lender that stopped executing could stop the checkpoint that it waits for. |
| **Answers that are not read were bounded only on a pipeline.** 300 connections that each asked for 8 MB and read nothing took 2.3 GB of a sequencer. | A node has one budget, charged from the mailbox to the socket. The same callers take 420 MiB, and 233 of them are told *unknown*. Callers who keep it spent deny huge answers to everyone else, but not modest ones. |
| 200 cross-partition reads at once of the same 4,096 keys stopped all writes for a second. Three such bursts caused 10 elections. | Half of a sequencer's time went in searching each transaction's loans, which now takes none. That alone cured nothing: 800,000 keys are too many for one turn at any speed. So wide cross-partition transactions share a window of keys. All 600 commit, with no election, and the slowest write took 140 ms. |
| A shared loan scanned nested prefixes anew, each in turn: 8.5 s for 991 of them over 7 MB. | The rows of a narrower prefix are stepped over. |
| RocksDB's `NotSupported` and `InvalidArgument` passed for damage, so a sound store that this build could not open was discarded. | Some 2,500 flipped bits that were noticed gave neither. Only a missing `CURRENT` counts; otherwise the node stops. |

## Found in the note, and in a third reading

| Bug | Found by | Fix |
|---|---|---|
| **Acknowledged writes were lost** when a sequencer ran once as another user and its folder was then restored: [the note left behind](old-disks.md) vouched for the old disk. | the checker, `roll-back-zone-other-user` | A note that cannot be kept is removed, or the node does not start. |
| A state transfer would have kept an old value that a player had made collide with the new, once the state hash was XXH3. | reading, before any run | The fetch compares rows by BLAKE3. |
| With up to four lanes, one slow partition could fill the window that all share, and so block requests to the others. | reading, then a test | A partition has at most three quarters of it. |
| A pause of less than half an id's lifetime could still run it twice, for a client that resends to the end of that lifetime. | reading | At first, a sequencer refused what had waited after any pause of 20 s, which still asked clients to stop 20 s early. Now it dates what it reads from before the pause, however short. |
| The records' index doubled under churn, 17 minutes into a steady load. | a long run | It is rebuilt at the size that it needs. |
| A state transfer took all idempotency records in one of its four streams, a chunk for each round trip, and was too slow. | seed 395400, after 95,000 had passed | The checkpoint's label divides them among four more. |
| That dating missed a second pause, if it came between reading the clock and reading the sockets. An id could have run twice. | reading, then a test | A request is never dated later than the end of the turn before. |
| A sequencer whose note could not be written stopped with "the operating system refused", naming no file, node or remedy. | `a_full_disk_stops_a_sequencer`, in the rare run where the note is written before the log | It stops as for any failed disk. |
| The benchmark took a replaced replica for dead. A fork of the client had heard of it first, and had made the shared channel on its own runtime, which then ended. Our tests under load excuse dead replicas, and hid it. | the check on separate machines | Channels are made on the runtime that connected. |
| **An id ran twice,** with no sequencer paused. Its repeat was sent in time, on an HTTP/1.1 connection behind requests for a stopped partition, and was read 90 s later. A gRPC pipeline whose answers were not read did the same. We had fixed pauses three times, and never asked where else a node leaves a request unread. | the check on one machine, seeds 580 and 582 | The listener, each connection and each pipeline note when they were last empty, and a request's 20 s count from then. Dating it by the bytes that a buffer can hold would refuse less, but needs the size of every buffer on the way. The price: a pause is counted twice, so a sequencer that wakes after 8 s or more may refuse for a moment, and a connection that pipelines HTTP/1.1 without a break is refused every 20 s. |
| **That fix let an id run twice too.** A stream counted as empty while its request lay in a connection that was not being read. It then waited in the stream, and the first wait was forgotten. | reading, then a run | A stream is empty only as of its connection's date. The listener's begins before the port is opened. |
| The same fix failed 34 trades as a sequencer woke from 25 s. It refused them as `overloaded`, on which a client gives up. | the check on separate machines | It refuses as `no_leader`, and clients go elsewhere. |
| **An upgrade would have discarded every replica's data.** The fix for seed 395400 added a field to the checkpoint's label and left the format version at 3, so an older folder was let in and then read as corrupt. The test of formats did not see the executor's. | reading | The version was raised, and such a folder is refused untouched. The formats of checkpoints, log records and connections are now pinned too; those of the note and the table of tokens are not. |
| A request that had nearly lain unread for too long was let in, expired, and was refused as `overloaded`. | the check on one machine | It is refused as `no_leader`. |
| **A deploy was answered *aborted*, and then committed.** It skipped a version. Its first copy aborted, and a second ran once the version between had been deployed. A deploy has no id, since naming the version was thought to make it safe to repeat. | reading, then 8 of 12 timings in the simulator | Such a deploy is refused as `version_ahead` and never enters the log. The checker now sends them. |
| A cut between two lanes starved the partitions that it did not concern. | the check on separate machines | [The stalled lane reports it.](stragglers.md#two-lanes-cut-from-each-other) |
| A sequencer that woke made its leaders send it the same data thousands of times, and trades were refused meanwhile. | the check on one machine, seed 1435; then reading | See [coming back](stragglers.md#coming-back). |
| A node that woke from over 10 s hung up on callers that it had just accepted, as if they had dawdled. | `a_copy_that_waits_at_a_paused_sequencer_…` on two cores; then seeds 1957, 2051 and 2060, for two fixes counted in whole seconds | Their time runs only while the node does, in steps of 50 ms. |

Seen and left: the Rust client's `Request::deploy` takes version 0, which is not safe to hedge, and says so. Any local user can keep a sequencer that is not root from starting, by making a file with its note's name. A
process that is killed while it is still catching up needs recovery peers at its next start, though its disk is good.

## Found in a review of the sent log and the inbox

Each was reproduced on real processes, except the third, which was found by reading. Each fix has a test that fails without it.

| Bug | Fix |
|---|---|
| **Two partitions deadlocked for good** after a third was paused for 3 s. A task kept its booking of the inbox while it waited for room in the sent log, and only an older task that needed the booking could free that room. | A task that waits for the sent log [gives up its booking](stuck-work.md#bookings-and-the-sent-log). |
| Three reads of 7 MB got 68 to 86% of the same token's checkout refused with no fault, and all of it while they were stuck behind a dead partition. | [Light and heavy rows are billed apart](sent-log.md#light-and-heavy-rows). |
| Arguments that had been read back from disk stayed in memory if their task then waited for the sent log. | The next checkpoint can store them again. |
| A host's early checkpoint fell in the middle of an epoch of large loans. It freed none of them, and no second checkpoint followed. | Loans count towards a checkpoint once their epoch has finished. |
| `lockstep replace` onto the folder and address of a former replacement took itself for a restart, and its peers stopped it. | It compares the folder's claim with the cluster's count of replacements. |

## Found in a check of the message path

| Bug | Fix |
|---|---|
| A slow leader kept the lead for 51 s, and not 1 or 2, if each of its siblings had had a hiccup. Both took the hiccup for a cost of leading, and advertised it for a minute. The story had tried only a slowness beyond the cap on that cost. | [A member forgets the cost](message-path.md) once another has led for a while without being slow. The story tries all three kinds of slowness, and passes on seeds 1 to 20. |

## Changed tests, checked by someone who did not write the change

| Change | Verdict |
|---|---|
| The checker deals `trusted-majority` and not `bare-majority`. | **Weaker, and rightly listed as a promise not kept.** The old fault cannot be passed safely: to two members, an old disk and a paused third that holds an ack look just like a good disk and a dead third. Only a recovery peer outside the group can tell them apart, as the epoch log does for a lane while it has its own majority. The new fault can fail, but shows only that an operator can restore service. |
| The checker asks for the outcome when it repeats a saved-only request. | Sound. Such a request may be answered *saved* every time, so the old loop need never end. First attempts are still saved-only, and half of those that are saved are never repeated, so a loss still shows. |
| `whoever_dawdles_…` sends all of HTTP/2's preface. | Sound: half of it is a bad request and not a slow one. With only the limit under test set, each case fails if the node never hangs up. The old test was never committed, so this rests on [its description](security.md). |
| `any_flipped_byte_of_the_identity_…` expects the data discarded. | As strict for rot, and it can fail. But the new behaviour had two bugs that it did not look for: see above. |
| The simulator accepts a feed without a hash. | The old check was wrong, but the new one was looser than need be: it would have passed a dispatcher that never sent a hash. It now demands that the epoch is behind the truncation point. |
| The simulator demands that a feed without a hash is behind the truncation point. | Sound, and only stricter, since the truncation point never passes the head. Epoch 0 is rightly excused, as it has no hash. A dispatcher planted to send no hashes fails it at once. It uses the newest truncation point, so a dispatcher whose own is older has that much slack. |
| `a_disk_is_not_trusted_…` asks the sequencer's own port. | Sound. Only that node runs, and what the test waits for and what it asserts come from one status. With the fix taken out, it fails at the assertion. The old test was never committed. |
| The simulator lets a sibling report rot. | Sound. The excuse lasts for the run, but only in that partition, and a wrong hash or execution result from a sibling still fails. |
| `a_request_outlives_its_sequencer` compares ids. | Only stricter. Some id must have been lost, so it cannot pass on nothing. |
| The test that replaces every sequencer bounds its last wait. | Sound. It turns a hang into a failure after the usual 120 s, and still demands the exit code and the reason. The old test was never committed. |
| Fuzzing uses portable dispatch and a hundredth of the fuel. | Both alarms were the harness's, and neither setting reaches the program that ships. It is weaker, as [its entry](fuzzing.md) says: the shipped dispatch and slow instructions are left to the ordinary tests. |
| Tests claim a block of ports for their whole life. | Sound, by reading. A port was checked and let go, so another test could take it. Faults, assertions, limits and seeds are untouched. |
| The bug in trimming is planted anew. | Sound, by reading. The code that the old one replaced is gone. The new one is the same fault, trims no further, and is caught by seed 5. |
| The checker follows a replica to a new address. | Sound, by reading. The old one could never pass after such a replacement. Three replicas must still agree, by the same deadline. One that has moved is compared only at the end. |
| The checker deals `bare-majority` again. | Stricter, by reading. The fault is untouched, and failed before there was a note. It passes because a kill keeps the note, so it says nothing of a reboot: `power-cut` stands for that, and accepts a wait that names the dead member. |
| The checker deals `NAME+reboot` as well as `NAME`. | Sound, by reading, and needed: with a note, the plain forms seldom reach the recovery peers, and plain `trusted-majority` would pass without its flag. The new forms ask what the old did, and fail if there is no note to remove. They kill where the old might pause, which the plain forms still do. |
| The checker deals its deck in hands. | Sound, by reading. Each fault is still dealt once a round, every hand gets all the checks, and one that fails fails the run. A hand of the whole deck has more faults than the old deck had. But a seed now means another order, and without root one hand is skipped and the run still passes. |
| The benchmark's check and `verify` follow a replaced replica. | Sound, by reading. What passes is unchanged: every replica, at one epoch. A mismatch still ends it at once, and it tries again only after news of a replacement, by the same deadline. Its test demands all 12 hashes, which the old code could not get. |
| The benchmark resends an id for four fifths of `request_ttl_s`. | Sound, by reading. By default that is the old 8 minutes, and an outcome that is never learnt still fails the check. |
| In the simulator, 40% of crashes and of swapped disks keep the machine's memory. | **Wider, but thinner on the recovery peers,** by reading. No check is looser, and a bug is planted for the note. But each machine draws for itself, even in `power_cut`: all five members of an epoch log reboot in 8% of them, where it was all. The story of the old disk runs both ways. The extra draw changes what every seed does, so older sweeps say nothing of this code. |
| Seeds 1913, 2254 and 3133 failed on `f6b72a9`, and the sizes of fragments were changed. | The system was changed: the scenario, its limits and its checks are the same in `b014606`. But the fixes make it ignore the setting that the scenario draws, so **seeds now seldom store a summary in fragments,** and one story stands in. Other changes came between, so these seeds need no longer meet what they met. The new limit on frames is only stricter. |
| Two tests that compared times, of wide plans and of nested prefixes, now compare results. | **Weaker.** They can fail on a wrong result, and the second now compares rows and not only their number. But neither looks at cost. On the quadratic code, the first passes and the second only runs for minutes, so nothing guards those two fixes. A count of steps would be as strict, and need no clock. |
| The test of `Rows` removes a row in every third step. | Sound, by reading. It has a third fewer insertions, and now reaches removal from a tag of many pages. |
| The tests of locks, the ledger and the client's encoding, and four planted bugs, follow new interfaces. | Sound, by reading. They assert the same, and plant the same faults. |
| The test of wide plans compares costs again, in the thread's CPU time. | As strict as in `86addd2`: only the clock differs, and this code never waits. In a release build, wide costs 1.0 times narrow, against a limit of 3. On the quadratic code of `a6fff87` it fails, at 10.6. The test of results stays beside it. |
| The test of nested prefixes compares costs again, in the thread's CPU time. | As strict as in `86addd2`: only the clock differs. In a release build, nested costs 2.4 times the widest, against a limit of 20. On the code of `a6fff87` it fails, at about 1,700. But like the original it only counts the rows, where the test in between compared them. |
| The simulator's `PowerCut` reboots every machine. | Sound, and stricter on the recovery peers. No check, limit or draw is changed. With a bug planted so that only sound members are heard as recovery peers, 70 of seeds 0 to 200 fail, and 66 without the change. A note outlived none of 134 cuts, and 69 of 147 without it. Unplanted, seeds 0 to 3,000 pass. A crash of every process at once that keeps notes is no longer dealt. |
| The digest of the formats is pinned anew, still at version 3. | Sound, by reading. Two fields are renamed, and a tuple has become `Addressed`, with the same fields in the same order. Neither changes a byte, and the test now covers that shape too. |
| The simulator hands a sequencer its submissions after its messages, as the server does. | At least as strict, by reading, and a bug is planted for it. It empties an inbox in one turn, so a backlog that lasts several is left to unit tests and real processes. |
| The tests of unread requests, and the fixtures that follow their interface. | As strict as before, by reading, and the new ones can fail. The simulator always says that a request has not waited, so this is left to them. |
| The tests of formats, plans and throttling, and their fixtures, follow new interfaces. The API's descriptions gain `version_ahead`. | As strict as before, by reading, and the last stricter. |
| The checker settles a skipping deploy that was answered *saved*. | The test was wrong: it settled only *unknown* ones, and seeds 1411, 1426 and 1460 failed for it. As strict as before, since only the load changes. Those seeds now pass but met no such deploy; seed 1651 met 78. |
| The simulator reads an inbox sender by sender in half of the turns. | No looser: no check, limit or fault is gone. The extra draw changes every seed. Its story first passed with a sequencer left behind, and met its case in one seed of eight. It now demands service, and fails on 5 seeds of 16 without the fix. |
| A script for separate machines syncs the old disk that it restores. | The test was wrong: without Lockstep too, a power cut emptied the copy. As strict, since the node is dead meanwhile. |
| Schedule 1824 demands an epoch leader only once a majority is back. | The test was wrong: it had stopped three of five. Same seed, load and limits. |
| `pipelines_that_read_nothing_…` demands that the budget stays spent for 25 probes, and not at one instant. | The test was wrong, and failed 14 times in 120 under load: an answer is uncharged while it is encoded. By reading, the new one fails if either mailboxes or frames go uncharged. |
| The story of the crowd sends single calls, and not pipelines. | As strict. But its near half no longer showed that a healthy crowd is not shed. That gap is closed: the near half uses pipelines again. |
| The story of a full sent log expects `overloaded`. | As strict. But other limits give the same refusal. That gap is closed: each such story also demands that a full sent log was counted. |
| The simulator's demand for service is changed. | Stricter. The old test was wrong to fail seed 1011, whose state transfer was 91% done, in tiny chunks. |
| The simulator checks what a deputy has dropped. | Stricter, **but blind** to entries that left the copy without a call of `trim`: a deputy that evicted above 64 KiB passed 400 seeds. That gap is closed: the check also watches the lowest index held, and that bug is planted. |
| The test of estimates follows their new rule. | As strict. One step had become redundant, and is gone. |
| A story floods a partition from eight tokens. | It can fail. But it allowed a wait of 200 ms, where the longest is about 74. That gap is closed: it allows 100 ms. |
| The tests of reconnaissance are changed. | As strict. |
| The simulator's operator uses `--adopt-log`. After `recover`, a founder's empty, unmarked log counts as lost. A guard was added after seed 3058. | All three are as strict, and the rule for founders applies in 2 of 600 seeds. But `--trust-disk` outlived the healing of the world, which was **weaker**: a node could restart with an override while the cluster had to come back unaided. That gap is closed: healing takes the flag away. |
| The model check and some planted bugs are changed. | As strict. |
| The planted bug of the slow load is unchanged, but the seeds are not. | **Weaker.** Seed 960 caught it on `c5c4c04`, and then none of 3,000 did. That gap is closed: see [below](#planted-to-test-the-simulator). |
| The mixes judge checkout beside honest loads. | A mix passed if checkout sent nothing, or if every export or import was refused before the outage could hold it up. That gap is closed: both now fail the run. |
| With the new message path, the simulator releases every epoch that a sequencer has learnt by itself. | Stricter, by reading. Such epochs now pass the checks of durability and forks, and the deputy's check no longer trusts the node's own truncation point. |
| The client's story of spreading load checks each request's home lane. | As strict, by reading. No test was left for the choice of the least busy leader, and one has been added. |
| The tests of `plan` and of the checker's hands follow the new layouts and faults. | As strict or stricter, by reading. The old hands are dealt as before. |
| The path's stories stutter at random, and their client keeps its last leader during a handover. | Sound, by reading. The stutter is slightly milder, with the same bounds. |
| The story of a dead source excuses the requests of the replicas that it fed. | **Weaker,** since those requests had no bound. They now have one. |
| The story of a large value walks a shorter trail. | **Weaker,** since its query never stopped at the large value. That gap is closed: it also walks a trail one step longer. The largest query there has 376 bytes, and 16,807 if the rows are kept at that stop. |
| The unit tests in `speed.rs` are changed. | As strict. |
| The story of a dead source bounds the requests of the replicas that it fed. | Stricter, though the bound is loose. |
| `large_reads_that_wait_for_a_dead_partition_…` is changed. | Stricter. |
| Two unit tests of the sent log are changed. | **Weaker,** since they asked only about light flows. That gap is closed: two more ask the same of heavy flows. |
| The mix `exports-partition-down` is changed. | Stricter, but it only printed its evidence. It now fails unless the lender keeps 21 MB or more. |

## Planted, to test the simulator

`make planted` plants each bug that [its script](../tools/planted-bugs) lists. One survived 3,000 seeds at first: a slow load that brings back an old value.
It needs one read to outlast a whole checkpoint, and a slow disk slowed both alike. So single jobs now stall.

That caught the bug only by luck, and it later survived 3,000 seeds again. A transaction that waits for a load keeps its tag in the cache, so the
bug needs a second load of the same row, which serves the transaction while the first load stalls. Two such loads exist only in a tag too large
to be loaded whole. About one seed in eight now has two such tags and a cache of at most 2 KiB, and stalls loads that overlap another for up to
0.8 s. The bug is now caught by about 3 seeds in 100.

With the new message path, a deputy that copies forward too early survived 3,000 seeds, since the harm shows only if its ward then needs the missing slices.
The sequencer now asserts that a copy-forward is complete, and seed 15 catches the bug.

## 100,000 seeds

`lockstep-sim --seeds 1000000..1100000`, on `5dcdadf`, since when the cores have not changed. Other ranges passed on earlier code, after three sweeps that failed: 5 of
30,000 seeds, 2 of some 40,000, and seed 395400.

```
faults injected
          66148 crash                             66373 drain
          66208 ambush                            65727 power_cut
          65931 zone_down                         65652 majority_down
          66907 partition_down                    67006 pause
          66009 group_paused                      67225 clock_jump
          66665 isolation                         65996 one_way
          66334 split                             65521 cut_links
          66280 slow_links                        66389 slow_disk
          67036 disk_failure                      56096 empty_disk
          56369 old_disk                          67734 amnesia
          52670 corruption                        10945 silent_rot
seen from outside
     3286995352 message_sent               375106833391 byte_sent
      139240758 message_lost                   37748154 message_repeated
       14719436 message_held                      44452 torn_tail
          58223 disk_failed                       53244 corruption_found
           2041 rot_repaired                     192839 damage_repaired
      100204308 answer_checked                382680099 verdict_checked
      284140412 hash_checked                   32375551 epoch
       12681658 repeat_answered                 1781551 id_reused
         282748 id_forgotten                     533733 copy_expired
        4511750 run_stale                          6031 too_large
         738729 module_deployed
counted by the nodes
       38515430 committed                       4634786 aborted
       10318095 saved                          32365630 refused
        9415073 unknown                        37724121 parked
        4594280 resubmitted                    20701485 scout_leg
        4141559 stale_run                        321697 expired_copy
              0 copies_differed                 4935715 campaigned
         815349 elected                          159800 resigned
         370655 wound_back                       149835 recalled
          47141 fenced                            42235 entries_overwritten
         202226 log_reset                      31084976 log_trimmed
       32425735 epoch_cut                       4349770 epochs_pulled
         541216 epochs_skipped                 13321930 parts_pulled
        4198153 stashed                          671553 stash_restored
      215956840 executed                      194154730 queued
       92112447 lent                             850317 renewed
       80760108 hosted                         26270761 loaded
       15130341 evicted                         2609595 shed
       17398671 records_expired                74461109 parcels_wanted
        6310899 parcels_resent                    25900 parcels_gone
        1756462 parcel_pieces                  52949097 checkpointed
       12608362 checkpointed_mid_epoch           265890 restored_mid_epoch
        3265780 feeder_changed                   412943 slices_gone
         206402 fetch_started                      4142 fetch_abandoned
         181672 fetch_finished                 18382217 fetched_rows
       13457295 fetch_kept_rows                  378206 donated
          16098 scrubbed                       14807367 hashes_agreed
           6052 hashes_differed

100000 seeds passed (5000 played twice, alike) and 0 failed: 566982 simulated seconds in 652s
```

These counters have their names of the time. [The changelog](../CHANGELOG.md) gives the present ones.

## Found by the seeds after contended sets

Of seeds 0 to 3,999, 24 failed at `6c167bb`.

| Seeds | Cause | Outcome |
|---|---|---|
| 362 and ten more | **The cluster did not serve within 30 s of healing.** A queue counted as stuck only if no epoch completed. In seed 362, a chain of large loans completed six epochs a second, so nothing was throttled and the backlog grew to over 1,000 epochs. | Stuck tags are also reported once the oldest unfinished epoch is `max_backlog` behind. Under other draws of its faults, seed 362 failed 20 times in 21 before, and never in 24 after. A backlog then stands at that bound, so the bound must be short: seed 2586 failed 6 draws in 48 at 20 report intervals, and none at 10. |
| 2552 | A lane's log passed its bound during such a backlog. Each watermark listed about 345 unfinished epochs, and watermarks are written even to a full log. | It passes with the same fix. Watermarks still have no bound of their own. |
| 826 and ten more | A hint moved a blind write, so its rotten row was lent, and a sequencer rightly saw copies differ. | The check was wrong. It now excuses a difference once a group with rot has lent a blind row. |
| 2407 | A sent log with a share of 11 KB held row sets of 37 KB and 75 KB for two receivers. Each receiver may always be sent its oldest epoch, and the simulator's allowance for that assumes values of 12 KB. The fee wallet can hold 40 KB. | **Open.** |
| 1416, in 9 of 24 other draws | Reads with an id each record that wallet's 37 KB. Six ran within 21 ms, before the report of a full quota could stop them. Admission reserves no room for records. | **Open.** |
| 2916, after the fix | Requests starve beside a sent log of 2.5 KB. | The likely cause is [mended](#full-sent-logs-waited-for-two-timers). |

At `045939e`, seeds 2407 and 2916 pass only because their draws have changed, and **1416 still fails.** The findings stay open: a put can
leave 40 KB in the wallet, and neither the room for records nor the simulator's allowance for the sent log has changed.

Of seeds 0 to 9,999, two more fail, and neither gives a wrong answer. In 7206 a log passes its bound, and in 8036 requests starve beside a tiny sent log. **Both are open.**

The sweep of 400 seeds in `make test` also demanded that no sequencer ever counts `copies_differed`, and one seed of the 400 came to lend a rotten row. A sequencer
is meant to notice that. The sweep now leaves the counter to the check in each seed, which excuses nothing else.

### Full sent logs waited for two timers

With one formula for all quotas, seed 1206 starved beside a sent log of 9 KB. Its receivers took a checkpoint every 100 ms or so, but the watermark that
frees the sender was written by one timer and sent by another, each of up to a second. A chain of tasks that wait for room advances one epoch a watermark.
Now, while a sent log is reported full, a watermark that would free it is written within a report interval, and sent to that replica at once.

Of seeds 0 to 1,499, 285 have a sent log of under 16 KiB. After healing, their fresh requests took this long to commit:

| | Median | p90 | p99 | Longest |
|---|---|---|---|---|
| separate formulas | 0.14 s | 1.3 s | 11.4 s | 21.6 s |
| one formula | 0.14 s | 1.3 s | 11.4 s | over 30 s |
| one formula, and prompt watermarks | 0.12 s | 1.0 s | 3.4 s | 8.2 s |

In the story `a_full_sent_log_is_freed_as_fast_…`, 284 of 600 reads committed before, and all do now.

`0a5dd21` wrote every watermark promptly, wanted or not, which shifted the timing of all runs. Two things failed there. Both pass now only because their timing is as before:

- **Seed 218. Open.** Large row sets took over 2 s to fetch while a minority was faulty, in several zones. A replica tries nine pairs of source and zone in turn, and the
  answer comes back through the same zone of its own lane. So an answer can be lost at a paused sequencer, although the replica knows a working one: its dispatcher.
- In `a_replica_fetches_state_from_siblings_that_keep_more_…`, the second of two loans was never made, so the story's setup failed. The cause was not found.

**The overshoot of records stays open, even where seed 1416 passes:** the new quota only changes its draws. No fraction can mend it, because
one record there is larger than the whole share. Nor can a replica make ordered tasks wait, since records take ten minutes to free their room. Admission would have to know
each partition's free room, and reserve from it the largest record that each request's allowance permits. It [now does](#found-while-finishing-the-gates) a simpler form of that.

### A second reading of the tests that changed with these fixes

Someone who did not write the changes compared each test with its earlier form.

| Test | As strict as before? |
|---|---|
| `slow_machines_are_routed_around` | **Not by itself.** Its assertions are the same, but the background load is held back during the handover, so "nothing is resubmitted" no longer covers requests that enter at followers. A new story covers those, and allows 40 resubmissions and no timeout. It plays only slow links on one lane. **Since mended:** the story is also played with the background load, and then allows one resubmission. |
| `large_updates_that_wait_for_a_dead_partition_…` | **Yes.** Only the setup changed, and the story still fails if the updates were not stuck. |
| `arguments_that_were_read_back_…` | **Yes for its subject,** and it now also demands that the arguments go to disk twice. But it retries a refused import and sets an election timeout of 200 ms, so it no longer shows that a leader survives a request of 6 MB at the usual timeout. |
| `has_lent_rot` in the simulator's watch | **Weaker, with cause.** It cannot hide a wrong execution result, because each one sent is compared with the serial run, and it excuses no hash. But once set, it excuses differing loans and returns at every sequencer for the rest of the run. Narrowing it needs the identity of the row set, which the counter lacks. **Since mended:** the simulator compares every row set as it is sent, and excuses only a loan that holds a blind row. |
| `one_hiccup_counts_for_little_…` | **Yes in form.** It still demands exact values, which follow the cap that `6c167bb` raised to 16. The promise is weaker: one hiccup now advertises 32 ms, not 16 ms. |

With epochs of one second, the closing read of `with_the_longest_epochs_…` then timed out for ever. It had passed its first allowance, and two runs take 2.6 s, where the
simulator's client gave up after 2 s. It had passed before only when it happened to run on credit. That timeout is now at least four epochs, which changes no other scenario.

## Found while finishing the gates

None of these gave a wrong answer.

| Found by | Defect | Fix |
|---|---|---|
| seeds 76, 317 and 1189 | A burst of large results took a replica's idempotency records far past their share. Requests that waited for the quota were released together. | A used-up quota refuses at once. A flow may have in flight, at one gateway, requests that could fill a quarter of the share. That bounds the overshoot, and does not remove it. |
| `the_logs_stay_bounded_while_a_partition_is_down_…` | A dying partition's last loan reached two of its host's replicas. The third queued tasks without end, and its open epochs filled every watermark. | While a partition is down, a tag that is stuck on any replica is held back. |
| `leadership_stays_put_…` | Among equally noisy machines, 12 of 96 runs had a needless handover in ten seconds. | A narrow lead must outlast the samples that show it. Two runs still have one. |
| five hands of the checker | Lines about throttling pushed the reason for an outage off the status screen. | They are listed last. |
| a hostile run's shutdown | A secure node aborted, because its lobby stopped before the crews that used its timers. | The lobby stops last. |

Seeds 2342 and 3333 starved after healing on `2cbddd9`. All of 0..9000 pass on `9b11327`, but nothing was mended for those two, so the cause is still there.

Two tests were replaced. A pipeline's test of the shedder now demands that requests reach the core at once after a refusal. And the story of a shared loan sends both halves in one batch, where two batches had met in one epoch only by luck.
