//! A statement that has waited for a row never goes to another that has taken its key, however late it comes back.

use tidepool_testbed::{Cluster, PASSWORD, RawClient, eventually};

use crate::stalled_rows::crowd;
use crate::start;

const TABLES: &str = "DROP TABLE IF EXISTS entry, account, turnstile;
    CREATE TABLE account (id int PRIMARY KEY, iban text UNIQUE, balance int);
    CREATE TABLE entry (account int REFERENCES account); CREATE TABLE turnstile (id int PRIMARY KEY);
    INSERT INTO account VALUES (1, 'one', 0), (2, 'two', 0); INSERT INTO turnstile VALUES (1)";
const PASS_TURNSTILE: &str = "SELECT FROM turnstile WHERE id = 1 FOR UPDATE";
const EFFECTS: &str = "SELECT sum(balance) + (SELECT count(*) FROM entry) FROM account";

fn connect(cluster: &Cluster, node: u16) -> RawClient {
    RawClient::log_in(cluster.port(node), "tidepool", PASSWORD).unwrap()
}

fn replacing(id: u32) -> String {
    format!("DELETE FROM account WHERE id = {id}; INSERT INTO account VALUES ({id}, 'new', 0)")
}

fn await_waiters(client: &mut RawClient, count: usize) {
    let waiters =
        "SELECT count(*) FROM pg_stat_activity WHERE cardinality(pg_blocking_pids(pid)) > 0";
    eventually("they wait", || client.query(waiters).lines()[0] == format!("({count})"));
}

/// A waiter in a crowd runs again when it is turned away, and a third client holds that run up until the holder has committed.
#[test]
fn a_waiter_that_comes_back_late_leaves_the_new_row_alone() {
    let cluster = start("--nodes 3");
    let renaming = "UPDATE account SET iban = 'old' WHERE id = 1; UPDATE account SET iban = 'one' WHERE id = 2";
    for (write, change) in [
        ("UPDATE account SET balance = balance + 1 WHERE id = 1", &replacing(1)[..]),
        ("UPDATE account SET balance = balance + 1 WHERE iban = 'one'", renaming),
        ("INSERT INTO entry VALUES (1)", &replacing(1)),
    ] {
        let [mut holder, mut waiter, mut third] = [0, 1, 2].map(|node| connect(&cluster, node));
        let mut watcher = connect(&cluster, 0);
        holder.query(TABLES).lines();
        holder.query("BEGIN; SELECT FROM account WHERE id = 1 FOR UPDATE").lines();
        let crowd = crowd(&cluster, "account");
        waiter.query(&format!("{PASS_TURNSTILE}; {write}")).send();
        await_waiters(&mut watcher, crowd.len() + 1);
        third.query(&format!("BEGIN; {PASS_TURNSTILE}")).send();
        await_waiters(&mut watcher, crowd.len() + 2);
        assert_eq!(holder.query(&format!("{change}; COMMIT")).lines().pop().unwrap(), "COMMIT");
        third.lines();
        third.query("COMMIT").lines();
        assert_eq!(waiter.lines().pop().unwrap(), "ERROR 40001", "{write}");
        assert_eq!(holder.query(EFFECTS).lines()[0], "(0)");
    }
}

#[test]
fn a_waiter_that_comes_back_late_is_not_confused_by_other_deletions() {
    let cluster = start("--nodes 1");
    let [mut holder, mut waiter, mut third, mut other] = [0; 4].map(|node| connect(&cluster, node));
    holder.query(TABLES).lines();
    holder.query("BEGIN; SELECT FROM account WHERE id = 1 FOR UPDATE").lines();
    let crowd = crowd(&cluster, "account");
    waiter
        .query(&format!("{PASS_TURNSTILE}; UPDATE account SET balance = balance + 1 WHERE id = 1"))
        .send();
    await_waiters(&mut other, crowd.len() + 1);
    third.query(&format!("BEGIN; {PASS_TURNSTILE}")).send();
    await_waiters(&mut other, crowd.len() + 2);
    other.query("DELETE FROM account WHERE id = 2").lines();
    holder.query("DELETE FROM account WHERE id = 1; ROLLBACK").lines();
    third.lines();
    // Left to itself, the page would forget that deletion within this time.
    for _ in 0..70 {
        other.query("UPDATE account SET balance = 10 WHERE id = 1; SELECT pg_sleep(0.1)").lines();
    }
    third.query("COMMIT").lines();
    assert_eq!(waiter.lines().pop().unwrap(), "UPDATE 1");
    assert_eq!(holder.query(EFFECTS).lines()[0], "(11)");
}

#[test]
fn a_list_of_keys_means_the_rows_that_had_them_before_its_wait() {
    let cluster = start("--nodes 3");
    let [mut holder, mut waiter, mut third] = [0, 1, 2].map(|node| connect(&cluster, node));
    let update = "UPDATE account SET balance = 2 * balance + 1 WHERE id IN (1, 2)";
    let unchanged = "UPDATE account SET balance = 0 WHERE id = 2";
    for (held, change, answer) in [
        ("1", &replacing(2)[..], "ERROR 40001"),
        ("1, 2", &replacing(2), "ERROR 40001"),
        ("1, 2", unchanged, "UPDATE 2"),
    ] {
        holder.query(TABLES).lines();
        // One that was replaced just before the statement is the row that it means.
        holder.query(&replacing(2)).lines();
        holder
            .query(&format!("BEGIN; SELECT FROM account WHERE id IN ({held}) FOR UPDATE"))
            .lines();
        waiter.query(update).send();
        await_waiters(&mut third, 1);
        holder.query(&format!("{change}; COMMIT")).lines();
        assert_eq!(waiter.lines(), [answer], "{held}: {change}");
    }
}

#[test]
fn a_waiter_for_a_moved_row_takes_no_other_row_by_a_unique_key() {
    let cluster = start("--nodes 3");
    let [mut holder, mut waiter, mut third] = [0, 1, 2].map(|node| connect(&cluster, node));
    let tables = "DROP TABLE IF EXISTS account; CREATE TABLE account (id int PRIMARY KEY, iban text UNIQUE, name text, balance int);
        INSERT INTO account VALUES (1, 'one', 'ann', 0)";
    let (moving, renaming) = ("UPDATE account SET id = 20", "UPDATE account SET iban = 'old'");
    let opening = |id| format!("INSERT INTO account VALUES ({id}, 'one', 'bob', 0)");
    for condition in ["iban = 'one'", "iban IN ('one', 'two')"] {
        for (change, answer) in [
            (format!("{moving}, iban = 'old'; {}", opening(1)), "UPDATE 0"),
            (format!("{renaming}; {moving}; {}", opening(5)), "UPDATE 0"),
            (format!("{moving}; {renaming}; {}", opening(5)), "UPDATE 0"),
            (format!("{moving}; DELETE FROM account; {}", opening(5)), "UPDATE 0"),
            (format!("{moving}; {renaming}"), "UPDATE 0"),
            (moving.to_owned(), "UPDATE 1"),
        ] {
            holder.query(tables).lines();
            holder.query(&format!("BEGIN; {change}")).lines();
            waiter
                .query(&format!("UPDATE account SET balance = balance + 1 WHERE {condition}"))
                .send();
            await_waiters(&mut third, 1);
            holder.query("COMMIT").lines();
            assert_eq!(waiter.lines(), [answer], "{condition}: {change}");
        }
    }
}

#[test]
fn a_twin_that_moves_too_does_not_pass_for_the_awaited_row() {
    let cluster = start("--nodes 2 --threads 1");
    let [mut holder, mut waiter, mut third] = [0, 1, 0].map(|node| connect(&cluster, node));
    let tables = "DROP TABLE IF EXISTS t; CREATE TABLE t (id int PRIMARY KEY, code text UNIQUE, balance int);
        INSERT INTO t VALUES (1, 'x', 0), (2, 'y', 0)";
    for takeover in [
        "UPDATE t SET id = 12, code = 'x' WHERE id = 2",
        "UPDATE t SET code = 'x' WHERE id = 2; UPDATE t SET id = 12 WHERE id = 2",
        "UPDATE t SET id = 3, code = 'x' WHERE id = 2; UPDATE t SET id = 12 WHERE id = 3",
        "INSERT INTO t VALUES (3, 'x', 0); UPDATE t SET id = 12 WHERE id = 3",
    ] {
        holder.query(tables).lines();
        holder.query("BEGIN; UPDATE t SET id = 11, code = 'old' WHERE id = 1").lines();
        waiter.query("UPDATE t SET balance = balance + 100 WHERE code = 'x'").send();
        await_waiters(&mut third, 1);
        holder.query(&format!("{takeover}; COMMIT")).lines();
        assert_eq!(waiter.lines(), ["UPDATE 0"], "{takeover}");
    }
}

#[test]
fn a_twin_that_takes_over_both_keys_and_moves_on_does_not_pass_for_the_awaited_row() {
    let cluster = start("--nodes 2 --threads 1");
    let [mut holder, mut waiter, mut mover] = [0, 1, 0].map(|node| connect(&cluster, node));
    let tables = "CREATE TABLE t (id int PRIMARY KEY, code text UNIQUE, balance int);
        INSERT INTO t VALUES (0, 'a', 0), (1, 'x', 0), (2, 'y', 0)";
    holder.query(tables).lines();
    let takeover = [
        "id = 11, code = 'old' WHERE id = 1",
        "id = 1, code = 'x' WHERE id = 2",
        "id = 12 WHERE id = 1",
    ];
    // The moves of an earlier round come before the waiter's snapshot, and must not count.
    for (changes, answer) in
        [(&takeover[2..], "UPDATE 2"), (&takeover[2..], "UPDATE 2"), (&takeover[..], "UPDATE 1")]
    {
        mover.query("UPDATE t SET id = 1 WHERE code = 'x'").lines();
        holder.query("BEGIN; SELECT FROM t WHERE id = 0 FOR UPDATE").lines();
        waiter.query("UPDATE t SET balance = 2 * balance WHERE code IN ('a', 'x')").send();
        await_waiters(&mut mover, 1);
        for change in changes {
            assert_eq!(mover.query(&format!("UPDATE t SET {change}")).lines(), ["UPDATE 1"]);
        }
        holder.query("COMMIT").lines();
        assert_eq!(waiter.lines(), [answer]);
        await_waiters(&mut mover, 0);
    }
}
