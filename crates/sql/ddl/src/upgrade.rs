//! The steps that bring the tables of an earlier release up to date. Each is one transaction.
//!
//! Logins wait for them (`session/src/upgrade.rs`). So a step waits for other steps, but never for a table: its holder may be a
//! prepared transaction, which someone must log in to finish.

use tidepool_catalog::{Answers, Catalog, Column, Doubt, Excluded, ObjectId, Table, View};
use tidepool_query::{Environment, Host, Plan};
use tidepool_types::{Cast, CastContext, Result, SqlError, sql_error};

use crate::bulk::lacks_reverse_tree;
use crate::context::{Ddl, trusted};
use crate::old_answers::{give_up_answers, recompute_answers};

#[derive(Clone, Copy, PartialEq)]
pub struct UpgradeStep {
    pub table: ObjectId,
    work: Work,
}

/// In the order in which it is done.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Work {
    /// See [`Catalog::decide_doubts`].
    Doubts,
    ReverseTrees,
    Answers,
    /// See [`tidepool_catalog::OldCalls`].
    Index(ObjectId),
    /// Of a view, whose query now has wider types.
    Types,
}

impl UpgradeStep {
    pub fn only_rebuilds_an_index(self) -> bool {
        matches!(self.work, Work::Index(_))
    }
}

pub fn upgrade_steps(environment: Environment) -> Vec<UpgradeStep> {
    let environment = &trusted(environment);
    let catalog = &environment.viewer.catalog;
    let mut steps = Vec::from_iter(catalog.tables().flat_map(|table| steps_of(catalog, table)));
    if catalog.has_old_polymorphic_defaults() {
        let views = catalog.views().filter(|view| widened(environment, view).is_some());
        steps.extend(views.map(|view| UpgradeStep { table: view.id, work: Work::Types }));
    }
    steps.sort_by_key(|step| step.work);
    steps
}

/// Gives columns the types of their query, where an earlier release had made them narrower. Says whether it had.
pub(crate) fn widen(environment: &Environment, view: &View, columns: &mut [Column]) -> bool {
    if !environment.viewer.catalog.may_have_widened(&view.depends_on) {
        return false;
    }
    // Whoever runs the query will hear of its error.
    let Ok(plan) = Plan::of_view(view, ObjectId::FIRST_ROLE, environment) else { return false };
    let mut has_widened = false;
    for (own, given) in columns.iter_mut().zip(plan.columns().unwrap_or_default()) {
        let (from, to) = (&own.data_type, &given.data_type);
        if !from.same_as(to) && Cast::find(from, to, CastContext::Implicit).is_some() {
            (own.data_type, own.domain, has_widened) = (to.clone(), None, true);
        }
    }
    has_widened
}

fn widened(environment: &Environment, view: &View) -> Option<View> {
    let mut columns = view.columns.clone();
    widen(environment, view, &mut columns).then(|| View { columns, ..view.clone() })
}

fn steps_of(catalog: &Catalog, table: &Table) -> impl Iterator<Item = UpgradeStep> {
    let untried = (table.indexes.iter())
        .filter(|it| it.ready && catalog.doubt_about(table, it) == Some(Doubt::Untried));
    (catalog.undecided_indexes(table).next().map(|_| Work::Doubts).into_iter())
        .chain(lacks_reverse_tree(catalog, table).map(|_| Work::ReverseTrees))
        .chain((table.answers == Answers::Old).then_some(Work::Answers))
        .chain(untried.map(|index| Work::Index(index.id)))
        .map(|work| UpgradeStep { table: table.id, work })
}

/// The caller holds the database's upgrade lock. Does nothing if another connection has come first.
pub async fn take_step(
    host: &mut dyn Host,
    step: UpgradeStep,
    failure: Option<&SqlError>,
) -> Result<()> {
    let mut ddl = Ddl::begin(host).await?;
    if !ddl.claim(step).await? {
        return Ok(());
    }
    match (step.work, failure) {
        (Work::Doubts, None) => {
            ddl.session.put(ddl.catalog().decide_doubts(&*ddl.table(step.table)?));
            Ok(())
        }
        (Work::ReverseTrees, None) => Box::pin(ddl.add_reverse_trees(step.table)).await,
        (Work::Types, None) => {
            let view = ddl
                .catalog()
                .view(step.table)
                .and_then(|it| widened(&ddl.trusted_environment(), it));
            view.into_iter().for_each(|view| ddl.session.put(view));
            Ok(())
        }
        (Work::Doubts | Work::ReverseTrees | Work::Types, Some(error)) => Err(error.clone()),
        (Work::Answers, None) => Box::pin(recompute_answers(ddl.host, step.table)).await,
        (Work::Answers, Some(error)) => give_up_answers(ddl.host, step.table, error).await,
        (Work::Index(index), None) => Box::pin(ddl.renew_index(step.table, index)).await,
        (Work::Index(index), Some(_)) => {
            let mut table = Table::clone(&*ddl.table(step.table)?);
            table.old_calls.set(index, Some(Doubt::Unverified));
            ddl.session.put(table);
            Ok(())
        }
    }
}

impl Ddl<'_> {
    /// Lifts the doubt about an index. A rebuild under other settings than its writers' could spoil a sound one, so
    /// where those may matter it is only kept if it is as it would be rebuilt. Otherwise the operator must choose them.
    pub(crate) async fn renew_index(&mut self, holder: ObjectId, id: ObjectId) -> Result<()> {
        let (catalog, old) = (self.catalog(), self.table(holder)?);
        let (index, mut table) = (old.index(id).expect("its table is closed"), Table::clone(&old));
        if !catalog.may_follow_settings(&old, index, &self.path) {
            return self.build_again(table, &[id]).await;
        }
        if catalog.may_have_old_types(index) || !self.is_index_as_computed(&old, index).await? {
            let name = &index.name;
            let error = sql_error!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "index \"{name}\" needs REINDEX under the application's role and settings"
            );
            return Err(error.with_constraint(name));
        }
        table.trust_index(id);
        self.session.put(table);
        Ok(())
    }

    /// Closes the tables of a step, and says whether it is still due.
    async fn claim(&self, step: UpgradeStep) -> Result<bool> {
        let is_due = |catalog: &Catalog| {
            catalog.table(step.table).is_some_and(|it| steps_of(catalog, it).any(|it| it == step))
                || catalog
                    .view(step.table)
                    .is_some_and(|it| widened(&self.trusted_environment(), it).is_some())
        };
        let mode = tidepool_txn::TableLockMode::Exclusive;
        let catalog = self.session.current().await?;
        if !is_due(&catalog) {
            return Ok(false);
        }
        let root = match step.work {
            // It changes nothing for the table's users, so they may stay.
            Work::Doubts => {
                self.transaction.hold_table_lock(step.table.definition_lock(), mode, false).await?;
                return Ok(is_due(&*self.session.current().await?));
            }
            Work::Answers => catalog.ancestors_of(step.table).last().map_or(step.table, |it| it.id),
            Work::ReverseTrees | Work::Index(_) | Work::Types => step.table,
        };
        for table in [root].into_iter().chain(catalog.descendants_of(root).iter().map(|it| it.id)) {
            self.session.lock_alone(&self.transaction, table, Excluded::Everyone, false).await?;
        }
        Ok(is_due(&self.catalog()))
    }
}
