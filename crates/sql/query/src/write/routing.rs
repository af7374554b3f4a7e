//! Writing to a partitioned table. The writer takes on the layout of each row's partition in turn.

use std::borrow::Cow;
use std::sync::Arc;

use tidepool_base::Key;
use tidepool_catalog::{Departure, ForeignKey, Link, ObjectId, Restriction, Table, value_list};
use tidepool_txn::{LockMode, RowKey};
use tidepool_types::{Result, SqlError, Value, sql_error};

use super::{TableLayout, TableWriter};
use crate::node::Conflict;
use crate::{Event, Host};

impl TableLayout {
    /// The layout of the partition that a row of this partitioned table belongs in.
    pub async fn route(&self, host: &mut dyn Host, row: &[Value]) -> Result<&Arc<TableLayout>> {
        self.check_bounds(host, row).await?;
        let partitions = self.partitions.as_ref().expect("the table is partitioned");
        let router = match partitions.route(host, self.table.id, row).await? {
            Ok(leaf) => return Ok(&self.leaves[&leaf]),
            Err(router) => router,
        };
        let (table, key) = (&router.table, router.key_of(host, row).await?);
        let names: String = table.partitioning.iter().map(|it| it.key_text(table)).collect();
        let error = sql_error!(
            CHECK_VIOLATION,
            "no partition of relation \"{}\" found for row",
            table.name
        )
        .with_detail(format!(
            "Partition key of the failing row contains ({names}) = ({}).",
            value_list(&key, host.context())
        ));
        let error = host.catalog_session().discreetly(self.table.id, error);
        Err(error.with_table(self.schema.as_str(), &table.name))
    }

    /// This partitioned table's layout by the catalog that was last seen, if that may be another.
    pub(crate) fn renewed(&self, host: &dyn Host) -> Result<Option<Arc<TableLayout>>> {
        let catalog = host.catalog_session().last_seen();
        let bind = |table: &Arc<Table>| {
            let all = Vec::from_iter(table.live_columns().map(|column| column.0));
            TableLayout::new(&host.environment(), table, &all)
        };
        catalog.table(self.table.id).filter(|_| catalog.stamp() != self.stamp).map(bind).transpose()
    }

    /// Whether it was made from this very definition of itself, or of one of its partitions.
    pub(super) fn has_current(&self, table: &Arc<Table>) -> bool {
        let own = self.leaves.get(&table.id).map_or(self, |leaf| leaf);
        table.partitioning.is_some() || Arc::ptr_eq(&own.table, table)
    }

    /// For a foreign key's action on this table. As in PostgreSQL, a child without a replica identity refuses it even if it
    /// has no such row, unless the reference rules that partition out.
    pub(super) fn check_identity_of_children(
        &self,
        link: &Link,
        reference: &[Value],
        event: Event,
    ) -> Result<()> {
        let leaf = self.leaves.get(&link.child.id).map_or(self, |it| it);
        let outcome = leaf.check_replica_identity(event);
        if link.child.partitioning.is_some() || outcome.is_ok() {
            return Ok(());
        }
        let restriction_of = |part: &crate::expr::Expr| {
            let is_part = |&at: &u16| part.as_slot().is_some_and(|it| it.0 == usize::from(at));
            let among = link.key().columns.iter().position(is_part);
            Restriction { among: among.map(|at| vec![reference[at].clone()]), ..Default::default() }
        };
        let mut table = &link.child;
        while table.id != self.table.id
            && let Some((partition, all)) = table.partition.as_ref().zip(self.partitions.as_ref())
            && let Some(router) = all.routers.get(&partition.parent)
        {
            let restrictions = Vec::from_iter(router.key.iter().map(restriction_of));
            if !router.map.candidates(&restrictions).contains(&table.id) {
                return Ok(());
            }
            table = &router.table;
        }
        outcome
    }

    /// Whether a row lies within the table's bounds, if it is a partition.
    pub async fn admits(&self, host: &mut dyn Host, row: &[Value]) -> Result<bool> {
        match &self.partitions {
            Some(partitions) => partitions.admits(host, &self.table, row).await,
            None => Ok(true),
        }
    }

    pub(super) async fn check_bounds(&self, host: &mut dyn Host, row: &[Value]) -> Result<()> {
        if self.admits(host, row).await? {
            return Ok(());
        }
        let name = &self.table.name;
        let error = sql_error!(
            CHECK_VIOLATION,
            "new row for relation \"{name}\" violates partition constraint"
        );
        Err(self.about_row(error, row, host))
    }

    /// The index of this partition that stands for the index `id` of its ancestor `top`.
    fn heir_of(&self, top: ObjectId, id: ObjectId) -> Option<Option<usize>> {
        let (table, routers) = (&*self.table, &self.partitions.as_ref()?.routers);
        let descends = |mut own: ObjectId| {
            let mut holder: &Table = table;
            while holder.id != top {
                own = holder.origin_of(own)?;
                holder = &routers.get(&holder.partition.as_ref()?.parent)?.table;
            }
            (own == id).then_some(())
        };
        let (own, _) = table.index_names().find(|(own, _)| descends(*own).is_some())?;
        Some(table.indexes.iter().position(|index| index.id == own))
    }
}

impl TableWriter {
    pub(crate) fn is_routing(&self) -> bool {
        self.named.table.partitioning.is_some()
    }

    /// Makes the next write go to `table`, which holds a row that the statement has found.
    #[inline]
    pub(crate) async fn aim_at(&mut self, host: &mut dyn Host, table: ObjectId) -> Result<()> {
        if table != self.layout.table.id {
            Box::pin(self.enter_partition(host, table)).await?;
            let Some(layout) = self.routing.leaves.get(&table) else {
                return Err(tidepool_catalog::overtaken(&self.named.table, "lost a partition"));
            };
            self.layout = layout.clone();
        }
        Ok(())
    }

    /// Makes the next write go to the partition that `row` belongs in.
    pub(super) async fn route(&mut self, host: &mut dyn Host, row: &[Value]) -> Result<()> {
        loop {
            self.layout = self.routing.route(host, row).await?.clone();
            if self.enter_partition(host, self.layout.table.id).await? {
                return Ok(());
            }
        }
    }

    /// Enters the table that a later row will be stored in. `None` if that can't be told before the row's turn.
    pub(crate) async fn enter_ahead(
        &mut self,
        host: &mut dyn Host,
        row: &[Value],
    ) -> Result<Option<Arc<TableLayout>>> {
        if !self.is_routing() {
            return Ok(Some(self.named.clone()));
        }
        let Ok(layout) = Box::pin(self.routing.route(host, row)).await.cloned() else {
            return Ok(None);
        };
        Ok(Box::pin(self.enter_partition(host, layout.table.id)).await?.then_some(layout))
    }

    /// Comes before any write to a partition. DDL may have changed that until now, and then this binds
    /// all partitions again, and returns false.
    ///
    /// A worker never binds. Its leader has sent the definitions of one schema version, and accepts the piece
    /// only if it can itself enter the partition at that version.
    pub(super) async fn enter_partition(
        &mut self,
        host: &mut dyn Host,
        id: ObjectId,
    ) -> Result<bool> {
        let Err(place) = self.entered.binary_search(&id) else { return Ok(true) };
        let (session, top) = (host.catalog_session(), self.named.table.id);
        if [top, id].iter().all(|&it| session.has_to_itself(host.transaction(), it)) {
            return Ok(true);
        }
        session.enter(host.transaction(), &[id.writers_lock(), id.table_lock()]).await?;
        self.entered.insert(place, id);
        if !self.agenda.is_for_leader()
            && let Some(renewed) = self.routing.renewed(host)?
        {
            self.routing = renewed;
            return Ok(false);
        }
        Ok(true)
    }

    /// ON CONFLICT's indexes, as the present partition has them.
    pub(crate) fn arbiters<'c>(&self, conflict: &'c Conflict) -> Result<Cow<'c, [Option<usize>]>> {
        self.arbiters_in(&self.layout, conflict)
    }

    pub(crate) fn arbiters_in<'c>(
        &self,
        layout: &TableLayout,
        conflict: &'c Conflict,
    ) -> Result<Cow<'c, [Option<usize>]>> {
        let (top, named) = (&self.named.table, &conflict.arbiters);
        if !self.is_routing() {
            return Ok(named.into());
        } else if !conflict.is_inferred {
            return Ok(crate::bind::all_arbiters(&layout.table)?.into());
        }
        let local = |arbiter: &Option<usize>| {
            let id =
                arbiter.map(|at| top.indexes[at].id).or(top.primary_key.as_ref().map(|it| it.id));
            layout.heir_of(top.id, id?)
        };
        named.iter().map(local).collect::<Option<_>>().ok_or_else(|| {
            SqlError::new(
                tidepool_types::SqlState::INVALID_COLUMN_REFERENCE,
                "there is no unique or exclusion constraint matching the ON CONFLICT specification",
            )
        })
    }

    /// An update that takes a row out of its partition is a deletion there and an insert elsewhere,
    /// also to the triggers. Returns the row's new key, unless a trigger skipped either half.
    pub(super) async fn move_row(
        &mut self,
        host: &mut dyn Host,
        at: &RowKey,
        old: &[Value],
        new: &mut [Value],
        policy: &mut impl super::RowPolicy,
    ) -> Result<Option<Key>> {
        if self.stays_in_partition {
            let error = sql_error!(FEATURE_NOT_SUPPORTED, "invalid ON UPDATE specification");
            return Err(error.with_detail(
                "The result tuple would appear in a different partition than the original tuple.",
            ));
        }
        host.transaction().lock_newest(at, LockMode::Delete).await?;
        let source = self.layout.clone();
        self.is_moving = true;
        let has_left = self.remove(host, &at.key, old, Departure::Moved).await?;
        if has_left {
            host.transaction().note_emigration(at).await?;
        }
        let goes_on = has_left && self.prepare_insert(host, new, policy).await?;
        if goes_on {
            self.expect_same_references(host, &source)?;
        }
        let key = if goes_on { Some(self.store_new(host, new).await?) } else { None };
        self.is_moving = false;
        if has_left {
            // To a key that refers to a partitioned table it is an update, after both halves. If a trigger
            // has skipped the second, the row is gone.
            let is_to_ancestor = |key: &ForeignKey| key.parent != source.table.id;
            self.note_orphans(host, &source, old, goes_on.then_some(new), is_to_ancestor);
        }
        Ok(key)
    }

    /// A row may not move out of a partitioned table that a foreign key refers to. No action of that key
    /// would fit: ON UPDATE has no parent to follow, and ON DELETE would let an UPDATE delete children.
    fn expect_same_references(&self, host: &dyn Host, source: &TableLayout) -> Result<()> {
        let (catalog, root) = (host.catalog_session().last_seen(), &self.named.table.name);
        let stays_in =
            |parent| catalog.ancestors_of(self.layout.table.id).any(|it| it.id == parent);
        let mut parents = source.referenced_by.iter().map(|(_, key)| key.parent);
        let left = parents.find(|&parent| parent != source.table.id && !stays_in(parent));
        let is_enforced = !source.table.ignores_foreign_keys && !host.is_replica();
        let Some(left) = left.filter(|_| is_enforced) else { return Ok(()) };
        let left = catalog.table(left).map_or("", |table| &table.name);
        Err(sql_error!(
            FEATURE_NOT_SUPPORTED,
            "cannot move tuple across partitions when a non-root ancestor of the source partition is directly referenced in a foreign key"
        )
        .with_detail(format!("A foreign key points to ancestor \"{left}\" but not the root ancestor \"{root}\"."))
        .with_hint(format!("Consider defining the foreign key on table \"{root}\".")))
    }
}
