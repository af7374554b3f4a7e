//! Each type's send function, which gives a value's binary format as `bytea`.

use super::{Builtin, scalar, value};
use crate::{Context, Encoding, Result, Type, Value};

pub(super) const TABLE: &[Builtin] = &[
    scalar("int2send", "int2 -> bytea", |args, _| send(&args[0], &Type::Int2, Encoding::UTF8)),
    scalar("int4send", "int4 -> bytea", |args, _| send(&args[0], &Type::Int4, Encoding::UTF8)),
    scalar("int8send", "int8 -> bytea", |args, _| send(&args[0], &Type::Int8, Encoding::UTF8)),
    scalar("oidsend", "oid -> bytea", |args, _| send(&args[0], &Type::Oid, Encoding::UTF8)),
    scalar("charsend", "char -> bytea", |args, _| send(&args[0], &Type::Char, Encoding::UTF8)),
    scalar("boolsend", "bool -> bytea", send_any),
    scalar("byteasend", "bytea -> bytea", send_any),
    scalar("float4send", "float4 -> bytea", send_any),
    scalar("float8send", "float8 -> bytea", send_any),
    scalar("numeric_send", "numeric -> bytea", send_any),
    scalar("textsend", "text -> bytea", send_text).stable(),
    scalar("varcharsend", "varchar -> bytea", send_text).stable(),
    scalar("bpcharsend", "bpchar -> bytea", send_text).stable(),
    scalar("namesend", "name -> bytea", send_text).stable(),
    scalar("date_send", "date -> bytea", send_any),
    scalar("time_send", "time -> bytea", send_any),
    scalar("timetz_send", "timetz -> bytea", send_any),
    scalar("timestamp_send", "timestamp -> bytea", send_any),
    scalar("timestamptz_send", "timestamptz -> bytea", send_any),
    scalar("interval_send", "interval -> bytea", send_any),
    scalar("uuid_send", "uuid -> bytea", send_any),
    scalar("json_send", "json -> bytea", send_any),
    scalar("jsonb_send", "jsonb -> bytea", send_any),
    scalar("inet_send", "inet -> bytea", send_any),
    scalar("cidr_send", "cidr -> bytea", send_any),
];

fn send(sent: &Value, of: &Type, encoding: Encoding) -> Result<Value> {
    let mut bytes = Vec::new();
    sent.write_binary(of, encoding, &mut bytes)?;
    value(bytes)
}

/// For the types whose format follows from the value alone.
fn send_any(args: &[Value], _: &Context) -> Result<Value> {
    send(&args[0], &Type::Unknown, Encoding::UTF8)
}

fn send_text(args: &[Value], context: &Context) -> Result<Value> {
    send(&args[0], &Type::Unknown, context.client_encoding)
}
