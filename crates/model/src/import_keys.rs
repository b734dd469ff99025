//! The keys of the rows in which imports keep their progress. Exports and the feed leave those rows out, so no
//! procedure may write them.

/// What they begin with.
pub const STEM: &str = "{lockstep/imports/";
/// Ends the tag of the plans. That of a counter ends with a number.
pub const PLANS: &str = "plans32527";

/// Whether it is the key of a plan, `TAG/FILE`, or of a counter, `TAG/FILE/RUN/STREAM`.
pub fn is_progress(key: &[u8]) -> bool {
    let rest = key.strip_prefix(STEM.as_bytes()).and_then(|it| str::from_utf8(it).ok());
    let Some((tag, rest)) = rest.and_then(|it| it.split_once("}/")) else { return false };
    let is_file = |text: &str| text.len() == 32 && text.bytes().all(|it| it.is_ascii_hexdigit());
    match Vec::from_iter(rest.split('/'))[..] {
        [file] => tag == PLANS && is_file(file),
        [file, run, stream] => {
            is_file(file) && [tag, run, stream].iter().all(|it| it.parse::<u64>().is_ok())
        }
        _ => false,
    }
}
