//! What a commit costs the coordinator's thread, which sets a ceiling for the whole cluster.
//!
//!     cargo bench -p tidepool-node --bench coordinator [-- COMMITS_A_SECOND [ROLE]]
//!
//! 24 nodes move in lockstep on a made-up clock, so that any rate can be offered. Sockets and stores cost nothing here.

#[allow(dead_code, reason = "the scenarios use the rest")]
#[path = "../tests/scenarios/cluster.rs"]
mod cluster;

use std::time::Duration;

use tidepool_base::{Change, Edit, Field, Increment, Row, TransactionId, TreeId};
use tidepool_protocol::{
    Commit, Draw, EngineError, LockMode, Premise, Reply, Request, RowKey, SequenceCall, Values,
    Write,
};

use crate::cluster::{Cluster, commit, key, put, value_of};

const NODES: u32 = 24;
const ACCOUNTS: u32 = 200_000;
const HOT_ACCOUNTS: u32 = 256;
const SEQUENCE: TreeId = TreeId(77);
const STEPS_A_SECOND: u32 = 1000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Role {
    Timestamps,
    OrderedIds,
    RankedIds,
    Sequencer,
}

struct Payment {
    id: TransactionId,
    role: Role,
    account: u32,
    began: u64,
}

fn main() {
    let mut arguments = std::env::args().skip(1).filter(|it| !it.starts_with('-'));
    let (rate, wanted) = (arguments.next(), arguments.next());
    let rate = rate.map_or(1_000_000, |it| it.parse().expect("a number of commits a second"));
    for role in [Role::Timestamps, Role::Sequencer, Role::OrderedIds, Role::RankedIds] {
        if wanted.as_ref().is_none_or(|it| *it == format!("{role:?}")) {
            measure(role, rate);
        }
    }
}

/// The rate rises for a second, and is measured in the next.
fn measure(role: Role, rate: u32) {
    let mut cluster = open_bank();
    let (mut running, mut number) = (Vec::new(), 0u32);
    let (mut costs, mut hops) = (Vec::new(), Vec::new());
    let in_a_step = rate.div_ceil(STEPS_A_SECOND);
    for step in 0..2 * STEPS_A_SECOND {
        for _ in 0..in_a_step * step.min(STEPS_A_SECOND) / STEPS_A_SECOND {
            number += 1;
            running.push(Payment::begin(&mut cluster, role, number));
        }
        cluster.step();
        let (cost, steps) = (std::mem::take(&mut cluster.time_in_first_node), cluster.steps);
        let done = running.extract_if(.., |payment| payment.advance(&mut cluster));
        let took = Vec::from_iter(done.map(|payment| steps - payment.began));
        if step >= STEPS_A_SECOND {
            hops.extend(took);
            costs.push(cost);
        }
    }
    // The median is not disturbed by other programs.
    costs.sort_unstable();
    hops.sort_unstable();
    let cost = costs[costs.len() / 2] / in_a_step;
    println!(
        "{role:?}: {cost:.2?} a commit, so at most {:.1} million a second; {} hops, and {} at p99; {}% forwarded, {} ranks lost",
        1e-6 / cost.as_secs_f64(),
        hops[hops.len() / 2],
        hops[hops.len() * 99 / 100],
        100 * cluster.count(|it| it.forwarded_commits) / cluster.count(|it| it.commits),
        cluster.count(|it| it.lost_ranks),
    );
}

fn one_more() -> Increment {
    Increment { edits: [Edit::Add { column: 0, amount: 1.into() }].into(), guards: Vec::new() }
}

fn open_bank() -> Cluster {
    let mut cluster = Cluster::start(1, |config| {
        config.cache.checkpoint_lag = tidepool_cache::Config::default().checkpoint_lag;
    });
    cluster.spreads_homes = true;
    cluster.replace(&[], 2..=NODES);
    cluster.commit(2, (0..ACCOUNTS).map(|account| put(account, 0)));
    let stocker = cluster.begin(2);
    let answer = cluster.ask(stocker, Request::Sequence(SEQUENCE, SequenceCall::Draw(1)));
    let Ok(Reply::Dispensed(empty)) = answer else { panic!("{answer:?} to a draw") };
    let values = Values { next: ACCOUNTS.into(), step: 1, count: 1 << 30 };
    let stock = Request::Sequence(SEQUENCE, SequenceCall::Stock(empty.generation, 0, values));
    cluster.ask(stocker, stock).expect("it takes the values");
    cluster.end(stocker);
    cluster.rest();
    cluster.time_in_first_node = Duration::ZERO;
    cluster
}

impl Payment {
    /// The coordinator has no clients.
    fn begin(cluster: &mut Cluster, role: Role, number: u32) -> Payment {
        let id = cluster.begin(2 + number % (NODES - 1));
        let scattered = number.wrapping_mul(0x9e37_79b9) >> 8;
        let (any, hot) =
            (scattered % ACCOUNTS, scattered % HOT_ACCOUNTS * (ACCOUNTS / HOT_ACCOUNTS));
        let request = match role {
            Role::Timestamps => commit([put(any, number.into())]),
            Role::OrderedIds => Request::Sequence(SEQUENCE, SequenceCall::Draw(1)),
            Role::RankedIds => Request::Rank {
                early: Some(Draw { sequence: SEQUENCE, most: 1 }),
                later: Vec::new(),
            },
            Role::Sequencer => {
                let premise = Premise::successor(Some(one_more().into()), false);
                Request::Acquire(vec![(key(hot), LockMode::NoKeyUpdate, premise)])
            }
        };
        cluster.submit(id, request);
        Payment { id, role, account: hot, began: cluster.steps }
    }

    /// A busy payer, and a payee that is seldom another's.
    fn shared_rows(&self) -> impl Iterator<Item = RowKey> {
        let payee = (self.id.number as u32 * NODES + self.id.node.0).wrapping_mul(0x9e37_79b9);
        let accounts = [self.account, (payee >> 8) % ACCOUNTS];
        accounts.into_iter().filter(|_| self.role == Role::RankedIds).map(key)
    }

    /// Says whether it is over.
    fn advance(&self, cluster: &mut Cluster) -> bool {
        let now = cluster.now;
        let next = match cluster.node(self.id.node.0).take_reply(now, self.id) {
            None => return false,
            Some(Ok(Reply::Committed)) => {
                cluster.end(self.id);
                return true;
            }
            Some(Ok(Reply::Dispensed(drawn))) => {
                // As long as a row of payday's history.
                let row = Row::from_iter([Field::Integer(1 << 40); 6]);
                let (change, id) = (Change::Put(row), drawn.values.next as u32);
                let add = |row| Write {
                    row,
                    change: Change::Edit(one_more().edits),
                    claim: Premise::Held,
                };
                commit(self.shared_rows().map(add).chain([Write { change, ..put(id, 0) }]))
            }
            Some(Ok(Reply::Noted)) => {
                let share = |row| (row, LockMode::NoKeyUpdate, Premise::escrow(one_more()));
                Request::Acquire(self.shared_rows().map(share).collect())
            }
            Some(Ok(Reply::Locked(_))) if self.role == Role::RankedIds => {
                Request::Sequence(SEQUENCE, SequenceCall::Draw(1))
            }
            // The count of lost ranks has it.
            Some(Err(EngineError::Cascade)) => {
                cluster.end(self.id);
                return true;
            }
            Some(Ok(Reply::Locked(rows))) => {
                let row = rows[0].as_ref().and_then(|it| it.row.as_deref()).expect("it exists");
                let write = Write { claim: Premise::Held, ..put(self.account, value_of(row) + 1) };
                Request::Commit(Commit {
                    writes: vec![write],
                    may_pass_on: true,
                    ..Commit::default()
                })
            }
            Some(other) => panic!("{other:?} to a payment"),
        };
        cluster.submit(self.id, next);
        false
    }
}
