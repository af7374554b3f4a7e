//! Spills and commits.

use super::{Database, Hold, Stop, Versions, entries_in};
use crate::intent::{Intent, Step, Undone, WriterId};
use crate::prepared::{TwoPhase, presence_key};
use crate::{Commit, EngineError, LockMode, LockedRow, Premise, Reply, TableLockMode, Write};
use tidepool_base::{Change, Edit, Timestamp, TransactionId, TreeId};

impl Database {
    pub(super) fn spill(
        &mut self,
        id: TransactionId,
        writer: TransactionId,
        writes: &[Write],
    ) -> Result<Reply, Stop> {
        (self.open(id).principal, self.open(id).companion) = (Some(writer), Some(writer));
        let (notes, intents): (Vec<_>, Vec<_>) =
            in_pages(writes).cloned().partition(|it| it.row.tree == TreeId::SPILLS);
        let mut decoded = Vec::new();
        for Write { row, change, claim } in &intents {
            let Change::Put(encoded) = change else { unreachable!("{change:?} in a batch") };
            let intent = Intent::decode(encoded).expect("a batch has intents");
            match claim {
                Premise::Held => assert!(
                    self.holders(row).any(|it| matches!(*it, (by, Hold::Lock(_)) if by == writer))
                ),
                _ => self.claim_blindly(
                    id,
                    row,
                    intent.mode.clamp(LockMode::NoKeyUpdate, LockMode::Update),
                )?,
            }
            self.tree(row.tree)?;
            decoded.push((row, intent.mode, encoded));
        }
        let reply = self.commit(id, &Commit { writes: notes, ..Commit::default() })?;
        for (row, mode, encoded) in decoded {
            let earlier = self.intents.remove(&(writer, row.clone()));
            self.unlock(writer, row);
            self.hold(writer, row, Hold::Intent(mode));
            let all = earlier
                .iter()
                .chain([encoded])
                .filter_map(|it| Intent::decode(it))
                .reduce(Intent::then);
            self.intents.extend(all.map(|all| ((writer, row.clone()), all.encode())));
            self.trees.entry(row.tree).or_default().entry(row.key.clone()).or_default();
        }
        Ok(reply)
    }

    /// What a commit with an outcome makes of its transaction's intents.
    fn resolve(&self, id: TransactionId, commit: &Commit) -> Vec<Write> {
        let outcome = commit.writes.iter().find(|it| WriterId::of_outcome_key(&it.row).is_some());
        let Some(Write { change: Change::Put(undone), .. }) = outcome else { return Vec::new() };
        let (undone, own) = (Undone::decode(undone), self.intents.iter().filter(|it| it.0.0 == id));
        own.filter_map(|((_, row), intent)| {
            let change = Intent::decode(intent)?.last_write(Step::MAX, &undone)?.into();
            Some(Write { row: row.clone(), change, claim: Premise::Held })
        })
        .collect()
    }

    /// Unless it commits, it keeps none of the locks that it takes.
    pub(super) fn try_commit(&mut self, id: TransactionId, commit: &Commit) -> Result<Reply, Stop> {
        let checked = || commit.required.iter().chain(&commit.missing);
        let rows = || commit.writes.iter().map(|write| &write.row).chain(checked());
        let before: Vec<usize> = rows().map(|row| self.holders(row).count()).collect();
        self.commit(id, commit).inspect_err(|stop| {
            if matches!(stop, Stop::Failed(EngineError::DefinitionsChanged)) {
                return;
            }
            for (row, count) in rows().zip(before) {
                self.locks.entry(row.clone()).and_modify(|holders| holders.truncate(count));
            }
        })
    }

    /// The catalog's errands read its own trees at the snapshots of others.
    pub(super) fn may_read_at(
        &self,
        id: TransactionId,
        trees: impl IntoIterator<Item = TreeId>,
        snapshot: Timestamp,
    ) -> bool {
        let may_borrow = trees.into_iter().all(|tree| tree < TreeId::FIRST_UNRESERVED);
        let mut holders =
            self.transactions.iter().filter(|(holder, _)| may_borrow || **holder == id);
        holders.any(|(holder, open)| {
            open.snapshots.contains(&snapshot) || open.is_worker && *holder == id
        })
    }

    pub(super) fn commit(&mut self, id: TransactionId, commit: &Commit) -> Result<Reply, Stop> {
        if self.are_disks_full && !commit.writes.is_empty() {
            return Err(Stop::Failed(EngineError::DiskFull));
        }
        if let Some(TwoPhase::Redeem(pledge)) = commit.two_phase.as_deref() {
            self.move_locks(pledge.prepared, id);
            self.transactions.remove(&pledge.prepared);
        }
        for write in in_pages(&commit.writes) {
            let row = &write.row;
            let mode = match write.change {
                Change::Delete => LockMode::Update,
                _ => LockMode::NoKeyUpdate,
            };
            match (&write.claim, &write.change) {
                (Premise::Held, change) => assert!(self.holders(row).any(|(holder, hold)| {
                    *holder == id
                        && match hold {
                            Hold::Lock(held) => *held >= mode,
                            Hold::Intent(_) => false,
                            Hold::Reservation(_) => matches!(change, Change::Edit(_)),
                        }
                })),
                (Premise::Any | Premise::Mark, _) => self.claim_blindly(id, row, mode)?,
                (Premise::Absent, _)
                    if !self.is_taken(row) && self.lock(id, row, mode)?.row.is_none() => {}
                // A node waits for this only briefly.
                (Premise::Late, _) if self.lock(id, row, mode).is_ok_and(|it| it.row.is_none()) => {
                }
                (Premise::AbsentSince(snapshot), _)
                    if !self.is_taken(row)
                        && matches!(self.lock(id, row, mode)?, LockedRow { row: None, changed } if changed <= *snapshot) =>
                    {}
                (Premise::Absent | Premise::Late | Premise::AbsentSince(_), _) => {
                    return Err(Stop::Refused);
                }
                (Premise::Allows { increment, .. }, Change::Edit(_)) => {
                    self.check_committed(row, increment)?;
                    self.admit(id, row, increment)?;
                }
                (premise, change) => unreachable!("{change:?} on the terms of {premise:?}"),
            }
            self.tree(row.tree)?;
        }
        for row in &commit.required {
            if self.is_awaiting_deleter(id, row) {
                return Err(Stop::Refused);
            }
            self.lock(id, row, LockMode::KeyShare)?.row.ok_or(Stop::Refused)?;
        }
        for row in &commit.missing {
            if !self.lock(id, row, LockMode::Share).is_ok_and(|it| it.row.is_none()) {
                return Err(Stop::Refused);
            }
        }
        if commit.schema.as_ref().is_some_and(|it| it.version != self.schema_version) {
            // As on a node, new keys are not kept for the next run, which would leave a gap in their sequence.
            let is_insert =
                |it: &Write| matches!(it.claim, Premise::Absent | Premise::Late | Premise::Any);
            if commit.required.is_empty() && commit.writes.iter().all(is_insert)
                || commit.two_phase.is_some()
            {
                return Err(Stop::Refused);
            }
            _ = commit
                .writes
                .iter()
                .all(|it| self.lock(id, &it.row, LockMode::NoKeyUpdate).is_ok());
            return Err(Stop::Failed(EngineError::DefinitionsChanged));
        }
        if let Some(reads) = &commit.reads {
            let is_newer =
                |versions: &Versions| versions.iter().any(|(at, _)| *at > reads.snapshot);
            for (tree, range) in &reads.ranges {
                if entries_in(self.trees.get(tree), range).any(|(_, versions)| is_newer(versions)) {
                    return Err(Stop::Failed(EngineError::ReadsChanged));
                }
            }
        }
        let resolved = self.resolve(id, commit);
        self.install(resolved.iter().chain(in_pages(&commit.writes)));
        if let Some(TwoPhase::Pledge(pledges)) = commit.two_phase.as_deref() {
            commit.writes.iter().for_each(|write| self.unlock(id, &write.row));
            self.hold(id, &presence_key(pledges[0].prepared), Hold::Lock(LockMode::Update));
            self.move_locks(id, pledges[0].prepared);
        }
        self.release_all(id);
        Ok(Reply::Committed)
    }

    /// With the intents. As in a cluster, only its record says which table locks a prepared transaction has entered.
    fn move_locks(&mut self, from: TransactionId, to: TransactionId) {
        let old = self.transactions.entry(from).or_default();
        let (locked, mut table_locks) =
            (std::mem::take(&mut old.locked), std::mem::take(&mut old.table_locks));
        table_locks.retain(|(_, mode)| *mode == TableLockMode::Exclusive);
        for row in &locked {
            let holders = self.locks.get_mut(row).into_iter().flatten();
            holders.filter(|(holder, _)| *holder == from).for_each(|(holder, _)| *holder = to);
            let intent = self.intents.remove(&(from, row.clone()));
            self.intents.extend(intent.map(|intent| ((to, row.clone()), intent)));
        }
        let new = self.transactions.entry(to).or_default();
        new.locked.extend(locked);
        new.table_locks.extend(table_locks);
        self.wake_all(from);
    }

    fn install<'a>(&mut self, writes: impl Iterator<Item = &'a Write>) {
        let snapshots =
            self.transactions.values().flat_map(|open| open.snapshots.iter().chain(&open.guess));
        let oldest = snapshots.copied().min().unwrap_or(Timestamp::MAX);
        self.clock += 1;
        for write in writes {
            let tree = self.trees.entry(write.row.tree).or_default();
            let versions = tree.entry(write.row.key.clone()).or_default();
            let row = match &write.change {
                Change::Put(row) => Some(row.clone()),
                Change::Delete => None,
                Change::Edit(edits) => {
                    let newest = versions.last().and_then(|(_, row)| row.as_ref());
                    let sum = newest.and_then(|row| Edit::apply_all(edits, row));
                    Some(sum.expect("the increment was admitted"))
                }
            };
            versions.push((Timestamp(self.clock), row));
            let unseen = versions.partition_point(|(at, _)| *at <= oldest).saturating_sub(1);
            versions.drain(..unseen);
        }
    }
}

fn in_pages(writes: &[Write]) -> impl Iterator<Item = &Write> {
    writes.iter().filter(|write| write.row.tree != TreeId::EVENTS)
}
