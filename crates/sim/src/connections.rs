//! The clients' connections to the sequencers: what the real frontend does to a request before the
//! core gets it.
//!
//! A connection can be left unread, as the real ones are behind a slow request or when their client
//! takes no answers. Each request is reported to the core as being as old as the last time that its
//! connection was found empty, by the frontend's own rule.
//!
//! Looks go on while a process is paused, so the report never includes a pause. That is the worst
//! that the real driver can do, and it leaves the core to notice pauses by itself.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use lockstep_model::{
    LogTime, NodeId, Time,
    clock::LastEmpty,
    tuning::{IntakeTuning, Tuning},
};
use lockstep_sequencer::{Answer, Flood, FloodRoom, Submission, SubmissionId};

use crate::{
    Micros, Scenario, Seen,
    machine::Input,
    world::{Event, World},
};

/// Of each sequencer. They are numbered from 0.
pub const CONNECTIONS: u64 = 4;

pub struct Connections {
    tuning: IntakeTuning,
    open: BTreeMap<(NodeId, u64), Connection>,
}

struct Connection {
    last_empty: LastEmpty<Time>,
    next_look: Time,
    /// Set while nothing is read.
    unread_until: Option<Micros>,
    unread: VecDeque<Request>,
}

pub struct Request {
    pub submission_id: SubmissionId,
    pub submission: Submission,
    pub timeout: Duration,
}

impl Connections {
    pub fn new(scenario: &Scenario) -> Connections {
        let tuning = Tuning::derive(&scenario.settings).expect("the scenario's settings fit");
        Connections { tuning: tuning.intake, open: BTreeMap::new() }
    }

    /// The connection, with the looks that were due by `time` done.
    fn at(&mut self, key: (NodeId, u64), time: Time) -> &mut Connection {
        let connection = self.open.entry(key).or_insert_with(|| Connection {
            last_empty: LastEmpty::new(Time::default()),
            next_look: Time::default(),
            unread_until: None,
            unread: VecDeque::new(),
        });
        while connection.unread_until.is_none() && connection.next_look <= time {
            connection.last_empty.found_empty(connection.next_look);
            connection.next_look = connection.next_look + self.tuning.look_interval;
        }
        connection
    }
}

/// Takes a place from each flood that includes the request, or refuses it if one has none left.
pub fn take_room(
    floods: &mut [(Flood, FloodRoom)],
    submission: &Submission,
    log_time: LogTime,
) -> Result<(), Answer> {
    let may_be_repeat = submission.id_kind().is_some_and(|it| Flood::may_be_repeat(it, log_time));
    let is_full = |room: &FloodRoom| room.in_line == 0 && (room.for_recalls == 0 || !may_be_repeat);
    let own = Vec::from_iter(floods.iter_mut().filter(|(flood, _)| submission.is_in(flood)));
    if let Some((flood, _)) = own.iter().find(|(_, room)| is_full(room)) {
        return Err(Answer::Refused(flood.refusal));
    }
    for (_, room) in own {
        *(if room.in_line > 0 { &mut room.in_line } else { &mut room.for_recalls }) -= 1;
    }
    Ok(())
}

impl World {
    /// Stops a sequencer from reading its clients' connections, though it runs on.
    pub fn leave_unread(&mut self, node: NodeId, span_us: Micros) {
        (0..CONNECTIONS).for_each(|number| self.leave_one_unread((node, number), span_us));
    }

    pub(crate) fn leave_one_unread(&mut self, key: (NodeId, u64), span_us: Micros) {
        let Some(time) = self.time_on(key.0) else { return };
        let connection = self.connections.at(key, time);
        connection.unread_until = connection.unread_until.max(Some(self.now + span_us));
        self.after(span_us, Event::ResumeReading);
    }

    /// A request reaches a sequencer's machine.
    pub(crate) fn arrive(&mut self, key: (NodeId, u64), request: Request) {
        let Some(time) = self.time_on(key.0) else {
            return self.audit.answered(request.submission_id, Answer::Unknown);
        };
        let connection = self.connections.at(key, time);
        match connection.unread_until {
            Some(_) => connection.unread.push_back(request),
            None => self.read(key, time, request),
        }
    }

    /// Reads the connections whose time is up, or all of them once the world has healed.
    pub(crate) fn resume_reading(&mut self) {
        for key in Vec::from_iter(self.connections.open.keys().copied()) {
            let time = self.time_on(key.0).expect("a connection ends with its process");
            let connection = self.connections.at(key, time);
            if connection.unread_until.take_if(|until| self.healed || *until <= self.now).is_none()
            {
                continue;
            }
            connection.next_look = connection.next_look.max(time);
            for request in std::mem::take(&mut connection.unread) {
                self.tally.saw(Seen::RequestLayUnread);
                self.read(key, time, request);
            }
        }
    }

    /// The node's process has ended, or been replaced.
    pub(crate) fn close_connections(&mut self, node: NodeId) {
        for number in 0..CONNECTIONS {
            let Some(connection) = self.connections.open.remove(&(node, number)) else { continue };
            for request in connection.unread {
                self.answered(request.submission_id, Answer::Unknown);
            }
        }
    }

    fn read(&mut self, key: (NodeId, u64), time: Time, request: Request) {
        let Request { submission_id, submission, timeout } = request;
        let waited = time - self.connections.at(key, time).last_empty.since();
        let process = self.machine_mut(key.0).process.as_mut().expect("it has a clock");
        process.callers.insert(submission_id, None);
        self.give(key.0, Input::Submit(submission_id, submission, timeout, waited));
    }

    /// `None` if the node is down.
    fn time_on(&self, node: NodeId) -> Option<Time> {
        Some(self.machine(node).process.as_ref()?.clock.read(self.now))
    }
}
