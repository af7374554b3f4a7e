//! What a statement has locked stays locked, whatever its transaction does later.

use tidepool_testbed::{PASSWORD, RawClient, eventually, rows, sqlstate};

use crate::start;

#[test]
fn a_taker_that_skips_a_row_keeps_its_foreign_keys_lock_on_it() {
    let cluster = start("--nodes 2 --threads 1");
    let mut other = cluster.connect(0);
    let mut taker = RawClient::log_in(cluster.port(1), "tidepool", PASSWORD).unwrap();
    let schema = "DROP TABLE IF EXISTS dependencies, jobs;
        CREATE TABLE jobs (id int PRIMARY KEY, priority int, note text); CREATE INDEX ON jobs (priority);
        INSERT INTO jobs SELECT n, n FROM generate_series(1, 1000) n; CREATE TABLE dependencies (job int REFERENCES jobs)";
    // Now and then it takes a snapshot, and goes the ordinary way.
    for _ in 0..4 {
        other.batch_execute(schema).unwrap();
        other.batch_execute("ANALYZE jobs").unwrap();
        other.batch_execute("BEGIN; UPDATE jobs SET note = 'held' WHERE id = 5").unwrap();
        taker.query("BEGIN").lines();
        taker.parse("", "SELECT id FROM jobs ORDER BY priority LIMIT 5 FOR UPDATE SKIP LOCKED");
        assert_eq!(taker.bind("jobs", "", &[]).execute("jobs", 1).sync().lines()[0], "(1)");
        assert_eq!(taker.query("INSERT INTO dependencies VALUES (5)").lines(), ["INSERT 0 1"]);
        assert_eq!(taker.execute("jobs", 0).sync().lines()[3], "(6)");
        assert_eq!(
            sqlstate(&mut other, "SELECT FROM jobs WHERE id = 5 FOR UPDATE NOWAIT"),
            "55P03"
        );
        other.batch_execute("ROLLBACK").unwrap();
        taker.query("COMMIT").lines();
    }
}

#[test]
fn an_increment_keeps_the_setting_that_it_was_made_under() {
    let cluster = start("--nodes 2 --threads 1");
    let (mut first, mut second) = (cluster.connect(0), cluster.connect(1));
    let schema = "CREATE TABLE customers (id int PRIMARY KEY, version bigint); INSERT INTO customers VALUES (1, 0);
        CREATE TABLE fees (id int PRIMARY KEY, total bigint); INSERT INTO fees VALUES (1, 0);
        CREATE TABLE tariff (id int PRIMARY KEY, fee int); INSERT INTO tariff VALUES (1, 2);
        CREATE FUNCTION book_fee() RETURNS void LANGUAGE plpgsql SET tidepool.increments = deferred AS
            'DECLARE due int; BEGIN UPDATE fees SET total = total + 2 WHERE id = 1; SELECT fee INTO due FROM tariff WHERE id = 1; END';
        CREATE FUNCTION withdraw() RETURNS void LANGUAGE plpgsql AS
            'BEGIN UPDATE customers SET version = version + 1 WHERE id = 1; PERFORM book_fee(); END'";
    first.batch_execute(schema).unwrap();
    first.batch_execute("SELECT withdraw()").unwrap();
    first.batch_execute("BEGIN; SELECT withdraw()").unwrap();
    second.batch_execute("BEGIN; UPDATE fees SET total = total + 1 WHERE id = 1; COMMIT").unwrap();
    second.batch_execute("BEGIN; SET LOCAL lock_timeout = 200").unwrap();
    let increment = "UPDATE customers SET version = version + 1 WHERE id = 1";
    for attempt in ["SELECT withdraw()", increment] {
        assert_eq!(sqlstate(&mut second, attempt), "55P03", "{attempt}");
        second.batch_execute("ROLLBACK; BEGIN; SET LOCAL lock_timeout = 200").unwrap();
    }
    first.batch_execute("COMMIT").unwrap();
    assert_eq!(rows(&mut first, "SELECT version + total FROM customers, fees"), ["7"]);
}

#[test]
fn a_key_share_shows_no_half_of_a_transfer() {
    let cluster = start("--nodes 2 --threads 1");
    let (mut clerk, mut payer) = (cluster.connect(0), cluster.connect(0));
    let mut reader = cluster.connect(1);
    let schema = "CREATE TABLE accounts (id int PRIMARY KEY, balance int);
        INSERT INTO accounts SELECT n, 100 FROM generate_series(1, 4) n";
    clerk.batch_execute(schema).unwrap();
    let transfer = |from, to, lock| {
        format!(
            "SELECT FROM accounts WHERE id IN ({from}, {to}) FOR {lock};
            UPDATE accounts SET balance = balance + CASE id WHEN {to} THEN 30 ELSE -30 END WHERE id IN ({from}, {to});"
        )
    };
    for (payers, clerks) in [
        (transfer(3, 4, "UPDATE"), transfer(2, 3, "UPDATE")),
        (String::new(), transfer(2, 4, "UPDATE") + &transfer(1, 3, "NO KEY UPDATE")),
    ] {
        clerk.batch_execute("BEGIN; SELECT FROM accounts WHERE id = 2 FOR UPDATE").unwrap();
        reader.batch_execute("BEGIN; TABLE accounts").unwrap();
        let sum = "SELECT sum(balance) FROM (TABLE accounts ORDER BY id FOR KEY SHARE) locked";
        std::thread::scope(|scope| {
            let answer = scope.spawn(|| reader.query_one(sum, &[]));
            std::thread::sleep(std::time::Duration::from_millis(300));
            payer.batch_execute(&payers).unwrap();
            clerk.batch_execute(&format!("{clerks} COMMIT")).unwrap();
            match answer.join().unwrap() {
                Ok(row) => assert_eq!(row.get::<_, i64>(0), 400),
                Err(error) => assert_eq!(error.code().unwrap().code(), "40001"),
            }
        });
        reader.batch_execute("ROLLBACK").unwrap();
    }
}

#[test]
fn a_later_write_hides_no_half_of_an_awaited_transfer_from_a_key_share() {
    let cluster = start("--nodes 2 --threads 1");
    let [mut clerk, mut payer, mut reader] = [0, 0, 1].map(|node| cluster.connect(node));
    let transfer = "CREATE TABLE accounts (id int PRIMARY KEY, balance int, note text);
        INSERT INTO accounts SELECT n, 100 FROM generate_series(1, 3) n; COMMIT;
        BEGIN; SELECT FROM accounts WHERE id <> 2 FOR UPDATE;
        UPDATE accounts SET balance = balance + 10 * (id - 2) WHERE id <> 2";
    payer.batch_execute(transfer).unwrap();
    clerk.batch_execute("BEGIN; SELECT FROM accounts WHERE id = 2 FOR UPDATE").unwrap();
    let sum = "SELECT sum(balance) FROM (TABLE accounts ORDER BY id FOR KEY SHARE) locked";
    std::thread::scope(|scope| {
        let answer = scope.spawn(|| reader.query_one(sum, &[]));
        for step in ["COMMIT", "UPDATE accounts SET note = 'seen' WHERE id = 3"] {
            std::thread::sleep(std::time::Duration::from_millis(300));
            payer.batch_execute(step).unwrap();
        }
        clerk.batch_execute("COMMIT").unwrap();
        assert_eq!(answer.join().unwrap().unwrap().get::<_, i64>(0), 300);
    });
}

#[test]
fn a_taker_that_fetches_in_parts_gets_no_row_from_after_its_beginning() {
    let cluster = start("--nodes 2 --threads 1");
    let mut other = cluster.connect(0);
    let mut taker = RawClient::log_in(cluster.port(1), "tidepool", PASSWORD).unwrap();
    other
        .batch_execute("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1)")
        .unwrap();
    taker.query("BEGIN; TABLE jobs").lines();
    taker.parse("", "SELECT id FROM jobs ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED");
    assert_eq!(taker.bind("jobs", "", &[]).execute("jobs", 1).sync().lines()[0], "(1)");
    other.batch_execute("INSERT INTO jobs VALUES (2)").unwrap();
    assert_eq!(taker.execute("jobs", 1).sync().lines(), ["SELECT 0"]);
}

/// A SERIALIZABLE payer has its timestamp for as long as it checks its reads, and no lock waits for it yet.
#[test]
fn a_key_share_finds_all_commits_of_its_snapshot() {
    let cluster = start("--nodes 2 --threads 1");
    let [mut payer, mut reader] = [0, 1].map(|node| cluster.connect(node));
    let schema = "CREATE TABLE counter (id int PRIMARY KEY, n int, code int UNIQUE); INSERT INTO counter VALUES (1, 0, 1);
        CREATE TABLE parents (id int PRIMARY KEY); CREATE TABLE children (id int REFERENCES parents);
        CREATE TABLE limits AS SELECT repeat('x', 200) FROM generate_series(1, 3000)";
    payer.batch_execute(schema).unwrap();
    let pay = "BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT count(*) FROM limits;
        UPDATE counter SET n = n + 1 WHERE id = 1; INSERT INTO parents SELECT n FROM counter; COMMIT";
    let by_key = |key| {
        format!(
            "DO $$ DECLARE seen int; BEGIN
                SELECT n INTO seen FROM counter WHERE {key} = 1 FOR KEY SHARE;
                ASSERT seen = (SELECT count(*) FROM parents), 'an old row';
            END $$"
        )
    };
    let in_one_statement = "DO $$ BEGIN
        ASSERT (SELECT n = (SELECT count(*) FROM parents) FROM counter WHERE code = 1 FOR KEY SHARE), 'a torn row';
    END $$";
    let by_a_child = "DO $$ BEGIN
            INSERT INTO children VALUES (#);
        EXCEPTION WHEN foreign_key_violation THEN
            ASSERT NOT EXISTS (SELECT FROM parents WHERE id = #), 'a missed parent';
        END $$";
    for (level, check) in [
        ("REPEATABLE READ", by_key("id").as_str()),
        ("REPEATABLE READ", &by_key("code")),
        ("REPEATABLE READ", by_a_child),
        ("READ COMMITTED", in_one_statement),
    ] {
        let next = "SELECT n + 1 FROM counter";
        for _ in 0..40 {
            let check = check.replace('#', &tidepool_testbed::rows(&mut reader, next)[0]);
            let check = format!("BEGIN ISOLATION LEVEL {level}; {check}; ROLLBACK");
            std::thread::scope(|scope| {
                let paying = scope.spawn(|| payer.batch_execute(pay).unwrap());
                reader.batch_execute(&check).unwrap();
                while !paying.is_finished() {
                    reader.batch_execute(&check).unwrap();
                }
            });
        }
    }
}

#[test]
fn a_statement_whose_function_waits_keeps_its_snapshot_when_a_third_node_dies() {
    let cluster = start("--nodes 3 --threads 1");
    let [mut holder, mut watcher, mut waiter] = [0, 0, 1].map(|node| cluster.connect(node));
    let schema = "CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 100), (2, 100);
        CREATE FUNCTION credit(x int) RETURNS text LANGUAGE plpgsql
        AS $$ BEGIN UPDATE accounts SET balance = balance + 5 WHERE id = x; RETURN 'ok'; END $$";
    holder.batch_execute(schema).unwrap();
    holder.batch_execute("BEGIN; UPDATE accounts SET balance = balance + 1").unwrap();
    let pid = rows(&mut waiter, "SELECT pg_backend_pid()").concat();
    let is_blocked = format!("SELECT pg_blocking_pids({pid}) <> '{{}}'");
    let waiting = std::thread::spawn(move || {
        rows(&mut waiter, "SELECT balance, credit(1) FROM accounts WHERE id = 2")
    });
    eventually("it waits", || rows(&mut watcher, &is_blocked) == ["t"]);
    cluster.kill("node2");
    eventually("it is evicted", || {
        rows(&mut watcher, "SELECT count(*) FROM tidepool_members") == ["2"]
    });
    holder.batch_execute("COMMIT").unwrap();
    assert_eq!(waiting.join().unwrap(), ["100|ok"]);
}
