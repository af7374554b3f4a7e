//! The three requests that a login makes of an LDAP server (RFC 4511), and their answers.
//!
//! **Invariant: no answer can do more than fail one login.** Before StartTLS, anyone on the path can write it. `ldap3` panics at
//! a malformed one, and nests and buffers without bound, so it only encodes here.

use std::{fmt, io};

use bytes::BytesMut;
use ldap3::asn1::{
    ASNTag, Boolean, Enumerated, Integer, OctetString, Sequence, Tag, TagClass, write,
};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

const MAX_ANSWER_BYTES: usize = 64 << 10;
const VERSION: i64 = 3;
const START_TLS: &str = "1.3.6.1.4.1.1466.20037";
const WHOLE_SUBTREE: i64 = 2;
const NO_ATTRIBUTES: &str = "1.1";

const BIND_REQUEST: u64 = 0;
const SEARCH_REQUEST: u64 = 3;
const EXTENDED_REQUEST: u64 = 23;

// The first bytes of elements in answers.
const INTEGER: u8 = 0x02;
const OCTET_STRING: u8 = 0x04;
const ENUMERATED: u8 = 0x0a;
const SEQUENCE: u8 = 0x30;
const BIND_RESPONSE: u8 = 0x61;
const SEARCH_ENTRY: u8 = 0x64;
const SEARCH_DONE: u8 = 0x65;
const SEARCH_REFERENCE: u8 = 0x73;
const EXTENDED_RESPONSE: u8 = 0x78;

pub(crate) struct Conversation<S> {
    stream: S,
    last_id: u32,
}

#[derive(Debug)]
pub(crate) struct Outcome {
    pub code: u32,
    diagnosis: String,
}

#[derive(Debug, Default)]
pub(crate) struct Found {
    pub count: usize,
    pub last_name: String,
}

impl<S: AsyncRead + AsyncWrite + Unpin> Conversation<S> {
    pub fn new(stream: S) -> Self {
        Conversation { stream, last_id: 0 }
    }

    /// Nothing is read ahead, so TLS gets whatever follows the answer.
    pub async fn start_tls(mut self) -> io::Result<()> {
        self.send(EXTENDED_REQUEST, vec![first_choice(START_TLS)]).await?;
        self.outcome(EXTENDED_RESPONSE).await?.success()
    }

    pub async fn bind(&mut self, name: &str, password: &str) -> io::Result<Outcome> {
        self.send(BIND_REQUEST, vec![integer(VERSION), string(name), first_choice(password)])
            .await?;
        self.outcome(BIND_RESPONSE).await
    }

    pub async fn search(&mut self, base: &str, filter: &str) -> io::Result<Found> {
        let filter = ldap3::parse_filter(filter)
            .map_err(|()| io::Error::other("the filter of the search is malformed"))?;
        let choice = |inner| Tag::Enumerated(Enumerated { inner, ..Enumerated::default() });
        let (follow_no_aliases, no_limit) = (choice(0), integer(0));
        let request = vec![
            string(base),
            choice(WHOLE_SUBTREE),
            follow_no_aliases,
            no_limit.clone(),
            no_limit,
            Tag::Boolean(Boolean { inner: false, ..Boolean::default() }),
            filter,
            sequence(vec![string(NO_ATTRIBUTES)]),
        ];
        self.send(SEARCH_REQUEST, request).await?;
        let mut found = Found::default();
        loop {
            match self.receive().await? {
                (SEARCH_ENTRY, entry) => {
                    let name = Elements(&entry).take(OCTET_STRING)?;
                    found.last_name = str::from_utf8(name).map_err(|_| malformed())?.to_owned();
                    found.count += 1;
                }
                (SEARCH_REFERENCE, _) => {}
                (SEARCH_DONE, body) => return Outcome::read(&body)?.success().map(|()| found),
                _ => return Err(malformed()),
            }
        }
    }

    async fn send(&mut self, id: u64, inner: Vec<Tag>) -> io::Result<()> {
        self.last_id += 1;
        let request = Tag::Sequence(Sequence { id, class: TagClass::Application, inner });
        let message = sequence(vec![integer(self.last_id.into()), request]);
        let mut bytes = BytesMut::new();
        write::encode_into(&mut bytes, message.into_structure())?;
        self.stream.write_all(&bytes).await?;
        self.stream.flush().await
    }

    async fn outcome(&mut self, expected: u8) -> io::Result<Outcome> {
        match self.receive().await? {
            (kind, body) if kind == expected => Outcome::read(&body),
            _ => Err(malformed()),
        }
    }

    /// The kind and the body of an answer to the last request.
    async fn receive(&mut self) -> io::Result<(u8, Vec<u8>)> {
        let mut header = vec![0; 2];
        self.stream.read_exact(&mut header).await?;
        if header[0] != SEQUENCE {
            return Err(malformed());
        }
        header.resize(2 + further_bytes_of_length(header[1]), 0);
        self.stream.read_exact(&mut header[2..]).await?;
        let mut message = vec![0; Elements(&header).header()?.1];
        self.stream.read_exact(&mut message).await?;

        let mut message = Elements(&message);
        let id = number(message.take(INTEGER)?)?;
        match message.next()? {
            (kind, body) if id == self.last_id => Ok((kind, body.to_vec())),
            (EXTENDED_RESPONSE, notice) if id == 0 => {
                Err(io::Error::other(format!("it hung up: {}", Outcome::read(notice)?)))
            }
            _ => Err(malformed()),
        }
    }
}

impl Outcome {
    fn read(body: &[u8]) -> io::Result<Outcome> {
        let mut body = Elements(body);
        let code = number(body.take(ENUMERATED)?)?;
        let _matched_name = body.take(OCTET_STRING)?;
        Ok(Outcome { code, diagnosis: String::from_utf8_lossy(body.take(OCTET_STRING)?).into() })
    }

    pub fn success(self) -> io::Result<()> {
        if self.code == 0 { Ok(()) } else { Err(io::Error::other(self.to_string())) }
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "result {} {:.300}", self.code, self.diagnosis)
    }
}

/// One level of BER. Lengths need not be minimal, since Active Directory's aren't.
struct Elements<'a>(&'a [u8]);

impl<'a> Elements<'a> {
    fn bytes(&mut self, count: usize) -> io::Result<&'a [u8]> {
        self.0.split_off(..count).ok_or_else(malformed)
    }

    fn header(&mut self) -> io::Result<(u8, usize)> {
        let (kind, first) = (self.bytes(1)?[0], self.bytes(1)?[0]);
        let length = match first {
            ..0x80 => first.into(),
            _ => number(self.bytes(further_bytes_of_length(first))?)? as usize,
        };
        if length <= MAX_ANSWER_BYTES { Ok((kind, length)) } else { Err(malformed()) }
    }

    fn next(&mut self) -> io::Result<(u8, &'a [u8])> {
        let (kind, length) = self.header()?;
        Ok((kind, self.bytes(length)?))
    }

    fn take(&mut self, expected: u8) -> io::Result<&'a [u8]> {
        let (kind, body) = self.next()?;
        if kind == expected { Ok(body) } else { Err(malformed()) }
    }
}

fn further_bytes_of_length(first: u8) -> usize {
    first.saturating_sub(0x80).into()
}

/// Zero means success, so neither an empty number nor an overflow may give it.
fn number(bytes: &[u8]) -> io::Result<u32> {
    if !(1..=size_of::<u32>()).contains(&bytes.len()) {
        return Err(malformed());
    }
    Ok(bytes.iter().fold(0, |sum, &byte| sum << 8 | u32::from(byte)))
}

fn malformed() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "its answer is malformed")
}

fn integer(inner: i64) -> Tag {
    Tag::Integer(Integer { inner, ..Integer::default() })
}

fn string(text: &str) -> Tag {
    Tag::OctetString(OctetString { inner: text.into(), ..OctetString::default() })
}

fn first_choice(text: &str) -> Tag {
    Tag::OctetString(OctetString { id: 0, class: TagClass::Context, inner: text.into() })
}

fn sequence(inner: Vec<Tag>) -> Tag {
    Tag::Sequence(Sequence { inner, ..Sequence::default() })
}

#[cfg(test)]
mod tests {
    use super::*;

    const BOUND: &[u8] = b"\x30\x0c\x02\x01\x01\x61\x07\x0a\x01\0\x04\0\x04\0";
    const ENTRY: &[u8] = b"\x30\x0c\x02\x01\x01\x64\x07\x04\x03o=b\x30\0";
    const REFERENCE: &[u8] = b"\x30\x08\x02\x01\x01\x73\x03\x04\x01x";
    const DONE: &[u8] = b"\x30\x0c\x02\x01\x01\x65\x07\x0a\x01\0\x04\0\x04\0";

    fn hearing(answer: &[u8]) -> Conversation<impl AsyncRead + AsyncWrite + Unpin> {
        Conversation::new(tokio::io::join(answer, tokio::io::sink()))
    }

    async fn code_in(answer: &[u8]) -> Option<u32> {
        hearing(answer).bind("o=b", "hush").await.ok().map(|it| it.code)
    }

    #[tokio::test]
    async fn only_a_whole_answer_to_this_bind_is_a_verdict() {
        assert_eq!(code_in(BOUND).await, Some(0));
        let long_and_in_latin_1 =
            b"\x30\x84\0\0\0\x11\x02\x01\x01\x61\x84\0\0\0\x08\x0a\x01\x31\x04\0\x04\x01\xe9";
        assert_eq!(code_in(long_and_in_latin_1).await, Some(49));
        let without_a_code = b"\x30\x0b\x02\x01\x01\x61\x06\x0a\0\x04\0\x04\0";
        let overflowing = b"\x30\x10\x02\x01\x01\x61\x0b\x0a\x05\x01\0\0\0\0\x04\0\x04\0";
        for answer in [without_a_code, &overflowing[..], DONE, b"\x30\x84\xff\xff\xff\xff"] {
            assert_eq!(code_in(answer).await, None, "{answer:x?}");
        }
        for at in 0..BOUND.len() {
            assert_eq!(code_in(&BOUND[..at]).await, None);
            for byte in (0..=u8::MAX).filter(|&it| it != BOUND[at]) {
                let answer = [&BOUND[..at], &[byte], &BOUND[at + 1..]].concat();
                assert_ne!(code_in(&answer).await, Some(0), "{answer:x?}");
            }
        }
    }

    #[tokio::test]
    async fn a_search_counts_entries_and_needs_its_end() {
        let answer = [ENTRY, REFERENCE, ENTRY, DONE].concat();
        let found = hearing(&answer).search("o=b", "(uid=a)").await.unwrap();
        assert_eq!((found.count, &*found.last_name), (2, "o=b"));
        for at in 0..answer.len() {
            assert!(hearing(&answer[..at]).search("o=b", "(uid=a)").await.is_err());
        }
    }
}
