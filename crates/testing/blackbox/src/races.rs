//! The SQL of the requests beside the ledger: pairs, idempotency keys and queues.

use crate::connection::{Connection, Rows};
use crate::history::{Answer, Books, JOBS_PER_TURN, PAIRS, RINGS, Scan, jobs_after};
use crate::ledger::{SPACING, value};

pub fn create(connection: &mut Connection) -> Result<(), Answer> {
    connection.commit(include_str!("races.sql"))?;
    connection.commit(&format!(
        "INSERT INTO audit_pairs SELECT i, 0, repeat(md5(i::text), 12) \
         FROM generate_series(0, {}) AS i",
        2 * PAIRS * SPACING
    ))?;
    for queue in 0..RINGS.len() {
        let jobs = jobs_after(0);
        connection.commit(&format!("INSERT INTO audit_queues VALUES ({queue}, 0)"))?;
        connection.commit(&add_jobs(queue, jobs.start, jobs.end))?;
    }
    Ok(())
}

fn sides(pair: i64) -> [i64; 2] {
    [pair * SPACING, (PAIRS + pair) * SPACING]
}

fn deed(id: i64) -> String {
    format!("INSERT INTO audit_deeds VALUES ({id})")
}

pub fn bump(
    connection: &mut Connection,
    id: i64,
    pair: i64,
    is_pipeline: bool,
) -> Result<Rows, Answer> {
    let [left, right] = sides(pair);
    if !is_pipeline {
        return connection.commit(&format!("SELECT audit_bump({id}, {left}, {right})"));
    }
    let add = |row| format!("UPDATE audit_pairs SET tally = tally + 1 WHERE id = {row}");
    connection.pipeline(&["BEGIN".into(), add(left), add(right), deed(id), "COMMIT".into()])
}

pub fn read_side(connection: &mut Connection, pair: i64, side: usize) -> Result<Rows, Answer> {
    connection.commit(&format!("SELECT tally FROM audit_pairs WHERE id = {}", sides(pair)[side]))
}

pub fn read_pair(
    connection: &mut Connection,
    pair: i64,
    is_one_statement: bool,
) -> Result<Rows, Answer> {
    let [left, right] =
        sides(pair).map(|row| format!("SELECT tally FROM audit_pairs WHERE id = {row}"));
    if is_one_statement {
        return connection.commit(&format!("SELECT ({left}), ({right}), ({left})"));
    }
    connection.query("BEGIN ISOLATION LEVEL REPEATABLE READ")?;
    let values = [&left, &right, &left].map(|sql| sql.as_str());
    let values = values.iter().map(|sql| value(connection, sql)).collect::<Result<_, _>>()?;
    connection.commit("COMMIT").map(|_| vec![values])
}

pub fn use_key(
    connection: &mut Connection,
    id: i64,
    key: i64,
    is_upsert: bool,
) -> Result<Rows, Answer> {
    if !is_upsert {
        return connection.commit(&format!("SELECT audit_use_key({id}, {key})"));
    }
    let upsert = format!(
        "INSERT INTO audit_keys VALUES ({key}, {id}, 1) ON CONFLICT (key) \
         DO UPDATE SET uses = audit_keys.uses + 1 RETURNING (operation = {id})::integer"
    );
    connection.pipeline(&["BEGIN".into(), deed(id), upsert, "COMMIT".into()])
}

/// Labels are long, so that a turn fills a page of the table and one of the index.
fn add_jobs(queue: usize, first: i64, end: i64) -> String {
    format!(
        "INSERT INTO audit_jobs SELECT {queue}, i % {}, i, repeat(md5(i::text), 25) \
         FROM generate_series({first}, {end} - 1) AS i",
        RINGS[queue]
    )
}

pub fn turn(connection: &mut Connection, id: i64, queue: usize) -> Result<Rows, Answer> {
    connection.query("BEGIN")?;
    let count =
        format!("UPDATE audit_queues SET turns = turns + 1 WHERE id = {queue} RETURNING turns");
    let turns = value(connection, &count)?;
    let mut taken = connection
        .query(&format!(
            "DELETE FROM audit_jobs WHERE queue = {queue} AND slot IN (SELECT slot FROM audit_jobs \
             WHERE queue = {queue} ORDER BY number LIMIT {JOBS_PER_TURN} FOR UPDATE) RETURNING number"
        ))?
        .concat();
    taken.sort_unstable();
    let add = add_jobs(queue, jobs_after(turns - 1).end, jobs_after(turns).end);
    connection.pipeline(&[add, deed(id), "COMMIT".into()])?;
    Ok(vec![vec![turns], taken])
}

pub fn scan(connection: &mut Connection, queue: usize, scan: Scan) -> Result<Rows, Answer> {
    connection.query("BEGIN ISOLATION LEVEL REPEATABLE READ")?;
    let rows = turns_and_jobs(connection, queue, scan)?;
    connection.commit("COMMIT").map(|_| vec![rows])
}

/// The LIMIT is never reached by a sound queue. It makes a walk in the tree's order the best plan.
fn turns_and_jobs(
    connection: &mut Connection,
    queue: usize,
    scan: Scan,
) -> Result<Vec<i64>, Answer> {
    let turns = value(connection, &format!("SELECT turns FROM audit_queues WHERE id = {queue}"))?;
    let jobs = connection.query(&format!(
        "SELECT number FROM audit_jobs WHERE queue = {queue} ORDER BY {} {} LIMIT {}",
        if scan.is_by_index { "number" } else { "slot" },
        if scan.is_backward { "DESC" } else { "ASC" },
        2 * jobs_after(0).end,
    ))?;
    Ok([vec![turns], jobs.concat()].concat())
}

/// Within the transaction that reads the rest of the books.
pub fn read_books(connection: &mut Connection, books: &mut Books) -> Result<(), Answer> {
    books.deeds = connection.query("SELECT operation FROM audit_deeds")?.concat();
    let keys = connection.query("SELECT key, operation, uses FROM audit_keys")?;
    books.keys = keys.iter().map(|row| (row[0], row[1], row[2])).collect();
    for pair in 0..PAIRS {
        let [left, right] = sides(pair);
        let both = format!("SELECT tally FROM audit_pairs WHERE id IN ({left}, {right})");
        books.pairs.push(connection.query(&both)?.concat());
    }
    for queue in 0..RINGS.len() {
        for scan in Scan::ALL {
            books.queues.push((queue, scan, turns_and_jobs(connection, queue, scan)?));
        }
    }
    Ok(())
}
