//! What the extension `citext` adds: functions on text, made to ignore the case of letters.
//!
//! These are chosen only for an argument of type `citext`, so they need no names of their own.

use super::{Builtin, missing, scalar, set, value};
use crate::{Context, Function, Result, Type, Value, letters};

const TESTS: &str = "citext, citext -> bool; citext, text -> bool";

pub(super) const TABLE: &[Builtin] = &[
    scalar("~~ ~~*", TESTS, |args, context| on_text("~~*", texts(args)?, context)),
    scalar("!~~ !~~*", TESTS, |args, context| on_text("!~~*", texts(args)?, context)),
    scalar("~ ~*", TESTS, |args, context| on_text("~*", texts(args)?, context)),
    scalar("!~ !~*", TESTS, |args, context| on_text("!~*", texts(args)?, context)),
    scalar("regexp_match", "citext, citext, text? -> text[]", |args, context| {
        on_text("regexp_match", flagged(args, 2)?, context)
    }),
    set("regexp_matches", "citext, citext, text? -> text[]", |args, context| {
        of_text("regexp_matches", 3)?.call_set(&flagged(args, 2)?, context)
    }),
    scalar("regexp_replace", "citext, citext, text, text? -> text", |args, context| {
        on_text("regexp_replace", flagged(args, 3)?, context)
    }),
    scalar("regexp_split_to_array", "citext, citext, text? -> text[]", |args, context| {
        on_text("regexp_split_to_array", flagged(args, 2)?, context)
    }),
    set("regexp_split_to_table", "citext, citext, text? -> text", |args, context| {
        of_text("regexp_split_to_table", 3)?.call_set(&flagged(args, 2)?, context)
    }),
    scalar("strpos", "citext, citext -> int4", |args, context| {
        let lower = args.iter().map(|it| value(letters::to_lower(it.as_str()?)));
        on_text("strpos", lower.collect::<Result<_>>()?, context)
    }),
    scalar("replace", "citext, citext, citext -> text", |args, context| {
        let mut all = texts(args)?;
        all[1] = literally(&args[1])?;
        all.push("gi".into());
        on_text("regexp_replace", all, context)
    }),
    scalar("split_part", "citext, citext, int4 -> text", |args, context| {
        let all = vec![args[0].as_str()?.into(), literally(&args[1])?, "i".into()];
        Ok(on_text("regexp_split_to_array", all, context)?.as_array()?.get(args[2].as_int()?))
    }),
    missing("translate", "citext, citext, text -> text"),
];

fn of_text(name: &str, count: usize) -> Result<Function> {
    Function::resolve(name, &vec![Type::Text; count])
}

fn on_text(name: &str, args: Vec<Value>, context: &Context) -> Result<Value> {
    of_text(name, args.len())?.call(&args, context)
}

fn texts(args: &[Value]) -> Result<Vec<Value>> {
    args.iter().map(|it| value(it.as_str()?)).collect()
}

/// With `i` among the flags at `position`, unless they ask for case with `c`.
fn flagged(args: &[Value], position: usize) -> Result<Vec<Value>> {
    let flags = args.get(position).map_or(Ok(""), Value::as_str)?;
    let flags = if flags.contains('c') { flags.to_owned() } else { format!("{flags}i") };
    Ok([texts(&args[..position])?, vec![flags.into()]].concat())
}

/// A regular expression that matches just this text.
fn literally(text: &Value) -> Result<Value> {
    let escape =
        |it: char| (it.is_ascii() && !it.is_alphanumeric()).then_some('\\').into_iter().chain([it]);
    value(text.as_str()?.chars().flat_map(escape).collect::<String>())
}
