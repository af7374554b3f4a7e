//! `pg_xact_status`: what became of a transaction that had an id.
//!
//! Marks are soon swept away (`transaction_ids.rs`), so whoever finds that ids have rolled back notes them for good, in
//! *runs*. An id that has ended and is in no run has committed. So a commit costs nothing more for this.
//!
//! **Invariant: the commit that marks an id as ended without its transaction also writes its run.** And an id is called
//! aborted only by one who has held its mark's lock, which its transaction holds until it can no longer commit.

use std::rc::Rc;

use tidepool_base::{Change, KeyRange, Timestamp};
use tidepool_txn::{
    Engine, EngineError, LockMode, Premise, RowKey, Source, Transaction, WaitPolicy, Write,
};
use tidepool_types::{Result, bail};

use crate::stored::TRANSACTION_NUMBERS;
use crate::transaction_ids::{Floor, floor_key, held, id_in, ids, key_of, mark_key, row_of};
use crate::{CatalogSession, Errand, sequence_position};

/// A run's key has its last id, and its row the first.
const RUNS: u8 = 11;
/// The outcomes of so many ids below the floor are known. PostgreSQL keeps 50 to 200 million.
const KEPT_OUTCOMES: u64 = 100_000_000;
const MOST_FORGOTTEN: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransactionStatus {
    InProgress,
    Committed,
    Aborted,
    /// It is too old.
    Forgotten,
}

impl TransactionStatus {
    pub fn name(self) -> Option<&'static str> {
        match self {
            Self::InProgress => Some("in progress"),
            Self::Committed => Some("committed"),
            Self::Aborted => Some("aborted"),
            Self::Forgotten => None,
        }
    }
}

impl CatalogSession {
    /// As of now, whatever the snapshot of `transaction`. A standby has none of the locks, so there an id is
    /// in progress until the primary has written that it is not.
    pub async fn transaction_status(
        &self,
        transaction: &Transaction,
        id: u64,
        is_standby: bool,
    ) -> Result<TransactionStatus> {
        match id {
            1 | 2 => return Ok(TransactionStatus::Committed),
            _ if self.id.get() == Some(id) => return Ok(TransactionStatus::InProgress),
            _ => transaction.observe(Source::Anything).await?,
        }
        let engine = transaction.engine();
        let finding = async {
            if let Some(status) = written_status(&Errand::begin(engine)?, id).await? {
                return Ok(status);
            } else if is_standby {
                return Ok(TransactionStatus::InProgress);
            }
            let position = sequence_position(engine, &ids()).await?;
            if id >= position.last_value as u64 + u64::from(position.is_called) {
                bail!(INVALID_PARAMETER_VALUE, "transaction ID {id} is in the future");
            }
            settle(engine, id).await
        };
        transaction.wait_for(finding).await?
    }
}

async fn written_status(errand: &Errand, id: u64) -> Result<Option<TransactionStatus>> {
    let snapshot = errand.snapshot().await?;
    let rows = errand.read_all(vec![floor_key(), mark_key(id)], snapshot).await?;
    let floor = rows[0].as_ref().and_then(Floor::of).unwrap_or(Floor::at(ids().start as u64));
    Ok(if floor.known_from.is_none_or(|first| id < first) {
        // Without a first, no id has been given since this was kept.
        Some(TransactionStatus::Forgotten).filter(|_| id < floor.id || rows[1].is_some())
    } else if floor.skips.iter().any(|skip| skip.contains(&id))
        || is_in_a_run(errand, id, snapshot).await?
    {
        Some(TransactionStatus::Aborted)
    } else {
        Some(TransactionStatus::Committed).filter(|_| id < floor.id || rows[1].is_some())
    })
}

async fn is_in_a_run(errand: &Errand, id: u64, snapshot: Timestamp) -> Result<bool> {
    let mut rest = Some(runs_ending_in(id, u64::MAX));
    while let Some(rows) = errand.scan(TRANSACTION_NUMBERS, &mut rest, snapshot, 1).await? {
        if let Some((_, row)) = rows.iter().next() {
            return Ok(id_in(&row.into()).is_some_and(|first| first <= id));
        }
    }
    Ok(false)
}

/// For an id that had no mark. The floor's lock keeps sweeps out, so only the id's transaction can hold its mark.
async fn settle(engine: &Rc<dyn Engine>, id: u64) -> Result<TransactionStatus> {
    let errand = Errand::begin(engine)?;
    errand.lock(floor_key()).await?;
    if errand.lock_all(vec![mark_key(id)], LockMode::Update, WaitPolicy::Skip).await?[0].is_none() {
        return Ok(TransactionStatus::InProgress);
    } else if let Some(status) = written_status(&Errand::begin(engine)?, id).await? {
        return Ok(status);
    }
    let mark = held(mark_key(id), Change::Put(row_of(id)));
    match errand.commit([mark].into_iter().chain(runs_of(&[id])).collect()).await {
        // The mark only turns away a transaction that has drawn the id and has not told it to anyone.
        Ok(_) | Err(EngineError::DiskFull) => Ok(TransactionStatus::Aborted),
        Err(error) => Err(error.into()),
    }
}

fn runs_ending_in(first: u64, end: u64) -> KeyRange {
    KeyRange { start: key_of(RUNS, first).key, end: Some(key_of(RUNS, end).key) }
}

/// `ids` must be in order.
pub(crate) fn runs_of(ids: &[u64]) -> impl Iterator<Item = Write> {
    ids.chunk_by(|id, next| id + 1 == *next).map(|run| Write {
        row: key_of(RUNS, run[run.len() - 1]),
        change: Change::Put(row_of(run[0])),
        claim: Premise::Any,
    })
}

/// Gives up the outcomes that are too far below `floor`, and returns the writes that delete their runs.
pub(crate) async fn forget_old(
    errand: &Errand,
    floor: &mut Floor,
    snapshot: Timestamp,
) -> Result<Vec<Write>> {
    let (oldest, mut deletions) = (floor.below(KEPT_OUTCOMES), Vec::new());
    let Some(known_from) = floor.known_from.as_mut().filter(|it| **it < oldest) else {
        return Ok(deletions);
    };
    *known_from = oldest;
    floor.skips.retain(|skip| skip.end > oldest);
    let mut rest = Some(runs_ending_in(0, oldest));
    while deletions.len() < MOST_FORGOTTEN
        && let Some(rows) =
            errand.scan(TRANSACTION_NUMBERS, &mut rest, snapshot, MOST_FORGOTTEN).await?
    {
        deletions.extend(rows.iter().map(|(key, _)| Write {
            row: RowKey { tree: TRANSACTION_NUMBERS, key: key.into() },
            change: Change::Delete,
            claim: Premise::Any,
        }));
    }
    Ok(deletions)
}
