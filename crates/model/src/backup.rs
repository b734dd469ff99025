//! The part of the [`Config`](crate::Config) that tells replicas to keep a backup.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::LogTime;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupPlan {
    /// An absolute path, or `s3://BUCKET/PREFIX`.
    pub target: String,
    /// How far back a restore can go, in log time. From format 18, 0 leaves that to the target.
    pub retention_s: u32,
    /// When the backup was started. Its lag counts from here until it can be restored.
    pub since: LogTime,
}

impl BackupPlan {
    pub const DEFAULT_RETENTION_S: u32 = 7 * 86_400;
    /// The first format in which a plan may leave its retention to the target.
    pub const OPEN_RETENTION_FORMAT: u32 = 18;
    const MAX_TARGET_BYTES: usize = 1024;

    /// The least that any target keeps.
    pub fn retention(&self) -> Duration {
        Duration::from_secs(self.retention_s_on(None).into())
    }

    /// On a target that has recorded this one.
    pub fn retention_s_on(&self, recorded_s: Option<u32>) -> u32 {
        match self.retention_s {
            0 => recorded_s.unwrap_or(0).max(BackupPlan::DEFAULT_RETENTION_S),
            chosen => chosen,
        }
    }

    /// A target is stored in the log, and shown to operators. So it must have no place for a password.
    pub fn check_target(target: &str) -> Result<(), &'static str> {
        let is_plain = |c: char| c.is_ascii_alphanumeric() || "-_./=".contains(c);
        match target.strip_prefix("s3://") {
            _ if target.len() > BackupPlan::MAX_TARGET_BYTES => Err("the target is too long"),
            Some(rest) if !rest.chars().all(is_plain) => Err(
                "an S3 target may have only letters, digits and -_./= after s3://. Credentials and \
                 the endpoint come from the AWS_ variables of the environment",
            ),
            Some(rest) if rest.starts_with(char::is_alphanumeric) => Ok(()),
            None if target.starts_with('/') && !target.contains(char::is_control) => Ok(()),
            _ => Err("the target must be the absolute path of a folder, or s3://BUCKET/PREFIX"),
        }
    }
}

#[test]
fn a_target_cannot_hold_credentials() {
    for good in ["/mnt/back ups", "s3://bucket", "s3://bucket/shop/1"] {
        assert_eq!(BackupPlan::check_target(good), Ok(()));
    }
    for bad in ["", "backups", "s3://", "s3://key:secret@bucket", "s3://b?secret=1", "gs://b"] {
        assert!(BackupPlan::check_target(bad).is_err(), "{bad}");
    }
}
