//! The executor: a tree of operators, each of which leaves one row at a time in its slots.
//!
//! Between two rows an [`Execution`] holds no borrow of the connection, so a portal or a cursor
//! can keep it for as long as it likes.

mod aggregate;
mod ahead;
mod budget;
mod cte;
mod current_row;
mod deferred;
mod document;
mod explain;
mod guess;
mod hash_join;
mod inverted;
mod join;
mod join_filters;
mod keys;
mod keys_ahead;
mod lock;
mod lock_listed;
mod lock_one;
mod modify;
mod operator;
mod partitions;
mod queue;
mod repeated;
mod row_set;
mod rows;
mod run;
mod scan;
mod set_operation;
mod shelf;
mod simple;
mod sort;
mod sorter;
mod sources;
mod statistics;
mod tape;
mod updatable;
mod window;

use std::collections::VecDeque;
use std::rc::Rc;

use tidepool_catalog::InUse;
use tidepool_txn::View;
use tidepool_types::{Result, Value};

use self::budget::Reservation;
pub(crate) use self::budget::out_of_memory;
pub use self::budget::{Budget, Extent, WorkSpace};
pub(crate) use self::deferred::evaluate_alone;
pub(crate) use self::explain::ExplainOptions;
pub(crate) use self::guess::guess_habit;
pub(crate) use self::lock_one::{Location, locate};
use self::operator::{Cursor, Operator};
pub(crate) use self::rows::KeyTable;
use self::rows::weigh;
use self::run::Run;
use crate::{Host, Pending, Plan};

/// One run of a [`Plan`].
pub struct Execution {
    stage: Stage,
    row: Vec<Value>,
    row_count: u64,
    in_use: Option<InUse>,
    is_read_in_part: bool,
}

enum Stage {
    Ready {
        plan: Rc<Plan>,
        parameters: Vec<Value>,
        view: Option<View>,
    },
    Streaming(Running),
    /// The rows that it made while it had no snapshot, and what comes after them.
    Ahead {
        rows: VecDeque<Vec<Value>>,
        rest: Result<Option<Running>>,
    },
    /// A statement that writes runs to its end before it shows a row.
    Complete {
        rows: VecDeque<Vec<Value>>,
        _memory: Option<Reservation>,
    },
}

struct Operators<'p> {
    run: Run<'p>,
    root: Cursor<'p>,
}

self_cell::self_cell!(
    struct Running {
        owner: Rc<Plan>,
        #[not_covariant]
        dependent: Operators,
    }
);

impl Running {
    fn size_bytes(&self) -> usize {
        /// What is too small to be counted piece by piece.
        const SUNDRY_BYTES: usize = 16 << 10;
        self.with_dependent(|plan, Operators { run, root }| {
            // A plan that was refined for its arguments has no other owner to count it.
            let own_plan = if Rc::strong_count(plan) == 1 { plan.size_bytes() } else { 0 };
            SUNDRY_BYTES + own_plan + run.held_bytes() + root.held_bytes()
        })
    }
}

impl Stage {
    const DONE: Stage = Stage::Complete { rows: VecDeque::new(), _memory: None };
}

impl Execution {
    /// There must be a value of the right type for each of the plan's parameters.
    pub fn new(plan: Rc<Plan>, parameters: Vec<Value>) -> Execution {
        let stage = Stage::Ready { plan, parameters, view: None };
        Execution { stage, row: Vec::new(), row_count: 0, in_use: None, is_read_in_part: false }
    }

    /// For a cursor and its like, which must lock no row before it is asked for.
    pub fn read_in_part(self) -> Execution {
        Execution { is_read_in_part: true, ..self }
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
        if let Stage::Ready { view, plan, .. } = &mut self.stage {
            self.in_use = Some(host.catalog_session().start_using(&plan.shared_table_locks));
            let view = view.get_or_insert_with(|| host.transaction().view());
            plan.program.fix_moment(view, host).await?;
            view.snapshot().await?;
        }
        Ok(())
    }

    /// About how much memory it holds while it waits for the next row to be asked for.
    pub fn size_bytes(&self) -> usize {
        let weigh_all =
            |rows: &VecDeque<Vec<Value>>| rows.iter().map(|row| weigh(row)).sum::<usize>();
        weigh(&self.row)
            + match &self.stage {
                Stage::Ready { parameters, .. } => weigh(parameters),
                Stage::Streaming(running) => running.size_bytes(),
                Stage::Ahead { rows, rest: Ok(Some(running)) } => {
                    weigh_all(rows) + running.size_bytes()
                }
                Stage::Ahead { rows, .. } | Stage::Complete { rows, .. } => weigh_all(rows),
            }
    }

    /// The rows returned so far, or once it has started, all that a write has affected.
    pub fn row_count(&self) -> u64 {
        self.row_count
    }

    /// The next row. After an error there are no more.
    pub async fn next(&mut self, host: &mut dyn Host) -> Result<Option<&[Value]>> {
        let outcome = self.advance(host).await;
        if !matches!(outcome, Ok(true)) {
            self.stage = Stage::DONE;
        }
        if let Stage::Complete { .. } = self.stage {
            self.in_use = None;
        }
        Ok(outcome?.then_some(&self.row))
    }

    async fn advance(&mut self, host: &mut dyn Host) -> Result<bool> {
        if let Stage::Ready { .. } = self.stage {
            Box::pin(self.begin(host)).await?;
        }
        let row = &mut self.row;
        if let Stage::Ahead { rows, rest } = &mut self.stage {
            if let Some(next) = rows.pop_front() {
                (*row, self.row_count) = (next, self.row_count + 1);
                return Ok(true);
            }
            self.stage = std::mem::replace(rest, Ok(None))?.map_or(Stage::DONE, Stage::Streaming);
        }
        match &mut self.stage {
            Stage::Streaming(running) => {
                let step = running.with_dependent_mut(|_, operators| -> Pending<'_, bool> {
                    Box::pin(async move {
                        let found = operators.next_into(host, row).await?;
                        // A view that still guesses is lent, and its owner holds the rows back.
                        if found && !operators.run.view.is_guessing() {
                            operators.run.prepare_to_wait().await?;
                        }
                        Ok(found)
                    })
                });
                let found = step.await?;
                self.row_count += u64::from(found);
                Ok(found)
            }
            Stage::Complete { rows, .. } => Ok(rows.pop_front().map(|next| *row = next).is_some()),
            Stage::Ready { .. } | Stage::Ahead { .. } => Ok(false),
        }
    }

    async fn begin(&mut self, host: &mut dyn Host) -> Result<()> {
        let Stage::Ready { plan, parameters, view } =
            std::mem::replace(&mut self.stage, Stage::DONE)
        else {
            return Ok(());
        };
        self.in_use = Some(host.catalog_session().start_using(&plan.shared_table_locks));
        let plan = match &plan.refinement {
            Some(refinement) => refinement.plan(&plan, &parameters, host).await?,
            None => plan,
        };
        let program = &plan.program;
        if let Some(options) = &plan.explain {
            let rows = explain::explain(program, options, parameters, view, host).await?;
            self.row_count = rows.len() as u64;
            self.stage = Stage::Complete { rows: rows.into(), _memory: None };
        } else if let Some(shortcut) = &plan.shortcut
            && shortcut.run(host, &parameters).await?
        {
            self.row_count = 1;
        } else if plan.must_run_to_end() {
            let mut operators = Operators::open(Run::start(program, parameters, view, host).await?);
            let (mut rows, mut memory) = (VecDeque::new(), None);
            while operators.next_into(host, &mut self.row).await? {
                self.row_count += 1;
                if plan.columns().is_some() {
                    memory
                        .get_or_insert_with(|| operators.run.reservation())
                        .add_values(&self.row)?;
                    rows.push_back(std::mem::take(&mut self.row));
                }
            }
            operators.run.finish_writes(host).await?;
            self.stage = Stage::Complete { rows, _memory: memory };
        } else {
            let shares_view = view.is_some();
            let view = view.unwrap_or_else(|| host.transaction().view());
            // A function that runs ahead of its turn could raise a notice for a row that no one asks for.
            let may_run_ahead = !(shares_view || self.is_read_in_part && program.calls_functions);
            let is_guessing =
                may_run_ahead && plan.guess_habit.as_ref().is_some_and(|it| view.guess(it));
            program.fix_moment(&view, host).await?;
            let running = Running::new(plan, |plan| {
                let mut run = Run::new(&plan.program, parameters, Some(view), host);
                (run.shares_view, run.is_read_in_part) = (shares_view, self.is_read_in_part);
                Operators::open(run)
            });
            self.stage = if is_guessing {
                guess::run_ahead(running, host).await
            } else {
                Stage::Streaming(running)
            };
        }
        Ok(())
    }
}

/// Runs a plan without its shortcut, for a caller that wants no row but perhaps the `first`.
/// Returns the number of rows, which a query counts only up to `most_rows`.
pub(crate) async fn run_at_once(
    plan: &Rc<Plan>,
    host: &mut dyn Host,
    parameters: &[Value],
    most_rows: u64,
    first: &mut Vec<Value>,
) -> Result<u64> {
    let _in_use = host.catalog_session().start_using(&plan.shared_table_locks);
    let plan = match &plan.refinement {
        Some(refinement) => refinement.plan(plan, parameters, host).await?,
        None => plan.clone(),
    };
    if let Some(options) = &plan.explain {
        let explaining = explain::explain(&plan.program, options, parameters.to_vec(), None, host);
        let rows = Box::pin(explaining).await?;
        let count = most_rows.min(rows.len() as u64);
        first.extend(rows.into_iter().take(1).flatten());
        return Ok(count);
    }
    let most_rows = if plan.must_run_to_end() { u64::MAX } else { most_rows };
    let mut run = Run::new(&plan.program, parameters.to_vec(), None, host);
    plan.guess_habit.iter().for_each(|habit| _ = run.view.guess(habit));
    plan.program.fix_moment(&run.view, host).await?;
    run.is_read_in_part = most_rows < u64::MAX;
    let _current = run.view.make_current();
    let (mut root, mut rows) = (Cursor::open(&plan.program.root, &mut run), 0);
    while rows < most_rows && root.next(&mut run, host).await? {
        if rows == 0 {
            first.extend(run.read(&plan.program.outputs));
        }
        rows += 1;
    }
    run.finish_writes(host).await.map(|()| rows)
}

impl<'p> Operators<'p> {
    fn open(mut run: Run<'p>) -> Operators<'p> {
        Operators { root: Cursor::open(&run.program.root, &mut run), run }
    }

    async fn next_into(&mut self, host: &mut dyn Host, row: &mut Vec<Value>) -> Result<bool> {
        let _current = self.run.view.make_current();
        let found = self.root.next(&mut self.run, host).await?;
        row.clear();
        if found {
            row.extend(self.run.read(&self.run.program.outputs));
        }
        Ok(found)
    }
}
