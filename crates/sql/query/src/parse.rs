//! Text to syntax trees, by PostgreSQL's own grammar.
//!
//! Decoding, binding, evaluating and dropping a tree all recurse, so its depth is bounded here,
//! from the tokens, before the tree exists.

use std::cell::Cell;
use std::ops::Range;

use pg_query::protobuf::{self as ast, Token};
use pg_query::{NodeEnum, ParserOptions};
use tidepool_types::{Result, SqlError, bail, sql_error};

/// How deeply a statement may nest. A chain such as `a + b + c` nests once for each operator; lists
/// and chains of AND or OR don't nest at all.
const MAX_DEPTH: usize = 1200;
/// A token costs about 500 bytes by the time it is planned, and binding can't yield the thread.
const MAX_TOKENS: usize = 500_000;
/// Text this short can't nest deeply enough to be worth scanning first.
const SHORT_TEXT_BYTES: usize = 128;
const STACK_BYTES_PER_LEVEL: usize = 8 << 10;
const STACK_BYTES_AT_LEAST: usize = 256 << 10;
/// What the deepest expression needs.
const ROOM_BYTES: usize = 768 << 10;

thread_local! {
    /// How many times [`with_room`] has had to go on on a new stack.
    static SEGMENTS: Cell<u32> = const { Cell::new(0) };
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
    let depth = if text.len() <= SHORT_TEXT_BYTES { text.len() } else { depth_bound(text)? };
    if depth > MAX_DEPTH {
        return Err(too_deep());
    }
    tidepool_types::check_interrupt()?;
    refuse_later_numbers(text)?;
    let parsed = with_stack_for(depth, || pg_query::parse(text, mode).map(|all| all.protobuf));
    let located = |error| with_stack_for(depth, || locate(syntax_error(error), text, mode));
    let statements = parsed.map_err(located)?.stmts.into_iter().filter_map(|raw| {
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

/// Text that parses to `statement` again.
pub fn deparse(statement: &NodeEnum) -> Result<String> {
    with_stack_for(MAX_DEPTH, || statement.deparse(Default::default())).map_err(syntax_error)
}

pub fn deparse_expression(expression: &NodeEnum) -> Result<String> {
    let node = |inner| ast::Node { node: Some(inner) };
    let select = with_stack_for(MAX_DEPTH, || {
        let val = Some(Box::new(node(expression.clone())));
        ast::SelectStmt {
            target_list: vec![node(NodeEnum::ResTarget(Box::new(ast::ResTarget {
                val,
                ..Default::default()
            })))],
            op: ast::SetOperation::SetopNone.into(),
            limit_option: ast::LimitOption::Default.into(),
            ..Default::default()
        }
    });
    let text = deparse(&NodeEnum::SelectStmt(Box::new(select)))?;
    Ok(text.trim_start_matches("SELECT ").to_owned())
}

/// Runs work that recurses over a whole syntax tree, such as cloning one, on a stack that fits it.
pub fn with_deep_stack<T>(work: impl FnOnce() -> T) -> T {
    with_stack_for(MAX_DEPTH, work)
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
/// may use the thread's own stack, but not those that one deep statement is given on top of it.
pub fn check_stack_depth() -> Result<()> {
    let is_short = stacker::remaining_stack().is_some_and(|bytes| bytes < ROOM_BYTES);
    if is_short || SEGMENTS.get() > 0 {
        bail!(STATEMENT_TOO_COMPLEX, "stack depth limit exceeded");
    }
    Ok(())
}

fn with_stack_for<T>(depth: usize, work: impl FnOnce() -> T) -> T {
    let bytes = STACK_BYTES_AT_LEAST + depth * STACK_BYTES_PER_LEVEL;
    stacker::maybe_grow(bytes, bytes, work)
}

pub(crate) fn too_deep() -> SqlError {
    sql_error!(STATEMENT_TOO_COMPLEX, "stack depth limit exceeded")
        .with_hint("The statement nests too deeply. Split it, or use a list in place of a chain.")
}

fn syntax_error(error: pg_query::Error) -> SqlError {
    match error {
        pg_query::Error::Parse(message) | pg_query::Error::Scan(message) => {
            // The library keeps only the message, so the few other states are told from it.
            if message.starts_with("stack depth") || message.contains("nested too deeply") {
                too_deep()
            } else if message.starts_with("frame ") {
                sql_error!(WINDOWING_ERROR, "{message}")
            } else if message.eq_ignore_ascii_case("syntax error at or near \"system_user\"") {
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

/// What lies between a pair of brackets, or between CASE and END.
#[derive(Default)]
struct Level {
    /// Joins and set operators, which nest across the commas of their operands.
    chained: usize,
    /// The operators and keywords of the current list item, and the deepest brackets in it.
    operators: usize,
    deepest_inner: usize,
    deepest_item: usize,
}

impl Level {
    fn end_item(&mut self) {
        self.deepest_item = self.deepest_item.max(self.operators + self.deepest_inner);
        (self.operators, self.deepest_inner) = (0, 0);
    }

    fn depth(mut self) -> usize {
        self.end_item();
        1 + self.chained + self.deepest_item
    }
}

/// An upper bound, to within a small factor, on the depth of the tree that `text` parses to.
fn depth_bound(text: &str) -> Result<usize> {
    let mut outer: Vec<Level> = Vec::new();
    let (mut level, mut deepest_statement) = (Level::default(), 0);
    // The AND of a BETWEEN is an operator like any other, not a link of a flat chain.
    let mut open_betweens = 0_usize;
    let close = |level: Level, mut parent: Level| {
        parent.deepest_inner = parent.deepest_inner.max(level.depth());
        parent
    };
    let tokens = scan_tokens(text).map_err(syntax_error)?;
    if tokens.len() > MAX_TOKENS {
        let error =
            sql_error!(PROGRAM_LIMIT_EXCEEDED, "the query has more than {MAX_TOKENS} tokens");
        return Err(error.with_hint("Split it, or use COPY."));
    }
    for token in tokens {
        match token.token() {
            Token::Ascii40 | Token::Ascii91 | Token::Case => outer.push(std::mem::take(&mut level)),
            Token::Ascii41 | Token::Ascii93 | Token::EndP => {
                if let Some(parent) = outer.pop() {
                    level = close(level, parent);
                }
            }
            Token::Between => {
                (open_betweens, level.operators) = (open_betweens + 1, level.operators + 1)
            }
            Token::And if open_betweens > 0 => open_betweens -= 1,
            Token::Ascii44 | Token::And | Token::Or | Token::When => level.end_item(),
            Token::Ascii59 if outer.is_empty() => {
                deepest_statement = deepest_statement.max(std::mem::take(&mut level).depth());
            }
            Token::Join | Token::Union | Token::Intersect | Token::Except => {
                level.chained += 1;
                level.end_item();
            }
            Token::Ident | Token::Iconst | Token::Fconst | Token::Sconst | Token::Param => {}
            Token::Ascii46 | Token::SqlComment | Token::CComment => {}
            _ => level.operators += 1,
        }
    }
    while let Some(parent) = outer.pop() {
        level = close(level, parent);
    }
    Ok(level.depth().max(deepest_statement))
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
    fn a_syntax_error_points_at_its_token() {
        assert_eq!(parse("SELECT (1), (2)), (3)").unwrap_err().position, Some(15));
        assert_eq!(parse("SELECT 1 +").unwrap_err().position, Some(10));
    }

    #[test]
    fn deep_nesting_is_an_error() {
        let shapes = [
            ("", " + 1"),
            ("f(", ")"),
            ("(SELECT ", ")"),
            ("NOT ", ""),
            ("CASE WHEN a THEN ", " END"),
            ("", " BETWEEN 1 AND 2 IS NULL"),
            ("", " UNION SELECT 1, 2"),
        ];
        for (before, after) in shapes {
            for count in [100, 590, 1190, 50_000] {
                match parse(&format!("SELECT {}1{}", before.repeat(count), after.repeat(count))) {
                    Ok(_) => assert!(count < 50_000),
                    Err(error) => assert_eq!(error.state, SqlState::STATEMENT_TOO_COMPLEX),
                }
            }
        }
    }
}
