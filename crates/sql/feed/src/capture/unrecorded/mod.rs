//! The net changes of commits from before format 12, which have no events. An upgrade leaves two kinds: those that had yet to be
//! captured when the cluster stopped, and prepared transactions. No other commit comes here.
//!
//! They are taken a *window* at a time: as many as one reading of their old rows serves.
//! A commit that changes definitions, or makes intents count, changes rows in a way that its writes don't show. So it is a
//! window by itself.

mod images;
mod note;
mod order;
mod tables;

use std::collections::BTreeMap;
use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};
use tidepool_base::{Change, TreeId};
use tidepool_catalog::{FeedKey, FeedRow, Index, OBJECTS};
use tidepool_txn::RowKey;
use tidepool_txn::intent::{Intent, Undone, WriterId};
use tidepool_types::{Result, bail};

use self::images::{Image, Images, intent_of, mark_of};
use self::note::FeedNote;
use self::order::{Part, arrange};
pub(super) use self::tables::Tables;
use self::tables::{Followed, Role, Roles};
use super::output::Output;
use super::{Capture, Cluster, LoggedChange};
use crate::record::{Bytes, Entry, Record, Spilled};
use crate::segments::Spill;

const MOST_WRITES: usize = 1 << 18;
const MOST_OLD_BYTES: usize = 64 << 20;
const MOST_OLD_BYTES_OF_ONE_COMMIT: usize = 2 << 30;

type Unwritten<'a> = Record<'a, &'a Arc<Followed>>;
/// Each with the number of its write in the window.
type Notes = Vec<(usize, FeedNote)>;

/// The net change of a row. Writes go by their numbers in the window.
struct RowChange<'a> {
    table: &'a Arc<Followed>,
    old: Image<'a>,
    /// The writes at its old key and at its new one, which differ if its primary key has changed.
    from: usize,
    to: usize,
    has_moved: bool,
}

struct Window<'a> {
    writes: &'a [LoggedChange],
    roles: &'a Roles,
    images: Images<'a>,
    time: i64,
    /// Of the present commit.
    changes: Vec<RowChange<'a>>,
    /// A table's tree, the key of a row that takes a unique value, and that of the row that had it.
    handovers: Vec<(TreeId, Vec<u8>, Vec<u8>)>,
    /// Each intent, with the row that lay beneath it.
    intents: Vec<(usize, Option<Vec<u8>>)>,
}

impl Capture {
    /// Takes in the first of these commits, and returns how many writes they have.
    pub(super) async fn take_unrecorded(
        &mut self,
        cluster: &impl Cluster,
        rest: &[LoggedChange],
    ) -> Result<usize> {
        let mut writes = first_window(rest, &self.tables.roles, MOST_WRITES);
        let own_roles = self.tables.follow(writes, &notes_in(writes, 0)?)?;
        let roles = own_roles.as_ref().unwrap_or(&self.tables.roles);
        let images = loop {
            let (mut images, is_one) =
                (Images::plan(writes, roles), writes[0].0 == writes[writes.len() - 1].0);
            let most_bytes = if is_one { MOST_OLD_BYTES_OF_ONE_COMMIT } else { MOST_OLD_BYTES };
            if images.read(cluster, writes, roles, most_bytes).await? {
                break images;
            } else if is_one {
                bail!(PROGRAM_LIMIT_EXCEEDED, "a transaction has added to over 2 GiB of rows");
            }
            writes = first_window(writes, roles, writes.len() / 4);
        };
        let (changes, handovers, intents) = Default::default();
        let mut window =
            Window { writes, roles, images, time: cluster.now(), changes, handovers, intents };
        let mut first = 0;
        for commit in writes.chunk_by(|one, next| one.0 == next.0) {
            window.find_changes(commit, first)?;
            // Its outcome may be beside them.
            if commit.len() == writes.len() {
                window.spill(&mut self.output, cluster)?;
            }
            window.take_commit(&mut self.output, commit, first)?;
            first += commit.len();
        }
        window.spill(&mut self.output, cluster).map(|()| writes.len())
    }
}

fn first_window<'a>(writes: &'a [LoggedChange], roles: &Roles, most: usize) -> &'a [LoggedChange] {
    let (mut length, mut filled) = (0, FxHashSet::default());
    // The rows of a rewrite are not kept as images. So an intent on one must wait for the next reading.
    let mut lies_on_filling = |(_, row, change): &LoggedChange| {
        if !roles.contains_key(&row.tree) && intent_of(change).is_none() {
            filled.insert(row.tree);
        }
        intent_of(change).is_some() && filled.contains(&row.tree)
    };
    for commit in writes.chunk_by(|one, next| one.0 == next.0) {
        if commit.iter().any(|it| [OBJECTS, TreeId::OUTCOMES].contains(&it.1.tree))
            || length + commit.len() > most
            || commit.iter().any(&mut lies_on_filling)
        {
            return if length == 0 { commit } else { &writes[..length] };
        }
        length += commit.len();
    }
    writes
}

fn notes_in(commit: &[LoggedChange], first: usize) -> Result<Notes> {
    let notes = (first..).zip(commit).filter_map(|(number, (_, row, change))| match change {
        Change::Put(note) if FeedKey::Note.has(row) => {
            Some(FeedNote::from_row(note).map(|it| (number, it)))
        }
        _ => None,
    });
    notes.collect()
}

impl<'a> Window<'a> {
    fn followed(&self, tree: TreeId) -> Option<&'a Arc<Followed>> {
        if let Role::Rows(followed) = self.roles.get(&tree)? { Some(followed) } else { None }
    }

    fn take_commit(
        &mut self,
        output: &mut Output,
        commit: &'a [LoggedChange],
        first: usize,
    ) -> Result<()> {
        let notes = notes_in(commit, first)?;
        let shown = self.without_colliding_transients(&notes);
        self.join_moves();

        let mut records = Vec::with_capacity(self.changes.len());
        let outcome = output.take_ended_spill(commit);
        let committed = outcome.iter().filter(|it| it.1 != Undone::everything());
        records.extend(
            committed.clone().flat_map(|(spill, undone)| self.spilled(spill, undone, true)),
        );
        self.add_changes(&mut records, &shown);
        records.extend(committed.flat_map(|(spill, undone)| self.spilled(spill, undone, false)));
        self.add_truncations(&mut records, &notes);

        let is_used =
            outcome.is_some() && records.iter().any(|it| matches!(it, Record::Spilled(..)));
        let records = records.into_iter().map(|it| it.map_tables(|table| table.description()));
        output.add_transaction(commit[0].0, self.time, records.collect());
        outcome.into_iter().for_each(|(spill, _)| output.finish_spill(spill, is_used));
        notes.iter().for_each(|it| output.delete(self.writes[it.0].1.clone()));
        Ok(())
    }

    fn find_changes(&mut self, commit: &'a [LoggedChange], first: usize) -> Result<()> {
        self.changes.clear();
        self.handovers.clear();
        for (number, write @ (_, row, change)) in (first..).zip(commit) {
            if !self.images.matters(number) {
                if let Some(last) = self.changes.last_mut() {
                    last.has_moved |=
                        mark_of(write, &self.writes[last.from].1) == Some(RowKey::MOVED);
                }
            } else if intent_of(change).is_some() {
                self.intents.push((number, self.images.row(number).map(<[u8]>::to_vec)));
            } else {
                match (&self.roles[&row.tree], self.images.apply(number, change)?, change) {
                    (_, None, Change::Delete) => {}
                    (Role::Rows(table), old, _) => self.changes.push(RowChange {
                        table,
                        old,
                        from: number,
                        to: number,
                        has_moved: false,
                    }),
                    (Role::Unique(table), Some(old), Change::Put(new)) => {
                        let [taker, giver] =
                            [new, &*old].map(|entry| Index::table_key_of(&row.key, entry));
                        self.handovers.push((*table, taker?.to_vec(), giver?.to_vec()));
                    }
                    _ => {}
                }
            }
        }
        Ok(())
    }

    /// A row that came and went is sent only if a subscriber is sure to have room for it. If its key had a
    /// row before, it may not even have been new.
    fn without_colliding_transients<'n>(&self, notes: &'n Notes) -> Vec<&'n (usize, FeedNote)> {
        if notes.is_empty() {
            return Vec::new();
        }
        let old = self.changes.iter().filter(|it| it.old.is_some());
        let taken = FxHashSet::from_iter(old.map(|it| &self.writes[it.from].1));
        let has_only_key = |it: &Arc<Followed>| {
            it.table.exclusions.is_empty() && it.table.indexes.iter().all(|it| !it.unique)
        };
        let fits =
            |at: &RowKey| !taken.contains(at) && self.followed(at.tree).is_some_and(has_only_key);
        notes
            .iter()
            .filter(|it| !matches!(&it.1, FeedNote::Transient { at, .. } if !fits(at)))
            .collect()
    }

    /// A new primary key is logged as a deletion and an insert. If a table has as many of each, they become updates again.
    fn join_moves(&mut self) {
        if !self.changes.iter().any(|it| it.has_moved) {
            return;
        }
        let mut by_tree = BTreeMap::<TreeId, [Vec<usize>; 2]>::new();
        for (at, change) in self.changes.iter().enumerate() {
            if change.old.is_none() || change.has_moved && self.images.row(change.to).is_none() {
                by_tree.entry(change.table.table.tree).or_default()
                    [usize::from(change.old.is_none())]
                .push(at);
            }
        }
        let mut is_joined = vec![false; self.changes.len()];
        for [left, arrived] in
            by_tree.into_values().filter(|[left, arrived]| left.len() == arrived.len())
        {
            for (left, arrived) in left.into_iter().zip(arrived) {
                (self.changes[left].to, is_joined[arrived]) = (self.changes[arrived].to, true);
            }
        }
        let mut is_joined = is_joined.into_iter();
        self.changes.retain(|_| is_joined.next() == Some(false));
    }

    fn add_changes<'r>(
        &'r self,
        records: &mut Vec<Unwritten<'r>>,
        notes: &[&'r (usize, FeedNote)],
    ) {
        let transients = notes.iter().filter_map(|(number, note)| match note {
            FeedNote::Transient { at, .. } => Some((at, *number)),
            _ => None,
        });
        let last_transients = FxHashMap::from_iter(transients);
        let mut notes = notes.iter().peekable();
        let mut push = |(at, part): (usize, Part)| {
            let RowChange { table, ref old, from, to, .. } = self.changes[at];
            // A row that stays comes after those that have had its key.
            let after = last_transients.get(&self.writes[to].1).map_or(from, |&it| it.max(from));
            while let Some((_, note)) = notes.next_if(|it| it.0 <= after) {
                self.add_note(records, note);
            }
            let old = old.as_ref().filter(|_| part != Part::Arrival).map(|it| Bytes(it));
            let new = self.images.row(to).filter(|_| part != Part::Removal).map(Bytes);
            let is_update = old.is_some() && new.is_some();
            let old = old.filter(|old| new.is_none_or(|new| table.needs_old_row(old.0, new.0)));
            records.push(Record::Change { table, is_update, old, new });
        };
        let leaves_first = |at: usize| {
            let RowChange { table, ref old, to, .. } = self.changes[at];
            old.as_ref().is_some_and(|old| table.may_give_unseen(old, self.images.row(to)))
        };
        (0..self.changes.len())
            .filter(|&at| leaves_first(at))
            .for_each(|at| push((at, Part::Removal)));
        let add = |(at, part): (usize, Part)| {
            if !leaves_first(at) {
                push((at, part));
            } else if part != Part::Removal && self.images.row(self.changes[at].to).is_some() {
                push((at, Part::Arrival));
            }
        };
        if self.handovers.is_empty() {
            (0..self.changes.len()).map(|at| (at, Part::Whole)).for_each(add);
        } else {
            let keys =
                self.changes.iter().enumerate().flat_map(|(at, it)| [(it.from, at), (it.to, at)]);
            let key_of = |write: usize| (self.writes[write].1.tree, &self.writes[write].1.key[..]);
            let places = FxHashMap::from_iter(keys.map(|(write, at)| (key_of(write), at)));
            let place = |tree: &TreeId, key: &[u8]| places.get(&(*tree, key)).copied();
            let edges = self
                .handovers
                .iter()
                .filter_map(|(tree, taker, giver)| place(tree, taker).zip(place(tree, giver)));
            arrange(self.changes.len(), edges.collect()).into_iter().for_each(add);
        }
        notes.for_each(|(_, note)| self.add_note(records, note));
    }

    fn add_note<'r>(&'r self, records: &mut Vec<Unwritten<'r>>, note: &'r FeedNote) {
        match *note {
            FeedNote::Message { database, is_transactional, ref prefix, ref content } => records
                .push(Record::Message {
                    database,
                    is_transactional,
                    prefix,
                    content: Bytes(content),
                }),
            FeedNote::Transient { ref at, ref row } if let Some(table) = self.followed(at.tree) => {
                let halves = [(None, Some(Bytes(row))), (Some(Bytes(row)), None)];
                records.extend(halves.map(|(old, new)| Record::Change {
                    table,
                    is_update: false,
                    old,
                    new,
                }));
            }
            _ => {}
        }
    }

    fn spilled(&self, spill: &Spill, undone: &Undone, is_for_removals: bool) -> Vec<Unwritten<'a>> {
        let parts = spill.parts.iter().filter_map(|(&source, part)| {
            let followed = self.followed(source)?;
            let is_unwatched = |it: &&Index| {
                it.unique && (part.was_unnamed || spill.parts.contains_key(&it.tree))
                    || followed.table.exclusion(it.id).is_some()
            };
            let guarded = Vec::from_iter(
                followed
                    .table
                    .indexes
                    .iter()
                    .filter(is_unwatched)
                    .flat_map(|it| &it.reads)
                    .chain(&followed.unwatched)
                    .copied(),
            );
            let has_any = !is_for_removals || part.has_removals || !guarded.is_empty();
            let width = if is_for_removals { part.entries } else { part.bytes };
            let (tree, runs, undone) = (spill.tree, part.runs, undone.clone());
            let spilled = Spilled { tree, source, runs, undone, is_for_removals, guarded, width };
            has_any.then(|| Record::Spilled(followed, Box::new(spilled)))
        });
        parts.collect()
    }

    /// What was written to a tree comes before the statement that replaced it, and what was written to the next after it.
    fn add_truncations<'r>(&'r self, records: &mut Vec<Unwritten<'r>>, notes: &Notes) {
        let mut earlier = Vec::new();
        for (_, note) in notes {
            let FeedNote::Renewal { tables, truncation, .. } = note else { continue };
            let followed =
                Vec::from_iter(tables.iter().filter_map(|table| self.followed(table.tree)));
            earlier.extend(records.extract_if(.., |record| {
                matches!(record, Record::Change { table, .. } | Record::Spilled(table, _) if followed.iter().any(|it| Arc::ptr_eq(it, table)))
            }));
            earlier.extend(
                truncation
                    .filter(|_| !followed.is_empty())
                    .map(|how| Record::Truncate(followed, how)),
            );
        }
        records.splice(..0, earlier);
    }

    /// Stores the window's intents, as a run for each writer and table.
    fn spill(&mut self, output: &mut Output, cluster: &impl Cluster) -> Result<()> {
        let mut runs = BTreeMap::<(WriterId, TreeId), Vec<Entry<'_>>>::new();
        for (number, old) in &self.intents {
            let (_, row, change) = &self.writes[*number];
            let Some((encoded, intent)) =
                intent_of(change).and_then(|it| Some((it, Intent::decode(it)?)))
            else {
                continue;
            };
            let mut written = intent.versions.iter().filter_map(|version| version.1);
            let (tree, entry) = match (self.roles.get(&row.tree), old.as_deref()) {
                (Some(Role::Unique(table)), Some(old)) if written.any(|new| new != old) => (
                    *table,
                    Entry {
                        key: Bytes(Index::table_key_of(&row.key, old)?),
                        old: None,
                        intent: None,
                    },
                ),
                (Some(Role::Unique(_)), _) => continue,
                (_, old) => (
                    row.tree,
                    Entry {
                        key: Bytes(&row.key),
                        old: old.map(Bytes),
                        intent: Some(Bytes(encoded)),
                    },
                ),
            };
            runs.entry((intent.writer, tree)).or_default().push(entry);
        }
        for ((writer, tree), mut entries) in runs {
            entries.sort_by_key(|entry| entry.key);
            output.add_run(cluster, writer, tree, !self.roles.contains_key(&tree), &entries)?;
        }
        self.intents.clear();
        Ok(())
    }
}
