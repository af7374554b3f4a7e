//! The "pretty" form of a kept expression, which has only the brackets that a reader needs.
//!
//! A definition keeps each operator in brackets of its own: `((a > 0) AND (b)::boolean)`. So it is
//! enough to look at the operator inside a pair of brackets, and the one around it.

/// What joins the parts of a text that lie outside any brackets and quotes.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Joint {
    /// A mixture, or anything that keeps its brackets.
    Other,
    Or,
    And,
    Not,
    Operator,
    Sum,
    Product,
    /// A name, a constant or a call.
    None,
}

pub(crate) fn shown(expression: &str, is_pretty: bool) -> String {
    if is_pretty { pretty(expression) } else { expression.to_owned() }
}

fn pretty(text: &str) -> String {
    let (outer, mut output) = (joint_of(text), String::new());
    let pieces = pieces(text);
    for (at, piece) in pieces.iter().enumerate() {
        let Some(inside) = bracketed(piece).filter(|it| !it.starts_with("SELECT")) else {
            match piece.strip_prefix('[').and_then(|it| it.strip_suffix(']')) {
                Some(elements) => output += &format!("[{}]", pretty(elements)),
                None => output += piece,
            }
            continue;
        };
        let (before, after) = (output.as_str(), pieces.get(at + 1).copied().unwrap_or_default());
        let is_syntax = before.ends_with(|it: char| it.is_alphanumeric() || "_\"".contains(it))
            || (before.split_whitespace().next_back())
                .is_some_and(|word| word.ends_with(char::is_alphabetic) && !precedes_operand(word))
            || after.starts_with(['.', '[']);
        let (mut inside, mut inner) = (inside, joint_of(inside));
        // `((a + b))::text` has one pair for the operator and one for the cast.
        if let Some(doubled) = bracketed(inside).filter(|_| !is_syntax) {
            (inside, inner) = (doubled, joint_of(doubled));
        }
        let is_whole = (before.is_empty() || before.ends_with(", "))
            && (after.is_empty() || after.starts_with(','));
        let is_needless = match (outer, inner) {
            _ if is_syntax || self::pieces(inside).iter().any(|it| is_list(it)) => false,
            _ if self::pieces(inside).iter().any(|it| it.contains(" AT TIME ZONE ")) => false,
            _ if is_whole || inner == Joint::None => true,
            _ if after.starts_with("::") => false,
            (Joint::Or | Joint::And, _) => inner >= outer,
            (Joint::Not, _) => inner > outer,
            (Joint::Sum | Joint::Product, _) => inner > outer || (inner == outer && at == 0),
            _ => false,
        };
        output += &if is_needless { pretty(inside) } else { format!("({})", pretty(inside)) };
    }
    output
}

/// After any other word, such as ANY or TRIM, brackets are part of the syntax.
fn precedes_operand(word: &str) -> bool {
    ["AND", "OR", "NOT", "WHEN", "THEN", "ELSE", "FROM", "ZONE"].contains(&word)
}

fn is_list(piece: &str) -> bool {
    !piece.starts_with(['(', '[', '\'', '"']) && piece.contains(',')
}

/// What is inside, if the whole text is one pair of brackets.
fn bracketed(text: &str) -> Option<&str> {
    text.strip_prefix('(')?.strip_suffix(')').filter(|_| pieces(text).len() == 1)
}

/// Cuts a text before and after each outermost pair of brackets or quotes.
fn pieces(text: &str) -> Vec<&str> {
    let (mut cuts, mut depth, mut quote) = (vec![0], 0, None);
    for (at, letter) in text.char_indices() {
        let was_outside = depth == 0 && quote.is_none();
        match (quote, letter) {
            (Some(open), _) => quote = (letter != open).then_some(open),
            (None, '\'' | '"') => quote = Some(letter),
            (None, '(' | '[') => depth += 1,
            (None, ')' | ']') => depth -= 1,
            _ => {}
        }
        match (was_outside, depth == 0 && quote.is_none()) {
            (true, false) => cuts.push(at),
            (false, true) => cuts.push(at + 1),
            _ => {}
        }
    }
    cuts.push(text.len());
    cuts.windows(2).map(|pair| &text[pair[0]..pair[1]]).filter(|it| !it.is_empty()).collect()
}

fn joint_of(text: &str) -> Joint {
    let bare = pieces(text).into_iter().filter(|it| !it.starts_with(['(', '[', '\'', '"']));
    let mut joints = bare.flat_map(str::split_whitespace).scan("", |last, word| {
        let follows_is = std::mem::replace(last, word) == "IS";
        Some(match word {
            "OR" => Joint::Or,
            "AND" => Joint::And,
            "NOT" if !follows_is => Joint::Not,
            "+" | "-" => Joint::Sum,
            "*" | "/" | "%" => Joint::Product,
            "IS" => Joint::Operator,
            "ANY" | "ALL" | "AT" | "BETWEEN" | "CASE" | "COLLATE" | "IN" | "LIKE" | "ILIKE"
            | "SELECT" | "SIMILAR" | "OVERLAPS" => Joint::Other,
            _ if word.chars().all(|it| "+-*/<>=~!@#%^&|`?".contains(it)) => Joint::Operator,
            _ => Joint::None,
        })
    });
    let first = joints.find(|it| *it != Joint::None).unwrap_or(Joint::None);
    if joints.all(|it| it == first || it == Joint::None) { first } else { Joint::Other }
}

#[cfg(test)]
mod tests {
    #[test]
    fn only_needed_brackets_stay() {
        for (kept, pretty) in [
            ("((a > 0) AND ((b = ')') OR (NOT c)))", "a > 0 AND (b = ')' OR NOT c)"),
            ("((a - (b - (c * 2))) > (0)::numeric)", "(a - (b - c * 2)) > 0::numeric"),
            ("(length(((a || b))::text) IS NOT NULL)", "length((a || b)::text) IS NOT NULL"),
            ("a OR b AND (c OR d)", "a OR b AND (c OR d)"),
            ("(TRIM (LEADING FROM a) <> '')", "TRIM (LEADING FROM a) <> ''"),
        ] {
            assert_eq!(super::pretty(kept), pretty);
        }
    }
}
