//! Touches the memory that the shards will take next, on a thread that no transaction waits for.
//!
//! The first use of a huge page takes 5 ms on a virtual machine whose host has yet to back it. While the caches
//! of 24 nodes fill, some shard would be stopped by that for an eighth of the time, and nearly every transaction
//! needs several (`journal/payday-tail.md`).

use std::ops::Range;

use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use rustix::mm::{Advice, madvise};

const HUGE_PAGE_BYTES: usize = 2 << 20;
const SAMPLES_AT_A_TIME: usize = 4;
/// As powers of two: the blocks that come from a thread's own heap, and those that all threads take from one place.
const SMALL_SIZES: Range<f64> = 5.0..16.0;
const LARGE_SIZES: Range<f64> = 17.0..23.0;

#[derive(Default)]
pub(super) struct Prefault(Mutex<HugePages>);

/// By number: those that follow one from which the allocator has served a shard.
#[derive(Default)]
struct HugePages {
    known: FxHashSet<usize>,
    untouched: Vec<usize>,
}

impl Prefault {
    /// Looks where the calling thread's blocks come from. The allocator fills its memory upward.
    pub fn sample(&self) {
        let Some(mut pages) = self.0.try_lock() else { return };
        for _ in 0..SAMPLES_AT_A_TIME {
            let bytes = rand::random_range(SMALL_SIZES).exp2() as usize;
            let next = crate::allocator::next_address(bytes) / HUGE_PAGE_BYTES + 1;
            if pages.known.insert(next) {
                pages.untouched.push(next);
            }
        }
    }

    /// Touches the newest, and where a large block would go. To be called many times a second, while the node is busy and has room to grow.
    pub fn touch(&self, most: usize) {
        std::iter::from_fn(|| self.0.lock().untouched.pop()).take(most).for_each(populate);
        // A table that doubles takes several at once.
        let bytes = rand::random_range(LARGE_SIZES).exp2() as usize;
        let start = crate::allocator::next_address(bytes);
        (start / HUGE_PAGE_BYTES..=(start + bytes) / HUGE_PAGE_BYTES).for_each(populate);
    }

    /// The allocator has given memory back, which may have been touched before.
    pub fn forget(&self) {
        self.0.lock().known.clear();
    }
}

#[allow(unsafe_code, reason = "some kinds of advice change memory, so all are unsafe to give")]
fn populate(page: usize) {
    let start = std::ptr::without_provenance_mut(page * HUGE_PAGE_BYTES);
    // SAFETY: this advice changes no byte. It fails where nothing is mapped, or before Linux 5.14.
    _ = unsafe { madvise(start, HUGE_PAGE_BYTES, Advice::LinuxPopulateWrite) };
}
