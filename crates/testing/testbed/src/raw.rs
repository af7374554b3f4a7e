//! A client that sends whatever it is told to, and shows every message that comes back.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use tidepool_pgclient::{Client, Format, Login, Methods};

/// There to end a hung test, not to measure speed.
const PATIENCE: Duration = Duration::from_secs(120);

pub struct RawClient {
    pub stream: TcpStream,
    /// It writes the messages that are well formed, and logs in.
    client: Client,
    /// The process id, and then the secret.
    pub cancel_key: Vec<u8>,
}

/// A type byte and a body.
pub type Message = (u8, Vec<u8>);

impl RawClient {
    /// Opens the socket and says nothing.
    pub fn open(port: u16) -> RawClient {
        let stream = TcpStream::connect(("127.0.0.1", port)).expect("a connection");
        stream.set_nodelay(true).and(stream.set_read_timeout(Some(PATIENCE))).expect("a socket");
        RawClient { stream, client: Client::default(), cancel_key: Vec::new() }
    }

    /// Logs in to the database of the user's name, or returns the line of the refusal.
    pub fn log_in(port: u16, user: &str, password: &str) -> Result<RawClient, String> {
        RawClient::log_in_with(port, password, &[("user", user)])
    }

    pub fn log_in_with(
        port: u16,
        password: &str,
        parameters: &[(&str, &str)],
    ) -> Result<RawClient, String> {
        RawClient::log_in_speaking(0, port, password, parameters)
    }

    /// Asks for version 3.`minor` of the protocol.
    pub fn log_in_speaking(
        minor: u8,
        port: u16,
        password: &str,
        parameters: &[(&str, &str)],
    ) -> Result<RawClient, String> {
        let mut client = RawClient::open(port);
        let user = parameters.iter().find(|it| it.0 == "user").map_or("", |it| it.1);
        client.client.login = Some(Login::new(user, Some(password.as_bytes()), Methods::Scram));
        let parameters: String =
            parameters.iter().map(|(name, value)| format!("{name}\0{value}\0")).collect();
        client.packet(&[&[0, 3, 0, minor], parameters.as_bytes(), b"\0"].concat()).send();
        loop {
            let (kind, body) = client.receive().ok_or("closed")?;
            match kind {
                b'R' => {
                    let length = (body.len() as u32 + 4).to_be_bytes();
                    client.client.input.extend([&[kind], &length[..], &body].concat());
                    client.client.next_message().expect("a login by SCRAM");
                    client.send();
                }
                b'K' => client.cancel_key = body,
                b'E' => return Err(describe(&(kind, body)).unwrap_or_default()),
                b'Z' => return Ok(client),
                _ => {}
            }
        }
    }

    /// Queues a body after its length, as before login.
    pub fn packet(&mut self, body: &[u8]) -> &mut Self {
        self.bytes(&(body.len() as u32 + 4).to_be_bytes()).bytes(body)
    }

    pub fn bytes(&mut self, bytes: &[u8]) -> &mut Self {
        self.client.output.extend_from_slice(bytes);
        self
    }

    pub fn message(&mut self, kind: u8, body: &[u8]) -> &mut Self {
        self.bytes(&[kind]).packet(body)
    }

    fn queue(&mut self, write: impl FnOnce(&mut Client) -> io::Result<()>) -> &mut Self {
        write(&mut self.client).expect("a message that can be encoded");
        self
    }

    pub fn query(&mut self, sql: &str) -> &mut Self {
        self.queue(|client| client.query(sql))
    }

    pub fn parse(&mut self, name: &str, sql: &str) -> &mut Self {
        self.queue(|client| client.parse(name, sql))
    }

    pub fn bind(&mut self, portal: &str, statement: &str, arguments: &[&str]) -> &mut Self {
        self.queue(|client| client.bind(portal, statement, arguments, Format::Text))
    }

    pub fn execute(&mut self, portal: &str, max_rows: u32) -> &mut Self {
        self.queue(|client| client.execute(portal, max_rows as i32))
    }

    /// Parse, Bind and Execute.
    pub fn extended(&mut self, sql: &str) -> &mut Self {
        self.parse("", sql).bind("", "", &[]).execute("", 0)
    }

    pub fn sync(&mut self) -> &mut Self {
        self.client.sync();
        self
    }

    pub fn take_unsent(&mut self) -> Vec<u8> {
        self.client.output.split().into()
    }

    /// Sends all that is queued, in one write. If the server has hung up, reading will tell.
    pub fn send(&mut self) -> &mut Self {
        let unsent = self.take_unsent();
        _ = self.stream.write_all(&unsent);
        self
    }

    pub fn process_id(&self) -> i32 {
        i32::from_be_bytes(*self.cancel_key.first_chunk().expect("a login"))
    }

    /// Asks, over another connection, that this one's statement be cancelled.
    pub fn cancel(&self) {
        self.cancel_through(self.stream.peer_addr().expect("a peer").port());
    }

    pub fn cancel_through(&self, port: u16) {
        let mut other = RawClient::open(port);
        other.packet(&[&[4, 210, 22, 46], &self.cancel_key[..]].concat()).send().receive();
    }

    /// `None` once the server has hung up.
    pub fn receive(&mut self) -> Option<Message> {
        let mut read = |length: usize| {
            let mut bytes = vec![0; length];
            match self.stream.read_exact(&mut bytes) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    panic!("the server is silent")
                }
                outcome => outcome.ok().map(|()| bytes),
            }
        };
        let header = read(5)?;
        let length = u32::from_be_bytes([header[1], header[2], header[3], header[4]]);
        Some((header[0], read(length as usize - 4)?))
    }

    /// Whether nothing arrives for a while.
    pub fn is_silent_for(&self, time: Duration) -> bool {
        self.stream.set_read_timeout(Some(time)).expect("a socket");
        let is_silent = self.stream.peek(&mut [0]).is_err();
        self.stream.set_read_timeout(Some(PATIENCE)).expect("a socket");
        is_silent
    }

    /// Sends, and gives every message up to and including ReadyForQuery.
    pub fn exchange(&mut self) -> Vec<Message> {
        self.send();
        let mut messages: Vec<Message> = Vec::new();
        while messages.last().is_none_or(|message| message.0 != b'Z') {
            let Some(message) = self.receive() else { break };
            messages.push(message);
        }
        messages
    }

    /// Like [`Self::exchange`], as a line for each row, command tag, notice and error.
    pub fn lines(&mut self) -> Vec<String> {
        let mut messages = self.exchange();
        // A notification may come before the answer or after it.
        messages.sort_by_key(|(kind, _)| *kind == b'A');
        messages.iter().filter_map(describe).collect()
    }
}

/// An error shows its SQLSTATE, and its message only if a procedure wrote that.
pub fn describe((kind, body): &Message) -> Option<String> {
    let text =
        |bytes: &[u8]| String::from_utf8_lossy(bytes).trim_end_matches(['\0', '\n']).to_owned();
    let field = |code| {
        body.split(|&byte| byte == 0).find(|it| it.first() == Some(&code)).map(|it| text(&it[1..]))
    };
    match kind {
        b'C' | b'd' => Some(text(body)),
        b's' => Some("(suspended)".to_owned()),
        b'A' => Some(format!("notification {}", text(&body[4..]).replace('\0', ": "))),
        b'E' | b'N' => match field(b'C')?.as_str() {
            "P0001" | "00000" => Some(format!("{}: {}", field(b'V')?, field(b'M')?)),
            state => Some(format!("{} {state}", field(b'V')?)),
        },
        b'D' => {
            let mut rest = &body[2..];
            let values = std::iter::from_fn(|| {
                let length = i32::from_be_bytes(rest.split_off(..4)?.try_into().ok()?);
                usize::try_from(length)
                    .map_or(Some("NULL".to_owned()), |it| rest.split_off(..it).map(text))
            });
            Some(format!("({})", values.collect::<Vec<_>>().join(", ")))
        }
        _ => None,
    }
}
