//! The migration of tables whose expressions gave other answers in an earlier release.
//!
//! A table and all its partitions go in one transaction, which also marks them [`Answers::Current`]. So it
//! happens once, or after a crash not at all, and the mark goes wherever a backup takes the rows.

use tidepool_catalog::{Answers, ObjectId, Table};
use tidepool_query::{Acting, Host, Recomputer};
use tidepool_types::{Result, SqlError};

use crate::context::Ddl;

/// For a superuser's session. Does nothing if another has come first.
pub async fn recompute_answers(host: &mut dyn Host, table: ObjectId) -> Result<()> {
    let mut ddl = Ddl::begin(host).await?;
    let family = ddl.close_old_family(table).await?;
    let has_doubtful_rows = ddl.has_doubtful_rows(&family)?;
    // First, since an update finds a row's entries by computing them.
    for &holder in &family {
        let layout =
            tidepool_query::TableLayout::new(&ddl.trusted_environment(), &ddl.table(holder)?, &[])?;
        for index in layout.doubtful_indexes().filter(|it| it.ready) {
            if ddl.table(holder)?.is_old_index(index.id) {
                Box::pin(ddl.renew_index(holder, index.id)).await?;
            }
        }
    }
    ddl.mark(&family, &Answers::Current)?;
    if has_doubtful_rows {
        let owner = ddl.table(family[0])?.access.owner;
        let mending = async |ddl: &mut Ddl| ddl.mend_rows(&family).await;
        Box::pin(ddl.acting_as(owner, Acting::Restricted, mending)).await?;
    }
    Ok(())
}

/// After [`recompute_answers`] has failed in a way that it would again. An index stays doubtful.
pub async fn give_up_answers(host: &mut dyn Host, table: ObjectId, error: &SqlError) -> Result<()> {
    let ddl = Ddl::begin(host).await?;
    let family = ddl.close_old_family(table).await?;
    // Anyone may see this, and only a broken constraint's message is sure to quote no row.
    let reason = match error.constraint.is_some() || error.table.is_some() {
        true => error.message.clone(),
        false => format!("SQLSTATE {}, as a node's log tells", error.state.as_str()),
    };
    let is_stuck = ddl.has_doubtful_rows(&family).unwrap_or(true);
    ddl.mark(&family, &if is_stuck { Answers::Stuck(reason) } else { Answers::Current })
}

impl Ddl<'_> {
    /// The topmost table of which it is a partition, and then all below that. None if it is no longer old.
    async fn close_old_family(&self, id: ObjectId) -> Result<Vec<ObjectId>> {
        let is_old = || self.catalog().table(id).is_some_and(|it| it.answers == Answers::Old);
        let root = || self.catalog().ancestors_of(id).last().map_or(id, |it| it.id);
        let mut closed = None;
        while is_old() {
            let root = root();
            if closed.replace(root) == Some(root) {
                return Ok([vec![root], self.close_descendants(root).await?].concat());
            }
            self.session.close(&self.transaction, root).await?;
        }
        Ok(Vec::new())
    }

    fn has_doubtful_rows(&self, family: &[ObjectId]) -> Result<bool> {
        let environment = self.trusted_environment();
        family.iter().try_fold(false, |has, &id| {
            Ok(has || Recomputer::is_needed(&environment, &*self.table(id)?)?)
        })
    }

    fn mark(&self, family: &[ObjectId], answers: &Answers) -> Result<()> {
        for &id in family {
            let table = self.table(id)?;
            if table.answers != Answers::Current {
                self.session.put(Table { answers: answers.clone(), ..Table::clone(&table) });
            }
        }
        Ok(())
    }

    async fn mend_rows(&mut self, family: &[ObjectId]) -> Result<()> {
        let mut recomputer = Recomputer::new(&self.environment(), &self.table(family[0])?)?;
        for &id in family {
            let holder = self.table(id)?;
            if holder.partitioning.is_none() {
                let mut rows = self.rows_of(&holder);
                while let Some((key, values)) = rows.next().await? {
                    recomputer.mend(self.host, &holder, key, values).await?;
                }
            }
        }
        recomputer.finish(self.host).await
    }
}
