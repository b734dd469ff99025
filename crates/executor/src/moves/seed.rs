//! How a replica of a [joining](lockstep_model::standby) partition gets its first state.
//!
//! Such a partition has no rows and no records. So its state at any epoch is the catalog and the configuration, which
//! every checkpoint of partition 0 holds as of its last slice. A replica that can neither replay nor find a donor
//! asks for that *seed*, and then for the code of each module. It is answered only if the checkpoint says that its
//! partition is joining.
//!
//! Invariant: a seed replaces only an older checkpoint. The partition had nothing at the seed's epoch, so nobody can
//! need that checkpoint.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use lockstep_model::{
    Config, Digest, Epoch, HashKey, LogTime, NodeId, PartitionId, Settings, StateHash, Time,
    catalog::Catalog,
    codec,
    log::Stamp,
    message::{Message, Relayed, SeedPart},
    store::{Fault, StateStore, View},
};
use serde::{Deserialize, Serialize};

use crate::{
    checkpoint::{self, Checkpoint, Summary, TRANSFER_IN_PROGRESS},
    context::Context,
    schedule::{Hashes, Sums},
    state::{Records, SlotSums, layout},
};

/// After so many requests for one build in vain, it has probably been deleted, and a newer seed is asked for.
const MAX_BUILD_REQUESTS: u32 = 30;

#[derive(Serialize, Deserialize)]
struct Head {
    admitted: Stamp,
    time: LogTime,
    receipts_since: LogTime,
    config: Arc<Config>,
    catalog: Catalog,
}

pub struct Seed {
    head: Head,
    builds: BTreeMap<Digest, Bytes>,
}

#[derive(Default)]
pub struct SeedSearch {
    seed: Option<Seed>,
    /// Those that have had no reply.
    requests: u32,
    next_request: Time,
}

impl SeedSearch {
    pub fn receive(&mut self, part: SeedPart, data: Bytes) {
        match (part, &mut self.seed) {
            (SeedPart::After(_), None) => {
                let head = codec::decode(&data).expect("a replica encoded this");
                self.seed = Some(Seed { head, builds: BTreeMap::new() });
            }
            (SeedPart::Build(digest), Some(seed)) if seed.missing_build() == Some(digest) => {
                seed.builds.insert(digest, data);
            }
            _ => return,
        }
        // The next request takes the same of the nine routes.
        (self.requests, self.next_request) = (self.requests.saturating_sub(1) % 9, Time::default());
    }

    /// Gives a whole seed of a later epoch than `after`, once there is one and no job is running.
    pub fn poll(&mut self, after: Epoch, context: &mut Context) -> Option<Seed> {
        if self
            .seed
            .take_if(|it| it.head.admitted.epoch <= after || self.requests > MAX_BUILD_REQUESTS)
            .is_some()
        {
            self.requests = 0;
        }
        if self.is_whole() {
            return self.seed.take_if(|_| context.running_jobs == 0);
        }
        if context.now >= self.next_request && context.partition != PartitionId(0) {
            let build = self.seed.as_ref().and_then(Seed::missing_build);
            let body =
                Box::new(Relayed::WantSeed(build.map_or(SeedPart::After(after), SeedPart::Build)));
            let (from, zone) = (context.me, context.me.zone().plus(self.requests));
            let (to, via) = (NodeId::Replica(PartitionId(0), zone), zone.plus(self.requests / 3));
            context.send(
                NodeId::Sequencer(context.feeding_lane(), via),
                Message::Relay { from, to, via, body },
            );
            self.requests += 1;
            self.next_request = context.now + context.settings.report_interval;
        }
        None
    }

    pub fn is_whole(&self) -> bool {
        self.seed.as_ref().is_some_and(|seed| seed.missing_build().is_none())
    }
}

impl Seed {
    fn missing_build(&self) -> Option<Digest> {
        self.head.catalog.stored_builds().find(|digest| !self.builds.contains_key(digest))
    }

    /// A part of the seed that a stored checkpoint holds for a partition, if it holds one.
    pub fn read(
        view: &dyn View,
        partition: PartitionId,
        part: SeedPart,
    ) -> Result<Option<Bytes>, Fault> {
        let after = match part {
            SeedPart::After(epoch) => epoch,
            SeedPart::Build(digest) if view.get(&layout::build_key(digest))?.is_none() => {
                return Ok(None);
            }
            SeedPart::Build(digest) => return checkpoint::read_build(view, digest).map(Some),
        };
        let Summary { admitted, time, receipts_since, config, catalog, .. } =
            checkpoint::stored_summary(view)?.unwrap_or_default();
        let config = config.filter(|it| it.is_joining(partition) && admitted.epoch > after);
        Ok(config
            .map(|config| codec::encode(&Head { admitted, time, receipts_since, config, catalog })))
    }

    /// Replaces all that the store holds.
    pub fn store(
        self,
        store: &dyn StateStore,
        settings: &Settings,
        hash_key: &HashKey,
    ) -> Result<(), Fault> {
        store.reset(layout::SUMMARY, TRANSFER_IN_PROGRESS)?;
        for (&digest, code) in &self.builds {
            store.commit(&mut [(&layout::build_key(digest)[..], Some(&code[..]))].into_iter())?;
        }
        let Head { admitted, time, receipts_since, config, catalog } = self.head;
        let sums =
            Sums::at(admitted.epoch, Hashes { state: catalog.hash(), rows: StateHash::default() });
        let config = Some(config);
        let summary =
            Summary { admitted, time, receipts_since, config, catalog, sums, ..Summary::default() };
        let records = &mut Records::new(settings, Default::default());
        Checkpoint::first(summary, records, &mut SlotSums::default())
            .store(store, hash_key)
            .map(drop)
    }
}
