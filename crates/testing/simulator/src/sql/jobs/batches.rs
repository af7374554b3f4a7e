//! Transactions that spill, and those who read and write beside them.
//!
//! A batch has a shelf of rows to itself, and follows its own statements and savepoints in a model.
//! It commits the model's digest along with the rows. So whatever became of any batch, every snapshot
//! must show rows that match their shelf's digest, by the table and by the index.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use crate::sql::client::{Client, Result};
use crate::sql::connection::{Reply, Statement, sql};

pub(super) const SCHEMA: &str = "
CREATE TABLE shelves (id int PRIMARY KEY, digest bigint NOT NULL);

INSERT INTO shelves VALUES (1, 0), (2, 0);

CREATE TABLE stock (shelf int, id int, n int NOT NULL, PRIMARY KEY (shelf, id));

CREATE INDEX ON stock (n, shelf);

CREATE TABLE gauges (shelf int PRIMARY KEY, level int NOT NULL);

INSERT INTO gauges VALUES (1, 0), (2, 0);

CREATE TABLE crates (id int NOT NULL, rest int NOT NULL);

CREATE INDEX ON crates (rest);";

const SHELVES: usize = 2;
const ROWS: usize = 24;
const DIGEST: &str = "coalesce(sum(id::bigint * id * (n + 1)), 0)::bigint";

/// A shelf's rows.
#[derive(Clone)]
struct Model(BTreeMap<i64, i64>);

impl Model {
    fn digest(&self) -> i64 {
        self.0.iter().map(|(id, n)| id * id * (n + 1)).sum()
    }
}

impl Client {
    pub(super) async fn run_batch(&mut self) -> Result {
        let (shelf, memory) = (self.up_to(SHELVES), self.random.pick(&[0, 1, 2, 4, 8]));
        self.query("begin").await?;
        self.query(sql("select id from shelves where id = $1 for update", [shelf])).await?;
        // Rows that are locked before the first spill are written again without waiting for batches.
        if self.random.percent(40) {
            self.query(sql("select id from stock where shelf = $1 for update", [shelf])).await?;
        }
        self.query(format!("set local tidepool.transaction_memory = {memory}")).await?;
        if self.random.percent(30) {
            self.query("set local debug_parallel_query = on").await?;
        }
        let rows = self.query(sql("select id, n from stock where shelf = $1", [shelf])).await?;
        let mut model = Model(rows.iter().map(|row| (row[0], row[1])).collect());
        let (mut savepoints, mut unsent) = (Vec::<Model>::new(), Vec::new());
        for _ in 0..self.random.between(4..=16) {
            let last = match self.random.below(12) {
                0..=1 => {
                    savepoints.push(model.clone());
                    format!("savepoint s{}", savepoints.len()).into()
                }
                2..=3 if !savepoints.is_empty() => {
                    savepoints.truncate(self.random.between(1..=savepoints.len()));
                    model = savepoints[savepoints.len() - 1].clone();
                    format!("rollback to s{}", savepoints.len()).into()
                }
                4..=5 => {
                    model.0.values_mut().for_each(|n| *n = (*n + 1) % 5);
                    let turn = || sql("update stock set n = (n + 1) % 5 where shelf = $1", [shelf]);
                    unsent.push(sql("update gauges set level = -1 where shelf = $1", [shelf]));
                    unsent.extend([turn(), "savepoint t".into(), turn()]);
                    "rollback to t".into()
                }
                _ => self.any_step(shelf, &mut model),
            };
            unsent.push(last);
            // Statements that are sent together leave the batches of the first ones in flight.
            if self.random.percent(40) {
                self.run_all(&std::mem::take(&mut unsent)).await?;
                if self.random.percent(30) {
                    self.compare_with_model(shelf, &model).await?;
                }
            }
        }
        unsent.push(sql("update shelves set digest = $1 where id = $2", [model.digest(), shelf]));
        // After a foreign key's kind of lock, the last write is part of the commit itself.
        if self.random.percent(50) {
            unsent.push(sql("select level from gauges where shelf = $1 for key share", [shelf]));
        }
        unsent.push(sql("update gauges set level = 0 where shelf = $1", [shelf]));
        unsent.push(self.random.pick(&["commit", "commit", "commit", "rollback"]).into());
        let lock = sql("select id from shelves where id = $1 for update nowait", [shelf]);
        self.send_commit(&unsent, &[lock]).await.failure.map_or(Ok(()), Err)
    }

    fn any_rows(&mut self) -> RangeInclusive<i64> {
        let first = self.up_to(ROWS);
        first..=(ROWS as i64).min(first + self.random.scaled(1..=ROWS) as i64 - 1)
    }

    fn any_step(&mut self, shelf: i64, Model(rows): &mut Model) -> Statement {
        let (ids, chosen) = (self.any_rows(), "where shelf = $1 and id between $2 and $3");
        let text = match self.random.below(10) {
            0..=3 => {
                rows.range_mut(ids.clone()).for_each(|(_, n)| *n = (*n + 1) % 5);
                format!("update stock set n = (n + 1) % 5 {chosen}")
            }
            4 => {
                rows.retain(|id, _| !ids.contains(id));
                format!("delete from stock {chosen}")
            }
            5..=6 => {
                ids.clone().for_each(|id| _ = rows.entry(id).or_insert(0));
                // Of two rows with one key, the first counts.
                let new = self.random.pick(&[
                    "select $1::int, generate_series($2::int, $3::int), 0",
                    "select $1::int, id, n from generate_series(0, 1) n, generate_series($2::int, $3::int) id order by n",
                ]);
                format!("insert into stock {new} on conflict do nothing")
            }
            7 => {
                let strength = self.random.pick(&["update", "share", "key share"]);
                format!("select id from stock {chosen} for {strength}")
            }
            _ => return sql("update gauges set level = -1 where shelf = $1", [shelf]),
        };
        sql(text, [shelf, *ids.start(), *ids.end()])
    }

    async fn compare_with_model(&mut self, shelf: i64, model: &Model) -> Result {
        let [_, by_table, by_index] = self.digests(shelf).await?;
        let expected = model.digest();
        self.require([by_table, by_index] == [expected; 2], "savepoint", || {
            format!("its own rows come to {by_table}, and by the index {by_index}, not {expected}")
        });
        Ok(())
    }

    /// As it was committed, as the table gives it, and as the index does.
    async fn digests(&mut self, shelf: i64) -> Result<[i64; 3]> {
        let of = |rows: &str| format!("(select {DIGEST} from stock where {rows})");
        let (by_table, by_index) =
            (of("shelf = $1"), of("n in (0, 1, 2, 3, 4) and shelf + 0 = $1"));
        let query = format!("select digest, {by_table}, {by_index} from shelves where id = $1");
        let row = self.query(sql(query, [shelf])).await?.remove(0);
        Ok([row[0], row[1], row[2]])
    }

    pub(in crate::sql) async fn check_shelves(&mut self) -> Result {
        // A sample meets intents, and comes by another way than a read.
        if self.random.percent(30) {
            self.query("analyze stock").await?;
        }
        for shelf in 1..=SHELVES as i64 {
            let [committed, by_table, by_index] = self.digests(shelf).await?;
            self.require(by_table == committed, "atomic", || {
                format!("shelf {shelf} comes to {by_table}, but its batch committed {committed}")
            });
            self.require(by_index == by_table, "index", || {
                format!("shelf {shelf} comes to {by_table}, but by the index to {by_index}")
            });
        }
        Ok(())
    }

    /// Workers load a table and build its index. Each row must be there once, whichever of them dies.
    /// Then they must find a duplicate.
    pub(super) async fn reload(&mut self) -> Result {
        let rows = self.random.between(1..=80);
        let start = ["begin", "set local debug_parallel_query = on", "truncate crates"];
        self.run_all(&start.map(Statement::from)).await?;
        self.announce(format!("copy crates, {rows} rows"));
        if let Err(failure) = self.connection()?.start_copy("crates").await {
            self.judge_reply(Reply { results: Vec::new(), failure: Some(failure.clone()) });
            return Err(failure);
        }
        let lines: String = (0..rows).map(|id| format!("{id}\t{}\n", id % 3)).collect();
        self.connection()?.copy_data(&lines).await;
        self.connection()?.end_copy().await;
        self.receive().await.failure.map_or(Ok(()), Err)?;
        let by_index = format!("select {rows} * (tidepool_check_table('crates') is null)::int");
        let counts = format!("select count(*), count(distinct id), ({by_index}) from crates");
        let counts = self.query(counts).await?.remove(0);
        self.require(counts.iter().all(|&it| it == rows as i64), "atomic", || {
            format!("a load of {rows} rows has left {counts:?}: rows, ids, and none if the index is wrong")
        });
        self.query("commit").await?;
        self.expected = &["23505"];
        let twice = format!(
            "insert into gauges select -1 - id % {rows}, 0 from generate_series(0, {rows}) id"
        );
        self.run_all(&[start[0].into(), start[1].into(), twice.into()]).await?;
        self.require(false, "constraint", || "one statement has inserted a key twice".into());
        self.query("rollback").await.map(drop)
    }

    /// A batch lowers its gauge only in passing.
    pub(super) async fn watch_gauge(&mut self) -> Result {
        let (shelf, lock) = (self.up_to(SHELVES), self.random.pick(&["", "", "for key share"]));
        for _ in 0..self.random.scaled(1..=30) {
            let read = format!("select level from gauges where shelf = $1 {lock}");
            let level = self.value(sql(read, [shelf])).await?;
            self.require(level == 0, "snapshot", || format!("a level of {level} was read"));
        }
        Ok(())
    }

    /// Changes one row and its entries, and changes them back, whoever has the shelf.
    pub(super) async fn touch_stock(&mut self) -> Result {
        let row = [self.up_to(SHELVES), self.up_to(ROWS)];
        let memory = self.random.pick(&[0, 16384]);
        self.query("begin").await?;
        self.query(format!("set local tidepool.transaction_memory = {memory}")).await?;
        let chosen = "where shelf = $1 and id = $2";
        let change =
            |by| sql(format!("update stock set n = (n + {by}) % 5 {chosen} returning n"), row);
        if !self.query(change(1)).await?.is_empty() {
            self.query(change(4)).await?;
        }
        self.query("commit").await.map(drop)
    }
}
