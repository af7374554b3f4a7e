//! Ordering text by the rules of a language. The binder writes these calls in.

use std::fmt::Write;

use icu_collator::Collator;
use icu_locale_core::Locale;

use super::{Builtin, scalar};
use crate::{Context, Result, SqlError, Value};

pub(super) const TABLE: &[Builtin] = &[
    scalar("tidepool_sort_key", "text, text -> text", sort_key),
    scalar("tidepool_text_of_key", "text -> text", |args, _| {
        Ok(Value::text(args[0].as_str()?.split_once(' ').unwrap_or_default().1))
    }),
];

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
    let locale = Locale::try_from_str(args[1].as_str()?)
        .map_err(|_| crate::sql_error!(INVALID_PARAMETER_VALUE, "invalid locale"))?;
    let collator =
        Collator::try_new(locale.into(), Default::default()).map_err(SqlError::internal)?;
    let mut bytes = Vec::new();
    let Ok(()) = collator.write_sort_key_to(text, &mut bytes);
    let mut key = String::with_capacity(2 * bytes.len() + 1 + text.len());
    bytes.iter().for_each(|byte| _ = write!(key, "{byte:02x}"));
    Ok(Value::text(&(key + " " + text)))
}
