//! The source's schema as `pg_dump` describes it, object by object.

use pg_query::protobuf::Token;
use postgres::{Client, GenericClient, Transaction};
use ring::digest;

use crate::Error;
use crate::address::Address;
use crate::dump::{Entry, Statement, dump};

/// The oids of the source's catalogs.
const PG_PROC: u32 = 1255;
const PG_CLASS: u32 = 1259;
const PG_CONSTRAINT: u32 = 2606;
const PG_TRIGGER: u32 = 2620;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Stage {
    BeforeRows,
    AfterRows,
    /// Once no more changes will be applied.
    Last,
}

#[derive(Debug)]
pub(crate) struct Object {
    label: String,
    /// The source's oid, if it is a table, a sequence or the like.
    relation: Option<u32>,
    /// Whether it is a function, a view or the like, and not a part of a table.
    pub has_owner: bool,
    sql: String,
    stage: Stage,
    is_omitted: bool,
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
    /// Differs if any definition, owner or privilege does, or if DDL has given a table other rows.
    pub fingerprint: Vec<u8>,
}

impl Schema {
    /// `anchor` is in the transaction that exported `snapshot`.
    pub fn dump(
        source: &Address,
        anchor: &mut Client,
        snapshot: &str,
        has_owners: bool,
    ) -> Result<Schema, Error> {
        let (mut preamble, mut objects) = (String::new(), Vec::new());
        for (section, stage) in [("pre-data", Stage::BeforeRows), ("post-data", Stage::AfterRows)] {
            let entries = dump(source, snapshot, section, has_owners)?;
            preamble = join(&entries[0].statements);
            objects.extend(entries[1..].iter().flat_map(|entry| Object::parts_of(entry, stage)));
        }
        crate::printable::check(anchor, &mut source.connect()?)?;
        objects.sort_by_key(|object| object.stage);
        let mut digest = digest::Context::new(&digest::SHA256);
        objects.iter().for_each(|object| digest.update(object.sql.as_bytes()));
        // A table that is made anew, or a column that is rewritten with USING, has the same
        // definition. Its oid, or the transaction that last wrote the column's definition, is another.
        let identities = "
            SELECT concat_ws(' ', c.oid, c.oid::regclass, attnum, a.xmin) FROM pg_class c
            JOIN pg_namespace n ON n.oid = relnamespace
            LEFT JOIN pg_attribute a ON attrelid = c.oid AND attnum > 0 AND NOT attisdropped
            WHERE relkind = 'r' AND nspname !~ '^pg_' ORDER BY c.oid, attnum";
        for row in anchor.query(identities, &[])? {
            digest.update(row.get::<_, &str>(0).as_bytes());
        }
        Ok(Schema { preamble, objects, fingerprint: digest.finish().as_ref().to_vec() })
    }

    /// The positions of the objects that the rehearsal found [`Unsupported`].
    pub fn omitted(&self) -> Vec<i32> {
        (0..).zip(&self.objects).filter(|it| it.1.is_omitted).map(|it| it.0).collect()
    }

    /// `positions` are from a schema with the same fingerprint.
    pub fn omit(&mut self, positions: &[i32]) {
        positions.iter().for_each(|&position| self.objects[position as usize].is_omitted = true);
    }

    pub fn objects(&self, stage: Stage) -> impl Iterator<Item = &Object> {
        self.objects.iter().filter(move |object| object.stage == stage && !object.is_omitted)
    }

    /// Tries everything on the target, in a transaction that the caller takes back. Omits, and
    /// returns, what failed.
    pub fn rehearse(&mut self, rehearsal: &mut Transaction<'_>) -> Result<Vec<Unsupported>, Error> {
        let mut unsupported = Vec::new();
        for object in &mut self.objects {
            if let Some(answer) = crate::attempt(rehearsal, &object.sql)? {
                let reason = answer.message().to_owned();
                unsupported.push(Unsupported { object: object.label.clone(), reason });
                object.is_omitted = true;
            }
        }
        // Creating a function does not bind its body.
        let bodies = "SELECT oid::regproc::text, reason FROM pg_proc, \
    unnest(tidepool_check_function(oid)) reason WHERE oid >= 16384";
        for row in rehearsal.query(bodies, &[])? {
            let object = format!("the body of {}", row.get::<_, &str>(0));
            unsupported.push(Unsupported { object, reason: row.get(1) });
        }
        Ok(unsupported)
    }

    /// `relation` is the source's oid of a table or a sequence.
    pub fn creates(&self, relation: u32) -> bool {
        self.objects(Stage::BeforeRows).any(|object| object.relation == Some(relation))
    }

    pub fn apply(&self, target: &mut impl GenericClient, stage: Stage) -> Result<(), Error> {
        self.objects(stage).try_for_each(|object| object.create(target))
    }
}

impl Object {
    /// Most entries are one object.
    fn parts_of(entry: &Entry, stage: Stage) -> Vec<Object> {
        let statements = &entry.statements[..];
        let leading =
            |token| statements.iter().take_while(|it| it.tokens.first() == Some(&token)).count();
        let is_primary_key =
            |it: &Statement| it.tokens.windows(2).any(|pair| pair == [Token::Primary, Token::Key]);
        let (split, stages) = match entry.class {
            // Rows are stored in the order of their primary key, so adding it later would move them.
            PG_CONSTRAINT if statements.iter().any(is_primary_key) => (0, [Stage::BeforeRows; 2]),
            // An ALTER TABLE may follow, which makes the trigger fire for the import's writes too.
            PG_TRIGGER => (leading(Token::Create), [stage, Stage::Last]),
            // A REVOKE must not be omitted along with a GRANT that is not supported.
            _ => (leading(Token::Revoke), [stage; 2]),
        };
        let parts = [&statements[..split], &statements[split..]].into_iter().zip(stages);
        let is_index =
            |it: &Statement| it.tokens.iter().take(3).any(|token| *token == Token::Index);
        let has_owner =
            entry.class == PG_PROC || entry.class == PG_CLASS && !statements.iter().any(is_index);
        let object = |(statements, stage)| Object {
            has_owner,
            label: entry.label.clone(),
            relation: (entry.class == PG_CLASS).then_some(entry.oid),
            sql: join(statements),
            stage,
            is_omitted: false,
        };
        parts.filter(|part| !part.0.is_empty()).map(object).collect()
    }

    pub fn label(&self) -> &str {
        &self.label
    }

    pub fn create(&self, target: &mut impl GenericClient) -> Result<(), Error> {
        let created = target.batch_execute(&self.sql);
        created.map_err(|source| Error::Create { object: self.label.clone(), source })
    }
}

fn join(statements: &[Statement]) -> String {
    statements.iter().flat_map(|statement| [&statement.sql, "\n"]).collect()
}
