//! The target for libFuzzer, which keeps the scripts that reach new code. See `scripts/fuzz-sql`.

#![no_main]

use std::sync::LazyLock;

use libfuzzer_sys::{fuzz_mutator, fuzz_target};
use tidepool_base::switches::Planted;
use tidepool_sqlfuzz::{Mutator, play, seeds};

static SEEDS: LazyLock<Vec<String>> = LazyLock::new(seeds);
static MUTATOR: LazyLock<Mutator> = LazyLock::new(|| Mutator::new(&SEEDS));
static BUG: LazyLock<Option<String>> = LazyLock::new(|| std::env::var("PLANT").ok());

fuzz_target!(|bytes: &[u8]| {
    // After a stack overflow, libFuzzer has no room to save the script.
    if let Some(path) = std::env::var_os("LAST_SCRIPT") {
        std::fs::write(path, bytes).expect("the script can be saved");
    }
    let _bug = BUG.as_deref().map(Planted::new);
    play(&String::from_utf8_lossy(bytes));
});

fuzz_mutator!(|bytes: &mut [u8], size: usize, max_size: usize, seed: u32| {
    let script = String::from_utf8_lossy(&bytes[..size]);
    // Half of the scripts are new, and now and then it goes back to a seed. So the corpus may start empty.
    let mutated = match seed % 32 {
        0 => MUTATOR.mutate(&SEEDS[seed as usize / 32 % SEEDS.len()], seed.into()),
        1..16 if size >= 2 => MUTATOR.mutate(&script, seed.into()),
        _ => MUTATOR.invent(seed.into()),
    };
    let size = mutated.floor_char_boundary(max_size);
    bytes[..size].copy_from_slice(&mutated.as_bytes()[..size]);
    size
});
