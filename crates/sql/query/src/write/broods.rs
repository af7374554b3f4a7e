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
    /// Of the children whose locks can be told ahead, by key and by whether it deletes. Each has been acted on, and thus entered.
    layouts: BTreeMap<(ObjectId, bool), Arc<TableLayout>>,
    survey: Option<Survey>,
    /// For each of the next actions, its children if they are known.
    upcoming: VecDeque<Option<Vec<Key>>>,
    /// How many actions the last look has served.
    last_served: usize,
}

impl Broods {
    /// For an action that writes through the table of `named`.
    pub fn note_writer(&mut self, action: &Action, link: &Link, named: &Arc<TableLayout>) {
        let layout = named.leaves.get(&link.child.id).unwrap_or(named);
        let is_routed = |&at: &u16| named.partitions.as_ref().is_some_and(|it| it.depend_on(at));
        let is_foreseeable = layout.has_known_turns()
            && !named.table.triggers.iter().any(|it| it.before)
            && (action.deletes() || !link.key().columns.iter().any(is_routed));
        let known = self.layouts.get(&purpose_of(action));
        // A trigger may have rewritten the table.
        self.survey.take_if(|_| known.is_some_and(|it| !Arc::ptr_eq(&it.table, &link.child)));
        match is_foreseeable {
            true => self.layouts.insert(purpose_of(action), layout.clone()),
            false => self.layouts.remove(&purpose_of(action)),
        };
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
        self.layouts.contains_key(&purpose_of(action)) && !action.sets_defaults()
    }

    /// Nothing else can wait between the first `unbroken` actions. If those are few, it finds the children of all, and locks none.
    pub async fn look_ahead(
        &mut self,
        host: &mut dyn Host,
        (mut actions, unbroken): (Vec<Action>, usize),
    ) -> Result<()> {
        let may_lock = unbroken >= LEAST_ACTIONS;
        if may_lock {
            actions.truncate(unbroken);
        }
        actions.truncate(actions.iter().take_while(|it| self.may_foresee(it)).count());
        if actions.len() < LEAST_ACTIONS {
            return Ok(());
        }
        let (transaction, mut places) =
            (host.transaction().clone(), BTreeMap::<_, Vec<usize>>::new());
        for (place, Action { orphaned, .. }) in actions.iter().enumerate() {
            places.entry((orphaned.key, orphaned.child)).or_default().push(place);
        }
        transaction.spill_if_due().await?;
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
                let layout = &self.layouts[&purpose_of(&actions[at])];
                broods[at] = keys.filter(|_| Arc::ptr_eq(&layout.table, &link.child));
            }
            links.insert(key, link);
        }
        if !may_lock {
            (self.last_served, self.upcoming) = (broods.iter().flatten().count(), broods.into());
            return Ok(());
        }
        let (mut turns, mut rows, mut updated) = (Turns::default(), Vec::new(), BTreeMap::new());
        for (action, keys) in actions.iter().zip(broods.iter().map_while(Option::as_ref)) {
            let link = &links[&action.orphaned.key];
            let own = keys.iter().map(|key| RowKey { tree: link.child.tree, key: key.clone() });
            let own = Vec::from_iter(own);
            // Which keys a child has after one action shows only once it is written.
            let changes_keys = self.changes_keys(action, link);
            if own.iter().filter_map(|at| updated.get(at)).any(|&earlier| earlier || changes_keys) {
                break;
            } else if !action.deletes() {
                updated.extend(own.iter().map(|at| (at.clone(), changes_keys)));
            }
            turns.push(own.iter().map(|at| (at.clone(), action.mode())).collect());
            rows.push(own);
        }
        rows.truncate(turns.lock(&transaction).await?);
        self.last_served = self.lock_unique_keys(host, actions.iter().zip(&rows), &links).await?;
        turns.keep_first(self.last_served, &transaction).await?;
        broods.truncate(self.last_served);
        // The action that it has stopped at goes the usual way, and so do a few more if it has stopped early.
        let count = (broods.len() + 1).max(2 * LEAST_ACTIONS).min(actions.len());
        broods.resize(count, None);
        self.upcoming = broods.into();
        Ok(())
    }

    fn changes_keys(&self, action: &Action, link: &Link) -> bool {
        let layout = &self.layouts[&purpose_of(action)];
        match action.deletes() {
            true => link.child.indexes.iter().any(|it| it.unique),
            false => link.key().columns.iter().any(|&it| layout.is_in_unique_key(it)),
        }
    }

    /// Those of children that are locked. Returns how many of the actions are now sure not to wait.
    async fn lock_unique_keys(
        &self,
        host: &mut dyn Host,
        broods: impl Iterator<Item = (&Action, &Vec<RowKey>)>,
        links: &BTreeMap<ObjectId, Link>,
    ) -> Result<usize> {
        let mut turns = Turns::default();
        'actions: for (action, rows) in broods {
            // With the children's own locks, or a later turn that is given back could take one along.
            turns.push(rows.iter().map(|at| (at.clone(), action.mode())).collect());
            for at in rows {
                if !self
                    .add_child(&mut turns, host, (action, at), &links[&action.orphaned.key])
                    .await?
                {
                    turns.pop();
                    break 'actions;
                }
            }
        }
        turns.lock(host.transaction()).await
    }

    /// Says whether it could tell the locks that the action takes for this child.
    async fn add_child(
        &self,
        turns: &mut Turns,
        host: &mut dyn Host,
        (action, at): (&Action, &RowKey),
        link: &Link,
    ) -> Result<bool> {
        // One that has changed may have moved to a key that is not locked.
        if self.survey.as_ref().is_some_and(|it| it.is_outdated_at(at)) {
            return Ok(false);
        } else if !self.changes_keys(action, link) {
            return Ok(true);
        }
        let row = host.transaction().locked_row(at).flatten();
        let old = row.map(|it| link.matching(&it, &action.orphaned.reference)).transpose()?;
        let Some(old) = old.flatten() else { return Ok(true) };
        let Ok(new) = (!action.deletes()).then(|| action.followed(link, &old, host)).transpose()
        else {
            return Ok(false);
        };
        Ok(turns
            .add_change(host, &self.layouts[&purpose_of(action)], (at, &old), new.as_deref())
            .await)
    }
}

fn purpose_of(action: &Action) -> (ObjectId, bool) {
    (action.orphaned.key, action.deletes())
}
