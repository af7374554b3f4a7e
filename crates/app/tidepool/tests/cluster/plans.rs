//! What plans cost in round trips, which only a cluster counts.

use tidepool_testbed::{Client, rows};

use crate::start;

#[test]
fn an_accounts_last_postings_are_read_from_all_partitions_at_once() {
    let cluster = start("--nodes 3");
    let (mut loader, mut reader) = (cluster.connect(0), cluster.connect(1));
    let mut setup = "CREATE TABLE postings (id int, month int, account int, amount int) PARTITION BY RANGE (month);".to_owned();
    for month in 0..13 {
        setup += &format!(
            "CREATE TABLE postings{month} PARTITION OF postings FOR VALUES FROM ({month}) TO ({month} + 1);"
        );
    }
    loader.batch_execute(&(setup + "CREATE INDEX ON postings (account, id)")).unwrap();
    for month in 0..13 {
        let load = format!(
            "INSERT INTO postings SELECT {month} * 2000 + n, {month}, n % 1000, 1 FROM generate_series(0, 1999) n"
        );
        loader.batch_execute(&load).unwrap();
    }
    let last = |account| {
        format!("SELECT * FROM postings WHERE account = {account} ORDER BY id DESC LIMIT 20")
    };
    assert_eq!(rows(&mut reader, &last(7)).len(), 20);
    let plan = rows(&mut reader, &format!("EXPLAIN ANALYZE {}", last(700)));
    let trips = plan.iter().find_map(|line| line.split_once("Round Trips: ")).expect("a count");
    // The snapshot, the count of partitions, the entries and the rows. A range that crosses into another leaf may take one more.
    assert!(trips.1.parse::<u32>().unwrap() <= 6, "{plan:#?}");
}

const PAYMENTS: &str = "
    CREATE TABLE accounts (id int PRIMARY KEY, name text); INSERT INTO accounts SELECT g, 'n' || g FROM generate_series(0, 4999) g;
    CREATE TABLE payments (id uuid PRIMARY KEY, made int NOT NULL, account int, amount int, tags jsonb);
    INSERT INTO payments SELECT md5(g::text)::uuid, g / 2, g * 79 % 5000, g % 10000,
        jsonb_build_object('rail', g % 3, 'old', g < 3000, 'ref', g) FROM generate_series(1, 30000) g;
    CREATE INDEX by_time ON payments (made); CREATE INDEX by_tags ON payments USING gin (tags); ANALYZE";

fn page_operations(client: &mut Client, query: &str) -> u32 {
    let plan = rows(client, &format!("EXPLAIN ANALYZE {query}"));
    let count = |label| plan.iter().find_map(|line| line.strip_prefix(label)?.parse::<u32>().ok());
    count("Local Hits: ").unwrap() + count("Remote Operations: ").unwrap()
}

#[test]
fn a_search_for_the_newest_matches_changes_course_if_they_are_not_where_it_thought() {
    let cluster = start("--nodes 2");
    let client = &mut cluster.connect(0);
    client.batch_execute(PAYMENTS).unwrap();
    for condition in [
        "amount = 4711",
        "amount % 5000 = 11 AND made < 14000",
        "amount < 5000",
        r#"tags @> '{"rail": 1}'"#,
        r#"tags @> '{"ref": 77}'"#,
        r#"tags @> '{"old": true}'"#,
    ] {
        for from in ["payments p", "payments p JOIN accounts a ON a.id = account"] {
            let query = |order| {
                format!(
                    "SELECT p.id FROM {from} WHERE {condition} ORDER BY {order} DESC, p.id LIMIT 20 OFFSET 1"
                )
            };
            assert_eq!(
                rows(client, &query("made")),
                rows(client, &query("made + 0")),
                "{condition}"
            );
            let most = if condition.contains("rail") { 1000 } else { 10_000 };
            let spent = page_operations(client, &query("made"));
            assert!(spent < most, "{spent} for {}", query("made"));
        }
    }
}

#[test]
fn a_cursor_gives_its_first_rows_without_a_sort() {
    let cluster = start("--nodes 2");
    let client = &mut cluster.connect(0);
    client.batch_execute(PAYMENTS).unwrap();
    let query = "SELECT made, name FROM payments p JOIN accounts a ON a.id = account ORDER BY made";
    let read =
        "SELECT seq_tup_read + idx_tup_fetch FROM pg_stat_user_tables WHERE relname = 'payments'";
    for (fraction, reads_all) in [("0.1", false), ("1", true)] {
        let settings =
            format!("SELECT FROM pg_stat_reset(); SET cursor_tuple_fraction = {fraction}");
        client.batch_execute(&settings).unwrap();
        let first =
            rows(client, &format!("BEGIN; DECLARE c CURSOR FOR {query}; FETCH 1 FROM c; COMMIT"));
        assert_eq!(first, ["0|n79"]);
        assert_eq!(rows(client, read)[0].parse::<u32>().unwrap() >= 30_000, reads_all);
    }
}

#[test]
fn a_cursor_that_is_planned_for_all_its_rows_has_the_plan_of_its_query() {
    let cluster = start("--nodes 2");
    let client = &mut cluster.connect(0);
    client.batch_execute(&format!("{PAYMENTS}; SET cursor_tuple_fraction = 1")).unwrap();
    let query = "SELECT amount FROM payments p JOIN accounts a ON a.id = account ORDER BY p.id";
    assert!(rows(client, &format!("EXPLAIN {query}"))[0].starts_with("Sort"));
    let first = format!("BEGIN; DECLARE c CURSOR FOR {query}; FETCH 1 FROM c; COMMIT");
    assert!(rows_read(client, &first) >= 30_000);
}

#[test]
fn the_planners_switches_overrule_its_choice() {
    let cluster = start("--nodes 1 --threads 1");
    let client = &mut cluster.connect(0);
    client.batch_execute(PAYMENTS).unwrap();
    let join = "SELECT sum(amount), min(name) FROM payments JOIN accounts a ON a.id = account";
    for (settings, query, avoided) in [
        ("enable_seqscan", "SELECT sum(amount) FROM payments WHERE made > 100", "Seq Scan"),
        (
            "enable_indexscan enable_bitmapscan",
            "SELECT sum(amount) FROM payments WHERE made < 100",
            "by_time",
        ),
        (
            "enable_bitmapscan",
            r#"SELECT amount FROM payments WHERE tags @> '{"ref": 7}'"#,
            "by_tags",
        ),
        ("enable_sort", "SELECT made, made + 0 * amount FROM payments ORDER BY made", "Sort"),
        ("enable_hashjoin", join, "Hash Join"),
        ("enable_nestloop", &format!("{join} WHERE made = 5"), "Batched Lookup"),
    ] {
        let shows = |client: &mut Client| {
            rows(client, &format!("EXPLAIN {query}")).concat().contains(avoided)
        };
        let answer = rows(client, query);
        assert!(shows(client), "{query}");
        settings
            .split(' ')
            .for_each(|it| client.batch_execute(&format!("SET {it} = off")).unwrap());
        assert!(!shows(client), "{settings}");
        assert_eq!(rows(client, query), answer);
        client.batch_execute("RESET ALL").unwrap();
        assert!(shows(client), "{query}");
    }
}

fn rows_read(client: &mut Client, query: &str) -> u32 {
    client.batch_execute(&format!("SELECT FROM pg_stat_reset(); {query}")).unwrap();
    let read =
        "SELECT seq_tup_read + idx_tup_fetch FROM pg_stat_user_tables WHERE relname = 'payments'";
    rows(client, read)[0].parse().unwrap()
}

#[test]
fn keys_are_used_beside_a_subquery_and_for_a_test_that_takes_null() {
    let cluster = start("--nodes 2");
    let client = &mut cluster.connect(0);
    let more = "UPDATE payments SET account = NULL WHERE made = 9; CREATE INDEX ON payments (account); ANALYZE";
    client.batch_execute(&format!("{PAYMENTS}; {more}")).unwrap();
    for rest in [
        "WHERE account IS NOT DISTINCT FROM 7",
        "WHERE NOT 7 IS DISTINCT FROM account",
        "JOIN (VALUES (7), (NULL), (-1)) v (n) ON account IS NOT DISTINCT FROM n",
        "WHERE (account = 7 OR made = 9) AND (SELECT count(*) FROM accounts a WHERE a.id = amount) > 0",
    ] {
        let query = format!("SELECT made, amount FROM payments {rest} ORDER BY 1, 2");
        let blind = query.replace("FROM payments", "FROM (TABLE payments OFFSET 0) p");
        assert_eq!(rows(client, &query), rows(client, &blind), "{rest}");
        assert!(rows_read(client, &query) < 100, "{rest}");
    }
}

#[test]
fn a_deep_page_fetches_only_its_own_rows() {
    let cluster = start("--nodes 2");
    let client = &mut cluster.connect(0);
    let own_changes = "BEGIN; DELETE FROM payments WHERE amount = 5; UPDATE payments SET made = -made WHERE amount = 6";
    client.batch_execute(PAYMENTS).unwrap();
    client.batch_execute(&format!("SET enable_sort = off; {own_changes}")).unwrap();
    for (columns, condition, is_spared) in [
        ("*", "true", true),
        ("*", "made > 100 AND made % 3 <> 0", true),
        ("*", "amount % 3 <> 0", false),
        ("made, 1 / (amount - 5), tags", "true", false),
    ] {
        let all = format!("SELECT {columns} FROM payments WHERE {condition} ORDER BY made");
        let expected = rows(client, &all);
        for offset in [1, 129, 9000, expected.len() - 20, expected.len(), 40_000] {
            let page = Vec::from_iter(expected.iter().skip(offset).take(50).cloned());
            assert_eq!(rows(client, &format!("{all} LIMIT 50 OFFSET {offset}")), page, "{all}");
        }
        let spent = page_operations(client, &format!("{all} LIMIT 50 OFFSET 9000"));
        assert_eq!(spent < 1000, is_spared, "{spent} for {all}");
    }
}

#[test]
fn a_commit_passes_over_a_table_only_a_few_times_for_all_its_mended_orphans() {
    let cluster = start("--nodes 1");
    let client = &mut cluster.connect(0);
    let tables = "CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (0);
        CREATE TABLE entries (id int PRIMARY KEY, account int REFERENCES accounts INITIALLY DEFERRED)";
    client.batch_execute(tables).unwrap();
    let load = |kept: &str| {
        format!(
            "INSERT INTO entries SELECT g, g FROM generate_series(0, 1500) g;
             DELETE FROM entries WHERE account NOT IN ({kept})"
        )
    };
    assert_eq!(tidepool_testbed::sqlstate(client, &load("0, 1400")), "23503");
    client.batch_execute(&format!("SELECT FROM pg_stat_reset(); {}", load("0"))).unwrap();
    let scans = rows(client, "SELECT seq_scan FROM pg_stat_user_tables WHERE relname = 'entries'");
    assert!(scans[0].parse::<u32>().unwrap() < 20, "{scans:?}");
}
