//! Replacing the intents of transactions that have ended with plain rows. No answer depends on it.

use std::rc::Rc;

use tidepool_base::{Change, Field, Fields, Key, KeyRange, Row, RowBatch, TreeId};

use super::batch::MAX_FOUND_BYTES;
use super::locking::{Ending, answers_in};
use super::signatures::signature;
use crate::intent::{Intent, WriterId};
use crate::transaction::{Isolation, Result, Transaction};
use crate::{
    Commit, Engine, EngineError, LockMode, Premise, Reply, Request, RowKey, Scan, WaitPolicy, Write,
};

/// The rows of one commit. Their writers wait for it, so it is small.
pub(super) const ROWS_PER_COMMIT: usize = 2048;

/// The tree that a key of [`TreeId::UNSWEPT`] is about.
pub fn unswept_tree(key: &[u8]) -> Option<TreeId> {
    Some(TreeId(u64::from_be_bytes(key.get(8..16)?.try_into().ok()?)))
}

/// Sweeps after every big transaction that has ended, and says how many trees it has finished.
/// Any node may call this at any time. It costs one small read when there is nothing to do.
pub async fn sweep(engine: &Rc<dyn Engine>) -> Result<usize> {
    let (mut rest, mut finished) = (Some(KeyRange::default()), 0);
    while let Some(range) = rest {
        let (notes, unread) = scan(&begin(engine)?, TreeId::UNSWEPT, range).await?;
        rest = unread;
        if let Some((key, _)) = notes.iter().next() {
            let job = Key::from(&key[..16]);
            rest = job.prefix_end().map(|start| KeyRange { start, end: None });
            finished += usize::from(sweep_tree(engine, job).await?);
        }
    }
    Ok(finished)
}

/// `job` is a writer and a tree. Returns whether none of its intents is left there.
async fn sweep_tree(engine: &Rc<dyn Engine>, job: Key) -> Result<bool> {
    let writer = WriterId(u64::from_be_bytes(job[..8].try_into().expect("eight bytes")));
    let (tree, keeper) = (unswept_tree(&job).expect("sixteen bytes"), begin(engine)?);
    let Some(ending) = keeper.ending_of(writer, WaitPolicy::Skip).await? else { return Ok(false) };
    // This lock keeps other sweepers away.
    let rows = vec![RowKey { tree: TreeId::UNSWEPT, key: job.clone() }];
    let lock = Request::Lock { rows, mode: LockMode::Update, wait: WaitPolicy::Skip };
    if answers_in(keeper.request_raw(lock).await?).is_none_or(|all| all[0].is_none()) {
        return Ok(false);
    }
    let (mut ranges, mut deletions) = (Vec::new(), Vec::new());
    let mut rest = Some(KeyRange::with_prefix(job));
    while let Some(range) = rest {
        let notes;
        (notes, rest) = scan(&begin(engine)?, TreeId::UNSWEPT, range).await?;
        for (key, note) in notes.iter() {
            let mut edges = Fields::of(note).filter_map(|it| {
                if let Field::Bytes(key) = it { Some(Key::from(key)) } else { None }
            });
            ranges.push(KeyRange { start: edges.next().unwrap_or_default(), end: edges.next() });
            let row = RowKey { tree: TreeId::UNSWEPT, key: key.into() };
            deletions.push(Write { row, change: Change::Delete, claim: Premise::Any });
        }
    }
    let mut is_clean = true;
    for range in merged(ranges) {
        match sweep_range(engine, writer, &ending, tree, range).await {
            Err(EngineError::TreeDropped) => break,
            outcome => is_clean &= outcome?,
        }
    }
    if is_clean {
        commit_sweep(&keeper, deletions).await?;
    }
    Ok(is_clean)
}

/// It passes over rows that are locked, so that it never waits while others wait for it.
async fn sweep_range(
    engine: &Rc<dyn Engine>,
    writer: WriterId,
    ending: &Ending,
    tree: TreeId,
    range: KeyRange,
) -> Result<bool> {
    let (mut rest, mut is_clean) = (Some(range), true);
    while let Some(range) = rest {
        let rows;
        (rows, rest) = scan(&begin(engine)?, tree, range).await?;
        let mut found = rows.iter().map(|(key, row)| (RowKey { tree, key: key.into() }, row));
        while let part @ [_, ..] = &one_commit_of(&mut found)[..] {
            is_clean &=
                sweep_rows(&begin(engine)?, writer, ending, part, WaitPolicy::Sweep).await?;
        }
    }
    Ok(is_clean)
}

/// Takes the next rows, as many as one commit should rewrite.
pub(super) fn one_commit_of<'a>(
    found: impl Iterator<Item = (RowKey, &'a [u8])>,
) -> Vec<(RowKey, &'a [u8])> {
    let (mut part, mut bytes) = (Vec::new(), 0);
    for (at, stored) in found {
        part.push((at, stored));
        bytes += stored.len();
        if bytes >= MAX_FOUND_BYTES {
            break;
        }
    }
    part
}

/// Sweeps those of the rows that are still the writer's intents, and ends `errand`. Returns whether
/// it skipped none.
pub(super) async fn sweep_rows(
    errand: &Transaction,
    writer: WriterId,
    ending: &Ending,
    found: &[(RowKey, &[u8])],
    wait: WaitPolicy,
) -> Result<bool> {
    let (mut kept, mut gone) = (Vec::new(), Vec::new());
    for (at, stored) in found.iter().cloned() {
        let Some(intent) = Intent::decode(stored).filter(|it| it.writer == writer) else {
            continue;
        };
        let (row, marks) = remains(intent, &at, ending);
        if row.is_some() { &mut kept } else { &mut gone }.push((at, stored, row, marks));
    }
    let (mut writes, mut is_clean) = (Vec::new(), true);
    for (rows, mode) in [(kept, LockMode::NoKeyUpdate), (gone, LockMode::Update)] {
        let lock = Request::Lock { rows: rows.iter().map(|it| it.0.clone()).collect(), mode, wait };
        let answers = answers_in(errand.request_raw(lock).await?).expect("nothing was assumed");
        for ((at, stored, row, marks), answer) in rows.into_iter().zip(answers) {
            is_clean &= answer.is_some();
            if answer.is_some_and(|answer| answer.row.as_deref() == Some(stored)) {
                let change = row.map_or(Change::Delete, Change::Put);
                writes.push(Write { row: at, change, claim: Premise::Held });
                let delete = |row| Write { row, change: Change::Delete, claim: Premise::Any };
                writes.extend(marks.into_iter().map(delete));
            }
        }
    }
    commit_sweep(errand, writes).await.map(|()| is_clean)
}

/// Commits writes that assume nothing and change no row's meaning. So no client is left in doubt by them.
pub(super) async fn commit_sweep(errand: &Transaction, writes: Vec<Write>) -> Result<()> {
    match errand.request_raw(Request::Commit(Commit { writes, ..Commit::default() })).await {
        Ok(Reply::Committed) => Ok(()),
        Ok(_) | Err(EngineError::OutcomeUnknown(_)) => Err(EngineError::Recovery),
        Err(error) => Err(error),
    }
}

/// The row that an intent comes to, and the keys of its marks and its signature.
fn remains(mut intent: Intent, at: &RowKey, ending: &Ending) -> (Option<Row>, Vec<RowKey>) {
    match ending {
        Ending::Committed(_, undone) => intent.forget(undone),
        Ending::RolledBack => (intent.versions, intent.marks) = Default::default(),
    }
    let mut marks: Vec<RowKey> = intent.marks.iter().map(|(_, mark)| at.marked(*mark)).collect();
    marks.sort_unstable();
    marks.dedup();
    let has_written = !intent.versions.is_empty();
    let row = intent.versions.pop().map_or(intent.base.row, |(_, row)| row);
    marks.extend(row.as_ref().map(|_| signature(at, intent.writer, has_written)));
    (row, marks)
}

fn merged(mut ranges: Vec<KeyRange>) -> Vec<KeyRange> {
    ranges.sort_unstable_by(|left, right| left.start.cmp(&right.start));
    ranges.dedup_by(|next, kept| {
        let overlaps = kept.ends_after(&next.start);
        if overlaps {
            kept.end = kept.end.take().max(next.end.take());
        }
        overlaps
    });
    ranges
}

fn begin(engine: &Rc<dyn Engine>) -> Result<Transaction> {
    Transaction::begin(engine.clone(), Isolation::ReadCommitted)
}

/// The first rows of a range as they are stored now, and the rest of it.
async fn scan(
    errand: &Transaction,
    tree: TreeId,
    range: KeyRange,
) -> Result<(RowBatch, Option<KeyRange>)> {
    let Reply::Snapshot(snapshot) = errand.request_raw(Request::Snapshot).await? else {
        unreachable!()
    };
    let scan = Request::Scan(Scan::plain(tree, range, snapshot, ROWS_PER_COMMIT));
    let Reply::Scanned { rows, rest } = errand.request_raw(scan).await? else { unreachable!() };
    Ok((rows, rest.filter(|rest| !rest.is_empty())))
}
