//! Simulates copies of a cluster's folders beside the original, apart from the cores.
//!
//! Three nodes run the real [`Layout`], [`DialBack`] and [`Fence`]. An operator replaces machines,
//! moves the whole cluster, copies every folder, and makes mistakes in the cluster files. The model
//! knows which machines are copies, which the rules cannot see, and checks two properties:
//!
//! - No message and no news passes between a copy and an original, in either direction.
//! - Once its files are right, the original cluster is whole: each holder of a name hears the others.
//!
//! Each seed [plays](play) one long story. [`explore`] is a model check: it tries every short one.
//!
//! Two mistakes are left out, because the rules do not cover them. `docs/guarantees.md` states both.
//! Among copies that have not moved, no name is replaced with a file that leads to an original. And an
//! original's file is made to list a copy only while the original cluster has never moved.

use std::{
    collections::{BTreeSet, VecDeque},
    rc::Rc,
};

use lockstep_membership::{
    dial_back::{DialBack, Greeting, Meeting, Verdict},
    fencing::{Fence, Named},
    layout::{Layout, Located, Site},
};
use lockstep_model::{LaneId, NodeId, Zone};

use crate::{Seen, Tally, dice::Dice};

const STEPS: usize = 120;
/// In [`Event::Copy`], every node has a new address.
const ALL_NEW: u8 = 0b111;

/// Which rules are in force. A test drops one at a time, to show that the model needs it.
#[derive(Clone, Copy)]
pub struct Rules {
    pub dials_back: bool,
    pub follows_moves: bool,
    pub compares_sites: bool,
    pub doubts_claims: bool,
}

impl Rules {
    pub const ALL: Rules =
        Rules { dials_back: true, follows_moves: true, compares_sites: true, doubts_claims: true };
}

/// An address says whose machine it is: `original-…` or `copy-…`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Host {
    zone: usize,
    address: Rc<str>,
}

impl Named for Host {
    fn name(&self) -> NodeId {
        name(self.zone)
    }
}

impl Located for Host {
    fn peer_address(&self) -> &str {
        &self.address
    }

    fn api_address(&self) -> &str {
        &self.address
    }
}

fn name(zone: usize) -> NodeId {
    NodeId::Sequencer(LaneId(0), Zone::ALL[zone])
}

fn host(zone: usize, stem: &str) -> Host {
    Host { zone, address: format!("{stem}-{zone}").into() }
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Machine {
    zone: usize,
    is_copy: bool,
    /// Host names that lead to machines of its own kind from here, and to the originals from elsewhere.
    shadowed: Vec<Host>,
    file: Vec<Host>,
    fence: Fence<Host>,
    layout: Layout,
    /// Where its process listens, if it runs.
    endpoint: Option<Rc<str>>,
}

impl Machine {
    fn is_shadowed(&self) -> bool {
        self.shadowed == self.file
    }

    /// Whether it has claimed a name among copies that have not moved.
    fn has_unmoved_claim(&self, moves: u32) -> bool {
        let claim = self.fence.replacement_of(name(self.zone));
        self.layout.site.moves == moves
            && claim.is_some_and(|it| it.node.address.starts_with("copy"))
    }

    /// Where a connection from here to that zone's node arrives.
    fn route(&self, zone: usize) -> Rc<str> {
        let host = self.fence.replacement_of(name(zone)).map_or(&self.file[zone], |it| &it.node);
        self.resolve(host)
    }

    fn resolve(&self, host: &Host) -> Rc<str> {
        match self.shadowed.contains(host) {
            true => format!("copy-of-{}", host.address).into(),
            false => host.address.clone(),
        }
    }
}

/// In `new`, each bit says that a zone's entry in the cluster file is one of the copies' addresses.
#[derive(Clone, Copy, Debug)]
enum Event {
    /// Copies every folder. The copies are not started yet.
    Copy {
        shadows_names: bool,
    },
    /// Starts the copies, with the originals' present file or the copied one for the other entries.
    StartCopies {
        new: u8,
        is_present: bool,
    },
    /// Restarts one machine with another file.
    Edit {
        machine: usize,
        new: u8,
    },
    Stop(usize),
    Start(usize),
    /// Leaves the old machine as it is.
    Replace(usize),
    ReplaceCopy {
        zone: usize,
        new: u8,
    },
    /// On a copy's folder, and with the copied file, whose host names lead to the copies.
    ReplaceShadowed(usize),
    MoveOriginals,
    Call {
        machine: usize,
        zone: usize,
    },
}

#[derive(Clone)]
struct Model {
    rules: Rules,
    machines: Vec<Rc<Machine>>,
    /// By machine, for its present process.
    dial_backs: Vec<DialBack>,
    /// The originals' present addresses, and the machines that hold their names.
    present: Vec<Host>,
    holders: [usize; 3],
    site: Site,
    moves_when_copied: u32,
}

type Broken = &'static str;

impl Model {
    fn new(rules: Rules) -> Model {
        let present: Vec<_> = (0..3).map(|zone| host(zone, "original")).collect();
        let (machines, dial_backs, site) = Default::default();
        let mut model = Model {
            rules,
            machines,
            dial_backs,
            present,
            holders: [0, 1, 2],
            site,
            moves_when_copied: 0,
        };
        for zone in 0..3 {
            let fence = Fence::restore(name(zone), Default::default());
            model.add(zone, false, model.present.clone(), fence, site);
        }
        model
    }

    fn add(&mut self, zone: usize, is_copy: bool, file: Vec<Host>, fence: Fence<Host>, site: Site) {
        let (layout, shadowed) = (Layout::new(site, &fence, &file), Vec::new());
        self.machines.push(Rc::new(Machine {
            zone,
            is_copy,
            shadowed,
            file,
            fence,
            layout,
            endpoint: None,
        }));
        self.dial_backs.push(DialBack::new(site));
        self.start(self.machines.len() - 1, &mut Tally::default());
    }

    fn machine(&mut self, machine: usize) -> &mut Machine {
        Rc::make_mut(&mut self.machines[machine])
    }

    fn those(&self, is_copy: bool) -> Vec<usize> {
        (0..self.machines.len()).filter(|&it| self.machines[it].is_copy == is_copy).collect()
    }

    /// The site of a running copy that has moved since it was made.
    fn moved_copy(&self) -> Option<Site> {
        let running = self.machines.iter().filter(|it| it.is_copy && it.endpoint.is_some());
        running.map(|it| it.layout.site).find(|site| site.moves > self.moves_when_copied)
    }

    /// What the operator can do next.
    fn events(&self) -> Vec<Event> {
        let mut events = vec![Event::MoveOriginals];
        events.extend((0..3).map(Event::Replace));
        for (machine, it) in self.machines.iter().enumerate() {
            events.push(if it.endpoint.is_some() {
                Event::Stop(machine)
            } else {
                Event::Start(machine)
            });
            if it.is_shadowed() && it.layout.site.moves == self.moves_when_copied {
                events.push(Event::ReplaceShadowed(machine));
            }
            if it.is_copy && it.has_unmoved_claim(self.moves_when_copied) {
                continue;
            }
            if it.is_copy || (self.holders.contains(&machine) && self.site == Site::default()) {
                let own = 1 << it.zone;
                let files = (0..=ALL_NEW).filter(|new| (new & own != 0) == it.is_copy);
                events.extend(files.map(|new| Event::Edit { machine, new }));
            }
        }
        if self.those(true).is_empty() {
            events.extend([false, true].map(|shadows_names| Event::Copy { shadows_names }));
        } else {
            for new in 0..=ALL_NEW {
                events
                    .extend([false, true].map(|is_present| Event::StartCopies { new, is_present }));
            }
        }
        if self.moved_copy().is_some() {
            events.extend(
                (0..3).flat_map(|zone| [0, ALL_NEW].map(|new| Event::ReplaceCopy { zone, new })),
            );
        }
        events
    }

    fn calls(&self) -> Vec<Event> {
        let running = self.machines.iter().enumerate().filter(|(_, it)| it.endpoint.is_some());
        let calls = running.flat_map(|(machine, it)| {
            (0..3).filter(|&zone| zone != it.zone).map(move |zone| Event::Call { machine, zone })
        });
        calls.collect()
    }

    fn happen(&mut self, event: Event, tally: &mut Tally) -> Result<(), Broken> {
        let edited = |file: &[Host], new: u8| -> Vec<Host> {
            let entry = |it: &Host| {
                if new >> it.zone & 1 == 1 { host(it.zone, "copy") } else { it.clone() }
            };
            file.iter().map(entry).collect()
        };
        match event {
            Event::Copy { shadows_names } => {
                self.moves_when_copied = self.site.moves;
                for holder in self.holders {
                    let mut copy = Machine {
                        is_copy: true,
                        endpoint: None,
                        ..(*self.machines[holder]).clone()
                    };
                    copy.shadowed = if shadows_names { copy.file.clone() } else { Vec::new() };
                    self.machines.push(Rc::new(copy));
                    self.dial_backs.push(DialBack::new(self.site));
                }
            }
            Event::StartCopies { new, is_present } => {
                for copy in self.those(true) {
                    if self.machines[copy].has_unmoved_claim(self.moves_when_copied) {
                        continue;
                    }
                    let rest = if is_present { &self.present } else { &self.machines[copy].file };
                    self.restart(copy, edited(rest, new), tally);
                }
            }
            Event::Edit { machine, new } => {
                self.restart(machine, edited(&self.present, new), tally)
            }
            Event::Stop(machine) => self.machine(machine).endpoint = None,
            Event::Start(machine) => self.start(machine, tally),
            Event::Replace(zone) => {
                let file = self.present.clone();
                self.present[zone] = host(zone, &format!("original-new{}", self.machines.len()));
                self.holders[zone] = self.machines.len();
                self.claim(self.present[zone].clone(), false, file, self.site);
            }
            Event::ReplaceCopy { zone, new } => {
                let node = host(zone, &format!("copy-new{}", self.machines.len()));
                let site = self.moved_copy().expect("a copy has moved");
                self.claim(node, true, edited(&self.present, new), site);
            }
            Event::ReplaceShadowed(machine) => {
                let count = self.machines.len();
                let copy = self.machine(machine);
                copy.fence.claim(host(copy.zone, &format!("copy-claim{machine}")), count as u32, 0);
                drop(copy.fence.take_duty());
                copy.layout.stay(&copy.fence, &copy.file);
                let file = copy.file.clone();
                self.restart(machine, file, tally);
            }
            Event::MoveOriginals => {
                let stem = format!("original-moved{}", self.site.moves);
                self.present = (0..3).map(|zone| host(zone, &stem)).collect();
                self.those(false).into_iter().for_each(|it| self.machine(it).endpoint = None);
                self.holders
                    .into_iter()
                    .for_each(|it| self.restart(it, self.present.clone(), tally));
                self.site = self.machines[self.holders[0]].layout.site;
            }
            Event::Call { machine, zone } => return self.call(machine, zone, tally).map(drop),
        }
        Ok(())
    }

    fn claim(&mut self, node: Host, is_copy: bool, file: Vec<Host>, site: Site) {
        let (zone, mut fence) = (node.zone, Fence::restore(node.name(), Default::default()));
        fence.claim(node, self.machines.len() as u32, 0);
        drop(fence.take_duty());
        self.add(zone, is_copy, file, fence, site);
    }

    fn restart(&mut self, machine: usize, file: Vec<Host>, tally: &mut Tally) {
        let stopped = self.machine(machine);
        (stopped.file, stopped.endpoint) = (file, None);
        self.start(machine, tally);
    }

    /// As a real node, it stores nothing unless it can listen.
    fn start(&mut self, machine: usize, tally: &mut Tally) {
        let mut next = (*self.machines[machine]).clone();
        if next.endpoint.is_some() || next.fence.successor().is_some() {
            return;
        }
        if self.rules.follows_moves && next.layout.follow(&mut next.fence, &next.file).is_err() {
            return tally.saw(Seen::CopyDidNotStart);
        }
        let endpoint = next.route(next.zone);
        if endpoint.starts_with("copy") == next.is_copy && self.listener(&endpoint).is_none() {
            next.endpoint = Some(endpoint);
            self.dial_backs[machine] = DialBack::new(self.stated_site(&next));
            self.machines[machine] = Rc::new(next);
        }
    }

    fn stated_site(&self, machine: &Machine) -> Site {
        if self.rules.compares_sites { machine.layout.site } else { Site::default() }
    }

    fn listener(&self, endpoint: &str) -> Option<usize> {
        self.machines.iter().position(|it| it.endpoint.as_deref() == Some(endpoint))
    }

    /// Who answers when `machine` dials that zone's node.
    fn dial(&self, machine: usize, zone: usize) -> Option<usize> {
        self.listener(&self.machines[machine].route(zone))
    }

    /// A connection, with its dial-back and its first items. Returns whether each end hears the other.
    fn call(&mut self, caller: usize, zone: usize, tally: &mut Tally) -> Result<bool, Broken> {
        let listed = self.machines[caller].resolve(&self.machines[caller].file[zone]);
        if let (None, Some(found)) = (self.dial(caller, zone), self.listener(&listed)) {
            // A search gives only a claim.
            let answered = self.dial_backs[caller].clone();
            self.greet(caller, found, true)?;
            self.dial_backs[caller] = answered;
        }
        let Some(callee) = self.dial(caller, zone) else { return Ok(false) };
        let mut verdict = self.greet(callee, caller, !self.rules.dials_back)?;
        let returned = self.greet(caller, callee, true)?;
        if verdict == Verdict::Unconfirmed {
            if let Some(holder) = self.dial(callee, self.machines[caller].zone) {
                self.greet(callee, holder, true)?;
            }
            verdict = self.greet(callee, caller, false)?;
        }
        match verdict {
            Verdict::OtherSite => tally.saw(Seen::CopyWasElsewhere),
            Verdict::Unconfirmed => tally.saw(Seen::CopyWasUnconfirmed),
            Verdict::Hear => self.tell(callee, caller)?,
            Verdict::Replaced => {}
        }
        if matches!(verdict, Verdict::Hear | Verdict::Replaced) && returned == Verdict::Hear {
            // It harms nobody if an original's news stops a copy of a machine that it has replaced.
            if verdict == Verdict::Replaced && self.machines[caller].is_copy {
                self.machine(caller).endpoint = None;
            } else {
                self.tell(caller, callee)?;
            }
        }
        Ok((verdict, returned) == (Verdict::Hear, Verdict::Hear))
    }

    fn greet(&mut self, to: usize, from: usize, was_dialled: bool) -> Result<Verdict, Broken> {
        let sender = self.machines[from].clone();
        let is_listed = !self.rules.doubts_claims
            || sender.layout.is_listed(&sender.fence, name(self.machines[to].zone));
        let greeting =
            Greeting::new(&sender.fence, self.stated_site(&sender), from as u64, is_listed);
        let mut fence = self.machines[to].fence.clone();
        let meeting = Meeting { was_dialled, is_claim_unconfirmed: false };
        self.dial_backs[to].greeted(&mut fence, &greeting, meeting);
        let verdict = self.dial_backs[to].judge(&fence, &greeting);
        if fence.take_duty().is_some() {
            let is_true = |it: &Host| it.address.starts_with("original");
            if !self.machines[to].is_copy && !greeting.claim.iter().all(|it| is_true(&it.node)) {
                return Err("an original took a copy's claim to a name");
            }
            self.machine(to).fence = fence;
        }
        Ok(verdict)
    }

    /// News, and then a message.
    fn tell(&mut self, to: usize, from: usize) -> Result<(), Broken> {
        if self.machines[to].is_copy != self.machines[from].is_copy {
            return Err("a copy and an original heard each other");
        }
        let mut fence = self.machines[to].fence.clone();
        fence.learn(self.machines[from].fence.replacements());
        if fence.take_duty().is_some() {
            let hearer = self.machine(to);
            hearer.endpoint.take_if(|_| fence.successor().is_some());
            hearer.fence = fence;
        }
        Ok(())
    }

    /// Gives the originals their right files, with the copies still running.
    fn heal(&mut self, tally: &mut Tally) -> Result<(), Broken> {
        for holder in self.holders {
            self.restart(holder, self.present.clone(), tally);
        }
        self.call_around(tally)?;
        self.call_around(tally)?;
        self.call_around(tally)?.then_some(()).ok_or("two originals do not hear each other")
    }

    /// Each holder calls each other. Returns whether all are heard.
    fn call_around(&mut self, tally: &mut Tally) -> Result<bool, Broken> {
        let mut is_whole = true;
        for (own, caller) in self.holders.into_iter().enumerate() {
            for zone in (0..3).filter(|&zone| zone != own) {
                is_whole &= self.call(caller, zone, tally)?;
            }
        }
        Ok(is_whole)
    }
}

/// # Panics
/// If a property is broken.
pub(crate) fn play(seed: u64, tally: &mut Tally) {
    let (dice, mut model, mut story) = (&mut Dice::new(seed), Model::new(Rules::ALL), Vec::new());
    let mut step = |model: &mut Model| {
        let calls = model.calls();
        let events = if dice.percent(70) && !calls.is_empty() { calls } else { model.events() };
        story.push(dice.pick(&events));
        model.happen(story[story.len() - 1], tally)
    };
    let outcome = (0..STEPS).try_for_each(|_| step(&mut model)).and_then(|()| model.heal(tally));
    assert_eq!(outcome, Ok(()), "after {story:?}");
}

/// Tries every sequence of up to `depth` events, with any calls between them. Returns the number of
/// states, or the story that breaks a property. States that differ only in who has been confirmed
/// count as one, which the seeds make up for.
pub fn explore(rules: Rules, depth: usize) -> Result<usize, String> {
    let (mut seen, tally) = (BTreeSet::new(), &mut Tally::default());
    let mut queue = VecDeque::from([(Model::new(rules), Vec::new(), 0)]);
    while let Some((model, story, events)) = queue.pop_front() {
        if !seen.insert((model.machines.clone(), model.present.clone())) {
            continue;
        }
        let fail = |broken, story: &[Event]| format!("{broken}, after {story:?}");
        model.clone().heal(tally).map_err(|broken| fail(broken, &story))?;
        let operators = if events < depth { model.events() } else { Vec::new() };
        for event in operators.into_iter().chain(model.calls()) {
            let (mut next, story) = (model.clone(), [&story[..], &[event]].concat());
            next.happen(event, tally).map_err(|broken| fail(broken, &story))?;
            match event {
                _ if next.machines == model.machines => {}
                Event::Call { .. } => queue.push_front((next, story, events)),
                _ => queue.push_back((next, story, events + 1)),
            }
        }
    }
    Ok(seen.len())
}
