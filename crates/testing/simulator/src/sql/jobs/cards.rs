//! Rows that come and go under foreign keys, unique indexes and triggers.

use crate::sql::client::{Client, Result};
use crate::sql::connection::{Statement, sql};

const COLOURS: usize = 4;

impl Client {
    /// A few changes in no order, at any isolation level, some of them taken back.
    pub(super) async fn change_cards(&mut self) -> Result {
        self.expected = &["23503", "23505", "40001", "40P01"];
        let changes = Vec::from_iter((0..self.random.scaled(1..=4)).map(|_| self.any_change()));
        if self.random.percent(50) {
            return self.run_all(&changes).await.map(drop);
        }
        let level = self.random.pick(&["read committed", "repeatable read", "serializable"]);
        self.query(format!("begin isolation level {level}")).await?;
        self.query("select count(*) from customers").await?;
        for change in changes {
            self.query("savepoint before").await?;
            let is_refused = match self.query(change).await {
                Err(failure) if failure.state().starts_with("23") => true,
                outcome => outcome.map(|_| false)?,
            };
            if is_refused || self.random.percent(20) {
                self.query("rollback to before").await?;
            }
        }
        self.compare_index_with_scan().await?;
        self.query("commit").await.map(drop)
    }

    fn any_change(&mut self) -> Statement {
        let count = self.workload.customers;
        let (customer, colour) = (self.up_to(count), self.up_to(COLOURS));
        let (card, other) = (self.up_to(3 * count), self.up_to(3 * count));
        let insert = "insert into cards (id, customer, code, colour) values ($1, $2, $3, $4)";
        match self.random.below(14) {
            0 => sql("delete from customers where id = $1", [customer]),
            1..=2 => sql("insert into customers values ($1) on conflict do nothing", [customer]),
            3..=5 => sql(insert, [card, customer, other, colour]),
            6 => sql(
                format!("{insert} on conflict (id) do update set colour = excluded.colour"),
                [card, customer, other, colour],
            ),
            7..=8 => sql("delete from cards where id = $1", [card]),
            9 => sql("update cards set customer = $1 where code = $2", [customer, card]),
            10 => sql("update cards set code = $1 where id = $2", [other, card]),
            11 => sql("update cards set id = $1 where id = $2", [other, card]),
            12 => sql("update cards set colour = colour % 4 + 1 where colour = $1", [colour]),
            _ => sql("update cards set colour = $1 where id = $2", [colour, card]),
        }
    }

    pub(in crate::sql) async fn check_cards(&mut self) -> Result {
        let faults = "select \
            (select count(*) from cards where customer not in (select id from customers)), \
            (select count(*) from customers c \
                where cards <> (select count(*) from cards where customer = c.id)), \
            (select count(*) - count(distinct code) from cards), \
            (select count(*) from (select from legs group by booking having sum(amount) <> 0) odd)";
        let counts = self.query(faults).await?.remove(0);
        let names = ["orphans", "wrong counts", "duplicate codes", "unbalanced bookings"];
        for (count, name) in counts.into_iter().zip(names) {
            self.require(count == 0, "constraint", || format!("there are {count} {name}"));
        }
        self.compare_index_with_scan().await
    }

    /// Adding zero keeps the planner from using an index.
    async fn compare_index_with_scan(&mut self) -> Result {
        let column = self.random.pick(&["colour", "code", "customer"]);
        let digest = "count(*) * 1000000 + coalesce(sum(id * 31 + code * 7 + colour), 0)";
        let by = |value: &str| format!("(select {digest} from cards where {value} >= $1)");
        let query = format!("select {}, {}", by(column), by(&format!("{column} + 0")));
        let least = self.up_to(COLOURS);
        let row = self.query(sql(query, [least])).await?.remove(0);
        self.require(row[0] == row[1], "index", || format!("by index and by scan: {row:?}"));
        Ok(())
    }
}
