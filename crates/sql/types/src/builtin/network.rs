//! Addresses and networks.

use super::{Builtin, missing, scalar, value};
use crate::{Network, Result, Value};

const TEST: &str = "inet, inet -> bool";

pub(super) const TABLE: &[Builtin] = &[
    scalar("host", "inet -> text", |args, _| value(network(&args[0])?.address_text())),
    scalar("masklen", "inet -> int4", |args, _| value(i32::from(network(&args[0])?.length))),
    scalar("family", "inet -> int4", |args, _| {
        value(if network(&args[0])?.address.is_ipv4() { 4 } else { 6 })
    }),
    scalar("network", "inet -> cidr", |args, _| Ok(Value::Network(network(&args[0])?.to_cidr()))),
    scalar(">>=", TEST, |args, _| value(contains(&args[0], &args[1])?)),
    scalar("<<=", TEST, |args, _| value(contains(&args[1], &args[0])?)),
    scalar(">>", TEST, |args, _| {
        value(contains(&args[0], &args[1])? && !contains(&args[1], &args[0])?)
    }),
    scalar("<<", TEST, |args, _| {
        value(contains(&args[1], &args[0])? && !contains(&args[0], &args[1])?)
    }),
    scalar("&&", TEST, |args, _| {
        value(contains(&args[0], &args[1])? || contains(&args[1], &args[0])?)
    }),
    missing("+", "inet, int8 -> inet; int8, inet -> inet"),
    missing("-", "inet, int8 -> inet; inet, inet -> int8"),
    missing("& |", "inet, inet -> inet"),
    missing("~", "inet -> inet"),
];

fn network(value: &Value) -> Result<Network> {
    if let Value::Network(network) = value { Ok(*network) } else { Err(value.is_not("an address")) }
}

fn contains(outer: &Value, inner: &Value) -> Result<bool> {
    Ok(network(outer)?.contains(network(inner)?))
}
