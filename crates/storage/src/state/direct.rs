//! Reads a batch of blocks past the kernel's cache, with one system call to begin them and one to wait.
//!
//! A read that misses that cache pays to add pages to it, to copy them, and later to evict others. And the disk is told of
//! each read apart, which is dear in a virtual machine. This uses Linux's native asynchronous I/O, since containers
//! usually forbid io_uring.
//!
//! It only saves time: whatever it cannot read is left to an ordinary read, which reports any fault.

use std::{
    fs::File,
    io,
    ops::Range,
    os::fd::AsRawFd,
    ptr::null_mut,
    sync::{Mutex, MutexGuard},
};

use super::uncached::ALIGNMENT;

const MAX_READS: usize = 64;
const BUFFER_BYTES: usize = 768 << 10;
const IOCB_CMD_PREAD: u16 = 0;

/// Those that no job is using. To destroy one takes the kernel tens of milliseconds.
static IDLE: Mutex<Vec<Queue>> = Mutex::new(Vec::new());

struct Queue {
    context: libc::c_ulong,
    buffer: Vec<u8>,
}

/// The kernel's `io_event`.
#[repr(C)]
#[derive(Clone, Copy, Default)]
struct Completion {
    number: u64,
    request: u64,
    read_bytes: i64,
    unused: i64,
}

pub struct Batch {
    queue: Option<Queue>,
    /// For each read, where its bytes are in the buffer, if it has succeeded.
    found: Vec<Option<Range<usize>>>,
}

fn idle() -> MutexGuard<'static, Vec<Queue>> {
    IDLE.lock().expect("no thread has panicked")
}

#[expect(unsafe_code, reason = "rustix lacks these calls")]
impl Queue {
    fn new() -> Option<Queue> {
        let mut context: libc::c_ulong = 0;
        // SAFETY: the kernel writes only the context.
        let has_failed =
            unsafe { libc::syscall(libc::SYS_io_setup, MAX_READS, &raw mut context) } < 0;
        (!has_failed).then(|| Queue { context, buffer: vec![0; BUFFER_BYTES + ALIGNMENT] })
    }

    /// Reads from each file, at an offset, into a part of the buffer.
    fn read(&mut self, reads: &[(&File, u64, Range<usize>)]) -> Vec<Completion> {
        let (buffer, buffer_bytes) = (self.buffer.as_mut_ptr(), self.buffer.len());
        let mut requests =
            Vec::from_iter((0..).zip(reads).map(|(number, (file, offset, part))| {
                assert!(part.end <= buffer_bytes, "a read stays within the buffer");
                // SAFETY: it has only numbers.
                let mut request: libc::iocb = unsafe { std::mem::zeroed() };
                (request.aio_data, request.aio_lio_opcode) = (number, IOCB_CMD_PREAD);
                (request.aio_fildes, request.aio_offset) =
                    (file.as_raw_fd() as u32, *offset as i64);
                request.aio_buf = buffer.wrapping_add(part.start) as u64;
                request.aio_nbytes = part.len() as u64;
                request
            }));
        let list = Vec::from_iter(requests.iter_mut().map(|it| &raw mut *it));
        // SAFETY: the kernel writes only to those parts of the buffer, and this call returns only once it has finished.
        let begun =
            unsafe { libc::syscall(libc::SYS_io_submit, self.context, list.len(), list.as_ptr()) };
        let (mut completions, mut ended) = (vec![Completion::default(); begun.max(0) as usize], 0);
        while let rest @ [_, ..] = &mut completions[ended..] {
            let (count, for_ever) = (rest.len(), null_mut::<libc::timespec>());
            // SAFETY: the kernel writes `count` completions at most.
            let more = unsafe {
                libc::syscall(
                    libc::SYS_io_getevents,
                    self.context,
                    count,
                    count,
                    rest.as_mut_ptr(),
                    for_ever,
                )
            };
            if more < 0 && io::Error::last_os_error().kind() != io::ErrorKind::Interrupted {
                // Reads may still be under way, so neither their buffer nor their context can be used again.
                std::mem::forget(std::mem::take(&mut self.buffer));
                return Vec::new();
            }
            ended += more.max(0) as usize;
        }
        completions
    }
}

impl Batch {
    /// The files must have been opened with `O_DIRECT`. Each has an offset and a length.
    pub fn read(wanted: &[(&File, u64, usize)]) -> Batch {
        let mut found = vec![None; wanted.len()];
        let spare = || idle().pop();
        let mut queue = if wanted.is_empty() { None } else { spare().or_else(Queue::new) };
        if let Some(queue) = &mut queue {
            let (mut end, mut reads) = (queue.buffer.as_ptr().align_offset(ALIGNMENT), Vec::new());
            for &(file, offset, length) in wanted.iter().take(MAX_READS) {
                let skipped = offset as usize % ALIGNMENT;
                let part = end..end + (skipped + length).next_multiple_of(ALIGNMENT);
                if part.end > queue.buffer.len() {
                    break;
                }
                end = part.end;
                reads.push((file, offset - skipped as u64, part));
            }
            for Completion { number, read_bytes, .. } in queue.read(&reads) {
                let ((_, offset, length), (.., part)) =
                    (wanted[number as usize], &reads[number as usize]);
                let start = part.start + offset as usize % ALIGNMENT;
                let is_whole = read_bytes >= (start + length - part.start) as i64;
                found[number as usize] = is_whole.then_some(start..start + length);
            }
        }
        Batch { queue, found }
    }

    pub fn get(&self, number: usize) -> Option<&[u8]> {
        Some(&self.queue.as_ref()?.buffer[self.found[number].clone()?])
    }
}

impl Drop for Batch {
    fn drop(&mut self) {
        self.queue
            .take()
            .filter(|it| !it.buffer.is_empty())
            .into_iter()
            .for_each(|it| idle().push(it));
    }
}

#[test]
fn a_batch_gives_the_files_bytes_and_nothing_for_reads_past_their_ends_or_its_own_limits() {
    let dir = tempfile::tempdir().unwrap();
    let (path, bytes) =
        (dir.path().join("file"), Vec::from_iter((0..30_000).map(|it| (it % 251) as u8)));
    std::fs::write(&path, &bytes).unwrap();
    let file = super::uncached::open(&path).unwrap();
    let mut parts = vec![(0, 1), (4095, 2), (5000, 9000), (29_990, 10), (29_990, 11), (40_000, 1)];
    parts.resize(MAX_READS + 1, (7, 7));
    let batch =
        Batch::read(&Vec::from_iter(parts.iter().map(|&(at, length)| (&file, at as u64, length))));
    for (number, &(at, length)) in parts.iter().enumerate() {
        assert_eq!(batch.get(number), bytes.get(at..at + length).filter(|_| number < MAX_READS));
    }
    assert_eq!(Batch::read(&[(&file, 0, 2 * BUFFER_BYTES)]).get(0), None);
}
