//! Gives a replica of partition 0 the [copies of removed partitions' logs](super::retired) that a sibling has. It lacks
//! them if it has a new or damaged disk, or was down during the shrink.
//!
//! The replica keeps asking what its siblings have. Each answer that shows more leads to a request for one page, and each
//! page that brings something new to the next request. So nothing need time out, and a repeated request dies out.
//!
//! Every method waits for the disk.

use std::{collections::BTreeMap, ops::Range, sync::Arc, thread::sleep};

use lockstep_model::{
    Epoch, NodeId, Position,
    change_log::{Block, ChangeLog},
    message::{Retired, RetiredLog},
    store::Fault,
};
use lockstep_portable::blocks;
use lockstep_storage::RetiredLogs;

use super::retired::{newest_missing, rest_after};

const PAGE_BYTES: usize = 512 << 10;

pub struct Refill {
    logs: Arc<RetiredLogs>,
    limit_bytes: u64,
    /// The positions for which a reader needs copies.
    pub needed: Range<Position>,
    /// What each sibling has last said that it has.
    offers: BTreeMap<NodeId, Vec<(RetiredLog, Position)>>,
    /// By a copy's end and partition: what comes before this has found no room.
    floors: BTreeMap<(Epoch, u16), Position>,
}

impl Refill {
    pub fn new(logs: Arc<RetiredLogs>, limit_bytes: u64) -> Refill {
        let (needed, offers, floors) = Default::default();
        Refill { logs, limit_bytes, needed, offers, floors }
    }

    /// What this replica has.
    pub fn offer(&self) -> Result<Retired, Fault> {
        let mut copies = Vec::new();
        for retirement in self.logs.all()? {
            for partition in retirement.partitions.clone() {
                let last = self.logs.log(&retirement, partition)?.holdings().ranges.pop();
                let last = last.filter(|it| it.end >= retirement.epochs.end.start());
                let copy = RetiredLog { retirement: retirement.clone(), partition };
                copies.extend(last.map(|it| (copy, it.start)));
            }
        }
        Ok(Retired::Have(copies))
    }

    /// Gives the reply.
    pub fn hear(&mut self, from: NodeId, message: Retired) -> Result<Option<Retired>, Fault> {
        let goes_on = match message {
            Retired::Want(copy, range) => return self.give(copy, range).map(Some),
            Retired::Have(copies) => {
                self.offers.insert(from, copies);
                true
            }
            Retired::Blocks(copy, blocks) => self.take(&copy, &blocks)?,
        };
        if goes_on { self.next_request(from) } else { Ok(None) }
    }

    pub fn siblings_heard(&self) -> usize {
        self.offers.len()
    }

    /// Whether a sibling has offered anything that this replica needs and has room for.
    pub fn lacks_any(&self) -> Result<bool, Fault> {
        self.offers
            .keys()
            .try_fold(false, |lacks, &it| Ok(lacks || self.next_request(it)?.is_some()))
    }

    fn give(&self, copy: RetiredLog, range: Range<Position>) -> Result<Retired, Fault> {
        let found =
            self.logs.log(&copy.retirement, copy.partition)?.read(range.start, PAGE_BYTES)?;
        let within = found.into_iter().filter(|block| block.from < range.end);
        let cut = |block| blocks::cut(block, &range).map_err(|it| Fault::Disk(it.to_string()));
        Ok(Retired::Blocks(copy, within.map(cut).collect::<Result<_, _>>()?))
    }

    /// Says whether that has changed anything.
    fn take(&mut self, copy: &RetiredLog, blocks: &[Block]) -> Result<bool, Fault> {
        let RetiredLog { retirement, partition } = copy;
        if !self.is_needed(copy) {
            return Ok(false);
        }
        let log = self.logs.log(retirement, *partition)?;
        let before = log.holdings();
        if let Some(trimmed) =
            self.logs.insert((retirement, *partition), blocks, self.limit_bytes)?
        {
            let floor = self.floors.entry((retirement.epochs.end, *partition)).or_default();
            *floor = trimmed.max(*floor);
        }
        log.sync()?;
        sleep(rest_after(blocks));
        Ok(log.holdings() != before)
    }

    /// A later one is of a shrink that is still under way.
    fn is_needed(&self, RetiredLog { retirement, partition }: &RetiredLog) -> bool {
        let end = retirement.epochs.end.start();
        self.needed.start < end
            && end <= self.needed.end
            && retirement.partitions.contains(partition)
    }

    fn next_request(&self, sibling: NodeId) -> Result<Option<Retired>, Fault> {
        let offered = self.offers.get(&sibling).into_iter().flatten();
        for (copy, whole_from) in offered.filter(|(copy, _)| self.is_needed(copy)) {
            let (end, log) =
                (copy.retirement.epochs.end, self.logs.log(&copy.retirement, copy.partition)?);
            let floor = self.floors.get(&(end, copy.partition)).copied().unwrap_or_default();
            let floor = floor.max(*whole_from).max(self.needed.start);
            let missing = newest_missing(&log.holdings(), floor, end);
            if !missing.is_empty() {
                return Ok(Some(Retired::Want(copy.clone(), missing)));
            }
        }
        Ok(None)
    }
}

#[test]
fn a_replica_fetches_what_readers_need_and_it_has_room_for() {
    use lockstep_model::{LogTime, PartitionId, Zone, change_log::Retirement};

    let at = |epoch| Epoch(epoch).start();
    let retirement = Retirement { epochs: Epoch(0)..Epoch(20_000), partitions: 1..3 };
    let sibling = NodeId::Replica(PartitionId(0), Zone(1));
    // Where each copy begins, once the replica has stopped asking.
    let fetch = |needed: Range<Position>, limit_bytes| {
        let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [theirs, own] = dirs.each_ref().map(|it| Arc::new(RetiredLogs::new(it.path())));
        let block = |first| {
            let opened =
                blocks::Opened { range: at(first)..at(first + 100), run: Default::default() };
            opened.pack(LogTime::default())
        };
        let all = Vec::from_iter((1000..20_000).step_by(100).map(block));
        (1..3).for_each(|it| _ = theirs.insert((&retirement, it), &all, u64::MAX).unwrap());
        let (mut donor, mut refill) = (Refill::new(theirs, 0), Refill::new(own, limit_bytes));
        refill.needed = needed;
        for _ in 0..5 {
            let mut request = refill.hear(sibling, donor.offer().unwrap()).unwrap();
            while let Some(want) = request {
                assert!(refill.lacks_any().unwrap());
                let page = donor.hear(sibling, want).unwrap().unwrap();
                request = refill.hear(sibling, page.clone()).unwrap();
                assert_eq!(refill.hear(sibling, page).unwrap(), None, "a repeat leads to nothing");
            }
        }
        assert!(!refill.lacks_any().unwrap());
        let Ok(Retired::Have(copies)) = refill.offer() else { panic!() };
        Vec::from_iter(copies.iter().map(|(_, from)| from.epoch.0))
    };
    assert_eq!(fetch(at(1)..at(20_000), u64::MAX), [1000, 1000]);
    assert_eq!(fetch(at(5050)..at(30_000), u64::MAX), [5050, 5050]);
    assert!(fetch(at(20_000)..at(30_000), u64::MAX).is_empty());
    assert!(fetch(at(1)..at(19_000), u64::MAX).is_empty());
    let tight = fetch(at(1)..at(20_000), 4000);
    assert!(tight.len() == 2 && tight.iter().all(|it| (2000..19_900).contains(it)), "{tight:?}");
}
