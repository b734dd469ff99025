# T2. Stories that passed by their draw

Each failed on a few seeds, so any change that shifted the draws could fail it.

**`a_slow_member_of_each_lane…`** and its two siblings allow one request to be sent again. They assumed that the background load has only one on its way, which is untrue in about 1 draw of 30.
The stories now send their own writes through followers, more often than that load did. These go one at a time, and once one has crossed a handover, only to lanes whose leader is not slow. The demands are the same.

**`reads_that_borrow_from_many_partitions_do_not_all_run_at_once`** failed on 3 seeds of 20, for two reasons.

- The background load deploys the module by chance, and in one draw had not done so when the story began. The set-up now waits for it.
- The story demanded that one of six reads had run after 1.8 s. Each gate serves the sequencers in the order in which it heard them, so each read was last at some gate, and waited out most of the rests.
  The story was right. Gates now serve a heavy flow by the epoch in which each request joined its line, and then by sequencer, so all agree on the next. Asks have a new field for that.
  The story has its 2 s again, and held on 24 seeds of 24. Without the order it fails on 5 of 20, its own among them. It also demands that all six reads run within their timeouts.

## Stuttering sequencers

**How it showed.** With a stuttering leader in each lane, one handed over later than 3 s on about 1 seed of 20 (`a_slow_member_of_each_lane…`). With all sequencers stuttering alike, a leader handed over
needlessly on 1 of 48 (`leadership_stays_put…`). Both stories were right.

**Cause.** A sequencer's round trip was the upper quartile of 32 pings (`path/speed.rs`). A stall hits only some pings, so the samples fall into quick ones and slow ones, and the quartile lay near the gap between them.
One machine's figure swung between 6 and 14 ms while nothing changed. So a slow leader could look only narrowly slow, and an equal rival clearly quicker. No choice of patience serves both.

**Fix.** Siblings ping four times as often, so the same 1.6 s hold 128 samples. The figure is the mean of the samples around the quartile, which does not jump. A stuttering leader now looks clearly slow,
so a narrow lead can be made to last two windows: a lucky set of samples lingers for one. A small model of the pings and stalls alone, which reproduced both rates of failure, chose among the remedies:

| Samples | Figure | Windows | Late, per leader | Needless, per leader |
|---|---|---|---|---|
| 32 | quartile | 1 | 1 in 80 | 1 in 220 |
| 128 | quartile | 1 | none in 6,000 | 1 in 110 |
| 128 | mean around it | 1 | none in 6,000 | 1 in 750 |
| 128 | quartile | 2 | none in 20,000 | 1 in 1,300 |
| 128 | mean around it | 2 | none in 20,000 | 1 in 20,000 |

**Test.** The two stories, unchanged. Their stutter is now played on twenty seeds (`…however_it_stutters`), and `STUTTER_SEEDS` chooses others.

**Cost.** Each sequencer sends 240 more small messages a second, also when idle. A leader that is under three times slower than a sibling hands over after 3.2 s, and not 1.6.
A single pause counts as slowness from 200 ms, and not from 400.

## Set-ups that depended on the background load

In each, the system did as designed, and the story had not brought about the situation that it checks. Their demands are unchanged, and each now passes on 24 draws of 24.

**`large_loans_that_are_stuck_in_the_sent_log…`** found "the loans are not stuck" on 3 draws of 16. It has about 100 ms to get four exports behind a stuck key, before gateways refuse that key. After a burst of the
background load, gates charge heavy requests for their worst case, and the last exports came too late. The story now holds that load back until the exports are in, as its siblings do.

**The stories of `remedies.rs` beside a full log** failed on 5 draws of 16, for two reasons.

- The background load's first request may be a deploy. A sequencer's routine reads are then remedies until one has seen it, and the story's sequencers had made none. Each now reads once before the backlog.
- Gateways admit 0.75 to 0.80 of a share for two stalled partitions, and the log is full only from 0.75. The set-up now writes to the third partition until the log holds 0.78.
