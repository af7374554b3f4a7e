//! All that a function may know besides its arguments.

use std::cell::Cell;
use std::rc::Rc;

use sha2::{Digest, Sha256};

use crate::{Oid, Result, Text, Type};

/// A connection keeps one and updates it. The default will do for immutable functions.
#[derive(Clone, Default)]
pub struct Context {
    pub time_zone: TimeZone,
    /// `now()`, in microseconds since 2000 like every timestamp.
    pub transaction_time: i64,
    pub statement_time: i64,
    /// For `clock_timestamp()`. Without it, time stands at `statement_time`.
    pub clock: Option<fn() -> i64>,
    /// Without it, `regclass` and its kin know only numbers and built-in types.
    pub names: Option<Rc<dyn ObjectNames>>,
    /// Secret, and different for each connection: `gen_random_uuid()` is only as good as this.
    pub random_seed: [u8; 32],
    /// How much randomness has been drawn from the seed.
    pub random_draws: Cell<u64>,
}

/// The catalog, as far as casts to `regclass` and its kin need it. `kind` is the target type.
pub trait ObjectNames {
    /// Fails as PostgreSQL does if there is no such object. `name` may be quoted and qualified.
    fn oid_of(&self, kind: &Type, name: &str) -> Result<Oid>;

    /// Quoted, and qualified unless the search path finds it.
    fn name_of(&self, kind: &Type, oid: Oid) -> Option<Text>;
}

impl Context {
    pub(crate) fn random_bytes(&self) -> [u8; 32] {
        let draw = self.random_draws.replace(self.random_draws.get() + 1);
        Sha256::new_with_prefix(self.random_seed).chain_update(draw.to_le_bytes()).finalize().into()
    }
}

pub const fn timestamp_from_unix_micros(micros: i64) -> i64 {
    micros - 946_684_800_000_000
}

/// The default is UTC.
#[derive(Clone, Debug, Default)]
pub struct TimeZone;

impl TimeZone {
    /// The value of the `TimeZone` setting. Fails with 22023.
    pub fn parse(name: &str) -> Result<TimeZone> {
        if name.eq_ignore_ascii_case("UTC") {
            Ok(TimeZone)
        } else {
            Err(crate::SqlError::unsupported("a time zone other than UTC"))
        }
    }

    /// As SHOW prints it.
    pub fn name(&self) -> &str {
        "UTC"
    }
}
