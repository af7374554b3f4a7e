//! Reading JSON. `json`'s operators return pieces of the original text, and `jsonb` needs exact
//! numbers, so both are built on one scanner that hands out slices.

use super::{Json, check_limits};
use crate::{Numeric, Result, SqlError, Text, sql_error};

/// Checks the syntax only, as the type `json` does.
pub(crate) fn validate(text: &str) -> Result<()> {
    let mut scanner = Scanner::new(text);
    scanner.skip_value()?;
    scanner.finish()
}

/// IS JSON, where `kind` is `value`, `object`, `array` or `scalar`.
pub(crate) fn is_json(text: &str, kind: &str, has_unique_keys: bool) -> Result<bool> {
    let found = match Scanner::new(text).peek() {
        Some(b'{') => "object",
        Some(b'[') => "array",
        _ => "scalar",
    };
    let is_sound = validate(text).and_then(|()| Ok(!has_unique_keys || !repeats_a_key(text)?));
    match is_sound {
        Err(error) if error.state.as_str().starts_with("22") => Ok(false),
        _ => Ok(is_sound? && (kind == found || kind == "value")),
    }
}

fn repeats_a_key(document: &str) -> Result<bool> {
    let mut parts = vec![document];
    while let Some(part) = parts.pop() {
        crate::check_interrupt()?;
        match Shallow::parse(part)? {
            Shallow::Scalar => {}
            Shallow::Array(elements) => parts.extend(elements),
            Shallow::Object(mut members) => {
                members.sort_unstable();
                if members.windows(2).any(|pair| pair[0].0 == pair[1].0) {
                    return Ok(true);
                }
                parts.extend(members.into_iter().map(|(_, value)| value));
            }
        }
    }
    Ok(false)
}

impl Json {
    pub fn parse(text: &str) -> Result<Json> {
        Scanner::new(text).read_document()
    }

    /// What a row holds must be readable, so it meets no limit on size, and no interrupt.
    pub(crate) fn parse_stored(text: &str) -> Result<Json> {
        Scanner { is_stored: true, ..Scanner::new(text) }.read_document()
    }
}

/// The top level of a valid document, whose parts are still text.
pub(crate) enum Shallow<'text> {
    Scalar,
    Array(Vec<&'text str>),
    /// In the order written, with any repeated keys.
    Object(Vec<(Text, &'text str)>),
}

impl<'text> Shallow<'text> {
    pub fn parse(text: &'text str) -> Result<Shallow<'text>> {
        // As in PostgreSQL, an escape that makes no text is an error even in a part that is skipped.
        if text.contains("\\u") {
            unescape(&format!("\"{text}\""))?;
        }
        let mut scanner = Scanner::new(text);
        Ok(match scanner.peek() {
            Some(b'[') => Shallow::Array(scanner.list(b']', Scanner::skip_value)?),
            Some(b'{') => Shallow::Object(
                scanner
                    .list(b'}', |scanner| Ok((unescape(scanner.key()?)?, scanner.skip_value()?)))?,
            ),
            _ => Shallow::Scalar,
        })
    }
}

struct Scanner<'text> {
    rest: &'text str,
    depth: usize,
    /// About the memory taken by what has been built so far.
    bytes: usize,
    is_stored: bool,
}

impl<'text> Scanner<'text> {
    fn new(text: &'text str) -> Scanner<'text> {
        Scanner { rest: text, depth: 0, bytes: 0, is_stored: false }
    }

    fn read_document(mut self) -> Result<Json> {
        let document = self.read_value()?;
        self.finish().map(|()| document)
    }

    fn peek(&mut self) -> Option<u8> {
        self.rest = self.rest.trim_start_matches([' ', '\t', '\n', '\r']);
        self.rest.bytes().next()
    }

    fn eat(&mut self, mark: u8) -> bool {
        let found = self.peek() == Some(mark);
        self.rest = &self.rest[usize::from(found)..];
        found
    }

    fn finish(&mut self) -> Result<()> {
        self.peek().map_or(Ok(()), |_| Err(self.unexpected()))
    }

    fn unexpected(&self) -> SqlError {
        let token: String =
            self.rest.chars().take_while(|next| !next.is_whitespace()).take(30).collect();
        invalid(match token.as_str() {
            "" => "The input string ended unexpectedly.".into(),
            _ => format!("Token \"{token}\" is invalid."),
        })
    }

    /// From an opening bracket through its `close`.
    fn list<T>(
        &mut self,
        close: u8,
        mut item: impl FnMut(&mut Self) -> Result<T>,
    ) -> Result<Vec<T>> {
        self.rest = &self.rest[1..];
        self.depth += 1;
        let mut items = Vec::new();
        while !self.eat(close) {
            if !items.is_empty() && !self.eat(b',') {
                return Err(self.unexpected());
            }
            self.bytes += size_of::<T>();
            check_limits(if self.is_stored { 0 } else { self.bytes }, self.depth)?;
            if !self.is_stored {
                crate::check_interrupt()?;
            }
            items.push(item(self)?);
        }
        self.depth -= 1;
        Ok(items)
    }

    fn key(&mut self) -> Result<&'text str> {
        if self.peek() != Some(b'"') {
            return Err(self.unexpected());
        }
        let key = self.scalar()?;
        if self.eat(b':') { Ok(key) } else { Err(self.unexpected()) }
    }

    fn skip_value(&mut self) -> Result<&'text str> {
        let (first, start) = (self.peek(), self.rest);
        match first {
            Some(b'[') => drop(self.list(b']', |scanner| scanner.skip_value().map(drop))?),
            Some(b'{') => drop(self.list(b'}', |scanner| {
                scanner.key().and_then(|_| scanner.skip_value()).map(drop)
            })?),
            _ => drop(self.scalar()?),
        }
        Ok(&start[..start.len() - self.rest.len()])
    }

    fn read_value(&mut self) -> Result<Json> {
        Ok(match self.peek() {
            Some(b'[') => Json::Array(self.list(b']', Scanner::read_value)?),
            Some(b'{') => Json::object(
                self.list(b'}', |scanner| Ok((unescape(scanner.key()?)?, scanner.read_value()?)))?,
            ),
            _ => match self.scalar()? {
                "null" => Json::Null,
                "true" => Json::Bool(true),
                "false" => Json::Bool(false),
                quoted if quoted.starts_with('"') => Json::String(unescape(quoted)?),
                digits => {
                    let number = Numeric::parse(digits)?;
                    self.bytes += number.weight_bytes();
                    Json::Number(number)
                }
            },
        })
    }

    fn scalar(&mut self) -> Result<&'text str> {
        let length = match self.peek() {
            Some(b'"') => string_length(self.rest.as_bytes()),
            _ => {
                let is_part = |byte: &u8| byte.is_ascii_alphanumeric() || b"+-._".contains(byte);
                let word = &self.rest[..self.rest.bytes().take_while(is_part).count()];
                (matches!(word, "null" | "true" | "false") || is_number(word)).then_some(word.len())
            }
        };
        let scalar;
        (scalar, self.rest) = self.rest.split_at(length.ok_or_else(|| self.unexpected())?);
        Ok(scalar)
    }
}

fn invalid(detail: String) -> SqlError {
    sql_error!(INVALID_TEXT_REPRESENTATION, "invalid input syntax for type json")
        .with_detail(detail)
}

/// With both quotes.
fn string_length(bytes: &[u8]) -> Option<usize> {
    let mut index = 1;
    loop {
        index += match &bytes[index..] {
            [b'"', ..] => return Some(index + 1),
            [b'\\', b'u', hex @ ..] if hex.get(..4)?.iter().all(u8::is_ascii_hexdigit) => 6,
            [b'\\', b'"' | b'\\' | b'/' | b'b' | b'f' | b'n' | b'r' | b't', ..] => 2,
            [] | [b'\\' | 0..0x20, ..] => return None,
            _ => 1,
        };
    }
}

pub(crate) fn is_number(word: &str) -> bool {
    let is_digits =
        |digits: &str| !digits.is_empty() && digits.bytes().all(|byte| byte.is_ascii_digit());
    let unsigned = word.strip_prefix('-').unwrap_or(word);
    let (mantissa, exponent) = unsigned.split_once(['e', 'E']).unwrap_or((unsigned, "0"));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, "0"));
    is_digits(whole)
        && (whole == "0" || !whole.starts_with('0'))
        && is_digits(fraction)
        && is_digits(crate::integer::split_sign(exponent).1)
}

/// The contents of a string that the scanner has accepted.
pub(crate) fn unescape(quoted: &str) -> Result<Text> {
    let mut rest = &quoted[1..quoted.len() - 1];
    if !rest.contains('\\') {
        return Ok(rest.into());
    }
    let mut units = Vec::with_capacity(rest.len());
    while let Some((plain, escape)) = rest.split_once('\\') {
        units.extend(plain.encode_utf16());
        let (unit, length) = match escape.as_bytes()[0] {
            b'u' => (u16::from_str_radix(&escape[1..5], 16).unwrap_or_default(), 5),
            b'b' => (8, 1),
            b't' => (9, 1),
            b'n' => (10, 1),
            b'f' => (12, 1),
            b'r' => (13, 1),
            itself => (itself.into(), 1),
        };
        if unit == 0 {
            return Err(sql_error!(
                UNTRANSLATABLE_CHARACTER,
                "unsupported Unicode escape sequence"
            )
            .with_detail("\\u0000 cannot be converted to text."));
        }
        units.push(unit);
        rest = &escape[length..];
    }
    units.extend(rest.encode_utf16());
    String::from_utf16(&units)
        .map(Text::from)
        .map_err(|_| invalid("Unicode surrogates must come in pairs.".into()))
}
