//! The grammar reserves `system_user`, but PostgreSQL 15 does not, and so its `pg_dump` leaves that name unquoted.

use pg_query::protobuf::{ParseResult, Token};
use pg_query::{Error, ParserOptions};
use prost::Message;

use crate::parse::scan_tokens;

const WORD: &str = "system_user";
/// A name that no one writes. It is as long as the word, so every position and every encoded length stays right.
const STAND_IN: &str = "\u{80}\u{9f}\u{81}\u{9e}\u{82}_";

pub(crate) fn stops_at_the_word(message: &str) -> bool {
    message.eq_ignore_ascii_case("syntax error at or near \"system_user\"")
}

/// Takes the word for a name in a text that does not parse otherwise.
pub(crate) fn parse(text: &str, mode: ParserOptions) -> pg_query::Result<ParseResult> {
    match pg_query::parse(text, mode) {
        Err(Error::Parse(message)) if stops_at_the_word(&message) => {
            parse_as_a_name(text, mode).ok_or(Error::Parse(message))
        }
        outcome => outcome.map(|it| it.protobuf),
    }
}

fn parse_as_a_name(text: &str, mode: ParserOptions) -> Option<ParseResult> {
    let mut disguised = Some(text).filter(|it| !it.contains(STAND_IN))?.to_owned();
    for token in scan_tokens(text).ok()?.iter().filter(|it| it.token() == Token::SystemUser) {
        disguised.replace_range(token.start as usize..token.end as usize, STAND_IN);
    }
    // The library has no walk that can change every name of a tree.
    let mut bytes = pg_query::parse(&disguised, mode).ok()?.protobuf.encode_to_vec();
    for start in 0..bytes.len() {
        if bytes[start..].starts_with(STAND_IN.as_bytes()) {
            bytes[start..][..WORD.len()].copy_from_slice(WORD.as_bytes());
        }
    }
    ParseResult::decode(&*bytes).ok()
}

const _: () = assert!(STAND_IN.len() == WORD.len());
