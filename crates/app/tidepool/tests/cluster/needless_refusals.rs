//! Statements that must not fail for what others do beside them.

use tidepool_testbed::{eventually, postgres::error::SqlState, rows};

use crate::start;

const PAYEES: &str = r#"CREATE TABLE payee (id int PRIMARY KEY); INSERT INTO payee VALUES (0), (-1);
    CREATE TABLE payment (payee int REFERENCES payee);
    CREATE FUNCTION make() RETURNS trigger LANGUAGE plpgsql AS
        'BEGIN INSERT INTO payee SELECT new.payee WHERE new.payee > 0 ON CONFLICT DO NOTHING; RETURN NULL; END';
    CREATE TRIGGER "A_make" AFTER INSERT ON payment FOR EACH ROW EXECUTE FUNCTION make()"#;

#[test]
fn an_early_check_accepts_a_parent_that_another_creates_meanwhile() {
    let cluster = start("--nodes 1 --threads 3");
    cluster.connect(0).batch_execute(PAYEES).unwrap();
    let together = std::sync::Barrier::new(3);
    std::thread::scope(|scope| {
        for mut client in [0; 3].map(|node| cluster.connect(node)) {
            let together = &together;
            let pay = move |payee| {
                together.wait();
                let payment =
                    format!("SELECT FROM payee LIMIT 1; INSERT INTO payment VALUES (0), ({payee})");
                client.batch_execute(&payment).err()
            };
            scope.spawn(|| {
                let errors = Vec::from_iter((1..=400).filter_map(pay));
                assert!(errors.is_empty(), "{} like {:?}", errors.len(), errors[0]);
            });
        }
    });
}

#[test]
fn a_missing_parent_does_not_hide_a_replaced_one() {
    let cluster = start("--nodes 1 --threads 1");
    let [mut holder, mut payer, mut watcher] = [0; 3].map(|node| cluster.connect(node));
    holder.batch_execute(PAYEES).unwrap();
    holder
        .batch_execute("BEGIN; DELETE FROM payee WHERE id = -1; INSERT INTO payee VALUES (-1)")
        .unwrap();
    let paying = std::thread::spawn(move || {
        payer.batch_execute("INSERT INTO payment VALUES (0), (1), (-1)")
    });
    let waiters = "SELECT count(*) FROM pg_stat_activity WHERE pg_blocking_pids(pid) <> '{}'";
    eventually("it waits", || rows(&mut watcher, waiters) == ["1"]);
    holder.batch_execute("COMMIT").unwrap();
    assert_eq!(paying.join().unwrap().unwrap_err().code(), Some(&SqlState::FOREIGN_KEY_VIOLATION));
}

#[test]
fn shared_increments_refuse_only_those_who_must_read_their_row() {
    let cluster = start("--nodes 1 --threads 1");
    let [mut own, mut other] = [0; 2].map(|node| cluster.connect(node));
    let tables = "CREATE TABLE account (id int PRIMARY KEY, n int) PARTITION BY RANGE (id) WITH (increments = deferred);
        CREATE TABLE low PARTITION OF account FOR VALUES FROM (0) TO (9000);
        INSERT INTO account SELECT generate_series(1, 3000), 0;
        CREATE FUNCTION label(int) RETURNS text STABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1; END';
        CREATE FUNCTION total() RETURNS bigint STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT sum(n) FROM account); END'";
    own.batch_execute(tables).unwrap();
    for client in [&mut own, &mut other] {
        client.batch_execute("BEGIN; UPDATE account SET n = n + 1 WHERE id = 2900").unwrap();
    }
    assert_eq!(
        rows(&mut own, "SELECT id FROM low WHERE id > label(0)::int FOR UPDATE SKIP LOCKED").len(),
        2999
    );
    for query in [
        "id FROM account WHERE id = 1",
        "label(id) FROM low WHERE id = 1",
        "id FROM low WHERE id < 2",
    ] {
        assert_eq!(rows(&mut own, &format!("SELECT {query} FOR UPDATE NOWAIT")), ["1"]);
    }
    for query in
        ["id FROM account FOR UPDATE NOWAIT", "total() FROM account FOR UPDATE SKIP LOCKED"]
    {
        let error = own.batch_execute(&format!("SAVEPOINT s; SELECT {query}")).unwrap_err();
        assert_eq!(error.code(), Some(&SqlState::LOCK_NOT_AVAILABLE), "{query}");
        own.batch_execute("ROLLBACK TO s").unwrap();
    }
}
