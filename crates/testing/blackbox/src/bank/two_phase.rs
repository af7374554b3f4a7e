//! Prepared transactions. Some clients prepare them, and others, on any node, finish whichever they find listed.
//!
//! Each takes a purse that is free, and writes a voucher with the purse's next number. So a lock that was lost
//! while it was prepared shows as a number that is given twice.

use super::client::{Client, role};
use super::judge::{Judge, count, demand};
use super::{Load, Request, Workload};

pub const WORKLOAD: Workload = Workload {
    kinds: &["Prepare", "Finish"],
    schema,
    roles: |_| vec![role("prepare", prepare, 2, 30), role("finish", finish, 3, 20)],
    books: &[
        ("vouchers", "select id, purse, number from vouchers"),
        ("purses", "select id, issued from purses"),
        ("prepared", LISTED),
    ],
    check_books,
    check_reads,
};

const LISTED: &str = "select gid::bigint from pg_prepared_xacts";
/// So many are left prepared, for every fault and every backup to meet.
const LEFT_IN_DOUBT: usize = 3;

/// Its id stands for the log of a transaction manager.
fn is_to_commit(id: i64) -> bool {
    id % 5 != 0
}

fn schema(_: &Load) -> String {
    "create table purses (id int primary key, issued bigint not null);
    insert into purses select generate_series(1, 20), 0;
    create table vouchers (id bigint primary key, purse int not null, number bigint not null)"
        .to_owned()
}

fn prepare(client: &mut Client) {
    client.operation(Request::Prepare, |connection, id, rng| {
        let memory = [0, 16384, 16384][rng.usize(..3)];
        connection.query(&format!("begin; set local tidepool.transaction_memory = {memory}"))?;
        let free = "select id, issued + 1 from purses order by id limit 1 for update skip locked";
        let (purse, number) =
            connection.query(free)?.first().map_or((0, 0), |row| (row[0], row[1]));
        connection.query(&format!(
            "update purses set issued = {number} where id = {purse};
            insert into vouchers values ({id}, {purse}, {number})"
        ))?;
        connection.commit(&format!("prepare transaction '{id}'"))
    });
}

fn finish(client: &mut Client) {
    client.operation(Request::Finish, |connection, _, rng| {
        let listed = connection.query(LISTED)?;
        if listed.len() <= LEFT_IN_DOUBT {
            return Ok(Vec::new());
        }
        let id = listed[rng.usize(..listed.len())][0];
        let decision = if is_to_commit(id) { "commit" } else { "rollback" };
        match connection.commit(&format!("{decision} prepared '{id}'")) {
            // Another has finished it, or in PostgreSQL is doing so.
            Err(error) if matches!(error.code(), "42704" | "55000") => Ok(Vec::new()),
            outcome => outcome.map(|_| vec![vec![id]]),
        }
    });
}

fn check_books(judge: &mut Judge) {
    let (issued, prepared) = (judge.column("vouchers", 0), judge.column("prepared", 0));
    let to_commit = judge.all("Prepare").into_iter().filter(|it| is_to_commit(it.id)).collect();
    let pending = prepared.iter().copied().filter(|&id| is_to_commit(id));
    judge.check_outcomes(to_commit, issued.into_iter().chain(pending));
    for (operation, _, [id]) in judge.answers("Finish") {
        let is_back = judge.books.must_have(operation.end) && prepared.contains(&id);
        demand!(judge, !is_back, Durable, "{id} is still prepared after {operation:?}");
    }
    let vouchers = judge.table::<3>("vouchers");
    for [purse, last] in judge.table("purses") {
        let mut numbers =
            Vec::from_iter(vouchers.iter().filter(|it| it[1] == purse).map(|it| it[2]));
        numbers.sort_unstable();
        let odd = numbers.iter().zip(1..).find(|(number, turn)| *number != turn);
        let is_right = odd.is_none() && numbers.len() as i64 == last;
        demand!(
            judge,
            is_right,
            Atomic,
            "purse {purse} is at {last}, with {} vouchers: {odd:?}",
            numbers.len()
        );
    }
}

fn check_reads(judge: &mut Judge) {
    let finished = judge.answers("Finish").into_iter().map(|(_, _, [id])| id);
    for (id, times) in count(finished.filter(|&id| id > 0)) {
        demand!(judge, times == 1, Atomic, "{id} was finished {times} times");
    }
}
