//! DDL, COPY, sequences and foreign keys, with the clients on different nodes.

use std::io::{Read, Write};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};

use tidepool_testbed::{
    Client, Cluster, PASSWORD, Postgres, RawClient, eventually, play, repository, rows, sqlstate,
    succeed,
};

use crate::start;

/// Each script starts from an empty `public` schema.
fn play_scenarios(connect: impl Fn(u16) -> RawClient) {
    let reset =
        "DROP SCHEMA public CASCADE; CREATE SCHEMA public; GRANT USAGE ON SCHEMA public TO PUBLIC";
    for script in std::fs::read_dir(repository("crates/sql/ddl/tests/scenarios")).unwrap() {
        assert_eq!(connect(0).query(reset).lines().last().unwrap(), "GRANT");
        play(&script.unwrap().path(), &connect);
    }
}

#[test]
fn tidepool_plays_the_scenarios() {
    let cluster = start("");
    play_scenarios(|node| RawClient::log_in(cluster.port(node), "tidepool", PASSWORD).unwrap());
}

#[test]
fn postgres_plays_the_scenarios() {
    let postgres = Postgres::start();
    play_scenarios(|_| RawClient::log_in(postgres.port(), "postgres", "").unwrap());
}

/// The query races the news of the eviction, and wins about one time in three.
#[test]
fn an_evicted_node_does_not_answer_from_its_copy_of_the_catalog() {
    let by_view = "SELECT count(*) FROM pg_tables WHERE schemaname = 'public'";
    let by_function = "SELECT count(to_regclass(name)) FROM unnest(ARRAY['early', 'late']) name";
    std::thread::scope(|threads| {
        for count in [by_view, by_function] {
            threads.spawn(move || (0..5).for_each(|_| ask_an_evicted_node_for_its_tables(count)));
        }
    });
}

fn ask_an_evicted_node_for_its_tables(count: &str) {
    let cluster = start("--nodes 2 --threads 1");
    let mut other = cluster.connect(1);
    let mut client = RawClient::log_in(cluster.port(0), "tidepool", PASSWORD).unwrap();
    client.query("BEGIN").lines();
    other.batch_execute("CREATE TABLE early (id int PRIMARY KEY)").unwrap();
    assert_eq!(client.query(count).lines(), ["(1)", "SELECT 1"]);

    // The DDL comes after the eviction, so that no message about it awaits the node.
    cluster.pause("node0");
    eventually("it is evicted", || {
        rows(&mut other, "SELECT count(*) FROM tidepool_members") == ["1"]
    });
    eventually("the table is made", || {
        other.batch_execute("CREATE TABLE IF NOT EXISTS late (id int PRIMARY KEY)").is_ok()
    });
    client.query(count).send();
    cluster.resume("node0");
    let answer = std::iter::from_fn(|| client.receive()).find(|(kind, _)| b"DE".contains(kind));
    assert_ne!(answer.map(|(kind, _)| kind), Some(b'D'), "it answered with no lease");
}

/// The count of rows, or the SQLSTATE. The data is sent in pieces of `piece` bytes.
fn copy_in(client: &mut Client, statement: &str, data: &[u8], piece: usize) -> Result<u64, String> {
    let state = |error: tidepool_testbed::postgres::Error| error.code().unwrap().code().to_owned();
    let mut writer = client.copy_in(statement).map_err(state)?;
    for piece in data.chunks(piece) {
        _ = writer.write_all(piece).and_then(|()| writer.flush());
    }
    writer.finish().map_err(state)
}

fn copy_out(client: &mut Client, statement: &str) -> Vec<u8> {
    let mut data = Vec::new();
    client.copy_out(statement).unwrap().read_to_end(&mut data).unwrap();
    data
}

#[test]
fn copy_reads_and_writes_what_postgres_does() {
    let cases: &[(&str, &[u8])] = &[
        ("", b"1\tplain\n2\t\\N\n3\t\n4\ta\\tb\\\\c\\n\\101\\x41\\q\\\nd\n5\tno newline"),
        ("", b"1\tdos\r\n2\tlines\r\n\\.\r\n3\tafter the end\r\n"),
        ("(DELIMITER '|', NULL 'nil', HEADER)", b"skipped\n1|nil\n2|a\\|b\n3|\\N\n"),
        ("(FORMAT csv)", b"1,\n2,\"\"\n3,\"a,\"\"b\"\"\nc\"\n4,x\"y,\"z\n5,\\.\n"),
        ("(FORMAT csv, QUOTE '''', ESCAPE '\\')", b"1,'it\\'s \\\\ \\x'\n2,\"\n"),
        ("(FORMAT csv, HEADER MATCH, FORCE_NULL (v))", b"k,v\n1,\"\"\n"),
        ("(FORMAT csv, FORCE_NOT_NULL (v))", b"1,\n"),
        ("WHERE k > 1", b"1\ta\n2\tb\n"),
        ("(FORMAT csv, HEADER MATCH)", b"k,w\n"),
        ("(FORMAT csv)", b"1,\"open\n"),
        ("(FORMAT binary)", b"1\tnot binary at all\n"),
        ("", b"1\n"),
        ("", b"1\ta\tb\n"),
        ("", b"one\ta\n"),
        ("", b"1\t\xff\n"),
        ("", b"1\ta\\0b\n"),
        ("", b"\\N\ta\n"),
        ("", b"-1\ta\n"),
        ("", b"1\ta\n2\tb\n1\tc\n"),
        ("", b"1\ta\n2\ta\n"),
        ("", b"99\tno parent\n"),
    ];
    let (cluster, postgres) = (start(""), Postgres::start());
    let outcomes = [cluster.connect(0), postgres.connect("postgres")].map(|mut client| {
        let tables = "CREATE TABLE keys AS SELECT generate_series(-1, 9) AS k; ALTER TABLE keys ADD PRIMARY KEY (k);
            CREATE TABLE t (k int PRIMARY KEY CHECK (k > 0) REFERENCES keys, v text UNIQUE, d int DEFAULT 7)";
        client.batch_execute(tables).unwrap();
        let mut outcomes = Vec::new();
        for ((options, data), piece) in cases.iter().flat_map(|case| [(case, 1), (case, 1000)]) {
            let outcome = copy_in(&mut client, &format!("COPY t (k, v) FROM STDIN {options}"), data, piece);
            let [text, csv, binary] = ["text", "csv, HEADER", "binary"]
                .map(|format| copy_out(&mut client, &format!("COPY (TABLE t ORDER BY k) TO STDOUT (FORMAT {format})")));
            client.batch_execute("DELETE FROM t").unwrap();
            let again = copy_in(&mut client, "COPY t FROM STDIN (FORMAT binary)", &binary, piece);
            client.batch_execute("DELETE FROM t").unwrap();
            let [data, text, csv, binary] = [*data, &text, &csv, &binary].map(|it| it.escape_ascii().to_string());
            outcomes.push(format!("{options} {data}: {outcome:?} {again:?}\n{text}\n{csv}\n{binary}"));
        }
        outcomes
    });
    outcomes[0].iter().zip(&outcomes[1]).for_each(|(ours, theirs)| assert_eq!(ours, theirs));
}

#[test]
fn a_copy_that_commits_by_itself_fails_as_any_other() {
    let cluster = start("--nodes 2");
    let mut client = RawClient::log_in(cluster.port(1), "tidepool", PASSWORD).unwrap();
    let tables = "CREATE TABLE kinds (id int PRIMARY KEY); INSERT INTO kinds VALUES (1);
        CREATE TABLE t (id int PRIMARY KEY, code int UNIQUE, kind int REFERENCES kinds, up int)";
    cluster.connect(0).batch_execute(tables).unwrap();
    let mut copy = |sql: &str, first: u32, last_line: &str| {
        let lines: String =
            (first..first + 99).map(|id| format!("{id}\t-{id}\t1\t{first}\n")).collect();
        client.query(sql).message(b'd', (lines + last_line).as_bytes()).message(b'c', &[]).lines()
    };
    let sql = "COPY t FROM STDIN";
    assert_eq!(copy(sql, 100, ""), ["COPY 99"]);
    assert_eq!(copy(sql, 200, "150\t0\t1\t0"), ["ERROR 23505"]);
    assert_eq!(copy(sql, 200, "250\t0\t1\t0"), ["ERROR 23505"]);
    assert_eq!(copy(sql, 200, "299\t-150\t1\t0"), ["ERROR 23505"]);
    assert_eq!(copy(sql, 200, "299\t0\t2\t0"), ["ERROR 23503"]);
    assert_eq!(copy("COPY t FROM STDIN; SELECT 1 / 0", 200, ""), ["COPY 99", "ERROR 22012"]);
    cluster.connect(0).batch_execute("ALTER TABLE t ADD FOREIGN KEY (up) REFERENCES t").unwrap();
    assert_eq!(copy(sql, 200, "299\t0\t1\t7"), ["ERROR 23503"]);
    assert_eq!(copy(sql, 200, "299\t0\t1\t100"), ["COPY 100"]);
    assert_eq!(
        rows(&mut cluster.connect(0), "SELECT count(*), tidepool_check_table('t') FROM t"),
        ["199|"]
    );
}

#[test]
fn a_domain_check_waits_for_a_copy_and_covers_its_rows() {
    let cluster = start("--nodes 2");
    let (mut loader, mut admin) = (cluster.connect(0), cluster.connect(1));
    rows(&mut admin, "CREATE DOMAIN amount AS int; CREATE TABLE t (a amount)");
    let mut copy = loader.copy_in("COPY t FROM STDIN").unwrap();
    copy.write_all(b"-5\n").and_then(|()| copy.flush()).unwrap();
    let altering = std::thread::spawn(move || {
        sqlstate(&mut admin, "ALTER DOMAIN amount ADD CHECK (value > 0)")
    });
    await_a_lock_wait(&cluster);
    assert_eq!(copy.finish().unwrap(), 1);
    assert_eq!(altering.join().unwrap(), "23514");
}

fn await_a_lock_wait(cluster: &Cluster) {
    let (mut observer, waits) = (cluster.connect(0), "SELECT count(*) FROM tidepool_lock_waits");
    eventually("someone waits", || rows(&mut observer, waits) != ["0"]);
}

#[test]
fn an_index_build_finds_a_deadlock_through_its_sessions_advisory_lock() {
    let cluster = start("--nodes 2");
    let (mut builder, mut writer) = (cluster.connect(0), cluster.connect(1));
    rows(&mut builder, "CREATE TABLE t (id int); SELECT pg_advisory_lock(7)");
    rows(&mut writer, "BEGIN; INSERT INTO t VALUES (1)");
    let waiting = std::thread::spawn(move || rows(&mut writer, "SELECT pg_advisory_xact_lock(7)"));
    let waits = "SELECT count(*) FROM tidepool_lock_waits";
    eventually("the writer waits", || rows(&mut builder, waits) != ["0"]);
    assert_eq!(sqlstate(&mut builder, "CREATE INDEX CONCURRENTLY ON t (id)"), "40P01");
    drop(builder);
    waiting.join().unwrap();
}

#[test]
fn ddl_that_has_waited_for_a_copy_covers_its_rows() {
    let cluster = start("--nodes 2");
    let (mut loader, mut other) = (cluster.connect(0), cluster.connect(1));
    other.batch_execute("CREATE TABLE t (id int, gone text, code int)").unwrap();
    let mut copy = loader.copy_in("COPY t FROM STDIN").unwrap();
    copy.write_all(b"1\ta\t10\n2\tb\t20\n").unwrap();
    let change =
        "ALTER TABLE t DROP gone, ADD fee int DEFAULT 3, ADD PRIMARY KEY (id), ADD UNIQUE (code)";
    let altering = std::thread::spawn(move || other.batch_execute(change).map(|()| other));
    await_a_lock_wait(&cluster);
    assert_eq!(copy.finish().unwrap(), 2);
    let mut other = altering.join().unwrap().unwrap();
    assert_eq!(
        rows(&mut other, "SELECT *, tidepool_check_table('t') FROM t WHERE code = 20"),
        ["2|20|3|"]
    );
}

/// More than a transaction can hold, in no particular order.
fn big_load() -> Vec<u8> {
    let filler = "x".repeat(1000);
    (0..70_001_u64)
        .flat_map(|row| format!("{}\t{row}\t{filler}\n", row * 7919 % 70_001).into_bytes())
        .collect()
}

#[test]
fn a_load_of_any_size_is_atomic() {
    let cluster = start("");
    let [mut loader, mut other, mut old] = [0, 1, 2].map(|node| cluster.connect(node));
    let table = "CREATE TABLE t (id int PRIMARY KEY, code int UNIQUE, filler text); INSERT INTO t VALUES (-1, -1, '')";
    loader.batch_execute(table).unwrap();
    let data = big_load();

    let with_duplicate = [&data[..], b"-2\t-1\t\n"].concat();
    assert_eq!(
        copy_in(&mut loader, "COPY t FROM STDIN", &with_duplicate, 1 << 16),
        Err("23505".to_owned())
    );
    assert_eq!(rows(&mut other, "SELECT count(*) FROM t"), ["1"]);

    // The loader's node dies before the commit.
    loader.batch_execute("BEGIN").unwrap();
    assert_eq!(copy_in(&mut loader, "COPY t FROM STDIN", &data, 1 << 16), Ok(70_001));
    cluster.kill("node0");
    eventually("the table is as it was", || {
        other.query_one("SELECT count(*) FROM t", &[]).is_ok_and(|row| row.get::<_, i64>(0) == 1)
    });

    old.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1").unwrap();
    other.batch_execute("BEGIN; INSERT INTO t VALUES (-2, -2, '')").unwrap();
    assert_eq!(copy_in(&mut other, "COPY t FROM STDIN", &data, 1 << 16), Ok(70_001));
    assert_eq!(copy_in(&mut other, "COPY t FROM STDIN", b"-3\t-3\t\n", 1 << 16), Ok(1));
    other.batch_execute("SAVEPOINT s").unwrap();
    assert_eq!(copy_in(&mut other, "COPY t FROM STDIN", b"-4\t-4\t\n", 1 << 16), Ok(1));
    other.batch_execute("ROLLBACK TO s; DELETE FROM t WHERE id = 0; COMMIT").unwrap();
    assert_eq!(
        sqlstate(&mut old, "SELECT count(*) FROM t"),
        "40001",
        "an older snapshot must not see the load"
    );
    assert_eq!(
        rows(&mut old, "ROLLBACK; SELECT count(*), min(id), tidepool_check_table('t') FROM t"),
        ["70003|-3|"]
    );
}

/// Runs `work` while a client on each of three nodes, twice over, sends the statements that
/// `statement` makes from a random number. Only the errors in `allowed` may happen to them.
fn alongside(
    cluster: &Cluster,
    statement: impl Fn(u64) -> String + Sync,
    allowed: &[&str],
    work: impl FnOnce(),
) {
    struct StopOnDrop<'a>(&'a AtomicBool);
    impl Drop for StopOnDrop<'_> {
        fn drop(&mut self) {
            self.0.store(true, Ordering::Relaxed);
        }
    }
    let (is_done, statement) = (&AtomicBool::new(false), &statement);
    std::thread::scope(|threads| {
        let _stop = StopOnDrop(is_done);
        for number in 0..6 {
            let (mut client, mut random) = (cluster.connect(number % 3), u64::from(number));
            threads.spawn(move || {
                while !is_done.load(Ordering::Relaxed) {
                    random = random
                        .wrapping_mul(6_364_136_223_846_793_005)
                        .wrapping_add(1_442_695_040_888_963_407);
                    let sql = statement(random >> 24);
                    if let Err(error) = client.batch_execute(&sql) {
                        assert!(
                            error.code().is_some_and(|code| allowed.contains(&code.code())),
                            "{sql}: {error:?}"
                        );
                    }
                }
            });
        }
        work();
    });
}

#[test]
fn indexes_are_built_while_other_nodes_write() {
    let cluster = start("");
    let mut client = cluster.connect(0);
    let table =
        "CREATE TABLE t AS SELECT n AS id, n AS code, 0 AS amount FROM generate_series(0, 19999) n;
        ALTER TABLE t ADD PRIMARY KEY (id)";
    client.batch_execute(table).unwrap();
    let statement = |random: u64| {
        let (id, round) = (random / 4 % 20_000, random / 80_000 % 1000);
        match random % 4 {
            0 => format!("UPDATE t SET amount = amount + 1 WHERE id = {id}"),
            1 => format!("UPDATE t SET code = {round} * 20000 + id WHERE id = {id}"),
            2 => format!("DELETE FROM t WHERE id = {id}"),
            _ => format!("INSERT INTO t VALUES ({id}, {id}, 0) ON CONFLICT (id) DO NOTHING"),
        }
    };
    alongside(&cluster, statement, &[], || {
        for index in [
            "INDEX ON t (amount)",
            "UNIQUE INDEX CONCURRENTLY ON t (code)",
            "INDEX CONCURRENTLY ON t ((-code)) WHERE amount > 0",
        ] {
            client.batch_execute(&format!("CREATE {index}")).unwrap();
            assert_eq!(rows(&mut client, "SELECT tidepool_check_table('t')"), [""], "{index}");
        }
        assert_eq!(
            sqlstate(&mut client, "CREATE UNIQUE INDEX ON t (code) WHERE id / (19999 - id) > 0"),
            "22012"
        );
    });
    assert_eq!(rows(&mut client, "SELECT count(*) FROM pg_index WHERE indisvalid"), ["4"]);
    assert_eq!(rows(&mut client, "SELECT count(*) FROM pg_index"), ["4"]);
}

#[test]
fn an_index_build_that_waits_for_one_transaction_does_not_stop_the_others() {
    let cluster = start("");
    let [mut idler, mut builder, mut writer] = [0, 1, 2].map(|node| cluster.connect(node));
    idler.batch_execute("CREATE TABLE t (id int PRIMARY KEY, n int)").unwrap();
    for statement in ["CREATE INDEX CONCURRENTLY by_n ON t (n)", "DROP INDEX CONCURRENTLY by_n"] {
        idler.batch_execute("BEGIN; INSERT INTO t SELECT -1 - count(*), 0 FROM t").unwrap();
        builder.batch_execute("SET lock_timeout = 300").unwrap();
        assert_eq!(sqlstate(&mut builder, statement), "55P03");
        builder.batch_execute("RESET lock_timeout").unwrap();
        std::thread::scope(|threads| {
            let building = threads.spawn(|| builder.batch_execute(statement).unwrap());
            for _ in 0..30 {
                writer
                    .batch_execute("INSERT INTO t SELECT count(*), 0 FROM t; SELECT pg_sleep(0.01)")
                    .unwrap();
            }
            assert!(!building.is_finished());
            idler.batch_execute("COMMIT").unwrap();
        });
        assert_eq!(rows(&mut writer, "SELECT tidepool_check_table('t')"), [""]);
    }
}

#[test]
fn an_index_build_outlives_another_node() {
    let cluster = start("");
    let (mut builder, mut watcher) = (cluster.connect(0), cluster.connect(1));
    let table =
        "CREATE TABLE t AS SELECT n, md5(n::text) AS code FROM generate_series(1, 100000) n";
    cluster.connect(2).batch_execute(table).unwrap();
    std::thread::scope(|threads| {
        threads.spawn(|| {
            builder.batch_execute("CREATE UNIQUE INDEX CONCURRENTLY ON t (code)").unwrap()
        });
        eventually("the build has begun", || {
            rows(&mut watcher, "SELECT count(*) FROM pg_index") == ["1"]
        });
        cluster.kill("node2");
    });
    let verdict = "SELECT indisvalid, tidepool_check_table('t') FROM pg_index";
    eventually("the index is sound", || {
        watcher
            .query_one(verdict, &[])
            .is_ok_and(|row| row.get(0) && row.get::<_, Option<&str>>(1).is_none())
    });
}

#[test]
fn no_race_leaves_an_orphan() {
    let cluster = start("");
    let mut client = cluster.connect(0);
    let tables = "CREATE TABLE parents (id int PRIMARY KEY, code int UNIQUE, total int);
        CREATE TABLE kept (id serial PRIMARY KEY, parent int REFERENCES parents);
        CREATE TABLE swept (code int REFERENCES parents (code) ON DELETE CASCADE)";
    client.batch_execute(tables).unwrap();
    let statement = |random: u64| {
        let id = random / 6 % 4;
        match random % 6 {
            0 => format!("INSERT INTO parents VALUES ({id}, -{id}, 0)"),
            1 => format!("DELETE FROM parents WHERE id = {id}"),
            2 => format!("INSERT INTO kept (parent) VALUES ({id})"),
            3 => format!("INSERT INTO swept VALUES (-{id})"),
            4 => format!("DELETE FROM kept WHERE parent = {id}"),
            _ => format!("UPDATE parents SET total = total + 1 WHERE id = {id}"),
        }
    };
    let orphans = "SELECT (SELECT count(*) FROM kept WHERE parent NOT IN (SELECT id FROM parents))
        + (SELECT count(*) FROM swept WHERE code NOT IN (SELECT code FROM parents))";
    alongside(&cluster, statement, &["23503", "23505", "40P01"], || {
        eventually("enough children were tried", || {
            assert_eq!(rows(&mut client, orphans), ["0"]);
            rows(&mut client, "SELECT last_value > 3000 FROM kept_id_seq") == ["t"]
        });
    });
}

#[test]
fn a_sequence_never_repeats_a_value() {
    let cluster = start("");
    let mut client = cluster.connect(0);
    client.batch_execute("CREATE TABLE t (id bigserial PRIMARY KEY)").unwrap();
    let insert =
        |random| format!("INSERT INTO t SELECT FROM generate_series(1, {})", 1 + random % 50);
    for _ in 0..2 {
        alongside(&cluster, insert, &[], || {
            for increment in 1..=20 {
                cluster
                    .connect(1)
                    .batch_execute(&format!("ALTER SEQUENCE t_id_seq INCREMENT {increment}"))
                    .unwrap();
            }
        });
        cluster.kill_all();
        cluster.up();
    }

    let mut clients = [0, 1].map(|node| cluster.connect(node));
    clients[0].batch_execute("CREATE SEQUENCE ordered").unwrap();
    for value in 1..=300 {
        assert_eq!(rows(&mut clients[value % 2], "SELECT nextval('ordered')"), [value.to_string()]);
    }
}

#[test]
fn a_dump_restores_and_dumps_again_alike() {
    let (cluster, postgres) = (start("--nodes 1"), Postgres::start());
    let (original, copy) = (postgres.url("postgres"), postgres.url("template1"));
    let restore = |url: &str, file: &Path| {
        succeed(
            cluster.command("psql").args(["-qX", "-v", "ON_ERROR_STOP=1", url, "-f"]).arg(file),
        );
    };
    let dump = |url: &str, name: &str| {
        let file = cluster.scratch().join(name);
        succeed(cluster.command("pg_dump").args(["--no-owner", url, "-f"]).arg(&file));
        file
    };
    restore(&original, &repository("crates/app/tidepool/tests/cluster/bank.sql"));
    let first = dump(&original, "first.sql");
    restore(&cluster.url(), &first);
    restore(&copy, &dump(&cluster.url(), "ours.sql"));
    let [first, last] = [first, dump(&copy, "last.sql")].map(|file| {
        let text = std::fs::read_to_string(file).unwrap();
        text.lines()
            .filter(|line| !line.contains("restrict "))
            .map(str::to_owned)
            .collect::<Vec<_>>()
    });
    first.iter().zip(&last).for_each(|(first, last)| assert_eq!(first, last));
    assert_eq!(first.len(), last.len());
}
