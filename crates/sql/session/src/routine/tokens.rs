//! A body's tokens, by PostgreSQL's own scanner.

use std::ops::Range;

use pg_query::protobuf::{KeywordKind, Token as Kind};
use tidepool_query::NodeEnum;
use tidepool_query::ast::{self, a_const::Val};
use tidepool_types::{Result, SqlError, sql_error};

struct Token {
    span: Range<usize>,
    kind: Kind,
    /// An identifier or keyword.
    is_name: bool,
    line: usize,
}

pub(super) struct Tokens<'body> {
    pub body: &'body str,
    all: Vec<Token>,
    pub position: usize,
}

impl<'body> Tokens<'body> {
    pub fn new(body: &'body str) -> Result<Tokens<'body>> {
        let scanned = tidepool_query::bounded_tokens(body)?;
        let (mut all, mut line, mut counted) = (Vec::new(), 1, 0);
        for token in
            scanned.iter().filter(|it| !matches!(it.token(), Kind::SqlComment | Kind::CComment))
        {
            let span = token.start as usize..token.end as usize;
            line += body[counted..span.start].matches('\n').count();
            counted = span.start;
            let is_name =
                token.token() == Kind::Ident || token.keyword_kind() != KeywordKind::NoKeyword;
            all.push(Token { span, kind: token.token(), is_name, line });
        }
        Ok(Tokens { body, all, position: 0 })
    }

    pub fn is_at_end(&self) -> bool {
        self.position >= self.all.len()
    }

    pub fn line(&self) -> usize {
        self.all.get(self.position).or(self.all.last()).map_or(1, |token| token.line)
    }

    /// Where the next token starts.
    pub fn offset(&self) -> usize {
        self.all.get(self.position).map_or(self.body.len(), |token| token.span.start)
    }

    /// The text of the token `ahead` of the next, or nothing at the end.
    pub fn peek(&self, ahead: usize) -> &'body str {
        let span = self.all.get(self.position + ahead).map(|token| token.span.clone());
        span.and_then(|span| self.body.get(span)).unwrap_or_default()
    }

    /// Whether the next token is this word or symbol.
    pub fn is(&self, word: &str) -> bool {
        self.peek(0).eq_ignore_ascii_case(word)
    }

    pub fn is_any(&self, words: &[&str]) -> bool {
        words.iter().any(|word| self.is(word))
    }

    pub fn skip(&mut self, word: &str) -> bool {
        let is_there = self.is(word);
        self.position += usize::from(is_there);
        is_there
    }

    pub fn skip_any(&mut self, words: &[&'static str]) -> Option<&'static str> {
        words.iter().copied().find(|word| self.skip(word))
    }

    pub fn expect(&mut self, words: &str) -> Result<()> {
        if words.split(' ').all(|word| self.skip(word)) { Ok(()) } else { Err(self.unexpected()) }
    }

    /// The identifier `ahead` of the next token, unquoted or in lower case.
    pub fn peek_name(&self, ahead: usize) -> Option<String> {
        self.all.get(self.position + ahead).filter(|token| token.is_name)?;
        tidepool_catalog::split_identifiers(self.peek(ahead), '.')?.pop()
    }

    pub fn name(&mut self) -> Result<String> {
        let name = self.peek_name(0).ok_or_else(|| self.unexpected())?;
        self.position += 1;
        Ok(name)
    }

    /// Takes a string literal, if one is next.
    pub fn string(&mut self) -> Result<Option<String>> {
        if self.all.get(self.position).is_none_or(|token| token.kind != Kind::Sconst) {
            return Ok(None);
        }
        match tidepool_query::parse_expression(self.peek(0))? {
            NodeEnum::AConst(ast::AConst { val: Some(Val::Sval(text)), .. }) => {
                self.position += 1;
                Ok(Some(text.sval))
            }
            _ => Err(self.unexpected()),
        }
    }

    /// Takes the text up to one of `ends` outside brackets, which stays next.
    pub fn until(&mut self, ends: &[&str]) -> Result<&'body str> {
        let (first, mut depth) = (self.position, 0_usize);
        while depth > 0 || !self.is_any(ends) {
            match self.peek(0) {
                "(" | "[" => depth += 1,
                ")" | "]" if depth > 0 => depth -= 1,
                "" | ";" | ")" | "]" => return Err(self.unexpected()),
                _ => {}
            }
            self.position += 1;
        }
        match &self.all[first..self.position] {
            [] => Err(self.unexpected()),
            taken => Ok(&self.body[taken[0].span.start..taken[taken.len() - 1].span.end]),
        }
    }

    pub fn unexpected(&self) -> SqlError {
        match self.peek(0) {
            "" => sql_error!(SYNTAX_ERROR, "syntax error at end of input"),
            token => sql_error!(SYNTAX_ERROR, "syntax error at or near \"{token}\""),
        }
    }
}
