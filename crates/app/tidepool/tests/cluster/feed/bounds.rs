//! What the feed keeps of a transaction grows no faster than what that has logged, and it keeps nothing of other tables.

use tidepool_testbed::rows;

use crate::shortages::peak_mib;
use crate::snapshots::{clients, run, value};
use crate::start;

/// The capture could not keep up with increments that each stand for a megabyte. One that is not admitted takes a lock.
#[test]
fn only_narrow_rows_of_a_followed_table_are_incremented_without_a_lock() {
    let cluster = start("--nodes 3");
    let [mut first, mut second, mut reader] = clients(&cluster);
    run(
        &mut first,
        "CREATE TABLE pictures (id int PRIMARY KEY, views int, body text) WITH (increments = deferred);
         INSERT INTO pictures VALUES (1, 0, ''), (2, 0, repeat('x', 100000))",
    );
    run(&mut second, "SET lock_timeout = '2s'");
    let mut overlaps = |id| {
        let view = format!("UPDATE pictures SET views = views + 1 WHERE id = {id}");
        run(&mut first, &format!("BEGIN; {view}"));
        let answer = second.query(&view).lines();
        run(&mut first, "COMMIT");
        answer == ["UPDATE 1"]
    };
    assert!(overlaps(2));
    run(&mut reader, "SELECT pg_create_logical_replication_slot('s', 'test_decoding')");
    assert!(overlaps(1) && !overlaps(2));
    let views = "SELECT string_agg(substring(data FROM 'views.integer.:(\\d)'), '')
        FROM pg_logical_slot_get_changes('s', NULL, NULL)";
    assert_eq!(value(&mut reader, views), "123");
    run(&mut reader, "SELECT pg_drop_replication_slot('s')");
    assert!(overlaps(2));
}

#[test]
fn a_purge_takes_no_room_for_its_old_rows_and_each_change_has_its_own_position() {
    let cluster = start("--nodes 2");
    let client = &mut cluster.connect(0);
    rows(
        client,
        "CREATE TABLE documents (id int PRIMARY KEY, body text);
         INSERT INTO documents SELECT n, repeat('x', 10000) FROM generate_series(1, 600) n",
    );
    rows(client, "SELECT pg_create_logical_replication_slot('s', 'test_decoding')");
    rows(client, "DELETE FROM documents WHERE id > 300");
    rows(client, "SET tidepool.transaction_memory = '1kB'; DELETE FROM documents");
    let positions = "SELECT count(DISTINCT lsn), max(lsn) - min(lsn) < 100000
        FROM pg_logical_slot_peek_changes('s', NULL, NULL) WHERE data LIKE '%DELETE%'";
    assert_eq!(rows(client, positions), ["600|t"]);
}

#[test]
fn prepared_increments_commit_though_their_row_has_grown_wide() {
    let cluster = start("--nodes 3");
    let [mut first, mut second, mut other] = clients(&cluster);
    run(
        &mut other,
        "CREATE TABLE accounts (id int PRIMARY KEY, balance int, memo text, terms text) WITH (increments = deferred);
         INSERT INTO accounts VALUES (1, 0, '', repeat('x', 4000)); SET lock_timeout = '20s'",
    );
    run(&mut other, "SELECT pg_create_logical_replication_slot('s', 'test_decoding')");
    for payer in [&mut first, &mut second] {
        run(payer, "BEGIN; UPDATE accounts SET balance = balance + 1 WHERE id = 1");
    }
    run(
        &mut other,
        &format!("UPDATE accounts SET balance = balance + 1, memo = '{:0200}' WHERE id = 1", 0),
    );
    run(&mut first, "PREPARE TRANSACTION 'a'");
    run(&mut second, "PREPARE TRANSACTION 'b'");
    run(&mut other, "COMMIT PREPARED 'a'");
    run(&mut other, "COMMIT PREPARED 'b'");
    let balances = "SELECT string_agg(substring(data FROM 'balance.integer.:(\\d)'), '')
        FROM pg_logical_slot_get_changes('s', NULL, NULL)";
    assert_eq!(value(&mut other, balances), "123");
}

/// The rows are more than the capture keeps, and so are their chunks. So it reads them again, and stores the commit in parts.
#[test]
fn a_commit_of_many_increments_is_captured_in_little_memory() {
    let cluster = start("--nodes 2");
    let client = &mut cluster.connect(0);
    rows(
        client,
        "CREATE TABLE accounts (id int PRIMARY KEY, balance int, terms text) WITH (increments = deferred);
         ALTER TABLE accounts REPLICA IDENTITY FULL; CREATE PUBLICATION p FOR TABLE accounts WHERE (id % 2500 = 1);
         INSERT INTO accounts SELECT n, 0, (SELECT rpad(string_agg(md5(n || '.' || m), ''), 3900) FROM generate_series(1, 12) m)
         FROM generate_series(1, 7000) n",
    );
    rows(client, "SELECT pg_create_logical_replication_slot('s', 'pgoutput')");
    let peaks = || ["node0", "node1"].map(|node| peak_mib(&cluster, node));
    let before = peaks();
    rows(
        client,
        "DO $$ BEGIN FOR round IN 1..9 LOOP FOR n IN 1..7000 LOOP
            UPDATE accounts SET balance = balance + 1 WHERE id = n;
         END LOOP; END LOOP; END $$",
    );
    rows(client, "UPDATE accounts SET balance = balance - 9 WHERE id = 1");
    // The last digit of the new balance comes just before the terms, and their five bytes of heading.
    let balances = "SELECT string_agg(chr(get_byte(data, length(data) - 3906)), '')
        FROM pg_logical_slot_get_binary_changes('s', NULL, NULL, 'proto_version', '1', 'publication_names', 'p')
        WHERE get_byte(data, 0) = ascii('U')";
    assert_eq!(rows(client, balances), ["1112223334445556667778889990"]);
    // The commit's old and new rows take 470 MiB.
    let after = peaks();
    assert!(
        before.iter().zip(after).all(|(before, after)| after < before + 350),
        "{before:?} {after:?}"
    );
}

/// The stream's rows go through the log, which is not trimmed before the whole commit is in the stream.
#[test]
fn the_log_does_not_keep_the_stream_of_a_commit_of_many_increments_in_memory() {
    let cluster = start("--nodes 1 --threads 1 --cache-mib 64");
    let client = &mut cluster.connect(0);
    rows(
        client,
        "CREATE TABLE accounts (id int PRIMARY KEY, balance int, seal bytea) WITH (increments = deferred);
         CREATE PUBLICATION p FOR TABLE accounts WHERE (id = 1);
         INSERT INTO accounts SELECT n, 0, (SELECT decode(string_agg(md5(n || '.' || m), ''), 'hex') FROM generate_series(1, 240) m)
         FROM generate_series(1, 2000) n",
    );
    rows(client, "SELECT pg_create_logical_replication_slot('s', 'pgoutput')");
    let before = peak_mib(&cluster, "node0");
    rows(
        client,
        "SET tidepool.transaction_memory = '64MB';
         DO $$ BEGIN FOR round IN 1..100 LOOP FOR n IN 1..2000 LOOP
            UPDATE accounts SET balance = balance + 1 WHERE id = n;
         END LOOP; END LOOP; END $$",
    );
    // This one is shelved with the stream before the capture has read it.
    rows(client, "UPDATE accounts SET balance = 0 WHERE id = 1");
    let updates = "SELECT count(*) FROM
        pg_logical_slot_get_binary_changes('s', NULL, NULL, 'proto_version', '1', 'publication_names', 'p')
        WHERE get_byte(data, 0) = ascii('U')";
    assert_eq!(rows(client, updates), ["101"]);
    // Less than the stream takes, since these rows can't be compressed.
    let after = peak_mib(&cluster, "node0");
    assert!(after < before + 730, "{before} {after}");
}

#[test]
fn descriptions_of_tables_take_no_positions() {
    let cluster = start("--nodes 2");
    let client = &mut cluster.connect(0);
    let labels = Vec::from_iter((0..300).map(|number| format!("'{number:040}'"))).join(",");
    rows(client, &format!("CREATE TYPE zone AS ENUM ({labels})"));
    rows(client, "CREATE TABLE t (id int PRIMARY KEY, zone zone) PARTITION BY HASH (id)");
    for n in 0..32 {
        rows(
            client,
            &format!(
                "CREATE TABLE t{n} PARTITION OF t FOR VALUES WITH (MODULUS 32, REMAINDER {n})"
            ),
        );
    }
    rows(client, "SELECT pg_create_logical_replication_slot('s', 'test_decoding')");
    rows(
        client,
        "SET tidepool.transaction_memory = '64kB'; INSERT INTO t SELECT generate_series(1, 5000)",
    );
    let positions = "SELECT count(DISTINCT lsn), pg_current_wal_lsn() - min(lsn) < 5000 * 50
        FROM pg_logical_slot_peek_changes('s', NULL, NULL) WHERE data LIKE '%INSERT%'";
    assert_eq!(rows(client, positions), ["5000|t"]);
}
