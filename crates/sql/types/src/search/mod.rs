//! Full text search, with PostgreSQL's default parser and its configurations `simple` and `english`.
//!
//! ```text
//! parser      text -> tokens, which a `Configuration` makes into lexemes
//! vector      tsvector: a document's lexemes and where they are
//! query       tsquery: its syntaxes, and its formats
//! matching    whether a query finds a document
//! rank, headline
//! ```

pub(crate) mod headline;
mod matching;
mod parser;
pub(crate) mod query;
pub(crate) mod rank;
pub(crate) mod syntax;
pub(crate) mod vector;

use rust_stemmers::{Algorithm, Stemmer};

use self::parser::Kind;
use crate::{Oid, Result, SqlError, bail, letters};

const MAX_LEXEME_BYTES: usize = 2046;
const MAX_PLACE: u16 = 16383;

/// The Snowball project's list.
const ENGLISH_STOP_WORDS: &str = "i me my myself we our ours ourselves you your yours yourself \
    yourselves he him his himself she her hers herself it its itself they them their theirs \
    themselves what which who whom this that these those am is are was were be been being have has \
    had having do does did doing a an the and but if or because as until while of at by for with \
    about against between into through during before after above below to from up down in out on \
    off over under again further then once here there when where why how all any both each few \
    more most other some such no nor not only own same so than too very s t can will just don \
    should now";

const OTHER_CONFIGURATIONS: &str = "arabic armenian basque catalan danish dutch finnish french \
    german greek hindi hungarian indonesian irish italian lithuanian nepali norwegian portuguese \
    romanian russian serbian spanish swedish tamil turkish yiddish";

/// Each is its oid as a `regconfig`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Configuration {
    Simple = 3748,
    English = 13159,
}

impl Configuration {
    pub fn named(name: &str) -> Result<Configuration> {
        let bare =
            name.trim().trim_start_matches("pg_catalog.").trim_matches('"').to_ascii_lowercase();
        match bare.as_str() {
            "simple" => Ok(Configuration::Simple),
            "english" => Ok(Configuration::English),
            other if OTHER_CONFIGURATIONS.split(' ').any(|it| it == other) => {
                Err(SqlError::unsupported(format_args!("the text search configuration {other}")))
            }
            _ => bail!(UNDEFINED_OBJECT, "text search configuration \"{name}\" does not exist"),
        }
    }

    pub fn numbered(oid: Oid) -> Result<Configuration> {
        let found = [Configuration::Simple, Configuration::English]
            .into_iter()
            .find(|it| *it as Oid == oid);
        found.ok_or_else(|| {
            SqlError::unsupported(format_args!("the text search configuration {oid}"))
        })
    }

    pub fn name(self) -> &'static str {
        if self == Configuration::Simple { "simple" } else { "english" }
    }

    /// `None` for a token that takes no place in a document, and nothing for a stop word.
    fn lexeme(self, kind: Kind, token: &str) -> Option<String> {
        if matches!(kind, Kind::Blank | Kind::Tag | Kind::Markup) || token.len() > MAX_LEXEME_BYTES
        {
            return None;
        }
        let word = letters::to_lower(token).to_string();
        Some(match (self, kind) {
            (Configuration::English, Kind::Word | Kind::Compound) if word.len() <= 1000 => {
                match ENGLISH_STOP_WORDS.split(' ').any(|it| it == word) {
                    true => String::new(),
                    false => Stemmer::create(Algorithm::English).stem(&word).into_owned(),
                }
            }
            _ => word,
        })
    }

    /// One for each place in the text.
    pub fn lexemes(self, text: &str) -> Result<Vec<String>> {
        Ok(parser::tokens(text)?
            .into_iter()
            .filter_map(|(kind, token)| self.lexeme(kind, token))
            .collect())
    }
}

fn write_lexeme(output: &mut std::fmt::Formatter<'_>, lexeme: &str) -> std::fmt::Result {
    write!(output, "'{}'", lexeme.replace('\\', "\\\\").replace('\'', "''"))
}

/// Reads a lexeme of the binary formats, which ends with a zero.
fn take_lexeme(input: &mut &[u8]) -> Result<String> {
    let length = input.iter().position(|byte| *byte == 0).unwrap_or(input.len());
    let lexeme = crate::checked_utf8(&input[..length])?.to_owned();
    *input = &input[length..];
    crate::format::binary::take::<1>(input).map(|_| lexeme)
}

/// 0 for D, the default, up to 3 for A.
pub(crate) fn weight_of(letter: char) -> Option<u8> {
    "DCBA".find(letter.to_ascii_uppercase()).map(|weight| weight as u8)
}
