//! What a session's names mean, and binding its statements accordingly.

use std::cell::OnceCell;
use std::rc::Rc;

use smallvec::SmallVec;
use tidepool_base::planted;
use tidepool_catalog::{CatalogSession, Object, ObjectId, SearchPath, Viewer};
use tidepool_query::{Confinement, Environment, Expression, NodeEnum, Plan, Reading, Variables};
use tidepool_txn::{Interrupt, Source, TableLock, Transaction};
use tidepool_types::{Context, ObjectNames, Oid, Result, SqlError, Text, Type, Value, bail};

use crate::client::Columns;
use crate::definitions::Definitions;
use crate::shared::ThreadSessions;
use crate::statement::{
    Action, Basis, Parsed, Prepared, STALE_PLAN, ScopeId, Statement, column, is_query,
};

pub(crate) struct Binder {
    thread: Rc<ThreadSessions>,
    catalog: Rc<CatalogSession>,
    scope: Scope,
}

/// What decides, along with the catalog, what names mean and what is allowed.
#[derive(Clone, Default)]
struct Scope {
    id: ScopeId,
    role: ObjectId,
    path: SearchPath,
    accepts_policies: bool,
    has_standard_intervals: bool,
    confinement: Confinement,
}

impl Binder {
    pub fn new(thread: Rc<ThreadSessions>, catalog: Rc<CatalogSession>) -> Binder {
        Binder { thread, catalog, scope: Scope::default() }
    }

    pub fn role(&self) -> ObjectId {
        self.scope.role
    }

    pub fn path(&self) -> &SearchPath {
        &self.scope.path
    }

    /// Returns how casts are to look names up from now on, if that has changed.
    pub fn set_scope(
        &mut self,
        role: ObjectId,
        path: SearchPath,
        accepts_policies: bool,
        has_standard_intervals: bool,
        confinement: Confinement,
    ) -> Option<Rc<dyn ObjectNames>> {
        let switches = [
            accepts_policies,
            has_standard_intervals,
            confinement == Confinement::StoredCode,
            confinement == Confinement::Everything,
        ];
        let id = self.thread.scope_id(role, &path, switches);
        if id == self.scope.id {
            return None;
        }
        self.scope =
            Scope { id, role, path, accepts_policies, has_standard_intervals, confinement };
        self.catalog.set_listener(role);
        self.catalog.set_search_path(self.scope.path.clone());
        Some(Rc::new(Names { catalog: self.catalog.clone(), scope: self.scope.clone() }))
    }

    pub fn environment(&self) -> Environment {
        let host_functions = self.thread.host_functions.clone();
        Environment {
            viewer: self.scope.viewer(&self.catalog),
            host_functions,
            reading: None,
            confinement: self.scope.confinement,
            outliner: Some(crate::routine::outline),
        }
    }

    pub fn environment_with(&self, reading: Option<Rc<Reading>>) -> Environment {
        Environment { reading, ..self.environment() }
    }

    /// The one statement that `text` holds, or the empty one.
    pub async fn statement(&self, text: &str, interrupt: &Interrupt) -> Result<Rc<Statement>> {
        let Ok([only]) = self.statements(text, interrupt).await?.into_inner() else {
            bail!(SYNTAX_ERROR, "cannot insert multiple commands into a prepared statement");
        };
        Ok(only)
    }

    /// All the statements that `text` holds, or else the empty one.
    pub async fn statements(
        &self,
        text: &str,
        interrupt: &Interrupt,
    ) -> Result<SmallVec<[Rc<Statement>; 1]>> {
        if let Some(Some(statement)) = self.thread.statements.borrow_mut().get(text) {
            return Ok([statement].into());
        }
        let all = Box::pin(Parsed::all(text, interrupt)).await?;
        let mut all: SmallVec<_> = all.into_iter().map(Statement::new).collect();
        match &all[..] {
            [] => all.push(Statement::new(Parsed::new("".into(), 0..0, None))),
            [only] => _ = self.thread.statements.borrow_mut().offer(only),
            _ => {}
        }
        Ok(all)
    }

    /// What a statement would be bound against now, with all DDL that has been acknowledged.
    #[inline]
    pub async fn basis(&self) -> Result<Basis> {
        let catalog = match self.catalog.current_stamp() {
            Some(stamp) => stamp,
            None => Box::pin(self.catalog.current()).await?.stamp(),
        };
        Ok(Basis { catalog, scope: self.scope.id })
    }

    /// The same, but for DDL that this thread has not yet heard of.
    #[inline]
    pub fn last_basis(&self) -> Basis {
        Basis { catalog: self.catalog.last_stamp(), scope: self.scope.id }
    }

    /// Enters a plan's table locks, and says whether the plan is good. If so it stays good.
    pub async fn enter(
        &self,
        transaction: &Transaction,
        basis: Basis,
        table_locks: &[TableLock],
    ) -> Result<bool> {
        transaction.observe_now(Source::Definitions);
        Ok(basis.scope == self.scope.id
            && self.catalog.enter(transaction, table_locks).await?.stamp() == basis.catalog)
    }

    /// Binds a statement, unless some session of this thread has bound it alike.
    pub async fn prepare(
        &self,
        statement: &Statement,
        types: &[Type],
        reading: &Reading,
    ) -> Result<Rc<Prepared>> {
        let needs_binding = statement.parsed.needs_binding();
        // DECLARE, CREATE TABLE AS and their like look names up too, to find their parameters.
        let reads_no_name =
            matches!(statement.parsed.node, None | Some(NodeEnum::TransactionStmt(_)))
                || planted!(sql_declare_misses_ddl) && !needs_binding;
        let basis = if reads_no_name { self.last_basis() } else { self.basis().await? };
        let mut variants = statement.variants.borrow_mut();
        let fits = |it: &&Rc<Prepared>| {
            (it.basis == basis || !needs_binding)
                && (*it.declared == *types || *it.parameters == *types)
                && it.reading.as_ref().is_none_or(|own| own.agrees_with(reading))
        };
        if let Some(prepared) = variants.iter().find(fits) {
            return Ok(prepared.clone());
        }
        let environment = self.environment_with(Some(Rc::new(reading.clone())));
        let prepared = self.bind_statement(&statement.parsed, &environment, types, None)?;
        variants.retain(|it| it.basis.catalog == basis.catalog);
        variants.truncate(Statement::MAX_VARIANTS - 1);
        variants.insert(0, prepared.clone());
        Ok(prepared)
    }

    /// Finds only the types of a statement that the role may not run. The result has no plan, and is bound again before any use.
    pub fn outline(
        &self,
        parsed: &Rc<Parsed>,
        types: &[Type],
        reading: &Reading,
    ) -> Result<Rc<Prepared>> {
        let mut environment = self.environment_with(Some(Rc::new(reading.clone())));
        // The path stays the role's, and with it the schemas that it may look into.
        (environment.viewer.role, environment.confinement) =
            (ObjectId::FIRST_ROLE, Confinement::Off);
        // To plan it would be to compute its constants with those rights.
        let (query, has_rows) = match &parsed.node {
            Some(NodeEnum::DeclareCursorStmt(it)) => {
                (it.query.as_ref().and_then(|it| it.node.as_ref()), false)
            }
            Some(NodeEnum::CreateTableAsStmt(it)) => {
                (it.query.as_ref().and_then(|it| it.node.as_ref()), false)
            }
            other => (other.as_ref().filter(|it| is_query(it)), true),
        };
        let bound = match query {
            Some(query) => {
                let (parameters, columns) = Plan::outline(query, &environment, types)?;
                let columns = columns.filter(|_| has_rows).map(Rc::from);
                self.assemble(
                    parsed,
                    &environment,
                    types,
                    (Action::Other, parameters.into(), columns),
                )
            }
            None => self.bind_statement(parsed, &environment, types, None)?,
        };
        let bound = Rc::into_inner(bound).expect("it has just been made");
        let basis = Basis { scope: ScopeId::NONE, ..bound.basis };
        Ok(Rc::new(Prepared { basis, action: Action::Other, ..bound }))
    }

    /// Binds against the catalog that was last seen.
    pub fn bind_statement(
        &self,
        parsed: &Rc<Parsed>,
        environment: &Environment,
        types: &[Type],
        variables: Option<&dyn Variables>,
    ) -> Result<Rc<Prepared>> {
        let bound = match &parsed.node {
            Some(NodeEnum::ExplainStmt(explain))
                if crate::statement::explained_execute(explain).is_some() =>
            {
                (Action::Other, types.into(), Some([Plan::column_of_explain(explain)?].into()))
            }
            Some(node) if is_query(node) => {
                let plan = Plan::new(node, environment, types, variables)?;
                plan.set_source(parsed.text());
                let (parameters, columns) =
                    (plan.parameters().into(), plan.columns().map(Rc::from));
                (Action::Query(plan), parameters, columns)
            }
            Some(NodeEnum::CallStmt(statement)) => {
                let call = statement.funccall.as_deref().expect("the grammar requires a call");
                let (procedure, arguments, parameters) =
                    Expression::procedure_call(call, environment, types, variables)?;
                let outputs = procedure.outputs().map(|it| column(&it.name, it.data_type.clone()));
                let columns = Some(outputs.collect::<Columns>()).filter(|all| !all.is_empty());
                (Action::Call(procedure, arguments.into()), parameters.into(), columns)
            }
            Some(NodeEnum::DeclareCursorStmt(declare)) => {
                let query = self.bind_statement(
                    &parsed.part(declare.query.as_deref()),
                    environment,
                    types,
                    variables,
                )?;
                (Action::Other, query.parameters.clone(), None)
            }
            Some(NodeEnum::CreateTableAsStmt(it))
                if (variables.is_some() || parsed.text().contains('$'))
                    && it.objtype() == tidepool_query::ast::ObjectType::ObjectTable
                    && let Some(query @ NodeEnum::SelectStmt(_)) =
                        it.query.as_ref().and_then(|it| it.node.as_ref()) =>
            {
                let plan = Plan::new(query, environment, types, variables)?;
                let parameters = plan.parameters().into();
                (Action::Fill(plan, variables.is_some()), parameters, None)
            }
            _ => (Action::Other, types.into(), None),
        };
        Ok(self.assemble(parsed, environment, types, bound))
    }

    fn assemble(
        &self,
        parsed: &Rc<Parsed>,
        environment: &Environment,
        types: &[Type],
        (action, parameters, columns): (Action, Box<[Type]>, Option<Columns>),
    ) -> Rc<Prepared> {
        let (parsed, basis, declared) = (parsed.clone(), self.last_basis(), types.into());
        let last_entry = Default::default();
        let reading = environment.reading.clone().filter(|it| it.was_used());
        let definitions = match &action {
            Action::Query(plan) if reading.is_some() => {
                let used = plan.dependencies().iter().copied();
                Some(Box::new(Definitions::of(&environment.viewer.catalog, used)))
            }
            _ => None,
        };
        Rc::new(Prepared {
            definitions,
            parsed,
            basis,
            reading,
            declared,
            parameters,
            columns,
            action,
            shape: OnceCell::new(),
            last_entry,
            weight_bytes: OnceCell::new(),
            suits_literals: OnceCell::new(),
            wording: None,
        })
    }

    /// Binds a statement again after DDL, keeping the types that its client has been told, and the
    /// values of its literals. No template stands for it any more.
    pub async fn prepare_again(&self, stale: &Prepared, context: &Context) -> Result<Rc<Prepared>> {
        let catalog = self.catalog.current().await?;
        let types: Vec<_> = stale.parameters.iter().map(|old| catalog.renewed(old)).collect();
        let statement = match &stale.wording {
            Some(wording) => self.statement(&wording.text, &Interrupt::default()).await?,
            None => {
                let cached =
                    self.thread.statements.borrow_mut().get(&stale.parsed.source).flatten();
                let cached = cached.filter(|cached| Rc::ptr_eq(&cached.parsed, &stale.parsed));
                cached.unwrap_or_else(|| Statement::new(stale.parsed.clone()))
            }
        };
        let definitions = stale.shared().definitions.as_ref();
        let is_altered = definitions.is_some_and(|it| !it.are_unchanged(&catalog));
        let reading = match &stale.reading {
            Some(first) if is_altered => first.renewed(context),
            Some(first) => Reading::clone(first),
            None => Reading::for_now(context),
        };
        let fresh = self.prepare(&statement, &types, &reading).await?;
        let shape = |prepared: &Prepared| -> Vec<_> {
            let columns = prepared.columns.iter().flat_map(|columns| columns.iter());
            columns.map(|it| (it.name.clone(), it.data_type.oid(), it.data_type.typmod())).collect()
        };
        if shape(stale) != shape(&fresh) {
            bail!(FEATURE_NOT_SUPPORTED, "{STALE_PLAN}");
        }
        Ok(fresh)
    }

    pub fn type_with_oid(&self, oid: u32) -> Option<Type> {
        Type::from_oid(oid).or_else(|| {
            let catalog = self.catalog.last_seen();
            let arrays =
                || catalog.objects().filter_map(Object::data_type).find(|it| it.array_oid() == oid);
            catalog
                .object(ObjectId(oid))
                .and_then(Object::data_type)
                .or_else(|| arrays().map(Type::array))
                .or_else(|| {
                    let relation = ObjectId(tidepool_types::RecordType::relation_of_array(oid)?);
                    catalog.row_type_of(relation).map(Type::array).filter(|it| it.oid() == oid)
                })
        })
    }

    pub async fn defined_type(&self, oid: Oid) -> Result<Type> {
        if self.catalog.current().await?.domain(ObjectId(oid)).is_some() {
            return Err(SqlError::unsupported("a parameter that is declared with a domain")
                .with_hint("Declare it with the base type, and cast it in the statement."));
        }
        self.type_with_oid(oid).ok_or_else(|| {
            SqlError::unsupported(format_args!("a parameter of the type with OID {oid}"))
        })
    }
}

impl Scope {
    fn viewer(&self, catalog: &CatalogSession) -> Viewer {
        Viewer {
            catalog: catalog.last_seen(),
            role: self.role,
            path: self.path.clone(),
            accepts_policies: self.accepts_policies,
            has_standard_intervals: self.has_standard_intervals,
        }
    }
}

/// Looks names up in whichever catalog is current when a cast asks.
struct Names {
    catalog: Rc<CatalogSession>,
    scope: Scope,
}

impl ObjectNames for Names {
    fn lineage_of(&self, relation: Oid) -> Vec<Value> {
        self.scope.viewer(&self.catalog).lineage_of(relation)
    }

    fn partition_tree(&self, relation: Oid) -> Vec<Vec<Value>> {
        self.scope.viewer(&self.catalog).partition_tree(relation)
    }

    fn oid_of(&self, kind: &Type, name: &str) -> Result<Oid> {
        self.scope.viewer(&self.catalog).oid_of(kind, name)
    }

    fn name_of(&self, kind: &Type, oid: Oid) -> Option<Text> {
        self.scope.viewer(&self.catalog).name_of(kind, oid)
    }
}
