//! No statement may overflow the stack, take all memory or keep the thread to itself.

use std::pin::pin;
use std::task::{Context, Waker};

use tidepool_engine::{EngineError, Isolation};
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
    for keeps in [
        format!("SELECT i FROM {many} ORDER BY -i"),
        format!("SELECT DISTINCT i FROM {many}"),
        format!("SELECT count(*) FROM {many} GROUP BY i"),
        format!("SELECT array_agg(i) FROM {many}"),
        format!("SELECT count(DISTINCT i) FROM {many}"),
        format!("SELECT sum(i) OVER () FROM {many}"),
        format!("SELECT 0 IN (SELECT i FROM {many})"),
        format!("SELECT FROM {many} FULL JOIN generate_series(1, 100000) j ON i = j"),
        "WITH RECURSIVE r(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r) SELECT max(i) FROM r"
            .into(),
    ] {
        let state = block_on(connection.run(&keeps, &[])).err().map(|error| error.state);
        assert_eq!(state, Some(SqlState::OUT_OF_MEMORY), "{keeps}");
    }
    assert_eq!(
        connection.rows(&format!("SELECT i FROM {many} ORDER BY -i LIMIT 1 OFFSET 1")),
        [["99999"]]
    );
    assert_eq!(connection.rows(&format!("SELECT count(*) FROM {many} GROUP BY i % 2")).len(), 2);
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
