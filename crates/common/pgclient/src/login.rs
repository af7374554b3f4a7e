//! Answers to a server's requests for a password.

use std::io::{self, ErrorKind};

use bytes::BytesMut;
use postgres_protocol::authentication::md5_hash;
use postgres_protocol::authentication::sasl::{ChannelBinding, SCRAM_SHA_256, ScramSha256};
use postgres_protocol::message::backend::Message;
use postgres_protocol::message::frontend;

/// How a server may ask for the password.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Methods {
    Scram,
    /// Also as an MD5 hash or in the clear, as older installations of PostgreSQL do.
    Any,
}

/// It fails with [`ErrorKind::Unsupported`] if the server asks for what it can't give.
pub struct Login {
    user: String,
    password: Option<Vec<u8>>,
    methods: Methods,
    /// From the first message until the server has proved that it knows the password too.
    scram: Option<ScramSha256>,
}

impl Login {
    pub fn new(user: &str, password: Option<&[u8]>, methods: Methods) -> Login {
        Login { user: user.into(), password: password.map(Vec::from), methods, scram: None }
    }

    pub(crate) fn user(&self) -> &str {
        &self.user
    }

    /// Returns whether the server has accepted the login.
    pub(crate) fn answer(&mut self, request: &Message, output: &mut BytesMut) -> io::Result<bool> {
        let unsupported = |why| io::Error::new(ErrorKind::Unsupported, why);
        let password =
            || self.password.as_deref().ok_or_else(|| unsupported("the server wants a password"));
        let allows_any = self.methods == Methods::Any;
        match (request, self.scram.take()) {
            (Message::AuthenticationOk, None) => return Ok(true),
            (Message::AuthenticationSasl(_), None) => {
                let scram = ScramSha256::new(password()?, ChannelBinding::unsupported());
                frontend::sasl_initial_response(SCRAM_SHA_256, scram.message(), output)?;
                self.scram = Some(scram);
            }
            (Message::AuthenticationSaslContinue(challenge), Some(mut scram)) => {
                scram.update(challenge.data())?;
                frontend::sasl_response(scram.message(), output)?;
                self.scram = Some(scram);
            }
            (Message::AuthenticationSaslFinal(proof), Some(mut scram)) => {
                scram.finish(proof.data())?
            }
            (_, Some(_)) => return Err(unsupported("the server broke off the SCRAM exchange")),
            (Message::AuthenticationMd5Password(challenge), None) if allows_any => {
                let hash = md5_hash(self.user.as_bytes(), password()?, challenge.salt());
                frontend::password_message(hash.as_bytes(), output)?;
            }
            (Message::AuthenticationCleartextPassword, None) if allows_any => {
                frontend::password_message(password()?, output)?
            }
            _ if allows_any => return Err(unsupported("only a login by password is supported")),
            _ => return Err(unsupported("only SCRAM-SHA-256 login is supported")),
        }
        Ok(false)
    }
}
