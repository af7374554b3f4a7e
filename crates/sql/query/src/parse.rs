//! Text to syntax trees, by PostgreSQL's own grammar.
//!
//! Decoding, binding, evaluating and dropping a tree all recurse, so its depth is bounded here.
//! The tree is made on a stack that fits the deepest one that the library will give, and measured there.

use std::cell::Cell;
use std::io;
use std::ops::Range;

use pg_query::protobuf::{self as ast, Token};
use pg_query::{NodeEnum, ParserOptions};
use tidepool_base::planted;
use tidepool_types::{Result, SqlError, bail, sql_error};

use crate::later_keyword;

/// How deeply the structures of a tree may nest. Each link of a chain such as `a + b + c` takes three
/// levels, and a subquery nine. Lists, and chains of AND or OR, don't nest at all.
const MAX_DEPTH: usize = 5500;
/// The library refuses a tree whose messages nest more deeply.
const MAX_MESSAGE_DEPTH: usize = 10_000;
/// No rule of the grammar makes more levels out of one token.
const LEVELS_PER_TOKEN: usize = 6;
/// A token costs about 500 bytes by the time it is planned, and binding can't yield the thread.
const MAX_TOKENS: usize = 500_000;
/// Text this short is not worth scanning first: it has no more tokens than bytes.
const SHORT_TEXT_BYTES: usize = 128;
/// Decoding takes about 6 KiB for each message, and cloning or printing about 3 KiB for each level.
const STACK_BYTES_PER_MESSAGE: usize = 16 << 10;
const STACK_BYTES_PER_LEVEL: usize = 8 << 10;
const STACK_BYTES_AT_LEAST: usize = 256 << 10;
/// What the deepest expression needs.
const ROOM_BYTES: usize = 768 << 10;

thread_local! {
    /// How many times [`with_room`] has had to go on on a new stack.
    static SEGMENTS: Cell<u32> = const { Cell::new(0) };
    /// The most stack that [`check_stack_depth`] has found left, which is about all of it.
    static WHOLE_STACK_BYTES: Cell<usize> = const { Cell::new(0) };
}

#[derive(Clone, Debug)]
pub struct Statement {
    pub node: NodeEnum,
    /// Where it lies in the text.
    pub span: Range<usize>,
}

/// Parses any number of statements.
pub fn parse(text: &str) -> Result<Vec<Statement>> {
    parse_as(text, ParserOptions::DEFAULT)
}

/// The library makes a slice from a null pointer if there are no tokens, so it is given one more.
pub fn scan_tokens(text: &str) -> pg_query::Result<Vec<pg_query::protobuf::ScanToken>> {
    let mut tokens = pg_query::scan_tokens(&format!("{text}\n;"))?;
    tokens.pop();
    Ok(tokens)
}

/// Parses in one of the grammar's other modes, such as those of PL/pgSQL.
pub fn parse_as(text: &str, mode: ParserOptions) -> Result<Vec<Statement>> {
    let tokens =
        if text.len() <= SHORT_TEXT_BYTES { text.len() } else { bounded_tokens(text)?.len() };
    if !planted!(stored_expression_starts_at_depth_zero) {
        tidepool_types::check_interrupt()?;
    }
    refuse_later_numbers(text)?;
    let most_levels = tokens * LEVELS_PER_TOKEN;
    let parsed = with_stack(most_levels.min(MAX_MESSAGE_DEPTH) * STACK_BYTES_PER_MESSAGE, || {
        match later_keyword::parse(text, mode) {
            Ok(all) if most_levels > MAX_DEPTH && is_too_deep(&all) => Err(too_deep()),
            Ok(all) => Ok(all),
            Err(error) => Err(locate(syntax_error(error), text, mode)),
        }
    });
    let statements = parsed?.stmts.into_iter().filter_map(|raw| {
        let start = usize::try_from(raw.stmt_location).unwrap_or(0);
        let end = if raw.stmt_len > 0 { start + raw.stmt_len as usize } else { text.len() };
        Some(Statement { node: raw.stmt?.node?, span: start..end })
    });
    Ok(statements.collect())
}

/// The grammar is that of a later version, which reads `1_000` and `0x1f` as numbers and `$1a` as
/// a parameter with a name after it.
fn refuse_later_numbers(text: &str) -> Result<()> {
    let is_letter = |byte: u8| byte.is_ascii_alphabetic() || byte == b'_';
    if !text.as_bytes().windows(2).any(|pair| pair[0].is_ascii_digit() && is_letter(pair[1])) {
        return Ok(());
    }
    for token in scan_tokens(text).unwrap_or_default() {
        let (start, end) = (token.start as usize, token.end as usize);
        let kind = match token.token() {
            Token::Iconst | Token::Fconst
                if text[start..end].contains(['_', 'x', 'X', 'o', 'O', 'b', 'B']) =>
            {
                "numeric literal"
            }
            Token::Param if text.as_bytes().get(end).is_some_and(|&next| is_letter(next)) => {
                "parameter"
            }
            _ => continue,
        };
        let junk = &text[start..end];
        let error = sql_error!(SYNTAX_ERROR, "trailing junk after {kind} at or near \"{junk}\"");
        return Err(error.at(token.start));
    }
    Ok(())
}

/// Parses one expression, such as a CHECK constraint or a default that the catalog keeps as text.
pub fn parse_expression(text: &str) -> Result<NodeEnum> {
    let mut statements = parse_as(text, ParserOptions::PLPGSQL_EXPR)?;
    if let Some(NodeEnum::SelectStmt(mut select)) = statements.pop().map(|each| each.node)
        && select.from_clause.is_empty()
        && select.where_clause.is_none()
        && let Some(NodeEnum::ResTarget(target)) = select.target_list.pop().and_then(|it| it.node)
        && select.target_list.is_empty()
        && let Some(expression) = target.val.and_then(|value| value.node)
    {
        return Ok(expression);
    }
    bail!(SYNTAX_ERROR, "\"{text}\" is not a single expression")
}

/// Parses the name of a type, such as `numeric(12, 2)[]`.
pub fn parse_type_name(text: &str) -> Result<ast::TypeName> {
    match parse_expression(&format!("NULL::{text}"))? {
        NodeEnum::TypeCast(cast) if cast.type_name.is_some() => {
            Ok(cast.type_name.unwrap_or_default())
        }
        _ => bail!(SYNTAX_ERROR, "invalid type name \"{text}\""),
    }
}

/// Runs work that recurses over a whole syntax tree, such as cloning one, on a stack that fits it.
pub fn with_deep_stack<T>(work: impl FnOnce() -> T) -> T {
    with_stack(MAX_DEPTH * STACK_BYTES_PER_LEVEL, work)
}

/// For each step of our own recursions over queries: leaves room for a whole expression.
#[inline]
pub(crate) fn with_room<T>(work: impl FnOnce() -> T) -> T {
    if stacker::remaining_stack().is_some_and(|bytes| bytes >= ROOM_BYTES) {
        work()
    } else {
        on_another_segment(work)
    }
}

#[cold]
fn on_another_segment<T>(work: impl FnOnce() -> T) -> T {
    /// Counts down also if `work` panics.
    struct Segment;
    impl Drop for Segment {
        fn drop(&mut self) {
            SEGMENTS.set(SEGMENTS.get() - 1);
        }
    }
    SEGMENTS.set(SEGMENTS.get() + 1);
    let _segment = Segment;
    stacker::grow(8 << 20, work)
}

/// For a recursion that no statement's size bounds, such as that of functions and triggers. It
/// may use half of the thread's own stack. The rest is for whatever its last call does, as are the
/// stacks that one deep statement is given on top of it.
pub fn check_stack_depth() -> Result<()> {
    let is_short = |bytes: usize| {
        WHOLE_STACK_BYTES.set(WHOLE_STACK_BYTES.get().max(bytes));
        bytes < ROOM_BYTES.max(WHOLE_STACK_BYTES.get() / 2)
    };
    if (SEGMENTS.get() > 0 || stacker::remaining_stack().is_some_and(is_short))
        && !planted!(calls_nest_without_limit)
    {
        bail!(STATEMENT_TOO_COMPLEX, "stack depth limit exceeded");
    }
    Ok(())
}

fn with_stack<T>(bytes: usize, work: impl FnOnce() -> T) -> T {
    let bytes = STACK_BYTES_AT_LEAST + bytes;
    stacker::maybe_grow(bytes, bytes, work)
}

pub(crate) fn too_deep() -> SqlError {
    sql_error!(STATEMENT_TOO_COMPLEX, "stack depth limit exceeded")
        .with_hint("The statement nests too deeply. Split it, or use a list in place of a chain.")
}

pub(crate) fn syntax_error(error: pg_query::Error) -> SqlError {
    match error {
        pg_query::Error::Parse(message) | pg_query::Error::Scan(message) => {
            // The library keeps only the message, so the few other states are told from it.
            if ["stack depth", "parse tree is nested too deeply", "memory exhausted"]
                .iter()
                .any(|words| message.starts_with(words))
            {
                too_deep()
            } else if message.starts_with("frame ") {
                sql_error!(WINDOWING_ERROR, "{message}")
            } else if later_keyword::stops_at_the_word(&message) {
                SqlError::unsupported("the name system_user without quotes")
            } else if [
                "not yet implemented",
                "not supported",
                "only supported",
                "cannot include schema",
            ]
            .iter()
            .any(|words| message.contains(words))
            {
                sql_error!(FEATURE_NOT_SUPPORTED, "{message}")
            } else if message.starts_with("invalid byte sequence") {
                sql_error!(CHARACTER_NOT_IN_REPERTOIRE, "{message}")
            } else {
                sql_error!(SYNTAX_ERROR, "{message}")
            }
        }
        pg_query::Error::Conversion(_) => sql_error!(
            CHARACTER_NOT_IN_REPERTOIRE,
            "invalid byte sequence for encoding \"UTF8\": 0x00"
        ),
        other => sql_error!(SYNTAX_ERROR, "{other}"),
    }
}

/// The library drops the position of an error, but the message quotes its token. The grammar stops
/// at the first token that can't go on, so that is the first one up to which the text fails alike.
fn locate(mut error: SqlError, text: &str, mode: ParserOptions) -> SqlError {
    const MAX_TEXT_BYTES: usize = 16 << 10;
    if error.message.ends_with("at end of input") {
        error.position = Some(text.len());
    } else if let Some((_, quoted)) = error.message.split_once(" at or near \"")
        && text.len() <= MAX_TEXT_BYTES
    {
        let spans = scan_tokens(text)
            .unwrap_or_default()
            .into_iter()
            .map(|it| it.start as usize..it.end as usize);
        let spans: Vec<_> =
            spans.filter(|span| text.get(span.clone()) == quoted.strip_suffix('"')).collect();
        let fails_alike = |span: &Range<usize>| {
            let outcome = pg_query::parse(&text[..span.end], mode);
            matches!(outcome, Err(pg_query::Error::Parse(message)) if message == error.message)
        };
        error.position =
            spans.get(spans.partition_point(|span| !fails_alike(span))).map(|span| span.start);
    }
    error
}

/// The tokens of a text that a client has written, unless they are too many.
pub fn bounded_tokens(text: &str) -> Result<Vec<ast::ScanToken>> {
    const STEP_BYTES: usize = 2 << 20;
    let bounded = |tokens: Vec<_>| {
        if tokens.len() <= MAX_TOKENS {
            return Ok(tokens);
        }
        let error =
            sql_error!(PROGRAM_LIMIT_EXCEEDED, "the query has more than {MAX_TOKENS} tokens");
        Err(error.with_hint("Split it, or use COPY."))
    };
    // A scan can't be stopped, and megabytes of tokens take gigabytes. So ever longer parts come first.
    let ends = std::iter::successors(Some(STEP_BYTES), |end| Some(end + STEP_BYTES.max(end / 4)));
    for end in ends.take_while(|&end| end < text.len()) {
        tidepool_types::check_interrupt()?;
        tokens_of_part(&text[..text.floor_char_boundary(end)]).map(bounded).transpose()?;
    }
    bounded(scan_tokens(text).map_err(syntax_error)?)
}

/// Without the string or comment in which the part may end. The error quotes all of that.
fn tokens_of_part(part: &str) -> Option<Vec<ast::ScanToken>> {
    match scan_tokens(part) {
        Err(pg_query::Error::Scan(message)) => {
            let rest = message.split_once(" at or near \"")?.1.strip_suffix("\n;\"")?;
            scan_tokens(part.strip_suffix(rest)?).ok()
        }
        outcome => outcome.ok(),
    }
}

/// Serializing is the only walk that the library has over every kind of node.
fn is_too_deep(tree: &ast::ParseResult) -> bool {
    struct Depth(usize);
    impl serde_json::ser::Formatter for Depth {
        fn begin_object<W: ?Sized + io::Write>(&mut self, _: &mut W) -> io::Result<()> {
            self.0 += 1;
            if self.0 > MAX_DEPTH { Err(io::ErrorKind::Other.into()) } else { Ok(()) }
        }

        fn end_object<W: ?Sized + io::Write>(&mut self, _: &mut W) -> io::Result<()> {
            self.0 -= 1;
            Ok(())
        }
    }
    let mut walk = serde_json::Serializer::with_formatter(io::sink(), Depth(0));
    serde::Serialize::serialize(tree, &mut walk).is_err()
}

#[cfg(test)]
mod tests {
    use tidepool_types::SqlState;

    use super::*;

    #[test]
    fn long_statements_parse() {
        for link in [" + 1", " UNION ALL SELECT 1, 2", "::int"] {
            assert!(parse(&format!("SELECT 1{}", link.repeat(500))).is_ok(), "{link}");
        }
        for link in [", 1 + 1", " OR a = 1", "; SELECT 1 UNION SELECT 2"] {
            assert!(parse(&format!("SELECT 1{}", link.repeat(20_000))).is_ok(), "{link}");
        }
    }

    #[test]
    fn the_tokens_before_an_open_string_are_counted() {
        for part in ["1, 2, 'a, b", "1, 2, $x$ a", "1, 2, /* a", "1, 2, \"a"] {
            assert_eq!(tokens_of_part(part).map(|all| all.len()), Some(4), "{part}");
        }
    }

    #[test]
    fn a_syntax_error_points_at_its_token() {
        assert_eq!(parse("SELECT (1), (2)), (3)").unwrap_err().position, Some(15));
        assert_eq!(parse("SELECT 1 +").unwrap_err().position, Some(10));
    }

    #[test]
    fn deep_nesting_is_an_error() {
        let shapes = [
            ("", " + 1"),
            ("t.and + ", ""),
            ("f(", ")"),
            ("(SELECT ", ")"),
            ("NOT ", ""),
            ("CASE WHEN a THEN ", " END"),
            ("", " BETWEEN 1 AND 2 IS NULL"),
            ("", " UNION SELECT 1, 2"),
        ];
        for (before, after) in shapes {
            for count in [100, 590, 1190, 2400, 4900, 9900, 50_000] {
                match parse(&format!("SELECT {}1{}", before.repeat(count), after.repeat(count))) {
                    Ok(_) => assert!(count < 50_000),
                    Err(error) => assert_eq!(error.state, SqlState::STATEMENT_TOO_COMPLEX),
                }
            }
        }
    }
}
