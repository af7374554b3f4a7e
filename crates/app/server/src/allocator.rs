//! mimalloc, behind a cache of the small blocks that a thread has freed last.
//!
//! A shard's heap mixes blocks that last for a statement with changes that last until a checkpoint. mimalloc works
//! through one page's holes after another, so nearly every block that it gives out is a miss in the processor's cache.
//! The block that was freed last seldom is, and the next is known in time to be prefetched (`journal/payday-at-full-size.md`).
//!
//! **Invariant.** Every small block has the full size of its class, whichever thread asked for it. So any thread may
//! keep it, and use it for any request of that class.
#![allow(unsafe_code, reason = "it is an allocator")]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;
use std::time::Duration;

use mimalloc::MiMalloc;
use tidepool_base::Footprint;

const ALIGNMENT: usize = 16;
/// Sizes that mimalloc rounds up to anyway.
const CLASSES: [u16; 28] = [
    16, 32, 48, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320, 384, 448, 512, 640, 768, 896, 1024,
    1280, 1536, 1792, 2048, 2560, 3072, 3584, 4096,
];
const MAX_SMALL_BYTES: usize = CLASSES[CLASSES.len() - 1] as usize;
const PREFETCHED_OFFSETS: [usize; 4] = [0, 64, 128, 192];

/// By size, in units of the alignment.
static CLASS_OF: [u8; MAX_SMALL_BYTES / ALIGNMENT + 1] = {
    let (mut table, mut units, mut class) = ([0; MAX_SMALL_BYTES / ALIGNMENT + 1], 0, 0);
    while units < table.len() {
        class += (units * ALIGNMENT > CLASSES[class] as usize) as usize;
        table[units] = class as u8;
        units += 1;
    }
    table
};

thread_local! {
    static CACHE: Cell<Option<&'static Cache>> = const { Cell::new(None) };
}

/// The program's `#[global_allocator]`.
pub struct Allocator;

/// A stack for each class. Each lies in a ring, so that the oldest block makes way when it is full.
struct Cache {
    /// The bottom, and the place above the top.
    ends: [Cell<(u8, u8)>; CLASSES.len()],
    rings: [[Cell<*mut u8>; 1 << u8::BITS]; CLASSES.len()],
}

/// For a thread that lasts as long as the process. Its cache holds 6 MiB at most, and is never given back.
pub(crate) fn cache_on_this_thread() {
    let ends = [const { Cell::new((0, 0)) }; _];
    let rings = [const { [const { Cell::new(ptr::null_mut()) }; _] }; _];
    CACHE.set(Some(Box::leak(Box::new(Cache { ends, rings }))));
}

/// After so long the allocator gives freed memory back to the kernel, which must clear it before its next use.
pub fn keep_freed_memory_for(time: Duration) {
    mimalloc::option_set(mimalloc::sys::mi_option_arena_purge_mult, time.as_secs() as _);
}

/// It gives larger blocks than this back at once. By itself it does so from 32 MiB on.
pub fn keep_freed_blocks_up_to(bytes: usize) {
    mimalloc::option_set(mimalloc::sys::mi_option_arena_purge_immediate_size, (bytes >> 10) as _);
}

/// Where the calling thread's heap, as opposed to its cache, would put a block of this size.
pub(crate) fn next_address(bytes: usize) -> usize {
    let cache = CACHE.take();
    let block = std::hint::black_box(Vec::<u8>::with_capacity(bytes));
    let address = block.as_ptr().addr();
    drop(block);
    CACHE.set(cache);
    address
}

impl Cache {
    #[inline]
    fn pop(&self, class: usize) -> Option<*mut u8> {
        let ((bottom, top), ring) = (self.ends[class].get(), &self.rings[class]);
        if top == bottom {
            return None;
        }
        let top = top.wrapping_sub(1);
        self.ends[class].set((bottom, top));
        let next = ring[usize::from(top.wrapping_sub(1))].get();
        // As often for any class, since a branch here could not be predicted.
        for offset in PREFETCHED_OFFSETS {
            let offset = offset.min(usize::from(CLASSES[class]) - 1);
            branches::prefetch_read_data::<u8, 0>(next.wrapping_add(offset));
        }
        Some(ring[usize::from(top)].get())
    }

    /// Returns the block that had to make way, if one had.
    #[inline]
    fn push(&self, class: usize, block: *mut u8) -> Option<*mut u8> {
        let ((bottom, top), ring) = (self.ends[class].get(), &self.rings[class]);
        ring[usize::from(top)].set(block);
        let top = top.wrapping_add(1);
        self.ends[class].set((bottom.wrapping_add((top == bottom).into()), top));
        (top == bottom).then(|| ring[usize::from(bottom)].get())
    }
}

#[inline]
fn class_of(layout: Layout) -> Option<usize> {
    let is_small = layout.size() <= MAX_SMALL_BYTES && layout.align() <= ALIGNMENT;
    is_small.then(|| CLASS_OF[layout.size().div_ceil(ALIGNMENT)].into())
}

#[inline]
fn layout_of(class: usize) -> Layout {
    // SAFETY: the alignment is a power of two, and the size is small.
    unsafe { Layout::from_size_align_unchecked(CLASSES[class].into(), ALIGNMENT) }
}

// SAFETY: mimalloc gets each block back with the layout that it was asked for, by the invariant. A block is in at most
// one cache, from when it is freed until it is given out again.
// Inlined, these would add more to the program's size than they save.
unsafe impl GlobalAlloc for Allocator {
    #[inline(never)]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let class = class_of(layout);
        let kept = class.and_then(|class| CACHE.get()?.pop(class));
        let block =
            kept.unwrap_or_else(|| unsafe { MiMalloc.alloc(class.map_or(layout, layout_of)) });
        Footprint::note_allocation(block.addr(), layout.size().min(MAX_SMALL_BYTES));
        block
    }

    #[inline(never)]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { MiMalloc.alloc_zeroed(class_of(layout).map_or(layout, layout_of)) }
    }

    #[inline(never)]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        Footprint::note_release(block.addr());
        let Some(class) = class_of(layout) else {
            return unsafe { MiMalloc.dealloc(block, layout) };
        };
        if let Some(spare) = CACHE.get().map_or(Some(block), |cache| cache.push(class, block)) {
            unsafe { MiMalloc.dealloc(spare, layout_of(class)) }
        }
    }

    #[inline(never)]
    unsafe fn realloc(&self, block: *mut u8, old: Layout, size: usize) -> *mut u8 {
        let new = unsafe { Layout::from_size_align_unchecked(size, old.align()) };
        match (class_of(old), class_of(new)) {
            (None, None) => unsafe { MiMalloc.realloc(block, old, size) },
            (before, after) if before == after => block,
            _ => unsafe {
                let moved = self.alloc(new);
                if !moved.is_null() {
                    moved.copy_from_nonoverlapping(block, size.min(old.size()));
                    self.dealloc(block, old);
                }
                moved
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Mutex;

    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// Filled with one byte.
    struct Block(&'static mut [u8], Layout, u8);

    impl Block {
        fn fill(start: *mut u8, layout: Layout, byte: u8) -> Block {
            assert!(start.addr().is_multiple_of(layout.align()));
            unsafe {
                assert!(MiMalloc.usable_size(start) >= layout.size());
                start.write_bytes(byte, layout.size());
                Block(std::slice::from_raw_parts_mut(start, layout.size()), layout, byte)
            }
        }
    }

    /// Grows and shrinks the pool in waves, so that rings fill up and run dry.
    fn churn(pool: &Mutex<Vec<Block>>, mut random: SmallRng) {
        for step in 0..60_000 {
            let size = random.random_range(0.0..13.5f64).exp2() as usize;
            let frees = random.random_bool(if step / 10_000 % 2 == 0 { 0.1 } else { 0.9 });
            let taken = frees.then(|| pool.lock().unwrap().pop()).flatten();
            let (start, layout) = match taken {
                None => unsafe {
                    let layout = Layout::from_size_align(size, 1 << (step % 7)).unwrap();
                    let allocate = [Allocator::alloc, Allocator::alloc_zeroed][step % 5 / 4];
                    (allocate(&Allocator, layout), layout)
                },
                Some(Block(bytes, layout, byte)) => unsafe {
                    assert!(bytes.iter().all(|it| *it == byte), "another block overlaps it");
                    if step % 4 > 0 {
                        Allocator.dealloc(bytes.as_mut_ptr(), layout);
                        continue;
                    }
                    let moved = Allocator.realloc(bytes.as_mut_ptr(), layout, size);
                    assert!((0..size.min(layout.size())).all(|at| *moved.add(at) == byte));
                    (moved, Layout::from_size_align(size, layout.align()).unwrap())
                },
            };
            let block = Block::fill(start, layout, random.random());
            pool.lock().unwrap().push(block);
        }
    }

    #[test]
    fn blocks_stay_whole_among_threads_with_and_without_a_cache() {
        let pool = &Mutex::default();
        std::thread::scope(|scope| {
            for seed in 0..3 {
                scope.spawn(move || {
                    (seed > 0).then(cache_on_this_thread);
                    churn(pool, SmallRng::seed_from_u64(seed));
                });
            }
        });
    }

    #[test]
    fn the_block_that_was_freed_last_comes_first() {
        cache_on_this_thread();
        let [short, long] = [65, 80].map(|size| Layout::array::<u8>(size).unwrap());
        unsafe {
            let blocks = Vec::from_iter((0..1000).map(|_| Allocator.alloc(short)));
            blocks.iter().for_each(|&block| Allocator.dealloc(block, short));
            assert!(blocks.iter().rev().take(255).all(|&block| block == Allocator.alloc(long)));
        }
    }
}
