//! The part of the [`Config`](crate::Config) that tells replicas to keep a backup.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::LogTime;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupPlan {
    /// An absolute path, or `s3://BUCKET/PREFIX`.
    pub target: String,
    /// How far back a restore can go, in log time. An [inherited](BackupPlan::is_inherited) one counts down from
    /// `u32::MAX`, so read it with [`BackupPlan::least_retention_s`].
    pub retention_s: u32,
    /// When the backup was started. Its lag counts from here until it can be restored.
    pub since: LogTime,
}

impl BackupPlan {
    pub const DEFAULT_RETENTION_S: u32 = 7 * 86_400;
    /// A hundred years.
    const MAX_RETENTION_S: u32 = 36_525 * 86_400;
    const MAX_TARGET_BYTES: usize = 1024;

    /// The plan that a change asks for. A retention of 0 chooses none.
    pub fn after(running: Option<&Self>, target: String, retention_s: u32, now: LogTime) -> Self {
        let same = running.filter(|it| it.target == target);
        let retention_s = match (retention_s, same) {
            (0, Some(same)) => same.retention_s,
            (0, None) => Self::inherited(running.map_or(0, Self::least_retention_s)),
            (chosen, _) => chosen.min(Self::MAX_RETENTION_S),
        };
        BackupPlan { target, retention_s, since: same.map_or(now, |it| it.since) }
    }

    /// The same plan, with its retention as only the least.
    pub fn into_inherited(self) -> Self {
        BackupPlan { retention_s: Self::inherited(self.least_retention_s()), ..self }
    }

    fn inherited(least_s: u32) -> u32 {
        (u32::MAX - least_s.max(Self::DEFAULT_RETENTION_S)).max(Self::MAX_RETENTION_S)
    }

    /// Whether the retention is another target's or the default, so that it must not shorten this target's.
    pub fn is_inherited(&self) -> bool {
        (Self::MAX_RETENTION_S + 1..=u32::MAX - Self::DEFAULT_RETENTION_S)
            .contains(&self.retention_s)
    }

    pub fn least_retention_s(&self) -> u32 {
        if self.is_inherited() { u32::MAX - self.retention_s } else { self.retention_s }
    }

    /// The least that any target keeps.
    pub fn retention(&self) -> Duration {
        Duration::from_secs(self.least_retention_s().into())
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

#[test]
fn a_retention_is_inherited_until_one_is_chosen_for_that_target() {
    let mut running = None;
    let mut change = |target: &str, days: u32| {
        let plan =
            BackupPlan::after(running.as_ref(), target.into(), days * 86_400, LogTime::default());
        let plan = running.insert(plan);
        (plan.least_retention_s() / 86_400, plan.is_inherited())
    };
    assert_eq!([change("/a", 0), change("/a", 8)], [(7, true), (8, false)]);
    assert_eq!([change("/a", 0), change("/b", 0)], [(8, false), (8, true)]);
    assert_eq!([change("/b", 0), change("/b", 1)], [(8, true), (1, false)]);
    assert_eq!([change("/a", 0), change("/b", 49_000)], [(7, true), (36_525, false)]);
    assert_eq!(change("/a", 0), (36_525, false));
}
