//! Reading queries: `a & !b`, plain text, and what people type into a search box.

use super::query::{Joint, Query, Word, check_nodes};
use super::{Configuration, MAX_LEXEME_BYTES, weight_of};
use crate::{Result, SqlError, bail, sql_error};

const OPERATORS: [char; 6] = ['!', '&', '|', '(', ')', '<'];

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Dialect {
    Vector,
    Query,
    Web,
}

/// Reads a word, quoted or not. `None` if it is malformed.
pub(super) fn read_word(rest: &mut &str, dialect: Dialect) -> Option<String> {
    let is_quoted = dialect != Dialect::Web && rest.starts_with('\'');
    let (mut word, mut letters) = (String::new(), rest[is_quoted.into()..].chars());
    loop {
        *rest = letters.as_str();
        let ends = |it: char| {
            it.is_whitespace()
                || (it == ':' && !word.is_empty())
                || (dialect != Dialect::Vector && OPERATORS.contains(&it))
                || (dialect == Dialect::Web && it == '"')
        };
        match letters.next() {
            Some('\\') if dialect != Dialect::Web => word.push(letters.next()?),
            Some('\'') if is_quoted && letters.as_str().starts_with('\'') => {
                word.extend(letters.next())
            }
            Some('\'') if is_quoted => break *rest = letters.as_str(),
            Some(it) if is_quoted || !ends(it) => word.push(it),
            None if is_quoted => return None,
            _ => break,
        }
    }
    (!word.is_empty()).then_some(word)
}

pub(crate) fn check_distance(distance: i64) -> Result<Joint> {
    if !(0..=16384).contains(&distance) {
        bail!(
            INVALID_PARAMETER_VALUE,
            "distance in phrase operator must be an integer value between zero and 16384 inclusive"
        );
    }
    Ok(Joint::Phrase(distance as u16))
}

struct Reader<'a> {
    whole: &'a str,
    rest: &'a str,
    /// Without one, words are taken as they are.
    configuration: Option<Configuration>,
    dialect: Dialect,
    nodes: usize,
}

impl Query {
    pub(crate) fn parse(
        text: &str,
        configuration: Option<Configuration>,
        dialect: Dialect,
    ) -> Result<Query> {
        let mut reader =
            Reader { whole: text, rest: text.trim_start(), configuration, dialect, nodes: 0 };
        let query = if reader.rest.is_empty() { Query::Empty } else { reader.expression(0)? };
        if !reader.rest.is_empty() {
            return Err(reader.malformed());
        }
        Ok(query)
    }

    /// The text's lexemes, each like `model`. Stop words at its ends take no place.
    pub(crate) fn of_text(
        text: &str,
        configuration: Configuration,
        joint: Joint,
        model: &Word,
    ) -> Result<Query> {
        let mut lexemes = configuration.lexemes(text)?;
        lexemes.truncate(lexemes.iter().rposition(|it| !it.is_empty()).map_or(0, |last| last + 1));
        check_nodes(2 * lexemes.len())?;
        let words = lexemes.into_iter().skip_while(String::is_empty).map(|lexeme| {
            match lexeme.is_empty() {
                true => Query::Empty,
                false => Query::Word(Word { lexeme, ..*model }),
            }
        });
        Ok(words.reduce(|left, right| joint.of(left, right)).unwrap_or(Query::Empty))
    }
}

impl Reader<'_> {
    fn malformed(&self) -> SqlError {
        sql_error!(SYNTAX_ERROR, "syntax error in tsquery: \"{}\"", self.whole)
    }

    fn take(&mut self, symbol: char) -> bool {
        self.rest.strip_prefix(symbol).map(|rest| self.rest = rest).is_some()
    }

    fn skip_blanks(&mut self) {
        let is_web = self.dialect == Dialect::Web;
        self.rest = self.rest.trim_start_matches(|it: char| {
            it.is_whitespace() || (is_web && OPERATORS.contains(&it))
        });
    }

    /// Reads as far as the joints bind more tightly than `above`.
    fn expression(&mut self, above: u8) -> Result<Query> {
        let mut left = self.operand()?;
        loop {
            self.skip_blanks();
            let Some((joint, length)) = self.joint()?.filter(|it| it.0.precedence() > above) else {
                return Ok(left);
            };
            self.rest = &self.rest[length..];
            left = joint.of(left, self.expression(joint.precedence())?);
        }
    }

    /// The next joint and its length, which it leaves to be read.
    fn joint(&self) -> Result<Option<(Joint, usize)>> {
        let rest = self.rest;
        if self.dialect == Dialect::Web {
            let mut after = rest.get(2..).unwrap_or_default().chars();
            let is_or = rest.get(..2).is_some_and(|it| it.eq_ignore_ascii_case("or"))
                && after.next().is_some_and(|it| !it.is_alphanumeric() && !"-_".contains(it))
                && !after.as_str().trim().is_empty();
            return Ok(if is_or {
                Some((Joint::Or, 2))
            } else {
                (!rest.is_empty()).then_some((Joint::And, 0))
            });
        }
        Ok(match rest.strip_prefix('<').and_then(|it| it.split_once('>')) {
            Some(("-", _)) => Some((Joint::Phrase(1), 3)),
            Some((digits, _))
                if !digits.is_empty() && digits.bytes().all(|it| it.is_ascii_digit()) =>
            {
                Some((check_distance(digits.parse().unwrap_or(-1))?, digits.len() + 2))
            }
            _ if rest.starts_with('&') => Some((Joint::And, 1)),
            _ => rest.starts_with('|').then_some((Joint::Or, 1)),
        })
    }

    fn operand(&mut self) -> Result<Query> {
        self.nodes += 2;
        check_nodes(self.nodes)?;
        self.skip_blanks();
        let is_web = self.dialect == Dialect::Web;
        if self.take(if is_web { '-' } else { '!' }) {
            return Ok(Query::Not(self.operand()?.into()));
        }
        if self.take('(') {
            let inner = self.expression(0)?;
            return if self.take(')') { Ok(inner) } else { Err(self.malformed()) };
        }
        let lexeme = if is_web && (self.take('"') || self.rest.is_empty()) {
            let phrase;
            (phrase, self.rest) = self.rest.split_once('"').unwrap_or((self.rest, ""));
            phrase.to_owned()
        } else if !is_web && self.rest.starts_with(':') {
            return Err(self.malformed());
        } else {
            read_word(&mut self.rest, self.dialect).ok_or_else(|| self.malformed())?
        };
        let mut word = Word { lexeme, weights: 0, is_prefix: false };
        if !is_web && self.take(':') {
            while let Some(mark) =
                self.rest.chars().next().filter(|it| *it == '*' || weight_of(*it).is_some())
            {
                weight_of(mark).into_iter().for_each(|weight| word.weights |= 1 << weight);
                word.is_prefix |= mark == '*';
                self.rest = &self.rest[1..];
            }
        }
        match self.configuration {
            Some(configuration) => {
                Query::of_text(&word.lexeme, configuration, Joint::Phrase(1), &word)
            }
            None if word.lexeme.len() > MAX_LEXEME_BYTES => {
                bail!(PROGRAM_LIMIT_EXCEEDED, "word is too long in tsquery: \"{}\"", self.whole)
            }
            None => Ok(Query::Word(word)),
        }
    }
}
