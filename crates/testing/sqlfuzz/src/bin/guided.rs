//! The target for libFuzzer, which keeps the scripts that reach new code. See `scripts/fuzz-sql`.

#![no_main]

use std::sync::LazyLock;

use libfuzzer_sys::{fuzz_mutator, fuzz_target};
use tidepool_sqlfuzz::{Mutator, play, seeds};

static SEEDS: LazyLock<Vec<String>> = LazyLock::new(seeds);
static MUTATOR: LazyLock<Mutator> = LazyLock::new(|| Mutator::new(&SEEDS));

fuzz_target!(|bytes: &[u8]| play(&String::from_utf8_lossy(bytes)));

fuzz_mutator!(|bytes: &mut [u8], size: usize, max_size: usize, seed: u32| {
    let script = String::from_utf8_lossy(&bytes[..size]);
    // Now and then it goes back to a seed, so the corpus may start empty.
    let is_fresh = size < 2 || seed.is_multiple_of(16);
    let script = if is_fresh { &SEEDS[seed as usize / 16 % SEEDS.len()] } else { &*script };
    let mutated = MUTATOR.mutate(script, seed.into());
    let size = mutated.floor_char_boundary(max_size);
    bytes[..size].copy_from_slice(&mutated.as_bytes()[..size]);
    size
});
