//! Foreign keys' checks pass a row's queue, but not for ever.

use std::sync::mpsc;
use std::time::Duration;

use tidepool_testbed::eventually;

use crate::start;

/// Each child's transaction ends only when the next has its check, or is being kept from it.
#[test]
fn a_parent_is_locked_while_its_children_are_inserted_without_a_break() {
    const INSERT: &str = "BEGIN; INSERT INTO entries VALUES (1)";
    let cluster = start("--nodes 2 --threads 1");
    let (mut older, mut newer, mut locker) =
        (cluster.connect(0), cluster.connect(1), cluster.connect(1));
    let schema = "CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1);
        CREATE TABLE entries (account int REFERENCES accounts)";
    older.batch_execute(schema).unwrap();
    for (statement, error) in
        [("SELECT FROM accounts FOR UPDATE", None), ("DELETE FROM accounts", Some("23503"))]
    {
        older.batch_execute(INSERT).unwrap();
        let locking = std::thread::spawn(move || (locker.batch_execute(statement), locker));
        eventually("the parent is locked", || {
            let (done, is_done) = mpsc::channel();
            std::thread::scope(|threads| {
                threads.spawn(|| {
                    newer.batch_execute(INSERT).unwrap();
                    done.send(()).unwrap();
                });
                _ = is_done.recv_timeout(Duration::from_millis(400));
                older.batch_execute("COMMIT").unwrap();
            });
            std::mem::swap(&mut older, &mut newer);
            locking.is_finished()
        });
        older.batch_execute("COMMIT").unwrap();
        let outcome;
        (outcome, locker) = locking.join().unwrap();
        assert_eq!(outcome.as_ref().err().map(|it| it.code().unwrap().code()), error);
    }
}
