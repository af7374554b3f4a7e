//! A PostgreSQL connection that decides exactly what goes into each write, and never retries.

use std::io::{BufReader, ErrorKind, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::time::Duration;

use postgres_protocol::authentication::sasl::{ChannelBinding, ScramSha256};

use socket2::{SockRef, TcpKeepalive};

use crate::history::Answer;

/// Longer than any fault lasts. It is there to find hangs, not to measure speed.
pub const PATIENCE: Duration = Duration::from_secs(90);

/// Every column that the audit selects is an integer.
pub type Rows = Vec<Vec<i64>>;

pub struct Connection {
    stream: BufReader<TcpStream>,
    unsent: Vec<u8>,
    /// Whether the transaction under way has been told to commit.
    pub is_committing: bool,
    pub is_in_transaction: bool,
    pub is_broken: bool,
    /// Every value received since this was last cleared.
    pub shown: Vec<i64>,
}

impl Connection {
    pub fn open(endpoint: &str, password: &str) -> Option<Connection> {
        let address = endpoint.to_socket_addrs().ok()?.next()?;
        let stream = TcpStream::connect_timeout(&address, Duration::from_secs(2)).ok()?;
        // A machine that has lost power says so only when probed. The probes outlast the limit on
        // a request, so a node that is merely silent still counts as hung.
        let probes = TcpKeepalive::new()
            .with_time(Duration::from_secs(15))
            .with_interval(Duration::from_secs(5))
            .with_retries(100);
        SockRef::from(&stream).set_tcp_keepalive(&probes).ok()?;
        stream.set_nodelay(true).and(stream.set_read_timeout(Some(PATIENCE))).ok()?;
        let mut connection = Connection {
            stream: BufReader::new(stream),
            unsent: Vec::new(),
            is_committing: false,
            is_in_transaction: false,
            is_broken: false,
            shown: Vec::new(),
        };
        connection.queue(b"", b"\0\x03\0\0user\0tidepool\0database\0tidepool\0\0");
        let mut scram = ScramSha256::new(password.as_bytes(), ChannelBinding::unsupported());
        loop {
            let (kind, body) = connection.receive().ok()?;
            match (kind, &body[..]) {
                (b'R', [0, 0, 0, 10, ..]) => {
                    let length = (scram.message().len() as u32).to_be_bytes();
                    let first = [b"SCRAM-SHA-256\0", &length[..], scram.message()].concat();
                    connection.queue(b"p", &first);
                }
                (b'R', [0, 0, 0, 11, challenge @ ..]) => {
                    scram.update(challenge).ok()?;
                    connection.queue(b"p", scram.message());
                }
                (b'E', _) => return None,
                (b'Z', _) => return Some(connection),
                _ => {}
            }
        }
    }

    pub fn query(&mut self, sql: &str) -> Result<Rows, Answer> {
        self.queue(b"Q", format!("{sql}\0").as_bytes());
        self.collect()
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
        for sql in statements {
            self.queue(b"P", format!("\0{sql}\0\0\0").as_bytes());
            self.queue(b"B", &[0; 8]);
            self.queue(b"E", &[0; 5]);
        }
        self.queue(b"S", &[]);
        self.collect()
    }

    /// Runs a COPY that is a whole transaction.
    pub fn copy(&mut self, sql: &str, data: &str) -> Result<Rows, Answer> {
        self.is_committing = true;
        self.queue(b"Q", format!("{sql}\0").as_bytes());
        self.queue(b"d", data.as_bytes());
        self.queue(b"c", &[]);
        self.collect()
    }

    fn queue(&mut self, kind: &[u8], body: &[u8]) {
        self.unsent.extend([kind, &(body.len() as u32 + 4).to_be_bytes(), body].concat());
    }

    fn collect(&mut self) -> Result<Rows, Answer> {
        let (mut rows, mut failure) = (Rows::new(), None);
        loop {
            match self.receive() {
                Ok((b'D', body)) => {
                    let row = integers(&body);
                    self.shown.extend(&row);
                    rows.push(row);
                }
                Ok((b'C', tag)) if self.is_committing && tag == b"ROLLBACK\0" => {
                    failure = Some(Answer::Nonsense("COMMIT rolled back with no error".into()));
                }
                Ok((b'E', body)) => {
                    let (code, message) = (field(&body, b'C'), field(&body, b'M'));
                    // As in PostgreSQL, this one only says why the connection is about to end.
                    if code != "57P01" {
                        failure = failure.or(Some(Answer::Error { code, message }));
                    }
                }
                Ok((b'Z', status)) => {
                    self.is_in_transaction = status != b"I";
                    return failure.map_or(Ok(rows), Err);
                }
                Ok(_) => {}
                Err(error) => {
                    self.is_broken = true;
                    return Err(match error.kind() {
                        ErrorKind::WouldBlock => Answer::Hung,
                        _ => failure.unwrap_or(Answer::Lost { was_committing: self.is_committing }),
                    });
                }
            }
        }
    }

    /// Sends what is queued, and reads one message. If the server has hung up, reading will tell.
    fn receive(&mut self) -> std::io::Result<(u8, Vec<u8>)> {
        _ = self.stream.get_mut().write_all(&std::mem::take(&mut self.unsent));
        let mut header = [0; 5];
        self.stream.read_exact(&mut header)?;
        let [kind, length @ ..] = header;
        let mut body = vec![0; (u32::from_be_bytes(length) as usize).saturating_sub(4)];
        self.stream.read_exact(&mut body)?;
        Ok((kind, body))
    }
}

/// Stops at the first column that is not an integer.
fn integers(row: &[u8]) -> Vec<i64> {
    let mut rest = &row[2..];
    let next = || {
        let length = u32::from_be_bytes(rest.split_off(..4)?.try_into().ok()?);
        str::from_utf8(rest.split_off(..length as usize)?).ok()?.parse().ok()
    };
    std::iter::from_fn(next).collect()
}

fn field(error: &[u8], code: u8) -> String {
    let text = error.split(|&byte| byte == 0).find_map(|field| field.strip_prefix(&[code]));
    String::from_utf8_lossy(text.unwrap_or_default()).into_owned()
}
