//! A transaction that works for another, on any shard, and the time that it leaves to short transactions.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use tidepool_base::{KeyRange, Timestamp, TransactionId, TreeId, planted};
use tokio::time::Instant;

use super::{Isolation, Result, Transaction, View};
use crate::{Engine, Reply, Request, Span};

/// So a shard that is half busy with payments gives a worker about a tenth of its time, and a quiet one all.
const REST_PER_OPERATION: Duration = Duration::from_micros(100);
/// Timers are no finer.
const SHORTEST_REST: Duration = Duration::from_millis(1);
const LONGEST_REST: Duration = Duration::from_millis(2);

/// A row that is written costs its log and its page's owner more than it costs the worker.
const WRITERS_FACTOR: u32 = 4;

/// What a byte that is loaded costs the logs, the pages' owners and the stores. No breath of the worker covers that.
const COST_PER_LOADED_BYTE: Duration = Duration::from_nanos(50);
/// A loader rests for that cost once for every so many operations a second on its shard, and at most so many times.
const OPERATIONS_PER_SECOND_PER_REST: f64 = 250.0;
const MOST_RESTS: f64 = 8.0;
/// Over about how long those are counted.
const TRAFFIC_MEMORY: Duration = Duration::from_millis(100);

/// The time that a transaction leaves to others. Only a worker leaves any.
#[derive(Default)]
pub struct Courtesy(RefCell<Option<Box<Debt>>>);

struct Debt {
    engine: Rc<dyn Engine>,
    operations_seen: u64,
    owed: Duration,
    factor: u32,
    traffic: Traffic,
}

/// How busy short transactions have kept a shard lately.
struct Traffic {
    per_second: f64,
    counted: (Instant, u64),
    watched: Duration,
}

impl Traffic {
    fn rests(&mut self, operations: u64) -> f64 {
        let (then, before) = std::mem::replace(&mut self.counted, (Instant::now(), operations));
        let (earlier, since) = (self.watched.min(TRAFFIC_MEMORY), self.counted.0 - then);
        let all =
            self.per_second * earlier.as_secs_f64() + operations.saturating_sub(before) as f64;
        self.watched = earlier + since;
        self.per_second = all / self.watched.as_secs_f64();
        MOST_RESTS.min(self.per_second / OPERATIONS_PER_SECOND_PER_REST)
    }
}

impl Courtesy {
    fn begin(&self, engine: Rc<dyn Engine>) {
        let operations_seen = engine.short_operations();
        let counted = (Instant::now(), operations_seen);
        let traffic = Traffic { per_second: 0.0, counted, watched: LONGEST_REST };
        let debt = Debt { engine, operations_seen, owed: Duration::ZERO, factor: 1, traffic };
        self.0.replace(Some(Box::new(debt)));
    }

    /// For a worker that writes.
    pub fn give_way_for_longer(&self) {
        self.0.borrow_mut().iter_mut().for_each(|it| it.factor = WRITERS_FACTOR);
    }

    /// A worker rests, for the longer the more short transactions its shard has had. Each breath includes this.
    pub async fn give_way(&self) {
        let rest = self.0.borrow_mut().as_deref_mut().and_then(|debt| {
            let Debt { engine, operations_seen: seen, owed, factor, .. } = debt;
            let before = std::mem::replace(seen, engine.short_operations());
            let more = u32::try_from(seen.saturating_sub(before)).unwrap_or(u32::MAX);
            *owed = LONGEST_REST.min(*owed + REST_PER_OPERATION * more);
            (*owed >= SHORTEST_REST).then(|| std::mem::take(owed) * *factor)
        });
        if let Some(rest) = rest {
            Box::pin(tokio::time::sleep(rest)).await;
        }
    }

    fn rests_for_traffic(&self) -> f64 {
        self.0
            .borrow_mut()
            .as_mut()
            .map_or(0.0, |it| it.traffic.rests(it.engine.short_operations()))
    }

    /// If so, a worker that loads keeps its commits small, since short ones queue behind them.
    pub fn is_among_short_transactions(&self) -> bool {
        self.rests_for_traffic() >= 1.0
    }

    /// For a worker that has sent off a commit of so many bytes.
    pub async fn rest_after_loading(&self, bytes: usize) {
        let rest = COST_PER_LOADED_BYTE.mul_f64(bytes as f64 * self.rests_for_traffic());
        if rest >= SHORTEST_REST {
            tokio::time::sleep(rest).await;
        }
    }
}

impl Transaction {
    pub fn courtesy(&self) -> &Courtesy {
        &self.0.courtesy
    }

    /// For a new transaction. It then reads at `snapshot`, which `leader` holds.
    pub async fn assist(&self, leader: TransactionId, snapshot: Timestamp) -> Result<()> {
        self.request(Request::Assist(leader)).await?;
        let snapshot = if planted!(sql_worker_takes_own_snapshot) {
            self.take_snapshot().await?
        } else {
            snapshot
        };
        self.0.courtesy.begin(self.0.engine.clone());
        let state = &mut *self.state();
        (state.isolation, state.snapshot) = (Isolation::RepeatableRead, Some(snapshot));
        Ok(())
    }

    /// See [`Request::Cut`].
    pub async fn cut(&self, spans: Vec<Span>) -> Result<Vec<Vec<Span>>> {
        match self.request(Request::Cut(spans)).await? {
            Reply::Cut(pieces) => Ok(pieces),
            reply => unreachable!("{reply:?} to a cut"),
        }
    }
}

impl View {
    /// Whether it sees anything in a tree that a worker at its snapshot would not.
    pub fn sees_own_writes_in(&self, tree: TreeId) -> bool {
        let (step, all) = (self.step(), KeyRange::default());
        self.may_see_spilled(tree, &all)
            || (self.transaction().state().buffer.range(tree, &all))
                .any(|(_, slot)| slot.visible_at(step).is_some())
    }
}
