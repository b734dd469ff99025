//! Whether a cursor is of this history.
//!
//! A cursor that is too old to tell is refused, with one exception. Format 17 drops branches although the changes are
//! still there, and 0.2.0 let such cursors pass. So one of those is refused only if a sequencer that
//! still remembers its branch says so. The first lane's sequencers have been through every change of lanes.

use futures::future::join_all;
use lockstep_api::{self as api, HISTORY_HEADER, lockstep_client::LockstepClient};
use lockstep_model::{
    LaneId, NodeId, Zone,
    history::{Mark, Verdict},
};
use tokio::time::{Duration, timeout};
use tonic::{Code, Request, Status};

use super::{
    cursor::{Cursor, last_epoch_before},
    merge::out_of_touch,
    replicas::Replicas,
};

const WITNESS_TIMEOUT: Duration = Duration::from_secs(2);

/// Fails unless all that comes before the cursor is part of this history.
pub async fn check(nodes: &Replicas, Cursor { next, mark }: &Cursor) -> Result<(), Status> {
    let frontend = &nodes.frontend;
    if let Some(mark) = *mark {
        match frontend.check_mark(mark).await {
            Ok(Verdict::Forgotten) if frontend.history.is_dropped_by_format_17(mark) => {
                ask_first_lane(nodes, mark).await?
            }
            Ok(Verdict::Forgotten) => {
                return Err(Status::out_of_range(
                    "the cursor is so old that the cluster cannot tell whether it is of this history",
                ));
            }
            Ok(_) => {}
            Err(denial) if denial.grpc == Code::FailedPrecondition => return Err(another_history()),
            Err(denial) => return Err(denial.into()),
        }
    }
    let own = frontend.history.mark_at(last_epoch_before(*next)).ok_or_else(out_of_touch)?;
    frontend.check_mark(own).await.map(drop).map_err(|denial| match denial.grpc {
        Code::FailedPrecondition => Status::failed_precondition(format!(
            "the position {next} is of another history: this one has only reached epoch {}",
            frontend.history.head()
        )),
        _ => denial.into(),
    })
}

async fn ask_first_lane(nodes: &Replicas, mark: Mark) -> Result<(), Status> {
    // An empty request is refused in any case, but its mark is judged first.
    let present = |channel, mut call: Request<api::Request>| async move {
        let text = mark.to_string().parse().expect("a mark is printable");
        call.metadata_mut().insert(HISTORY_HEADER, text);
        LockstepClient::new(channel).execute(call).await
    };
    let ask = |zone| {
        let witness = NodeId::Sequencer(LaneId(0), zone);
        timeout(WITNESS_TIMEOUT, nodes.call(witness, api::Request::default(), present))
    };
    let answers = join_all(Zone::ALL.map(ask)).await.into_iter();
    let codes = Vec::from_iter(answers.filter_map(|it| Some(it.ok()?.ok()?.reason?.code)));
    if codes.iter().any(|code| code == "history_changed") {
        Err(another_history())
    } else if codes.iter().any(|code| code == "invalid") {
        Ok(())
    } else {
        Err(Status::unavailable("the feed waits for a sequencer of lane 0 to check the cursor"))
    }
}

fn another_history() -> Status {
    Status::failed_precondition(
        "the cursor is of another history: the cluster was restored or founded anew, or is \
         another one. Transactions that this reader was given may be gone",
    )
}
