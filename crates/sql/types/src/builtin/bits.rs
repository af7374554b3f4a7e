//! Functions and operators on bit strings.

use super::bytes::slice;
use super::string::{overlay_range, substring_range};
use super::{Builtin, aggregate, scalar, value};
use crate::aggregate::{Fold, State};
use crate::boxed::bits::Bits;
use crate::error::check_work;
use crate::{Accumulator, Result, Value, bail};

const BOTH: &str = "bit, bit -> bit";

pub(super) const TABLE: &[Builtin] = &[
    scalar("||", "varbit, varbit -> varbit", |args, _| {
        Bits::value([bits(&args[0])?, bits(&args[1])?].concat())
    }),
    scalar("&", BOTH, |args, _| combine(Fold::BitAnd, &args[0], &args[1])),
    scalar("|", BOTH, |args, _| combine(Fold::BitOr, &args[0], &args[1])),
    scalar("#", BOTH, |args, _| combine(Fold::BitXor, &args[0], &args[1])),
    scalar("~", "bit -> bit", |args, _| Bits::value(bits(&args[0])?.iter().map(|bit| !bit))),
    scalar("<<", "bit, int4 -> bit", |args, _| shift(&args[0], args[1].as_int()?)),
    scalar(">>", "bit, int4 -> bit", |args, _| shift(&args[0], -args[1].as_int()?)),
    scalar("length bit_length", "bit -> int4", |args, _| value(bits(&args[0])?.len() as i64)),
    scalar(
        "octet_length",
        "bit -> int4",
        |args, _| value(bits(&args[0])?.len().div_ceil(8) as i64),
    ),
    scalar("bit_count", "bit -> int8", |args, _| {
        value(bits(&args[0])?.iter().filter(|bit| **bit).count() as i64)
    }),
    scalar("substring", "bit, int4, int4? -> bit", |args, _| {
        Bits::value(slice(bits(&args[0])?, substring_range(args)?).to_vec())
    }),
    scalar("overlay", "bit, bit, int4, int4? -> bit", |args, _| {
        let (all, placed) = (bits(&args[0])?, bits(&args[1])?);
        let replaced = overlay_range(args, placed.len() as i64)?;
        Bits::value(
            [slice(all, 0..replaced.start), placed, slice(all, replaced.end..i64::MAX)].concat(),
        )
    }),
    scalar("position", "bit, bit -> int4", |args, _| {
        let (all, wanted) = (bits(&args[0])?, bits(&args[1])?);
        check_work(all.len(), wanted.len().div_ceil(16))?;
        value(
            (0..all.len()).find(|at| all[*at..].starts_with(wanted)).map_or(0, |at| at as i64 + 1),
        )
    }),
    scalar("get_bit", "bit, int4 -> int4", |args, _| {
        let all = bits(&args[0])?;
        value(i32::from(all[index(&args[1], all.len())?]))
    }),
    scalar("set_bit", "bit, int4, int4 -> bit", |args, _| {
        let mut all = bits(&args[0])?.to_vec();
        let at = index(&args[1], all.len())?;
        all[at] = new_bit(&args[2])?;
        Bits::value(all)
    }),
    // In a `bytea`, bits count from the right of each byte.
    scalar("get_bit", "bytea, int8 -> int4", |args, _| {
        let bytes = args[0].as_bytes()?;
        let at = index(&args[1], 8 * bytes.len())?;
        value(i32::from(bytes[at / 8] >> (at % 8) & 1))
    }),
    scalar("set_bit", "bytea, int8, int4 -> bytea", |args, _| {
        let mut bytes = args[0].as_bytes()?.to_vec();
        let at = index(&args[1], 8 * bytes.len())?;
        bytes[at / 8] = bytes[at / 8] & !(1 << (at % 8)) | u8::from(new_bit(&args[2])?) << (at % 8);
        value(bytes)
    }),
    aggregate("bit_and", "bit -> bit", || Accumulator::new(State::Fold(Fold::BitAnd, Value::Null))),
    aggregate("bit_or", "bit -> bit", || Accumulator::new(State::Fold(Fold::BitOr, Value::Null))),
    aggregate("bit_xor", "bit -> bit", || Accumulator::new(State::Fold(Fold::BitXor, Value::Null))),
];

fn bits(value: &Value) -> Result<&[bool]> {
    Ok(&value.as_bits()?.0)
}

pub(crate) fn combine(how: Fold, left: &Value, right: &Value) -> Result<Value> {
    let (left, right) = (left.as_bits()?, right.as_bits()?);
    match how {
        Fold::BitAnd => left.combined(right, "AND", |left, right| left & right),
        Fold::BitOr => left.combined(right, "OR", |left, right| left | right),
        _ => left.combined(right, "XOR", |left, right| left ^ right),
    }
}

fn shift(all: &Value, leftward: i64) -> Result<Value> {
    let all = bits(all)?;
    let source =
        |at: i64| usize::try_from(at + leftward).is_ok_and(|from| all.get(from) == Some(&true));
    Bits::value((0..all.len() as i64).map(source))
}

fn index(given: &Value, length: usize) -> Result<usize> {
    let (index, last) = (given.as_int()?, length as i64 - 1);
    if !(0..=last).contains(&index) {
        bail!(ARRAY_SUBSCRIPT_ERROR, "bit index {index} out of valid range (0..{last})");
    }
    Ok(index as usize)
}

fn new_bit(given: &Value) -> Result<bool> {
    match given.as_int()? {
        bit @ (0 | 1) => Ok(bit == 1),
        _ => bail!(INVALID_PARAMETER_VALUE, "new bit must be 0 or 1"),
    }
}
