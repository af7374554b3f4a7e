//! COPY's text and CSV formats: the options, and lines to fields and back.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidepool_query::{NodeEnum, ast};
use tidepool_types::{Encoding, Result, SqlError, bail, sql_error};

use crate::syntax::{self, inner, option_boolean, option_text, refuse};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Syntax {
    Text,
    Csv,
    Binary,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Header {
    Absent,
    Present,
    MustMatch,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Format {
    pub syntax: Syntax,
    /// Of lines. The text within the binary format is always in the client's.
    pub encoding: Encoding,
    pub header: Header,
    /// FREEZE. Rows are never vacuumed, so it only limits which tables may be loaded.
    pub freezes: bool,
    delimiter: u8,
    null: Vec<u8>,
    quote: u8,
    escape: u8,
    /// These have an entry for each column that is copied.
    force_quote: Vec<bool>,
    force_not_null: Vec<bool>,
    force_null: Vec<bool>,
}

pub const BINARY_SIGNATURE: &[u8] = b"PGCOPY\n\xff\r\n\0";

impl Format {
    pub fn new(statement: &ast::CopyStmt, columns: &[&str], encoding: Encoding) -> Result<Format> {
        refuse(statement.is_program, "COPY with a program")?;
        if !statement.filename.is_empty() {
            let error = SqlError::unsupported("COPY with a file on the server");
            return Err(error.with_hint("Use STDIN or STDOUT, or psql's \\copy."));
        }
        let options = syntax::options(&statement.options)?;
        let find = |name: &str| options.iter().copied().find(|option| option.defname == name);
        let syntax = match find("format").map(option_text).transpose()?.as_deref() {
            None | Some("text") => Syntax::Text,
            Some("csv") => Syntax::Csv,
            Some("binary") => Syntax::Binary,
            Some(other) => bail!(INVALID_PARAMETER_VALUE, "COPY format \"{other}\" not recognized"),
        };
        let is_csv = syntax == Syntax::Csv;
        let mut format = Format {
            syntax,
            encoding,
            header: Header::Absent,
            freezes: false,
            delimiter: if is_csv { b',' } else { b'\t' },
            null: if is_csv { Vec::new() } else { b"\\N".to_vec() },
            quote: b'"',
            escape: b'"',
            force_quote: vec![false; columns.len()],
            force_not_null: vec![false; columns.len()],
            force_null: vec![false; columns.len()],
        };
        for option in &options {
            format.apply(option, statement.is_from, columns)?;
        }
        if find("escape").is_none() {
            format.escape = format.quote;
        }
        format.check()?;
        Ok(format)
    }

    fn apply(&mut self, option: &ast::DefElem, is_from: bool, columns: &[&str]) -> Result<()> {
        let name = option.defname.as_str();
        if self.syntax == Syntax::Binary && ["delimiter", "null", "header"].contains(&name) {
            bail!(SYNTAX_ERROR, "cannot specify {} in BINARY mode", name.to_uppercase());
        }
        let is_forcing = name.starts_with("force_");
        if self.syntax != Syntax::Csv && (is_forcing || ["quote", "escape"].contains(&name)) {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "COPY {} available only in CSV mode",
                name.replace('_', " ")
            );
        }
        if is_forcing && (name == "force_quote") == is_from {
            let (name, direction) = (name.replace('_', " "), if is_from { "TO" } else { "FROM" });
            bail!(FEATURE_NOT_SUPPORTED, "COPY {name} only available using COPY {direction}");
        }
        let byte = || match option_text(option)?.as_bytes() {
            &[byte] => Ok(byte),
            _ => bail!(FEATURE_NOT_SUPPORTED, "COPY {name} must be a single one-byte character"),
        };
        match name {
            "format" => {}
            "default" | "log_verbosity" | "on_error" | "reject_limit" => {
                refuse(true, format_args!("the COPY option {name}"))?
            }
            "freeze" => self.freezes = option_boolean(option)?,
            "delimiter" => self.delimiter = byte()?,
            "quote" => self.quote = byte()?,
            "escape" => self.escape = byte()?,
            "null" => self.null = option_text(option)?.into_bytes(),
            "header"
                if option_text(option).is_ok_and(|text| text.eq_ignore_ascii_case("match")) =>
            {
                refuse(!is_from, "HEADER MATCH in COPY TO")?;
                self.header = Header::MustMatch;
            }
            "header" if option_boolean(option)? => self.header = Header::Present,
            "header" => {}
            "force_quote" => self.force_quote = chosen(option, columns)?,
            "force_not_null" => self.force_not_null = chosen(option, columns)?,
            "force_null" => self.force_null = chosen(option, columns)?,
            "encoding" => match Encoding::named(&option_text(option)?)? {
                Some(encoding) => self.encoding = encoding,
                None => bail!(
                    INVALID_PARAMETER_VALUE,
                    "argument to option \"encoding\" must be a valid encoding name"
                ),
            },
            _ => {
                return Err(sql_error!(SYNTAX_ERROR, "option \"{name}\" not recognized")
                    .at(option.location));
            }
        }
        Ok(())
    }

    fn check(&self) -> Result<()> {
        let is_newline = |byte: &u8| matches!(byte, b'\r' | b'\n');
        let is_csv = self.syntax == Syntax::Csv;
        let delimiter = self.delimiter;
        if is_newline(&delimiter) {
            bail!(INVALID_PARAMETER_VALUE, "COPY delimiter cannot be newline or carriage return");
        }
        if self.null.iter().any(is_newline) {
            bail!(
                INVALID_PARAMETER_VALUE,
                "COPY null representation cannot use newline or carriage return"
            );
        }
        if !is_csv && matches!(delimiter, b'\\' | b'.' | b'a'..=b'z' | b'0'..=b'9') {
            bail!(INVALID_PARAMETER_VALUE, "COPY delimiter cannot be \"{}\"", delimiter as char);
        }
        if is_csv && delimiter == self.quote {
            bail!(INVALID_PARAMETER_VALUE, "COPY delimiter and quote must be different");
        }
        if self.null.contains(&delimiter) {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "COPY delimiter must not appear in the NULL specification"
            );
        }
        if is_csv && self.null.contains(&self.quote) {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "CSV quote character must not appear in the NULL specification"
            );
        }
        Ok(())
    }

    /// Where the line at the start of `input` ends and the next begins, going on from `search`.
    pub fn find_line_end(
        &self,
        input: &[u8],
        search: &mut Search,
    ) -> Result<Option<(usize, usize)>> {
        let is_csv = self.syntax == Syntax::Csv;
        let (quote, escape) = if is_csv { (self.quote, self.escape) } else { (b'\\', b'\\') };
        loop {
            let rest = &input[search.offset..];
            let found = match search.in_quotes {
                true => memchr::memchr2(quote, escape, rest),
                false => memchr::memchr3(b'\n', b'\r', quote, rest),
            };
            let Some(at) = found.map(|found| search.offset + found) else {
                let is_last_line = search.is_at_end && !search.in_quotes && !input.is_empty();
                search.offset = if is_last_line { 0 } else { input.len() };
                return Ok(is_last_line.then_some((input.len(), input.len())));
            };
            let (byte, next) = (input[at], input.get(at + 1));
            let escapes = byte == escape && (!is_csv || search.in_quotes && byte != quote);
            if (escapes || byte == b'\r') && next.is_none() && !search.is_at_end {
                search.offset = at;
                return Ok(None);
            }
            if byte == quote || byte == escape {
                search.offset = input.len().min(at + 1 + usize::from(escapes));
                search.in_quotes ^= is_csv && byte == quote;
                continue;
            }
            let is_pair = byte == b'\r' && next == Some(&b'\n') && search.line_end != Some(b"\r");
            let line_end: &[u8] = match byte {
                b'\n' => b"\n",
                _ if is_pair => b"\r\n",
                _ => b"\r",
            };
            if *search.line_end.get_or_insert(line_end) != line_end {
                let (how, what) = (
                    if is_csv { "unquoted" } else { "literal" },
                    if byte == b'\n' { "newline" } else { "carriage return" },
                );
                let error = sql_error!(BAD_COPY_FILE_FORMAT, "{how} {what} found in data");
                return Err(error.with_hint("All lines must end like the first."));
            }
            search.offset = 0;
            return Ok(Some((at, at + line_end.len())));
        }
    }

    /// Splits a line, without its newline, into `fields`.
    pub fn split(&self, line: &[u8], fields: &mut Fields) -> Result<()> {
        fields.clear();
        match self.syntax {
            Syntax::Csv => self.split_csv(line, fields),
            _ => self.split_text(line, fields),
        }
    }

    fn split_text(&self, mut rest: &[u8], fields: &mut Fields) -> Result<()> {
        loop {
            let (raw, start) = (rest, fields.bytes.len());
            let is_last = loop {
                let found = memchr::memchr2(self.delimiter, b'\\', rest);
                let (plain, special) = rest.split_at(found.unwrap_or(rest.len()));
                fields.bytes.extend_from_slice(plain);
                rest = special;
                match special {
                    [b'\\', escaped @ ..] => rest = unescape(escaped, &mut fields.bytes)?,
                    _ => break special.is_empty(),
                }
            };
            fields.end_field(start, raw[..raw.len() - rest.len()] == self.null);
            if is_last {
                return Ok(());
            }
            rest = &rest[1..];
        }
    }

    fn split_csv(&self, line: &[u8], fields: &mut Fields) -> Result<()> {
        let mut input = line.iter().copied().peekable();
        loop {
            let start = fields.bytes.len();
            let (mut in_quotes, mut was_quoted) = (false, false);
            let is_last = loop {
                let Some(mut byte) = input.next() else { break true };
                let is_special = |next: &u8| *next == self.escape || *next == self.quote;
                if in_quotes
                    && byte == self.escape
                    && let Some(escaped) = input.next_if(is_special)
                {
                    byte = escaped;
                } else if byte == self.quote {
                    (in_quotes, was_quoted) = (!in_quotes, true);
                    continue;
                } else if !in_quotes && byte == self.delimiter {
                    break false;
                }
                fields.bytes.push(byte);
            };
            if in_quotes {
                bail!(BAD_COPY_FILE_FORMAT, "unterminated CSV quoted field");
            }
            let is_forced = |forced: &[bool]| forced.get(fields.len()) == Some(&true);
            let may_be_null = if was_quoted {
                is_forced(&self.force_null)
            } else {
                !is_forced(&self.force_not_null)
            };
            fields.end_field(start, may_be_null && fields.bytes[start..] == self.null);
            if is_last {
                return Ok(());
            }
        }
    }

    /// Appends the field at `position` of a line. `None` is null.
    pub fn write_field(
        &self,
        position: usize,
        text: Option<&[u8]>,
        is_header: bool,
        line: &mut Vec<u8>,
    ) {
        if position > 0 {
            line.push(self.delimiter);
        }
        match (text, self.syntax) {
            (None, _) => line.extend_from_slice(&self.null),
            (Some(text), Syntax::Csv) => {
                self.write_csv(text, !is_header && self.force_quote[position], line);
            }
            (Some(text), _) => {
                for &byte in text {
                    match byte {
                        8..=13 => line.extend([b'\\', b"btnvfr"[usize::from(byte) - 8]]),
                        _ if byte == b'\\' || byte == self.delimiter => line.extend([b'\\', byte]),
                        _ => line.push(byte),
                    }
                }
            }
        }
    }

    fn write_csv(&self, text: &[u8], is_forced: bool, line: &mut Vec<u8>) {
        let is_special = |&byte: &u8| [self.delimiter, self.quote, b'\n', b'\r'].contains(&byte);
        let looks_like_the_end = self.force_quote.len() == 1 && text == b"\\.";
        if !(is_forced || looks_like_the_end || text == self.null || text.iter().any(is_special)) {
            return line.extend_from_slice(text);
        }
        line.push(self.quote);
        for &byte in text {
            if byte == self.quote || byte == self.escape {
                line.push(self.escape);
            }
            line.push(byte);
        }
        line.push(self.quote);
    }
}

fn chosen(option: &ast::DefElem, columns: &[&str]) -> Result<Vec<bool>> {
    let Some(NodeEnum::List(list)) = inner(&option.arg) else {
        return Ok(vec![true; columns.len()]);
    };
    let names = syntax::strings(&list.items);
    if let Some(name) = names.iter().find(|name| !columns.contains(name)) {
        let option = option.defname.to_uppercase();
        bail!(INVALID_COLUMN_REFERENCE, "{option} column \"{name}\" not referenced by COPY");
    }
    Ok(columns.iter().map(|column| names.contains(column)).collect())
}

/// Decodes what follows a backslash, and returns the rest.
fn unescape<'line>(input: &'line [u8], output: &mut Vec<u8>) -> Result<&'line [u8]> {
    let number = |digits: &'line [u8], radix, most| {
        let values = digits.iter().take(most).map_while(|&digit| char::from(digit).to_digit(radix));
        let (value, count) =
            values.fold((0, 0), |(value, count), digit| (value * radix + digit, count + 1));
        (value as u8, &digits[count..])
    };
    let (byte, rest) = match input {
        [] => return Ok(input),
        [b'.', ..] => bail!(BAD_COPY_FILE_FORMAT, "end-of-copy marker corrupt"),
        [b'0'..=b'7', ..] => number(input, 8, 3),
        [b'x', digit, ..] if digit.is_ascii_hexdigit() => number(&input[1..], 16, 2),
        [letter, rest @ ..] => match b"btnvfr".iter().position(|control| control == letter) {
            Some(control) => (8 + control as u8, rest),
            None => (*letter, rest),
        },
    };
    output.push(byte);
    Ok(rest)
}

/// How far the search for a line's end has come, so that a long line is read only once.
#[derive(Default)]
pub struct Search {
    offset: usize,
    in_quotes: bool,
    /// That of the first line.
    line_end: Option<&'static [u8]>,
    /// No more input will come, so the last line needs no end.
    pub is_at_end: bool,
}

/// The decoded fields of one line.
#[derive(Clone, Default)]
pub struct Fields {
    bytes: Vec<u8>,
    ranges: Vec<Option<Range<usize>>>,
}

impl Fields {
    pub fn clear(&mut self) {
        self.bytes.clear();
        self.ranges.clear();
    }

    pub fn push(&mut self, field: Option<&[u8]>) {
        let start = self.bytes.len();
        self.bytes.extend_from_slice(field.unwrap_or_default());
        self.end_field(start, field.is_none());
    }

    fn end_field(&mut self, start: usize, is_null: bool) {
        self.ranges.push((!is_null).then_some(start..self.bytes.len()));
    }

    pub fn len(&self) -> usize {
        self.ranges.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = Option<&[u8]>> {
        self.ranges.iter().map(|range| range.clone().map(|range| &self.bytes[range]))
    }
}
