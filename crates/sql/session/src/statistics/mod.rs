//! Times each of a client's statements, for `pg_stat_statements` and `log_min_duration_statement`.
//!
//! A statement that speculates ends at once, and its waiting happens later: in the commit, or before
//! its answer is sent. Or it turns out to have guessed wrong, and runs again. So a session holds
//! its *samples* back until they are final. Later waits are added to the last one, and a rerun
//! drops them.

mod table;
pub(crate) mod text;

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

pub(crate) use table::Table;
pub use table::{StatementUsage, Usage};

use crate::control::Phase;
use crate::session::now;
use crate::{Outcome, Prepared, Session};

/// Where a prepared statement keeps the entry that it was last counted in.
#[derive(Default)]
pub(crate) struct LastEntry(RefCell<Option<Arc<table::Entry>>>);

pub(crate) struct Sample {
    prepared: Rc<Prepared>,
    role: tidepool_catalog::ObjectId,
    micros: u64,
    rows: u64,
    /// It only fetched more rows of a call that has been counted.
    is_sequel: bool,
}

impl Session {
    /// For the statement that has just ended, with its `outcome`.
    pub(crate) fn sample(&mut self, prepared: &Rc<Prepared>, outcome: &Outcome) {
        let rows = if let Outcome::Complete(tag) = outcome { tag.rows } else { None };
        self.sample_rows(prepared, rows.unwrap_or(0), false);
    }

    pub(crate) fn sample_rows(&mut self, prepared: &Rc<Prepared>, rows: u64, is_sequel: bool) {
        if !self.can_rerun() {
            self.count_samples();
        }
        self.worked_until = now();
        let micros = (self.worked_until - self.context.statement_time).max(0) as u64;
        let (prepared, role) = (prepared.clone(), self.scope.role);
        self.samples.push(Sample { prepared, role, micros, rows, is_sequel });
    }

    /// Adds the time `since` then, and some rows, to the last statement.
    pub(crate) fn extend_sample(&mut self, since: i64, rows: u64) {
        if let Some(last) = self.samples.last_mut() {
            self.worked_until = now();
            last.micros += (self.worked_until - since).max(0) as u64;
            last.rows += rows;
        }
    }

    /// Counts the samples, unless an implicit commit has yet to be added to the last.
    #[inline]
    pub(crate) fn count_final_samples(&mut self) {
        if !self.samples.is_empty() && self.block.phase != Phase::Implicit {
            self.count_samples();
        }
    }

    pub(crate) fn count_samples(&mut self) {
        for Sample { prepared, role, micros, rows, is_sequel } in self.samples.drain(..) {
            let mut last = prepared.last_entry.0.borrow_mut();
            let caller = (role, self.catalog.cache().database());
            last.take_if(|entry| entry.caller != caller);
            let find = || self.thread.statistics.entry(caller, prepared.parsed.text());
            let entry = last.get_or_insert_with(find);
            let mut usage = Usage::of_call(micros, rows);
            usage.calls = u64::from(!is_sequel);
            entry.usage.lock().add(&usage);
            if self.settings.slow_statement_micros.is_some_and(|limit| micros >= limit) {
                tracing::info!(
                    target: "slow",
                    duration_ms = micros as f64 / 1e3,
                    user = self.login.name,
                    client = self.address.map(tracing::field::display),
                    pid = self.process_id,
                    rows,
                    query_id = entry.query_id,
                    statement = entry.query,
                    "slow statement"
                );
            }
        }
    }
}
