//! A row may be handed on before its holder's commit is over. Its next writer must still find all that the holder has left.

use crate::ddl_beside_queues::{connect, queue};
use crate::snapshots::{run, value};
use crate::start;

const ROUNDS: usize = 20;
const MUTEX: &str = "UPDATE branches SET postings = postings + 1 WHERE id = 1";
const BRANCHES: &str =
    "CREATE TABLE branches (id int PRIMARY KEY, postings int); INSERT INTO branches VALUES (1, 0)";

#[test]
fn the_next_writer_goes_by_the_holders_definitions() {
    let cluster = start("--nodes 2");
    let [mut holder, mut watcher, mut waiter] = [0, 0, 1].map(|node| connect(&cluster, node));
    run(&mut holder, BRANCHES);
    for fee in 0..ROUNDS {
        let define = format!("CREATE OR REPLACE FUNCTION fee() RETURNS int RETURN {fee}");
        run(&mut holder, &format!("BEGIN; {MUTEX}"));
        run(&mut holder, &define);
        run(&mut waiter, "BEGIN");
        queue(&mut waiter, MUTEX, &mut watcher);
        holder.query("COMMIT").send();
        assert_eq!(waiter.lines(), ["UPDATE 1"]);
        assert_eq!(value(&mut waiter, "SELECT fee()"), fee.to_string());
        run(&mut waiter, "COMMIT");
        assert_eq!(holder.lines(), ["COMMIT"]);
    }
}

#[test]
fn a_new_listener_does_not_hear_the_holder_that_it_waited_for() {
    let cluster = start("--nodes 2");
    let [mut holder, mut watcher, mut waiter] = [1, 0, 0].map(|node| connect(&cluster, node));
    run(&mut holder, BRANCHES);
    let mut old_listener = connect(&cluster, 0);
    run(&mut old_listener, "LISTEN news");
    for _ in 0..ROUNDS {
        run(&mut holder, &format!("BEGIN; {MUTEX}; NOTIFY news, 'earlier'"));
        queue(&mut waiter, &format!("{MUTEX}; LISTEN news; NOTIFY news, 'own'"), &mut watcher);
        run(&mut holder, "COMMIT");
        let mut messages = waiter.exchange();
        while messages.iter().all(|it| it.0 != b'A') {
            messages = waiter.query("SELECT").exchange();
        }
        assert!(messages.iter().find(|it| it.0 == b'A').unwrap().1.ends_with(b"own\0"));
        run(&mut waiter, "UNLISTEN *");
    }
}

#[test]
fn a_commit_that_empties_a_temporary_table_can_run_again_after_a_wait() {
    let cluster = start("--nodes 2");
    let [mut holder, mut watcher, mut payer] = [0, 0, 1].map(|node| connect(&cluster, node));
    run(&mut holder, BRANCHES);
    run(&mut payer, "CREATE TEMP TABLE lines (amount int) ON COMMIT DELETE ROWS");
    run(
        &mut holder,
        "CREATE TABLE payments (key int PRIMARY KEY); INSERT INTO payments VALUES (7)",
    );
    let payment = format!(
        "BEGIN; INSERT INTO lines VALUES (5); {MUTEX} RETURNING postings; INSERT INTO payments VALUES (7); COMMIT"
    );
    for _ in 0..3 {
        run(&mut holder, &format!("BEGIN; {MUTEX}"));
        queue(&mut payer, &payment, &mut watcher);
        run(&mut holder, "COMMIT");
        assert_eq!(payer.lines().last().unwrap(), "ERROR 23505");
        run(&mut payer, "ROLLBACK");
    }
}
