//! What the source asks of a role that connects from here. Only that shows the rules which it has loaded.

use std::io::{self, ErrorKind};
use std::time::Instant;

use bytes::BytesMut;
use postgres::error::SqlState;
use postgres_protocol::message::backend::Message;
use postgres_protocol::message::frontend;
use tidepool_pgclient::ServerError;

use crate::Error;
use crate::address::{APPLICATION, Address, SILENCE};
use crate::socket::{is_timeout, open};

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Greeting {
    /// For a password, but also for a directory's.
    AsksInClear,
    AsksForHash,
    /// It refuses, trusts, or asks for another proof.
    Other,
}

/// It leaves before it has to answer, so no login fails. `None` if the source is too busy to say.
pub(crate) fn of(address: &Address, database: &str, role: &str) -> Result<Option<Greeting>, Error> {
    let (mut stream, mut buffer, began) = (open(address)?, BytesMut::new(), Instant::now());
    let parameters = [("user", role), ("database", database), ("application_name", APPLICATION)];
    frontend::startup_message(parameters, &mut buffer)?;
    stream.write_all(&buffer.split())?;
    loop {
        match Message::parse(&mut buffer)? {
            Some(Message::AuthenticationCleartextPassword) => {
                return Ok(Some(Greeting::AsksInClear));
            }
            Some(Message::AuthenticationMd5Password(_) | Message::AuthenticationSasl(_)) => {
                return Ok(Some(Greeting::AsksForHash));
            }
            Some(Message::ErrorResponse(error)) => {
                let is_refusal = ServerError::from(&error).code
                    == SqlState::INVALID_AUTHORIZATION_SPECIFICATION.code();
                return Ok(is_refusal.then_some(Greeting::Other));
            }
            Some(_) => return Ok(Some(Greeting::Other)),
            None => {}
        }
        let mut part = [0; 1024];
        match stream.read(&mut part) {
            Ok(0) => return Err(io::Error::from(ErrorKind::UnexpectedEof).into()),
            Ok(length) => buffer.extend_from_slice(&part[..length]),
            Err(error) if is_timeout(&error) && began.elapsed() < SILENCE => {}
            Err(error) => return Err(error.into()),
        }
    }
}
