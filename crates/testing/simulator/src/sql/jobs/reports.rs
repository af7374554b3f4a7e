//! Reads of the ledger. Each checks what must hold in any snapshot, and leaves the accounts that it
//! saw in the history.

use crate::sql::client::{Client, Result};
use crate::sql::connection::{Rows, Statement, sql};
use crate::sql::history::Account;
use crate::time::Time;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Report {
    OneAccount,
    /// An account's balance, by its entry with the highest version.
    LastEntry,
    /// These compare all accounts with their entries: in a subquery, in a STABLE function, through
    /// a cursor, and in two statements of one transaction.
    Statement,
    Function,
    Cursor,
    Transaction,
}

const ACCOUNTS: &str = "select id, version, balance, points";

impl Client {
    pub(super) async fn report(&mut self, report: Report) -> Result {
        let (asked, id) = (self.now(), self.any_account());
        let by_subquery = "(select coalesce(sum(amount), 0) from entries where account = id)";
        let with = |turnover| format!("{ACCOUNTS}, {turnover} from accounts order by id");
        let rows = match report {
            Report::OneAccount => {
                let (column, offset) = self.random.pick(&[("id", 0), ("number", 1000)]);
                let query = format!("{ACCOUNTS} from accounts where {column} = $1");
                let found = self.account(sql(query, [id + offset])).await?;
                self.saw(asked, Vec::from_iter(found), false);
                return Ok(());
            }
            Report::LastEntry => {
                let query = "select account, version, balance from entries where account = $1 \
                             order by version desc limit 1";
                let rows = self.query(sql(query, [id])).await?;
                let unused = Account { id, version: 0, balance: None };
                self.saw(asked, vec![rows.first().map_or(unused, |row| Account::of(row))], false);
                return Ok(());
            }
            Report::Statement if self.random.percent(50) => self.with_workers().await?,
            Report::Statement => self.query(with(by_subquery)).await?,
            Report::Function => self.query(with("turnover(id)")).await?,
            Report::Cursor => {
                let turnover = self.random.pick(&[by_subquery, "turnover(id)"]);
                self.through_cursor(&with(turnover)).await?
            }
            Report::Transaction => self.in_two_statements().await?,
        };
        self.check_books(asked, &rows);
        Ok(())
    }

    /// Reads one account that must be there.
    pub(in crate::sql) async fn account(&mut self, query: Statement) -> Result<Option<Account>> {
        let rows = self.query(query).await?;
        self.require(rows.len() == 1, "snapshot", || format!("the account is {rows:?}"));
        Ok(rows.first().map(|row| Account::of(row)))
    }

    pub(super) async fn through_cursor(&mut self, query: &str) -> Result<Rows> {
        let is_held = self.random.percent(20);
        if is_held {
            self.query(format!("declare report cursor with hold for {query}")).await?;
        } else {
            self.query("begin").await?;
            self.query(format!("declare report cursor for {query}")).await?;
        }
        let mut rows = Rows::new();
        loop {
            let count = self.random.scaled(2..=40);
            let more = self.query(format!("fetch {count} from report")).await?;
            let is_last = more.len() < count;
            rows.extend(more);
            self.linger().await;
            if is_last {
                self.query(if is_held { "close report" } else { "commit" }).await?;
                return Ok(rows);
            }
        }
    }

    async fn with_workers(&mut self) -> Result<Rows> {
        let cost = self.random.pick(&[0, 1000]);
        self.query("begin").await?;
        self.query("set local debug_parallel_query = on").await?;
        self.query(format!("set local parallel_setup_cost = {cost}")).await?;
        let query = format!(
            "{ACCOUNTS}, coalesce(total, 0) from accounts left join \
             (select account, sum(amount) as total from entries group by 1) e on account = id order by id"
        );
        let rows = self.query(query).await?;
        self.query("commit").await?;
        Ok(rows)
    }

    async fn in_two_statements(&mut self) -> Result<Rows> {
        let level = self.random.pick(&["repeatable read", "serializable"]);
        self.query(format!("begin isolation level {level}")).await?;
        let mut rows = self.query(format!("{ACCOUNTS}, 0 from accounts order by id")).await?;
        for sum in self.query("select account, sum(amount) from entries group by 1").await? {
            rows.iter_mut().filter(|row| row[0] == sum[0]).for_each(|row| row[4] = sum[1]);
        }
        self.query("commit").await?;
        Ok(rows)
    }

    /// Each row has an account's id, version, balance and points, and the sum of its entries.
    pub(super) fn check_books(&self, asked: Time, rows: &Rows) {
        let (count, opening) = (self.workload.accounts, self.workload.opening_balance);
        let total = |column: usize| rows.iter().map(|row| row[column]).sum::<i64>();
        let adds_up = rows.len() == count && [total(2), total(3)] == [opening * count as i64; 2];
        self.require(adds_up, "money", || format!("the accounts are {rows:?}"));
        let odd = rows.iter().find(|row| row[2] != opening + row[4]);
        self.require(odd.is_none(), "snapshot", || format!("{odd:?} disagrees with its entries"));
        self.saw(asked, rows.iter().map(|row| Account::of(row)).collect(), true);
    }
}
