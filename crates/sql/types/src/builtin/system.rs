//! Set-returning helpers that drivers and dump tools use in their queries of the catalogs.

use super::{Builtin, rows, set};
use crate::{RecordType, Result, Rows, Type, Value};

pub(super) const TABLE: &[Builtin] = &[
    set(
        "_pg_expandarray",
        "int2vector -> (x int2, n int4); int2[] -> (x int2, n int4)",
        |args, _| expand(&args[0], Type::Int2),
    ),
    set("_pg_expandarray", "oidvector -> (x oid, n int4); oid[] -> (x oid, n int4)", |args, _| {
        expand(&args[0], Type::Oid)
    }),
    set("pg_options_to_table", "text[] -> (option_name text, option_value text)", |args, _| {
        let of = RecordType::anonymous(
            ["option_name", "option_value"].map(|name| (name.into(), Type::Text)).into(),
        );
        let split = |option: &Value| {
            if option.is_null() {
                crate::bail!(
                    NULL_VALUE_NOT_ALLOWED,
                    "null array element not allowed in this context"
                );
            }
            let mut parts = option.as_str()?.splitn(2, '=');
            Ok(Value::record(of.clone(), vec![parts.next().into(), parts.next().into()]))
        };
        rows(args[0].as_array()?.elements.iter().map(split).collect::<Result<_>>()?)
    }),
    set("pg_get_keywords", "-> (word text, catcode char)", |_, _| keywords()),
    set(
        "pg_partition_tree",
        "regclass -> (relid regclass, parentrelid regclass, isleaf bool, level int4)",
        |args, context| {
            let fields = [
                ("relid", Type::RegClass),
                ("parentrelid", Type::RegClass),
                ("isleaf", Type::Bool),
                ("level", Type::Int4),
            ];
            let (of, root) = (
                RecordType::anonymous(fields.map(|(name, of)| (name.into(), of)).into()),
                args[0].as_int()? as crate::Oid,
            );
            let tree = context.names.iter().flat_map(|names| names.partition_tree(root));
            rows(tree.map(|row| Value::record(of.clone(), row)).collect())
        },
    )
    .volatile(),
    set("pg_partition_ancestors", "regclass -> regclass", |args, context| {
        let relation = args[0].as_int()? as crate::Oid;
        rows(context.names.as_ref().map_or(Vec::new(), |names| names.lineage_of(relation)))
    }),
];

/// Each element with its place, from 1.
fn expand(array: &Value, element: Type) -> Result<Rows> {
    let of = RecordType::anonymous(vec![("x".into(), element), ("n".into(), Type::Int4)]);
    let pair = |(element, place): (&Value, i32)| {
        Value::record(of.clone(), vec![element.clone(), place.into()])
    };
    rows(array.as_array()?.elements.iter().zip(1..).map(pair).collect())
}

fn keywords() -> Result<Rows> {
    let of =
        RecordType::anonymous(vec![("word".into(), Type::Text), ("catcode".into(), Type::Char)]);
    let (mut category, mut all) = ("", Vec::new());
    for word in include_str!("keywords.txt").split_whitespace() {
        match word.strip_suffix(':') {
            Some(heading) => category = heading,
            None => all.push(Value::record(of.clone(), vec![word.into(), category.into()])),
        }
    }
    all.sort();
    rows(all)
}
