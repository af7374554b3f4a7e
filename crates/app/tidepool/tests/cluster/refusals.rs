//! An error says "it did not commit" only to a request that will take it rightly.

use tidepool_testbed::{PASSWORD, RawClient, Relay, eventually, rows, sqlstate};

use crate::control::behind_relays;
use crate::start;

#[test]
fn without_a_lease_a_decision_is_put_off_and_a_failed_reset_ends_its_connection() {
    let cluster = start("--nodes 1 --threads 1");
    let [mut manager, mut pooled, mut driver, mut probe] =
        [(); 4].map(|()| RawClient::log_in(cluster.port(0), "tidepool", PASSWORD).unwrap());
    manager.query("CREATE TABLE payments (id int PRIMARY KEY)").lines();
    manager.query("BEGIN; INSERT INTO payments VALUES (1); PREPARE TRANSACTION 'one'").lines();
    pooled.query("CREATE TEMPORARY TABLE statement (id int)").lines();
    driver.query("PREPARE oldest AS SELECT 1").lines();

    ["store0", "store1"].iter().for_each(|store| cluster.pause(store));
    // A request that comes while the lease still runs can't be confirmed, and so ends its connection.
    eventually("work is refused", || {
        matches!(&*probe.query("TABLE payments").lines().concat(), "ERROR 57P03" | "FATAL 57P03")
    });
    assert_eq!(driver.query("TABLE payments").lines(), ["ERROR 57P03"]);
    for decision in ["COMMIT PREPARED 'one'", "ROLLBACK PREPARED 'one'"] {
        assert_eq!(manager.query(decision).lines(), ["ERROR 08007"]);
        assert_eq!(manager.extended(decision).sync().lines(), ["ERROR 08007"]);
    }
    assert_eq!(pooled.query("DISCARD ALL").lines(), ["FATAL 08007"]);
    assert_eq!(driver.query("DEALLOCATE oldest").lines(), ["DEALLOCATE"]);

    ["store0", "store1"].iter().for_each(|store| cluster.resume(store));
    eventually("it is decided", || {
        manager.query("COMMIT PREPARED 'one'").lines() != ["ERROR 08007"]
    });
    eventually("it is paid", || manager.query("TABLE payments").lines() == ["(1)", "SELECT 1"]);
}

#[test]
fn a_procedure_that_has_committed_is_not_told_to_retry_whatever_raises_the_error() {
    let cluster = start("--nodes 1 --threads 1");
    let client = &mut cluster.connect(0);
    rows(client, "CREATE TABLE payments (id serial)");
    for state in ["40001", "40P01", "53100", "57P03"] {
        let pay = |then: &str| {
            format!(
                "DO $$ BEGIN INSERT INTO payments DEFAULT VALUES; {then}; RAISE SQLSTATE '{state}'; END $$"
            )
        };
        assert_eq!(sqlstate(client, &pay("ROLLBACK")), state);
        assert_eq!(sqlstate(client, &pay("COMMIT")), "08007");
    }
    assert_eq!(rows(client, "SELECT count(*) FROM payments"), ["4"]);
}

#[test]
fn a_write_whose_page_never_comes_is_not_said_to_be_done() {
    let cluster = start("--nodes 1 --threads 1");
    let fill = "CREATE TABLE accounts (id int PRIMARY KEY, balance int);
        INSERT INTO accounts SELECT generate_series(1, 20000), 0";
    rows(&mut cluster.connect(0), fill);
    eventually("its pages are saved", || cluster.metric("tidepool_untrimmed_log_bytes") == 0.0);
    let (relays, _running) = behind_relays(&cluster, "node0");
    let mut client = RawClient::log_in(cluster.port(0), "tidepool", PASSWORD).unwrap();
    client.query("SELECT FROM accounts WHERE id = 1").lines();
    client.query("BEGIN").lines();
    relays.iter().for_each(Relay::cut_pages);
    assert_eq!(client.query("INSERT INTO accounts VALUES (10000, 0)").lines(), ["FATAL 57P03"]);
}
