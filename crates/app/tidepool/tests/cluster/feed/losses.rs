//! Changes that no log shows plainly still reach a slot, and a call that has moved one never says "retry".

use std::collections::BTreeMap;
use std::time::Duration;

use tidepool_testbed::{PASSWORD, RawClient, eventually};

use crate::snapshots::{clients, run, value};
use crate::start;

const COLUMNS: &str = "(id int PRIMARY KEY, note text)";

fn make_slot(client: &mut RawClient, plugin: &str) {
    run(client, &format!("SELECT pg_create_logical_replication_slot('s', '{plugin}')"));
}

/// Each run of changes of one table and kind, with its length.
fn runs(client: &mut RawClient) -> Vec<String> {
    let all = "SELECT string_agg(substring(data FROM 'public.(\\w+: \\w+)'), ',' ORDER BY n)
        FROM pg_logical_slot_get_changes('s', NULL, NULL) WITH ORDINALITY c (lsn, xid, data, n)";
    let all = value(client, all);
    let changes = Vec::from_iter(all.split(','));
    changes.chunk_by(PartialEq::eq).map(|run| format!("{} {}", run[0], run.len())).collect()
}

/// How many inserts, updates and deletions the publication `p` has had.
fn published(client: &mut RawClient) -> BTreeMap<char, usize> {
    let kinds = "SELECT string_agg(chr(get_byte(data, 0)), '') || '.' FROM
        pg_logical_slot_get_binary_changes('s', NULL, NULL, 'proto_version', '1', 'publication_names', 'p')";
    let kinds = value(client, &format!("SELECT coalesce(({kinds}), '.')"));
    let counts = ['I', 'U', 'D'].map(|kind| (kind, kinds.matches(kind).count()));
    counts.into_iter().filter(|it| it.1 > 0).collect()
}

fn line(id: u32) -> String {
    format!("{id}\t{:0100}\n", 0)
}

fn send_rows(loader: &mut RawClient, ids: std::ops::Range<u32>) {
    ids.for_each(|id| _ = loader.message(b'd', line(id).as_bytes()));
    loader.send();
}

fn begin_load(loader: &mut RawClient, table: &str) {
    run(loader, &format!("BEGIN; CREATE TABLE {table} {COLUMNS}"));
    assert_eq!(loader.query(&format!("COPY {table} FROM STDIN")).send().receive().unwrap().0, b'G');
}

fn finish_load(loader: &mut RawClient, ids: std::ops::Range<u32>) {
    send_rows(loader, ids.clone());
    assert_eq!(loader.message(b'c', &[]).lines(), [format!("COPY {}", ids.end)]);
}

#[test]
fn an_outbox_needs_no_publication_and_works_beside_a_batch() {
    let cluster = start("--nodes 3");
    let [mut client, ..] = clients(&cluster);
    run(
        &mut client,
        &format!(
            "CREATE TABLE outbox {COLUMNS}; CREATE TABLE t {COLUMNS};
             INSERT INTO t SELECT generate_series(1, 3000); INSERT INTO outbox VALUES (-1), (-2)"
        ),
    );
    make_slot(&mut client, "test_decoding");
    let mut check = |sql: &str, expected: &[&str]| {
        run(&mut client, &format!("BEGIN; {sql}; COMMIT"));
        assert_eq!(runs(&mut client), expected, "{sql}");
    };
    let event = "INSERT INTO outbox VALUES (1); DELETE FROM outbox WHERE id = 1";
    let [came, went, updated] = ["outbox: INSERT 1", "outbox: DELETE 1", "t: UPDATE 3000"];
    let batch = "UPDATE t SET note = 'paid'";
    let spilled = format!("SET LOCAL tidepool.transaction_memory = '64kB'; {batch}");
    check(event, &[came, went]);
    check(&format!("{batch}; {event}"), &[updated, came, went]);
    check(&format!("{event}; {batch}"), &[came, went, updated]);
    check(
        "INSERT INTO outbox SELECT id FROM t; DELETE FROM outbox WHERE id > 0",
        &["outbox: INSERT 3000", "outbox: DELETE 3000"],
    );
    check(
        "INSERT INTO outbox SELECT n, repeat('e', 100) FROM generate_series(1, 40000) n; DELETE FROM outbox WHERE id > 0",
        &["outbox: INSERT 40000", "outbox: DELETE 40000"],
    );
    check(&format!("{spilled}; {event}"), &[updated, came, went]);
    check(
        &format!("{spilled}; {}", event.replace(';', &format!("; {batch};"))),
        &[updated, came, updated, went],
    );

    // The key has a row before the transaction, or after it.
    let removal = |id| {
        format!("UPDATE outbox SET note = '' WHERE id = {id}; DELETE FROM outbox WHERE id = {id}")
    };
    check(&removal(-1), &["outbox: UPDATE 1", went]);
    check(&format!("{spilled}; {}", removal(-2)), &[updated, "outbox: UPDATE 1", went]);
    check(&format!("{event}; INSERT INTO outbox VALUES (1)"), &[came, went, came]);
    check(&format!("DELETE FROM outbox; {event}"), &[went, came, went]);
}

#[test]
fn a_large_write_is_sent_if_its_own_transaction_publishes_the_table() {
    let cluster = start("--nodes 3");
    let [mut client, ..] = clients(&cluster);
    run(
        &mut client,
        &format!(
            "CREATE SCHEMA books; SET search_path = public, books;
             CREATE TABLE root {COLUMNS} PARTITION BY RANGE (id); CREATE TABLE added {COLUMNS};
             CREATE TABLE attached {COLUMNS}; CREATE TABLE moved {COLUMNS};
             CREATE PUBLICATION p FOR TABLE root, TABLES IN SCHEMA books;
             SET tidepool.transaction_memory = '64kB'"
        ),
    );
    make_slot(&mut client, "pgoutput");
    for (table, publishing) in [
        ("added", "ALTER PUBLICATION p ADD TABLE added"),
        ("attached", "ALTER TABLE root ATTACH PARTITION attached DEFAULT"),
        ("moved", "ALTER TABLE moved SET SCHEMA books"),
    ] {
        run(&mut client, &format!("INSERT INTO {table} SELECT generate_series(1, 2000)"));
        run(&mut client, &format!("INSERT INTO {table} VALUES (0)"));
        let writes = format!(
            "UPDATE {table} SET note = ''; INSERT INTO {table} SELECT generate_series(2001, 5000)"
        );
        run(&mut client, &format!("{publishing}; {writes}"));
        assert_eq!(published(&mut client), [('I', 3000), ('U', 2001)].into(), "{table}");
    }
}

#[test]
fn a_load_is_sent_from_the_moment_of_its_publication() {
    let cluster = start("--nodes 3");
    let [mut client, mut loader, ..] = clients(&cluster);
    make_slot(&mut client, "pgoutput");
    // The larger ones have begun to fill private trees by then.
    for (early, has_workers) in [(0, true), (10, true), (30_000, false), (30_000, true)] {
        run(
            &mut loader,
            if has_workers { "RESET ALL" } else { "SET max_parallel_maintenance_workers = 0" },
        );
        begin_load(&mut loader, "t");
        send_rows(&mut loader, 0..early);
        let bytes: usize = (0..early).map(|id| line(id).len()).sum();
        let is_read =
            format!("SELECT count(*) FROM pg_stat_progress_copy WHERE bytes_processed = {bytes}");
        eventually("the load has read them", || value(&mut client, &is_read) == "1");
        run(&mut client, "CREATE PUBLICATION p FOR ALL TABLES");
        let end = early + 20_000;
        finish_load(&mut loader, early..end);
        run(&mut loader, "COMMIT");

        let ids = "SELECT string_agg(convert_from(substr(data, 14, get_byte(data, 12)), 'UTF8'), ',') FROM
            pg_logical_slot_peek_binary_changes('s', NULL, NULL, 'proto_version', '1', 'publication_names', 'p')
            WHERE get_byte(data, 0) = ascii('I')";
        let ids =
            Vec::from_iter(value(&mut client, ids).split(',').map(|id| id.parse::<u32>().unwrap()));
        // Lines that were being gathered for a worker had been read, but not written.
        let first = if early == 30_000 && has_workers { ids[0].min(early) } else { early };
        assert!(ids.iter().copied().eq(first..end), "{} from {} after {early}", ids.len(), ids[0]);
        assert_eq!(published(&mut client), [('I', ids.len())].into());
        run(&mut client, "DROP PUBLICATION p; DROP TABLE t");
    }
}

#[test]
fn a_change_is_sent_only_if_its_table_is_published_when_it_is_made() {
    let cluster = start("--nodes 3");
    let [mut client, ..] = clients(&cluster);
    run(
        &mut client,
        &format!(
            "CREATE TABLE root {COLUMNS} PARTITION BY RANGE (id);
             CREATE PUBLICATION p FOR TABLE root WHERE (id > 0) WITH (publish_via_partition_root)"
        ),
    );
    make_slot(&mut client, "pgoutput");
    for count in [100, 20_000] {
        begin_load(&mut client, "t");
        finish_load(&mut client, 0..count);
        run(
            &mut client,
            "ALTER TABLE root ATTACH PARTITION t DEFAULT; UPDATE t SET note = '' WHERE id = 1;
             ALTER TABLE root ALTER note TYPE text USING note || '.'; ALTER TABLE root RENAME id TO number;
             DELETE FROM t WHERE number = 2; ALTER TABLE root RENAME number TO id;
             ALTER TABLE root DETACH PARTITION t; DELETE FROM t; COMMIT; DROP TABLE t",
        );
        assert_eq!(published(&mut client), [('U', 1), ('D', 1)].into());
    }
}

#[test]
fn loads_and_publications_of_other_tables_do_not_wait_for_each_other() {
    let cluster = start("--nodes 3");
    let [mut client, mut one, mut other] = clients(&cluster);
    make_slot(&mut client, "pgoutput");
    for (loader, table) in [(&mut one, "a"), (&mut other, "b")] {
        begin_load(loader, table);
        finish_load(loader, 0..20_000);
    }
    run(&mut one, "SET lock_timeout = '10s'; CREATE PUBLICATION of_a FOR TABLE a");
    run(&mut other, "SET lock_timeout = '10s'; CREATE PUBLICATION of_b FOR TABLE b; COMMIT");
    run(&mut one, "COMMIT");
}

#[test]
fn an_increment_of_a_partition_needs_a_replica_identity() {
    let cluster = start("--nodes 3");
    let [mut client, ..] = clients(&cluster);
    run(
        &mut client,
        "CREATE TABLE root (id int PRIMARY KEY, n int) PARTITION BY LIST (id);
         CREATE TABLE fit PARTITION OF root FOR VALUES IN (1); CREATE TABLE unfit PARTITION OF root FOR VALUES IN (2);
         ALTER TABLE unfit REPLICA IDENTITY NOTHING; INSERT INTO root VALUES (1, 0), (2, 0); CREATE PUBLICATION p FOR TABLE root",
    );
    for (id, answer) in [(1, "UPDATE 1"), (2, "ERROR 55000")] {
        let increment = format!("UPDATE root SET n = n + 1 WHERE id = {id}");
        assert_eq!(client.query(&increment).lines(), [answer]);
    }
}

/// The answers are PostgreSQL's.
#[test]
fn partitions_that_a_statement_does_not_rule_out_need_a_replica_identity_even_if_empty() {
    let cluster = start("--nodes 3");
    let [mut client, ..] = clients(&cluster);
    run(
        &mut client,
        "CREATE TABLE root (id int PRIMARY KEY, n int) PARTITION BY LIST (id);
         CREATE TABLE fit PARTITION OF root FOR VALUES IN (1); CREATE TABLE unfit PARTITION OF root FOR VALUES IN (2);
         ALTER TABLE unfit REPLICA IDENTITY NOTHING; ALTER TABLE root REPLICA IDENTITY NOTHING;
         CREATE PUBLICATION p FOR TABLE root WITH (publish_via_partition_root)",
    );
    for (sql, answer) in [
        ("UPDATE root SET id = 1", "ERROR 55000"),
        ("DELETE FROM root", "ERROR 55000"),
        ("UPDATE root SET n = id WHERE n = 5", "ERROR 55000"),
        ("UPDATE root SET n = 0 WHERE id = 1", "UPDATE 0"),
        ("DELETE FROM root WHERE id < 2 OR id > 7", "DELETE 0"),
        ("UPDATE ONLY root SET n = 1", "UPDATE 0"),
        ("DELETE FROM root WHERE n = NULL", "DELETE 0"),
        ("DELETE FROM root WHERE n = ANY('{}')", "DELETE 0"),
        ("DELETE FROM root WHERE n = 1 AND n = 2", "DELETE 0"),
        ("DELETE FROM root WHERE n = 2 AND n = 2", "ERROR 55000"),
        ("DELETE FROM root WHERE n < 1 AND n > 2", "DELETE 0"),
        ("UPDATE root SET n = 0 WHERE id = 2", "ERROR 55000"),
        ("UPDATE root SET n = n + 1 WHERE id = 2", "ERROR 55000"),
        ("DELETE FROM root WHERE id IN (1, 2)", "ERROR 55000"),
        ("DELETE FROM root WHERE id < 0 OR id > 1", "ERROR 55000"),
        ("DELETE FROM root WHERE abs(id) = 1", "ERROR 55000"),
        ("DELETE FROM root WHERE id::text LIKE '1%'", "ERROR 55000"),
        ("DELETE FROM root WHERE id NOT IN (1, 3)", "ERROR 55000"),
        ("DELETE FROM root WHERE id NOT IN (2, 3)", "DELETE 0"),
        ("DELETE FROM root WHERE (id = 2) = true", "ERROR 55000"),
        ("DELETE FROM root WHERE (id = 2) = false", "DELETE 0"),
        ("CREATE TABLE other (j int NOT NULL)", "CREATE TABLE"),
        ("DELETE FROM root WHERE id IN (SELECT j FROM other)", "ERROR 55000"),
        ("DELETE FROM root WHERE id IN (SELECT j FROM other WHERE j = 1)", "DELETE 0"),
        ("DELETE FROM root WHERE EXISTS (SELECT FROM other WHERE j = id)", "ERROR 55000"),
        ("DELETE FROM root WHERE EXISTS (SELECT FROM other WHERE j = id AND j = 1)", "DELETE 0"),
        ("DELETE FROM root WHERE id IN (SELECT j FROM other WHERE j IS NULL)", "ERROR 55000"),
        ("DELETE FROM root WHERE id IN (SELECT max(j) FROM other)", "ERROR 55000"),
        ("DELETE FROM root WHERE id = 1 AND id IN (SELECT max(j) FROM other)", "DELETE 0"),
        ("DELETE FROM root WHERE id IN (SELECT j FROM other GROUP BY j)", "ERROR 55000"),
        ("DELETE FROM root WHERE id IN (SELECT generate_series(1, 1))", "ERROR 55000"),
        ("WITH c AS (TABLE other) DELETE FROM root WHERE id IN (TABLE c)", "ERROR 55000"),
        ("WITH c AS (SELECT 1) DELETE FROM root WHERE id IN (TABLE c)", "DELETE 0"),
        ("DELETE FROM root WHERE id = 1.0", "ERROR 55000"),
        ("DELETE FROM root WHERE id = 1::bigint", "DELETE 0"),
        ("DELETE FROM root WHERE random() < 2", "ERROR 55000"),
        ("DELETE FROM root USING (VALUES (1), (3)) v (j) WHERE j = id", "ERROR 55000"),
        ("DELETE FROM root USING (VALUES (1)) v (j) WHERE j = id", "DELETE 0"),
        ("DELETE FROM root USING (VALUES (2)) v (j) WHERE j = id", "ERROR 55000"),
        ("DELETE FROM root WHERE id::bigint = 1", "ERROR 55000"),
        ("DELETE FROM root WHERE id::smallint = 1", "ERROR 55000"),
        ("DELETE FROM root WHERE id = 1::smallint RETURNING id::bigint", "DELETE 0"),
        ("DELETE FROM root WHERE id IN (SELECT j FROM other UNION SELECT 1)", "ERROR 55000"),
        ("DELETE FROM root WHERE id IN (VALUES (1), (2))", "ERROR 55000"),
        ("DELETE FROM root WHERE id IN (VALUES (1), (3))", "DELETE 0"),
        ("DELETE FROM root WHERE id > ANY (SELECT j FROM other)", "ERROR 55000"),
        (
            "DELETE FROM root WHERE NOT EXISTS (SELECT FROM other WHERE j = id AND j = 1)",
            "ERROR 55000",
        ),
        ("DELETE FROM root WHERE now() < '2000-01-01'", "ERROR 55000"),
        (
            "CREATE FUNCTION one() RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'",
            "CREATE FUNCTION",
        ),
        ("DELETE FROM root WHERE n = one()", "ERROR 55000"),
        (
            "DELETE FROM root WHERE id IN (SELECT j FROM other UNION SELECT 1 WHERE false)",
            "ERROR 55000",
        ),
        ("DELETE FROM root USING other WHERE false", "ERROR 55000"),
        ("DELETE FROM root USING other WHERE id = j AND j = 1", "DELETE 0"),
        ("DELETE FROM root WHERE n = 1 AND n + 1 = 5", "ERROR 55000"),
        ("DELETE FROM root WHERE (id, n) < (1, 0)", "ERROR 55000"),
        ("DELETE FROM root WHERE coalesce(id) = 1", "ERROR 55000"),
        ("DELETE FROM root WHERE id = ANY (NULL)", "DELETE 0"),
        ("DELETE FROM root WHERE id = extract(year FROM now())::int", "DELETE 0"),
        ("MERGE INTO root USING (SELECT 1 AS j) s ON id = j WHEN MATCHED THEN DELETE", "MERGE 0"),
        ("DELETE FROM root USING (SELECT 2 AS j) s WHERE id = j::bigint", "ERROR 55000"),
        ("DELETE FROM root USING (SELECT 1 AS j) s WHERE id = j::bigint", "DELETE 0"),
        ("DELETE FROM root USING other WHERE id = 1 AND one() = 2", "ERROR 55000"),
        (
            "DELETE FROM root WHERE EXISTS (SELECT FROM (SELECT FROM other WHERE j = id AND j = 1) s)",
            "ERROR 55000",
        ),
        (
            "MERGE INTO root USING (SELECT 2 AS j) s ON id = j AND id IN (SELECT DISTINCT 2 FROM other) AND id = 1 WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (1)",
            "ERROR 55000",
        ),
        ("MERGE INTO root USING other ON false WHEN MATCHED THEN DELETE", "ERROR 55000"),
        ("DELETE FROM root WHERE n IS NULL AND n + 1 IS NOT NULL", "ERROR 55000"),
        (
            "CREATE VIEW guarded WITH (security_barrier) AS SELECT * FROM root WHERE n = 1",
            "CREATE VIEW",
        ),
        ("DELETE FROM guarded WHERE id = 1", "DELETE 0"),
        ("DELETE FROM guarded WHERE id = NULL", "DELETE 0"),
        ("CREATE VIEW shown AS SELECT id AS number, n FROM root", "CREATE VIEW"),
        ("UPDATE shown SET n = 0 WHERE number = 1", "UPDATE 0"),
        ("ALTER TABLE unfit ADD CHECK (n > 5)", "ALTER TABLE"),
        ("DELETE FROM root WHERE n = 5", "DELETE 0"),
        ("DROP TABLE fit", "DROP TABLE"),
        ("DELETE FROM root WHERE id = 2", "ERROR 55000"),
        ("UPDATE root SET n = 0 WHERE false", "UPDATE 0"),
        ("DELETE FROM root WHERE n > 0 AND 1 = 0", "DELETE 0"),
        ("DELETE FROM unfit WHERE false", "ERROR 55000"),
        ("DROP TABLE unfit", "DROP TABLE"),
        ("DELETE FROM root", "DELETE 0"),
    ] {
        assert_eq!(client.query(sql).lines(), [answer], "{sql}");
    }
}

/// The answers are PostgreSQL's.
#[test]
fn upserts_actions_and_explain_need_a_replica_identity_even_if_they_change_no_such_row() {
    let cluster = start("--nodes 3");
    let [mut client, ..] = clients(&cluster);
    run(
        &mut client,
        "CREATE TABLE parent (k int PRIMARY KEY); INSERT INTO parent SELECT generate_series(1, 4);
         CREATE TABLE root (k int UNIQUE REFERENCES parent ON DELETE CASCADE ON UPDATE SET NULL, n int) PARTITION BY LIST (k);
         CREATE TABLE fit PARTITION OF root FOR VALUES IN (1, 3, 4); ALTER TABLE fit REPLICA IDENTITY FULL;
         CREATE TABLE unfit PARTITION OF root (CHECK (n > 5)) DEFAULT; CREATE PUBLICATION p FOR TABLE root",
    );
    for (sql, answer) in [
        ("INSERT INTO root VALUES (1, 9) ON CONFLICT (k) DO UPDATE SET n = 8", "INSERT 0 1"),
        ("INSERT INTO root VALUES (2, 9) ON CONFLICT (k) DO UPDATE SET n = 8", "ERROR 55000"),
        ("DELETE FROM parent WHERE k = 1", "DELETE 1"),
        ("DELETE FROM parent WHERE k = 2", "ERROR 55000"),
        ("UPDATE parent SET k = 7 WHERE k = 2", "ERROR 55000"),
        ("UPDATE parent SET k = 7 WHERE k = 3", "UPDATE 1"),
        ("EXPLAIN DELETE FROM root", "ERROR 55000"),
        ("DELETE FROM root WHERE n = 5", "DELETE 0"),
        ("SET constraint_exclusion = off", "SET"),
        ("DELETE FROM root WHERE n = 5", "ERROR 55000"),
        ("DELETE FROM root WHERE k = 1", "DELETE 0"),
        ("SET enable_partition_pruning = off", "SET"),
        ("DELETE FROM root WHERE k = 1", "ERROR 55000"),
        ("RESET ALL", "RESET"),
        ("CREATE TABLE plain (k int REFERENCES parent ON DELETE CASCADE)", "CREATE TABLE"),
        ("ALTER PUBLICATION p ADD TABLE plain", "ALTER PUBLICATION"),
        ("DELETE FROM parent WHERE k = 4", "ERROR 55000"),
    ] {
        assert_eq!(client.query(sql).lines(), [answer], "{sql}");
    }
}

#[test]
fn a_comparison_rules_out_the_partition_of_nulls_that_lacks_a_replica_identity() {
    let cluster = start("--nodes 3");
    let [mut client, ..] = clients(&cluster);
    run(
        &mut client,
        "CREATE TABLE root (k int) PARTITION BY LIST (k); CREATE PUBLICATION p FOR TABLE root;
         CREATE TABLE fit PARTITION OF root (PRIMARY KEY (k)) FOR VALUES IN (1, 2);
         CREATE TABLE unfit PARTITION OF root FOR VALUES IN (NULL)",
    );
    for (condition, answer) in [
        ("k >= 1", "DELETE 0"),
        ("k <> 2", "DELETE 0"),
        ("k = k", "DELETE 0"),
        ("k IS NULL", "ERROR 55000"),
        ("true", "ERROR 55000"),
    ] {
        let sql = format!("DELETE FROM root WHERE {condition}");
        assert_eq!(client.query(&sql).lines(), [answer], "{sql}");
    }
}

#[test]
fn ranges_and_hashes_are_ruled_out_no_further_than_by_postgresql() {
    let cluster = start("--nodes 3");
    let [mut client, ..] = clients(&cluster);
    run(
        &mut client,
        "CREATE TABLE ranges (k int, n int) PARTITION BY RANGE (k); CREATE TABLE rest PARTITION OF ranges DEFAULT;
         CREATE TABLE low PARTITION OF ranges (PRIMARY KEY (k)) FOR VALUES FROM (1) TO (5);
         CREATE TABLE high PARTITION OF ranges FOR VALUES FROM (5) TO (9) PARTITION BY LIST (n);
         CREATE TABLE deep PARTITION OF high FOR VALUES IN (1);
         CREATE TABLE hashes (k int, n int) PARTITION BY HASH (k, n);
         CREATE TABLE bucket PARTITION OF hashes FOR VALUES WITH (MODULUS 64, REMAINDER 0);
         CREATE TABLE words (w text) PARTITION BY LIST (w); CREATE TABLE word PARTITION OF words FOR VALUES IN ('a');
         CREATE TABLE days (d date, f bool) PARTITION BY LIST (d); CREATE TABLE day PARTITION OF days FOR VALUES IN ('2024-01-01');
         CREATE PUBLICATION p FOR TABLE ranges, hashes, words, days",
    );
    for (rows, answer) in [
        ("ranges WHERE k BETWEEN 1 AND 4", "DELETE 0"),
        ("ranges WHERE k > 0 AND k < 4", "ERROR 55000"),
        ("ranges WHERE k = 6 AND n = 2", "DELETE 0"),
        ("ranges WHERE k = 6 AND n > 0 AND n < 2", "ERROR 55000"),
        ("ranges WHERE k > 7 AND k < 6", "ERROR 55000"),
        ("hashes WHERE k = 1 AND n = 2", "DELETE 0"),
        ("hashes WHERE (k, n) IN ((1, 2), (1, 3))", "ERROR 55000"),
        ("days WHERE d = '2024-01-02'", "DELETE 0"),
        ("days USING words WHERE d = timestamp '2024-01-01' AND d = '2024-01-02'", "ERROR 55000"),
        ("days WHERE f IS UNKNOWN AND f = (d > '2020-01-01')", "ERROR 55000"),
        ("words WHERE w = 'b'", "DELETE 0"),
        ("words WHERE w = 'b' COLLATE \"C\"", "ERROR 55000"),
        ("words WHERE w = 'b'::name", "ERROR 55000"),
    ] {
        let sql = format!("DELETE FROM {rows}");
        assert_eq!(client.query(&sql).lines(), [answer], "{sql}");
    }
}

#[test]
fn a_new_slot_waits_for_the_writers_of_its_own_database() {
    let cluster = start("--nodes 3");
    let [mut client, mut writer, ..] = clients(&cluster);
    run(&mut client, "CREATE DATABASE other");
    let parameters = [("user", "tidepool"), ("database", "other")];
    let mut stranger = RawClient::log_in_with(cluster.port(1), PASSWORD, &parameters).unwrap();
    run(&mut stranger, "SELECT pg_create_logical_replication_slot('first', 'pgoutput')");
    for writer in [&mut writer, &mut stranger] {
        run(writer, &format!("CREATE TABLE t {COLUMNS}"));
        run(writer, "BEGIN; INSERT INTO t VALUES (1)");
    }
    client.query("SELECT FROM pg_create_logical_replication_slot('s', 'test_decoding')").send();
    assert!(client.is_silent_for(Duration::from_millis(500)));
    run(&mut writer, "INSERT INTO t VALUES (2); COMMIT");
    assert_eq!(client.lines().last().unwrap(), "SELECT 1");
    run(&mut writer, "DELETE FROM t");
    assert_eq!(runs(&mut client), ["t: DELETE 2"]);
}

#[test]
fn no_error_says_that_nothing_was_done_once_a_slot_has_moved() {
    let cluster = start("--nodes 3");
    let [mut client, mut rival, ..] = clients(&cluster);
    run(&mut client, &format!("CREATE TABLE t {COLUMNS}; INSERT INTO t VALUES (1)"));
    make_slot(&mut client, "test_decoding");
    for (call, error) in [
        ("pg_logical_slot_peek_changes('s', NULL, NULL)", "ERROR 40001"),
        ("pg_logical_slot_get_changes('s', NULL, NULL)", "ERROR 08007"),
        ("pg_replication_slot_advance('s', pg_current_wal_lsn())", "ERROR 08007"),
        ("pg_logical_emit_message(true, 'a', 'b')", "ERROR 40001"),
        ("pg_logical_emit_message(false, 'a', 'b')", "ERROR 08007"),
        ("pg_create_logical_replication_slot('more', 'pgoutput')", "ERROR 08007"),
        ("pg_drop_replication_slot('more')", "ERROR 08007"),
    ] {
        run(&mut client, &format!("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT {call}"));
        run(&mut rival, "UPDATE t SET note = 'first'");
        assert_eq!(client.query("UPDATE t SET note = 'second'").lines(), [error], "{call}");
        run(&mut client, "ROLLBACK");
    }
}

#[test]
fn a_moved_slot_is_remembered_until_its_transaction_ends() {
    let cluster = start("--nodes 3");
    let [mut client, mut rival, ..] = clients(&cluster);
    run(&mut client, &format!("CREATE TABLE t {COLUMNS}"));
    make_slot(&mut client, "test_decoding");
    run(&mut client, "INSERT INTO t VALUES (1)");
    for (call, error) in
        [("pg_logical_slot_get_changes('s', NULL, NULL)", "ERROR 08007"), ("1", "ERROR 40001")]
    {
        run(
            &mut client,
            &format!("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT {call}; SAVEPOINT a"),
        );
        assert_eq!(client.query("INSERT INTO t VALUES (NULL)").lines(), ["ERROR 23502"]);
        run(&mut client, "ROLLBACK TO a");
        run(&mut rival, "UPDATE t SET note = 'first'");
        assert_eq!(client.query("UPDATE t SET note = 'second'").lines(), [error], "{call}");
        run(&mut client, "ROLLBACK");
    }
}

#[test]
fn the_transaction_that_makes_the_first_slot_sends_its_truncation_and_events() {
    let cluster = start("--nodes 3");
    let [mut client, ..] = clients(&cluster);
    run(
        &mut client,
        &format!(
            "CREATE TABLE outbox {COLUMNS}; CREATE TABLE t {COLUMNS}; INSERT INTO t VALUES (1)"
        ),
    );
    let event = "INSERT INTO outbox VALUES (1); DELETE FROM outbox";
    run(&mut client, &format!("BEGIN; SAVEPOINT a; {event}; ROLLBACK TO a"));
    make_slot(&mut client, "test_decoding");
    run(&mut client, &format!("TRUNCATE t; {event}; COMMIT"));
    assert_eq!(runs(&mut client), ["t: TRUNCATE 1", "outbox: INSERT 1", "outbox: DELETE 1"]);
}
