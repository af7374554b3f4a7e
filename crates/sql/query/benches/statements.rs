//! What the statements of a transfer and of its audit cost in this crate, on the in-memory engine.
//!
//! ```text
//! cargo bench -p tidepool-query
//! ```

#[allow(dead_code)]
#[path = "../tests/sql/connection.rs"]
mod connection;

use std::hint::black_box;
use std::sync::Arc;
use std::time::Instant;

use connection::{Connection, Database, block_on};
use tidepool_query::{Execution, Host, Plan};
use tidepool_txn::Isolation;
use tidepool_types::Value;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ROWS: i64 = 200_000;
const SCHEMA: [&str; 3] = [
    "CREATE TABLE accounts (id bigint PRIMARY KEY, branch integer NOT NULL, holder text NOT NULL,
        balance bigint NOT NULL CHECK (balance >= 0))",
    "CREATE TABLE transfers (id bigserial PRIMARY KEY, src bigint NOT NULL, dst bigint NOT NULL,
        amount bigint NOT NULL, fee bigint NOT NULL, branch integer NOT NULL,
        at timestamptz NOT NULL DEFAULT now())",
    "CREATE INDEX ON transfers (src, id)",
];
const DEBIT: &str = "UPDATE accounts SET balance = balance - $1 WHERE id = $2";

fn main() {
    let connection = &mut Database::new().connect();
    SCHEMA.into_iter().for_each(|sql| drop(connection.rows(sql)));
    let numbers = format!("generate_series(1, {ROWS}) i");
    connection.rows(&format!(
        "INSERT INTO accounts SELECT i, i % 300, repeat('x', 64), 1e10 FROM {numbers}"
    ));
    connection.rows(&format!(
        "INSERT INTO transfers SELECT -i, i * 97, i * 89, i % 5000, 0, 0 FROM {numbers}"
    ));

    short(connection, "increment, assumed", DEBIT, true);
    short(
        connection,
        "insert, assumed",
        "INSERT INTO transfers (src, dst, amount, fee, branch) VALUES ($1, $2, $3, $4, $5)",
        true,
    );
    short(connection, "update, with its lock", DEBIT, false);
    short(connection, "select, with its read", "SELECT balance FROM accounts WHERE id = $1", false);
    for (name, sql) in [
        ("count", "SELECT count(*) FROM transfers"),
        (
            "audit of accounts",
            "SELECT sum(balance - 10000000000), sum((id % 1009) * (balance - 10000000000)) FROM accounts",
        ),
        (
            "audit of transfers",
            "SELECT count(*), sum(fee), sum((dst % 1009) * amount - (src % 1009) * (amount + fee)) FROM transfers",
        ),
        ("grouping", "SELECT branch, sum(balance) FROM accounts GROUP BY 1"),
        ("join by key", "SELECT count(*) FROM transfers t JOIN accounts a ON a.id = t.amount"),
        ("sort", "SELECT id FROM transfers ORDER BY amount OFFSET 199999"),
    ] {
        report(name, "row", ROWS, || drop(connection.rows(sql)));
    }

    connection.begin(Isolation::ReadCommitted);
    let (statement, environment) =
        (tidepool_query::parse(DEBIT).unwrap(), connection.environment());
    report("parse", "statement", 2000, || {
        (0..2000).for_each(|_| drop(black_box(tidepool_query::parse(DEBIT))))
    });
    report("bind and plan", "statement", 2000, || {
        (0..2000)
            .for_each(|_| drop(black_box(Plan::new(&statement[0].node, &environment, &[], None))));
    });
}

/// Four statements to a transaction, which is rolled back.
fn short(connection: &mut Connection, name: &str, sql: &str, speculates: bool) {
    connection.begin(Isolation::ReadCommitted);
    let plan = block_on(connection.plan(&tidepool_query::parse(sql).unwrap()[0].node)).unwrap();
    report(name, "statement", 100_000, || {
        for first in (0..100_000).step_by(4) {
            let transaction = connection.begin(Isolation::ReadCommitted);
            if speculates {
                transaction.speculate();
            }
            (first..first + 4)
                .for_each(|number| block_on(once(connection, &plan, 1 + number % 64)));
        }
    });
}

async fn once(connection: &mut Connection, plan: &Arc<Plan>, number: i64) {
    let parameters = &[(); 5].map(|()| Value::Int(number))[..plan.parameters().len()];
    if plan.columns().is_none() {
        assert_eq!(plan.run(connection, parameters).await.unwrap(), 1);
    } else {
        let mut execution = Execution::new(plan.clone(), parameters.to_vec());
        while execution.next(connection).await.unwrap().is_some() {}
    }
}

/// The best of seven runs.
fn report(name: &str, unit: &str, count: i64, mut work: impl FnMut()) {
    let timed = |_| {
        let started = Instant::now();
        work();
        started.elapsed()
    };
    let best = (0..7).map(timed).min().unwrap_or_default();
    println!("{name:24} {:7.0} ns a {unit}", best.as_nanos() as f64 / count as f64);
}
