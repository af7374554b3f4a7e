//! A panic would take the node down, so every function and cast is tried on the worst values.

use super::OVERLOADS;
use crate::{Cast, CastContext, Context, Function, Parameter, TimeZone, Type, Value};

const CALLS_PER_OVERLOAD: usize = 400;

#[rustfmt::skip]
const EXTREMES: &[(&str, &[&str])] = &[
    ("bool", &["t", "f"]),
    ("int2", &["-32768", "-1", "0", "32767"]),
    ("int4", &["-2147483648", "-1", "0", "1", "3", "2147483647"]),
    ("int8", &["-9223372036854775808", "-1", "0", "9223372036854775807"]),
    ("oid", &["0", "1186", "1700", "4294967295"]),
    ("float4", &["-Infinity", "-0", "1e-45", "3.4e38", "NaN"]),
    ("float8", &["-Infinity", "-1.7e308", "-0", "5e-324", "0.5", "9.3e18", "Infinity", "NaN"]),
    ("numeric", &["-Infinity", "-9223372036854775808", "-1", "0.000", "1e-300", "0.9999999999", "1",
        "9.223372036854775807", "2147483647", "1e300", "NaN"]),
    ("text", &["", "é", "\\", "%", "(a|é)*", "[", "%1$*2$s", "0", "-1", "year", "week", "epoch",
        "Asia/Tokyo", "+25", "hex", "YYYY J MS TZH", "FM9,990.9MI", "-2147483648 1 -9é"]),
    ("bpchar", &["", "é "]),
    ("name", &["", "utf8"]),
    ("bytea", &["", "\\x00ff5c"]),
    ("date", &["-infinity", "4714-11-24 BC", "0001-01-01", "5874897-12-31", "infinity"]),
    ("time", &["00:00", "24:00"]),
    ("timestamp", &["-infinity", "4714-11-24 BC", "294276-12-31 23:59:59.999999", "infinity"]),
    ("timestamptz", &["-infinity", "4714-11-24 0:00Z BC", "294276-12-31 23:59:59.9Z", "infinity"]),
    ("interval", &["0", "-1 us", "2147483647 mon 2147483647 d 9223372036854775807 us",
        "-2147483648 mon -2147483648 d -9223372036854775808 us", "-9223372036854775808 us"]),
    ("json", &[" 1e999999 ", "\"\\ud800\\u0000\"", "[]", "{\"\": [null]}"]),
    ("jsonb", &["null", "1e300", "[]", "[[1]]", "{\"\": {\"é\": null}}"]),
    ("int4[]", &["{}", "{NULL}", "{-1}", "[2147483646:2147483646]={2147483647}",
        "[-2147483648:-2147483647]={1,2}", "{{1,2},{3,NULL}}"]),
    ("int4range", &["empty", "(,)", "[-2147483648,2147483647)", "[0,1)"]),
    ("int4multirange", &["{}", "{(,0),[2147483647,)}", "{[1,2),[3,4)}"]),
    ("bit", &["", "1", "x80000000000000001"]),
    ("varbit", &["", "01"]),
    ("money", &["-92233720368547758.08", "0", "92233720368547758.07"]),
    ("macaddr", &["ff:ff:ff:ff:ff:ff"]),
    ("macaddr8", &["ff:ff:ff:ff:ff:ff:ff:ff"]),
    ("pg_lsn", &["0/0", "FFFFFFFF/FFFFFFFF"]),
    ("tsvector", &["", "é a:1A,16383"]),
    ("tsquery", &["", "!é <16384> (a:* | !a)"]),
    ("regconfig", &["english"]),
    ("point", &["0,0", "(NaN,-Infinity)", "(1e308,1e308)"]),
    ("box", &["0,0,1,NaN"]),
    ("circle", &["<(0,0),1e308>"]),
    ("text[]", &["{}", "{NULL,é}", "{0,-2147483648}", "{\"\",é}"]),
];

fn extremes(of: &Type) -> Vec<Value> {
    let texts = EXTREMES.iter().filter(|(name, _)| Type::from_sql(name).as_ref() == Some(of));
    let parse = |text: &&str| Value::parse(text, of, &Context::default()).unwrap();
    texts.flat_map(|(_, texts)| texts.iter().map(parse)).chain([Value::Null]).collect()
}

fn context() -> Context {
    Context { time_zone: TimeZone::parse("Pacific/Apia").unwrap(), ..Context::default() }
}

fn call(function: &Function, arguments: &[Value], context: &Context) {
    if let Some(mut accumulator) = function.accumulator() {
        let added = (0..3).try_for_each(|_| accumulator.add(arguments, context));
        let _ = added.and_then(|()| accumulator.finish()).map(|value| value.to_text(context));
    } else if let Ok(rows) = function.call_set(arguments, context) {
        rows.take(3).flatten().for_each(|value| drop(value.to_text(context)));
    }
}

#[test]
fn no_function_panics() {
    let context = context();
    for overload in OVERLOADS.values().flatten() {
        let types = overload.signature.parameters.iter().map(|parameter| match parameter {
            Parameter::Exact(of) => of.clone(),
            Parameter::Polymorphic(Type::AnyArray | Type::AnyCompatibleArray) => Type::Int4.array(),
            Parameter::Polymorphic(Type::AnyRange) => Type::Range(crate::RangeType::Int4),
            Parameter::Polymorphic(Type::AnyMultirange) => Type::Multirange(crate::RangeType::Int4),
            _ => Type::Int4,
        });
        let Ok(function) = Function::resolve(overload.name, &types.collect::<Vec<_>>()) else {
            continue;
        };
        let choices: Vec<Vec<Value>> = function.arguments.iter().map(extremes).collect();
        let combinations: usize = choices.iter().map(Vec::len).product();
        for number in 0..combinations.min(CALLS_PER_OVERLOAD) {
            // Steps of a large prime visit all combinations if there are few, and spread otherwise.
            let mut rest = number * 1_000_003 % combinations;
            let choose = |values: &Vec<Value>| {
                let chosen = values[rest % values.len()].clone();
                rest /= values.len();
                chosen
            };
            call(&function, &choices.iter().map(choose).collect::<Vec<_>>(), &context);
        }
    }
}

#[test]
fn no_cast_panics() {
    let context = context();
    let modified = |of: Type| {
        [&[][..], &[0], &[3], &[2, -1], &[0x7fff, 2]]
            .map(|modifiers| of.clone().with_modifiers(modifiers))
    };
    let types = || Type::builtins().flat_map(|of| [of.clone().array(), of]);
    for (from, to) in types()
        .flat_map(|from| types().flat_map(modified).flatten().map(move |to| (from.clone(), to)))
    {
        for how in [CastContext::Procedural, CastContext::Explicit] {
            let Some(cast) = Cast::find(&from, &to, how) else { continue };
            for value in extremes(&from) {
                let _ = cast.apply(value, &context).map(|value| value.to_text(&context));
            }
        }
    }
}
