//! Simulates [fencing](lockstep_membership::fencing) apart from the cores, on ordered connections.
//!
//! [`replaced`](crate::replaced) shows that the promises hold while a replaced process lives on,
//! but it has no connections and no rival claims. Here machines claim names whose holders are still
//! running, crash before they have stored news, and exchange messages with no content. Each message
//! carries its causal past, which the rules cannot see, and two properties are checked against it:
//!
//! - No process acts after anything that a later incarnation of its own name did.
//! - No process accepts a message from an incarnation after anything that a later one did.
//!
//! There is no clock. A connection that the seed does not pick for a while is cut off, and a
//! process that it does not pick is paused.

use std::collections::{BTreeMap, VecDeque};

use lockstep_membership::fencing::{Fence, Named, Record, Replacement, Then};
use lockstep_model::{Incarnation, NodeId, Topology};

use crate::{Seen, Tally, dice::Dice};

const STEPS: usize = 1500;

/// For each name, the highest incarnation whose actions an event follows from.
type Past = BTreeMap<NodeId, Incarnation>;

#[derive(Clone)]
pub struct Holder(pub NodeId);

impl Named for Holder {
    fn name(&self) -> NodeId {
        self.0
    }
}

struct Machine {
    name: NodeId,
    record: Record<Holder>,
    /// The past of the machine's last action, which may have left traces on its disk.
    past: Past,
    process: Option<Fence<Holder>>,
}

/// One direction of a connection between two machines.
struct Stream {
    from: usize,
    to: usize,
    incarnation: Incarnation,
    /// False once the sender has ended. What it sent may still arrive.
    is_open: bool,
    items: VecDeque<Item>,
}

enum Item {
    News(Vec<Replacement<Holder>>),
    Message(Past),
}

struct Cluster<'a> {
    machines: Vec<Machine>,
    streams: Vec<Stream>,
    tally: &'a mut Tally,
}

/// # Panics
/// If a property is broken, or if a name does not end up with its highest incarnation alone.
pub(crate) fn play(seed: u64, topology: Topology, tally: &mut Tally) {
    let dice = &mut Dice::new(seed);
    let names: Vec<_> = topology.nodes().take(dice.between(3, 6) as usize).collect();
    let mut cluster = Cluster { machines: Vec::new(), streams: Vec::new(), tally };
    names.iter().for_each(|&name| cluster.add(name, Record::default()));
    let mut holders: Past = names.iter().map(|&name| (name, Incarnation::default())).collect();

    for _ in 0..STEPS {
        let mut any = |count: usize| dice.between(0, count.max(1) as u64 - 1) as usize;
        let (machine, other) = (any(cluster.machines.len()), any(cluster.machines.len()));
        let stream = any(cluster.streams.len());
        match dice.between(0, 199) {
            0 => {
                // The operator's count of earlier replacements may be stale, so that claims tie.
                let name = dice.pick(&names);
                let earlier = holders[&name].number.saturating_sub(dice.percent(30).into());
                let incarnation = cluster.replace(name, earlier, dice.any() as u32);
                merge(&mut holders, &Past::from([(name, incarnation)]));
            }
            1..=3 => cluster.crash(machine),
            4..=19 => cluster.start(machine),
            20..=39 => cluster.connect(machine, other),
            _ if cluster.streams.is_empty() => {}
            40..=47 => drop(cluster.streams.swap_remove(stream)),
            48..=119 => cluster.send(stream),
            _ => cluster.read(stream, dice.between(1, 4) as usize, dice.percent(2)),
        }
    }

    // The network heals, and every machine that is allowed to run talks to every other.
    let count = cluster.machines.len();
    (0..count).for_each(|machine| cluster.start(machine));
    (0..count * count).for_each(|pair| cluster.connect(pair / count, pair % count));
    while let Some(stream) = cluster.streams.iter().position(|stream| !stream.items.is_empty()) {
        cluster.read(stream, 1, false);
    }
    // A machine that was told of its replacement must refuse to start again.
    (0..count).for_each(|machine| cluster.start(machine));
    let running =
        cluster.machines.iter().filter_map(|it| Some((it.name, it.process.as_ref()?.mine())));
    let mut running: Vec<_> = running.collect();
    running.sort();
    assert_eq!(running, Vec::from_iter(holders), "the wrong machines are left running");
}

impl Cluster<'_> {
    fn add(&mut self, name: NodeId, record: Record<Holder>) {
        self.machines.push(Machine { name, record, past: Past::new(), process: None });
        self.start(self.machines.len() - 1);
    }

    /// Gives `name` to a new machine, and leaves the old one as it is.
    fn replace(&mut self, name: NodeId, earlier: u32, lot: u32) -> Incarnation {
        let mut fence = Fence::restore(name, Record::default());
        fence.claim(Holder(name), earlier, lot);
        self.add(name, fence.take_duty().expect("a claim is news").store);
        fence.mine()
    }

    fn start(&mut self, machine: usize) {
        let Machine { name, record, process: process @ None, .. } = &mut self.machines[machine]
        else {
            return;
        };
        *process =
            Some(Fence::restore(*name, record.clone())).filter(|it| it.successor().is_none());
    }

    fn crash(&mut self, machine: usize) {
        self.machines[machine].process = None;
        self.streams.retain(|stream| stream.to != machine);
        self.streams.iter_mut().filter(|it| it.from == machine).for_each(|it| it.is_open = false);
    }

    /// As in the real transport, the caller does not know which incarnation it has reached.
    fn connect(&mut self, from: usize, to: usize) {
        let (caller, callee) = (&self.machines[from], &self.machines[to]);
        if let (Some(fence), Some(_)) = (&caller.process, &callee.process)
            && caller.name != callee.name
        {
            let items = [Item::News(fence.replacements())].into();
            self.streams.push(Stream { from, to, incarnation: fence.mine(), is_open: true, items });
        }
    }

    fn send(&mut self, stream: usize) {
        let Stream { from, is_open: true, .. } = self.streams[stream] else { return };
        self.act(from, &Past::new());
        self.streams[stream].items.push_back(Item::Message(self.machines[from].past.clone()));
    }

    /// One turn of the receiver: it reads some items, does its duty, and acts on the messages.
    fn read(&mut self, stream: usize, max_items: usize, crashes_before_storing: bool) {
        let Stream { from, to, incarnation, ref mut items, .. } = self.streams[stream];
        let sender = self.machines[from].name;
        let Machine { process, record, past, .. } = &mut self.machines[to];
        let fence = process.as_mut().expect("a stream ends with its receiver");
        let mut heard = past.clone();
        for item in items.drain(..max_items.min(items.len())) {
            match item {
                Item::News(news) => fence.learn(news),
                Item::Message(_) if fence.ignores(sender, incarnation) => {
                    self.tally.saw(Seen::FencingIgnored);
                }
                Item::Message(past) => {
                    let is_current = heard.get(&sender).is_none_or(|&later| later <= incarnation);
                    assert!(is_current, "the old {sender} was heard after its replacement");
                    merge(&mut heard, &past);
                }
            }
        }
        if crashes_before_storing {
            return self.crash(to);
        }
        if let Some(duty) = fence.take_duty() {
            *record = duty.store;
            let Then::Announce { news, .. } = duty.then else {
                self.tally.saw(Seen::FencingStopped);
                return self.crash(to);
            };
            for stream in self.streams.iter_mut().filter(|it| it.from == to && it.is_open) {
                stream.items.push_back(Item::News(news.clone()));
            }
        }
        self.act(to, &heard);
    }

    /// The machine does something that others may come to see, having heard of `heard`.
    fn act(&mut self, machine: usize, heard: &Past) {
        let Machine { name, past, process, .. } = &mut self.machines[machine];
        let mine = process.as_ref().expect("only a process acts").mine();
        merge(past, heard);
        let latest = past.insert(*name, mine);
        assert!(latest <= Some(mine), "the old {name} acted on what its replacement did");
    }
}

fn merge(past: &mut Past, other: &Past) {
    for (&name, &incarnation) in other {
        let latest = past.entry(name).or_default();
        *latest = incarnation.max(*latest);
    }
}
