//! `nextval` and its kin, as one connection sees them. None of this is undone by a rollback.

use std::collections::VecDeque;
use std::sync::Arc;

use tidepool_base::TreeId;
use tidepool_txn::Transaction;
use tidepool_types::{Result, bail, sql_error};

use crate::sequence::{self, Taken, ordered};
use crate::{CatalogCache, CatalogSession, ObjectId, Sequence, SequencePosition};

/// The values from blocks of a transaction that may run again, and should then get the same ones.
#[derive(Default)]
pub(crate) struct Attempt {
    is_open: bool,
    /// `drawn` as it was before.
    drawn_before: Vec<(ObjectId, i64)>,
    values: Vec<(TreeId, i64)>,
    /// Those of an earlier run that this one has not yet asked for.
    unused: VecDeque<(TreeId, i64)>,
}

impl Attempt {
    /// Any more only leave a gap in the sequence.
    const MAX_VALUES: usize = 4096;

    fn reuse(&mut self, tree: TreeId) -> Option<i64> {
        let position = self.unused.iter().position(|(of, _)| *of == tree)?;
        self.unused
            .remove(position)
            .map(|(_, value)| value)
            .inspect(|&value| self.keep(tree, value))
    }

    fn keep(&mut self, tree: TreeId, value: i64) {
        if self.is_open && self.values.len() < Attempt::MAX_VALUES {
            self.values.push((tree, value));
        }
    }
}

impl CatalogSession {
    /// `nextval`, if a value is in hand.
    pub fn try_next_value(
        &self,
        transaction: &Transaction,
        sequence: &Arc<Sequence>,
    ) -> Option<i64> {
        if sequence.is_ordered() {
            return transaction
                .take_drawn(sequence.tree)
                .inspect(|&it| self.remember(sequence.id, it));
        }
        if let Some(value) = self.attempt.borrow_mut().reuse(sequence.tree) {
            self.remember(sequence.id, value);
            return Some(value);
        }
        let taken = self.cache.node.supplies.try_take(sequence, self.cache.version())?;
        Some(self.hand_out(sequence, taken))
    }

    pub async fn next_value(
        &self,
        transaction: &Transaction,
        sequence: &Arc<Sequence>,
    ) -> Result<i64> {
        match self.try_next_value(transaction, sequence) {
            Some(value) => Ok(value),
            None => Box::pin(self.draw_value(transaction, sequence)).await,
        }
    }

    async fn draw_value(&self, transaction: &Transaction, sequence: &Sequence) -> Result<i64> {
        let sequence = self.hold(transaction, sequence).await?;
        if sequence.is_ordered() {
            let value = self.draw_unremembered(transaction, &sequence).await;
            return value.inspect(|&it| self.remember(sequence.id, it));
        }
        let CatalogCache { engine, node, .. } = &*self.cache;
        let taking = node.supplies.take(engine, &sequence, self.cache.version());
        let taken = transaction.wait_for(taking).await??;
        Ok(self.hand_out(&sequence, taken))
    }

    /// The next value of an ordered sequence, which `currval` does not hear of.
    pub(crate) async fn draw_unremembered(
        &self,
        transaction: &Transaction,
        sequence: &Sequence,
    ) -> Result<i64> {
        loop {
            if let Some(value) = transaction.take_drawn(sequence.tree) {
                return Ok(value);
            }
            let dispensed = transaction.draw(sequence.tree).await?;
            if dispensed.values.count == 0 {
                let stocking = ordered::stock(&self.cache.engine, sequence, dispensed);
                let stocking = Box::pin(self.cache.node.supplies.once_for_all(sequence, stocking));
                transaction.wait_for(stocking).await??;
            } else if let Some(spawn) = self.cache.spawner.as_ref().filter(|_| dispensed.wanted > 0)
            {
                // If this fails, whoever finds the dispenser empty will hear why.
                let (engine, sequence) = (self.cache.engine.clone(), sequence.clone());
                spawn(Box::pin(
                    async move { _ = ordered::stock(&engine, &sequence, dispensed).await },
                ));
            }
        }
    }

    /// Keeps ALTER SEQUENCE from reading the counter while this transaction may still move it.
    async fn hold(&self, transaction: &Transaction, sequence: &Sequence) -> Result<Arc<Sequence>> {
        let catalog = self.enter(transaction, &[sequence.id.table_lock()]).await?;
        let name = &sequence.name;
        let found = catalog.sequence(sequence.id).cloned();
        found.ok_or_else(|| sql_error!(UNDEFINED_TABLE, "relation \"{name}\" does not exist"))
    }

    fn hand_out(&self, sequence: &Arc<Sequence>, taken: Taken) -> i64 {
        if let Some(spawn) = self.cache.spawner.as_ref().filter(|_| taken.running_low) {
            let (cache, sequence) = (self.cache.clone(), sequence.clone());
            spawn(Box::pin(async move {
                let committed = cache.last_seen();
                if committed.sequence(sequence.id) == Some(&sequence) {
                    cache.node.supplies.draw_ahead(&cache.engine, &sequence, cache.version()).await;
                }
            }));
        }
        self.attempt.borrow_mut().keep(sequence.tree, taken.value);
        self.remember(sequence.id, taken.value);
        taken.value
    }

    /// Keeps the values that are drawn from now on.
    pub fn start_attempt(&self) {
        let attempt = &mut *self.attempt.borrow_mut();
        attempt.is_open = true;
        attempt.values.clear();
        attempt.drawn_before.clone_from(&self.drawn.borrow());
    }

    /// Hands the attempt's values out again, since no one has seen them.
    pub fn repeat_attempt(&self) {
        let Attempt { is_open: _, drawn_before, values, unused } = &mut *self.attempt.borrow_mut();
        values.drain(..).rev().for_each(|value| unused.push_front(value));
        self.drawn.borrow_mut().clone_from(drawn_before);
    }

    pub fn end_attempt(&self) {
        let attempt = &mut *self.attempt.borrow_mut();
        attempt.is_open = false;
        attempt.values.clear();
        attempt.values.shrink_to(16);
        attempt.unused = VecDeque::new();
    }

    fn remember(&self, sequence: ObjectId, value: i64) {
        let drawn = &mut *self.drawn.borrow_mut();
        drawn.retain(|(id, _)| *id != sequence);
        drawn.push((sequence, value));
    }

    /// `setval`. Once it returns, no node hands out a value from an earlier block.
    pub async fn set_value(
        &self,
        transaction: &Transaction,
        sequence: &Sequence,
        position: SequencePosition,
    ) -> Result<()> {
        transaction.make_final_without_rank().await?;
        self.end_attempt();
        let sequence = self.hold(transaction, sequence).await?;
        transaction.wait_for(sequence::reset(&self.cache.engine, &sequence, position)).await??;
        self.cache.current().await?;
        if position.is_called {
            let drawn = &mut *self.drawn.borrow_mut();
            if drawn.is_empty() {
                // Stands for no sequence, since only `nextval` defines `lastval`.
                drawn.push((ObjectId::default(), 0));
            }
            match drawn.iter_mut().find(|(id, _)| *id == sequence.id) {
                Some((_, value)) => *value = position.last_value,
                None => drawn.insert(0, (sequence.id, position.last_value)),
            }
        }
        Ok(())
    }

    /// `currval`.
    pub fn current_value(&self, sequence: &Sequence) -> Result<i64> {
        let name = &sequence.name;
        match self.drawn.borrow().iter().find(|(id, _)| *id == sequence.id) {
            Some(&(_, value)) => Ok(value),
            None => bail!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "currval of sequence \"{name}\" is not yet defined in this session"
            ),
        }
    }

    /// `lastval`, which needs the same privilege on its sequence as `currval`.
    pub fn last_value(&self, viewer: &crate::Viewer) -> Result<i64> {
        let (catalog, readers) =
            (&viewer.catalog, crate::Privileges::USAGE | crate::Privileges::SELECT);
        match self.drawn.borrow().last().filter(|it| catalog.sequence(it.0).is_some()) {
            Some(&(id, _)) if !catalog.privileges(viewer.role, id).intersects(readers) => {
                Err(catalog.permission_denied(id))
            }
            Some(&(_, value)) => Ok(value),
            None => bail!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "lastval is not yet defined in this session"
            ),
        }
    }

    /// DISCARD SEQUENCES.
    pub fn discard_values(&self) {
        self.drawn.borrow_mut().clear();
    }
}
