//! Files that people edit, as their editors and shells save them.

/// The text of a file in UTF-8, or in UTF-16 with a byte order mark. Marks are left out, also those
/// in the middle, which come from joining files.
pub fn decode(saved: &[u8]) -> std::io::Result<String> {
    match encoding_rs::UTF_8.decode(saved) {
        (text, _, false) if !text.contains('\0') => Ok(text.replace('\u{feff}', "")),
        _ => Err(std::io::Error::other("it is not text in UTF-8: save it in that encoding")),
    }
}
