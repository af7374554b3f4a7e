//! `tsvector`.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use super::syntax::{Dialect, read_word};
use super::{MAX_LEXEME_BYTES, MAX_PLACE, take_lexeme, weight_of, write_lexeme};
use crate::format::binary::take;
use crate::{Boxed, Result, Value, bail, sql_error};

const MAX_PLACES: usize = 256;
const MAX_BYTES: usize = (1 << 20) - 1;

/// Each lexeme with its places, in order. A stripped one has none.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Vector(pub(crate) BTreeMap<String, Vec<Place>>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Place {
    pub at: u16,
    pub weight: u8,
}

impl Vector {
    pub(crate) fn add(&mut self, lexeme: String, at: usize, weight: u8) {
        let (places, at) = (self.0.entry(lexeme).or_default(), at.min(MAX_PLACE.into()) as u16);
        match places.binary_search_by_key(&at, |place| place.at) {
            Ok(same) => places[same].weight = places[same].weight.max(weight),
            Err(index) => places.insert(index, Place { at, weight }),
        }
        places.truncate(MAX_PLACES);
    }

    /// The texts of a JSON document lie a place apart, so that no phrase runs across them.
    pub(crate) fn of_texts(texts: impl IntoIterator<Item = Vec<String>>) -> Vector {
        let (mut vector, mut at) = (Vector::default(), 0);
        for lexemes in texts {
            let has_any = lexemes.iter().any(|it| !it.is_empty());
            for lexeme in lexemes {
                at += 1;
                if !lexeme.is_empty() {
                    vector.add(lexeme, at, 0);
                }
            }
            at += usize::from(has_any);
        }
        vector.0.values_mut().for_each(|places| places.truncate(MAX_PLACES - 1));
        vector
    }

    pub(crate) fn parse(text: &str) -> Result<Vector> {
        let malformed = || sql_error!(SYNTAX_ERROR, "syntax error in tsvector: \"{text}\"");
        let (mut vector, mut rest) = (Vector::default(), text.trim_start());
        while !rest.is_empty() {
            let lexeme = read_word(&mut rest, Dialect::Vector).ok_or_else(malformed)?;
            if lexeme.len() > MAX_LEXEME_BYTES {
                bail!(
                    PROGRAM_LIMIT_EXCEEDED,
                    "word is too long ({} bytes, max {MAX_LEXEME_BYTES} bytes)",
                    lexeme.len()
                );
            }
            vector.0.entry(lexeme.clone()).or_default();
            if let Some(after) = rest.strip_prefix(':') {
                let places;
                (places, rest) =
                    after.split_at(after.find(char::is_whitespace).unwrap_or(after.len()));
                for place in places.split(',') {
                    let (digits, letters) = place.split_at(
                        place.find(|it: char| !it.is_ascii_digit()).unwrap_or(place.len()),
                    );
                    let mut weight = 0;
                    for letter in letters.chars().filter(|it| !it.is_ascii_digit()) {
                        let given = weight_of(if letter == '*' { 'A' } else { letter });
                        weight = given.filter(|_| weight == 0).ok_or_else(malformed)?;
                    }
                    if digits.bytes().all(|digit| digit == b'0') {
                        return Err(malformed());
                    }
                    vector.add(lexeme.clone(), digits.parse().unwrap_or(usize::MAX), weight);
                }
            }
            rest = rest.trim_start();
        }
        vector.checked()
    }

    pub(crate) fn from_binary(input: &mut &[u8]) -> Result<Vector> {
        let mut vector = Vector::default();
        for _ in 0..u32::from_be_bytes(take(input)?) {
            let lexeme = take_lexeme(input)?;
            vector.0.entry(lexeme.clone()).or_default();
            for _ in 0..u16::from_be_bytes(take(input)?) {
                let place = u16::from_be_bytes(take(input)?);
                vector.add(lexeme.clone(), (place & MAX_PLACE).into(), (place >> 14) as u8);
            }
        }
        vector.checked()
    }

    pub(crate) fn to_binary(&self) -> Vec<u8> {
        let mut bytes = Vec::from((self.0.len() as u32).to_be_bytes());
        for (lexeme, places) in &self.0 {
            bytes.extend(lexeme.bytes().chain([0]).chain((places.len() as u16).to_be_bytes()));
            bytes.extend(
                places.iter().flat_map(|it| (u16::from(it.weight) << 14 | it.at).to_be_bytes()),
            );
        }
        bytes
    }

    /// What its lexemes and places take in PostgreSQL.
    pub(crate) fn size_bytes(&self) -> usize {
        self.0.iter().fold(0, |size, (lexeme, places)| match places.len() {
            0 => size + lexeme.len(),
            count => (size + lexeme.len()).next_multiple_of(2) + 2 + 2 * count,
        })
    }

    /// PostgreSQL sorts by size first.
    pub(crate) fn sort_key(&self) -> Vec<u8> {
        let sizes = [self.size_bytes() + 4 * self.0.len(), self.0.len()];
        let mut key: Vec<u8> = sizes.iter().flat_map(|it| (*it as u32).to_be_bytes()).collect();
        for (lexeme, places) in &self.0 {
            key.extend([places.is_empty().into()].into_iter().chain(lexeme.bytes()).chain([0]));
            let numbers = places.iter().map(|it| it.at << 2 | u16::from(it.weight));
            key.extend(
                [places.len() as u16].into_iter().chain(numbers).flat_map(|it| (!it).to_be_bytes()),
            );
        }
        key
    }

    fn checked(self) -> Result<Vector> {
        let size = self.size_bytes();
        if size > MAX_BYTES {
            bail!(
                PROGRAM_LIMIT_EXCEEDED,
                "string is too long for tsvector ({size} bytes, max {MAX_BYTES} bytes)"
            );
        }
        Ok(self)
    }

    pub(crate) fn into_value(self) -> Result<Value> {
        Ok(Boxed::Vector(self.checked()?).into())
    }

    pub(crate) fn followed_by(mut self, other: &Vector) -> Vector {
        let last = self.0.values().flatten().map(|place| place.at).max().unwrap_or(0);
        for (lexeme, places) in &other.0 {
            self.0.entry(lexeme.clone()).or_default();
            places.iter().for_each(|it| self.add(lexeme.clone(), (last + it.at).into(), it.weight));
        }
        self
    }
}

impl fmt::Display for Vector {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (index, (lexeme, places)) in self.0.iter().enumerate() {
            output.write_str(if index == 0 { "" } else { " " })?;
            write_lexeme(output, lexeme)?;
            for (index, Place { at, weight }) in places.iter().enumerate() {
                let before = if index == 0 { ':' } else { ',' };
                write!(output, "{before}{at}{}", ["", "C", "B", "A"][usize::from(*weight)])?;
            }
        }
        Ok(())
    }
}
