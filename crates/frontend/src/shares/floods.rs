//! Refuses the excess of a [`Flood`] as soon as it is read.
//!
//! After each turn, the core's thread publishes the floods at its gates and in its [queues](crate::relay::queue), and the room that each has.
//! A request takes one place from each flood that it belongs to, and is refused if one of them has none left. A small gRPC call is not even
//! decoded then: a look at its bytes, which allocates nothing, tells its floods. Each refusal is encoded only once.
//!
//! Threads may race for the last places. That is harmless, since the gateway judges every request that passes.

use std::{
    collections::BTreeMap,
    sync::{
        Arc, Mutex,
        atomic::{AtomicI64, AtomicU64, Ordering::Relaxed},
    },
};

use lockstep_api as api;
use lockstep_model::{
    DatedId, IdKind, LogTime, PartitionId, Placement, Tenant, explicit_tag, message::fingerprint,
    txn::AccessKind,
};
use lockstep_sequencer::{Answer, Flood, FloodRoom, Submission};
use prost::Message;
use smallvec::SmallVec;

use crate::{
    Vitals,
    codec::{convert, wire_call},
    frontend::Route,
};

/// A longer call may be heavy, and so belong to another flow.
const MAX_CALL_BYTES: usize = 1024;

#[derive(Default)]
pub struct Floods {
    /// `None` while there is no flood.
    current: Mutex<Option<Arc<FloodList>>>,
    /// Since the process started.
    pub(crate) refusals: AtomicU64,
    /// The refusals by code, since the core last counted them. A thread may still use a list that has been replaced.
    uncounted: Mutex<BTreeMap<&'static str, Arc<AtomicU64>>>,
}

pub(crate) struct FloodList {
    placement: Placement,
    entries: Vec<Entry>,
}

struct Entry {
    flood: Flood,
    /// Requests that may be repeats take it below zero, by up to `room_for_recalls`.
    room: AtomicI64,
    room_for_recalls: AtomicI64,
    refusals: Arc<AtomicU64>,
    /// Without `slow_down`, and with it.
    answers: [EarlyRefusal; 2],
}

/// An answer without its sequence.
pub(crate) struct EarlyRefusal {
    pub answer: api::Answer,
    pub encoded: Vec<u8>,
}

impl Floods {
    /// Only the core's thread calls this.
    pub(crate) fn publish<'a>(
        &self,
        placement: &Placement,
        floods: impl Iterator<Item = (&'a Flood, FloodRoom)> + Clone,
    ) {
        let is_same = |list: &FloodList| {
            let known = list.entries.iter().map(|it| &it.flood);
            list.placement.version() == placement.version()
                && known.eq(floods.clone().map(|it| it.0))
        };
        match self.current() {
            None if floods.clone().next().is_none() => {}
            Some(list) if is_same(&list) => {
                list.entries.iter().zip(floods).for_each(|(it, (_, room))| it.set_room(room))
            }
            _ => {
                let mut refusals = self.uncounted.lock().unwrap();
                let entry = |(flood, room): (&Flood, _)| {
                    Entry::new(
                        flood,
                        room,
                        refusals.entry(flood.refusal.code()).or_default().clone(),
                    )
                };
                let list = FloodList {
                    placement: placement.clone(),
                    entries: floods.map(entry).collect(),
                };
                *self.current.lock().unwrap() = (!list.entries.is_empty()).then(|| list.into());
            }
        }
    }

    /// Adds the latest refusals to the node's totals, and gives their number.
    pub fn count_refusals(&self, vitals: &mut Vitals) -> u64 {
        let mut total = 0;
        for (code, refusals) in self.uncounted.lock().unwrap().iter() {
            let count = refusals.swap(0, Relaxed);
            total += count;
            vitals.refused_early(code, count);
        }
        self.refusals.fetch_add(total, Relaxed);
        total
    }

    pub(crate) fn current(&self) -> Option<Arc<FloodList>> {
        self.current.lock().unwrap().clone()
    }
}

impl Entry {
    fn new(flood: &Flood, room: FloodRoom, refusals: Arc<AtomicU64>) -> Entry {
        let answers = [false, true].map(|slow_down| {
            let answer =
                api::Answer { slow_down, ..convert::answer(Answer::Refused(flood.refusal)) };
            EarlyRefusal { encoded: answer.encode_to_vec(), answer }
        });
        let entry = Entry {
            flood: flood.clone(),
            room: 0.into(),
            room_for_recalls: 0.into(),
            refusals,
            answers,
        };
        entry.set_room(room);
        entry
    }

    fn set_room(&self, room: FloodRoom) {
        self.room.store(room.in_line as i64, Relaxed);
        self.room_for_recalls.store(room.for_recalls as i64, Relaxed);
    }
}

impl FloodList {
    /// Takes an encoded `Request`. If it is to be refused, gives its sequence and the refusal.
    #[inline]
    pub fn refusal_of(
        &self,
        request: &[u8],
        tenant: Tenant,
        log_time: LogTime,
    ) -> Option<(u64, &EarlyRefusal)> {
        let of_tenant = self.entries.iter().filter(|it| it.flood.tenant == tenant);
        of_tenant.clone().next().filter(|_| request.len() <= MAX_CALL_BYTES)?;
        let (head, name) = wire_call::peek(request)?;
        let dot = name.iter().position(|&byte| byte == b'.')?;
        let kind = Submission::kind_of_call(&name[..dot], &name[dot + 1..]);
        let of_kind = of_tenant.filter(|it| it.flood.kind == kind);
        of_kind.clone().next()?;
        let may_be_repeat = || {
            let kind = DatedId::parse(head.id).map_or(IdKind::CHOSEN, |it| IdKind::Dated(it.date));
            !head.id.is_empty() && Flood::may_be_repeat(kind, log_time)
        };
        let judge = |partitions: &[PartitionId], written: &[u64]| {
            let floods = of_kind.clone().filter(|it| it.flood.includes(kind, partitions, written));
            first_to_refuse(floods, may_be_repeat)
        };
        let home = (!head.id.is_empty()).then(|| self.placement.partition_of(head.id));
        let judge_by_keys = || {
            let has_keys = of_kind.clone().any(|it| !it.flood.keys.is_empty());
            let mut partitions = SmallVec::<[PartitionId; 16]>::from_iter(home);
            let mut written = SmallVec::<[u64; 8]>::new();
            let note_access = |key: &[u8], _, kind| {
                partitions.push(self.placement.partition_of(key));
                if has_keys && kind == AccessKind::Write {
                    written.push(fingerprint(key));
                }
            };
            wire_call::visit(request, |_| {}, note_access)?;
            judge(&partitions, &written)
        };
        // In a broad flood the id's partition settles it, and the keys need not be read.
        let Entry { flood, answers, .. } = judge(home.as_slice(), &[]).or_else(judge_by_keys)?;
        // A client can tell its calls apart only by their procedure and the tag of their id.
        let is_at_home = |it| Some(it) == home && explicit_tag(head.id).is_some();
        let slow_down = flood.keys.is_empty() && flood.partition().is_none_or(is_at_home);
        Some((head.sequence, &answers[usize::from(slow_down)]))
    }

    /// Takes a place for a decoded request in each of its floods, or gives its refusal.
    #[inline]
    pub fn take_room(&self, route: &Route, log_time: LogTime) -> Option<&EarlyRefusal> {
        let Route::Submit(submission) = route else { return None };
        let floods = self.entries.iter().filter(|it| submission.is_in(&it.flood));
        let may_be_repeat =
            || submission.id_kind().is_some_and(|it| Flood::may_be_repeat(it, log_time));
        let Some(full) = first_to_refuse(floods.clone(), may_be_repeat) else {
            floods.for_each(|it| _ = it.room.fetch_sub(1, Relaxed));
            return None;
        };
        Some(&full.answers[0])
    }
}

/// The first of a request's floods that has no room for it. The refusal is counted.
#[inline]
fn first_to_refuse<'a>(
    mut floods: impl Iterator<Item = &'a Entry>,
    may_be_repeat: impl Fn() -> bool,
) -> Option<&'a Entry> {
    let full = floods.find(|it| match it.room.load(Relaxed) {
        1.. => false,
        room => room + it.room_for_recalls.load(Relaxed) <= 0 || !may_be_repeat(),
    })?;
    full.refusals.fetch_add(1, Relaxed);
    Some(full)
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, StreamExt, stream};
    use lockstep_model::{Topology, message::GateId};
    use lockstep_platform::{ClusterFile, reactor::Reactor};
    use lockstep_sequencer::Refusal;

    use super::*;
    use crate::{Client, Command, services::pipeline::Pipeline, tests::frontend_in};

    const TOPOLOGY: Topology = Topology { partitions: 2, lanes: 1 };
    const GATE: GateId = GateId::Partition(PartitionId(0));

    fn key_on(partition: u16, number: usize) -> String {
        let keys = (0..).map(|it| format!("{{player{it}}}"));
        keys.filter(|it| TOPOLOGY.partition_of(it.as_bytes()).0 == partition).nth(number).unwrap()
    }

    /// Its id has the tag of its first key.
    fn call(procedure: &str, keys: &[(u16, usize)]) -> api::Request {
        let writes: Vec<bytes::Bytes> = keys.iter().map(|it| key_on(it.0, it.1).into()).collect();
        let id = writes[0].clone();
        let call = api::Call { procedure: procedure.into(), writes, ..Default::default() };
        api::Request {
            id,
            operation: Some(api::request::Operation::Call(call)),
            ..Default::default()
        }
    }

    fn flood(tenant: Tenant) -> Flood {
        let (kind, refusal) = (
            Submission::kind_of_call(b"shop", b"trade"),
            Refusal::OverShare { gate: GATE, retry_after_ms: 70 },
        );
        Flood { tenant, kind, gate: GATE, keys: SmallVec::new(), is_ordinary: true, refusal }
    }

    /// Sends the requests on a pipeline. Gives each refusal's sequence, code and `slow_down`.
    fn refusals(
        flood: Flood,
        [in_line, for_recalls]: [u64; 2],
        mut requests: Vec<api::Request>,
    ) -> Vec<(u64, String, bool)> {
        let cluster = ClusterFile::local(TOPOLOGY, 7000).unwrap();
        let frontend = Arc::new(frontend_in(cluster, "seq-0-0", &Reactor::new().unwrap()));
        frontend
            .commands
            .floods
            .publish(&TOPOLOGY.into(), [(&flood, FloodRoom { in_line, for_recalls })].into_iter());
        requests.iter_mut().zip(0..).for_each(|(request, sequence)| request.sequence = sequence);
        let count = requests.len();
        let input = stream::iter([Ok(api::Requests { requests }.encode_to_vec().into())]);
        let mut pipeline = Pipeline::new(frontend.clone(), Client::anyone(&frontend), input);
        let answers = pipeline
            .next()
            .now_or_never()
            .map_or(Vec::new(), |it| it.unwrap().unwrap().decode().answers);
        let submitted: usize = frontend.commands.take().iter().map(Command::submissions).sum();
        assert_eq!(submitted + answers.len(), count);
        answers.into_iter().map(|it| (it.sequence, it.reason.unwrap().code, it.slow_down)).collect()
    }

    #[test]
    fn only_the_calls_of_a_flood_that_it_has_no_room_for_are_refused() {
        let requests = vec![
            call("shop.trade", &[(0, 0)]),
            call("shop.trade", &[(0, 1)]),
            call("shop.trade", &[(1, 0)]),
            call("shop.view", &[(0, 2)]),
            call("shop.trade", &[(1, 1), (0, 3)]),
        ];
        assert_eq!(refusals(flood(Tenant(5)), [0, 0], requests.clone()), []);
        let expected = [(1, "overloaded".into(), true), (4, "overloaded".into(), false)];
        assert_eq!(refusals(flood(Tenant::ANYONE), [1, 0], requests), expected);
    }

    #[test]
    fn the_room_for_recalls_is_only_for_calls_that_may_be_repeats() {
        let chosen = call("shop.trade", &[(0, 0)]);
        let young = DatedId { prefix: &chosen.id, date: LogTime::default(), random: 7 }.text();
        let with_id = |id: &[u8]| api::Request { id: id.to_vec().into(), ..chosen.clone() };
        let requests = vec![with_id(&young), with_id(b""), chosen.clone(), chosen.clone()];
        let refusals = refusals(flood(Tenant::ANYONE), [0, 1], requests);
        assert_eq!(Vec::from_iter(refusals.iter().map(|it| it.0)), [0, 1, 3]);
    }

    #[test]
    fn a_flood_on_one_key_spares_the_calls_of_its_procedure_on_others() {
        let keys = [fingerprint(key_on(0, 0).as_bytes())][..].into();
        let flood = Flood {
            keys,
            refusal: Refusal::HotKey { retry_after_ms: 70 },
            ..flood(Tenant::ANYONE)
        };
        let requests = vec![call("shop.trade", &[(0, 1)]), call("shop.trade", &[(0, 1), (0, 0)])];
        assert_eq!(refusals(flood, [0, 0], requests), [(1, "hot_key".into(), false)]);
    }
}
