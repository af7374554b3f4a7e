//! Functions that read or change how something is spelled: Unicode's forms and escapes, qualified
//! names, and sizes.

use std::borrow::Cow;
use std::sync::LazyLock;

use icu_normalizer::{
    ComposingNormalizerBorrowed as Composing, DecomposingNormalizerBorrowed as Decomposing,
};
use rustc_hash::FxHashMap;

use super::{Builtin, scalar, value};
use crate::{Context, Numeric, Result, Type, Value, bail, sql_error};

/// PostgreSQL's `unaccent.rules`. Each word of the file is some letters, `=`, and what they become.
static ACCENTS: LazyLock<FxHashMap<&str, &str>> = LazyLock::new(|| {
    let rules = include_str!("accents.txt")
        .split_ascii_whitespace()
        .filter_map(|rule| rule.split_once('='));
    rules
        .flat_map(|(letters, plain)| {
            letters.split_inclusive(|_| true).map(move |letter| (letter, plain))
        })
        .collect()
});

pub(super) const TABLE: &[Builtin] = &[
    scalar("normalize", "text, text? -> text", |args, _| {
        Value::from(&*normalized(args)?).within_limits()
    }),
    scalar("is_normalized", "text, text? -> bool", |args, _| {
        value(normalized(args)? == args[0].as_str()?)
    }),
    scalar("unistr", "text -> text", |args, _| value(unescaped(args[0].as_str()?)?)),
    scalar("parse_ident", "text, bool? -> text[]", |args, _| {
        identifiers(args[0].as_str()?, args.get(1).is_none_or(Value::is_true))
    }),
    scalar("pg_size_bytes", "text -> int8", size_bytes),
    scalar("unaccent.unaccent", "text -> text", |args, _| {
        let plain = args[0]
            .as_str()?
            .split_inclusive(|_| true)
            .map(|letter| ACCENTS.get(letter).copied().unwrap_or(letter));
        Value::from(String::from_iter(plain)).within_limits()
    })
    .stable(),
    scalar("xml_is_well_formed xml_is_well_formed_content", "text -> bool", |args, _| {
        is_xml(&args[0], false)
    })
    .stable(),
    scalar("xml_is_well_formed_document", "text -> bool", |args, _| is_xml(&args[0], true)),
];

fn normalized(args: &[Value]) -> Result<Cow<'_, str>> {
    let (text, form) = (args[0].as_str()?, args.get(1).map_or(Ok("NFC"), Value::as_str)?);
    Ok(match form.to_ascii_uppercase().as_str() {
        "NFC" => Composing::new_nfc().normalize(text),
        "NFKC" => Composing::new_nfkc().normalize(text),
        "NFD" => Decomposing::new_nfd().normalize(text),
        "NFKD" => Decomposing::new_nfkd().normalize(text),
        _ => bail!(INVALID_PARAMETER_VALUE, "invalid normalization form: {form}"),
    })
}

fn unescaped(mut rest: &str) -> Result<String> {
    let mut units = Vec::new();
    while let Some((plain, escape)) = rest.split_once('\\') {
        units.extend(plain.encode_utf16());
        let (start, end) = match escape.bytes().next() {
            Some(b'\\') => (1, 1),
            Some(b'u') => (1, 5),
            Some(b'+') => (1, 7),
            Some(b'U') => (1, 9),
            _ => (0, 4),
        };
        let Some(digits) =
            escape.get(start..end).filter(|it| it.bytes().all(|it| it.is_ascii_hexdigit()))
        else {
            bail!(SYNTAX_ERROR, "invalid Unicode escape");
        };
        match u32::from_str_radix(digits, 16).unwrap_or('\\'.into()) {
            code @ 1..=0xffff => units.push(code as u16),
            code @ 1.. if let Some(letter) = char::from_u32(code) => {
                units.extend(&*letter.encode_utf16(&mut [0; 2]))
            }
            code => bail!(INVALID_PARAMETER_VALUE, "invalid Unicode code point: {code:04X}"),
        }
        rest = &escape[end..];
    }
    units.extend(rest.encode_utf16());
    String::from_utf16(&units)
        .map_err(|_| sql_error!(SYNTAX_ERROR, "invalid Unicode surrogate pair"))
}

/// Unless it `is_strict`, anything may follow the name.
fn identifiers(text: &str, is_strict: bool) -> Result<Value> {
    let invalid =
        || sql_error!(INVALID_PARAMETER_VALUE, "string is not a valid identifier: \"{text}\"");
    let is_letter = |it: char| it.is_ascii_alphabetic() || it == '_' || !it.is_ascii();
    let (mut rest, mut names) = (text, Vec::new());
    loop {
        rest = rest.trim_ascii_start();
        let mut name = String::new();
        if rest.starts_with(is_letter) {
            let end = rest
                .find(|it: char| !is_letter(it) && !it.is_ascii_digit() && it != '$')
                .unwrap_or(rest.len());
            (name, rest) = (rest[..end].to_ascii_lowercase(), &rest[end..]);
        } else {
            while let Some(quoted) = rest.strip_prefix('"') {
                let (part, after) = quoted.split_once('"').ok_or_else(invalid)?;
                name.extend([part, if after.starts_with('"') { "\"" } else { "" }]);
                rest = after;
            }
        }
        names.push(Some(name).filter(|it| !it.is_empty()).ok_or_else(invalid)?.into());
        rest = rest.trim_ascii_start();
        match rest.strip_prefix('.') {
            Some(after) => rest = after,
            None if is_strict && !rest.is_empty() => return Err(invalid()),
            None => return Ok(Value::array(names)),
        }
    }
}

fn size_bytes(args: &[Value], context: &Context) -> Result<Value> {
    let text = args[0].as_str()?.trim_ascii();
    let (number, unit) =
        text.split_at(text.trim_end_matches(|it: char| it.is_ascii_alphabetic()).len());
    let power = ["bytes", "kb", "mb", "gb", "tb", "pb"]
        .iter()
        .position(|it| unit.is_empty() || it.eq_ignore_ascii_case(unit));
    let number = match Value::parse_unfitted(number, &Type::NUMERIC, context) {
        Err(error) if error.state == crate::SqlState::NUMERIC_VALUE_OUT_OF_RANGE => {
            return Err(error);
        }
        number => number.ok(),
    };
    let Some((number, power)) = number.zip(power) else {
        bail!(INVALID_PARAMETER_VALUE, "invalid size: \"{text}\"")
    };
    let bytes = number.as_numeric()?.multiply(&Numeric::from(1_i64 << (10 * power)))?;
    crate::cast::convert(
        bytes.into(),
        &Type::NUMERIC,
        &Type::Int8,
        crate::CastContext::Explicit,
        context,
    )
}

fn is_xml(text: &Value, is_document: bool) -> Result<Value> {
    match crate::format::xml::check(text.as_str()?, is_document) {
        Err(error) if error.state != crate::SqlState::INVALID_XML_CONTENT => Err(error),
        outcome => value(outcome.is_ok()),
    }
}
