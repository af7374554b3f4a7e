//! Random transactions that spill, played alike on PostgreSQL and on a cluster.
//!
//! Each draws its memory at random, so that rows spill, come back and spill again, and the stores
//! stall now and then, so that batches are late. A second client reads and writes beside it, a third
//! keeps an old snapshot, and others watch for a value that is never committed. Every answer and
//! the final tables must be PostgreSQL's, and each index must agree with its table.
//!
//! The documents allow one difference, and so does this: a transaction that spills may hold more locks.

mod statements;

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use statements::{SCHEMA, Statements, TABLES};
use tidepool_testbed::{Cluster, PASSWORD, Postgres, RawClient};

use crate::start;
use crate::switches::unusual_clusters;

const TRANSACTIONS: usize = 6;
const STEPS: usize = 25;
const STALL: Duration = Duration::from_millis(30);

#[derive(Clone, Copy, Debug)]
enum Who {
    Batch,
    Teller,
    Reporter,
}

struct Play {
    seed: u64,
    forces_workers: bool,
    statements: Statements,
    /// For each of [`Who`], a connection to tidepool and one to PostgreSQL.
    clients: [[RawClient; 2]; 3],
    story: Vec<String>,
}

/// What the open transaction has done.
#[derive(Default)]
struct Batch {
    savepoints: usize,
    cursors: usize,
    is_repeatable: bool,
    has_reporter: bool,
    has_closed_tables: bool,
}

fn has_failed(answer: &[String]) -> bool {
    answer.last().is_some_and(|line| line.starts_with("ERROR"))
}

fn connect(port: u16, user: &str, seed: u64) -> RawClient {
    let parameters = [("user", user), ("search_path", &format!("s{seed}"))];
    RawClient::log_in_with(port, PASSWORD, &parameters).unwrap()
}

impl Play {
    fn new(seed: u64, forces_workers: bool, cluster: &Cluster, postgres: &Postgres) -> Play {
        let clients = [0, 1, 2].map(|node| {
            [(cluster.port(node), "tidepool"), (postgres.port(), "postgres")]
                .map(|(port, user)| connect(port, user, seed))
        });
        let statements = Statements::new(SmallRng::seed_from_u64(seed));
        let mut play = Play { seed, forces_workers, statements, clients, story: Vec::new() };
        play.both(Who::Batch, &format!("CREATE SCHEMA s{seed}; {SCHEMA}"));
        play
    }

    fn chance(&mut self, odds: f64) -> bool {
        self.statements.random.random_bool(odds)
    }

    /// `side` is 0 for tidepool.
    fn ask(&mut self, who: Who, side: usize, sql: &str, input: Option<&str>) -> Vec<String> {
        let client = self.clients[who as usize][side].query(sql);
        if let Some(input) = input {
            client.message(b'd', input.as_bytes()).message(b'c', &[]);
        }
        let mut answer = client.lines();
        answer.retain(|line| !line.starts_with("NOTICE"));
        if side == 0 {
            self.story.push(format!("{who:?}: {sql}; -- {:?}", answer.last()));
        }
        answer
    }

    #[track_caller]
    fn require(&self, holds: bool, complaint: impl FnOnce() -> String) {
        assert!(holds, "{}\nseed {}: {}", self.story.join("\n"), self.seed, complaint());
    }

    fn compare(&mut self, who: Who, sql: &str, input: Option<&str>, ours: &[String]) {
        let theirs = self.ask(who, 1, sql, input);
        self.require(ours == theirs, || format!("\n  tidepool {ours:?}\nPostgreSQL {theirs:?}"));
    }

    fn both(&mut self, who: Who, sql: &str) -> Vec<String> {
        let ours = self.ask(who, 0, sql, None);
        self.compare(who, sql, None, &ours);
        ours
    }

    fn set_memory(&mut self, who: Who) {
        let memory = [0, 1, 4, 8, 16, 32, 64].choose(&mut self.statements.random).unwrap();
        let has_workers =
            if self.forces_workers && [1, 8, 64].contains(memory) { "on" } else { "off" };
        let sql = format!(
            "SET tidepool.transaction_memory = '{memory}kB'; SET debug_parallel_query = {has_workers}"
        );
        self.ask(who, 0, &sql, None);
    }

    fn transaction(&mut self) {
        let (is_repeatable, has_reporter) = (self.chance(0.2), self.chance(0.4));
        let mut batch = Batch { is_repeatable, has_reporter, ..Batch::default() };
        let report_at = self.statements.random.random_range(0..STEPS);
        self.ask(
            Who::Batch,
            0,
            "RESET tidepool.transaction_memory; RESET debug_parallel_query",
            None,
        );
        let level = if is_repeatable { "REPEATABLE READ" } else { "READ COMMITTED" };
        self.both(Who::Batch, &format!("BEGIN ISOLATION LEVEL {level}; SELECT 1"));
        // Rows that are locked before the first spill are written again without waiting for batches.
        if !is_repeatable && self.chance(0.4) {
            self.both(Who::Batch, "SELECT FROM accounts FOR UPDATE");
        }
        self.set_memory(Who::Batch);
        let mut is_alive = true;
        for step in 0..STEPS {
            if has_reporter && step == report_at {
                self.both(Who::Reporter, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
            }
            is_alive = is_alive && self.step(&mut batch);
            if !batch.has_closed_tables && self.chance(0.25) {
                self.serve_customer(true);
            }
        }
        let commits = is_alive && self.chance(0.8);
        // After a foreign key's kind of lock, the last write is part of the commit itself.
        let ending = match (commits, self.chance(0.7)) {
            (true, true) => "SELECT FROM gauge FOR KEY SHARE; UPDATE gauge SET level = 0; COMMIT",
            (true, false) => "UPDATE gauge SET level = 0; COMMIT",
            (false, _) => "ROLLBACK",
        };
        self.both(Who::Batch, ending);
        let all = "SELECT id FROM accounts ORDER BY id FOR UPDATE SKIP LOCKED";
        self.both(Who::Teller, all);
        self.serve_customer(false);
        if has_reporter {
            self.finish_report();
        }
        for table in TABLES {
            self.both(Who::Teller, &format!("SELECT t FROM {table} t ORDER BY t"));
            let check = format!("SELECT tidepool_check_table('{table}')");
            let verdict = self.ask(Who::Teller, 0, &check, None);
            self.require(verdict == ["(NULL)", "SELECT 1"], || format!("{verdict:?}"));
        }
    }

    /// Returns whether the transaction can go on.
    fn step(&mut self, batch: &mut Batch) -> bool {
        let draw = self.statements.random.random_range(0..100);
        let earlier = |count: usize| draw * 7 % count;
        let (mut input, statements) = (None, &mut self.statements);
        let sql = match draw {
            0..14 => {
                batch.savepoints += 1;
                format!("SAVEPOINT s{}", batch.savepoints)
            }
            14..26 if batch.savepoints > 0 => {
                batch.savepoints -= usize::from(draw % 2 == 0).min(batch.savepoints - 1);
                format!("ROLLBACK TO s{}", batch.savepoints)
            }
            26..28 if batch.savepoints > 0 => {
                batch.savepoints = earlier(batch.savepoints);
                format!("RELEASE s{}", batch.savepoints + 1)
            }
            28..38 => format!("DO $$ {} $$", statements.block(2)),
            38..47 => statements.lock(),
            47..57 => statements.read(),
            57..59 => {
                batch.cursors += 1;
                format!("DECLARE c{} CURSOR FOR {}", batch.cursors, statements.read_of_accounts())
            }
            59..63 if batch.cursors > 0 => format!("FETCH 20 FROM c{}", 1 + earlier(batch.cursors)),
            63..66 => {
                let (sql, lines) = statements.copy();
                input = Some(lines);
                sql
            }
            66..69 if !batch.is_repeatable && !batch.has_reporter => {
                batch.has_closed_tables = true;
                // The two differ in which open cursors make DDL fail with 55006.
                format!("CLOSE ALL; {}", statements.bulk_step())
            }
            69..76 => {
                let (lasting, undone) = (statements.rewrite(), statements.rewrite());
                let undone = format!("SAVEPOINT t; {undone}; ROLLBACK TO t; RELEASE t");
                format!("UPDATE gauge SET level = -1; {lasting}; {undone}")
            }
            _ => statements.write(),
        };
        let ours = self.ask(Who::Batch, 0, &sql, input.as_deref());

        self.compare(Who::Batch, &sql, input.as_deref(), &ours);
        if has_failed(&ours) && batch.savepoints > 0 {
            self.both(Who::Batch, &format!("ROLLBACK TO s{}", batch.savepoints));
        }
        !has_failed(&ours) || batch.savepoints > 0
    }

    /// The second client never waits. If it gets a row on tidepool, it must get it on PostgreSQL.
    fn serve_customer(&mut self, may_be_refused: bool) {
        let read = self.statements.read();
        self.both(Who::Teller, &read);
        let (strength, write) = *[
            ("NO KEY UPDATE", "UPDATE accounts SET balance = balance + 1 WHERE id = $1"),
            ("NO KEY UPDATE", "UPDATE accounts SET balance = balance WHERE id = $1"),
            ("KEY SHARE", "INSERT INTO entries VALUES (-<fresh>, 1, $1)"),
            ("SHARE", "SELECT * FROM accounts WHERE id = $1"),
        ]
        .choose(&mut self.statements.random)
        .unwrap();
        let (id, write) = (self.statements.fill("<id>"), self.statements.fill(write));
        self.set_memory(Who::Teller);
        let lock = format!("BEGIN; SELECT * FROM accounts WHERE id = {id} FOR {strength} NOWAIT");
        let ours = self.ask(Who::Teller, 0, &lock, None);
        if may_be_refused && ours.last().is_some_and(|line| line == "ERROR 55P03") {
            self.ask(Who::Teller, 0, "ROLLBACK", None);
            return;
        }
        self.compare(Who::Teller, &lock, None, &ours);
        if ours.last().is_some_and(|line| line == "SELECT 1") {
            self.both(Who::Teller, &write.replace("$1", &id));
        }
        self.both(Who::Teller, "COMMIT");
    }

    /// The old snapshot still reads the same, and may not write a row that has changed since.
    fn finish_report(&mut self) {
        let read = self.statements.read_of_accounts();
        self.both(Who::Reporter, &read);
        for _ in 0..5 {
            let write = "SAVEPOINT s; UPDATE accounts SET balance = 5 WHERE id = <id>";
            let write = self.statements.fill(write);
            let ours = self.ask(Who::Reporter, 0, &write, None);
            self.compare(Who::Reporter, &write, None, &ours);
        }
        self.both(Who::Reporter, "COMMIT");
    }
}

/// Repeats `chore` for as long as `work` runs, or until that has failed.
fn beside(mut chore: impl FnMut() + Send, work: impl FnOnce()) {
    struct Stop<'a>(&'a AtomicBool);
    impl Drop for Stop<'_> {
        fn drop(&mut self) {
            self.0.store(true, Relaxed);
        }
    }
    let is_over = AtomicBool::new(false);
    std::thread::scope(|threads| {
        let _stop = Stop(&is_over);
        threads.spawn(|| {
            while !is_over.load(Relaxed) {
                chore();
            }
        });
        work();
    });
}

fn play(seed: u64, forces_workers: bool, cluster: &Cluster, postgres: &Postgres) {
    let mut play = Play::new(seed, forces_workers, cluster, postgres);
    let mut watcher = connect(cluster.port(1 + seed as u16 % 2), "tidepool", seed);
    let watch = move || {
        let lowest = watcher.query("SELECT lowest_level()").lines();
        assert_eq!(lowest, ["(0)", "SELECT 1"], "seed {seed}: a level that was never committed");
    };
    beside(watch, || (0..TRANSACTIONS).for_each(|_| play.transaction()));
}

#[test]
fn random_large_transactions_come_out_as_on_postgres() {
    play_all_seeds(false);
}

#[test]
fn so_do_those_in_which_workers_take_turns_with_their_leader() {
    play_all_seeds(true);
}

#[test]
fn so_do_they_with_other_shortcuts() {
    let postgres = Postgres::start();
    for (seed, cluster) in (0..).zip(unusual_clusters("--nodes 3")) {
        play(seed, seed % 2 == 1, &cluster, &postgres);
    }
}

/// `TIDEPOOL_SEEDS`, such as `100..200`, asks for others.
fn play_all_seeds(forces_workers: bool) {
    const THREADS: usize = 3;
    let seeds = std::env::var("TIDEPOOL_SEEDS").map_or(0..24, |range| {
        let (first, end) = range.split_once("..").expect("a range");
        first.parse().unwrap()..end.parse().unwrap()
    });
    let (postgres, cluster) = (&Postgres::start(), &start("--nodes 3"));
    let stall = || {
        let stores = ["store0", "store1"];
        stores.iter().for_each(|store| cluster.pause(store));
        std::thread::sleep(STALL);
        stores.iter().for_each(|store| cluster.resume(store));
        std::thread::sleep(3 * STALL);
    };
    beside(stall, || {
        std::thread::scope(|threads| {
            for first in 0..THREADS {
                let share = seeds.clone().skip(first).step_by(THREADS);
                threads.spawn(move || {
                    share.for_each(|seed| play(seed, forces_workers, cluster, postgres))
                });
            }
        });
    });
}
