//! Addresses and networks.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use super::{Builtin, scalar, value};
use crate::{Boxed, Network, Result, SqlError, Value, bail, sql_error};

const TEST: &str = "inet, inet -> bool";
const MAC: &str = "macaddr -> macaddr; macaddr8 -> macaddr8";
const MACS: &str = "macaddr, macaddr -> macaddr; macaddr8, macaddr8 -> macaddr8";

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
    scalar("+", "inet, int8 -> inet", |args, _| moved(&args[0], args[1].as_int()?.into())),
    scalar("+", "int8, inet -> inet", |args, _| moved(&args[1], args[0].as_int()?.into())),
    scalar("-", "inet, int8 -> inet", |args, _| moved(&args[0], -i128::from(args[1].as_int()?))),
    scalar("-", "inet, inet -> int8", |args, _| {
        let (left, right) = alike(args, "subtract")?;
        let distance = i128::try_from(left.number().abs_diff(right.number())).unwrap_or(i128::MAX);
        let distance = if left.number() < right.number() { -distance } else { distance };
        i64::try_from(distance).map(Value::Int).map_err(|_| out_of_range())
    }),
    scalar("&", "inet, inet -> inet", |args, _| combined(args, "AND", |left, right| left & right)),
    scalar("|", "inet, inet -> inet", |args, _| combined(args, "OR", |left, right| left | right)),
    scalar("~", "inet -> inet", |args, _| {
        let own = network(&args[0])?;
        numbered(own, own.number() ^ own.last_number())
    }),
    scalar("broadcast", "inet -> inet", |args, _| {
        let own = network(&args[0])?;
        numbered(own, own.number() | own.host_mask())
    }),
    scalar("netmask", "inet -> inet", |args, _| {
        let own = network(&args[0])?;
        numbered(Network::host(own.address), own.host_mask() ^ own.last_number())
    }),
    scalar("hostmask", "inet -> inet", |args, _| {
        let own = network(&args[0])?;
        numbered(Network::host(own.address), own.host_mask())
    }),
    scalar("set_masklen", "inet, int4 -> inet; cidr, int4 -> cidr", |args, _| {
        let (own, wanted) = (network(&args[0])?, args[1].as_int()?);
        let most = Network::host(own.address).length;
        let Some(length) =
            u8::try_from(wanted).ok().or((wanted == -1).then_some(most)).filter(|it| *it <= most)
        else {
            bail!(INVALID_PARAMETER_VALUE, "invalid mask length: {wanted}");
        };
        let changed = Network { length, ..own };
        Ok(Value::Network(if own.is_cidr { changed.to_cidr() } else { changed }))
    }),
    scalar("inet_same_family", TEST, |args, _| value(alike(args, "").is_ok())),
    scalar("trunc", MAC, |args, _| map_bytes(args, |at, byte, _| if at < 3 { byte } else { 0 })),
    scalar("~", MAC, |args, _| map_bytes(args, |_, byte, _| !byte)),
    scalar("&", MACS, |args, _| map_bytes(args, |_, left, right| left & right)),
    scalar("|", MACS, |args, _| map_bytes(args, |_, left, right| left | right)),
    scalar("macaddr8_set7bit", "macaddr8 -> macaddr8", |args, _| {
        map_bytes(args, |at, byte, _| if at == 0 { byte | 2 } else { byte })
    }),
];

fn out_of_range() -> SqlError {
    sql_error!(NUMERIC_VALUE_OUT_OF_RANGE, "result is out of range")
}

/// An `inet` of the model's family and length.
fn numbered(model: Network, number: u128) -> Result<Value> {
    let address = match model.address {
        IpAddr::V4(_) => Ipv4Addr::from_bits(number.try_into().map_err(|_| out_of_range())?).into(),
        IpAddr::V6(_) => Ipv6Addr::from_bits(number).into(),
    };
    Ok(Value::Network(Network { address, is_cidr: false, ..model }))
}

fn moved(address: &Value, distance: i128) -> Result<Value> {
    let own = network(address)?;
    numbered(own, own.number().checked_add_signed(distance).ok_or_else(out_of_range)?)
}

fn alike(args: &[Value], action: &str) -> Result<(Network, Network)> {
    let (left, right) = (network(&args[0])?, network(&args[1])?);
    if left.address.is_ipv4() != right.address.is_ipv4() {
        bail!(INVALID_PARAMETER_VALUE, "cannot {action} inet values of different sizes");
    }
    Ok((left, right))
}

fn combined(args: &[Value], action: &str, combine: fn(u128, u128) -> u128) -> Result<Value> {
    let (left, right) = alike(args, action)?;
    numbered(
        Network { length: left.length.max(right.length), ..left },
        combine(left.number(), right.number()),
    )
}

/// `change` gets each place, with the byte there of the first address and of the last.
fn map_bytes(args: &[Value], change: fn(usize, u8, u8) -> u8) -> Result<Value> {
    let pairs = args[0].as_mac_address()?.iter().zip(args[args.len() - 1].as_mac_address()?);
    value(Boxed::MacAddress(
        pairs.enumerate().map(|(at, (left, right))| change(at, *left, *right)).collect(),
    ))
}

fn network(value: &Value) -> Result<Network> {
    if let Value::Network(network) = value { Ok(*network) } else { Err(value.is_not("an address")) }
}

fn contains(outer: &Value, inner: &Value) -> Result<bool> {
    Ok(network(outer)?.contains(network(inner)?))
}
