//! A read that asks too much of the pages' owners costs only its own session.

use tidepool_testbed::{Cluster, rows, sqlstate};

use crate::start;

/// Its pages are spread over two nodes.
fn start_with_numbers() -> Cluster {
    let cluster = start("--nodes 2 --threads 1 --placement operations");
    let load =
        "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 20000);
                CREATE TABLE words (word text PRIMARY KEY); INSERT INTO words VALUES ('a'), ('z')";
    cluster.connect(0).batch_execute(load).unwrap();
    cluster
}

fn assert_that_no_node_was_lost(cluster: &Cluster) {
    for node in 0..2 {
        assert_eq!(rows(&mut cluster.connect(node), "SELECT count(*) FROM t"), ["20000"]);
        let log = std::fs::read_to_string(cluster.process(&format!("node{node}")).log).unwrap();
        assert_eq!(log.matches("joined the cluster").count(), 1, "{log}");
    }
}

#[test]
fn what_an_owner_declines_the_reader_does_itself() {
    let cluster = start_with_numbers();
    let reader = &mut cluster.connect(0);

    let wide = ["repeat('x', 60000)"; 10].join(", ");
    let huge_groups = format!("SELECT count(*) FROM t WHERE id <= 900 GROUP BY concat(id, {wide})");
    match reader.simple_query(&huge_groups) {
        Ok(_) => {}
        Err(error) => assert_eq!(error.code().map(|code| code.code()), Some("53200")),
    }

    let slow = "id || repeat('a', 20000) LIKE '%' || repeat('a', 1000) || 'b'";
    let partly_slow =
        format!("SELECT sum(id) FROM t WHERE CASE id % 5000 WHEN 0 THEN {slow} ELSE true END");
    assert_eq!(rows(reader, &partly_slow), ["199960000"]);
    assert_eq!(sqlstate(reader, "SELECT sum(1 / (id - 15000)) FROM t"), "22012");

    reader.batch_execute("SET statement_timeout = 200").unwrap();
    assert_eq!(sqlstate(reader, &format!("SELECT count(*) FROM t WHERE {slow}")), "57014");
    assert_eq!(sqlstate(reader, &format!("SELECT id FROM t WHERE {slow}")), "57014");
    assert_that_no_node_was_lost(&cluster);
}

#[test]
fn a_key_that_is_longer_than_a_frame_matches_no_row() {
    let cluster = start_with_numbers();
    let table = "CREATE TABLE three (a text, b text, c text, PRIMARY KEY (a, b, c));
                 INSERT INTO three VALUES ('x', 'x', 'x')";
    cluster.connect(0).batch_execute(table).unwrap();
    for node in 0..2 {
        let reader = &mut cluster.connect(node);
        let long = "repeat('x', 60000000)";
        let lookup = format!("SELECT 1 FROM three WHERE a = {long} AND b = {long} AND c = {long}");
        assert_eq!(rows(reader, &lookup), [""; 0]);
        assert_eq!(rows(reader, "SELECT * FROM words WHERE word < repeat('x', 99999)"), ["a"]);
        assert_eq!(rows(reader, "SELECT * FROM words WHERE word > repeat('a', 99999)"), ["z"]);
    }
    assert_that_no_node_was_lost(&cluster);
}

#[test]
fn long_lists_and_values_are_not_copied_for_each_partition_or_key() {
    let cluster = start("--nodes 1 --threads 1");
    let reader = &mut cluster.connect(0);
    let partition =
        |day| format!("CREATE TABLE day{day} PARTITION OF entries FOR VALUES IN ({day});");
    let schema = format!(
        "CREATE TABLE entries (id int, day int, PRIMARY KEY (id, day)) PARTITION BY LIST (day); {}
         INSERT INTO entries SELECT n, n % 256 FROM generate_series(1, 1000) n;
         CREATE TABLE payments (account int, reference text, PRIMARY KEY (account, reference));
         INSERT INTO payments VALUES (1, 'a'), (1, 'z')",
        String::from_iter((0..256).map(partition))
    );
    reader.batch_execute(&schema).unwrap();
    let pairs = Vec::from_iter((0..5000).map(|id| format!("({id}, {})", id % 512))).join(", ");
    let accounts = Vec::from_iter((0..2000).map(|id| id.to_string())).join(", ");
    let of_accounts = format!("payments WHERE account IN ({accounts}) AND reference");
    for (source, count) in [
        (format!("entries WHERE (id, day) IN ({pairs})"), "511"),
        (format!("{of_accounts} = repeat('x', 500000)"), "0"),
        (format!("{of_accounts} > repeat('x', 500000)"), "1"),
    ] {
        assert_eq!(rows(reader, &format!("SELECT count(*) FROM {source}")), [count]);
        let peak_mib = crate::shortages::peak_mib(&cluster, "node0");
        assert!(peak_mib < 600, "{peak_mib} MiB for {:.40}", source);
    }
}
