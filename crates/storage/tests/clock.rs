//! The store in a process whose wall clock is set back, for good, during every wait for a time of day.

use std::{
    ffi::{c_int, c_void},
    sync::mpsc,
    thread,
    time::Duration,
};

use lockstep_model::store::{StateStore, View};
use lockstep_storage::TableStore;

/// Takes the place of the C library's function. Rust's own waits do not use it.
#[allow(unsafe_code)]
#[unsafe(no_mangle)]
unsafe extern "C" fn pthread_cond_timedwait(
    condition: *mut c_void,
    mutex: *mut c_void,
    _time_of_day: *const c_void,
) -> c_int {
    unsafe extern "C" {
        fn pthread_cond_wait(condition: *mut c_void, mutex: *mut c_void) -> c_int;
    }
    // SAFETY: the caller has the same duties towards both functions.
    unsafe { pthread_cond_wait(condition, mutex) }
}

#[test]
fn commits_go_on_when_the_clock_is_set_back() {
    // More than may lie unmerged, so the last commits need compaction.
    const COMMITS: u8 = 48;
    let dir = tempfile::tempdir().unwrap();
    let (path, (done, is_done)) = (dir.path().to_owned(), mpsc::channel());
    thread::spawn(move || {
        let store = TableStore::open(&path).unwrap();
        for commit in 0..COMMITS {
            let keys = Vec::from_iter((0..8).map(|row| [row, commit]));
            let value = vec![commit; 256 << 10];
            store.commit(&mut keys.iter().map(|key| (&key[..], Some(&value[..])))).unwrap();
        }
        let first = store.get(&[7, 0]).unwrap().unwrap();
        drop(store);
        done.send(first.len()).unwrap();
    });
    assert_eq!(is_done.recv_timeout(Duration::from_secs(120)), Ok(256 << 10));
}
