//! Finding one's way in a kept text, from the places that the parser gives.

use std::ops::Range;

use tidepool_query::ast::{ScanToken, Token};
use tidepool_types::{Result, SqlError};

pub struct Tokens<'t> {
    text: &'t str,
    all: Vec<ScanToken>,
}

impl<'t> Tokens<'t> {
    pub fn of(text: &'t str) -> Result<Tokens<'t>> {
        Ok(Tokens { text, all: tidepool_query::scan_tokens(text).map_err(SqlError::internal)? })
    }

    pub fn indexes(&self) -> Range<usize> {
        0..self.all.len()
    }

    /// The token that starts there.
    pub fn at(&self, location: i32) -> Option<usize> {
        self.all.binary_search_by_key(&location, |token| token.start).ok()
    }

    pub fn is(&self, index: usize, kind: Token) -> bool {
        self.all.get(index).is_some_and(|token| token.token() == kind)
    }

    pub fn follows(&self, index: usize, kind: Token) -> bool {
        index > 0 && self.is(index - 1, kind)
    }

    /// From one token to another, both included.
    pub fn span(&self, first: usize, last: usize) -> Range<usize> {
        self.all[first].start as usize..self.all[last].end as usize
    }

    /// The empty place just after a token.
    pub fn after(&self, index: usize) -> Range<usize> {
        self.all[index].end as usize..self.all[index].end as usize
    }

    pub fn text(&self, first: usize, last: usize) -> &'t str {
        &self.text[self.span(first, last)]
    }

    /// What a token says, if it is read as an identifier.
    pub fn word(&self, index: usize) -> String {
        let written = self.all.get(index).map_or("", |_| self.text(index, index));
        let words = tidepool_catalog::split_identifiers(written, '.');
        words.and_then(|mut words| words.pop()).unwrap_or_default()
    }

    /// The last token of the dotted name that starts at this one.
    pub fn end_of_name(&self, mut index: usize) -> usize {
        while self.is(index + 1, Token::Ascii46) && index + 2 < self.all.len() {
            index += 2;
        }
        index
    }

    /// The bracket that closes the one at `open`.
    pub fn closing(&self, open: usize) -> Option<usize> {
        let mut depth = 0;
        (open..self.all.len()).find(|&index| {
            depth += self.nesting(index);
            depth == 0
        })
    }

    /// The tokens, with the brackets on either side that they lack.
    pub fn balanced(&self, tokens: Range<usize>) -> Option<Range<usize>> {
        let (mut depth, mut least) = (0, 0);
        for index in tokens.clone() {
            depth += self.nesting(index);
            least = least.min(depth);
        }
        let start = tokens.start.checked_sub(-least as usize)?;
        let end = tokens.end + (depth - least) as usize;
        let is_opened = (start..tokens.start).all(|it| self.is(it, Token::Ascii40));
        let is_closed = (tokens.end..end).all(|it| self.is(it, Token::Ascii41));
        (is_opened && is_closed).then_some(start..end)
    }

    fn nesting(&self, index: usize) -> i32 {
        match self.all[index].token() {
            Token::Ascii40 | Token::Ascii91 => 1,
            Token::Ascii41 | Token::Ascii93 => -1,
            _ => 0,
        }
    }

    /// The last token of the entry of a select list that starts at this one.
    pub fn end_of_entry(&self, first: usize) -> usize {
        use Token::*;
        let mut depth = 0;
        let is_past = |&index: &usize| {
            depth += self.nesting(index);
            let ends = match self.all[index].token() {
                _ if self.follows(index, Ascii46) || self.follows(index, As) => false,
                From => !self.follows(index, Distinct),
                GroupP => !self.follows(index, Within),
                For => !self.follows(index, Collation),
                Ascii44 | Ascii59 | Where | Having | Window | Order | Limit | Offset | Fetch => {
                    true
                }
                Union | Intersect | Except | On | Returning => true,
                _ => false,
            };
            depth < 0 || depth == 0 && ends
        };
        (first..self.all.len()).find(is_past).unwrap_or(self.all.len()).max(first + 1) - 1
    }
}
