//! `hashtext`, from which applications make the keys of advisory locks. They may have stored its
//! results, so these must be PostgreSQL's: Bob Jenkins's "lookup3", started and ended in its way.

use super::{Builtin, scalar, value};
use crate::{Type, Value};

pub(super) const TABLE: &[Builtin] = &[
    // The text, how many bits of it, and the width of the integer.
    scalar("hashtext", "text -> int4", |args, _| value(hash(args[0].as_bytes()?, 0) as i32)),
    scalar("hashtextextended", "text, int8 -> int8", |args, _| {
        value(hash(args[0].as_bytes()?, args[1].as_int()? as u64) as i64)
    }),
];

/// The types that [`partition_hash`] takes.
pub fn is_hashable_for_partitions(of: &Type) -> bool {
    use Type::{Bool, Bpchar, Bytea, Date, Text, Time, Timestamp, TimestampTz, Uuid, Varchar};
    of.is_integer()
        || matches!(of, Bool | Text | Varchar(_) | Bpchar(_) | Bytea | Uuid)
        || matches!(of, Date | Time(_) | Timestamp(_) | TimestampTz(_))
}

/// What decides a row's hash partition. A dump loads each partition by its name, so this too must
/// be PostgreSQL's.
pub fn partition_hash(key: &[Value]) -> u64 {
    const SEED: u64 = 0x7a5b_2236_7996_dcfd;
    // A wide integer hashes as a narrow one of the same value does.
    let integer = |number: i64| {
        let high = if number < 0 { !number >> 32 } else { number >> 32 };
        hash(&(number as u32 ^ high as u32).to_le_bytes(), SEED)
    };
    let hashes = key.iter().filter_map(|value| match *value {
        Value::Bool(truth) => Some(integer(truth.into())),
        Value::Date(days) => Some(integer(days.into())),
        Value::Int(it) | Value::Time(it) | Value::Timestamp(it) | Value::TimestampTz(it) => {
            Some(integer(it))
        }
        Value::Uuid(bytes) => Some(hash(&bytes, SEED)),
        Value::Text(ref text) => Some(hash(text.as_bytes(), SEED)),
        Value::Bpchar(ref text) => Some(hash(text.trim_end_matches(' ').as_bytes(), SEED)),
        Value::Bytea(ref bytes) => Some(hash(bytes, SEED)),
        _ => None,
    });
    hashes.fold(0, |all: u64, next| {
        let spread = (all << 54).wrapping_add(all >> 7);
        all ^ next.wrapping_add(0x49a0_f4dd_15e5_a8e3).wrapping_add(spread)
    })
}

fn hash(bytes: &[u8], seed: u64) -> u64 {
    let mut state = [0x9e37_79b9_u32.wrapping_add(bytes.len() as u32).wrapping_add(3_923_095); 3];
    if seed != 0 {
        add(&mut state, [(seed >> 32) as u32, seed as u32, 0]);
        mix(&mut state);
    }
    let (blocks, tail) = bytes.as_chunks::<12>();
    for block in blocks {
        add(&mut state, words(block));
        mix(&mut state);
    }
    let [first, second, third] = words(tail);
    add(&mut state, [first, second, third << 8]);
    for (step, rotation) in [14, 11, 25, 16, 4, 14, 24].into_iter().enumerate() {
        let (changed, source) = ((step + 2) % 3, state[(step + 1) % 3]);
        state[changed] = (state[changed] ^ source).wrapping_sub(source.rotate_left(rotation));
    }
    u64::from(state[1]) << 32 | u64::from(state[2])
}

/// Up to twelve bytes, padded with zeros.
fn words(bytes: &[u8]) -> [u32; 3] {
    let byte = |at: usize| bytes.get(at).copied().unwrap_or(0);
    std::array::from_fn(|word| u32::from_le_bytes(std::array::from_fn(|at| byte(4 * word + at))))
}

fn add(state: &mut [u32; 3], words: [u32; 3]) {
    *state = std::array::from_fn(|at| state[at].wrapping_add(words[at]));
}

fn mix(state: &mut [u32; 3]) {
    for (step, rotation) in [4, 6, 8, 16, 19, 4].into_iter().enumerate() {
        let [this, next, last] = [step, step + 1, step + 2].map(|at| at % 3);
        state[this] = state[this].wrapping_sub(state[last]) ^ state[last].rotate_left(rotation);
        state[last] = state[last].wrapping_add(state[next]);
    }
}
