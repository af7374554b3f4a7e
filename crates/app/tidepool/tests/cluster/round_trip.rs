//! One ledger moves in and back under payments. Each command is stopped at each of its steps, and run once too often.

use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::thread::JoinHandle;
use std::time::Duration;

use tidepool_testbed::postgres::{Config, NoTls};
use tidepool_testbed::{Background, Client, eventually, fail, succeed};

use crate::import_differences::{CUT_OVER, assert_names, from_18};
use crate::importing::Move;
use crate::way_back::PAYMENTS;

const LEDGER: &str = "CREATE USER boss SUPERUSER PASSWORD 'secret';
    CREATE TABLE accounts (id int PRIMARY KEY, balance bigint NOT NULL); INSERT INTO accounts VALUES (0, 0), (1, 0);
    CREATE TABLE postings (id bigserial PRIMARY KEY, account int REFERENCES accounts) PARTITION BY RANGE (id);
    CREATE TABLE postings_1 PARTITION OF postings FOR VALUES FROM (0) TO (1000000);
    CREATE FUNCTION book() RETURNS trigger LANGUAGE plpgsql
    AS 'BEGIN UPDATE public.accounts SET balance = balance + 1 WHERE id = NEW.account; RETURN NULL; END';
    CREATE TRIGGER book AFTER INSERT ON postings FOR EACH ROW EXECUTE FUNCTION book();
    ALTER TABLE postings ENABLE ALWAYS TRIGGER book; GRANT ALL ON accounts, postings, postings_id_seq TO app";

const IS_CLOSED: &str = "SELECT 1 FROM pg_db_role_setting
    WHERE setrole = 0 AND 'default_transaction_read_only=on' = ANY (setconfig)";
const IS_FENCED: &str = "SELECT 1 FROM pg_trigger WHERE tgname = 'tidepool_fence'";
const HAS_A_SLOT: &str = "SELECT 1 FROM pg_replication_slots";

fn has_note(name: &str) -> String {
    format!("SELECT 1 FROM pg_db_role_setting WHERE setconfig::text ~ 'tidepool_import.{name}='")
}

/// It asks again if a closing ends its session.
fn finds(side: &Config, sql: &str) -> bool {
    let mut answer = None;
    eventually("it answers", || {
        answer = side.connect(NoTls).and_then(|mut it| it.query(sql, &[])).ok();
        answer.is_some()
    });
    answer.is_some_and(|rows| !rows.is_empty())
}

/// Pays on one side whenever that lets it, whatever the other does.
struct Payer {
    confirmed: Arc<AtomicUsize>,
    receipts: JoinHandle<Vec<i64>>,
}

impl Payer {
    fn start(side: &Config, account: usize, is_over: &Arc<AtomicBool>) -> Payer {
        let (mut side, is_over, confirmed) =
            (side.clone(), is_over.clone(), Arc::<AtomicUsize>::default());
        side.user(["app", "boss"][account]).password("secret");
        let pay = move |client: &mut Client| {
            let mut payment = client.build_transaction().read_only(false).start().ok()?;
            let sql = format!("INSERT INTO postings (account) VALUES ({account}) RETURNING id");
            let receipt: i64 = payment.query_one(&sql, &[]).ok()?.get(0);
            payment.commit().ok().map(|()| receipt)
        };
        let count = confirmed.clone();
        let receipts = std::thread::spawn(move || {
            let (mut receipts, mut session) = (Vec::new(), None);
            // A test that has failed lets go of the count.
            while !is_over.load(Relaxed) && Arc::strong_count(&count) > 1 {
                session = session.or_else(|| side.connect(NoTls).ok());
                match session.as_mut().and_then(pay) {
                    Some(receipt) => receipts.push(receipt),
                    None => session = None,
                }
                count.store(receipts.len(), Relaxed);
                std::thread::sleep(Duration::from_millis(50));
            }
            receipts
        });
        Payer { confirmed, receipts }
    }

    fn await_a_payment(&self) {
        let before = self.confirmed.load(Relaxed);
        eventually("a payment is confirmed", || self.confirmed.load(Relaxed) > before);
    }
}

/// A run may get further before the signal reaches it, and the same must hold then.
fn stop_at(it: &Move, command: &mut Command, is_killed: bool, mut is_there: impl FnMut() -> bool) {
    let mut run = Background::start(command);
    // It first undoes what the last one left.
    eventually("it begins", || run.has_ended() || !is_there());
    eventually("it reaches the step", || run.has_ended() || is_there());
    if !is_killed && !run.has_ended() {
        run.terminate();
        eventually("it stops", || run.has_ended());
    }
    drop(run);
    let closed_sides = usize::from(finds(&it.postgres.url("postgres").parse().unwrap(), IS_CLOSED))
        + usize::from(it.target_as("app").is_none());
    assert!(closed_sides == 1 || is_killed && closed_sides == 2, "{closed_sides} sides are closed");
}

#[test]
fn a_ledger_moves_in_and_back_though_each_step_is_interrupted() {
    let setup = format!("{PAYMENTS}; {LEDGER}");
    let it = &from_18(&setup).unwrap_or_else(|| Move::new(&setup));
    let (old, new) = (it.postgres.url("postgres").parse().unwrap(), it.cluster.config(0));
    let (on_source, on_target) = (|sql: &str| finds(&old, sql), |sql: &str| finds(&new, sql));
    let is_over = Arc::default();
    let mut payers = Vec::from(
        [(&old, 0), (&old, 1), (&new, 0)].map(|(side, who)| Payer::start(side, who, &is_over)),
    );

    stop_at(it, &mut it.import(&["--follow"]), true, || on_source(HAS_A_SLOT));
    drop(it.follow());
    let cut_over = || it.import(&[CUT_OVER, &["--way-back"]].concat());
    it.source("CREATE TABLE postings_2 PARTITION OF postings DEFAULT");
    it.source("CREATE INDEX late ON payments (amount)");
    assert_names(&fail(&mut cut_over()), &["schema has changed"]);
    it.source("DROP INDEX late");
    payers[..2].iter().for_each(Payer::await_a_payment);
    stop_at(it, &mut cut_over(), false, || on_source(IS_CLOSED));
    stop_at(it, &mut cut_over(), true, || on_source(IS_CLOSED));
    stop_at(it, &mut cut_over(), true, || on_source(IS_FENCED));
    stop_at(it, &mut cut_over(), true, || on_target(HAS_A_SLOT));
    stop_at(it, &mut cut_over(), true, || on_target(&has_note("cutover")));
    succeed(&mut cut_over());
    assert_names(&succeed(&mut cut_over()), &["done before"]);

    payers.push(Payer::start(&new, 1, &is_over));
    it.make_the_manuals_schema_changes();
    payers[2..].iter().for_each(Payer::await_a_payment);
    stop_at(it, &mut it.go_back(), false, || on_target(IS_CLOSED));
    stop_at(it, &mut it.go_back(), true, || on_target(IS_CLOSED));
    stop_at(it, &mut it.go_back(), true, || on_target(IS_FENCED));
    stop_at(it, &mut it.go_back(), true, || on_source(&has_note("returned")));
    succeed(&mut it.go_back());
    assert_names(&succeed(&mut it.go_back()), &["An earlier run has gone back"]);
    it.assert_same("TABLE lending.loans; SELECT * FROM lending.payments ORDER BY id");
    assert!(it.target_as("app").is_none() && !on_source(IS_FENCED) && !on_target(HAS_A_SLOT));

    payers[..2].iter().for_each(Payer::await_a_payment);
    is_over.store(true, Relaxed);
    let mut stored = it.source("SELECT id FROM postings");
    assert_eq!(it.source("SELECT sum(balance) FROM accounts"), [stored.len().to_string()]);
    for receipt in payers.into_iter().flat_map(|it| it.receipts.join().unwrap()) {
        let place = stored.iter().position(|id| *id == receipt.to_string());
        stored
            .swap_remove(place.unwrap_or_else(|| panic!("{receipt} is lost, or was given twice")));
    }
}
