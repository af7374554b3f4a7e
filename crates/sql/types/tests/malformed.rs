//! Whatever a client sends as a value is refused with an error of its own, or can be used.

use tidepool_types::{Context, Function, Result, SqlState, Type, Value};

/// Each is tried as every type, so that all of them get some valid binary forms to damage.
const TEXTS: [&str; 22] = [
    "1",
    "1.5",
    "t",
    "a",
    "2020-01-01",
    "01:02:03",
    "1 day",
    "[1,2)",
    "{[1,2),[4,5)}",
    "[2020-01-01,)",
    "{[2020-01-01,)}",
    "10.0.0.0/8",
    "08:00:2b:01:02:03",
    "a:1A b:2",
    "a & !b <-> c",
    "a=>b, c=>NULL",
    "(1,2)",
    "((1,2),(3,4),(5,0))",
    "<(1,2),3>",
    "1:5:2,3",
    "$.a",
    "0/1",
];

fn use_it(bytes: &[u8], of: &Type, context: &Context) -> Result<()> {
    let value = Value::from_binary(bytes, of, context)?;
    value.to_text(context);
    value.write_field(&mut tidepool_base::Row::new());
    value.write_binary(of, Default::default(), &mut Vec::new())
}

#[test]
fn no_binary_value_gives_an_internal_error() {
    let context = Context::default();
    let extensions = [Type::Citext, Type::Hstore, Type::Ltree, Type::Lquery];
    let arrays = extensions.clone().map(|of| of.array());
    let mut failures = std::collections::BTreeSet::new();
    for of in (0..10_000).filter_map(Type::from_oid).chain(extensions).chain(arrays) {
        let mut forms = Vec::from_iter((0..20).map(|length| vec![0; length]));
        for text in TEXTS.iter().flat_map(|text| [text.to_string(), format!("{{\"{text}\",NULL}}")])
        {
            let mut form = Vec::new();
            let written = Value::parse(&text, &of, &context)
                .and_then(|it| it.write_binary(&of, Default::default(), &mut form));
            forms.extend(written.ok().map(|()| form));
        }
        for form in forms {
            let changed = (0..form.len())
                .flat_map(|at| [0, 1, 2, 3, 4, 8, 16, 0x7f, 0x80, 0xff].map(|byte| (at, byte)));
            let changed =
                changed.map(|(at, byte)| [&form[..at], &[byte], &form[at + 1..]].concat());
            let cut = (0..=form.len()).map(|length| form[..length].to_vec());
            // A length of -1 stands for NULL.
            let nulls = (0..form.len()).map(|at| [&form[..at], &[0xff; 4]].concat());
            for bytes in changed.chain(cut).chain(nulls) {
                if let Err(error) = use_it(&bytes, &of, &context)
                    && error.state == SqlState::INTERNAL_ERROR
                {
                    failures.insert(format!("{of}: {}", error.message));
                }
            }
        }
    }
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn no_function_gives_an_internal_error_for_an_array_with_a_null() {
    let context = Context::default();
    let mut failures = std::collections::BTreeSet::new();
    for (_, function) in tidepool_types::listed_functions() {
        let sample = |of: &Type| match of.element() {
            Some(_) => Some(Value::array(vec![Value::Null; 4])),
            None => TEXTS.iter().find_map(|text| Value::parse(text, of, &context).ok()),
        };
        let Some(arguments) = function.arguments.iter().map(sample).collect::<Option<Vec<_>>>()
        else {
            continue;
        };
        let takes_array = function.arguments.iter().any(|of| of.element().is_some());
        let call =
            |it: &Function| it.call_set(&arguments, &context)?.take(9).collect::<Result<Vec<_>>>();
        if takes_array
            && !function.is_aggregate()
            && call(&function).is_err_and(|error| error.state == SqlState::INTERNAL_ERROR)
        {
            failures.insert(function.name);
        }
    }
    assert!(failures.is_empty(), "{failures:?}");
}

#[test]
fn a_binary_name_is_not_cut() {
    let read = |length| Value::from_binary(&vec![b'a'; length], &Type::Name, &Context::default());
    assert_eq!(read(63).unwrap().as_str().unwrap().len(), 63);
    assert_eq!(read(64).unwrap_err().state, SqlState::NAME_TOO_LONG);
}
