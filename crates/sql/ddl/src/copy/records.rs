//! Making a row of one *record* of COPY's input: a line without its end, or a binary tuple.

use std::borrow::Cow;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidepool_catalog::Table;
use tidepool_query::workers::decode;
use tidepool_query::{Expression, Host, TableLayout};
use tidepool_types::{Context, Result, SqlError, SqlState, Value, bail, checked_utf8, sql_error};

use super::format::{BINARY_SIGNATURE, Fields, Format, Syntax};

/// Spreadsheets put it at the start of a file in UTF-8.
pub const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

#[derive(Clone, Serialize, Deserialize)]
pub struct Parser {
    pub table: Arc<Table>,
    pub columns: Vec<u16>,
    pub format: Format,
    pub filter: Option<Arc<Expression>>,
    pub line_number: u64,
    /// Of the last record.
    #[serde(skip)]
    pub fields: Fields,
}

impl Parser {
    /// `defaults` is a row that has those, encoded, or is empty if they are yet to be computed. Returns whether the row is wanted.
    pub async fn make_row(
        &mut self,
        host: &mut dyn Host,
        layout: &TableLayout,
        (defaults, record): (&[u8], &[u8]),
        values: &mut Vec<Value>,
    ) -> Result<bool> {
        self.split(record)?;
        match defaults {
            [] => values.clear(),
            _ => *values = decode(defaults)?,
        }
        self.convert(values, host.context())?;
        if defaults.is_empty() {
            layout.fill_defaults(host, values).await?;
        }
        match &self.filter {
            Some(filter) => Ok(filter.evaluate(host, values).await?.is_true()),
            None => Ok(true),
        }
    }

    /// Escapes stand for bytes of UTF-8, so the fields are checked only once those are decoded.
    pub fn in_utf8<'a>(&self, line: &'a [u8]) -> Result<Cow<'a, [u8]>> {
        Ok(match self.format.encoding.is_converted() {
            true => Cow::Owned(self.format.encoding.decode(line)?.into_owned().into_bytes()),
            false => Cow::Borrowed(line),
        })
    }

    fn split(&mut self, mut record: &[u8]) -> Result<()> {
        if self.format.syntax == Syntax::Binary {
            self.fields.clear();
            return read_tuple(&mut record, |field| self.fields.push(field)).transpose().map(drop);
        }
        self.format.split(&self.in_utf8(record)?, &mut self.fields)?;
        if self.columns.is_empty() && record.is_empty() {
            self.fields.clear();
        }
        Ok(())
    }

    /// Turns the line's fields into a value for each of the table's columns.
    fn convert(&self, values: &mut Vec<Value>, context: &Context) -> Result<()> {
        if self.fields.len() > self.columns.len() {
            bail!(BAD_COPY_FILE_FORMAT, "extra data after last expected column");
        }
        values.resize(self.table.columns.len(), Value::Null);
        let mut fields = self.fields.iter();
        for &position in &self.columns {
            let column = self.table.column(position);
            let value = match fields.next() {
                None => bail!(BAD_COPY_FILE_FORMAT, "missing data for column \"{}\"", column.name),
                Some(None) => continue,
                Some(Some(bytes)) if self.format.syntax == Syntax::Binary => {
                    Value::from_binary(bytes, &column.data_type, context)
                }
                Some(Some(bytes)) => checked_utf8(bytes)
                    .and_then(|text| Value::parse(text, &column.data_type, context)),
            };
            values[usize::from(position)] = value.map_err(|error| {
                error.with_context(format_args!(
                    "COPY {}, line {}, column {}",
                    self.table.name, self.line_number, column.name
                ))
            })?;
        }
        Ok(())
    }

    pub fn likely_cause(&self, error: &SqlError) -> Option<&'static str> {
        let first = self.fields.iter().next().flatten().unwrap_or_default();
        let is_unsplit = self.fields.len() == 1 && self.columns.len() > 1;
        match error.state {
            SqlState::CHARACTER_NOT_IN_REPERTOIRE | SqlState::UNTRANSLATABLE_CHARACTER => Some(
                "Name the file's encoding, as in ENCODING 'WIN1252'. Convert UTF-16 to UTF-8 first.",
            ),
            _ if is_unsplit && first.trim_ascii().is_empty() => {
                Some("The line is empty. A file may have no blank lines, even at its end.")
            }
            _ if is_unsplit && first.iter().any(|byte| b";,|\t".contains(byte)) => {
                Some("The line is one field. Name the file's delimiter, as in DELIMITER ';'.")
            }
            _ if self.line_number == 1 && first.starts_with(BYTE_ORDER_MARK) => {
                Some("The file begins with a byte order mark. Save it without one.")
            }
            _ => None,
        }
    }
}

fn read_number<const BYTES: usize>(input: &mut &[u8]) -> Option<[u8; BYTES]> {
    input.split_off(..BYTES)?.try_into().ok()
}

/// `None` if the header has not all come.
pub fn read_binary_header(input: &mut &[u8]) -> Option<Result<()>> {
    let is_signed = input.split_off(..BINARY_SIGNATURE.len())? == BINARY_SIGNATURE;
    let critical_flags = u32::from_be_bytes(read_number(input)?) >> 16;
    if !is_signed || critical_flags != 0 {
        return Some(Err(sql_error!(BAD_COPY_FILE_FORMAT, "COPY file signature not recognized")));
    }
    let extension = u32::from_be_bytes(read_number(input)?);
    input.split_off(..extension as usize).map(|_| Ok(()))
}

/// Whether the next tuple is a row and not the end, or `None` if it has not all come.
pub fn read_tuple(input: &mut &[u8], mut take: impl FnMut(Option<&[u8]>)) -> Option<Result<bool>> {
    let count = i16::from_be_bytes(read_number(input)?);
    for _ in 0..count {
        match i32::from_be_bytes(read_number(input)?) {
            -1 => take(None),
            ..-1 => return Some(Err(sql_error!(BAD_COPY_FILE_FORMAT, "invalid field size"))),
            length => take(Some(input.split_off(..length as usize)?)),
        }
    }
    Some(Ok(count != -1))
}
