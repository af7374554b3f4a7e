//! A log that is not being trimmed stops commits in the end, so an operator must hear of it before.
//! And one that does not sync must keep no client beyond its timeout.

use std::time::{Duration, Instant};

use tidepool_testbed::{Background, Relay, eventually, succeed};

use crate::control::behind_relays;
use crate::greedy_clients::raw;
use crate::start;

#[test]
fn the_status_says_that_logs_are_not_being_trimmed() {
    let (cluster, archive) = (start("--nodes 1"), tempfile::tempdir().unwrap());
    let says_so = || succeed(&mut cluster.tidepool(&["status"])).contains("not being trimmed");
    let mut backup = cluster.tidepool(&["backup", "--follow", "--spool-mib", "2", "--to"]);
    let mut backup = Background::start(backup.arg(archive.path()));
    assert!(backup.output_line().contains("is complete"));
    assert!(!says_so());

    // This takes over half of the spool's budget, so the logs then wait for the backup.
    backup.pause();
    let noise =
        "SELECT string_agg(md5(n::text), '') FROM generate_series(1, 80000) n GROUP BY n % 100";
    cluster.connect(0).batch_execute(&format!("CREATE TABLE t AS {noise}")).unwrap();
    eventually("the status says so", says_so);
    backup.resume();
    eventually("it no longer does", || !says_so());
}

#[test]
fn a_timeout_ends_a_wait_for_definitions_that_are_being_committed() {
    let cluster = start("--nodes 2");
    let nodes = ["node0", "node1"].map(|name| behind_relays(&cluster, name));
    let (writer, mut clients) = (&mut raw(&cluster, 0), [1; 4].map(|node| raw(&cluster, node)));
    for client in &mut clients {
        client.query("SET statement_timeout = 100").lines();
    }
    writer.query("CREATE TABLE kept (); CREATE TABLE doomed ()").lines();
    writer.query("BEGIN; DROP TABLE doomed").lines();
    nodes.iter().flat_map(|(relays, _)| relays).for_each(Relay::cut_logs);
    assert!(writer.query("COMMIT").send().is_silent_for(Duration::from_secs(1)));

    // Some share a thread, and so wait for their turn to read.
    let start = Instant::now();
    clients.iter_mut().for_each(|client| _ = client.query("TABLE kept").send());
    for client in &mut clients {
        assert_eq!(client.lines(), ["ERROR 57014"]);
    }
    assert!(start.elapsed() < Duration::from_secs(5), "{:?}", start.elapsed());

    nodes.iter().flat_map(|(relays, _)| relays).for_each(Relay::heal);
    eventually("they go on", || clients[0].query("TABLE kept").lines() == ["SELECT 0"]);
}

#[test]
fn a_timeout_ends_every_wait_for_the_log_and_a_lock_timeout_none() {
    let cluster = start("--nodes 1 --threads 1");
    let (relays, _running) = behind_relays(&cluster, "node0");
    let fill = "INSERT INTO t SELECT repeat('x', 200) FROM generate_series(1, 5000)";
    let spilled = format!(
        "BEGIN; SET LOCAL max_parallel_workers = 0; SET LOCAL tidepool.transaction_memory = '64kB'; {fill}"
    );
    raw(&cluster, 0).query("CREATE TABLE t (note text)").lines();
    for (before, statement, error) in [
        ("INSERT INTO t VALUES ('')", "INSERT INTO t VALUES ('')", "ERROR 08007"),
        (&spilled, fill, "ERROR 57014"),
    ] {
        let mut client = raw(&cluster, 0);
        client.query(before).lines();
        client.query("SET statement_timeout = '1s'").lines();
        relays.iter().for_each(Relay::cut_logs);
        // Without a timeout the wait ends after 10 s.
        assert!(!client.query(statement).send().is_silent_for(Duration::from_secs(8)));
        let answer = client.lines().pop().unwrap();
        // A commit may still have been outside the log.
        assert!([error, "ERROR 57014"].contains(&answer.as_str()), "{statement}: {answer}");
        relays.iter().for_each(Relay::heal);
        eventually("it commits again", || {
            client.query("ROLLBACK; INSERT INTO t VALUES ('')").lines().pop().unwrap()
                == "INSERT 0 1"
        });
    }

    let mut client = raw(&cluster, 0);
    client.query("SET lock_timeout = '1s'").lines();
    relays.iter().for_each(Relay::cut_logs);
    let is_logging =
        client.query("INSERT INTO t VALUES ('')").send().is_silent_for(Duration::from_secs(4));
    relays.iter().for_each(Relay::heal);
    assert_eq!(
        client.lines().pop().unwrap(),
        if is_logging { "INSERT 0 1" } else { "ERROR 55P03" }
    );
}

#[test]
fn a_wait_for_room_in_the_log_is_no_wait_for_a_lock() {
    let cluster = start("--nodes 1 --threads 1");
    let (relays, _running) = behind_relays(&cluster, "node0");
    let mut client = cluster.connect(0);
    client.batch_execute("CREATE TABLE documents (body text); SET lock_timeout = '1s'").unwrap();
    let insert = "INSERT INTO documents VALUES (repeat('x', 1000000))";
    client.batch_execute(insert).unwrap();
    relays.iter().for_each(Relay::cut_pages);
    let writing =
        std::thread::spawn(move || (0..40).try_for_each(|_| client.batch_execute(insert)));
    let logged = || cluster.metric("tidepool_untrimmed_log_bytes");
    eventually("they have filled their share", || logged() > f64::from(32 << 20));
    std::thread::sleep(Duration::from_secs(2));
    relays.iter().for_each(Relay::heal);
    writing.join().unwrap().unwrap();
}
