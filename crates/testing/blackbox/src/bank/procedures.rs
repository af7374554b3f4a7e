//! A procedure that commits after each of its steps. A failure may leave some steps, but only the first ones.

use std::collections::BTreeMap;

use super::client::{Client, role};
use super::judge::{Judge, demand};
use super::{Load, Request, Workload};

const STEPS: usize = 3;

pub const WORKLOAD: Workload = Workload {
    kinds: &["Call"],
    schema,
    roles: |_| vec![role("call", call, 4, 20)],
    books: &[
        ("steps", "select call, step from steps"),
        ("steps_taken", "select n from steps_taken"),
    ],
    check_books,
    check_reads: |_| {},
};

fn schema(_: &Load) -> String {
    format!(
        "create table steps (call bigint, step int, primary key (call, step));
        create table steps_taken (id int primary key, n bigint not null);
        insert into steps_taken values (1, 0);
        create procedure take_steps(call_id bigint) language plpgsql as $$ begin
            for step in 1..{STEPS} loop
                update steps_taken set n = n + 1000 where id = 1;
                rollback;
                insert into steps values (call_id, step);
                update steps_taken set n = n + 1 where id = 1;
                commit;
            end loop;
        end $$"
    )
}

fn call(client: &mut Client) {
    client.operation(Request::Call, |connection, id, _| {
        connection.query(&format!("call take_steps({id})"))
    });
}

fn check_books(judge: &mut Judge) {
    let (rows, mut steps) = (judge.table("steps"), BTreeMap::<_, Vec<_>>::new());
    rows.iter().for_each(|&[id, step]| steps.entry(id).or_default().push(step));
    judge.check_outcomes(
        judge.all("Call"),
        steps.iter().filter(|it| it.1.len() == STEPS).map(|it| *it.0),
    );
    for operation in judge.all("Call") {
        let Some(taken) = steps.get(&operation.id) else { continue };
        let are_first = taken.iter().zip(1..).all(|(&step, turn)| step == turn);
        demand!(judge, are_first, Atomic, "{operation:?} took the steps {taken:?}");
        // As in PostgreSQL, a conflict concerns only the step that met it. But 57P03 tells a client
        // to send the call elsewhere.
        demand!(
            judge,
            operation.answer.code() != "57P03",
            RetryIsSafe,
            "{operation:?} took the steps {taken:?}"
        );
    }
    let counted = judge.column("steps_taken", 0);
    demand!(
        judge,
        counted == [rows.len() as i64],
        Atomic,
        "{} steps count as {counted:?}",
        rows.len()
    );
}
