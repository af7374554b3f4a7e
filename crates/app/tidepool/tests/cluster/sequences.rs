//! With PostgreSQL's default CACHE, ids follow the order in which transactions got a row.

use tidepool_testbed::rows;

use crate::start;

const LEDGER: &str = "
    CREATE TABLE accounts (id int PRIMARY KEY, version int NOT NULL);
    CREATE TABLE entries (id bigserial PRIMARY KEY, account int, version int);
    INSERT INTO accounts VALUES (1, 0), (2, 0);
    CREATE FUNCTION enter(account int) RETURNS void LANGUAGE plpgsql AS $$
    DECLARE after int;
    BEGIN
        UPDATE accounts SET version = version + 1 WHERE id = account RETURNING version INTO after;
        INSERT INTO entries (account, version) VALUES (account, after);
    END $$;
    CREATE FUNCTION draw_between(account int) RETURNS void LANGUAGE plpgsql AS $$
    DECLARE entry bigint;
    BEGIN
        UPDATE accounts SET version = version + 1 WHERE id = account;
        entry := nextval('entries_id_seq');
        INSERT INTO entries SELECT entry, id, version FROM accounts WHERE id = account;
    END $$";
const ENTRIES_AND_MISPLACED: &str = "
    SELECT count(*), count(*) FILTER (WHERE version <> place)
    FROM (SELECT version, row_number() OVER (PARTITION BY account ORDER BY id) AS place FROM entries) e";

#[test]
fn an_accounts_entries_have_rising_ids_on_whichever_node() {
    let cluster = start("");
    let mut client = cluster.connect(0);
    client.batch_execute(LEDGER).unwrap();
    std::thread::scope(|scope| {
        for number in 0..12_u16 {
            let mut client = cluster.connect(number % 3);
            let call = ["enter(1)", "enter(2), enter(2)", "enter(1), enter(2)", "draw_between(1)"];
            let query = format!("SELECT {}", call[usize::from(number % 4)]);
            scope.spawn(move || (0..50).for_each(|_| client.batch_execute(&query).unwrap()));
        }
    });
    assert_eq!(rows(&mut client, ENTRIES_AND_MISPLACED), ["900|0"]);
}

/// Among many accounts, most values can be drawn beside the lock that they follow.
#[test]
fn ids_that_are_drawn_early_rise_too() {
    let cluster = start("--threads 1");
    let mut client = cluster.connect(0);
    client.batch_execute(LEDGER).unwrap();
    client.batch_execute("INSERT INTO accounts SELECT generate_series(3, 100), 0").unwrap();
    std::thread::scope(|scope| {
        for number in 0..18 {
            let mut client = cluster.connect(number % 3);
            let query = "SELECT draw_between(1 + floor(100 * random())::int)";
            scope.spawn(move || (0..200).for_each(|_| client.batch_execute(query).unwrap()));
        }
    });
    assert_eq!(rows(&mut client, ENTRIES_AND_MISPLACED), ["3600|0"]);
    assert!(cluster.metric("tidepool_early_draws_total") > 0.0);
}

#[test]
fn a_quiet_sequence_has_no_gaps_and_every_node_knows_its_last_value() {
    let cluster = start("");
    let mut clients = [0, 1, 2].map(|node| cluster.connect(node));
    clients[0].batch_execute("CREATE TABLE t (id serial PRIMARY KEY, n int UNIQUE)").unwrap();
    clients[1].batch_execute("INSERT INTO t (n) SELECT generate_series(1, 1000)").unwrap();
    assert_eq!(rows(&mut clients[2], "SELECT last_value FROM t_id_seq"), ["1000"]);
    // This guesses wrong and runs twice, but uses up one value, as in PostgreSQL.
    clients[2].batch_execute("INSERT INTO t (n) VALUES (1)").unwrap_err();
    assert_eq!(rows(&mut clients[2], "INSERT INTO t (n) VALUES (0) RETURNING id"), ["1002"]);
    clients[1].batch_execute("SELECT setval('t_id_seq', 7)").unwrap();
    assert_eq!(rows(&mut clients[0], "SELECT nextval('t_id_seq')"), ["8"]);
}

#[test]
fn a_stock_that_was_ordered_before_setval_skips_nothing_after_it() {
    let cluster = start("--nodes 1");
    let mut client = cluster.connect(0);
    for draws in [65, 100, 129, 600] {
        client.batch_execute(&format!("CREATE SEQUENCE s{draws}")).unwrap();
        let sql = format!(
            "SELECT CASE n WHEN 0 THEN setval('s{draws}', 5000) ELSE nextval('s{draws}') END
            FROM generate_series(-{draws}, 1) n"
        );
        assert_eq!(rows(&mut client, &sql)[draws..], ["5000", "5001"]);
    }
}
