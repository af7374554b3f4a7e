//! A replication connection to PostgreSQL, which the ordinary driver cannot make.

use std::io::{self, ErrorKind};
use std::time::{Duration, Instant};

use bytes::{Buf, BufMut, Bytes};
use postgres::types::PgLsn;
use tidepool_pgclient::{Client, Login, Message, Methods, ServerError, values};

use crate::Error;
use crate::address::{APPLICATION, Address, SETTINGS, SILENCE};
use crate::socket::{Stream, is_timeout, open};

/// A position in the source's log.
pub(super) type Lsn = u64;

pub(super) struct WalSender {
    stream: Box<dyn Stream>,
    client: Client,
    heard: Instant,
    /// What came together with the start of the stream.
    early: Option<Message>,
}

pub(super) enum Event {
    /// A message of `pgoutput`, and when it was sent by the source's clock, in microseconds.
    Data(Bytes, i64),
    /// Every transaction that committed before this has been sent.
    Reached(Lsn),
}

impl WalSender {
    pub fn connect(address: &Address) -> Result<WalSender, Error> {
        let config = &address.config;
        let user = config.get_user().unwrap_or("postgres");
        let parameters = [
            ("database", config.get_dbname().unwrap_or(user)),
            ("replication", "database"),
            ("application_name", APPLICATION),
            ("client_encoding", "UTF8"),
        ];
        let login = Login::new(user, Some(config.get_password().unwrap_or_default()), Methods::Any);
        let client = Client::start(login, &parameters)?;
        let mut sender =
            WalSender { stream: open(address)?, client, heard: Instant::now(), early: None };
        while !matches!(sender.wait_for_message()?, Message::ReadyForQuery(_)) {}
        sender.command(SETTINGS).map(|_| sender)
    }

    pub fn limit_lock_waits(&mut self, limit: Duration) -> Result<(), Error> {
        self.command(&format!("SET lock_timeout = {}", limit.as_millis())).map(drop)
    }

    /// Makes a slot. Its snapshot sees exactly what committed before the position, and can be
    /// imported until the next command.
    pub fn create_slot(&mut self, name: &str, is_temporary: bool) -> Result<(Lsn, String), Error> {
        let kind = if is_temporary { "TEMPORARY" } else { "" };
        let sql = format!("CREATE_REPLICATION_SLOT {name} {kind} LOGICAL pgoutput EXPORT_SNAPSHOT");
        let [_, position, snapshot, ..] = &self.command(&sql)?[..] else {
            return Err(Error::Malformed);
        };
        Ok((position.parse::<PgLsn>().map_err(|_| Error::Malformed)?.into(), snapshot.clone()))
    }

    /// The slot and its publication have one name. Returns once this connection has the slot.
    pub fn start(&mut self, name: &str, from: Lsn) -> Result<(), Error> {
        let (from, options) =
            (PgLsn::from(from), format!("proto_version '1', publication_names '{name}'"));
        self.client.query(&format!("START_REPLICATION SLOT {name} LOGICAL {from} ({options})"))?;
        while !self.client.is_streaming() {
            self.early = self.message()?.filter(|_| self.client.is_streaming());
        }
        Ok(())
    }

    /// `None` if nothing has come for a moment.
    pub fn next(&mut self) -> Result<Option<Event>, Error> {
        loop {
            let mut data = match self.message()? {
                Some(Message::CopyData(data)) => data.into_bytes(),
                // The source is shutting down.
                Some(Message::CopyDone | Message::CommandComplete(_)) => {
                    return Err(io::Error::from(ErrorKind::ConnectionAborted).into());
                }
                Some(_) => continue,
                None if self.heard.elapsed() > 9 * SILENCE => {
                    return Err(io::Error::from(ErrorKind::TimedOut).into());
                }
                None => return Ok(None),
            };
            return match (data.try_get_u8(), data.len()) {
                (Ok(b'k'), 8..) => Ok(Some(Event::Reached(data.get_u64()))),
                (Ok(b'w'), 24..) => {
                    Ok(Some(Event::Data(data.slice(24..), data.slice(16..).get_i64())))
                }
                _ => Err(Error::Malformed),
            };
        }
    }

    /// Lets the source forget what lies before `applied`, and may ask how far it has got.
    pub fn confirm(&mut self, applied: Lsn, wants_answer: bool) -> Result<(), Error> {
        let mut status = vec![b'r'];
        [applied, applied, applied, 0].into_iter().for_each(|number| status.put_u64(number));
        status.push(wants_answer.into());
        self.client.copy_data(&status)?;
        Ok(self.client.write_to(&mut self.stream)?)
    }

    /// Returns the fields of its rows.
    fn command(&mut self, sql: &str) -> Result<Vec<String>, Error> {
        self.client.query(sql)?;
        let mut fields = Vec::new();
        loop {
            match self.wait_for_message()? {
                Message::DataRow(row) => {
                    for value in values(&row) {
                        fields.push(String::from_utf8_lossy(value?.unwrap_or_default()).into());
                    }
                }
                Message::ReadyForQuery(_) => return Ok(fields),
                _ => {}
            }
        }
    }

    /// A new slot waits for every open transaction, however long that takes.
    fn wait_for_message(&mut self) -> Result<Message, Error> {
        loop {
            if let Some(message) = self.message()? {
                return Ok(message);
            }
        }
    }

    /// Sends the output. `None` if nothing has come for a moment.
    fn message(&mut self) -> Result<Option<Message>, Error> {
        if let Some(message) = self.early.take() {
            return Ok(Some(message));
        }
        loop {
            match self.client.next_message()? {
                Some(Message::ErrorResponse(error)) => {
                    let ServerError { code, message, .. } = ServerError::from(&error);
                    return Err(Error::Replication { code, message });
                }
                Some(message) => return Ok(Some(message)),
                None => self.client.write_to(&mut self.stream)?,
            }
            match self.client.read_from(&mut self.stream) {
                Ok(()) => self.heard = Instant::now(),
                Err(error) if is_timeout(&error) => return Ok(None),
                Err(error) => return Err(error.into()),
            }
        }
    }
}
