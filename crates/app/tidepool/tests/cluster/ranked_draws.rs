//! A transfer that draws its id under accounts that it only shares. No client can tell that from a lock.

use std::thread;
use std::time::Duration;

use tidepool_testbed::{Cluster, RawClient, eventually, rows};

use crate::snapshots::{clients, run, value};
use crate::{TIDEPOOL, words};

const A_MOMENT: Duration = Duration::from_millis(300);
const BANK: &str = "
    CREATE TABLE accounts (id int PRIMARY KEY, n int NOT NULL);
    CREATE TABLE fees (id int PRIMARY KEY, total int NOT NULL CHECK (total >= 0));
    CREATE TABLE entries (id bigserial PRIMARY KEY, account int, seen int, at timestamptz);
    CREATE TABLE notes (id bigserial PRIMARY KEY, entry bigint, account int);
    CREATE TABLE legs (id bigserial PRIMARY KEY, account int REFERENCES accounts, fee int DEFAULT 1 REFERENCES fees);
    INSERT INTO accounts VALUES (1, 0), (2, 0);
    INSERT INTO fees VALUES (1, 0);
    CREATE FUNCTION pay(a int, sequel text) RETURNS void LANGUAGE plpgsql AS $$
    DECLARE entry bigint;
    BEGIN
        UPDATE accounts SET n = n + 1 WHERE id = a;
        entry := nextval('entries_id_seq');
        CASE sequel
        WHEN 'read' THEN INSERT INTO entries SELECT entry, a, n FROM accounts WHERE id = a;
        WHEN 'clock' THEN INSERT INTO entries VALUES (entry, a, NULL, clock_timestamp());
        ELSE INSERT INTO entries VALUES (entry, a);
        END CASE;
        CASE sequel
        WHEN 'fee' THEN UPDATE fees SET total = total + 1 WHERE id = 1;
        WHEN 'refund' THEN UPDATE fees SET total = total - 1 WHERE id = 1;
        WHEN 'draw' THEN INSERT INTO notes (entry, account) VALUES (entry, a);
        WHEN 'legs' THEN
            UPDATE fees SET total = total + 1 WHERE id = 1;
            INSERT INTO legs (account) VALUES (a);
        WHEN 'odd' THEN
            IF entry % 2 = 1 THEN
                UPDATE fees SET total = total + entry WHERE id = 1;
            END IF;
            INSERT INTO notes (entry, account) VALUES (entry, a);
        WHEN 'undo' THEN
            BEGIN
                UPDATE fees SET total = total + 1 WHERE id = 1;
                RAISE 'undone';
            EXCEPTION WHEN raise_exception THEN
            END;
        ELSE
        END CASE;
    END $$";

fn bank(shortcuts: &str) -> Cluster {
    let shortcuts = [("TIDEPOOL_SHORTCUTS", shortcuts)];
    let cluster = Cluster::start_in(&shortcuts, TIDEPOOL, &words("--nodes 3 --threads 1"));
    cluster.connect(0).batch_execute(BANK).unwrap();
    cluster
}

fn start_paying(client: &mut RawClient, sequel: &str) {
    client.query(&format!("SELECT pay(1, '{sequel}')")).send();
}

#[test]
fn ids_and_times_keep_the_order_of_a_rows_writers() {
    // That switch makes them all try to rank, whatever has come of it before.
    let cluster = bank("seem_busy=on");
    let sequels = ["", "", "", "fee", "fee", "fee", "read", "clock", "draw", "undo"];
    let sightings = thread::scope(|threads| {
        let payers = Vec::from_iter((0..20_u16).map(|number| {
            let mut client = cluster.connect(number % 3);
            let sql =
                format!("SELECT pay({}, '{}')", 1 + number / 10, sequels[number as usize % 10]);
            threads.spawn(move || (0..40).for_each(|_| client.batch_execute(&sql).unwrap()))
        }));
        let (mut reader, mut sightings) = (cluster.connect(1), Vec::new());
        let look = "SELECT format('(%s, %s, %s)', account, count(*), max(id)) FROM entries GROUP BY account";
        while payers.iter().any(|payer| !payer.is_finished()) {
            sightings.extend(rows(&mut reader, look));
        }
        sightings.extend(rows(&mut reader, look));
        sightings.dedup();
        sightings
    });
    let client = &mut cluster.connect(0);
    let placed = "SELECT *, row_number() OVER w AS place, max(at) OVER w AS latest FROM entries
        WINDOW w AS (PARTITION BY account ORDER BY id)";
    let checks = format!(
        "WITH placed AS ({placed}) SELECT count(*), count(*) FILTER (WHERE seen <> place OR at < latest),
            (SELECT count(*) FROM notes a JOIN notes b USING (account) WHERE a.id < b.id AND a.entry > b.entry),
            (SELECT count(*) FROM (VALUES {}) seen (account, count, id) JOIN placed USING (account, id) WHERE count <> place),
            (SELECT total FROM fees)
        FROM placed",
        sightings.join(", ")
    );
    assert_eq!(rows(client, &checks), ["800|0|0|0|240"]);
    assert!(cluster.metric("tidepool_ranked_draws_total") > 0.0);
}

#[test]
fn only_a_statement_that_goes_straight_to_its_commit_comes_to_rank() {
    let cluster = bank("");
    let client = &mut cluster.connect(0);
    let mut ranked_draws_of = |sequel: &str| {
        let before = cluster.metric("tidepool_ranked_draws_total");
        let pay = client.prepare(&format!("SELECT pay(1, '{sequel}')")).unwrap();
        (0..30).for_each(|_| _ = client.execute(&pay, &[]).unwrap());
        cluster.metric("tidepool_ranked_draws_total") - before
    };
    assert!(ranked_draws_of("fee") > 10.0 && ranked_draws_of("draw") > 10.0);
    assert_eq!(ranked_draws_of("clock"), 0.0);
    assert_eq!(ranked_draws_of("read"), 0.0);
}

#[test]
fn each_request_ranks_by_its_own_course_whatever_came_before_and_leaves_no_gap() {
    let cluster = bank("");
    let client = &mut cluster.connect(0);
    // The sequences are stocked by now, and the definitions are known.
    client.batch_execute("SELECT pay(1, 'draw'), pay(1, 'legs')").unwrap();
    let pay = client.prepare("SELECT pay(1, $1)").unwrap();
    let sequels =
        ["legs", "", "draw", "", "", "", "", "draw", "", "", "", "", "legs", "legs", "fee"];
    for sequel in sequels {
        let before = cluster.metric("tidepool_ranked_draws_total");
        client.execute(&pay, &[&sequel]).unwrap();
        assert!(cluster.metric("tidepool_ranked_draws_total") > before, "after {sequel:?}");
    }
    let ids =
        ["entries", "notes", "legs"].map(|it| format!("(SELECT max(id) - count(*) FROM {it})"));
    let books = format!("SELECT n, total, {} FROM accounts, fees WHERE n > 0", ids.join(", "));
    assert_eq!(rows(client, &books), ["17|5|0|0|0"]);
}

#[test]
fn a_step_that_depends_on_an_id_is_made_only_as_the_real_id_has_it() {
    let cluster = bank("");
    let client = &mut cluster.connect(0);
    let pay = client.prepare("SELECT pay(1, 'odd')").unwrap();
    (0..8).for_each(|_| _ = client.execute(&pay, &[]).unwrap());
    let books = "SELECT count(*), sum(id) FILTER (WHERE id % 2 = 1) - (SELECT total FROM fees) FROM entries";
    assert_eq!(rows(client, books), ["8|0"]);
}

#[test]
fn the_legs_of_a_row_that_comes_between_two_draws_commit_in_the_order_of_their_ids() {
    let cluster = bank("");
    let sightings = thread::scope(|threads| {
        let payers = Vec::from_iter((0..12_u16).map(|number| {
            let mut client = cluster.connect(number % 3);
            let sql = format!("SELECT pay({}, 'legs')", 1 + number % 2);
            threads.spawn(move || (0..50).for_each(|_| client.batch_execute(&sql).unwrap()))
        }));
        let (mut reader, mut sightings) = (cluster.connect(1), vec!["(0, 0)".to_owned()]);
        let look = "SELECT format('(%s, %s)', count(*), coalesce(max(id), 0)) FROM legs";
        while payers.iter().any(|payer| !payer.is_finished()) {
            sightings.extend(rows(&mut reader, look));
        }
        sightings.dedup();
        sightings.join(", ")
    });
    let checks = format!(
        "SELECT total, (SELECT count(*) FROM (VALUES {sightings}) seen (count, id)
            JOIN (SELECT id, row_number() OVER (ORDER BY id) AS place FROM legs) placed USING (id) WHERE count <> place)
        FROM fees"
    );
    assert_eq!(rows(&mut cluster.connect(0), &checks), ["600|0"]);
    assert!(cluster.metric("tidepool_ranked_draws_total") > 0.0);
}

#[test]
fn the_draws_of_later_statements_are_made_with_the_first() {
    let cluster = bank("");
    let transfer = |client: &mut RawClient, legs: usize| {
        client.extended("BEGIN").extended("UPDATE accounts SET n = n + 1 WHERE id = 1");
        (0..legs).for_each(|_| _ = client.extended("INSERT INTO entries (account) VALUES (1)"));
        client.extended("INSERT INTO notes (entry) VALUES (currval('entries_id_seq'))");
        assert_eq!(client.extended("COMMIT").sync().lines().last().unwrap(), "COMMIT");
    };
    // Alone, it leaves no gap even when it departs from its habit.
    let [mut client, ..] = clients(&cluster);
    for legs in [[2; 10], [1; 10], [3; 10]].concat() {
        transfer(&mut client, legs);
    }
    let last_ids = "SELECT (SELECT max(id) FROM entries) || ' ' || max(id) FROM notes";
    assert_eq!(value(&mut client, last_ids), "60 30");
    assert!(cluster.metric("tidepool_ranked_draws_total") > 0.0);

    let others =
        Vec::from_iter([(); 2].iter().flat_map(|()| clients(&cluster).into_iter().skip(1)));
    run(&mut client, "DELETE FROM entries; DELETE FROM notes");
    let before = cluster.metric("tidepool_ranked_draws_total");
    thread::scope(|threads| {
        for mut client in others {
            threads.spawn(move || (0..100).for_each(|_| transfer(&mut client, 2)));
        }
    });
    let misplaced = "SELECT count(*) FROM (SELECT id, row_number() OVER (ORDER BY id) e FROM entries) e
        JOIN (SELECT entry AS id, row_number() OVER (ORDER BY id) n FROM notes) n USING (id) WHERE e <> 2 * n";
    assert_eq!(value(&mut client, misplaced), "0");
    assert!(cluster.metric("tidepool_ranked_draws_total") > before + 100.0);
}

#[test]
fn a_second_run_leaves_no_gap_and_keeps_its_place_in_the_queue() {
    let cluster = bank("seem_busy=on");
    let [mut holder, mut payer, mut next] = clients(&cluster);
    for (sequel, outcome) in
        [("read", "SELECT 1"), ("clock", "SELECT 1"), ("refund", "ERROR 23514")]
    {
        run(&mut holder, "BEGIN; SELECT FROM accounts WHERE id = 1 FOR UPDATE");
        start_paying(&mut payer, sequel);
        let waiting = "SELECT count(*) FROM pg_locks WHERE NOT granted";
        eventually("it waits", || value(&mut next, waiting) == "1");
        next.query("BEGIN; SELECT FROM accounts WHERE id = 1 FOR UPDATE").send();
        assert!(next.is_silent_for(A_MOMENT));
        run(&mut holder, "COMMIT");
        assert_eq!(payer.lines().last().unwrap(), outcome);
        next.lines();
        run(&mut next, "COMMIT");
    }
    let before = value(&mut payer, "SELECT nextval('entries_id_seq')");
    for sequel in ["read", "clock", "draw", "undo"] {
        run(&mut payer, &format!("SELECT pay(1, '{sequel}')"));
    }
    let ids =
        format!("SELECT array_agg(id - {before} ORDER BY id) FROM entries WHERE id > {before}");
    assert_eq!(value(&mut payer, &ids), "{1,2,3,4}");
    assert!(cluster.metric("tidepool_ranked_draws_total") >= 4.0);
}

#[test]
fn one_that_is_seen_to_wait_for_a_later_row_holds_its_account() {
    let cluster = bank("seem_busy=on");
    let [mut holder, mut first, mut second] = clients(&cluster);
    run(&mut holder, "BEGIN; SELECT FROM fees FOR UPDATE");
    start_paying(&mut first, "fee");
    let waiting = "SELECT count(*) FROM pg_locks WHERE NOT granted";
    eventually("it waits", || value(&mut second, waiting) == "1");
    start_paying(&mut second, "");
    assert!(second.is_silent_for(A_MOMENT));
    run(&mut holder, "COMMIT");
    let ids = [first, second].map(|mut payer| {
        assert_eq!(payer.lines().last().unwrap(), "SELECT 1");
        value(&mut payer, "SELECT currval('entries_id_seq')")
    });
    assert_eq!(ids, ["1", "2"]);
    assert!(cluster.metric("tidepool_ranked_draws_total") > 0.0);
}

/// A payment picks a slot by its id, which a dry run makes up. That slot is held, and has a crowd.
#[test]
fn a_made_up_id_leads_to_no_wait_no_record_and_no_count() {
    let cluster = bank("");
    let [mut payer, mut holder, mut watcher] = clients(&cluster);
    run(&mut payer, "CREATE TABLE slots (id int PRIMARY KEY, n int); INSERT INTO slots SELECT generate_series(0, 9), 0;
        CREATE FUNCTION book() RETURNS void LANGUAGE plpgsql AS $$ DECLARE entry bigint; BEGIN
            UPDATE accounts SET n = n + 1 WHERE id = 1;
            INSERT INTO entries (account) VALUES (1) RETURNING id INTO entry;
            UPDATE slots SET n = n + 1 WHERE id = (entry % 10)::int;
            IF entry < 100 THEN INSERT INTO legs DEFAULT VALUES; END IF;
            INSERT INTO notes (entry) VALUES (entry);
        END $$; SELECT setval('entries_id_seq', 1003), nextval('entries_id_seq'), nextval('notes_id_seq')");
    run(&mut holder, "BEGIN; SELECT FROM slots WHERE id = 1 FOR UPDATE");
    let mut crowd = Vec::from_iter((0..7).flat_map(|_| clients(&cluster)));
    crowd.iter_mut().for_each(|it| _ = it.query("UPDATE slots SET n = n + 1 WHERE id = 1").send());
    let waiting = "SELECT count(*) FROM pg_locks WHERE NOT granted";
    eventually("they wait", || value(&mut watcher, waiting) == "21");

    run(&mut payer, "SET pgaudit.log = write");
    run(&mut payer, "SELECT book()");
    run(&mut holder, "LOCK TABLE legs");
    run(&mut payer, "SELECT book() WHERE true");
    run(&mut holder, "COMMIT");
    assert_eq!(
        value(&mut payer, "SELECT string_agg(entry::text, ' ' ORDER BY id) FROM notes"),
        "1005 1006"
    );
    let counts = "SELECT string_agg(n_tup_ins::text, ' ' ORDER BY relname) FROM pg_stat_user_tables
        WHERE relname IN ('entries', 'legs', 'notes')";
    assert_eq!(value(&mut payer, counts), "2 0 2");
    let log = std::fs::read_to_string(cluster.process("node0").log).unwrap();
    assert!(log.contains("INSERT INTO notes") && !log.contains("INSERT INTO legs"), "{log}");
}

#[test]
fn a_wait_in_a_crowd_times_out_at_its_own_statement() {
    let cluster = bank("");
    let [mut payer, mut holder, mut watcher] = clients(&cluster);
    run(&mut holder, "BEGIN; SELECT FROM accounts WHERE id = 1 FOR UPDATE");
    let add = "UPDATE accounts SET n = n + 1 WHERE id = 1";
    let mut crowd = Vec::from_iter((0..7).flat_map(|_| clients(&cluster)));
    crowd.iter_mut().for_each(|it| _ = it.query(add).send());
    let waiting = "SELECT count(*) FROM pg_locks WHERE NOT granted";
    eventually("they wait", || value(&mut watcher, waiting) == "21");
    run(&mut payer, "SET statement_timeout = '3s'");
    let answer = payer.extended("SELECT 1").extended(add).extended("SELECT 2").sync().lines();
    assert_eq!(answer, ["(1)", "SELECT 1", "ERROR 57014"]);
}

#[test]
fn an_id_is_not_drawn_ahead_of_the_wait_for_its_table() {
    let cluster = bank("");
    let [mut payer, mut holder, _] = clients(&cluster);
    (0..6).for_each(|_| _ = run(&mut payer, "SELECT pay(1, 'draw')"));
    // The holder is brief enough in some of the rounds.
    for _ in 0..10 {
        run(&mut holder, "BEGIN; LOCK TABLE notes");
        start_paying(&mut payer, "draw");
        assert!(payer.is_silent_for(Duration::from_millis(30)));
        let theirs = value(&mut holder, "SELECT nextval('notes_id_seq')");
        run(&mut holder, "COMMIT");
        assert_eq!(payer.lines().last().unwrap(), "SELECT 1");
        assert_eq!(value(&mut payer, &format!("SELECT currval('notes_id_seq') > {theirs}")), "t");
        (0..4).for_each(|_| _ = run(&mut payer, "SELECT pay(1, 'draw')"));
    }
}
