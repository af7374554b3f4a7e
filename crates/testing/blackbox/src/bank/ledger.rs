//! Transfers in every style of `benchmarks/ledger`, and reads of balances, also through functions.
//!
//! The style `Touched` writes no statement, so it has its own accounts: the fee accounts 5 to 8, and
//! the last quarter of the rest. A recorded transfer's request is its operation's id, and pgbench's are hashes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use super::client::{Client, role};
use super::judge::{Highest, Judge, count, demand};
use super::{Load, Request, Workload};
use crate::connection::{Connection, Rows};
use crate::history::{Answer, Operation};

pub const OPENING: i64 = 1_000_000_000;
pub const LARGEST_AMOUNT: i64 = 5000;
const FIRST_CUSTOMER: i64 = 9;

pub const WORKLOAD: Workload = Workload {
    kinds: &["Transfer", "Balance", "Total", "Send"],
    schema,
    roles: |load| {
        vec![
            role("transfer", transfer, load.bank_clients, 10),
            role("balance", balance, load.bank_clients / 2, 10),
            role("send", send, 3, 20),
            role(
                "total",
                |client| {
                    let variant = client.rng.usize(..TOTALS.len());
                    total(client, variant)
                },
                1,
                200,
            ),
        ]
    },
    books: &[
        ("accounts", "select id, balance::bigint, version from accounts"),
        (
            "transfers",
            "select id, case when request::text like '00000000-0000-0000-%' \
            then right(request::text, 12)::bigint else 0 end, src, dst, amount::bigint, fee::bigint from transfers",
        ),
        (
            "entries",
            "select account, version, transfer, amount::bigint, balance::bigint from entries",
        ),
        (
            "messages",
            "select coalesce(t.id, 0), case when m.request::text like '00000000-0000-0000-%' \
            then right(m.request::text, 12)::bigint else 0 end \
            from (select request from outbox union all select request from sent) m left join transfers t using (request)",
        ),
    ],
    check_books,
    check_reads,
};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Style {
    Journal,
    JournalHot,
    Orm,
    Outbox,
    Browse,
    Touched,
}

impl Style {
    pub(super) const ALL: [Style; 6] = [
        Style::Journal,
        Style::JournalHot,
        Style::Orm,
        Style::Outbox,
        Style::Browse,
        Style::Touched,
    ];

    /// Its customers, and the first of its four fee accounts.
    pub(super) fn accounts(self, accounts: i64) -> (RangeInclusive<i64>, i64) {
        let border = accounts * 3 / 4;
        if self == Style::Touched {
            (border + 1..=accounts, 5)
        } else {
            (FIRST_CUSTOMER..=border, 1)
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Transfer {
    pub style: Style,
    pub src: i64,
    pub dst: i64,
    pub amount: i64,
    pub fee: i64,
    pub fee_account: i64,
}

fn schema(load: &Load) -> String {
    let (benchmark, accounts) =
        (include_str!("../../../../../benchmarks/ledger/schema.sql"), load.accounts);
    format!(
        "{benchmark}
        delete from outbox;
        insert into accounts (id, number, balance) select g, md5(g::text), {OPENING} from generate_series(1, {accounts}) g;
        create function last_line(bigint) returns bigint stable language sql
            as 'select coalesce((select version from entries where account = $1 order by version desc limit 1), 0)';
        create function total_of(remainder int) returns numeric stable language plpgsql
            as $$ begin return (select sum(balance) from accounts where id % 2 = remainder); end $$;
        create function balances_of(remainder int) returns setof numeric stable language plpgsql
            as $$ begin return query select balance from accounts where id % 2 = remainder; end $$;"
    )
}

fn transfer(client: &mut Client) {
    let rng = &mut client.rng;
    let style = Style::ALL[rng.usize(..Style::ALL.len())];
    let (customers, first_fee_account) = style.accounts(client.load.accounts);
    let (first, last) = customers.into_inner();
    // Half of the transfers are among a few customers, so that they meet each other and the readers.
    let count = if rng.bool() { (last - first).min(30) } else { last - first };
    let src = first + rng.i64(0..count);
    let dst = first + (src - first + rng.i64(1..count)) % count;
    let (fee, fee_account) = match style {
        Style::JournalHot => (1, 1),
        _ => (rng.i64(1..=50) * i64::from(rng.u8(..5) == 0), first_fee_account + rng.i64(0..4)),
    };
    let transfer =
        Transfer { style, src, dst, amount: rng.i64(1..=LARGEST_AMOUNT), fee, fee_account };
    client
        .operation(Request::Transfer(transfer), |connection, id, _| post(connection, id, transfer));
}

fn post(connection: &mut Connection, id: i64, transfer: Transfer) -> Result<Rows, Answer> {
    let Transfer { style, src, dst, amount, fee, fee_account } = transfer;
    let request = format!("'00000000-0000-0000-0000-{id:012}'");
    let terms = format!("{request}, {src}, {dst}, {amount}, {fee}");
    let call = format!("select post({terms}, {fee_account})");
    let insert = format!("insert into transfers (request, src, dst, amount, fee) values ({terms})");
    let mut gains = [(src, -amount - fee), (dst, amount)];
    gains.sort_unstable();
    match style {
        Style::Journal | Style::JournalHot => connection.commit(&call),
        Style::Browse => {
            connection.query(&format!(
                "select e.amount, t.at from entries e join transfers t on t.id = e.transfer \
                 where e.account = {src} order by e.version desc limit 10"
            ))?;
            connection.commit(&call)
        }
        Style::Outbox => {
            connection.pipeline(&[call, format!("insert into outbox (request) values ({request})")])
        }
        Style::Touched => {
            let gains = gains.into_iter().chain([(fee_account, fee)]).filter(|it| it.1 != 0);
            let updates = gains.map(|(account, gain)| format!(
                "update accounts set balance = balance + {gain}, updated_at = now() where number = md5('{account}')"
            ));
            let script =
                ["begin".into(), insert].into_iter().chain(updates).chain(["commit".into()]);
            connection.pipeline(&Vec::from_iter(script))
        }
        Style::Orm => {
            connection.query("begin")?;
            let mut rows = Vec::new();
            for (account, _) in gains {
                rows.push(connection.row(&format!("select balance::bigint, version from accounts where id = {account} for no key update"))?);
            }
            let [posted] = connection.row(&(insert + " returning id"))?;
            for ((account, gain), [balance, version]) in gains.into_iter().zip(rows) {
                let (balance, version) = (balance + gain, version + 1);
                connection.query(&format!("update accounts set balance = {balance}, version = {version} where id = {account}"))?;
                connection.query(&format!(
                    "insert into entries values ({account}, {version}, {posted}, {gain}, {balance})"
                ))?;
            }
            if fee > 0 {
                connection.query(&format!("select enter({fee_account}, {posted}, {fee})"))?;
            }
            connection.commit("commit").map(|_| vec![vec![posted]])
        }
    }
}

fn send(client: &mut Client) {
    client.ask(Request::Send,
        "with taken as (delete from outbox where id = (select id from outbox order by id limit 1 for update skip locked) \
         returning request) insert into sent select request from taken");
}

const LAST_LINES: [&str; 3] = [
    "version",
    "last_line(id)",
    "(select coalesce(max(version), 0) from entries where account = a.id)",
];

fn balance(client: &mut Client) {
    let rng = &mut client.rng;
    let account = [1, 2, FIRST_CUSTOMER + rng.i64(0..=20)][rng.usize(..3)];
    let (is_by_number, variant) = (rng.bool(), rng.usize(..LAST_LINES.len()));
    let filter =
        if is_by_number { format!("number = md5('{account}')") } else { format!("id = {account}") };
    let sql = format!(
        "select version, balance::bigint, {} from accounts a where {filter}",
        LAST_LINES[variant]
    );
    client.ask(Request::Balance { account, is_by_number, variant }, &sql);
}

const TOTALS: [&str; 4] = [
    "select sum(balance)::bigint from accounts",
    "select (total_of(0) + total_of(1))::bigint",
    "select sum(b)::bigint from (select balances_of(0) b union all select * from balances_of(1)) halves",
    "select sum(half)::bigint from (values (total_of(0)), (total_of(1))) halves (half)",
];

pub fn total(client: &mut Client, variant: usize) {
    client.ask(Request::Total { variant }, TOTALS[variant]);
}

pub fn all_the_money(judge: &Judge) -> i64 {
    OPENING * judge.table::<0>("accounts").len() as i64
}

fn sent<'a>(judge: &Judge<'a>) -> BTreeMap<i64, (&'a Operation, Transfer)> {
    let transfers =
        judge.requests("Transfer").into_iter().filter_map(|(operation, request)| match request {
            Request::Transfer(transfer) => Some((operation.id, (operation, transfer))),
            _ => None,
        });
    transfers.collect()
}

fn check_books(judge: &mut Judge) {
    let (sent, transfers) = (sent(judge), judge.table::<6>("transfers"));
    let (accounts, entries) = (judge.table::<3>("accounts"), judge.table::<5>("entries"));
    let requests: Vec<_> =
        transfers.iter().map(|it| it[1]).filter(|&request| request != 0).collect();
    judge.check_outcomes(judge.all("Transfer"), requests.iter().copied());
    let surged = count(transfers.iter().map(|it| it[4]));
    for run in &judge.history.surges {
        let found = surged.get(&run.amount).copied().unwrap_or(0);
        let is_whole = found >= run.acknowledged || !judge.books.must_have(run.end);
        demand!(judge, is_whole, Durable, "only {found} transfers are there of pgbench's {run:?}");
    }

    let border = accounts.len() as i64 * 3 / 4;
    let (mut lines, mut gains) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, i64>::new());
    for &[account, _, posted, amount, _] in &entries {
        lines.entry(posted).or_default().push((account.max(FIRST_CUSTOMER - 1), amount));
    }
    for row @ &[posted, request, src, dst, amount, fee] in &transfers {
        if let Some((operation, asked)) = sent.get(&request) {
            let was_told = operation.is_done() && asked.style != Style::Touched;
            let is_same = [asked.src, asked.dst, asked.amount, asked.fee] == row[2..]
                && (!was_told || operation.rows_shown() == [posted]);
            demand!(judge, is_same, Atomic, "{operation:?} was stored as {row:?}");
        }
        *gains.entry(src).or_default() -= amount + fee;
        *gains.entry(dst).or_default() += amount;
        let mut wanted = vec![(src, -amount - fee), (dst, amount)];
        wanted.extend((fee != 0).then_some((FIRST_CUSTOMER - 1, fee)));
        wanted.retain(|_| src <= border);
        let mut found = lines.remove(&posted).unwrap_or_default();
        wanted.sort_unstable();
        found.sort_unstable();
        demand!(judge, found == wanted, Atomic, "transfer {posted} has the lines {found:?}");
    }
    for posted in lines.keys() {
        demand!(judge, false, Atomic, "transfer {posted} has lines, but is not there");
    }

    let mut latest = BTreeMap::new();
    for [account, version, _, amount, after] in entries {
        let before = latest.insert(account, (version, after)).unwrap_or((0, OPENING));
        demand!(
            judge,
            (version - 1, after - amount) == before,
            Atomic,
            "line {version} of account {account} follows {before:?}"
        );
    }
    for &[account, amount, version] in &accounts {
        let adds_up =
            account < FIRST_CUSTOMER || amount == OPENING + gains.get(&account).unwrap_or(&0);
        demand!(judge, adds_up, Atomic, "account {account} has {amount}");
        let agrees = latest.get(&account).is_none_or(|&line| line == (version, amount));
        demand!(judge, agrees, Atomic, "account {account} differs from its last line");
    }
    let money: i64 = accounts.iter().map(|it| it[1]).sum();
    demand!(judge, money == all_the_money(judge), Atomic, "money was made or lost");

    for (posted, count) in count(judge.column("messages", 0)) {
        demand!(judge, count == 1 && posted != 0, Queue, "transfer {posted} has {count} messages");
    }
    let announces = |request: &i64| sent.get(request).is_some_and(|it| it.1.style == Style::Outbox);
    let announced: BTreeSet<_> = requests.into_iter().filter(announces).collect();
    let found = judge.column("messages", 1).into_iter().filter(|&request| request != 0).collect();
    for request in announced.symmetric_difference(&found) {
        demand!(judge, false, Queue, "the message of {request} is amiss");
    }
}

fn check_reads(judge: &mut Judge) {
    let sent = sent(judge);
    let poster = |[posted, request]: [i64; 2]| Some((posted, sent.get(&request)?.0));
    let posted_by: BTreeMap<_, _> =
        judge.table("transfers").into_iter().filter_map(poster).collect();
    judge.check_order(posted_by.iter().map(|(&posted, &operation)| (operation, posted)).collect());

    let (mut lines, mut known) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
    for [account, version, posted, _, after] in judge.table("entries") {
        let writer = posted_by.get(&posted).copied();
        lines.insert((account, version), (after, writer));
        known
            .entry(account)
            .or_default()
            .extend(writer.filter(|it| it.is_done()).map(|it| (it.end, version)));
    }
    let reads =
        judge.answers::<3>("Balance").into_iter().filter_map(
            |(read, request, row)| match request {
                Request::Balance { account, .. } => Some((read, account, row)),
                _ => None,
            },
        );
    let reads = Vec::from_iter(reads);
    for &(read, account, [version, ..]) in &reads {
        known.entry(account).or_default().push((read.end, version));
    }
    let known: BTreeMap<_, _> =
        known.into_iter().map(|(account, it)| (account, Highest::of(it))).collect();
    for (read, account, [version, amount, last_line]) in reads {
        let least = known[&account].before(read.start);
        demand!(judge, version >= least, Fresh, "{read:?} should see version {least}");
        let line =
            lines.get(&(account, version)).copied().or((version == 0).then_some((OPENING, None)));
        let was_committed = line.is_some_and(|(after, writer)| {
            after == amount && writer.is_none_or(|it| it.start <= read.end)
        });
        demand!(judge, was_committed, NoDirtyRead, "{read:?} saw what was not committed");
        demand!(judge, last_line == version, Consistent, "{read:?} saw two moments");
    }
    let money = all_the_money(judge);
    for (read, _, [total]) in judge.answers("Total") {
        demand!(judge, total == money, Consistent, "{read:?} saw part of a transfer");
    }
}
