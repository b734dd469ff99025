# Registrars

**The problem.** A copy of a sequencer's folder ran while one peer was down. The original later met only that peer, an operator vouched for both, and a read found 1 payment of 21
(`trusted_copy_unseen.py`). [Four fixes](bugs/l10-vouched-copy.md) had narrowed this, and a proof said that no protocol could close it.

The proof copies a whole zone, replicas included. The reproduction copies one folder. Given 25 s to checkpoint first, the replicas reported a fork, so they had the evidence, and only stored it too late.

## The choice

Up to nine replicas store each start of a sequencer, in a file of their own. A start on a note or on an operator's word counts once enough peers have stored it to meet every majority,
or else a majority of the group and a majority of the registrars. The essay is in `consensus/src/registrar.rs`.

| Question | Option | Verdict |
|---|---|---|
| Where is the record? | in the checkpoint | up to 10 s late, and a state transfer overwrites it |
| | **a file beside the store** | one sync on a thread of its own, for each start |
| How is it written? | read a majority, then compare-and-set | a second protocol, and two round trips |
| | **merge, sync and reply, as a peer does** | one exchange reads and writes. The two raises of an enrolment and the note's count already break ties |
| Does a restart on a note wait? | never | the original of a copy that took over under the note can then be vouched for. The model check finds that loss |
| | for a silent peer to time out, then for registrars | 500 ms for each restart beside a dead peer |
| | **for whichever answers first** | one round trip and a sync, or two of each beside a silent peer |
| How does an emptied registrar recover? | from a majority of registrars | never, once most have lost their disks, which a partition otherwise survives. It also races with a start that the lost disk had confirmed |
| | **from a majority of each group's voters** | registrars never talk to each other, and a restored file mends itself too |

**A wrong guess.** The first draft asked peers and registrars at the same time. A registrar can then confirm a start, lose its disk, and recover from two voters that have not heard of that start yet.
So the registrars are asked only after a majority of the group has stored it. `Without::PeersFirst` keeps the counterexample.

**A trap.** A member that waits is *recovering*, and a recovering member left no note. A second kill during the wait would have counted as a reboot. The note now keeps the last process's bound.

## What it costs

Nothing for a trade: a running group sends the registrars nothing. A restart beside a missing peer now needs most registrars, where it needed none. That cannot be avoided with three registrars:
a start that only one of them had stored would be unknown to the other two zones, which must be able to serve. Lanes of a larger cluster do not wait, since the epoch log fences them, and
the epoch log of five waits only if two members are missing.

With one zone dead and 1,500 trades a second, the other two sequencers were killed and restarted about 20 times. From the start of the process to its vote took a median of 114 ms (78 to 215), against 79 ms (54 to 131)
on `a27f4ec4`. That is one run each, on a crowded machine. No trade failed in either.

If two zones are lost for good, most registrars are too. Letting all reachable registrars stand in for a majority would have spared the operator a step, and would have let two unmounted volumes erase the evidence.
So the replicas need `--trust-disk` then, like the sequencers (`registrars_lost.py`).

## What is left

A loss now needs an operator's word, and either a snapshot from the sequencer's last run or a registrar that was restored as well. That is the proof's case. Clients [detect it](#a-history-that-went-back).

## Tests

| Search, three members and three registrars | States, one registrar a step | A majority in one step |
|---|---|---|
| a copy enrols without a peer | 12.6M | 1.9M |
| a copy resumes under the same note | 7.7M | 1.3M |
| the same, and a registrar is emptied | 70.1M | 12.1M |

Each demands a loss without its safeguard: the record, the majority, the abstention and the order. The older searches now run against a registrar that confirms everything and remembers nothing,
so they show that no earlier promise has come to depend on registrars. The simulator's operator used to discard an original until every peer had heard of its copy. It now keeps it, unless a registrar was restored meanwhile.
Three tests of `recover` and `replace` needed an old disk that nobody can detect, and got it by copying a folder before a restart. They now put back the registrars' files too.

## A history that went back

No node can tell that every disk was rolled back. A client can, so answers carry a mark of the founding, the newest epoch and that epoch's branch (`model/history.rs`).

| Question | Option | Verdict |
|---|---|---|
| What does a mark name? | the answer's position | a result can reach a sequencer before its epoch does, so the branch would be a guess |
| | **the sequencer's newest epoch** | always true, and needs no look at the answers |
| Where does it travel? | in each request and answer | 52 bytes twice for each trade |
| | **once in each message of answers, and in a header of the call** | a pipeline presents it once. Go and Python make a call for each request, so they send it each time |
| A mark is beyond the newest epoch | always say retry | a cluster restored from last night would say so for hours, with no alert |
| | call it lost if the sequencer is in touch | a sequencer that wakes from a pause believes that for a moment, and a false verdict stops a client for good |
| | **wait 20 ms, then have a read ordered** | exact: whatever the client saw was committed before that read |
| Across a new founding | accept any mark up to the genesis | passes a client of an earlier restore, or of another cluster |
| | **the genesis names its parent, and the last epoch kept** | a migration keeps all. Format 13 gave no marks, so its clients present none |

The simulator has no part in this, since it fails on any lost history. `tests/end-to-end/test_history.py` rolls back a whole cluster under each client.

**Its cost** is one lock, one string and 52 bytes for each message of answers. At 4,000 trades a second on a crowded machine, the servers spent 312, 299 and 288 µs a trade, against 389, 363 and 256 before. So it is below the noise.
