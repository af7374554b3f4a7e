//! A foreign key's check of a parent that has changed since the snapshot.

use crate::ddl_beside_queues::{connect, queue};
use crate::snapshots::run;
use crate::start;

const ACCOUNTS: &str = "CREATE TABLE accounts (id int PRIMARY KEY, number int UNIQUE, email text);
    CREATE UNIQUE INDEX ON accounts (lower(email)); INSERT INTO accounts VALUES (1, 1), (2, 2)";

#[test]
fn a_parent_that_is_replaced_during_the_wait_for_another_is_not_called_missing() {
    let cluster = start("--nodes 2");
    let [mut holder, mut loader, mut payer] = [0, 0, 1].map(|node| connect(&cluster, node));
    run(&mut loader, ACCOUNTS);
    for key in ["id", "number"] {
        run(
            &mut loader,
            &format!("CREATE TABLE entries (account int REFERENCES accounts ({key}))"),
        );
        run(&mut holder, "BEGIN; SELECT FROM accounts WHERE id = 1 FOR UPDATE");
        queue(&mut payer, "INSERT INTO entries VALUES (1), (2)", &mut loader);
        run(&mut loader, "DELETE FROM accounts WHERE id = 2; INSERT INTO accounts VALUES (2, 2)");
        run(&mut holder, "COMMIT");
        let answer = payer.lines();
        assert!(answer == ["INSERT 0 2"] || answer == ["ERROR 40001"], "{key}: {answer:?}");
        run(&mut loader, "DROP TABLE entries");
    }
}

#[test]
fn repeatable_read_fails_if_a_key_that_could_be_referred_to_has_changed() {
    let cluster = start("--nodes 2");
    let [mut clerk, mut payer] = [0, 1].map(|node| connect(&cluster, node));
    run(&mut clerk, &format!("{ACCOUNTS}; CREATE TABLE entries (account int REFERENCES accounts)"));
    for (change, answer) in [("number = 7", "ERROR 40001"), ("email = 'a'", "INSERT 0 1")] {
        run(&mut payer, "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE accounts");
        run(&mut clerk, &format!("UPDATE accounts SET {change} WHERE id = 1"));
        assert_eq!(payer.query("INSERT INTO entries VALUES (1)").lines(), [answer]);
        run(&mut payer, "ROLLBACK");
    }
}

#[test]
fn a_key_share_waits_for_an_update_of_a_deferrable_key() {
    let cluster = start("--nodes 1");
    let [mut writer, mut locker] = [(); 2].map(|()| connect(&cluster, 0));
    run(
        &mut writer,
        "CREATE TABLE t (id int PRIMARY KEY, code int UNIQUE DEFERRABLE); INSERT INTO t VALUES (1, 1)",
    );
    run(&mut writer, "BEGIN; UPDATE t SET code = 2");
    assert_eq!(locker.query("SELECT FROM t FOR KEY SHARE NOWAIT").lines(), ["ERROR 55P03"]);
}
