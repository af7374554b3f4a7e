//! `=`, `<` and their kin, for every type that has an order.

use super::{Builtin, scalar, value};
use crate::{Comparison, Result, ScalarFn, Type, bail};

const COMPARABLE: &str = "\
    int2, int2 -> bool; int2, int4 -> bool; int2, int8 -> bool; \
    int4, int2 -> bool; int4, int4 -> bool; int4, int8 -> bool; \
    int8, int2 -> bool; int8, int4 -> bool; int8, int8 -> bool; \
    float4, float4 -> bool; float4, float8 -> bool; float8, float4 -> bool; \
    float8, float8 -> bool; numeric, numeric -> bool; oid, oid -> bool; bool, bool -> bool; \
    text, text -> bool; name, name -> bool; name, text -> bool; text, name -> bool; \
    bpchar, bpchar -> bool; char, char -> bool; bytea, bytea -> bool; tid, tid -> bool; ltree, ltree -> bool; tsvector, tsvector -> bool; tsquery, tsquery -> bool; \
    uuid, uuid -> bool; \
    date, date -> bool; time, time -> bool; timestamp, timestamp -> bool; \
    timestamptz, timestamptz -> bool; interval, interval -> bool; jsonb, jsonb -> bool; \
    inet, inet -> bool; timetz, timetz -> bool; bit, bit -> bool; varbit, varbit -> bool; \
    money, money -> bool; macaddr, macaddr -> bool; macaddr8, macaddr8 -> bool; \
    xid8, xid8 -> bool; pg_lsn, pg_lsn -> bool; citext, citext -> bool; \
    anyrange, anyrange -> bool; anymultirange, anymultirange -> bool; \
    anyenum, anyenum -> bool; anyarray, anyarray -> bool; record, record -> bool";

const fn comparison(symbol: &'static str, comparison: Comparison, body: ScalarFn) -> Builtin {
    Builtin { comparison: Some(comparison), ..scalar(symbol, COMPARABLE, body) }
}

pub(super) const TABLE: &[Builtin] = &[
    comparison("=", Comparison::Equal, |args, _| value(args[0] == args[1])),
    comparison("<>", Comparison::NotEqual, |args, _| value(args[0] != args[1])),
    comparison("<", Comparison::Less, |args, _| value(args[0] < args[1])),
    comparison("<=", Comparison::LessOrEqual, |args, _| value(args[0] <= args[1])),
    comparison(">", Comparison::Greater, |args, _| value(args[0] > args[1])),
    comparison(">=", Comparison::GreaterOrEqual, |args, _| value(args[0] >= args[1])),
    scalar("=", "xid, xid -> bool; xid, int4 -> bool; aclitem, aclitem -> bool", |args, _| {
        value(args[0] == args[1])
    }),
    scalar("<>", "xid, xid -> bool; xid, int4 -> bool", |args, _| value(args[0] != args[1])),
    scalar("num_nulls", "any... -> int4", |args, _| {
        value(args.iter().filter(|argument| argument.is_null()).count() as i64)
    })
    .taking_nulls(),
    scalar("num_nonnulls", "any... -> int4", |args, _| {
        value(args.iter().filter(|argument| !argument.is_null()).count() as i64)
    })
    .taking_nulls(),
];

/// Makes sure that `Value`'s order is the right one for operands of these types.
pub(super) fn prepare(operands: &mut [Type]) -> Result<()> {
    if operands.contains(&Type::Float8) {
        operands.fill(Type::Float8);
    }
    if let Some(unordered) = operands.iter().find(|operand| !operand.is_comparable()) {
        bail!(UNDEFINED_FUNCTION, "could not identify a comparison function for type {unordered}");
    }
    if let (Some(left), Some(right)) = (operands[0].fields(), operands[1].fields()) {
        if left.len() != right.len() {
            bail!(
                DATATYPE_MISMATCH,
                "cannot compare record types with different numbers of columns"
            );
        }
        if let Some(((_, left), (_, right))) =
            left.iter().zip(right).find(|(left, right)| !left.1.same_as(&right.1))
        {
            bail!(DATATYPE_MISMATCH, "cannot compare dissimilar column types {left} and {right}");
        }
    }
    Ok(())
}
