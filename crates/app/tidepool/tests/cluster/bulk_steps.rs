//! COPY, CREATE TABLE AS and index builds, where they meet DDL, functions and each other.

use std::time::Duration;

use tidepool_testbed::{
    Client, Cluster, PASSWORD, RawClient, describe, eventually, rows, sqlstate,
};

use crate::start;

/// A slow machine can make a statement seem to wait, but never the opposite.
const WAIT: Duration = Duration::from_millis(300);

fn raw(cluster: &Cluster, node: u16) -> RawClient {
    RawClient::log_in(cluster.port(node), "tidepool", PASSWORD).unwrap()
}

fn run(client: &mut Client, sql: &str) {
    client.batch_execute(sql).expect(sql);
}

/// The command's tag, or its error.
fn copy(cluster: &Cluster, target: &str, data: &str) -> String {
    let mut loader = raw(cluster, 0);
    loader.query(&format!("COPY {target} FROM STDIN"));
    data.split_inclusive('\n').for_each(|line| _ = loader.message(b'd', line.as_bytes()));
    loader.message(b'c', &[]).lines().pop().unwrap()
}

/// Sends a statement while the DDL is open, and gives its answer after that has committed.
fn behind(cluster: &Cluster, ddl: &str, statement: &str, data: Option<&str>) -> Vec<String> {
    let (mut migrator, mut client) = (cluster.connect(1), raw(cluster, 0));
    run(&mut migrator, &format!("BEGIN; {ddl}"));
    client.query(statement);
    if let Some(data) = data {
        client.message(b'd', data.as_bytes()).message(b'c', &[]);
    }
    client.send();
    std::thread::sleep(WAIT);
    run(&mut migrator, "COMMIT");
    client.lines()
}

fn swap(table: &str, with: &str) -> String {
    format!("ALTER TABLE {table} RENAME TO old_{table}; CREATE TABLE {table} {with}")
}

fn partitioned(table: &str) -> String {
    let rest = format!("CREATE TABLE rest_of_{table} PARTITION OF {table} DEFAULT");
    swap(
        table,
        &format!("(id int) PARTITION BY RANGE (id); {rest}; INSERT INTO {table} VALUES (1)"),
    )
}

#[test]
fn copy_into_a_partitioned_table_fills_the_defaults_of_every_row() {
    let cluster = start("--nodes 1");
    let client = &mut cluster.connect(0);
    run(
        client,
        "CREATE TABLE ledger (day int, state text DEFAULT 'open', id serial) PARTITION BY RANGE (day);
         CREATE TABLE june PARTITION OF ledger FOR VALUES FROM (1) TO (31);
         CREATE TABLE later PARTITION OF ledger DEFAULT",
    );
    assert_eq!(copy(&cluster, "ledger (day)", "1\n2\n40\n"), "COPY 3");
    assert_eq!(rows(client, "TABLE ledger ORDER BY day"), ["1|open|1", "2|open|2", "40|open|3"]);
}

#[test]
fn ddl_waits_for_a_copy_that_is_reading_its_input() {
    let cluster = start("--nodes 2");
    let (mut loader, mut migrator) = (raw(&cluster, 0), raw(&cluster, 1));
    migrator.query("CREATE TABLE payments (id int PRIMARY KEY, amount int)").lines();
    assert_eq!(loader.query("COPY payments FROM STDIN").send().receive().unwrap().0, b'G');
    loader.message(b'd', b"1\t100\n").send();
    migrator.query(
        "ALTER TABLE payments ADD wide bigint; UPDATE payments SET wide = amount;
         ALTER TABLE payments DROP amount",
    );
    assert!(migrator.send().is_silent_for(WAIT));
    assert_eq!(loader.message(b'c', &[]).lines(), ["COPY 1"]);
    assert_eq!(migrator.lines(), ["ALTER TABLE", "UPDATE 1", "ALTER TABLE"]);
    assert_eq!(rows(&mut cluster.connect(0), "TABLE payments"), ["1|100"]);
}

#[test]
fn a_bulk_step_that_has_waited_goes_by_what_it_then_finds() {
    let cluster = start("--nodes 2");
    let client = &mut cluster.connect(0);
    run(
        client,
        "CREATE TABLE ledger (day int) PARTITION BY RANGE (day);
         CREATE TABLE june PARTITION OF ledger DEFAULT;
         CREATE TABLE loaded (id int); CREATE TABLE exported (id int);
         CREATE TABLE model (id int); CREATE TABLE indexed (id int)",
    );
    let unique = "ALTER TABLE ledger ADD UNIQUE (day) DEFERRABLE";
    let twins = behind(&cluster, unique, "COPY june FROM STDIN", Some("5\n5\n"));
    behind(&cluster, &swap("loaded", "(id int)"), "COPY loaded FROM STDIN", Some("5\n"));
    let export = behind(&cluster, &partitioned("exported"), "COPY exported TO STDOUT", None);
    behind(&cluster, &swap("model", "(fresh int)"), "CREATE TABLE copied (LIKE model)", None);
    let build = "CREATE INDEX CONCURRENTLY ON indexed (id)";
    let index = behind(&cluster, &partitioned("indexed"), build, None);

    let answers = [twins, export, index].map(|mut lines| lines.pop().unwrap());
    assert_eq!(answers, ["ERROR 23505", "ERROR 42809", "ERROR 0A000"]);
    assert_eq!(rows(client, "TABLE loaded"), ["5"]);
    run(client, "SELECT fresh FROM copied");
}

#[test]
fn a_trigger_or_function_cannot_alter_the_table_that_is_being_written() {
    let cluster = start("--nodes 1");
    let client = &mut cluster.connect(0);
    run(
        client,
        "CREATE FUNCTION renew() RETURNS trigger LANGUAGE plpgsql AS
           $$ BEGIN EXECUTE 'REINDEX TABLE ' || TG_TABLE_NAME; RETURN NULL; END $$;
         CREATE TABLE customers (id int PRIMARY KEY); INSERT INTO customers VALUES (1);
         CREATE TABLE cards (customer int UNIQUE REFERENCES customers ON DELETE CASCADE);
         INSERT INTO cards VALUES (1);
         CREATE TRIGGER renew BEFORE INSERT OR DELETE ON cards EXECUTE FUNCTION renew();
         CREATE FUNCTION empties() RETURNS boolean LANGUAGE plpgsql AS
           $$ BEGIN TRUNCATE rates; RETURN true; END $$;
         CREATE TABLE rates (id int CHECK (empties()))",
    );
    let cascade = raw(&cluster, 0).query("DELETE FROM customers").lines().remove(0);
    let answers = [copy(&cluster, "cards", "\\N\n"), cascade, copy(&cluster, "rates", "1\n")];
    assert_eq!(answers, ["ERROR 55006"; 3]);
}

#[test]
fn a_function_may_use_the_table_that_is_being_filled() {
    let cluster = start("--nodes 1");
    let client = &mut cluster.connect(0);
    run(
        client,
        "CREATE FUNCTION adds(n int) RETURNS int LANGUAGE plpgsql AS
           $$ BEGIN IF n = 1900 THEN INSERT INTO report VALUES (0, ''); END IF; RETURN n; END $$;
         CREATE TABLE report AS SELECT adds(n), repeat('x', 5000) FROM generate_series(1, 2000) n;
         CREATE FUNCTION next_number() RETURNS int LANGUAGE plpgsql AS
           $$ BEGIN RETURN (SELECT count(*) FROM invoices); END $$;
         CREATE TABLE invoices (number int PRIMARY KEY DEFAULT next_number(), amount int)",
    );
    let answers = (
        rows(client, "SELECT count(*) FROM report"),
        copy(&cluster, "invoices (amount)", "5\n6\n"),
    );
    assert_eq!(answers, (vec!["2001".to_owned()], "COPY 2".to_owned()));
}

/// Each is inside the table lock when it finds that it wants the table to itself.
#[test]
fn two_large_copies_into_one_table_both_succeed() {
    let cluster = start("--nodes 2");
    let client = &mut cluster.connect(0);
    run(client, "CREATE TABLE scans (id int PRIMARY KEY, image text)");
    let mut loaders = [0, 1].map(|node| raw(&cluster, node));
    for loader in &mut loaders {
        assert_eq!(loader.query("COPY scans FROM STDIN").send().receive().unwrap().0, b'G');
    }
    std::thread::scope(|threads| {
        for (first, loader) in [0, 1000].into_iter().zip(&mut loaders) {
            threads.spawn(move || {
                for id in first..first + 450 {
                    let line = format!("{id}\t{}\n", "x".repeat(100_000));
                    loader.message(b'd', line.as_bytes()).send();
                }
                assert_eq!(loader.message(b'c', &[]).lines(), ["COPY 450"]);
            });
        }
    });
    assert_eq!(rows(client, "SELECT count(*), sum(length(image)) FROM scans"), ["900|90000000"]);
}

#[test]
fn a_large_copy_does_not_deadlock_with_a_payment_that_waits_for_its_table() {
    let cluster = start("--nodes 2");
    let (client, mut loader) = (&mut cluster.connect(0), raw(&cluster, 0));
    run(
        client,
        "CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 0), (2, 0);
         CREATE TABLE entries (account int REFERENCES accounts, memo text)",
    );
    for (last_account, answer) in [(3, "23503"), (2, "COPY 451")] {
        let mut teller = raw(&cluster, 1);
        teller.query("BEGIN; UPDATE accounts SET balance = balance + 1 WHERE id = 1").lines();
        assert_eq!(loader.query("COPY entries FROM STDIN").send().receive().unwrap().0, b'G');
        for _ in 0..450 {
            loader.message(b'd', format!("1\t{}\n", "x".repeat(100_000)).as_bytes()).send();
        }
        let look = "BEGIN; LOCK entries IN ACCESS SHARE MODE NOWAIT";
        eventually("the load has the table", || cluster.connect(1).batch_execute(look).is_err());
        teller.query("INSERT INTO entries VALUES (1, 'paid'); COMMIT").send();
        loader.message(b'd', format!("{last_account}\tlast\n").as_bytes());
        let outcome = loader.message(b'c', &[]).lines().concat();
        assert!(outcome.contains(answer), "{outcome}");
        assert_eq!(teller.lines(), ["INSERT 0 1", "COMMIT"]);
    }
    assert_eq!(rows(client, "SELECT count(*) FROM entries"), ["453"]);
}

#[test]
fn a_new_check_of_a_domain_covers_tables_that_are_made_while_it_waits() {
    let cluster = start("--nodes 2");
    let (holder, writer) = (&mut cluster.connect(0), &mut raw(&cluster, 1));
    for (number, making) in ["(LIKE model)", "PARTITION OF model DEFAULT"].into_iter().enumerate() {
        let schema = format!("CREATE SCHEMA s{number}; SET search_path = s{number}");
        run(holder, &schema);
        run(
            holder,
            "CREATE DOMAIN amount AS int; CREATE TABLE model (value amount) PARTITION BY LIST (value);
             CREATE TABLE entries (value amount)",
        );
        run(holder, "BEGIN; SELECT FROM entries");
        writer.query(&format!("SET search_path = s{number}")).lines();
        writer.query(&format!("BEGIN; CREATE TABLE fresh {making}")).lines();
        let mut migrator = raw(&cluster, 0);
        migrator.query(&format!("ALTER DOMAIN s{number}.amount ADD CHECK (value > 0)")).send();
        assert!(migrator.is_silent_for(WAIT));
        writer.query("COMMIT").lines();
        writer.query("BEGIN; INSERT INTO fresh VALUES (-1)").send().is_silent_for(WAIT);
        run(holder, "COMMIT");
        writer.lines();
        migrator.is_silent_for(WAIT);
        writer.query("COMMIT").lines();
        let is_checked = migrator.lines() == ["ALTER DOMAIN"];
        assert_eq!(is_checked, rows(holder, "TABLE fresh").is_empty(), "{making}");
    }
}

/// Stops a node until the others have gone on without it, and waits until it is back.
fn evict(cluster: &Cluster, node: u16, meanwhile: &str) {
    cluster.pause(&format!("node{node}"));
    run(&mut cluster.connect(1 - node), meanwhile);
    cluster.resume(&format!("node{node}"));
    let is_back = |mut client: Client| client.batch_execute("SELECT FROM pg_class").is_ok();
    eventually("it has rejoined", || {
        cluster.config(node).connect(tidepool_testbed::postgres::NoTls).is_ok_and(is_back)
    });
}

#[test]
fn an_index_build_that_has_lost_its_table_lock_leaves_no_valid_index_without_rows() {
    let cluster = start("--nodes 2");
    let client = &mut cluster.connect(1);
    run(
        client,
        "CREATE TABLE entries (id int PRIMARY KEY, n int, pad text);
         INSERT INTO entries SELECT n, n FROM generate_series(1, 20) n;
         CREATE FUNCTION slow(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
           IF n = 20 AND current_setting('application_name') <> '' THEN
             PERFORM pg_sleep(extract(epoch FROM current_setting('application_name')::timestamptz - clock_timestamp()));
           END IF;
           RETURN n;
         END $$",
    );
    // Its last row takes the builder until that moment, in one call that asks its node nothing.
    let mut builder = raw(&cluster, 0);
    builder
        .query("SELECT set_config('application_name', (now() + interval '15s')::text, false)")
        .lines();
    builder.query("CREATE INDEX CONCURRENTLY by_n ON entries (slow(n))").send();
    eventually("it builds", || {
        !rows(client, "SELECT FROM pg_class WHERE relname = 'by_n'").is_empty()
    });
    std::thread::sleep(WAIT);
    evict(&cluster, 0, "BEGIN; LOCK TABLE entries; COMMIT");
    let lines = (100..550).map(|id| format!("{id}\t{id}\t{}\n", "x".repeat(100_000)));
    assert_eq!(copy(&cluster, "entries", &String::from_iter(lines)), "COPY 450");
    while builder.receive().is_some_and(|(kind, _)| kind != b'Z') {}
    assert_eq!(rows(client, "SELECT tidepool_check_table('entries')"), [""]);
}

#[test]
fn ddl_ends_a_connection_whose_temporary_tables_were_lost() {
    let cluster = start("--nodes 2");
    let (mut keeper, mut holder) = (raw(&cluster, 0), cluster.connect(0));
    keeper.query("CREATE TABLE t (id int); CREATE TEMP TABLE notes AS SELECT 1 AS id").lines();
    run(&mut holder, "BEGIN; SELECT FROM t");
    evict(&cluster, 0, "DROP TABLE t");
    let answer = keeper.query("CREATE INDEX ON notes (id)").send().receive().unwrap();
    assert_eq!(describe(&answer).unwrap(), "FATAL 57P01");
}

#[test]
fn a_copy_that_starts_over_puts_no_row_of_a_new_partition_into_the_default_one() {
    let cluster = start("--nodes 2");
    let (mut loader, mut migrator) = (raw(&cluster, 0), raw(&cluster, 1));
    // With a key to its own table, a COPY gives up its transaction at the end, and takes locks in a new one.
    let schema = "CREATE TABLE staff (id int PRIMARY KEY, boss int) PARTITION BY LIST (id);
        CREATE TABLE rest PARTITION OF staff DEFAULT; ALTER TABLE rest ADD FOREIGN KEY (boss) REFERENCES rest";
    run(&mut cluster.connect(0), schema);
    assert_eq!(loader.query("COPY rest FROM STDIN").send().receive().unwrap().0, b'G');
    migrator.query("CREATE TABLE first PARTITION OF staff FOR VALUES IN (1)").send();
    std::thread::sleep(WAIT);
    let answer = loader.message(b'd', b"1\t\\N\n").message(b'c', &[]).lines().pop().unwrap();
    migrator.lines();
    let stored = if answer == "COPY 1" { "1" } else { "0" };
    assert_eq!(rows(&mut cluster.connect(0), "SELECT count(*) FROM staff WHERE id = 1"), [stored]);
}

#[test]
fn a_function_cannot_change_the_table_whose_rows_ddl_is_going_through() {
    let cluster = start("--nodes 1");
    let client = &mut cluster.connect(0);
    run(
        client,
        "CREATE TABLE whole (id int PRIMARY KEY, n int) PARTITION BY RANGE (id);
         CREATE TABLE part PARTITION OF whole DEFAULT; INSERT INTO whole VALUES (1, 1);
         CREATE TABLE plain (LIKE whole INCLUDING ALL); INSERT INTO plain VALUES (1, 1);
         CREATE TABLE diary (n int); CREATE TABLE orders (sql text);
         CREATE FUNCTION obey() RETURNS void LANGUAGE plpgsql AS $$
           BEGIN EXECUTE coalesce((SELECT sql FROM public.orders), 'SELECT'); END $$;
         CREATE FUNCTION f(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$
           BEGIN IF n = 1 THEN PERFORM public.obey(); END IF; RETURN n; END $$",
    );
    let order = |sql: &str| format!("DELETE FROM orders; INSERT INTO orders VALUES ('{sql}')");
    for (table, ddl) in [
        ("plain", "ALTER TABLE plain ALTER n TYPE bigint USING f(n)"),
        ("plain", "ALTER TABLE plain ADD twin int GENERATED ALWAYS AS (f(n)) STORED"),
        ("plain", "ALTER TABLE plain ADD CHECK (f(n) < 2)"),
        (
            "plain",
            "ALTER TABLE plain ADD CONSTRAINT low CHECK (f(n) < 2) NOT VALID; ALTER TABLE plain VALIDATE CONSTRAINT low",
        ),
        ("plain", "CREATE INDEX ON plain (f(n))"),
        ("whole", "CREATE INDEX ON part (f(n))"),
    ] {
        for change in
            ["INSERT INTO $t VALUES (2, 2)", "DELETE FROM $t", "ALTER TABLE $t ADD memo text"]
        {
            run(client, &order(&change.replace("$t", &format!("public.{table}"))));
            assert_eq!(sqlstate(client, ddl), "55006", "{change} under {ddl}");
        }
        run(
            client,
            &order(&format!("INSERT INTO public.diary SELECT count(*) FROM public.{table}")),
        );
        run(client, &format!("BEGIN; {ddl}; INSERT INTO {table} VALUES (0, 0); ROLLBACK"));
    }
}
