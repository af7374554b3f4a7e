//! Results that are read a part at a time: by a portal, FETCH or a procedure's loop.

use std::rc::Rc;

use tidepool_query::ast::FetchDirection;
use tidepool_query::{Command, Execution, Host, Spool};
use tidepool_types::{Result, SqlError, Value, bail, sql_error};

use crate::rows::{Caller, Scroll, Sink, StoredRows};
use crate::statement::Action;
use crate::{Columns, Outcome, Prepared, Session};

pub(crate) struct Cursor {
    pub prepared: Rc<Prepared>,
    /// `None` if the statement returns no rows.
    pub columns: Option<Columns>,
    /// Until it has given its last row.
    running: Option<Box<Execution>>,
    /// All rows of a statement that is no plain query, and so was run to its end at once.
    returned: Option<Box<Spool>>,
    /// The rows that it keeps, which follow the first `skipped`. One that scrolls keeps all it has made.
    kept: StoredRows,
    skipped: u64,
    /// The number of the row last read, from 1, or one more than the last row's at the end.
    position: u64,
    /// Whether `position` is that of a row, and not before the first or after the last.
    is_on_row: bool,
    /// How the statement ended, if it has been run to its end already.
    pub outcome: Option<Outcome>,
    pub scroll: Scroll,
}

/// A FETCH, as a jump and then a number of steps that each give a row.
pub(crate) struct Movement {
    pub direction: FetchDirection,
    pub count: i64,
}

impl Cursor {
    pub async fn next(&mut self, session: &mut Session) -> Result<Option<&[Value]>> {
        let index = (self.position - self.skipped) as usize;
        if self.scroll == Scroll::Yes {
            self.keep(session, index + 1).await?;
        }
        let count = self.kept_count();
        if let Some(execution) = self.running.as_mut().filter(|_| self.scroll != Scroll::Yes) {
            let row = execution.next(session).await?;
            self.position += 1;
            self.skipped += 1;
            self.is_on_row = row.is_some();
            return Ok(row);
        }
        self.position += u64::from(index <= count);
        self.is_on_row = index < count;
        match &mut self.returned {
            Some(returned) => Box::pin(returned.row(index)).await,
            None => Ok(self.kept.rows.get(index).map(Vec::as_slice)),
        }
    }

    fn kept_count(&self) -> usize {
        self.returned.as_ref().map_or(self.kept.rows.len(), |returned| returned.count())
    }

    /// See [`Execution::fetch_first`].
    pub fn fetch_first(&mut self, rows: usize) {
        self.running.iter_mut().for_each(|execution| execution.fetch_first(rows));
    }

    /// See [`Execution::plan_for_first_rows`].
    pub fn declared(mut self) -> Cursor {
        self.running.iter_mut().for_each(|execution| execution.plan_for_first_rows());
        self
    }

    /// For WHERE CURRENT OF.
    pub async fn locked_value(
        &self,
        table: tidepool_catalog::ObjectId,
        position: u16,
    ) -> Result<Value> {
        match self.running.as_ref().filter(|_| self.scroll != Scroll::Yes) {
            Some(execution) => execution.locked_value(table, position).await,
            None => Err(SqlError::unsupported("WHERE CURRENT OF a cursor whose rows are stored")),
        }
    }

    pub fn size_bytes(&self) -> usize {
        self.kept.bytes
            + self.returned.as_ref().map_or(0, |returned| returned.held_bytes())
            + self.running.as_ref().map_or(0, |execution| execution.size_bytes())
    }

    pub fn has_moved(&self) -> bool {
        self.position > 0
    }

    pub fn is_running(&self) -> bool {
        self.running.is_some()
    }

    /// Reads the remaining rows into memory, so that they outlive the transaction.
    pub async fn store(&mut self, session: &mut Session) -> Result<()> {
        self.keep(session, usize::MAX).await
    }

    /// Runs the query until it keeps so many rows. No more, since making a row may have effects.
    async fn keep(&mut self, session: &mut Session, count: usize) -> Result<()> {
        while let Some(execution) = self.running.as_mut().filter(|_| self.kept.rows.len() < count) {
            match execution.next(session).await? {
                Some(row) => self.kept.push(row, session.memory_limit_bytes())?,
                None => self.running = None,
            }
        }
        Ok(())
    }

    /// Gives `sink` the rows of a FETCH, and returns how many there were.
    pub async fn fetch(
        &mut self,
        session: &mut Session,
        Movement { direction, count }: Movement,
        sink: &mut Sink<'_>,
    ) -> Result<u64> {
        let columns = self.columns.clone().unwrap_or_default();
        session.start_rows(sink, &columns);
        let here = self.position as i64;
        // Go to just before the first row wanted, in the direction of travel.
        let (first, steps, is_forward) = match (direction, count) {
            (FetchDirection::FetchAbsolute, ..0) => {
                self.expect_scroll()?;
                self.store(session).await?;
                (self.kept_count() as i64 + 1 + count, 1, true)
            }
            (FetchDirection::FetchAbsolute, _) => (count, 1, true),
            // Only showing the present row again needs a step back.
            (_, 0) if !self.is_on_row || matches!(sink, Sink::Discard) => {
                return Ok(self.is_on_row.into());
            }
            (FetchDirection::FetchRelative, _) | (_, 0) => (here.saturating_add(count), 1, true),
            _ if (direction == FetchDirection::FetchForward) == (count > 0) => {
                (here + 1, count.unsigned_abs(), true)
            }
            _ => (here - 1, count.unsigned_abs(), false),
        };
        let locks_rows = || self.prepared.runs_as_read().is_some_and(|plan| plan.writes());
        if !is_forward && (self.scroll == Scroll::No || locks_rows()) {
            self.expect_scroll()?;
        }
        for step in 0..steps {
            let number =
                if is_forward { first.saturating_add(step as i64) } else { first - step as i64 };
            let Some(row) = self.go_to(session, number).await? else { return Ok(step) };
            session.emit(sink, &columns, row).await?;
        }
        Ok(steps)
    }

    async fn go_to(&mut self, session: &mut Session, number: i64) -> Result<Option<&[Value]>> {
        let number = number.max(0) as u64;
        if number <= self.position && self.position > 0 {
            self.expect_scroll()?;
            (self.position, self.is_on_row) = (number.saturating_sub(1), false);
        }
        if number == 0 {
            return Ok(None);
        }
        while self.position + 1 < number {
            if self.next(session).await?.is_none() {
                return Ok(None);
            }
        }
        self.next(session).await
    }

    fn expect_scroll(&self) -> Result<()> {
        match self.scroll {
            Scroll::Yes => Ok(()),
            Scroll::No => {
                let error =
                    sql_error!(OBJECT_NOT_IN_PREREQUISITE_STATE, "cursor can only scan forward");
                Err(error.with_hint("Declare it with SCROLL option to enable backward scan."))
            }
            Scroll::Unspecified => {
                Err(SqlError::unsupported("moving backward in a cursor not declared SCROLL"))
            }
        }
    }
}

impl Session {
    /// Starts a statement whose table locks have been entered. A plain query runs as its rows are read;
    /// anything else runs to its end now.
    pub(crate) async fn open(
        &mut self,
        prepared: &Rc<Prepared>,
        arguments: &[Value],
        caller: Caller,
    ) -> Result<Cursor> {
        let mut returned = None;
        let (columns, running, outcome) = match prepared.runs_as_read() {
            Some(plan) => {
                let execution = Execution::new(plan.clone(), arguments.to_vec()).read_in_part();
                (prepared.columns.clone(), Some(Box::new(execution)), None)
            }
            None => {
                let (spool, mut columns) = (returned.insert(Box::new(Spool::new(self))), None);
                let mut sink = Sink::Spool(spool, &mut columns);
                let outcome =
                    Box::pin(self.perform(prepared, arguments, &mut sink, caller)).await?;
                (columns, None, Some(outcome))
            }
        };
        Ok(Cursor {
            prepared: prepared.clone(),
            columns,
            running,
            returned,
            kept: StoredRows::default(),
            skipped: 0,
            position: 0,
            is_on_row: false,
            outcome,
            scroll: Scroll::No,
        })
    }

    /// Opens a cursor that sees the database as it is now, however much later it is read.
    pub(crate) async fn open_cursor(
        &mut self,
        prepared: &Rc<Prepared>,
        arguments: &[Value],
        scroll: Scroll,
    ) -> Result<Cursor> {
        let is_query = |plan: &tidepool_query::Plan| plan.command() == Command::Select;
        if !matches!(&prepared.action, Action::Query(plan) if is_query(plan))
            && self.columns_of(prepared).is_none()
        {
            bail!(
                INVALID_CURSOR_DEFINITION,
                "cannot open a statement that returns no rows as a cursor"
            );
        }
        let mut cursor = self.open(prepared, arguments, Caller::Function).await?;
        cursor.scroll = scroll;
        if let Some(execution) = &mut cursor.running {
            execution.start(self).await?;
        }
        Ok(cursor)
    }
}
