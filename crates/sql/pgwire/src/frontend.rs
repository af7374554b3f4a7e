//! The messages that clients send, decoded in place.

use std::borrow::Cow;

use tidepool_session::{Following, Formats};
use tidepool_types::{Encoding, Oid, Result, SqlError, bail, sql_error};

/// Room for the largest row in hexadecimal, and then some.
pub const MAX_MESSAGE_BYTES: usize = 40 << 20;
/// For messages that carry only names, and for all before login.
pub const MAX_SMALL_MESSAGE_BYTES: usize = 10_000;
/// A type byte, and a length that counts itself.
pub const HEADER_BYTES: usize = 5;

#[derive(Debug, PartialEq)]
pub enum Message<'input> {
    Query(&'input str),
    Parse {
        name: &'input str,
        text: &'input str,
        types: Vec<Oid>,
    },
    Bind {
        portal: &'input str,
        statement: &'input str,
        arguments: Arguments<'input>,
        results: Formats,
    },
    Describe(Target, &'input str),
    Execute {
        portal: &'input str,
        max_rows: Option<u64>,
    },
    Close(Target, &'input str),
    Flush,
    Sync,
    CopyData(&'input [u8]),
    CopyDone,
    CopyFail(&'input str),
    FunctionCall,
    Terminate,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    Statement,
    Portal,
}

/// The parameter values of a Bind, whose lengths have been checked.
#[derive(Debug, PartialEq)]
pub struct Arguments<'input> {
    pub count: usize,
    pub formats: Formats,
    encoded: &'input [u8],
}

impl<'input> Arguments<'input> {
    pub fn values(&self) -> impl Iterator<Item = Option<&'input [u8]>> {
        let mut reader = Reader(self.encoded);
        (0..self.count).map(move |_| reader.value().expect("the lengths were checked"))
    }
}

/// The type and whole length of the first message, if its header is there. An error here means
/// that the stream can't be followed any further.
#[inline]
pub fn header(input: &[u8]) -> Result<Option<(u8, usize)>> {
    let Some(&[kind, a, b, c, d]) = input.first_chunk() else { return Ok(None) };
    let limit = match kind {
        b'Q' | b'P' | b'B' | b'd' | b'F' => MAX_MESSAGE_BYTES,
        b'D' | b'E' | b'C' | b'H' | b'S' | b'c' | b'f' | b'X' => MAX_SMALL_MESSAGE_BYTES,
        _ => bail!(PROTOCOL_VIOLATION, "invalid frontend message type {kind}"),
    };
    let length = u32::from_be_bytes([a, b, c, d]) as usize;
    if !(4..=limit).contains(&length) {
        let error = sql_error!(PROTOCOL_VIOLATION, "invalid message length");
        return Err(error.with_detail(format!("It may be at most {limit} bytes.")));
    }
    Ok(Some((kind, length + 1)))
}

/// What comes of a Bind's portal, as far as the input shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sequel {
    Unknown,
    /// It is executed, with at most Describes before that.
    Execute,
    /// It is the unnamed one, and is run at once. Drivers send nearly all statements so.
    Run {
        is_described: bool,
        max_rows: Option<u64>,
    },
}

impl Sequel {
    const DESCRIBE: &[u8] = b"D\0\0\0\x06P\0";
    /// Up to its count of rows.
    const EXECUTE: &[u8] = b"E\0\0\0\x09\0";

    /// For input whose first `length` bytes are a Bind.
    pub fn of(input: &[u8], length: usize) -> Sequel {
        let (bind, rest) = input.split_at(length);
        let described = rest.strip_prefix(Self::DESCRIBE);
        if bind.get(HEADER_BYTES) == Some(&0)
            && let Some(execute) = described.unwrap_or(rest).strip_prefix(Self::EXECUTE)
            && let Some(&count) = execute.first_chunk()
        {
            return Sequel::Run { is_described: described.is_some(), max_rows: max_rows(count) };
        }
        if is_bind_and_execute(input) { Sequel::Execute } else { Sequel::Unknown }
    }

    /// Of the messages that are handled along with the Bind.
    pub fn length(self) -> usize {
        match self {
            Sequel::Run { is_described, .. } => {
                usize::from(is_described) * Self::DESCRIBE.len()
                    + Self::EXECUTE.len()
                    + size_of::<i32>()
            }
            Sequel::Unknown | Sequel::Execute => 0,
        }
    }
}

fn max_rows(count: [u8; 4]) -> Option<u64> {
    u64::try_from(i32::from_be_bytes(count)).ok().filter(|&rows| rows > 0)
}

fn is_bind_and_execute(mut input: &[u8]) -> bool {
    let mut next = || {
        let (kind, length) = header(input).ok()??;
        Some((kind, Reader(&input.split_off(..length)?[HEADER_BYTES..])))
    };
    let Some((b'B', mut bind)) = next() else { return false };
    match std::iter::from_fn(next).find(|(kind, _)| *kind != b'D') {
        Some((b'E', mut execute)) => execute.string().ok() == bind.string().ok(),
        _ => false,
    }
}

/// Whether the input begins with a whole request that runs no statement. It only prepares, or is a pool's empty query.
pub fn runs_nothing(mut input: &[u8]) -> bool {
    let is_empty = |text: &[u8]| text.starts_with(b"\0") || text.starts_with(b"-- ping\0");
    // The unnamed statement.
    let mut is_empty_parsed = false;
    while let Ok(Some((kind, length))) = header(input)
        && let Some(message) = input.split_off(..length)
    {
        match (kind, &message[HEADER_BYTES..]) {
            (b'S', _) => return true,
            (b'Q', text) => return is_empty(text),
            (b'P', [0, text @ ..]) => is_empty_parsed = is_empty(text),
            (b'P' | b'D' | b'C', _) => {}
            (b'B', [0, 0, ..]) | (b'E', [0, ..]) if is_empty_parsed => {}
            _ => return false,
        }
    }
    false
}

/// What the request at the start of the input runs, if that is whole, and is one Execute or a simple query.
pub fn lone_statement(input: &[u8]) -> Following<'_> {
    let mut rest = input;
    let mut messages = std::iter::from_fn(|| rest.split_off(..header(rest).ok()??.1));
    match messages.find(|it| !matches!(it[0], b'P' | b'B' | b'D')) {
        Some([b'E', ..]) if messages.next().is_some_and(is_sync) => following(input),
        Some(query @ [b'Q', ..])
            if input[0] == b'Q'
                && let Ok(Message::Query(text)) = decode(query) =>
        {
            Following::Text(text)
        }
        _ => Following::Unknown,
    }
}

/// For the input behind a statement's Execute.
pub fn following(input: &[u8]) -> Following<'_> {
    let first = header(input).ok().flatten().and_then(|(_, length)| input.split_at_checked(length));
    let statement_run_by = |input| {
        let mut bind = Reader(is_bind_and_execute(input).then(|| &input[HEADER_BYTES..])?);
        bind.string().and_then(|_| bind.string()).ok()
    };
    match first.map(|(message, rest)| (message[0], message, rest)) {
        Some((b'S', ..)) => Following::End,
        Some((b'B', ..)) => statement_run_by(input).map_or(Following::Unknown, Following::Prepared),
        Some((b'P', parse, rest)) => match decode(parse) {
            Ok(Message::Parse { name, text, .. }) if statement_run_by(rest) == Some(name) => {
                Following::Text(text)
            }
            _ => Following::Unknown,
        },
        _ => Following::Unknown,
    }
}

/// Whether `input` starts with a whole Sync.
pub fn is_sync(input: &[u8]) -> bool {
    input.starts_with(b"S\0\0\0\x04")
}

/// A whole message with its names and its SQL in UTF-8, for [`decode`]. Arguments are left as they are,
/// since only their types say which are text.
#[inline]
pub fn in_utf8(message: &[u8], encoding: Encoding) -> Result<Cow<'_, [u8]>> {
    let (skipped, strings) = match message[0] {
        _ if !encoding.is_converted() => return Ok(Cow::Borrowed(message)),
        b'Q' | b'E' | b'f' => (0, 1),
        b'P' | b'B' => (0, 2),
        b'D' | b'C' => (1, 1),
        _ => return Ok(Cow::Borrowed(message)),
    };
    let mut rest = Reader(message);
    let mut converted = rest.bytes(HEADER_BYTES + skipped)?.to_vec();
    for _ in 0..strings {
        converted.extend(encoding.decode(rest.terminated()?)?.bytes().chain([0]));
    }
    converted.extend(rest.0);
    Ok(Cow::Owned(converted))
}

/// Decodes a whole message whose [`header`] was accepted.
pub fn decode(message: &[u8]) -> Result<Message<'_>> {
    let mut body = Reader(&message[HEADER_BYTES..]);
    let decoded = match message[0] {
        b'Q' => Message::Query(body.string()?),
        b'P' => {
            let (name, text) = (body.string()?, body.string()?);
            let types = (0..body.count()?).map(|_| body.array().map(u32::from_be_bytes));
            Message::Parse { name, text, types: types.collect::<Result<_>>()? }
        }
        b'B' => {
            let (portal, statement, formats) = (body.string()?, body.string()?, body.formats()?);
            let (count, rest) = (body.count()?, body.0);
            (0..count).try_for_each(|_| body.value().map(drop))?;
            if let Some(given) = formats.count().filter(|&given| given != count) {
                bail!(
                    PROTOCOL_VIOLATION,
                    "bind message has {given} parameter formats but {count} parameters"
                );
            }
            let arguments =
                Arguments { count, formats, encoded: &rest[..rest.len() - body.0.len()] };
            Message::Bind { portal, statement, arguments, results: body.formats()? }
        }
        b'D' => Message::Describe(body.target("DESCRIBE")?, body.string()?),
        b'E' => Message::Execute { portal: body.string()?, max_rows: max_rows(body.array()?) },
        b'C' => Message::Close(body.target("CLOSE")?, body.string()?),
        b'H' => Message::Flush,
        b'S' => Message::Sync,
        b'd' => return Ok(Message::CopyData(body.0)),
        b'c' => Message::CopyDone,
        b'f' => Message::CopyFail(body.string()?),
        b'F' => return Ok(Message::FunctionCall),
        b'X' => return Ok(Message::Terminate),
        kind => unreachable!("a header of type {kind} is refused"),
    };
    body.end()?;
    Ok(decoded)
}

/// The rest of a message's body.
pub struct Reader<'input>(pub &'input [u8]);

impl<'input> Reader<'input> {
    pub fn bytes(&mut self, count: usize) -> Result<&'input [u8]> {
        self.0.split_off(..count).ok_or_else(cut_short)
    }

    pub fn array<const COUNT: usize>(&mut self) -> Result<[u8; COUNT]> {
        let (first, rest) = self.0.split_first_chunk().ok_or_else(cut_short)?;
        self.0 = rest;
        Ok(*first)
    }

    fn terminated(&mut self) -> Result<&'input [u8]> {
        let Ok(string) = std::ffi::CStr::from_bytes_until_nul(self.0) else {
            bail!(PROTOCOL_VIOLATION, "invalid string in message");
        };
        self.0 = &self.0[string.count_bytes() + 1..];
        Ok(string.to_bytes())
    }

    #[inline]
    pub fn string(&mut self) -> Result<&'input str> {
        if let [0, rest @ ..] = self.0 {
            self.0 = rest;
            return Ok("");
        }
        self.longer_string()
    }

    fn longer_string(&mut self) -> Result<&'input str> {
        let bytes = self.terminated()?;
        str::from_utf8(bytes).map_err(|error| not_utf8(bytes[error.valid_up_to()]))
    }

    /// A length, or -1 for null, and that many bytes.
    #[inline]
    pub fn value(&mut self) -> Result<Option<&'input [u8]>> {
        match i32::from_be_bytes(self.array()?) {
            -1 => Ok(None),
            length => self.bytes(length as u32 as usize).map(Some),
        }
    }

    pub fn end(&self) -> Result<()> {
        if !self.0.is_empty() {
            bail!(PROTOCOL_VIOLATION, "invalid message format");
        }
        Ok(())
    }

    fn count(&mut self) -> Result<usize> {
        Ok(u16::from_be_bytes(self.array()?).into())
    }

    #[inline]
    fn formats(&mut self) -> Result<Formats> {
        let count = self.count()?;
        let mut is_binary = || match i16::from_be_bytes(self.array()?) {
            code @ (0 | 1) => Ok(code == 1),
            code => bail!(INVALID_PARAMETER_VALUE, "unsupported format code: {code}"),
        };
        Ok(match count {
            0 => Formats::Text,
            1 if is_binary()? => Formats::Binary,
            1 => Formats::Text,
            _ => Formats::Each((0..count).map(|_| is_binary()).collect::<Result<_>>()?),
        })
    }

    fn target(&mut self, message: &str) -> Result<Target> {
        match self.array()? {
            [b'S'] => Ok(Target::Statement),
            [b'P'] => Ok(Target::Portal),
            [other] => bail!(PROTOCOL_VIOLATION, "invalid {message} message subtype {other}"),
        }
    }
}

fn not_utf8(byte: u8) -> SqlError {
    sql_error!(
        CHARACTER_NOT_IN_REPERTOIRE,
        "invalid byte sequence for encoding \"UTF8\": {byte:#04x}"
    )
}

fn cut_short() -> SqlError {
    sql_error!(PROTOCOL_VIOLATION, "insufficient data left in message")
}
