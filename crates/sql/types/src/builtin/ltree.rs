//! The extension `ltree`: paths such as `assets.bank.checking`, and the patterns that match them.

use std::ops::RangeInclusive;

use super::array::elements;
use super::{Builtin, scalar, value};
use crate::{Result, SqlError, Value, bail, check_interrupt, letters, sql_error};

const MAX_LEVELS: usize = 65535;
const PATHS: &str = "ltree, ltree -> bool";

pub(super) const TABLE: &[Builtin] = &[
    scalar("ltree.ltree_isparent @>", PATHS, |args, _| value(is_ancestor(&args[0], &args[1]))),
    scalar("ltree.ltree_risparent <@", PATHS, |args, _| value(is_ancestor(&args[1], &args[0]))),
    scalar("@>", "ltree[], ltree -> bool; ltree, ltree[] -> bool", |args, _| {
        any_pair(&args[0], &args[1], |above, below| Ok(is_ancestor(above, below)))
    }),
    scalar("<@", "ltree[], ltree -> bool; ltree, ltree[] -> bool", |args, _| {
        any_pair(&args[1], &args[0], |above, below| Ok(is_ancestor(above, below)))
    }),
    scalar("~", "ltree, lquery -> bool; ltree[], lquery -> bool", |args, _| {
        any_pair(&args[0], &args[1], matches)
    }),
    scalar("~", "lquery, ltree -> bool; lquery, ltree[] -> bool", |args, _| {
        any_pair(&args[1], &args[0], matches)
    }),
    scalar("?", "ltree, lquery[] -> bool; ltree[], lquery[] -> bool", |args, _| {
        any_pair(&args[0], &args[1], matches)
    }),
    scalar("||", "ltree, ltree -> ltree; ltree, text -> ltree; text, ltree -> ltree", |args, _| {
        read_path(&[labels(&args[0]), labels(&args[1])].concat().join("."))
    }),
    scalar("ltree.nlevel", "ltree -> int4", |args, _| value(labels(&args[0]).len() as i64)),
    scalar("ltree.text2ltree", "text -> ltree", |args, _| read_path(args[0].as_str()?)),
    scalar("ltree.ltree2text", "ltree -> text", |args, _| Ok(args[0].clone())),
    scalar("ltree.subltree", "ltree, int4, int4 -> ltree", |args, _| {
        part(&labels(&args[0]), args[1].as_int()?, args[2].as_int()?)
    }),
    scalar("ltree.subpath", "ltree, int4, int4? -> ltree", |args, _| {
        let (all, start) = (labels(&args[0]), args[1].as_int()?);
        let from_end = |at: i64| if at < 0 { at + all.len() as i64 } else { at };
        let start = from_end(from_end(start));
        match args.get(2).map_or(Ok(MAX_LEVELS as i64), Value::as_int)? {
            length @ ..0 => part(&all, start, from_end(length)),
            length => part(&all, start, start + length),
        }
    }),
    scalar("ltree.index", "ltree, ltree, int4? -> int4", |args, _| {
        let (all, wanted, from) =
            (labels(&args[0]), labels(&args[1]), args.get(2).map_or(Ok(0), Value::as_int)?);
        let from = if from < 0 { (all.len() as i64 + from).max(0) } else { from };
        for at in (from..all.len() as i64).filter(|_| !wanted.is_empty()) {
            check_interrupt()?;
            if all[at as usize..].starts_with(&wanted) {
                return value(at);
            }
        }
        value(-1)
    }),
    scalar(
        "ltree.lca",
        "ltree, ltree -> ltree; ltree, ltree, ltree -> ltree; ltree[] -> ltree",
        |args, _| {
            let paths = args[0].as_array().map_or(args, |array| &array.elements).iter();
            let parents: Option<Vec<_>> =
                paths.map(|path| labels(path).split_last().map(|it| it.1.to_vec())).collect();
            let common = parents.into_iter().flatten().reduce(|left, right| {
                left.into_iter().zip(right).map_while(|it| (it.0 == it.1).then_some(it.0)).collect()
            });
            value(common.map(|labels| labels.join(".")))
        },
    ),
];

fn labels(path: &Value) -> Vec<&str> {
    path.as_str().into_iter().filter(|it| !it.is_empty()).flat_map(|it| it.split('.')).collect()
}

fn check_label(label: &str) -> Result<()> {
    if label.is_empty() || !label.chars().all(|it| it.is_alphanumeric() || it == '_') {
        bail!(SYNTAX_ERROR, "ltree syntax error at \"{label}\"");
    }
    if label.chars().count() > 255 {
        bail!(NAME_TOO_LONG, "label string is too long");
    }
    Ok(())
}

pub(crate) fn read_path(text: &str) -> Result<Value> {
    let path = Value::from(text);
    if labels(&path).len() > MAX_LEVELS {
        bail!(
            PROGRAM_LIMIT_EXCEEDED,
            "number of ltree labels exceeds the maximum allowed ({MAX_LEVELS})"
        );
    }
    labels(&path).into_iter().try_for_each(check_label)?;
    Ok(path)
}

fn part(all: &[&str], start: i64, end: i64) -> Result<Value> {
    if !(0..all.len() as i64).contains(&start) || end < start {
        bail!(INVALID_PARAMETER_VALUE, "invalid positions");
    }
    value(all[start as usize..all.len().min(end as usize)].join("."))
}

fn is_ancestor(above: &Value, below: &Value) -> bool {
    labels(below).starts_with(&labels(above))
}

/// Either side may be an array.
fn any_pair(
    left: &Value,
    right: &Value,
    test: fn(&Value, &Value) -> Result<bool>,
) -> Result<Value> {
    let [lefts, rights] = [left, right]
        .map(|it| if it.as_array().is_ok() { elements(it) } else { std::slice::from_ref(it) });
    if lefts.iter().chain(rights).any(Value::is_null) {
        bail!(NULL_VALUE_NOT_ALLOWED, "array must not contain nulls");
    }
    for (left, right) in lefts.iter().flat_map(|left| rights.iter().map(move |right| (left, right)))
    {
        check_interrupt()?;
        if test(left, right)? {
            return value(true);
        }
    }
    value(false)
}

/// What lies between two dots of an `lquery`.
struct Level<'a> {
    /// Each label with its modifiers. There are none for `*`.
    choices: Vec<(&'a str, &'a str)>,
    is_negated: bool,
    count: RangeInclusive<usize>,
}

fn level(text: &str) -> Result<Level<'_>> {
    let malformed = || sql_error!(SYNTAX_ERROR, "lquery syntax error at \"{text}\"");
    let (body, count) =
        text.split_once('{').map_or((text, None), |(body, count)| (body, Some(count)));
    let count = match count
        .map(|it| it.strip_suffix('}').filter(|it| !it.is_empty()).ok_or_else(malformed))
        .transpose()?
    {
        None if body == "*" => 0..=MAX_LEVELS,
        None => 1..=1,
        Some(count) => {
            let (least, most) = count.split_once(',').unwrap_or((count, count));
            let bound = |digits: &str, open| {
                if digits.is_empty() { Ok(open) } else { digits.parse().map_err(|_| malformed()) }
            };
            Some(bound(least, 0)?..=bound(most, MAX_LEVELS)?)
                .filter(|it| !it.is_empty())
                .ok_or_else(malformed)?
        }
    };
    let written = body.strip_prefix('!').unwrap_or(body).split('|').filter(|_| body != "*");
    let choices: Vec<_> =
        written.map(|it| it.split_at(it.trim_end_matches(['*', '@', '%']).len())).collect();
    choices.iter().try_for_each(|choice| check_label(choice.0))?;
    if choices.iter().any(|choice| choice.1.contains('%')) {
        return Err(SqlError::unsupported("% in an lquery"));
    }
    Ok(Level { choices, is_negated: body.starts_with('!'), count })
}

/// Writes it in PostgreSQL's spelling.
pub(crate) fn read_pattern(text: &str) -> Result<Value> {
    let spell = |written: &str| {
        let Level { choices, is_negated, count } = level(written)?;
        let spell = |(label, modifiers): &(&str, &str)| {
            String::from_iter(
                label.chars().chain("@*".chars().filter(|it| modifiers.contains(*it))),
            )
        };
        let body = if choices.is_empty() {
            "*".to_owned()
        } else {
            Vec::from_iter(choices.iter().map(spell)).join("|")
        };
        let count = match count.into_inner() {
            _ if !written.contains('{') => String::new(),
            (0, MAX_LEVELS) if choices.is_empty() => String::new(),
            (least, most) if least == most => format!("{{{least}}}"),
            (0, MAX_LEVELS) => "{,}".to_owned(),
            (0, most) => format!("{{,{most}}}"),
            (least, MAX_LEVELS) => format!("{{{least},}}"),
            (least, most) => format!("{{{least},{most}}}"),
        };
        Ok(format!("{}{body}{count}", if is_negated { "!" } else { "" }))
    };
    value(text.split('.').map(spell).collect::<Result<Vec<_>>>()?.join("."))
}

fn matches(path: &Value, pattern: &Value) -> Result<bool> {
    let labels = labels(path);
    // Whether the levels so far can take up just this many labels.
    let mut reached = Vec::from_iter((0..=labels.len()).map(|taken| taken == 0));
    for written in pattern.as_str()?.split('.') {
        check_interrupt()?;
        let level = level(written)?;
        let admits = |label: &&&str| {
            level.choices.is_empty()
                || level.is_negated
                    != level.choices.iter().any(|&(wanted, modifiers)| {
                        let [label, wanted] = [**label, wanted].map(|it| {
                            if modifiers.contains('@') {
                                letters::to_lower(it).to_string()
                            } else {
                                it.to_owned()
                            }
                        });
                        if modifiers.contains('*') {
                            label.starts_with(&wanted)
                        } else {
                            label == wanted
                        }
                    })
        };
        let mut next = vec![false; reached.len()];
        for from in (0..reached.len()).filter(|&from| reached[from]) {
            check_interrupt()?;
            let mut most = 0;
            for label in labels[from..].iter().take(*level.count.end()) {
                check_interrupt()?;
                if !admits(&label) {
                    break;
                }
                most += 1;
            }
            (*level.count.start()..=most).for_each(|taken| next[from + taken] = true);
        }
        reached = next;
    }
    Ok(reached[labels.len()])
}
