//! No client can tell that a shortcut was taken: guesses, chains, values drawn ahead, a COPY's own
//! commit. `alone/shortcuts.txt` has the cases that PostgreSQL can be asked about in a script.

use std::thread;
use std::time::{Duration, Instant};

use tidepool_testbed::{Cluster, PASSWORD, RawClient, Relay, eventually};

use crate::control::behind_relays;
use crate::snapshots::{clients, repeat_during, run, value};
use crate::start;

const A_MOMENT: Duration = Duration::from_millis(300);

fn connect(cluster: &Cluster, node: u16) -> RawClient {
    RawClient::log_in(cluster.port(node), "tidepool", PASSWORD).unwrap()
}

fn number(client: &mut RawClient, sql: &str) -> i64 {
    value(client, sql).parse().unwrap()
}

/// Has twelve clients of these nodes run `sql` so many times each.
fn crowd(cluster: &Cluster, nodes: u16, times: usize, sql: &str) {
    thread::scope(|threads| {
        for mut client in (0..12).map(|number| connect(cluster, number % nodes)) {
            threads.spawn(move || (0..times).for_each(|_| drop(run(&mut client, sql))));
        }
    });
}

#[test]
fn a_plain_index_build_is_part_of_its_transaction() {
    let cluster = start("--nodes 3");
    let [mut builder, mut gate, mut reader] = clients(&cluster);
    run(
        &mut builder,
        "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT g, g FROM generate_series(1, 12000) g;
         CREATE FUNCTION gate(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
           'BEGIN IF n = 7 THEN PERFORM pg_advisory_xact_lock(1); END IF; RETURN n; END'",
    );
    let indexes = "SELECT count(*) FROM pg_index WHERE indrelid = 't'::regclass";
    builder.extended("CREATE UNIQUE INDEX ON t (n)").extended("SELECT 1 / 0").sync();
    assert_eq!(builder.lines(), ["CREATE INDEX", "ERROR 22012"]);
    assert_eq!(value(&mut builder, indexes), "1");

    // It ends at its timeout, whoever has come to the table since.
    run(&mut gate, "SELECT pg_advisory_lock(1)");
    run(&mut builder, "SET statement_timeout = 2000");
    builder.query("CREATE UNIQUE INDEX ON t (gate(n))").send();
    thread::sleep(Duration::from_secs(1));
    reader.query("BEGIN; SELECT count(*) FROM t").send();
    assert_eq!(builder.lines(), ["ERROR 57014"]);
    assert_eq!(value(&mut gate, indexes), "1");
}

#[test]
fn a_plain_index_build_lets_readers_on() {
    let cluster = start("--nodes 3");
    let [mut builder, mut reader, mut writer] = clients(&cluster);
    run(
        &mut builder,
        "CREATE TABLE t AS SELECT generate_series(1, 12000) n;
         CREATE FUNCTION gate(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
           'BEGIN IF n = 7 THEN PERFORM pg_advisory_xact_lock_shared(1); END IF; RETURN n; END'",
    );
    let count = "SELECT count(*) FROM t";
    run(
        &mut reader,
        &format!(
            "SELECT pg_advisory_lock(1); COMMIT; BEGIN ISOLATION LEVEL REPEATABLE READ; {count}"
        ),
    );
    assert!(builder.query("CREATE UNIQUE INDEX ON t (gate(n))").send().is_silent_for(A_MOMENT));
    assert_eq!(value(&mut reader, &format!("{count}; COMMIT")), "12000");
    let waiting = "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND NOT granted";
    eventually("it is under way", || value(&mut reader, waiting) == "1");

    assert!(writer.query("INSERT INTO t VALUES (12000)").send().is_silent_for(A_MOMENT));
    assert_eq!(value(&mut reader, &format!("BEGIN; {count}")), "12000");
    run(&mut reader, "SELECT pg_advisory_unlock(1)");
    assert_eq!(builder.lines(), ["CREATE INDEX"]);
    assert_eq!(writer.lines(), ["ERROR 23505"]);
    run(&mut reader, "INSERT INTO t VALUES (0)");
    assert_eq!(value(&mut reader, "SELECT count(*) FROM t WHERE gate(n) IN (0, 5); COMMIT"), "2");
    assert_eq!(value(&mut reader, "SELECT tidepool_check_table('t')"), "NULL");
}

#[test]
fn a_plain_index_build_leaves_nothing_if_its_node_dies_and_outlives_another() {
    let cluster = start("--nodes 4");
    let [mut gate, mut builder, mut doomed] = clients(&cluster);
    run(
        &mut gate,
        "CREATE FUNCTION gate(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
           'BEGIN IF n = 9000 THEN PERFORM pg_advisory_xact_lock_shared(1); END IF; RETURN n; END';
         CREATE TABLE kept AS SELECT generate_series(1, 12000) n; CREATE TABLE lost AS TABLE kept;
         SELECT pg_advisory_lock(1)",
    );
    builder.query("CREATE UNIQUE INDEX ON kept (gate(n))").send();
    doomed.query("CREATE UNIQUE INDEX ON lost (gate(n))").send();
    let waiting = "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND NOT granted";
    eventually("both are under way", || value(&mut gate, waiting) == "2");
    cluster.kill("node2");
    run(&mut gate, "SELECT pg_advisory_unlock(1)");
    assert_eq!(builder.lines(), ["CREATE INDEX"]);
    let indexes = "SELECT indrelid::regclass, tidepool_check_table(indrelid) FROM pg_index";
    assert_eq!(run(&mut gate, indexes), ["(kept, NULL)", "SELECT 1"]);
}

#[test]
fn a_session_that_has_lost_its_advisory_lock_answers_no_ping() {
    let cluster = start("--nodes 2");
    let pings = ["", "-- ping", "SHOW work_mem", "SET application_name = 'a'", "BEGIN; COMMIT"];
    let mut leaders = [(); 8].map(|()| connect(&cluster, 1));
    for (key, leader) in leaders.iter_mut().enumerate() {
        run(leader, &format!("SELECT pg_advisory_lock({key})"));
    }
    let [pingers @ .., syncer, sleeper, _silent] = &mut leaders;
    sleeper.query("SELECT pg_sleep(1000)").send();
    let mut rival = connect(&cluster, 0);
    cluster.pause("node1");
    run(&mut rival, "SELECT pg_advisory_lock(key) FROM generate_series(0, 7) key");
    pingers.iter_mut().zip(pings).for_each(|(leader, ping)| _ = leader.query(ping).send());
    syncer.sync().send();
    cluster.resume("node1");
    for (key, leader) in leaders.iter_mut().enumerate() {
        assert_eq!(leader.lines(), ["FATAL 57P01"], "the holder of {key}");
    }
}

#[test]
fn a_listener_on_a_node_that_is_cut_off_is_disconnected() {
    let cluster = start("--nodes 3");
    let (relays, _running) = behind_relays(&cluster, "node2");
    let mut listener = connect(&cluster, 2);
    run(&mut listener, "LISTEN jobs");
    relays.iter().for_each(Relay::cut);
    assert_eq!(listener.lines(), ["FATAL 57P01"]);
}

#[test]
fn a_value_that_was_drawn_early_does_not_outlive_news_of_a_later_one() {
    let cluster = start("--nodes 2 --threads 1");
    let [mut client, mut bystanders @ ..] = [(); 3].map(|()| connect(&cluster, 0));
    let mut other = connect(&cluster, 1);
    run(
        &mut client,
        "CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1); CREATE SEQUENCE ids;
         CREATE FUNCTION post(start bigint) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN
           PERFORM FROM accounts WHERE id = 1 FOR UPDATE;
           IF start > 0 THEN PERFORM setval('ids', start); END IF;
           RETURN nextval('ids');
         END $$",
    );
    bystanders.iter_mut().for_each(|it| drop(run(it, "BEGIN; SELECT count(*) FROM accounts")));
    let (lock, draw) = ("SELECT * FROM accounts WHERE id = 1 FOR UPDATE", "SELECT nextval('ids')");
    for has_heard in [true, false, true, false] {
        // It learns the habit, and the account's page is then left alone for a while.
        run(&mut client, &format!("BEGIN; {lock}; {draw}; COMMIT"));
        client.extended("BEGIN").extended(lock).extended(draw).extended("COMMIT").sync().lines();
        thread::sleep(2 * A_MOMENT);
        client.extended("BEGIN").extended(lock);
        match has_heard {
            true => drop(client.sync().lines()),
            false => drop(client.send()),
        }
        thread::sleep(A_MOMENT);
        let theirs = number(&mut other, draw);
        let lines = client.extended(draw).extended("COMMIT").sync().lines();
        assert!(
            lines.iter().rfind(|it| it.starts_with('(')) == Some(&format!("({})", theirs + 1)),
            "{lines:?} after {theirs}"
        );
    }
    for start in [1000, 2000] {
        run(&mut client, "SELECT post(0)");
        thread::sleep(2 * A_MOMENT);
        assert_eq!(number(&mut client, &format!("SELECT post({start})")), start + 1);
    }
}

#[test]
fn spare_values_do_not_outlive_a_read() {
    let cluster = start("--nodes 3 --threads 1");
    let [mut client, ..] = clients(&cluster);
    run(
        &mut client,
        "CREATE TABLE entries (id bigserial PRIMARY KEY);
         CREATE FUNCTION is_in_order() RETURNS bool LANGUAGE plpgsql AS $$
         DECLARE seen bigint; drawn bigint;
         BEGIN
           FOR attempt IN 1..1500 LOOP
             FOR i IN 1..5 LOOP drawn := nextval('entries_id_seq'); END LOOP;
             SELECT max(id) INTO seen FROM entries WHERE id IN (drawn + 4, drawn + 5, drawn + 6, drawn + 7);
             IF nextval('entries_id_seq') < seen THEN RETURN false; END IF;
           END LOOP;
           RETURN true;
         END $$",
    );
    repeat_during(&mut clients(&cluster), "INSERT INTO entries DEFAULT VALUES", || {
        assert_eq!(value(&mut client, "SELECT is_in_order()"), "t");
    });
}

#[test]
fn a_copy_keeps_no_values_while_it_waits_for_rows() {
    let cluster = start("--nodes 3");
    let [mut loader, mut other, _] = clients(&cluster);
    run(&mut loader, "CREATE TABLE entries (id bigserial, what text)");
    loader.query("COPY entries (what) FROM STDIN").send().receive();
    loader.message(b'd', "early\n".repeat(20).as_bytes()).send();
    thread::sleep(2 * A_MOMENT);
    run(&mut other, "INSERT INTO entries (what) VALUES ('acknowledged')");
    assert_eq!(loader.message(b'd', b"late\n").message(b'c', b"").lines(), ["COPY 21"]);
    assert_eq!(value(&mut other, "SELECT what FROM entries ORDER BY id DESC LIMIT 1"), "late");
}

#[test]
fn a_copy_commits_with_all_that_its_defaults_have_done() {
    let cluster = start("--nodes 3");
    let [mut loader, mut listener, canceller] = clients(&cluster);
    let copy = |loader: &mut RawClient, table: &str, line: &str| {
        loader.query(&format!("COPY {table} (id) FROM STDIN")).send().receive();
        loader.message(b'd', line.as_bytes()).message(b'c', b"").send();
    };
    run(
        &mut loader,
        "CREATE TABLE outbox (id int PRIMARY KEY, made_by xid8 DEFAULT pg_current_xact_id());
         CREATE FUNCTION announce() RETURNS int STABLE LANGUAGE sql AS $$ SELECT 1 FROM pg_notify('loaded', '') $$;
         CREATE TABLE loads (id int PRIMARY KEY, announced int DEFAULT announce())",
    );
    // The last line has no end, so it is read only once the COPY is done.
    for line in ["1\n", "2\n", "3", "4"] {
        copy(&mut loader, "outbox", line);
        assert_eq!(loader.lines(), ["COPY 1"]);
    }
    assert_eq!(value(&mut loader, "SELECT count(DISTINCT made_by) FROM outbox"), "4");

    // One that is cancelled has stored nothing.
    run(&mut listener, "LISTEN loaded");
    let cancel =
        format!("SELECT pg_cancel_backend({})", value(&mut loader, "SELECT pg_backend_pid()"));
    let mut told = Vec::new();
    repeat_during(&mut [canceller], &format!("{cancel}, pg_sleep(0.003)"), || {
        for id in 0..400 {
            if loader
                .query("COPY loads (id) FROM STDIN")
                .send()
                .receive()
                .is_some_and(|it| it.0 == b'G')
            {
                loader.message(b'd', format!("{id}\n").as_bytes()).message(b'c', b"");
            }
            told.extend((loader.lines() == ["COPY 1"]).then(|| format!("({id})")));
        }
    });
    told.push(format!("SELECT {}", told.len()));
    assert_eq!(run(&mut connect(&cluster, 2), "SELECT id FROM loads ORDER BY id"), told);
}

#[test]
fn what_was_acknowledged_before_unlisten_is_heard() {
    let cluster = start("--nodes 3");
    let [mut listener, mut sender, _] = clients(&cluster);
    for unlisten in ["UNLISTEN jobs", "BEGIN; UNLISTEN *; COMMIT", "DISCARD ALL"].repeat(5) {
        run(&mut listener, "LISTEN jobs");
        run(&mut sender, "NOTIFY jobs, 'theirs'");
        assert_eq!(run(&mut listener, unlisten).pop().unwrap(), "notification jobs: theirs");
    }
    run(&mut listener, "LISTEN jobs");
    for _ in 0..10 {
        listener.extended("BEGIN").extended("NOTIFY jobs, 'own'").extended("COMMIT").sync();
        assert_eq!(listener.lines().pop().unwrap(), "notification jobs: own");
    }
}

#[test]
fn notifications_about_a_hot_row_come_in_the_order_of_its_versions() {
    let cluster = start("--nodes 3");
    let [mut listener, ..] = clients(&cluster);
    run(
        &mut listener,
        "CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 0);
         CREATE FUNCTION announce() RETURNS trigger LANGUAGE plpgsql
           AS $$ BEGIN PERFORM pg_notify('balance', new.balance::text); RETURN NULL; END $$;
         CREATE TRIGGER announce AFTER UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION announce();
         LISTEN balance",
    );
    crowd(&cluster, 3, 30, "UPDATE accounts SET balance = balance + 1 WHERE id = 1");
    let expected = Vec::from_iter((1..=360).map(|it| format!("notification balance: {it}")));
    assert_eq!(run(&mut listener, ""), expected);
}

#[test]
fn the_clock_is_read_after_the_locks_of_earlier_statements() {
    let cluster = start("--nodes 3");
    let [mut client, mut holder, _] = clients(&cluster);
    run(
        &mut client,
        "CREATE TABLE accounts (id int PRIMARY KEY, version int); INSERT INTO accounts VALUES (1, 0), (2, 0);
         CREATE TABLE entries (version int PRIMARY KEY, booked_at timestamptz);
         CREATE FUNCTION post() RETURNS void LANGUAGE plpgsql AS $$
         DECLARE turn int; other int;
         BEGIN
           UPDATE accounts SET version = version + 1 WHERE id = 1 RETURNING version INTO turn;
           UPDATE accounts SET version = version + 1 WHERE id = 2 RETURNING version INTO other;
           INSERT INTO entries VALUES (turn, clock_timestamp());
         END $$",
    );
    crowd(&cluster, 3, 40, "SELECT post()");

    // An increment's lock is only assumed.
    run(&mut holder, "BEGIN; SELECT FROM accounts WHERE id = 1 FOR UPDATE");
    let post = "UPDATE accounts SET version = version + 1 WHERE id = 1; INSERT INTO entries VALUES (482, clock_timestamp())";
    assert!(client.query(post).send().is_silent_for(A_MOMENT));
    run(&mut holder, "INSERT INTO entries VALUES (481, clock_timestamp()); COMMIT");
    assert_eq!(client.lines(), ["UPDATE 1", "INSERT 0 1"]);
    let backward = "SELECT count(*) FROM entries later JOIN entries earlier ON earlier.version = later.version - 1
                    WHERE later.booked_at < earlier.booked_at";
    assert_eq!(value(&mut client, backward), "0");
}

#[test]
fn the_clock_is_read_after_the_locks_of_an_earlier_insert() {
    let cluster = start("--nodes 3");
    let [mut client, mut holder, _] = clients(&cluster);
    run(
        &mut client,
        "CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1);
         CREATE TABLE holds (id int PRIMARY KEY, account int REFERENCES accounts); INSERT INTO holds VALUES (1, 1);
         CREATE TABLE times (who text, at timestamptz)",
    );
    for (holding, clock) in [
        ("DELETE FROM holds", "clock_timestamp()"),
        ("SELECT FROM accounts FOR UPDATE", "clock_timestamp()"),
        ("SELECT FROM accounts FOR UPDATE", "statement_timestamp()"),
    ] {
        run(&mut holder, &format!("BEGIN; DELETE FROM times; {holding}"));
        client.extended("INSERT INTO holds VALUES (1, 1)");
        client.extended(&format!("INSERT INTO times VALUES ('second', {clock})"));
        assert!(client.sync().send().is_silent_for(A_MOMENT));
        run(&mut holder, "INSERT INTO times VALUES ('first', clock_timestamp()); COMMIT");
        assert_eq!(client.lines(), ["INSERT 0 1"; 2]);
        let earliest = "DELETE FROM holds; SELECT who FROM times ORDER BY at";
        assert_eq!(value(&mut client, earliest), "first", "{clock} after {holding}");
    }
}

#[test]
fn what_is_read_without_a_request_comes_after_the_lock_of_an_earlier_increment() {
    let cluster = start("--nodes 3");
    let [mut client, mut holder, _] = clients(&cluster);
    run(
        &mut client,
        "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0); CREATE SEQUENCE s START 5",
    );
    let micros = |clock| format!("SELECT (extract(epoch FROM {clock}()) * 1e6)::bigint");
    for (step, (change, read)) in [
        ("SELECT max(nextval('s')) FROM generate_series(1, 2)", "SELECT last_value FROM s"),
        (
            "SELECT 1 FROM pg_advisory_lock(1)",
            "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'",
        ),
        (&micros("clock_timestamp"), &micros("statement_timestamp")),
    ]
    .into_iter()
    .enumerate()
    {
        run(&mut holder, "BEGIN; SELECT FROM t FOR UPDATE");
        client.extended(&format!("UPDATE t SET n = n + {step} WHERE id = 1")).extended(read).sync();
        assert!(client.send().is_silent_for(A_MOMENT));
        let changed = number(&mut holder, change);
        run(&mut holder, "COMMIT");
        let seen: i64 = client.lines()[1].trim_matches(['(', ')']).parse().unwrap();
        assert!(seen >= changed, "{read}: {seen}, after {changed}");
    }
}

#[test]
fn a_draw_that_is_usually_the_last_lets_a_block_go_on() {
    let cluster = start("--nodes 3 --threads 1");
    let [mut client, mut holder, _] = clients(&cluster);
    run(
        &mut client,
        "CREATE TABLE accounts (id int PRIMARY KEY, version bigint); INSERT INTO accounts VALUES (1, 0); CREATE SEQUENCE versions",
    );
    let touch = "UPDATE accounts SET version = nextval('versions') WHERE id = 1";
    (0..3).for_each(|_| drop(run(&mut client, touch)));
    run(&mut holder, "BEGIN; SELECT FROM accounts WHERE id = 1 FOR UPDATE");
    run(&mut client, "BEGIN");
    assert!(client.query(touch).send().is_silent_for(A_MOMENT));
    run(&mut holder, "COMMIT");
    assert_eq!(client.lines(), ["UPDATE 1"]);
    assert_eq!(value(&mut client, "SELECT count(*) FROM accounts"), "1");
}

#[test]
fn each_statement_of_a_batch_that_runs_again_has_its_own_timeout() {
    let cluster = start("--nodes 3");
    let [mut client, mut holder, _] = clients(&cluster);
    run(
        &mut client,
        "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0); SET statement_timeout = 2000",
    );
    // There is no such row, as the first read finds out.
    client.extended("UPDATE t SET n = n + 1 WHERE id = 77").extended("SELECT count(*) FROM t");
    let wait = "DO $$ DECLARE began timestamptz := clock_timestamp();
                BEGIN WHILE clock_timestamp() < began + interval '0.2 s' LOOP END LOOP; END $$";
    (0..12).for_each(|_| _ = client.extended(wait));
    let lines = client.sync().lines();
    assert_eq!(lines[3..], ["DO"; 12]);

    // One that waits in vain is not given its time twice.
    run(&mut holder, "BEGIN; SELECT FROM t FOR UPDATE");
    let began = Instant::now();
    assert_eq!(client.query("UPDATE t SET n = n + 1 WHERE id = 1").lines(), ["ERROR 57014"]);
    assert!(began.elapsed() < Duration::from_secs(4));
}

/// Has two other clients hold a row each, and let go of them one after the other, two seconds apart.
fn wait_for_two_rows(setting: &str, send: impl Fn(&mut RawClient)) -> Vec<String> {
    let cluster = start("--nodes 3");
    let [mut client, mut first, mut second] = clients(&cluster);
    run(
        &mut client,
        "CREATE TABLE t AS SELECT id, 0 n FROM generate_series(1, 2) id; ALTER TABLE t ADD PRIMARY KEY (id)",
    );
    run(&mut first, "BEGIN; SELECT FROM t WHERE id = 1 FOR UPDATE");
    run(&mut second, "BEGIN; SELECT FROM t WHERE id = 2 FOR UPDATE");
    run(&mut client, setting);
    send(&mut client);
    for holder in [&mut first, &mut second] {
        thread::sleep(Duration::from_secs(2));
        run(holder, "COMMIT");
    }
    client.lines()
}

const TWO_INCREMENTS: &str =
    "UPDATE t SET n = n + 1 WHERE id = 1; UPDATE t SET n = n + 1 WHERE id = 2";

#[test]
fn the_wait_for_a_lock_counts_against_its_own_statement() {
    let send = |client: &mut RawClient| _ = client.query(TWO_INCREMENTS).send();
    assert_eq!(wait_for_two_rows("SET statement_timeout = 3500", send), ["UPDATE 1"; 2]);

    let send = |client: &mut RawClient| {
        TWO_INCREMENTS
            .split("; ")
            .fold(client.extended("SELECT 1"), RawClient::extended)
            .sync()
            .send();
    };
    let answer = wait_for_two_rows("SET statement_timeout = 1000", send);
    assert_eq!(answer, ["(1)", "SELECT 1", "ERROR 57014"]);
}

#[test]
fn a_batch_under_a_long_timeout_still_ranks_and_times_out_at_the_statement_that_waits() {
    let cluster = start("--nodes 3");
    let [mut client, mut holder, _] = clients(&cluster);
    run(
        &mut client,
        "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0); CREATE TABLE notes (id serial)",
    );
    run(&mut client, "INSERT INTO notes DEFAULT VALUES; SET statement_timeout = '1h'");
    let add = "UPDATE t SET n = n + 1 WHERE id = 1";
    (0..5).for_each(|_| _ = run(&mut client, &format!("{add}; INSERT INTO notes DEFAULT VALUES")));
    assert!(cluster.metric("tidepool_ranked_draws_total") > 0.0);

    run(&mut client, "SET statement_timeout = '3s'");
    run(&mut holder, "BEGIN; SELECT FROM t FOR UPDATE");
    let answer = client.extended("SELECT 1").extended(add).extended("SELECT 2").sync().lines();
    assert_eq!(answer, ["(1)", "SELECT 1", "ERROR 57014"]);
}

#[test]
fn each_row_has_the_whole_lock_timeout() {
    let send = |client: &mut RawClient| _ = client.query("UPDATE t SET n = n + 1").send();
    assert_eq!(wait_for_two_rows("SET lock_timeout = 3500", send), ["UPDATE 2"]);
    assert_eq!(wait_for_two_rows("SET lock_timeout = 1000", send), ["ERROR 55P03"]);
}

#[test]
fn spare_values_do_not_outlive_the_insert_of_a_key_that_another_has_freed() {
    let cluster = start("--nodes 3");
    let [mut client, mut holder, _] = clients(&cluster);
    run(
        &mut client,
        "CREATE TABLE slots (id int PRIMARY KEY); INSERT INTO slots VALUES (1); CREATE SEQUENCE ids;
         CREATE FUNCTION take_slot() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN
           PERFORM nextval('ids') FROM generate_series(1, 5); INSERT INTO slots VALUES (1); RETURN nextval('ids');
         END $$",
    );
    // The first guesses that the key is free, and the second asks.
    for query in ["SELECT take_slot()", "SELECT take_slot() WHERE pg_sleep(0) IS NOT NULL"] {
        run(&mut holder, "BEGIN; DELETE FROM slots");
        client.query(query).send();
        let waiters = "SELECT count(*) FROM pg_locks WHERE NOT granted";
        eventually("the insert waits", || number(&mut holder, waiters) > 0);
        let theirs = number(&mut holder, "SELECT nextval('ids'); COMMIT");
        let ours: i64 = client.lines()[0].trim_matches(['(', ')']).parse().unwrap();
        assert!(ours > theirs, "{query} drew {ours} after {theirs}");
    }
}
