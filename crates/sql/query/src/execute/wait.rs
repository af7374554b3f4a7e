//! How synchronous operators wait.
//!
//! An operator that needs rows, a lock, a function's result, a block of its temporary file or just a
//! breath returns a [`Halt`], and so does each above it. Whoever drives the tree then does the
//! waiting, and calls the root again.
//!
//! **Invariant:** that call goes straight back to where the last one stopped. On its way it changes nothing
//! and waits for nothing else. [`Run::wait`] and [`Run::ended`] check this, and a build with assertions halts
//! for no reason at many of the places where it may ([`Run::stumbles`]), so that every test tries it.

use std::future::poll_fn;
use std::pin::pin;

use tidepool_txn::EngineError;
use tidepool_txn::Source;
use tidepool_types::{Result, SqlError, Value};

use super::ahead::ReadAhead;
use super::deferred::call;
use super::hash_join::HashJoin;
use super::join::Lookup;
use super::keys_ahead::KeysAhead;
use super::lock::LockRows;
use super::lock_one::LockOne;
use super::modify::Writing;
use super::operator::AnyOperator;
use super::partitions::PartitionReader;
use super::queue::QueueScan;
use super::repeated::RepeatedScan;
use super::run::Run;
use super::scan::TableScan;
use super::sources::{Functions, Virtual};
use crate::Host;
use crate::expr::Deferred;
use crate::parse::with_room;

/// A statement that computes for longer than this can't pass for one that has arrived a little later.
const MAX_STEPS_BEFORE_SNAPSHOT: u64 = 1024;
/// A statement on one row takes no more, and counts as one step of its transaction.
const FREE_STEPS: u64 = 12;

pub enum Halt {
    Failed(SqlError),
    /// The [`Run`] knows what for.
    Wait,
    /// From an operator to its cursor only: it needs its [`Errand`] done.
    Errand,
}

pub type Step<T = bool> = Result<T, Halt>;

impl From<SqlError> for Halt {
    fn from(error: SqlError) -> Halt {
        Halt::Failed(error)
    }
}

impl From<EngineError> for Halt {
    fn from(error: EngineError) -> Halt {
        Halt::Failed(error.into())
    }
}

/// What a run has halted for, and then what came of it.
#[derive(Default)]
pub enum Wait<'p> {
    /// For the thread, the transaction's upkeep or the temporary file.
    #[default]
    Pause,
    Call(&'p Deferred, Vec<Value>),
    Answered(Value),
    Away(AnyOperator<'p>),
    Back(AnyOperator<'p>),
}

/// An operator that has something to ask of the engine or the host. It is named, and not boxed as a
/// future, so that the waits of a short statement take no allocation.
pub enum Errand<'a, 'p> {
    Scan(&'a mut TableScan<'p>),
    Lookup(&'a mut Lookup<'p>),
    LockOne(&'a mut LockOne<'p>),
    Lock(&'a mut LockRows<'p>),
    Write(&'a mut Writing<'p>),
    Partitions(&'a mut PartitionReader<'p>),
    Queue(&'a mut QueueScan<'p>),
    ReadAhead(&'a mut ReadAhead<'p>),
    LocksAhead(&'a mut super::advisory::LocksAhead<'p>),
    KeysAhead(&'a mut KeysAhead<'p>),
    Repeated(&'a mut RepeatedScan<'p>),
    JoinFilters(&'a mut HashJoin<'p>),
    Gather(&'a mut super::parallel::Gathering<'p>),
    Virtual(&'a mut Virtual<'p>),
    Functions(&'a mut Functions<'p>),
}

impl<'p> Errand<'_, 'p> {
    async fn run(self, run: &mut Run<'p>, host: &mut dyn Host) -> Result<()> {
        // A lock may bring a row that its last writer has yet to commit.
        let precedes_clock =
            run.reads_clock && matches!(self, Errand::LockOne(_) | Errand::Lock(_));
        match self {
            Errand::Scan(scan) => scan.fetch(run, host).await,
            Errand::Lookup(join) => join.fetch(run).await,
            Errand::LockOne(lock) => lock.lock(run, host).await,
            Errand::Lock(lock) => lock.lock(run, host).await,
            Errand::Write(writing) => writing.write(run, host).await,
            Errand::Partitions(reader) => Box::pin(reader.start_more(run, host)).await,
            Errand::Queue(scan) => Box::pin(scan.take_batch(run, host)).await,
            Errand::ReadAhead(ahead) => Box::pin(ahead.start_scans(run, host)).await,
            Errand::LocksAhead(ahead) => Box::pin(ahead.lock(run, host)).await,
            Errand::KeysAhead(ahead) => Box::pin(ahead.collect(run, host)).await,
            Errand::Repeated(scan) => Box::pin(scan.hash(run, host)).await,
            Errand::JoinFilters(join) => Box::pin(join.filter_left(run)).await,
            Errand::Gather(gathering) => Box::pin(gathering.gather(run, host)).await,
            Errand::Virtual(table) => Box::pin(table.compute(run, host)).await,
            Errand::Functions(functions) => Box::pin(functions.call(run, host)).await,
        }?;
        if precedes_clock {
            Box::pin(host.transaction().observe(Source::Clock)).await?;
        }
        Ok(())
    }
}

impl<'p> Run<'p> {
    /// Every loop that may go on for long calls this, after it has noted its progress.
    #[inline]
    pub fn breathe(&self) -> Step<()> {
        let steps = self.steps.get() + 1;
        self.steps.set(steps);
        if steps > FREE_STEPS && self.view().transaction().is_out_of_breath() {
            self.is_out_of_breath.set(true);
            return Err(Halt::Wait);
        }
        match steps == MAX_STEPS_BEFORE_SNAPSHOT || self.budget.needs_attention() || self.stumbles()
        {
            true => Err(Halt::Wait),
            false => Ok(()),
        }
    }

    /// [`Self::breathe`], for an errand.
    pub async fn rest(&self) -> Result<()> {
        if self.breathe().is_err() { Box::pin(self.pause()).await } else { Ok(()) }
    }

    /// Whether to halt for no reason. That is often so early in a run, and seldom later.
    #[inline]
    pub fn stumbles(&self) -> bool {
        if !cfg!(debug_assertions) {
            return false;
        }
        self.dice.update(|dice| dice.wrapping_mul(0x915f_77f5).wrapping_add(1));
        self.dice.get() >> 24 < if self.steps.get() < 4096 { 96 } else { 4 }
    }

    async fn pause(&self) -> Result<()> {
        self.budget.attend().await?;
        if self.steps.get() == MAX_STEPS_BEFORE_SNAPSHOT && self.view().is_timeless() {
            self.prepare_to_wait().await?;
        }
        if self.is_out_of_breath.take() {
            self.view().transaction().catch_breath().await?;
        }
        Ok(())
    }

    pub fn send_away(&mut self, operator: AnyOperator<'p>) -> Halt {
        self.halt_for(Wait::Away(operator))
    }

    pub fn halt_for(&mut self, wait: Wait<'p>) -> Halt {
        let last = std::mem::replace(&mut self.wait, wait);
        assert!(matches!(last, Wait::Pause), "the last wait was not taken up");
        Halt::Wait
    }

    pub fn take_back(&mut self) -> AnyOperator<'p> {
        match std::mem::take(&mut self.wait) {
            Wait::Back(operator) => operator,
            _ => unreachable!("no operator has been on an errand"),
        }
    }

    /// Does what the last step has halted for. An errand may drive other operators meanwhile.
    pub async fn wait(&mut self, host: &mut dyn Host) -> Result<()> {
        let outer = self.evaluations.set_aside();
        let outcome = match std::mem::take(&mut self.wait) {
            Wait::Pause => self.pause().await.map(|()| Wait::Pause),
            Wait::Call(deferred, arguments) => {
                on_roomy_stack(pin!(call(host, deferred, arguments))).await.map(Wait::Answered)
            }
            Wait::Away(mut operator) => {
                let outcome = on_roomy_stack(pin!(operator.errand().run(self, host))).await;
                outcome.map(|()| Wait::Back(operator))
            }
            Wait::Answered(_) | Wait::Back(_) => unreachable!("the last wait was not taken up"),
        };
        self.evaluations.take_up(outer, outcome.is_ok());
        outcome.map(|outcome| self.wait = outcome)
    }

    /// What a step has come to, unless it is to be taken again after [`Self::wait`].
    #[inline]
    pub fn ended<T>(&self, step: Step<T>) -> Option<Result<T>> {
        match step {
            Ok(value) => {
                debug_assert!(matches!(self.wait, Wait::Pause) && !self.evaluations.is_resuming());
                Some(Ok(value))
            }
            Err(Halt::Failed(error)) => Some(Err(error)),
            Err(Halt::Wait | Halt::Errand) => None,
        }
    }

    /// For an errand: takes a step again and again, until it no longer halts.
    pub async fn complete<T>(
        &mut self,
        host: &mut dyn Host,
        mut step: impl FnMut(&mut Self, &dyn Host) -> Step<T>,
    ) -> Result<T> {
        loop {
            let outcome = step(self, host);
            match self.ended(outcome) {
                Some(outcome) => return outcome,
                None => self.wait_in_errand(host).await?,
            }
        }
    }

    async fn wait_in_errand(&mut self, host: &mut dyn Host) -> Result<()> {
        let is_stumble = cfg!(debug_assertions)
            && matches!(self.wait, Wait::Pause)
            && !(self.is_out_of_breath.get() || self.budget.needs_attention())
            && self.steps.get() != MAX_STEPS_BEFORE_SNAPSHOT;
        if is_stumble { Ok(()) } else { Box::pin(self.wait(host)).await }
    }
}

/// Polls on a stack that has room, however deep the calls around it.
pub(super) fn on_roomy_stack<F: Future + Unpin>(mut work: F) -> impl Future<Output = F::Output> {
    poll_fn(move |context| with_room(|| std::pin::Pin::new(&mut work).poll(context)))
}
