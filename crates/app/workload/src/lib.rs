//! The payday bank as a load generator, for any server that speaks PostgreSQL's protocol.
//!
//! [`load`] creates the bank, [`run`] posts transfers and [`audit`] checks the books. The schema
//! and the statements come from `benchmarks/payday`, whose random draws for pgbench it follows. This
//! generator adds what measuring a cluster needs: clients that fail over and retry, an exact
//! account of transfers whose outcome is unknown, and more [`Scenario`]s.

mod audit;
mod client;
mod connection;
mod endpoints;
mod error;
mod follow;
mod freshness;
mod history;
mod load;
mod machines;
mod mishap;
mod receipts;
mod report;
mod run;
mod scenario;
mod schedule;
mod session;
mod tally;
mod work;

pub use audit::{AuditOptions, Check, audit};
pub use endpoints::Target;
pub use error::Error;
pub use follow::{FollowOptions, Followed, follow};
pub use history::{HistoryOptions, write_history};
pub use load::{LoadOptions, load};
pub use report::{Second, Summary};
pub use run::{RunOptions, run};
pub use scenario::Scenario;

const OPENING_BALANCE: i64 = 10_000_000_000;
const BRANCHES: i64 = 300;
const FEE_ACCOUNTS: i64 = 8;

/// Runs a future, and the local tasks that it spawns, on this thread.
fn block_on<T>(future: impl Future<Output = T>) -> T {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    // A task that yields then goes on only when all others have had their turn.
    builder.enable_all().event_interval(u16::MAX.into());
    builder.build_local(Default::default()).expect("an event loop").block_on(future)
}

/// Cuts a range into pieces of at most `size`.
fn pieces(whole: std::ops::Range<i64>, size: i64) -> impl Iterator<Item = std::ops::Range<i64>> {
    let end = whole.end;
    whole.step_by(size as usize).map(move |start| start..end.min(start + size))
}

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}
