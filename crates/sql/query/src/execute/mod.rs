//! The executor: a tree of synchronous operators, each of which leaves one row at a time in its slots.
//!
//! Between two rows an [`Execution`] holds no borrow of the connection, so a portal or a cursor
//! can keep it for as long as it likes.

mod advisory;
mod aggregate;
mod ahead;
mod budget;
mod by_date;
mod counter;
mod cte;
mod current_row;
mod deferred;
mod delegating;
mod distinct;
mod document;
mod evaluation;
mod explain;
mod fallback;
mod flat;
mod frame;
mod groups;
mod guarded;
mod guess;
mod hash_join;
mod inserter;
mod instance;
mod inverted;
mod join;
mod join_filters;
mod join_table;
mod keys;
mod keys_ahead;
mod lock;
mod lock_listed;
mod lock_one;
mod modify;
mod operator;
mod parallel;
mod partials;
mod partitions;
mod permutation;
mod queue;
mod repeated;
mod row_set;
mod rows;
mod run;
mod scan;
mod set_operation;
mod shelf;
mod sieve;
mod simple;
mod sort;
mod sorter;
mod sources;
mod spool;
mod statistics;
mod subquery;
mod tape;
mod unique_keys;
mod updatable;
mod wait;
mod window;

use std::sync::Arc;

use smallvec::SmallVec;
use tidepool_catalog::InUse;
use tidepool_txn::View;
use tidepool_types::{Result, SqlError, Value};

pub(crate) use self::aggregate::come_together;
pub(crate) use self::budget::out_of_memory;
pub use self::budget::{Budget, Extent, WorkSpace};
pub(crate) use self::deferred::evaluate_alone;
pub use self::delegating::write_pieces;
pub(crate) use self::explain::{ExplainOptions, outline};
pub(crate) use self::flat::Verdict;
pub(crate) use self::guess::guess_habit;
pub use self::inserter::Inserter;
pub use self::instance::IdleRuns;
use self::instance::{Instance, Operators};
pub(crate) use self::lock_one::{Location, locate};
pub(crate) use self::modify::MAX_ASSUMED_ROWS;
pub use self::parallel::run_fragment;
pub(crate) use self::rows::KeyTable;
use self::rows::weigh;
pub use self::spool::Spool;
use crate::{Host, Plan};

/// One run of a [`Plan`].
pub struct Execution {
    stage: Stage,
    /// Until it begins.
    parameters: SmallVec<[Value; 8]>,
    row_count: u64,
    in_use: Option<InUse>,
    is_read_in_part: bool,
    is_cursor: bool,
    first_fetch_rows: usize,
}

enum Stage {
    Ready {
        plan: Arc<Plan>,
        view: Option<View>,
    },
    Running {
        instance: Instance,
        /// How many of the rows that it has held back were given. A statement that writes holds back all,
        /// and a query those that it makes while it has no snapshot.
        given: usize,
        /// Whether they are in the count of rows already.
        is_counted: bool,
        /// What comes after them, if not more rows.
        failure: Option<SqlError>,
    },
    /// The lines of an EXPLAIN, and how many were given.
    Listed(Vec<Value>, usize),
    /// What a shortcut returns, and whether it was given.
    Returned(Vec<Value>, bool),
    Done,
}

impl Execution {
    /// There must be a value of the right type for each of the plan's parameters.
    pub fn new(plan: Arc<Plan>, parameters: impl IntoIterator<Item = Value>) -> Execution {
        Execution {
            stage: Stage::Ready { plan, view: None },
            parameters: parameters.into_iter().collect(),
            row_count: 0,
            in_use: None,
            is_read_in_part: false,
            is_cursor: false,
            first_fetch_rows: 0,
        }
    }

    /// For a cursor and its like, which must lock no row before it is asked for.
    pub fn read_in_part(self) -> Execution {
        Execution { is_read_in_part: true, ..self }
    }

    /// For a declared cursor, before its first row. Its client may well want only some of them.
    pub fn plan_for_first_rows(&mut self) {
        self.is_cursor = true;
    }

    /// Promises that so many rows will be asked for before anything else runs.
    pub fn fetch_first(&mut self, rows: usize) {
        self.first_fetch_rows = rows;
    }

    /// Makes it read what another statement does, as the queries of a STABLE function must.
    pub fn with_view(mut self, lent: View) -> Execution {
        if let Stage::Ready { view, .. } = &mut self.stage {
            *view = Some(lent);
        }
        self
    }

    /// Fixes what it will see now, rather than at its first row, as opening a cursor must.
    pub async fn start(&mut self, host: &mut dyn Host) -> Result<()> {
        if let Stage::Ready { view, plan } = &mut self.stage {
            host.admit(plan, &self.parameters).await?;
            self.in_use = Some(host.catalog_session().start_using(&plan.shared_table_locks));
            let view = view.get_or_insert_with(|| host.transaction().view());
            plan.program.fix_moment(view, &self.parameters, host).await?;
            view.snapshot().await?;
        }
        Ok(())
    }

    /// About how much memory it holds while it waits for the next row to be asked for.
    pub fn size_bytes(&self) -> usize {
        match &self.stage {
            Stage::Ready { .. } | Stage::Done => weigh(&self.parameters),
            Stage::Running { instance, .. } => instance.size_bytes(),
            Stage::Listed(values, _) | Stage::Returned(values, _) => weigh(values),
        }
    }

    /// The rows returned so far, or once it has started, all that a write has affected.
    pub fn row_count(&self) -> u64 {
        self.row_count
    }

    /// The next row. After an error there are no more.
    pub async fn next(&mut self, host: &mut dyn Host) -> Result<Option<&[Value]>> {
        match self.advance(host).await {
            Ok(true) => {}
            Ok(false) => self.close(host),
            Err(error) => {
                (self.stage, self.in_use) = (Stage::Done, None);
                return Err(error);
            }
        }
        Ok(match &mut self.stage {
            Stage::Running { instance, .. } => Some(&instance.operators().row),
            Stage::Listed(lines, given) => Some(&lines[*given - 1..*given]),
            Stage::Returned(row, _) => Some(row),
            Stage::Ready { .. } | Stage::Done => None,
        })
    }

    /// Gives up the remaining rows. Dropping it does too, but leaves nothing for the plan's next execution.
    pub fn close(&mut self, host: &dyn Host) {
        if let Stage::Running { instance, failure: None, .. } =
            std::mem::replace(&mut self.stage, Stage::Done)
        {
            instance.release(host);
        }
        self.in_use = None;
    }

    async fn advance(&mut self, host: &mut dyn Host) -> Result<bool> {
        if let Stage::Ready { .. } = self.stage {
            self.begin(host).await?;
        }
        let (operators, given, is_counted, failure) = match &mut self.stage {
            Stage::Running { instance, given, is_counted, failure } => {
                (instance.operators(), given, *is_counted, failure)
            }
            Stage::Listed(lines, given) => {
                *given += 1;
                return Ok(*given <= lines.len());
            }
            Stage::Returned(_, is_given) => return Ok(!std::mem::replace(is_given, true)),
            Stage::Ready { .. } | Stage::Done => return Ok(false),
        };
        operators.row.clear();
        if *given < operators.held.len() {
            let Operators { run, row, held, .. } = operators;
            row.extend_from_slice(&run.budget.complete(|| held.row(*given)).await?);
            *given += 1;
        } else if let Some(error) = failure.take() {
            return Err(error);
        } else if operators.run.has_ended() || !operators.stream(host).await? {
            return Ok(false);
        }
        self.row_count += u64::from(!is_counted);
        Ok(true)
    }

    async fn begin(&mut self, host: &mut dyn Host) -> Result<()> {
        let Stage::Ready { mut plan, view } = std::mem::replace(&mut self.stage, Stage::Done)
        else {
            return Ok(());
        };
        let is_started = self.in_use.is_some();
        if !is_started {
            host.admit(&plan, &self.parameters).await?;
            self.in_use = Some(host.catalog_session().start_using(&plan.shared_table_locks));
        }
        if let Some(refinement) = &plan.refinement {
            plan = refinement.plan(&plan, &self.parameters, self.is_cursor, host).await?;
        }
        if let Some(options) = &plan.explain {
            let explaining = explain::explain(&plan.program, options, &self.parameters, view, host);
            let lines = Box::pin(explaining).await?;
            (self.row_count, self.in_use) = (lines.len() as u64, None);
            self.stage = Stage::Listed(lines, 0);
            return Ok(());
        }
        let mut returned = Vec::new();
        if let Some(shortcut) = &plan.shortcut
            && Box::pin(shortcut.run(host, &self.parameters, &mut returned)).await?
        {
            self.row_count = 1;
            if !returned.is_empty() {
                (self.stage, self.in_use) = (Stage::Returned(returned, false), None);
            }
            return Ok(());
        }
        let (mut instance, writes) = (Instance::of(&plan, host), plan.must_run_to_end());
        let (operators, shares_view, mut failure) = (instance.operators(), view.is_some(), None);
        let run = &mut operators.run;
        run.parameters.extend(self.parameters.drain(..));
        (run.shares_view, run.is_read_in_part) = (shares_view, self.is_read_in_part && !writes);
        run.first_fetch_rows = self.first_fetch_rows;
        let view = view.unwrap_or_else(|| host.transaction().view());
        // A function that runs ahead of its turn could raise a notice for a row that no one asks for.
        let may_run_ahead = !(shares_view || self.is_read_in_part && plan.program.calls_functions);
        let is_guessing =
            may_run_ahead && plan.guess_habit.as_ref().is_some_and(|it| view.guess(it));
        operators.begin(view, host).await?;
        if writes {
            let _current = operators.run.view().make_current();
            let (count, returns_rows) = (&mut self.row_count, plan.columns().is_some());
            let driving = operators.drive(host, |run, held| {
                *count += 1;
                if returns_rows {
                    held.push(run.read(&run.program.outputs))?;
                }
                Ok(true)
            });
            driving.await?;
            operators.run.finish_writes(host).await?;
            operators.end();
            self.in_use = None;
        } else if is_guessing {
            failure = guess::run_ahead(operators, host).await.err();
        }
        self.stage = Stage::Running { instance, given: 0, is_counted: writes, failure };
        Ok(())
    }
}

/// Runs a plan without its shortcut, for a caller that wants no row but perhaps the `first`.
/// Returns the number of rows, which a query counts only up to `most_rows`.
pub(crate) async fn run_at_once(
    plan: &Arc<Plan>,
    host: &mut dyn Host,
    parameters: &[Value],
    most_rows: u64,
    mut first: Option<&mut Vec<Value>>,
    has_tried_blind_lock: bool,
) -> Result<u64> {
    let _in_use = host.catalog_session().start_using(&plan.shared_table_locks);
    let refined = match &plan.refinement {
        Some(refinement) => Some(refinement.plan(plan, parameters, false, host).await?),
        None => None,
    };
    let plan = refined.as_ref().unwrap_or(plan);
    if let Some(options) = &plan.explain {
        let explaining = explain::explain(&plan.program, options, parameters, None, host);
        let lines = Box::pin(explaining).await?;
        first.into_iter().for_each(|first| first.extend(lines.first().cloned()));
        return Ok(most_rows.min(lines.len() as u64));
    }
    let most_rows = if plan.must_run_to_end() { u64::MAX } else { most_rows };
    let (mut instance, view, mut rows) = (Instance::of(plan, host), host.transaction().view(), 0);
    let operators = instance.operators();
    operators.run.parameters.extend(parameters.iter().map(Value::copied));
    (operators.run.shares_view, operators.run.is_read_in_part) = (false, most_rows < u64::MAX);
    operators.run.first_fetch_rows = most_rows as usize;
    operators.run.has_tried_blind_lock = has_tried_blind_lock;
    plan.guess_habit.iter().for_each(|habit| _ = view.guess(habit));
    operators.begin(view, host).await?;
    let _current = operators.run.view().make_current();
    if most_rows > 0 {
        let driving = operators.drive(host, |run, _| {
            first.take().into_iter().for_each(|first| first.extend(run.read(&run.program.outputs)));
            rows += 1;
            Ok(rows < most_rows)
        });
        driving.await?;
    }
    operators.run.finish_writes(host).await?;
    instance.release(host);
    Ok(rows)
}

impl Operators<'_> {
    /// Makes one row, for a caller who may show it at once.
    async fn stream(&mut self, host: &mut dyn Host) -> Result<bool> {
        let _current = self.run.view().make_current();
        if !self.drive(host, |_, _| Ok(false)).await? {
            return Ok(false);
        }
        self.row.extend(self.run.read(&self.run.program.outputs));
        // A view that still guesses is lent, and its owner holds the rows back.
        if !self.run.view().is_guessing() {
            self.run.prepare_to_yield().await?;
        }
        Ok(true)
    }
}
