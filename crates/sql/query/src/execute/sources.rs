//! Operators with no input and no table: VALUES, virtual tables and functions.

use tidepool_catalog::{Language, sequence_position};
use tidepool_types::{
    Cast, CastContext, Context, Record, Result, SqlError, Type, Value, Volatility, bail, sql_error,
};

use super::deferred::call;
use super::operator::Operator;
use super::rows::weigh;
use super::run::Run;
use super::wait::{Errand, Halt, Step};
use crate::expr::{Deferred, Expr, Operation, Slot};
use crate::node::{Computed, SetCall};
use crate::{Host, SetRows, SuspendedCall};

pub struct Values<'p> {
    rows: &'p [Vec<Expr>],
    outputs: &'p [Slot],
    position: usize,
}

impl<'p> Values<'p> {
    pub fn new(rows: &'p [Vec<Expr>], outputs: &'p [Slot]) -> Self {
        Values { rows, outputs, position: 0 }
    }

    /// One row of no columns.
    pub fn unit() -> Self {
        Values::new(const { &[Vec::new()] }, &[])
    }
}

impl<'p> Operator<'p> for Values<'p> {
    fn open(&mut self, _: &mut Run<'p>) {
        self.position = 0;
    }

    fn next(&mut self, run: &mut Run<'p>, host: &dyn Host) -> Step {
        let Some(row) = self.rows.get(self.position) else { return Ok(false) };
        for (slot, expr) in self.outputs.iter().zip(row) {
            run.fill(host, *slot, expr)?;
        }
        self.position += 1;
        Ok(true)
    }

    fn close(&mut self) -> bool {
        true
    }

    fn held_bytes(&self) -> usize {
        0
    }
}

pub struct Virtual<'p> {
    source: &'p Computed,
    outputs: &'p [Slot],
    rows: Option<std::vec::IntoIter<Vec<Value>>>,
}

impl<'p> Virtual<'p> {
    pub fn new(source: &'p Computed, outputs: &'p [Slot]) -> Self {
        Virtual { source, outputs, rows: None }
    }

    pub async fn compute(&mut self, run: &Run<'p>, host: &mut dyn Host) -> Result<()> {
        let author = if let Computed::Virtual(_, author) = self.source { *author } else { None };
        let rows = crate::as_code_of(author, host, async |host| self.all_rows(run, host).await);
        self.rows = Some(rows.await?.into_iter());
        Ok(())
    }

    async fn all_rows(&self, run: &Run<'p>, host: &mut dyn Host) -> Result<Vec<Vec<Value>>> {
        let snapshot = match self.source {
            Computed::Virtual(table, _) if table.shows_catalog => {
                Some(run.view().snapshot().await?)
            }
            _ => None,
        };
        host.transaction().observe(tidepool_txn::Source::Outside).await?;
        match self.source {
            Computed::Virtual(table, _) if table.name == "pg_stats" => {
                super::statistics::rows(host).await
            }
            Computed::Virtual(table, _) => match host.own_rows(table) {
                Some(rows) => Ok(rows),
                None => {
                    let mut viewer = host.environment().viewer;
                    if let Some(snapshot) = snapshot {
                        viewer.catalog = host
                            .catalog_session()
                            .shown_at(snapshot, Some(run.view().age()))
                            .await?;
                    }
                    let mut rows = host.catalog_session().cache().rows_of(table, viewer).await?;
                    crate::moments::show_local_moments(table, &mut rows, &host.context().time_zone);
                    super::updatable::mark_views(table, &mut rows, host).await.map(|()| rows)
                }
            },
            Computed::Sequence(sequence) => {
                let position = sequence_position(host.transaction().engine(), sequence).await?;
                Ok(vec![vec![position.last_value.into(), 0.into(), position.is_called.into()]])
            }
        }
    }
}

impl<'p> Operator<'p> for Virtual<'p> {
    fn held_bytes(&self) -> usize {
        self.rows.iter().flat_map(|rows| rows.as_slice()).map(|row| weigh(row)).sum()
    }

    fn open(&mut self, _: &mut Run<'p>) {}

    fn next(&mut self, run: &mut Run<'p>, _: &dyn Host) -> Step {
        let rows = self.rows.as_mut().ok_or(Halt::Errand)?;
        Ok(rows.next().map(|row| run.write(self.outputs, &row)).is_some())
    }

    fn errand(&mut self) -> Errand<'_, 'p> {
        Errand::Virtual(self)
    }
}

pub struct Functions<'p> {
    calls: &'p [SetCall],
    ordinality: Option<Slot>,
    results: Vec<Results>,
    count: i64,
    /// The call whose turn it is in the present row, and whether one before it has had a result.
    position: usize,
    is_found: bool,
    /// Of the call that is starting.
    arguments: Vec<Value>,
    /// What a suspended call has just given.
    resumed: Option<Option<Value>>,
}

enum Results {
    /// With about how much memory they hold, if the statement may be left waiting.
    AtHand(tidepool_types::Rows, usize),
    Suspended(Box<dyn SuspendedCall>),
    Ended,
}

impl Results {
    /// A built-in function has either made all its rows, and so knows their number, or makes them from its
    /// arguments as it goes. The first has no more rows than its arguments have bytes.
    fn weighed(rows: tidepool_types::Rows, argument_bytes: usize) -> Results {
        if rows.size_hint().1.is_none_or(|most| most > argument_bytes) {
            return Results::AtHand(rows, argument_bytes);
        }
        let rows: Vec<_> = rows.collect();
        let bytes = rows.iter().flatten().map(Value::size_bytes).sum();
        Results::AtHand(Box::new(rows.into_iter()), bytes)
    }
}

impl<'p> Functions<'p> {
    pub fn new(calls: &'p [SetCall], ordinality: Option<Slot>) -> Self {
        let (results, count, position, is_found, arguments, resumed) = Default::default();
        Functions { calls, ordinality, results, count, position, is_found, arguments, resumed }
    }

    fn start(&mut self, set: &'p SetCall, run: &mut Run<'p>, host: &dyn Host) -> Step<Results> {
        let (Expr::Apply(operation, arguments), true) = (&set.call, set.returns_set) else {
            let only = run.value(host, &set.call)?;
            return Ok(Results::AtHand(Box::new(std::iter::once(Ok(only))), 0));
        };
        self.arguments.resize(arguments.len(), Value::Null);
        run.evaluate_each(host, arguments, &mut self.arguments)?;
        let Operation::Function(function) = operation else { return Err(Halt::Errand) };
        let rows = function.call_set(&self.arguments, host.context())?;
        let results = match run.is_read_in_part {
            true => Results::weighed(rows, weigh(&self.arguments)),
            false => Results::AtHand(rows, 0),
        };
        self.arguments.clear();
        Ok(results)
    }

    /// Has the host start or resume the call whose turn it is.
    pub async fn call(&mut self, run: &Run<'p>, host: &mut dyn Host) -> Result<()> {
        match self.results.get_mut(self.position) {
            Some(Results::Suspended(call)) => {
                self.resumed = Some(host.resume_set(&mut **call).await?)
            }
            _ => {
                let results = self.start_at_host(run, host).await?;
                self.results.push(results);
            }
        }
        Ok(())
    }

    async fn start_at_host(&mut self, run: &Run<'p>, host: &mut dyn Host) -> Result<Results> {
        let (set, values) = (&self.calls[self.position], std::mem::take(&mut self.arguments));
        let Expr::Apply(operation, _) = &set.call else { unreachable!("it is a call") };
        let rows = match operation {
            Operation::Deferred(Deferred::Function(function))
                if set.is_in_select_list
                    && function.language == Language::Sql
                    && function.volatility == Volatility::Volatile
                    && !(function.strict && values.iter().any(Value::is_null)) =>
            {
                match host.open_set(function, values).await? {
                    SetRows::Made(rows) => rows,
                    SetRows::Suspended(call) => return Ok(Results::Suspended(call)),
                }
            }
            Operation::Deferred(deferred) => call(host, deferred, values).await?,
            _ => Value::Null,
        };
        let rows = match rows {
            Value::Array(array) => std::sync::Arc::unwrap_or_clone(array).elements,
            _ => Vec::new(),
        };
        let bytes = if run.is_read_in_part { weigh(&rows) } else { 0 };
        Ok(Results::AtHand(Box::new(rows.into_iter().map(Ok)), bytes))
    }
}

impl<'p> Operator<'p> for Functions<'p> {
    fn held_bytes(&self) -> usize {
        let held = |results: &Results| match results {
            Results::AtHand(_, bytes) => *bytes,
            Results::Suspended(call) => call.size_bytes(),
            Results::Ended => 0,
        };
        self.results.iter().map(held).sum()
    }

    fn open(&mut self, _: &mut Run<'p>) {
        self.count = 0;
    }

    fn close(&mut self) -> bool {
        self.results.clear();
        true
    }

    fn errand(&mut self) -> Errand<'_, 'p> {
        Errand::Functions(self)
    }

    fn next(&mut self, run: &mut Run<'p>, host: &dyn Host) -> Step {
        while let Some(set) = self.calls.get(self.position) {
            if self.position == self.results.len() {
                let results = self.start(set, run, host)?;
                self.results.push(results);
            }
            let result = match &mut self.results[self.position] {
                Results::AtHand(rows, _) => rows.next().transpose()?,
                Results::Suspended(_) => self.resumed.take().ok_or(Halt::Errand)?,
                Results::Ended => None,
            };
            if result.is_none() {
                self.results[self.position] = Results::Ended;
            }
            (self.position, self.is_found) = (self.position + 1, self.is_found || result.is_some());
            match result {
                None | Some(Value::Null) => run.clear(&set.outputs),
                Some(Value::Record(record)) if set.spreads => {
                    if record.values.len() != set.outputs.len() {
                        return Err(row_mismatch().into());
                    }
                    match &set.declared {
                        Some(types) => {
                            let values = as_declared(&set.call, &record, types, host.context())?;
                            run.write(&set.outputs, &values);
                        }
                        None => run.write(&set.outputs, &record.values),
                    }
                }
                Some(value) => run.slots[set.outputs[0].0].set(value),
            }
        }
        (self.position, self.count) = (0, self.count + 1);
        run.write(self.ordinality.as_slice(), &[self.count.into()]);
        Ok(std::mem::take(&mut self.is_found))
    }
}

/// A record's values, in the types of a column definition list. PostgreSQL converts what an SQL
/// function returns as an assignment would, and wants the very types from any other.
fn as_declared(
    call: &Expr,
    record: &Record,
    types: &[Type],
    context: &Context,
) -> Result<Vec<Value>> {
    let is_sql = matches!(call, Expr::Apply(Operation::Deferred(Deferred::Function(function)), _) if function.language == Language::Sql);
    let fields = record.values.iter().zip(&record.of.fields).zip(types);
    let convert =
        |((value, (_, from)), to): ((&Value, &(_, Type)), &Type)| match Cast::find(
            from,
            to,
            CastContext::Assignment,
        ) {
            Some(cast) if is_sql || from.oid() == to.oid() => cast.apply(value.clone(), context),
            None if is_sql => bail!(
                INVALID_FUNCTION_DEFINITION,
                "return type mismatch in function declared to return record"
            ),
            _ => Err(row_mismatch()
                .with_detail(format!("Returned type {from}, but query expects {to}."))),
        };
    fields.map(convert).collect()
}

fn row_mismatch() -> SqlError {
    sql_error!(DATATYPE_MISMATCH, "function return row and query-specified return row do not match")
}
