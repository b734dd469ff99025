//! The change log's files against the model in memory, through restarts and damage.

use std::{fs, path::Path};

use fastrand::Rng;
use lockstep_model::change_log::Retirement;
use lockstep_model::{
    Epoch, LogTime, Position,
    change_log::{Block, ChangeLog, Keep, MemoryChangeLog},
};
use lockstep_storage::{ChangeFiles, RetiredLogs, files};

const ALL: Keep = Keep { from: at(0), since: LogTime { millis: 0 }, max_bytes: 8000 };

const fn at(number: u64) -> Position {
    Position { epoch: Epoch(number / 3), index: (number % 3) as u32 }
}

fn block(number: u64) -> Block {
    let data = vec![number as u8; (number * 37 % 100) as usize].into();
    Block { from: at(number), to: at(number + 1), time: LogTime { millis: number }, data }
}

fn read_all(log: &dyn ChangeLog, mut from: Position, max_bytes: usize) -> Vec<Block> {
    let mut all = Vec::new();
    loop {
        let page = log.read(from, max_bytes).unwrap();
        let Some(last) = page.last() else { return all };
        assert!(page.windows(2).all(|pair| pair[0].to == pair[1].from));
        assert!(page.len() == 1 || page.iter().map(|it| it.data.len()).sum::<usize>() <= max_bytes);
        from = last.to;
        all.extend(page);
    }
}

/// It has segments of 1000 bytes.
fn open(dir: &Path) -> ChangeFiles {
    let log = ChangeFiles::open(&dir.join("changes")).unwrap();
    assert_eq!(log.trim(ALL), Ok(None));
    log
}

#[test]
fn the_files_hold_what_the_model_does_whatever_the_order_of_blocks_syncs_and_restarts() {
    for seed in 0..20 {
        let (dir, rng) = (tempfile::tempdir().unwrap(), &mut Rng::with_seed(seed));
        let (mut log, model) = (open(dir.path()), MemoryChangeLog::default());
        for _ in 0..60 {
            let start = rng.u64(..90);
            match rng.u8(..10) {
                0 => log = open(dir.path()),
                1 | 2 => log.sync().unwrap(),
                3 => [&log as &dyn ChangeLog, &model]
                    .iter()
                    .for_each(|it| it.truncate(at(start)).unwrap()),
                _ => {
                    for block in (start..start + rng.u64(..20)).map(block) {
                        if model.holdings().first_gap(block.from..block.to).is_some() {
                            log.insert(&block).and_then(|()| model.insert(&block)).unwrap();
                        }
                    }
                }
            }
            assert_eq!(log.holdings().ranges, model.holdings().ranges, "seed {seed}");
            let (from, max_bytes) = (at(rng.u64(..100)), rng.usize(..600));
            assert_eq!(read_all(&log, from, max_bytes), read_all(&model, from, max_bytes));
        }
    }
}

fn filled(dir: &Path) -> ChangeFiles {
    let log = open(dir);
    (0..100).for_each(|number| log.insert(&block(number)).unwrap());
    log.sync().unwrap();
    log
}

#[test]
fn damage_leaves_a_gap_that_can_be_filled_and_never_a_wrong_block() {
    for seed in 0..60 {
        let (dir, rng) = (tempfile::tempdir().unwrap(), &mut Rng::with_seed(seed));
        let mut log = filled(dir.path());
        let mut paths = files::list(&dir.path().join("changes")).unwrap();
        paths.sort();
        let path = rng.choice(paths).unwrap();
        let mut bytes = fs::read(&path).unwrap();
        let place = rng.usize(..bytes.len());
        bytes[place] ^= 1 << rng.u8(..8);
        match seed % 3 {
            0 => fs::write(path, bytes).unwrap(),
            1 => fs::write(path, &bytes[..place]).unwrap(),
            _ => fs::remove_file(path).unwrap(),
        }
        if rng.bool() {
            log = open(dir.path());
        }

        let found = read_all(&log, at(0), 300);
        let gap = log.holdings().first_gap(at(0)..at(100)).expect("the damage is noticed");
        let (lost, kept): (Vec<_>, _) = (0..100).map(block).partition(|it| gap.contains(&it.from));
        assert_eq!(found, kept, "seed {seed}");
        lost.iter().for_each(|block| log.insert(block).unwrap());
        assert_eq!(read_all(&open(dir.path()), at(0), 300), Vec::from_iter((0..100).map(block)));
    }
}

#[test]
fn the_oldest_segments_go_by_position_age_or_size() {
    let keeps = [
        Keep { from: at(50), ..ALL },
        Keep { since: LogTime { millis: 50 }, ..ALL },
        Keep { max_bytes: 4300, ..ALL },
    ];
    for keep in keeps {
        let dir = tempfile::tempdir().unwrap();
        let log = filled(dir.path());
        let first = log.trim(keep).unwrap().unwrap();
        assert!((at(30)..=at(50)).contains(&first), "{keep:?} keeps from {first}");
        assert!(log.holdings().bytes <= keep.max_bytes);
        assert_eq!(open(dir.path()).holdings(), log.holdings());
        assert_eq!(log.holdings().first_gap(at(0)..at(100)), Some(at(0)..first));
    }
}

#[test]
fn a_retired_partitions_log_outlasts_a_restart_and_goes_once_the_own_log_is_trimmed_past_it() {
    let dir = tempfile::tempdir().unwrap();
    let retirement = Retirement { epochs: Epoch(0)..Epoch(2), partitions: 1..3 };
    let copies = RetiredLogs::new(dir.path());
    copies.add(&retirement).unwrap();
    copies.log(&retirement, 2).unwrap().insert(&block(5)).unwrap();

    let (own, copies) = (open(dir.path()), RetiredLogs::new(dir.path()));
    own.trim(Keep { from: at(5), ..ALL }).unwrap();
    assert_eq!(copies.ending_at(Epoch(2)), Ok(Some(retirement.clone())));
    assert_eq!(read_all(&*copies.log(&retirement, 2).unwrap(), at(0), 1000), [block(5)]);
    own.trim(Keep { from: at(6), ..ALL }).unwrap();
    assert_eq!(copies.ending_at(Epoch(2)), Ok(None));
}
