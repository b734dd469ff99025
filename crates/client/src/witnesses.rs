//! Keeps a client away from a copy of its cluster that answers at a sequencer's address.
//!
//! Such a copy can have the cluster's identity, but is on another branch of the history. So if the marks in the
//! sequencers' statuses differ in their branch, each sequencer is shown the others', and says whether they outvote it.

use std::{collections::HashMap, sync::OnceLock, time::Duration};

use lockstep_api::{self as api, lockstep_client::LockstepClient};
use tokio::{
    sync::watch,
    time::{Instant, timeout_at},
};
use tonic::{Code, Status};

use crate::{
    credentials::Signed,
    mark::branch_of,
    nodes::{Nodes, Stub, within},
};

/// How long a new client waits for the first statuses of silent sequencers, if over a third are silent.
const PATIENCE: Duration = Duration::from_secs(1);
/// Longer than a sequencer takes to check a mark.
const TIMEOUT: Duration = Duration::from_secs(3);
const BRIEF: api::StatusRequest = api::StatusRequest { time_only: true, with_history: false };

#[derive(Default)]
pub(crate) struct Witnesses {
    /// The last mark of each sequencer that has been tried, or an empty one.
    marks: watch::Sender<HashMap<String, String>>,
    patient_until: OnceLock<Instant>,
}

impl Witnesses {
    pub fn note(&self, name: &str, mark: &str) {
        self.marks.send_modify(|marks| {
            let kept = marks.entry(name.into()).or_default();
            if !mark.is_empty() {
                mark.clone_into(kept);
            }
        });
    }

    /// The header to show to the sequencer that has given this mark, unless all agree with it.
    async fn against(&self, name: &str, mark: &str, sequencers: &[String]) -> Option<String> {
        self.note(name, mark);
        let branch = branch_of(mark)?;
        let are_enough = |marks: &HashMap<String, String>| {
            let tried = || sequencers.iter().filter_map(|it| marks.get(it));
            let heard = tried().filter(|it| !it.is_empty()).count();
            tried().count() == sequencers.len() || 3 * heard >= 2 * sequencers.len()
        };
        let deadline = *self.patient_until.get_or_init(|| Instant::now() + PATIENCE);
        _ = timeout_at(deadline, self.marks.subscribe().wait_for(are_enough)).await;
        let marks = self.marks.borrow();
        let others = sequencers.iter().filter(|it| *it != name).filter_map(|it| marks.get(it));
        let others = others.map(String::as_str).filter(|it| !it.is_empty());
        let others = Vec::from_iter(others.take(api::MAX_WITNESSES));
        others.iter().any(|it| branch_of(it) != Some(branch)).then(|| others.join(","))
    }
}

impl Nodes {
    /// Fails unless the sequencer that has given this mark may be used.
    pub async fn check_witnesses(
        &self,
        stub: &mut Stub,
        name: &str,
        mark: &str,
    ) -> tonic::Result<()> {
        let others = self.witnesses.against(name, mark, &self.sequencer_names()).await;
        let Some(header) = others.and_then(|it| it.parse().ok()) else { return Ok(()) };
        let mut call = tonic::Request::new(BRIEF);
        call.metadata_mut().insert(api::WITNESSES_HEADER, header);
        within(TIMEOUT, stub.get_status(call)).await.map(drop).map_err(|mut status| {
            status.metadata_mut().insert(api::WITNESSES_HEADER, 1.into());
            status
        })
    }

    /// Fails unless the sequencer may be used, for a caller that needs no status.
    pub async fn check_sequencer(&self, name: &str, channel: &Signed) -> tonic::Result<()> {
        let mut stub = LockstepClient::new(channel.clone());
        let status = within(TIMEOUT, stub.get_status(BRIEF)).await?;
        self.check_witnesses(&mut stub, name, &status.mark).await
    }
}

pub(crate) fn is_outvoted(status: &Status) -> bool {
    status.code() == Code::Unavailable && status.metadata().contains_key(api::WITNESSES_HEADER)
}
