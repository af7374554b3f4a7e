//! Functions on `bytea`: slicing, encodings and digests.

use std::ops::Range;

use base64::Engine;
use base64::engine::{GeneralPurpose, GeneralPurposeConfig};
use md5::Md5;
use sha2::{Digest, Sha224, Sha256, Sha384, Sha512};

use super::string::{overlay_range, substring_range};
use super::{Builtin, missing, scalar, value};
use crate::error::check_work;
use crate::format::bytes::{from_escaped, from_hex, to_escaped, to_hex};
use crate::{Context, Encoding, Result, Value, bail, sql_error};

const BYTEA: &str = "bytea -> bytea";
const BYTEAS: &str = "bytea, bytea -> bytea";
const BASE64: GeneralPurpose = GeneralPurpose::new(
    &base64::alphabet::STANDARD,
    GeneralPurposeConfig::new().with_decode_allow_trailing_bits(true),
);
/// A line of base64 has 76 characters.
const BYTES_PER_LINE: usize = 57;

pub(super) const TABLE: &[Builtin] = &[
    scalar("||", BYTEAS, |args, _| joined(&[args[0].as_bytes()?, args[1].as_bytes()?])),
    scalar("length", "bytea -> int4", |args, _| value(args[0].as_bytes()?.len() as i64)),
    missing("length", "bytea, name -> int4"),
    scalar("substring substr", "bytea, int4, int4? -> bytea", |args, _| {
        joined(&[slice(args[0].as_bytes()?, substring_range(args)?)])
    }),
    scalar("overlay", "bytea, bytea, int4, int4? -> bytea", |args, _| {
        let (bytes, placed) = (args[0].as_bytes()?, args[1].as_bytes()?);
        let replaced = overlay_range(args, placed.len() as i64)?;
        joined(&[slice(bytes, 0..replaced.start), placed, slice(bytes, replaced.end..i64::MAX)])
    }),
    scalar("position", "bytea, bytea -> int4", |args, _| {
        let (bytes, wanted) = (args[0].as_bytes()?, args[1].as_bytes()?);
        check_work(bytes.len(), wanted.len().div_ceil(16))?;
        value(
            (0..=bytes.len())
                .find(|start| bytes[*start..].starts_with(wanted))
                .map_or(0, |start| start as i64 + 1),
        )
    }),
    scalar("btrim", BYTEAS, |args, _| trim(args, true, true)),
    scalar("ltrim", BYTEAS, |args, _| trim(args, true, false)),
    scalar("rtrim", BYTEAS, |args, _| trim(args, false, true)),
    scalar("bit_count", "bytea -> int8", |args, _| {
        value(args[0].as_bytes()?.iter().map(|byte| byte.count_ones()).sum::<u32>())
    }),
    scalar("get_byte", "bytea, int4 -> int4", |args, _| {
        value(i64::from(args[0].as_bytes()?[index(args)?]))
    }),
    scalar("set_byte", "bytea, int4, int4 -> bytea", |args, _| {
        let mut bytes = args[0].as_bytes()?.to_vec();
        bytes[index(args)?] = args[2].as_int()? as u8;
        value(bytes)
    }),
    scalar("encode", "bytea, text -> text", encode),
    scalar("decode", "text, text -> bytea", decode),
    scalar("convert_to", "text, name -> bytea", |args, _| {
        joined(&[&Encoding::UTF8.convert(args[0].as_bytes()?, named(&args[1], "destination")?)?])
    })
    .stable(),
    scalar("convert_from", "bytea, name -> text", |args, _| {
        let text = named(&args[1], "source")?.decode(args[0].as_bytes()?)?;
        Value::check_size(text.len()).and_then(|()| value(&*text))
    })
    .stable(),
    scalar("convert", "bytea, name, name -> bytea", |args, _| {
        let (source, target) = (named(&args[1], "source")?, named(&args[2], "destination")?);
        joined(&[&source.convert(args[0].as_bytes()?, target)?])
    })
    .stable(),
    scalar("md5", "text -> text; bytea -> text", |args, _| {
        value(to_hex(&Md5::digest(args[0].as_bytes()?)))
    }),
    scalar("sha224", BYTEA, digest::<Sha224>),
    scalar("sha256", BYTEA, digest::<Sha256>),
    scalar("sha384", BYTEA, digest::<Sha384>),
    scalar("sha512", BYTEA, digest::<Sha512>),
];

fn joined(parts: &[&[u8]]) -> Result<Value> {
    Value::check_size(parts.iter().map(|part| part.len()).sum())?;
    value(parts.concat())
}

pub(super) fn slice<T>(bytes: &[T], range: Range<i64>) -> &[T] {
    let end = range.end.clamp(0, bytes.len() as i64);
    &bytes[range.start.clamp(0, end) as usize..end as usize]
}

fn trim(args: &[Value], at_start: bool, at_end: bool) -> Result<Value> {
    let (bytes, set) = (args[0].as_bytes()?, args[1].as_bytes()?);
    check_work(bytes.len(), set.len().div_ceil(16))?;
    let bytes = &bytes[bytes.iter().take_while(|byte| at_start && set.contains(byte)).count()..];
    let trailing = bytes.iter().rev().take_while(|byte| at_end && set.contains(byte)).count();
    joined(&[&bytes[..bytes.len() - trailing]])
}

fn index(args: &[Value]) -> Result<usize> {
    let (last, index) = (args[0].as_bytes()?.len() as i64 - 1, args[1].as_int()?);
    if !(0..=last).contains(&index) {
        bail!(ARRAY_SUBSCRIPT_ERROR, "index {index} out of valid range, 0..{last}");
    }
    Ok(index as usize)
}

fn digest<D: Digest>(args: &[Value], _: &Context) -> Result<Value> {
    value(D::digest(args[0].as_bytes()?).to_vec())
}

fn encode(args: &[Value], _: &Context) -> Result<Value> {
    let bytes = args[0].as_bytes()?;
    let line =
        |chunk: &[u8]| BASE64.encode(chunk) + if chunk.len() == BYTES_PER_LINE { "\n" } else { "" };
    let text = match args[1].as_str()?.to_ascii_lowercase().as_str() {
        "hex" => to_hex(bytes),
        "escape" => to_escaped(bytes),
        "base64" => bytes.chunks(BYTES_PER_LINE).map(line).collect(),
        other => bail!(INVALID_PARAMETER_VALUE, "unrecognized encoding: \"{other}\""),
    };
    Value::check_size(text.len()).and(value(text))
}

fn decode(args: &[Value], _: &Context) -> Result<Value> {
    let text = args[0].as_str()?;
    value(match args[1].as_str()?.to_ascii_lowercase().as_str() {
        "hex" => from_hex(text)?,
        "escape" => from_escaped(text)?,
        "base64" => BASE64
            .decode(text.replace([' ', '\t', '\n', '\r'], ""))
            .map_err(|_| sql_error!(INVALID_PARAMETER_VALUE, "invalid base64 sequence"))?,
        other => bail!(INVALID_PARAMETER_VALUE, "unrecognized encoding: \"{other}\""),
    })
}

fn named(name: &Value, role: &str) -> Result<Encoding> {
    let name = name.as_str()?;
    Encoding::named(name)?.ok_or_else(|| {
        sql_error!(INVALID_PARAMETER_VALUE, "invalid {role} encoding name \"{name}\"")
    })
}
