//! Splits text into words, numbers, addresses and markup, by the rules in `grammar.txt`.

use std::sync::LazyLock;

use crate::{Result, check_interrupt};

/// PostgreSQL has 23 kinds. These are the ones that it treats differently.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    Word,
    /// A word with digits, or a path.
    Code,
    Number,
    Host,
    Email,
    /// This and the two compounds are followed by their parts.
    Url,
    Compound,
    CompoundCode,
    Blank,
    Tag,
    /// An entity or a URL's scheme.
    Markup,
    /// The `-` of `-1.2.3`, which is no part of the version.
    LoneSign,
}

enum Step {
    Take(usize),
    Try(usize),
    End(Kind),
}

struct Grammar {
    names: Vec<&'static str>,
    rules: Vec<Vec<(&'static str, Step)>>,
}

static GRAMMAR: LazyLock<Grammar> = LazyLock::new(|| {
    use Kind::*;
    let lines =
        include_str!("grammar.txt").lines().filter(|it| !it.is_empty() && !it.starts_with('#'));
    let names: Vec<_> = lines.clone().filter_map(|line| line.split(' ').next()).collect();
    let kinds = [
        Word,
        Code,
        Number,
        Host,
        Email,
        Url,
        Compound,
        CompoundCode,
        Blank,
        Tag,
        Markup,
        LoneSign,
    ];
    let rule = |rule: &'static str| {
        let (test, target) = rule.split_at(rule.rfind(['>', '?', '='])?);
        let state = || names.iter().position(|name| *name == &target[1..]);
        Some((
            test,
            match &target[..1] {
                ">" => Step::Take(state()?),
                "?" => Step::Try(state()?),
                _ => Step::End(kinds.into_iter().find(|kind| format!("={kind:?}") == target)?),
            },
        ))
    };
    let rules = lines
        .map(|line| line.split(' ').skip(1).map(|it| rule(it).expect("a rule")).collect())
        .collect();
    Grammar { names, rules }
});

fn passes(test: &str, next: Option<char>) -> bool {
    let Some(it) = next else { return matches!(test, "" | "$") };
    let is_letter = it.is_alphabetic();
    let is_mark =
        matches!(it, '\u{300}'..='\u{36f}' | '\u{20d0}'..='\u{20f0}' | '\u{fe00}'..='\u{fe0f}');
    match test {
        "" | "*" => true,
        "a" => it.is_ascii_alphabetic(),
        "l" => is_letter,
        "m" => is_letter || is_mark,
        "d" => it.is_ascii_digit(),
        "w" => is_letter || is_mark || it.is_ascii_digit(),
        "x" => it.is_ascii_hexdigit(),
        "s" => it.is_whitespace(),
        "u" => it.is_ascii_graphic() && !"\"<>\\^`{|}".contains(it),
        "b" => !(is_letter || it.is_ascii_digit() || "<-+&/".contains(it)),
        _ => test[1..].contains(it),
    }
}

/// The kind and length of the token that `text` starts with. `depth` counts the `@`s before it.
fn token(text: &str, start: &str, depth: u8) -> Result<Option<(Kind, usize)>> {
    let Grammar { names, rules } = &*GRAMMAR;
    let mut choices =
        Vec::from_iter(names.iter().position(|name| *name == start).map(|state| (state, 0, 0)));
    while let Some((state, first_rule, at)) = choices.pop() {
        check_interrupt()?;
        let next = text[at..].chars().next();
        let mut untried = rules[state].iter().enumerate().skip(first_rule);
        let Some((rule, (_, step))) = untried.find(|(_, it)| passes(it.0, next)) else { continue };
        let after = at + next.map_or(0, char::len_utf8);
        match *step {
            Step::Take(to) => choices.push((to, 0, after)),
            Step::Try(to) if depth > 0 && names[to] == "Url" => choices.push((state, rule + 1, at)),
            Step::Try(to) => choices.extend([(state, rule + 1, at), (to, 0, after)]),
            Step::End(Kind::Email) => {
                if depth < 3
                    && let Some((Kind::Host, length)) = token(&text[at..], "Start", depth + 1)?
                {
                    return Ok(Some((Kind::Email, at + length)));
                }
            }
            Step::End(Kind::LoneSign) => return Ok(Some((Kind::Blank, 1))),
            Step::End(kind) => return Ok(Some((kind, at))),
        }
    }
    Ok(None)
}

pub(super) fn tokens(mut text: &str) -> Result<Vec<(Kind, &str)>> {
    let (mut all, mut in_compound, mut in_script) = (Vec::new(), false, false);
    while !text.is_empty() {
        let mut found = if in_compound { token(text, "Part", 0)? } else { None };
        in_compound = found.is_some();
        if in_script && !text.starts_with('<') {
            found = Some((Kind::Blank, text.find('<').unwrap_or(text.len())));
        } else if found.is_none() {
            found = token(text, "Start", 0)?;
        }
        let Some((kind, length)) = found else { break };
        let (whole, rest) = text.split_at(length);
        all.push((kind, whole));
        match kind {
            Kind::Compound | Kind::CompoundCode => {
                in_compound = true;
                continue;
            }
            Kind::Url => {
                let (host, path) = whole.split_at(whole.find('/').unwrap_or(0));
                all.extend([(Kind::Host, host), (Kind::Code, path)]);
            }
            Kind::Tag => match whole
                .split(|it: char| it == '>' || it.is_whitespace())
                .next()
                .unwrap_or_default()
                .to_ascii_lowercase()
                .as_str()
            {
                "<script" | "<style" => in_script = true,
                "</script" | "</style" => in_script = false,
                _ => {}
            },
            _ => {}
        }
        text = rest;
    }
    Ok(all)
}
