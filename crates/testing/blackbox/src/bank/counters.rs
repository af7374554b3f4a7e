//! One counter that is raised in every way that must exclude the others, a daily limit, a rule that
//! write skew would break, and a sequence.

use super::client::{Client, role};
use super::judge::{Judge, demand};
use super::{Request, Workload};
use crate::history::Outcome;

pub const WORKLOAD: Workload = Workload {
    kinds: &["Raise", "Counter", "Spend", "Guard", "Draw"],
    schema: |_| SCHEMA.into(),
    roles: |_| {
        vec![
            role("raise", raise, 4, 30),
            role(
                "counter",
                |it| it.ask(Request::Counter, "select n from counter where id = 1"),
                2,
                20,
            ),
            role("spend", spend, 3, 30),
            role("guard", guard, 3, 30),
            role("draw", |it| it.ask(Request::Draw, "select nextval('tickets')"), 3, 20),
        ]
    },
    books: &[
        ("counter", "select n from counter"),
        ("raises", "select id from raises"),
        ("guards", "select count(*) from guards where on_duty"),
        ("limits", "select day, spent from limits"),
        ("tallies", "select day, spent from tallies"),
    ],
    check_books,
    check_reads,
};

const SCHEMA: &str = "
    create table counter (id int primary key, n bigint not null);
    insert into counter values (1, 0);
    create table raises (id bigint primary key);
    create table guards (id int primary key, on_duty boolean not null);
    insert into guards values (0, true), (1, true);
    create table limits (id int primary key, day int not null, spent bigint not null check (spent <= 100));
    insert into limits values (1, 0, 0);
    create table tallies (id int primary key, day int, spent bigint);
    insert into tallies values (1, 0, 0);
    create sequence tickets";

const TABLES: [&str; 2] = ["limits", "tallies"];
const SHARED: &str = "pg_advisory_xact_lock_shared";
/// How each way begins, which advisory lock it takes, and how it reads. Those that lock no row rely
/// on their isolation or on the advisory lock.
const WAYS: [(&str, &str, Option<&str>); 7] = [
    ("begin", SHARED, Some("select n from counter where id = 1 for update")),
    ("begin", "pg_advisory_xact_lock", Some("select n from counter where id = 1")),
    ("begin isolation level repeatable read", SHARED, Some("select n from counter")),
    ("begin isolation level serializable", SHARED, Some("select n from counter")),
    ("begin; set local tidepool.increments = locked", SHARED, None),
    ("begin; set local tidepool.increments = committing", SHARED, None),
    ("begin; set local tidepool.increments = deferred", SHARED, None),
];

fn raise(client: &mut Client) {
    let variant = client.rng.usize(..WAYS.len());
    let (begin, lock, read) = WAYS[variant];
    client.operation(Request::Raise { variant }, |connection, id, _| {
        connection.query(&format!("{begin}; select {lock}(1)"))?;
        let seen = read.map(|sql| connection.row(sql)).transpose()?;
        let new = seen.map_or("n + 1".into(), |[seen]| (seen + 1).to_string());
        connection.query(&format!("update counter set n = {new} where id = 1"))?;
        connection.commit(&format!("insert into raises values ({id}); commit"))
    });
}

fn spend(client: &mut Client) {
    let (table, is_new_day) = (client.rng.usize(..TABLES.len()), client.percent(10));
    let change = if is_new_day { "day = day + 1, spent = 0" } else { "spent = spent + 25" };
    client.ask(
        Request::Spend { table, is_new_day },
        &format!("update {} set {change} where id = 1", TABLES[table]),
    );
}

fn guard(client: &mut Client) {
    client.operation(Request::Guard, |connection, _, rng| {
        connection.query("begin isolation level serializable")?;
        let [on_duty] = connection.row("select count(*) from guards where on_duty")?;
        connection.query(&format!(
            "update guards set on_duty = {} where id = {}",
            on_duty < 2,
            rng.u8(..2)
        ))?;
        connection.commit("commit").map(|_| vec![vec![on_duty]])
    });
}

fn check_books(judge: &mut Judge) {
    let (raises, counter) = (judge.column("raises", 0), judge.column("counter", 0));
    demand!(
        judge,
        counter == [raises.len() as i64],
        Atomic,
        "{} raises made {counter:?}",
        raises.len()
    );
    judge.check_outcomes(judge.all("Raise"), raises);
    for (table, name) in TABLES.into_iter().enumerate() {
        let days = judge.all_where("Spend", |it| it == Request::Spend { table, is_new_day: true });
        let least =
            days.iter().filter(|it| it.is_done() && judge.books.must_have(it.end)).count() as i64;
        let most = days.iter().filter(|it| it.outcome() != Outcome::Aborted).count() as i64;
        let rows = judge.table::<2>(name);
        let is_between = matches!(rows[..], [[day, _]] if (least..=most).contains(&day));
        demand!(judge, is_between, Atomic, "{name} has {rows:?} after {least} to {most} days");
    }
    for spent in judge.column("limits", 1) {
        demand!(judge, spent <= 100, Atomic, "the limit is passed: {spent}");
    }
    demand!(judge, judge.column("guards", 0) != [0], Serializable, "no guard is on duty");
}

fn check_reads(judge: &mut Judge) {
    let values =
        |kind| Vec::from_iter(judge.answers(kind).into_iter().map(|(it, _, [value])| (it, value)));
    let (reads, draws, guards) = (values("Counter"), values("Draw"), values("Guard"));
    judge.check_count(reads, judge.all("Raise"), judge.column("raises", 0));
    judge.check_order(draws);
    for (operation, on_duty) in guards {
        demand!(judge, on_duty > 0, Serializable, "{operation:?} saw no guard on duty");
    }
}
