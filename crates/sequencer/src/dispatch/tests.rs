use std::collections::VecDeque;

use lockstep_model::{
    Event, Reclaim, Settings, Topology,
    log::{EpochRecord, RECENT_BRANCHES, Stamp, Watermarks},
    message::{Down, Message, Reclaims},
};

use super::*;

const WARD: LaneId = LaneId(0);
const DEPUTY: LaneId = LaneId(1);
const PARTITION: PartitionId = PartitionId(0);

fn dispatcher_of_the_ward() -> (Dispatcher, Context) {
    let (me, topology) = (NodeId::Sequencer(WARD, Zone(0)), Topology { partitions: 1, lanes: 2 });
    let context = Context::new(me, topology, Settings::default(), 1, Time::default());
    (Dispatcher::new(WARD, &context), context)
}

/// One of the two entries of a pass over epochs 1 and 2, with the slice of that epoch.
fn copy_forward_entry(epoch: u64) -> CopyForward {
    let slice = Slice { epoch: Epoch(epoch), ..Slice::default() };
    let (after, through, first, last) = (Epoch(0), Epoch(50), epoch == 1, epoch == 2);
    CopyForward { partition: PARTITION, after, through, first, last, slices: vec![slice] }
}

fn watermarks(rests_on: u64, judged_in: u64, through: u64, open: &[u64]) -> Watermarks {
    let watermark =
        Watermark { through: Epoch(through), open: open.iter().copied().map(Epoch).collect() };
    let (rests_on, judged_in) = (Epoch(rests_on), Epoch(judged_in));
    Watermarks { judged_in, by_partition: vec![(PARTITION, watermark, rests_on)] }
}

#[test]
fn a_stale_watermark_from_the_deputy_neither_replaces_the_newest_nor_releases_its_epoch() {
    let (mut dispatcher, mut context) = dispatcher_of_the_ward();
    dispatcher.apply_watermarks(Epoch(20), watermarks(0, 19, 10, &[]), &mut context);
    dispatcher.apply_watermarks(Epoch(30), watermarks(0, 18, 5, &[]), &mut context);
    assert_eq!(dispatcher.releasable(Epoch(60)), Epoch(10));

    // A copy-forward frees the log up to epoch 50, but a restart still needs the watermark in
    // epoch 20.
    let copy_forward = [1, 2].map(|epoch| (DEPUTY, copy_forward_entry(epoch)));
    dispatcher.buffer(Vec::new(), copy_forward.into(), &mut context);
    assert_eq!(dispatcher.releasable(Epoch(60)), Epoch(19));
    dispatcher.apply_watermarks(Epoch(55), watermarks(19, 54, 10, &[]), &mut context);
    assert_eq!(dispatcher.releasable(Epoch(60)), Epoch(50));
}

/// The first two rest on different pairs of replicas, so that only one replica has stored both.
#[test]
fn of_two_watermarks_that_were_judged_together_no_restart_takes_the_second() {
    let log = [
        (20, watermarks(0, 18, 10, &[7])),
        (22, watermarks(0, 19, 12, &[8])),
        (30, watermarks(18, 28, 11, &[7])),
    ];
    for truncation_point in 1..=28 {
        let (mut dispatcher, mut context) = dispatcher_of_the_ward();
        dispatcher.restart_after(Epoch(truncation_point));
        for (epoch, watermarks) in log.iter().filter(|(epoch, _)| *epoch > truncation_point) {
            dispatcher.apply_watermarks(Epoch(*epoch), watermarks.clone(), &mut context);
            assert!(!dispatcher.watermarks[0].covers(Epoch(7)));
        }
        assert_eq!(dispatcher.watermarks[0].through, Epoch(11));
    }
}

/// Each writer judges again as soon as its entry is in, while the other's is still on its way.
#[test]
fn two_writers_whose_entries_always_cross_do_not_void_each_other() {
    let (mut dispatcher, mut context) = dispatcher_of_the_ward();
    let mut on_their_way = VecDeque::from([1, 2].map(|it| watermarks(0, it, it, &[])));
    for epoch in 3..=20 {
        let entry = on_their_way.pop_front().unwrap();
        dispatcher.apply_watermarks(Epoch(epoch), entry, &mut context);
        let rests_on = dispatcher.fed(PARTITION).judged_in.0;
        on_their_way.push_back(watermarks(rests_on, epoch, epoch, &[]));
    }
    assert_eq!(dispatcher.releasable(Epoch(20)), Epoch(17));
}

/// Writers lag by any amount, and restart from any truncation point that could have been set. Each
/// watermark adds an epoch of its own, so that it includes only those that it rests on.
#[test]
fn sequencers_that_start_at_any_truncation_point_agree_on_the_watermarks() {
    let replay = |log: &[Watermarks], skipped: u64, until: u64| {
        let (mut dispatcher, mut context) = dispatcher_of_the_ward();
        (skipped > 0).then(|| dispatcher.restart_after(Epoch(skipped)));
        for epoch in skipped + 1..=until {
            let entry = log[epoch as usize - 1].clone();
            dispatcher.apply_watermarks(Epoch(epoch), entry, &mut context);
        }
        (dispatcher.fed(PARTITION).judged_in.0, dispatcher.watermarks[0].clone())
    };
    for seed in 0..200 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut log = vec![Watermarks { by_partition: Vec::new(), ..watermarks(0, 0, 0, &[]) }];
        for head in 1..30 {
            let newest = replay(&log, 0, head);
            (0..=newest.0).for_each(|skipped| assert_eq!(replay(&log, skipped, head), newest));
            let skipped = rng.u64(0..=newest.0);
            let judged_in = rng.u64(skipped.max(head.saturating_sub(4)).max(1)..=head);
            let (rests_on, current) = replay(&log, skipped, judged_in);
            let mut entry = watermarks(rests_on, judged_in, head, &Vec::from_iter(1..head));
            entry.by_partition[0].1 = entry.by_partition[0].1.union(&current);
            log.push(entry);
        }
    }
}

/// The replica talks but cannot hear, so it never learns that its slices are gone.
#[test]
fn a_sibling_is_invited_while_the_subscriber_needs_slices_that_are_gone() {
    let (mut dispatcher, mut context) = dispatcher_of_the_ward();
    dispatcher.restart_after(Epoch(40));
    let (received, admitted) = (Stamp { epoch: Epoch(10), ..Stamp::default() }, Epoch(10));
    let pull = Up::Pull {
        received,
        admitted,
        rewind: true,
        is_invited: false,
        health_issue: None,
        task_share_bytes: 0,
    };
    dispatcher.receive(PARTITION, Zone(0), pull, &mut context);
    dispatcher.fed(PARTITION).choose_active(PARTITION, Zone::ALL, (true, false), &mut context);
    assert_eq!(context.counters.get(Event::Hedged), 1);
}

/// The histories part after epoch 10, and the sequencers have since trimmed theirs to epoch 40.
#[test]
fn a_replica_of_a_lost_history_is_told_so_even_when_its_epoch_has_been_trimmed() {
    let (_, mut context) = dispatcher_of_the_ward();
    let genesis = EpochRecord::genesis(context.topology, &Default::default());
    let lost = |epoch| EpochRecord { epoch: Epoch(epoch), ..genesis.clone() };
    let branched = |lot, epoch| {
        let mut first = EpochRecord { enrolments: 3, ..lost(11) };
        first.resume(&lost(10), lot);
        EpochRecord { epoch: Epoch(epoch), ..first }
    };
    let kept = |epoch| branched(1, epoch);
    let mut chain = Chain::new(&context);
    chain.receive(context.me, vec![kept(40).seal()], true, true, &mut context, |_, _| {});

    let is_told = |record: EpochRecord| {
        let (_, mut context) = dispatcher_of_the_ward();
        let mut subscriber = Subscriber::new(NodeId::Replica(PARTITION, Zone(0)));
        subscriber.pulled(record.clone().seal().stamp(), record.epoch, None, context.now);
        let (slices, head) = (SliceBuffer::after(Epoch(40)), Epoch(40));
        subscriber.feed(&slices, &chain, head, Some(head), true, &mut context);
        context.effects.messages.iter().any(|(_, message)| *message == Down::Forked.into())
    };
    assert_eq!([11, 20, 40, 50].map(lost).map(is_told), [true; 4]);
    assert!(is_told(branched(2, 20)), "it went on from the same backup");
    assert_eq!([lost(10), kept(11), kept(20), kept(40), kept(50)].map(is_told), [false; 5]);
}

/// The record of `epoch` in a history that branches at each of these epochs, with this lot.
fn record_after(branches: &[(u64, u64)], epoch: u64, oldest_watermark: u64) -> EpochRecord {
    let mut record = EpochRecord::genesis(dispatcher_of_the_ward().1.topology, &Default::default());
    for (enrolments, &(at, lot)) in (0..).zip(branches).filter(|it| it.1.0 <= epoch) {
        let before = EpochRecord { epoch: Epoch(at - 1), ..record };
        record = EpochRecord { epoch: Epoch(at), enrolments, ..before.clone() };
        record.resume(&before, lot);
    }
    record.forget_branches(Epoch(oldest_watermark));
    EpochRecord { epoch: Epoch(epoch), ..record }
}

/// What a replica is sent when all before `head` has been trimmed, and its slices up to `base`.
fn reply_to(received: Stamp, head: &EpochRecord, base: u64) -> Option<Down> {
    let (_, mut context) = dispatcher_of_the_ward();
    let mut chain = Chain::new(&context);
    chain.receive(context.me, vec![head.clone().seal()], true, true, &mut context, |_, _| {});
    let mut subscriber = Subscriber::new(NodeId::Replica(PARTITION, Zone(0)));
    subscriber.pulled(received, received.epoch, None, context.now);
    let slices = SliceBuffer::after(Epoch(base));
    subscriber.feed(&slices, &chain, head.epoch, Some(head.epoch), true, &mut context);
    context.effects.messages.pop().map(|(_, message)| match message {
        Message::Down(down) => down,
        other => panic!("{other:?} is not for a replica"),
    })
}

#[test]
fn a_lost_history_is_found_out_wherever_either_history_has_branched() {
    let kept = [(1, 1), (11, 2)];
    let is_told = |history: &[_], epoch, head| {
        let stamp = record_after(history, epoch, 0).seal().stamp();
        reply_to(stamp, &record_after(&kept, head, 0), 0) == Some(Down::Forked)
    };
    assert!(is_told(&[(1, 1), (15, 3)], 20, 40), "the lost one had a later power cut");
    assert!(is_told(&[(1, 3)], 5, 8), "the kept one began from nothing");
    for (epoch, head) in [(0, 40), (5, 40), (20, 40), (20, 8), (50, 40)] {
        assert!(!is_told(&kept, epoch, head), "an honest replica at {epoch}, beside {head}");
    }
}

#[test]
fn a_lost_history_that_ended_in_the_replay_of_a_copy_forward_is_found_out() {
    let (lost, kept) = ([(1, 1)], [(1, 1), (11, 2)]);
    let replayed = |history: &[_]| {
        let (_, mut context) = dispatcher_of_the_ward();
        let (mut chain, head) = (Chain::new(&context), record_after(history, 30, 0));
        chain.receive(context.me, vec![head.seal()], true, true, &mut context, |_, _| {});
        chain.partial_stamp_of(Epoch(20)).unwrap()
    };
    for head in [20, 40].map(|head| record_after(&kept, head, 0)) {
        assert_eq!(reply_to(replayed(&lost), &head, 0), Some(Down::Forked));
        assert!(matches!(reply_to(replayed(&kept), &head, 0), Some(Down::Slices(_))));
    }
}

#[test]
fn a_checkpoint_counts_only_once_this_history_has_reached_it() {
    let (lost, kept) = ([(1, 1)], [(1, 1), (11, 2)]);
    let counts = |history: &[_], checkpoint, head| {
        let (_, mut context) = dispatcher_of_the_ward();
        let (mut chain, head) = (Chain::new(&context), record_after(&kept, head, 0));
        chain.receive(context.me, vec![head.seal()], true, true, &mut context, |_, _| {});
        chain.has_reached(Epoch(checkpoint), record_after(history, 25, 0).seal().stamp().branch)
    };
    assert_eq!([10, 15, 40].map(|head| counts(&lost, 20, head)), [false; 3]);
    assert_eq!([counts(&lost, 5, 40), counts(&kept, 5, 40), counts(&kept, 20, 40)], [true; 3]);
}

#[test]
fn no_number_of_power_cuts_lets_a_lost_history_be_fed() {
    let kept = Vec::from_iter([1, 11].into_iter().chain(30..60).map(|epoch| (epoch, 1)));
    let [lost, honest] = [&kept[..1], &kept].map(|it| record_after(it, 20, 0).seal().stamp());
    let awaiting = record_after(&kept, 70, 20);
    assert_eq!(reply_to(lost, &awaiting, 20), Some(Down::Forked));
    assert!(matches!(reply_to(honest, &awaiting, 20), Some(Down::Slices(_))));

    // The siblings have gone on. Only a replica with no state may use their archives.
    let moved_on = record_after(&kept, 70, 65);
    assert_eq!(moved_on.branches.len(), RECENT_BRANCHES);
    assert_eq!([lost, honest].map(|it| reply_to(it, &moved_on, 65)), [None, None]);
    assert_eq!(reply_to(Stamp::default(), &moved_on, 65), Some(Down::Gone(Epoch(65))));
}

/// As for a deputy that stands in, and cannot get the parts of further epochs.
#[test]
fn no_copy_forward_starts_that_would_release_nothing_however_full_the_log() {
    let (dispatcher, mut context) = dispatcher_of_the_ward();
    let log = Reclaim { wanted: Epoch(9), needed: Epoch(9) };
    context.reclaims.hear(context.me, Reclaims { log, partitions: BTreeMap::new() }, context.now);
    let laggard = |assembled| dispatcher.laggard(Epoch(assembled), &Chain::new(&context), &context);
    assert_eq!([0, 8, 9].map(laggard), [None, None, Some(PARTITION)]);
}

#[test]
fn passes_that_a_lane_and_its_deputy_write_at_the_same_time_do_not_mix() {
    let (mut dispatcher, mut context) = dispatcher_of_the_ward();
    dispatcher.restart_after(Epoch(40));
    let entries = [(WARD, 1), (DEPUTY, 1), (WARD, 2)];
    let entries = entries.map(|(writer, epoch)| match writer {
        WARD => (writer, copy_forward_entry(epoch)),
        _ => (writer, CopyForward { slices: Vec::new(), ..copy_forward_entry(epoch) }),
    });
    dispatcher.buffer(Vec::new(), entries.into(), &mut context);
    let restored =
        dispatcher.fed(PARTITION).slice_buffer.since(Epoch(0)).map(|slice| slice.epoch.0);
    assert_eq!(restored.collect::<Vec<_>>(), [1, 2]);
}
