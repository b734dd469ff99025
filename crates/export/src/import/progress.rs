//! The rows in which a cluster keeps how far the import of a file has got.
//!
//! Each file that has ever been imported has a *plan*, under its digest. A plan names the *run*, which only a
//! restart changes, and fixes how the rows are dealt to *streams*, whatever becomes of the partitions. Until the
//! run has finished, each stream has a *counter* of its [steps](super::batches). None of these expires, as a receipt could.

use anyhow::{Context, Result};
use lockstep_model::{
    Digest, Slot,
    import_keys::{PLANS, STEM},
};
use xxhash_rust::xxh3::xxh3_64;

const STREAMS_PER_PARTITION: usize = 16;
const USUAL_STREAMS: usize = 256;
/// One update deletes all counters.
const MAX_PARTITIONS: u16 = 2048;

#[derive(Clone, Copy)]
pub struct Plan {
    file: Digest,
    pub run: u32,
    partitions: u16,
    pub is_finished: bool,
}

impl Plan {
    pub fn new(file: Digest, run: u32, partitions: u16) -> Plan {
        Plan { file, run, partitions: partitions.clamp(1, MAX_PARTITIONS), is_finished: false }
    }

    pub fn finished(self) -> Plan {
        Plan { is_finished: true, ..self }
    }

    /// Its tag shares a slot with `{import}`, where release 0.2.0 left its marks, so beginning needs one partition.
    pub fn key(file: Digest) -> String {
        format!("{STEM}{PLANS}}}/{file}")
    }

    pub fn value(self) -> String {
        format!("{} {} {}", self.run, self.partitions, self.is_finished)
    }

    pub fn parse(file: Digest, value: &[u8]) -> Result<Plan> {
        let parse = || {
            let mut words = str::from_utf8(value).ok()?.split(' ');
            let plan = Plan::new(file, words.next()?.parse().ok()?, words.next()?.parse().ok()?);
            let plan = Plan { is_finished: words.next()?.parse().ok()?, ..plan };
            Some(plan).filter(|plan| plan.value().as_bytes() == value)
        };
        parse().with_context(|| format!("the row `{}` is no import's plan", Plan::key(file)))
    }

    pub fn streams(self) -> usize {
        let partitions = usize::from(self.partitions);
        partitions * (USUAL_STREAMS / partitions).clamp(1, STREAMS_PER_PARTITION)
    }

    /// In a cluster that has not been resized, a stream's keys are on one partition.
    pub fn stream_of(self, key: &[u8]) -> usize {
        let partitions = usize::from(self.partitions);
        let turn = (xxh3_64(key) >> 32) as usize % (self.streams() / partitions);
        turn * partitions + self.partition_of(key)
    }

    /// By stream. Each lies beside its stream's rows.
    pub fn counter_keys(self) -> Vec<String> {
        let Plan { file, run, partitions, .. } = self;
        Vec::from_iter((0..self.streams()).map(|stream| {
            let mut tags = (0..).map(|number: u32| format!("{STEM}{number}}}"));
            let partition = stream % usize::from(partitions);
            let tag = tags.find(|tag| self.partition_of(tag.as_bytes()) == partition);
            format!("{}/{file}/{run}/{stream}", tag.expect("tags fall on every partition"))
        }))
    }

    fn partition_of(self, key: &[u8]) -> usize {
        (Slot::of_key(key).0 % self.partitions).into()
    }
}

#[test]
fn only_the_keys_of_a_plan_count_as_progress() {
    use lockstep_model::import_keys::is_progress;
    let file = Digest::of(&[b"rows"]);
    for key in Plan::new(file, 3, 2).counter_keys().into_iter().chain([Plan::key(file)]) {
        assert!(is_progress(key.as_bytes()), "{key}");
        assert!(!is_progress(format!("{key}}}/coins").as_bytes()), "{key}");
    }
    assert!(!is_progress(b"{lockstep/imports/ann}/coins"));
}
