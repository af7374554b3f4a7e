//! A fuzzer for postcard's encodings that needs no examples, and so never falls behind a format.
//!
//! Zeros decode as the simplest value of nearly any type. A changed byte picks another variant or
//! lengthens a list, and the zeros after it fill that in. Whatever decodes is kept and changed
//! further, so the inputs grow toward every corner of the type. `README.md` lists all decoders.

mod recorded;

pub use recorded::{recorded, recorded_and_padded, recorded_message};
use serde::Serialize;
use serde::de::DeserializeOwned;

const ROUNDS: usize = 60_000;
const MAX_INPUT_BYTES: usize = 400;
const MAX_KEPT: usize = 2000;

/// Decodes many inputs as `T`, and hands each that is accepted to `consume`. Panics if either does,
/// or if what was accepted doesn't survive being encoded and decoded again.
///
/// `TIDEPOOL_FUZZ_SEEDS=N` makes it N times as long.
pub fn decoder<T: Serialize + DeserializeOwned>(consume: impl FnMut(T)) {
    decoder_from(&[], consume);
}

/// For a type that zeros are no value of, or whose names a fuzzer would never guess.
pub fn decoder_from<T: Serialize + DeserializeOwned>(examples: &[T], mut consume: impl FnMut(T)) {
    let encode = |value: &T| postcard::to_stdvec(value).expect("what was decoded can be encoded");
    let seeds = std::env::var("TIDEPOOL_FUZZ_SEEDS").map_or(1, |it| it.parse().expect("a number"));
    for seed in 0..seeds {
        let (mut random, mut accepted) = (fastrand::Rng::with_seed(seed), 0);
        let mut kept: Vec<_> = examples.iter().map(encode).chain([Vec::new()]).collect();
        for _ in 0..ROUNDS {
            let mut input = kept[random.usize(..kept.len())].clone();
            mutate(&mut input, &mut random);
            let Ok((value, rest)) = postcard::take_from_bytes::<T>(&input) else { continue };
            assert!(postcard::from_bytes::<T>(&encode(&value)).is_ok(), "{input:x?}");
            consume(value);
            accepted += 1;
            input.truncate((input.len() - rest.len()).min(MAX_INPUT_BYTES));
            match random.usize(..MAX_KEPT) {
                _ if kept.len() < MAX_KEPT => kept.push(input),
                replaced => kept[replaced] = input,
            }
        }
        assert!(accepted > ROUNDS / 100, "only {accepted} inputs got past the decoder");
    }
}

fn mutate(input: &mut Vec<u8>, random: &mut fastrand::Rng) {
    let length = input.len();
    input.resize(length + MAX_INPUT_BYTES, 0);
    for _ in 0..random.usize(1..4) {
        let at = random.usize(..=length);
        match random.u8(..8) {
            0 => input[at] = random.u8(..),
            1 => input[at] ^= 1 << random.u8(..8),
            // The greatest numbers of each width.
            2 => drop(input.splice(at..at, vec![0xff; random.usize(1..10)])),
            3 => drop(input.splice(at..at, vec![0; random.usize(1..20)])),
            4 => input[at..].fill(0),
            _ => input[at] = random.u8(..40) >> random.u8(..4),
        }
    }
    if random.u8(..8) == 0 {
        input.truncate(random.usize(..=length));
    }
}
