//! A new socket's first words: TLS or a request for it, and then a startup packet or a cancel request.
//!
//! This needs no catalog, so it can run on a thread that runs no SQL. It must, or a cancel request
//! could wait behind the very statement that it is to stop.

use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tidepool_net::authorities::refusal_of_certificate;
use tidepool_session::{Courier, Keepalive};
use tidepool_txn::panics::contain_future;
use tidepool_types::{Result, SqlError, SqlState, bail, sql_error};
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout_at};

use crate::backend::{Output, lost};
use crate::frontend::{MAX_SMALL_MESSAGE_BYTES, Reader};
use crate::lobby::Place;
use crate::socket::{DetachedSocket, Input, Socket, Stream};
use crate::tls::Offer;
use crate::{Server, keepalive};

const CANCEL_REQUEST: u32 = 1234 << 16 | 5678;
const TLS_REQUEST: u32 = 1234 << 16 | 5679;
const GSS_REQUEST: u32 = 1234 << 16 | 5680;
/// The first byte of TLS. A packet that began so would be far too long.
const TLS_HANDSHAKE: u8 = 0x16;
const MAX_CANCEL_KEY_BYTES: usize = 256;

/// A client that wants a session, on its way to the thread that will serve it.
pub struct Arrival {
    pub(crate) socket: DetachedSocket,
    pub(crate) input: Input,
    pub(crate) startup_packet: Vec<u8>,
    pub(crate) address: SocketAddr,
    pub(crate) offer: Arc<Offer>,
    pub(crate) place: Place,
    /// For the whole login.
    pub(crate) deadline: Instant,
    /// It is no part of a storm, and is not to wait behind one.
    pub goes_ahead: bool,
    /// The same for all clients with one startup packet.
    pub kind: u64,
}

impl Arrival {
    /// `None` if the client hangs up first, or a newer socket needs its place.
    pub async fn wait_for<T>(&self, turn: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            turn = self.place.keep_for(turn) => turn,
            Ok(()) = self.socket.closed() => None,
        }
    }
}

impl Server {
    /// `None` if the client wants no session, or has been turned away.
    pub async fn greet(&self, stream: TcpStream, courier: Option<&dyn Courier>) -> Option<Arrival> {
        let (place, address) = (self.lobby.enter()?, stream.peer_addr().ok()?);
        _ = stream.set_nodelay(true);
        _ = keepalive::configure(&stream, Keepalive::default());
        let mut input = Input::new(self.input_budget.clone());
        let socket = Socket::new(Stream::Left(stream));
        let patience = Duration::from_secs(self.options.login_timeout_seconds.min(u32::MAX.into()));
        let deadline = Instant::now() + patience;
        let offer = self.tls.offer();
        let opening =
            timeout_at(deadline, self.first_words(&socket, &mut input, courier, &offer, &place));
        let outcome = match contain_future(pin!(place.keep_for(opening))).await {
            Ok(outcome) => outcome?.unwrap_or_else(|_| Err(too_slow())),
            Err(panic) => Err(self.report(panic)),
        };
        match outcome {
            // The orderly end of the connection is all that acknowledges a cancel request.
            Ok(None) => {
                socket.close_with(&[]).await;
                None
            }
            Ok(Some(startup_packet)) => {
                place.apply();
                let socket = socket.detach().ok()?;
                let is_superuser =
                    user_in(&startup_packet).is_some_and(|it| self.sessions.is_known_superuser(it));
                let kind = self.lobby.kind_of(&startup_packet);
                let goes_ahead = place.join_kind(kind, is_superuser);
                Some(Arrival {
                    socket,
                    input,
                    startup_packet,
                    address,
                    offer,
                    place,
                    deadline,
                    goes_ahead,
                    kind,
                })
            }
            // Health checks hang up half way.
            Err(error) if error.state == SqlState::CONNECTION_FAILURE => None,
            Err(error) => {
                tracing::warn!(client = %address, reason = ?error.message, "login failed");
                Output::new(socket, self.sessions.clone()).close_with(&error).await;
                None
            }
        }
    }

    /// The startup packet, or `None` after a cancel request.
    async fn first_words(
        &self,
        socket: &Socket,
        input: &mut Input,
        courier: Option<&dyn Courier>,
        offer: &Offer,
        place: &Place,
    ) -> Result<Option<Vec<u8>>> {
        let is_direct = socket.peek().await.map_err(lost)? == Some(TLS_HANDSHAKE);
        if is_direct {
            place.apply();
            socket.start_tls(offer.config.clone()).map_err(lost)?;
        }
        let mut asked_before = Vec::new();
        loop {
            let packet = read_packet(socket, input).await?;
            // Nothing else shows that the handshake was meant for a database, and not for a web server.
            if is_direct && !socket.has_agreed_protocol() {
                bail!(
                    PROTOCOL_VIOLATION,
                    "received direct SSL connection request without ALPN protocol negotiation extension"
                );
            }
            let mut fields = Reader(&packet);
            match u32::from_be_bytes(fields.array()?) {
                request @ (TLS_REQUEST | GSS_REQUEST) if !asked_before.contains(&request) => {
                    asked_before.push(request);
                    // Anyone could have added these bytes, and they would pass for encrypted.
                    if !input.unread().is_empty() {
                        bail!(PROTOCOL_VIOLATION, "received unencrypted data after SSL request");
                    }
                    let starts_tls = request == TLS_REQUEST && !is_direct;
                    if starts_tls {
                        place.apply();
                    }
                    socket.write_all(if starts_tls { b"S" } else { b"N" }).await.map_err(lost)?;
                    if starts_tls {
                        socket.start_tls(offer.config.clone()).map_err(lost)?;
                    }
                }
                CANCEL_REQUEST => {
                    let process_id = i32::from_be_bytes(fields.array()?);
                    if !(1..=MAX_CANCEL_KEY_BYTES).contains(&fields.0.len()) {
                        bail!(PROTOCOL_VIOLATION, "invalid length of cancel key");
                    }
                    self.sessions.cancel(process_id, fields.0, courier).await;
                    return Ok(None);
                }
                version if version >> 16 == 3 => return Ok(Some(packet)),
                version => bail!(
                    FEATURE_NOT_SUPPORTED,
                    "unsupported frontend protocol {}.{}: server supports 3.0 to 3.2",
                    version >> 16,
                    version & 0xffff
                ),
            }
        }
    }
}

fn user_in(startup_packet: &[u8]) -> Option<&str> {
    let mut fields = Reader(startup_packet.get(4..)?);
    std::iter::from_fn(|| Some((fields.string().ok()?, fields.string().ok()?)))
        .find_map(|(name, value)| (name == "user").then_some(value))
}

/// Reads a length that counts itself, and returns what it covers.
pub(crate) async fn read_packet(socket: &Socket, input: &mut Input) -> Result<Vec<u8>> {
    // The handshake of TLS happens within the first read.
    input.expect(socket, 4).await.map_err(|error| {
        match refusal_of_certificate(&error, "--tls-client-ca") {
            Some(refusal) => sql_error!(
                INVALID_AUTHORIZATION_SPECIFICATION,
                "the client's certificate was refused: {refusal}"
            ),
            None => lost(error),
        }
    })?;
    let length = u32::from_be_bytes(Reader(input.take(4)).array()?) as usize;
    // A driver that gives up early says only goodbye, and would raise any answer.
    if length == u32::from_be_bytes(*b"X\0\0\0") as usize {
        return Err(lost(std::io::ErrorKind::UnexpectedEof.into()));
    } else if !(4..=MAX_SMALL_MESSAGE_BYTES).contains(&length) {
        bail!(PROTOCOL_VIOLATION, "invalid length of startup packet");
    }
    input.expect(socket, length - 4).await.map_err(lost)?;
    Ok(input.take(length - 4).to_vec())
}

pub(crate) fn too_slow() -> SqlError {
    sql_error!(QUERY_CANCELED, "canceling authentication due to timeout")
}
