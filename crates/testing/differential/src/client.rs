//! A client that keeps all of an answer: names, types, modifiers, raw values and command tags.

use std::fmt;
use std::io;
use std::net::TcpStream;
use std::time::Duration;

use fallible_iterator::FallibleIterator;
use postgres::Config;
use postgres::config::Host;
use tidepool_pgclient::{self as pgclient, Format, Login, Message, Methods, ServerError};
use tidepool_types::Type;

pub type Row = Vec<Option<Vec<u8>>>;

/// No statement of ours takes this long, so it is a hang.
const PATIENCE: Duration = Duration::from_secs(60);

const COPY_MESSAGE_BYTES: usize = 64 << 10;

/// The oids of types that a script creates differ from server to server.
/// With the types of extensions, which in tidepool lie a little below those of users.
const FIRST_USER_OID: u32 = 15000;

pub struct Client {
    socket: TcpStream,
    protocol: pgclient::Client,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Protocol {
    Simple,
    /// Parse, Bind and Execute, with results in binary format.
    Binary,
}

/// The results of the statements that succeeded, and the error that ended them.
#[derive(Default)]
pub struct Answer {
    pub results: Vec<Table>,
    pub sqlstate: Option<String>,
    pub message: String,
}

#[derive(Default, PartialEq, Eq)]
pub struct Table {
    /// Each one's name, type and modifier.
    pub columns: Vec<(String, u32, i32)>,
    pub rows: Vec<Row>,
    pub tag: String,
}

impl Client {
    pub fn connect(config: &Config) -> io::Result<Client> {
        Client::with_patience(config, PATIENCE)
    }

    pub fn with_patience(config: &Config, patience: Duration) -> io::Result<Client> {
        let ([Host::Tcp(host)], &[port]) = (config.get_hosts(), config.get_ports()) else {
            return Err(io::Error::other("the address must have one host and one port"));
        };
        let socket = TcpStream::connect((host.as_str(), port))?;
        socket.set_nodelay(true)?;
        socket.set_read_timeout(Some(patience))?;
        let user = config.get_user().unwrap_or("tidepool");
        let login =
            Login::new(user, Some(config.get_password().unwrap_or_default()), Methods::Scram);
        let database = [("database", config.get_dbname().unwrap_or(user))];
        let mut client = Client { socket, protocol: pgclient::Client::start(login, &database)? };
        loop {
            match client.receive()? {
                Message::ErrorResponse(_) => {
                    return Err(io::Error::other("the server refused the login"));
                }
                Message::ReadyForQuery(_) => return Ok(client),
                _ => {}
            }
        }
    }

    pub fn ask(&mut self, sql: &str, protocol: Protocol) -> io::Result<Answer> {
        self.send(sql, protocol)?;
        self.answer(&[], || ())
    }

    /// `data` is sent if the statement is a COPY that asks for it.
    pub fn ask_with_data(&mut self, sql: &str, data: &[u8]) -> io::Result<Answer> {
        self.ask_with_parts(sql, &[data], || ())
    }

    /// The same, with a `pause` between the parts of the data.
    pub fn ask_with_parts(
        &mut self,
        sql: &str,
        parts: &[&[u8]],
        pause: impl FnMut(),
    ) -> io::Result<Answer> {
        self.send(sql, Protocol::Simple)?;
        self.answer(parts, pause)
    }

    pub fn is_in_block(&self) -> bool {
        self.protocol.is_in_transaction()
    }

    fn answer(&mut self, parts: &[&[u8]], mut pause: impl FnMut()) -> io::Result<Answer> {
        let (mut answer, mut table) = (Answer::default(), Table::default());
        loop {
            match self.receive()? {
                Message::RowDescription(description) => {
                    let columns = description.fields().map(|field| {
                        Ok((
                            field.name().into(),
                            field.type_oid().min(FIRST_USER_OID),
                            field.type_modifier(),
                        ))
                    });
                    table.columns = columns.collect()?;
                }
                Message::DataRow(row) => {
                    let values = pgclient::values(&row).map(|value| Ok(value?.map(Vec::from)));
                    table.rows.push(values.collect::<io::Result<_>>()?);
                }
                Message::CopyData(line) => table.rows.push(vec![Some(line.data().to_vec())]),
                Message::CommandComplete(completion) => {
                    table.tag = completion.tag()?.into();
                    answer.results.push(std::mem::take(&mut table));
                }
                Message::ErrorResponse(error) => {
                    let ServerError { code, message, .. } = ServerError::from(&error);
                    (answer.sqlstate, answer.message) = (Some(code), message);
                }
                Message::CopyInResponse(_) => {
                    for (place, part) in parts.iter().enumerate() {
                        if place > 0 {
                            self.protocol.write_to(&mut self.socket)?;
                            pause();
                        }
                        part.chunks(COPY_MESSAGE_BYTES)
                            .try_for_each(|it| self.protocol.copy_data(it))?;
                    }
                    self.protocol.copy_done();
                }
                Message::ReadyForQuery(_) => return Ok(answer),
                _ => {}
            }
        }
    }

    /// For statements that must succeed. Returns the rows of the last, as text.
    pub fn rows(&mut self, sql: &str) -> io::Result<Vec<Vec<String>>> {
        let mut answer = self.ask(sql, Protocol::Simple)?;
        if answer.sqlstate.is_some() {
            return Err(io::Error::other(format!("{sql}: {}", answer.message)));
        }
        let text = |value: Option<Vec<u8>>| {
            String::from_utf8_lossy(&value.unwrap_or_default()).into_owned()
        };
        let rows = answer.results.pop().unwrap_or_default().rows;
        Ok(rows.into_iter().map(|row| row.into_iter().map(text).collect()).collect())
    }

    fn send(&mut self, sql: &str, protocol: Protocol) -> io::Result<()> {
        let client = &mut self.protocol;
        if protocol == Protocol::Simple {
            return client.query(sql);
        }
        client.parse("", sql)?;
        client.bind("", "", &[""; 0], Format::Binary)?;
        client.describe_portal("")?;
        client.execute("", 0)?;
        client.sync();
        Ok(())
    }

    fn receive(&mut self) -> io::Result<Message> {
        self.protocol.receive(&mut self.socket)
    }
}

impl Answer {
    pub fn agrees_with(&self, other: &Answer) -> bool {
        self.sqlstate == other.sqlstate && self.results == other.results
    }
}

impl Table {
    /// A binary array says whether it may hold NULLs, which PostgreSQL can say of one with none.
    pub fn forget_null_flags(&mut self) {
        for (value, (_, oid, _)) in
            self.rows.iter_mut().flat_map(|row| row.iter_mut().zip(&self.columns))
        {
            if let (Some(bytes), Some(Type::Array(_))) = (value, Type::from_oid(*oid)) {
                bytes[4..8].fill(0);
            }
        }
    }
}

impl fmt::Display for Table {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let shown = |value: &Option<Vec<u8>>| {
            value.as_ref().map_or("NULL".into(), |bytes| {
                bytes.escape_ascii().take(200).map(char::from).collect::<String>()
            })
        };
        let rows: Vec<String> = self
            .rows
            .iter()
            .take(12)
            .map(|row| row.iter().map(shown).collect::<Vec<_>>().join("|"))
            .collect();
        write!(formatter, "{} {:?} [{}]", self.tag, self.columns, rows.join("] ["))
    }
}
