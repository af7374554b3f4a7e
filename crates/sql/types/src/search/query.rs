//! `tsquery`.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::{take_lexeme, write_lexeme};
use crate::format::binary::take;
use crate::{Boxed, Result, Value, bail};

/// Queries are walked by recursion.
pub(super) const MAX_NODES: usize = 1000;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Query {
    /// It finds nothing. Within a query that is being read, it stands for a stop word.
    Empty,
    Word(Word),
    Not(Box<Query>),
    Pair(Joint, Box<[Query; 2]>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Word {
    pub lexeme: String,
    /// A bit for each weight that counts. None means all.
    pub weights: u8,
    pub is_prefix: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Joint {
    Or,
    And,
    /// The right side comes this many places after the left.
    Phrase(u16),
}

impl Joint {
    pub(super) fn precedence(self) -> u8 {
        match self {
            Joint::Or => 1,
            Joint::And => 2,
            Joint::Phrase(_) => 3,
        }
    }

    /// In the binary format, where NOT is 1.
    fn code(self) -> u8 {
        [3, 2, 4][usize::from(self.precedence() - 1)]
    }

    pub(crate) fn of(self, left: Query, right: Query) -> Query {
        Query::Pair(self, Box::new([left, right]))
    }
}

pub(super) fn check_nodes(count: usize) -> Result<()> {
    if count > MAX_NODES {
        bail!(STATEMENT_TOO_COMPLEX, "a tsquery may have at most {MAX_NODES} words and operators");
    }
    Ok(())
}

impl Query {
    /// In PostgreSQL's order: an operator, its right side, and then its left.
    pub(crate) fn nodes(&self) -> Vec<&Query> {
        let (mut all, mut waiting) = (Vec::new(), vec![self]);
        while let Some(node) = waiting.pop() {
            match node {
                Query::Empty => continue,
                Query::Word(_) => {}
                Query::Not(inner) => waiting.push(inner),
                Query::Pair(_, sides) => waiting.extend(&**sides),
            }
            all.push(node);
        }
        all
    }

    pub(crate) fn words(&self) -> impl Iterator<Item = &Word> {
        self.nodes()
            .into_iter()
            .filter_map(|node| if let Query::Word(word) = node { Some(word) } else { None })
    }

    pub(crate) fn into_value(self) -> Result<Value> {
        let query = self.without_stop_words().0;
        check_nodes(query.nodes().len())?;
        Ok(Boxed::Query(query).into())
    }

    /// Also returns how many places were dropped from its left and right ends, which a phrase
    /// around it must allow for.
    pub(super) fn without_stop_words(self) -> (Query, u16, u16) {
        let (joint, [left, right]) = match self {
            Query::Not(inner) => {
                let (inner, before, after) = inner.without_stop_words();
                let is_empty = matches!(inner, Query::Empty);
                return (if is_empty { inner } else { Query::Not(inner.into()) }, before, after);
            }
            Query::Pair(joint, sides) => (joint, *sides),
            _ => return (self, 0, 0),
        };
        let ((left, before, left_after), (right, right_before, after)) =
            (left.without_stop_words(), right.without_stop_words());
        let gap = |distance: u16| distance.saturating_add(left_after).saturating_add(right_before);
        match (joint, left, right) {
            (Joint::Phrase(distance), Query::Empty, Query::Empty) => {
                (Query::Empty, gap(distance), gap(distance))
            }
            (Joint::Phrase(distance), Query::Empty, right) => (right, gap(distance), after),
            (Joint::Phrase(distance), left, Query::Empty) => (left, before, gap(distance)),
            (Joint::Phrase(distance), left, right) => {
                (Joint::Phrase(gap(distance)).of(left, right), before, after)
            }
            (_, Query::Empty, Query::Empty) => (Query::Empty, before.max(after), before.max(after)),
            (_, Query::Empty, right) => (right, right_before, after),
            (_, left, Query::Empty) => (left, before, left_after),
            (_, left, right) => (joint.of(left, right), 0, 0),
        }
    }

    pub(crate) fn from_binary(input: &mut &[u8]) -> Result<Query> {
        fn node(input: &mut &[u8], left: &mut usize) -> Result<Query> {
            let Some(fewer) = left.checked_sub(1) else {
                bail!(INVALID_BINARY_REPRESENTATION, "malformed tsquery")
            };
            *left = fewer;
            let joint = match take(input)? {
                [1, weights] => {
                    let is_prefix = take(input)? != [0];
                    return Ok(Query::Word(Word {
                        weights,
                        is_prefix,
                        lexeme: take_lexeme(input)?,
                    }));
                }
                [2, 1] => return Ok(Query::Not(node(input, left)?.into())),
                [2, 2] => Joint::And,
                [2, 3] => Joint::Or,
                [2, 4] => Joint::Phrase(u16::from_be_bytes(take(input)?)),
                _ => bail!(INVALID_BINARY_REPRESENTATION, "malformed tsquery"),
            };
            let right = node(input, left)?;
            Ok(joint.of(node(input, left)?, right))
        }
        let mut count = u32::from_be_bytes(take(input)?) as usize;
        check_nodes(count)?;
        if count == 0 { Ok(Query::Empty) } else { node(input, &mut count) }
    }

    pub(crate) fn to_binary(&self) -> Vec<u8> {
        let nodes = self.nodes();
        let mut bytes = Vec::from((nodes.len() as u32).to_be_bytes());
        for node in nodes {
            match node {
                Query::Word(it) => bytes.extend(
                    [1, it.weights, it.is_prefix.into()]
                        .into_iter()
                        .chain(it.lexeme.bytes())
                        .chain([0]),
                ),
                Query::Pair(Joint::Phrase(distance), _) => {
                    bytes.extend([[2, 4], distance.to_be_bytes()].concat())
                }
                Query::Pair(joint, _) => bytes.extend([2, joint.code()]),
                _ => bytes.extend([2, 1]),
            }
        }
        bytes
    }

    /// PostgreSQL sorts by size, then by operators and the words' checksums, and ignores weights.
    pub(crate) fn sort_key(&self) -> Vec<u8> {
        let sizes = [self.nodes().len(), self.words().map(|word| word.lexeme.len() + 1).sum()];
        let mut key: Vec<u8> = sizes.iter().flat_map(|it| (*it as u32).to_be_bytes()).collect();
        self.extend_key(&mut key);
        key
    }

    fn extend_key(&self, key: &mut Vec<u8>) {
        match self {
            Query::Empty => {}
            Query::Word(Word { lexeme, .. }) => {
                let entry =
                    |index| (0..8).fold(index, |it: u32, _| (it >> 1) ^ (0xedb8_8320 * (it & 1)));
                let sum = lexeme
                    .bytes()
                    .fold(u32::MAX, |sum, byte| entry((sum >> 24) ^ u32::from(byte)) ^ (sum << 8));
                key.extend(
                    [u8::MAX]
                        .into_iter()
                        .chain((sum ^ 1 << 31).to_be_bytes())
                        .chain(lexeme.bytes())
                        .chain([0]),
                );
            }
            Query::Not(inner) => {
                key.push(!1);
                inner.extend_key(key);
            }
            Query::Pair(joint, sides) => {
                key.push(!joint.code());
                sides.iter().rev().for_each(|side| side.extend_key(key));
                if let Joint::Phrase(distance) = joint {
                    key.extend((!distance).to_be_bytes());
                }
            }
        }
    }

    /// A pair that binds less tightly than `least` gets brackets.
    fn write(&self, output: &mut fmt::Formatter<'_>, least: u8) -> fmt::Result {
        match self {
            Query::Empty => Ok(()),
            Query::Word(Word { lexeme, weights, is_prefix }) => {
                write_lexeme(output, lexeme)?;
                let letters = "ABCD".chars().zip([8, 4, 2, 1]).filter(|it| weights & it.1 != 0);
                let marks = String::from_iter(
                    is_prefix.then_some('*').into_iter().chain(letters.map(|it| it.0)),
                );
                if marks.is_empty() { Ok(()) } else { write!(output, ":{marks}") }
            }
            Query::Not(inner) => output.write_str("!").and_then(|()| inner.write(output, 4)),
            Query::Pair(joint, _) if joint.precedence() < least => write!(output, "( {self} )"),
            Query::Pair(joint, sides) => {
                sides[0].write(output, joint.precedence())?;
                match joint {
                    Joint::Or => output.write_str(" | "),
                    Joint::And => output.write_str(" & "),
                    Joint::Phrase(1) => output.write_str(" <-> "),
                    Joint::Phrase(distance) => write!(output, " <{distance}> "),
                }?;
                sides[1]
                    .write(output, joint.precedence() + u8::from(matches!(joint, Joint::Phrase(_))))
            }
        }
    }
}

impl fmt::Display for Query {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.write(output, 0)
    }
}
