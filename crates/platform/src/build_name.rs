//! Which build of the program this is.

use std::{fs::File, sync::LazyLock};

use object::{Object, ReadCache, read::elf::ElfFile64};

/// The version, and the start of the id that the linker gave the program, as in `0.2.0+1f0c93ab`.
pub fn build_name() -> &'static str {
    static NAME: LazyLock<String> = LazyLock::new(|| {
        let id = linker_id().map_or(String::new(), |id| format!("+{id:08x}"));
        format!("{}{id}", env!("CARGO_PKG_VERSION"))
    });
    &NAME
}

fn linker_id() -> Option<u32> {
    // This link still leads to the running program after a newer one has been installed.
    let program = ReadCache::new(File::open("/proc/self/exe").ok()?);
    let id = ElfFile64::<object::Endianness, _>::parse(&program).ok()?.build_id().ok()??;
    id.first_chunk().copied().map(u32::from_be_bytes)
}
