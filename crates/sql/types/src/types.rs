//! Types, with PostgreSQL's oids, names and modifiers.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    RangeType, Result, ShapeKind, SqlError, Text, TypeName, bail, quote_identifier, stored_form,
};

pub type Oid = u32;

/// A type and its modifier. `==` tells `varchar(5)` from `varchar`; [`Type::same_as`] does not.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Type {
    /// A quoted literal, NULL or parameter whose use has not yet decided its type.
    Unknown,
    Void,
    Trigger,
    Bool,
    Int2,
    Int4,
    Int8,
    Float4,
    Float8,
    Numeric(Typmod),
    Text,
    Varchar(Typmod),
    /// `character(n)`.
    Bpchar(Typmod),
    Name,
    /// The catalogs' one-byte `"char"`.
    Char,
    Bytea,
    Date,
    Time(Typmod),
    Timestamp(Typmod),
    TimestampTz(Typmod),
    Interval(Typmod),
    Uuid,
    Json,
    Jsonb,
    Oid,
    Xid,
    RegClass,
    RegType,
    RegProc,
    RegProcedure,
    RegNamespace,
    RegRole,
    Int2Vector,
    OidVector,
    /// `pg_node_tree` and `aclitem` are text that only the catalogs hold.
    NodeTree,
    AclItem,
    Enum(Arc<EnumType>),
    /// A row, with its fields if they are known.
    Record(Option<Arc<RecordType>>),
    /// Of any number of dimensions.
    Array(Arc<Type>),
    /// The name of a cursor.
    RefCursor,
    Inet,
    Cidr,
    TimeTz(Typmod),
    /// These stand in a function's declaration for whatever a call gives it.
    AnyElement,
    AnyArray,
    AnyNonArray,
    AnyEnum,
    AnyCompatible,
    AnyCompatibleArray,
    Cstring,
    /// Its values are text, in a normal form.
    JsonPath,
    Range(RangeType),
    Multirange(RangeType),
    AnyRange,
    AnyMultirange,
    AnyCompatibleRange,
    AnyCompatibleMultirange,
    AnyCompatibleNonArray,
    /// Their modifier is just the length.
    Bit(Typmod),
    VarBit(Typmod),
    Money,
    MacAddr,
    MacAddr8,
    Xid8,
    Lsn,
    Snapshot,
    TxidSnapshot,
    Shape(ShapeKind),
    /// These have a name only once their extension has been created.
    Citext,
    Hstore,
    TsVector,
    TsQuery,
    RegConfig,
    /// The type of `ctid`: a row's key, as bytes. It can be compared, but not shown or stored.
    Tid,
    /// These three are kept as text. That of an `ltree` sorts as its labels do.
    Xml,
    Ltree,
    Lquery,
}

/// A type modifier, encoded as PostgreSQL sends it to clients.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Typmod(pub i32);

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EnumType {
    pub oid: Oid,
    pub array_oid: Oid,
    pub name: Text,
    /// In ascending order.
    pub labels: Vec<Arc<EnumLabel>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EnumLabel {
    /// What rows and keys store, so it never changes. Leave gaps for labels added in between.
    pub order: i64,
    pub name: Text,
    /// Only the transaction that added it sees this set, because it is not stored.
    #[serde(with = "stored_form::omitted")]
    pub is_uncommitted: bool,
}

impl EnumLabel {
    pub fn to_value(self: &Arc<Self>) -> crate::Result<crate::Value> {
        if self.is_uncommitted {
            let error = crate::sql_error!(
                UNSAFE_NEW_ENUM_VALUE_USAGE,
                "unsafe use of new value \"{}\" of an enum type",
                self.name
            );
            return Err(
                error.with_hint("New enum values must be committed before they can be used.")
            );
        }
        Ok(crate::Value::Enum(self.clone()))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RecordType {
    pub oid: Oid,
    pub array_oid: Oid,
    pub name: Text,
    pub fields: Vec<(Text, Type)>,
    /// Of a query's row in a routine: for each field, the table's column that it is a copy of.
    #[serde(with = "stored_form::omitted")]
    pub origins: Vec<Option<(Oid, u16)>>,
    /// Of a table's row. The `origins` of two can be compared only if they agree in this.
    #[serde(with = "stored_form::omitted")]
    pub numbering: u32,
    /// For each field, the domain whose base its type is. It may be empty if none has one.
    #[serde(with = "stored_form::omitted")]
    pub domains: Vec<Option<Oid>>,
    /// Of an anonymous row's fields, if any has one that is not the default. Only binders read it.
    /// It stays last, since the recordings of stored forms label what follows a type by its last field.
    #[serde(with = "stored_form::omitted")]
    pub collations: Vec<Option<Oid>>,
}

/// PostgreSQL's `typcategory`, which steers the choice among overloads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Category {
    Array = b'A',
    Boolean = b'B',
    Composite = b'C',
    DateTime = b'D',
    Enum = b'E',
    Geometric = b'G',
    Network = b'I',
    Numeric = b'N',
    Pseudo = b'P',
    Range = b'R',
    String = b'S',
    Timespan = b'T',
    User = b'U',
    BitString = b'V',
    Unknown = b'X',
    Internal = b'Z',
}

impl Typmod {
    pub const NONE: Typmod = Typmod(-1);
    /// Lengths and precisions are sent with the size of PostgreSQL's length word added.
    const HEADER: i32 = 4;
    pub(crate) const ALL_INTERVAL_FIELDS: i32 = 0x7fff;

    /// Of a `varchar` or `character`.
    pub fn length(self) -> Option<usize> {
        usize::try_from(self.0 - Self::HEADER).ok()
    }

    /// Of a `numeric`.
    pub fn precision_and_scale(self) -> Option<(i32, i32)> {
        let packed = self.0 - Self::HEADER;
        (packed >= 0).then_some((packed >> 16, ((packed & 0x7ff) ^ 0x400) - 0x400))
    }

    /// Of a time, timestamp or interval: how many digits a second has after the point.
    pub fn fractional_digits(self) -> Option<u32> {
        let digits = (self.0 & 0xffff) as u32;
        (digits <= 6).then_some(digits)
    }
}

impl RecordType {
    /// The type of a `ROW(...)` or of a subquery's rows.
    pub fn anonymous(fields: Vec<(Text, Type)>) -> Arc<RecordType> {
        RecordType::collated(fields, Vec::new())
    }

    /// The same, with a collation or none for each field.
    pub fn collated(
        fields: Vec<(Text, Type)>,
        mut collations: Vec<Option<Oid>>,
    ) -> Arc<RecordType> {
        if collations.iter().all(Option::is_none) {
            collations.clear();
        }
        Arc::new(RecordType { collations, ..RecordType::named(2249, 2287, "record", fields) })
    }

    pub fn named(oid: Oid, array_oid: Oid, name: &str, fields: Vec<(Text, Type)>) -> RecordType {
        let (collations, origins, numbering, domains) = Default::default();
        RecordType {
            oid,
            array_oid,
            name: name.into(),
            fields,
            collations,
            origins,
            numbering,
            domains,
        }
    }

    pub fn with_domains(mut self: Arc<Self>, domains: Vec<Option<Oid>>) -> Arc<RecordType> {
        if domains.iter().any(Option::is_some) {
            Arc::make_mut(&mut self).domains = domains;
        }
        self
    }

    pub fn domain_of_field(&self, at: usize) -> Option<Oid> {
        self.domains.get(at).copied().flatten()
    }

    /// As `pg_attribute` has it.
    pub fn oid_of_field(&self, at: usize) -> Oid {
        self.domain_of_field(at).unwrap_or_else(|| self.fields[at].1.oid())
    }

    pub fn is_anonymous(&self) -> bool {
        self.oid == 2249
    }

    /// Whether CREATE TYPE made it, and not a table or a query.
    pub fn is_composite(&self) -> bool {
        ![0, Type::RECORD.array_oid()].contains(&self.array_oid)
    }

    fn is_of_users_relation(&self) -> bool {
        !self.is_composite() && self.oid >= FIRST_USERS_OID
    }

    /// The table or view whose rows an array of this type has.
    pub fn relation_of_array(array: Oid) -> Option<Oid> {
        array.checked_sub(ARRAY_OF_ROWS)
    }
}

/// No id has this bit, so it makes a relation's into that of the array of its rows, which is stored nowhere.
const ARRAY_OF_ROWS: Oid = 1 << 31;
const FIRST_USERS_OID: Oid = 16_384;

struct Definition {
    of: Type,
    oid: Oid,
    array_oid: Oid,
    name: &'static str,
    sql_name: &'static str,
    length: i16,
    category: Category,
}

macro_rules! definitions {
    ($($of:expr, $oid:literal, $array:literal, $name:literal, $sql:literal, $length:literal,
        $category:ident;)*) => {
        [$(Definition { of: $of, oid: $oid, array_oid: $array, name: $name, sql_name: $sql,
            length: $length, category: Category::$category }),*]
    };
}

static DEFINITIONS: &[Definition] = &definitions! {
    Type::Int8,         20,   1016, "int8",         "bigint",                      8,  Numeric;
    Type::Int4,         23,   1007, "int4",         "integer",                     4,  Numeric;
    Type::Text,         25,   1009, "text",         "text",                        -1, String;
    Type::Bool,         16,   1000, "bool",         "boolean",                     1,  Boolean;
    Type::Void,         2278, 0,    "void",         "void",                        4,  Pseudo;
    Type::Int2,         21,   1005, "int2",         "smallint",                    2,  Numeric;
    Type::NUMERIC,      1700, 1231, "numeric",      "numeric",                     -1, Numeric;
    Type::Float4,       700,  1021, "float4",       "real",                        4,  Numeric;
    Type::Float8,       701,  1022, "float8",       "double precision",            8,  Numeric;
    Type::VARCHAR,      1043, 1015, "varchar",      "character varying",           -1, String;
    Type::BPCHAR,       1042, 1014, "bpchar",       "character",                   -1, String;
    Type::Name,         19,   1003, "name",         "name",                        64, String;
    Type::Char,         18,   1002, "char",         "\"char\"",                    1,  Internal;
    Type::Bytea,        17,   1001, "bytea",        "bytea",                       -1, User;
    Type::Date,         1082, 1182, "date",         "date",                        4,  DateTime;
    Type::TIME,         1083, 1183, "time",         "time without time zone",      8,  DateTime;
    Type::TIMESTAMP,    1114, 1115, "timestamp",    "timestamp without time zone", 8,  DateTime;
    Type::TIMESTAMPTZ,  1184, 1185, "timestamptz",  "timestamp with time zone",    8,  DateTime;
    Type::INTERVAL,     1186, 1187, "interval",     "interval",                    16, Timespan;
    Type::Uuid,         2950, 2951, "uuid",         "uuid",                        16, User;
    Type::Json,         114,  199,  "json",         "json",                        -1, User;
    Type::Jsonb,        3802, 3807, "jsonb",        "jsonb",                       -1, User;
    Type::JsonPath,     4072, 4073, "jsonpath",     "jsonpath",                    -1, User;
    Type::Oid,          26,   1028, "oid",          "oid",                         4,  Numeric;
    Type::Xid,          28,   1011, "xid",          "xid",                         4,  User;
    Type::RegClass,     2205, 2210, "regclass",     "regclass",                    4,  Numeric;
    Type::RegType,      2206, 2211, "regtype",      "regtype",                     4,  Numeric;
    Type::RegProc,      24,   1008, "regproc",      "regproc",                     4,  Numeric;
    Type::RegProcedure, 2202, 2207, "regprocedure", "regprocedure",                4,  Numeric;
    Type::RegNamespace, 4089, 4090, "regnamespace", "regnamespace",                4,  Numeric;
    Type::RegRole,      4096, 4097, "regrole",      "regrole",                     4,  Numeric;
    Type::Int2Vector,   22,   1006, "int2vector",   "int2vector",                  -1, Array;
    Type::OidVector,    30,   1013, "oidvector",    "oidvector",                   -1, Array;
    Type::NodeTree,     194,  0,    "pg_node_tree", "pg_node_tree",                -1, Internal;
    Type::AclItem,      1033, 1034, "aclitem",      "aclitem",                     16, User;
    Type::TIMETZ,       1266, 1270, "timetz",       "time with time zone",         12, DateTime;
    Type::Inet,         869,  1041, "inet",         "inet",                        -1, Network;
    Type::Cidr,         650,  651,  "cidr",         "cidr",                        -1, Network;
    Type::RefCursor,    1790, 2201, "refcursor",    "refcursor",                   -1, User;
    Type::RECORD,       2249, 2287, "record",       "record",                      -1, Pseudo;
    Type::Trigger,      2279, 0,    "trigger",      "trigger",                     4,  Pseudo;
    Type::Cstring,      2275, 1263, "cstring",      "cstring",                     -2, Pseudo;
    Type::AnyElement,   2283, 0,    "anyelement",   "anyelement",                  4,  Pseudo;
    Type::AnyArray,     2277, 0,    "anyarray",     "anyarray",                    -1, Pseudo;
    Type::AnyNonArray,  2776, 0,    "anynonarray",  "anynonarray",                 4,  Pseudo;
    Type::AnyEnum,      3500, 0,    "anyenum",      "anyenum",                     4,  Pseudo;
    Type::AnyCompatible, 5077, 0,   "anycompatible", "anycompatible",              4,  Pseudo;
    Type::AnyCompatibleArray, 5078, 0, "anycompatiblearray", "anycompatiblearray", -1, Pseudo;
    Type::BIT,          1560, 1561, "bit",          "bit",                         -1, BitString;
    Type::VARBIT,       1562, 1563, "varbit",       "bit varying",                 -1, BitString;
    Type::Money,        790,  791,  "money",        "money",                       8,  Numeric;
    Type::MacAddr,      829,  1040, "macaddr",      "macaddr",                     6,  User;
    Type::MacAddr8,     774,  775,  "macaddr8",     "macaddr8",                    8,  User;
    Type::Xid8,         5069, 271,  "xid8",         "xid8",                        8,  User;
    Type::Lsn,          3220, 3221, "pg_lsn",       "pg_lsn",                      8,  User;
    Type::Snapshot,     5038, 5039, "pg_snapshot",  "pg_snapshot",                 -1, User;
    Type::TxidSnapshot, 2970, 2949, "txid_snapshot", "txid_snapshot",               -1, User;
    Type::Tid,          27,   1010, "tid",          "tid",                         6,  User;
    Type::Xml,          142,  143,  "xml",          "xml",                         -1, User;
    Type::TsVector,     3614, 3643, "tsvector",     "tsvector",                    -1, User;
    Type::TsQuery,      3615, 3645, "tsquery",      "tsquery",                     -1, User;
    Type::RegConfig,    3734, 3735, "regconfig",    "regconfig",                   4,  Numeric;
    Type::Range(RangeType::Int4), 3904, 3905, "int4range", "int4range", -1, Range;
    Type::Multirange(RangeType::Int4), 4451, 6150, "int4multirange", "int4multirange", -1, Range;
    Type::Range(RangeType::Int8), 3926, 3927, "int8range", "int8range", -1, Range;
    Type::Multirange(RangeType::Int8), 4536, 6157, "int8multirange", "int8multirange", -1, Range;
    Type::Range(RangeType::Numeric), 3906, 3907, "numrange", "numrange", -1, Range;
    Type::Multirange(RangeType::Numeric), 4532, 6151, "nummultirange", "nummultirange", -1, Range;
    Type::Range(RangeType::Timestamp), 3908, 3909, "tsrange", "tsrange", -1, Range;
    Type::Multirange(RangeType::Timestamp), 4533, 6152, "tsmultirange", "tsmultirange", -1, Range;
    Type::Range(RangeType::TimestampTz), 3910, 3911, "tstzrange", "tstzrange", -1, Range;
    Type::Multirange(RangeType::TimestampTz), 4534, 6153, "tstzmultirange", "tstzmultirange", -1, Range;
    Type::Range(RangeType::Date), 3912, 3913, "daterange", "daterange", -1, Range;
    Type::Multirange(RangeType::Date), 4535, 6155, "datemultirange", "datemultirange", -1, Range;
    Type::Shape(ShapeKind::Point), 600, 1017, "point", "point", 16, Geometric;
    Type::Shape(ShapeKind::Segment), 601, 1018, "lseg", "lseg", 32, Geometric;
    Type::Shape(ShapeKind::Path), 602, 1019, "path", "path", -1, Geometric;
    Type::Shape(ShapeKind::Box), 603, 1020, "box", "box", 32, Geometric;
    Type::Shape(ShapeKind::Polygon), 604, 1027, "polygon", "polygon", -1, Geometric;
    Type::Shape(ShapeKind::Line), 628, 629, "line", "line", 24, Geometric;
    Type::Shape(ShapeKind::Circle), 718, 719, "circle", "circle", 24, Geometric;
    Type::AnyRange, 3831, 0, "anyrange", "anyrange", -1, Pseudo;
    Type::AnyMultirange, 4537, 0, "anymultirange", "anymultirange", -1, Pseudo;
    Type::AnyCompatibleRange, 5080, 0, "anycompatiblerange", "anycompatiblerange", -1, Pseudo;
    Type::AnyCompatibleMultirange, 4538, 0, "anycompatiblemultirange", "anycompatiblemultirange", -1, Pseudo;
    Type::AnyCompatibleNonArray, 5079, 0, "anycompatiblenonarray", "anycompatiblenonarray", 4, Pseudo;
    Type::Unknown,      705,  0,    "unknown",      "unknown",                     -2, Unknown;
};

/// Each has its extension's name. In PostgreSQL their oids differ from one database to the next.
static OF_EXTENSIONS: &[Definition] = &definitions! {
    Type::Citext, 15000, 15001, "citext", "citext", -1, String;
    Type::Hstore, 15002, 15003, "hstore", "hstore", -1, User;
    Type::Ltree, 15004, 15005, "ltree", "ltree", -1, User;
    Type::Lquery, 15006, 15007, "lquery", "lquery", -1, User;
};

/// Types that PostgreSQL has and we don't.
const MISSING: &str = "cid regcollation regdictionary regoper regoperator \
    event_trigger internal";

impl Type {
    /// Whether its fields nest no deeper than that, and are no more with all of theirs. Much that is done
    /// with a type visits them all, and `(a t1, b t1)` has twice as many as `t1`.
    pub fn fits(&self, nesting: usize, mut fields: usize) -> bool {
        fn count(of: &Type, nesting: usize, spare: &mut usize) -> Option<()> {
            *spare = spare.checked_sub(1)?;
            let inner = of.element().unwrap_or(of).fields().unwrap_or_default();
            inner.iter().try_for_each(|field| count(&field.1, nesting.checked_sub(1)?, spare))
        }
        count(self, nesting, &mut fields).is_some()
    }

    pub const NUMERIC: Type = Type::Numeric(Typmod::NONE);
    pub const VARCHAR: Type = Type::Varchar(Typmod::NONE);
    pub const BPCHAR: Type = Type::Bpchar(Typmod::NONE);
    pub const TIME: Type = Type::Time(Typmod::NONE);
    pub const TIMETZ: Type = Type::TimeTz(Typmod::NONE);
    pub const TIMESTAMP: Type = Type::Timestamp(Typmod::NONE);
    pub const TIMESTAMPTZ: Type = Type::TimestampTz(Typmod::NONE);
    pub const INTERVAL: Type = Type::Interval(Typmod::NONE);
    pub const RECORD: Type = Type::Record(None);
    pub const BIT: Type = Type::Bit(Typmod::NONE);
    pub const VARBIT: Type = Type::VarBit(Typmod::NONE);

    /// Every built-in type that is not an array of another.
    pub fn builtins() -> impl Iterator<Item = Type> {
        DEFINITIONS.iter().map(|definition| definition.of.clone())
    }

    /// A built-in type, by its name in `pg_type`: `int4`, `bpchar`, `_text`. The grammar has
    /// already turned SQL's spellings into these. Fails with 0A000 for a type that we lack.
    pub fn from_name(name: &str) -> Result<Option<Type>> {
        let element = name.strip_prefix('_');
        let wanted = element.unwrap_or(name);
        if MISSING.split(' ').any(|missing| missing == wanted) {
            return Err(SqlError::unsupported(format_args!("type {wanted}")));
        }
        let found = DEFINITIONS.iter().find(|definition| definition.name == wanted);
        Ok(found.and_then(|found| {
            Type::from_oid(if element.is_some() { found.array_oid } else { found.oid })
        }))
    }

    /// The types that the extension of this name brings.
    pub fn of_extension(name: &str) -> impl Iterator<Item = Type> {
        OF_EXTENSIONS.iter().map(|it| it.of.clone()).filter(move |of| of.extension() == Some(name))
    }

    /// The extension that brings this type, or its elements.
    pub fn extension(&self) -> Option<&'static str> {
        let found = OF_EXTENSIONS.iter().find(|it| it.of == *self.element().unwrap_or(self))?;
        Some(if found.of == Type::Lquery { "ltree" } else { found.name })
    }

    /// A built-in type, by any of its names in SQL. A modifier is ignored.
    pub fn from_sql(name: &str) -> Option<Type> {
        let bare = name.trim().trim_start_matches("pg_catalog.");
        if let Some((quoted, after)) = bare.strip_prefix('"').and_then(|rest| rest.split_once('"'))
        {
            let element = Type::from_name(quoted).ok()??;
            return (!after.contains('.'))
                .then(|| if after.ends_with("[]") { element.array() } else { element });
        }
        let name = name.trim().to_ascii_lowercase();
        if let Some(element) = name.strip_suffix("[]") {
            return Type::from_sql(element.trim_end_matches("[]")).map(Type::array);
        }
        let name = match (name.split_once('('), name.split_once(')')) {
            (Some((before, _)), Some((_, after))) => format!("{}{after}", before.trim_end()),
            _ => name,
        };
        match name.strip_prefix("pg_catalog.").unwrap_or(&name) {
            "int" => Some(Type::Int4),
            "float" => Some(Type::Float8),
            "dec" | "decimal" => Some(Type::NUMERIC),
            "char" => Some(Type::BPCHAR),
            name => Type::builtins()
                .find(|builtin| builtin.definition().sql_name == name)
                .or_else(|| Type::from_name(name).ok()?),
        }
    }

    /// A built-in type or an array of one.
    pub fn from_oid(oid: Oid) -> Option<Type> {
        DEFINITIONS.iter().chain(OF_EXTENSIONS).find_map(|definition| match oid {
            0 => None,
            _ if oid == definition.oid => Some(definition.of.clone()),
            _ if oid == definition.array_oid => Some(definition.of.clone().array()),
            _ => None,
        })
    }

    /// Applies what stands in parentheses after the type's name, as the grammar delivers it.
    pub fn with_modifiers(self, modifiers: &[i32]) -> Result<Type> {
        let typmod = match (&self, modifiers) {
            (_, []) => return Ok(self),
            (Type::Array(element), _) => {
                return Ok(Type::clone(element).with_modifiers(modifiers)?.array());
            }
            (Type::Numeric(_), &[precision]) => return self.with_modifiers(&[precision, 0]),
            (Type::Numeric(_), &[precision, scale]) => {
                if !(1..=1000).contains(&precision) {
                    bail!(
                        INVALID_PARAMETER_VALUE,
                        "NUMERIC precision {precision} must be between 1 and 1000"
                    );
                }
                if !(-1000..=1000).contains(&scale) {
                    bail!(
                        INVALID_PARAMETER_VALUE,
                        "NUMERIC scale {scale} must be between -1000 and 1000"
                    );
                }
                (precision << 16 | scale & 0x7ff) + Typmod::HEADER
            }
            (Type::Varchar(_) | Type::Bpchar(_), &[length]) => {
                let name = if matches!(self, Type::Varchar(_)) { "varchar" } else { "char" };
                match length {
                    ..1 => {
                        bail!(INVALID_PARAMETER_VALUE, "length for type {name} must be at least 1")
                    }
                    10_485_761.. => bail!(
                        INVALID_PARAMETER_VALUE,
                        "length for type {name} cannot exceed 10485760"
                    ),
                    _ => length + Typmod::HEADER,
                }
            }
            (
                Type::Time(_) | Type::TimeTz(_) | Type::Timestamp(_) | Type::TimestampTz(_),
                &[digits @ (0..)],
            ) => digits.min(6),
            (Type::Bit(_) | Type::VarBit(_), &[length @ 1..=83_886_080]) => length,
            (Type::Interval(_), &[Typmod::ALL_INTERVAL_FIELDS]) => -1,
            (Type::Interval(_), &[fields @ 0..0x7fff]) => fields << 16 | 0xffff,
            (Type::Interval(_), &[fields @ 0..=0x7fff, digits @ (0..)]) => {
                fields << 16 | digits.min(6)
            }
            _ if self.with_typmod(Typmod(0)).typmod() == Typmod::NONE => {
                bail!(SYNTAX_ERROR, "type modifier is not allowed for type \"{}\"", self.name())
            }
            _ => bail!(INVALID_PARAMETER_VALUE, "invalid type modifier"),
        };
        Ok(self.with_typmod(Typmod(typmod)))
    }

    pub fn with_typmod(&self, typmod: Typmod) -> Type {
        match self {
            Type::Numeric(_) => Type::Numeric(typmod),
            Type::Varchar(_) => Type::Varchar(typmod),
            Type::Bpchar(_) => Type::Bpchar(typmod),
            Type::Time(_) => Type::Time(typmod),
            Type::TimeTz(_) => Type::TimeTz(typmod),
            Type::Timestamp(_) => Type::Timestamp(typmod),
            Type::TimestampTz(_) => Type::TimestampTz(typmod),
            Type::Interval(_) => Type::Interval(typmod),
            Type::Bit(_) => Type::Bit(typmod),
            Type::VarBit(_) => Type::VarBit(typmod),
            Type::Array(element) if element.typmod() != typmod => {
                element.with_typmod(typmod).array()
            }
            _ => self.clone(),
        }
    }

    pub fn without_typmod(&self) -> Type {
        self.with_typmod(Typmod::NONE)
    }

    pub fn typmod(&self) -> Typmod {
        match self {
            Type::Numeric(typmod)
            | Type::Varchar(typmod)
            | Type::Bpchar(typmod)
            | Type::Time(typmod)
            | Type::TimeTz(typmod)
            | Type::Timestamp(typmod)
            | Type::TimestampTz(typmod)
            | Type::Interval(typmod)
            | Type::Bit(typmod)
            | Type::VarBit(typmod) => *typmod,
            Type::Array(element) => element.typmod(),
            _ => Typmod::NONE,
        }
    }

    /// This type, with `new` in place of each part that has its oid.
    pub fn with_definition(&self, new: &Type) -> Type {
        match self {
            _ if self.same_as(new) => new.clone(),
            Type::Array(element) => element.with_definition(new).array(),
            Type::Record(Some(record)) => {
                let fields =
                    record.fields.iter().map(|(name, of)| (name.clone(), of.with_definition(new)));
                Type::Record(Some(Arc::new(RecordType {
                    fields: fields.collect(),
                    ..RecordType::clone(record)
                })))
            }
            _ => self.clone(),
        }
    }

    /// Whether the two have one oid.
    pub fn same_as(&self, other: &Type) -> bool {
        match (self, other) {
            (Type::Array(left), Type::Array(right)) => left.same_as(right),
            (Type::Shape(left), Type::Shape(right)) => left == right,
            (Type::Enum(_), Type::Enum(_))
            | (Type::Record(_), Type::Record(_))
            | (Type::Range(_), Type::Range(_))
            | (Type::Multirange(_), Type::Multirange(_)) => self.oid() == other.oid(),
            _ => std::mem::discriminant(self) == std::mem::discriminant(other),
        }
    }

    /// The array of this type. As in PostgreSQL, an array type is its own array type.
    pub fn array(self) -> Type {
        if let Type::Array(_) = self { self } else { Type::Array(Arc::new(self)) }
    }

    /// Of an array or a catalog's vector.
    pub fn element(&self) -> Option<&Type> {
        match self {
            Type::Array(element) => Some(element),
            Type::Int2Vector => Some(&Type::Int2),
            Type::OidVector => Some(&Type::Oid),
            _ => None,
        }
    }

    /// Of a range or a multirange.
    pub fn range_type(&self) -> Option<&RangeType> {
        if let Type::Range(of) | Type::Multirange(of) = self { Some(of) } else { None }
    }

    /// Of a range or multirange that is not built in.
    fn defined_range(&self) -> Option<&TypeName> {
        match self {
            Type::Range(RangeType::Defined(defined)) => Some(&defined.range),
            Type::Multirange(RangeType::Defined(defined)) => Some(&defined.multirange),
            _ => None,
        }
    }

    /// Of a record whose fields are known.
    pub fn fields(&self) -> Option<&[(Text, Type)]> {
        if let Type::Record(Some(record)) = self { Some(&record.fields) } else { None }
    }

    pub fn oid(&self) -> Oid {
        match self {
            Type::Enum(definition) => definition.oid,
            Type::Record(Some(definition)) => definition.oid,
            Type::Array(element) => element.array_oid(),
            _ if let Some(range) = self.defined_range() => range.oid,
            _ => self.definition().oid,
        }
    }

    /// 0 if there is no array of this type.
    pub fn array_oid(&self) -> Oid {
        match self {
            Type::Enum(definition) => definition.array_oid,
            Type::Record(Some(definition)) if definition.is_of_users_relation() => {
                definition.oid | ARRAY_OF_ROWS
            }
            Type::Record(Some(definition)) => definition.array_oid,
            Type::Array(_) => 0,
            _ if let Some(range) = self.defined_range() => range.array_oid,
            _ => self.definition().array_oid,
        }
    }

    /// `pg_type.typname`. `Display` gives the name in SQL instead.
    pub fn name(&self) -> Text {
        match self {
            Type::Enum(definition) => definition.name.clone(),
            Type::Record(Some(definition)) => definition.name.clone(),
            Type::Array(element) => format!("_{}", element.name()).into(),
            _ if let Some(range) = self.defined_range() => range.name.clone(),
            _ => Text::new_static(self.definition().name),
        }
    }

    /// `pg_type.typlen`.
    pub fn length(&self) -> i16 {
        match self {
            Type::Enum(_) => 4,
            Type::Array(_) | Type::Range(_) | Type::Multirange(_) => -1,
            _ => self.definition().length,
        }
    }

    pub fn category(&self) -> Category {
        match self {
            Type::Enum(_) => Category::Enum,
            Type::Record(Some(record)) if !record.is_anonymous() => Category::Composite,
            Type::Array(_) => Category::Array,
            Type::Range(_) | Type::Multirange(_) => Category::Range,
            _ => self.definition().category,
        }
    }

    /// Whether its category favours it when overloads are ambiguous.
    pub fn is_preferred(&self) -> bool {
        use Type::*;
        matches!(self, Bool | Float8 | Inet | Oid | Text | TimestampTz(_) | Interval(_) | VarBit(_))
    }

    pub fn is_polymorphic(&self) -> bool {
        use Type::*;
        self.is_any_compatible()
            || matches!(
                self,
                AnyElement | AnyArray | AnyNonArray | AnyEnum | AnyRange | AnyMultirange
            )
    }

    /// Whether it is of the family of polymorphic types whose arguments need only a common type.
    pub fn is_any_compatible(&self) -> bool {
        use Type::*;
        matches!(
            self,
            AnyCompatible
                | AnyCompatibleArray
                | AnyCompatibleNonArray
                | AnyCompatibleRange
                | AnyCompatibleMultirange
        )
    }

    /// Whether this is a polymorphic type that takes `actual`. A cast to it changes nothing.
    pub fn stands_for(&self, actual: &Type) -> bool {
        match self {
            Type::AnyElement | Type::AnyCompatible => true,
            Type::AnyArray | Type::AnyCompatibleArray => actual.element().is_some(),
            Type::AnyNonArray | Type::AnyCompatibleNonArray => actual.element().is_none(),
            Type::AnyRange | Type::AnyCompatibleRange => matches!(actual, Type::Range(_)),
            Type::AnyMultirange | Type::AnyCompatibleMultirange => {
                matches!(actual, Type::Multirange(_))
            }
            Type::AnyEnum => matches!(actual, Type::Enum(_)),
            _ => false,
        }
    }

    pub fn is_integer(&self) -> bool {
        matches!(self, Type::Int2 | Type::Int4 | Type::Int8)
    }

    pub fn is_string(&self) -> bool {
        matches!(self, Type::Text | Type::Varchar(_) | Type::Bpchar(_) | Type::Name)
    }

    /// Fails if a value holds a `ctid`. That means a row only within the statement that has read it.
    pub fn refuse_tid(&self) -> crate::Result<()> {
        match self.element().unwrap_or(self) {
            Type::Tid => Err(crate::SqlError::unsupported("showing or keeping a tid")),
            other => other.fields().unwrap_or_default().iter().try_for_each(|it| it.1.refuse_tid()),
        }
    }

    pub fn is_collatable(&self) -> bool {
        let element = self.element().unwrap_or(self);
        element.is_string() || *element == Type::Citext
    }

    /// Whether it is `regclass` or another oid that reads and prints as a name.
    pub fn is_object_name(&self) -> bool {
        use Type::*;
        matches!(
            self,
            RegClass | RegType | RegProc | RegProcedure | RegNamespace | RegRole | RegConfig
        )
    }

    /// Whether a value has a `regclass` or one of its kin at any depth.
    pub fn names_objects(&self) -> bool {
        let of = self.element().unwrap_or(self);
        of.is_object_name() || of.fields().unwrap_or_default().iter().any(|it| it.1.names_objects())
    }

    /// Whether it has `=` and `<`, and so can be sorted, grouped and indexed.
    pub fn is_comparable(&self) -> bool {
        match self {
            Type::Json | Type::JsonPath | Type::Void | Type::Trigger | Type::RefCursor => false,
            Type::Shape(_) | Type::Snapshot | Type::TxidSnapshot | Type::Xml | Type::Lquery => {
                false
            }
            _ if self.is_polymorphic() || *self == Type::Cstring => false,
            Type::Array(element) => element.is_comparable(),
            Type::Record(Some(record)) => record.fields.iter().all(|field| field.1.is_comparable()),
            _ => true,
        }
    }

    /// The least and greatest value of an integer type.
    pub fn integer_range(&self) -> Option<(i64, i64)> {
        match self {
            Type::Int2 => Some((i16::MIN.into(), i16::MAX.into())),
            Type::Int4 => Some((i32::MIN.into(), i32::MAX.into())),
            Type::Int8 => Some((i64::MIN, i64::MAX)),
            _ => None,
        }
    }

    /// As `format_type` spells it, modifier included: `character varying(20)`.
    pub fn to_sql(&self) -> String {
        let typmod = self.typmod();
        let digits = typmod.fractional_digits().map(|digits| format!("({digits})"));
        match (self, typmod.length()) {
            (Type::Array(element), _) => element.to_sql() + "[]",
            (Type::Bpchar(_), None) => "bpchar".into(),
            (Type::Varchar(_) | Type::Bpchar(_), Some(length)) => format!("{self}({length})"),
            (Type::Bit(Typmod::NONE), _) => "\"bit\"".into(),
            _ if typmod == Typmod::NONE => self.to_string(),
            (Type::Bit(_) | Type::VarBit(_), _) => format!("{self}({})", typmod.0),
            (Type::Numeric(_), _) => {
                let (precision, scale) = typmod.precision_and_scale().unwrap_or_default();
                format!("numeric({precision},{scale})")
            }
            (Type::Interval(_), _) => {
                format!("interval{}{}", interval_fields(typmod), digits.unwrap_or_default())
            }
            _ => self.to_string().replacen(' ', &format!("{} ", digits.unwrap_or_default()), 1),
        }
    }

    fn definition(&self) -> &'static Definition {
        let kind = std::mem::discriminant(self);
        let has_several = matches!(self, Type::Range(_) | Type::Multirange(_) | Type::Shape(_));
        let found = DEFINITIONS.iter().chain(OF_EXTENSIONS).find(|known| {
            std::mem::discriminant(&known.of) == kind && (!has_several || known.of == *self)
        });
        found.expect("callers handle enums and arrays themselves")
    }
}

/// The bits by which the grammar names an interval's fields, largest field first.
pub(crate) const INTERVAL_FIELDS: [(i32, &str); 6] =
    [(2, "year"), (1, "month"), (3, "day"), (10, "hour"), (11, "minute"), (12, "second")];

fn interval_fields(typmod: Typmod) -> String {
    let mask = typmod.0 >> 16;
    let mut named = INTERVAL_FIELDS.iter().filter(|(bit, _)| mask >> bit & 1 == 1);
    match (named.next(), named.next_back()) {
        _ if mask == Typmod::ALL_INTERVAL_FIELDS => String::new(),
        (Some((_, first)), Some((_, last))) => format!(" {first} to {last}"),
        (Some((_, only)), None) => format!(" {only}"),
        (None, _) => String::new(),
    }
}

/// As error messages spell it, without the modifier: `character varying`.
impl fmt::Display for Type {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Type::Enum(_) | Type::Record(_) => formatter.write_str(&quote_identifier(&self.name())),
            Type::Array(element) => write!(formatter, "{element}[]"),
            _ if let Some(range) = self.defined_range() => {
                formatter.write_str(&quote_identifier(&range.name))
            }
            _ => formatter.write_str(self.definition().sql_name),
        }
    }
}
