//! The marketplace: its requests, its procedure, and a store in which every player has a wallet.

use std::sync::Arc;

use bytes::Bytes;
use fastrand::Rng;
use lockstep_executor::{checksum, pack};
use lockstep_model::{
    Blob, DatedId, Halt, LogTime, PartitionId, Placement, Runtime, Workspace,
    catalog::Module,
    change_log::{ChangeLog, MemoryChangeLog},
    store::{Direction, Fault, Scratch, StateStore, View, Visit, Write},
    txn::{Access, Draft, Op, Txn},
};

use crate::options::Options;

#[derive(Clone, Copy, PartialEq)]
pub enum Class {
    Local,
    Crossing,
    Claim,
}

pub struct Load {
    rng: Rng,
    homes: Vec<PartitionId>,
    markets: Vec<Market>,
    cross: f64,
    claim_share: f64,
}

#[derive(Clone)]
struct Market {
    everyone: Crowd,
    /// By partition.
    residents: Vec<Crowd>,
}

#[derive(Clone, Default)]
struct Crowd {
    players: Vec<usize>,
    /// The running sum of their weights.
    sums: Vec<f64>,
}

impl Crowd {
    fn add(&mut self, player: usize, weight: f64) {
        self.players.push(player);
        self.sums.push(self.sums.last().unwrap_or(&0.0) + weight);
    }

    fn draw(&self, rng: &mut Rng) -> usize {
        if self.sums.last() == Some(&(self.sums.len() as f64)) {
            return self.players[rng.usize(..self.players.len())];
        }
        let point = rng.f64() * self.sums.last().expect("every partition has players");
        self.players[self.sums.partition_point(|&sum| sum < point).min(self.sums.len() - 1)]
    }
}

impl Load {
    pub fn new(options: &Options, placement: &Placement, rng: Rng) -> Load {
        let home = |player| placement.partition_of(format!("{{{player}}}").as_bytes());
        let homes = Vec::from_iter((0..options.players).map(home));
        let residents = vec![Crowd::default(); options.partitions.into()];
        let mut markets = vec![Market { everyone: Crowd::default(), residents }; options.markets];
        for (player, home) in homes.iter().enumerate() {
            let Market { everyone, residents } = &mut markets[player % options.markets];
            let weight = ((player / options.markets + 1) as f64).powf(-options.zipf);
            everyone.add(player, weight);
            residents[home.index()].add(player, weight);
        }
        let cross = if options.partitions > 1 { options.cross } else { 0.0 };
        let claim_share = options.drop / (options.drop + options.trade_rate());
        Load { rng, homes, markets, cross, claim_share }
    }

    pub fn deployment() -> Txn {
        let op = Op::Deploy { name: "marketplace".into(), version: 1, code: "native".into() };
        Draft { id: None, accesses: Vec::new(), op }.seal(1).expect("it is well formed")
    }

    /// The next request, and the partition of its id.
    pub fn draw(&mut self, log_time: LogTime) -> (Txn, PartitionId, Class) {
        let Load { rng, homes, markets, .. } = self;
        let (first, second, class) = if rng.f64() < self.claim_share {
            (rng.usize(..homes.len()), homes.len(), Class::Claim)
        } else {
            let market = if markets.len() > 1 { rng.usize(..markets.len()) } else { 0 };
            let Market { everyone, residents } = &markets[market];
            let (first, crosses) = (everyone.draw(rng), rng.f64() < self.cross);
            let crowd = if crosses { everyone } else { &residents[homes[first].index()] };
            let fits = |&it: &usize| it != first && (homes[it] != homes[first]) == crosses;
            let second = std::iter::repeat_with(|| crowd.draw(rng)).find(fits).expect("endless");
            (first, second, if crosses { Class::Crossing } else { Class::Local })
        };
        let item = format!("100000-{}", if class == Class::Claim { 0 } else { rng.u8(..2) });
        let keys = ["coins".into(), format!("i/{item}")].map(|name| {
            [first, second].map(|player| Access::write(Blob::from(format!("{{{player}}}/{name}"))))
        });
        let date = LogTime { millis: log_time.millis.saturating_sub(500) };
        let prefix = format!("{{{first}}}");
        let id = DatedId { prefix: prefix.as_bytes(), date, random: rng.u128(..) }.text();
        let args =
            [first.to_string(), second.to_string(), item, "57".into()].map(Blob::from).into();
        let (module, procedure) = ("marketplace".into(), "trade".into());
        let op = Op::Call { module, procedure, args, discover: false };
        let draft = Draft { id: Some(id), accesses: keys.into_iter().flatten().collect(), op };
        (draft.seal(rng.u128(..)).expect("it is well formed"), homes[first], class)
    }
}

pub struct Trade;

impl Runtime for Trade {
    fn call(
        &mut self,
        _: &Module,
        _: &Blob,
        args: &[Blob],
        rows: &mut Workspace,
    ) -> Result<Blob, Halt> {
        let coins = |player: &[u8]| [b"{", player, b"}/coins"].concat();
        let item = |player: &[u8]| [b"{", player, b"}/i/", &args[2]].concat();
        let sum = rows.add(&coins(&args[0]), 7)? ^ rows.add(&coins(&args[1]), -7)?;
        rows.set(&item(&args[0]), None)?;
        rows.set(&item(&args[1]), Some(sum.to_string().into()))?;
        Ok(Blob::default())
    }
}

/// Keeps nothing. A player stays in the cache once it has been read, so no write is ever read back.
#[derive(Default)]
pub struct Wallets(MemoryChangeLog);

impl View for Wallets {
    fn get(&self, key: &[u8]) -> Result<Option<Blob>, Fault> {
        let is_player = |tag: &&[u8]| !tag.is_empty() && tag.iter().all(u8::is_ascii_digit);
        let is_pack = key[0] < 0x40;
        Ok(key.get(4..).filter(is_player).filter(|_| is_pack).map(|tag| {
            let mut rows = Vec::new();
            _ = pack::push(&mut rows, &[b"{", tag, b"}/coins"].concat(), b"1000000000", usize::MAX);
            checksum::add(key, &rows)
        }))
    }

    fn scan_in(&self, _: Direction, _: &[u8], _: &[u8], _: &mut Visit) -> Result<(), Fault> {
        Ok(())
    }
}

impl StateStore for Wallets {
    fn get_at_once(&self, key: &[u8]) -> Option<Option<Blob>> {
        self.get(key).ok()
    }

    fn commit(&self, _: &mut dyn Iterator<Item = Write>) -> Result<(), Fault> {
        Ok(())
    }

    fn room(&self) -> Result<u64, Fault> {
        Ok(1 << 40)
    }

    fn change_log(&self) -> &dyn ChangeLog {
        &self.0
    }

    fn scratch(&self, _: &[Bytes], _: usize) -> Result<Arc<dyn Scratch>, Fault> {
        Err(Fault::Disk("the rig has no disk for repairs".into()))
    }

    fn snapshot(self: Arc<Self>) -> Arc<dyn View> {
        self
    }
}
