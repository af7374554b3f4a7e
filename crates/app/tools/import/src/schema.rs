//! The source's schema as `pg_dump` describes it, object by object.

use std::collections::{BTreeSet, HashSet};

use pg_query::protobuf::Token;
use postgres::error::SqlState;
use postgres::{Client, GenericClient, Transaction};
use postgres_protocol::escape::escape_identifier;
use ring::digest;

use crate::address::Address;
use crate::dump::{Entry, Statement, dump};
use crate::{Error, Unsupported, fence, fingerprint};

/// The oids of the source's catalogs.
const PG_PROC: u32 = 1255;
const PG_CLASS: u32 = 1259;
const PG_CONSTRAINT: u32 = 2606;
const PG_NAMESPACE: u32 = 2615;
const PG_TRIGGER: u32 = 2620;
const PG_EVENT_TRIGGER: u32 = 3466;

/// The triggers that another role than their table's owner may have made: one that has TRIGGER there now, or has left its
/// function in one. So may anyone who has had TRIGGER, if the condition calls what that role could not.
const OF_UNKNOWN_MAKERS: &str = r"
    SELECT t.oid FROM pg_trigger t JOIN pg_class c ON c.oid = tgrelid WHERE NOT tgisinternal AND (
        EXISTS (SELECT FROM aclexplode(relacl) LEFT JOIN pg_roles r ON r.oid = grantee WHERE privilege_type = 'TRIGGER'
                AND NOT coalesce(pg_has_role(r.oid, relowner, 'USAGE'), false))
        OR EXISTS (SELECT FROM pg_proc WHERE oid = tgfoid AND NOT pg_has_role(proowner, relowner, 'USAGE'))
        OR EXISTS (SELECT FROM regexp_matches(tgqual::text, ':(?:op)?funcid (\d{1,10}) ', 'g') id
                   JOIN pg_proc p ON p.oid::bigint = id[1]::bigint
                   WHERE provolatile = 'v' OR proname ~ '_to_xml' OR NOT has_function_privilege('public', p.oid, 'EXECUTE')
                      OR NOT pg_has_role(proowner, relowner, 'USAGE')))";
/// Under `tidepool.confine_code`, a trigger that ends with this has only the rights of PUBLIC.
const MADE_BY_NO_ONE: &str = " /* tidepool: made by  */";

const ALREADY_EXISTS: [SqlState; 4] = [
    SqlState::DUPLICATE_TABLE,
    SqlState::DUPLICATE_SCHEMA,
    SqlState::DUPLICATE_FUNCTION,
    SqlState::DUPLICATE_OBJECT,
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Stage {
    BeforeRows,
    AfterRows,
    /// Once no more changes will be applied.
    Last,
}

#[derive(Debug)]
pub(crate) struct Object {
    /// Its place among the objects by their SQL. The order of a dump also depends on the partitions
    /// that it leaves out.
    pub rank: i32,
    label: String,
    /// The source's oid, if it is a table, a sequence or the like.
    relation: Option<u32>,
    /// The source's oid, if it makes a trigger.
    trigger: Option<u32>,
    is_schema: bool,
    /// Whether it is a function, a view or the like, and not a part of a table.
    pub has_owner: bool,
    /// Whether it makes a table or an index a partition of another.
    pub is_attachment: bool,
    sql: String,
    /// Without the mark that CLUSTER leaves on an index.
    definition: String,
    stage: Stage,
    is_omitted: bool,
}

pub(crate) struct Schema {
    /// Settings under which the rest must run.
    pub preamble: String,
    objects: Vec<Object>,
    /// Differs if any definition, owner or privilege does, or if DDL has given a table other rows.
    pub fingerprint: Vec<u8>,
    /// The source's oids of its tables, but for the next.
    pub tables: Vec<u32>,
    /// Those that were left out since they are not among the known tables.
    pub new_partitions: Vec<u32>,
    /// Known tables that DDL may have given other rows, though the fingerprint is the same.
    pub in_doubt: BTreeSet<u32>,
}

impl Schema {
    /// `anchor` is in the transaction that exported `snapshot`. With the `known` tables and their fingerprint, the other partitions are left out.
    pub fn dump(
        source: &Address,
        anchor: &mut Client,
        snapshot: &str,
        has_owners: bool,
        known: Option<(&[u32], &[u8])>,
    ) -> Result<Schema, Error> {
        let (mut tables, mut new_partitions, mut exclusions) = (Vec::new(), Vec::new(), Vec::new());
        let sql = "SELECT c.oid, relispartition, nspname::text, relname::text
            FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
            WHERE relkind IN ('r', 'p') AND nspname !~ '^pg_' ORDER BY 1";
        for row in anchor.query(sql, &[])? {
            if row.get(1) && known.is_some_and(|it| it.0.binary_search(&row.get(0)).is_err()) {
                new_partitions.push(row.get(0));
                let name = [2, 3].map(|at| escape_identifier(row.get(at))).join(".");
                exclusions.push(format!("--exclude-table={name}"));
            } else {
                tables.push(row.get(0));
            }
        }
        let fence = fence::triggers(anchor)?;
        exclusions.extend(fence.is_some().then(|| format!("--exclude-schema={}", fence::NAME)));
        let fence = HashSet::<u32>::from_iter(fence.into_iter().flatten());
        let (mut preamble, mut objects) = (String::new(), Vec::new());
        for (section, stage) in [("pre-data", Stage::BeforeRows), ("post-data", Stage::AfterRows)] {
            let mut entries = dump(source, snapshot, section, has_owners, &exclusions)?;
            let is_trigger = |it: &Entry| [PG_TRIGGER, PG_EVENT_TRIGGER].contains(&it.class);
            entries.retain(|it| !is_trigger(it) || !fence.contains(&it.oid));
            order_foreign_keys(&mut entries);
            preamble = join(&entries[0].statements);
            objects.extend(entries[1..].iter().flat_map(|entry| Object::parts_of(entry, stage)));
        }
        crate::printable::check(anchor, &mut source.connect()?)?;
        objects.sort_by_key(|object| object.stage);
        let mut digest = digest::Context::new(&digest::SHA256);
        let counts_marks = known.is_some_and(|it| fingerprint::is_of_an_earlier_release(it.1));
        let mut ranked = Vec::from_iter(&mut objects);
        ranked.sort_by(|one, other| one.sql.cmp(&other.sql));
        for (rank, object) in (0..).zip(ranked) {
            object.rank = rank;
            digest.update(if counts_marks { &object.sql } else { &object.definition }.as_bytes());
        }
        let doubtful = anchor.query(OF_UNKNOWN_MAKERS, &[])?;
        let doubtful = HashSet::<u32>::from_iter(doubtful.iter().map(|row| row.get(0)));
        for object in
            objects.iter_mut().filter(|it| it.trigger.is_some_and(|it| doubtful.contains(&it)))
        {
            let end = object.sql.rfind(';').expect("a statement ends with one");
            object.sql.insert_str(end, MADE_BY_NO_ONE);
        }
        let (fingerprint, in_doubt) =
            fingerprint::finish(digest, anchor, &tables, known.map(|it| it.1))?;
        Ok(Schema { preamble, objects, fingerprint, tables, new_partitions, in_doubt })
    }

    /// Whether the import has something to take in before it may cut over.
    pub fn has_news(&self) -> bool {
        !self.new_partitions.is_empty() || !self.in_doubt.is_empty()
    }

    /// The ranks of the objects that the rehearsal found [`Unsupported`].
    pub fn omitted(&self) -> Vec<i32> {
        self.objects.iter().filter(|it| it.is_omitted).map(|it| it.rank).collect()
    }

    /// `ranks` are from a schema with the same fingerprint.
    pub fn omit(&mut self, ranks: &[i32]) {
        let ranks: HashSet<_> = ranks.iter().collect();
        self.objects.iter_mut().for_each(|it| it.is_omitted = ranks.contains(&it.rank));
    }

    /// Omits what an earlier schema does.
    pub fn omit_like(&mut self, earlier: &Schema) {
        let omitted = earlier.objects.iter().filter(|it| it.is_omitted);
        let omitted: HashSet<_> = omitted.map(|it| &it.definition).collect();
        self.objects.iter_mut().for_each(|it| it.is_omitted = omitted.contains(&it.definition));
    }

    pub fn gained_over(&self, earlier: &Schema, stage: Stage) -> Vec<&Object> {
        let old: HashSet<_> = earlier.objects(stage).map(|it| &it.definition).collect();
        self.objects(stage).filter(|it| !old.contains(&it.definition)).collect()
    }

    pub fn objects(&self, stage: Stage) -> impl Iterator<Item = &Object> {
        self.objects.iter().filter(move |object| object.stage == stage && !object.is_omitted)
    }

    /// A table that the target has already would pass for the source's, even one that is not supported.
    pub fn refuse_namesakes(&self, source: &mut Client, target: &mut Client) -> Result<(), Error> {
        let names = "SELECT format('%I.%I', nspname, relname) FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
            WHERE nspname <> 'information_schema'";
        let taken = HashSet::<String>::from_iter(crate::inventory::objects(target, names)?);
        let tables =
            source.query(&format!("{names} AND c.oid = ANY ($1) ORDER BY 1"), &[&self.tables])?;
        let existing = Vec::from_iter(
            tables.iter().map(|row| row.get::<_, String>(0)).filter(|it| taken.contains(it)),
        );
        if existing.is_empty() { Ok(()) } else { Err(Error::AlreadyExists(existing)) }
    }

    /// Tries everything on the target, in a transaction that the caller takes back. Omits, and
    /// returns, what is not supported. `secure` gives objects the owners and rights that the dump does not, under which
    /// a materialized view is filled.
    pub fn rehearse(
        &mut self,
        rehearsal: &mut Transaction<'_>,
        secure: impl FnOnce(&mut Transaction<'_>) -> Result<(), Error>,
    ) -> Result<Vec<Unsupported>, Error> {
        let mut unsupported = self.try_stages(rehearsal, &[Stage::BeforeRows, Stage::AfterRows])?;
        secure(rehearsal)?;
        unsupported.extend(self.try_stages(rehearsal, &[Stage::Last])?);
        unsupported.extend(check_bodies(rehearsal)?);
        Ok(unsupported)
    }

    fn try_stages(
        &mut self,
        rehearsal: &mut Transaction<'_>,
        stages: &[Stage],
    ) -> Result<Vec<Unsupported>, Error> {
        let (mut unsupported, mut existing) = (Vec::new(), Vec::new());
        for object in self.objects.iter_mut().filter(|it| stages.contains(&it.stage)) {
            let Some(answer) = crate::attempt(rehearsal, &object.sql)? else { continue };
            let (label, reason) = (object.label.clone(), answer.message().to_owned());
            if ALREADY_EXISTS.contains(answer.code()) {
                existing.push(label);
            } else if *answer.code() == SqlState::INSUFFICIENT_PRIVILEGE
                && object.stage != Stage::Last
                && (object.is_schema || object.relation.is_some())
            {
                return Err(Error::Unfit(format!(
                    "the importing role may not create {label}: {reason}"
                )));
            } else {
                unsupported.push(Unsupported { object: label, reason });
                object.is_omitted = true;
            }
        }
        if existing.is_empty() { Ok(unsupported) } else { Err(Error::AlreadyExists(existing)) }
    }

    /// `relation` is the source's oid of a table or a sequence.
    pub fn creates(&self, relation: u32) -> bool {
        self.objects(Stage::BeforeRows).any(|object| object.relation == Some(relation))
    }

    pub fn apply(&self, target: &mut impl GenericClient, stage: Stage) -> Result<(), Error> {
        self.objects(stage).try_for_each(|object| object.create(target))
    }

    /// Applies [`Stage::Last`], once the database has its settings.
    pub fn finish(&self, target: &mut Transaction<'_>) -> Result<(), Error> {
        // A materialized view gets the values that an application would: by the database's styles, and its own settings.
        target.batch_execute(
            "SELECT set_config(name, substr(it, length(name) + 2), true)
             FROM pg_db_role_setting JOIN pg_database d ON d.oid = setdatabase, unnest(setconfig) it, split_part(it, '=', 1) name
             WHERE datname = current_database() AND setrole = 0 AND name !~* '^(tidepool|pgaudit)[.]'
               AND name ~* '[.]|^(TimeZone|DateStyle|IntervalStyle|extra_float_digits)$'",
        )?;
        self.apply(target, Stage::Last)
    }
}

/// Foreign keys act in the order of their making, and a dump has them by name. So they go last, each with its comment,
/// in the order of PostgreSQL's triggers for them, whose names hold their oids.
fn order_foreign_keys(entries: &mut Vec<Entry>) {
    let mut key = None;
    let mut keyed = Vec::from_iter(entries.drain(..).map(|entry| {
        let tokens = entry.statements.first().map_or(&[][..], |it| &it.tokens);
        if entry.class == PG_CONSTRAINT
            && tokens.windows(2).any(|it| it == [Token::Foreign, Token::Key])
        {
            key = Some(entry.oid.to_string());
        } else if tokens.first() != Some(&Token::Comment) {
            key = None;
        }
        (key.clone(), entry)
    }));
    keyed.sort_by(|one, other| one.0.cmp(&other.0));
    entries.extend(keyed.into_iter().map(|it| it.1));
}

/// Creating a function does not bind its body.
fn check_bodies(rehearsal: &mut Transaction<'_>) -> Result<Vec<Unsupported>, Error> {
    // A body finds its tables by its caller's search path, which is not known. So all schemas are tried.
    let functions = "
        SELECT oid, oid::regproc::text, (
            SELECT string_agg(quote_ident(nspname), ', ' ORDER BY n.oid <> pronamespace, nspname <> 'public', nspname)
            FROM pg_namespace n WHERE nspname !~ '^pg_' AND nspname <> 'information_schema')
        FROM pg_proc WHERE oid >= 16384";
    let (functions, mut unsupported) = (rehearsal.query(functions, &[])?, Vec::new());
    // Its end puts the empty path back. Until then, every name is qualified.
    let mut checking = rehearsal.savepoint("bodies")?;
    for function in functions {
        let (id, name, path): (u32, &str, &str) =
            (function.get(0), function.get(1), function.get(2));
        checking.execute("SELECT pg_catalog.set_config('search_path', $1, true)", &[&path])?;
        let check = format!("SELECT pg_catalog.tidepool_check_function('{id}')");
        let reasons: Option<Vec<String>> = checking.query_one(&check, &[])?.get(0);
        let object = format!("the body of {name}");
        let reasons = reasons.into_iter().flatten();
        unsupported.extend(reasons.map(|reason| Unsupported { object: object.clone(), reason }));
    }
    checking.rollback()?;
    Ok(unsupported)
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
            // A materialized view would lack the changes that are applied after this.
            _ if leading(Token::Refresh) > 0 => (0, [Stage::Last; 2]),
            // A REVOKE must not be omitted along with a GRANT that is not supported.
            _ => (leading(Token::Revoke), [stage; 2]),
        };
        let parts = [&statements[..split], &statements[split..]].into_iter().zip(stages);
        let is_index =
            |it: &Statement| it.tokens.iter().take(3).any(|token| *token == Token::Index);
        let has_owner =
            entry.class == PG_PROC || entry.class == PG_CLASS && !statements.iter().any(is_index);
        let is_attachment = statements.iter().all(|it| {
            it.tokens.first() == Some(&Token::Alter)
                && it.tokens.windows(2).any(|pair| pair == [Token::Attach, Token::Partition])
        });
        let is_mark = |it: &Statement| {
            matches!(it.tokens[..], [Token::Alter, .., Token::Cluster, Token::On, _])
        };
        let object = |(statements, stage): (&[Statement], Stage)| Object {
            rank: 0,
            has_owner,
            is_attachment,
            label: entry.label.clone(),
            relation: (entry.class == PG_CLASS).then_some(entry.oid),
            trigger: (entry.class == PG_TRIGGER && stage != Stage::Last).then_some(entry.oid),
            is_schema: entry.class == PG_NAMESPACE,
            sql: join(statements),
            definition: join(statements.iter().filter(|it| !is_mark(it))),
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

fn join<'a>(statements: impl IntoIterator<Item = &'a Statement>) -> String {
    statements.into_iter().flat_map(|statement| [&statement.sql, "\n"]).collect()
}
