//! COPY FROM: bytes, in pieces of any size, to rows.

use std::borrow::Cow;
use std::sync::Arc;

use tidepool_base::Row;
use tidepool_catalog::{InUse, Privileges, Table};
use tidepool_query::{Event, Expression, Host, Purpose, TableLayout, TableWriter, ast};
use tidepool_types::{
    Context, Result, SqlError, SqlState, Type, Value, Volatility, bail, checked_utf8, sql_error,
};

use super::copied_columns;
use super::format::{BINARY_SIGNATURE, Fields, Format, Header, Search, Syntax};
use crate::bulk::{Loaded, Loader};
use crate::context::Ddl;
use crate::syntax::{inner, required};

/// A line may spell a row in several times the row's size.
const MAX_LINE_BYTES: usize = 4 * Row::MAX_BYTES;
/// Spreadsheets put it at the start of a file in UTF-8.
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

pub struct CopyIn {
    table: Arc<Table>,
    columns: Vec<u16>,
    format: Format,
    filter: Option<Expression>,
    destination: Destination,
    /// What has come but is not yet a whole line.
    pending: Vec<u8>,
    search: Search,
    stage: Stage,
    is_first: bool,
    line_number: u64,
    fields: Fields,
    values: Vec<Value>,
}

enum Destination {
    Loader(Box<Loader>),
    /// One row after another, for triggers, functions and deferred foreign keys to see.
    Writer {
        writer: Box<TableWriter>,
        rows: u64,
        _in_use: InUse,
    },
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Header,
    Rows,
    /// The end marker has come. As in PostgreSQL, more text is ignored. More CSV or binary data is refused.
    Ended,
}

impl CopyIn {
    /// `is_first` says that the transaction is an implicit one, and has run nothing else.
    pub async fn start(
        host: &mut dyn Host,
        statement: &ast::CopyStmt,
        is_first: bool,
    ) -> Result<CopyIn> {
        let ddl = Ddl::begin(host).await?;
        ddl.session.current().await?;
        let id = ddl.enter_relation(&statement.relation, true).await?;
        let Ok(table) = ddl.plain_table(id) else {
            let has_trigger =
                ddl.catalog().view(id).is_some_and(|it| it.triggers.iter().any(|it| it.on_insert));
            crate::syntax::refuse(has_trigger, "COPY into a view")?;
            bail!(
                WRONG_OBJECT_TYPE,
                "cannot copy to \"{}\", which is not a table",
                required(&statement.relation)?.relname
            );
        };
        if ddl.host.is_read_only() && !table.is_temporary() {
            bail!(READ_ONLY_SQL_TRANSACTION, "cannot execute COPY FROM in a read-only transaction");
        }
        let named = crate::syntax::strings(&statement.attlist);
        for (position, _) in table
            .live_columns()
            .filter(|it| named.is_empty() || named.contains(&it.1.name.as_str()))
        {
            ddl.catalog().require_on_column(ddl.role, &table, position, Privileges::INSERT)?;
        }

        crate::syntax::refuse(
            ddl.catalog().applies_policies(ddl.role, &table),
            "COPY FROM under row-level security",
        )?;
        let columns = copied_columns(statement, &table.name, &table.columns)?;
        let names: Vec<&str> =
            columns.iter().map(|&position| table.column(position).name.as_str()).collect();
        let format = Format::new(statement, &names, ddl.host.context().client_encoding)?;
        if format.freezes && !ddl.session.is_new_tree(table.tree) {
            bail!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "cannot perform COPY FREEZE because the table was not created or truncated in the current subtransaction"
            );
        }
        let filter = bind_filter(&ddl, statement, &table)?;
        let is_generated = |at| {
            matches!(table.column(at).default, Some(tidepool_catalog::ColumnDefault::Generated(_)))
        };
        if filter.iter().flat_map(Expression::reads).any(is_generated) {
            tidepool_types::bail!(
                INVALID_COLUMN_REFERENCE,
                "generated columns are not supported in COPY FROM WHERE conditions"
            );
        }
        let layout = TableLayout::new(&ddl.environment(), &table, &columns)?;
        let is_watched = !Loader::suits(&layout)
            || filter.iter().any(|it| it.volatility() == Volatility::Volatile);
        let destination = match is_watched {
            true => {
                let _in_use = ddl.session.start_using(&[id.table_lock()].into());
                let mut writer = TableWriter::new(layout);
                writer.begin(ddl.host, Event::Insert).await?;
                Destination::Writer { writer: Box::new(writer), rows: 0, _in_use }
            }
            false => Destination::Loader(Box::new(Loader::new(
                &ddl,
                layout,
                filter.iter().any(Expression::calls_functions),
            ))),
        };
        let has_header = format.syntax == Syntax::Binary || format.header != Header::Absent;
        Ok(CopyIn {
            table,
            columns,
            format,
            filter,
            destination,
            pending: Vec::new(),
            search: Search::default(),
            stage: if has_header { Stage::Header } else { Stage::Rows },
            is_first,
            line_number: 0,
            fields: Fields::default(),
            values: Vec::new(),
        })
    }

    pub fn column_count(&self) -> usize {
        self.columns.len()
    }

    pub fn is_binary(&self) -> bool {
        self.format.syntax == Syntax::Binary
    }

    /// After an error, the statement has failed and nothing more may be called.
    pub async fn feed(&mut self, host: &mut dyn Host, bytes: &[u8]) -> Result<()> {
        if self.stage == Stage::Ended {
            return self.expect_no_more(bytes);
        }
        let mut pending = std::mem::take(&mut self.pending);
        pending.extend_from_slice(bytes);
        let (mut ddl, mut rest) = (Ddl::new(host), &pending[..]);
        while self.stage != Stage::Ended {
            let taken = match self.is_binary() {
                true => self.take_tuple(&mut rest),
                false => self.take_line(&mut rest),
            };
            match taken.map_err(|error| self.locate(error))? {
                Taken::Row => self.store(&mut ddl).await.map_err(|error| self.locate(error))?,
                Taken::Other => {}
                Taken::Nothing => break,
            }
        }
        if self.stage == Stage::Ended {
            return self.expect_no_more(rest);
        }
        if rest.len() > MAX_LINE_BYTES {
            bail!(
                PROGRAM_LIMIT_EXCEEDED,
                "a line of COPY data may have at most {MAX_LINE_BYTES} bytes"
            );
        }
        pending.drain(..pending.len() - rest.len());
        self.pending = pending;
        Ok(())
    }

    fn expect_no_more(&self, bytes: &[u8]) -> Result<()> {
        if self.is_binary() && !bytes.is_empty() {
            bail!(BAD_COPY_FILE_FORMAT, "received copy data after EOF marker");
        }
        // Other writers of CSV don't quote such a value, and PostgreSQL 15 drops the rows after it.
        if self.format.syntax == Syntax::Csv && !bytes.trim_ascii().is_empty() {
            let error = sql_error!(BAD_COPY_FILE_FORMAT, "received copy data after EOF marker");
            return Err(self.locate(
                error.with_hint("A line of \\. ends the data. Quote it if it is a value."),
            ));
        }
        Ok(())
    }

    /// `is_last` says that the transaction commits next. A COPY that is all of its transaction may
    /// commit by itself, which is much cheaper than locking each key first.
    pub async fn finish(mut self, host: &mut dyn Host, is_last: bool) -> Result<Loaded> {
        let may_commit = self.is_first && is_last;
        self.search.is_at_end = true;
        self.feed(host, &[]).await?;
        match (self.stage, self.format.syntax) {
            (Stage::Header, Syntax::Binary) => {
                bail!(BAD_COPY_FILE_FORMAT, "COPY file signature not recognized")
            }
            // No line at all is no header either.
            (Stage::Header, _) if self.pending.is_empty() => {
                self.check_header(b"").map_err(|error| error.with_hint("The file is empty."))?
            }
            _ if self.stage == Stage::Ended || self.pending.is_empty() => {}
            (_, Syntax::Csv) => bail!(BAD_COPY_FILE_FORMAT, "unterminated CSV quoted field"),
            _ => bail!(BAD_COPY_FILE_FORMAT, "unexpected EOF in COPY data"),
        }
        match self.destination {
            Destination::Loader(loader) => loader.finish(&mut Ddl::new(host), may_commit).await,
            Destination::Writer { mut writer, rows, _in_use } => {
                writer.finish(host).await.map(|()| Loaded { rows, has_committed: false })
            }
        }
    }

    fn take_line(&mut self, rest: &mut &[u8]) -> Result<Taken> {
        let Some((end, next)) = self.format.find_line_end(rest, &mut self.search)? else {
            return Ok(Taken::Nothing);
        };
        let line = &rest[..end];
        *rest = &rest[next..];
        self.line_number += 1;
        // In CSV it is data, unless a line's end follows.
        if line == b"\\." && (next > end || self.format.syntax == Syntax::Text) {
            if std::mem::replace(&mut self.stage, Stage::Ended) == Stage::Header {
                self.check_header(b"")?;
            }
            return Ok(Taken::Other);
        }
        // Escapes stand for bytes of UTF-8, so the fields are checked only once those are decoded.
        let line = match self.format.encoding.is_converted() {
            true => Cow::Owned(self.format.encoding.decode(line)?.into_owned().into_bytes()),
            false => Cow::Borrowed(line),
        };
        if std::mem::replace(&mut self.stage, Stage::Rows) == Stage::Header {
            return self.check_header(&line).map(|()| Taken::Other);
        }
        self.format.split(&line, &mut self.fields)?;
        if self.columns.is_empty() && line.is_empty() {
            self.fields.clear();
        }
        Ok(Taken::Row)
    }

    fn check_header(&mut self, line: &[u8]) -> Result<()> {
        // A header that is not checked for its encoding could hide that the file is in UTF-16.
        let line = checked_utf8(line)?.as_bytes();
        if self.format.header != Header::MustMatch {
            return Ok(());
        }
        self.format.split(line.strip_prefix(BYTE_ORDER_MARK).unwrap_or(line), &mut self.fields)?;
        let (given, expected) = (self.fields.len(), self.columns.len());
        if given != expected {
            bail!(
                BAD_COPY_FILE_FORMAT,
                "wrong number of fields in header line: got {given}, expected {expected}"
            );
        }
        for (number, (field, &position)) in (1..).zip(self.fields.iter().zip(&self.columns)) {
            let expected = &self.table.column(position).name;
            if field != Some(expected.as_bytes()) {
                let given = String::from_utf8_lossy(field.unwrap_or_default());
                bail!(
                    BAD_COPY_FILE_FORMAT,
                    "column name mismatch in header line field {number}: got \"{given}\", expected \"{expected}\""
                );
            }
        }
        Ok(())
    }

    fn take_tuple(&mut self, rest: &mut &[u8]) -> Result<Taken> {
        let mut input = *rest;
        let taken = match self.stage {
            Stage::Header => {
                read_binary_header(&mut input).map(|header| header.map(|()| Stage::Rows))
            }
            _ => read_tuple(&mut input, &mut self.fields),
        };
        let Some(stage) = taken.transpose()? else { return Ok(Taken::Nothing) };
        let is_row =
            (std::mem::replace(&mut self.stage, stage), stage) == (Stage::Rows, Stage::Rows);
        (*rest, self.line_number) = (input, self.line_number + u64::from(is_row));
        Ok(if is_row { Taken::Row } else { Taken::Other })
    }

    async fn store(&mut self, ddl: &mut Ddl<'_>) -> Result<()> {
        self.convert(ddl.host.context())?;
        let layout = match &self.destination {
            Destination::Loader(loader) => loader.layout(),
            Destination::Writer { writer, .. } => writer.named_layout(),
        };
        layout.fill_defaults(ddl.host, &mut self.values).await?;
        if let Some(filter) = &self.filter
            && !filter.evaluate(ddl.host, &self.values).await?.is_true()
        {
            return Ok(ddl.transaction.breathe().await?);
        }
        match &mut self.destination {
            Destination::Loader(loader) => loader.push_whole(ddl, &mut self.values).await,
            Destination::Writer { writer, rows, .. } => {
                ddl.transaction.breathe().await?;
                *rows += u64::from(Box::pin(writer.insert(ddl.host, &mut self.values)).await?);
                Ok(())
            }
        }
    }

    /// Turns the line's fields into a value for each of the table's columns.
    fn convert(&mut self, context: &Context) -> Result<()> {
        if self.fields.len() > self.columns.len() {
            bail!(BAD_COPY_FILE_FORMAT, "extra data after last expected column");
        }
        self.values.clear();
        self.values.resize(self.table.columns.len(), Value::Null);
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
            self.values[usize::from(position)] = value.map_err(|error| {
                error.with_context(format_args!(
                    "COPY {}, line {}, column {}",
                    self.table.name, self.line_number, column.name
                ))
            })?;
        }
        Ok(())
    }

    fn likely_cause(&self, error: &SqlError) -> Option<&'static str> {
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

    /// Adds the line to an error, unless the error is about rows that came before it.
    fn locate(&self, error: SqlError) -> SqlError {
        let error = match self.likely_cause(&error) {
            Some(hint) if error.hint.is_none() && !self.is_binary() => error.with_hint(hint),
            _ => error,
        };
        let is_located = error.context.as_ref().is_some_and(|context| context.starts_with("COPY "));
        let is_late = matches!(self.destination, Destination::Loader(_))
            && error.state == SqlState::UNIQUE_VIOLATION;
        if is_located || is_late {
            error
        } else {
            error.with_context(format_args!("COPY {}, line {}", self.table.name, self.line_number))
        }
    }
}

fn bind_filter(
    ddl: &Ddl<'_>,
    statement: &ast::CopyStmt,
    table: &Table,
) -> Result<Option<Expression>> {
    let bind = |node| {
        Expression::for_table(node, &ddl.environment(), table, Purpose::Check, Some(&Type::Bool))
    };
    inner(&statement.where_clause).map(bind).transpose()
}

enum Taken {
    /// `fields` holds it.
    Row,
    Other,
    /// More input is needed.
    Nothing,
}

fn read_number<const BYTES: usize>(input: &mut &[u8]) -> Option<[u8; BYTES]> {
    input.split_off(..BYTES)?.try_into().ok()
}

/// `None` if the header has not all come.
fn read_binary_header(input: &mut &[u8]) -> Option<Result<()>> {
    let is_signed = input.split_off(..BINARY_SIGNATURE.len())? == BINARY_SIGNATURE;
    let critical_flags = u32::from_be_bytes(read_number(input)?) >> 16;
    if !is_signed || critical_flags != 0 {
        return Some(Err(sql_error!(BAD_COPY_FILE_FORMAT, "COPY file signature not recognized")));
    }
    let extension = u32::from_be_bytes(read_number(input)?);
    input.split_off(..extension as usize).map(|_| Ok(()))
}

/// The stage after the next tuple, or `None` if it has not all come.
fn read_tuple(input: &mut &[u8], fields: &mut Fields) -> Option<Result<Stage>> {
    let count = i16::from_be_bytes(read_number(input)?);
    fields.clear();
    for _ in 0..count {
        match i32::from_be_bytes(read_number(input)?) {
            -1 => fields.push(None),
            ..-1 => return Some(Err(sql_error!(BAD_COPY_FILE_FORMAT, "invalid field size"))),
            length => fields.push(Some(input.split_off(..length as usize)?)),
        }
    }
    Some(Ok(if count == -1 { Stage::Ended } else { Stage::Rows }))
}
