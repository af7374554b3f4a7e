//! Reading snapshots, and arithmetic on `pg_lsn`. The `txid_` functions are the older spelling,
//! with `bigint` for `xid8`.

use super::{Builtin, rows, scalar, set, value};
use crate::{Boxed, Numeric, Result, Value, bail};

pub(super) const TABLE: &[Builtin] = &[
    scalar("pg_snapshot_xmin", "pg_snapshot -> xid8", |args, _| {
        value(Boxed::Xid8(args[0].as_snapshot()?.oldest))
    }),
    scalar("pg_snapshot_xmax", "pg_snapshot -> xid8", |args, _| {
        value(Boxed::Xid8(args[0].as_snapshot()?.next))
    }),
    set("pg_snapshot_xip", "pg_snapshot -> xid8", |args, _| {
        rows(args[0].as_snapshot()?.running.iter().map(|id| Boxed::Xid8(*id).into()).collect())
    }),
    scalar("pg_visible_in_snapshot", "xid8, pg_snapshot -> bool", |args, _| {
        value(args[1].as_snapshot()?.has_ended(*args[0].as_xid8()?))
    }),
    scalar("txid_snapshot_xmin", "txid_snapshot -> int8", |args, _| {
        value(args[0].as_snapshot()?.oldest as i64)
    }),
    scalar("txid_snapshot_xmax", "txid_snapshot -> int8", |args, _| {
        value(args[0].as_snapshot()?.next as i64)
    }),
    set("txid_snapshot_xip", "txid_snapshot -> int8", |args, _| {
        rows(args[0].as_snapshot()?.running.iter().map(|id| (*id as i64).into()).collect())
    }),
    scalar("txid_visible_in_snapshot", "int8, txid_snapshot -> bool", |args, _| {
        value(args[1].as_snapshot()?.has_ended(args[0].as_int()? as u64))
    }),
    scalar("xid8cmp", "xid8, xid8 -> int4", |args, _| value(args[0].cmp(&args[1]) as i32)),
    scalar("pg_wal_lsn_diff -", "pg_lsn, pg_lsn -> numeric", |args, _| {
        value(bytes(&args[0])?.subtract(&bytes(&args[1])?)?)
    }),
    scalar("+", "pg_lsn, numeric -> pg_lsn", |args, _| {
        to_lsn(&bytes(&args[0])?.add(args[1].as_numeric()?)?)
    }),
    scalar("+", "numeric, pg_lsn -> pg_lsn", |args, _| {
        to_lsn(&bytes(&args[1])?.add(args[0].as_numeric()?)?)
    }),
    scalar("-", "pg_lsn, numeric -> pg_lsn", |args, _| {
        to_lsn(&bytes(&args[0])?.subtract(args[1].as_numeric()?)?)
    }),
];

fn bytes(lsn: &Value) -> Result<Numeric> {
    Ok(Numeric::new((*lsn.as_lsn()?).into(), 0))
}

fn to_lsn(bytes: &Numeric) -> Result<Value> {
    if !bytes.is_finite() {
        bail!(FEATURE_NOT_SUPPORTED, "cannot convert {bytes} to pg_lsn");
    }
    match bytes.round(0)?.to_string().parse() {
        Ok(place) => value(Boxed::Lsn(place)),
        Err(_) => bail!(INVALID_PARAMETER_VALUE, "pg_lsn out of range"),
    }
}
