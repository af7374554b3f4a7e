//! A connection that costs one write and one read for each exchange, and little else.
//!
//! The generator shares a machine with what it measures, so it does without a general driver and
//! its task, channels and allocations for each statement.

use std::io::{self, ErrorKind};
use std::time::Duration;

use bytes::BytesMut;
use fallible_iterator::FallibleIterator;
use postgres_protocol::authentication::sasl::{ChannelBinding, SCRAM_SHA_256, ScramSha256};
use postgres_protocol::message::backend::{DataRowBody, ErrorResponseBody, Message};
use postgres_protocol::message::frontend;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::error::Meaning;
use crate::{Error, Target};

/// A paused server accepts connections and says nothing.
const LOGIN_LIMIT: Duration = Duration::from_secs(5);

pub(crate) struct Connection {
    socket: TcpStream,
    input: BytesMut,
    /// Messages for the next exchange.
    pub output: BytesMut,
    pub in_transaction: bool,
}

impl Connection {
    pub async fn open(target: &Target, endpoint: &str) -> Result<Connection, Error> {
        let open = async {
            let socket = TcpStream::connect(endpoint).await?;
            socket.set_nodelay(true)?;
            let (input, output) = (BytesMut::new(), BytesMut::new());
            let mut connection = Connection { socket, input, output, in_transaction: false };
            connection.log_in(target).await?;
            Ok(connection)
        };
        let outcome = tokio::time::timeout(LOGIN_LIMIT, open).await;
        outcome
            .unwrap_or_else(|_| Err(Error::timed_out()))
            .map_err(|cause| Error::Connect { endpoint: endpoint.into(), cause: Box::new(cause) })
    }

    async fn log_in(&mut self, target: &Target) -> Result<(), Error> {
        let parameters = [
            ("user", target.user.as_str()),
            ("database", target.database.as_str()),
            ("application_name", "tidepool workload"),
        ];
        frontend::startup_message(parameters, &mut self.output)?;
        let mut scram = None;
        loop {
            self.flush().await?;
            match (self.receive().await?, &mut scram) {
                (Message::AuthenticationSasl(_), None) => {
                    let password = target.password()?;
                    let first =
                        ScramSha256::new(password.as_bytes(), ChannelBinding::unsupported());
                    let message = scram.insert(first).message();
                    frontend::sasl_initial_response(SCRAM_SHA_256, message, &mut self.output)?;
                }
                (Message::AuthenticationSaslContinue(body), Some(scram)) => {
                    scram.update(body.data())?;
                    frontend::sasl_response(scram.message(), &mut self.output)?;
                }
                (Message::AuthenticationSaslFinal(body), Some(scram)) => {
                    scram.finish(body.data())?
                }
                (Message::AuthenticationOk, _) => return self.exchange(|_| Ok(())).await,
                (Message::ErrorResponse(body), _) => return Err(server_error(&body)),
                _ => return Err(Error::Unsuitable("only SCRAM-SHA-256 login is supported".into())),
            }
        }
    }

    async fn flush(&mut self) -> io::Result<()> {
        self.socket.write_all(&self.output).await?;
        self.output.clear();
        Ok(())
    }

    async fn receive(&mut self) -> io::Result<Message> {
        loop {
            if let Some(message) = Message::parse(&mut self.input)? {
                return Ok(message);
            }
            self.input.reserve(2048);
            if self.socket.read_buf(&mut self.input).await? == 0 {
                return Err(io::Error::new(ErrorKind::UnexpectedEof, "the connection was closed"));
            }
        }
    }

    /// Sends `output`, which must ask for exactly one ReadyForQuery, and reads up to that.
    pub async fn exchange(
        &mut self,
        mut on_row: impl FnMut(&DataRowBody) -> Result<(), Error>,
    ) -> Result<(), Error> {
        self.flush().await?;
        let mut outcome = Ok(());
        loop {
            match self.receive().await {
                Ok(Message::DataRow(row)) => outcome = outcome.and_then(|()| on_row(&row)),
                Ok(Message::ErrorResponse(body)) => outcome = outcome.and(Err(server_error(&body))),
                Ok(Message::ReadyForQuery(body)) => {
                    self.in_transaction = body.status() != b'I';
                    return outcome;
                }
                Ok(_) => {}
                // "Not serving" is a definite answer, even if the server then hangs up.
                Err(_) if outcome.as_ref().is_err_and(|e| e.meaning() == Meaning::NotServing) => {
                    return outcome;
                }
                Err(error) => return Err(error.into()),
            }
        }
    }

    /// The rows of a query whose columns are all whole numbers. NULL counts as zero.
    pub async fn query(&mut self, sql: &str) -> Result<Vec<Vec<i128>>, Error> {
        frontend::query(sql, &mut self.output)?;
        let mut rows = Vec::new();
        self.exchange(|row| numbers(row).collect::<Result<_, _>>().map(|row| rows.push(row)))
            .await?;
        Ok(rows)
    }

    pub async fn query_one<const COLUMNS: usize>(
        &mut self,
        sql: &str,
    ) -> Result<[i128; COLUMNS], Error> {
        let row = self.query(sql).await?.pop().and_then(|row| row.try_into().ok());
        row.ok_or_else(|| Error::Unexpected(format!("no row of {COLUMNS} numbers for {sql}")))
    }

    pub async fn execute(&mut self, sql: &str) -> Result<(), Error> {
        frontend::query(sql, &mut self.output)?;
        self.exchange(|_| Ok(())).await
    }

    /// `COPY table FROM STDIN`, with `rows` in the text format.
    pub async fn copy(&mut self, table: &str, rows: &[u8]) -> Result<(), Error> {
        frontend::query(&format!("COPY {table} FROM STDIN"), &mut self.output)?;
        self.flush().await?;
        match self.receive().await? {
            Message::CopyInResponse(_) => {}
            Message::ErrorResponse(body) => return Err(server_error(&body)),
            _ => return Err(Error::Unexpected("COPY did not start".into())),
        }
        for piece in rows.chunks(64 << 10) {
            frontend::CopyData::new(piece)?.write(&mut self.output);
            self.flush().await?;
        }
        frontend::copy_done(&mut self.output);
        self.exchange(|_| Ok(())).await
    }
}

/// A row's fields as whole numbers. NULL counts as zero.
pub(crate) fn numbers(row: &DataRowBody) -> impl Iterator<Item = Result<i128, Error>> {
    row.ranges().iterator().map(|range| {
        let text = range?.map_or("0".into(), |range| String::from_utf8_lossy(&row.buffer()[range]));
        text.parse().map_err(|_| Error::Unexpected(format!("'{text}' is not a whole number")))
    })
}

fn server_error(body: &ErrorResponseBody) -> Error {
    let field = |tag| match body.fields().find(|field| Ok(field.type_() == tag)) {
        Ok(Some(field)) => String::from_utf8_lossy(field.value_bytes()).into_owned(),
        _ => String::new(),
    };
    Error::Server { code: field(b'C'), message: field(b'M') }
}
