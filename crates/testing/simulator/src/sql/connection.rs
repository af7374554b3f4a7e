//! A client's end of PostgreSQL's protocol, over a pipe to a process. All values are integers.

use std::collections::BTreeMap;
use std::fmt;

use tidepool_pgclient::{Client, Message, ServerError, values};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};

use crate::tasks::Handle;

pub const NULL: i64 = i64::MIN;
/// No request or reply of a job fills it, so neither end waits for the other to read.
const PIPE_BYTES: usize = 16 << 20;

pub type Rows = Vec<Vec<i64>>;

#[derive(Clone)]
pub struct Statement {
    text: String,
    arguments: Vec<i64>,
}

/// A statement with `$1`, `$2` and so on, and their values.
pub fn sql<const COUNT: usize>(text: impl Into<String>, arguments: [i64; COUNT]) -> Statement {
    Statement { text: text.into(), arguments: arguments.into() }
}

impl From<&str> for Statement {
    fn from(text: &str) -> Statement {
        sql(text, [])
    }
}

impl From<String> for Statement {
    fn from(text: String) -> Statement {
        sql(text, [])
    }
}

impl fmt::Display for Statement {
    /// With the values in place.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut text = self.text.clone();
        for (index, value) in self.arguments.iter().enumerate().rev() {
            text = text.replace(&format!("${}", index + 1), &value.to_string());
        }
        formatter.write_str(&text)
    }
}

/// How a driver sends its statements. Each takes its own way through the session.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Protocol {
    Simple,
    Unnamed,
    Prepared,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Failure {
    Error {
        state: String,
        message: String,
    },
    /// The connection ended without a word.
    Lost,
}

impl Failure {
    /// Empty if there is none.
    pub fn state(&self) -> &str {
        if let Failure::Error { state, .. } = self { state } else { "" }
    }

    /// Whether it says of a commit that it will never happen.
    pub fn is_definite(&self) -> bool {
        !matches!(self.state(), "" | "08007")
    }
}

/// The rows of each statement that completed, and why the next did not.
#[derive(Debug, Default)]
pub struct Reply {
    pub results: Vec<Rows>,
    pub failure: Option<Failure>,
}

pub struct Connection {
    stream: DuplexStream,
    client: Client,
    protocol: Protocol,
    prepared: BTreeMap<String, String>,
    pub is_in_transaction: bool,
    pub is_broken: bool,
}

impl Connection {
    pub async fn open(
        world: &Handle,
        process: usize,
        protocol: Protocol,
    ) -> Result<Connection, Failure> {
        let (stream, far_end) = tokio::io::duplex(PIPE_BYTES);
        let listener = world.with(|world| world.sql.listeners.get(&process).cloned());
        listener.and_then(|listener| listener.send(far_end).ok()).ok_or(Failure::Lost)?;
        let (client, prepared) = (Client::default(), BTreeMap::new());
        let (is_in_transaction, is_broken) = (false, false);
        let mut connection =
            Connection { stream, client, protocol, prepared, is_in_transaction, is_broken };
        connection.receive().await.failure.map_or(Ok(connection), Err)
    }

    /// Sends all statements at once: as one simple query, or as a pipeline with one Sync.
    pub async fn send(&mut self, statements: &[Statement]) -> Result<(), Failure> {
        if self.protocol == Protocol::Simple {
            let texts = Vec::from_iter(statements.iter().map(Statement::to_string));
            self.client.query(&texts.join("; ")).expect("it is short");
            self.write().await;
            return Ok(());
        }
        let is_prepared =
            |it: &Statement, protocol| protocol == Protocol::Prepared && !it.arguments.is_empty();
        for statement in statements {
            if is_prepared(statement, self.protocol) {
                self.prepare(&statement.text).await?;
            }
        }
        for statement @ Statement { text, arguments } in statements {
            let queued = match is_prepared(statement, self.protocol) {
                true => self.client.run_prepared(&self.prepared[text], arguments),
                false => self.client.run(text, arguments),
            };
            queued.expect("it is short");
        }
        self.client.sync();
        self.write().await;
        Ok(())
    }

    async fn prepare(&mut self, text: &str) -> Result<(), Failure> {
        if !self.prepared.contains_key(text) {
            let name = format!("s{}", self.prepared.len());
            self.client.parse(&name, text).expect("it is short");
            self.client.sync();
            self.write().await;
            if let Some(failure) = self.receive().await.failure {
                // The name may be taken now, or not.
                self.is_broken = true;
                return Err(failure);
            }
            self.prepared.insert(text.to_owned(), name);
        }
        Ok(())
    }

    /// Returns when the server asks for the rows.
    pub async fn start_copy(&mut self, table: &str) -> Result<(), Failure> {
        self.client.query(&format!("copy {table} from stdin")).expect("it is short");
        self.write().await;
        self.receive().await.failure.map_or(Ok(()), Err)
    }

    pub async fn copy_data(&mut self, lines: &str) {
        self.client.copy_data(lines.as_bytes()).expect("it is short");
        self.write().await
    }

    pub async fn end_copy(&mut self) {
        self.client.copy_done();
        self.write().await
    }

    /// A server that has hung up may have left last words, so a failed write says nothing yet.
    async fn write(&mut self) {
        _ = self.stream.write_all(&self.client.output.split()).await;
    }

    /// Reads until the server waits for the client again.
    pub async fn receive(&mut self) -> Reply {
        let (mut reply, mut rows) = (Reply::default(), Rows::new());
        loop {
            match self.client.next_message().expect("the server speaks the protocol") {
                Some(Message::DataRow(row)) => {
                    let values = values(&row).map(|value| value.expect("a row is well formed"));
                    rows.push(values.map(|value| value.map_or(NULL, integer)).collect());
                }
                Some(Message::CommandComplete(_)) => reply.results.push(std::mem::take(&mut rows)),
                Some(Message::ErrorResponse(error)) => {
                    let ServerError { code, message, .. } = ServerError::from(&error);
                    assert!(!code.is_empty(), "an error has a SQLSTATE");
                    reply.failure.get_or_insert(Failure::Error { state: code, message });
                }
                Some(Message::ReadyForQuery(_)) => {
                    self.is_in_transaction = self.client.is_in_transaction();
                    return reply;
                }
                Some(Message::CopyInResponse(_)) => return reply,
                Some(_) => {}
                None if self
                    .stream
                    .read_buf(&mut self.client.input)
                    .await
                    .is_ok_and(|it| it > 0) => {}
                None => {
                    self.is_broken = true;
                    reply.failure.get_or_insert(Failure::Lost);
                    return reply;
                }
            }
        }
    }
}

/// Amounts are whole even where their type has a scale. Truth is 1, and void is 0.
fn integer(text: &[u8]) -> i64 {
    match str::from_utf8(text).expect("results are text") {
        "t" => 1,
        "f" | "" => 0,
        text => text.trim_end_matches(".00").parse().unwrap_or_else(|_| panic!("{text:?}")),
    }
}
