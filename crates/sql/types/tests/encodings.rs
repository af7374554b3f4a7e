//! Every encoding gives back what went in, and keys sort as their values do.

use tidepool_base::{Key, Row};
use tidepool_types::{Context, Function, KeyOrder, Type, Value};

/// For each type, values as they print, in ascending order.
#[rustfmt::skip]
const ASCENDING: &[(&str, &[&str])] = &[
    ("bool", &["f", "t"]),
    ("int8", &["-9223372036854775808", "-257", "-256", "-2", "-1", "0", "1", "255", "256",
        "9223372036854775807"]),
    ("float8", &["-Infinity", "-1e+300", "-0.5", "0", "5e-324", "0.1", "Infinity", "NaN"]),
    ("numeric", &["-Infinity", "-100000000000000000000000000000000000000000.5", "-10", "-1.25",
        "-1.2", "-0.001", "0.00", "0.0000000000000000000001", "0.5", "1.20", "1.25",
        "9999", "10000", "Infinity", "NaN"]),
    ("text", &["", "\u{1}", "\u{1}\u{1}", "\u{2}", "A", "a", "a b", "aa", "é"]),
    ("bpchar", &["", "a  ", "a\t", "b"]),
    ("bytea", &["\\x", "\\x00", "\\x0000", "\\x0001", "\\x01", "\\x02", "\\xff"]),
    ("date", &["-infinity", "4714-11-24 BC", "1999-12-31", "2000-01-01", "infinity"]),
    ("time", &["00:00:00", "12:30:00.25", "24:00:00"]),
    ("timestamptz", &["-infinity", "1970-01-01 00:00:00+00", "294276-12-31 23:59:59.999999+00"]),
    ("interval", &["-1 years", "-00:00:00.000001", "00:00:00", "29 days", "1 mon", "31 days"]),
    ("uuid", &["00000000-0000-0000-0000-000000000001", "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"]),
    ("jsonb", &["[]", "null", "\"a\"", "-1", "2.50", "false", "[2]", "[1, [null]]", "{}",
        "{\"a\": 1}"]),
    ("int4[]", &["{}", "[0:0]={1}", "{1}", "{1,2}", "{1,NULL}", "{2}", "{NULL}"]),
    ("text[]", &["{}", "{\"\"}", "{\"NULL\"}", "{a,\"b c\"}"]),
];

fn samples() -> impl Iterator<Item = (Type, Vec<(&'static str, Value)>)> {
    ASCENDING.iter().map(|(name, texts)| {
        let of = Type::from_sql(name).unwrap();
        let parse = |text| Value::parse(text, &of, &Context::default()).unwrap();
        let values = texts.iter().map(|text| (*text, parse(text))).collect();
        (of, values)
    })
}

#[test]
fn values_survive_text_binary_and_rows() {
    let context = Context::default();
    for (of, values) in samples() {
        for (text, value) in values {
            assert_eq!(value.to_text(&context), text);

            let mut binary = Vec::new();
            value.write_binary(&of, Default::default(), &mut binary).unwrap();
            assert_eq!(Value::from_binary(&binary, &of, &context).unwrap().to_text(&context), text);

            let mut row = Row::new();
            value.write_field(&mut row);
            let stored = Value::from_field(row.fields().next().unwrap(), &of).unwrap();
            assert_eq!(stored.to_text(&context), text);
        }
    }
}

#[test]
fn keys_sort_as_values_do_and_mark_their_own_end() {
    for (descending, nulls_first) in [(false, false), (false, true), (true, false), (true, true)] {
        let order = KeyOrder { descending, nulls_first };
        let key_of = |value: &Value| {
            let mut key = Key::new();
            value.write_key(order, &mut key);
            key
        };
        for (of, values) in samples() {
            let values: Vec<Value> =
                values.into_iter().map(|pair| pair.1).chain([Value::Null]).collect();
            assert!(values.is_sorted_by(|left, right| left < right), "{of}");
            for left in &values {
                for right in &values {
                    assert_eq!(
                        key_of(left).cmp(&key_of(right)),
                        order.compare(left, right),
                        "{left:?} {right:?}"
                    );
                }
                let followed = [&key_of(left)[..], b"next"].concat();
                let mut rest = &followed[..];
                match of.survives_key() {
                    true => assert_eq!(Value::read_key(&mut rest, &of, order).unwrap(), *left),
                    false => Value::skip_key(&mut rest, &of, order).unwrap(),
                }
                assert_eq!(rest, b"next");
            }
        }
    }
}

#[test]
fn damaged_input_is_an_error_and_never_a_panic() {
    let context = Context::default();
    for (of, values) in samples() {
        for (text, value) in values {
            let mut binary = Vec::new();
            value.write_binary(&of, Default::default(), &mut binary).unwrap();
            for reader in Type::builtins().flat_map(|builtin| [builtin.clone().array(), builtin]) {
                for cut in 0..=binary.len() {
                    let read = Value::from_binary(&binary[..cut], &reader, &context);
                    let _ = read.map(|value| value.to_text(&context));
                }
                for (cut, _) in text.char_indices() {
                    let _ = Value::parse(&text[..cut], &reader, &context);
                    let _ = Value::parse(&text[cut..], &reader, &context);
                }
            }
        }
    }
}

#[test]
fn partial_aggregates_travel_and_merge() {
    let context = Context::default();
    let average = Function::resolve("avg", &[Type::Int8]).unwrap();
    let average: Function = postcard::from_bytes(&postcard::to_stdvec(&average).unwrap()).unwrap();
    let mut total = average.accumulator().unwrap();
    for page in
        [&[Value::Int(i64::MAX), Value::Null][..], &[], &[Value::Int(i64::MAX), Value::Int(4)]]
    {
        let mut partial = average.accumulator().unwrap();
        page.chunks(1).for_each(|row| partial.add(row, &context).unwrap());
        total
            .merge(&postcard::from_bytes(&postcard::to_stdvec(&partial).unwrap()).unwrap())
            .unwrap();
    }
    assert_eq!(total.finish().unwrap().to_text(&context), "6148914691236517206");
}

#[test]
fn a_value_is_three_words() {
    assert_eq!(size_of::<Value>(), 24);
}
