//! Transfers that take hot rows from each other before they commit, and all that can go wrong on the
//! way: forecasts that are false, rows in opposite orders, reads, and commits that never come.

use std::sync::Arc;

use tidepool_base::{Change, Edit, Field, Increment, Row};
use tidepool_txn::{LockMode, Premise, Request, RowKey};

use super::schema::{ACCOUNTS, STAMP, balance_of};
use super::transaction::{Stop, Transaction};

impl Transaction<'_> {
    pub(super) async fn follow(
        &mut self,
        accounts: &[RowKey],
        amounts: Vec<i64>,
    ) -> Result<(), Stop> {
        let is_orderly = self.client.workload.orderly;
        if !is_orderly && self.client.random.percent(30) {
            self.acquire(
                accounts
                    .iter()
                    .map(|row| (row.clone(), LockMode::KeyShare, Premise::Present))
                    .collect(),
            )
            .await?;
        }
        let mut steps: Vec<_> = accounts.iter().cloned().zip(amounts).collect();
        while !steps.is_empty() {
            let count = if self.client.random.percent(20) { steps.len() } else { 1 };
            self.add_in_chains(steps.drain(..count).collect()).await?;
            match self.client.random.below(25) {
                0 => _ = self.ask(Request::LeaveChains).await?,
                1 => {
                    let row = self.any_row(ACCOUNTS);
                    self.ask(Request::ReadLatest(row)).await?;
                }
                2 => _ = self.snapshot().await?,
                _ => {}
            }
        }
        match self.client.random.below(40) {
            0 => Err(Stop::GaveUp),
            1 => {
                self.pending.writes.clear();
                self.commit().await
            }
            2 if !is_orderly => {
                self.ask(Request::Unlock(vec![accounts[0].clone()])).await?;
                self.pending.writes.clear();
                self.commit().await
            }
            3 if !is_orderly => {
                self.lock(&accounts[..1], LockMode::Update).await?;
                self.commit().await
            }
            _ => self.append(0..=1).await,
        }
    }

    async fn add_in_chains(&mut self, steps: Vec<(RowKey, i64)>) -> Result<(), Stop> {
        let (mut needs, mut increments) = (Vec::new(), Vec::new());
        for (account, amount) in steps {
            let increment = self.increment(amount);
            let forecast = match self.client.random.below(20) {
                0 => Some(self.increment(amount)),
                1..=4 => None,
                _ => Some(increment.clone()),
            };
            let is_strong = self.client.random.percent(10);
            let mode = if is_strong { LockMode::ForUpdate } else { LockMode::NoKeyUpdate };
            needs.push((account.clone(), mode, Premise::successor(forecast.map(Arc::new), false)));
            increments.push((account, increment));
        }
        for ((account, increment), row) in increments.into_iter().zip(self.acquire(needs).await?) {
            let after = row.and_then(|row| Edit::apply_all(&increment.edits, &row));
            let after = after.filter(|row| balance_of(row) >= 0).ok_or(Stop::GaveUp)?;
            self.write(account, Change::Put(after), Premise::Held);
        }
        Ok(())
    }

    /// As `updated_at = now()` would.
    pub(super) fn stamp(&mut self, increment: &mut Increment) {
        if self.client.workload.has_chains && self.client.random.percent(50) {
            let value = Row::from_iter([Field::Integer((self.client.random.bits() >> 24) as i64)]);
            increment.edits.push(Edit::Set { column: STAMP, value });
        }
    }
}
