//! The grammar reserves `system_user`, but PostgreSQL 15 does not, and so its `pg_dump` leaves that name unquoted.

use pg_query::ParserOptions;
use pg_query::protobuf::{ParseResult, Token};
use prost::Message;

use crate::parse::scan_tokens;

const WORD: &str = "system_user";
/// A name that no one writes. It is as long as the word, so every position and every encoded length stays right.
const STAND_IN: &str = "\u{80}\u{9f}\u{81}\u{9e}\u{82}_";

pub(crate) fn stops_at_the_word(message: &str) -> bool {
    message.eq_ignore_ascii_case("syntax error at or near \"system_user\"")
}

/// Takes the word for a name, also where the grammar would take it for the function of later versions.
pub(crate) fn parse(text: &str, mode: ParserOptions) -> pg_query::Result<ParseResult> {
    let has_word =
        text.as_bytes().windows(WORD.len()).any(|it| it.eq_ignore_ascii_case(WORD.as_bytes()));
    match has_word.then(|| parse_as_a_name(text, mode)).flatten() {
        Some(parsed) => Ok(parsed),
        None => pg_query::parse(text, mode).map(|it| it.protobuf),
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
