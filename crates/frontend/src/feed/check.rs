//! Whether a cursor is of this history. One that is too old to tell is refused.

use lockstep_model::history::Verdict;
use tonic::{Code, Status};

use super::{
    cursor::{Cursor, last_epoch_before},
    merge::out_of_touch,
    replicas::Replicas,
};

/// Fails unless all that comes before the cursor is part of this history.
pub async fn check(nodes: &Replicas, Cursor { next, mark }: &Cursor) -> Result<(), Status> {
    let frontend = &nodes.frontend;
    if let Some(mark) = *mark {
        match frontend.check_mark(mark).await {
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

fn another_history() -> Status {
    Status::failed_precondition(
        "the cursor is of another history: the cluster was restored or founded anew, or is \
         another one. Transactions that this reader was given may be gone",
    )
}
