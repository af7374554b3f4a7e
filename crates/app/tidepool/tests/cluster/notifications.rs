//! LISTEN and NOTIFY while nodes fail.

use std::sync::atomic::{AtomicU32, Ordering};

use tidepool_testbed::{PASSWORD, RawClient, eventually, rows};

use crate::start;

/// Whatever the sender's node had committed when it died is heard, once and in order.
#[test]
fn exactly_the_committed_notifications_arrive_when_their_sender_dies() {
    let cluster = start("");
    let mut listener = RawClient::log_in(cluster.port(0), "tidepool", PASSWORD).unwrap();
    listener.query("CREATE TABLE sent (n int PRIMARY KEY); LISTEN paid").lines();
    let (mut sender, count) = (cluster.connect(1), AtomicU32::new(0));
    std::thread::scope(|threads| {
        threads.spawn(|| {
            let send = |n| format!("INSERT INTO sent VALUES ({n}); NOTIFY paid, '{n}'");
            while sender.batch_execute(&send(count.fetch_add(1, Ordering::Relaxed))).is_ok() {}
        });
        eventually("many are sent", || count.load(Ordering::Relaxed) > 200);
        cluster.kill("node1");
    });
    let mut other = cluster.connect(2);
    eventually("the cluster has recovered", || {
        other.batch_execute("BEGIN; LOCK TABLE sent; NOTIFY paid, 'last'; COMMIT").is_ok()
            || other.batch_execute("ROLLBACK").is_err()
    });
    let mut expected = rows(&mut other, "SELECT n FROM sent ORDER BY n");
    expected.push("last".to_owned());
    let mut heard = Vec::new();
    eventually("the last is heard", || {
        let lines = listener.query("").lines();
        heard.extend(
            lines.iter().filter_map(|it| it.strip_prefix("notification paid: ").map(str::to_owned)),
        );
        heard.last().is_some_and(|it| it == "last")
    });
    assert_eq!(heard, expected);
}

/// No one writes to it any more, so it must not go on waiting.
#[test]
fn a_listener_on_an_evicted_node_is_disconnected() {
    let cluster = start("--nodes 2");
    let mut listener = RawClient::log_in(cluster.port(0), "tidepool", PASSWORD).unwrap();
    listener.query("LISTEN paid").lines();
    let mut other = cluster.connect(1);
    cluster.pause("node0");
    eventually("it is evicted", || {
        rows(&mut other, "SELECT count(*) FROM tidepool_members") == ["1"]
    });
    eventually("it is sent", || other.batch_execute("NOTIFY paid, 'missed'").is_ok());
    cluster.resume("node0");
    let kinds: Vec<u8> = std::iter::from_fn(|| listener.receive()).map(|(kind, _)| kind).collect();
    assert_eq!(kinds, b"E");
}

#[test]
fn whoever_has_waited_for_a_row_is_heard_after_its_holder() {
    const INCREMENT: &str = "UPDATE totals SET n = n + 1 WHERE id = 1";
    let cluster = start("--nodes 3 --threads 1");
    let connect = |node| RawClient::log_in(cluster.port(node), "tidepool", PASSWORD).unwrap();
    let mut listener = connect(0);
    let schema =
        "CREATE TABLE totals (id int PRIMARY KEY, n int); INSERT INTO totals VALUES (1, 0);
        CREATE TABLE entries (id int REFERENCES totals DEFERRABLE INITIALLY DEFERRED); LISTEN paid";
    listener.query(schema).lines();
    for (holding, waiting) in [
        (INCREMENT, INCREMENT),
        ("SELECT FROM totals FOR UPDATE", "INSERT INTO entries VALUES (1)"),
    ] {
        for nodes in 0..9 {
            let (mut holder, mut waiter) = (connect(nodes / 3), connect(nodes % 3));
            for _ in 0..10 {
                holder.query(&format!("BEGIN; {holding}; NOTIFY paid, 'first'")).lines();
                waiter.query(&format!("BEGIN; {waiting}; NOTIFY paid, 'second'; COMMIT")).send();
                assert!(waiter.is_silent_for(std::time::Duration::from_millis(15)));
                assert_eq!(holder.query("COMMIT").lines(), ["COMMIT"]);
                assert_eq!(waiter.lines().last().unwrap(), "COMMIT");
                let heard = listener.query("").lines();
                assert_eq!(
                    heard,
                    ["notification paid: first", "notification paid: second"],
                    "{waiting}"
                );
            }
        }
    }
}

#[test]
fn listeners_on_different_nodes_hear_one_order() {
    const SENDERS: u16 = 8;
    const EACH: usize = 300;
    let cluster = start("--nodes 2");
    let connect = |node| RawClient::log_in(cluster.port(node), "tidepool", PASSWORD).unwrap();
    let mut listeners = [0, 1].map(connect);
    listeners.iter_mut().for_each(|it| assert_eq!(it.query("LISTEN rates").lines(), ["LISTEN"]));
    std::thread::scope(|threads| {
        for sender in 0..SENDERS {
            let mut client = connect(sender % 2);
            threads.spawn(move || {
                for count in 0..EACH {
                    let sql = format!("NOTIFY rates, '{sender}.{count}'");
                    assert_eq!(client.query(&sql).lines(), ["NOTIFY"]);
                }
            });
        }
    });
    let [first, second] = listeners.map(|mut listener| {
        let lines = listener.query("SELECT").lines();
        Vec::from_iter(lines.into_iter().filter(|it| it.starts_with("notification")))
    });
    assert_eq!([first.len(), second.len()], [usize::from(SENDERS) * EACH; 2]);
    assert_eq!(first.iter().zip(&second).find(|(first, second)| first != second), None);
}

/// Each unused channel is unlisted by a commit of its own, so the count of commits tells how far that has got.
#[test]
fn notifications_arrive_while_unused_channels_are_unlisted() {
    const CHANNELS: u32 = 3000;
    let cluster = start("--nodes 2 --threads 1");
    let connect = || RawClient::log_in(cluster.port(0), "tidepool", PASSWORD).unwrap();
    let (mut listener, mut gateway, mut sender) = (connect(), connect(), cluster.connect(1));
    listener.query("LISTEN jobs").lines();
    gateway.query(&String::from_iter((0..CHANNELS).map(|it| format!("LISTEN user_{it};")))).lines();
    let before = cluster.metric("tidepool_commits_total");
    let unlisted = || (cluster.metric("tidepool_commits_total") - before) / f64::from(CHANNELS);
    drop(gateway);
    eventually("the unlisting has begun", || unlisted() > 0.01);
    sender.batch_execute("NOTIFY jobs").unwrap();
    assert_eq!(listener.receive().map(|(kind, _)| kind), Some(b'A'));
    assert!(unlisted() < 1.0, "it came only after the last channel");
    eventually("all are unlisted", || unlisted() >= 1.0);
}
