//! A consumer checks every transaction of a busy bank against the ones before, while processes fail.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use rand::prelude::*;
use tidepool_testbed::postgres::NoTls;
use tidepool_testbed::{Cluster, eventually, rows};

use super::Consumer;
use crate::start;

const ACCOUNTS: i64 = 20;

/// What the consumer has made of the stream.
struct Books {
    balances: BTreeMap<i64, i64>,
    /// Each transaction's lines, by where it ends.
    seen: BTreeMap<u64, Vec<(u64, String)>>,
}

fn numbers(line: &str) -> Vec<i64> {
    line.split("]:").skip(1).map(|rest| rest.split(' ').next().unwrap().parse().unwrap()).collect()
}

impl Books {
    /// A transaction may come again, but then just as it did before.
    fn enter(&mut self, end: u64, lines: Vec<(u64, String)>) {
        if self.seen.last_key_value().is_some_and(|(last, _)| end <= *last) {
            return assert_eq!(self.seen.get(&end), Some(&lines));
        }
        let [debit, credit, transfer] = [1, 2, 3].map(|at| numbers(&lines[at].1));
        let [_, from, to, amount] = transfer[..] else { panic!("{lines:?}") };
        for (account, change, row) in [(from, -amount, debit), (to, amount, credit)] {
            let balance = self.balances.entry(account).or_default();
            *balance += change;
            assert_eq!(row, [account, *balance], "{lines:?}");
        }
        assert!(lines.len() == 4 && lines[1..].is_sorted_by(|one, next| one.0 < next.0));
        self.seen.insert(end, lines);
    }

    /// Reads until it has so many transactions, and confirms some of them.
    fn follow(&mut self, consumer: &mut Consumer, goal: usize) {
        let mut lines = Vec::new();
        while self.seen.len() < goal {
            match consumer.next().expect("the stream goes on") {
                (_, line) if line.is_empty() => {}
                (end, line) if line == "COMMIT" => {
                    self.enter(end, std::mem::take(&mut lines));
                    if self.seen.len().is_multiple_of(97) {
                        consumer.confirm(end);
                    }
                }
                line => lines.push(line),
            }
        }
    }

    fn follow_at(&mut self, cluster: &Cluster, node: u16, more: usize) -> Consumer {
        let mut consumer = None;
        eventually("the slot is free", || {
            consumer = Consumer::connect(cluster, node)
                .start("books")
                .inspect_err(|it| assert_eq!(it, "ERROR 55006"))
                .ok();
            consumer.is_some()
        });
        let mut consumer = consumer.unwrap();
        self.follow(&mut consumer, self.seen.len() + more);
        consumer
    }
}

fn keep_paying(cluster: &Cluster, seed: u16, stop: &AtomicBool) {
    let (config, mut random) = (cluster.config(seed % 3), StdRng::seed_from_u64(seed.into()));
    while !stop.load(Relaxed) {
        let Ok(mut client) = config.connect(NoTls) else {
            std::thread::sleep(Duration::from_millis(50));
            continue;
        };
        let mut pay = || {
            let (from, amount) =
                (random.random_range(0..ACCOUNTS / 2), random.random_range(-99..99));
            let to = random.random_range(ACCOUNTS / 2..ACCOUNTS);
            client.batch_execute(&format!(
                "UPDATE accounts SET balance = balance - ({amount}) WHERE id = {from};
                 UPDATE accounts SET balance = balance + ({amount}) WHERE id = {to};
                 INSERT INTO transfers VALUES (DEFAULT, {from}, {to}, {amount})"
            ))
        };
        while !stop.load(Relaxed) && pay().is_ok() {}
    }
}

#[test]
fn no_transaction_is_lost_torn_or_out_of_order_whatever_fails() {
    let cluster = start("--nodes 3");
    rows(
        &mut cluster.connect(0),
        &format!(
            "CREATE TABLE accounts (id int PRIMARY KEY, balance bigint); INSERT INTO accounts SELECT generate_series(0, {ACCOUNTS}), 0;
             CREATE TABLE transfers (id bigserial PRIMARY KEY, source int, target int, amount int)"
        ),
    );
    rows(
        &mut cluster.connect(0),
        "SELECT pg_create_logical_replication_slot('books', 'test_decoding')",
    );
    let (mut books, stop) =
        (Books { balances: BTreeMap::new(), seen: BTreeMap::new() }, AtomicBool::new(false));
    std::thread::scope(|scope| {
        let (cluster, stop) = (&cluster, &stop);
        (0..6).for_each(|seed| drop(scope.spawn(move || keep_paying(cluster, seed, stop))));
        let steps = scope.spawn(|| {
            // Whichever of them keeps the feed, and whichever serves the slot.
            for node in 0..3 {
                let _consumer = books.follow_at(cluster, node, 200);
                cluster.kill(&format!("node{node}"));
                books.follow_at(cluster, (node + 1) % 3, 200);
                cluster.up();
            }
            for name in ["node1", "store0"] {
                cluster.pause(name);
                let stored = rows(&mut cluster.connect(0), "SELECT count(*) FROM transfers")[0]
                    .parse::<usize>()
                    .unwrap();
                books.follow_at(cluster, 0, stored + 200 - books.seen.len());
                cluster.resume(name);
                cluster.wait_until_ready(name);
            }
            for stop_all in [Cluster::kill_all, Cluster::down] {
                let _consumer = books.follow_at(cluster, 2, 200);
                stop_all(cluster);
                cluster.up();
            }
        });
        let outcome = steps.join();
        stop.store(true, Relaxed);
        outcome.unwrap()
    });
    let mut client = cluster.connect(0);
    let stored = rows(&mut client, "SELECT count(*) FROM transfers")[0].parse::<usize>().unwrap();
    books.follow_at(&cluster, 1, stored - books.seen.len());
    let balances = Vec::from_iter(
        books
            .balances
            .iter()
            .filter(|it| *it.1 != 0)
            .map(|(id, balance)| format!("{id}|{balance}")),
    );
    assert_eq!(
        rows(&mut client, "SELECT * FROM accounts WHERE balance <> 0 ORDER BY id"),
        balances
    );
    let end = books.seen.last_key_value().unwrap().0;
    assert_eq!(rows(&mut client, "SELECT pg_current_wal_lsn() - '0/0'"), [end.to_string()]);
}
