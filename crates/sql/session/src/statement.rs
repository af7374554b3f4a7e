//! Statements that are parsed once and bound once, for all the sessions of a thread.

use std::cell::{Cell, OnceCell, RefCell};
use std::future::poll_fn;
use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tidepool_catalog::{Function, Object, ObjectId};
use tidepool_query::ast::TransactionStmtKind;
use tidepool_query::{Expression, Host, NodeEnum, OutputColumn, Plan, Variables};
use tidepool_txn::panics::contain;
use tidepool_txn::{Interrupt, TableLock};
use tidepool_types::{RecordType, Result, SqlError, Type, bail};
use tokio::sync::Semaphore;

use crate::shared::ScopeId;
use crate::{Columns, Session};

pub const STALE_PLAN: &str = "cached plan must not change result type";

/// One statement's syntax.
pub(crate) struct Parsed {
    /// All the text that was parsed along with it, which its nodes' locations point into.
    pub source: Rc<str>,
    pub span: Range<usize>,
    /// `None` for the empty query.
    pub node: Option<NodeEnum>,
    /// How often speculation has failed lately in transactions that began with it.
    pub doubt: Cell<u8>,
    pub drawing_habit: Rc<tidepool_txn::DrawingHabit>,
}

impl Parsed {
    pub fn new(source: Rc<str>, span: Range<usize>, node: Option<NodeEnum>) -> Rc<Parsed> {
        Rc::new(Parsed { source, span, node, doubt: Cell::new(0), drawing_habit: Rc::default() })
    }

    /// Splits `text` into its statements.
    pub async fn all(text: &str, interrupt: &Interrupt) -> Result<Vec<Rc<Parsed>>> {
        // Parsing can't yield, and a long text would keep the node from its peers and its lease.
        let statements = if text.len() > 4 << 10 {
            let mut parsing = pin!(parse_elsewhere(text.to_owned()));
            poll_fn(|context| {
                interrupt.watch(context.waker())?;
                parsing.as_mut().poll(context)
            })
            .await
        } else {
            tidepool_query::parse(text)
        };
        let source: Rc<str> = text.into();
        let statements = statements.map_err(|error| in_characters(error, text, 0))?.into_iter();
        Ok(statements.map(|each| Parsed::new(source.clone(), each.span, Some(each.node))).collect())
    }

    /// A statement within this one, such as the query of a PREPARE.
    pub fn part(&self, node: Option<&tidepool_query::ast::Node>) -> Rc<Parsed> {
        let node = tidepool_query::with_deep_stack(|| node.and_then(|node| node.node.clone()));
        Parsed::new(self.source.clone(), self.span.clone(), node)
    }

    pub fn text(&self) -> &str {
        &self.source[self.span.clone()]
    }

    /// Whether it may run in a transaction that has failed.
    pub fn leaves_failure(&self) -> bool {
        use TransactionStmtKind::{TransStmtCommit, TransStmtRollback, TransStmtRollbackTo};
        match &self.node {
            Some(NodeEnum::TransactionStmt(it)) => {
                matches!(it.kind(), TransStmtCommit | TransStmtRollback | TransStmtRollbackTo)
            }
            _ => false,
        }
    }

    /// Whether its meaning depends on the catalog before it runs.
    pub fn needs_binding(&self) -> bool {
        self.node
            .as_ref()
            .is_some_and(|node| is_query(node) || matches!(node, NodeEnum::CallStmt(_)))
    }

    /// Others are rarely repeated, and some hold passwords.
    fn is_worth_caching(&self) -> bool {
        self.needs_binding() || matches!(self.node, Some(NodeEnum::TransactionStmt(_)))
    }
}

async fn parse_elsewhere(text: String) -> Result<Vec<tidepool_query::Statement>> {
    /// The longest text takes most of a gigabyte to parse, so long ones take turns.
    static TEXT_KIB: Semaphore = Semaphore::const_new(MAX_TEXT_KIB);
    const MAX_TEXT_KIB: usize = 2048;
    let turn = TEXT_KIB.acquire_many((text.len() >> 10).min(MAX_TEXT_KIB / 2) as u32).await;
    let parsing = tokio::task::spawn_blocking(move || {
        let _turn = turn;
        contain(|| tidepool_query::parse(&text))
    });
    parsing.await.map_err(SqlError::internal)?.map_err(SqlError::internal)?
}

fn is_query(node: &NodeEnum) -> bool {
    Plan::accepts(node) && !tidepool_ddl::handles(node)
}

/// Turns an error's position from bytes of `source` into characters of what the client sent,
/// in which `source` follows `characters_before` others.
pub(crate) fn in_characters(
    mut error: SqlError,
    source: &str,
    characters_before: usize,
) -> SqlError {
    let before = error.position.and_then(|position| source.get(..position));
    error.position = before.map(|before| characters_before + before.chars().count());
    error
}

/// What a statement was bound against. Its plan is good while both stay the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Basis {
    pub catalog: u64,
    pub scope: ScopeId,
}

/// A statement that is ready to run.
pub struct Prepared {
    pub(crate) parsed: Rc<Parsed>,
    pub(crate) basis: Basis,
    /// The types that were asked for, some of which may be unknown or missing.
    declared: Box<[Type]>,
    parameters: Box<[Type]>,
    /// Of a query or a CALL. Other statements find theirs when they are described.
    pub(crate) columns: Option<Columns>,
    pub(crate) action: Action,
    /// The columns as a record, once a routine has needed that.
    pub(crate) shape: OnceCell<Arc<RecordType>>,
    pub(crate) last_entry: crate::statistics::LastEntry,
}

pub(crate) enum Action {
    Query(Rc<Plan>),
    Call(Arc<Function>, Vec<Expression>),
    /// The query of a CREATE TABLE AS that has inputs, and whether they are a routine's variables.
    Fill(Rc<Plan>, bool),
    /// Run from its syntax.
    Other,
}

impl Prepared {
    pub fn parameters(&self) -> &[Type] {
        &self.parameters
    }

    pub(crate) fn table_locks(&self) -> &[TableLock] {
        if let Action::Query(plan) | Action::Fill(plan, _) = &self.action {
            plan.table_locks()
        } else {
            &[]
        }
    }
}

/// A statement with the few ways in which it has been bound lately.
pub(crate) struct Statement {
    pub parsed: Rc<Parsed>,
    variants: RefCell<SmallVec<[Rc<Prepared>; 1]>>,
    /// If it is a template for simple queries: whether it can stand for them, and when that was.
    pub verdict: Cell<Option<(Basis, bool)>>,
}

impl Statement {
    const MAX_VARIANTS: usize = 8;

    pub fn new(parsed: Rc<Parsed>) -> Rc<Statement> {
        Rc::new(Statement { parsed, variants: RefCell::default(), verdict: Cell::new(None) })
    }
}

/// Statements by their text. When the young generation fills, the old one is dropped.
#[derive(Default)]
pub(crate) struct StatementCache {
    young: FxHashMap<Rc<str>, Option<Rc<Statement>>>,
    old: FxHashMap<Rc<str>, Option<Rc<Statement>>>,
    young_bytes: usize,
}

impl StatementCache {
    pub const MAX_TEXT_BYTES: usize = 16 << 10;
    /// Of text. Trees and plans take about a hundred times as much.
    const GENERATION_BYTES: usize = 128 << 10;

    /// `Some(None)` if the text is known not to be a statement that can be cached.
    pub fn get(&mut self, text: &str) -> Option<Option<Rc<Statement>>> {
        if let Some(found) = self.young.get(text) {
            return Some(found.clone());
        }
        let (text, found) = self.old.remove_entry(text)?;
        self.insert(text, found.clone());
        Some(found)
    }

    pub fn insert(&mut self, text: Rc<str>, statement: Option<Rc<Statement>>) {
        if self.young_bytes > Self::GENERATION_BYTES {
            (self.old, self.young_bytes) = (std::mem::take(&mut self.young), 0);
        }
        self.young_bytes += text.len() + 32;
        self.young.insert(text, statement);
    }

    /// Keeps a statement that is all of its source, if it is of a kind that tends to come again.
    pub fn offer(&mut self, statement: &Rc<Statement>) -> bool {
        let parsed = &statement.parsed;
        let is_kept = parsed.source.len() <= Self::MAX_TEXT_BYTES && parsed.is_worth_caching();
        if is_kept {
            self.insert(parsed.source.clone(), Some(statement.clone()));
        }
        is_kept
    }
}

impl Session {
    /// The one statement that `text` holds, or the empty one.
    pub(crate) async fn statement(&self, text: &str) -> Result<Rc<Statement>> {
        if let Some(Some(statement)) = self.thread.statements.borrow_mut().get(text) {
            return Ok(statement);
        }
        let mut all = Box::pin(Parsed::all(text, self.interrupt())).await?;
        if all.len() > 1 {
            bail!(SYNTAX_ERROR, "cannot insert multiple commands into a prepared statement");
        }
        let statement =
            Statement::new(all.pop().unwrap_or_else(|| Parsed::new("".into(), 0..0, None)));
        self.thread.statements.borrow_mut().offer(&statement);
        Ok(statement)
    }

    /// What a statement would be bound against now, with all DDL that has been acknowledged.
    pub(crate) async fn basis(&self) -> Result<Basis> {
        Ok(Basis { catalog: self.catalog.current().await?.stamp(), scope: self.scope.id })
    }

    /// The same, but for DDL that this thread has not yet heard of.
    pub(crate) fn last_basis(&self) -> Basis {
        Basis { catalog: self.catalog.last_seen().stamp(), scope: self.scope.id }
    }

    /// Enters a plan's table locks, and says whether the plan is good. If so it stays good.
    pub(crate) async fn enter(&self, basis: Basis, table_locks: &[TableLock]) -> Result<bool> {
        Ok(basis.scope == self.scope.id
            && self.catalog.enter(self.transaction(), table_locks).await?.stamp() == basis.catalog)
    }

    /// Binds a statement, unless some session of this thread has bound it alike.
    pub(crate) async fn prepare(
        &self,
        statement: &Statement,
        types: &[Type],
    ) -> Result<Rc<Prepared>> {
        let needs_binding = statement.parsed.needs_binding();
        // DECLARE, CREATE TABLE AS and their like look names up too, to find their parameters.
        let reads_no_name =
            matches!(statement.parsed.node, None | Some(NodeEnum::TransactionStmt(_)));
        let basis = if reads_no_name { self.last_basis() } else { self.basis().await? };
        let mut variants = statement.variants.borrow_mut();
        let fits = |it: &&Rc<Prepared>| {
            (it.basis == basis || !needs_binding)
                && (*it.declared == *types || *it.parameters == *types)
        };
        if let Some(prepared) = variants.iter().find(fits) {
            return Ok(prepared.clone());
        }
        let prepared = self.bind_statement(&statement.parsed, types, None)?;
        variants.retain(|it| it.basis.catalog == basis.catalog);
        variants.truncate(Statement::MAX_VARIANTS - 1);
        variants.insert(0, prepared.clone());
        Ok(prepared)
    }

    /// Binds against the catalog that was last seen.
    pub(crate) fn bind_statement(
        &self,
        parsed: &Rc<Parsed>,
        types: &[Type],
        variables: Option<&dyn Variables>,
    ) -> Result<Rc<Prepared>> {
        let environment = self.environment();
        let (action, parameters, columns) = match &parsed.node {
            Some(node) if is_query(node) => {
                let plan = Plan::new(node, &environment, types, variables)?;
                let (parameters, columns) =
                    (plan.parameters().into(), plan.columns().map(Rc::from));
                (Action::Query(plan), parameters, columns)
            }
            Some(NodeEnum::CallStmt(statement)) => {
                let call = statement.funccall.as_deref().expect("the grammar requires a call");
                let (procedure, arguments, parameters) =
                    Expression::procedure_call(call, &environment, types, variables)?;
                let outputs = procedure.outputs().map(|it| column(&it.name, it.data_type.clone()));
                let columns = Some(outputs.collect::<Columns>()).filter(|all| !all.is_empty());
                (Action::Call(procedure, arguments), parameters.into(), columns)
            }
            Some(NodeEnum::DeclareCursorStmt(declare)) => {
                let query =
                    self.bind_statement(&parsed.part(declare.query.as_deref()), types, variables)?;
                (Action::Other, query.parameters.clone(), None)
            }
            Some(NodeEnum::CreateTableAsStmt(it))
                if (variables.is_some() || parsed.text().contains('$'))
                    && it.objtype() == tidepool_query::ast::ObjectType::ObjectTable
                    && let Some(query @ NodeEnum::SelectStmt(_)) =
                        it.query.as_ref().and_then(|it| it.node.as_ref()) =>
            {
                let plan = Plan::new(query, &environment, types, variables)?;
                let parameters = plan.parameters().into();
                (Action::Fill(plan, variables.is_some()), parameters, None)
            }
            _ => (Action::Other, types.into(), None),
        };
        let (parsed, basis, declared) = (parsed.clone(), self.last_basis(), types.into());
        let last_entry = Default::default();
        Ok(Rc::new(Prepared {
            parsed,
            basis,
            declared,
            parameters,
            columns,
            action,
            shape: OnceCell::new(),
            last_entry,
        }))
    }

    /// Binds a statement again after DDL, keeping the types that its client has been told.
    pub(crate) async fn prepare_again(&self, stale: &Prepared) -> Result<Rc<Prepared>> {
        self.catalog.current().await?;
        let renewed = |old: &Type| self.type_with_oid(old.oid()).filter(|_| is_defined(old));
        let types: Vec<_> =
            stale.parameters.iter().map(|old| renewed(old).unwrap_or(old.clone())).collect();
        let cached = self.thread.statements.borrow_mut().get(&stale.parsed.source).flatten();
        let cached = cached.filter(|cached| Rc::ptr_eq(&cached.parsed, &stale.parsed));
        let statement = cached.unwrap_or_else(|| Statement::new(stale.parsed.clone()));
        let fresh = self.prepare(&statement, &types).await?;
        let shape = |prepared: &Prepared| -> Vec<_> {
            let columns = prepared.columns.iter().flat_map(|columns| columns.iter());
            columns.map(|it| (it.name.clone(), it.data_type.oid(), it.data_type.typmod())).collect()
        };
        if shape(stale) != shape(&fresh) {
            bail!(FEATURE_NOT_SUPPORTED, "{STALE_PLAN}");
        }
        Ok(fresh)
    }

    pub(crate) fn type_with_oid(&self, oid: u32) -> Option<Type> {
        Type::from_oid(oid).or_else(|| {
            let catalog = self.catalog.last_seen();
            let arrays =
                || catalog.objects().filter_map(Object::data_type).find(|it| it.array_oid() == oid);
            catalog
                .object(ObjectId(oid))
                .and_then(Object::data_type)
                .or_else(|| arrays().map(Type::array))
        })
    }
}

/// Such a type holds its labels or fields, which DDL can change.
fn is_defined(data_type: &Type) -> bool {
    matches!(data_type.element().unwrap_or(data_type), Type::Enum(_) | Type::Record(Some(_)))
}

pub(crate) fn column(name: &str, data_type: Type) -> OutputColumn {
    OutputColumn {
        name: name.into(),
        data_type,
        origin: None,
        collation: None,
        has_two_collations: false,
    }
}
