//! COPY FROM: bytes, in pieces of any size, to rows.

use std::sync::Arc;

use tidepool_base::Row;
use tidepool_catalog::{InUse, Privileges, Table};
use tidepool_query::workers::encode;
use tidepool_query::{
    CopyProgress, Event, Expression, Host, Inserter, Purpose, Reach, RelationUse, TableLayout,
    TableWriter, ast,
};
use tidepool_types::{
    Result, SqlError, SqlState, Type, Value, Volatility, bail, checked_utf8, sql_error,
};

use super::chunks::{Brief, Chunks, LONGEST_RECORD_BYTES};
use super::copied_columns;
use super::format::{Fields, Format, Header, Search, Syntax};
use super::records::{BYTE_ORDER_MARK, Parser, read_binary_header, read_tuple};
use crate::bulk::{Loaded, Loader};
use crate::context::Ddl;
use crate::syntax::{inner, required};

/// A line may spell a row in several times the row's size.
const MAX_LINE_BYTES: usize = 4 * Row::MAX_BYTES;
/// A load whose workers have failed so often goes on without.
const MOST_TEAMS: u32 = 8;
const ROWS_ONE_BY_ONE: u64 = 16;

pub struct CopyIn {
    parser: Parser,
    destination: Destination,
    /// What has come but is not yet a whole line.
    pending: Vec<u8>,
    search: Search,
    stage: Stage,
    is_first: bool,
    values: Vec<Value>,
    /// While workers store the records.
    chunks: Option<Box<Chunks>>,
    teams_left: u32,
    /// Whether a default draws from a sequence, or otherwise needs this session.
    computes_defaults: bool,
    progress: CopyProgress,
}

enum Destination {
    Loader(Box<Loader>),
    /// One row after another, for triggers, functions and deferred foreign keys to see.
    Writer {
        writer: Box<TableWriter>,
        rows: u64,
        /// Takes the rows after the first few, if nothing could tell. With the line of each that it holds.
        inserter: Option<(Inserter, Vec<u64>)>,
        _in_use: InUse,
    },
}

impl Destination {
    fn layout(&self) -> &TableLayout {
        match self {
            Destination::Loader(loader) => loader.layout(),
            Destination::Writer { writer, .. } => writer.named_layout(),
        }
    }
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
        let tested = table.live_columns().map(|it| it.0);
        let tested =
            Vec::from_iter(tested.filter(|&at| filter.iter().any(|it| it.uses_column(at))));
        for &position in &tested {
            ddl.catalog().require_on_column(ddl.role, &table, position, Privileges::SELECT)?;
        }
        let using = |privilege, columns| RelationUse { relation: id, privilege, columns };
        let mut uses = vec![using(Privileges::INSERT, None)];
        uses.extend((!tested.is_empty()).then(|| using(Privileges::SELECT, Some(tested))));
        ddl.host.audit(Reach::Named, &uses).await?;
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
        let suits_workers = ddl.host.parallelism().maintenance_workers > 1
            && !table.is_temporary()
            && layout.stores_rows_by_itself()
            && filter.iter().all(Expression::is_self_contained);
        let (teams_left, computes_defaults) =
            (if suits_workers { MOST_TEAMS } else { 0 }, !layout.is_self_contained());
        let progress = CopyProgress { table: id, ..CopyProgress::default() };
        ddl.host.show_copy_progress(progress);
        let destination = match is_watched {
            true => {
                let _in_use = ddl.session.start_using(&[id.table_lock()].into());
                let is_unseen = filter.iter().all(Expression::is_self_contained);
                let inserter =
                    Inserter::new(&layout).filter(|_| is_unseen).map(|it| (it, Vec::new()));
                let mut writer = TableWriter::new(layout);
                writer.begin(ddl.host, Event::Insert).await?;
                Destination::Writer { writer: Box::new(writer), rows: 0, inserter, _in_use }
            }
            false => Destination::Loader(Box::new(Loader::new(
                &ddl,
                layout,
                filter.iter().any(Expression::calls_functions),
            ))),
        };
        let has_header = format.syntax == Syntax::Binary || format.header != Header::Absent;
        let (filter, fields) = (filter.map(Arc::new), Fields::default());
        Ok(CopyIn {
            parser: Parser { table, columns, format, filter, line_number: 0, fields },
            destination,
            pending: Vec::new(),
            search: Search::default(),
            stage: if has_header { Stage::Header } else { Stage::Rows },
            is_first,
            values: Vec::new(),
            chunks: None,
            teams_left,
            computes_defaults,
            progress,
        })
    }

    pub fn column_count(&self) -> usize {
        self.parser.columns.len()
    }

    pub fn is_binary(&self) -> bool {
        self.parser.format.syntax == Syntax::Binary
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
            match taken.map_err(|error| self.locate(error)) {
                Ok(Taken::Record(record)) => self.take_in(&mut ddl, record).await?,
                Ok(Taken::Other) => {}
                Ok(Taken::Nothing) => break,
                // An earlier line's error comes first.
                Err(error) => {
                    return Box::pin(self.catch_up(&mut ddl)).await.and(Err(error));
                }
            }
        }
        self.progress.bytes += bytes.len() as u64;
        ddl.host.show_copy_progress(
            self.progress_with(self.chunks.as_ref().map(|it| it.done).unwrap_or_default()),
        );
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

    fn progress_with(&self, more: CopyProgress) -> CopyProgress {
        let own = self.progress;
        CopyProgress {
            rows: own.rows + more.rows,
            excluded_rows: own.excluded_rows + more.excluded_rows,
            ..own
        }
    }

    fn expect_no_more(&self, bytes: &[u8]) -> Result<()> {
        if self.is_binary() && !bytes.is_empty() {
            bail!(BAD_COPY_FILE_FORMAT, "received copy data after EOF marker");
        }
        // Other writers of CSV don't quote such a value, and PostgreSQL 15 drops the rows after it.
        if self.parser.format.syntax == Syntax::Csv && !bytes.trim_ascii().is_empty() {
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
        match (self.stage, self.parser.format.syntax) {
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
        Box::pin(self.catch_up(&mut Ddl::new(host))).await?;
        match self.destination {
            Destination::Loader(loader) => loader.finish(&mut Ddl::new(host), may_commit).await,
            Destination::Writer { mut writer, rows, _in_use, .. } => {
                writer.finish(host).await.map(|()| Loaded { rows, has_committed: false })
            }
        }
    }

    fn take_line<'a>(&mut self, rest: &mut &'a [u8]) -> Result<Taken<'a>> {
        let Some((end, next)) = self.parser.format.find_line_end(rest, &mut self.search)? else {
            return Ok(Taken::Nothing);
        };
        let line = &rest[..end];
        *rest = &rest[next..];
        self.parser.line_number += 1;
        // In CSV it is data, unless a line's end follows.
        if line == b"\\." && (next > end || self.parser.format.syntax == Syntax::Text) {
            if std::mem::replace(&mut self.stage, Stage::Ended) == Stage::Header {
                self.check_header(b"")?;
            }
            return Ok(Taken::Other);
        }
        if std::mem::replace(&mut self.stage, Stage::Rows) == Stage::Header {
            return self.check_header(&self.parser.in_utf8(line)?).map(|()| Taken::Other);
        }
        Ok(Taken::Record(line))
    }

    fn check_header(&mut self, line: &[u8]) -> Result<()> {
        // A header that is not checked for its encoding could hide that the file is in UTF-16.
        let line = checked_utf8(line)?.as_bytes();
        if self.parser.format.header != Header::MustMatch {
            return Ok(());
        }
        self.parser
            .format
            .split(line.strip_prefix(BYTE_ORDER_MARK).unwrap_or(line), &mut self.parser.fields)?;
        let (given, expected) = (self.parser.fields.len(), self.parser.columns.len());
        if given != expected {
            bail!(
                BAD_COPY_FILE_FORMAT,
                "wrong number of fields in header line: got {given}, expected {expected}"
            );
        }
        for (number, (field, &position)) in
            (1..).zip(self.parser.fields.iter().zip(&self.parser.columns))
        {
            let expected = &self.parser.table.column(position).name;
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

    fn take_tuple<'a>(&mut self, rest: &mut &'a [u8]) -> Result<Taken<'a>> {
        let mut input = *rest;
        let goes_on = match self.stage {
            Stage::Header => read_binary_header(&mut input).map(|header| header.map(|()| true)),
            _ => read_tuple(&mut input, |_| {}),
        };
        let Some(goes_on) = goes_on.transpose()? else { return Ok(Taken::Nothing) };
        let (record, is_row) =
            (&rest[..rest.len() - input.len()], goes_on && self.stage == Stage::Rows);
        self.stage = if goes_on { Stage::Rows } else { Stage::Ended };
        (*rest, self.parser.line_number) = (input, self.parser.line_number + u64::from(is_row));
        Ok(if is_row { Taken::Record(record) } else { Taken::Other })
    }

    /// Stores a record, or has a worker do so.
    async fn take_in(&mut self, ddl: &mut Ddl<'_>, record: &[u8]) -> Result<()> {
        let is_followed = match &self.destination {
            Destination::Loader(loader) if loader.admits_workers() => {
                loader.is_followed(ddl).await?
            }
            _ => false,
        };
        if is_followed || record.len() > LONGEST_RECORD_BYTES {
            Box::pin(self.take_back_chunks(ddl)).await?;
        }
        let Some(chunks) = &mut self.chunks else {
            if let Err(error) = self.store(ddl, (&[], record)).await {
                return Box::pin(self.flush_inserter(ddl)).await.and(Err(self.locate(error)));
            }
            if let (Destination::Loader(loader), None, 1..) =
                (&mut self.destination, &self.chunks, self.teams_left)
                && loader.admits_workers()
                && !is_followed
            {
                let trees = Box::pin(loader.trees_for_workers(ddl)).await?;
                let brief =
                    Brief { parser: self.parser.clone(), layout: loader.layout().clone(), trees };
                self.chunks = Box::pin(Chunks::start(ddl, &brief)).await?.map(Box::new);
                self.teams_left -= 1;
            }
            return Ok(());
        };
        let mut defaults = Vec::new();
        if self.computes_defaults {
            self.values.fill(Value::Null);
            self.destination.layout().fill_defaults(ddl.host, &mut self.values).await?;
            defaults = encode(&self.values)?;
        }
        if chunks.push(self.parser.line_number, &defaults, record)
            && Box::pin(chunks.send(ddl)).await.is_err()
        {
            Box::pin(self.take_back_chunks(ddl)).await?;
        }
        Ok(ddl.transaction.breathe().await?)
    }

    /// Stores all records that have been read.
    async fn catch_up(&mut self, ddl: &mut Ddl<'_>) -> Result<()> {
        self.take_back_chunks(ddl).await?;
        self.flush_inserter(ddl).await
    }

    async fn flush_inserter(&mut self, ddl: &mut Ddl<'_>) -> Result<()> {
        let Destination::Writer { inserter: Some((inserter, lines)), writer, rows, .. } =
            &mut self.destination
        else {
            return Ok(());
        };
        let (lines, mut inserted) = (std::mem::take(lines), 0);
        if !lines.is_empty()
            && let Err(error) = inserter.flush(ddl.host, writer, &mut inserted).await
        {
            let Some(line) = lines.get(inserted) else { return Err(error) };
            return Err(
                error.with_context(format_args!("COPY {}, line {line}", self.parser.table.name))
            );
        }
        *rows += inserted as u64;
        Ok(())
    }

    async fn take_back_chunks(&mut self, ddl: &mut Ddl<'_>) -> Result<()> {
        let (Some(chunks), Destination::Loader(loader)) =
            (self.chunks.take(), &mut self.destination)
        else {
            return Ok(());
        };
        let ((done, left), last_line) = (chunks.take_back(ddl).await?, self.parser.line_number);
        loader.count_rows_of_workers(done.rows);
        self.progress = self.progress_with(done);
        for chunk in left {
            for (line, record) in (chunk.first_line..).zip(chunk.records.iter()) {
                self.parser.line_number = line;
                self.store(ddl, record).await.map_err(|error| self.locate(error))?;
            }
        }
        self.parser.line_number = last_line;
        Ok(())
    }

    /// See [`Parser::make_row`].
    async fn store(&mut self, ddl: &mut Ddl<'_>, record: (&[u8], &[u8])) -> Result<()> {
        if !self
            .parser
            .make_row(ddl.host, self.destination.layout(), record, &mut self.values)
            .await?
        {
            self.progress.excluded_rows += 1;
            return Ok(ddl.transaction.breathe().await?);
        }
        self.progress.rows += 1;
        match &mut self.destination {
            Destination::Loader(loader) => loader.push_whole(ddl, &mut self.values).await,
            Destination::Writer {
                inserter: Some((inserter, lines)),
                rows: ROWS_ONE_BY_ONE..,
                ..
            } => {
                lines.push(self.parser.line_number);
                match inserter.push(&mut self.values) {
                    true => Box::pin(self.flush_inserter(ddl)).await,
                    false => Ok(ddl.transaction.breathe().await?),
                }
            }
            Destination::Writer { writer, rows, .. } => {
                ddl.transaction.breathe().await?;
                *rows += u64::from(Box::pin(writer.insert(ddl.host, &mut self.values)).await?);
                Ok(())
            }
        }
    }

    /// Adds the line to an error, unless the error is about rows that came before it.
    fn locate(&self, error: SqlError) -> SqlError {
        let error = match self.parser.likely_cause(&error) {
            Some(hint) if error.hint.is_none() && !self.is_binary() => error.with_hint(hint),
            _ => error,
        };
        let is_located = error.context.as_ref().is_some_and(|context| context.starts_with("COPY "));
        let is_late = matches!(self.destination, Destination::Loader(_))
            && error.state == SqlState::UNIQUE_VIOLATION;
        if is_located || is_late {
            error
        } else {
            error.with_context(format_args!(
                "COPY {}, line {}",
                self.parser.table.name, self.parser.line_number
            ))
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

enum Taken<'a> {
    /// A line without its end, or a binary tuple.
    Record(&'a [u8]),
    Other,
    /// More input is needed.
    Nothing,
}
