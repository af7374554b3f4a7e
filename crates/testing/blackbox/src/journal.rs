//! A second ledger, which reads the hot rows that it writes: each entry has its wallet's version
//! and balance, and an id from an ordered sequence. An outbox and a big transaction run beside it.
//!
//! Every row that a request is answered with is a [`Sighting`], or else a job.

use std::ops::Range;
use std::thread::sleep;
use std::time::Duration;

use fastrand::Rng;
use serde::{Deserialize, Serialize};

use crate::connection::{Connection, Rows};
use crate::history::Answer;

pub const WALLETS: i64 = 3000;
/// These are always close to being overdrawn, and pay only each other.
pub const POOR: Range<i64> = 0..4;
/// Only [`Style::Lingering`] uses these, if anyone does.
const LINGERED: Range<i64> = 4..10;
const BUSY: Range<i64> = 1500..1512;
/// These come last, so that everyone locks in the order of the ids.
const FEES: Range<i64> = WALLETS - 2..WALLETS;

pub fn opening_balance(wallet: i64) -> i64 {
    if POOR.contains(&wallet) { 10 } else { 1_000_000_000_000 }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Request {
    Post(Posting, Style),
    /// Counts a touch in each wallet, which it names by its number, and reads nothing.
    Touch([i64; 2]),
    /// Reads two wallets with one statement.
    Look([i64; 2]),
    /// Reads a wallet's version from its entries, and its balance from its row.
    Statement(i64),
    /// Moves the oldest free job from the outbox, with SKIP LOCKED.
    Take,
    /// Counts a sweep in every wallet, with too little memory not to spill.
    Sweep {
        commits: bool,
    },
}

/// What each of three wallets gains, in the order of their ids. The amounts vary so widely that a
/// balance tells which history led to it.
pub type Posting = [(i64, i64); 3];

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Style {
    Function,
    /// The same, and it leaves a job in the outbox.
    Outbox,
    Pipeline,
    /// All statements in one simple query.
    Script,
    /// A pipeline that divides by zero just before its COMMIT.
    Failing,
    /// A pipeline, and then COMMIT after a round trip.
    Open,
    /// Locks, computes and writes back, and waits for every answer.
    Orm,
    /// The same, but it holds its locks for so many milliseconds, and so through other nodes' deaths.
    Lingering(u64),
    /// A function that locks each wallet, computes, and writes it back.
    Computed,
    /// A function that first locks all three with `IN (...) FOR UPDATE`.
    Listed,
    /// One UPDATE, joined to the legs.
    Joined,
    /// One statement, with an UPDATE for each wallet.
    Parts,
    Upsert,
}

/// A wallet as a client was shown it. A posting is shown it as it was before the posting.
#[derive(Clone, Copy, Debug)]
pub struct Sighting {
    pub wallet: i64,
    pub version: i64,
    pub balance: i64,
    pub sweeps: i64,
}

impl Sighting {
    pub fn of(row: &[i64]) -> Option<Sighting> {
        let &[wallet, version, balance, sweeps] = row else { return None };
        Some(Sighting { wallet, version, balance, sweeps })
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub wallet: i64,
    pub version: i64,
    pub operation: i64,
    pub balance: i64,
    pub id: i64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Books {
    /// Each one's id, version, balance, sweeps and touches, in order.
    pub wallets: Vec<Vec<i64>>,
    /// Every posting, touch and sweep.
    pub operations: Vec<i64>,
    /// In the order of wallet and version.
    pub entries: Vec<Entry>,
    pub outbox: Vec<i64>,
    /// Each job, and the operation that took it.
    pub sent: Vec<(i64, i64)>,
}

/// On the fast path no posting waits for its client or fails on purpose, so chains grow long.
pub fn choose(rng: &mut Rng, keeps_to_fast_path: bool) -> Request {
    let fees = rng.i64(FEES).min(rng.i64(FEES));
    let kind = match rng.u8(..100) {
        ..4 => POOR,
        4..20 => BUSY,
        _ => POOR.end..FEES.start,
    };
    let low = rng.i64(kind.start..kind.end - 1);
    let high = rng.i64(low + 1..kind.end);
    let (gain, fee) = match kind == POOR {
        true => (rng.i64(-9..=9), 0),
        false => (rng.i64(-999_999..=999_999), rng.i64(1..=999_999)),
    };
    let style = match rng.u16(..if keeps_to_fast_path { 980 } else { 1000 }) {
        ..30 => return Request::Touch([low, fees]),
        30..90 => return Request::Look([low, if rng.bool() { high } else { fees }]),
        90..150 => return Request::Statement(if rng.bool() { low } else { fees }),
        150..260 => return Request::Take,
        260..370 => Style::Outbox,
        370..700 => Style::Function,
        700..900 => Style::Pipeline,
        900..980 => Style::Script,
        980..990 => Style::Failing,
        990..995 => Style::Open,
        _ => Style::Orm,
    };
    Request::Post([(low, gain - fee), (high, -gain), (fees, fee)], style)
}

/// Like [`choose`], but most postings are written in ways that must be rehearsed. All but `fee_percent`
/// of them get a third wallet that is not hot. Few have further busy wallets, since those set the pace.
pub fn choose_spelled(rng: &mut Rng, keeps_to_fast_path: bool, fee_percent: u8) -> Request {
    use Style::*;
    let (mut posting, style) = loop {
        match choose(rng, keeps_to_fast_path) {
            Request::Post([(low, _), ..], _) | Request::Touch([low, _])
                if LINGERED.contains(&low)
                    || (POOR.contains(&low) || BUSY.contains(&low)) && rng.u8(..8) > 0 => {}
            Request::Post(posting, style) => break (posting, style),
            other => return other,
        }
    };
    if rng.u8(..100) >= fee_percent {
        posting[2].0 = rng.i64(posting[1].0.max(LINGERED.end) + 1..=FEES.start);
    }
    let spellings = [Function, Computed, Listed, Joined, Parts, Upsert];
    let is_whole = matches!(style, Function | Pipeline) && rng.u8(..4) > 0;
    Request::Post(posting, if is_whole { spellings[rng.usize(..spellings.len())] } else { style })
}

pub fn choose_lingering(rng: &mut Rng) -> Request {
    let [low, middle, high] = [0, 2, 4].map(|pair| LINGERED.start + pair + rng.i64(0..2));
    let (gain, fee) = (rng.i64(-999_999..=999_999), rng.i64(1..=999_999));
    Request::Post(
        [(low, gain - fee), (middle, -gain), (high, fee)],
        Style::Lingering(rng.u64(..2000)),
    )
}

pub(crate) fn create(connection: &mut Connection) -> Result<(), Answer> {
    connection.commit(include_str!("journal.sql"))?;
    let (poor, rich) = (opening_balance(POOR.start), opening_balance(POOR.end));
    let fill = format!(
        "INSERT INTO audit_wallets SELECT i, md5(i::text), CASE WHEN i < {} THEN {poor} \
         ELSE {rich} END, repeat(md5(i::text), 6) FROM generate_series(0, {WALLETS} - 1) AS i",
        POOR.end
    );
    connection.commit(&fill).map(drop)
}

const SIGHT: &str = "SELECT id, version, balance, sweeps FROM audit_wallets";

fn note(id: i64, wallet: i64) -> String {
    format!("INSERT INTO audit_postings (operation, wallet) VALUES ({id}, {wallet})")
}

pub(crate) fn perform(
    connection: &mut Connection,
    id: i64,
    request: Request,
) -> Result<Rows, Answer> {
    match request {
        Request::Post(posting, style) => post(connection, id, posting, style),
        Request::Touch(wallets) => {
            let [first, second] = wallets.map(|wallet| {
                format!(
                    "UPDATE audit_wallets SET touches = touches + 1, updated_at = now() \
                     WHERE number = md5('{wallet}')"
                )
            });
            let note = note(id, wallets[0]);
            connection.pipeline(&["BEGIN".into(), note, first, second, "COMMIT".into()])
        }
        Request::Look([one, other]) => {
            connection.commit(&format!("{SIGHT} WHERE id IN ({one}, {other})"))
        }
        Request::Statement(wallet) => connection.commit(&format!(
            "SELECT id, coalesce((SELECT version FROM audit_entries WHERE wallet = {wallet} \
             ORDER BY version DESC LIMIT 1), 0), balance, sweeps FROM audit_wallets \
             WHERE id = {wallet}"
        )),
        Request::Take => connection.commit(&format!(
            "WITH taken AS (DELETE FROM audit_outbox WHERE id = (SELECT id FROM audit_outbox \
             ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING job) \
             INSERT INTO audit_sent SELECT job, {id} FROM taken RETURNING job"
        )),
        Request::Sweep { commits } => {
            connection.query("BEGIN; SET LOCAL tidepool.transaction_memory = '64kB'")?;
            connection.query("UPDATE audit_wallets SET sweeps = sweeps + 1")?;
            connection.query(&note(id, 0))?;
            if commits { connection.commit("COMMIT") } else { connection.query("ROLLBACK") }
        }
    }
}

fn post(
    connection: &mut Connection,
    id: i64,
    posting: Posting,
    style: Style,
) -> Result<Rows, Answer> {
    let arguments = posting.map(|(wallet, gain)| format!("{wallet}, {gain}"));
    let call = format!("SELECT * FROM audit_post({id}, {})", arguments.join(", "));
    let mut script = vec!["BEGIN".into(), note(id, posting[0].0)];
    script.extend(arguments.map(|it| format!("SELECT * FROM audit_enter({id}, {it})")));
    match style {
        Style::Function => connection.commit(&call),
        Style::Outbox => {
            connection.pipeline(&[call, format!("INSERT INTO audit_outbox (job) VALUES ({id})")])
        }
        Style::Pipeline => connection.pipeline(&[script, vec!["COMMIT".into()]].concat()),
        Style::Script => connection.commit(&(script.join("; ") + "; COMMIT")),
        Style::Failing => {
            connection.pipeline(&[script, vec!["SELECT 1 / 0".into(), "COMMIT".into()]].concat())
        }
        Style::Open => {
            let rows = connection.send_together(&script)?;
            connection.commit("COMMIT").map(|_| rows)
        }
        Style::Computed => connection.commit(&call.replace("audit_post", "audit_post_computed")),
        Style::Listed => connection.commit(&call.replace("audit_post", "audit_post_listed")),
        Style::Joined | Style::Parts | Style::Upsert => {
            connection.pipeline(&[one_statement(id, posting, style)])
        }
        Style::Orm | Style::Lingering(_) => {
            connection.query("BEGIN")?;
            let mut rows = Rows::new();
            for (wallet, gain) in posting {
                let found =
                    connection.query(&format!("{SIGHT} WHERE id = {wallet} FOR NO KEY UPDATE"))?;
                let seen = Sighting::of(&found.concat())
                    .ok_or_else(|| Answer::Nonsense(format!("wallet {wallet} is {found:?}")))?;
                if let Style::Lingering(milliseconds) = style {
                    connection.query(&format!(
                        "SAVEPOINT s; UPDATE audit_wallets SET balance = 1 WHERE id = {wallet}; \
                         ROLLBACK TO s"
                    ))?;
                    sleep(Duration::from_millis(milliseconds / 3));
                }
                let (version, balance) = (seen.version + 1, seen.balance + gain);
                connection.query(&format!(
                    "UPDATE audit_wallets SET version = {version}, balance = {balance} \
                     WHERE id = {wallet}; \
                     INSERT INTO audit_entries VALUES ({wallet}, {version}, {id}, {balance})"
                ))?;
                rows.extend(found);
            }
            connection.query(&script[1])?;
            connection.commit("COMMIT").map(|_| rows)
        }
    }
}

fn one_statement(id: i64, posting: Posting, style: Style) -> String {
    const SET: &str = "SET version = w.version + 1, balance = w.balance +";
    const RETURNING: &str = "RETURNING w.id, w.version, w.balance, w.sweeps";
    let legs =
        posting.map(|(wallet, gain)| format!("({wallet}::bigint, {gain}::bigint)")).join(", ");
    let changes = match style {
        Style::Joined => format!(
            "after AS (UPDATE audit_wallets w {SET} gain FROM (VALUES {legs}) leg (wallet, gain) \
             WHERE id = wallet {RETURNING})"
        ),
        Style::Upsert => format!(
            "after AS (INSERT INTO audit_wallets AS w (id, number, balance) \
             SELECT wallet, 'new {id}', 9000000 + gain FROM (VALUES {legs}) leg (wallet, gain) \
             ON CONFLICT (id) DO UPDATE {SET} excluded.balance - 9000000 {RETURNING})"
        ),
        _ => {
            let [a, b, c] = posting.map(|(wallet, gain)| {
                format!("UPDATE audit_wallets w {SET} {gain} WHERE id = {wallet} {RETURNING}")
            });
            format!(
                "a AS ({a}), b AS ({b}), c AS ({c}), \
                 after AS (TABLE a UNION ALL TABLE b UNION ALL TABLE c)"
            )
        }
    };
    format!(
        "WITH noted AS ({}), {changes}, \
         entered AS (INSERT INTO audit_entries SELECT id, version, {id}, balance FROM after) \
         SELECT id, version - 1, balance - gain, sweeps \
         FROM after JOIN (VALUES {legs}) leg (wallet, gain) ON id = wallet",
        note(id, posting[0].0)
    )
}

/// Within the transaction that reads the rest of the books.
pub(crate) fn read_books(connection: &mut Connection) -> Result<Books, Answer> {
    let entries = connection
        .query("SELECT wallet, version, operation, balance, id FROM audit_entries ORDER BY 1, 2")?;
    let entries = entries.iter().map(|row| Entry {
        wallet: row[0],
        version: row[1],
        operation: row[2],
        balance: row[3],
        id: row[4],
    });
    let sent = connection.query("SELECT job, operation FROM audit_sent")?;
    Ok(Books {
        wallets: connection
            .query("SELECT id, version, balance, sweeps, touches FROM audit_wallets ORDER BY id")?,
        operations: connection.query("SELECT operation FROM audit_postings")?.concat(),
        entries: entries.collect(),
        outbox: connection.query("SELECT job FROM audit_outbox")?.concat(),
        sent: sent.iter().map(|row| (row[0], row[1])).collect(),
    })
}
