//! Finding and locking the children of many parents at once, before the actions that delete or update them.
//!
//! Those parents are locked for deletion, so only the transaction itself can add a child: see [`Link::children_among`].
//! Each action still takes its locks, and is a statement of its own.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use tidepool_base::{Key, Shortcut};
use tidepool_catalog::{Link, ObjectId, Survey};
use tidepool_txn::RowKey;
use tidepool_types::Result;

use super::foreign_keys::Action;
use super::{TableLayout, Turns};
use crate::Host;

const LEAST_ACTIONS: usize = 4;
const MOST_ACTIONS: usize = 512;

#[derive(Default)]
pub(super) struct Broods {
    /// Of the child of each key that has acted, and whose tables have thus been entered.
    layouts: BTreeMap<ObjectId, Arc<TableLayout>>,
    survey: Option<Survey>,
    /// For each of the next actions, its children if they are known.
    upcoming: VecDeque<Option<Vec<Key>>>,
    /// How many actions the last look has served.
    last_served: usize,
}

impl Broods {
    pub fn note_layout(&mut self, key: ObjectId, layout: &Arc<TableLayout>) {
        self.layouts.insert(key, layout.clone());
    }

    pub fn survey(&self) -> Option<&Survey> {
        self.survey.as_ref()
    }

    /// Call this once for each action.
    pub fn take_next(&mut self) -> Option<Vec<Key>> {
        self.upcoming.pop_front().flatten()
    }

    /// If it is time to look ahead from this action: for how many.
    pub fn actions_due(&self, next: &Action) -> Option<usize> {
        let is_due =
            self.upcoming.is_empty() && Shortcut::LocksInTurn.is_on() && self.may_foresee(next);
        is_due.then_some((8 * self.last_served).clamp(2 * LEAST_ACTIONS, MOST_ACTIONS))
    }

    fn may_foresee(&self, action: &Action) -> bool {
        self.layouts.get(&action.orphaned.key).is_some_and(|it| it.has_known_turns())
            && !action.sets_defaults()
    }

    pub async fn look_ahead(
        &mut self,
        host: &mut dyn Host,
        mut actions: Vec<Action>,
    ) -> Result<()> {
        actions.truncate(actions.iter().take_while(|it| self.may_foresee(it)).count());
        if actions.len() < LEAST_ACTIONS {
            return Ok(());
        }
        let (transaction, mut places) =
            (host.transaction().clone(), BTreeMap::<_, Vec<usize>>::new());
        for (place, Action { orphaned, .. }) in actions.iter().enumerate() {
            places.entry((orphaned.key, orphaned.child)).or_default().push(place);
        }
        let survey = self.survey.insert(Survey::begin(&transaction));
        let (mut links, mut broods) = (BTreeMap::new(), vec![None; actions.len()]);
        for ((key, child), places) in places {
            let Some(link) = Link::enter(host.catalog_session(), &transaction, child, key).await?
            else {
                continue;
            };
            let references =
                Vec::from_iter(places.iter().map(|&at| &actions[at].orphaned.reference[..]));
            for (at, keys) in places.into_iter().zip(link.survey(survey, &references).await?) {
                broods[at] = keys.filter(|_| Arc::ptr_eq(&self.layouts[&key].table, &link.child));
            }
            links.insert(key, link);
        }
        let (mut turns, mut rows) = (Turns::default(), Vec::new());
        for (action, keys) in actions.iter().zip(broods.iter().map_while(Option::as_ref)) {
            let tree = links[&action.orphaned.key].child.tree;
            let own = Vec::from_iter(keys.iter().map(|key| RowKey { tree, key: key.clone() }));
            turns.push(own.iter().map(|at| (at.clone(), action.mode())).collect());
            rows.push(own);
        }
        self.last_served = turns.lock(&transaction).await?;
        rows.truncate(self.last_served);
        self.lock_unique_keys(host, actions.iter().zip(&rows), &links).await?;
        broods.truncate(self.last_served);
        // The action that it has stopped at goes the usual way, and so do a few more if it has stopped early.
        let count = (broods.len() + 1).max(2 * LEAST_ACTIONS).min(actions.len());
        broods.resize(count, None);
        self.upcoming = broods.into();
        Ok(())
    }

    /// Those of children that are locked.
    async fn lock_unique_keys(
        &self,
        host: &mut dyn Host,
        broods: impl Iterator<Item = (&Action, &Vec<RowKey>)>,
        links: &BTreeMap<ObjectId, Link>,
    ) -> Result<()> {
        let (transaction, mut turns) = (host.transaction().clone(), Turns::default());
        for (action, rows) in broods {
            let (link, layout) =
                (&links[&action.orphaned.key], &self.layouts[&action.orphaned.key]);
            let has_keys = match action.deletes() {
                true => link.child.indexes.iter().any(|it| it.unique),
                false => link.key().columns.iter().any(|&it| layout.is_in_unique_key(it)),
            };
            for at in rows.iter().filter(|_| has_keys) {
                let row = transaction.locked_row(at).flatten();
                let Some(old) = row
                    .map(|it| link.matching(&it, &action.orphaned.reference))
                    .transpose()?
                    .flatten()
                else {
                    continue;
                };
                let Ok(new) =
                    (!action.deletes()).then(|| action.followed(link, &old, host)).transpose()
                else {
                    continue;
                };
                transaction.rely_on_locks(std::slice::from_ref(at), action.mode());
                turns.add_change(host, layout, (at, &old), new.as_deref()).await;
            }
        }
        turns.lock(&transaction).await.map(drop)
    }
}
