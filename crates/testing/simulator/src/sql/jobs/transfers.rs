//! One transfer, spelt in the ways that applications spell it, and the queue of its messages.

use tidepool_base::Shortcut;

use crate::sql::client::{Client, Result};
use crate::sql::connection::{NULL, Reply, Rows, Statement, sql};
use crate::sql::history::{Account, Deed, Leg, Outcome};
use crate::time::Time;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Style {
    /// These four write an entry for each leg, with the version and the balance that it left.
    Function,
    Pipeline,
    Interactive,
    /// Locks the accounts, computes in the application, and writes back.
    ReadThenWrite,
    /// These three move points, and read nothing.
    BlindFunction,
    BlindPipeline,
    BlindInteractive,
}

/// Functions that post alike. On a crowded account, all but the first must be rehearsed.
const SPELLINGS: [&str; 5] = ["post", "post_computed", "post", "post_listed", "post_joined"];

impl Client {
    pub(super) async fn transfer(&mut self, style: Style) -> Result {
        use Style::*;
        self.expected = &["23514"];
        let (legs, has_entries) =
            (self.draw_legs(), matches!(style, Function | Pipeline | Interactive | ReadThenWrite));
        let leaves_message = self.random.percent(self.workload.message_percent);
        let request =
            self.intend(Deed::Transfer { legs: legs.clone(), has_entries, leaves_message });

        let record = match Shortcut::GuardedInserts.is_on() && request % 2 == 0 {
            true => {
                "insert into transfers (request, src, dst) select $1::bigint, $2::int, $3::int \
                 where not exists (select from transfers where request = $1)"
            }
            false => "insert into transfers (request, src, dst) values ($1, $2, $3)",
        };
        let record = sql(record, [request, legs[0].account, legs[1].account]);
        let mut statements = match style {
            Function => vec![call(SPELLINGS[request as usize % SPELLINGS.len()], request, &legs)],
            BlindFunction => vec![call("reward", request, &legs)],
            Pipeline | Interactive => legs.iter().map(|leg| enter(request, leg)).collect(),
            BlindPipeline | BlindInteractive => legs.iter().map(|it| self.add_points(it)).collect(),
            ReadThenWrite => self.lock_and_compute(request, &legs).await?,
        };
        let mut updated = if style == BlindFunction { legs.len() } else { 0 };
        if !matches!(style, Function | BlindFunction) {
            // As in payday, the fee may come after the id.
            let last =
                if style == BlindPipeline && request % 2 == 0 { 2 } else { statements.len() };
            let place = self.random.pick(&[0, last]);
            statements.insert(place, record);
            updated = place.min(legs.len());
        }
        self.world.with(|world| world.sql.history.late_draws.insert(request, updated));
        if leaves_message {
            // An urgent message goes in behind the head of the queue, where workers have been.
            statements.push(match self.random.percent(20) {
                true => sql("insert into outbox values ($1, $2)", [-request, request]),
                false => sql("insert into outbox (request) values ($1)", [request]),
            });
        }

        let mut rest = &statements[..];
        if matches!(style, Interactive | BlindInteractive) {
            self.begin().await?;
            let one_by_one;
            (one_by_one, rest) = rest.split_at(self.random.between(1..=rest.len()));
            for statement in one_by_one {
                let asked = self.now();
                let reply = self.send(std::slice::from_ref(statement)).await;
                self.note_versions(request, &legs, asked, &reply);
                reply.failure.map_or(Ok(()), Err)?;
                reply.results.iter().flatten().for_each(|row| self.note_hold(request, row[0]));
            }
        }
        let mut rest = rest.to_vec();
        if !self.connection()?.is_in_transaction && self.random.percent(50) {
            rest.insert(0, "begin".into());
            rest.push("commit".into());
        } else if self.connection()?.is_in_transaction {
            rest.push("commit".into());
        }
        let asked = self.now();
        let reply = self.commit(request, &rest).await;
        self.note_versions(request, &legs, asked, &reply);
        reply.failure.map_or(Ok(()), Err)?;
        let by_request = "transfers where request = $1".to_owned();
        let mut ways =
            vec![format!("transfers where id = (select id from {by_request})"), by_request];
        let entered = legs.iter().filter(|_| has_entries);
        ways.extend(
            entered.map(|leg| format!("entries where account = {} and request = $1", leg.account)),
        );
        self.read_back(request, &ways).await
    }

    /// Now and then with no memory, so that the transaction spills its locks and writes as intents.
    async fn begin(&mut self) -> Result {
        self.query("begin").await?;
        // The checks of turns need each transfer in one record.
        if self.random.percent(15) && self.workload.increments != "lazy" {
            self.query("set local tidepool.transaction_memory = 0").await?;
        }
        Ok(())
    }

    /// In the order of their accounts, so that transfers never deadlock.
    pub(super) fn draw_legs(&mut self) -> Vec<Leg> {
        let collector = self.workload.accounts as i64;
        let first = self.up_to(self.workload.accounts - 2);
        let second = first + self.up_to((collector - 1 - first) as usize);
        let fee = i64::from(self.random.percent(self.workload.fee_percent));
        let amount = self.up_to(self.workload.most_transferred);
        let mut legs = match self.random.below(20) {
            0 => vec![(first, amount), (collector, -amount)],
            1..=10 => vec![(first, -amount - fee), (second, amount), (collector, fee)],
            _ => vec![(first, amount), (second, -amount - fee), (collector, fee)],
        };
        legs.retain(|&(_, amount)| amount != 0);
        legs.into_iter().map(|(account, amount)| Leg { account, amount, version: None }).collect()
    }

    fn add_points(&mut self, leg: &Leg) -> Statement {
        let touch = self.random.pick(&["", "", ", updated_at = now()"]);
        let (column, offset) = self.random.pick(&[("id", 0), ("id", 0), ("number", 1000)]);
        let text = format!("update accounts set points = points + $1{touch} where {column} = $2");
        sql(text, [leg.amount, leg.account + offset])
    }

    async fn lock_and_compute(&mut self, request: i64, legs: &[Leg]) -> Result<Vec<Statement>> {
        self.begin().await?;
        let mut statements = Vec::new();
        for &Leg { account, amount, .. } in legs {
            let lock = "select id, version, balance from accounts where id = $1 for no key update";
            let asked = self.now();
            let Some(found) = self.account(sql(lock, [account])).await? else { continue };
            self.saw(asked, vec![found], false);
            self.note_hold(request, account);
            let (version, balance) = (found.version + 1, found.balance.unwrap_or(0) + amount);
            let update = "update accounts set version = $2, balance = $3 where id = $1";
            statements.push(sql(update, [account, version, balance]));
            let insert = "insert into entries values ($1, $2, $3, $4, $5)";
            statements.push(sql(insert, [account, version, request, amount, balance]));
        }
        Ok(statements)
    }

    fn note_hold(&self, request: i64, account: i64) {
        let hold = (request, self.now());
        self.world.with(|world| world.sql.history.holds.entry(account).or_default().push(hold));
    }

    /// A new version tells of the one before, which another transaction wrote. So that one must be
    /// committed for good, whatever becomes of this.
    fn note_versions(&mut self, request: i64, legs: &[Leg], asked: Time, reply: &Reply) {
        for row in reply.results.iter().flatten() {
            let (id, version, balance) = match row[..] {
                [id, version, balance] => (id, version, Some(balance)),
                [0] => continue,
                [version] => (legs[0].account, version, None),
                _ => unreachable!("no statement of a transfer returns {row:?}"),
            };
            self.require(version != NULL, "atomic", || format!("{request} was there already"));
            let index = legs.iter().position(|leg| leg.account == id).expect("it has that leg");
            let balance = balance.map(|balance| balance - legs[index].amount);
            self.saw(asked, vec![Account { id, version: version.max(1) - 1, balance }], false);
            self.amend(request, |write| {
                let Deed::Transfer { legs, .. } = &mut write.deed else { unreachable!() };
                legs[index].version = Some(version);
            });
        }
    }

    pub(super) async fn deliver(&mut self) -> Result {
        let delivery = self.intend(Deed::Deliver { message: None });
        let is_sifted = Shortcut::SiftedQueues.is_on() && delivery % 2 == 0;
        let oldest = format!(
            "select id from outbox {}order by id limit 1 for update skip locked",
            if is_sifted { "where request >= 0 " } else { "" }
        );
        let take = format!(
            "with taken as (delete from outbox where id = ({oldest}) returning request) \
             insert into sent select $1, request from taken returning request"
        );
        let take = sql(take, [delivery]);
        let note = |client: &Client, rows: Option<&Rows>| {
            let message = rows.and_then(|rows| Some(rows.first()?[0]));
            client.amend(delivery, |write| write.deed = Deed::Deliver { message });
        };
        if self.random.percent(70) {
            let reply = self.commit(delivery, &[take]).await;
            note(self, reply.results.first());
            return reply.failure.map_or(Ok(()), Err);
        }
        let results = self.run_all(&["begin".into(), take]).await?;
        note(self, results.last());
        if self.random.percent(20) {
            self.amend(delivery, |write| write.outcome = Outcome::Failed);
            return self.query("rollback").await.map(drop);
        }
        self.commit(delivery, &["commit".into()]).await.failure.map_or(Ok(()), Err)
    }
}

fn call(function: &str, request: i64, legs: &[Leg]) -> Statement {
    let leg = |index: usize| legs.get(index).map_or((0, 0), |leg| (leg.account, leg.amount));
    let ((a, to_a), (b, to_b), (c, to_c)) = (leg(0), leg(1), leg(2));
    sql(
        format!("select {function}($1, $2, $3, $4, $5, $6, $7)"),
        [request, a, to_a, b, to_b, c, to_c],
    )
}

fn enter(request: i64, leg: &Leg) -> Statement {
    let text = "with after as (update accounts set balance = balance + $3::bigint, \
                version = version + 1 where id = $2 returning id, version, balance) \
                insert into entries select id, version, $1, $3::bigint, balance from after \
                returning account, version, balance";
    sql(text, [request, leg.account, leg.amount])
}
