//! The program of the next format, if that has started this one.
//!
//! Each program speaks one protocol. So until `lockstep upgrade finalise`, a new release runs the release before it,
//! and names itself in an environment variable. The node then counts as upgraded, and restarts as its successor.

use std::{env, ffi::OsString, os::unix::ffi::OsStrExt, path::PathBuf, sync::LazyLock};

use lockstep_model::codec::FORMAT_VERSION;

/// `FORMAT BUILD PATH`. Every later release must write it like that.
pub const VARIABLE: &str = "LOCKSTEP_SUCCESSOR";
/// Keeps this program's own successor while the program before runs, so that a cluster can rise by two formats.
const KEPT_VARIABLE: &str = "LOCKSTEP_SUCCESSOR_OF_19";

pub struct Successor {
    pub build: String,
    pub program: PathBuf,
}

impl Successor {
    pub const FORMAT: u32 = FORMAT_VERSION + 1;

    /// The variable outlasts the upgrade, so it counts only for a program of the format before.
    pub fn get() -> Option<&'static Successor> {
        static SUCCESSOR: LazyLock<Option<Successor>> = LazyLock::new(|| {
            [VARIABLE, KEPT_VARIABLE].into_iter().find_map(|it| Successor::parse(env::var_os(it)?))
        });
        SUCCESSOR.as_ref()
    }

    fn parse(value: OsString) -> Option<Successor> {
        let rest = value.as_bytes().strip_prefix(format!("{} ", Successor::FORMAT).as_bytes())?;
        let (build, program) = rest.split_at(rest.iter().position(|&byte| byte == b' ')?);
        let program = std::ffi::OsStr::from_bytes(&program[1..]).into();
        Some(Successor { build: String::from_utf8_lossy(build).into(), program })
    }

    /// Whether its file still holds that build. An operator who is going back replaces it.
    pub fn is_installed(&self) -> bool {
        let version = std::process::Command::new(&self.program).arg("--version").output();
        version.is_ok_and(|it| it.stdout.trim_ascii_end().ends_with(self.build.as_bytes()))
    }
}

/// The variables with which this program runs the one before.
pub fn variables_for_predecessor() -> std::io::Result<Vec<(&'static str, OsString)>> {
    let own = describe(FORMAT_VERSION, crate::build_name(), env::current_exe()?);
    let kept = Successor::get().map(|it| describe(Successor::FORMAT, &it.build, &it.program));
    Ok([(VARIABLE, own)].into_iter().chain(kept.map(|it| (KEPT_VARIABLE, it))).collect())
}

fn describe(format: u32, build: &str, program: impl Into<PathBuf>) -> OsString {
    let mut value = OsString::from(format!("{format} {build} "));
    value.push(program.into());
    value
}

/// The build that the operator has started, and the newest format that it speaks.
pub fn started_build() -> (&'static str, u32) {
    let own = (crate::build_name(), FORMAT_VERSION);
    Successor::get().map_or(own, |it| (&it.build, Successor::FORMAT))
}
