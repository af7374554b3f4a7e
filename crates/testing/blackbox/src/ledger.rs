//! The SQL of each request.

use std::time::Duration;

use crate::connection::{Connection, Rows};
use crate::history::{
    ACCOUNTS, Answer, Books, COUNTERS, POOR_ACCOUNTS, Request, SchemaChange, Style, TOKENS,
    Transfer, opening_balance,
};
use crate::recorder::Load;
use crate::{journal, races};

/// Counters and guards are this many rows apart, so that each has a page to itself.
pub const SPACING: i64 = 100;

/// Three such rows fill a page.
const ARCHIVED: &str = "repeat(md5(id::text), 70)";
const ROWS_PER_COMMIT: usize = 2000;

pub fn create(connection: &mut Connection, load: &Load) -> Result<(), Answer> {
    let archived_rows = load.archived_rows;
    connection.commit(include_str!("schema.sql"))?;
    let (poor, rich) = (opening_balance(0), opening_balance(POOR_ACCOUNTS));
    let balance = format!("CASE WHEN i < {POOR_ACCOUNTS} THEN {poor} ELSE {rich} END");
    for (table, columns, count) in [
        ("accounts", format!("i, {balance}"), ACCOUNTS),
        ("counters", "i, 0".into(), COUNTERS * SPACING),
        ("guards", "i, 1".into(), 2 * SPACING),
        ("tokens", "-1 - i, i, i".into(), TOKENS),
    ] {
        connection.commit(&format!(
            "INSERT INTO audit_{table} SELECT {columns}, repeat(md5(i::text), 12) \
             FROM generate_series(0, {count} - 1) AS i"
        ))?;
    }
    for first in (1..=archived_rows).step_by(ROWS_PER_COMMIT) {
        let last = archived_rows.min(first + ROWS_PER_COMMIT as i64 - 1);
        connection.commit(&format!(
            "INSERT INTO audit_archive SELECT id, {ARCHIVED} FROM generate_series({first}, {last}) AS id"
        ))?;
    }
    if load.journal_clients > 0 {
        journal::create(connection)?;
    }
    if load.indexed_balances {
        connection.commit("CREATE INDEX ON audit_wallets (balance)")?;
    }
    races::create(connection)
}

pub fn perform(connection: &mut Connection, id: i64, request: Request) -> Result<Rows, Answer> {
    match request {
        Request::Transfer(transfer, style, _) => post(connection, id, transfer, style),
        Request::ReadCounter(counter) => {
            let row = counter * SPACING;
            connection.commit(&format!("SELECT tally FROM audit_counters WHERE id = {row}"))
        }
        Request::Find(id) => {
            let rows = connection.commit(&format!("SELECT 1 FROM audit_transfers WHERE id = {id}"));
            Ok(vec![vec![rows?.len() as i64]])
        }
        Request::Snapshot { account, is_one_statement } => {
            snapshot(connection, account, is_one_statement)
        }
        Request::Claim(key) => {
            connection.commit(&format!("INSERT INTO audit_claims VALUES ({key}, {id})"))
        }
        Request::MoveToken(token) => connection.commit(&format!(
            "UPDATE audit_tokens SET id = {id}, place = {id} % 997 WHERE token = {token}"
        )),
        Request::Batch { rows, is_copy: true } => {
            let lines: String = (1..=rows).map(|line| format!("{id}\t{line}\n")).collect();
            connection.copy("COPY audit_batches FROM STDIN", &lines)
        }
        Request::Batch { rows, is_copy: false } => connection.commit(&format!(
            "INSERT INTO audit_batches SELECT {id}, i FROM generate_series(1, {rows}) AS i"
        )),
        Request::ChangeSchema(change) => change_schema(connection, id, change),
        Request::Bump { pair, is_pipeline } => races::bump(connection, id, pair, is_pipeline),
        Request::ReadSide { pair, side } => races::read_side(connection, pair, side),
        Request::ReadPair { pair, is_one_statement } => {
            races::read_pair(connection, pair, is_one_statement)
        }
        Request::UseKey { key, is_upsert } => races::use_key(connection, id, key, is_upsert),
        Request::Turn(queue) => races::turn(connection, id, queue),
        Request::ScanQueue(queue, scan) => races::scan(connection, queue, scan),
        Request::Journal(request) => journal::perform(connection, id, request),
        Request::Bank(_) | Request::Standby(_) => unreachable!("the bank has its own clients"),
        Request::SwapGuard(guard) => {
            connection.query("BEGIN ISOLATION LEVEL SERIALIZABLE")?;
            let both = format!("SELECT sum(on_duty) FROM audit_guards WHERE id IN (0, {SPACING})");
            let seen = value(connection, &both)?;
            let (on_duty, row) = (i64::from(seen < 2), guard * SPACING);
            connection
                .query(&format!("UPDATE audit_guards SET on_duty = {on_duty} WHERE id = {row}"))?;
            connection.commit("COMMIT").map(|_| vec![vec![seen]])
        }
    }
}

fn change_schema(
    connection: &mut Connection,
    id: i64,
    change: SchemaChange,
) -> Result<Rows, Answer> {
    let drop = "DROP INDEX IF EXISTS audit_by_src";
    let index = "IF NOT EXISTS audit_by_src ON audit_transfers (src, id)";
    let rewrite = |table| {
        format!("ALTER TABLE {table} ALTER padding TYPE text USING repeat(md5('{id}'), 12)")
    };
    let sql = match change {
        SchemaChange::RebuildIndex => format!("{drop}; CREATE INDEX {index}"),
        SchemaChange::RebuildIndexOnline => {
            connection.commit(drop)?;
            format!("CREATE INDEX CONCURRENTLY {index}")
        }
        SchemaChange::RewriteAccounts => rewrite("audit_accounts"),
        SchemaChange::RewriteTokens => rewrite("audit_tokens"),
    };
    connection.commit(&sql)
}

fn post(
    connection: &mut Connection,
    id: i64,
    transfer: Transfer,
    style: Style,
) -> Result<Rows, Answer> {
    let Transfer { from, to, amount, counter } = transfer;
    let values = format!("{id}, {from}, {to}, {amount}, {counter}");
    let insert = format!("INSERT INTO audit_transfers VALUES ({values})");
    let mut changes = [
        ("audit_accounts", "balance", from, -amount),
        ("audit_accounts", "balance", to, amount),
        ("audit_counters", "tally", counter * SPACING, 1),
    ];
    if style != Style::Crossing {
        changes.sort();
    }
    let [first, second, third] = changes.map(|(table, column, row, change)| {
        let (sign, size) = (if change < 0 { '-' } else { '+' }, change.abs());
        format!("UPDATE {table} SET {column} = {column} {sign} {size} WHERE id = {row}")
    });
    let script = ["BEGIN".into(), first, second, insert.clone(), third, "COMMIT".into()];
    match style {
        Style::Function => return connection.commit(&format!("SELECT audit_transfer({values})")),
        Style::Pipeline => return connection.pipeline(&script),
        Style::Halves => {
            connection.send_together(&script[..3])?;
            return connection.pipeline(&script[3..]);
        }
        Style::Resumed => {
            let (table, column, row, change) = changes[0];
            connection.query("BEGIN")?;
            let read = format!("SELECT {column} FROM {table} WHERE id = {row} FOR UPDATE");
            let new = value(connection, &read)? + change;
            let write = format!("UPDATE {table} SET {column} = {new} WHERE id = {row}");
            return connection.pipeline(&[&[write], &script[2..]].concat());
        }
        Style::Interactive | Style::Crossing | Style::RolledBack => {
            for (position, sql) in script[..5].iter().enumerate() {
                connection.query(sql)?;
                if style == Style::Crossing && position == 1 {
                    std::thread::sleep(Duration::from_millis(30));
                }
            }
        }
        Style::ForUpdate | Style::RepeatableRead => {
            let (begin, locking) = match style {
                Style::ForUpdate => ("BEGIN", "FOR UPDATE"),
                _ => ("BEGIN ISOLATION LEVEL REPEATABLE READ", ""),
            };
            connection.query(begin)?;
            connection.query(&insert)?;
            for (table, column, row, change) in changes {
                let read = format!("SELECT {column} FROM {table} WHERE id = {row} {locking}");
                let new = value(connection, &read)? + change;
                connection
                    .query(&format!("UPDATE {table} SET {column} = {new} WHERE id = {row}"))?;
            }
        }
    }
    match style {
        Style::RolledBack => connection.query("ROLLBACK"),
        _ => connection.commit("COMMIT"),
    }
}

/// In the order of `Totals`. Adding zero to a column keeps its index from being used.
fn snapshot(
    connection: &mut Connection,
    account: i64,
    is_one_statement: bool,
) -> Result<Rows, Answer> {
    let amounts = "SELECT coalesce(sum(amount), 0) FROM audit_transfers WHERE";
    let queries = [
        "SELECT sum(balance) FROM audit_accounts".to_owned(),
        format!("SELECT min(balance) FROM audit_accounts WHERE id < {POOR_ACCOUNTS}"),
        "SELECT sum(tally) FROM audit_counters".to_owned(),
        "SELECT count(*) FROM audit_transfers".to_owned(),
        format!("SELECT balance FROM audit_accounts WHERE id = {account}"),
        format!("{amounts} src = {account}"),
        format!("{amounts} src + 0 = {account}"),
        format!("{amounts} dst = {account}"),
        "SELECT count(token) FROM audit_tokens WHERE place BETWEEN 0 AND 999".to_owned(),
        "SELECT count(token) FROM audit_tokens".to_owned(),
    ];
    if is_one_statement {
        return connection.commit(&format!("SELECT ({})", queries.join("), (")));
    }
    connection.query("BEGIN ISOLATION LEVEL REPEATABLE READ")?;
    let values = queries.iter().map(|sql| value(connection, sql)).collect::<Result<_, _>>()?;
    connection.commit("COMMIT").map(|_| vec![values])
}

pub fn read_books(connection: &mut Connection, load: &Load) -> Result<Books, Answer> {
    connection.query("BEGIN ISOLATION LEVEL REPEATABLE READ")?;
    let mut pairs = |sql: &str| -> Result<_, Answer> {
        Ok(connection.query(sql)?.iter().map(|row| (row[0], row[1])).collect())
    };
    let balances = pairs("SELECT id, balance FROM audit_accounts ORDER BY id")?;
    let claims = pairs("SELECT key, operation FROM audit_claims")?;
    let batches = pairs("SELECT operation, count(*) FROM audit_batches GROUP BY operation")?;
    let counters = pairs(&format!(
        "SELECT id / {SPACING}, tally FROM audit_counters WHERE id % {SPACING} = 0 ORDER BY id"
    ))?;
    let rows =
        connection.query("SELECT id, drawn, src, dst, amount, counter FROM audit_transfers")?;
    let transfers = rows.iter().map(|row| {
        (row[0], row[1], Transfer { from: row[2], to: row[3], amount: row[4], counter: row[5] })
    });
    let by_index = format!("SELECT id FROM audit_transfers WHERE src BETWEEN 0 AND {ACCOUNTS}");
    let transfers_by_index = connection.query(&by_index)?.concat();
    let intact = format!("SELECT count(*) FROM audit_archive WHERE padding = {ARCHIVED}");
    let mut books = Books {
        journal: (load.journal_clients > 0).then(|| journal::read_books(connection)).transpose()?,
        archive: (load.archived_rows, value(connection, &intact)?),
        balances,
        counters,
        transfers: transfers.collect(),
        transfers_by_index,
        claims,
        batches,
        ..Books::default()
    };
    races::read_books(connection, &mut books)?;
    connection.commit("COMMIT").map(|_| books)
}

pub fn value(connection: &mut Connection, sql: &str) -> Result<i64, Answer> {
    connection.row(sql).map(|[value]| value)
}
