//! Coins move between the partitions of a table, while partitions are added, emptied and dropped.
//! None is ever made or lost.

use super::client::{Client, role};
use super::judge::{Judge, count, demand};
use super::{Load, Request, Workload};

const COINS: i64 = 40;
/// The answer to [`Request::Coins`].
pub const WHOLE: [i64; 3] = [COINS, COINS, 0];

pub const WORKLOAD: Workload = Workload {
    kinds: &["AddShelf", "DropShelf", "Move", "Coins"],
    schema,
    roles: |_| {
        vec![
            role("rebuild", rebuild, 1, 500),
            role("move", move_coin, 2, 50),
            role("coins", count_coins, 2, 50),
        ]
    },
    books: &[
        ("coins", "select id, moves from coins"),
        ("moves", "select id, coin from moves"),
        ("shelves", "select id from shelves"),
    ],
    check_books,
    check_reads,
};

fn schema(_: &Load) -> String {
    format!(
        "create table coins (shelf bigint, id int, moves bigint not null, primary key (shelf, id)) partition by list (shelf);
        create table shelf_0 partition of coins for values in (0);
        create table shelves (id bigint primary key, is_there boolean not null);
        create table moves (id bigint primary key, coin int not null);
        insert into coins select 0, g, 0 from generate_series(1, {COINS}) g"
    )
}

fn rebuild(client: &mut Client) {
    if client.operations.len().is_multiple_of(2) {
        client.operation(Request::AddShelf, |connection, id, _| {
            connection.commit(&format!(
                "create table shelf_{id} partition of coins for values in ({id}); insert into shelves values ({id}, true)"
            ))
        });
        return;
    }
    client.operation(Request::DropShelf, |connection, _, _| {
        for shelf in connection.query("select id from shelves where is_there order by id desc offset 2")?.concat() {
            connection.commit(&format!(
                "begin; lock table coins; update coins set shelf = 0 where shelf = {shelf}; drop table shelf_{shelf}; \
                 update shelves set is_there = false where id = {shelf}; commit"
            ))?;
        }
        Ok(Vec::new())
    });
}

fn move_coin(client: &mut Client) {
    let (coin, is_to_newest) = (client.rng.i64(1..=COINS), client.percent(70));
    client.operation(Request::Move { coin }, |connection, id, _| {
        let newest = "select coalesce(max(id), 0) from shelves where is_there";
        let [shelf] = if is_to_newest { connection.row(newest)? } else { [0] };
        connection.commit(&format!(
            "with moved as (update coins set shelf = {shelf}, moves = moves + 1 where id = {coin} returning id) \
             insert into moves select {id}, id from moved returning coin"
        ))
    });
}

pub fn count_coins(client: &mut Client) {
    client.ask(Request::Coins, "select count(*), count(distinct id), (sum(moves) - (select count(*) from moves))::bigint from coins");
}

fn check_books(judge: &mut Judge) {
    let moves =
        judge.all("Move").into_iter().filter(|it| !it.is_done() || !it.rows_shown().is_empty());
    judge.check_outcomes(moves.collect(), judge.column("moves", 0));
    judge.check_outcomes(judge.all("AddShelf"), judge.column("shelves", 0));
    let (coins, moves) = (judge.table("coins"), count(judge.column("moves", 1)));
    let wanted: Vec<_> =
        (1..=COINS).map(|coin| [coin, moves.get(&coin).copied().unwrap_or(0)]).collect();
    demand!(judge, coins == wanted, Atomic, "the coins are {coins:?}, not {wanted:?}");
}

fn check_reads(judge: &mut Judge) {
    for (read, _, row) in judge.answers("Coins") {
        demand!(judge, row == WHOLE, Consistent, "{read:?} saw part of a move");
    }
    for (write, _, []) in judge.answers("Move") {
        demand!(
            judge,
            write.rows_shown().len() == 1,
            Consistent,
            "{write:?} did not find its coin just once"
        );
    }
}
