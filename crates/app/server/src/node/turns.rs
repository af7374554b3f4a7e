//! Taking a [`Turn`] of a restore, a standby or a backup.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use tidepool_base::{Change, Edit, Field, Increment, Row};
use tidepool_catalog::{
    Errand, OBJECTS, RESTORE_STATE, news_of, table_locks_of_changes, trim_news,
};
use tidepool_txn::{Engine, LockMode, Premise, RowKey, Write};
use tokio::time::{Instant, sleep};

use crate::error::Outcome;
use crate::{Basis, Overlap, Turn};

const NO_ROW: &str = "a row to add to is missing";
const POLL: Duration = Duration::from_millis(1);
/// Another run's turn may be waiting for a lock that was taken ahead.
const PATIENCE: Duration = Duration::from_secs(10);

pub(super) async fn has_taken(errand: &Errand, basis: Basis) -> Outcome<bool> {
    for (key, number) in basis {
        let lane = errand.read(RowKey { tree: RESTORE_STATE, key }, None).await?;
        if last_turn(lane).0 < number as i64 {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Says whether it has committed now.
pub(super) async fn take(engine: &Rc<dyn Engine>, errand: Errand, turn: Turn) -> Outcome<bool> {
    let Turn { lane, number, changes, overlap: Overlap { wave, ahead } } = turn;
    let (lane, number, wave) =
        (RowKey { tree: RESTORE_STATE, key: lane }, number as i64, wave as i64);
    let mut locked = 0;
    if let Some(ahead) = ahead {
        let lock = |(row, change): &(RowKey, Change)| {
            let mode =
                if *change == Change::Delete { LockMode::Update } else { LockMode::NoKeyUpdate };
            Some((row.clone(), mode, premise_of(change)?))
        };
        if errand.acquire(changes.iter().take(ahead).filter_map(lock).collect()).await? {
            locked = ahead;
        }
    }
    // All from the lane's lock on holds up the next turn, so the writes are made ready before.
    let definitions = Vec::from_iter(changes.iter().filter(|it| it.0.tree == OBJECTS).cloned());
    let change = Change::Put(Row::from_iter([number, wave].map(Field::Integer)));
    let (mut writes, mut fetched) = (Vec::with_capacity(changes.len() + 2), Vec::new());
    writes.push(Write { row: lane.clone(), change, claim: Premise::Held });
    for (index, (row, change)) in changes.into_iter().enumerate() {
        let claim = if !is_for_escrow(&change) {
            fetched.push(writes.len());
            Premise::Held
        } else if index < locked {
            Premise::Held
        } else {
            premise_of(&change).expect("escrow admits it")
        };
        writes.push(Write { row, change, claim });
    }
    let ready = Instant::now();
    while ahead.is_some()
        && last_turn(errand.read(lane.clone(), None).await?).0 < number - 1
        && ready.elapsed() < PATIENCE
    {
        sleep(POLL).await;
    }
    let last = last_turn(errand.lock(lane).await?);
    if last.0 >= number || ahead.is_some() && last != (number - 1, wave) {
        return Ok(false);
    }
    // As DDL does, it waits for those who are using a definition that it changes.
    for table_lock in table_locks_of_changes(&errand, &definitions).await? {
        errand.close(table_lock, true).await?;
    }
    for index in fetched {
        let Write { row, change, .. } = &mut writes[index];
        let Change::Edit(edits) = change else { unreachable!("escrow admits all else") };
        let found = errand.lock(row.clone()).await?;
        *change = Change::Put(found.and_then(|it| Edit::apply_all(edits, &it)).ok_or(NO_ROW)?);
    }
    if let Some((row, item)) = news_of(engine, definitions.iter().map(|it| &it.0)).await? {
        _ = trim_news(engine).await;
        writes.insert(1, Write { row, change: Change::Put(item), claim: Premise::Any });
    }
    match errand.commit_history(writes).await? {
        true => Ok(true),
        false => Err(NO_ROW.into()),
    }
}

/// Its number and its wave.
fn last_turn(lane: Option<Row>) -> (i64, i64) {
    let mut fields = lane.iter().flat_map(Row::fields);
    let mut number = || if let Some(Field::Integer(it)) = fields.next() { it } else { 0 };
    (number(), number())
}

/// Escrow admits edits of distinct columns whenever they can be made. For others the row must be fetched.
fn is_for_escrow(change: &Change) -> bool {
    let Change::Edit(edits) = change else { return true };
    edits.len() == 1 || BTreeSet::from_iter(edits.iter().map(Edit::column)).len() == edits.len()
}

fn premise_of(change: &Change) -> Option<Premise> {
    let Change::Edit(edits) = change else { return Some(Premise::Any) };
    is_for_escrow(change)
        .then(|| Premise::escrow(Increment { edits: edits.clone(), guards: Vec::new() }))
}
