//! The steps that bring the tables of an earlier release up to date. Each is one transaction.
//!
//! Logins wait for them (`session/src/upgrade.rs`). So a step waits for other steps, but never for a table: its holder may be a
//! prepared transaction, which someone must log in to finish.

use tidepool_catalog::{Answers, Catalog, Doubt, Excluded, ObjectId, Table};
use tidepool_query::Host;
use tidepool_types::{Result, SqlError, SqlState};

use crate::bulk::lacks_reverse_tree;
use crate::context::Ddl;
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
}

impl UpgradeStep {
    pub fn only_rebuilds_an_index(self) -> bool {
        matches!(self.work, Work::Index(_))
    }
}

pub fn upgrade_steps(catalog: &Catalog) -> Vec<UpgradeStep> {
    let mut steps = Vec::from_iter(catalog.tables().flat_map(|table| steps_of(catalog, table)));
    steps.sort_by_key(|step| step.work);
    steps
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
        (Work::Doubts | Work::ReverseTrees, Some(error)) => Err(error.clone()),
        (Work::Answers, None) => Box::pin(recompute_answers(ddl.host, step.table)).await,
        (Work::Answers, Some(error)) => give_up_answers(ddl.host, step.table, error).await,
        (Work::Index(index), None) => {
            let table = Table::clone(&*ddl.table(step.table)?);
            Box::pin(ddl.build_again(table, &[index])).await
        }
        (Work::Index(index), Some(error)) => {
            let collides =
                [SqlState::UNIQUE_VIOLATION, SqlState::EXCLUSION_VIOLATION].contains(&error.state);
            let mut table = Table::clone(&*ddl.table(step.table)?);
            let doubt = if collides { Doubt::Colliding } else { Doubt::Unverified };
            table.old_calls.set(index, Some(doubt));
            ddl.session.put(table);
            Ok(())
        }
    }
}

impl Ddl<'_> {
    /// Closes the tables of a step, and says whether it is still due.
    async fn claim(&self, step: UpgradeStep) -> Result<bool> {
        let is_due = |catalog: &Catalog| {
            catalog.table(step.table).is_some_and(|it| steps_of(catalog, it).any(|it| it == step))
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
            Work::ReverseTrees | Work::Index(_) => step.table,
        };
        for table in [root].into_iter().chain(catalog.descendants_of(root).iter().map(|it| it.id)) {
            self.session.lock_alone(&self.transaction, table, Excluded::Everyone, false).await?;
        }
        Ok(is_due(&self.catalog()))
    }
}
