//! Which machine holds each name, when that is no longer the one in the cluster file.
//!
//! An operator can give a node's name to a new machine while the old machine is still alive.
//! [`lockstep_membership::fencing`] has the rules that make that safe. This module gives the rules
//! a disk: [`Membership`] keeps their record in the node's folder, and makes news durable before
//! the node may act on it. It also publishes the addresses, as [`Replacements`], to the other
//! threads.
//!
//! The same file keeps the folder's [`Layout`], since a move of the whole cluster changes both.
//! No peer can say which machine or which copy of the cluster a folder belongs to, so the file holds its
//! text twice, and a start mends a damaged half.

use std::{
    collections::BTreeMap,
    io,
    path::{Path, PathBuf},
    sync::{Arc, LazyLock, RwLock},
    time::{Duration, Instant},
};

use lockstep_membership::{
    dial_back::{self, DialBack, Meeting, Verdict},
    fencing::{self, Duty, Fence, Named, Record, Then},
    joining::Applications,
    layout::{Layout, Located, PartlyMoved, Site},
};
pub use lockstep_model::Incarnation;
use lockstep_model::{Digest, NodeId, store::Fault};
use lockstep_storage::{
    files::{disk_fault, shown},
    sealed,
};
use serde::{Deserialize, Serialize};

use crate::{ClusterFile, NodeEntry};

#[derive(Debug, thiserror::Error)]
pub enum MembershipError {
    #[error(
        "{name} has been replaced by the machine at {by}, and must not run here any more. \
         If that one is gone, take its place with `lockstep replace`"
    )]
    Replaced { name: NodeId, by: String },
    #[error(
        "this folder last ran as {name} at {was_at}. The cluster file gives it a new address, but \
         keeps {} at {}, so the folder may be a copy beside its original. To move or copy the whole \
         cluster, give every node a new address. To move this node alone, run `lockstep replace \
         {name} --host HOST` here. Otherwise restore its address",
        stays.name, stays.peer
    )]
    PartlyMoved { name: NodeId, was_at: String, stays: NodeEntry },
    #[error(
        "this folder has run in a copy of the cluster, or has missed a move of the whole cluster, so \
         its data cannot be used here: use an empty folder"
    )]
    OtherSite,
    #[error("cannot read {path}: {cause}; empty the folder, and the node will catch up")]
    Unreadable { path: PathBuf, cause: io::Error },
    #[error(transparent)]
    Fault(#[from] Fault),
}

const FILE: &str = "membership";
/// What clients are told of a node that may be another cluster's.
pub const HIDDEN_ADDRESS: &str = "0.0.0.0:0";

pub type Greeting = dial_back::Greeting<NodeEntry>;
pub type Replacement = fencing::Replacement<NodeEntry>;

impl Named for NodeEntry {
    fn name(&self) -> NodeId {
        self.name
    }
}

impl Located for NodeEntry {
    fn peer_address(&self) -> &str {
        &self.peer
    }

    fn api_address(&self) -> &str {
        &self.api
    }
}

/// A folder's claim to its name.
#[derive(Clone, Copy, Default)]
pub struct Claim {
    pub site: Site,
    /// How often the name has been claimed before.
    pub earlier: u32,
    /// Whether a resize is adding the node. Any folder at the same addresses may then take the claim up.
    pub is_join: bool,
}

/// A node's offer to take a claim from `lockstep replace`, which gets it before checking that the claim is safe.
/// Only the process that gave it judges it, by its own clock. So no pause or delay elsewhere makes old checks count.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Lease {
    process: u64,
    /// Since the process's first lease.
    until: Duration,
}

static LEASE_CLOCK: LazyLock<(u64, Instant)> = LazyLock::new(|| (crate::entropy(), Instant::now()));

impl Lease {
    /// Enough for a round of checks, each of which may wait for silent nodes.
    pub const LIFETIME: Duration = Duration::from_secs(20);

    pub fn grant() -> Lease {
        let (process, start) = *LEASE_CLOCK;
        Lease { process, until: start.elapsed() + Lease::LIFETIME }
    }

    pub fn holds(&self) -> bool {
        let (process, start) = *LEASE_CLOCK;
        self.process == process && start.elapsed() < self.until
    }
}

/// The lot of a join follows from its addresses, so that whoever runs there can recognise the claim.
fn lot_of_join(node: &NodeEntry) -> u32 {
    Digest::of(&[node.api.as_bytes(), node.peer.as_bytes()]).short() as u32
}

/// False for a join from before the whole cluster last moved.
pub fn is_join(claim: &Replacement) -> bool {
    claim.incarnation.lot == lot_of_join(&claim.node)
}

/// Why a peer does not take this node for the holder of its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rejection {
    NotAtItsAddress,
    OtherSite,
}

impl Rejection {
    pub fn explain(self, peer: NodeId) -> String {
        match self {
            Rejection::NotAtItsAddress => format!(
                "{peer} refuses it, because it is not what answers when {peer} dials its name. Its \
                 folder may be a copy, or its peer port may be closed to {peer}. If its `lockstep \
                 replace` never took effect, stop it, and run that again if it is still wanted"
            ),
            Rejection::OtherSite => format!(
                "it ignores {peer}, because one of the two folders has run in a copy of the \
                 cluster, or has missed a move of the whole cluster"
            ),
        }
    }
}

/// Where the node knows its peers to be, for all of its threads. Clones see each other's changes.
#[derive(Clone, Default)]
pub struct Replacements(Arc<RwLock<Published>>);

#[derive(Default)]
struct Published {
    latest: BTreeMap<NodeId, Replacement>,
    site: Option<Site>,
    rejections: BTreeMap<NodeId, Rejection>,
    /// The latest incarnation of each peer that has taken this process for the holder of its name.
    accepted_by: BTreeMap<NodeId, Incarnation>,
}

impl Published {
    fn is_unconfirmed(&self, name: NodeId) -> bool {
        let is_new =
            |latest: &Replacement| self.accepted_by.get(&name) != Some(&latest.incarnation);
        matches!(name, NodeId::Sequencer(..)) && self.latest.get(&name).is_some_and(is_new)
    }
}

impl Replacements {
    /// The latest known replacement of the name.
    pub fn of(&self, name: NodeId) -> Option<Replacement> {
        self.0.read().unwrap().latest.get(&name).cloned()
    }

    pub fn all(&self) -> Vec<Replacement> {
        self.0.read().unwrap().latest.values().cloned().collect()
    }

    /// Where the node that the cluster file lists as `listed` is now.
    pub fn locate(&self, listed: &NodeEntry) -> NodeEntry {
        self.of(listed.name).map_or_else(|| listed.clone(), |latest| latest.node)
    }

    /// Where a node is, as far as the claims and the cluster file say.
    pub fn find(&self, name: NodeId, cluster: &ClusterFile) -> Option<NodeEntry> {
        self.of(name).map(|latest| latest.node).or_else(|| cluster.node(name).cloned())
    }

    /// Where to dial a node. One that has been added leads nowhere until its claim is known.
    pub fn peer_address(&self, name: NodeId, cluster: &ClusterFile) -> String {
        self.find(name, cluster).map_or(HIDDEN_ADDRESS.into(), |node| node.peer)
    }

    /// `None` until the folder has joined a cluster or claimed a name.
    pub fn site(&self) -> Option<Site> {
        self.0.read().unwrap().site
    }

    /// The peers that reject this node.
    pub fn rejections(&self) -> BTreeMap<NodeId, Rejection> {
        self.0.read().unwrap().rejections.clone()
    }

    pub fn is_rejected_by(&self, peer: NodeId) -> bool {
        self.0.read().unwrap().rejections.contains_key(&peer)
    }

    /// The replaced sequencers that have yet to accept this process. Their addresses are from the
    /// folder, so if that is a copy they lead to the original's cluster.
    pub fn unconfirmed(&self) -> Vec<NodeId> {
        let published = self.0.read().unwrap();
        published.latest.keys().copied().filter(|&name| published.is_unconfirmed(name)).collect()
    }

    /// Whether the node may be another cluster's, so that no client must be sent there.
    pub fn is_hidden(&self, name: NodeId) -> bool {
        let published = self.0.read().unwrap();
        published.rejections.contains_key(&name) || published.is_unconfirmed(name)
    }

    pub fn set_accepted_by(&self, peer: NodeId, incarnation: Incarnation) {
        let accepted_by = &mut self.0.write().unwrap().accepted_by;
        let latest = accepted_by.entry(peer).or_default();
        *latest = incarnation.max(*latest);
    }

    pub fn set_rejection(&self, peer: NodeId, rejection: Option<Rejection>) {
        let rejections = &mut self.0.write().unwrap().rejections;
        match rejection {
            Some(rejection) => rejections.insert(peer, rejection),
            None => rejections.remove(&peer),
        };
    }
}

/// What one node knows of its peers' machines, and keeps in its folder.
pub struct Membership {
    /// After [`Fence::learn`], call [`Membership::store_news`] before sending or writing anything.
    pub fence: Fence<NodeEntry>,
    pub known: Replacements,
    /// Only a sequencer reviews them.
    pub applications: Applications<NodeEntry>,
    /// `None` until the folder has joined a cluster or claimed a name.
    place: Option<(Layout, DialBack)>,
    /// What the file holds, unless it needs mending, so that an ordinary start need not write it.
    stored_layout: Option<Layout>,
    /// Where this process runs, once it has taken in its cluster file.
    here: Option<NodeEntry>,
    /// See [`Stored::has_been_heard`].
    has_been_heard: bool,
    /// Granted when `lockstep replace` found the claim safe. While it holds, the node may offer the claim as news.
    pub claim_lease: Option<Lease>,
    /// Whether a stored flag has changed since the file was written.
    needs_storing: bool,
    /// Whether the folder was empty when this process began, and no peer's news has been heard since.
    is_blank: bool,
    /// The claim to this node's name in the first news that such a folder has heard.
    forgotten: Option<Incarnation>,
    process: u64,
    path: Option<PathBuf>,
}

#[derive(Default, Serialize, Deserialize)]
struct Stored {
    /// Whether a peer has taken this folder for the holder of its claim. A folder of 0.2.0 lacks this.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    has_been_heard: bool,
    #[serde(flatten)]
    record: Record<NodeEntry>,
    layout: Option<Layout>,
}

/// News that is now durable.
pub struct Announcement {
    /// To be sent on every open connection, ahead of any later message.
    pub news: Vec<Replacement>,
    /// The nodes that have new addresses.
    pub moved: Vec<NodeEntry>,
    /// Whether this node has taken up its own claim again, so that its greetings are out of date.
    pub has_resumed: bool,
}

impl Membership {
    pub fn load(folder: &Path, me: NodeId) -> Result<Membership, MembershipError> {
        let path = folder.join(FILE);
        let parse = |(text, is_whole): (String, bool)| {
            Ok((toml::from_str(&text).map_err(io::Error::other)?, is_whole))
        };
        // The folder may not be locked yet, so it is `settle` that mends the file.
        let (Stored { has_been_heard, record, layout }, is_whole) = sealed::inspect_doubled(&path)
            .and_then(|found| found.map_or(Ok((Stored::default(), true)), parse))
            .map_err(|cause| MembershipError::Unreadable { path: shown(&path), cause })?;
        let mut membership = Membership {
            fence: Fence::restore(me, record),
            known: Replacements::default(),
            applications: Applications::default(),
            place: None,
            stored_layout: layout.clone().filter(|_| is_whole),
            here: None,
            has_been_heard,
            claim_lease: None,
            needs_storing: false,
            is_blank: layout.is_none(),
            forgotten: None,
            process: crate::entropy(),
            path: Some(path),
        };
        membership.set_layout(layout);
        Ok(membership)
    }

    /// For a process that has not locked the folder, and so must store nothing. It must promise nothing either.
    pub fn in_memory(self) -> Membership {
        Membership { path: None, ..self }
    }

    /// Takes in the cluster file with which the folder starts. Stores nothing yet, since the node may
    /// be unable to listen at a new address.
    pub fn follow(&mut self, file: &[NodeEntry]) -> Result<(), MembershipError> {
        let (name, mut layout) = (self.fence.name(), self.layout().cloned());
        if let Some(layout) = &mut layout {
            layout.follow(&mut self.fence, file).map_err(|PartlyMoved { was_at, stays }| {
                MembershipError::PartlyMoved { name, was_at, stays }
            })?;
        }
        let claimed = self.fence.replacement_of(name).map(|it| &it.node);
        self.here = claimed.or(file.iter().find(|it| it.name == name)).cloned();
        self.set_layout(layout);
        Ok(())
    }

    /// Makes the layout durable, as it must be before the node greets anyone. A folder that has none
    /// yet joins `site`.
    pub fn settle(&mut self, site: Site, file: &[NodeEntry]) -> Result<(), MembershipError> {
        if self.place.is_none() {
            self.set_layout(Some(Layout::new(site, &self.fence, file)));
        }
        if self.layout() == self.stored_layout.as_ref() { Ok(()) } else { self.store() }
    }

    /// For an empty folder that is about to join a cluster, and has been told of this claim to its name. If that is for
    /// the folder's addresses, the machine that made it has lost its disk. It then goes on as a founder would.
    /// Otherwise this fails, and the folder stays empty.
    pub fn take_up(&mut self, claim: Replacement) -> Result<(), MembershipError> {
        if self.place.is_some() {
            return Ok(());
        }
        self.check_offered(&claim)?;
        self.fence.learn(vec![claim]);
        self.fence.resume(|_| true);
        Ok(())
    }

    /// Fails if the folder is empty, and this claim to its name is for other addresses than its own.
    pub fn check_offered(&self, claim: &Replacement) -> Result<(), MembershipError> {
        let is_others = self.place.is_none() && Some(&claim.node) != self.here.as_ref();
        if is_others { Err(replaced_by(&claim.node)) } else { Ok(()) }
    }

    /// Gives an empty folder the claim that its machine has made, whatever address its cluster file has for it.
    pub fn settle_with(
        &mut self,
        claim: Replacement,
        site: Site,
        file: &[NodeEntry],
    ) -> Result<(), MembershipError> {
        self.here = Some(claim.node.clone());
        self.take_up(claim)?;
        self.settle(site, file)
    }

    /// Takes in all that a peer knows of replacements. [`Membership::store_news`] must follow.
    pub fn hear(&mut self, news: Vec<Replacement>) {
        let own = news.iter().find(|it| it.node.name == self.fence.name()).map(|it| it.incarnation);
        if !self.has_been_heard && own == Some(self.fence.mine()) {
            (self.has_been_heard, self.needs_storing) = (true, true);
        }
        // A node of 0.2.0 gives a charter without the claim.
        if std::mem::take(&mut self.is_blank) {
            self.forgotten = own;
        }
        self.fence.learn(news);
    }

    /// This node's claim, unless a peer is known to have taken this folder for its holder.
    pub fn unheard_claim(&self) -> Option<&Replacement> {
        self.fence.own_claim().filter(|_| !self.has_been_heard)
    }

    /// Fails if `found`, which has answered at this node's own address, is another process with its unheard claim.
    pub fn check_own_address(&self, found: &Greeting) -> Result<(), MembershipError> {
        let shared = self.unheard_claim().filter(|&it| found.claim.as_ref() == Some(it));
        let taken = shared.filter(|_| found.process != self.process);
        taken.map_or(Ok(()), |claim| Err(replaced_by(&claim.node)))
    }

    /// Makes this folder the holder of its name, at new addresses. [`Membership::store_news`] must follow.
    pub fn claim(
        &mut self,
        node: NodeEntry,
        Claim { site, earlier, is_join }: Claim,
        file: &[NodeEntry],
    ) -> Result<Replacement, MembershipError> {
        let is_elsewhere = |it: &Membership| it.known.site().is_some_and(|own| !own.is_same(&site));
        if is_elsewhere(self) && (self.follow(file).is_err() || is_elsewhere(self)) {
            return Err(MembershipError::OtherSite);
        }
        let lot = if is_join { lot_of_join(&node) } else { crate::entropy() as u32 };
        self.fence.claim(node.clone(), earlier, lot);
        self.has_been_heard = false;
        let layout = self.layout().cloned();
        let mut layout = layout.unwrap_or_else(|| Layout::new(site, &self.fence, file));
        layout.stay(&self.fence, file);
        self.set_layout(Some(layout));
        Ok(Replacement { incarnation: self.fence.mine(), node })
    }

    /// Whether the checks behind this node's claim may be out of date, so that no peer may take it on this node's word.
    pub fn has_unconfirmed_claim(&self) -> bool {
        self.unheard_claim().is_some_and(|it| !is_join(it))
            && !self.claim_lease.is_some_and(|it| it.holds())
    }

    /// `None` until the folder has joined a cluster or claimed a name.
    pub fn greeting(&self, to: NodeId) -> Option<Greeting> {
        let layout = self.layout()?;
        let is_listed = layout.is_listed(&self.fence, to) && !self.has_unconfirmed_claim();
        Some(Greeting::new(&self.fence, layout.site, self.process, is_listed))
    }

    /// See [`DialBack::greeted`]. Says whether the peer is only [applying](lockstep_membership::joining) for its name.
    pub fn greeted(&mut self, peer: &Greeting, meeting: Meeting) -> bool {
        let Some((layout, dial_back)) = &mut self.place else { return false };
        let mut peer = peer.clone();
        let is_news = layout.site.is_same(&peer.site)
            && peer.incarnation() > self.fence.incarnation_of(peer.name);
        let application = peer.claim.take_if(|claim| is_news && is_join(claim));
        dial_back.greeted(&mut self.fence, &peer, meeting);
        let Some(claim) = application else { return false };
        if claim.node.name == peer.name && (meeting.was_dialled || peer.is_listed) {
            self.applications.add(claim);
        }
        true
    }

    pub fn judge(&self, peer: &Greeting) -> Option<Verdict> {
        Some(self.place.as_ref()?.1.judge(&self.fence, peer))
    }

    fn layout(&self) -> Option<&Layout> {
        self.place.as_ref().map(|(layout, _)| layout)
    }

    fn set_layout(&mut self, layout: Option<Layout>) {
        self.place = layout.map(|layout| (layout.clone(), DialBack::new(layout.site)));
        self.publish();
    }

    fn publish(&self) {
        let mut published = self.known.0.write().unwrap();
        let replacements = self.fence.replacements().into_iter();
        published.latest = replacements.map(|latest| (latest.node.name, latest)).collect();
        published.accepted_by.insert(self.fence.name(), self.fence.mine());
        published.site = self.layout().map(|layout| layout.site);
    }

    fn store(&mut self) -> Result<(), MembershipError> {
        let stored = Stored {
            has_been_heard: self.has_been_heard,
            record: self.fence.record(),
            layout: self.layout().cloned(),
        };
        if let Some(path) = &self.path {
            sealed::write_doubled(path, &toml::to_string(&stored).expect("it is plain TOML"))
                .map_err(disk_fault(path))?;
        }
        (self.stored_layout, self.needs_storing) = (stored.layout, false);
        Ok(())
    }

    /// Makes what was learnt durable, and fails if this node must stop. It waits for the disk, but
    /// only once for each machine replaced.
    pub fn store_news(&mut self) -> Result<Option<Announcement>, MembershipError> {
        // Two joins at one address have the same lot, even after a move.
        let own_lot = self.fence.mine().lot;
        let has_resumed = self.fence.resume(|claim| {
            Some(&claim.node) == self.here.as_ref()
                && (is_join(claim)
                    || claim.incarnation.lot == own_lot
                    || Some(claim.incarnation) == self.forgotten)
        });
        let Some(Duty { then, .. }) = self.fence.take_duty() else {
            return if self.needs_storing { self.store().map(|()| None) } else { Ok(None) };
        };
        self.publish();
        self.store()?;
        match then {
            Then::Stop { successor } => Err(replaced_by(&successor)),
            Then::Announce { news, moved } => Ok(Some(Announcement { news, moved, has_resumed })),
        }
    }

    /// Fails if another machine has taken this one's name.
    pub fn check_mine(&self) -> Result<(), MembershipError> {
        self.fence.successor().map_or(Ok(()), |successor| Err(replaced_by(successor)))
    }
}

fn replaced_by(successor: &NodeEntry) -> MembershipError {
    MembershipError::Replaced { name: successor.name, by: successor.api.clone() }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use lockstep_model::codec::FORMAT_VERSION;

    use super::*;

    fn stored_after_a_claim(folder: &Path) -> (NodeId, Vec<u8>) {
        let name = "seq-0-1".parse().unwrap();
        let mut membership = Membership::load(folder, name).unwrap();
        membership.fence.claim(NodeEntry { name, api: "b:1".into(), peer: "b:2".into() }, 2, 77);
        let listed = NodeEntry { name, api: "a:1".into(), peer: "a:2".into() };
        membership.settle(Site::default(), &[listed]).unwrap();
        (name, fs::read(folder.join(FILE)).unwrap())
    }

    #[test]
    fn a_lease_holds_only_in_its_own_process_and_time() {
        let lease = Lease::grant();
        assert!(lease.holds());
        assert!(!Lease { process: !lease.process, ..lease }.holds());
        assert!(!Lease { until: lease.until - Lease::LIFETIME, ..lease }.holds());
    }

    #[test]
    fn a_claim_is_offered_only_under_a_lease_or_once_a_peer_has_it() {
        let folder = tempfile::tempdir().unwrap();
        let node = |name: &str, at: &str| NodeEntry {
            name: name.parse().unwrap(),
            api: format!("{at}:1"),
            peer: format!("{at}:2"),
        };
        let file = [node("seq-0-0", "a"), node("seq-0-1", "b")];
        let load = || Membership::load(folder.path(), file[1].name).unwrap();
        let offers = |it: &Membership| it.greeting(file[0].name).unwrap().is_listed;
        let mut membership = load();
        for host in ["c", "d"] {
            let claim = membership.claim(node("seq-0-1", host), Claim::default(), &file).unwrap();
            membership.store_news().unwrap();
            assert!(!offers(&load()));
            let lease = Lease::grant();
            membership.claim_lease = Some(lease);
            assert!(offers(&membership));
            membership.claim_lease = Some(Lease { until: Duration::ZERO, ..lease });
            membership.hear(Vec::new());
            assert!(!offers(&membership));
            membership.hear(vec![claim]);
            membership.store_news().unwrap();
            assert!(offers(&load()));
        }
    }

    #[test]
    fn a_flipped_bit_is_mended_unless_the_other_copy_has_one_too() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join(FILE);
        let (name, whole) = stored_after_a_claim(folder.path());
        let load_flipped = |bits: &[usize]| {
            let mut damaged = whole.clone();
            bits.iter().for_each(|bit| damaged[bit / 8] ^= 1 << (bit % 8));
            fs::write(&path, damaged).unwrap();
            Membership::load(folder.path(), name)
        };
        let (sound, copy_bits) = (load_flipped(&[]).unwrap(), 4 * whole.len());
        for bit in 0..2 * copy_bits {
            let loaded = load_flipped(&[bit]).unwrap();
            assert!(loaded.fence == sound.fence && loaded.layout() == sound.layout(), "bit {bit}");
        }
        // The spare would stand in for a file that is no longer text.
        fs::remove_file(path.with_extension("new")).unwrap();
        for bit in 0..copy_bits {
            let loaded = load_flipped(&[bit, bit + copy_bits]);
            assert!(matches!(loaded, Err(MembershipError::Unreadable { .. })), "bit {bit}");
        }
        load_flipped(&[9]).unwrap().settle(Site::default(), &[]).unwrap();
        assert_eq!(fs::read(&path).unwrap(), whole);
    }

    #[test]
    fn a_change_to_the_files_format_comes_with_a_new_version() {
        let (_, stored) = stored_after_a_claim(tempfile::tempdir().unwrap().path());
        let (stored, copy) = stored.split_at(stored.len() / 2);
        assert_eq!(stored, copy);
        let pinned = "[mine]\nnumber = 3\nlot = 77\n\n[[replacements]]\n\n\
            [replacements.incarnation]\nnumber = 3\nlot = 77\n\n\
            [replacements.node]\nname = \"seq-0-1\"\napi = \"b:1\"\npeer = \"b:2\"\n\
            \n[layout]\nown = [\"a:2\", \"b:2\"]\n\n[layout.site]\nmoves = 0\nfiles = [0, 0, 0]\n\n\
            [layout.listed]\nseq-0-1 = \"a:2\"\n\
            checksum: e1aa3baf\n";
        assert_eq!((FORMAT_VERSION, str::from_utf8(stored).unwrap()), (19, pinned));
    }
}
