//! The kinds of transaction that clients run.
//!
//! In an *orderly* run, every job takes its table lock first and its rows in key order, and never
//! strengthens a lock. No deadlock is possible then, so none may be reported.

use std::sync::Arc;

use tidepool_base::{Change, Edit, Field, Increment, KeyRange, Row, TreeId};
use tidepool_txn::{
    EngineError, LockMode, Premise, ReadSet, Reply, Request, RowKey, TableLock, TableLockMode,
    WaitPolicy, Write,
};

use super::schema::{ACCOUNTS, COLOUR_COUNT, COLOURS, ITEMS, JOURNAL, KINDS, TREES, balance_of};
use super::transaction::{Stop, Transaction};
use crate::random::Random;
use crate::shape::Workload;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Job {
    Transfer(Method),
    /// Each account by a method of its own.
    MixedTransfer,
    /// Closes an account into another, or opens it again.
    Reopen,
    Insert,
    Update,
    Append,
    Purge,
    /// Empties pages anywhere in a tree, and fills them again. It is drawn apart from the mix.
    Clear,
    BigCommit,
    Report,
    CountMoney,
    Peek,
    JuggleLocks,
    WriteSkew,
    CloseTableLock,
    ScratchTree,
    /// Megabytes in one commit, to reach the limits of frames, windows and batches. It is too
    /// costly to be in the mix: the director orders one now and then.
    Flood,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Method {
    Escrow,
    Lock,
    Reserve,
    /// See `chains.rs`. It is drawn apart from the mix.
    Follow,
}

impl Job {
    pub const ALL: [Job; 19] = [
        Job::Transfer(Method::Escrow),
        Job::Transfer(Method::Escrow),
        Job::Transfer(Method::Escrow),
        Job::Transfer(Method::Lock),
        Job::Transfer(Method::Reserve),
        Job::MixedTransfer,
        Job::Reopen,
        Job::Insert,
        Job::Update,
        Job::Append,
        Job::Purge,
        Job::BigCommit,
        Job::Report,
        Job::CountMoney,
        Job::Peek,
        Job::JuggleLocks,
        Job::WriteSkew,
        Job::CloseTableLock,
        Job::ScratchTree,
    ];
}

pub const TABLE_LOCK_COUNT: u64 = 3;
const MODES: [LockMode; 4] =
    [LockMode::KeyShare, LockMode::Share, LockMode::NoKeyUpdate, LockMode::Update];

impl Transaction<'_> {
    pub async fn run(&mut self, job: Job) -> Result<(), Stop> {
        let enters = self.client.random.percent(self.client.workload.table_lock_percent);
        if enters && !(job == Job::CloseTableLock && self.orderly()) {
            let table_lock = self.any_table_lock();
            self.enter(table_lock).await?;
        }
        match job {
            Job::Transfer(method) => self.transfer(Some(method)).await,
            Job::MixedTransfer => self.transfer(None).await,
            Job::Reopen => self.reopen().await,
            Job::Insert => self.insert().await,
            Job::Update => self.update().await,
            Job::Append => self.append(1..=3).await,
            Job::Purge => self.purge().await,
            Job::Clear => self.clear().await,
            Job::BigCommit => self.big_commit().await,
            Job::Report => self.report().await,
            Job::CountMoney => self.count_money().await,
            Job::Peek => self.peek().await,
            Job::JuggleLocks => self.juggle_locks().await,
            Job::WriteSkew => self.write_skew().await,
            Job::CloseTableLock => self.close_table_lock().await,
            Job::ScratchTree | Job::Flood => self.scratch_tree(job).await,
        }
    }

    /// Moves money from one account to one or two others.
    async fn transfer(&mut self, method: Option<Method>) -> Result<(), Stop> {
        let count = self.random().between(2..=3);
        let accounts = self.distinct_rows(&[ACCOUNTS], count);
        let most = self.client.workload.most_transferred;
        let mut amounts: Vec<i64> =
            (1..accounts.len()).map(|_| self.random().between(1..=most) as i64).collect();
        amounts.push(-amounts.iter().sum::<i64>());
        self.random().shuffle(&mut amounts);

        if method == Some(Method::Follow) {
            return self.follow(&accounts, amounts).await;
        }
        if method != Some(Method::Escrow) && self.random().percent(25) {
            self.add_together(accounts, amounts).await?;
            return self.append(0..=1).await;
        }
        let mut previous = None;
        for (account, amount) in accounts.iter().zip(amounts) {
            let any = self.random().pick(&[Method::Escrow, Method::Lock, Method::Reserve]);
            // Claims are made last, so in key order nothing but claims can follow one.
            let forced = previous.filter(|&each| each == Method::Escrow && self.orderly());
            let method = method.or(forced).unwrap_or(any);
            previous = Some(method);
            match method {
                Method::Escrow => {
                    let increment = self.increment(amount);
                    let change = Change::Edit(increment.edits.clone());
                    self.write(account.clone(), change, Premise::escrow(increment));
                }
                Method::Follow => unreachable!("it is for whole transfers"),
                Method::Lock => self.add_under_lock(account, amount).await?,
                Method::Reserve => self.add_by_reservation(account, amount).await?,
            }
        }
        if !self.orderly() && self.random().percent(40) {
            self.pending.required =
                if self.random().percent(70) { accounts } else { vec![self.any_row(ACCOUNTS)] };
        }
        self.append(0..=1).await
    }

    /// Locks some accounts and reserves the others, in one request.
    async fn add_together(&mut self, accounts: Vec<RowKey>, amounts: Vec<i64>) -> Result<(), Stop> {
        let increments: Vec<_> = amounts.into_iter().map(|amount| self.increment(amount)).collect();
        let need_for = |(account, increment): (RowKey, &Increment)| match self.random().below(4) {
            0 => (account, LockMode::NoKeyUpdate, Premise::Fetch),
            1 => (account, LockMode::Update, Premise::Incumbent),
            kind => {
                let (increment, is_exclusive) = (increment.clone().into(), kind == 2);
                (account, LockMode::NoKeyUpdate, Premise::Allows { increment, is_exclusive })
            }
        };
        let needs: Vec<_> = accounts.into_iter().zip(&increments).map(need_for).collect();
        let found = self.acquire(needs.clone()).await?;
        for (((account, _, premise), increment), row) in
            needs.into_iter().zip(increments).zip(found)
        {
            let change = match premise {
                Premise::Allows { .. } => Change::Edit(increment.edits),
                _ => {
                    let after = row.and_then(|row| Edit::apply_all(&increment.edits, &row));
                    Change::Put(after.filter(|row| balance_of(row) >= 0).ok_or(Stop::GaveUp)?)
                }
            };
            self.write(account, change, Premise::Held);
        }
        Ok(())
    }

    async fn add_under_lock(&mut self, account: &RowKey, amount: i64) -> Result<(), Stop> {
        let mode =
            self.random().pick(&[LockMode::NoKeyUpdate, LockMode::NoKeyUpdate, LockMode::Update]);
        let found = self.lock(std::slice::from_ref(account), mode).await?.remove(0);
        let edits = self.increment(amount).edits;
        let after = found.and_then(|row| Edit::apply_all(&edits, &row));
        let after = after.filter(|row| balance_of(row) >= 0).ok_or(Stop::GaveUp)?;
        let change =
            if self.random().percent(80) { Change::Put(after) } else { Change::Edit(edits) };
        self.write(account.clone(), change, Premise::Held);
        Ok(())
    }

    async fn add_by_reservation(&mut self, account: &RowKey, amount: i64) -> Result<(), Stop> {
        let twice = !self.orderly() && self.random().percent(15);
        let parts = if twice { vec![amount / 2, amount - amount / 2] } else { vec![amount] };
        let mut edits = smallvec::SmallVec::new();
        let is_exclusive = self.random().percent(50);
        for part in parts {
            let increment = self.increment(part);
            edits.extend(increment.edits.iter().cloned());
            if self.ask(Request::Reserve { row: account.clone(), increment, is_exclusive }).await?
                != Reply::Reserved
            {
                return Err(Stop::GaveUp);
            }
        }
        if self.random().percent(15) {
            let snapshot = self.snapshot().await?;
            self.ask(Request::Read { rows: vec![account.clone()], snapshot, is_guess: false })
                .await?;
        }
        match self.random().below(20) {
            // A later statement reads the row, so the reservation becomes an ordinary lock.
            0 if !self.orderly() => self.add_under_lock(account, amount).await,
            1 => {
                self.ask(Request::Unlock(vec![account.clone()])).await?;
                self.add_under_lock(account, amount).await
            }
            _ => {
                self.write(account.clone(), Change::Edit(edits), Premise::Held);
                Ok(())
            }
        }
    }

    async fn reopen(&mut self) -> Result<(), Stop> {
        let accounts = self.distinct_rows(&[ACCOUNTS], 2);
        let found = self.lock(&accounts, LockMode::Update).await?;
        let closes =
            found.len() == 2 && found.iter().all(Option::is_some) && self.random().percent(20);
        let mut balances: Vec<Option<i64>> =
            found.iter().map(|row| Some(row.as_deref().map_or(0, balance_of))).collect();
        if closes {
            balances = vec![None, balances.iter().copied().sum()];
        }
        for (account, balance) in accounts.into_iter().zip(balances) {
            let (workload, random) = self.parts();
            let kind = KINDS[usize::from(random.percent(20))];
            let row = balance.map(|balance| workload.account(random, balance, kind));
            self.write(account, row.map_or(Change::Delete, Change::Put), Premise::Held);
        }
        self.commit().await
    }

    async fn insert(&mut self) -> Result<(), Stop> {
        let count = self.random().between(1..=3);
        for item in self.distinct_rows(&[ITEMS], count) {
            self.put_item(item, Premise::Absent);
        }
        if !self.orderly() && self.random().percent(30) {
            self.pending.required = vec![self.any_row(ACCOUNTS)];
        }
        self.commit().await
    }

    /// Changes or deletes items, under READ COMMITTED or REPEATABLE READ.
    async fn update(&mut self) -> Result<(), Stop> {
        if self.random().percent(50) {
            self.snapshot().await?;
        }
        let count = self.random().between(1..=4);
        let items = self.distinct_rows(&[ITEMS], count);
        let mode = self.random().pick(&[LockMode::NoKeyUpdate, LockMode::Update, LockMode::Delete]);
        let found = if mode != LockMode::Delete && self.random().percent(25) {
            self.acquire(
                items.iter().map(|item| (item.clone(), mode, Premise::Incumbent)).collect(),
            )
            .await?
        } else {
            self.lock(&items, mode).await?
        };
        for (item, row) in items.into_iter().zip(found) {
            if mode >= LockMode::Update && self.random().percent(60) {
                self.write(item.clone(), Change::Delete, Premise::Held);
            } else {
                self.put_item(item.clone(), Premise::Held);
            }
            if let Some(row) = row {
                self.write(index_entry(balance_of(&row), &item), Change::Delete, Premise::Any);
            }
        }
        self.commit().await
    }

    /// Adds rows at the tail of the journal, and commits.
    pub(super) async fn append(
        &mut self,
        count: std::ops::RangeInclusive<usize>,
    ) -> Result<(), Stop> {
        for _ in 0..self.random().scaled(count) {
            let rising = self.client.world.now().as_micros() as usize / 64 % (1 << 24);
            let (workload, random) = self.parts();
            let row = workload.key(JOURNAL, &[rising, random.below(1 << 24)]);
            let change = Change::Put(workload.row(random, &[]));
            self.write(row, change, Premise::Absent);
        }
        self.commit().await
    }

    /// Deletes a run of rows from one end of a tree, which leaves empty pages.
    async fn purge(&mut self) -> Result<(), Stop> {
        let (tree, most) =
            (self.random().pick(&[JOURNAL, JOURNAL, COLOURS]), self.random().scaled(1..=40));
        let snapshot = self.snapshot().await?;
        let scan = self.any_scan(tree, KeyRange::default(), snapshot);
        let scan = tidepool_txn::Scan { wanted_rows: most, ..scan };
        for (row, _) in self.scan(scan, most).await?.into_iter().take(most) {
            self.write(row, Change::Delete, Premise::Any);
        }
        self.commit().await
    }

    async fn clear(&mut self) -> Result<(), Stop> {
        if self.random().percent(30) {
            return self.big_commit().await;
        } else if self.random().percent(40) {
            return self.insert().await;
        }
        let tree = self.random().pick(&[ITEMS, ITEMS, ITEMS, COLOURS, JOURNAL]);
        let (range, most) = (self.any_range(tree), self.random().between(4..=120));
        let snapshot = self.snapshot().await?;
        let scan = self.any_scan(tree, range, snapshot);
        for (row, _) in self.scan(scan, most).await?.into_iter().take(most) {
            self.write(row, Change::Delete, Premise::Any);
        }
        self.commit().await
    }

    async fn big_commit(&mut self) -> Result<(), Stop> {
        let most = self.client.workload.most_rows_written;
        let count = self.random().scaled(1..=most);
        for item in self.distinct_rows(&[ITEMS], count) {
            self.put_item(item, Premise::Any);
        }
        self.append(0..=most).await
    }

    /// Reads and scans under one or more snapshots.
    async fn report(&mut self) -> Result<(), Stop> {
        let mut snapshots = vec![self.snapshot().await?];
        for _ in 0..self.random().between(1..=6) {
            let snapshot = self.random().pick(&snapshots);
            match self.random().below(8) {
                0 => {
                    let another = self.snapshot().await?;
                    if !snapshots.contains(&another) {
                        snapshots.push(another);
                    }
                }
                1 if snapshots.len() > 1 => {
                    snapshots.retain(|&each| each != snapshot);
                    self.release(snapshot);
                }
                2..=4 => {
                    let count = self.random().between(1..=6);
                    let rows = self.distinct_rows(&[ACCOUNTS, ITEMS], count);
                    self.ask(Request::Read { rows, snapshot, is_guess: false }).await?;
                }
                _ => {
                    let tree = self.random().pick(&TREES);
                    let range = self.any_range(tree);
                    let mut scan = self.any_scan(tree, range, snapshot);
                    if self.random().percent(25) {
                        scan.program = Some(Arc::from([self.random().between(1..=5) as u8]));
                    }
                    let most = self.random().scaled(1..=200);
                    self.scan(scan, most).await?;
                }
            }
        }
        if self.random().percent(30) { self.commit().await } else { Ok(()) }
    }

    async fn count_money(&mut self) -> Result<(), Stop> {
        let snapshot = self.snapshot().await?;
        let scan = self.any_scan(ACCOUNTS, KeyRange::default(), snapshot);
        self.scan(scan, usize::MAX).await.map(drop)
    }

    async fn peek(&mut self) -> Result<(), Stop> {
        for _ in 0..self.random().between(1..=8) {
            let tree = self.random().pick(&[ACCOUNTS, ACCOUNTS, ITEMS]);
            let row = self.any_row(tree);
            self.ask(Request::ReadLatest(row)).await?;
        }
        self.guess().await
    }

    /// Reads at a guess, as a query does, until an owner refuses. Then it settles, and reads on.
    async fn guess(&mut self) -> Result<(), Stop> {
        let Reply::Guess(guess) = self.ask(Request::Guess).await? else { return Ok(()) };
        let mut ranges = Vec::new();
        for _ in 0..self.random().between(1..=4) {
            let tree = self.random().pick(&TREES);
            let request = match self.random().below(8) {
                0 => Request::Sample { tree, leaves: 3 },
                1..=4 => {
                    let rows = self.distinct_rows(&[ACCOUNTS, ITEMS], 2);
                    Request::Read { rows, snapshot: guess, is_guess: true }
                }
                _ => {
                    let range = self.any_range(tree);
                    Request::Scan(tidepool_txn::Scan {
                        is_guess: true,
                        ..self.any_scan(tree, range, guess)
                    })
                }
            };
            match (self.ask(request.clone()).await, request) {
                (Err(Stop::Failed(EngineError::WrongGuess)), _) => break,
                (Err(stop), _) => return Err(stop),
                (_, Request::Read { rows, .. }) => {
                    ranges.extend(rows.into_iter().map(|row| (row.tree, KeyRange::only(row.key))))
                }
                (Ok(Reply::Scanned { rest: None, .. }), Request::Scan(scan)) => {
                    ranges.push((tree, scan.range))
                }
                _ => {}
            }
        }
        if self.random().percent(25) {
            let pause = self.client.world.with(|world| world.shape.node.round_interval * 4);
            self.client.world.sleep(pause).await;
        }
        let (snapshot, reads) =
            (self.snapshot().await?, tidepool_txn::ReadSet { snapshot: guess, ranges });
        let Reply::Snapshot(snapshot) = self.ask(Request::Rewind { snapshot, reads }).await? else {
            return Ok(());
        };
        let rows = self.distinct_rows(&[ACCOUNTS, ITEMS], 2);
        self.ask(Request::Read { rows, snapshot, is_guess: false }).await.map(drop)
    }

    /// Takes, strengthens and gives up locks, and goes on after errors, as savepoints allow.
    async fn juggle_locks(&mut self) -> Result<(), Stop> {
        let count = self.random().between(1..=6);
        let mut rows = self.distinct_rows(&[ACCOUNTS, ITEMS], count);
        let mut asked: Vec<RowKey> = Vec::new();
        while !rows.is_empty() {
            let taken = self.random().between(1..=rows.len());
            let mut next: Vec<RowKey> = rows.drain(..taken).collect();
            let again = self.random().pick_any(&asked);
            asked.extend(next.iter().cloned());
            if !self.orderly() && self.random().percent(50) {
                next.extend(again);
            }
            let mode = self.random().pick(&MODES);
            let wait = self.random().pick(&[
                WaitPolicy::Wait,
                WaitPolicy::Wait,
                WaitPolicy::Fail,
                WaitPolicy::Skip,
            ]);
            match self.ask(Request::Lock { rows: next, mode, wait }).await {
                Ok(_)
                | Err(Stop::Failed(
                    EngineError::Deadlock | EngineError::WouldWait | EngineError::Cancelled,
                )) => {}
                Err(stop) => return Err(stop),
            }
            if self.random().percent(25) {
                let row = self.random().pick(&asked);
                self.ask(Request::Unlock(vec![row])).await?;
            }
        }
        self.append(0..=1).await
    }

    /// Reads a range and writes one row, under SERIALIZABLE.
    async fn write_skew(&mut self) -> Result<(), Stop> {
        let snapshot = self.snapshot().await?;
        let mut ranges = Vec::new();
        for _ in 0..self.random().between(1..=2) {
            let tree = self.random().pick(&[ITEMS, ITEMS, ITEMS, ACCOUNTS, JOURNAL]);
            let range = match self.random().percent(50) {
                true => KeyRange::only(self.any_row(tree).key),
                false => self.any_range(tree),
            };
            let scan = self.any_scan(tree, range.clone(), snapshot);
            self.scan(scan, 20).await?;
            ranges.push((tree, range));
        }
        let item = self.any_row(ITEMS);
        if self.random().percent(50) {
            self.lock(std::slice::from_ref(&item), LockMode::NoKeyUpdate).await?;
            self.put_item(item, Premise::Held);
        } else {
            self.put_item(item, Premise::Any);
        }
        self.pending.reads = Some(ReadSet { snapshot, ranges });
        self.commit().await
    }

    /// As DDL does, sometimes with a row locked first, or with two table locks.
    async fn close_table_lock(&mut self) -> Result<(), Stop> {
        if !self.orderly() && self.random().percent(30) {
            let account = self.any_row(ACCOUNTS);
            self.lock(&[account], LockMode::Update).await?;
        }
        for _ in 0..if !self.orderly() && self.random().percent(20) { 2 } else { 1 } {
            let (table_lock, wait) = (self.any_table_lock(), self.random().percent(80));
            self.ask(Request::TableLock { table_lock, mode: TableLockMode::Exclusive, wait })
                .await?;
        }
        if self.random().percent(80) { self.append(1..=1).await } else { self.peek().await }
    }

    /// Fills a new tree, or reads and drops one that was filled before.
    async fn scratch_tree(&mut self, job: Job) -> Result<(), Stop> {
        let world = self.client.world.clone();
        let drops = job == Job::ScratchTree && self.random().percent(50);
        if let Some(tree) = world.with(|world| world.clients.scratch_trees.pop_if(|_| drops)) {
            let snapshot = self.snapshot().await?;
            let scan = self.any_scan(tree, KeyRange::default(), snapshot);
            self.scan(scan, usize::MAX).await?;
            world.with(|world| world.drop_tree(tree));
            return Ok(());
        }
        let tree = self.new_tree()?;
        let (workload, random) = self.parts();
        let (count, filler) = match job {
            Job::Flood if random.percent(50) => (random.between(5000..=12_000), 0),
            Job::Flood => (random.between(3..=20), 400 << 10),
            _ => (random.scaled(1..=workload.most_rows_written), 0),
        };
        let filler = vec![b'#'; filler];
        let write = |number| Write {
            row: workload.key(tree, &[number]),
            change: Change::Put(workload.row(random, &[Field::Bytes(&filler)])),
            claim: Premise::Absent,
        };
        self.pending.writes = (0..count).map(write).collect();
        self.commit().await?;
        world.with(|world| world.clients.scratch_trees.push(tree));
        Ok(())
    }

    fn put_item(&mut self, item: RowKey, claim: Premise) {
        let (workload, random) = self.parts();
        let colour = random.below(COLOUR_COUNT) as i64;
        let (row, entry) =
            (workload.row(random, &[Field::Integer(colour)]), index_entry(colour, &item));
        self.write(item, Change::Put(row), claim);
        self.write(entry, Change::Put(Row::new()), Premise::Any);
    }

    pub(super) fn increment(&mut self, amount: i64) -> Increment {
        let (workload, random) = self.parts();
        let mut increment = Increment {
            edits: workload.edits(random, amount),
            guards: workload.guards(random, amount),
        };
        self.stamp(&mut increment);
        increment
    }

    /// A hot row, one of this node's favourites, or any.
    pub(super) fn any_row(&mut self, tree: TreeId) -> RowKey {
        let (process, now) = (self.client.process, self.client.world.now());
        let (workload, random) = self.parts();
        let count = match tree {
            ACCOUNTS => workload.accounts,
            ITEMS => workload.items,
            COLOURS => COLOUR_COUNT,
            _ => 1 + now.as_micros() as usize / 64,
        };
        let number = if random.percent(workload.hot_percent) {
            now.as_secs() as usize * 37 + random.below(3)
        } else if random.percent(workload.local_percent) {
            process * count / 5 + random.below(1 + count / 8)
        } else {
            random.below(count)
        };
        workload.key(tree, &[number % count])
    }

    /// At most `count` rows, in key order if the run is orderly.
    fn distinct_rows(&mut self, trees: &[TreeId], count: usize) -> Vec<RowKey> {
        let mut rows = Vec::new();
        for _ in 0..count {
            let tree = self.random().pick(trees);
            rows.push(self.any_row(tree));
        }
        rows.sort();
        rows.dedup();
        if !self.orderly() {
            self.random().shuffle(&mut rows);
        }
        rows
    }

    fn any_range(&mut self, tree: TreeId) -> KeyRange {
        let mut keys = [self.any_row(tree).key, self.any_row(tree).key];
        keys.sort();
        let [start, end] = keys;
        KeyRange {
            start: if self.random().percent(20) { Default::default() } else { start },
            end: self.random().percent(80).then_some(end),
        }
    }

    fn any_table_lock(&mut self) -> TableLock {
        TableLock { space: 0, id: self.random().below(TABLE_LOCK_COUNT as usize) as u64 }
    }

    fn orderly(&self) -> bool {
        self.client.workload.orderly
    }

    fn random(&mut self) -> &mut Random {
        &mut self.client.random
    }

    fn parts(&mut self) -> (&Workload, &mut Random) {
        (&self.client.workload, &mut self.client.random)
    }
}

fn index_entry(colour: i64, item: &RowKey) -> RowKey {
    let mut key = tidepool_base::Key::from(&[0, 0, colour as u8][..]);
    key.extend_from_slice(&item.key);
    RowKey { tree: COLOURS, key }
}
