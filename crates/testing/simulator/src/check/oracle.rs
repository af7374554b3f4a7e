//! What every row should hold at every timestamp.
//!
//! The logs say only which transactions committed and in which order. Contents come from what the
//! clients sent, so a node that logs or installs anything else is caught.

use std::collections::BTreeMap;
use std::ops::Bound;

use rustc_hash::FxHashMap;
use tidepool_base::{Change, Edit, KeyRange, Row, Timestamp, TransactionId, TreeId};
use tidepool_txn::{Commit, Reply, RowKey};

use super::{Violation, require};
use crate::history::{Attempt, Call, History, Record};
use crate::time::{NEVER, Time};

pub struct Oracle<'run> {
    /// In timestamp order.
    pub commits: Vec<Committed<'run>>,
    pub versions: BTreeMap<RowKey, Vec<Version<'run>>>,
}

pub struct Committed<'run> {
    pub attempt: &'run Attempt,
    pub request: &'run Commit,
    pub call: &'run Call,
    pub record: &'run Record,
    pub appended: Time,
    pub durable: Time,
    /// When a client first heard of it, by its acknowledgment or by reading what it wrote.
    pub known: Time,
}

pub struct Version<'run> {
    /// A position in [`Oracle::commits`].
    pub commit: usize,
    pub timestamp: Timestamp,
    pub change: &'run Change,
    pub row: Option<Row>,
}

/// Rows that a key may have held: `row`, with any of the `optional` increments. Increments
/// commute, so an owner may have installed a later one and not yet an earlier.
pub struct Window {
    pub row: Option<Row>,
    /// The commit that last put or deleted the row.
    pub base: Option<usize>,
    pub optional: Vec<(usize, tidepool_base::Edits)>,
}

impl<'run> Oracle<'run> {
    pub fn new(history: &'run History) -> Result<Oracle<'run>, Violation> {
        let mut oracle = Oracle { commits: commits(history)?, versions: BTreeMap::new() };
        for (commit, committed) in oracle.commits.iter().enumerate() {
            for write in &committed.request.writes {
                let versions = oracle.versions.entry(write.row.clone()).or_default();
                let row = match &write.change {
                    Change::Put(row) => Some(row.clone()),
                    Change::Delete => None,
                    Change::Edit(edits) => {
                        let before = versions.last().and_then(|version| version.row.as_ref());
                        let after = before.and_then(|row| Edit::apply_all(edits, row));
                        require!(
                            after.is_some(),
                            "escrow",
                            committed.appended,
                            "{} added to {:?}, which was {before:?}",
                            committed.attempt.id,
                            write.row
                        );
                        after
                    }
                };
                let timestamp = committed.record.timestamp;
                versions.push(Version { commit, timestamp, change: &write.change, row });
            }
        }
        Ok(oracle)
    }

    pub fn versions(&self, row: &RowKey) -> &[Version<'run>] {
        self.versions.get(row).map_or(&[], Vec::as_slice)
    }

    pub fn version_at(&self, row: &RowKey, snapshot: Timestamp) -> Option<&Version<'run>> {
        Version::at(self.versions(row), snapshot)
    }

    pub fn row_at(&self, row: &RowKey, snapshot: Timestamp) -> Option<&Row> {
        self.version_at(row, snapshot)?.row.as_ref()
    }

    /// Every key in the range that was ever written.
    pub fn range(
        &self,
        tree: TreeId,
        range: &KeyRange,
    ) -> impl Iterator<Item = (&RowKey, &[Version<'run>])> {
        let start = RowKey { tree, key: range.start.clone() };
        self.versions
            .range((Bound::Included(start), Bound::Unbounded))
            .take_while(move |(row, _)| row.tree == tree && range.ends_after(&row.key))
            .map(|(row, versions)| (row, versions.as_slice()))
    }

    /// The newest version that had been sent to a log by `time`.
    pub fn last_appended(&self, row: &RowKey, time: Time) -> Option<&Version<'run>> {
        self.versions(row).iter().rfind(|version| self.commits[version.commit].appended < time)
    }

    /// What a call that reads without a snapshot or a lock may find: all that was known when it
    /// began, and nothing that was not durable when it ended.
    pub fn windows(&self, row: &RowKey, call: &Call) -> Vec<Window> {
        let versions = self.versions(row);
        let known = |version: &Version| self.commits[version.commit].known < call.asked;
        let durable = |version: &Version| self.commits[version.commit].durable < call.answered;
        let replaces = |version: &Version| !matches!(version.change, Change::Edit(_));

        // Increments before a known replacement no longer matter, and nor do known ones after it.
        let newest_known = versions.iter().rposition(known).map_or(0, |position| position + 1);
        let base = versions[..newest_known].iter().rposition(replaces);
        let mut next = base.map_or(0, |position| position + 1);
        next += versions[next..newest_known].iter().take_while(|each| known(each)).count();
        let mut windows = vec![Window {
            row: versions[..next].last().and_then(|version| version.row.clone()),
            base: base.map(|position| versions[position].commit),
            optional: Vec::new(),
        }];
        for version in versions[next..].iter().filter(|each| durable(each)) {
            let window = windows.last_mut().expect("there is a first window");
            match version.change {
                Change::Edit(edits) if known(version) => {
                    window.row = window.row.take().and_then(|row| Edit::apply_all(edits, &row));
                    // What it sets hides what earlier increments did there, whenever they arrive.
                    for set in edits.iter().filter(|edit| edit.amount().is_none()) {
                        for (_, earlier) in &mut window.optional {
                            earlier.retain(|edit| edit.column() != set.column());
                        }
                    }
                }
                Change::Edit(edits) => window.optional.push((version.commit, edits.clone())),
                Change::Put(_) | Change::Delete => windows.push(Window {
                    row: version.row.clone(),
                    base: Some(version.commit),
                    optional: Vec::new(),
                }),
            }
        }
        windows
    }

    /// The versions of a key around `timestamp`, for a report.
    pub fn describe(&self, row: &RowKey, timestamp: Timestamp) -> String {
        let versions = self.versions(row);
        let middle = versions.partition_point(|version| version.timestamp <= timestamp);
        let lines = versions.iter().skip(middle.saturating_sub(5)).take(8).map(|version| {
            let Committed { attempt, appended, durable, .. } = self.commits[version.commit];
            format!(
                "\n    {} by {}, appended {appended:.6?}, durable {durable:.6?}: {:?}",
                version.timestamp, attempt.id, version.row
            )
        });
        lines.collect()
    }
}

impl<'run> Version<'run> {
    pub fn at(versions: &[Self], snapshot: Timestamp) -> Option<&Self> {
        versions[..versions.partition_point(|version| version.timestamp <= snapshot)].last()
    }
}

fn commits(history: &History) -> Result<Vec<Committed<'_>>, Violation> {
    let attempts: FxHashMap<TransactionId, &Attempt> =
        history.transactions.iter().map(|attempt| (attempt.id, attempt)).collect();
    let entries = history.logs.values().flat_map(|log| &log.entries);
    let mut commits = Vec::new();
    for entry in entries.filter(|entry| entry.durable != NEVER) {
        for record in &entry.records {
            let attempt = attempts[&record.transaction];
            let asked = attempt.commit();
            require!(asked.is_some(), "atomic", entry.appended, "{} never committed", attempt.id);
            let (request, call) = asked.expect("just required");
            let acknowledged = call.reply() == Some(&Reply::Committed);
            commits.push(Committed {
                attempt,
                request,
                call,
                record,
                appended: entry.appended,
                durable: entry.durable,
                known: if acknowledged { call.answered } else { NEVER },
            });
        }
    }
    commits.sort_by_key(|commit| commit.record.timestamp);
    Ok(commits)
}
