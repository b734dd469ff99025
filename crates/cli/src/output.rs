//! Writing for people and for scripts. Results go to standard output, and everything else to
//! standard error.
//!
//! A command goes on when its results cannot be written, since it may be in the middle of a change,
//! and [`finish`] then fails it. A reader that has gone away, as `head` does, is not an error.

use std::{
    fmt::Display,
    io::{self, ErrorKind, IsTerminal, Write, stderr, stdout},
    os::fd::AsFd,
    sync::OnceLock,
    time::Duration,
};

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use rustix::{fs::fdatasync, io::Errno};
use tabwriter::TabWriter;

use crate::exit::Exit;

/// The first failure to write a result.
static LOST: OnceLock<io::Error> = OnceLock::new();

pub fn say(line: impl Display) {
    check(writeln!(stdout(), "{line}"));
}

pub fn say_bytes(line: &[u8]) {
    check(stdout().write_all(&[line, b"\n"].concat()));
}

/// For what can never be shown again. It fails even if the reader has gone away, and returns only
/// once a file has the line on disk.
pub fn say_secret(line: impl Display) -> io::Result<()> {
    // Past the buffer of `stdout`, which would keep a line that failed and try it again.
    let line = format!("{line}\n");
    std::fs::File::from(stdout().as_fd().try_clone_to_owned()?).write_all(line.as_bytes())?;
    sync_stdout()
}

/// Returns once a file has on disk what was written to it.
pub fn sync_stdout() -> io::Result<()> {
    match fdatasync(stdout()) {
        // It is not a file.
        Err(Errno::INVAL | Errno::ROFS) => Ok(()),
        result => Ok(result?),
    }
}

/// Takes the result of a write to standard output.
pub fn check(written: io::Result<()>) {
    if let Some(error) = written.err().filter(|error| error.kind() != ErrorKind::BrokenPipe) {
        _ = LOST.set(error);
    }
}

/// The exit code of a command that ended with `exit`, given what became of its output.
pub fn finish(exit: Exit) -> Exit {
    check(stdout().flush());
    let Some(error) = LOST.get() else { return exit };
    note(format_args!("error: cannot write to standard output: {error}"));
    if exit == Exit::Done { Exit::OutputLost } else { exit }
}

pub fn note(line: impl Display) {
    let _ = stderr().write_all(format!("{line}\n").as_bytes());
}

/// Prints lines of tab-separated cells as aligned columns.
pub fn table(lines: impl IntoIterator<Item = String>) {
    let mut table = TabWriter::new(stdout());
    check(lines.into_iter().try_for_each(|line| writeln!(table, "{line}")));
    check(table.flush());
}

/// Text as it is, and anything that would upset a table escaped.
pub fn legible(bytes: &[u8]) -> String {
    match str::from_utf8(bytes) {
        Ok(text) if !text.contains(char::is_control) => text.into(),
        _ => bytes.escape_ascii().to_string(),
    }
}

/// The first `limit` lines, and a count of the rest.
pub fn at_most(limit: usize, mut lines: Vec<String>) -> Vec<String> {
    if lines.len() > limit {
        let hidden = lines.split_off(limit - 1).len();
        lines.push(format!("... and {hidden} more (--json has them all)"));
    }
    lines
}

/// Shown only on a terminal, and gone once dropped. With no `length`, it only shows the time.
pub fn progress(message: &'static str, length: Option<usize>) -> ProgressBar {
    let template = match length {
        Some(_) => "{msg} {bar:40} {pos}/{len} {elapsed}",
        None => "{spinner} {msg} {elapsed}",
    };
    let bar = ProgressBar::new(length.unwrap_or(0) as u64)
        .with_style(ProgressStyle::with_template(template).expect("a valid template"))
        .with_message(message)
        .with_finish(ProgressFinish::AndClear);
    bar.enable_steady_tick(Duration::from_millis(100));
    bar
}

/// For work that may take hours, whose output is often a log. It shows `status` on a terminal all the time, and
/// elsewhere as a line every few seconds.
pub async fn with_progress<T>(status: impl Fn() -> String, work: impl Future<Output = T>) -> T {
    let show = async {
        let spinner = stderr().is_terminal().then(|| progress("", None));
        let period = Duration::from_millis(if spinner.is_some() { 100 } else { 5000 });
        loop {
            match &spinner {
                Some(spinner) => spinner.set_message(status()),
                None => note(status()),
            }
            tokio::time::sleep(period).await;
        }
    };
    tokio::select! {
        biased;
        never = show => never,
        done = work => done,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_list_is_cut_and_says_by_how_much() {
        let lines = |count: u8| (0..count).map(|line| line.to_string()).collect::<Vec<_>>();
        assert_eq!(at_most(3, lines(3)), lines(3));
        assert_eq!(at_most(3, lines(9)), ["0", "1", "... and 7 more (--json has them all)"]);
    }
}
