//! All that a function may know besides its arguments.

use std::cell::Cell;
use std::rc::Rc;

use sha2::{Digest, Sha256};

use crate::search::Configuration;
use crate::value::ObjectName;
use crate::{Allowance, Oid, PatternCache, Result, SqlError, Text, TimeZone, Type, Value, integer};

/// Enough for a function with all its arguments.
const MAX_NAME_BYTES: usize = 64 << 10;
pub const FIRST_DEFINED_OID: Oid = 16384;

/// A connection keeps one and updates it. The default will do for immutable functions.
#[derive(Clone, Default)]
pub struct Context {
    pub time_zone: TimeZone,
    pub styles: crate::Styles,
    /// Of the text in binary formats, and of COPY unless it names another.
    pub client_encoding: crate::Encoding,
    /// `now()`, in microseconds since 2000 like every timestamp.
    pub transaction_time: i64,
    pub statement_time: i64,
    /// For `clock_timestamp()`. Without it, time stands at `statement_time`.
    pub clock: Option<fn() -> i64>,
    /// Told whenever SQL reads that clock, with true, or `statement_time`, with false.
    pub on_clock: Option<Rc<dyn Fn(bool)>>,
    /// Puts what SQL reads of that clock in order with other nodes' readings.
    pub order_time: Option<Rc<dyn Fn(i64) -> i64>>,
    /// Without it, `regclass` and its kin know only numbers and built-in types.
    pub names: Option<Rc<dyn ObjectNames>>,
    /// Secret, and different for each connection: `gen_random_uuid()` is only as good as this.
    pub random_seed: [u8; 32],
    /// How much randomness has been drawn from the seed.
    pub random_draws: Cell<u64>,
    /// The time in its last `uuidv7()`.
    pub last_uuid_steps: Cell<i64>,
    pub patterns: PatternCache,
    /// For work that is done on behalf of another node.
    pub allowance: Option<Allowance>,
}

/// The catalog, as far as casts to `regclass` and its kin need it. `kind` is the target type.
pub trait ObjectNames {
    /// Fails as PostgreSQL does if there is no such object. `name` may be quoted and qualified.
    fn oid_of(&self, kind: &Type, name: &str) -> Result<Oid>;

    /// Quoted, and qualified unless the search path finds it.
    fn name_of(&self, kind: &Type, oid: Oid) -> Option<Text>;

    /// A relation and its ancestors, each as a `regclass`, if it is a partition or has any.
    fn lineage_of(&self, _relation: Oid) -> Vec<crate::Value> {
        Vec::new()
    }

    /// The rows of `pg_partition_tree`.
    fn partition_tree(&self, _relation: Oid) -> Vec<Vec<crate::Value>> {
        Vec::new()
    }
}

impl Context {
    /// Comes before each call of a function or a cast.
    #[inline]
    pub fn admit_call(&self, arguments: &[Value]) -> Result<()> {
        crate::check_interrupt()?;
        self.allowance.map_or(Ok(()), |allowance| allowance.admit(arguments))
    }

    /// A value of `regclass` or its kin, from a name or a number in quotes.
    pub(crate) fn object_named(&self, kind: &Type, name: &str) -> Result<Value> {
        let oid = match &self.names {
            _ if name == "-" => 0,
            _ if name.len() > MAX_NAME_BYTES => crate::bail!(INVALID_NAME, "invalid name syntax"),
            _ if !name.is_empty() && name.bytes().all(|byte| byte.is_ascii_digit()) => {
                integer::parse(name, &Type::Oid)? as Oid
            }
            _ if *kind == Type::RegType
                && let Some(builtin) = Type::from_sql(name) =>
            {
                builtin.oid()
            }
            _ if *kind == Type::RegConfig => Configuration::named(name)? as Oid,
            Some(names) => names.oid_of(kind, name)?,
            None => return Err(SqlError::unsupported(format_args!("looking up a {kind} here"))),
        };
        Ok(self.object_numbered(kind, oid))
    }

    pub(crate) fn object_numbered(&self, kind: &Type, oid: Oid) -> Value {
        let name = match Type::from_oid(oid) {
            _ if oid == 0 => Some("-".into()),
            _ if *kind == Type::RegConfig => {
                Configuration::numbered(oid).ok().map(|it| it.name().into())
            }
            Some(builtin) if *kind == Type::RegType => Some(builtin.to_string().into()),
            _ => self.names.as_ref().and_then(|names| names.name_of(kind, oid)),
        };
        Value::object(oid, name.unwrap_or_else(|| oid.to_string().into()))
    }

    /// What an object is called now. A value has the name of when it was made, which for a stored
    /// one may be long ago. No two users' objects share a number, whatever their kinds.
    pub(crate) fn present_name(&self, ObjectName { oid, name }: &ObjectName) -> Text {
        let may_change = *oid >= FIRST_DEFINED_OID && name.parse::<Oid>().is_err();
        let Some(names) = self.names.as_ref().filter(|_| may_change) else { return name.clone() };
        let function = if name.ends_with(')') { Type::RegProcedure } else { Type::RegProc };
        let kinds = [Type::RegClass, Type::RegType, Type::RegNamespace, Type::RegRole, function];
        let found = kinds.iter().find_map(|kind| names.name_of(kind, *oid));
        found.unwrap_or_else(|| oid.to_string().into())
    }

    pub(crate) fn statement_start(&self) -> i64 {
        self.on_clock.iter().for_each(|tell| tell(false));
        self.statement_time
    }

    pub(crate) fn clock_time(&self) -> i64 {
        self.on_clock.iter().for_each(|tell| tell(true));
        let reading = self.clock.map_or(self.statement_time, |clock| clock());
        self.order_time.as_ref().map_or(reading, |order| order(reading))
    }

    pub fn random_bytes(&self) -> [u8; 16] {
        let draw = self.random_draws.replace(self.random_draws.get() + 1);
        let digest =
            Sha256::new_with_prefix(self.random_seed).chain_update(draw.to_le_bytes()).finalize();
        std::array::from_fn(|index| digest[index])
    }
}
