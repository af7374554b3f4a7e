//! One call's variables: binding SQL against them, and assigning to them.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use tidepool_query::{
    Environment, Expression, Host, OutputColumn, Plan, Precedence, Reading, Variables,
};
use tidepool_txn::{Source, TableLock};
use tidepool_types::{
    Array, Cast, CastContext, Context, RecordType, Result, SqlError, SqlState, Type, Value, bail,
    sql_error,
};

use super::field_types::FieldsRead;
use super::machine::is_fit_result;
use super::program::{Bound, Expr, Fragment, Namespace, Routine, Slot, Sql, Target, Variable};
use super::readings::Dependent;
use crate::definitions::Definitions;
use crate::{Prepared, Session};

const GROWTH_BYTES: usize = 4 << 20;
/// A loop can put a record into itself. Types are compared and dropped by recursion.
const MAX_RECORD_DEPTH: usize = 32;

pub(super) struct Frame<'call> {
    pub routine: &'call Routine,
    pub session: &'call mut Session,
    /// By slot. The routine's SQL gets them all as its parameters.
    pub values: Vec<Value>,
    /// Of the last SQL statement. As in PostgreSQL, an expression with a subquery is one.
    pub row_count: u64,
    /// How much has been put into arrays since the variables were last measured.
    grown_bytes: usize,
    /// Of the catalog that its types are from.
    stamp: u64,
    /// The variables' types and then the result's, once DDL has changed any of the routine's.
    renewed: Vec<Type>,
}

/// Tells the binder of a frame's variables, and notes which records it asked about.
struct Resolver<'a> {
    routine: &'a Routine,
    catalog: &'a tidepool_catalog::Catalog,
    namespace: Namespace,
    types: &'a [Type],
    shapes: RefCell<Vec<(Slot, Type)>>,
    fields: RefCell<Vec<(Slot, String, Type)>>,
    /// Those of the session's first binding.
    first_fields: Option<Rc<FieldsRead>>,
}

impl Resolver<'_> {
    /// The binder can find `$1` by itself, but then no one notes the record's shape.
    fn record_numbered(&self, name: &str) -> Option<Slot> {
        let slot = name.strip_prefix('$')?.parse::<Slot>().ok()?.checked_sub(1)?;
        let is_parameter =
            self.routine.inputs.contains(&slot) || self.routine.outputs.contains(&slot);
        (is_parameter && self.routine.variables[slot].data_type == Type::RECORD).then_some(slot)
    }
}

impl Variables for Resolver<'_> {
    fn resolve(&self, name: &[&str]) -> Option<(usize, Type)> {
        let slot = match name {
            [name] => self
                .routine
                .look_up(self.namespace, None, name)
                .or_else(|| self.record_numbered(name))?,
            [label, name] => self.routine.look_up(self.namespace, Some(label), name)?,
            _ => return None,
        };
        if self.routine.variables[slot].data_type == Type::RECORD {
            self.shapes.borrow_mut().push((slot, self.types[slot].clone()));
        }
        Some((slot, self.types[slot].clone()))
    }

    fn precedence(&self) -> Precedence {
        self.routine.precedence
    }

    fn former_type(&self, slot: Slot, field: &str, present: &Type) -> Option<Type> {
        let is_record = |slot: &Slot| self.routine.variables[*slot].data_type == Type::RECORD;
        // PostgreSQL compiles a function for each type of row that it is passed.
        if !is_record(&slot) || self.routine.inputs.iter().any(is_record) {
            return None;
        }
        self.fields.borrow_mut().push((slot, field.to_owned(), present.clone()));
        self.first_fields.as_ref()?.other_type(slot, field, present).cloned()
    }

    fn collation(&self, slot: Slot) -> Option<tidepool_catalog::Collation> {
        let variable = self.routine.variables.get(slot)?;
        let catalog = self.catalog;
        let of_domain = || catalog.domain(variable.domain?)?.collation;
        variable.collation.or(self.routine.collation).or_else(of_domain)
    }

    fn domain(&self, slot: Slot) -> Option<tidepool_catalog::ObjectId> {
        self.routine.variables.get(slot)?.domain
    }

    fn stored_uses(&self) -> Option<&[tidepool_catalog::ObjectId]> {
        self.routine.stored_uses.as_deref()
    }
}

/// Binds an expression outside any call, to the types that the routine declares.
pub(super) fn bind_alone(
    routine: &Routine,
    expr: &Expr,
    environment: &Environment,
    target: Option<&Type>,
) -> Result<Expression> {
    let types = Vec::from_iter(routine.variables.iter().map(|it| it.data_type.clone()));
    let (catalog, namespace) = (&*environment.viewer.catalog, expr.namespace);
    let (shapes, fields, first_fields) = Default::default();
    let resolver =
        Resolver { routine, catalog, namespace, types: &types, shapes, fields, first_fields };
    let target = target.map(|it| (it, CastContext::Procedural));
    Expression::new(&expr.syntax.0, environment, &types, Some(&resolver), target)
}

/// All that EXECUTE sees of a routine: the types and domains of its parameters, the last of which are any transition tables.
struct DynamicInputs<'a>(&'a Routine, &'a [Type], &'a [Option<tidepool_catalog::ObjectId>]);

impl Variables for DynamicInputs<'_> {
    fn domain(&self, parameter: usize) -> Option<tidepool_catalog::ObjectId> {
        *self.2.get(parameter)?
    }

    fn resolve(&self, name: &[&str]) -> Option<(usize, Type)> {
        let DynamicInputs(routine, types, _) = self;
        let slots = &routine.transition_tables;
        let position =
            slots.iter().position(|&slot| name == [&routine.variables[slot].name[..]])?;
        let index = types.len() - slots.len() + position;
        Some((index, types[index].clone()))
    }

    fn precedence(&self) -> Precedence {
        Precedence::Column
    }
}

impl<'call> Frame<'call> {
    pub fn new(routine: &'call Routine, session: &'call mut Session, values: Vec<Value>) -> Self {
        Frame {
            routine,
            session,
            values,
            row_count: 0,
            grown_bytes: 0,
            stamp: routine.stamp,
            renewed: Vec::new(),
        }
    }

    pub fn declared(&self, slot: Slot) -> &Type {
        self.renewed.get(slot).unwrap_or(&self.routine.variables[slot].data_type)
    }

    /// Of one row, if it returns a set.
    pub fn result(&self) -> &Type {
        self.renewed.last().unwrap_or(&self.routine.result)
    }

    /// Gives the variables their types as of the catalog last seen. It comes with every binding, so a query and the
    /// variable that takes its row always have the columns of one moment. As in PostgreSQL, a row that a variable
    /// holds keeps its fields until another is assigned.
    pub fn follow_ddl(&mut self) {
        let catalog = self.session.catalog.last_seen();
        if self.stamp == catalog.stamp() {
            return;
        }
        let renew = |(slot, variable): (Slot, &Variable)| {
            if *self.declared(slot) == Type::RECORD {
                return Type::RECORD;
            }
            let named = variable.relation.as_ref().and_then(|it| catalog.relation_in(it.0, &it.1));
            let row = named.and_then(|relation| catalog.row_type_of(relation.id()));
            row.unwrap_or_else(|| catalog.renewed(&variable.data_type))
        };
        let mut renewed = Vec::from_iter(self.routine.variables.iter().enumerate().map(renew));
        renewed.push(catalog.renewed(&self.routine.result));
        for (value, of) in self.values.iter_mut().zip(&renewed) {
            if let Some(relabelled) = catalog.relabelled(value, of) {
                *value = relabelled;
            }
        }
        let known = (0..self.values.len()).map(|slot| self.declared(slot)).chain([self.result()]);
        if !known.eq(&renewed) {
            for (value, of) in self.values.iter_mut().zip(&renewed) {
                // An array that does not fit stays as it is, and fails only a statement that uses it.
                let mut fitted = value.clone();
                if of.element().is_some() && fitted.reshape(of, &self.session.context).is_ok() {
                    *value = fitted;
                }
            }
            self.renewed = renewed;
        }
        self.stamp = catalog.stamp();
    }

    /// The variable's type, with the fields that it has now if it is a record.
    fn type_of(&self, slot: Slot) -> Type {
        match (self.declared(slot), &self.values[slot]) {
            (Type::Record(row), Value::Record(record))
                if row.is_none() || !self.renewed.is_empty() && record.of.is_of_relation() =>
            {
                Type::Record(Some(record.of.clone()))
            }
            (declared, Value::Array(array)) if !self.renewed.is_empty() => {
                match array.elements.iter().find(|it| !it.is_null()) {
                    Some(Value::Record(row)) if row.of.is_of_relation() => {
                        Type::Record(Some(row.of.clone())).array()
                    }
                    _ => declared.clone(),
                }
            }
            (declared, _) => declared.clone(),
        }
    }

    /// What the fragment is bound to, if that still fits the catalog last seen and the records.
    #[inline]
    fn cached<Syntax, T: Dependent>(&self, fragment: &Fragment<Syntax, T>) -> Option<Rc<T>> {
        let bound = fragment.bound.borrow();
        let bound =
            bound.as_ref().filter(|bound| bound.basis == self.session.binder.last_basis())?;
        let fits = bound.basis.catalog == self.stamp
            && (bound.has_all_shapes || self.renewed.is_empty())
            && bound.shapes.iter().all(|(slot, shape)| self.type_of(*slot) == *shape)
            && bound.reading.as_ref().is_none_or(|own| own.agrees_with(&self.reading_of(fragment)))
            && self.has_first_types(fragment, bound);
        if fits && bound.reading.is_some() {
            self.keep_reading(fragment, &bound.value);
        }
        fits.then(|| bound.value.clone())
    }

    fn has_first_types<Syntax, T>(&self, fragment: &Fragment<Syntax, T>, bound: &Bound<T>) -> bool {
        let read = fragment.identity.zip(bound.fields.as_ref());
        read.is_none_or(|(id, read)| self.session.calls.field_types.admit(id, read))
    }

    /// PostgreSQL binds a function in SQL for each statement that calls it, and a fragment of
    /// PL/pgSQL once for each session.
    #[cold]
    fn reading_of<Syntax, T>(&self, fragment: &Fragment<Syntax, T>) -> Reading {
        let Session { context, calls, catalog, .. } = &*self.session;
        match fragment.identity {
            Some(id) => calls
                .readings
                .first(id, &catalog.last_seen())
                .unwrap_or_else(|| Reading::for_later(context)),
            None => Reading::for_now(context),
        }
    }

    #[cold]
    fn keep_reading<Syntax, T: Dependent>(&self, fragment: &Fragment<Syntax, T>, bound: &T) {
        let Session { context, calls, catalog, .. } = &*self.session;
        if let Some(id) = fragment.identity {
            calls.readings.offer(id, || {
                let used = bound.dependencies().iter().copied();
                (Reading::for_later(context), Definitions::of(&catalog.last_seen(), used))
            });
        }
    }

    pub fn bind<Syntax, T: Dependent>(
        &self,
        fragment: &Fragment<Syntax, T>,
        bind: impl FnOnce(&Session, &Environment, &[Type], &dyn Variables) -> Result<Rc<T>>,
    ) -> Result<Rc<T>> {
        let types: Vec<_> = (0..self.values.len()).map(|slot| self.type_of(slot)).collect();
        let (routine, namespace) = (self.routine, fragment.namespace);
        let catalog = &self.session.catalog.last_seen();
        let basis = self.session.binder.last_basis();
        let first_fields =
            fragment.identity.and_then(|id| self.session.calls.field_types.first(id, basis));
        let (shapes, fields) = Default::default();
        let resolver =
            Resolver { routine, catalog, namespace, types: &types, shapes, fields, first_fields };
        let environment =
            self.session.binder.environment_with(Some(self.reading_of(fragment).into()));
        let value = bind(self.session, &environment, &types, &resolver);
        let (mut shapes, fields) = (resolver.shapes.into_inner(), resolver.fields.into_inner());
        if value.as_ref().is_err_and(|it| it.state != SqlState::AMBIGUOUS_COLUMN)
            && let Some((slot, _)) = shapes.last().filter(|it| it.1 == Type::RECORD)
        {
            return Err(self.unassigned(*slot));
        }
        let value = value?;
        let reading = environment.reading.filter(|it| it.was_used());
        if reading.is_some() {
            self.keep_reading(fragment, &value);
        }
        let has_all_shapes = !self.renewed.is_empty();
        if has_all_shapes {
            let may_change = |of: &Type| matches!(of, Type::Record(_) | Type::Array(_));
            shapes
                .extend(types.into_iter().enumerate().filter(|it| may_change(self.declared(it.0))));
        }
        let fields = (!fields.is_empty()).then(|| Rc::new(FieldsRead { basis, fields }));
        let bound = Bound { value: value.clone(), basis, shapes, has_all_shapes, fields, reading };
        // One that fails where it reads a field is of no use to other sessions.
        if self.has_first_types(fragment, &bound) {
            fragment.bound.replace(Some(bound));
        }
        Ok(value)
    }

    /// Binds a fragment if need be, and enters its table locks.
    async fn enter<Syntax, T: Dependent>(
        &mut self,
        fragment: &Fragment<Syntax, T>,
        table_locks_of: impl Fn(&T) -> &[TableLock],
        plan_of: impl Fn(&T) -> Option<&Plan>,
        bind: impl Fn(&Session, &Environment, &[Type], &dyn Variables) -> Result<Rc<T>>,
    ) -> Result<Rc<T>> {
        loop {
            let value = match self.cached(fragment) {
                Some(value) => value,
                None => {
                    self.session.catalog.current().await?;
                    self.follow_ddl();
                    self.bind(fragment, &bind)?
                }
            };
            let basis = self.session.binder.last_basis();
            self.session.await_earlier_statements(plan_of(&value)).await?;
            let (binder, transaction) = (&self.session.binder, self.session.transaction());
            if binder.enter(transaction, basis, table_locks_of(&value)).await? {
                return Ok(value);
            }
        }
    }

    pub async fn prepare(&mut self, sql: &Sql) -> Result<Rc<Prepared>> {
        self.enter(
            sql,
            Prepared::table_locks,
            Prepared::plan,
            |session, environment, types, variables| {
                session.binder.bind_statement(&sql.syntax, environment, types, Some(variables))
            },
        )
        .await
    }

    /// For EXECUTE with transition tables or domains, of which a cached statement knows nothing.
    pub async fn prepare_dynamic(
        &mut self,
        parsed: Rc<crate::statement::Parsed>,
        types: &[Type],
        domains: &[Option<tidepool_catalog::ObjectId>],
    ) -> Result<Rc<Prepared>> {
        let inputs = DynamicInputs(self.routine, types, domains);
        self.enter(
            &Fragment::new((), None),
            Prepared::table_locks,
            Prepared::plan,
            |session, environment, _, _| {
                session.binder.bind_statement(&parsed, environment, types, Some(&inputs))
            },
        )
        .await
    }

    pub async fn evaluate(&mut self, expr: &Expr) -> Result<Value> {
        self.session.transaction().observe_now(Source::Definitions);
        if let Some(expression) = self.cached(expr)
            && !expression.reads_clock()
            && let Some(value) = expression.evaluate_now(&self.values, &self.session.context)?
        {
            return Ok(value);
        }
        Ok(Box::pin(self.evaluate_typed(expr)).await?.0)
    }

    pub async fn evaluate_typed(&mut self, expr: &Expr) -> Result<(Value, Type)> {
        let (value, expression) = self.bind_and_evaluate(expr).await?;
        Ok((value, expression.data_type().clone()))
    }

    pub async fn bind_and_evaluate(&mut self, expr: &Expr) -> Result<(Value, Rc<Expression>)> {
        let (node, target) = &expr.syntax;
        let expression = self
            .enter(
                expr,
                Expression::table_locks,
                Expression::plan,
                |_, environment, types, variables| {
                    let target = target.as_ref().map(|it| environment.viewer.catalog.renewed(it));
                    let target = target.as_ref().map(|target| (target, CastContext::Procedural));
                    Expression::new(node, environment, types, Some(variables), target).map(Rc::new)
                },
            )
            .await?;
        self.session.delay_statement_time(|| expression.reads_statement_time()).await?;
        if expression.reads_clock() {
            self.session.transaction().observe(Source::Clock).await?;
        }
        let value = match expression.evaluate_now(&self.values, &self.session.context)? {
            Some(value) => value,
            None if let Some(known) = self.session.calls.constants.get(&expression) => known,
            None => {
                if let Some(plan) = expression.plan().filter(|plan| plan.writes()) {
                    self.routine.require_volatile(crate::dispatch::writing_command(plan))?;
                }
                let found = Box::pin(expression.find_value(self.session, &self.values)).await?;
                if expression.has_subquery() {
                    self.row_count = found.is_some().into();
                }
                let value = found.into();
                self.session.calls.constants.offer(&expression, &value);
                value
            }
        };
        Ok((value, expression))
    }

    /// Evaluates an expression as a value of a variable's type.
    pub async fn evaluate_for(&mut self, expr: &Expr, slot: Slot) -> Result<Value> {
        if expr.syntax.1.is_some() {
            return self.evaluate(expr).await;
        }
        let (value, from) = Box::pin(self.evaluate_typed(expr)).await?;
        self.convert_for(slot, value, &from).await
    }

    async fn convert_for(&mut self, slot: Slot, value: Value, from: &Type) -> Result<Value> {
        if let Value::Record(record) = &value {
            self.make_way_for(slot, &record.of);
        }
        self.convert(value, from, &self.declared(slot).clone()).await
    }

    /// NEW and OLD are plain records in PostgreSQL. Here one becomes so when it is to take a row unlike its table's, and says so.
    fn make_way_for(&mut self, slot: Slot, row: &RecordType) -> bool {
        if !self.routine.trigger_rows.contains(&slot) || is_fit_result(row, self.declared(slot)) {
            return false;
        }
        if self.renewed.is_empty() {
            let variables = self.routine.variables.iter().map(|it| &it.data_type);
            self.renewed = variables.chain([&self.routine.result]).cloned().collect();
        }
        self.renewed[slot] = Type::RECORD;
        true
    }

    /// Stores a value that already has the variable's type.
    pub async fn set(&mut self, slot: Slot, value: Value) -> Result<()> {
        let variable = &self.routine.variables[slot];
        if variable.is_not_null && value.is_null() {
            let name = &variable.name;
            bail!(
                NULL_VALUE_NOT_ALLOWED,
                "null value cannot be assigned to variable \"{name}\" declared NOT NULL"
            );
        }
        if let Some(check) = &variable.check {
            Box::pin(check.evaluate(self.session, std::slice::from_ref(&value))).await?;
        }
        self.values[slot] = value;
        Ok(())
    }

    pub async fn assign(&mut self, target: &Target, value: Value, from: &Type) -> Result<()> {
        if target.field.is_none() && target.subscript.is_none() {
            let value = self.convert_for(target.slot, value, from).await?;
            return self.set(target.slot, value).await;
        }
        let subscript = match &target.subscript {
            Some(_) if self.is_jsonb(target) => {
                return Err(SqlError::unsupported("assigning to a subscript of jsonb")
                    .with_hint("Use jsonb_set."));
            }
            Some(subscript) => Some(Box::pin(self.evaluate(subscript)).await?),
            None => None,
        };
        let (mut to, name) = (self.type_of(target.slot), &self.routine.variables[target.slot].name);
        if target.field.is_some() && to == Type::RECORD {
            return Err(self.unassigned(target.slot));
        }
        if let Some(field) = &target.field {
            self.renew_field(target, field, &mut to);
        }
        let (value, from) = match (&to, &target.field) {
            (Type::Array(element), None) if self.has_domains(element) => {
                (self.convert(value, from, element).await?, &**element)
            }
            _ => (value, from),
        };
        let from = &from.clone();
        if let (Some(field), None) = (&target.field, &subscript) {
            self.check_field(&to, field, &value, from).await?;
        }
        let mut place = &mut self.values[target.slot];
        if let Some(field) = &target.field {
            let position = to.fields().and_then(|all| all.iter().position(|it| it.0 == field));
            let (Some(position), Type::Record(Some(shape))) = (position, to.clone()) else {
                bail!(UNDEFINED_COLUMN, "record \"{name}\" has no field \"{field}\"");
            };
            to = shape.fields[position].1.clone();
            if place.is_null() {
                *place = Value::record(shape.clone(), vec![Value::Null; shape.fields.len()]);
            }
            let Value::Record(record) = place else { unreachable!("a variable has its type") };
            let record = Arc::make_mut(record);
            place = &mut record.values[position];
            if subscript.is_none() {
                (*place, record.of) = (convert(value, from, &to, &self.session.context)?, shape);
                return Ok(());
            }
            record.of = shape;
        }
        let subscript = subscript.expect("any other target has been assigned");
        let Type::Array(element) = &to else {
            bail!(
                DATATYPE_MISMATCH,
                "cannot subscript type {to} because it does not support subscripting"
            );
        };
        if subscript.is_null() {
            bail!(NULL_VALUE_NOT_ALLOWED, "array subscript in assignment must not be null");
        }
        if place.is_null() {
            *place = Value::array(Vec::new());
        }
        let Value::Array(array) = place else { unreachable!("a variable has its type") };
        let value = convert(value, from, element, &self.session.context)?;
        if let Some(check) = &self.routine.variables[target.slot].check {
            // A handler may catch the domain's error, and must find the variable as it was.
            let mut changed = Array::clone(array);
            Array::set(&mut changed, subscript.as_int()? as i32, value.clone())?;
            check.evaluate_now(&[Value::Array(Arc::new(changed))], &self.session.context)?;
        }
        self.grown_bytes +=
            if Arc::get_mut(array).is_some() { value.size_bytes() } else { GROWTH_BYTES };
        Array::set(Arc::make_mut(array), subscript.as_int()? as i32, value)?;
        self.check_growth()
    }

    /// Runs `ids := ids || id` and its kin without a copy of the array. Says whether it was such an assignment.
    pub fn append_in_place(&mut self, slot: Slot, expr: &Expr) -> Result<bool> {
        // A second variable that shares the array would make it copy anyway.
        let is_own = matches!(&self.values[slot], Value::Array(it) if Arc::strong_count(it) == 1);
        if !is_own || expr.syntax.1.is_none() || self.routine.variables[slot].check.is_some() {
            return Ok(false);
        }
        self.session.transaction().observe_now(Source::Definitions);
        let Some(expression) = self.cached(expr) else { return Ok(false) };
        let Some(more) = expression.appended_to(slot, &self.values, &self.session.context)? else {
            return Ok(false);
        };
        let Value::Array(array) = &mut self.values[slot] else { unreachable!("it was one") };
        let bytes: usize = more.iter().map(Value::size_bytes).sum();
        if array.upper() + more.len() as i64 >= i32::MAX.into() {
            return Ok(false);
        }
        // Where a limit may be met, a handler must find the variable as it was.
        if self.grown_bytes + bytes >= GROWTH_BYTES {
            self.grown_bytes = 0;
            let whole = Array::starting_at(array.lower, [&array.elements[..], &more].concat());
            self.values[slot] = Value::from(whole).within_limits()?;
            return Ok(true);
        }
        self.grown_bytes += bytes;
        Arc::make_mut(array).elements.extend(more);
        Ok(true)
    }

    /// Measuring takes as long as copying, so it is done after a copy or after much growth.
    fn check_growth(&mut self) -> Result<()> {
        if self.grown_bytes >= GROWTH_BYTES {
            self.grown_bytes = 0;
            self.values.iter().try_for_each(|value| value.clone().within_limits().map(drop))?;
        }
        Ok(())
    }

    /// Gives a field that is to be assigned its column's present type, since the type that it had might round.
    fn renew_field(&self, target: &Target, name: &str, row: &mut Type) {
        let present = self.renewed.get(target.slot).and_then(Type::fields).unwrap_or_default();
        if let Some((_, new)) = present.iter().find(|it| it.0 == name)
            && let Type::Record(Some(row)) = row
            && let Some(position) = row.fields.iter().position(|it| it.0 == name && it.1 != *new)
            // An array keeps its other elements.
            && (target.subscript.is_none() || row.fields[position].1.same_as(new))
        {
            Arc::make_mut(row).fields[position].1 = new.clone();
        }
    }

    fn is_jsonb(&self, target: &Target) -> bool {
        let of = self.type_of(target.slot);
        let Some(name) = &target.field else { return of == Type::Jsonb };
        of.fields().unwrap_or_default().iter().any(|it| it.0 == name && it.1 == Type::Jsonb)
    }

    /// Assigns a row to one record or to a list of targets. With no row, they get nulls.
    pub async fn assign_row(
        &mut self,
        targets: &[Target],
        shape: &Arc<RecordType>,
        row: Option<Vec<Value>>,
    ) -> Result<()> {
        self.assign_row_as(targets, self.row_type_of(targets), shape, row).await
    }

    /// The type of the targets, if they are one record.
    pub fn row_type_of(&self, targets: &[Target]) -> Option<Type> {
        let [Target { slot, field: None, subscript: None }] = targets else { return None };
        Some(self.declared(*slot)).filter(|it| matches!(it, Type::Record(_))).cloned()
    }

    /// The same, given [`Self::row_type_of`] from when the row's query was bound.
    pub async fn assign_row_as(
        &mut self,
        targets: &[Target],
        mut row_type: Option<Type>,
        shape: &Arc<RecordType>,
        row: Option<Vec<Value>>,
    ) -> Result<()> {
        if row_type.is_some() && self.make_way_for(targets[0].slot, shape) {
            row_type = Some(Type::RECORD);
        }
        let has_row = row.is_some();
        let row = row.unwrap_or_else(|| vec![Value::Null; shape.fields.len()]);
        if let Some(declared) = &row_type {
            let nests =
                shape.fields.iter().any(|(_, of)| matches!(of, Type::Record(_) | Type::Array(_)));
            let is_checked = has_row && self.has_domains(declared);
            // A row of the very types needs no conversion, whatever its fields are called.
            let shape = match declared {
                Type::Record(Some(own))
                    if !is_checked
                        && own
                            .fields
                            .iter()
                            .map(|it| &it.1)
                            .eq(shape.fields.iter().map(|it| &it.1)) =>
                {
                    own
                }
                _ => shape,
            };
            let mut record = Value::record(shape.clone(), row);
            if nests {
                check_nesting(shape, MAX_RECORD_DEPTH)?;
                record = record.within_limits()?;
            }
            let is_declared =
                matches!(declared, Type::Record(Some(own)) if Arc::ptr_eq(own, shape));
            let record = match has_row {
                _ if is_declared && !nests && !is_checked => record,
                true => self.convert(record, &Type::RECORD, declared).await?,
                false => convert(record, &Type::RECORD, declared, &self.session.context)?,
            };
            return self.set(targets[0].slot, record).await;
        }
        let mut values = row.into_iter().zip(&shape.fields).map(|(value, field)| (value, &field.1));
        for target in targets {
            let (value, from) = values.next().unwrap_or((Value::Null, &Type::Unknown));
            self.assign(target, value, from).await?;
        }
        Ok(())
    }

    fn unassigned(&self, slot: Slot) -> SqlError {
        let name = &self.routine.variables[slot].name;
        sql_error!(OBJECT_NOT_IN_PREREQUISITE_STATE, "record \"{name}\" is not assigned yet")
            .with_detail("The tuple structure of a not-yet-assigned record is indeterminate.")
    }
}

fn check_nesting(shape: &RecordType, levels_left: usize) -> Result<()> {
    if levels_left == 0 {
        bail!(STATEMENT_TOO_COMPLEX, "records may be nested at most {MAX_RECORD_DEPTH} deep");
    }
    tidepool_types::check_interrupt()?;
    shape.fields.iter().try_for_each(|(_, of)| match of.element().unwrap_or(of) {
        Type::Record(Some(inner)) => check_nesting(inner, levels_left - 1),
        _ => Ok(()),
    })
}

pub(super) fn shape_of(columns: &[OutputColumn]) -> Arc<RecordType> {
    let mut shape = RecordType::collated(
        columns.iter().map(|it| (it.name.clone(), it.data_type.clone())).collect(),
        columns.iter().map(|it| it.collation.map(|it| it.0)).collect(),
    );
    let origins = columns.iter().map(|it| it.origin.map(|(table, position)| (table.0, position)));
    Arc::make_mut(&mut shape).origins = origins.collect();
    shape.with_domains(columns.iter().map(|it| it.domain.map(|id| id.0)).collect())
}

/// PL/pgSQL's assignment. Rows convert field by field, and missing fields are null.
pub(super) fn convert(
    mut value: Value,
    from: &Type,
    to: &Type,
    context: &Context,
) -> Result<Value> {
    if matches!(to.element().unwrap_or(to), Type::Record(Some(row)) if row.is_of_relation()) {
        value.reshape(to, context)?;
        if to.element().is_some() && from.same_as(to) {
            return Ok(value);
        }
    }
    match (value, to) {
        (value @ Value::Null, _) | (value @ Value::Record(_), Type::Record(None)) => Ok(value),
        (Value::Record(record), Type::Record(Some(shape))) if record.of == *shape => {
            Ok(Value::Record(record))
        }
        (Value::Record(record), Type::Record(Some(shape))) => {
            let mut given = record.values.iter().zip(&record.of.fields);
            let values = shape.fields.iter().map(|(_, to)| match given.next() {
                Some((value, (_, from))) => convert(value.clone(), from, to, context),
                None => Ok(Value::Null),
            });
            Ok(Value::record(shape.clone(), values.collect::<Result<_>>()?))
        }
        (Value::Text(text), Type::Record(Some(shape))) if !shape.is_anonymous() => {
            Value::parse(&text, to, context)
        }
        (_, Type::Record(_)) => {
            bail!(DATATYPE_MISMATCH, "cannot assign non-composite value to a record variable")
        }
        (value, _) if from == to => Ok(value),
        (value, _) => match Cast::find(from, to, CastContext::Procedural) {
            Some(cast) => cast.apply(value, context),
            None => bail!(CANNOT_COERCE, "cannot cast type {from} to {to}"),
        },
    }
}
