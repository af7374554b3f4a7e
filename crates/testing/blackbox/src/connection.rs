//! A PostgreSQL connection that decides exactly what goes into each write, and never retries.

use std::io::{self, ErrorKind};
use std::net::{TcpStream, ToSocketAddrs};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use socket2::{SockRef, TcpKeepalive};
use tidepool_pgclient::{Client, DataRowBody, Login, Message, Methods, ServerError, values};

use crate::history::Answer;

/// Longer than any fault lasts. It is there to find hangs, not to measure speed.
pub const PATIENCE: Duration = Duration::from_secs(90);

/// Every column that the audit judges is an integer, or several with spaces between.
pub type Rows = Vec<Vec<i64>>;

pub struct Connection {
    stream: TcpStream,
    client: Client,
    /// What to send if the server asks for the rows of a COPY.
    copy_data: Option<String>,
    /// Whether the transaction under way has been told to commit.
    pub is_committing: bool,
    pub is_broken: bool,
    /// Every value received since this was last cleared.
    pub shown: Vec<i64>,
    /// The payload of every notification.
    pub notifications: Vec<i64>,
    /// While [`Self::texts`] runs.
    texts: Option<Vec<Vec<String>>>,
}

impl Connection {
    pub fn open(endpoint: &str, password: &str) -> Option<Connection> {
        Connection::log_in(endpoint, "tidepool", password, "tidepool", PATIENCE).ok()
    }

    /// A request counts as hung after `patience`.
    pub fn log_in(
        endpoint: &str,
        user: &str,
        password: &str,
        database: &str,
        patience: Duration,
    ) -> Result<Connection> {
        let address = endpoint.to_socket_addrs()?.next().context("no address")?;
        let mut stream = TcpStream::connect_timeout(&address, Duration::from_secs(2))?;
        // A machine that has lost power says so only when probed. The probes outlast the limit on
        // a request, so a node that is merely silent still counts as hung.
        let probes = TcpKeepalive::new()
            .with_time(Duration::from_secs(15))
            .with_interval(Duration::from_secs(5))
            .with_retries(100);
        SockRef::from(&stream).set_tcp_keepalive(&probes)?;
        stream.set_nodelay(true).and(stream.set_read_timeout(Some(patience)))?;
        let login = Login::new(user, Some(password.as_bytes()), Methods::Scram);
        let mut client = Client::start(login, &[("database", database)])?;
        loop {
            match client.receive(&mut stream)? {
                Message::ErrorResponse(error) => bail!("{:?}", ServerError::from(&error)),
                Message::ReadyForQuery(_) => break,
                _ => {}
            }
        }
        let (copy_data, is_committing, is_broken, shown, notifications) = Default::default();
        Ok(Connection {
            stream,
            client,
            copy_data,
            is_committing,
            is_broken,
            shown,
            notifications,
            texts: None,
        })
    }

    pub fn is_in_transaction(&self) -> bool {
        self.client.is_in_transaction()
    }

    pub fn query(&mut self, sql: &str) -> Result<Rows, Answer> {
        self.exchange(|client| client.query(sql))
    }

    pub fn texts(&mut self, sql: &str) -> Result<Vec<Vec<String>>, Answer> {
        self.texts = Some(Vec::new());
        let outcome = self.query(sql);
        let texts = self.texts.take().unwrap_or_default();
        outcome.map(|_| texts)
    }

    /// For a query that must give just these values.
    pub fn row<const COUNT: usize>(&mut self, sql: &str) -> Result<[i64; COUNT], Answer> {
        let values = self.query(sql)?.concat();
        values.try_into().map_err(|other| Answer::Nonsense(format!("{sql} gave {other:?}")))
    }

    /// Runs a query that commits: COMMIT itself, or anything outside a transaction.
    pub fn commit(&mut self, sql: &str) -> Result<Rows, Answer> {
        self.is_committing = true;
        self.query(sql)
    }

    /// Sends a whole transaction, or all the rest of one, in one write.
    pub fn pipeline(&mut self, statements: &[String]) -> Result<Rows, Answer> {
        self.is_committing = true;
        self.send_together(statements)
    }

    /// Sends statements in one write, by the extended protocol.
    pub fn send_together(&mut self, statements: &[String]) -> Result<Rows, Answer> {
        self.exchange(|client| {
            statements.iter().try_for_each(|sql| client.run(sql, &[0; 0])).map(|()| client.sync())
        })
    }

    /// Runs a COPY that is a whole transaction, in one write.
    pub fn copy(&mut self, sql: &str, data: &str) -> Result<Rows, Answer> {
        self.is_committing = true;
        self.exchange(|client| client.query(sql).and_then(|()| send_rows(client, data)))
    }

    /// The same, but it waits until the server asks for the rows.
    pub fn copy_when_asked(&mut self, sql: &str, data: String) -> Result<Rows, Answer> {
        self.copy_data = Some(data);
        self.commit(sql)
    }

    fn exchange(
        &mut self,
        queue: impl FnOnce(&mut Client) -> io::Result<()>,
    ) -> Result<Rows, Answer> {
        queue(&mut self.client).expect("the audit's requests can be encoded");
        let (mut rows, mut failure, mut copy_data) = (Rows::new(), None, self.copy_data.take());
        loop {
            match self.client.receive(&mut self.stream) {
                Ok(Message::DataRow(row)) => {
                    let text = |value: io::Result<Option<&[u8]>>| {
                        String::from_utf8_lossy(value.ok().flatten().unwrap_or_default())
                            .into_owned()
                    };
                    self.texts
                        .iter_mut()
                        .for_each(|texts| texts.push(values(&row).map(text).collect()));
                    let row = integers(&row);
                    self.shown.extend(&row);
                    rows.push(row);
                }
                Ok(Message::CommandComplete(done))
                    if self.is_committing && done.tag().is_ok_and(|tag| tag == "ROLLBACK") =>
                {
                    failure = Some(Answer::Nonsense("COMMIT rolled back with no error".into()));
                }
                Ok(Message::ErrorResponse(error)) => {
                    let ServerError { code, message, .. } = ServerError::from(&error);
                    // As in PostgreSQL, this one only says why the connection is about to end.
                    if code != "57P01" {
                        failure = failure.or(Some(Answer::Error { code, message }));
                    }
                }
                Ok(Message::CopyInResponse(_)) => {
                    if let Some(data) = copy_data.take() {
                        send_rows(&mut self.client, &data).expect("they are few");
                    }
                }
                Ok(Message::NotificationResponse(notification)) => {
                    let payload = notification.message().ok().and_then(|it| it.parse().ok());
                    self.notifications.push(payload.unwrap_or(i64::MAX));
                }
                Ok(Message::ReadyForQuery(_)) => return failure.map_or(Ok(rows), Err),
                Ok(_) => {}
                Err(error) => {
                    self.is_broken = true;
                    return Err(match error.kind() {
                        ErrorKind::WouldBlock => Answer::Hung,
                        ErrorKind::InvalidInput => Answer::Nonsense(error.to_string()),
                        _ => failure.unwrap_or(Answer::Lost { was_committing: self.is_committing }),
                    });
                }
            }
        }
    }
}

fn send_rows(client: &mut Client, data: &str) -> io::Result<()> {
    client.copy_data(data.as_bytes()).map(|()| client.copy_done())
}

/// Stops at the first column that is not an integer.
fn integers(row: &DataRowBody) -> Vec<i64> {
    let texts = values(row).map_while(|value| str::from_utf8(value.ok()??).ok());
    texts.flat_map(|text| text.split(' ')).map_while(|word| word.parse().ok()).collect()
}
