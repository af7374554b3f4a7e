//! `tidepool import`: copies a PostgreSQL database, from one snapshot, and verifies the copy.
//!
//! 1. `pg_dump` describes the schema, as of a snapshot that the source exports.
//! 2. The whole schema is rehearsed on the target, in a transaction that is rolled back. So the
//!    target itself says what it does not support, before anything is copied. `inventory.rs`
//!    looks for what no dump shows, and `differences.rs` has the rule for what stops an import.
//! 3. Tables and their primary keys are created, and the rows are copied in parallel.
//! 4. Every table is read back, and its count and checksum are compared with what the source sent.
//! 5. Indexes, foreign keys and triggers are added, and sequences are set.
//!
//! With `--follow`, the source stays in use meanwhile. See `follow/README.md`.

mod access;
mod address;
mod comparison;
mod differences;
mod dump;
mod error;
mod existing_roles;
mod fence;
mod fingerprint;
mod follow;
mod hba;
mod hba_files;
mod hba_greetings;
mod interruption;
mod inventory;
mod locale;
mod notes;
mod owners;
mod printable;
mod rows;
mod schema;
mod settings;
mod socket;
mod way_back;

use indicatif::{ProgressBar, ProgressIterator, ProgressStyle};
use postgres::error::DbError;
use postgres::{Client, Transaction};

use access::Access;
use address::Address;
pub use comparison::Comparison;
use comparison::Exemptions;
use differences::Differences;
pub use differences::Unsupported;
pub use error::Error;
use existing_roles::ExistingRoles;
pub use follow::{CutOver, Followed, follow};
use owners::StandIns;
use schema::{Schema, Stage};
pub use way_back::{GoBackOptions, go_back};

#[derive(Clone, clap::Args)]
#[command(
    after_help = "Passwords are best left out of the URLs. The source's is then PGPASSWORD, \
    and the target's is TIDEPOOL_PASSWORD. Needs pg_dump, no older than the source."
)]
pub struct Options {
    /// The database to copy, as postgres://USER@HOST:PORT/DATABASE
    #[arg(env = "TIDEPOOL_IMPORT_FROM", hide_env_values = true)]
    source: String,
    /// Where to copy it
    #[arg(long, env = "TIDEPOOL_IMPORT_TO", hide_env_values = true)]
    #[arg(default_value = "postgres://tidepool@127.0.0.1:5433/tidepool")]
    to: String,
    /// How many pieces to copy at once
    #[arg(long, env = "TIDEPOOL_JOBS", default_value_t = 8)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..))]
    jobs: u16,
    /// Only list what is not supported, and change nothing
    #[arg(long, env = "TIDEPOOL_DRY_RUN")]
    dry_run: bool,
    /// Go on without what is not supported
    #[arg(long, env = "TIDEPOOL_SKIP_UNSUPPORTED")]
    skip_unsupported: bool,
    /// Go on though the target sorts text, changes its case, or formats numbers and dates in another
    /// locale than the source
    #[arg(long, env = "TIDEPOOL_CHANGE_LOCALE")]
    change_locale: bool,
    /// Make the importing role the owner of everything, so that what the source's ordinary roles wrote
    /// runs with its rights
    #[arg(long, env = "TIDEPOOL_TRUST_OWNERS", conflicts_with = "follow")]
    trust_owners: bool,
    /// Let the source stay in use: copy it with its roles, then keep applying its changes. Goes on from
    /// where an earlier run stopped
    #[arg(long, env = "TIDEPOOL_FOLLOW")]
    pub follow: bool,
    /// With --follow: once caught up, make the source read-only, end its sessions, and finish
    #[arg(long, env = "TIDEPOOL_CUT_OVER", requires = "follow")]
    cut_over: bool,
    /// With --cut-over: have the source follow the target from then on, for `tidepool go-back`. libpq's keywords, such as
    /// host=..., say how the source reaches the target, if not as --to does
    #[arg(long, env = "TIDEPOOL_WAY_BACK", requires = "cut_over", value_name = "KEYWORDS")]
    #[arg(num_args = 0..=1, require_equals = true, default_missing_value = "")]
    way_back: Option<String>,
    /// With --follow: what to do about roles that the target has already, and that differ from the source's
    #[arg(long, env = "TIDEPOOL_EXISTING_ROLES", requires = "follow")]
    existing_roles: Option<ExistingRoles>,
    #[command(flatten)]
    exemptions: Exemptions,
}

/// What an import says while it works.
#[derive(Clone, Copy)]
pub enum News<'a> {
    /// Comes before anything is copied.
    Unsupported(&'a Unsupported),
    /// The copy will not behave quite as its source does, or something is being tried again.
    Warning(&'a str),
    Progress(&'a str),
}

/// Returns `None` after a dry run.
pub fn import(options: &Options, tell: &dyn Fn(News<'_>)) -> Result<Option<Comparison>, Error> {
    let source = Address::of_source(&options.source)?;
    source.expect_writes_as_asked()?;
    let target = Address::of_target(&options.to)?;

    // The snapshot lasts as long as this transaction.
    let mut anchor = source.connect()?;
    anchor.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")?;
    let snapshot: String = anchor.query_one("SELECT pg_export_snapshot()", &[])?.get(0);
    let mut schema = Schema::dump(&source, &mut anchor, &snapshot, false, None)?;

    let mut builder = target.connect()?;
    builder.batch_execute(&schema.preamble)?;
    schema.refuse_namesakes(&mut anchor, &mut builder)?;
    let stand_ins = match options.trust_owners {
        true => StandIns::default(),
        false => StandIns::plan(&mut anchor, &mut builder)?,
    };
    let mut rehearsal = builder.transaction()?;
    let mut differences = survey(&mut anchor, &mut rehearsal)?;
    let unsupported = schema.rehearse(&mut rehearsal, |rehearsal| {
        let access = Access::without_roles(&source, &mut anchor, rehearsal)?;
        differences.extend(access.carry(rehearsal)?.differences);
        stand_ins.create(rehearsal)?;
        stand_ins.endow(rehearsal)
    })?;
    differences.unsupported.extend(unsupported);
    rehearsal.rollback()?;
    differences.warnings.extend(stand_ins.warnings.iter().cloned());
    let in_doubt = "SELECT format('the prepared transaction %L', gid) FROM pg_prepared_xacts
        WHERE database = current_database()";
    for transaction in inventory::objects(&mut anchor, in_doubt)? {
        differences.refuse(transaction, "its writes would be lost; commit it or roll it back");
    }
    differences.report(options, tell)?;
    if options.dry_run {
        return Ok(None);
    }

    let unreadable = inventory::unreadable(&mut anchor)?;
    let is_copied = |relation| schema.creates(relation) && !unreadable.contains_key(&relation);
    let (mut tables, omitted): (Vec<_>, Vec<_>) =
        rows::list_tables(&mut anchor)?.into_iter().partition(|table| is_copied(table.relation));
    // It ends a transaction, so that nothing is open to everyone or the importer's even for a moment.
    let secure = |mut creation: Transaction<'_>, anchor: &mut Client| -> Result<(), Error> {
        Access::without_roles(&source, anchor, &mut creation)?.carry(&mut creation)?;
        stand_ins.endow(&mut creation)?;
        Ok(creation.commit()?)
    };
    let mut creation = builder.transaction()?;
    schema.apply(&mut creation, Stage::BeforeRows)?;
    stand_ins.create(&mut creation)?;
    secure(creation, &mut anchor)?;
    let jobs = options.jobs.into();
    let sent = rows::copy(&source, &snapshot, &target, &tables, jobs, &progress("Copying"))?;
    let sent =
        sent.into_iter().zip(&tables).map(|(it, table)| it.with_generated(&mut anchor, table));
    let sent = sent.collect::<Result<Vec<_>, _>>()?;
    let rewritten = rows::rewritten_tables(&mut anchor)?;
    let mut unchecked = tables.iter().filter(|table| !table.is_read_only_in_pieces());
    if let Some(table) = unchecked.find(|table| rewritten.contains(&table.relation)) {
        return Err(Error::Unfit(format!(
            "the source rewrote or dropped {} while it was copied; drop what was imported before trying again",
            table.quoted_name
        )));
    }
    rows::verify(&target, &tables, &sent, jobs, &progress("Verifying"))?;
    let (rest, indexing) = (Vec::from_iter(schema.objects(Stage::AfterRows)), progress("Indexing"));
    indexing.set_length(rest.len() as u64);
    for object in rest.into_iter().progress_with(indexing) {
        // A dump puts a function or a materialized view this late if it needs a key.
        if object.has_owner {
            let mut creation = builder.transaction()?;
            object.create(&mut creation)?;
            secure(creation, &mut anchor)?;
        } else {
            object.create(&mut builder)?;
        }
    }
    copy_sequences(&mut anchor, &mut builder, is_copied)?;
    let mut finishing = builder.transaction()?;
    schema.finish(&mut finishing)?;
    finishing.commit()?;

    let equal = tables.iter().zip(sent).map(|(table, sent)| (table.relation, sent.rows)).collect();
    tables.extend(omitted);
    Ok(Some(Comparison::of(tables, &equal)))
}

/// Returns the target's answer if it refuses `sql`. The transaction goes on either way.
fn attempt(target: &mut Transaction<'_>, sql: &str) -> Result<Option<DbError>, Error> {
    let mut savepoint = target.savepoint("attempt")?;
    let Err(error) = savepoint.batch_execute(sql) else {
        return Ok(savepoint.commit().map(|()| None)?);
    };
    // A target that is read-only, short of resources or damaged says nothing about the statement.
    let is_of_target = |answer: &DbError| {
        ["25006", "53", "58", "XX001", "XX002"]
            .iter()
            .any(|it| answer.code().code().starts_with(it))
    };
    match (error.as_db_error().cloned(), Error::from(error)) {
        (Some(answer), error) if !error.is_transient() && !is_of_target(&answer) => {
            Ok(savepoint.rollback().map(|()| Some(answer))?)
        }
        (_, error) => Err(error),
    }
}

/// What neither the dump nor the roles and settings show.
fn survey(source: &mut Client, target: &mut Transaction<'_>) -> Result<Differences, Error> {
    let mut differences = inventory::take(source)?;
    differences.of_locale.extend(locale::changes(source, target)?);
    Ok(differences)
}

/// Sequences ignore snapshots. Read after the rows, they are at least as far as any of them.
fn copy_sequences(
    source: &mut Client,
    target: &mut Client,
    is_wanted: impl Fn(u32) -> bool,
) -> Result<(), Error> {
    let sequences = "SELECT c.oid, c.oid::regclass::text, format('%I.%I', nspname, relname)
        FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE relkind = 'S'";
    for sequence in source.query(sequences, &[])?.iter().filter(|it| is_wanted(it.get(0))) {
        // `pg_sequences` has no value for one that was set but not drawn from since.
        let (name_of_now, name): (&str, &str) = (sequence.get(1), sequence.get(2));
        let state =
            source.query_one(&format!("SELECT last_value, is_called FROM {name_of_now}"), &[])?;
        let (value, is_called): (i64, bool) = (state.get(0), state.get(1));
        target
            .execute("SELECT setval($1::text::regclass, $2, $3)", &[&name, &value, &is_called])?;
    }
    Ok(())
}

/// For a name that nothing else has.
fn random_word() -> String {
    let random =
        ring::rand::generate(&ring::rand::SystemRandom::new()).expect("the system has randomness");
    format!("import_{:08x}", u32::from_le_bytes(random.expose()))
}

fn progress(doing: &'static str) -> ProgressBar {
    let style = ProgressStyle::with_template("{prefix:9} {wide_bar} {percent:>3}%, {eta} left");
    ProgressBar::no_length().with_style(style.expect("a valid template")).with_prefix(doing)
}
