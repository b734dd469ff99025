//! Prints ids and keys so that, pasted into a shell, they are the same bytes again.
//!
//! An id that comes back as another makes a repeat run twice. No argument can hold a zero byte, and not every shell
//! can spell the others. So an id that is not plain text is printed, and read, as in JSON: `{"base64":"..."}`.

use std::{ffi::OsStr, os::unix::ffi::OsStrExt};

use base64::{Engine, prelude::BASE64_STANDARD};
use bytes::Bytes;

/// The id that an argument stands for.
pub fn read_id(argument: &OsStr) -> Bytes {
    let bytes = argument.as_bytes();
    let decoded = lockstep_frontend::parse_data_json(bytes).filter(|_| bytes.starts_with(b"{"));
    decoded.unwrap_or_else(|| Bytes::copy_from_slice(bytes))
}

/// The argument that stands for an id.
pub fn id_argument(id: &[u8]) -> String {
    match plain(id) {
        Some(text) if !text.starts_with('-') && read_id(text.as_ref()) == id => text.into(),
        _ => serde_json::json!({"base64": BASE64_STANDARD.encode(id)}).to_string(),
    }
}

pub fn id_word(id: &[u8]) -> String {
    word(id_argument(id).as_bytes())
}

/// One word for a shell, in quotes only if it needs them.
pub fn word(bytes: &[u8]) -> String {
    let is_safe = |it: char| it.is_alphanumeric() || "/._-:@+{}".contains(it);
    // Bash takes `{a..z}` for a list.
    let is_one_word = |text: &str| !(text.is_empty() || text.contains('{') && text.contains(".."));
    match plain(bytes) {
        Some(text) if text.chars().all(is_safe) && is_one_word(text) => text.into(),
        _ => quoted(bytes),
    }
}

pub fn quoted(bytes: &[u8]) -> String {
    match plain(bytes) {
        Some(text) => format!("'{}'", text.replace('\'', r"'\''")),
        None => format!("$'{}'", bytes.escape_ascii()),
    }
}

fn plain(bytes: &[u8]) -> Option<&str> {
    str::from_utf8(bytes).ok().filter(|text| !text.contains(char::is_control))
}

#[test]
fn every_id_comes_back_from_a_shell_as_it_was() {
    let odd: [&[u8]; 8] = [
        b"{ann}order-1",
        b"{rock'n'roll}1",
        b"{a..c}",
        b"{a,b} $HOME `x` \\x41",
        "{jos\u{e9}}".as_bytes(),
        b"{\0\0\x9a\x17}1",
        br#"{"base64": "QQ=="}"#,
        br#""17""#,
    ];
    let ids = Vec::from_iter(odd.map(Vec::from).into_iter().chain((0..=255).map(|it| vec![it])));
    let words = Vec::from_iter(ids.iter().map(|id| id_word(id))).join(" ");
    for shell in ["sh", "bash"] {
        let script = format!(r"printf '%s\n' {words}");
        let output = std::process::Command::new(shell).args(["-c", &script]).output().unwrap();
        let lines = String::from_utf8(output.stdout).unwrap();
        assert_eq!(Vec::from_iter(lines.lines().map(|line| read_id(line.as_ref()))), ids);
    }
}
