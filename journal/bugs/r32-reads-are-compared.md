# R32, continued. Reads and watches were compared with nothing

**Found by** a reading of the journal and the guarantees, by a model. [The first part](r32-first-result-is-believed.md) has the proof that some last step is always unchecked.

**How it showed.** In 0.2 a read ran on all three replicas, so a row that had rotted along with its checksum was found by its first reader. In 0.3.0 one replica answers. It gave such a row until a write, a loan or the next scrub met it.
The test that had shown the repair was changed to use another kind of read (`42f4e127`).

**Fix.** A replica keeps up to eight of the reads and copies that it has answered, and checks one every 100 ms (`executor/spot_checks.rs`). It asks both siblings for those rows, each at its newest epoch, and reads its own again at that epoch.
Whoever is outvoted checks its store against its hash, as after a differing result. So while reads are few, each is compared, as in 0.2. At any rate, a wrong row is found in proportion to how often it is read, at any of the three replicas.

It needs no new message. The question is the one that a sequencer sends with a strict read, and 0.3.0 answers it whoever asks.

| Other design | Why not |
|---|---|
| Compare the very answer, at its own epoch | The siblings would have to keep the past for as long as anyone reads, which every write pays for. A trailing one also declines an epoch that it lacks. It would add only passing flips, of which a sample catches almost none |
| Send one strict read in a hundred through the log | Reads of bounded age and watches never meet a sequencer |
| Compare by `WantRows` | Those rows are of whatever checkpoint, so a difference proves nothing |
| Answer only once a sibling agrees | [It doubles the wait](r32-first-result-is-believed.md), and a partition must serve with one replica |

**What remains** is R32 itself. The wrong answer is given before it is compared, and a flip in one answer's bytes is not caught. Rows of over 128 KiB are not compared.

**Cost.** At most ten checks a second for each replica that is read, each with two questions, two replies by way of a sequencer, and two local reads. Beyond the eight samples, a read pays one comparison of a length.

**Tests.** `a_plain_read_that_differs_makes_the_replica_check_its_rows` is 0.2's test again, on real processes. The stories `a_replica_whose_watch_or_read_shows_a_rotten_row_…` and `sound_replicas_agree_…` are new, and every seed fails if sound replicas differ.
