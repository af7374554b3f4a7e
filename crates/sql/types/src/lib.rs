//! SQL's values, as PostgreSQL defines them. Nothing here does I/O or waits.
//!
//! - A binder describes expressions with [`Type`], and asks [`Function::resolve`],
//!   [`Function::operator`], [`Cast::find`] and [`common_type`] what they mean.
//! - An executor passes [`Value`]s to what it got, along with the statement's [`Context`].
//! - Values reach clients as text or binary ([`Value::write_text`], [`Value::write_binary`]), and
//!   trees as fields and keys ([`Value::write_field`], [`Value::write_key`]).
//!
//! The rule throughout: PostgreSQL 15's answer and SQLSTATE in the locale C.UTF-8, or 0A000.

mod aggregate;
mod allowance;
mod array;
mod boxed;
mod builtin;
mod cast;
mod context;
mod datetime;
mod error;
mod float;
mod format;
mod function;
mod integer;
mod inverted;
mod json;
mod letters;
mod network;
mod numeric;
mod pattern;
mod recast;
mod regression;
mod reshape;
mod resolve;
mod search;
mod shared_types;
pub mod stored_form;
mod template;
mod types;
mod value;

pub use aggregate::Accumulator;
pub use allowance::Allowance;
pub use array::{Array, Dimension};
pub use boxed::range::{DefinedRange, RangeType, TypeName};
pub use boxed::shape::ShapeKind;
pub use boxed::{Boxed, Snapshot};
pub use builtin::collation::check_locale;
pub use builtin::hash::{is_hashable_for_partitions, partition_hash};
pub use builtin::{listed_functions, listed_operators};
pub use cast::{Cast, CastContext};
pub use context::{Context, FIRST_DEFINED_OID, ObjectNames};
pub use datetime::{
    DateStyle, FieldOrder, IntervalStyle, Styles, TimeZone, load_time_zones, time_zones_now,
    timestamp_from_unix_micros,
};
pub use error::{ErrorFields, Result, SqlError, SqlState, check_interrupt};
pub use format::{Encoding, KeyOrder, checked_utf8, parse_bool, quote_identifier, quote_literal};
pub use function::{Comparison, Function, Implementation, Rows, ScalarFn, SetFn, Volatility};
pub use inverted::{Search, Term, terms_of};
pub use json::Json;
pub use network::Network;
pub use numeric::Numeric;
pub use pattern::IN_ASCII;
pub use pattern::PatternCache;
pub use pattern::like::matches as is_like;
pub use recast::Unchanged;
pub use resolve::{Family, Match, Parameter, Signature, choose, common_type, with_shared_domains};
pub use shared_types::Sharing;
pub use types::{Category, EnumLabel, EnumType, Oid, RecordType, Type, Typmod};
pub use value::{Interval, ObjectName, Record, Text, Value};
