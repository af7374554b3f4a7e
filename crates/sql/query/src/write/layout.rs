//! [`TableLayout`]: a table's definition with its expressions compiled.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tidepool_catalog::{ForeignKey, Index, IndexEntry, IndexSource, ObjectId, Table};
use tidepool_types::{
    Context, RecordType, Result, SqlError, Text, Value, Volatility, quote_identifier, sql_error,
};

use super::evaluate_for;
use crate::bind::Binder;
use crate::expr::{Deferred, Expr, Operation, Slot};
use crate::partitions::Partitions;
use crate::{Environment, Host};

/// Rows here have a value for every column of the table, and NULL for those that were dropped.
#[derive(Debug, Serialize, Deserialize)]
pub struct TableLayout {
    pub(crate) table: Arc<Table>,
    /// Of the catalog that it was bound against. It means nothing in another process, so a worker's copy has zero,
    /// which no catalog has.
    #[serde(skip)]
    pub(crate) stamp: u64,
    pub(crate) schema: Text,
    pub(crate) row_type: Arc<RecordType>,
    pub(crate) defaults: Vec<(u16, Expr)>,
    pub(crate) generated: Vec<(u16, Expr)>,
    pub(crate) domain_checks: Vec<DomainCheck>,
    /// This and the next three are in the order of the table's own lists.
    pub(crate) checks: Vec<Expr>,
    /// Whether every stored row has passed the check as it is now.
    pub(crate) proven_checks: Vec<bool>,
    pub(crate) indexes: Vec<IndexShape>,
    pub(crate) trigger_conditions: Vec<Expr>,
    /// In the same order, if it is an UPDATE's.
    #[serde(skip)]
    pub(crate) outlines: Vec<Option<crate::outline::Outline>>,
    /// Whether the function of one of its triggers is STABLE.
    pub(crate) has_stable_trigger: bool,
    /// The foreign keys whose parent this table is, each with its child. As in PostgreSQL they are
    /// enforced in the order in which they were declared.
    pub(crate) referenced_by: Vec<(ObjectId, ForeignKey)>,
    /// If some publication has it: why it may not be updated, and why not deleted from.
    pub(crate) published: Option<[Option<SqlError>; 2]>,
    /// If it is partitioned, or a partition.
    pub(crate) partitions: Option<Arc<Partitions>>,
    /// Those of the partitions, at any level below it, that hold rows.
    pub(crate) leaves: BTreeMap<ObjectId, Arc<TableLayout>>,
}

/// Row-level security's test of a row that is about to be written.
pub(crate) trait RowPolicy {
    /// Fails if the row is refused, and otherwise leaves it as it is.
    async fn admit(&mut self, host: &mut dyn Host, row: &mut [Value]) -> Result<()>;
}

pub(crate) struct NoPolicy;

impl RowPolicy for NoPolicy {
    async fn admit(&mut self, _: &mut dyn Host, _: &mut [Value]) -> Result<()> {
        Ok(())
    }
}

/// What a column's domain asks of its value.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct DomainCheck {
    pub column: u16,
    /// The domain's.
    pub owner: ObjectId,
    pub test: Expr,
    pub error: SqlError,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct IndexShape {
    pub parts: Vec<Expr>,
    /// The conjuncts of a partial index's WHERE.
    pub predicate: Vec<Expr>,
    pub is_inverted: bool,
    /// See `bind/doubtful.rs`.
    pub is_doubtful: bool,
    /// It is younger than the transaction's snapshot. Or an earlier release has built it on a user's function,
    /// and it has yet to be upgraded, as on a standby, so it may have entries for rows that are gone.
    pub is_unreadable: bool,
}

impl IndexShape {
    /// Makes it read a row whose first column is in this slot.
    pub fn shift(&mut self, first: Slot) {
        for expr in self.parts.iter_mut().chain(&mut self.predicate) {
            expr.replace(&mut |part| part.as_slot().map(|slot| Expr::Slot(Slot(first.0 + slot.0))));
        }
    }

    /// Whether every row that meets `conditions` has an entry, in the order of the parts.
    pub fn covers(&self, conditions: &[Expr]) -> bool {
        !self.is_inverted && !self.is_doubtful && crate::plan::implies(conditions, &self.predicate)
    }
}

impl TableLayout {
    /// Whether writing a row may run a function that reads at the statement's snapshot.
    pub(crate) fn may_read_tables(&self) -> bool {
        let of_domains = self.domain_checks.iter().map(|check| &check.test);
        !self.table.triggers.is_empty()
            || self.checks.iter().chain(of_domains).any(Expr::reads_tables)
            || self.leaves.values().any(|leaf| leaf.may_read_tables())
    }

    /// Whether writing a row may call a function that reads at the statement's snapshot.
    pub(crate) fn calls_stable(&self) -> bool {
        let is_stable = &mut |part: &Expr| {
            matches!(part, Expr::Apply(Operation::Deferred(Deferred::Function(function)), _)
                if function.may_read || function.volatility == Volatility::Stable)
        };
        self.has_stable_trigger
            || self.constraints().chain(&self.trigger_conditions).any(|expr| expr.any(is_stable))
            || self.leaves.values().any(|leaf| leaf.calls_stable())
    }

    /// For rows in which the columns at `given` have values, and the rest take their defaults.
    pub fn new(
        environment: &Environment,
        table: &Arc<Table>,
        given: &[u16],
    ) -> Result<Arc<TableLayout>> {
        let mut binder = Binder::new(environment, &[], None);
        let mut layout = binder.layout(table)?;
        for (position, column) in table.live_columns() {
            if (column.default.is_some() || column.domain.is_some()) && !given.contains(&position) {
                layout.defaults.push((position, binder.default_of(table, column)?));
            }
        }
        Ok(Arc::new(layout))
    }

    /// For whole rows that come from the query by which the table was made. As in PostgreSQL their
    /// domains are not checked again, since an outer join gives NULL even in one that is NOT NULL.
    pub fn for_own_query(
        environment: &Environment,
        table: &Arc<Table>,
    ) -> Result<Arc<TableLayout>> {
        let layout = Binder::new(environment, &[], None).layout(table)?;
        Ok(Arc::new(TableLayout { domain_checks: Vec::new(), ..layout }))
    }

    /// See [`tidepool_catalog::Catalog::check_replica_identity`].
    #[inline]
    pub(crate) fn check_replica_identity(&self, event: crate::Event) -> Result<()> {
        match (&self.published, event) {
            (Some([Some(error), _]), crate::Event::Update)
            | (Some([_, Some(error)]), crate::Event::Delete) => Err(error.clone()),
            _ => Ok(()),
        }
    }

    pub fn table(&self) -> &Arc<Table> {
        &self.table
    }

    pub(super) fn owner(&self) -> ObjectId {
        self.table.access.owner
    }

    /// Whether a row that is written through it may be the parent of another such.
    pub fn refers_to_itself(&self) -> bool {
        let is_own = |id| {
            id == self.table.id
                || self.leaves.contains_key(&id)
                || self.partitions.as_ref().is_some_and(|all| all.routers.contains_key(&id))
        };
        let tables = self.leaves.values().map(|it| &it.table).chain([&self.table]);
        tables.flat_map(|it| &it.foreign_keys).any(|key| is_own(key.parent))
    }

    /// Whether a default or a check could see the rows that are written before its own.
    pub fn minds_earlier_rows(&self) -> bool {
        let mut defaults = self.defaults.iter().map(|it| &it.1);
        defaults.any(Expr::observes_effects) || self.constraints().any(Expr::observes_effects)
    }

    /// Whether a default or a check calls a user's function, which may do anything.
    pub fn calls_functions(&self) -> bool {
        self.defaults.iter().map(|it| &it.1).chain(self.constraints()).any(Expr::calls_functions)
    }

    /// Whether a row can be made, checked and given its entries in any session, such as a worker's.
    pub fn is_self_contained(&self) -> bool {
        self.stores_rows_by_itself() && self.defaults.iter().all(|it| it.1.is_plain())
    }

    /// The same, for a row that has its defaults.
    pub fn stores_rows_by_itself(&self) -> bool {
        let routers = self.partitions.iter().flat_map(|all| all.routers.values());
        let keys = routers.flat_map(|router| &router.key);
        self.constraints()
            .chain(self.generated.iter().map(|it| &it.1))
            .chain(keys)
            .all(Expr::is_plain)
            && (0..self.indexes.len()).all(|it| self.is_index_self_contained(it))
    }

    pub fn is_index_self_contained(&self, position: usize) -> bool {
        let IndexShape { parts, predicate, is_doubtful, .. } = &self.indexes[position];
        !is_doubtful
            && self.table.indexes[position].reverse_tree.is_none()
            && parts.iter().chain(predicate).all(Expr::is_plain)
    }

    pub(crate) fn constraints(&self) -> impl Iterator<Item = &Expr> {
        self.checks.iter().chain(self.domain_checks.iter().map(|it| &it.test))
    }

    pub async fn fill_defaults(&self, host: &mut dyn Host, row: &mut [Value]) -> Result<()> {
        let defaults = || self.defaults.iter().map(|it| &it.1);
        if defaults().any(Expr::calls_reader) && defaults().any(Expr::calls_volatile) {
            Box::pin(host.transaction().current_view().snapshot()).await?;
        }
        for (position, default) in &self.defaults {
            row[usize::from(*position)] = evaluate_for(self.owner(), default, &[], host).await?;
        }
        Ok(())
    }

    /// Whether an UPDATE that names the columns `assigned` sets this one. As in PostgreSQL, it sets
    /// a generated column if it names one that this is computed from, or if a trigger could.
    pub(crate) fn is_set(&self, column: u16, assigned: &[u16]) -> bool {
        let Some((_, expr)) = self.generated.iter().find(|it| it.0 == column) else {
            return assigned.contains(&column);
        };
        expr.reads(|slot| assigned.contains(&(slot.0 as u16))) || self.has_before_update_trigger()
    }

    /// Computes a new row's generated columns, and then checks domains, NOT NULL and CHECK.
    pub async fn validate(&self, host: &mut dyn Host, row: &mut [Value]) -> Result<()> {
        self.validate_under(host, row, &mut NoPolicy).await
    }

    /// The same, but that a policy has its say before any constraint does.
    pub(crate) async fn validate_under(
        &self,
        host: &mut dyn Host,
        row: &mut [Value],
        policy: &mut impl RowPolicy,
    ) -> Result<()> {
        self.validate_columns(host, row, &|_| true, &|_| true, policy).await
    }

    /// The same, but only some generated columns are computed, and only some domains checked.
    pub(super) async fn validate_columns(
        &self,
        host: &mut dyn Host,
        row: &mut [Value],
        is_computed: &dyn Fn(u16) -> bool,
        is_checked: &dyn Fn(u16) -> bool,
        policy: &mut impl RowPolicy,
    ) -> Result<()> {
        for (position, expr) in self.generated.iter().filter(|it| is_computed(it.0)) {
            row[usize::from(*position)] = evaluate_for(self.owner(), expr, row, host).await?;
        }
        if !self.domain_checks.is_empty() {
            Box::pin(self.check_domains(host, row, is_checked)).await?;
        }
        policy.admit(host, row).await?;
        if self.indexes.iter().any(|shape| shape.is_doubtful) {
            self.refuse_doubtful_constraints(is_computed)?;
        }
        let table = &self.table;
        for (column, value) in table.columns.iter().zip(&*row) {
            if value.is_null() && column.not_null && !column.dropped {
                let (name, relation) = (&column.name, &table.name);
                let error = sql_error!(
                    NOT_NULL_VIOLATION,
                    "null value in column \"{name}\" of relation \"{relation}\" violates not-null constraint"
                );
                return Err(self.about_row(error.with_column(name), row, host));
            }
        }
        for (check, expr) in table.checks.iter().zip(&self.checks) {
            if let Value::Bool(false) = evaluate_for(self.owner(), expr, row, host).await? {
                let (name, relation) = (&check.name, &table.name);
                let error = sql_error!(
                    CHECK_VIOLATION,
                    "new row for relation \"{relation}\" violates check constraint \"{name}\""
                );
                return Err(self.about_row(error.with_constraint(name), row, host));
            }
        }
        if table.partition.is_some() {
            Box::pin(self.check_bounds(host, row)).await?;
        }
        Ok(())
    }

    /// Those whose entries may not be the ones that this release would make.
    pub fn doubtful_indexes(&self) -> impl Iterator<Item = &Index> {
        self.table.indexes.iter().zip(&self.indexes).filter(|it| it.1.is_doubtful).map(|it| it.0)
    }

    /// Whether it can't be rebuilt to compare as its class does, since a foreign key finds parents by it.
    pub fn is_held_by_foreign_key(&self, index: &Index) -> bool {
        index.ignores_a_class() && self.referenced_by.iter().any(|it| it.1.parent_index == index.id)
    }

    /// Such an index can't tell whether a row collides. One that keeps its entry need not ask.
    #[cold]
    fn refuse_doubtful_constraints(&self, is_set: &dyn Fn(u16) -> bool) -> Result<()> {
        let table = &self.table;
        let is_asked = |index: &&Index| {
            (index.unique || table.exclusion(index.id).is_some())
                && (index.reads.iter().any(|&column| is_set(column))
                    || table.triggers.iter().any(|it| it.before && it.for_each_row))
        };
        let mut indexes = table.indexes.iter().zip(&self.indexes);
        let Some((index @ Index { name, .. }, shape)) =
            indexes.find(|it| it.1.is_doubtful && is_asked(&it.0))
        else {
            return Ok(());
        };
        let (fault, hint) = match shape
            .parts
            .iter()
            .chain(&shape.predicate)
            .any(Expr::follows_styles)
        {
            true => ("depends on each writer's DateStyle or IntervalStyle", "Define it anew."),
            false => (
                "is from an earlier release, and may not tell which rows collide",
                match self.is_held_by_foreign_key(index) {
                    true => {
                        "Make its foreign keys refer to a unique index that names no operator class, and then run REINDEX."
                    }
                    false => "Rebuild it with REINDEX, under the application's role and settings.",
                },
            ),
        };
        Err(sql_error!(OBJECT_NOT_IN_PREREQUISITE_STATE, "index \"{name}\" {fault}")
            .with_hint(hint))
    }

    pub(super) async fn check_domains(
        &self,
        host: &mut dyn Host,
        row: &[Value],
        is_checked: &dyn Fn(u16) -> bool,
    ) -> Result<()> {
        for DomainCheck { column, owner, test, error } in &self.domain_checks {
            if is_checked(*column)
                && evaluate_for(*owner, test, row, host).await? == Value::Bool(false)
            {
                return Err(error.clone());
            }
        }
        Ok(())
    }

    /// The entries of the row at `table_key` in the table's `index`th index, in order.
    pub async fn index_entries(
        &self,
        host: &mut dyn Host,
        index: usize,
        row: &[Value],
        table_key: &[u8],
    ) -> Result<SmallVec<[IndexEntry; 1]>> {
        if !self.indexes[index].is_inverted {
            return Ok(self.index_entry(host, index, row, table_key).await?.into_iter().collect());
        }
        let parts = Box::pin(self.index_parts(host, index, row)).await?.unwrap_or_default();
        self.table.indexes[index].term_entries(&parts, table_key).map(SmallVec::from_vec)
    }

    /// The positions of the columns that an index's entries depend on, also by way of the whole row.
    pub fn indexed_columns(&self, index: usize) -> Vec<usize> {
        let shape = &self.indexes[index];
        let slots: crate::expr::Slots =
            shape.parts.iter().chain(&shape.predicate).flat_map(Expr::slots).collect();
        slots.iter().map(|slot| slot.0).filter(|at| *at < self.table.columns.len()).collect()
    }

    /// [`Self::index_entries`] for an index that is not inverted, which has one unless it is partial.
    pub(crate) async fn index_entry(
        &self,
        host: &mut dyn Host,
        index: usize,
        row: &[Value],
        table_key: &[u8],
    ) -> Result<Option<IndexEntry>> {
        let (shape, definition) = (&self.indexes[index], &self.table.indexes[index]);
        if shape.predicate.is_empty() && shape.parts.iter().all(|part| part.as_slot().is_some()) {
            let parts = shape.parts.iter().filter_map(Expr::as_slot).map(|slot| &row[slot.0]);
            return definition.entry(&self.table, parts, table_key).map(Some);
        }
        let Some(parts) = Box::pin(self.index_parts(host, index, row)).await? else {
            return Ok(None);
        };
        definition.entry(&self.table, &parts, table_key).map(Some)
    }

    pub(super) async fn index_parts(
        &self,
        host: &mut dyn Host,
        index: usize,
        row: &[Value],
    ) -> Result<Option<SmallVec<[Value; 4]>>> {
        for condition in &self.indexes[index].predicate {
            if !evaluate_for(self.owner(), condition, row, host).await?.is_true() {
                return Ok(None);
            }
        }
        let mut parts = SmallVec::new();
        for part in &self.indexes[index].parts {
            parts.push(evaluate_for(self.owner(), part, row, host).await?);
        }
        Ok(Some(parts))
    }

    /// The error for a row that collides in an index, or with `None` in the primary key.
    pub async fn duplicate(
        &self,
        host: &mut dyn Host,
        index: Option<usize>,
        row: &[Value],
    ) -> SqlError {
        let table = &self.table;
        let column = |position: u16| quote_identifier(&table.column(position).name).into_owned();
        let (name, labels, values): (_, Vec<_>, SmallVec<_>) = match index {
            None => {
                let key = table.key_columns().iter();
                let values =
                    key.clone().map(|&position| row[usize::from(position)].clone()).collect();
                let name = table.primary_key.as_ref().map_or("", |key| &key.name);
                (name, key.copied().map(column).collect(), values)
            }
            Some(index) => {
                let labels = table.indexes[index].parts.iter().map(|part| match &part.source {
                    IndexSource::Column(position) => column(*position),
                    IndexSource::Expression(text) => text.to_string(),
                });
                let values = self.index_parts(host, index, row).await.ok().flatten();
                (&table.indexes[index].name[..], labels.collect(), values.unwrap_or_default())
            }
        };
        let (labels, values) = (labels.join(", "), listed(&values, host.context()));
        let error = sql_error!(
            UNIQUE_VIOLATION,
            "duplicate key value violates unique constraint \"{name}\""
        )
        .with_detail(format!("Key ({labels})=({values}) already exists."));
        host.catalog_session()
            .discreetly(table.id, error)
            .with_table(self.schema.as_str(), &table.name)
            .with_constraint(name)
    }

    #[cold]
    pub(super) fn about_row(&self, error: SqlError, row: &[Value], host: &dyn Host) -> SqlError {
        let values = listed(self.live(row), host.context());
        let error = error.with_detail(format!("Failing row contains ({values})."));
        host.catalog_session()
            .discreetly(self.table.id, error)
            .with_table(self.schema.as_str(), &self.table.name)
    }

    pub(super) fn live<'r>(&self, row: &'r [Value]) -> impl Iterator<Item = &'r Value> {
        self.table.live_columns().map(move |(position, _)| &row[usize::from(position)])
    }
}

fn listed<'v>(values: impl IntoIterator<Item = &'v Value>, context: &Context) -> String {
    const MAX_BYTES: usize = 64;
    let show = |value: &Value| match value.to_text(context) {
        _ if value.is_null() => "null".to_owned(),
        text if text.len() > MAX_BYTES => {
            format!("{}...", &text[..text.floor_char_boundary(MAX_BYTES)])
        }
        text => text,
    };
    values.into_iter().map(show).collect::<Vec<_>>().join(", ")
}
