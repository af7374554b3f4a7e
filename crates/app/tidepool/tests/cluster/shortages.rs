//! A node that is short of memory or descriptors, or whose log has stalled, refuses whoever is to
//! blame and serves the others.

use std::io::Write;
use std::net::TcpStream;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Stdio;
use std::time::Duration;

use tidepool_testbed::postgres::NoTls;
use tidepool_testbed::{Cluster, RawClient, eventually, rows, sqlstate, succeed};

use crate::greedy_clients::raw;
use crate::{TIDEPOOL, start, words};

const LIMIT_MIB: usize = 400;

fn start_within_limit(arguments: &str) -> Cluster {
    let limit = LIMIT_MIB.to_string();
    Cluster::start_in(&[("TIDEPOOL_MEMORY_MIB", &limit)], TIDEPOOL, &words(arguments))
}

pub fn peak_mib(cluster: &Cluster, name: &str) -> usize {
    memory_mib(cluster, name, "VmHWM:")
}

fn memory_mib(cluster: &Cluster, name: &str, label: &str) -> usize {
    let status = format!("/proc/{}/status", cluster.process(name).find().unwrap());
    let status = std::fs::read_to_string(status).unwrap();
    words(status.split_once(label).unwrap().1)[0].parse::<usize>().unwrap() >> 10
}

/// From now on it can open no file and no socket.
fn take_descriptors(cluster: &Cluster, name: &str, count: usize) {
    let pid = cluster.process(name).find().unwrap().to_string();
    succeed(cluster.command("prlimit").args(["--pid", &pid, &format!("--nofile={count}:")]));
}

#[test]
fn a_connection_that_keeps_too_much_is_refused_more() {
    let constants = ["repeat('x', 200000)"; 10].join(" , ");
    for greed in [
        "DECLARE c# CURSOR WITH HOLD FOR SELECT repeat('x', 2000000)",
        &format!("PREPARE p# AS SELECT {constants}"),
        "SELECT set_config('my.s#', repeat('x', 2000000), false) IS NULL",
        &format!(
            "CREATE FUNCTION pg_temp.f#() RETURNS int LANGUAGE sql AS 'SELECT 1{}'",
            " ".repeat(2_000_000)
        ),
    ] {
        let cluster = start_within_limit("--nodes 1");
        let (greedy, modest) = (&mut raw(&cluster, 0), &mut raw(&cluster, 0));
        let is_refused = |number: usize| {
            let lines = greedy.query(&greed.replace('#', &number.to_string())).lines();
            lines.contains(&"ERROR 53200".to_owned())
        };
        assert!((0..LIMIT_MIB).any(is_refused), "{greed:.50}");
        let work = "PREPARE p AS SELECT 1; SET my.s = 1; DECLARE c CURSOR WITH HOLD FOR SELECT 1;
                    SELECT pg_sleep(0.3)";
        assert_eq!(modest.query(work).lines().pop().unwrap(), "SELECT 1");
        assert_eq!(greedy.query("DISCARD ALL").lines(), ["DISCARD ALL"]);
    }
}

/// pgwire's `kept_memory.rs` checks what is counted. This checks that the count bounds the process.
#[test]
fn cursors_that_savepoints_keep_do_not_exhaust_the_node() {
    let cluster = start_within_limit("--nodes 1 --threads 1 --cache-mib 128");
    let client = &mut raw(&cluster, 0);
    let query =
        "SELECT length(it) FROM unnest(ARRAY['a', repeat('x', 16000000 + random()::int)]) it";
    client.query("BEGIN").lines();
    let mut opened = 0;
    for n in 0..1000 {
        let open =
            format!("SAVEPOINT s; DECLARE c{n} NO SCROLL CURSOR FOR {query}; MOVE 1 IN c{n}");
        let answer = client.query(&open).lines().pop().unwrap();
        if answer == "MOVE 1" {
            opened += 1;
        } else {
            assert_eq!(answer, "ERROR 53200");
            // The guard may stop the rollback too.
            while client.query("ROLLBACK TO s").lines() == ["ERROR 53200"] {}
        }
        let size = memory_mib(&cluster, "node0", "VmRSS:");
        assert!(size < 2 * LIMIT_MIB, "{size} MiB after {opened} cursors");
    }
    assert!(opened > 0);
}

#[test]
fn listeners_that_take_nothing_are_ended() {
    let cluster = start_within_limit("--nodes 1");
    let listen = |channel| {
        let mut listener = raw(&cluster, 0);
        listener.query(&format!("LISTEN c{channel}")).lines();
        listener.query("BEGIN").lines();
        listener
    };
    let _listeners: Vec<RawClient> = (0..4).map(listen).collect();
    let sender = &mut raw(&cluster, 0);
    let idlers = "SELECT count(*) FROM pg_stat_activity WHERE state = 'idle in transaction'";
    // Each gets 120 MB, which is within its own limit.
    for turn in 0..240 {
        let notify = format!("pg_notify('c{}', i || repeat('x', 7900))", turn % 4);
        sender.query(&format!("SELECT count({notify}) FROM generate_series(1, 250) i")).lines();
    }
    let is_any_ended = |count: &str| ["(0)", "(1)", "(2)", "(3)"].contains(&count);
    eventually("one is ended", || is_any_ended(&sender.query(idlers).lines()[0]));
}

#[test]
fn clients_that_read_no_answers_are_ended() {
    let cluster = start_within_limit("--nodes 1");
    let stall = |_| {
        let mut client = raw(&cluster, 0);
        client.query("SELECT repeat('x', 30000000)").send().is_silent_for(Duration::from_secs(60));
        client
    };
    let _stalled: Vec<RawClient> = (0..30).map(stall).collect();
    eventually("enough are ended", || memory_mib(&cluster, "node0", "VmRSS:") <= LIMIT_MIB);
}

#[test]
fn messages_that_have_half_arrived_are_within_the_limit() {
    let cluster = start_within_limit("--nodes 1");
    let half = [&b"Q"[..], &39_000_000_u32.to_be_bytes(), &vec![b' '; 20_000_000]].concat();
    let stall = |_| {
        let mut client = raw(&cluster, 0);
        // It may be turned away.
        _ = client.stream.write_all(&half);
        client
    };
    let _stalled: Vec<RawClient> = (0..30).map(stall).collect();
    assert!(peak_mib(&cluster, "node0") < LIMIT_MIB, "{}", peak_mib(&cluster, "node0"));
}

#[test]
fn a_row_that_repeats_one_long_string_is_refused_in_time() {
    let cluster = start("--nodes 1");
    let with = |list: String| {
        format!(
            "WITH long AS MATERIALIZED (SELECT repeat('x', 20000000) s) SELECT {list} FROM long"
        )
    };
    let (client, many) = (&mut raw(&cluster, 0), ["s"; 60].join(", "));
    for sql in [
        with(format!("json_build_array({many})")),
        format!("COPY ({}) TO STDOUT", with(many.clone())),
        format!("COPY ({}) TO STDOUT BINARY", with(many)),
    ] {
        assert_eq!(client.query(&sql).lines().pop().unwrap(), "ERROR 54000");
        assert!(peak_mib(&cluster, "node0") < 1100, "{}", peak_mib(&cluster, "node0"));
    }
}

/// With eight threads each has 14 MB.
fn restart_with_little_room_for_definitions(cluster: &Cluster) -> tidepool_testbed::Background {
    cluster.terminate("node0");
    let mut argv = cluster.process("node0").argv;
    let threads = argv.iter().position(|it| it == "--threads").map(|at| at..at + 2);
    argv.drain(threads.unwrap_or(0..0));
    let mut node = cluster.command(&argv[0]);
    node.args(&argv[1..]).args(["--threads", "8", "--memory-mib", "400"]);
    let node = tidepool_testbed::Background::start(node.env("TIDEPOOL_LOG", "error"));
    cluster.wait_until_ready("node0");
    node
}

#[test]
fn definitions_are_bounded() {
    let cluster = start_within_limit("--nodes 1");
    let owner = &mut cluster.connect(0);
    let comment = |number, megabytes: usize| {
        let text = "x".repeat(megabytes << 20);
        format!("CREATE TABLE t{number} (); COMMENT ON TABLE t{number} IS '{text}'")
    };
    assert_eq!(sqlstate(owner, &comment(0, 13)), "54000");
    let _node = restart_with_little_room_for_definitions(&cluster);
    let owner = &mut cluster.connect(0);
    (1..=6).for_each(|number| owner.batch_execute(&comment(number, 2)).unwrap());
    assert_eq!(sqlstate(owner, &comment(7, 4)), "54000");
    owner.batch_execute("DROP TABLE t1, t2").unwrap();
    owner.batch_execute(&comment(7, 4)).unwrap();

    // Another database shares the bound, however it is filled.
    owner.batch_execute("CREATE DATABASE other").unwrap();
    let connect = || cluster.config(0).dbname("other").connect(NoTls).unwrap();
    assert_eq!(sqlstate(&mut connect(), &comment(1, 4)), "54000");
    owner.batch_execute("DROP TABLE t3, t4, t5").unwrap();
    let mut rivals: Vec<_> = (0..4).map(|_| connect()).collect();
    for (number, rival) in rivals.iter_mut().enumerate() {
        rival.batch_execute(&format!("BEGIN; {}", comment(number, 5))).unwrap();
    }
    let commits = rivals
        .into_iter()
        .map(|mut rival| std::thread::spawn(move || rival.batch_execute("COMMIT").is_ok()));
    let commits = Vec::from_iter(commits).into_iter().map(|it| it.join().unwrap());
    assert_eq!(commits.filter(|has_passed| *has_passed).count(), 1);
    assert_eq!(sqlstate(owner, "CREATE DATABASE copy TEMPLATE other"), "54000");
}

#[test]
fn prepared_definitions_count_towards_the_bound_and_hold_up_no_others() {
    let cluster = start_within_limit("--nodes 1");
    let _node = restart_with_little_room_for_definitions(&cluster);
    let owner = &mut cluster.connect(0);
    owner
        .batch_execute("CREATE TABLE one (); CREATE TABLE other (); SET lock_timeout = '30s'")
        .unwrap();
    let comment = |table, megabytes: usize| {
        format!("COMMENT ON TABLE {table} IS '{}'", "x".repeat(megabytes << 20))
    };
    owner
        .batch_execute(&format!("BEGIN; {}; PREPARE TRANSACTION 'ddl'", comment("one", 9)))
        .unwrap();
    owner.batch_execute(&comment("other", 1)).unwrap();
    assert_eq!(sqlstate(owner, &comment("other", 9)), "54000");
    owner.batch_execute("ROLLBACK PREPARED 'ddl'").unwrap();
    owner.batch_execute(&comment("other", 9)).unwrap();
}

#[test]
fn wide_rows_are_read_a_few_at_a_time() {
    let cluster = start_within_limit("--nodes 2");
    let writer = &mut cluster.connect(1);
    let tables = "CREATE TABLE documents (id int PRIMARY KEY, owner int, body text);
                  CREATE INDEX ON documents (owner);
                  CREATE TABLE payments AS SELECT generate_series(1, 64) AS id, 1 AS owner;
                  INSERT INTO documents SELECT i, i, '' FROM generate_series(100, 20000) i";
    writer.batch_execute(tables).unwrap();
    for id in 0..12 {
        let insert = format!("INSERT INTO documents VALUES ({id}, 1, repeat('x', 1000000 + {id}))");
        writer.batch_execute(&insert).unwrap();
    }
    writer.batch_execute("ANALYZE").unwrap();
    let (reader, all) = (&mut cluster.connect(0), 12_000_066);
    for (condition, sum) in [
        ("d.owner = p.owner", 64 * all),
        ("d.id BETWEEN p.owner - 1 AND p.owner + 11", 64 * all),
        ("d.id = ANY (ARRAY[p.owner, p.owner + 1, 100, p.owner + 2])", 64 * 3_000_006),
        ("d.id = p.id % 16", 4 * all),
    ] {
        let join = format!(
            "SELECT sum(octet_length(body)) FROM payments p JOIN documents d ON {condition}"
        );
        assert_eq!(rows(reader, &join), [sum.to_string()], "{condition}");
    }
    let backwards = "SELECT id FROM documents WHERE id < 101 AND body IS NOT NULL ORDER BY id DESC";
    assert_eq!(rows(reader, backwards).join(" "), "100 11 10 9 8 7 6 5 4 3 2 1 0");
    let peaks = ["node0", "node1"].map(|name| peak_mib(&cluster, name));
    assert!(peaks.iter().all(|&peak| peak < LIMIT_MIB), "{peaks:?}");
}

#[test]
fn a_text_of_too_many_tokens_is_refused_before_all_are_read() {
    let cluster = start("--nodes 1");
    let sql = "DO $$ BEGIN EXECUTE 'DO $x$' || repeat('1,', 15000000) || '$x$'; END $$";
    assert_eq!(sqlstate(&mut cluster.connect(0), sql), "54000");
    assert!(peak_mib(&cluster, "node0") < 500, "{}", peak_mib(&cluster, "node0"));
}

#[test]
fn advisory_locks_that_are_let_go_take_no_memory() {
    let cluster = start("--nodes 1");
    let (worker, other) = (&mut cluster.connect(0), &mut cluster.connect(0));
    rows(worker, "SELECT pg_advisory_lock(0)");
    let jobs = |from, to| {
        format!(
            "SELECT count(pg_advisory_unlock(i)) FROM generate_series({from}, {to}) i WHERE pg_try_advisory_lock(i)"
        )
    };
    rows(worker, &jobs(1, 20_000));
    let before = peak_mib(&cluster, "node0");
    assert_eq!(rows(worker, &jobs(20_001, 220_000)), ["200000"]);
    assert!(peak_mib(&cluster, "node0") < before + 25);
    assert_eq!(rows(other, "SELECT pg_try_advisory_lock(0), pg_try_advisory_lock(1)"), ["f|t"]);
}

#[test]
fn a_moment_without_descriptors_leaves_no_trace() {
    let cluster = start_within_limit("--nodes 1");
    let client = &mut cluster.connect(0);
    take_descriptors(&cluster, "node0", 0);
    let _stranger = TcpStream::connect(("127.0.0.1", cluster.port(0))).unwrap();
    rows(client, "SELECT pg_sleep(0.3); SET timezone = 'Asia/Kathmandu'");
    take_descriptors(&cluster, "node0", 1000);
    let columns = vec!["repeat('x', 20000000)"; 50].join(", ");
    assert_eq!(sqlstate(client, &format!("SELECT ARRAY[length(concat({columns}))]")), "53200");
    assert_eq!(rows(client, "SELECT '2020-01-01Z'::timestamptz"), ["2020-01-01 05:45:00+05:45"]);
}

#[test]
fn a_store_outlasts_a_moment_without_descriptors() {
    let cluster = start("--nodes 1");
    let client = &mut cluster.connect(0);
    client.batch_execute("CREATE TABLE t (body text)").unwrap();
    take_descriptors(&cluster, "store0", 0);
    // More than a segment holds, so the store has to open another.
    for _ in 0..10 {
        let text = "(SELECT string_agg(md5(i::text), '') FROM generate_series(1, 30000) i)";
        rows(client, &format!("INSERT INTO t SELECT {text} FROM generate_series(1, 8)"));
    }
    take_descriptors(&cluster, "store0", 1000);
    cluster.kill("store1");
    client.batch_execute("INSERT INTO t VALUES ('')").unwrap();
}

#[test]
fn a_log_that_no_one_reads_holds_up_no_login() {
    let cluster = start("--nodes 1");
    cluster.terminate("node0");
    let argv = cluster.process("node0").argv;
    let mut node = cluster.command(&argv[0]);
    let mut node = node.args(&argv[1..]).stderr(Stdio::piped()).spawn().unwrap();
    cluster.wait_until_ready("node0");
    let logins = std::thread::spawn({
        let config = cluster.config(0);
        move || {
            let connect = || config.connect(NoTls).unwrap();
            let admin = &mut connect();
            // Each is logged, and a pipe holds 64 KiB.
            (0..1000).for_each(|_| {
                admin.batch_execute("GRANT USAGE ON SCHEMA public TO public").unwrap()
            });
            connect();
        }
    });
    eventually("all have been served", || logins.is_finished());
    node.kill().and_then(|()| node.wait()).unwrap();
    logins.join().unwrap();
}

#[test]
fn a_log_that_no_one_reads_does_not_keep_a_failed_process_alive() {
    let cluster = start("--nodes 1");
    // Its ports are taken.
    let argv = cluster.process("node0").argv;
    let twin = || {
        let mut command = cluster.command(&argv[0]);
        command.args(&argv[1..]);
        command
    };
    assert!(String::from_utf8(twin().output().unwrap().stderr).unwrap().contains("error: "));

    let (log, _reader) = UnixStream::pair().unwrap();
    log.set_nonblocking(true).unwrap();
    while (&log).write(&[0; 4096]).is_ok() {}
    log.set_nonblocking(false).unwrap();
    let mut node = twin().stderr(OwnedFd::from(log)).spawn().unwrap();
    eventually("it has ended", || node.try_wait().unwrap().is_some());
    assert_eq!(node.wait().unwrap().code(), Some(1));
}

/// No file can be made to stall without privileges. So this looks at who would be stalled by it.
#[test]
fn a_log_file_is_written_by_a_thread_that_does_nothing_else() {
    let cluster = start("--nodes 1");
    let node = cluster.process("node0");
    let logged = std::fs::metadata(&node.log).unwrap().len();
    let threads = std::fs::read_dir(format!("/proc/{}/task", node.find().unwrap())).unwrap();
    let read = |thread: &std::path::Path, name| std::fs::read_to_string(thread.join(name)).unwrap();
    let writer = threads.map(|it| it.unwrap().path()).find(|it| read(it, "comm") == "log\n");
    let counts = read(&writer.expect("a thread for the log"), "io");
    let written: u64 = words(counts.split_once("wchar:").unwrap().1)[0].parse().unwrap();
    assert!(logged > 0 && written >= logged, "{written} of {logged}");
}

#[test]
fn checks_of_foreign_keys_that_must_wait_for_their_turn_do_not_fill_memory() {
    let cluster = start("--nodes 1 --threads 1");
    let client = &mut cluster.connect(0);
    let keys = "REFERENCES codes ".repeat(100);
    let schema = format!(
        "CREATE TABLE codes (id int PRIMARY KEY); INSERT INTO codes VALUES (0);
         CREATE TABLE accounts (id int PRIMARY KEY, code int {keys});
         CREATE TABLE cards (account int REFERENCES accounts ON UPDATE CASCADE)"
    );
    rows(client, &schema);
    let upsert = |count: u32, orphan: u32| {
        format!(
            "INSERT INTO accounts SELECT n, (n = {orphan})::int FROM generate_series(1, {count}) n
             ON CONFLICT (id) DO UPDATE SET id = excluded.id"
        )
    };
    for orphan in [1, 500, 1000] {
        assert_eq!(sqlstate(client, &upsert(1000, orphan)), "23503");
    }
    let before = peak_mib(&cluster, "node0");
    rows(client, &upsert(30_000, 0));
    let growth = peak_mib(&cluster, "node0").saturating_sub(before);
    assert!(growth < 120, "three million checks took {growth} MiB");
}

#[test]
fn a_role_cannot_pass_its_ceilings() {
    let cluster = start("--nodes 2");
    let admin = &mut cluster.connect(0);
    rows(
        admin,
        "CREATE USER analyst PASSWORD 'secret'; GRANT CREATE ON SCHEMA public TO analyst;
         CREATE TABLE t AS SELECT generate_series(1, 1000) AS v; GRANT SELECT ON t TO analyst",
    );
    let greed = "-c work_mem=1GB -c max_parallel_workers=1024 -c debug_parallel_query=on";
    let log_in = |options| {
        cluster.config(1).user("analyst").password("secret").options(options).connect(NoTls)
    };
    let hoard = "BEGIN; DECLARE c SCROLL CURSOR FOR SELECT repeat('x', 1000000) || g FROM generate_series(1, 100) g; MOVE ALL c";
    let has_workers =
        |client: &mut _| rows(client, "EXPLAIN SELECT sum(v) FROM t").concat().contains("Gather");
    let free = &mut log_in(greed).unwrap();
    assert!(has_workers(free));
    rows(free, hoard);

    rows(
        admin,
        "ALTER ROLE analyst SET tidepool.worker_limit = 0; ALTER ROLE analyst SET tidepool.work_mem_limit = '70MB'",
    );
    rows(&mut log_in(greed).unwrap(), "ALTER ROLE analyst RESET ALL");
    assert!(log_in("-c tidepool.worker_limit=-1").is_err());
    let bound = &mut log_in(greed).unwrap();
    for escape in [
        "SET tidepool.worker_limit = 9",
        "SELECT set_config('tidepool.work_mem_limit', '-1', true)",
        "ALTER ROLE analyst RESET tidepool.work_mem_limit",
        "CREATE FUNCTION f() RETURNS int SET tidepool.worker_limit = 9 RETURN 1",
    ] {
        assert_eq!(sqlstate(bound, escape), "42501", "{escape}");
    }
    rows(bound, "RESET ALL; SET work_mem = '100GB'; SET max_parallel_workers = 64");
    assert_eq!(
        [rows(bound, "SHOW work_mem"), rows(bound, "SHOW max_parallel_workers")],
        [["70MB"], ["0"]]
    );
    assert!(!has_workers(bound));
    assert_eq!(sqlstate(bound, hoard), "53200");
}

#[test]
fn rows_spill_to_the_directory_that_is_named() {
    let directory = tempfile::tempdir().unwrap();
    let variables = [("TIDEPOOL_TEMP_DIR", directory.path().to_str().unwrap())];
    let cluster = Cluster::start_in(&variables, TIDEPOOL, &words("--nodes 1 --threads 1"));
    let client = &mut cluster.connect(0);
    let sorted = "SELECT repeat(md5(g::text), 100) FROM generate_series(1, 40000) g ORDER BY 1";
    rows(client, &format!("BEGIN; DECLARE c NO SCROLL CURSOR FOR {sorted}; FETCH c"));
    let open = std::fs::read_dir(format!("/proc/{}/fd", cluster.process("node0").find().unwrap()))
        .unwrap();
    let mut files = open.filter_map(|it| std::fs::read_link(it.ok()?.path()).ok());
    assert!(files.any(|it| it.starts_with(directory.path())));
}
