//! Keeps some of the machine's free memory ready for use, from a thread that no transaction waits for.
//!
//! The first use of a huge page takes 5 ms on a virtual machine whose host has yet to back it, and any later use 0.07. While the caches
//! of 24 nodes fill, some shard would often be stopped by that, and nearly every transaction needs several. The kernel
//! hands out first the memory that it got back last. So whatever a shard takes next has been used before, wherever
//! its allocator puts it (`journal/payday-tail.md`).

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous, munmap};

use super::pace::BUSY;
use super::state::Process;

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// Enough for a large table that doubles. Each shard adds one, for what it takes in an interval.
const SPARE_HUGE_PAGES: usize = 7;
const INTERVAL: Duration = Duration::from_millis(400);

pub(super) fn start(process: Arc<Process>) -> std::io::Result<()> {
    let work = move || {
        // A wait for the host stops the whole core.
        process.options.core_share.inspect(|share| share.keep_off_all());
        loop {
            // Nodes that share a machine share what is ready too, so they should not all come at once.
            thread::sleep(INTERVAL.mul_f64(rand::random_range(0.5..1.5)));
            if process.hubs.iter().any(|hub| hub.vitals.load.lock().ran > BUSY) {
                use_and_free(SPARE_HUGE_PAGES + process.hubs.len());
            }
        }
    };
    thread::Builder::new().name("prefault".to_owned()).spawn(work).map(drop)
}

/// It does nothing where memory is short, or before Linux 5.14.
#[allow(unsafe_code, reason = "the allocator would keep the memory, and not give it to the kernel")]
fn use_and_free(huge_pages: usize) {
    let (bytes, access) = (huge_pages * HUGE_PAGE_BYTES, ProtFlags::READ | ProtFlags::WRITE);
    // SAFETY: the mapping is a new one, and nothing else learns of it.
    unsafe {
        let mapped = mmap_anonymous(std::ptr::null_mut(), bytes, access, MapFlags::PRIVATE);
        let Ok(start) = mapped else { return };
        _ = madvise(start, bytes, Advice::LinuxHugepage);
        // Each call keeps other threads from changing the process's mappings.
        for offset in (0..bytes).step_by(HUGE_PAGE_BYTES) {
            _ = madvise(start.byte_add(offset), HUGE_PAGE_BYTES, Advice::LinuxPopulateWrite);
        }
        _ = munmap(start, bytes);
    }
}
