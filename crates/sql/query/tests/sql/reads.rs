//! Queries that want a few rows of a large table read only a few. The answers are checked against PostgreSQL's
//! by the differential script `plans.sql`.

use crate::connection::{Connection, Database, block_on};

const ROWS: usize = 40_000;
/// With room for a sample or two. Reading the whole table takes several times as many.
const FEW_REQUESTS: u64 = 12;

struct Ledger {
    database: Database,
    connection: Connection,
}

impl Ledger {
    /// Account 1 has a quarter of the entries, and only the last twenty are pending.
    fn with(definitions: &[&str]) -> Ledger {
        let database = Database::new();
        let mut connection = database.connect();
        connection.rows(
            "CREATE TABLE entries (id int PRIMARY KEY, account int, status text, sent bool, day date, at timestamp, meta jsonb, reverses int)",
        );
        definitions.iter().for_each(|sql| drop(connection.rows(sql)));
        connection.rows(&format!(
            "INSERT INTO entries SELECT n, CASE WHEN n % 4 = 0 THEN 1 ELSE 2 + n * 7919 % 9973 END,
               CASE WHEN n > {ROWS} - 20 THEN 'pending' ELSE 'done' END, n <= {ROWS} - 20, date '2020-01-01' + n / 10,
               timestamp '2020-01-01' + n * interval '1 min', jsonb_build_object('order', n), CASE WHEN n % 5000 = 0 THEN n END
             FROM generate_series(1, {ROWS}) n"
        ));
        let mut ledger = Ledger { database, connection };
        assert!(ledger.run("SELECT id FROM entries WHERE id + 0 = 5", &[]).1 > 4 * FEW_REQUESTS);
        ledger
    }

    fn run(&mut self, sql: &str, parameters: &[&str]) -> (usize, u64) {
        let before = self.database.engine.requests();
        let answer = block_on(self.connection.run(sql, parameters))
            .unwrap_or_else(|error| panic!("{sql}: {error}"));
        (answer.count as usize, self.database.engine.requests() - before)
    }

    #[track_caller]
    fn reads_little(&mut self, sql: &str, parameters: &[&str], rows: usize) {
        let (found, requests) = self.run(sql, parameters);
        assert_eq!(found, rows, "{sql}");
        let mut plan = || {
            block_on(self.connection.run(&format!("EXPLAIN {sql}"), parameters))
                .unwrap()
                .rows
                .concat()
                .join("\n")
        };
        assert!(requests <= FEW_REQUESTS, "{requests} requests for {sql}\n{}", plan());
    }
}

#[test]
fn a_partial_index_serves_whatever_implies_its_condition() {
    let mut ledger = Ledger::with(&[
        "CREATE INDEX ON entries (id) WHERE status IN ('pending', 'failed')",
        "CREATE INDEX ON entries (id) WHERE NOT sent",
        "CREATE INDEX ON entries (reverses)",
    ]);
    for condition in [
        "status = 'pending'",
        "status IN ('failed', 'pending')",
        "status = 'pending' OR status = 'failed'",
        "sent = false",
        "sent IS FALSE",
        "sent <> true OR status = 'failed'",
    ] {
        ledger.reads_little(&format!("SELECT * FROM entries WHERE {condition}"), &[], 20);
    }
    ledger.reads_little("SELECT * FROM entries WHERE reverses IS NOT NULL", &[], 8);
    ledger.reads_little(
        "SELECT * FROM entries WHERE status = $1 ORDER BY id LIMIT 5",
        &["pending"],
        5,
    );
    ledger.reads_little("SELECT * FROM entries WHERE status = ANY ($1)", &["{failed,pending}"], 20);
}

#[test]
fn a_foreign_key_finds_its_rows_by_an_index_that_leaves_out_nulls() {
    let mut ledger = Ledger::with(&[
        "CREATE INDEX ON entries (reverses) WHERE (reverses IS NOT NULL)",
        "CREATE TABLE reversed (id int PRIMARY KEY)",
        "INSERT INTO reversed SELECT generate_series(0, 40000, 2500)",
        "ALTER TABLE entries ADD FOREIGN KEY (reverses) REFERENCES reversed",
    ]);
    ledger.reads_little("DELETE FROM reversed WHERE id = 2500", &[], 1);
    let refused = block_on(ledger.connection.run("DELETE FROM reversed WHERE id = 5000", &[]));
    assert_eq!(
        refused.err().map(|it| it.state),
        Some(tidepool_types::SqlState::FOREIGN_KEY_VIOLATION)
    );
}

#[test]
fn parameters_shape_the_plan() {
    let mut ledger = Ledger::with(&[
        "CREATE INDEX ON entries (day)",
        "CREATE INDEX ON entries ((meta ->> 'order'))",
    ]);
    let optional =
        "SELECT * FROM entries WHERE ($1::int IS NULL OR id = $1) AND day = coalesce($2, day)";
    ledger.reads_little(optional, &["7", "NULL"], 1);
    ledger.reads_little(optional, &["NULL", "2020-02-02"], 10);
    ledger.reads_little(
        "SELECT * FROM entries ORDER BY CASE WHEN $1 THEN id END DESC LIMIT 3",
        &["t"],
        3,
    );
    ledger.reads_little("SELECT * FROM entries WHERE meta ->> $1 = $2", &["order", "7"], 1);
    ledger.reads_little("SELECT * FROM entries WHERE $1", &["f"], 0);
}

#[test]
fn an_in_on_its_right_side_makes_an_outer_join_an_inner_one() {
    let mut ledger = Ledger::with(&[]);
    let join = "SELECT a.id FROM entries a LEFT JOIN entries b ON b.account = a.id";
    ledger.reads_little(
        &format!("{join} WHERE b.id IN (SELECT reverses FROM entries WHERE id = 5000)"),
        &[],
        1,
    );
    for condition in [
        "coalesce(b.id, 5000) IN (SELECT reverses FROM entries WHERE id = 5000)",
        "b.id NOT IN (SELECT reverses FROM entries WHERE id = 0)",
        "a.id IN (SELECT id FROM entries WHERE id = 20000 AND b.id IS NULL)",
    ] {
        assert_eq!(
            ledger.run(&format!("{join} WHERE a.id = 20000 AND {condition}"), &[]).0,
            1,
            "{condition}"
        );
    }
}

#[test]
fn a_small_table_is_probed_if_each_key_has_many_rows_beyond_the_bound() {
    let mut ledger = Ledger::with(&[
        "CREATE TABLE rates (kind int, day int, PRIMARY KEY (kind, day))",
        "INSERT INTO rates SELECT n % 2, n FROM generate_series(1, 900) n",
    ]);
    for (bound, is_kept) in [("AND r.day <= e.account", false), ("", true)] {
        let sql = format!(
            "SELECT (SELECT day FROM rates r WHERE kind = e.id % 2 {bound} ORDER BY day DESC LIMIT 1) FROM entries e WHERE id <= 2000"
        );
        assert_eq!(ledger.run(&sql, &[]).0, 2000);
        let plan = ledger.connection.rows(&format!("EXPLAIN {sql}"));
        assert_eq!(format!("{plan:?}").contains("Hash if Repeated"), is_kept, "{plan:?}");
    }
}

#[test]
fn negations_and_subqueries_hide_no_key() {
    let mut ledger =
        Ledger::with(&["CREATE INDEX ON entries (reverses)", "CREATE INDEX ON entries (status)"]);
    for (condition, rows) in [
        ("NOT (id >= 4)", 3),
        ("NOT (status <> 'pending')", 20),
        ("NOT (id < 5 OR id > 8)", 4),
        ("NOT (id NOT IN (5, 6))", 2),
        ("NOT (id NOT BETWEEN 5 AND 6 AND reverses <> 5000)", 3),
        ("(id > 2) IS FALSE", 2),
        ("(id = 2) = true", 1),
        ("id = 5 OR id = (SELECT 7)", 2),
        ("id = (SELECT 7) OR reverses = (SELECT id FROM entries WHERE id = 5000)", 2),
        ("id = (SELECT NULL::int) OR reverses = (SELECT 5000)", 1),
    ] {
        ledger.reads_little(&format!("SELECT day FROM entries WHERE {condition}"), &[], rows);
    }
}

#[test]
fn a_range_bounds_a_key() {
    let mut ledger = Ledger::with(&["CREATE INDEX ON entries (day DESC)"]);
    for (condition, rows) in [
        ("id <@ int4range(5, 8)", 3),
        ("id <@ int4range(NULL, 3, '(]')", 3),
        ("int4range(39999, NULL) @> id", 2),
        ("id <@ '{[1,3), [9,10)}'::int4multirange", 3),
        ("id <@ int4range(5, 5)", 0),
        ("id <@ $1::int4range", 0),
        ("day <@ daterange(NULL, '2020-01-03')", 19),
        ("day <@ daterange('2030-12-13', NULL, '()')", 1),
    ] {
        let parameters: &[_] = if condition.contains('$') { &["NULL"] } else { &[] };
        ledger.reads_little(&format!("SELECT at FROM entries WHERE {condition}"), parameters, rows);
    }
}

#[test]
fn a_ctid_names_its_row() {
    let mut ledger = Ledger::with(&["CREATE INDEX ON entries (day)"]);
    let oldest = "SELECT ctid FROM entries WHERE day < '2020-03-01' ORDER BY day LIMIT";
    for (rest, rows) in [
        (format!("WHERE ctid IN ({oldest} 3)"), 3),
        (format!("WHERE ctid = ANY (ARRAY({oldest} 3))"), 3),
        (format!("WHERE ctid = ({oldest} 1)"), 1),
        (format!("WHERE ctid = ({oldest} 0)"), 0),
        (format!("WHERE ctid IN ({oldest} 3) AND account < 0"), 0),
        (format!("USING ({oldest} 2) old WHERE entries.ctid = old.ctid"), 2),
    ] {
        ledger.reads_little(&format!("DELETE FROM entries {rest}"), &[], rows);
    }
}

#[test]
fn a_table_that_the_transaction_has_filled_starts_a_join() {
    let mut ledger = Ledger::with(&["CREATE TABLE changes (id int, account int)"]);
    ledger.connection.rows("BEGIN");
    ledger.connection.rows("INSERT INTO changes SELECT n * 1013, n FROM generate_series(1, 20) n");
    let join = "SELECT day FROM entries e JOIN changes c ON e.id = c.id";
    ledger.reads_little(join, &[], 20);
    ledger.reads_little("SELECT day FROM entries WHERE id IN (SELECT id FROM changes)", &[], 20);
}

#[test]
fn bound_lists_serve_several_parts_of_a_key() {
    let mut ledger = Ledger::with(&["CREATE INDEX ON entries (sent, status, at)"]);
    let times = "{2020-01-02, 2020-01-03, NULL, 2020-01-03}";
    for condition in [
        "sent AND status = ANY ($1) AND at = ANY ($2)",
        "sent IN (true, false) AND status = ANY ($1) AND at = ANY ($2)",
        "sent AND status IN ('done', ($1::text[])[1]) AND at = ANY ($2::timestamp[])",
    ] {
        let query = format!("SELECT day FROM entries WHERE {condition}");
        ledger.reads_little(&query, &["{done,failed}", times], 2);
    }
}

/// Most rows meet a list only after it has been sorted.
#[test]
fn a_long_list_gives_the_same_answers_however_it_comes() {
    let mut connection = Database::new().connect();
    connection.rows("CREATE TABLE t AS SELECT nullif(n, 50) AS n FROM generate_series(1, 100) n");
    let list = "90,3,70,70,15,99,42,8,61,200";
    for (list, found, missing) in [(list.to_owned(), 8, 91), (format!("NULL,{list}"), 8, 0)] {
        for array in [
            "$1::int[]",
            "string_to_array(btrim($1, '{}'), ',', 'NULL')::int[]",
            "(SELECT $1::int[])::int[]",
            "$1::int[] || 0 * coalesce(n, 0)",
        ] {
            let query = format!(
                "SELECT count(*) FILTER (WHERE n = ANY ({array}) AND random() < 2), count(*) FILTER (WHERE n <> ALL ({array})) FROM t"
            );
            let answer = block_on(connection.run(&query, &[&format!("{{{list}}}")])).unwrap();
            assert_eq!(answer.rows, [[found.to_string(), missing.to_string()]], "{array}");
        }
    }
    let each_its_own = "SELECT sum((SELECT count(*) FROM t WHERE n = ANY (list)))
        FROM (SELECT array_agg(n) AS list FROM t WHERE n < 40 GROUP BY n / 13) lists";
    assert_eq!(connection.rows(each_its_own), [["39"]]);
}

#[test]
fn a_column_keeps_its_index_against_a_wider_type() {
    let mut ledger =
        Ledger::with(&["CREATE INDEX ON entries (day)", "CREATE INDEX ON entries (at)"]);
    ledger.reads_little("SELECT * FROM entries WHERE day = $1::timestamp", &["2020-02-02"], 10);
    ledger.reads_little(
        "SELECT * FROM entries WHERE day < date '2020-01-03' - interval '1 day'",
        &[],
        9,
    );
    ledger.reads_little("SELECT * FROM entries WHERE at = $1::timestamptz", &["2020-01-02"], 1);
    ledger.reads_little("SELECT * FROM entries WHERE at > now() + interval '100 years'", &[], 0);
}

#[test]
fn rare_and_common_values_each_get_their_plan() {
    let mut ledger = Ledger::with(&[
        "CREATE INDEX ON entries (status)",
        "CREATE INDEX ON entries (account, at)",
    ]);
    let oldest = "SELECT * FROM entries WHERE status = $1 ORDER BY at, id LIMIT 1";
    ledger.reads_little(oldest, &["pending"], 1);
    ledger.reads_little("SELECT min(id) FROM entries WHERE status = 'retry'", &[], 1);
    let page = "SELECT * FROM entries WHERE account = $1 ORDER BY id DESC LIMIT 2";
    ledger.reads_little(page, &["1"], 2);
    ledger.reads_little(page, &["777"], 2);
    ledger.reads_little(
        "SELECT count(at) FROM unnest($1::int[]) v JOIN entries ON account = v",
        &["{5,6}"],
        1,
    );
    ledger.reads_little("WITH t AS MATERIALIZED (SELECT 777 AS a) SELECT max(day) FROM t JOIN entries ON account = a", &[], 1);
    ledger.reads_little(
        "UPDATE entries SET sent = true FROM unnest($1::int[]) v WHERE id = v",
        &["{5,6}"],
        2,
    );
    // Many of the rows are still intents, since one large transaction wrote them.
    let common = ledger.connection.rows("SELECT most_common_vals, round(most_common_freqs[1]::numeric, 2) FROM pg_stats WHERE attname = 'account'");
    assert_eq!(common, [["{1}", "0.25"]]);
}

#[test]
fn conditions_pass_windows_and_set_operations() {
    let mut ledger = Ledger::with(&["CREATE INDEX ON entries (day)"]);
    ledger.reads_little("SELECT * FROM (SELECT day, rank() OVER (PARTITION BY day ORDER BY id) FROM entries) e WHERE day = '2020-02-02'", &[], 10);
    ledger.reads_little(
        "SELECT * FROM (SELECT id FROM entries INTERSECT SELECT id FROM entries) e WHERE id = 7",
        &[],
        1,
    );
    ledger.reads_little(
        "SELECT * FROM entries a FULL JOIN entries b ON a.id = b.id WHERE b.id IN (7, 8)",
        &[],
        2,
    );
    ledger.reads_little("WITH e AS NOT MATERIALIZED (TABLE entries) SELECT * FROM e a JOIN e b ON b.id = a.account WHERE a.id = 7", &[], 1);
}

#[test]
fn a_first_page_reads_a_pages_worth() {
    let mut ledger = Ledger::with(&[
        "CREATE INDEX ON entries (day)",
        "CREATE VIEW twice AS TABLE entries UNION ALL TABLE entries",
    ]);
    ledger.reads_little("SELECT * FROM entries ORDER BY day DESC, account LIMIT 5", &[], 5);
    ledger.reads_little(
        "SELECT day, sum(account) FROM entries GROUP BY day ORDER BY day LIMIT $1 OFFSET $2",
        &["3", "2"],
        3,
    );
    for key in ["day", "id"] {
        let page = "GROUP BY 1 HAVING sum(account) > 5 ORDER BY 1 DESC LIMIT 3";
        ledger.reads_little(&format!("SELECT {key} FROM entries {page}"), &[], 3);
    }
    ledger.reads_little("SELECT DISTINCT day FROM entries ORDER BY day DESC LIMIT 3", &[], 3);
    ledger.reads_little(
        "SELECT id, sum(account) OVER (ORDER BY id) FROM entries ORDER BY id LIMIT 5",
        &[],
        5,
    );
    ledger.reads_little("SELECT * FROM twice WHERE sent ORDER BY day LIMIT 5", &[], 5);
    ledger.reads_little("SELECT max(id) FROM twice", &[], 1);
}

/// This host can call no function at all.
#[test]
fn simple_sql_functions_are_inlined() {
    let mut ledger = Ledger::with(&[
        "CREATE FUNCTION since(first int) RETURNS SETOF entries LANGUAGE sql STABLE AS 'SELECT * FROM entries WHERE id >= first'",
        "CREATE FUNCTION fees() RETURNS int LANGUAGE sql AS 'SELECT 777'",
        "CREATE FUNCTION is_fees(int) RETURNS bool LANGUAGE sql STRICT AS 'SELECT $1 = fees()'",
    ]);
    ledger.reads_little("SELECT * FROM since($1) ORDER BY id DESC LIMIT 3", &["5"], 3);
    ledger.reads_little("SELECT * FROM (VALUES (1), (2)) v (n), since(n) WHERE id = 7", &[], 2);
    ledger.reads_little("SELECT * FROM entries WHERE is_fees(id)", &[], 1);
}

#[test]
fn a_subquery_is_searched_or_starts_the_join_whichever_reads_less() {
    let mut ledger = Ledger::with(&["CREATE INDEX ON entries (account)"]);
    for (condition, rows) in [
        ("id = 5 AND id IN (SELECT id FROM entries WHERE status = 'done')", 1),
        ("EXISTS (SELECT 1 FROM entries b WHERE b.id = 5000 AND b.reverses = a.id LIMIT 1)", 1),
        (
            "EXISTS (SELECT FROM entries b WHERE b.id = 5000 AND b.reverses = a.id AND b.day <= a.day)",
            1,
        ),
        (
            "EXISTS (SELECT FROM entries b WHERE b.id = 5000 AND b.reverses = a.id AND b.day < a.day)",
            0,
        ),
        ("EXISTS (SELECT FROM entries b WHERE b.id = 5000 AND b.reverses = a.id) FOR UPDATE", 1),
        ("id IN (SELECT reverses FROM entries b WHERE b.id = 5000 AND b.day = a.day)", 1),
        (
            "EXISTS (SELECT FROM entries b WHERE b.id = a.id AND EXISTS (SELECT FROM entries c WHERE c.id = 5000 AND c.reverses = b.id))",
            1,
        ),
    ] {
        ledger.reads_little(&format!("SELECT id FROM entries a WHERE {condition}"), &[], rows);
    }
}

#[test]
fn a_subquery_that_starts_the_join_and_runs_again_gives_each_key_once() {
    let mut ledger = Ledger::with(&["CREATE INDEX ON entries (account)"]);
    let query = "SELECT id FROM entries a WHERE EXISTS (SELECT FROM entries b, LATERAL (VALUES (b.id), (0)) c (id)
        WHERE b.id BETWEEN 1 AND 550 AND b.id = a.id AND c.id <> a.id)";
    let plan = ledger.connection.rows(&format!("EXPLAIN {query}")).concat().join("\n");
    assert!(plan.contains("Group Key: b.id") && plan.contains("Semi Join"), "{plan}");
    assert_eq!(ledger.run(query, &[]).0, 550);
}

#[test]
fn outer_joins_wait_for_the_narrow_table_and_go_if_nothing_reads_them() {
    let mut ledger = Ledger::with(&[]);
    let joins = String::from_iter(
        (1..10).map(|n| format!(" LEFT JOIN entries t{n} ON t{n}.id = t{}.id", n - 1)),
    );
    let narrow = format!(
        "SELECT t9.day FROM entries t0 {joins} JOIN entries z ON z.reverses = t0.id WHERE z.id = 5000"
    );
    let (rows, requests) = ledger.run(&narrow, &[]);
    assert!(rows == 1 && requests <= 2 * FEW_REQUESTS, "{rows} rows by {requests} requests");
    assert_eq!(
        ledger.connection.rows(&format!("EXPLAIN SELECT t0.day FROM entries t0 {joins}")).len(),
        1
    );
}

#[test]
fn the_tightest_bound_and_a_bound_on_row_numbers_end_a_scan() {
    let mut ledger = Ledger::with(&[]);
    ledger.reads_little(
        "SELECT id FROM entries WHERE id > 0 AND id >= $1 AND id < 99999 AND id < $2",
        &["20000", "20005"],
        5,
    );
    ledger.reads_little("SELECT id FROM (SELECT id, row_number() OVER (ORDER BY id) AS n FROM entries) t WHERE n BETWEEN 21 AND $1", &["40"], 20);
    ledger.reads_little(
        "SELECT lead(day) OVER (ORDER BY id) FROM entries ORDER BY id LIMIT 3",
        &[],
        3,
    );
}

#[test]
fn an_index_whose_first_column_has_few_values_serves_its_second() {
    let mut ledger = Ledger::with(&["CREATE INDEX ON entries (status DESC, day)"]);
    let query = "SELECT id FROM entries WHERE day = '2020-01-11'";
    ledger.run(query, &[]);
    // No sample is likely to have these.
    ledger.connection.rows("INSERT INTO entries (id, status, day) VALUES (-1, 'aborted', '2020-01-11'), (-2, 'zero', '2020-01-11'), (-3, NULL, '2020-01-11')");
    ledger.reads_little(query, &[], 13);
    assert!(
        !ledger.connection.rows(&format!("EXPLAIN {query}")).concat().concat().contains("done")
    );
}

/// A year of postings, ten a month for each account, and a month that is still empty.
fn partitioned() -> Ledger {
    let mut ledger = Ledger::with(&[
        "CREATE TABLE postings (id int, month int, account int, amount int, PRIMARY KEY (month, id)) PARTITION BY RANGE (month)",
    ]);
    for month in 0..13 {
        ledger.connection.rows(&format!("CREATE TABLE postings{month} PARTITION OF postings FOR VALUES FROM ({month}) TO ({month} + 1)"));
    }
    ledger.connection.rows("CREATE INDEX ON postings (account, month, id)");
    for month in 0..12 {
        ledger.connection.rows(&format!("INSERT INTO postings SELECT {month} * 2000 + n, {month}, n % 200, 1 FROM generate_series(0, 1999) n"));
    }
    ledger
}

#[test]
fn partitions_are_sampled_and_probed_only_as_far_as_the_limit_needs() {
    let mut ledger = partitioned();
    let mut explain = |sql: &str| {
        ledger.connection.rows(&format!("EXPLAIN (ANALYZE, SUMMARY) {sql}")).concat().join("\n")
    };
    let newest =
        explain("SELECT * FROM postings WHERE account = 7 ORDER BY month DESC, id DESC LIMIT 20");
    assert!(newest.matches("never executed").count() >= 7, "{newest}");
    ledger.reads_little(
        "SELECT * FROM postings WHERE account = 7 ORDER BY month DESC, id DESC LIMIT 1",
        &[],
        1,
    );
    let plan = ledger.connection.rows("EXPLAIN SELECT * FROM postings").concat();
    assert!(plan[0].contains("rows=2400"), "{plan:?}");
}

#[test]
fn an_increment_through_a_parent_is_an_increment() {
    let mut ledger = partitioned();
    ledger.connection.rows("ALTER TABLE postings3 ADD CHECK (amount < 5)");
    let add =
        |table| format!("UPDATE {table} SET amount = amount + $3 WHERE month = $1 AND id = $2");
    let direct = ledger.run(&add("postings3"), &["3", "6001", "1"]);
    assert_eq!(ledger.run(&add("postings"), &["3", "6001", "1"]), direct);
    assert_eq!(ledger.run(&add("postings"), &["3", "1", "1"]).0, 0);
    assert_eq!(ledger.run(&add("postings"), &["99", "1", "1"]).0, 0);
    let refused = block_on(ledger.connection.run(&add("postings"), &["3", "6001", "2"]));
    assert_eq!(refused.err().map(|it| it.state), Some(tidepool_types::SqlState::CHECK_VIOLATION));
    assert_eq!(ledger.connection.rows("SELECT amount FROM postings WHERE id = 6001"), [["3"]]);
}
