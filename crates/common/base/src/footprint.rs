//! The memory that a task will touch when it next runs, so that all of it can be asked for at once.
//!
//! While a connection waits, others push its memory out of the processor's cache. When it goes on, it would
//! meet its blocks one by one, each a miss of about 200 ns (`journal/payday-bytes-and-misses.md`). Its *footprint* lists them: those
//! that it has allocated and not freed, as the allocator reports, and those that it names with [`keep_warm`].
//!
//! That costs thousands of instructions a step, so it is done only on a thread whose tasks are so many that they do push each other out.
//!
//! A footprint holds only addresses, which are never followed. So it may be wrong in any way.

use std::cell::Cell;

use crate::Shortcut;
use crate::prefetch::{LINE_BYTES, prefetch};

const HALF_A_TRAIL: usize = 128;
const MOST_BLOCKS: usize = 48;
const MOST_LINES: usize = 128;
const MOST_ROOM_BYTES: usize = 384;
/// Footprints are kept while so many steps of other tasks come between two of one task, on average.
const LEAST_CROWD: u32 = 12;
/// That average goes by about so many steps.
const STEPS_AVERAGED: u32 = 64;
/// An `Rc` or an `Arc` keeps these before its value.
const COUNTS_BYTES: usize = 16;
/// An address leaves this many high bits free, for a count of lines.
const COUNT_BITS: u32 = 8;

thread_local! {
    static TRAIL: Trail = const {
        Trail {
            blocks: [const { Cell::new(Block::NONE) }; _],
            added: Cell::new(0),
            is_kept: Cell::new(false),
            steps: Cell::new(0),
            crowds: Cell::new(0),
            places: [const { Cell::new(0) }; _],
        }
    };
}

/// Some lines of the processor's cache.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Block(u64);

/// The footprint of the task that is running. A long step goes round and round in its second half.
struct Trail {
    blocks: [Cell<Block>; 2 * HALF_A_TRAIL],
    added: Cell<usize>,
    /// Whether a task is running that will want it.
    is_kept: Cell<bool>,
    /// Of all tasks.
    steps: Cell<u32>,
    /// The average crowd, times [`STEPS_AVERAGED`].
    crowds: Cell<u32>,
    /// Where the last block with each hash was put.
    places: [Cell<u8>; 1 << u8::BITS],
}

pub struct Footprint {
    last_step: u32,
    count: usize,
    blocks: [Block; MOST_BLOCKS],
}

impl Block {
    const NONE: Block = Block(0);

    #[inline]
    fn new(address: usize, bytes: usize) -> Block {
        let lines = (address % LINE_BYTES + bytes).div_ceil(LINE_BYTES).min(MOST_LINES);
        Block((address as u64) << COUNT_BITS | lines as u64)
    }

    #[inline]
    fn address(self) -> usize {
        (self.0 >> COUNT_BITS) as usize
    }

    fn prefetch(self) {
        for line in 0..usize::from(self.0 as u8) {
            let address = std::ptr::without_provenance(self.address() + line * LINE_BYTES);
            branches::prefetch_read_data::<u8, 0>(address);
        }
    }
}

impl Trail {
    #[inline]
    fn place_of(&self, address: usize) -> &Cell<u8> {
        &self.places[((address as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as usize]
    }

    #[inline]
    fn add(&self, block: Block) {
        let added = self.added.replace(self.added.get() + 1);
        let place = added.min(HALF_A_TRAIL + added % HALF_A_TRAIL) as u8;
        self.blocks[usize::from(place)].set(block);
        self.place_of(block.address()).set(place);
    }

    #[inline]
    fn likely_block(&self, address: usize) -> &Cell<Block> {
        &self.blocks[usize::from(self.place_of(address).get())]
    }

    #[inline]
    fn has(&self, address: usize) -> bool {
        usize::from(self.place_of(address).get()) < self.added.get()
            && self.likely_block(address).get().address() == address
    }

    #[inline]
    fn remove(&self, address: usize) {
        let block = self.likely_block(address);
        block
            .update(|it| std::hint::select_unpredictable(it.address() == address, Block::NONE, it));
    }
}

impl Default for Footprint {
    fn default() -> Footprint {
        Footprint { last_step: 0, count: 0, blocks: [Block::NONE; _] }
    }
}

impl Footprint {
    /// Runs a step of the task.
    #[inline]
    pub fn retrace<T>(&mut self, step: impl FnOnce() -> T) -> T {
        if !(self.count_step() && Shortcut::Footprints.is_on()) {
            self.count = 0;
            return step();
        }
        self.begin_step();
        let result = step();
        self.end_step();
        result
    }

    /// Says whether the thread is crowded.
    #[inline]
    fn count_step(&mut self) -> bool {
        TRAIL.with(|Trail { steps, crowds, .. }| {
            let step = steps.replace(steps.get().wrapping_add(1));
            let crowd = step.wrapping_sub(std::mem::replace(&mut self.last_step, steps.get()));
            // One that was idle for long says little of the others.
            crowds.update(|sum| sum - sum / STEPS_AVERAGED + crowd.min(4 * LEAST_CROWD));
            crowds.get() >= LEAST_CROWD * STEPS_AVERAGED
        })
    }

    fn begin_step(&self) {
        prefetch(&self.blocks);
        TRAIL.with(|trail| {
            trail.added.set(0);
            trail.is_kept.set(true);
            for &block in &self.blocks[..self.count] {
                block.prefetch();
                trail.add(block);
            }
        });
    }

    fn end_step(&mut self) {
        self.count = 0;
        TRAIL.with(|trail| {
            trail.is_kept.set(false);
            for block in trail.blocks.iter().take(trail.added.get()).map(Cell::get) {
                let Some(place) = self.blocks.get_mut(self.count) else { break };
                *place = block;
                self.count += usize::from(block != Block::NONE);
            }
        });
    }

    /// Empties that of the running task, which is about to begin other work.
    pub fn start_afresh() {
        TRAIL.with(|trail| trail.added.set(0));
    }

    /// If not, [`keep_warm`] does nothing.
    #[inline]
    pub fn is_kept() -> bool {
        TRAIL.with(|trail| trail.is_kept.get())
    }

    #[inline]
    pub fn note_allocation(address: usize, bytes: usize) {
        if Footprint::is_kept() {
            TRAIL.with(|trail| trail.add(Block::new(address, bytes)));
        }
    }

    #[inline]
    pub fn note_release(address: usize) {
        if Footprint::is_kept() {
            TRAIL.with(|trail| trail.remove(address));
        }
    }
}

/// Adds `value`, but not what it points to, to the footprint of the running task.
#[inline]
pub fn keep_warm<T: ?Sized>(value: &T) {
    let address = std::ptr::from_ref(value).addr();
    keep(address.wrapping_sub(COUNTS_BYTES), size_of_val(value) + COUNTS_BYTES);
}

/// [`keep_warm`] for the start of a buffer that is used again and again.
#[inline]
pub fn keep_room_warm<T>(start: *const T, capacity: usize) {
    keep(start.addr(), MOST_ROOM_BYTES.min(capacity * size_of::<T>()));
}

#[inline]
fn keep(address: usize, bytes: usize) {
    if Footprint::is_kept() && bytes > 0 && !TRAIL.with(|trail| trail.has(address)) {
        Footprint::note_allocation(address, bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(footprint: &mut Footprint, step: impl FnOnce()) -> Vec<usize> {
        footprint.begin_step();
        step();
        footprint.end_step();
        footprint.blocks[..footprint.count].iter().map(|block| block.address()).collect()
    }

    #[test]
    fn footprints_are_kept_only_among_many_tasks() {
        let are_kept_among = |count: u32| {
            let mut all = Vec::from_iter((0..count).map(|_| Footprint::default()));
            (0..1000)
                .fold(false, |_, step| all[(step % count) as usize].retrace(Footprint::is_kept))
        };
        let kept = [4, 2 * LEAST_CROWD, 4].map(are_kept_among);
        assert_eq!(kept, [false, true, false]);
    }

    #[test]
    fn a_footprint_has_what_its_own_steps_have_left_allocated() {
        let (one, other) = &mut <(Footprint, Footprint)>::default();
        let allocate = |addresses: &[usize]| {
            addresses.iter().for_each(|&address| Footprint::note_allocation(address, 100))
        };
        assert_eq!(after(one, || allocate(&[128, 256, 384])), [128, 256, 384]);
        assert_eq!(after(other, || allocate(&[512])), [512]);
        allocate(&[640]);
        assert_eq!(after(one, || Footprint::note_release(256)), [128, 384]);
        assert_eq!(after(one, Footprint::start_afresh), [0; 0]);
        let many = Vec::from_iter((1..=1000).map(|it| it * 128));
        assert_eq!(after(other, || allocate(&many)).len(), MOST_BLOCKS);
    }
}
