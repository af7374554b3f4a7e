//! Which panics a process outlives.
//!
//! A panic means that some state may be wrong, so whatever owns that state must end. SQL's state
//! belongs to one session, and any role can send the statement that finds a bug in it. The
//! protocols' state belongs to the node, and the cluster copes far better with a dead node than
//! with a wrong one.
//!
//! So a panic aborts the process, unless it arises within [`contain`]. SQL calls into the node
//! through an engine that is wrapped in [`Critical`], where panics abort again. The two nest either
//! way: a session calls the node, which runs a pushed-down filter, which is contained.

use std::cell::Cell;
use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::Duration;

use tidepool_base::{Incarnation, Timestamp, TransactionId, TreeId};

use crate::{Cost, Engine, EngineError, Interrupt, Reply, Request, SchemaVersion, TableLock};

thread_local! {
    static IS_CONTAINED: Cell<bool> = const { Cell::new(false) };
}

/// A panic that was contained, with its message.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Panic(pub String);

/// From now on, a panic on any thread aborts the process unless it is contained.
pub fn abort_unless_contained() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        if !IS_CONTAINED.get() {
            std::process::abort();
        }
    }));
}

/// Runs SQL's own code. After a panic the caller must drop all that `work` may have changed.
#[inline]
pub fn contain<T>(work: impl FnOnce() -> T) -> Result<T, Panic> {
    with_containment(true, || catch_unwind(AssertUnwindSafe(work))).map_err(|payload| {
        let text = payload.downcast_ref::<String>().map(String::as_str);
        Panic(text.or(payload.downcast_ref::<&str>().copied()).unwrap_or("a panic").to_owned())
    })
}

/// [`contain`], for each step of a future.
pub fn contain_future<F: Future>(
    mut work: Pin<&mut F>,
) -> impl Future<Output = Result<F::Output, Panic>> {
    poll_fn(move |context| match contain(|| work.as_mut().poll(context)) {
        Ok(progress) => progress.map(Ok),
        Err(panic) => Poll::Ready(Err(panic)),
    })
}

/// Runs code that changes the node's state, so that a panic in it is never contained.
#[inline]
pub fn critical<T>(work: impl FnOnce() -> T) -> T {
    with_containment(false, work)
}

#[inline]
fn with_containment<T>(is_contained: bool, work: impl FnOnce() -> T) -> T {
    let outer = IS_CONTAINED.replace(is_contained);
    // Whatever lies beyond this line may work for another session than the one that called it.
    let result = Interrupt::govern(None, work);
    IS_CONTAINED.set(outer);
    result
}

/// An engine whose every call is [`critical`].
pub struct Critical(pub Rc<dyn Engine>);

impl Engine for Critical {
    fn begin(&self) -> Result<TransactionId, EngineError> {
        critical(|| self.0.begin())
    }

    fn vouch(&self, transaction: Option<TransactionId>) -> Result<(), EngineError> {
        critical(|| self.0.vouch(transaction))
    }

    fn now(&self) -> tidepool_base::Moment {
        self.0.now()
    }

    fn poll_confirmation(
        &self,
        arrivals: crate::Arrivals,
        context: &mut Context<'_>,
    ) -> Poll<Result<(), EngineError>> {
        critical(|| self.0.poll_confirmation(arrivals, context))
    }

    fn submit(&self, transaction: TransactionId, request: Request) {
        critical(|| self.0.submit(transaction, request))
    }

    fn poll_reply(
        &self,
        transaction: TransactionId,
        context: &mut Context<'_>,
    ) -> Poll<Result<Reply, EngineError>> {
        critical(|| self.0.poll_reply(transaction, context))
    }

    fn cancel(&self, transaction: TransactionId) {
        critical(|| self.0.cancel(transaction))
    }

    fn end(&self, transaction: TransactionId) {
        critical(|| self.0.end(transaction))
    }

    fn try_enter(
        &self,
        transaction: TransactionId,
        table_lock: TableLock,
    ) -> Option<SchemaVersion> {
        critical(|| self.0.try_enter(transaction, table_lock))
    }

    fn release_snapshot(&self, transaction: TransactionId, snapshot: Timestamp) {
        critical(|| self.0.release_snapshot(transaction, snapshot))
    }

    fn is_crowded(&self, row: &crate::RowKey) -> bool {
        critical(|| self.0.is_crowded(row))
    }

    fn lock_wait(&self, transaction: TransactionId) -> Option<Duration> {
        critical(|| self.0.lock_wait(transaction))
    }

    fn is_past_locks(&self, transaction: TransactionId) -> bool {
        critical(|| self.0.is_past_locks(transaction))
    }

    fn cost(&self, transaction: TransactionId) -> Cost {
        critical(|| self.0.cost(transaction))
    }

    fn refused_rows(&self, transaction: TransactionId) -> Vec<crate::RowKey> {
        critical(|| self.0.refused_rows(transaction))
    }

    fn schema_holds(&self, premise: &crate::SchemaPremise) -> bool {
        critical(|| self.0.schema_holds(premise))
    }

    fn schema_version(&self) -> SchemaVersion {
        critical(|| self.0.schema_version())
    }

    fn has_left(&self, node: Incarnation) -> bool {
        critical(|| self.0.has_left(node))
    }

    fn since_eviction(&self) -> Duration {
        critical(|| self.0.since_eviction())
    }

    fn follow_time(&self, reading: i64) -> i64 {
        critical(|| self.0.follow_time(reading))
    }

    fn order_time(&self, reading: i64) -> i64 {
        critical(|| self.0.order_time(reading))
    }

    fn new_tree(&self) -> Result<TreeId, EngineError> {
        critical(|| self.0.new_tree())
    }

    fn drop_tree(&self, tree: TreeId) {
        critical(|| self.0.drop_tree(tree))
    }

    fn send_parcel(&self, to: Incarnation, parcel: Vec<u8>) {
        critical(|| self.0.send_parcel(to, parcel))
    }

    fn poll_post(&self, context: &mut Context<'_>) -> Poll<crate::Post> {
        critical(|| self.0.poll_post(context))
    }

    fn short_operations(&self) -> u64 {
        critical(|| self.0.short_operations())
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;
    use std::process::Command;

    use super::*;

    const SIGABRT: i32 = 6;

    /// Each case runs this test again in a process of its own, which may die.
    #[test]
    fn only_a_contained_panic_is_outlived() {
        if let Ok(case) = std::env::var("PANIC_CASE") {
            abort_unless_contained();
            let fail = || panic!("a bug");
            return match case.as_str() {
                "in SQL" => assert_eq!(contain(fail), Err(Panic("a bug".into()))),
                "in SQL that the node runs" => _ = contain(|| critical(|| contain(fail))),
                "in the node" => fail(),
                "in the node, after SQL's" => contain(fail).unwrap_or_else(|_| fail()),
                _ => _ = contain(|| critical(fail)),
            };
        }
        for (case, aborts) in [
            ("in SQL", false),
            ("in SQL that the node runs", false),
            ("in the node", true),
            ("in the node, after SQL's", true),
            ("in the node, called by SQL", true),
        ] {
            let mut test = Command::new("sh");
            test.args(["-c", "ulimit -c 0; exec \"$0\" only_a_contained_panic"]);
            test.arg(std::env::current_exe().unwrap()).env("PANIC_CASE", case);
            let status = test.output().unwrap().status;
            assert_eq!(status.signal(), aborts.then_some(SIGABRT), "{case}");
            assert_eq!(status.success(), !aborts, "{case}");
        }
    }
}
