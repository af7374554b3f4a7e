//! Keeping the feed within its bounds: freeing what no slot needs, and ending the slots that need too much.

use std::rc::Rc;

use tidepool_base::{Change, TreeId};
use tidepool_catalog::{Errand, FEED_ANNOUNCEMENT, FeedKey, FeedState, database_exists};
use tidepool_txn::{Engine, Premise, RowKey, Write};
use tidepool_types::Result;

use crate::segments::{Segment, Spill, put, read_all, scan};
use crate::slots::amend;
use crate::{Lsn, Slot};

/// Ends every slot, unless the capture has moved on from `stuck`. Only then may the logs go without being captured.
pub async fn abandon(engine: &Rc<dyn Engine>, stuck: &FeedState, reason: &str) -> Result<()> {
    let errand = Errand::begin(engine)?;
    let mut state = FeedState::decode(errand.lock(FeedState::key()).await?)?;
    if state.scopes.is_empty() || (state.start, state.through) != (stuck.start, stuck.through) {
        return Ok(());
    }
    state.scopes.clear();
    (state.revision, state.generation) = (state.revision + 1, state.generation + 1);
    reason.clone_into(&mut state.loss);
    errand.close(FEED_ANNOUNCEMENT, true).await?;
    // One write, which full logs and full disks take too.
    errand.commit_history(vec![put(FeedState::key(), &state)]).await?;
    tracing::error!("all replication slots are invalidated, because {reason}");
    Ok(())
}

/// `free_bytes` is how much more the stores could hold. The feed never takes more than it leaves.
pub async fn tidy(
    engine: &Rc<dyn Engine>,
    free_bytes: impl Future<Output = Option<u64>>,
) -> Result<()> {
    let errand = Errand::begin(engine)?;
    let snapshot = errand.snapshot().await?;
    let state = FeedState::decode(errand.read(FeedState::key(), Some(snapshot)).await?)?;
    let mut slots: Vec<Slot> = read_all(&errand, FeedKey::Slot, snapshot).await?;
    let mut segments: Vec<Segment> = read_all(&errand, FeedKey::Segment, snapshot).await?;
    let spills: Vec<Spill> = read_all(&errand, FeedKey::Spill, snapshot).await?;
    for slot in &slots {
        review(engine, &errand, slot, &state).await?;
    }

    // A slot that is made later starts at the end, and none goes back.
    slots.retain(|slot| slot.loss(&state).is_none());
    let hindmost = slots.iter().min_by_key(|slot| slot.confirmed);
    let is_needed = |start: Lsn, end: Option<Lsn>| {
        hindmost.is_some_and(|slot| {
            start.length() >= state.start && end.is_none_or(|end| end > slot.confirmed)
        })
    };
    let growing = segments.last().map(|last| last.start);
    let is_spent =
        |it: &mut Segment| !is_needed(it.start, Some(it.end).filter(|_| Some(it.start) != growing));
    let mut spent = Vec::from_iter(
        segments.extract_if(.., is_spent).map(|it| (Some(it.tree), Segment::key(it.start))),
    );
    // The last would stay even if every slot had caught up.
    let mut kept_bytes: u64 = segments.iter().rev().skip(1).map(|it| it.stored_bytes).sum();
    for spill in spills {
        match is_needed(spill.since, spill.until) && !is_straggling(&errand, &spill, &state).await {
            true => kept_bytes += spill.stored_bytes,
            false => spent.push((Some(spill.tree), spill.key())),
        }
    }
    if state.scopes.is_empty() {
        let note =
            |key: &[u8], _: &[u8]| Ok((None, RowKey { tree: TreeId::FEED, key: key.into() }));
        spent.extend(scan(&errand, FeedKey::Note.of(&[]), snapshot, note).await?);
    }
    spent.iter().filter_map(|it| it.0).for_each(|tree| engine.drop_tree(tree));
    if let Some(slot) = hindmost
        && kept_bytes > 0
        && free_bytes.await.is_some_and(|free| kept_bytes > free)
    {
        invalidate(engine, slot, "the stores were running out of space").await?;
    }
    let delete = |(_, row)| Write { row, change: Change::Delete, claim: Premise::Any };
    if !spent.is_empty() {
        errand.commit_history(spent.into_iter().map(delete).collect()).await?;
    }
    Ok(())
}

/// Whether it only has intents that a worker logged after their transaction had ended.
async fn is_straggling(errand: &Errand, spill: &Spill, state: &FeedState) -> bool {
    let Some(through) = state.through.filter(|_| spill.until.is_none()) else { return false };
    matches!(errand.read(spill.writer.outcome_key(), Some(through)).await, Ok(Some(_)))
}

async fn review(
    engine: &Rc<dyn Engine>,
    errand: &Errand,
    slot: &Slot,
    state: &FeedState,
) -> Result<()> {
    let definition = &slot.definition;
    if slot.ends_with_user() && !slot.is_in_use(errand).await? {
        let stays = |now: &Slot| now.id != slot.id || !now.ends_with_user();
        amend(engine, &definition.name, |now, _, _| Ok(now.filter(stays))).await
    } else if !database_exists(errand, definition.database).await? {
        amend(engine, &definition.name, |now, _, _| Ok(now.filter(|now| now.id != slot.id))).await
    } else if slot.loss(state).is_none()
        && state.length - slot.confirmed.length() > definition.limit_bytes
    {
        invalidate(engine, slot, "it exceeded the maximum reserved size").await
    } else {
        Ok(())
    }
}

/// Unless it has moved on meanwhile.
async fn invalidate(engine: &Rc<dyn Engine>, slot: &Slot, reason: &str) -> Result<()> {
    let name = &slot.definition.name;
    amend(engine, name, |mut now, _, _| {
        if let Some(now) =
            now.as_mut().filter(|now| (now.id, now.confirmed) == (slot.id, slot.confirmed))
        {
            tracing::error!(slot = name, "invalidating a replication slot, because {reason}");
            now.loss = Some(reason.to_owned());
        }
        Ok(now)
    })
    .await
}
