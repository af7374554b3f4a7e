//! Statements that are parsed once and bound once, for all the sessions of a thread.

use std::cell::{Cell, OnceCell, RefCell};
use std::future::poll_fn;
use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tidepool_catalog::Function;
use tidepool_query::ast::{DiscardMode, ObjectType, TransactionStmtKind};
use tidepool_query::{Expression, NodeEnum, OutputColumn, Plan, Reading};
use tidepool_txn::panics::contain;
use tidepool_txn::{Interrupt, TableLock};
use tidepool_types::{RecordType, Result, SqlError, Type, Value};
use tokio::sync::Semaphore;

use crate::client::Columns;
use crate::request::Purpose;
use crate::statistics::LastEntry;
use crate::templates::Wording;

pub const STALE_PLAN: &str = "cached plan must not change result type";

/// One statement's syntax.
pub(crate) struct Parsed {
    /// All the text that was parsed along with it, which its nodes' locations point into.
    pub source: Rc<str>,
    pub span: Range<usize>,
    /// `None` for the empty query.
    pub node: Option<NodeEnum>,
    /// What each run asks of the syntax, worked out once.
    needs_binding: bool,
    runs_alone: bool,
    frees_things: bool,
    pub purpose: Purpose,
    /// If it is BEGIN, COMMIT or the like.
    pub control: Option<TransactionStmtKind>,
    /// How often speculation has failed lately in transactions that began with it.
    pub doubt: Cell<u8>,
    pub drawing_habit: Rc<tidepool_txn::DrawingHabit>,
    pub rehearsal_habit: Rc<tidepool_txn::RehearsalHabit>,
}

impl Parsed {
    pub fn new(source: Rc<str>, span: Range<usize>, node: Option<NodeEnum>) -> Rc<Parsed> {
        // So that SELECT INTO may have parameters too.
        let node = node.map(|node| match &node {
            NodeEnum::SelectStmt(select) if tidepool_ddl::handles(&node) => {
                NodeEnum::CreateTableAsStmt(tidepool_ddl::as_create_table(select).into())
            }
            _ => node,
        });
        let control = match &node {
            Some(NodeEnum::TransactionStmt(it)) => Some(it.kind()),
            _ => None,
        };
        Rc::new(Parsed {
            purpose: Purpose::of(node.as_ref(), &source[span.clone()]),
            frees_things: node.as_ref().is_some_and(frees_things),
            control,
            source,
            span,
            needs_binding: (node.as_ref())
                .is_some_and(|node| is_query(node) || matches!(node, NodeEnum::CallStmt(_))),
            runs_alone: node.as_ref().is_some_and(|node| match node {
                NodeEnum::DiscardStmt(it) => it.target() == DiscardMode::DiscardAll,
                NodeEnum::TransactionStmt(it) => matches!(
                    it.kind(),
                    TransactionStmtKind::TransStmtCommitPrepared
                        | TransactionStmtKind::TransStmtRollbackPrepared
                ),
                _ => tidepool_ddl::runs_alone(node),
            }),
            node,
            doubt: Cell::new(0),
            drawing_habit: Rc::default(),
            rehearsal_habit: Rc::default(),
        })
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
            // If an interrupt failed a BEGIN, what was sent behind it would run outside any transaction.
            Interrupt::govern(None, || tidepool_query::parse(text))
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

    /// The query of a DECLARE or a CREATE TABLE AS, if the types of parameters may come from it.
    pub fn query_with_parameters(&self) -> Option<Rc<Parsed>> {
        let query = match self.node.as_ref()? {
            NodeEnum::DeclareCursorStmt(it) => it.query.as_deref()?,
            NodeEnum::CreateTableAsStmt(it) if it.objtype() == ObjectType::ObjectTable => {
                it.query.as_deref()?
            }
            _ => return None,
        };
        let is_select = matches!(query.node, Some(NodeEnum::SelectStmt(_)));
        (is_select && self.text().contains('$')).then(|| self.part(Some(query)))
    }

    pub fn text(&self) -> &str {
        &self.source[self.span.clone()]
    }

    /// Whether it may run in a transaction that has failed.
    pub fn leaves_failure(&self) -> bool {
        use TransactionStmtKind::{
            TransStmtCommit, TransStmtPrepare, TransStmtRollback, TransStmtRollbackTo,
        };
        matches!(
            self.control,
            Some(TransStmtCommit | TransStmtPrepare | TransStmtRollback | TransStmtRollbackTo)
        )
    }

    /// Whether it "cannot run inside a transaction block".
    pub fn runs_alone(&self) -> bool {
        self.runs_alone
    }

    /// Whether it must succeed however much its session keeps: it frees things, or it commits.
    pub fn only_releases(&self) -> bool {
        self.frees_things || self.leaves_failure()
    }

    /// Whether its meaning depends on the catalog before it runs.
    pub fn needs_binding(&self) -> bool {
        self.needs_binding
    }

    /// Others are rarely repeated, and some hold passwords.
    fn is_worth_caching(&self) -> bool {
        use NodeEnum::{DiscardStmt, TransactionStmt, VariableSetStmt};
        self.needs_binding()
            || matches!(self.node, Some(TransactionStmt(_) | VariableSetStmt(_) | DiscardStmt(_)))
    }
}

fn frees_things(node: &NodeEnum) -> bool {
    use NodeEnum::{ClosePortalStmt, DeallocateStmt, DiscardStmt, DropStmt, UnlistenStmt};
    match node {
        ClosePortalStmt(_) | DeallocateStmt(_) | DiscardStmt(_) | DropStmt(_) | UnlistenStmt(_) => {
            true
        }
        NodeEnum::VariableSetStmt(set) => set.args.is_empty(),
        _ => false,
    }
}

async fn parse_elsewhere(text: String) -> Result<Vec<tidepool_query::Statement>> {
    /// The longest text takes most of a gigabyte to parse, so long ones take turns.
    static TEXT_KIB: Semaphore = Semaphore::const_new(MAX_TEXT_KIB);
    const MAX_TEXT_KIB: usize = 2048;
    /// A short one may still be deep, and take as much on the stack.
    const LEAST_TEXT_KIB: usize = 128;
    let share = (text.len() >> 10).clamp(LEAST_TEXT_KIB, MAX_TEXT_KIB / 2);
    let turn = TEXT_KIB.acquire_many(share as u32).await;
    let parsing = tokio::task::spawn_blocking(move || {
        let _turn = turn;
        contain(|| tidepool_query::parse(&text))
    });
    parsing.await.map_err(SqlError::internal)?.map_err(SqlError::internal)?
}

/// Only the session knows what EXPLAIN EXECUTE is about, and only when it is run.
pub(crate) fn explained_execute(
    explain: &tidepool_query::ast::ExplainStmt,
) -> Option<&tidepool_query::ast::ExecuteStmt> {
    match explain.query.as_ref()?.node.as_ref()? {
        NodeEnum::ExecuteStmt(execute) => Some(execute),
        _ => None,
    }
}

pub(crate) fn is_query(node: &NodeEnum) -> bool {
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

/// Numbers the pairs of a role and a search path, which decide what a statement's names mean.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct ScopeId(pub u64);

impl ScopeId {
    /// No session has this one.
    pub const NONE: ScopeId = ScopeId(u64::MAX);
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
    /// If it has a date or time that others might read otherwise.
    pub(crate) reading: Option<Rc<Reading>>,
    /// If it has such a literal, what it uses. Once that is altered, the literal is read again.
    pub(crate) definitions: Option<Box<crate::definitions::Definitions>>,
    /// The types that were asked for, some of which may be unknown or missing.
    pub(crate) declared: Box<[Type]>,
    pub(crate) parameters: Box<[Type]>,
    /// Of a query or a CALL. Other statements find theirs when they are described.
    pub(crate) columns: Option<Columns>,
    pub(crate) action: Action,
    /// The columns as a record, once a routine has needed that.
    pub(crate) shape: OnceCell<Arc<RecordType>>,
    pub(crate) last_entry: LastEntry,
    /// Of its tree and its plan, once that has been asked for.
    pub(crate) weight_bytes: OnceCell<usize>,
    pub(crate) suits_literals: OnceCell<bool>,
    /// If its syntax and its action are a template's.
    pub(crate) wording: Option<Box<Wording>>,
}

#[derive(Clone)]
pub(crate) enum Action {
    Query(Arc<Plan>),
    Call(Arc<Function>, Rc<[Expression]>),
    /// The query of a CREATE TABLE AS that has inputs, and whether they are a routine's variables.
    Fill(Arc<Plan>, bool),
    /// Run from its syntax.
    Other,
}

impl Prepared {
    /// A client's own statement, for which a template stands. `reading` is how its literals were read.
    pub(crate) fn worded(wording: Wording, reading: &Reading) -> Rc<Prepared> {
        let Wording { template, literals, .. } = &wording;
        let own = template.parameters.len() - literals.len();
        let lifted_reading = || (!literals.is_empty()).then(|| Rc::new(reading.clone()));
        Rc::new(Prepared {
            parsed: template.parsed.clone(),
            basis: template.basis,
            reading: template.reading.clone().or_else(lifted_reading),
            definitions: None,
            declared: Box::default(),
            parameters: template.parameters[..own].into(),
            columns: template.columns.clone(),
            action: template.action.clone(),
            shape: OnceCell::new(),
            last_entry: LastEntry::default(),
            weight_bytes: OnceCell::new(),
            suits_literals: OnceCell::new(),
            wording: Some(Box::new(wording)),
        })
    }

    /// The template that stands for it, or else itself.
    pub(crate) fn shared(&self) -> &Prepared {
        self.wording.as_ref().map_or(self, |it| &it.template)
    }

    /// As it was written.
    pub(crate) fn text(&self) -> &str {
        self.wording.as_ref().map_or_else(|| self.parsed.text(), |it| &it.text)
    }

    /// The same, with all that was parsed along with it.
    pub(crate) fn source(&self) -> &str {
        self.wording.as_ref().map_or(&self.parsed.source, |it| &it.text)
    }

    /// Those that its client has bound, without the values of its literals.
    pub(crate) fn own_arguments<'a>(&self, all: &'a [Value]) -> &'a [Value] {
        &all[..all.len().min(self.parameters.len())]
    }

    /// The plan, if it is a plain query, which makes its rows as they are asked for.
    pub(crate) fn runs_as_read(&self) -> Option<&Arc<Plan>> {
        match (&self.action, &self.parsed.node) {
            (Action::Query(plan), Some(NodeEnum::SelectStmt(_))) if !plan.must_run_to_end() => {
                Some(plan)
            }
            _ => None,
        }
    }

    /// Whether the parameters that are rows have the same fields in both.
    pub(crate) fn takes_rows_like(&self, other: &Prepared) -> bool {
        let mut pairs = self.parameters.iter().zip(&other.parameters[..]);
        pairs.all(|(own, other)| own.element().unwrap_or(own).fields().is_none() || own == other)
    }

    /// Whether the names in both mean the same objects.
    pub(crate) fn names_same_as(&self, other: &Prepared) -> bool {
        match (&self.action, &other.action) {
            (Action::Query(own), Action::Query(other)) => {
                own.dependencies() == other.dependencies()
            }
            (Action::Call(own, _), Action::Call(other, _)) => own.id == other.id,
            _ => true,
        }
    }

    pub fn parameters(&self) -> &[Type] {
        &self.parameters
    }

    pub(crate) fn plan(&self) -> Option<&Plan> {
        if let Action::Query(plan) = &self.action { Some(plan) } else { None }
    }

    /// About how much memory it holds.
    pub(crate) fn size_bytes(&self) -> usize {
        const BYTES_PER_TOKEN: usize = 300;
        if let Some(Wording { template, text, .. }) = self.wording.as_deref() {
            return size_of::<Prepared>() + 2 * text.len() + template.size_bytes();
        }
        let weigh = || {
            let text = self.parsed.text();
            let tokens = tidepool_query::scan_tokens(text).map_or(0, |tokens| tokens.len());
            let plan = match &self.action {
                Action::Query(plan) | Action::Fill(plan, _) => plan.size_bytes(),
                Action::Call(..) | Action::Other => 0,
            };
            size_of::<Prepared>() + text.len() + tokens * BYTES_PER_TOKEN + plan
        };
        let source = &self.parsed.source;
        self.weight_bytes.get_or_init(weigh) + source.len() / Rc::strong_count(source)
    }

    /// Whether it can stand for the statement that has a literal in place of each parameter.
    pub(crate) fn suits_literals(&self) -> bool {
        // How an interval's text reads depends on the fields of the column that it is for.
        let is_interval = |of: &Type| matches!(of.element().unwrap_or(of), Type::Interval(_));
        *self.suits_literals.get_or_init(|| match &self.action {
            _ if self.parameters().iter().any(is_interval) => false,
            Action::Query(plan) => plan.suits_literals() && !plan.needs_constants(),
            Action::Call(_, arguments) => arguments.iter().all(Expression::suits_literals),
            Action::Fill(..) | Action::Other => false,
        })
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
    pub variants: RefCell<SmallVec<[Rc<Prepared>; 1]>>,
    /// If it is a template: when it last could not stand for a statement with literals.
    pub unsuited_at: Cell<Option<Basis>>,
    /// For how many new texts of the extended protocol it has been the template.
    pub texts: Cell<u8>,
}

impl Statement {
    pub const MAX_VARIANTS: usize = 8;

    pub fn new(parsed: Rc<Parsed>) -> Rc<Statement> {
        let (variants, unsuited_at, texts) = Default::default();
        Rc::new(Statement { parsed, variants, unsuited_at, texts })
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

pub(crate) fn column(name: &str, data_type: Type) -> OutputColumn {
    OutputColumn {
        name: name.into(),
        data_type,
        origin: None,
        domain: None,
        collation: None,
        has_two_collations: false,
    }
}
