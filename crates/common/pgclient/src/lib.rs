//! A client's end of PostgreSQL's protocol, for tools and tests that must decide exactly what goes
//! into each write. A general driver hides that, and costs a task and allocations for each statement.
//!
//! It owns no socket. Requests are queued in [`Client::output`], which the caller sends when it
//! likes. The caller appends what it receives to [`Client::input`], and takes messages from there.

mod login;
mod tls;

use std::fmt::{Display, Write as _};
use std::io::{self, ErrorKind, Read, Write};

use bytes::{Buf, BytesMut};
use fallible_iterator::FallibleIterator;
use postgres_protocol::IsNull;
use postgres_protocol::message::backend::ErrorResponseBody;
use postgres_protocol::message::frontend::{self, BindError};

pub use login::{Login, Methods};
pub use postgres_protocol::message::backend::{DataRowBody, Message};
pub use tls::{TLS_REQUEST, tls_config};

/// Starts a replication stream. `postgres-protocol` does not know it.
const COPY_BOTH: u8 = b'W';
const READ_BYTES: usize = 64 << 10;

/// The default is a client that need not log in.
#[derive(Default)]
pub struct Client {
    pub input: BytesMut,
    pub output: BytesMut,
    /// While it lasts, requests for a password are answered and not shown to the caller.
    pub login: Option<Login>,
    is_in_transaction: bool,
    is_streaming: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Format {
    Text,
    Binary,
}

/// Requests fail only if they can't be encoded: a text has a zero byte, or is longer than 2 GB.
impl Client {
    /// Queues the startup message. The login is over at the first ReadyForQuery.
    pub fn start(login: Login, parameters: &[(&str, &str)]) -> io::Result<Client> {
        let mut output = BytesMut::new();
        let user = [("user", login.user())];
        frontend::startup_message(user.iter().chain(parameters).copied(), &mut output)?;
        Ok(Client { output, login: Some(login), ..Client::default() })
    }

    pub fn query(&mut self, sql: &str) -> io::Result<()> {
        frontend::query(sql, &mut self.output)
    }

    pub fn parse(&mut self, name: &str, sql: &str) -> io::Result<()> {
        frontend::parse(name, sql, [], &mut self.output)
    }

    /// Arguments are sent as text.
    pub fn bind(
        &mut self,
        portal: &str,
        statement: &str,
        arguments: &[impl Display],
        results: Format,
    ) -> io::Result<()> {
        let encode =
            |value, output: &mut BytesMut| Ok(write!(output, "{value}").map(|()| IsNull::No)?);
        let results = (results == Format::Binary).then_some(1);
        let bound =
            frontend::bind(portal, statement, [], arguments, encode, results, &mut self.output);
        bound.map_err(|error| match error {
            BindError::Conversion(error) => io::Error::other(error),
            BindError::Serialization(error) => error,
        })
    }

    pub fn describe_portal(&mut self, portal: &str) -> io::Result<()> {
        frontend::describe(b'P', portal, &mut self.output)
    }

    /// A limit of zero is none.
    pub fn execute(&mut self, portal: &str, max_rows: i32) -> io::Result<()> {
        frontend::execute(portal, max_rows, &mut self.output)
    }

    /// Bind and Execute.
    pub fn run_prepared(&mut self, name: &str, arguments: &[impl Display]) -> io::Result<()> {
        self.bind("", name, arguments, Format::Text)?;
        self.execute("", 0)
    }

    /// Parse, Bind and Execute.
    pub fn run(&mut self, sql: &str, arguments: &[impl Display]) -> io::Result<()> {
        self.parse("", sql)?;
        self.run_prepared("", arguments)
    }

    pub fn sync(&mut self) {
        frontend::sync(&mut self.output);
    }

    pub fn copy_data(&mut self, data: &[u8]) -> io::Result<()> {
        frontend::CopyData::new(data).map(|message| message.write(&mut self.output))
    }

    pub fn copy_done(&mut self) {
        frontend::copy_done(&mut self.output);
    }

    /// As of the last ReadyForQuery.
    pub fn is_in_transaction(&self) -> bool {
        self.is_in_transaction
    }

    /// Whether a replication stream has begun.
    pub fn is_streaming(&self) -> bool {
        self.is_streaming
    }

    /// `None` if more input is needed. Send the output before waiting for it: a login adds to that.
    #[inline]
    pub fn next_message(&mut self) -> io::Result<Option<Message>> {
        loop {
            if let [COPY_BOTH, a, b, c, d, ..] = self.input[..] {
                let length = 1 + u32::from_be_bytes([a, b, c, d]) as usize;
                if self.input.len() < length {
                    return Ok(None);
                }
                self.input.advance(length);
                self.is_streaming = true;
                continue;
            }
            let message = Message::parse(&mut self.input)?;
            match (&message, &mut self.login) {
                (Some(Message::ReadyForQuery(ready)), None) => {
                    self.is_in_transaction = ready.status() != b'I'
                }
                (None | Some(Message::ErrorResponse(_) | Message::NoticeResponse(_)), _)
                | (_, None) => {}
                (Some(request), Some(login)) => {
                    if login.answer(request, &mut self.output)? {
                        self.login = None;
                    }
                    continue;
                }
            }
            return Ok(message);
        }
    }

    /// Sends the output to a blocking stream.
    pub fn write_to(&mut self, stream: &mut impl Write) -> io::Result<()> {
        stream.write_all(&self.output.split())?;
        stream.flush()
    }

    /// Adds one read of a blocking stream to the input. The stream's end is an error.
    pub fn read_from(&mut self, stream: &mut impl Read) -> io::Result<()> {
        // Small answers are the most common, and the room for each read is zeroed.
        let known = self.input.len();
        let room = (self.input.capacity() - known).clamp(2048, READ_BYTES);
        self.input.resize(known + room, 0);
        let read = stream.read(&mut self.input[known..]);
        self.input.truncate(known + read.as_ref().map_or(0, |count| *count));
        match read? {
            0 => Err(io::Error::new(ErrorKind::UnexpectedEof, "the connection was closed")),
            count if count == room => {
                self.input.reserve(READ_BYTES);
                Ok(())
            }
            _ => Ok(()),
        }
    }

    /// Sends the output, and waits for a message. A server that has hung up may have left last
    /// words, so it is the read that tells of that, and not the write.
    pub fn receive(&mut self, stream: &mut (impl Read + Write)) -> io::Result<Message> {
        loop {
            let message = self.next_message()?;
            if !self.output.is_empty() {
                _ = self.write_to(stream);
            }
            match message {
                Some(message) => return Ok(message),
                None => match self.read_from(stream) {
                    Err(error) if error.kind() == ErrorKind::Interrupted => {}
                    other => other?,
                },
            }
        }
    }
}

/// A row's values, with `None` for NULL.
pub fn values(row: &DataRowBody) -> impl Iterator<Item = io::Result<Option<&[u8]>>> {
    row.ranges().iterator().map(|range| Ok(range?.map(|range| &row.buffer()[range])))
}

/// A field that the server left out is empty.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ServerError {
    pub severity: String,
    pub code: String,
    pub message: String,
}

impl From<&ErrorResponseBody> for ServerError {
    fn from(body: &ErrorResponseBody) -> ServerError {
        let field = |kind| match body.fields().find(|field| Ok(field.type_() == kind)) {
            Ok(Some(field)) => String::from_utf8_lossy(field.value_bytes()).into_owned(),
            _ => String::new(),
        };
        ServerError { severity: field(b'V'), code: field(b'C'), message: field(b'M') }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn feed(client: &mut Client, kind: u8, body: &[u8]) -> io::Result<Option<Message>> {
        client.output.clear();
        client.input.extend([&[kind], &(body.len() as u32 + 4).to_be_bytes()[..], body].concat());
        client.next_message()
    }

    fn logging_in(password: Option<&str>, methods: Methods) -> Client {
        Client::start(Login::new("ann", password.map(str::as_bytes), methods), &[]).unwrap()
    }

    #[test]
    fn a_password_is_sent_in_the_clear_only_if_that_is_allowed() {
        let mut client = logging_in(Some("secret"), Methods::Any);
        assert!(feed(&mut client, b'R', &[0, 0, 0, 3]).unwrap().is_none());
        assert!(client.output.ends_with(b"secret\0"));
        let mut client = logging_in(Some("secret"), Methods::Scram);
        assert!(feed(&mut client, b'R', &[0, 0, 0, 3]).is_err() && client.output.is_empty());
    }

    #[test]
    fn a_server_that_began_scram_must_finish_it() {
        let mut client = logging_in(Some("secret"), Methods::Scram);
        feed(&mut client, b'R', b"\0\0\0\x0aSCRAM-SHA-256\0\0").unwrap();
        assert!(feed(&mut client, b'R', &[0; 4]).is_err());
    }

    #[test]
    fn a_server_that_trusts_needs_no_password() {
        let mut client = logging_in(None, Methods::Scram);
        assert!(feed(&mut client, b'R', &[0; 4]).unwrap().is_none());
        assert!(matches!(feed(&mut client, b'Z', b"T"), Ok(Some(Message::ReadyForQuery(_)))));
        assert!(client.is_in_transaction());
    }

    #[test]
    fn a_replication_stream_may_arrive_a_byte_at_a_time() {
        let (mut client, mut messages) = (Client::default(), Vec::new());
        for byte in b"W\0\0\0\x07\0\0\0d\0\0\0\x05k" {
            client.read_from(&mut &[*byte][..]).unwrap();
            messages.extend(client.next_message().unwrap());
        }
        assert!(client.is_streaming());
        assert!(matches!(&messages[..], [Message::CopyData(data)] if data.data() == b"k"));
    }
}
