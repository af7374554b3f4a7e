//! Adds PostgreSQL's own functions and operators to the grammar of expressions, so that every
//! overload of a name that tidepool knows is tried, also any that it forgot.

use std::collections::BTreeMap;
use std::io;

use tidepool_types::Function;

use crate::client::Client;
use crate::grammar::Grammar;

/// Their results depend on the moment, or grow or overflow with their arguments. The grammar calls
/// most of them itself, with small arguments.
const LEFT_OUT: &str = "now transaction_timestamp statement_timestamp age repeat lpad rpad \
    factorial array_fill format_type make_interval";

/// Functions whose answers changed in these versions of PostgreSQL. tidepool follows 15.
const CHANGED: &[(u32, &str)] = &[
    (16, "power pow ^ width_bucket"),
    (17, "sinh cosh"),
    (18, "json_strip_nulls jsonb_strip_nulls array_sort"),
];

const OVERLOADS: &str = "
    SELECT name, is_operator, is_immutable, (SELECT typname FROM pg_type WHERE oid = result),
           (SELECT string_agg(typname, ' ' ORDER BY position)
            FROM unnest(arguments) WITH ORDINALITY AS a(type, position) JOIN pg_type ON oid = type)
    FROM (SELECT proname, false, provolatile = 'i', prorettype, proargtypes::oid[] FROM pg_proc
          WHERE prokind = 'f' AND provolatile <> 'v' AND NOT proretset AND provariadic = 0
            AND pronamespace = 'pg_catalog'::regnamespace
          UNION ALL
          SELECT oprname, true, provolatile = 'i', oprresult,
                 array_remove(ARRAY[oprleft, oprright], 0::oid)
          FROM pg_operator JOIN pg_proc ON pg_proc.oid = oprcode
         ) AS o(name, is_operator, is_immutable, result, arguments)
    ORDER BY 1, 5";

/// What polymorphic parameters are tried with.
const ELEMENTS: [&str; 3] = ["int4", "text", "numeric"];

pub fn add_to(grammar: &mut Grammar, postgres: &mut Client, version: u32) -> io::Result<()> {
    let mut groups = BTreeMap::<String, Vec<String>>::new();
    for row in postgres.rows(OVERLOADS)? {
        let [name, is_operator, is_immutable, result, parameters] = &row[..] else { continue };
        let lists = |names: &str| names.split(' ').any(|listed| listed == name);
        if !Function::exists(name)
            || lists(LEFT_OUT)
            || CHANGED.iter().any(|(since, names)| *since <= version && lists(names))
        {
            continue;
        }
        let is_polymorphic = parameters.contains("any");
        for element in &ELEMENTS[..if is_polymorphic { ELEMENTS.len() } else { 1 }] {
            let concrete = |declared: &str| match declared {
                "anyelement" | "anynonarray" | "anycompatible" => element.to_string(),
                "anyarray" | "anycompatiblearray" => format!("_{element}"),
                _ => declared.into(),
            };
            let types: Vec<String> = parameters.split_whitespace().map(concrete).collect();
            if !types.iter().all(|of| grammar.has(of)) {
                continue;
            }
            let call = |arguments: Vec<String>| match (is_operator.as_str(), &arguments[..]) {
                ("t", [left, right]) => format!("({left} {name} {right})"),
                ("t", [operand]) => format!("({name} {operand})"),
                _ => format!("pg_catalog.{name}({})", arguments.join(", ")),
            };
            let typed = call(types.iter().map(|of| format!("<{of}>")).collect());
            // Stable calls run after immutable ones or not at all, so nested they would leave open
            // which error comes first.
            if is_immutable == "t" && grammar.has(&concrete(result)) {
                groups.entry(concrete(result)).or_default().push(typed.clone());
            }
            groups.entry("call".into()).or_default().push(typed);
            groups
                .entry("mistyped.call".into())
                .or_default()
                .push(call(vec!["<tame>".into(); types.len()]));
        }
    }
    for (rule, mut group) in groups {
        group.dedup();
        grammar.add(&rule, group);
    }
    Ok(())
}
