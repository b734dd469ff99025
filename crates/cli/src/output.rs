//! Writing for people and for scripts. Results go to standard output, and everything else to
//! standard error. A reader that has gone away, as `head` does, is not an error.

use std::{
    fmt::Display,
    io::{Write, stderr, stdout},
    time::Duration,
};

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use tabwriter::TabWriter;

pub fn say(line: impl Display) {
    let _ = writeln!(stdout(), "{line}");
}

pub fn say_bytes(line: &[u8]) {
    let _ = stdout().write_all(&[line, b"\n"].concat());
}

pub fn note(line: impl Display) {
    let _ = stderr().write_all(format!("{line}\n").as_bytes());
}

/// Prints lines of tab-separated cells as aligned columns.
pub fn table(lines: impl IntoIterator<Item = String>) {
    let mut table = TabWriter::new(stdout());
    let _ = lines.into_iter().try_for_each(|line| writeln!(table, "{line}"));
    let _ = table.flush();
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
