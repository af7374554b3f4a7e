//! Operators that are used again, and those that take a quick way to an answer.

use tidepool_query::{Execution, Host};
use tidepool_txn::Isolation;
use tidepool_types::{Result, Value};

use crate::connection::{Connection, Database, block_on};

fn with_rows() -> Connection {
    let mut connection = Database::new().connect();
    for sql in [
        "CREATE TABLE t (i int PRIMARY KEY, k int, n numeric, s text UNIQUE)",
        "CREATE INDEX ON t (k, i)",
        "INSERT INTO t SELECT i, nullif(i * 37 % 23, 7), round(i * 7919 % 1000 / 7.0, i % 97 / 32), md5(i::text)
            FROM generate_series(1, 300) i",
        "CREATE TABLE p (i int PRIMARY KEY, k int) PARTITION BY RANGE (i)",
        "CREATE TABLE p0 PARTITION OF p FOR VALUES FROM (0) TO (100)",
        "CREATE TABLE p1 PARTITION OF p FOR VALUES FROM (100) TO (200)",
        "CREATE TABLE p2 PARTITION OF p DEFAULT",
        "CREATE INDEX ON p (k, i)",
        "INSERT INTO p SELECT i, k FROM t",
    ] {
        connection.rows(sql);
    }
    connection
}

async fn first_rows(
    mut execution: Execution,
    count: usize,
    host: &mut dyn Host,
) -> Result<Vec<Vec<Value>>> {
    let mut rows = Vec::new();
    while rows.len() < count
        && let Some(row) = execution.next(host).await?
    {
        rows.push(row.to_vec());
    }
    execution.close(host);
    Ok(rows)
}

#[test]
fn an_execution_inherits_nothing_from_the_last_wherever_that_stopped() {
    let connection = &mut with_rows();
    for sql in [
        "SELECT * FROM t WHERE i = $1",
        "SELECT k FROM t WHERE i = $1 FOR UPDATE",
        "SELECT i FROM t WHERE k = $1 ORDER BY i FOR UPDATE",
        "SELECT i FROM t WHERE s = md5($1::int::text)",
        "SELECT DISTINCT ON (k) k, i FROM t WHERE k >= $1 ORDER BY k, i",
        "SELECT k FROM t ORDER BY k + 0 OFFSET $1::int FETCH FIRST 2 ROWS WITH TIES",
        "SELECT k, count(DISTINCT n), sum(100 / (i - $1)) FROM t GROUP BY ROLLUP (k) ORDER BY 1, 2",
        "SELECT i, sum(n) OVER (PARTITION BY k ORDER BY i ROWS 2 PRECEDING) FROM t WHERE i > $1",
        "SELECT a.i, b.s FROM t a LEFT JOIN t b ON b.i = a.k WHERE a.k = $1",
        "SELECT a.i, b.i FROM t a FULL JOIN t b ON a.n = b.n + $1::int",
        "SELECT a.i, l.i FROM t a, LATERAL (SELECT i FROM p WHERE k = a.k ORDER BY i DESC LIMIT 2) l WHERE a.i < $1",
        "SELECT (SELECT max(i) + $1 FROM t WHERE k = a.k), (SELECT $1 + 1), k IN (SELECT $1) FROM t a",
        "SELECT i, (SELECT count(*) FROM t WHERE n = a.n AND i > $1) FROM t a",
        "WITH c AS MATERIALIZED (SELECT i FROM t WHERE k = $1) TABLE c UNION ALL TABLE c",
        "WITH RECURSIVE r(n) AS (SELECT $1::int UNION SELECT (n + 3) % 10 FROM r) TABLE r",
        "SELECT k FROM t EXCEPT SELECT generate_series(1, $1)",
        "SELECT * FROM p WHERE k >= $1 ORDER BY k, i",
        "UPDATE t SET n = 1 / (k - $1 + 0.0) WHERE i < 9 RETURNING n",
        "INSERT INTO p VALUES ($1 * 50 + 1, $1) ON CONFLICT (i) DO UPDATE SET k = p.k + 1 RETURNING *",
    ] {
        let statement = &tidepool_query::parse(sql).unwrap()[0].node;
        connection.begin(Isolation::ReadCommitted);
        let kept = block_on(connection.plan(statement)).unwrap();
        for (number, count) in [(3, 1), (0, 999), (14, 3), (22, 999), (5, 0), (-1, 999), (9, 999)] {
            let plans = [kept.clone(), block_on(connection.plan(statement)).unwrap()];
            let [again, fresh] = plans.map(|plan| {
                connection.begin(Isolation::ReadCommitted);
                block_on(first_rows(Execution::new(plan, [Value::Int(number)]), count, connection))
            });
            assert_eq!(again, fresh, "{sql} for {number}");
        }
    }
}

#[test]
fn a_wide_frame_that_moves_gives_what_its_rows_add_up_to() {
    let connection = &mut with_rows();
    let calls =
        ["sum(n)", "avg(n)", "min(n)", "max(s)", "count(k) FILTER (WHERE n > 9)", "var_pop(k)"];
    for (frame, within) in [
        ("ORDER BY i ROWS 40 PRECEDING", "i BETWEEN a.i - 40 AND a.i"),
        ("ORDER BY i ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING", "i >= a.i"),
        (
            "ORDER BY i / 9 RANGE BETWEEN 11 PRECEDING AND 8 FOLLOWING EXCLUDE TIES",
            "i / 9 - a.i / 9 BETWEEN -11 AND 8 AND (i = a.i OR i / 9 <> a.i / 9)",
        ),
    ] {
        let windowed = calls.map(|call| format!("{call} OVER w")).join(", ");
        let plain = calls.join(", ");
        assert_eq!(
            connection.rows(&format!("SELECT {windowed} FROM t WINDOW w AS ({frame}) ORDER BY i")),
            connection.rows(&format!(
                "SELECT l.* FROM t a, LATERAL (SELECT {plain} FROM t WHERE {within}) l ORDER BY a.i"
            )),
            "{frame}"
        );
    }
}

#[test]
fn groups_that_are_given_as_they_end_leave_their_input_as_it_was() {
    let connection = &mut with_rows();
    for input in ["t a, generate_series(1, a.i % 4)", "t a LEFT JOIN t b ON b.i = a.k", "t a"] {
        let [early, late] = ["a.i", "a.i + 0"].map(|key| {
            connection.rows(&format!(
                "SELECT {key}, count(*), sum(a.i) FROM {input} GROUP BY 1 ORDER BY 1"
            ))
        });
        assert_eq!(early, late, "{input}");
    }
}
