//! A file to import. Any bytes are read or refused by their line, and rows that were saved well are read back exactly.

#![no_main]

use std::io::Write;

use lockstep_export::import::{Checked, Format};
use lockstep_frontend::{parse_row_json, write_row_json};
use lockstep_model::txn::Access;

type Rows = Vec<[Vec<u8>; 2]>;

const JSON: Format = Format::JsonLines(parse_row_json);

fn read(saved: &[u8], format: Format) -> anyhow::Result<Rows> {
    let (mut file, mut rows) = (tempfile::tempfile().unwrap(), Rows::new());
    file.write_all(saved).unwrap();
    let checked = Checked::new(file, format, &0.into())?;
    let again = checked.read(&mut |key, value| {
        rows.push([key.into(), value.into()]);
        Ok(())
    });
    let lines = checked.rows + checked.receipts;
    assert!(again.is_ok() && rows.len() as u64 == lines, "the second pass differs");
    Ok(rows)
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    for error in [JSON, Format::Csv].into_iter().filter_map(|format| read(bytes, format).err()) {
        assert!(error.to_string().starts_with("line "), "{error:#}");
    }

    let cells = Vec::from_iter(bytes.split(|&byte| byte == b'~').map(<[u8]>::to_vec));
    let mut rows = cells.as_chunks().0.to_vec();
    rows.retain(|[key, _]| Access::write(&key[..]).validate().is_ok());
    let mut saved = Vec::new();
    for [key, value] in &rows {
        write_row_json(&mut saved, key, value);
        saved.push(b'\n');
    }
    assert_eq!(read(&saved, JSON).unwrap(), rows);

    // A CSV holds only text. Blank rows are skipped, as are the headers and byte order marks of joined files.
    rows.retain(|row| {
        let [Ok(key), Ok(value)] = row.each_ref().map(|it| str::from_utf8(it)) else {
            return false;
        };
        let mut cells = [key, value].map(|it| it.trim().to_ascii_lowercase());
        cells.sort();
        cells != ["", ""]
            && cells != ["key", "value"]
            && !cells.concat().contains(['\0', '\u{feff}'])
    });
    let separator = b",;\t"[bytes.len() % 3];
    let mut writer = csv::WriterBuilder::new().delimiter(separator).from_writer(Vec::new());
    writer.write_record(["key", "value"]).unwrap();
    rows.iter().for_each(|row| writer.write_record(row).unwrap());
    assert_eq!(read(&writer.into_inner().unwrap(), Format::Csv).unwrap(), rows);
});
