//! Transactions that spill. Each adds one to every row of a lane, and rolls other changes back to a savepoint.

use serde::{Deserialize, Serialize};

use super::client::{Client, role};
use super::judge::{Judge, demand};
use super::{Load, Request, Workload};

const LANES: i64 = 2;

pub const WORKLOAD: Workload = Workload {
    kinds: &["Batch", "Lane"],
    schema,
    roles: |_| vec![role("batch", batch, 2, 1000), role("lane", read_lane, 2, 100)],
    books: &[
        ("lanes", "select lane, n, count(*) from lanes group by 1, 2"),
        ("batches", "select lane, id from batches"),
    ],
    check_books,
    check_reads,
};

const UNDONE: [&str; 6] = [
    "update lanes set n = n + 1000000 where lane = {lane}",
    "update lanes set n = -1 where lane = {lane} and id % 7 = 0",
    "delete from lanes where lane = {lane} and id % 2 = 0",
    "insert into lanes select lane, -id, -1, filler from lanes where lane = {lane} and id > 0 on conflict do nothing",
    "update lanes set n = -2 where lane = {lane} and id = {row}",
    "perform from lanes where lane = {lane} and id = {row} for update",
];
const VIEWS: [&str; 2] = [
    "select min(n), max(n), count(*) from lanes where lane =",
    "select min(n), max(n), count(*) from lanes where n between -1 and 2000000000 and lane + 0 =",
];

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Batch {
    pub lane: i64,
    pub rows: i64,
    memory_kib: u32,
    /// Whether it adds 5 and then -4.
    is_in_two_steps: bool,
    /// What it undoes, the outermost first.
    undone: [Option<usize>; 3],
    /// Or else by exceptions in nested blocks.
    is_by_savepoints: bool,
    /// How many kept steps come before that.
    undone_after: usize,
    row: i64,
}

impl Batch {
    fn script(&self) -> Vec<String> {
        let steps: &[_] = if self.is_in_two_steps { &["+ 5", "- 4"] } else { &["+ 1"] };
        let mut script = Vec::from_iter(
            steps.iter().map(|it| format!("update lanes set n = n {it} where lane = {{lane}}")),
        );
        script.insert(self.undone_after, self.undo());
        let fill = |sql: &String| {
            sql.replace("{lane}", &self.lane.to_string()).replace("{row}", &self.row.to_string())
        };
        script.iter().map(fill).collect()
    }

    /// Runs each statement one level deeper than the last, and then undoes the levels in turn.
    fn undo(&self) -> String {
        let statements = Vec::from_iter(self.undone.iter().flatten().map(|&it| UNDONE[it]));
        if self.is_by_savepoints {
            let down = statements.iter().enumerate().map(|(level, sql)| {
                format!("savepoint s{level}; {}", sql.replace("perform", "select"))
            });
            let up = (0..statements.len()).rev().map(|level| format!("rollback to s{level}"));
            return Vec::from_iter(down.chain(up)).join("; ");
        }
        let block = statements.iter().rfold(String::new(), |inner, sql| {
            format!("begin {sql}; {inner} raise 'undone'; exception when raise_exception then null; end;")
        });
        format!("do $$ begin {block} end $$")
    }
}

fn schema(load: &Load) -> String {
    format!(
        "create table lanes (lane int, id int, n bigint not null, filler text, primary key (lane, id));
        create index on lanes (n);
        create table batches (id bigint primary key, lane int not null);
        insert into lanes select lane, id, 0, repeat(md5(id::text), 8)
            from generate_series(0, {}) lane, generate_series(1, {}) id",
        LANES - 1, load.rows
    )
}

fn batch(client: &mut Client) {
    let (rng, rows) = (&mut client.rng, client.load.rows);
    let mut choices = Vec::from_iter(0..UNDONE.len());
    rng.shuffle(&mut choices);
    choices.truncate(rng.usize(1..=3));
    let (lane, is_in_two_steps) = (rng.i64(0..LANES), rng.bool());
    let batch = Batch {
        lane,
        rows,
        memory_kib: [64, 256, 1024, 16384][rng.usize(..4)],
        is_in_two_steps,
        undone: std::array::from_fn(|level| choices.get(level).copied()),
        is_by_savepoints: rng.bool(),
        undone_after: rng.usize(..=1 + usize::from(is_in_two_steps)),
        row: rng.i64(1..=rows),
    };
    client.operation(Request::Batch(batch), |connection, id, rng| {
        connection.query("begin")?;
        connection
            .query(&format!("set local tidepool.transaction_memory = '{}kB'", batch.memory_kib))?;
        // Writers of a lane take turns, since they lock its rows in different orders.
        connection
            .query(&format!("select from lanes where lane = {lane} and id = 1 for update"))?;
        for sql in batch.script() {
            connection.query(&sql)?;
        }
        let own = connection.query(&format!("{} {lane}", VIEWS[rng.usize(..VIEWS.len())]))?;
        connection.query(&format!("insert into batches values ({id}, {lane})"))?;
        connection.commit("commit").map(|_| own)
    });
}

pub fn read_lane(client: &mut Client) {
    let (rng, rows) = (&mut client.rng, client.load.rows);
    let (lane, key, variant) =
        (rng.i64(0..LANES), rng.bool().then(|| rng.i64(1..=rows)), rng.usize(..VIEWS.len()));
    let view = match key {
        Some(key) => format!(
            "select min(n), max(n), count(*) * {rows} from lanes where lane = {lane} and id = {key}"
        ),
        None => format!("{} {lane}", VIEWS[variant]),
    };
    let sql =
        format!("select *, (select count(*) from batches where lane = {lane}) from ({view}) v");
    client.ask(Request::Lane { lane, rows, key, variant }, &sql);
}

/// Whether every row of the lane has had every batch.
pub fn is_whole(read: Request, answer: &[i64]) -> bool {
    matches!((read, answer), (Request::Lane { rows, .. }, &[low, high, count, batches]) if [low, high, count] == [batches, batches, rows])
}

fn check_books(judge: &mut Judge) {
    judge.check_outcomes(judge.all("Batch"), judge.column("batches", 1));
    let Some(&(_, Request::Batch(Batch { rows, .. }))) = judge.requests("Batch").first() else {
        return;
    };
    let batches =
        |lane| judge.column("batches", 0).into_iter().filter(|&it| it == lane).count() as i64;
    let wanted: Vec<_> = (0..LANES).map(|lane| [lane, batches(lane), rows]).collect();
    let found = judge.table("lanes");
    demand!(
        judge,
        found == wanted,
        Atomic,
        "the lanes have {:?}, not {wanted:?}",
        &found[..found.len().min(12)]
    );
}

fn check_reads(judge: &mut Judge) {
    let reads = judge.answers::<4>("Lane");
    for wanted in 0..LANES {
        let of_lane =
            reads.iter().filter(|it| matches!(it.1, Request::Lane { lane, .. } if lane == wanted));
        let writes =
            judge.all_where("Batch", |it| matches!(it, Request::Batch(it) if it.lane == wanted));
        judge.check_count(
            of_lane.map(|it| (it.0, it.2[3])).collect(),
            writes,
            judge.column("batches", 1),
        );
    }
    for (read, request, row) in reads {
        demand!(judge, is_whole(request, &row), Consistent, "{read:?} saw part of a batch");
    }
    for (write, request, [low, high, count]) in judge.answers("Batch") {
        let saw_all = low == high && matches!(request, Request::Batch(it) if it.rows == count);
        demand!(judge, saw_all, Consistent, "{write:?} did not see its own writes");
    }
}
