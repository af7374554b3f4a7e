//! A connection that costs one write and one read for each exchange, and little else.
//!
//! The generator shares a machine with what it measures, so it does without a general driver and
//! its task, channels and allocations for each statement.

use std::io::{self, ErrorKind};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tidepool_pgclient::{
    Client, DataRowBody, Login, Message, Methods, ServerError, TLS_REQUEST, tls_config, values,
};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use crate::error::Meaning;
use crate::{Error, Target};

/// A paused server accepts connections and says nothing.
const LOGIN_LIMIT: Duration = Duration::from_secs(5);
/// A load or an audit has no time limit, so only probes tell it that its server's machine is gone.
const PROBE_INTERVAL: Duration = Duration::from_secs(5);
const PROBES: u32 = 6;

/// Of a server that refuses a client before it asks for a password, as for want of TLS.
const NOT_ADMITTED: &str = "28000";

trait Socket: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Socket for T {}

async fn dial(endpoint: &str) -> io::Result<TcpStream> {
    let socket = TcpStream::connect(endpoint).await?;
    socket.set_nodelay(true)?;
    // Clients that keep logging in again would use up their machine's ports, if each were kept for a minute.
    socket.set_zero_linger()?;
    let probes = TcpKeepalive::new().with_time(PROBE_INTERVAL).with_interval(PROBE_INTERVAL);
    SockRef::from(&socket).set_tcp_keepalive(&probes.with_retries(PROBES))?;
    Ok(socket)
}

/// Uses TLS if the server offers it, but on loopback only if told to.
async fn connect(endpoint: &str, encrypts_loopback: bool) -> io::Result<Box<dyn Socket>> {
    static TLS: LazyLock<TlsConnector> = LazyLock::new(|| Arc::new(tls_config(None)).into());
    let mut socket = dial(endpoint).await?;
    let server = socket.peer_addr()?.ip().to_canonical();
    if encrypts_loopback || !server.is_loopback() {
        socket.write_all(&TLS_REQUEST).await?;
        match socket.read_u8().await? {
            b'S' => return Ok(Box::new(TLS.connect(server.into(), socket).await?)),
            b'N' => {}
            _ => return Err(io::Error::other("the server refused the request for TLS")),
        }
    }
    Ok(Box::new(socket))
}

/// A session's process id and secret.
#[derive(Clone, Copy, Default)]
pub(crate) struct CancelKey(i32, i32);

impl CancelKey {
    /// As libpq does, it waits for the server to hang up, so that no later statement is cancelled.
    pub async fn send(self, endpoint: &str) -> io::Result<()> {
        const CANCEL_REQUEST: i32 = 1234 << 16 | 5678;
        let mut socket = TcpStream::connect(endpoint).await?;
        let packet = [16, CANCEL_REQUEST, self.0, self.1].map(i32::to_be_bytes);
        socket.write_all(packet.as_flattened()).await?;
        socket.read(&mut [0]).await.map(drop)
    }
}

pub(crate) struct Connection {
    socket: Box<dyn Socket>,
    pub cancel_key: CancelKey,
    /// Holds the messages for the next exchange.
    pub client: Client,
}

impl Connection {
    pub async fn open(target: &Target, endpoint: &str) -> Result<Connection, Error> {
        Connection::open_with(target, endpoint, &[]).await
    }

    pub async fn open_with(
        target: &Target,
        endpoint: &str,
        settings: &[(&str, &str)],
    ) -> Result<Connection, Error> {
        let attempt = |encrypts_loopback| async move {
            let socket = connect(endpoint, encrypts_loopback).await?;
            let password = target.password();
            let login =
                Login::new(&target.user, password.as_deref().map(str::as_bytes), Methods::Scram);
            let parameters =
                [("database", target.database.as_str()), ("application_name", "tidepool workload")];
            let mut connection = Connection {
                socket,
                cancel_key: CancelKey::default(),
                client: Client::start(login, &[&parameters, settings].concat())?,
            };
            connection.log_in(password.is_some()).await?;
            Ok(connection)
        };
        let open = async {
            match attempt(false).await {
                Err(Error::Server { code, .. }) if code == NOT_ADMITTED => attempt(true).await,
                outcome => outcome,
            }
        };
        let outcome = tokio::time::timeout(LOGIN_LIMIT, open).await;
        outcome
            .unwrap_or_else(|_| Err(Error::timed_out()))
            .map_err(|cause| Error::Connect { endpoint: endpoint.into(), cause: Box::new(cause) })
    }

    async fn log_in(&mut self, has_password: bool) -> Result<(), Error> {
        loop {
            match self.receive().await {
                Ok(Message::ReadyForQuery(_)) => return Ok(()),
                Ok(Message::ErrorResponse(body)) => return Err(ServerError::from(&body).into()),
                Ok(Message::BackendKeyData(key)) => {
                    self.cancel_key = CancelKey(key.process_id(), key.secret_key());
                }
                Ok(_) => {}
                Err(error) if error.kind() == ErrorKind::Unsupported => {
                    let advice = if has_password { "" } else { "; put it in PGPASSWORD" };
                    return Err(Error::Unsuitable(format!("{error}{advice}")));
                }
                Err(error) => return Err(error.into()),
            }
        }
    }

    async fn flush(&mut self) -> io::Result<()> {
        self.socket.write_all(&self.client.output).await?;
        self.client.output.clear();
        self.socket.flush().await
    }

    /// Sends the output before it waits.
    pub async fn receive(&mut self) -> io::Result<Message> {
        loop {
            if let Some(message) = self.client.next_message()? {
                return Ok(message);
            }
            self.flush().await?;
            self.client.input.reserve(2048);
            if self.socket.read_buf(&mut self.client.input).await? == 0 {
                return Err(io::Error::new(ErrorKind::UnexpectedEof, "the connection was closed"));
            }
        }
    }

    /// Sends the output, which must ask for exactly one ReadyForQuery, and reads up to that.
    pub async fn exchange(
        &mut self,
        mut on_row: impl FnMut(&DataRowBody) -> Result<(), Error>,
    ) -> Result<(), Error> {
        self.flush().await?;
        let mut outcome = Ok(());
        loop {
            match self.receive().await {
                Ok(Message::DataRow(row)) => outcome = outcome.and_then(|()| on_row(&row)),
                Ok(Message::ErrorResponse(body)) => {
                    outcome = outcome.and(Err(ServerError::from(&body).into()))
                }
                Ok(Message::ReadyForQuery(_)) => return outcome,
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
        self.client.query(sql)?;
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
        self.client.query(sql)?;
        self.exchange(|_| Ok(())).await
    }

    /// `COPY table FROM STDIN`, with `rows` in the text format.
    pub async fn copy(&mut self, table: &str, rows: &[u8]) -> Result<(), Error> {
        self.client.query(&format!("COPY {table} FROM STDIN"))?;
        self.flush().await?;
        match self.receive().await? {
            Message::CopyInResponse(_) => {}
            Message::ErrorResponse(body) => return Err(ServerError::from(&body).into()),
            _ => return Err(Error::Unexpected("COPY did not start".into())),
        }
        for piece in rows.chunks(64 << 10) {
            self.client.copy_data(piece)?;
            self.flush().await?;
        }
        self.client.copy_done();
        self.exchange(|_| Ok(())).await
    }
}

/// A row's fields as whole numbers. NULL counts as zero.
pub(crate) fn numbers(row: &DataRowBody) -> impl Iterator<Item = Result<i128, Error>> {
    values(row).map(|value| {
        let text = value?.map_or("0".into(), String::from_utf8_lossy);
        text.parse().map_err(|_| Error::Unexpected(format!("'{text}' is not a whole number")))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_silent_server_is_probed() {
        let server = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let socket = dial(&server.local_addr().unwrap().to_string()).await.unwrap();
        let socket = SockRef::from(&socket);
        assert!(socket.keepalive().unwrap());
        assert_eq!(socket.tcp_keepalive_time().unwrap(), PROBE_INTERVAL);
    }
}
