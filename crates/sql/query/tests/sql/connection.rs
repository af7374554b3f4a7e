//! The least that can host a statement: transactions, and no procedures or settings.

use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Poll, Waker};

use tidepool_base::Shortcut;
use tidepool_catalog::{CatalogCache, CatalogSession, Function, ObjectId, SearchPath, Viewer};
use tidepool_query::{
    Environment, Execution, Host, HostFunction, IdleRuns, NodeEnum, Pending, Plan, SqlPushdown,
    TriggerCall, WorkSpace,
};
use tidepool_txn::{EngineError, Increments, Isolation, MemoryEngine, Transaction};
use tidepool_types::{Context, Result, SqlError, Value, Volatility};

pub struct Database {
    pub engine: Rc<MemoryEngine>,
    cache: Rc<CatalogCache>,
}

pub struct Connection {
    engine: Rc<MemoryEngine>,
    catalog: Rc<CatalogSession>,
    context: Context,
    transaction: Option<Transaction>,
    pub increments: Increments,
    pub memory_limit_bytes: usize,
    pub work_space: Arc<WorkSpace>,
    idle_runs: IdleRuns,
    /// How often a wrong assumption has made a statement run again.
    pub reruns: usize,
}

#[derive(Default)]
pub struct Answer {
    /// `None` for DDL and transaction control.
    pub plan: Option<Arc<Plan>>,
    pub rows: Vec<Vec<String>>,
    pub count: u64,
}

impl Database {
    pub fn new() -> Database {
        let engine = MemoryEngine::with_pushdown(Box::new(SqlPushdown::default()));
        Database {
            cache: CatalogCache::new(engine.clone(), Arc::default(), None, Vec::new()),
            engine,
        }
    }

    pub fn connect(&self) -> Connection {
        Connection {
            engine: self.engine.clone(),
            catalog: CatalogSession::new(self.cache.clone()),
            context: Context::default(),
            transaction: None,
            increments: Increments::Committing,
            memory_limit_bytes: 64 << 20,
            work_space: Arc::default(),
            idle_runs: IdleRuns::default(),
            reruns: 0,
        }
    }
}

/// For work that waits for no other transaction.
pub fn block_on<T>(work: impl Future<Output = T>) -> T {
    let mut work = pin!(work);
    loop {
        if let Poll::Ready(outcome) =
            work.as_mut().poll(&mut std::task::Context::from_waker(Waker::noop()))
        {
            return outcome;
        }
    }
}

impl Connection {
    /// Panics unless it succeeds.
    pub fn rows(&mut self, sql: &str) -> Vec<Vec<String>> {
        block_on(self.run(sql, &[])).unwrap_or_else(|error| panic!("{sql}: {error}")).rows
    }

    /// Outside a transaction it speculates, and runs again if that was wrong, as a session does.
    pub async fn run(&mut self, sql: &str, parameters: &[&str]) -> Result<Answer> {
        let isolation = match sql {
            "BEGIN" => Isolation::ReadCommitted,
            "BEGIN ISOLATION LEVEL REPEATABLE READ" => Isolation::RepeatableRead,
            "COMMIT" | "ROLLBACK" => {
                return self.end(sql == "COMMIT").await.map(|()| Answer::default());
            }
            _ if self.transaction.is_some() => return self.statement(sql, parameters).await,
            _ => {
                let (outcome, is_sure) = self.alone(sql, parameters, true).await;
                if is_sure {
                    return outcome;
                }
                self.reruns += 1;
                return self.alone(sql, parameters, false).await.0;
            }
        };
        self.begin(isolation);
        Ok(Answer::default())
    }

    pub fn begin(&mut self, isolation: Isolation) -> Transaction {
        let transaction = Transaction::begin(self.engine.clone(), isolation).unwrap();
        transaction.set_increments(self.increments);
        self.transaction.insert(transaction).clone()
    }

    async fn end(&mut self, commits: bool) -> Result<()> {
        let transaction = self.transaction.take().expect("a transaction is open");
        if commits {
            self.catalog.commit(&transaction).await?;
            // So that reading the new catalog is not counted against the next statement.
            return self.catalog.current().await.map(drop);
        }
        transaction.rollback();
        self.catalog.rollback();
        Ok(())
    }

    /// The outcome, and whether it rests on no assumption.
    async fn alone(
        &mut self,
        sql: &str,
        parameters: &[&str],
        speculates: bool,
    ) -> (Result<Answer>, bool) {
        let transaction = self.begin(Isolation::ReadCommitted);
        if speculates {
            transaction.speculate();
        }
        let outcome = self.statement(sql, parameters).await;
        let is_doubtful = outcome.is_err() && transaction.is_unverified();
        match self.end(outcome.is_ok()).await {
            Ok(()) => (outcome, !is_doubtful),
            Err(error) => (Err(error.clone()), error.engine != Some(EngineError::Rerun)),
        }
    }

    pub async fn plan(&mut self, statement: &NodeEnum) -> Result<Arc<Plan>> {
        self.transaction().fix_snapshot().await?;
        self.catalog.current().await?;
        self.context.names = Some(Rc::new(self.environment().viewer));
        let plan = Plan::new(statement, &self.environment(), &[], None)?;
        self.catalog.enter(self.transaction(), plan.table_locks()).await?;
        Ok(plan)
    }

    async fn statement(&mut self, sql: &str, parameters: &[&str]) -> Result<Answer> {
        let statement = tidepool_query::parse(sql)?.pop().expect("a statement").node;
        if !Plan::accepts(&statement) {
            return tidepool_ddl::execute(
                self,
                &statement,
                sql,
                0..sql.len(),
                true,
                &mut Vec::new(),
            )
            .await
            .map(|_| Answer::default());
        }
        let plan = self.plan(&statement).await?;
        let read = |(text, of): (&&str, _)| match *text {
            "NULL" => Ok(Value::Null),
            text => Value::parse(text, of, &self.context),
        };
        let mut values =
            parameters.iter().zip(plan.parameters()).map(read).collect::<Result<Vec<_>>>()?;
        values.resize(plan.parameters().len(), Value::Null);
        let show = |row: &[Value], context: &Context| {
            let show = |it: &Value| if it.is_null() { "NULL".into() } else { it.to_text(context) };
            Vec::from_iter(row.iter().map(show))
        };
        // As a session does.
        if plan.has_one_row_at_most() || plan.columns().is_none() && Shortcut::FlatPrograms.is_on()
        {
            let mut row = Vec::new();
            let count = plan.run_for_first_row(self, &values, u64::MAX, &mut row).await?;
            let rows = (count > 0 && plan.columns().is_some()).then(|| show(&row, &self.context));
            return Ok(Answer { plan: Some(plan), rows: Vec::from_iter(rows), count });
        }
        let (mut execution, mut rows) = (Execution::new(plan.clone(), values), Vec::new());
        while let Some(row) = execution.next(self).await? {
            rows.push(show(row, &self.context));
        }
        Ok(Answer { plan: Some(plan), rows, count: execution.row_count() })
    }
}

/// DDL asks for settings. Here none is set.
const CURRENT_SETTING: HostFunction = HostFunction {
    name: "current_setting",
    signature: "text, bool -> text",
    volatility: Volatility::Stable,
    strict: true,
    author: None,
};

fn no_procedures<'a>() -> Pending<'a, Value> {
    Box::pin(async { Err(SqlError::unsupported("a procedure on this host")) })
}

impl Host for Connection {
    fn transaction(&self) -> &Transaction {
        self.transaction.as_ref().expect("a transaction is open")
    }

    fn catalog_session(&self) -> &Rc<CatalogSession> {
        &self.catalog
    }

    fn environment(&self) -> Environment {
        let (role, path) = (ObjectId::FIRST_ROLE, SearchPath::default());
        Environment {
            viewer: Viewer {
                catalog: self.catalog.last_seen(),
                role,
                path,
                accepts_policies: true,
                has_standard_intervals: false,
            },
            host_functions: Rc::new([CURRENT_SETTING]),
            reading: None,
            outliner: None,
            confinement: Default::default(),
        }
    }

    fn context(&self) -> &Context {
        &self.context
    }

    fn idle_runs(&self) -> &IdleRuns {
        &self.idle_runs
    }

    fn work_space(&self) -> &Arc<WorkSpace> {
        &self.work_space
    }

    fn memory_limit_bytes(&self) -> usize {
        self.memory_limit_bytes
    }

    fn call_host_function<'a>(
        &'a mut self,
        _: &'a HostFunction,
        _: Vec<Value>,
    ) -> Pending<'a, Value> {
        Box::pin(async { Ok(Value::Null) })
    }

    fn call_function<'a>(&'a mut self, _: &'a Arc<Function>, _: Vec<Value>) -> Pending<'a, Value> {
        no_procedures()
    }

    fn fire_trigger<'a>(&'a mut self, _: TriggerCall<'a>) -> Pending<'a, Value> {
        no_procedures()
    }
}
