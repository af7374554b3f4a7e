//! Ordering text, and changing its case, by the rules of a language. The binder writes these calls in.

use std::fmt::Write;

use icu_casemap::{CaseMapper, TitlecaseMapper};
use icu_collator::Collator;
use icu_collator::options::{AlternateHandling, CaseLevel, CollatorOptions, Strength};
use icu_locale_core::{LanguageIdentifier, Locale};
use unicode_segmentation::UnicodeSegmentation;

use super::{Builtin, scalar};
use crate::{Context, Json, Result, SqlError, Text, Value};

pub(super) const TABLE: &[Builtin] = &[
    scalar("tidepool_sort_key", "text, text -> text", sort_key),
    scalar("citext.sort_key", "text, text -> text", |args, context| {
        sort_key(&[crate::letters::to_lower(args[0].as_str()?).into(), args[1].clone()], context)
    }),
    scalar("jsonb.sort_key", "jsonb, text -> jsonb", |args, context| {
        let key_of =
            |text: &str| Ok(sort_key(&[text.into(), args[1].clone()], context)?.as_str()?.into());
        Ok(Value::Jsonb(with_keys(args[0].as_jsonb()?, &key_of)?.into()))
    }),
    scalar("tidepool_text_of_key", "text -> text", |args, _| {
        Ok(Value::text(args[0].as_str()?.split_once(' ').unwrap_or_default().1))
    }),
    scalar("tidepool_patterns_in_ascii", "text[] -> text[]", |args, _| {
        let mark = |pattern: &Value| match pattern {
            Value::Null => Ok(Value::Null),
            _ => Ok([crate::IN_ASCII, pattern.as_str()?].concat().into()),
        };
        Ok(Value::array(args[0].as_array()?.elements.iter().map(mark).collect::<Result<_>>()?))
    }),
    scalar("tidepool_lower", "text, text -> text", |args, _| {
        change_case(args, str::to_ascii_lowercase, lower)
    }),
    scalar("tidepool_upper", "text, text -> text", |args, _| {
        change_case(args, str::to_ascii_uppercase, |text, language| {
            CaseMapper::new().uppercase_to_string(text, language).into_owned()
        })
    }),
    scalar("tidepool_initcap", "text, text -> text", |args, _| {
        change_case(args, capitalize_ascii, |text, language| {
            let mapper = TitlecaseMapper::new();
            let words = text.split_word_bounds();
            words
                .map(|word| mapper.titlecase_segment_to_string(word, language, Default::default()))
                .collect()
        })
    }),
    scalar("tidepool_padded", "bpchar -> text", |args, _| Ok(args[0].as_str()?.into())),
];

/// A document with a sort key in place of each string. Its members stay in their order.
fn with_keys(document: &Json, key_of: &dyn Fn(&str) -> Result<Text>) -> Result<Json> {
    Ok(match document {
        Json::String(text) => Json::String(key_of(text)?),
        Json::Array(elements) => {
            Json::Array(elements.iter().map(|it| with_keys(it, key_of)).collect::<Result<_>>()?)
        }
        Json::Object(members) => {
            let member =
                |(name, value): &(Text, Json)| Ok((key_of(name)?, with_keys(value, key_of)?));
            Json::Object(members.iter().map(member).collect::<Result<_>>()?)
        }
        other => other.clone(),
    })
}

fn lower(text: &str, language: &LanguageIdentifier) -> String {
    CaseMapper::new().lowercase_to_string(text, language).into_owned()
}

/// The second argument names a locale, or is "C".
fn change_case(
    args: &[Value],
    in_ascii: fn(&str) -> String,
    in_language: fn(&str, &LanguageIdentifier) -> String,
) -> Result<Value> {
    Ok(Value::text(match (args[0].as_str()?, args[1].as_str()?) {
        (text, "C") => in_ascii(text),
        (text, name) => in_language(text, &locale(name)?.id),
    }))
}

fn capitalize_ascii(text: &str) -> String {
    let mut is_in_word = false;
    let change =
        |letter: char| match std::mem::replace(&mut is_in_word, letter.is_ascii_alphanumeric()) {
            true => letter.to_ascii_lowercase(),
            false => letter.to_ascii_uppercase(),
        };
    text.chars().map(change).collect()
}

/// Fails unless text can be ordered as a locale of this name asks.
pub fn check_locale(name: &str) -> Result<()> {
    let unknown = |_| SqlError::unsupported(format_args!("the locale \"{name}\""));
    options_of(&locale(name).map_err(unknown)?).map(drop)
}

/// The library reads `co`, `kf` and `kn` from a locale by itself, and leaves the rest to its caller.
fn options_of(locale: &Locale) -> Result<CollatorOptions> {
    let mut options = CollatorOptions::default();
    for (key, value) in locale.extensions.unicode.keywords.iter() {
        match (key.as_str(), value.to_string().as_str()) {
            ("co" | "kf" | "kn", _) => {}
            ("ks", "level1") => options.strength = Some(Strength::Primary),
            ("ks", "level2") => options.strength = Some(Strength::Secondary),
            ("ks", "level3") => options.strength = Some(Strength::Tertiary),
            ("ks", "level4") => options.strength = Some(Strength::Quaternary),
            ("ka", "shifted") => options.alternate_handling = Some(AlternateHandling::Shifted),
            ("kc", "" | "true") => options.case_level = Some(CaseLevel::On),
            (key, value) => {
                return Err(SqlError::unsupported(format_args!("{key}-{value} in a locale")));
            }
        }
    }
    Ok(options)
}

fn locale(name: &str) -> Result<Locale> {
    Locale::try_from_str(name)
        .map_err(|_| crate::sql_error!(INVALID_PARAMETER_VALUE, "invalid locale"))
}

/// Text whose bytes sort as the first argument does in the locale that the second names.
///
/// It is ICU's key in hexadecimal, a space, and the text itself. So texts that the language can't
/// tell apart go by their bytes, as in PostgreSQL, and the least key gives the least text back.
fn sort_key(args: &[Value], _: &Context) -> Result<Value> {
    let text = args[0].as_str()?;
    // Short of what the key's own length would allow, which is not known until it is made.
    if text.len() > 1 << 20 {
        return Err(SqlError::unsupported("ordering a text of over 1 MiB by an ICU collation"));
    }
    let locale = locale(args[1].as_str()?)?;
    let collator =
        Collator::try_new((&locale).into(), options_of(&locale)?).map_err(SqlError::internal)?;
    let mut bytes = Vec::new();
    let Ok(()) = collator.write_sort_key_to(text, &mut bytes);
    let mut key = String::with_capacity(2 * bytes.len() + 1 + text.len());
    bytes.iter().for_each(|byte| _ = write!(key, "{byte:02x}"));
    Ok(Value::text(&(key + " " + text)))
}
