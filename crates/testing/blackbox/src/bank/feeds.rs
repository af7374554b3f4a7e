//! Three ways to hand work on: a queue with SKIP LOCKED, an outbox that is read up to a snapshot's
//! xmin, and notifications.

use std::collections::BTreeSet;
use std::thread::sleep;
use std::time::Duration;

use super::client::{Client, role};
use super::judge::{Judge, columns, count, demand};
use super::{Request, Workload};
use crate::history::{SECOND, Time, now};

pub const WORKLOAD: Workload = Workload {
    kinds: &["Enqueue", "Work", "Publish", "Retract", "Consume", "Notify", "Listen"],
    schema: |_| SCHEMA.into(),
    roles: |_| {
        vec![
            role("enqueue", enqueue, 2, 20),
            role("work", work, 4, 50),
            role("publish", publish, 3, 30),
            role("retract", |client| publish_slowly(client, Request::Retract, "rollback"), 1, 50),
            role("consume", consume, 2, 100),
            role("notify", notify, 3, 30),
            role("listen", listen, 3, 0),
        ]
    },
    books: &[
        ("jobs", "select id from jobs where state = 0"),
        ("worked", "select job, id from worked"),
        ("events", "select xid::text, id from events"),
        ("rings", "select n, id from rings"),
    ],
    check_books,
    check_reads,
};

const SCHEMA: &str = "
    create table jobs (place bigserial primary key, id bigint not null, state int not null default 0);
    create index on jobs (state, place);
    create table worked (id bigint, job bigint, primary key (id, job));
    create table events (id bigint primary key, xid xid8 not null default pg_current_xact_id());
    create index on events (xid);
    create table bell (id int primary key, n bigint not null);
    insert into bell values (1, 0);
    create table rings (id bigint primary key, n bigint not null);
    create function ring(ring_id bigint) returns void language plpgsql as $$ declare rung bigint; begin
        update bell set n = n + 1 where id = 1 returning n into rung;
        insert into rings values (ring_id, rung);
        perform pg_notify('bell', rung::text);
    end $$";

const SPILL: &str = "set local tidepool.transaction_memory = 0";
const LONGEST_NOTIFICATION: Time = 30 * SECOND;

fn enqueue(client: &mut Client) {
    let spill = if client.percent(30) { format!("{SPILL}; ") } else { String::new() };
    client.operation(Request::Enqueue, |connection, id, _| {
        connection.commit(&format!("{spill}insert into jobs (id) values ({id})"))
    });
}

fn work(client: &mut Client) {
    let spills = client.percent(20);
    client.operation(Request::Work, |connection, id, rng| {
        connection.query("begin")?;
        if spills {
            connection.query(SPILL)?;
        }
        let jobs = connection.query("select place, id from jobs where state = 0 order by place limit 3 for update skip locked")?;
        for [place, job] in jobs.iter().map(|row| columns(row)) {
            let finish = if rng.bool() { "delete from jobs" } else { "update jobs set state = 1" };
            connection.query(&format!("insert into worked values ({id}, {job}); {finish} where place = {place}"))?;
        }
        connection.commit("commit").map(|_| jobs)
    });
}

fn publish(client: &mut Client) {
    if client.rng.bool() {
        return publish_slowly(client, Request::Publish, "commit");
    }
    client.operation(Request::Publish, |connection, id, _| {
        connection.commit(&format!("insert into events (id) values ({id})"))
    });
}

fn publish_slowly(client: &mut Client, request: Request, end: &str) {
    client.operation(request, |connection, id, _| {
        for sql in
            ["begin", &format!("insert into events (id) values ({id})"), "select pg_sleep(0.02)"]
        {
            connection.query(sql)?;
        }
        connection.query(end)
    });
}

fn consume(client: &mut Client) {
    let low = client.consumed;
    let sql = format!(
        "select horizon, (select string_agg(id::text, ' ') from events where xid >= '{low}' and xid < horizon) \
         from pg_snapshot_xmin(pg_current_snapshot()) horizon"
    );
    if let Some(&[high, ..]) = client.operation(Request::Consume { low }, |it, _, _| it.query(&sql))
    {
        client.consumed = low.max(high);
    }
}

fn notify(client: &mut Client) {
    client.operation(Request::Notify, |connection, id, _| {
        connection.commit(&format!("select ring({id})"))
    });
}

fn listen(client: &mut Client) {
    client.operation(Request::Listen, |connection, _, rng| {
        connection.query("listen bell")?;
        let [first] = connection.row("select n from bell")?;
        sleep(Duration::from_millis(rng.u64(200..3000)));
        let [last] = connection.row("select n from bell")?;
        let (deadline, due) = (now() + LONGEST_NOTIFICATION, first + 1..=last);
        while (connection.notifications.iter().filter(|it| due.contains(it)).count() as i64)
            < last - first
            && now() < deadline
        {
            connection.query("select pg_sleep(0.05)")?;
        }
        Ok(vec![vec![first, last], connection.notifications.clone()])
    });
    client.disconnect();
}

fn check_books(judge: &mut Judge) {
    let jobs = count([judge.column("jobs", 0), judge.column("worked", 0)].concat());
    for (job, &count) in &jobs {
        demand!(judge, count == 1, Queue, "job {job} was taken {count} times, or is still there");
    }
    judge.check_outcomes(judge.all("Enqueue"), jobs.into_keys());
    let workers = judge.all("Work").into_iter().filter(|it| !it.rows_shown().is_empty());
    judge.check_outcomes(workers.collect(), BTreeSet::from_iter(judge.column("worked", 1)));
    judge.check_outcomes(judge.all("Publish"), judge.column("events", 1));
    judge.check_outcomes(judge.all("Notify"), judge.column("rings", 1));
    let are_in_turn =
        judge.column("rings", 0).into_iter().zip(1..).all(|(ring, turn)| ring == turn);
    demand!(judge, are_in_turn, Atomic, "the bell's rings are not numbered in turn");
}

fn check_reads(judge: &mut Judge) {
    let events = judge.table::<2>("events");
    for (read, request, [high]) in judge.answers("Consume") {
        let Request::Consume { low } = request else { continue };
        let from_low = &events[events.partition_point(|it| it[0] < low)..];
        let below = count(from_low.iter().take_while(|it| it[0] < high).map(|it| it[1]));
        let is_whole = high >= 0 && below == count(read.rows_shown().iter().skip(1).copied());
        demand!(judge, is_whole, Outbox, "{read:?} should have {:?}", below.keys());
    }
    for (xid, count) in count(judge.column("events", 0)) {
        demand!(judge, count == 1, Outbox, "{count} transactions had the id {xid}");
    }
    let rings = judge.table::<0>("rings").len() as i64;
    for (read, _, [first, last]) in judge.answers("Listen") {
        let heard = read.rows_shown().get(2..).unwrap_or_default();
        let distinct = BTreeSet::from_iter(heard);
        let missed: Vec<_> =
            (first + 1..=last).filter(|ring| !distinct.contains(ring)).take(9).collect();
        demand!(judge, missed.is_empty(), Notified, "{missed:?} were missed by {read:?}");
        demand!(
            judge,
            distinct.len() == heard.len(),
            Notified,
            "some were heard twice by {read:?}"
        );
        demand!(judge, heard.is_sorted(), Notified, "some were heard out of order by {read:?}");
        demand!(
            judge,
            heard.iter().all(|&it| it <= rings),
            Notified,
            "only {rings} committed: {read:?}"
        );
    }
}
