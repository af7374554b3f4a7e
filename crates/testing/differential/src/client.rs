//! A client that keeps all of an answer: names, types, modifiers, raw values and command tags.

use std::fmt;
use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use bytes::BytesMut;
use fallible_iterator::FallibleIterator;
use postgres::Config;
use postgres::config::Host;
use postgres_protocol::authentication::sasl::{ChannelBinding, SCRAM_SHA_256, ScramSha256};
use postgres_protocol::message::backend::Message;
use postgres_protocol::message::frontend;
use tidepool_types::Type;

pub type Row = Vec<Option<Vec<u8>>>;

/// No statement of ours takes this long, so it is a hang.
const PATIENCE: Duration = Duration::from_secs(60);

/// The oids of types that a script creates differ from server to server.
/// With the types of extensions, which in tidepool lie a little below those of users.
const FIRST_USER_OID: u32 = 15000;

pub struct Client {
    socket: TcpStream,
    input: BytesMut,
    output: BytesMut,
    is_in_block: bool,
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
        let ([Host::Tcp(host)], &[port]) = (config.get_hosts(), config.get_ports()) else {
            return Err(io::Error::other("the address must have one host and one port"));
        };
        let socket = TcpStream::connect((host.as_str(), port))?;
        socket.set_nodelay(true)?;
        socket.set_read_timeout(Some(PATIENCE))?;
        let (input, output) = Default::default();
        let mut client = Client { socket, input, output, is_in_block: false };
        let user = config.get_user().unwrap_or("tidepool");
        let parameters = [("user", user), ("database", config.get_dbname().unwrap_or(user))];
        frontend::startup_message(parameters, &mut client.output)?;
        let mut scram = ScramSha256::new(
            config.get_password().unwrap_or_default(),
            ChannelBinding::unsupported(),
        );
        loop {
            match client.receive()? {
                Message::AuthenticationSasl(_) => frontend::sasl_initial_response(
                    SCRAM_SHA_256,
                    scram.message(),
                    &mut client.output,
                )?,
                Message::AuthenticationSaslContinue(challenge) => {
                    scram.update(challenge.data())?;
                    frontend::sasl_response(scram.message(), &mut client.output)?;
                }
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
        self.answer(&[])
    }

    /// `data` is sent if the statement is a COPY that asks for it.
    pub fn ask_with_data(&mut self, sql: &str, data: &[u8]) -> io::Result<Answer> {
        self.send(sql, Protocol::Simple)?;
        self.answer(data)
    }

    pub fn is_in_block(&self) -> bool {
        self.is_in_block
    }

    fn answer(&mut self, data: &[u8]) -> io::Result<Answer> {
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
                    let values = row
                        .ranges()
                        .map(|range| Ok(range.map(|range| row.buffer()[range].to_vec())));
                    table.rows.push(values.collect()?);
                }
                Message::CopyData(line) => table.rows.push(vec![Some(line.data().to_vec())]),
                Message::CommandComplete(completion) => {
                    table.tag = completion.tag()?.into();
                    answer.results.push(std::mem::take(&mut table));
                }
                Message::ErrorResponse(error) => error.fields().for_each(|field| {
                    let text = String::from_utf8_lossy(field.value_bytes()).into_owned();
                    match field.type_() {
                        b'C' => answer.sqlstate = Some(text),
                        b'M' => answer.message = text,
                        _ => {}
                    }
                    Ok(())
                })?,
                Message::CopyInResponse(_) => {
                    frontend::CopyData::new(data)?.write(&mut self.output);
                    frontend::copy_done(&mut self.output);
                }
                Message::ReadyForQuery(ready) => {
                    self.is_in_block = ready.status() != b'I';
                    return Ok(answer);
                }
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
        let output = &mut self.output;
        if protocol == Protocol::Simple {
            return frontend::query(sql, output);
        }
        frontend::parse("", sql, [], output)?;
        let no_value = |(), _: &mut BytesMut| Ok(postgres_protocol::IsNull::Yes);
        frontend::bind("", "", [], [], no_value, [1], output)
            .map_err(|_| io::Error::other("Bind is too long"))?;
        frontend::describe(b'P', "", output)?;
        frontend::execute("", 0, output)?;
        frontend::sync(output);
        Ok(())
    }

    fn receive(&mut self) -> io::Result<Message> {
        self.socket.write_all(&self.output.split())?;
        loop {
            if let Some(message) = Message::parse(&mut self.input)? {
                return Ok(message);
            }
            let mut chunk = [0; 16 << 10];
            match self.socket.read(&mut chunk)? {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                length => self.input.extend_from_slice(&chunk[..length]),
            }
        }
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
