//! Keeps the folder's [`FormatStamp`] in step with the cluster's format.
//!
//! A build drops the behaviour of the format before last. So it may open the folder only once nothing of that
//! format can be replayed: every earlier epoch is complete, and a checkpoint or a trim has come after that.

use std::{sync::Arc, thread, time::Duration};

use lockstep_frontend::{Command, Commands, Report};
use lockstep_model::{Epoch, codec::FORMAT_VERSION};
use lockstep_platform::threads;
use lockstep_storage::FormatStamp;

const INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Unseen,
    Completing(Epoch),
    Storing(Epoch),
    Settled,
}

impl Stage {
    /// `report` is from a core on which the new format is in force.
    fn after(self, report: &Report) -> Stage {
        let unheard = Epoch(report.epoch.0 + report.lag_epochs).next();
        match self {
            Stage::Unseen => Stage::Completing(unheard),
            Stage::Completing(epoch) if report.epoch >= epoch => Stage::Storing(unheard),
            Stage::Storing(epoch) if report.durable_epoch >= epoch => Stage::Settled,
            waiting => waiting,
        }
    }
}

/// The thread ends once the folder has only this build's newest format.
pub fn start(stamp: Arc<FormatStamp>, commands: Arc<Commands>) {
    threads::spawn("format", move || {
        let mut stage = Stage::Unseen;
        while stamp.get().oldest < FORMAT_VERSION {
            thread::sleep(INTERVAL);
            let (reply, report) = tokio::sync::oneshot::channel();
            commands.post(None, Command::Report(reply));
            let Ok(report @ Report { format: Some(FORMAT_VERSION), .. }) = report.blocking_recv()
            else {
                stage = Stage::Unseen;
                continue;
            };
            stage = stage.after(&report);
            let step =
                if stage == Stage::Settled { FormatStamp::settle } else { FormatStamp::promise };
            if let Err(error) = step(&stamp, FORMAT_VERSION) {
                tracing::warn!("cannot note format {FORMAT_VERSION} in the identity file: {error}");
            }
        }
    });
}

#[test]
fn a_checkpoint_that_may_hold_an_earlier_task_does_not_settle_the_format() {
    let mut stage = Stage::Unseen;
    let settled = [(10, 5, 8), (12, 30, 40), (16, 30, 40), (50, 0, 46), (50, 0, 47)].map(
        |(epoch, lag_epochs, durable)| {
            let (epoch, durable_epoch) = (Epoch(epoch), Epoch(durable));
            stage = stage.after(&Report { epoch, lag_epochs, durable_epoch, ..Report::default() });
            stage == Stage::Settled
        },
    );
    assert_eq!(settled, [false, false, false, false, true]);
}
