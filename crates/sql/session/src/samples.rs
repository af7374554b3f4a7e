//! Times each of a client's statements, for `pg_stat_statements` and `log_min_duration_statement`.
//!
//! A statement that speculates ends at once, and its waiting happens later: in the commit, or before
//! its answer is sent. Or it turns out to have guessed wrong, and runs again. So a session holds
//! its *samples* back until they are final. Later waits are added to the last one, and a rerun
//! drops them.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use tidepool_catalog::ObjectId;
use tidepool_query::Plan;

use crate::clock::now;
use crate::login::Login;
use crate::restore::Restore;
use crate::statement::Prepared;
use crate::statistics::{Table, Usage};

struct Sample {
    prepared: Rc<Prepared>,
    role: ObjectId,
    micros: u64,
    rows: u64,
    /// It only fetched more rows of a call that has been counted.
    is_sequel: bool,
    plan: Option<Arc<Plan>>,
}

pub(crate) struct Samples {
    /// The thread's.
    table: Arc<Table>,
    held: Vec<Sample>,
    /// When the last statement ended.
    worked_until: i64,
    /// If slow statements are logged: when the present one began, and the costliest plan that was chosen for it or its functions.
    costliest: RefCell<Option<(i64, Arc<Plan>)>>,
}

impl Samples {
    pub fn new(table: Arc<Table>) -> Samples {
        Samples { table, held: Vec::new(), worked_until: now(), costliest: RefCell::default() }
    }

    pub fn note_plan(&self, plan: &Arc<Plan>, began: i64) {
        let costliest = &mut *self.costliest.borrow_mut();
        if costliest.as_ref().is_none_or(|it| it.0 != began || it.1.cost() < plan.cost()) {
            *costliest = Some((began, plan.clone()));
        }
    }

    pub fn keep_warm(&self) {
        tidepool_base::keep_room_warm(self.held.as_ptr(), self.held.capacity());
    }

    pub fn worked_until(&self) -> i64 {
        self.worked_until
    }

    /// For a statement that has just ended.
    pub fn add(
        &mut self,
        prepared: &Rc<Prepared>,
        role: ObjectId,
        began: i64,
        rows: u64,
        is_sequel: bool,
    ) {
        self.worked_until = now();
        let micros = (self.worked_until - began).max(0) as u64;
        let plan = self.costliest.take().filter(|it| it.0 == began).map(|it| it.1);
        self.held.push(Sample { prepared: prepared.clone(), role, micros, rows, is_sequel, plan });
    }

    /// Adds the time `since` then, and some rows, to the last statement.
    pub fn extend(&mut self, since: i64, rows: u64) {
        if let Some(last) = self.held.last_mut() {
            self.worked_until = now();
            last.micros += (self.worked_until - since).max(0) as u64;
            last.rows += rows;
        }
    }

    /// Makes the samples final, and logs those that took `slow_micros` or longer.
    #[inline]
    pub fn count(&mut self, login: &Login, slow_micros: Option<u64>) {
        for Sample { prepared, role, micros, rows, is_sequel, plan } in self.held.drain(..) {
            let mut last = prepared.shared().last_entry.0.borrow_mut();
            let caller = (role, login.database);
            last.take_if(|entry| entry.caller != caller);
            let entry =
                last.get_or_insert_with(|| self.table.entry(caller, prepared.parsed.text()));
            let mut usage = Usage::of_call(micros, rows);
            usage.calls = u64::from(!is_sequel);
            entry.usage.lock().add(&usage);
            if slow_micros.is_some_and(|limit| micros >= limit) {
                let plan = plan.as_deref().or(prepared.plan());
                tracing::info!(
                    target: "slow",
                    duration_ms = micros as f64 / 1e3,
                    user = login.role.name,
                    client = login.address.map(tracing::field::display),
                    pid = login.process_id,
                    rows,
                    query_id = entry.query_id,
                    statement = entry.query,
                    plan = plan.map(Plan::describe),
                    "slow statement"
                );
            }
        }
    }
}

impl Restore for Samples {
    type Mark = usize;

    fn mark(&mut self) -> usize {
        self.held.len()
    }

    async fn restore(&mut self, mark: &usize) {
        self.held.truncate(*mark);
    }
}
