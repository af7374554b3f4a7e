//! `hstore`: a set of text keys, each with a text value or NULL.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::format::binary::{take_with_length, take_word};
use crate::format::is_space;
use crate::{Boxed, Context, Json, Numeric, Result, SqlError, Text, Type, Value, bail, sql_error};

pub(crate) type Pair = (Text, Option<Text>);

/// Shorter keys come first, as PostgreSQL prints them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hstore(pub(crate) Vec<Pair>);

impl Hstore {
    /// Of pairs with one key, the first counts.
    pub(crate) fn new(pairs: impl IntoIterator<Item = Pair>) -> Hstore {
        let mut pairs = Vec::from_iter(pairs);
        pairs.sort_by(|left, right| (left.0.len(), &left.0).cmp(&(right.0.len(), &right.0)));
        pairs.dedup_by(|later, earlier| later.0 == earlier.0);
        Hstore(pairs)
    }

    pub(crate) fn value(pairs: impl IntoIterator<Item = Pair>) -> Result<Value> {
        Value::from(Boxed::Hstore(Hstore::new(pairs))).within_limits()
    }

    pub(crate) fn pair(key: &Value, value: &Value) -> Result<Pair> {
        if key.is_null() {
            bail!(NULL_VALUE_NOT_ALLOWED, "null value not allowed for hstore key");
        }
        Ok((key.as_str()?.into(), value.as_str().ok().map(Text::new)))
    }

    pub(crate) fn get(&self, key: &str) -> Option<&Pair> {
        let found = self.0.binary_search_by(|pair| (pair.0.len(), &*pair.0).cmp(&(key.len(), key)));
        found.ok().map(|at| &self.0[at])
    }

    /// `a=>1, "b c"=>NULL`.
    pub(crate) fn parse(text: &str) -> Result<Hstore> {
        let (mut rest, mut pairs) = (text.trim_start_matches(is_space), Vec::new());
        while !rest.is_empty() {
            let (key, _) = take_word_until(&mut rest, '=').ok_or_else(|| unexpected(text, rest))?;
            rest = rest.strip_prefix("=>").ok_or_else(|| unexpected(text, rest))?;
            let (value, is_quoted) =
                take_word_until(&mut rest, ',').ok_or_else(|| unexpected(text, rest))?;
            let is_null = !is_quoted && value.eq_ignore_ascii_case("null");
            pairs.push((key.into(), (!is_null).then(|| value.into())));
            Value::check_size(pairs.len() * size_of::<Pair>())?;
            if !rest.is_empty() {
                rest = rest
                    .strip_prefix(',')
                    .ok_or_else(|| unexpected(text, rest))?
                    .trim_start_matches(is_space);
            }
        }
        Ok(Hstore::new(pairs))
    }

    pub(crate) fn from_binary(input: &mut &[u8]) -> Result<Hstore> {
        let count = take_word(input)?;
        let mut text = || take_with_length(input, &Type::Text, &Context::default());
        let pairs = (0..count).map(|_| Hstore::pair(&text()?, &text()?));
        Ok(Hstore::new(pairs.collect::<Result<Vec<_>>>()?))
    }

    pub(crate) fn to_binary(&self) -> Vec<u8> {
        let mut bytes = (self.0.len() as u32).to_be_bytes().to_vec();
        for text in self.0.iter().flat_map(|(key, value)| [Some(key), value.as_ref()]) {
            bytes.extend(text.map_or(-1, |text| text.len() as i32).to_be_bytes());
            bytes.extend(text.into_iter().flat_map(|text| text.bytes()));
        }
        bytes
    }

    /// With `is_loose`, values that look like numbers or booleans become those.
    pub(crate) fn to_json(&self, is_loose: bool) -> Json {
        let convert = |value: &Text| match Json::parse(value) {
            _ if is_loose && ["t", "f"].contains(&value.as_str()) => Json::Bool(value == "t"),
            Ok(Json::Number(_))
                if is_loose
                    && !value.contains(is_space)
                    && let Ok(number) = Numeric::parse(value) =>
            {
                Json::Number(number)
            }
            _ => Json::String(value.clone()),
        };
        let member =
            |(key, value): &Pair| (key.clone(), value.as_ref().map_or(Json::Null, convert));
        Json::object(self.0.iter().map(member).collect())
    }

    pub(crate) fn size_bytes(&self) -> usize {
        let size = |(key, value): &Pair| {
            size_of::<Pair>() + key.len() + value.as_ref().map_or(0, Text::len)
        };
        self.0.iter().map(size).sum()
    }
}

/// A key or a value, and whether it was in quotes. Spaces on both sides are taken too.
fn take_word_until(rest: &mut &str, end: char) -> Option<(String, bool)> {
    *rest = rest.trim_start_matches(is_space);
    let is_quoted = rest.starts_with('"');
    if rest.is_empty() || (end == '=' && rest.starts_with(end)) {
        return None;
    }
    let (mut letters, mut word) = (rest[usize::from(is_quoted)..].chars(), String::new());
    loop {
        *rest = letters.as_str();
        match letters.next() {
            Some('\\') => word.push(letters.next()?),
            Some('"') if is_quoted => break *rest = letters.as_str(),
            None if is_quoted => return None,
            Some(letter)
                if is_quoted || word.is_empty() || !(letter == end || is_space(letter)) =>
            {
                word.push(letter)
            }
            _ => break,
        }
    }
    *rest = rest.trim_start_matches(is_space);
    Some((word, is_quoted))
}

fn unexpected(text: &str, rest: &str) -> SqlError {
    match rest.chars().next() {
        Some(letter) => sql_error!(
            SYNTAX_ERROR,
            "Syntax error near \"{letter}\" at position {}",
            text.len() - rest.len()
        ),
        None => sql_error!(SYNTAX_ERROR, "Unexpected end of string"),
    }
}

impl fmt::Display for Hstore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let quoted =
            |text: &Text| format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\""));
        for (index, (key, value)) in self.0.iter().enumerate() {
            let (comma, value) = (if index == 0 { "" } else { ", " }, value.as_ref().map(quoted));
            write!(formatter, "{comma}{}=>{}", quoted(key), value.as_deref().unwrap_or("NULL"))?;
        }
        Ok(())
    }
}
