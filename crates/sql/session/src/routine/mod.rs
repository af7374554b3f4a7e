//! Functions, procedures, triggers and DO blocks, in PL/pgSQL or SQL.
//!
//! ```text
//! tokens, compiler, statements   a body -> a `program`
//! machine, frame, raise          running one
//! ```

pub(crate) mod cache;
mod compiler;
mod constants;
mod domains;
mod field_types;
mod frame;
mod machine;
mod outline;
mod program;
mod raise;
mod readings;
mod statements;
mod survey;
mod suspended;
mod tokens;

use std::hash::BuildHasher;
use std::rc::Rc;
use std::sync::Arc;

use cache::RoutineCache;
use compiler::Compiler;
pub(crate) use constants::Constants;
pub(crate) use field_types::FieldTypes;
use frame::Frame;
pub(crate) use machine::LentLoops;
use machine::Machine;
pub(crate) use outline::outline;
use program::{Operation, Query, Routine};
pub(crate) use readings::Readings;
use rustc_hash::FxBuildHasher;
pub(crate) use suspended::Suspended;
use tidepool_base::planted;
use tidepool_catalog::{Catalog, Function, Language, ObjectId, Returns, Table, Trigger};
use tidepool_query::{Environment, Event, Host, NodeEnum, Precedence, TriggerCall, ast};
use tidepool_txn::Source;
use tidepool_types::{Array, RecordType, Result, SqlError, Type, Value, Volatility, bail};

use crate::Session;
use crate::statement::Basis;

/// About as deep as PostgreSQL gets with its default stack.
const MAX_CALL_DEPTH: u32 = 3000;

/// In the order of the values that [`trigger_variables`] gives, which come after NEW and OLD.
const TRIGGER_VARIABLES: [(&str, Type); 9] = [
    ("tg_name", Type::Name),
    ("tg_when", Type::Text),
    ("tg_level", Type::Text),
    ("tg_op", Type::Text),
    ("tg_relid", Type::Oid),
    ("tg_relname", Type::Name),
    ("tg_table_name", Type::Name),
    ("tg_table_schema", Type::Name),
    ("tg_nargs", Type::Int4),
];

/// What a trigger's function is compiled for.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Firing {
    table: ObjectId,
    trigger: Option<ObjectId>,
}

impl Session {
    /// Runs a function, given its inputs. `table` is that of a trigger.
    pub(crate) async fn call(
        &mut self,
        function: &Function,
        arguments: Vec<Value>,
        table: Option<Firing>,
        may_commit: bool,
    ) -> Result<Value> {
        if function.strict && table.is_none() && arguments.iter().any(Value::is_null) {
            return Ok(if function.returns_set { Value::array(Vec::new()) } else { Value::Null });
        }
        self.audit_call(function).await?;
        if function.caller.is_some()
            || function.is_sealed
            || self.confined_role(function.access.owner).is_some()
            || function.security_definer
            || !function.settings.is_empty()
        {
            return Box::pin(self.call_in_own_scope(function, arguments, table)).await;
        }
        self.run_function(function, arguments, table, may_commit).await
    }

    async fn run_function(
        &mut self,
        function: &Function,
        arguments: Vec<Value>,
        table: Option<Firing>,
        may_commit: bool,
    ) -> Result<Value> {
        let routine = self.routine(function, table)?;
        let result = self.run_routine(&routine, arguments, may_commit).await?;
        self.as_bound(function, &routine, result, function.returns_set)
    }

    /// Gives the rows in a result, or in a set of them, the columns that the caller was bound to.
    fn as_bound(
        &self,
        function: &Function,
        routine: &Routine,
        mut result: Value,
        is_set: bool,
    ) -> Result<Value> {
        if routine.passes_rows {
            let bound = result_type(function, None, &self.catalog.last_seen())?;
            match &mut result {
                Value::Array(set) if is_set => {
                    for each in &mut Arc::make_mut(set).elements {
                        each.reshape(&bound, &self.context)?;
                    }
                }
                only => only.reshape(&bound, &self.context)?,
            }
        }
        Ok(result)
    }

    async fn call_in_own_scope(
        &mut self,
        function: &Function,
        arguments: Vec<Value>,
        table: Option<Firing>,
    ) -> Result<Value> {
        self.in_scope_of(function, async |session| {
            session.run_function(function, arguments, table, false).await
        })
        .await
    }

    /// Does `work` with the rights and the settings that this call of the function has.
    async fn in_scope_of<T>(
        &mut self,
        function: &Function,
        work: impl AsyncFnOnce(&mut Session) -> Result<T>,
    ) -> Result<T> {
        let authors = function.caller.into_iter().chain([function.access.owner]);
        let confinements = authors.filter(|&author| self.confine(author)).count();
        let was_sealed = self.calls.is_sealed;
        self.calls.is_sealed |= function.is_sealed;
        let result = self.with_clauses_of(function, work).await;
        self.calls.is_sealed = was_sealed;
        (0..confinements).for_each(|_| self.resume_own_role());
        result
    }

    /// Does `work` with the role and the settings that the function asks for.
    async fn with_clauses_of<T>(
        &mut self,
        function: &Function,
        work: impl AsyncFnOnce(&mut Session) -> Result<T>,
    ) -> Result<T> {
        let (definer, settings) = (self.calls.definer, self.settings.layers.clone());
        let result = async {
            // A lock that is put off would wait under another limit than its statement's.
            if function.settings.iter().any(|(name, _)| name.eq_ignore_ascii_case("lock_timeout")) {
                self.transaction().observe(Source::Anything).await?;
            }
            if function.security_definer {
                self.calls.definer = Some(function.access.owner);
                self.apply_role();
            }
            function
                .settings
                .iter()
                .try_for_each(|(name, value)| self.set(name, Some(value), true))?;
            work(self).await
        }
        .await;
        self.calls.definer = definer;
        if !function.settings.is_empty() {
            self.undo_set_clauses(&function.settings, settings);
        }
        self.apply_role();
        result
    }

    async fn run_routine(
        &mut self,
        routine: &Routine,
        values: Vec<Value>,
        may_commit: bool,
    ) -> Result<Value> {
        self.with_machine(routine, values, may_commit, async |machine| machine.run().await).await
    }

    async fn with_machine<T>(
        &mut self,
        routine: &Routine,
        mut values: Vec<Value>,
        may_commit: bool,
        work: impl AsyncFnOnce(&mut Machine<'_>) -> Result<T>,
    ) -> Result<T> {
        tidepool_query::check_stack_depth()?;
        // A function that calls itself twice runs for ever, with neither a loop nor a statement.
        self.transaction().breathe().await?;
        self.transaction().observe_now(Source::Definitions);
        if self.calls.routine_depth == MAX_CALL_DEPTH && !planted!(calls_nest_without_limit) {
            bail!(STATEMENT_TOO_COMPLEX, "stack depth limit exceeded");
        }
        values.resize(routine.variables.len(), Value::Null);
        // An input lies later than its argument if an output parameter comes before it.
        routine.inputs.iter().enumerate().rev().for_each(|(given, &slot)| values.swap(given, slot));
        values[routine.found] = false.into();
        if routine.passes_rows {
            for &slot in &routine.inputs {
                values[slot].reshape(&routine.variables[slot].data_type, &self.context)?;
            }
        }
        if !routine.only_reads {
            self.transaction().fix_lent_snapshot().await?;
        }
        self.calls.routine_depth += 1;
        // All statements of a STABLE function share one view: that of the statement which calls it.
        let transaction = self.transaction();
        let _loan = if routine.only_reads {
            let view = transaction.current_view();
            view.guess(&routine.guess_habit);
            Some(view.lend())
        } else {
            transaction.suspend_loan()
        };
        let result = work(&mut Machine::new(Frame::new(routine, self, values), may_commit)).await;
        self.calls.routine_depth -= 1;
        result
    }

    pub(crate) async fn fire(&mut self, call: TriggerCall<'_>) -> Result<Value> {
        let TriggerCall { table, trigger, event, old, new } = call;
        let catalog = self.catalog.last_seen();
        let function = catalog
            .function(trigger.function)
            .ok_or_else(|| SqlError::internal("no trigger function"))?;
        let firing = Firing { table: table.id, trigger: Some(trigger.id) };
        let (rows, tables) = if table.transition(trigger.id).is_some() {
            ([Value::Null, Value::Null], Some([new, old]))
        } else {
            ([new, old], None)
        };
        let variables = trigger_variables(&catalog, table, trigger, event);
        let mut arguments = Vec::from_iter(rows.into_iter().chain(variables));
        arguments.extend(tables.into_iter().flatten());
        self.calls.trigger_depth += 1;
        // The trigger's author has chosen the function and its arguments.
        let author = trigger.author.unwrap_or(table.access.owner);
        let result = tidepool_query::as_code_of(Some(author), self, async |session| {
            session.call(function, arguments, Some(firing), false).await
        })
        .await;
        self.calls.trigger_depth -= 1;
        result
    }

    /// Each trigger gets the row that the last returned, and one that returns NULL ends the round.
    pub(crate) async fn fire_instead(
        &mut self,
        view: ObjectId,
        old: &Value,
        mut new: Value,
    ) -> Result<Value> {
        let view =
            self.catalog.last_seen().view(view).map(|view| std::sync::Arc::new(view.as_table()));
        let table = &view.ok_or_else(|| SqlError::internal("no view to write to"))?;
        let event = match (old, &new) {
            (Value::Null, _) => Event::Insert,
            (_, Value::Null) => Event::Delete,
            _ => Event::Update,
        };
        if self.is_replica() {
            return Err(SqlError::unsupported("a view's triggers in a replica's session"));
        }
        for trigger in table.triggers.iter().filter(|trigger| trigger.is_for(event)) {
            match self
                .fire(TriggerCall { table, trigger, event, old: old.clone(), new: new.clone() })
                .await?
            {
                Value::Null => return Ok(Value::Null),
                _ if event == Event::Delete => {}
                returned => new = returned,
            }
        }
        Ok(if event == Event::Delete { old.clone() } else { new })
    }

    /// DO.
    pub(crate) async fn run_block(
        &mut self,
        statement: &ast::DoStmt,
        may_commit: bool,
    ) -> Result<()> {
        let mut body = "";
        for option in &statement.args {
            if let Some(NodeEnum::DefElem(option)) = &option.node
                && let Some(NodeEnum::String(text)) =
                    option.arg.as_ref().and_then(|it| it.node.as_ref())
            {
                match (option.defname.as_str(), text.sval.as_str()) {
                    ("as", text) => body = text,
                    (_, "plpgsql") => {}
                    (_, language) => {
                        return Err(SqlError::unsupported(format_args!(
                            "DO in language {language}"
                        )));
                    }
                }
            }
        }
        self.catalog.current().await?;
        let environment = self.environment();
        let mut compiler =
            Compiler::new(body, &environment, Routine::new("inline_code_block".to_owned()))?;
        let identity = FxBuildHasher.hash_one((body, self.statement_began));
        compiler.routine.identity = Some(identity);
        compiler.routine.found = compiler.declare("found", None, Type::Bool);
        compiler.body().map_err(without_position)?;
        let outcome = self.run_routine(&compiler.routine, Vec::new(), may_commit).await;
        self.calls.field_types.forget_routine(identity);
        outcome.map(drop)
    }

    fn routine(&self, function: &Function, table: Option<Firing>) -> Result<Rc<Routine>> {
        let Basis { catalog: stamp, scope } = self.binder.last_basis();
        let cache = &mut self.thread.routines.borrow_mut().0;
        let domains = function.parameters.iter().filter(|_| !function.instance.is_empty());
        let instance = (function.instance.clone(), Vec::from_iter(domains.map(|it| it.domain)));
        let key = (function.id, table, scope, instance, function.collation);
        if let Some((_, routine)) = cache.get(&key).filter(|it| it.0 == stamp) {
            return Ok(routine.clone());
        }
        if function.returns == Returns::Trigger && table.is_none() {
            bail!(FEATURE_NOT_SUPPORTED, "trigger functions can only be called as triggers");
        }
        let environment = self.environment();
        let routine = Rc::new(compile(function, table, &environment)?);
        if cache.len() >= RoutineCache::MAX_ROUTINES {
            cache.clear();
        }
        // A statement that was running when the function was replaced still calls the old one.
        if environment
            .viewer
            .catalog
            .function(function.id)
            .is_some_and(|newest| newest.definition == function.definition)
        {
            cache.insert(key, (stamp, routine.clone()));
        }
        Ok(routine)
    }

    /// Checks a new function as far as PostgreSQL does: the syntax of PL/pgSQL, and the meaning
    /// of an SQL function's queries.
    pub(crate) fn validate(&mut self, function: &Function) -> Result<()> {
        if !self.settings.is_on("check_function_bodies") {
            return Ok(());
        }
        let settings = self.settings.layers.clone();
        let checked = (function.settings.iter())
            .try_for_each(|(name, value)| self.set(name, Some(value), true))
            .and_then(|()| compile(function, None, &self.environment()))
            .and_then(|routine| {
                if routine.is_sql && !function.is_polymorphic() {
                    self.validate_queries(&routine)
                } else {
                    Ok(())
                }
            });
        self.undo_set_clauses(&function.settings, settings);
        checked.map_err(without_position)
    }

    fn validate_queries(&mut self, routine: &Routine) -> Result<()> {
        let frame = Frame::new(routine, self, vec![Value::Null; routine.variables.len()]);
        for instruction in &routine.instructions {
            let (sql, is_result) = match &instruction.operation {
                Operation::Perform(sql) => (sql, false),
                Operation::ReturnQuery(Query::Static(sql)) => (sql, true),
                _ => continue,
            };
            let prepared = frame.bind(sql, |session, environment, types, variables| {
                session.binder.bind_statement(&sql.syntax, environment, types, Some(variables))
            })?;
            let casts = |from, to| {
                tidepool_types::Cast::find(from, to, tidepool_types::CastContext::Assignment)
                    .is_some()
            };
            let fits = match (prepared.columns.as_deref(), &routine.result) {
                (None, _) => false,
                (Some([only]), Type::Record(_)) if matches!(only.data_type, Type::Record(_)) => {
                    true
                }
                (Some(all), Type::Record(wanted)) => wanted.as_ref().is_none_or(|wanted| {
                    all.len() == wanted.fields.len()
                        && all
                            .iter()
                            .zip(&wanted.fields)
                            .all(|(it, field)| casts(&it.data_type, &field.1))
                }),
                (Some(all), result) => matches!(all, [only] if casts(&only.data_type, result)),
            };
            if is_result && !fits {
                let result = &routine.result;
                bail!(
                    INVALID_FUNCTION_DEFINITION,
                    "return type mismatch in function declared to return {result}"
                );
            }
        }
        Ok(())
    }
}

/// Those of [`TRIGGER_VARIABLES`], and then `tg_argv`.
fn trigger_variables(
    catalog: &Catalog,
    table: &Table,
    trigger: &Trigger,
    event: Event,
) -> [Value; 10] {
    let elements: Vec<Value> = trigger.arguments.iter().map(Value::from).collect();
    [
        trigger.name.as_str().into(),
        catalog.timing_of(table, trigger).into(),
        if trigger.for_each_row { "ROW" } else { "STATEMENT" }.into(),
        event.name().into(),
        table.id.0.into(),
        table.name.as_str().into(),
        table.name.as_str().into(),
        catalog.name_of(table.schema).into(),
        (elements.len() as i64).into(),
        match elements.is_empty() {
            true => Value::Null,
            false => Array::starting_at(0, elements).into(),
        },
    ]
}

fn compile(
    function: &Function,
    table: Option<Firing>,
    environment: &Environment,
) -> Result<Routine> {
    let (catalog, is_sql) = (&environment.viewer.catalog, function.language == Language::Sql);
    let types: Vec<_> = function.inputs().map(|input| input.data_type.to_string()).collect();
    let title = if is_sql {
        function.name.clone()
    } else {
        format!("{}({})", function.name, types.join(","))
    };
    // The caller's definition of the function has the types of the moment when it was bound.
    let result = catalog.renewed(&result_type(function, table, catalog)?);
    let mut passed = function.parameters.iter().map(|it| &it.data_type).chain([&result]);
    let mut routine = Routine {
        identity: (!is_sql).then(|| {
            let instance = (&function.instance, function.collation);
            FxBuildHasher.hash_one((
                function.id,
                table,
                instance,
                &function.body,
                &function.settings,
            ))
        }),
        is_sql,
        // A trigger's table is locked by the statement that fires it.
        passes_rows: table.is_none() && passed.any(Type::has_rows_of_relation),
        precedence: if is_sql { Precedence::Column } else { Precedence::Neither },
        result: result.clone(),
        stored_uses: function.body_uses.clone(),
        collation: function.collation.or_else(|| {
            let takes_text = function
                .inputs()
                .any(|it| it.data_type.element().unwrap_or(&it.data_type).is_string());
            takes_text.then_some(tidepool_catalog::Collation::DEFAULT)
        }),
        returns_set: function.returns_set,
        is_instance: !function.instance.is_empty(),
        only_reads: function.volatility != Volatility::Volatile,
        ..Routine::new(title)
    };
    if (function.is_procedure || function.outputs().count() > 1)
        && function.outputs().any(|it| it.domain.is_some())
    {
        routine.output_domains = function.outputs().map(|it| it.domain).collect();
    }
    if let Some(domain) = function.result_domain {
        let check = tidepool_query::Expression::for_domain(environment, &result, domain)?;
        routine.result_domain = Some((domain, check));
    }
    let mut compiler = Compiler::new(&function.body, environment, routine)?;
    let label = Some(function.name.as_str());
    for parameter in function.parameters.iter().filter(|it| !is_sql || it.mode.is_input()) {
        let slot = compiler.declare(&parameter.name, label, catalog.renewed(&parameter.data_type));
        match is_sql {
            true => compiler.routine.variables[slot].domain = parameter.domain,
            false => compiler.restrict(slot, parameter.domain)?,
        }
        compiler.routine.inputs.extend(parameter.mode.is_input().then_some(slot));
        compiler.routine.outputs.extend((parameter.mode.is_output() && !is_sql).then_some(slot));
    }
    if !is_sql && !function.instance.is_empty() {
        let slot = compiler.declare("$0", None, result.clone());
        compiler.restrict(slot, function.result_domain)?;
    }
    if function.returns == Returns::Trigger {
        let rows = [("new", result.clone()), ("old", result.clone())];
        for (name, data_type) in
            rows.into_iter().chain(TRIGGER_VARIABLES).chain([("tg_argv", Type::Text.array())])
        {
            let is_row = matches!(data_type, Type::Record(_));
            let slot = compiler.declare(name, label, data_type);
            compiler.routine.trigger_rows.extend(is_row.then_some(slot));
        }
        let of_trigger = table.and_then(|it| it.trigger.zip(catalog.table(it.table)));
        compiler.routine.ignores_result = of_trigger.is_some_and(|(id, table)| {
            table.triggers.iter().any(|it| it.id == id && !it.for_each_row)
        });
        let names = table.and_then(|it| catalog.table(it.table)?.transition(it.trigger?));
        for name in names.into_iter().flat_map(|it| [&it.new, &it.old]) {
            let name = name.as_deref().map(tidepool_query::transition_variable).unwrap_or_default();
            let slot = compiler.declare(&name, label, result.clone().array());
            compiler.routine.transition_tables.push(slot);
        }
    }
    compiler.routine.found = compiler.declare(if is_sql { "" } else { "found" }, label, Type::Bool);
    if is_sql { compile_sql(&mut compiler, &function.body) } else { compiler.body() }
        .map_err(without_position)?;
    Ok(compiler.routine)
}

/// Of one row, if it returns a set.
fn result_type(function: &Function, table: Option<Firing>, catalog: &Catalog) -> Result<Type> {
    let outputs =
        function.outputs().enumerate().map(|(position, output)| match output.name.as_str() {
            "" => (format!("column{}", position + 1).into(), output.data_type.clone()),
            name => (name.into(), output.data_type.clone()),
        });
    let outputs: Vec<_> = outputs.collect();
    Ok(match &function.returns {
        returns
            if !outputs.is_empty() && (function.is_procedure || *returns == Returns::Record) =>
        {
            Type::Record(Some(RecordType::anonymous(outputs)))
        }
        Returns::Void => Type::Void,
        Returns::Value(data_type) => data_type.clone(),
        Returns::RowOf(relation) => row_type(catalog, *relation)?,
        Returns::Record | Returns::Trigger => {
            table.map_or(Ok(Type::RECORD), |firing| row_type(catalog, firing.table))?
        }
    })
}

/// An SQL function runs its statements in turn, and returns the rows of the last.
fn compile_sql(compiler: &mut Compiler<'_>, body: &str) -> Result<()> {
    let statements = tidepool_query::parse(body)?;
    let has_result = compiler.routine.result != Type::Void;
    if has_result && statements.is_empty() {
        let result = &compiler.routine.result;
        bail!(
            INVALID_FUNCTION_DEFINITION,
            "return type mismatch in function declared to return {result}"
        );
    }
    for (statement, number) in statements.iter().zip(1..) {
        let sql = compiler.sql(&body[statement.span.clone()])?;
        compiler.set_line(number);
        compiler.emit(match has_result && number == statements.len() {
            true => Operation::ReturnQuery(Query::Static(sql)),
            false => Operation::Perform(sql),
        });
    }
    compiler.emit(Operation::Return(None));
    Ok(())
}

impl Routine {
    fn new(title: String) -> Routine {
        Routine {
            identity: None,
            title,
            is_sql: false,
            stamp: 0,
            passes_rows: false,
            stored_uses: None,
            collation: None,
            instructions: Vec::new(),
            variables: Vec::new(),
            names: Vec::new(),
            precedence: Precedence::Neither,
            inputs: Vec::new(),
            outputs: Vec::new(),
            output_domains: Vec::new(),
            transition_tables: Vec::new(),
            trigger_rows: Vec::new(),
            ignores_result: false,
            found: 0,
            result: Type::Void,
            result_domain: None,
            is_instance: false,
            returns_set: false,
            only_reads: false,
            guess_habit: Default::default(),
        }
    }
}

fn row_type(catalog: &Catalog, relation: ObjectId) -> Result<Type> {
    let row = tidepool_query::row_type_of(catalog, relation);
    row.ok_or_else(|| {
        tidepool_types::sql_error!(
            WRONG_OBJECT_TYPE,
            "relation \"{}\" has no row type",
            catalog.name_of(relation)
        )
    })
}

pub(crate) fn without_position(mut error: SqlError) -> SqlError {
    error.position = None;
    error
}
