//! The extension `pg_trgm`: how alike two texts are, by the runs of three letters that they share.

use std::collections::BTreeSet;

use super::{Builtin, scalar, value};
use crate::{Result, SqlError, Value, letters};

type Trigram = [char; 3];

const MEASURE: &str = "text, text -> float4";

pub(super) const TABLE: &[Builtin] = &[
    scalar("pg_trgm.similarity", MEASURE, |args, _| value(similarity(args)?)),
    scalar("pg_trgm.similarity_dist", MEASURE, |args, _| value(1.0 - similarity(args)?)),
    scalar("pg_trgm.show_trgm", "text -> text[]", |args, _| {
        // PostgreSQL shows any other as a checksum.
        if !args[0].as_str()?.is_ascii() {
            return Err(SqlError::unsupported("show_trgm of text that is not ASCII"));
        }
        Ok(Value::array(
            trigrams(&args[0])?.iter().map(|it| String::from_iter(it).into()).collect(),
        ))
    }),
];

/// Each word counts as if it had two spaces before it and one after.
fn trigrams(text: &Value) -> Result<BTreeSet<Trigram>> {
    let (text, mut all) = (letters::to_lower(text.as_str()?), BTreeSet::new());
    for word in text.split(|it: char| !it.is_alphanumeric()).filter(|it| !it.is_empty()) {
        let padded: Vec<char> = format!("  {word} ").chars().collect();
        all.extend(padded.array_windows());
    }
    Ok(all)
}

fn similarity(texts: &[Value]) -> Result<f32> {
    let (left, right) = (trigrams(&texts[0])?, trigrams(&texts[1])?);
    let shared = left.intersection(&right).count();
    Ok(if shared == 0 { 0.0 } else { shared as f32 / (left.len() + right.len() - shared) as f32 })
}
