//! How far an import has come. It is kept on the target, in a schema that goes when the import is done.

use std::collections::BTreeSet;

use postgres::error::SqlState;
use postgres::{Client, GenericClient};

use super::pgoutput::Relation;
use super::walsender::Lsn;
use crate::Error;
use crate::existing_roles::CreatedRoles;
use crate::schema::Schema;

/// The advisory locks of whoever runs the import, and of a run that waits to take over for the cutover.
pub(super) const RUNNER: i64 = 0x7469_6465_0001;
pub(super) const SUCCESSOR: i64 = 0x7469_6465_0002;
/// Shared by the connections that copy pieces or apply changes, which may outlive the one that holds [`RUNNER`].
pub(super) const COPIERS: i64 = 0x7469_6465_0003;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Stage {
    /// The target has its tables. The source may not have its slot yet.
    Created,
    Copying,
    Verifying,
    Indexing,
    Following,
    /// Only cleaning up is left.
    CutOver,
}

const STAGES: [Stage; 6] = [
    Stage::Created,
    Stage::Copying,
    Stage::Verifying,
    Stage::Indexing,
    Stage::Following,
    Stage::CutOver,
];

pub(super) struct Progress {
    /// Of the slot and the publication.
    pub name: String,
    pub fingerprint: Vec<u8>,
    /// The ranks of the schema's objects to go without.
    pub omitted: Vec<i32>,
    /// The source's oids of the tables that the fingerprint is of.
    pub tables: Vec<Relation>,
    /// What takes back the roles' rights and the settings that the first run carried.
    pub undo: Vec<String>,
    pub stage: Stage,
    /// The target has every transaction that committed before this.
    pub applied: Lsn,
    /// The tables that were rewritten while they were compared.
    pub unverified: Vec<Relation>,
}

/// A piece of a table that has been copied.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Piece {
    pub relation: Relation,
    pub file: u32,
    /// Its first block, or [`Piece::WHOLE`] once all of the table's are there.
    pub start: i64,
    pub copied_at: Lsn,
}

impl Progress {
    pub fn create(&self, target: &mut impl GenericClient) -> Result<(), Error> {
        // With no policy, neither default privileges nor `pg_write_all_data` let another role in.
        target.batch_execute(
            "CREATE SCHEMA tidepool_import;
             CREATE TABLE tidepool_import.progress (name text PRIMARY KEY, fingerprint bytea, omitted int[], undo text[],
                 stage int DEFAULT 0, applied bigint DEFAULT 0, unverified oid[] DEFAULT '{}',
                 tables oid[]);
             CREATE TABLE tidepool_import.pieces (relation oid, file oid, start bigint, copied_at bigint);
             CREATE TABLE tidepool_import.built (rank int PRIMARY KEY);
             CREATE TABLE tidepool_import.roles (name text, aspect text, digest bytea);
             ALTER TABLE tidepool_import.roles ENABLE ROW LEVEL SECURITY;
             ALTER TABLE tidepool_import.built ENABLE ROW LEVEL SECURITY;
             ALTER TABLE tidepool_import.progress ENABLE ROW LEVEL SECURITY;
             ALTER TABLE tidepool_import.pieces ENABLE ROW LEVEL SECURITY",
        )?;
        let sql = "INSERT INTO tidepool_import.progress (name, fingerprint, omitted, undo, tables)
                   VALUES ($1, $2, $3, $4, $5)";
        let Progress { name, fingerprint, omitted, undo, tables, .. } = self;
        Ok(target.execute(sql, &[name, fingerprint, omitted, undo, tables]).map(drop)?)
    }

    pub fn store_schema(schema: &Schema, target: &mut impl GenericClient) -> Result<(), Error> {
        let sql = "UPDATE tidepool_import.progress SET fingerprint = $1, omitted = $2, tables = $3";
        Ok(target
            .execute(sql, &[&schema.fingerprint, &schema.omitted(), &schema.tables])
            .map(drop)?)
    }

    pub fn store_roles(roles: &CreatedRoles, target: &mut impl GenericClient) -> Result<(), Error> {
        let (names, aspects): (Vec<_>, Vec<_>) = roles.keys().cloned().unzip();
        let sql = "INSERT INTO tidepool_import.roles SELECT * FROM unnest($1::text[], $2::text[], $3::bytea[])";
        Ok(target.execute(sql, &[&names, &aspects, &Vec::from_iter(roles.values())]).map(drop)?)
    }

    /// An import that an earlier release began has no such record, and so takes no role for its own.
    pub fn load_roles(target: &mut impl GenericClient) -> Result<CreatedRoles, Error> {
        if target.query_one("SELECT to_regclass('tidepool_import.roles') IS NULL", &[])?.get(0) {
            return Ok(CreatedRoles::new());
        }
        let rows = target.query("SELECT name, aspect, digest FROM tidepool_import.roles", &[])?;
        Ok(rows.iter().map(|row| ((row.get(0), row.get(1)), row.get(2))).collect())
    }

    /// Keeps these records out of the way back. An unlogged table is in no publication, and tidepool
    /// keeps it as safely as any other.
    pub fn unpublish(target: &mut Client) -> Result<(), Error> {
        let tables = "SELECT format('ALTER TABLE %s SET UNLOGGED;', oid::regclass) FROM pg_class
            WHERE relkind = 'r' AND relnamespace = 'tidepool_import'::regnamespace";
        let statements = crate::inventory::objects(target, tables)?.concat();
        Ok(target.batch_execute(&statements)?)
    }

    pub fn load(target: &mut Client) -> Result<Option<Progress>, Error> {
        // What it says is run on both sides, so it must be an import's own.
        let stranger =
            "SELECT rolname::text FROM pg_namespace n LEFT JOIN pg_class ON relnamespace = n.oid
            JOIN pg_roles r ON r.oid IN (nspowner, relowner)
            WHERE nspname = 'tidepool_import' AND NOT rolsuper AND rolname <> current_user LIMIT 1";
        if let Some(row) = target.query_opt(stranger, &[])? {
            return Err(Error::Unfit(format!(
                "the target's schema tidepool_import is not an import's, but {}'s; drop it",
                row.get::<_, &str>(0)
            )));
        }
        let is_absent =
            |code| [SqlState::UNDEFINED_TABLE, SqlState::INVALID_SCHEMA_NAME].contains(code);
        let sql = "SELECT name, fingerprint, omitted, undo, stage, applied, unverified, tables
                   FROM tidepool_import.progress";
        let row = match target.query_one(sql, &[]) {
            Err(error) if error.code().is_some_and(is_absent) => return Ok(None),
            Err(error) if error.code() == Some(&SqlState::UNDEFINED_COLUMN) => {
                return Err(Error::Unfit(
                    "an older release began this import, and may have missed changes; start again"
                        .into(),
                ));
            }
            row => row?,
        };
        Ok(Some(Progress {
            name: row.get(0),
            fingerprint: row.get(1),
            omitted: row.get(2),
            undo: row.get(3),
            stage: STAGES[row.get::<_, i32>(4) as usize],
            applied: row.get::<_, i64>(5) as Lsn,
            unverified: row.get(6),
            tables: row.get(7),
        }))
    }

    pub fn store(&self, target: &mut impl GenericClient) -> Result<(), Error> {
        let sql = "UPDATE tidepool_import.progress SET stage = $1, applied = $2, unverified = $3";
        let (stage, applied) = (self.stage as i32, self.applied as i64);
        Ok(target.execute(sql, &[&stage, &applied, &self.unverified]).map(drop)?)
    }

    /// Notes that an index, a foreign key or the like exists, and returns whether that is news.
    pub fn note_built(rank: i32, target: &mut impl GenericClient) -> Result<bool, Error> {
        let sql = "INSERT INTO tidepool_import.built VALUES ($1) ON CONFLICT DO NOTHING";
        Ok(target.execute(sql, &[&rank])? == 1)
    }

    /// Whether the target has just the rows of this table that the source had at `applied`.
    pub fn is_exact(&self, relation: Relation) -> bool {
        self.stage > Stage::Verifying && !self.unverified.contains(&relation)
    }

    pub fn reach(&mut self, stage: Stage, target: &mut impl GenericClient) -> Result<(), Error> {
        self.stage = stage;
        self.store(target)
    }

    pub fn remove(target: &mut Client) -> Result<(), Error> {
        Ok(target.batch_execute("DROP SCHEMA tidepool_import CASCADE")?)
    }
}

impl Piece {
    pub const WHOLE: i64 = -1;

    pub fn load_all(target: &mut Client) -> Result<BTreeSet<Piece>, Error> {
        let rows = target.query("SELECT * FROM tidepool_import.pieces", &[])?;
        let piece = |row: &postgres::Row| Piece {
            relation: row.get(0),
            file: row.get(1),
            start: row.get(2),
            copied_at: row.get::<_, i64>(3) as Lsn,
        };
        Ok(rows.iter().map(piece).collect())
    }

    pub fn store(self, target: &mut Client) -> Result<(), Error> {
        let Piece { relation, file, start, copied_at } = self;
        let sql = format!(
            "INSERT INTO tidepool_import.pieces VALUES ({relation}, {file}, {start}, {copied_at})"
        );
        Ok(target.batch_execute(&sql)?)
    }

    pub fn forget_all_of(relation: Relation, target: &mut Client) -> Result<(), Error> {
        Ok(target.batch_execute(&format!(
            "DELETE FROM tidepool_import.pieces WHERE relation = {relation}"
        ))?)
    }
}
