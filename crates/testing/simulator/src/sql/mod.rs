//! Runs with `--sql`: the shipped SQL layers, from the protocol's loop down, run in each node's
//! process, and the clients are applications that speak PostgreSQL's protocol to them.
//!
//! ```text
//! jobs/ > client > connection ==pipe== server (Worker, Session, ...) > engine > the node
//! ```
//!
//! Jobs check at once what needs no hindsight, such as "by index equals by scan". The rest goes into
//! a `history`, which `check/` holds against the tables as they are at the end.

mod ambush;
mod audit;
mod check;
mod client;
mod connection;
mod engine;
mod history;
mod jobs;
mod payday;
mod server;
mod steady;
mod turnstile;

use std::collections::BTreeMap;
use std::rc::Rc;
use std::task::Waker;

pub use ambush::{outstay, strand_a_chain, wake_frozen};
pub use audit::audit;
pub use check::check;
pub use client::Client;
pub use engine::pushdown;
pub use jobs::Workload;
pub use payday::demand_a_lasting_rate;
use rustc_hash::FxHashMap;
pub use server::{Timers, serve};
pub use steady::SteadyLoad;
use tidepool_base::TransactionId;
use tokio::io::DuplexStream;
use tokio::sync::mpsc::UnboundedSender;

/// The world's part in such a run.
#[derive(Default)]
pub struct Sql {
    pub history: history::History,
    /// Where each process takes new connections.
    listeners: BTreeMap<usize, UnboundedSender<DuplexStream>>,
    /// The sessions that wait for a reply of their node.
    pub wakers: FxHashMap<TransactionId, Waker>,
    /// By process and thread.
    pub post_wakers: std::collections::BTreeMap<(usize, usize), Waker>,
    /// What each client is waiting for, by its number.
    pub clients: BTreeMap<u64, String>,
    /// Each session holds a clone, which goes with it however it ends.
    sessions: Rc<()>,
    last_number: u64,
}

impl Sql {
    pub fn why_sessions_remain(&self) -> Option<String> {
        let count = Rc::strong_count(&self.sessions) - 1;
        (count > 0).then(|| format!("{count} remain"))
    }

    /// A number that nothing else in the run has.
    fn next_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }
}
