//! The four encodings of a value: text and binary for clients, fields and keys for trees.

pub(crate) mod binary;
pub(crate) mod bytes;
pub(crate) mod composite;
mod encoding;
mod field;
mod key;
mod quote;
mod text;
pub(crate) mod xml;

use std::fmt;

pub use self::binary::checked_utf8;
pub use self::encoding::Encoding;
pub use self::key::KeyOrder;
pub use self::quote::{quote_identifier, quote_literal};
pub use self::text::parse_bool;
use crate::{SqlError, Type, sql_error};

pub(crate) fn invalid_syntax(of: &Type, text: &str) -> SqlError {
    sql_error!(INVALID_TEXT_REPRESENTATION, "invalid input syntax for type {of}: \"{text}\"")
}

/// C's `isspace`.
pub(crate) fn is_space(character: char) -> bool {
    matches!(character, ' ' | '\t'..='\r')
}

pub(crate) fn trim_spaces(text: &str) -> &str {
    text.trim_matches(is_space)
}

/// What `write` writes.
pub(crate) fn written(write: impl FnOnce(&mut String) -> fmt::Result) -> String {
    let mut output = String::new();
    write(&mut output).expect("writing to a string cannot fail");
    output
}
