//! The source's schema as `pg_dump` describes it, object by object.

use std::fmt;

use indicatif::{ProgressBar, ProgressIterator};
use postgres::{Client, Transaction};

use crate::Error;
use crate::address::Address;

/// What `pg_dump` writes before each object, up to "accounts; Type: TABLE; Schema: public; ...".
const HEADER: &str = "\n--\n-- Name: ";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Stage {
    BeforeRows,
    AfterRows,
}

#[derive(Debug)]
struct Object {
    kind: String,
    schema: String,
    name: String,
    sql: String,
    stage: Stage,
}

impl fmt::Display for Object {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.schema.as_str() {
            "-" => write!(formatter, "{} {}", self.kind.to_lowercase(), self.name),
            schema => write!(formatter, "{} {schema}.{}", self.kind.to_lowercase(), self.name),
        }
    }
}

#[derive(Debug)]
pub struct Unsupported {
    pub object: String,
    pub reason: String,
}

pub(crate) struct Schema {
    /// Settings under which the rest must run.
    pub preamble: String,
    objects: Vec<Object>,
}

impl Schema {
    pub fn dump(source: &Address, snapshot: &str, has_owners: bool) -> Result<Schema, Error> {
        let section = |section: &str| {
            let mut pg_dump = source.command("pg_dump");
            pg_dump.args([
                "--no-publications",
                "--no-subscriptions",
                "--no-tablespaces",
                "--no-password",
            ]);
            if !has_owners {
                pg_dump.args(["--no-owner", "--no-privileges"]);
            }
            pg_dump.args(["--encoding=UTF8", "--snapshot", snapshot, "--section", section]);
            let output = pg_dump.output().map_err(Error::NoPgDump)?;
            match output.status.success() {
                true => Ok(String::from_utf8_lossy(&output.stdout).into_owned()),
                false => Err(Error::PgDump(String::from_utf8_lossy(&output.stderr).trim().into())),
            }
        };
        let mut schema = Schema::parse(&section("pre-data")?, Stage::BeforeRows)?;
        schema.objects.extend(Schema::parse(&section("post-data")?, Stage::AfterRows)?.objects);
        schema.objects.sort_by_key(|object| object.stage);
        Ok(schema)
    }

    fn parse(script: &str, stage: Stage) -> Result<Schema, Error> {
        let for_psql =
            |line: &&str| line.starts_with("\\restrict ") || line.starts_with("\\unrestrict ");
        let script: String = script.split_inclusive('\n').filter(|line| !for_psql(line)).collect();
        let mut pieces = script.split(HEADER);
        let preamble = pieces.next().unwrap_or_default().to_owned();
        let object = |piece: &str| {
            let (header, sql) = piece.split_once('\n')?;
            let (name, rest) = header.rsplit_once("; Type: ")?;
            let (kind, rest) = rest.split_once("; Schema: ")?;
            let (schema, _) = rest.rsplit_once("; Owner: ")?;
            // Rows are stored in the order of their primary key, so adding it later would move
            // them.
            let early = kind == "CONSTRAINT" && sql.contains(" PRIMARY KEY (");
            let stage = if early { Stage::BeforeRows } else { stage };
            let [kind, schema, name, sql] = [kind, schema, name, sql].map(String::from);
            Some(Object { kind, schema, name, sql, stage })
        };
        let objects = pieces.map(object).collect::<Option<_>>();
        let objects =
            objects.ok_or(Error::PgDump("pg_dump's output has an unknown form".into()))?;
        Ok(Schema { preamble, objects })
    }

    /// Differs if any definition, owner or privilege does.
    pub fn fingerprint(&self) -> Vec<u8> {
        let mut digest = ring::digest::Context::new(&ring::digest::SHA256);
        self.objects.iter().for_each(|object| digest.update(object.sql.as_bytes()));
        digest.finish().as_ref().to_vec()
    }

    /// Forgets the objects that a rehearsal found [`Unsupported`].
    pub fn omit(&mut self, names: &[String]) {
        self.objects.retain(|object| !names.contains(&object.to_string()));
    }

    /// The name and statements of each object.
    pub fn statements(&self, stage: Stage) -> impl Iterator<Item = (String, &str)> {
        let objects = self.objects.iter().filter(move |object| object.stage == stage);
        objects.map(|object| (object.to_string(), &*object.sql))
    }

    /// Tries everything on the target and takes it back. Forgets, and returns, what failed.
    pub fn rehearse(&mut self, mut rehearsal: Transaction<'_>) -> Result<Vec<Unsupported>, Error> {
        let mut unsupported = Vec::new();
        for object in std::mem::take(&mut self.objects) {
            let mut attempt = rehearsal.savepoint("object")?;
            match attempt.batch_execute(&object.sql) {
                Ok(()) => {
                    attempt.commit()?;
                    self.objects.push(object);
                }
                Err(error) => {
                    let Some(answer) = error.as_db_error() else { return Err(error.into()) };
                    let reason = answer.message().to_owned();
                    unsupported.push(Unsupported { object: object.to_string(), reason });
                    attempt.rollback()?;
                }
            }
        }
        // Creating a function does not bind its body.
        let bodies = "SELECT oid::regproc::text, reason FROM pg_proc, \
    unnest(tidepool_check_function(oid)) reason WHERE oid >= 16384";
        for row in rehearsal.query(bodies, &[])? {
            let object = format!("the body of {}", row.get::<_, &str>(0));
            unsupported.push(Unsupported { object, reason: row.get(1) });
        }
        rehearsal.rollback()?;
        Ok(unsupported)
    }

    pub fn creates(&self, kind: &str, schema: &str, name: &str) -> bool {
        self.objects
            .iter()
            .any(|object| (&*object.kind, &*object.schema, &*object.name) == (kind, schema, name))
    }

    pub fn apply(
        &self,
        target: &mut Client,
        stage: Stage,
        progress: &ProgressBar,
    ) -> Result<(), Error> {
        let objects: Vec<_> = self.objects.iter().filter(|object| object.stage == stage).collect();
        progress.set_length(objects.len() as u64);
        for object in objects.into_iter().progress_with(progress.clone()) {
            let created = target.batch_execute(&object.sql);
            created.map_err(|source| Error::Create { object: object.to_string(), source })?;
        }
        Ok(())
    }
}
