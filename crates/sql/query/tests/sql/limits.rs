//! No statement may overflow the stack, take all memory or keep the thread to itself.

use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Waker};

use tidepool_query::WorkSpace;
use tidepool_txn::{EngineError, Isolation};
use tidepool_types::SqlState;

use crate::connection::{Database, block_on};

#[test]
fn deep_statements_run_or_are_refused() {
    let mut connection = Database::new().connect();
    connection.rows("CREATE TABLE t (a int PRIMARY KEY, s text)");
    connection.rows("INSERT INTO t SELECT i, 'x' FROM generate_series(1, 50) i");
    let shapes = [
        ("SELECT ", "", "a", " + a", " FROM t"),
        ("SELECT sum(", "", "a", " + 0.5", ") FROM t"),
        ("SELECT a FROM t WHERE ", "", "s", " || s", " = 'x'"),
        ("SELECT ", "abs(", "a", ")", " FROM t"),
        ("SELECT ", "CASE WHEN a > 0 THEN ", "a", " END", " FROM t"),
        ("SELECT ", "(SELECT ", "a", ")", " FROM t"),
        ("SELECT ", "nullif(", "a", ", 0)", " FROM t"),
        ("SELECT ", "(", "(a > 0)", " BETWEEN false AND true)", " FROM t"),
        ("SELECT t.a FROM t LEFT JOIN t u ON true WHERE ", "NOT (u.a > 1 OR ", "$1", ")", ""),
        ("SELECT ", "ROW(", "a", ")", " FROM t"),
        ("SELECT a FROM ", "(SELECT a + a - a AS a FROM ", "t", ") t WHERE a > 0", ""),
        ("SELECT a FROM ", "(SELECT a FROM ", "t", " JOIN t u USING (a) LIMIT 60) t", ""),
        ("SELECT 1", "", "", " UNION ALL SELECT a FROM t", ""),
        ("SELECT 1", "", "", " EXCEPT SELECT a FROM t", ""),
    ];
    for (head, before, middle, after, tail) in shapes {
        for depth in [60, 290, 590, 1190, 20_000] {
            let sql =
                format!("{head}{}{middle}{}{tail}", before.repeat(depth), after.repeat(depth));
            let sql =
                if before == "ROW(" { format!("SELECT count(*) FROM ({sql}) r") } else { sql };
            match block_on(connection.run(&sql, &[])) {
                Ok(_) => assert!(depth < 20_000),
                Err(error) => assert!(
                    depth > 60 && error.state == SqlState::STATEMENT_TOO_COMPLEX,
                    "{before}{after} {depth}: {error}"
                ),
            }
        }
    }
}

#[test]
fn what_must_be_kept_is_bounded_and_what_can_stream_does() {
    let mut connection = Database::new().connect();
    connection.memory_limit_bytes = 200 << 10;
    let many = "generate_series(1, 100000) i";
    let one_value = block_on(connection.run(&format!("SELECT array_agg(i) FROM {many}"), &[]));
    assert_eq!(one_value.err().map(|error| error.state), Some(SqlState::OUT_OF_MEMORY));
    connection.work_space = Arc::new(WorkSpace::new(1 << 30, 256 << 10));
    let endless =
        "WITH RECURSIVE r(i) AS (SELECT 1 UNION SELECT i + 1 FROM r) SELECT max(i) FROM r";
    let state = block_on(connection.run(endless, &[])).err().map(|error| error.state);
    assert_eq!(state, Some(SqlState::DISK_FULL));
    assert_eq!(
        connection.rows(&format!("SELECT i FROM {many} ORDER BY -i LIMIT 1 OFFSET 1")),
        [["99999"]]
    );
    assert_eq!(connection.rows(&format!("SELECT count(*) FROM {many} GROUP BY i % 2")).len(), 2);
}

#[test]
fn spilling_changes_no_answer() {
    let database = Database::new();
    let (mut roomy, mut cramped) = (database.connect(), database.connect());
    cramped.memory_limit_bytes = 400 << 10;
    roomy.rows("CREATE TABLE t AS SELECT i, nullif(i * 7919 % 5003, 7) AS k, md5(i::text) AS s FROM generate_series(1, 9000) i");
    roomy.rows("CREATE TABLE u (i int PRIMARY KEY, k int)");
    roomy.rows("CREATE INDEX ON u (k DESC)");
    roomy.rows("INSERT INTO u SELECT i, k FROM t");
    for sql in [
        "SELECT * FROM u WHERE i IN (SELECT generate_series(30000, -9, -2)) ORDER BY i",
        "SELECT * FROM u WHERE i IN (SELECT generate_series(30000, -9, -2)) ORDER BY i DESC",
        "SELECT k FROM u WHERE k IN (SELECT generate_series(30000, -9, -2)) ORDER BY k",
        "SELECT k FROM u WHERE k IN (SELECT generate_series(30000, -9, -2)) ORDER BY k DESC",
        "WITH w AS (UPDATE u SET k = k WHERE i IN (SELECT generate_series(9, 90000, 9)) RETURNING i) SELECT sum(i) FROM w",
        "SELECT count(*) FROM u WHERE k IN (SELECT generate_series(1, 90000, 3))",
        "SELECT * FROM t ORDER BY k DESC",
        "SELECT * FROM t ORDER BY k, s LIMIT 4000",
        "SELECT DISTINCT k FROM t ORDER BY 1",
        "SELECT k, count(*), min(s) FROM t GROUP BY k ORDER BY 1",
        "SELECT k, string_agg(i::text, ',') FROM t GROUP BY k ORDER BY 1",
        "SELECT a.i, b.s FROM t a JOIN t b ON a.k = b.i + 4000 ORDER BY 1, 2",
        "SELECT a.i, b.s FROM t a LEFT JOIN t b ON a.i = b.k AND a.s < b.s ORDER BY 1, 2",
        "SELECT a.i, b.s FROM t a FULL JOIN t b ON a.i = b.k * 2 ORDER BY 1, 2",
        "SELECT i FROM t a WHERE EXISTS (SELECT FROM t WHERE k = a.i AND s > a.s) ORDER BY 1",
        "SELECT i FROM t a WHERE NOT EXISTS (SELECT FROM t WHERE k = a.i AND s > a.s) ORDER BY 1",
        "SELECT count(DISTINCT k), sum(DISTINCT k), count(DISTINCT s) FROM t",
        "SELECT i % 3, md5(string_agg(DISTINCT k::text, ',' ORDER BY k::text DESC)) FROM t GROUP BY 1",
        "SELECT md5(string_agg(i::text, ',' ORDER BY k)) FROM t",
        "SELECT i, sum(k) OVER (), lag(s, k) OVER (), ntile(7) OVER (), last_value(s) OVER () FROM t",
        "SELECT i, rank() OVER w, dense_rank() OVER w, cume_dist() OVER w, sum(i) OVER w FROM t WINDOW w AS (PARTITION BY i % 2 ORDER BY k)",
        "SELECT i, sum(i) OVER (ORDER BY k RANGE BETWEEN 3 PRECEDING AND 2 FOLLOWING EXCLUDE TIES) FROM t",
        "SELECT i, nth_value(s, 9) OVER (ORDER BY k GROUPS BETWEEN 2000 PRECEDING AND 1 PRECEDING) FROM t",
        "SELECT k FROM t EXCEPT SELECT i * 2 FROM t ORDER BY 1",
        "SELECT s, k FROM t EXCEPT SELECT '', 1 ORDER BY 1",
        "SELECT k FROM t EXCEPT ALL SELECT i FROM t ORDER BY 1",
        "SELECT k FROM t INTERSECT SELECT nullif(i, 2) FROM t ORDER BY 1",
        "SELECT k FROM t INTERSECT ALL SELECT k FROM t WHERE i > 100 ORDER BY 1",
        "SELECT i FROM t WHERE k NOT IN (SELECT i * 2 FROM t)",
        "SELECT i, k IN (SELECT nullif(i * 3, 9) FROM t) FROM t",
        "SELECT (i, k) NOT IN (SELECT k, i FROM t), i < ALL (SELECT i + 4 FROM t) FROM t WHERE i < 9",
        "WITH c AS MATERIALIZED (SELECT * FROM t) SELECT * FROM c UNION ALL SELECT * FROM c",
        "WITH RECURSIVE r AS (SELECT i, s FROM t UNION ALL SELECT -i, s FROM r WHERE i > 0) TABLE r",
        "WITH RECURSIVE r(n) AS (SELECT 1 UNION SELECT (n * 2 + d) % 20011 FROM r, (VALUES (0), (1)) v(d)) TABLE r",
        "SELECT k, i % 7, grouping(k, i % 7), count(*), max(s) FROM t GROUP BY CUBE (1, 2) ORDER BY 1, 2, 3",
        "SELECT k, count(DISTINCT i % 5) FILTER (WHERE i > 9) FROM t GROUP BY ROLLUP (k) ORDER BY 1, 2",
        "SELECT i % 50, md5(string_agg(s || s, ',')), md5(array_agg(s ORDER BY k, i)::text) FROM t GROUP BY 1",
        "SELECT a.i, b.s FROM t a FULL JOIN t b ON nullif(a.i % 4500, 9) = b.i % 3 AND a.s > b.s ORDER BY 1, 2",
        "SELECT a.i, b.s FROM t a LEFT JOIN t b ON a.i = greatest(b.i - 8000, 1) AND a.s > b.s ORDER BY 1, 2",
        "SELECT u.i, b.s FROM u LEFT JOIN t b ON u.k = b.k ORDER BY u.i",
        "SELECT (i, k) IN (SELECT i, NULL::int FROM t) FROM t WHERE i IN (3, 8999)",
        "SELECT i / 4, count(*), max(s), avg(k) FROM t GROUP BY ROLLUP (1) ORDER BY 1",
        "UPDATE u SET k = k RETURNING i, md5(k::text)",
    ] {
        assert!(cramped.rows(sql) == roomy.rows(sql), "{sql}");
        // With no disk either it fails, which shows that it did spill.
        let space =
            std::mem::replace(&mut cramped.work_space, Arc::new(WorkSpace::new(1 << 30, 0)));
        let state = block_on(cramped.run(sql, &[])).err().map(|error| error.state);
        assert_eq!(state, Some(SqlState::DISK_FULL), "{sql}");
        cramped.work_space = space;
    }
}

#[test]
fn a_node_bounds_all_statements_together_and_gets_its_memory_back() {
    let mut connection = Database::new().connect();
    connection.work_space = Arc::new(WorkSpace::new(2 << 20, 0));
    let gather =
        |count| format!("SELECT cardinality(array_agg(i)) FROM generate_series(1, {count}) i");
    for _ in 0..3 {
        let state = block_on(connection.run(&gather(200_000), &[])).err().map(|error| error.state);
        assert_eq!(state, Some(SqlState::OUT_OF_MEMORY));
        assert_eq!(connection.rows(&gather(30_000)), [["30000"]]);
    }
}

#[test]
fn an_endless_statement_yields_and_can_be_cancelled() {
    let mut connection = Database::new().connect();
    let transaction = connection.begin(Isolation::ReadCommitted);
    let mut work =
        pin!(connection.run("SELECT FROM generate_series(1, 1e15::bigint) i WHERE i < 0", &[]));
    for _ in 0..10 {
        assert!(work.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending());
    }
    transaction.interrupt().raise(EngineError::Cancelled);
    assert_eq!(block_on(work).err().map(|error| error.state), Some(SqlState::QUERY_CANCELED));
}
