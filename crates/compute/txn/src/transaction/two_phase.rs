//! Two-phase commit: a transaction commits its record (`protocol/src/prepared.rs`) in place of its writes, and
//! another, on any node, later commits those in place of the record.
//!
//! **Invariant.** The record's locks cover every write in it. So the second commit waits for no client and no row refuses it.
//! It happens once, since it deletes the heading that it has locked.

use std::rc::Rc;
use std::sync::Arc;

use rustc_hash::FxHashSet;
use tidepool_base::{Change, Edits, Increment, TransactionId, TreeId, mark, planted};

use super::events::{RecordedEvent, blocks, empty_block, events_among};
use super::spill::scan;
use super::{Result, Transaction};
use crate::intent::WriterId;
use crate::prepared::{Body, Heading, Hold, Label, Pledge, TwoPhase, presence_key};
use crate::{
    Commit, Engine, EngineError, LockMode, Premise, Reply, Request, RowKey, SchemaPremise,
    TableLock, WaitPolicy, Write,
};

/// The names and headings of all prepared transactions, by name.
pub async fn list_prepared(engine: &Rc<dyn Engine>) -> Result<Vec<(String, Heading)>> {
    let (mut rest, mut all) = (Some(Heading::all_keys()), Vec::new());
    while let Some(range) = rest {
        let rows;
        (rows, rest) = scan(engine, TreeId::PREPARED, range).await?;
        all.extend(rows.iter().filter_map(|(key, row)| {
            Some((
                String::from_utf8_lossy(Heading::name_in(key)?).into_owned(),
                Heading::decode(row),
            ))
        }));
    }
    Ok(all)
}

/// A prepared transaction that no one else can finish while the transaction that found it lasts.
pub struct Prepared {
    key: RowKey,
    heading: Heading,
    body: Body,
}

impl Prepared {
    /// The rows to which others may have added since it did, each with what it adds.
    pub fn shared_increments(&self) -> impl Iterator<Item = (&RowKey, &Edits)> {
        let is_shared = |hold: &Hold| matches!(hold, Hold::Reservation { is_exclusive: false, .. });
        let rows = self.body.pledge.holdings.rows.iter();
        let shared =
            FxHashSet::from_iter(rows.filter(|it| it.1.iter().any(is_shared)).map(|it| &it.0));
        self.body.writes.iter().filter_map(move |(row, change)| match change {
            Change::Edit(edits) if shared.contains(row) => Some((row, edits)),
            _ => None,
        })
    }

    pub fn writes_to(&self, tree: TreeId) -> bool {
        self.body.writes.iter().any(|it| it.0.tree == tree)
    }

    /// Those that it has not spilled, which include all of its increments'. `None` if they are damaged.
    pub fn events(&self) -> Option<Vec<RecordedEvent>> {
        events_among(&self.body.writes)
    }

    /// Replaces [`Self::events`] in the commit that follows.
    pub fn set_events(&mut self, events: &[RecordedEvent]) {
        self.body.writes.retain(|it| it.0.tree != TreeId::EVENTS);
        let blocks = blocks(events, None).into_iter().chain([empty_block()]);
        self.body.writes.extend(blocks.map(|write| (write.row, write.change)));
    }

    pub fn label(&self) -> &Label {
        &self.heading.label
    }
}

pub enum Decision {
    /// Unless the definitions that its events go by have changed.
    Commit(Option<SchemaPremise>),
    /// With these writes in place of its own.
    Rollback(Vec<(RowKey, Change)>),
}

impl Transaction {
    /// Ends the transaction whatever the outcome. Returns false if the name is taken. The table lock `unpledged` is
    /// held only until the record is committed.
    ///
    /// No read is validated, so this is not for a SERIALIZABLE transaction that has written.
    pub async fn prepare(&self, name: &str, label: Label, unpledged: TableLock) -> Result<bool> {
        let outcome = self.commit_record(name, label, unpledged).await;
        self.end_phase().await;
        outcome
    }

    async fn commit_record(&self, name: &str, label: Label, unpledged: TableLock) -> Result<bool> {
        self.make_final().await?;
        if self.has_spilled() {
            self.finish_spilling().await?;
        }
        self.confirm_checks().await?;
        let writes = self.lock_all_writes().await?;
        let Reply::Holdings(mut holdings) = self.request(Request::Holdings).await? else {
            unreachable!("it has asked for its holdings")
        };
        let prepared = TransactionId::of_prepared(self.new_tree()?.0);
        holdings.closed.retain(|it| *it != unpledged);
        let turn = unpledged.row();
        holdings.rows.retain(|(row, _)| *row != turn);
        holdings.rows.push((presence_key(prepared), vec![Hold::Lock(LockMode::Update)]));
        let body = Body { pledge: Pledge { prepared, holdings: *holdings }, writes };
        let entered = self.state().table_locks.held().filter(|it| *it != unpledged).collect();
        let rows = body.record(name.as_bytes(), label, entered);
        let insert = |(row, new)| Write { row, change: Change::Put(new), claim: Premise::Absent };
        let writes = rows.into_iter().map(insert).collect();
        self.commit_phase(writes, TwoPhase::Pledge(vec![body.pledge]), None).await
    }

    /// Takes the locks that a commit would have claimed, such as those of index entries, and returns the writes.
    async fn lock_all_writes(&self) -> Result<Vec<(RowKey, Change)>> {
        let events = self.usable_state()?.buffer.events.to_blocks();
        let (mut writes, required) =
            std::mem::take(&mut self.usable_state()?.buffer).into_commit(self.0.id);
        assert!(required.is_empty(), "all premises are verified");
        writes.extend(self.state().spill.as_ref().map(|spill| spill.outcome()));
        // By that the change feed tells it from one that was prepared before format 12, and could record no events.
        writes.extend(events.into_iter().chain([empty_block()]));
        let lock = |Write { row, change, claim }: &Write| match (claim, change) {
            (Premise::Held | Premise::Mark, _) => None,
            (_, Change::Delete) => Some((row.clone(), LockMode::Update, claim.clone())),
            _ => Some((row.clone(), LockMode::NoKeyUpdate, claim.clone())),
        };
        let locks = Vec::from_iter(writes.iter().filter_map(lock));
        if !locks.is_empty() {
            let reply = self.request_raw(Request::Acquire(locks)).await?;
            assert!(matches!(reply, Reply::Locked(_)), "all premises are verified");
        }
        Ok(writes.into_iter().map(|write| (write.row, write.change)).collect())
    }

    /// For a transaction that does nothing but finish the one that it finds.
    pub async fn find_prepared(&self, name: &str) -> Result<Option<Prepared>> {
        let key = Heading::key(name.as_bytes());
        let Some(row) = self.lock_record(vec![key.clone()]).await?.pop() else { return Ok(None) };
        let heading = Heading::decode(&row);
        let pieces = self.lock_record(heading.piece_keys()).await?;
        let body = Body::decode(pieces.iter().map(|piece| &piece[..]));
        Ok(Some(Prepared { key, heading, body }))
    }

    /// Commits or rolls back a prepared transaction, and ends this one. After any error but
    /// [`EngineError::OutcomeUnknown`], that one is still prepared.
    pub async fn finish_prepared(&self, prepared: Prepared, decision: Decision) -> Result<()> {
        let outcome = self.delete_record(prepared, decision).await;
        self.end_phase().await;
        outcome
    }

    async fn delete_record(
        &self,
        Prepared { key, heading, body: Body { pledge, writes } }: Prepared,
        decision: Decision,
    ) -> Result<()> {
        let has_spilled = writes.iter().any(|(row, _)| WriterId::of_outcome_key(row).is_some());
        mark!(prepared_transaction_has_spilled, has_spilled);
        self.state().has_spilled = has_spilled;

        let claimed = |(row, change): (RowKey, Change)| match change {
            _ if row.tree == TreeId::EVENTS => Write { row, change, claim: Premise::Held },
            // The amount is reserved already. This only lets the claim overlap with others' reservations.
            Change::Edit(_) => Write { row, change, claim: Premise::escrow(Increment::default()) },
            _ => Write { row, change, claim: Premise::Any },
        };
        let record = [key].into_iter().chain(heading.piece_keys());
        let deletions =
            record.map(|row| Write { row, change: Change::Delete, claim: Premise::Held });
        let (writes, schema) = match decision {
            Decision::Commit(schema) => (writes, schema),
            Decision::Rollback(others) => (others, None),
        };
        let writes = deletions.chain(writes.into_iter().map(claimed)).collect();
        let is_done = self.commit_phase(writes, TwoPhase::Redeem(pledge), schema.clone()).await?;
        is_done.then_some(()).ok_or_else(|| match schema {
            Some(premise) if !self.0.engine.schema_holds(&premise) => {
                EngineError::DefinitionsChanged
            }
            _ => EngineError::Recovery,
        })
    }

    /// Returns those of the rows that exist.
    async fn lock_record(&self, rows: Vec<RowKey>) -> Result<Vec<tidepool_base::Row>> {
        let lock = Request::Lock { rows, mode: LockMode::Update, wait: WaitPolicy::Wait };
        match self.request(lock).await? {
            Reply::Locked(rows) => Ok(rows.into_iter().filter_map(|it| it?.row).collect()),
            reply => unreachable!("{reply:?} to a lock"),
        }
    }

    /// Says whether its claims held.
    async fn commit_phase(
        &self,
        writes: Vec<Write>,
        phase: TwoPhase,
        schema: Option<SchemaPremise>,
    ) -> Result<bool> {
        let commit =
            Commit { writes, schema, two_phase: Some(Arc::new(phase)), ..Commit::default() };
        Ok(self.request(Request::Commit(commit)).await? == Reply::Committed)
    }

    /// [`Self::let_go`], for locks of which the buffer knows nothing.
    async fn end_phase(&self) {
        _ = self.land_batches().await;
        self.await_releases().await;
        self.rollback();
    }

    /// Comes after the shards have said that none of their transactions is inside a table lock. One that has been
    /// prepared has left it only after its record was committed.
    pub(super) async fn outwait_prepared(&self, table_lock: TableLock, wait: bool) -> Result<()> {
        if planted!(closer_ignores_prepared) {
            return Ok(());
        }
        for (_, heading) in self.wait_for(list_prepared(&self.0.engine)).await?? {
            if heading.entered.contains(&table_lock) {
                mark!(closer_meets_prepared_transaction);
                if !wait {
                    return Err(EngineError::WouldWait);
                }
                let end = (presence_key(heading.prepared), LockMode::KeyShare, Premise::Peek);
                self.request(Request::Acquire(vec![end])).await?;
            }
        }
        Ok(())
    }
}
