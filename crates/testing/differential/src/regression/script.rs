//! Splits a script into statements as `psql` does, with the few of its commands that matter here.

use std::collections::HashMap;
use std::path::Path;

pub enum Step {
    /// With the line that it starts on, and the data for a COPY FROM STDIN.
    Statement {
        line: usize,
        sql: String,
        data: Vec<u8>,
    },
    Reconnect,
}

/// `directory` is where the tests' `data/` lies. Their COPYs from its files become COPYs from the
/// client, since tidepool has no files.
pub fn steps(script: &str, directory: &Path) -> Vec<Step> {
    let mut variables = HashMap::from([("abs_srcdir".into(), directory.display().to_string())]);
    let (mut steps, mut text) = (Vec::new(), Text { rest: script });
    loop {
        text.skip_blanks();
        let line = script[..script.len() - text.rest.len()].matches('\n').count() + 1;
        if text.rest.is_empty() {
            return steps;
        }
        if text.rest.starts_with('\\') {
            match text.line().split_whitespace().collect::<Vec<_>>()[..] {
                ["\\c", ..] => steps.push(Step::Reconnect),
                ["\\set", name, ref parts @ ..] => {
                    let value = parts.iter().map(|part| match part.strip_prefix(':') {
                        Some(name) => variables.get(name).map_or("", String::as_str),
                        None => part.trim_matches('\''),
                    });
                    variables.insert(name.into(), value.collect());
                }
                _ => {}
            }
            continue;
        }
        let (mut sql, mut data) = (text.statement(&variables), Vec::new());
        let words = sql.to_lowercase().split_whitespace().collect::<Vec<_>>().join(" ");
        if words.starts_with("copy") && words.contains("from stdin") {
            data = text.copy_data().into();
        } else if words.starts_with("copy")
            && let Some((before, path)) = sql.split_once('\'')
            && let Some((path, after)) = path.split_once('\'')
            && let Ok(contents) = std::fs::read(path)
        {
            (sql, data) = (format!("{before}STDIN{after}"), contents);
        }
        steps.push(Step::Statement { line, sql, data });
    }
}

struct Text<'a> {
    rest: &'a str,
}

impl<'a> Text<'a> {
    fn take(&mut self, length: usize) -> &'a str {
        let (taken, rest) = self.rest.split_at(length.min(self.rest.len()));
        self.rest = rest;
        taken
    }

    fn line(&mut self) -> &'a str {
        self.take(self.rest.find('\n').map_or(usize::MAX, |end| end + 1))
    }

    fn skip_blanks(&mut self) {
        self.rest = self.rest.trim_start();
        while self.rest.starts_with("--") || self.rest.starts_with("/*") {
            self.token();
            self.rest = self.rest.trim_start();
        }
    }

    /// A COPY that is meant to fail at once has no data, and then a comment or another COPY follows.
    fn copy_data(&mut self) -> &'a str {
        self.line();
        let next = self.rest.trim_start().get(..5).unwrap_or_default().to_lowercase();
        match format!("\n{}", self.rest).find("\n\\.\n") {
            Some(end) if !["copy ", "-- "].iter().any(|start| next.starts_with(start)) => {
                &self.take(end + 3)[..end]
            }
            _ => "",
        }
    }

    fn statement(&mut self, variables: &HashMap<String, String>) -> String {
        let (mut sql, mut parentheses, mut blocks) = (String::new(), 0, 0);
        while !self.rest.is_empty() {
            let token = self.token();
            match &*token.to_lowercase() {
                ";" if parentheses <= 0 && blocks == 0 => break,
                "\\" if self.rest.starts_with(';') => {
                    sql += self.take(1);
                    continue;
                }
                "\\" => {
                    self.line();
                    break;
                }
                "(" => parentheses += 1,
                ")" => parentheses -= 1,
                "atomic" if sql.trim_end().to_lowercase().ends_with("begin") => blocks += 1,
                "case" if blocks > 0 => blocks += 1,
                "end" if blocks > 0 => blocks -= 1,
                ":" => {
                    let mut ahead = Text { rest: self.rest };
                    let name = ahead.token();
                    if let Some(value) = variables.get(name.trim_matches('\'')) {
                        sql += &name.replace(name.trim_matches('\''), value);
                        self.rest = ahead.rest;
                        continue;
                    }
                }
                _ => {}
            }
            sql += token;
        }
        sql
    }

    /// A word, a quoted text, a comment, or else one character.
    fn token(&mut self) -> &'a str {
        let rest = self.rest;
        let is_letter = |letter: char| letter.is_alphanumeric() || letter == '_';
        let word = |from: usize| rest[from..].find(|c| !is_letter(c)).unwrap_or(rest.len()) + from;
        let through = |from: usize, end: &str| {
            rest[from..].find(end).map_or(rest.len(), |at| from + at + end.len())
        };
        let length = match rest.as_bytes() {
            [] => 0,
            [b'-', b'-', ..] => through(0, "\n"),
            [b'/', b'*', ..] => (2..=rest.len())
                .filter_map(|end| rest.get(..end).filter(|comment| comment.ends_with("*/")))
                .find(|comment| comment.matches("/*").count() <= comment.matches("*/").count())
                .map_or(rest.len(), str::len),
            [b':', b':', ..] => 2,
            [b'\'' | b'"', ..] => through(1, &rest[..1]),
            [b'e' | b'E', b'\'', ..] => {
                let (bytes, mut at) = (rest.as_bytes(), 2);
                while at < bytes.len() && (bytes[at] != b'\'' || bytes[at..].starts_with(b"''")) {
                    at += if matches!(bytes[at], b'\\' | b'\'') { 2 } else { 1 };
                }
                at + 1
            }
            [b'$', ..] if rest.as_bytes().get(word(1)) == Some(&b'$') => {
                through(word(1) + 1, &rest[..=word(1)])
            }
            _ => word(0).max(rest.chars().next().map_or(0, char::len_utf8)),
        };
        self.take(length)
    }
}
