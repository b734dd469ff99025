//! Runs the golden scripts in `tests/scripts` on real groups, with a scripted network and disks.
//!
//! Members are named A, B, C and so on. The commands are:
//!
//! | Command | Effect |
//! |---|---|
//! | `found N` | starts a new group of N members, and waits until A leads |
//! | `propose A DATA` | appends an entry at the leader |
//! | `hand_over A B` | asks the leader to give the lead to another member |
//! | `run MS` | lets that many milliseconds pass |
//! | `stop A`, `start A` | kills a process, and starts it on its disk and rollback guard |
//! | `reboot A` | loses a stopped member's rollback guard |
//! | `copy_disk A`, `restore_disk A`, `empty_disk A` | changes a stopped member's disk |
//! | `claim A` | gives a stopped member a new incarnation, as `lockstep replace` does |
//! | `never_restored A` | sets `disks_never_restored` for a member's later starts |
//! | `isolate A`, `heal` | loses all messages to and from a member, and ends that |
//! | `delay A`, `release A` | holds a member's messages back, and delivers those to one member |
//! | `registrar up`, `registrar down` | lets messages reach the one registrar, R, or loses them |
//! | `reports` | prints what each member may report to a learner |
//! | `status` | prints each member's state and log |
//!
//! Messages and syncs take no time. The output leaves out heartbeats, what a member tells the registrar in the
//! background, and any message that repeats
//! an earlier one of the same command. An entry is shown as `index@term`, and a term of a later
//! generation as `generation.count`. A roster has each member's enrolment, and their
//! resumptions are summed.
//! A command in parentheses prints nothing.
//!
//! After a deliberate change, run the tests with `UPDATE_GOLDENFILES=1` and read the difference.

use std::{collections::VecDeque, error::Error, time::Duration};

use goldenscript::{Command, Context, Runner};
use lockstep_consensus::{
    Environment, Group, Provenance, generation_of,
    registrar::{GroupId, Groups, Records, Registrar, RegistrarEffects},
};
use lockstep_model::{
    Counters, Incarnation, LaneId, NodeId, PartitionId, Settings, Time, Zone,
    message::{Consensus, Message, RaftKind, RaftMessage, Registry},
    store::{Entry, LogId, LogWrite, Promise, Roster, StoredLog},
    tuning::{ConsensusTuning, Tuning},
};

const REGISTRAR: NodeId = NodeId::Replica(PartitionId(0), Zone(0));

fn tuning() -> ConsensusTuning {
    Tuning::derive(&Settings::default()).expect("the defaults are valid").consensus
}

/// One life of a member's process.
struct Process {
    me: NodeId,
    boot: u64,
    provenance: Provenance,
    now: Time,
    outbox: Vec<(NodeId, Consensus)>,
    writes: VecDeque<LogWrite>,
    counters: Counters,
}

impl Environment for Process {
    fn me(&self) -> NodeId {
        self.me
    }

    fn boot(&self) -> u64 {
        self.boot
    }

    fn tuning(&self) -> ConsensusTuning {
        tuning()
    }

    fn registrars(&self) -> Vec<NodeId> {
        vec![REGISTRAR]
    }

    fn provenance(&self) -> Provenance {
        self.provenance
    }

    fn now(&self) -> Time {
        self.now
    }

    fn round_trip(&self) -> std::time::Duration {
        std::time::Duration::ZERO
    }

    fn send(&mut self, to: NodeId, _: LogId, message: Consensus) {
        self.outbox.push((to, message));
    }

    fn write(&mut self, write: LogWrite) {
        self.writes.push_back(write);
    }

    /// Every member is polled in every millisecond.
    fn wake_by(&mut self, _: Time) {}

    fn counters(&mut self) -> &mut Counters {
        &mut self.counters
    }
}

#[derive(Default)]
struct Machine {
    running: Option<(Group, Process)>,
    disk: StoredLog,
    disk_copy: StoredLog,
    guard: Option<Promise>,
    provenance: Provenance,
    boots: u64,
    isolated: bool,
    is_delayed: bool,
    /// The role that was last printed.
    role: &'static str,
}

#[derive(Default)]
struct World {
    machines: Vec<Machine>,
    registrar: Option<Registrar>,
    is_registrar_down: bool,
    /// The registrar's replies, each with the member that it is for.
    replies: VecDeque<(usize, Registry)>,
    now: Time,
    network: VecDeque<(usize, usize, Consensus)>,
    delayed: Vec<(usize, usize, Consensus)>,
    output: Vec<String>,
}

impl World {
    fn nodes(&self) -> Vec<NodeId> {
        let node = |index| NodeId::Sequencer(LaneId(index as _), Zone::ALL[0]);
        (0..self.machines.len()).map(node).collect()
    }

    fn start(&mut self, member: usize) {
        let nodes = self.nodes();
        let machine = &mut self.machines[member];
        (machine.boots, machine.is_delayed) = (machine.boots + 1, false);
        let mut process = Process {
            me: nodes[member],
            boot: machine.boots,
            provenance: machine.provenance,
            now: self.now,
            outbox: Vec::new(),
            writes: VecDeque::new(),
            counters: Counters::default(),
        };
        let mut group = Group::new(LogId::Epochs, nodes, 0, machine.disk.clone(), &process);
        group.recall(machine.guard, &mut process);
        (machine.running, machine.role) = (Some((group, process)), "");
        self.act(member, |_, _| {});
    }

    /// Calls a member's group, and then does what a driver would: sends, writes and syncs.
    fn act(&mut self, member: usize, call: impl FnOnce(&mut Group, &mut Process)) {
        let (nodes, me) = (self.nodes(), name(member));
        let Some((mut group, mut process)) = self.machines[member].running.take() else { return };
        process.now = self.now;
        call(&mut group, &mut process);
        loop {
            self.machines[member].guard = group.promised();
            if self.machines[member].role != role(&group) {
                self.machines[member].role = role(&group);
                self.output.push(format!("{me} is now {}", role(&group)));
            }
            for (to, message) in process.outbox.drain(..) {
                match nodes.iter().position(|&node| node == to) {
                    Some(to) => self.send(member, to, message),
                    None => self.register(member, message, group.is_recovering()),
                }
            }
            let Some(write) = process.writes.pop_front() else { break };
            self.machines[member].disk.apply(&write);
            let what = describe_write(&write, process.provenance.incarnation);
            self.output.push(format!("{me} syncs {what}"));
            group.synced(&mut process);
        }
        self.machines[member].running = Some((group, process));
    }

    fn send(&mut self, from: usize, to: usize, message: Consensus) {
        let (sender, receiver) = (&self.machines[from], &self.machines[to]);
        if sender.is_delayed {
            return self.delayed.push((from, to, message));
        }
        let arrives = !sender.isolated && !receiver.isolated && receiver.running.is_some();
        if let Some(text) = describe(&message) {
            let (arrow, fate) = if arrives { ("->", "") } else { ("-x", " (lost)") };
            let line = format!("  {} {arrow} {}  {text}{fate}", name(from), name(to));
            if !self.output.contains(&line) {
                self.output.push(line);
            }
        }
        if arrives {
            self.network.push_back((from, to, message));
        }
    }

    /// Gives a member's request to the registrar, whose write takes no time.
    fn register(&mut self, member: usize, message: Consensus, is_shown: bool) {
        let Consensus::Registry(request) = message else { panic!("{message:?} is for a member") };
        let (from, sender) = (self.nodes()[member], &self.machines[member]);
        if self.is_registrar_down || sender.isolated || sender.is_delayed {
            return;
        }
        let (registrar, mut effects) =
            (self.registrar.as_mut().expect("founded"), RegistrarEffects::default());
        registrar.receive(from, LogId::Epochs, request);
        registrar.poll(self.now, &mut effects);
        if effects.store.take().is_some() {
            registrar.stored(self.now, true);
            registrar.poll(self.now, &mut effects);
        }
        for (_, message) in effects.messages {
            if let Message::Consensus(_, Consensus::Registry(reply)) = message
                && let Registry::Registered { round, roster, .. } = &reply
            {
                let (me, roster) = (name(member), describe_roster(roster));
                let line = format!("  {me} <> R  Register round={round}, and R has {roster}");
                self.output.extend(is_shown.then_some(line));
                self.replies.push_back((member, reply));
            }
        }
    }

    fn deliver_all(&mut self) {
        loop {
            let (from, to, message) = if let Some((from, to, message)) = self.network.pop_front() {
                (self.nodes()[from], to, message)
            } else if let Some((to, reply)) = self.replies.pop_front() {
                (REGISTRAR, to, Consensus::Registry(reply))
            } else {
                return;
            };
            self.act(to, |group, process| group.receive(from, message, process));
        }
    }

    fn pass_time(&mut self, millis: u64) {
        for _ in 0..millis {
            self.now = self.now + Duration::from_millis(1);
            for member in 0..self.machines.len() {
                self.act(member, |group, process| {
                    // An idle group would only make the scripts wait longer.
                    group.set_busy(process.now);
                    group.poll(process);
                });
                self.deliver_all();
            }
        }
    }

    fn print_status(&mut self) {
        for (member, Machine { running, disk, .. }) in self.machines.iter().enumerate() {
            let role = running.as_ref().map_or("stopped", |(group, _)| role(group));
            let (me, term, log) = (name(member), term(disk.vote.term), entries(&disk.entries));
            self.output.push(format!("{me}: {role:<11} term={term} log={log}"));
        }
    }
}

impl Runner for World {
    type Command = Command;

    fn run(&mut self, command: &Command, _: &Context) -> Result<String, Box<dyn Error>> {
        let mut args = command.consume_args();
        let (first, second) = (args.next_pos().unwrap_or(""), args.next_pos().unwrap_or(""));
        args.reject_next()?;
        let member = (0..self.machines.len()).find(|&member| name(member).to_string() == first);
        match (command.name.as_str(), member) {
            ("found", None) => {
                let founder = || Machine { disk: StoredLog::of_founder(), ..Machine::default() };
                self.machines.resize_with(first.parse()?, founder);
                let groups = Groups::from([(GroupId::Epochs, self.nodes())]);
                let records = Records::default().declared_complete(&groups);
                self.registrar = Some(Registrar::new(groups, tuning(), records, 1, self.now));
                (0..self.machines.len()).for_each(|member| self.start(member));
                self.pass_time(200);
                self.output.clear();
                self.print_status();
            }
            ("run", None) => self.pass_time(first.parse()?),
            ("registrar", None) => self.is_registrar_down = first == "down",
            ("status", None) => self.print_status(),
            ("reports", None) => {
                for (member, machine) in self.machines.iter().enumerate() {
                    let entry = machine.running.as_ref().and_then(|(group, _)| group.reportable());
                    let report = entry.map_or("nothing".into(), |it| position((it.term, it.index)));
                    self.output.push(format!("{} reports {report}", name(member)));
                }
            }
            ("release", Some(member)) => {
                self.machines.iter_mut().for_each(|it| it.is_delayed = false);
                for (from, to, message) in std::mem::take(&mut self.delayed) {
                    if to == member {
                        self.send(from, to, message);
                    }
                }
                self.deliver_all();
            }
            ("heal", None) => self.machines.iter_mut().for_each(|it| it.isolated = false),
            ("propose", Some(member)) => {
                self.act(member, |group, process| group.propose(second.into(), process));
                self.deliver_all();
            }
            ("hand_over", Some(member)) => {
                let mut nodes = self.nodes().into_iter().enumerate();
                let successor = nodes.find(|&(index, _)| name(index).to_string() == second);
                let (successor, mut did) = (successor.ok_or("unknown successor")?.1, false);
                self.act(member, |group, process| did = group.hand_over(successor, process));
                self.output.extend((!did).then(|| format!("{first} keeps the lead")));
                self.deliver_all();
            }
            ("start", Some(member)) => self.start(member),
            (name, Some(member)) => {
                let machine = &mut self.machines[member];
                match name {
                    "stop" => machine.running = None,
                    "reboot" => machine.guard = None,
                    "delay" => machine.is_delayed = true,
                    "isolate" => machine.isolated = true,
                    "copy_disk" => machine.disk_copy = machine.disk.clone(),
                    "restore_disk" => machine.disk = machine.disk_copy.clone(),
                    "claim" => {
                        machine.provenance.incarnation.number += 1;
                        machine.guard = None;
                    }
                    "never_restored" => machine.provenance.disks_never_restored = true,
                    "empty_disk" => machine.disk = StoredLog::default(),
                    _ => return Err(format!("unknown command: {command}").into()),
                }
            }
            _ => return Err(format!("unknown command or member: {command}").into()),
        }
        Ok(self.output.drain(..).map(|line| line + "\n").collect())
    }
}

fn name(member: usize) -> char {
    char::from(b'A' + member as u8)
}

fn role(group: &Group) -> &'static str {
    match group {
        _ if group.is_recovering() => "recovering",
        _ if group.is_leader() => "leader",
        _ if group.is_voter() => "voter",
        _ => "catching up",
    }
}

fn term(term: u64) -> String {
    match generation_of(term) {
        0 => term.to_string(),
        generation => format!("{generation}.{}", term as u32),
    }
}

fn position((entry_term, index): (u64, u64)) -> String {
    format!("{index}@{}", term(entry_term))
}

fn entries(entries: &[Entry]) -> String {
    let entry = |Entry { index, term, data }: &Entry| {
        format!("{} {}", position((*term, *index)), String::from_utf8_lossy(data)).trim().to_owned()
    };
    format!("[{}]", entries.iter().map(entry).collect::<Vec<_>>().join(", "))
}

fn describe_roster(roster: &Roster) -> String {
    let enrolled = roster.enrolments.iter().filter(|&&it| it != 0);
    let enrolments: Vec<_> = enrolled.map(u64::to_string).collect();
    let resumptions = match roster.resumptions.iter().sum() {
        0 => String::new(),
        sum @ 1u32.. => format!(" resumptions={sum}"),
    };
    format!("roster=[{}]{resumptions}", enrolments.join(" "))
}

fn describe_write(write: &LogWrite, mine: Incarnation) -> String {
    let vote = write.vote.map(|vote| {
        let choice = vote.member.checked_sub(1).map_or('-', |member| name(member as usize));
        let intact = match vote.intact_for.map(|incarnation| incarnation.number) {
            None => "false".into(),
            Some(number) if number == mine.number => "true".into(),
            Some(number) => format!("for incarnation {number}"),
        };
        let (term, roster) = (term(vote.term), describe_roster(&vote.roster));
        format!("term={term} vote={choice} intact={intact} {roster}")
    });
    let appended = (!write.entries.is_empty()).then(|| entries(&write.entries));
    vote.into_iter().chain(appended).collect::<Vec<_>>().join(" ")
}

/// `None` for a heartbeat or its response.
fn describe(message: &Consensus) -> Option<String> {
    Some(match message {
        Consensus::Probe { round, fence: None, .. } => format!("Probe round={round}"),
        Consensus::Probe { round, fence: Some(fence), .. } => {
            format!("Probe round={round} fence={}", term(*fence))
        }
        Consensus::RecoveryResponse { round, response: it, .. } => format!(
            "RecoveryResponse round={round} boot={} term={} last={} voter={} intact={}",
            it.boot,
            term(it.term),
            position(it.last),
            it.voter,
            it.intact
        ),
        Consensus::Resign { term: resigned, successor } => {
            let successor = successor.map_or('-', |member| name(member.into()));
            format!("Resign term={} successor={successor}", term(*resigned))
        }
        Consensus::Custody(_) => unreachable!("no script hands a note over"),
        Consensus::Registry(_) => unreachable!("only the registrar gets these"),
        Consensus::Raft(message) => {
            let RaftMessage { kind, log_term, index, commit, reject, .. } = *message;
            let details = match kind {
                RaftKind::Heartbeat | RaftKind::HeartbeatResponse => return None,
                _ if reject.is_some() => "refused".into(),
                RaftKind::PreVote | RaftKind::Vote => {
                    format!("last={}", position((log_term, index)))
                }
                RaftKind::PreVoteResponse | RaftKind::VoteResponse => "granted".into(),
                RaftKind::Append | RaftKind::Snapshot(_) => {
                    let (after, entries) = (position((log_term, index)), entries(&message.entries));
                    format!("after={after} commit={commit} {entries}")
                }
                RaftKind::AppendResponse => format!("holds={index}"),
            };
            format!("{kind:?} term={} {details}", term(message.term))
        }
    })
}

fn run_script(name: &str) {
    goldenscript::run(&mut World::default(), format!("tests/scripts/{name}")).expect("a script");
}

#[test]
fn election() {
    run_script("election");
}

#[test]
fn old_disk() {
    run_script("old_disk");
}

#[test]
fn empty_disk() {
    run_script("empty_disk");
}

#[test]
fn former_machine() {
    run_script("former_machine");
}

#[test]
fn outdated_folder() {
    run_script("outdated_folder");
}

#[test]
fn rollback_guard() {
    run_script("rollback_guard");
}

#[test]
fn unseen_copy() {
    run_script("unseen_copy");
}

#[test]
fn fence() {
    run_script("fence");
}

#[test]
fn handover() {
    run_script("handover");
}

#[test]
fn late_append() {
    run_script("late_append");
}

#[test]
fn late_append_after_restart() {
    run_script("late_append_after_restart");
}

#[test]
fn late_append_after_probe() {
    run_script("late_append_after_probe");
}
