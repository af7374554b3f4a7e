//! Noticing DDL at the source, which its log does not carry.

use std::time::{Duration, Instant};

use postgres::Client;

use crate::Error;

/// Changes with the definitions of all but temporary objects, and not with TRUNCATE or VACUUM FULL. Unlike
/// a dump it locks no table. What it misses is still found at the cutover, which always dumps.
const VERSIONS: &str = "
    WITH relations AS (SELECT * FROM pg_class WHERE oid >= 16384 AND relpersistence <> 't' AND relkind <> 't'),
    parts AS (
        SELECT attrelid, xmin FROM pg_attribute UNION ALL SELECT conrelid, xmin FROM pg_constraint
        UNION ALL SELECT adrelid, xmin FROM pg_attrdef UNION ALL SELECT tgrelid, xmin FROM pg_trigger
        UNION ALL SELECT polrelid, xmin FROM pg_policy UNION ALL SELECT ev_class, xmin FROM pg_rewrite
        UNION ALL SELECT inhrelid, xmin FROM pg_inherits UNION ALL SELECT seqrelid, xmin FROM pg_sequence
    ), versions(it) AS (
        SELECT (oid, relname, relnamespace, relowner, relacl, relrowsecurity, relreplident)::text FROM relations
        UNION ALL SELECT xmin::text FROM parts WHERE attrelid IN (SELECT oid FROM relations)
        UNION ALL SELECT xmin::text FROM pg_proc WHERE oid >= 16384
        UNION ALL SELECT xmin::text FROM pg_enum
        UNION ALL SELECT xmin::text FROM pg_namespace WHERE nspname !~ '^pg_'
    )
    SELECT sum(hashtext(it))::bigint FROM versions";

/// Looking, with the dump that may follow, takes at most one part in this many of the time.
const SHARE_OF_TIME: u32 = 10;

pub(super) struct Watch {
    /// As of the last time that the schemas were compared.
    versions: i64,
    rest: Duration,
    looked: Instant,
}

impl Watch {
    /// Comes before the schema is read.
    pub fn begin(source: &mut Client) -> Result<Watch, Error> {
        let versions = source.query_one(VERSIONS, &[])?.get(0);
        Ok(Watch { versions, rest: Duration::ZERO, looked: Instant::now() })
    }

    /// Makes the next look compare the schemas.
    pub fn forget(&mut self) {
        self.versions = i64::MIN;
    }

    /// What `compare` says, if it is time to look and a definition may have changed.
    pub fn look<T>(
        &mut self,
        source: &mut Client,
        compare: impl FnOnce() -> T,
    ) -> Result<Option<T>, Error> {
        if self.looked.elapsed() < self.rest {
            return Ok(None);
        }
        let began = Instant::now();
        let versions = source.query_one(VERSIONS, &[])?.get(0);
        let outcome = (std::mem::replace(&mut self.versions, versions) != versions).then(compare);
        (self.rest, self.looked) = (began.elapsed() * SHARE_OF_TIME, Instant::now());
        Ok(outcome)
    }
}
