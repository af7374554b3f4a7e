//! Which commits FOR KEY SHARE shows although they came after its snapshot.
//!
//! A key share waits only for FOR UPDATE or more, and what is written under that counts as a change of key.
//! A version does not say under which lock it was written, so the statement goes by what it saw when it began to wait.

use std::collections::BTreeMap;

use tidepool_base::Timestamp;
use tidepool_txn::{EngineError, LockMode, Locked, RowKey, View, WaitPolicy};
use tidepool_types::Result;

const MAX_PASSED_ROWS: usize = 1 << 14;

#[derive(Default)]
pub struct KeyShares {
    /// The first rows that the statement has locked.
    passed: Vec<RowKey>,
    awaited: BTreeMap<Timestamp, AwaitedCommit>,
    /// The latest commit among the rows of which it has kept to the snapshot's version.
    last_hidden: Option<Timestamp>,
    /// The earliest among those of which it has shown a newer one.
    first_shown: Option<Timestamp>,
    /// Whether a version that it has shown may include a commit which it has not waited for.
    has_shown_more: bool,
}

struct AwaitedCommit {
    began: View,
    /// Of the rows in sight that had a writer's lock when the wait began: whether that kept key shares out.
    held: BTreeMap<RowKey, bool>,
    /// So many rows were passed before it, and may have been written by it all the same.
    unchecked_rows: usize,
}

impl KeyShares {
    /// `ahead` has the rows that the statement has read and is yet to lock.
    pub async fn lock(
        &mut self,
        at: &RowKey,
        ahead: impl Iterator<Item = &RowKey>,
        view: &View,
    ) -> Result<Option<Locked>> {
        let mut locked = view.lock(at, LockMode::KeyShare, WaitPolicy::Skip).await?;
        if locked.is_none() {
            let began = view.begin_wait().await?;
            let mut held = held_among(ahead.cloned().collect(), view).await?;
            held.insert(at.clone(), true);
            let commit;
            (locked, commit) = view.wait_to_share_key(at, &began).await?;
            let awaited = AwaitedCommit { began, held, unchecked_rows: self.passed.len() };
            if let Some(commit) = commit {
                self.awaited.entry(commit).or_insert(awaited);
            }
        }
        if self.passed.len() < MAX_PASSED_ROWS {
            self.passed.push(at.clone());
        }
        Ok(locked)
    }

    /// Whether the newest version of a locked row counts, and not the snapshot's.
    pub async fn shows_newest(&mut self, at: &RowKey, view: &View) -> Result<bool> {
        let Some(commit) = view.newer_version(at).map(|it| it.changed) else { return Ok(false) };
        let is_shown = self.counts_as_key_change(at, commit, view).await?;
        if is_shown {
            self.first_shown = Some(self.first_shown.map_or(commit, |it| it.min(commit)));
        } else {
            self.last_hidden = self.last_hidden.max(Some(commit));
        }
        // A version includes all earlier writes of its row, so one half of a commit may be shown and the other hidden.
        if let (Some(hidden), Some(shown)) = (self.last_hidden, self.first_shown)
            && (self.has_shown_more || hidden > shown)
        {
            return Err(EngineError::ConcurrentUpdate.into());
        }
        Ok(is_shown)
    }

    async fn counts_as_key_change(
        &mut self,
        at: &RowKey,
        commit: Timestamp,
        view: &View,
    ) -> Result<bool> {
        let Some(awaited) = self.awaited.get_mut(&commit) else { return Ok(false) };
        if let Some(&kept_out) = awaited.held.get(at) {
            if kept_out && !self.has_shown_more {
                self.has_shown_more = awaited.began.get(at).await? != view.get(at).await?;
            }
            return Ok(kept_out);
        }
        // Nothing tells how this row was locked. Showing the whole commit is safe, but a part of it is not.
        let passed = &self.passed[..awaited.unchecked_rows];
        if passed.len() == MAX_PASSED_ROWS
            || (view.peek_changes(passed, LockMode::KeyShare).await?.iter())
                .any(|changed| changed.is_none_or(|it| it >= commit))
        {
            return Err(EngineError::ConcurrentUpdate.into());
        }
        (awaited.unchecked_rows, self.has_shown_more) = (0, true);
        Ok(true)
    }
}

async fn held_among(rows: Vec<RowKey>, view: &View) -> Result<BTreeMap<RowKey, bool>> {
    let shares = view.peek_changes(&rows, LockMode::Share).await?;
    let busy = rows.into_iter().zip(shares).filter(|(_, answer)| answer.is_none());
    let busy = Vec::from_iter(busy.map(|(row, _)| row));
    let key_shares = view.peek_changes(&busy, LockMode::KeyShare).await?;
    // A holder that has ended meanwhile must not pass for one that lets key shares in.
    let shares = view.peek_changes(&busy, LockMode::Share).await?;
    let held = busy.into_iter().zip(key_shares).zip(shares).filter(|(_, share)| share.is_none());
    Ok(held.map(|((row, key_share), _)| (row, key_share.is_none())).collect())
}
