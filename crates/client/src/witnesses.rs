//! Keeps a client away from a copy of its cluster that answers at a node's address.
//!
//! Such a copy can have the cluster's identity, but is on another branch of the history. So a client sends nothing until
//! most of the epoch log's members have given marks of one branch. From then on, if the marks in the sequencers' statuses
//! differ in their branch, each sequencer is shown the others', and says whether they outvote it.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use lockstep_api::{self as api, lockstep_client::LockstepClient};
use lockstep_model::history::Mark;
use tokio::{sync::watch, time::timeout};
use tonic::{Code, Status};

use crate::{
    Client,
    credentials::Signed,
    mark::branch_of,
    nodes::{Nodes, Stub, brief_status, within},
    pace::STATUS_INTERVAL,
};

/// Longer than a sequencer takes to check a mark.
const TIMEOUT: Duration = Duration::from_secs(3);
pub(crate) const TIME_ONLY: api::StatusRequest =
    api::StatusRequest { time_only: true, with_history: false };
const NO_MAJORITY: &str = "this client has not heard from most of the sequencers that keep the epoch \
                           log: they are down, waiting or out of reach. See `lockstep status`";

#[derive(Default)]
pub(crate) struct Witnesses(watch::Sender<Heard>);

#[derive(Default)]
struct Heard {
    /// By sequencer: its last mark, and whether it then voted in the epoch log. Release 0.2.0 gives empty marks.
    marks: BTreeMap<String, (String, bool)>,
    /// The branches that most members have been on. `None` stands for any, since members of 0.2.0 name none.
    agreed: BTreeSet<Option<u64>>,
}

/// Release 0.2.0 gives no tickets either.
fn gives_marks(status: &api::NodeStatus) -> bool {
    status.ticket > 0
}

impl Witnesses {
    /// `members` is the size of the epoch log.
    fn note(&self, name: &str, status: &api::NodeStatus, members: usize) {
        if status.mark.is_empty() && gives_marks(status) {
            return;
        }
        self.0.send_modify(|Heard { marks, agreed }| {
            marks.insert(name.into(), (status.mark.clone(), status.epoch_voter));
            let of_members = marks.values().filter(|(_, is_member)| *is_member);
            let votes = of_members.map(|(mark, _)| mark.parse().ok().map(|it: Mark| it.lot()));
            let has_majority = |branch: &Option<u64>| {
                2 * votes.clone().filter(|it| it.is_none() || it == branch).count() > members
            };
            agreed.extend(votes.clone().filter(has_majority));
        });
    }

    async fn agree_within(
        &self,
        patience: Duration,
        holds: impl Fn(&BTreeSet<Option<u64>>) -> bool,
    ) -> bool {
        timeout(patience, self.0.subscribe().wait_for(|it| holds(&it.agreed))).await.is_ok()
    }

    /// Whether a node with this mark may be of the cluster that has served so far, if any has.
    pub fn know_branch_of(&self, mark: &str) -> bool {
        let (agreed, lot) = (&self.0.borrow().agreed, mark.parse().map(|it: Mark| it.lot()));
        agreed.is_empty() || lot.is_ok_and(|it| agreed.contains(&Some(it)))
    }

    /// Fails unless the sequencer that has given this status may be sent requests, once its witnesses are checked.
    pub fn require_majority(&self, status: &api::NodeStatus) -> tonic::Result<()> {
        match self.0.borrow().agreed.is_empty() && gives_marks(status) {
            true => Err(by_witnesses(Status::unavailable(NO_MAJORITY))),
            false => Ok(()),
        }
    }

    /// The header to show to the sequencer that has given this mark, unless all agree with it.
    async fn against(&self, name: &str, mark: &str, sequencers: &[String]) -> Option<String> {
        let branch = branch_of(mark)?;
        self.agree_within(STATUS_INTERVAL, |agreed| !agreed.is_empty()).await;
        let marks = &self.0.borrow().marks;
        let others = sequencers.iter().filter(|it| *it != name).filter_map(|it| marks.get(it));
        let others = others.map(|(mark, _)| mark.as_str()).filter(|it| !it.is_empty());
        let others = Vec::from_iter(others.take(api::MAX_WITNESSES));
        others.iter().any(|it| branch_of(it) != Some(branch)).then(|| others.join(","))
    }
}

impl Nodes {
    /// Fails if the other sequencers outvote the one that has given this status. That is enough to report on it.
    pub async fn check_witnesses(
        &self,
        stub: &mut Stub,
        name: &str,
        status: &api::NodeStatus,
    ) -> tonic::Result<()> {
        self.witnesses.note(name, status, self.epoch_members());
        let others = self.witnesses.against(name, &status.mark, &self.sequencer_names()).await;
        let Some(header) = others.and_then(|it| it.parse().ok()) else { return Ok(()) };
        let mut call = tonic::Request::new(TIME_ONLY);
        call.metadata_mut().insert(api::WITNESSES_HEADER, header);
        within(TIMEOUT, stub.get_status(call)).await.map(drop).map_err(by_witnesses)
    }

    /// Fails unless the sequencer may be used, for a caller that needs no status.
    pub async fn check_sequencer(&self, name: &str, channel: &Signed) -> tonic::Result<()> {
        let mut stub = LockstepClient::new(channel.clone());
        let status = within(TIMEOUT, stub.get_status(brief_status())).await?;
        self.check_witnesses(&mut stub, name, &status).await?;
        self.witnesses.require_majority(&status)
    }

    /// Like [`hear`](crate::mark::Mark::hear), for a node that has no witnesses. A copy's replica accepts any mark from
    /// before the copy was made, so only the sequencers can lead a client to another branch.
    pub async fn hear_replica(&self, heard: String, checked: &str) -> bool {
        if !self.mark.is_on_branch_of(&heard)
            && let Ok(mark) = heard.parse::<Mark>()
            && !self.is_own_branch(mark.lot()).await
        {
            return false;
        }
        self.mark.hear(heard, checked).is_ok()
    }

    async fn is_own_branch(&self, lot: u64) -> bool {
        let holds = |agreed: &BTreeSet<_>| agreed.contains(&None) || agreed.contains(&Some(lot));
        self.pace.note_use();
        // A branch may have begun since the last statuses.
        lot == 0 || self.witnesses.agree_within(2 * STATUS_INTERVAL, holds).await
    }
}

impl Client {
    /// Whether a replica that names the branch with this lot is of the sequencers' history, and so no copy's. Replicas
    /// of 0.2.0 may give the lot 0, and are believed.
    pub async fn is_own_branch(&self, lot: u64) -> bool {
        self.nodes.is_own_branch(lot).await
    }
}

fn by_witnesses(mut status: Status) -> Status {
    status.metadata_mut().insert(api::WITNESSES_HEADER, 1.into());
    status
}

/// Whether the sequencer must not be used, for want of witnesses or because they outvote it.
pub(crate) fn is_distrusted(status: &Status) -> bool {
    status.code() == Code::Unavailable && status.metadata().contains_key(api::WITNESSES_HEADER)
}

#[test]
fn only_most_members_on_one_branch_are_a_majority() {
    let status = |lot: Option<u64>, epoch_voter| {
        let mark = lot.map(|lot| Mark::new(lockstep_model::Epoch(9), lot, 1).to_string());
        api::NodeStatus {
            ticket: 1,
            mark: mark.unwrap_or_default(),
            epoch_voter,
            ..Default::default()
        }
    };
    let [own, copy, lost] = [Some(1), Some(2), None].map(|lot| status(lot, true));
    let (bystander, released) =
        (status(Some(1), false), api::NodeStatus { ticket: 0, ..lost.clone() });
    let agree = |statuses: &[&api::NodeStatus], members| {
        let witnesses = Witnesses::default();
        for (name, status) in statuses.iter().enumerate() {
            witnesses.note(&name.to_string(), status, members);
        }
        witnesses.require_majority(statuses[0]).is_ok()
    };
    assert!(agree(&[&own, &own], 3) && agree(&[&own, &copy, &own], 3));
    assert!(!agree(&[&copy], 3) && !agree(&[&lost], 3) && !agree(&[&copy, &own, &lost], 3));
    assert!(agree(&[&own; 3], 5) && !agree(&[&own, &own, &bystander, &bystander], 5));
    assert!(agree(&[&own, &released], 3) && agree(&[&released], 3));
}
