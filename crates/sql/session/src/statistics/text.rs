//! A statement without its constants. That makes alike statements one, and keeps passwords and
//! customers' data out of statistics and logs.

use std::fmt::Write;
use std::hash::{DefaultHasher, Hash, Hasher};

use super::setting_values::SettingValues;

/// Longer texts are cut, though all of them counts for the id.
const MAX_TEXT_BYTES: usize = 2048;

#[derive(Debug, PartialEq)]
enum Token<'a> {
    /// White space or a comment.
    Gap,
    Constant,
    Parameter(u32),
    Word(&'a str),
    /// A quoted name, or one sign.
    Other(&'a str),
}

/// The same for statements that differ only in constants, spacing, comments and the case of words.
/// All nodes of one release agree on it.
pub fn query_id(text: &str) -> i64 {
    let mut hasher = DefaultHasher::new();
    for (token, _) in tokens(text) {
        match token {
            Token::Gap | Token::Other(";") => continue,
            Token::Constant | Token::Parameter(_) => {}
            Token::Word(word) => {
                word.bytes().for_each(|it| hasher.write_u8(it.to_ascii_lowercase()))
            }
            Token::Other(other) => other.hash(&mut hasher),
        }
        hasher.write_u8(0);
    }
    hasher.finish() as i64
}

/// Constants become parameters, numbered after those that are there. Comments go.
pub fn normalize(text: &str) -> String {
    let number = |(token, _)| if let Token::Parameter(number) = token { number } else { 0 };
    let (mut last, mut normal) =
        (u64::from(tokens(text).map(number).max().unwrap_or(0)), String::new());
    for (token, written) in tokens(text) {
        match token {
            _ if normal.len() > MAX_TEXT_BYTES => break,
            Token::Gap if normal.is_empty() || normal.ends_with(' ') => {}
            Token::Gap => normal.push(' '),
            Token::Constant => {
                last += 1;
                _ = write!(normal, "${last}");
            }
            _ => normal.push_str(written),
        }
    }
    normal.truncate(normal.floor_char_boundary(MAX_TEXT_BYTES));
    normal.trim_end_matches([' ', ';']).to_owned()
}

fn tokens(text: &str) -> impl Iterator<Item = (Token<'_>, &str)> {
    let mut values = SettingValues::default();
    scan(text).map(move |(token, written)| {
        let is_value = token != Token::Gap && values.is_value(written);
        let is_name = matches!(token, Token::Word(_)) || written.starts_with('"');
        (if is_value && is_name { Token::Constant } else { token }, written)
    })
}

/// PostgreSQL's own scanner costs as much as running a short statement, and refuses a text that is
/// cut short. Here a constant that does not end takes up the rest.
fn scan(mut rest: &str) -> impl Iterator<Item = (Token<'_>, &str)> {
    let mut has_escapes = false;
    std::iter::from_fn(move || {
        let bytes = rest.as_bytes();
        let run = |from: usize, test: fn(u8) -> bool| {
            from + bytes[from..].iter().take_while(|&&byte| test(byte)).count()
        };
        let is_letter = |byte: u8| byte.is_ascii_alphanumeric() || byte == b'_' || byte >= 0x80;
        let (token, length) = match *bytes {
            [] => return None,
            [byte, ..] if byte.is_ascii_whitespace() => {
                (Token::Gap, run(0, |it| it.is_ascii_whitespace()))
            }
            [b'-', b'-', ..] => (Token::Gap, run(0, |it| it != b'\n' && it != b'\r')),
            [b'/', b'*', ..] => (Token::Gap, comment_length(bytes)),
            [b'e' | b'E', b'\'', ..] => {
                has_escapes = true;
                (Token::Constant, 1 + quoted_length(&bytes[1..], true))
            }
            // A string may go on in the next line, by the rules of its first part.
            [b'\'', ..] => (Token::Constant, quoted_length(bytes, has_escapes)),
            [b'"', ..] => {
                let length = quoted_length(bytes, false);
                (Token::Other(&rest[..length]), length)
            }
            [b'$', b'0'..=b'9', ..] => {
                let length = run(1, |it| it.is_ascii_digit());
                (Token::Parameter(rest[1..length].parse().unwrap_or(0)), length)
            }
            [b'$', ..] if bytes.get(run(1, is_letter)) == Some(&b'$') => {
                let (tag, body) = rest.split_at(run(1, is_letter) + 1);
                (Token::Constant, body.find(tag).map_or(rest.len(), |end| end + 2 * tag.len()))
            }
            [b'0'..=b'9', ..] | [b'.', b'0'..=b'9', ..] => {
                (Token::Constant, run(0, |it| it.is_ascii_alphanumeric() || b"._".contains(&it)))
            }
            [byte, ..] if is_letter(byte) => {
                let length =
                    run(0, |it| it.is_ascii_alphanumeric() || b"_$".contains(&it) || it >= 0x80);
                (Token::Word(&rest[..length]), length)
            }
            _ => (Token::Other(&rest[..1]), 1),
        };
        has_escapes &= matches!(token, Token::Constant | Token::Gap);
        let written;
        (written, rest) = rest.split_at(length);
        Some((token, written))
    })
}

/// Of what starts with a quotation mark, inside which the mark is doubled.
fn quoted_length(bytes: &[u8], has_escapes: bool) -> usize {
    let mut at = 1;
    while let Some(&byte) = bytes.get(at) {
        let is_pair = (has_escapes && byte == b'\\') || bytes[at..].starts_with(&[bytes[0]; 2]);
        if !is_pair && byte == bytes[0] {
            return at + 1;
        }
        at += 1 + usize::from(is_pair);
    }
    bytes.len()
}

/// Comments nest.
fn comment_length(bytes: &[u8]) -> usize {
    let (mut at, mut depth) = (2, 1);
    while depth > 0 && at < bytes.len() {
        (at, depth) = match bytes[at..] {
            [b'/', b'*', ..] => (at + 2, depth + 1),
            [b'*', b'/', ..] => (at + 2, depth - 1),
            _ => (at + 1, depth),
        };
    }
    at
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_constant_survives() {
        for (written, normal) in [
            (
                "UPDATE t2 SET n = n + 5.5\n  WHERE id = $1;",
                "UPDATE t2 SET n = n + $2 WHERE id = $1",
            ),
            ("ALTER ROLE \"a'b\" PASSWORD 'it''s' -- it", "ALTER ROLE \"a'b\" PASSWORD $1"),
            ("SELECT E'a\\'é' /* b /* c */ d */, $x$ e $$ f $x$", "SELECT $1 , $2"),
            ("SELECT E'a'\n'b\\'c', 'd\\', a$b$c", "SELECT $1 $2, $3, a$b$c"),
            ("SET app.key = a, \"b\"; SELECT c = d", "SET app.key = $1, $2; SELECT c = d"),
            (
                "ALTER ROLE a IN DATABASE b SET c.d TO e, f",
                "ALTER ROLE a IN DATABASE b SET c.d TO $1, $2",
            ),
            ("ALTER DATABASE a SET b.c = U&\"d\"", "ALTER DATABASE a SET b.c = $1&$2"),
            (
                "CREATE OR REPLACE FUNCTION f() SET a.b = -1, c STABLE SET d.e TO g RETURN h",
                "CREATE OR REPLACE FUNCTION f() SET a.b = -$1, $2 STABLE SET d.e TO $3 RETURN h",
            ),
            (
                "ALTER TABLE a SET (b = c); UPDATE d SET e = f",
                "ALTER TABLE a SET (b = c); UPDATE d SET e = f",
            ),
            ("SELECT 'cut sho", "SELECT $1"),
            ("SELECT é, E'\\", "SELECT é, $1"),
        ] {
            assert_eq!(normalize(written), normal);
        }
    }

    #[test]
    fn alike_statements_have_one_id() {
        let id = query_id("select a from t where b = 7");
        assert_eq!(id, query_id("SELECT a /* why */ FROM t WHERE b=$1;"));
        assert_ne!(id, query_id("select a from t where c = 7"));
    }
}
