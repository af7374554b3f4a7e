//! The application's statements, and the three protocols in which they can be sent.

use std::fmt::{self, Write};
use std::sync::LazyLock;

use serde::Serialize;

use crate::Error;
use crate::connection::{Connection, numbers};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Protocol {
    /// Each statement is parsed once for each connection
    Prepared,
    /// Each statement is parsed every time, with parameters
    Extended,
    /// Values are written into the text
    Simple,
}

pub(crate) struct Statement {
    name: &'static str,
    /// Parameters are `$1` to `$9`.
    sql: LazyLock<String>,
}

macro_rules! statements {
    ($($name:ident = $sql:expr;)*) => {
        $(pub(crate) static $name: Statement =
            Statement { name: stringify!($name), sql: LazyLock::new(|| $sql.into()) };)*
    };
}

/// The statement of payday's pgbench scripts that starts so, with parameters for its variables.
fn payday(start: &str) -> String {
    const SCRIPTS: &str = concat!(
        include_str!("../../../../benchmarks/payday/statements.sql"),
        include_str!("../../../../benchmarks/payday/call.sql"),
    );
    let line = SCRIPTS.lines().find(|line| line.starts_with(start)).expect("one of payday's");
    let number = |(number, piece): (usize, &str)| match number {
        0 => piece.to_owned(),
        _ => format!("${number}{}", piece.trim_start_matches(|c| matches!(c, 'a'..='z' | '_'))),
    };
    line.trim_end_matches(';').split(':').enumerate().map(number).collect()
}

statements! {
    BEGIN = "BEGIN";
    BEGIN_REPORT = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY";
    COMMIT = "COMMIT";
    ROLLBACK = "ROLLBACK";
    DEBIT = payday("UPDATE accounts SET balance = balance -");
    CREDIT = payday("UPDATE accounts SET balance = balance +");
    RECORD = payday("INSERT INTO transfers");
    ADD_FEE = payday("UPDATE fee_accounts");
    ADD_TO_BRANCH = payday("UPDATE branches");
    CALL_TRANSFER = payday("SELECT transfer");
    CLAIM_KEY = "INSERT INTO transfer_requests (key) VALUES ($1)";
    LOCK_BALANCE = "SELECT balance FROM accounts WHERE id = $1 FOR UPDATE";
    SET_BALANCE = "UPDATE accounts SET balance = $1 WHERE id = $2";
    READ_BALANCE = "SELECT balance FROM accounts WHERE id = $1";
    READ_STATEMENT = "SELECT id, dst, amount, at FROM transfers WHERE src = $1 ORDER BY id DESC LIMIT 10";
    OPEN_BRANCH = "INSERT INTO branches VALUES ($1, 0)";
    NOTE_BRANCH = "INSERT INTO branch_notes VALUES ($1, $2)";
    DIVIDE = "SELECT 1 / $1::bigint";
    SUM_ACCOUNTS = "SELECT sum(balance) FROM accounts";
    SUM_FEES = "SELECT sum(balance) FROM fee_accounts";
}

pub(crate) trait Argument: Copy + fmt::Display {
    /// What goes around it in the text of a statement.
    const QUOTE: &str;
}

impl Argument for i64 {
    const QUOTE: &str = "";
}

/// A UUID that names one request, however often it is sent.
#[derive(Clone, Copy, Debug)]
pub(crate) struct IdempotencyKey(pub u128);

impl Argument for IdempotencyKey {
    const QUOTE: &str = "'";
}

impl fmt::Display for IdempotencyKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:032x}", self.0)
    }
}

/// Collects statements, and sends them in one write.
pub(crate) struct Session {
    pub connection: Connection,
    protocol: Protocol,
    prepared: Vec<&'static Statement>,
    /// The statements collected in the simple protocol.
    text: String,
    /// What is being sent, or was last sent, may commit the transaction.
    pub committing: bool,
}

impl Session {
    pub fn new(connection: Connection, protocol: Protocol) -> Session {
        Session { connection, protocol, prepared: vec![], text: String::new(), committing: false }
    }

    /// Must be called with every statement that will be added, before any is.
    pub async fn prepare(&mut self, statements: &[&'static Statement]) -> Result<(), Error> {
        if self.protocol != Protocol::Prepared {
            return Ok(());
        }
        for statement in statements {
            if !self.prepared.iter().any(|known| std::ptr::eq(*known, *statement)) {
                self.connection.client.parse(statement.name, &statement.sql)?;
                self.send().await?;
                self.prepared.push(statement);
            }
        }
        Ok(())
    }

    pub fn add<A: Argument>(&mut self, statement: &Statement, arguments: &[A]) {
        let client = &mut self.connection.client;
        let added = match self.protocol {
            Protocol::Prepared => client.run_prepared(statement.name, arguments),
            Protocol::Extended => client.run(&statement.sql, arguments),
            Protocol::Simple => return interpolate(&statement.sql, arguments, &mut self.text),
        };
        assert!(added.is_ok(), "{} cannot be encoded", statement.name);
    }

    pub async fn send(&mut self) -> Result<(), Error> {
        self.end_batch()?;
        self.connection.exchange(|_| Ok(())).await
    }

    /// Sends what was added, and expects `COUNT` rows of one number each.
    pub async fn ask<const COUNT: usize>(&mut self) -> Result<[i128; COUNT], Error> {
        self.end_batch()?;
        let mut answers = Vec::with_capacity(COUNT);
        self.connection
            .exchange(|row| numbers(row).try_for_each(|field| field.map(|n| answers.push(n))))
            .await?;
        let wrong = |got| Error::Unexpected(format!("{got:?} where {COUNT} numbers were due"));
        answers.try_into().map_err(wrong)
    }

    pub async fn roll_back(&mut self) -> Result<(), Error> {
        match self.connection.client.is_in_transaction() {
            true => self.connection.execute("ROLLBACK").await,
            false => Ok(()),
        }
    }

    fn end_batch(&mut self) -> Result<(), Error> {
        match self.protocol {
            Protocol::Simple => self.connection.client.query(&self.text)?,
            _ => self.connection.client.sync(),
        }
        self.text.clear();
        Ok(())
    }
}

fn interpolate<A: Argument>(sql: &str, arguments: &[A], text: &mut String) {
    let mut pieces = sql.split('$');
    text.extend(pieces.next());
    for piece in pieces {
        let value = arguments[usize::from(piece.as_bytes()[0] - b'1')];
        write!(text, "{0}{value}{0}{1}", A::QUOTE, &piece[1..]).expect("a string grows");
    }
    text.push(';');
}
