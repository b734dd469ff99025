//! Keeps the locks that wait for a dead partition from filling a healthy one's memory for tasks.
//!
//! A death goes unnoticed for a moment, and what is admitted meanwhile may keep its locks on the other
//! partitions for the whole outage. That goes for a local request too, since it can queue behind one that
//! is stuck. So requests are limited by the partition's *room*: what stuck tasks have left of its share.
//!
//! - The gateways share a quarter of the room as their *windows* for requests in flight.
//! - A request that does not fit passes a gate for locks, which lets through another quarter in the
//!   time for which a death can go unnoticed.
//!
//! One death thus takes at most half of the room, and the next half of the rest. Stuck locks can also
//! spread from request to request, as long as new ones meet those that are not reported yet. A replica
//! says when that has taken an eighth of the room. All partitions with stuck locks are then sent nothing,
//! until every one of those is reported. After that, no request that would meet one is admitted.

use lockstep_model::{Memory, PartitionId, Zone, message::Pace};
use slab::Slab;
use smallvec::SmallVec;

use super::health::Health;
use crate::context::Context;

/// Keeps the price of a byte finite.
const MIN_ROOM_BYTES: usize = 256 << 10;

pub struct LockRoom {
    /// By partition.
    rooms: Vec<Room>,
    /// The partitions and the bytes of each copy in the windows. Its request's keys can change meanwhile.
    in_flight: Slab<(SmallVec<[PartitionId; 4]>, usize)>,
    gateways: usize,
    /// What a gate lets through while a death goes unnoticed.
    unnoticed_work: u64,
}

#[derive(Clone, Copy)]
struct Room {
    bytes: usize,
    /// The locks of the copies that are in this gateway's window.
    in_flight_bytes: usize,
}

impl LockRoom {
    pub fn new(context: &Context) -> LockRoom {
        let unnoticed = context.tuning.sequencer.status.report_lifetime * 4 / 3;
        let bytes = Memory::of(Memory::MIN_BUDGET_BYTES).task_bytes;
        LockRoom {
            rooms: vec![Room { bytes, in_flight_bytes: 0 }; context.topology.partitions.into()],
            in_flight: Slab::new(),
            gateways: Zone::ALL.len() * usize::from(context.topology.lanes),
            unnoticed_work: Pace::PARTITION.work_in(unnoticed),
        }
    }

    pub fn follow_placement(&mut self, context: &Context) {
        let partitions = self.rooms.len().max(context.placement.topology().partitions.into());
        self.rooms.resize(partitions, Room { in_flight_bytes: 0, ..self.rooms[0] });
    }

    pub fn follow(&mut self, health: &Health) {
        for (partition, room) in (0..).map(PartitionId).zip(&mut self.rooms) {
            room.bytes = health.lock_room(partition).unwrap_or(room.bytes).max(MIN_ROOM_BYTES);
        }
    }

    /// Whether one request's locks alone are more than a death may take.
    #[inline]
    pub fn is_too_small(&self, partition: PartitionId, lock_bytes: u32) -> bool {
        lock_bytes as usize > self.rooms[partition.index()].bytes / 2
    }

    /// What the locks must pay at the gates of these partitions, unless they fit in all their windows.
    #[inline]
    pub fn price(
        &self,
        partitions: impl Iterator<Item = PartitionId> + Clone,
        lock_bytes: u32,
    ) -> Option<u32> {
        let rooms = partitions.map(|partition| self.rooms[partition.index()]);
        let fits =
            |it: Room| it.in_flight_bytes + lock_bytes as usize <= it.bytes / 4 / self.gateways;
        if rooms.clone().all(fits) {
            return None;
        }
        let paced_bytes = rooms.map(|room| room.bytes / 4).min()? as u64;
        Some((u64::from(lock_bytes) * self.unnoticed_work).div_ceil(paced_bytes) as u32)
    }

    /// Puts locks that fit in these partitions' windows, and returns what to give back.
    #[inline]
    pub fn take(&mut self, partitions: impl Iterator<Item = PartitionId>, lock_bytes: u32) -> u32 {
        let (partitions, bytes) = (SmallVec::from_iter(partitions), lock_bytes as usize);
        partitions
            .iter()
            .for_each(|it: &PartitionId| self.rooms[it.index()].in_flight_bytes += bytes);
        self.in_flight.insert((partitions, bytes)) as u32
    }

    #[inline]
    pub fn give_back(&mut self, place: u32) {
        let (partitions, bytes) = self.in_flight.remove(place as usize);
        partitions.iter().for_each(|it| self.rooms[it.index()].in_flight_bytes -= bytes);
    }

    pub fn is_drained(&self) -> bool {
        self.in_flight.is_empty()
    }
}
