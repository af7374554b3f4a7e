//! `tidepool import --follow`: moving a database that stays in use. README.md says why it is right.

mod batch;
pub(crate) mod closing;
mod cutover;
mod lanes;
mod partitions;
mod pgoutput;
mod progress;
mod replica;
mod rows;
mod stream;
mod walsender;
mod watch;

use std::time::{Duration, Instant};

use postgres::Client;
use postgres::types::PgLsn;

use self::batch::Replicas;
use self::progress::{COPIERS, Piece, Progress, RUNNER, SUCCESSOR, Stage};
use self::replica::Replica;
use self::rows::Point;
use self::stream::Stream;
use self::walsender::{Lsn, WalSender};
use self::watch::Watch;
use crate::access::{Access, Occasion};
use crate::address::Address;
use crate::comparison::Comparison;
use crate::differences::Differences;
use crate::existing_roles::{CreatedRoles, Roles};
use crate::notes::Note;
use crate::schema::{self, Schema};
use crate::{Error, News, Options};

const RETRY_PAUSE: Duration = Duration::from_secs(1);
const REPORT_INTERVAL: Duration = Duration::from_secs(2);
/// The source is stopped only when the target is at most this far behind.
const CUTOVER_LAG: Duration = Duration::from_secs(1);
/// Passing troubles are tried again without end, but not if each try closes the source, or the clients wait for word.
const MOST_CLOSINGS: u32 = 3;
const MOST_CLEANINGS: u32 = 10;
/// Nor if only `pg_dump` can't connect, time after time.
const MOST_FAILED_DUMPS: u32 = 10;

pub struct CutOver {
    /// For how long the source had stood still when the target was ready.
    pub pause: Duration,
    pub comparison: Comparison,
}

/// How a run has ended.
pub enum Followed {
    Rehearsed,
    /// Another run has taken over for the cutover.
    Relieved,
    CutOver(CutOver),
    /// By an earlier run, or by an attempt that did not hear of its commit.
    CutOverBefore,
}

/// What a run remembers from one attempt to the next.
#[derive(Default)]
struct Run {
    /// Set once the import has begun.
    slot: Option<String>,
    closings: u32,
    cleanings: u32,
    failed_dumps: u32,
    done: Option<CutOver>,
}

/// One attempt, which lasts as long as all its connections do.
struct Import<'a> {
    source: &'a Address,
    target: &'a Address,
    options: &'a Options,
    tell: &'a dyn Fn(News<'_>),
    reader: Client,
    /// Holds the [`RUNNER`] lock. It makes every write but the first copy, so none outlives that lock.
    keeper: Client,
    progress: Progress,
    schema: &'a Schema,
    replicas: &'a Replicas,
}

pub fn follow(options: &Options, tell: &dyn Fn(News<'_>)) -> Result<Followed, Error> {
    let source = Address::of_source(&options.source)?;
    let target = Address::of_target(&options.to)?;
    // If one does not answer now, its URL is more likely wrong than it is briefly down.
    target.connect().and_then(|_| source.connect())?;
    let mut run = Run::default();
    loop {
        let outcome = attempt(&source, &target, options, tell, &mut run);
        run.failed_dumps = match &outcome {
            Err(Error::PgDump(message)) if !message.contains("too many clients") => {
                run.failed_dumps + 1
            }
            _ => 0,
        };
        let may_go_on = crate::interruption::check().is_ok()
            && run.closings < MOST_CLOSINGS
            && run.failed_dumps < MOST_FAILED_DUMPS
            && run.cleanings < MOST_CLEANINGS;
        match outcome {
            // The next attempt has them in its schema, or takes them in.
            Err(Error::NotTakenIn) if may_go_on && !options.dry_run => {}
            Err(error) if error.is_transient() && may_go_on => {
                tell(News::Warning(&format!("{}; trying again", error.with_cause())));
                std::thread::sleep(RETRY_PAUSE);
            }
            Err(error) => {
                if run.cleanings > 0 {
                    tell(News::Warning(
                        "the cutover is done. Send the clients to tidepool. Then run this command again, \
                        to tidy up and to make the way back if there is to be one",
                    ));
                } else if let Some(name) = run.slot {
                    tell(News::Warning(&format!(
                        "the source keeps its log for this import, and its disk fills, until the import goes on \
                        or you run SELECT pg_drop_replication_slot('{name}'); DROP PUBLICATION {name}"
                    )));
                }
                return Err(error);
            }
            Ok(followed) => return Ok(followed),
        }
    }
}

fn attempt(
    source: &Address,
    target: &Address,
    options: &Options,
    tell: &dyn Fn(News<'_>),
    run: &mut Run,
) -> Result<Followed, Error> {
    let (mut reader, mut keeper) = (source.connect()?, target.connect()?);
    if !options.dry_run {
        take_over(&mut keeper, options, tell)?;
    }
    let is_free = "SELECT pg_try_advisory_xact_lock_shared($1)";
    let rehearses_alone = options.dry_run && keeper.query_one(is_free, &[&RUNNER])?.get(0);
    let (stored, closed_by) = (Progress::load(&mut keeper)?, closing::closed_by(&mut reader)?);
    match &stored {
        None if closed_by.is_some() && closed_by == Note::Cutover.read(&mut keeper)? => {
            return Ok(run.after_cutover(options));
        }
        None if run.slot.is_some() => {
            return Err(Error::Unfit("the target no longer has this import's records".into()));
        }
        Some(Progress { stage: Stage::CutOver, name, .. }) => {
            if closed_by != Note::Cutover.read(&mut keeper)? {
                return Err(Error::Unfit(
                    "the target has been cut over to from another source, or this one has been opened since".into(),
                ));
            } else if !options.dry_run {
                run.cleanings += 1;
                clean_up(name, &mut reader, &mut keeper, target, options, tell)?;
            }
            return Ok(run.after_cutover(options));
        }
        Some(progress) if !options.dry_run => {
            run.slot = Some(progress.name.clone());
            if closed_by == run.slot {
                closing::take_charge(&mut reader, &mut keeper)?;
                closing::reopen(&mut reader, &progress.name, tell)?;
            }
            lanes::recover(progress, &mut keeper)?;
            Note::Fence.take(&mut keeper)?;
            crate::way_back::setup::remove(&mut keeper)?;
        }
        _ => {}
    }
    // A dry run has not opened what its own import left closed.
    if !options.dry_run || closed_by.as_ref() != stored.as_ref().map(|it| &it.name) {
        closing::refuse_if_closed(&mut reader)?;
    }
    refuse_to_be_a_standby(&mut reader)?;
    let mut watch = Watch::begin(&mut reader)?;
    let mut schema = current_schema(source, stored.as_ref())?;
    if rehearses_alone && !schema.new_partitions.is_empty() {
        return Err(Error::Unfit(
            "the source has new partitions; let the import take them in, and rehearse again".into(),
        ));
    }
    keeper.batch_execute(&schema.preamble)?;
    match &stored {
        Some(progress) => schema.omit(&progress.omitted),
        None => {
            let mut differences = rehearse(&mut schema, source, &mut reader, &mut keeper, options)?;
            differences.extend(cutover::check_flags(&mut reader, &mut keeper, target, options)?);
            differences.report(options, tell)?;
        }
    }
    let replicas = &describe_tables(&schema, &mut reader, &mut keeper, stored.is_some())?;
    let progress = match stored {
        Some(progress) => progress,
        None if options.dry_run => return Ok(Followed::Rehearsed),
        None => create_tables(&schema, source, &mut reader, &mut keeper, options)?,
    };
    run.slot = Some(progress.name.clone());
    let mut import = Import {
        source,
        target,
        options,
        tell,
        reader,
        keeper,
        progress,
        schema: &schema,
        replicas,
    };
    if options.dry_run {
        return import.rehearse_cutover()?.report(options, tell).map(|()| Followed::Rehearsed);
    } else if import.progress.stage <= Stage::Copying {
        import.copy()?;
        // The tables without keys now have their places in the log.
        drop(import);
        return attempt(source, target, options, tell, run);
    }
    import.verify_and_index()?;
    if schema.has_news() {
        watch.forget();
    }
    let mut stream = import.stream()?;
    import.keep_up(&mut stream, &mut watch)?;
    if !options.cut_over {
        return Ok(Followed::Relieved);
    }
    let outcome = import.prepare_cutover(&mut stream, &mut watch).and_then(|equal| {
        run.closings += 1;
        import.cut_over(stream, equal)
    });
    // If this fails too, the next run does it.
    run.done = Some(outcome.inspect_err(|_| drop(Note::Fence.take(&mut import.keeper)))?);
    run.cleanings += 1;
    clean_up(&import.progress.name, &mut import.reader, &mut import.keeper, target, options, tell)?;
    Ok(run.after_cutover(options))
}

impl Run {
    fn after_cutover(&mut self, options: &Options) -> Followed {
        match self.done.take() {
            Some(done) => Followed::CutOver(done),
            None if self.slot.is_some() && !options.cut_over => Followed::Relieved,
            None => Followed::CutOverBefore,
        }
    }
}

/// Takes the import's lock, and waits until nothing of an earlier run writes.
fn take_over(keeper: &mut Client, options: &Options, tell: &dyn Fn(News<'_>)) -> Result<(), Error> {
    if options.cut_over {
        keeper.batch_execute(&format!("SELECT pg_advisory_lock({SUCCESSOR})"))?;
    }
    if !keeper.query_one("SELECT pg_try_advisory_lock($1)", &[&RUNNER])?.get::<_, bool>(0) {
        tell(News::Progress("Waiting for another run of this import to stop."));
        keeper.batch_execute(&format!("SELECT pg_advisory_lock({RUNNER})"))?;
    }
    Ok(keeper.batch_execute(&format!("SELECT pg_advisory_xact_lock({COPIERS})"))?)
}

/// The source would confirm commits that only the import has, and that a failover would lose.
fn refuse_to_be_a_standby(source: &mut Client) -> Result<(), Error> {
    let names: String = source.query_one("SHOW synchronous_standby_names", &[])?.get(0);
    match names.split([',', '(', ')']).any(|name| name.trim().trim_matches('"') == "*") {
        false => Ok(()),
        true => Err(Error::Unfit(
            "the * in the source's synchronous_standby_names would count the import as a standby; name the standbys there".into(),
        )),
    }
}

/// It must be the one that the import began with.
fn current_schema(source: &Address, progress: Option<&Progress>) -> Result<Schema, Error> {
    let mut anchor = source.connect()?;
    anchor.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")?;
    let snapshot: String = anchor.query_one("SELECT pg_export_snapshot()", &[])?.get(0);
    schema_at(source, &mut anchor, &snapshot, progress)
}

/// The same, as of a snapshot. Partitions that are new since then are left out.
fn schema_at(
    source: &Address,
    anchor: &mut Client,
    snapshot: &str,
    progress: Option<&Progress>,
) -> Result<Schema, Error> {
    let schema = Schema::dump(
        source,
        anchor,
        snapshot,
        true,
        progress.map(|it| (&*it.tables, &*it.fingerprint)),
    )?;
    match progress
        .is_some_and(|it| !crate::fingerprint::are_alike(&it.fingerprint, &schema.fingerprint))
    {
        true => Err(schema_changed()),
        false => Ok(schema),
    }
}

fn schema_changed() -> Error {
    Error::Unfit(
        "the source's schema has changed, or a table was replaced or a column rewritten, which its log does not carry; undo that, or start again"
            .into(),
    )
}

fn rehearse(
    schema: &mut Schema,
    address: &Address,
    source: &mut Client,
    target: &mut Client,
    options: &Options,
) -> Result<Differences, Error> {
    if source.query_one("SHOW wal_level", &[])?.get::<_, &str>(0) != "logical" {
        return Err(Error::Unfit(
            "the source needs wal_level = logical, which takes a restart".into(),
        ));
    }
    schema.refuse_namesakes(source, target)?;
    crate::way_back::setup::refuse_another(target)?;
    let mut rehearsal = target.transaction()?;
    let roles = Roles::read(&mut rehearsal)?;
    let mut differences = crate::survey(source, &mut rehearsal)?;
    let access = Access::with_roles(address, source, &mut rehearsal, Occasion::Rehearsal)?;
    differences.extend(access.carry(&mut rehearsal)?.differences);
    let (created, consent) = (CreatedRoles::new(), options.existing_roles);
    differences.warnings.extend(roles.protect(&created, consent, source, &mut rehearsal)?);
    differences.unsupported.extend(schema.rehearse(&mut rehearsal, |_| Ok(()))?);
    rehearsal.rollback()?;
    Ok(differences)
}

fn describe_tables(
    schema: &Schema,
    source: &mut Client,
    target: &mut Client,
    is_begun: bool,
) -> Result<Replicas, Error> {
    let pieces = if is_begun { Piece::load_all(target)? } else { Default::default() };
    let mut replicas = Replicas::new();
    for table in crate::rows::list_tables(source)? {
        let relation = table.relation;
        if schema.creates(relation) {
            let mut replica = Replica::describe(source, table)?;
            let whole =
                pieces.iter().find(|it| (it.relation, it.start) == (relation, Piece::WHOLE));
            replica.copied_at =
                whole.filter(|_| replica.key.is_empty()).map_or(0, |it| it.copied_at);
            replicas.insert(relation, replica);
        }
    }
    Ok(replicas)
}

fn create_tables(
    schema: &Schema,
    address: &Address,
    source: &mut Client,
    target: &mut Client,
    options: &Options,
) -> Result<Progress, Error> {
    let mut transaction = target.transaction()?;
    let roles = Roles::read(&mut transaction)?;
    let access = Access::with_roles(address, source, &mut transaction, Occasion::Start)?;
    let carried = access.carry(&mut transaction)?;
    roles.protect(&CreatedRoles::new(), options.existing_roles, source, &mut transaction)?;
    schema.apply(&mut transaction, schema::Stage::BeforeRows)?;
    let progress = Progress {
        name: new_name(),
        fingerprint: schema.fingerprint.clone(),
        omitted: schema.omitted(),
        tables: schema.tables.clone(),
        undo: carried.undo,
        stage: Stage::Created,
        applied: 0,
        unverified: Vec::new(),
    };
    progress.create(&mut transaction)?;
    Progress::store_roles(&roles.created_since(&mut transaction)?, &mut transaction)?;
    transaction.commit()?;
    Ok(progress)
}

fn clean_up(
    name: &str,
    source: &mut Client,
    target: &mut Client,
    address: &Address,
    options: &Options,
    tell: &dyn Fn(News<'_>),
) -> Result<(), Error> {
    drop_slot(name, source)?;
    let route = options.way_back.as_deref().unwrap_or_default();
    crate::way_back::setup::subscribe(source, target, address, route, tell)?;
    Progress::remove(target)
}

/// And its publication. The connection that read it may not have quite ended.
fn drop_slot(name: &str, source: &mut Client) -> Result<(), Error> {
    let of_slot =
        |call| format!("SELECT {call} FROM pg_replication_slots WHERE slot_name = '{name}'");
    while !source
        .query(&(of_slot("pg_terminate_backend(active_pid)") + " AND active"), &[])?
        .is_empty()
    {
        std::thread::sleep(Duration::from_millis(10));
    }
    source.batch_execute(&of_slot("pg_drop_replication_slot(slot_name)"))?;
    Ok(source.batch_execute(&format!("DROP PUBLICATION IF EXISTS {name}"))?)
}

fn new_name() -> String {
    format!("tidepool_{}", crate::random_word())
}

impl<'a> Import<'a> {
    fn jobs(&self) -> usize {
        self.options.jobs.into()
    }

    fn stream(&mut self) -> Result<Stream<'a>, Error> {
        let lanes = lanes::Lanes::new(self.target, self.jobs());
        Stream::open(self.source, &mut self.reader, self.replicas, &self.progress, lanes)
    }

    fn copy(&mut self) -> Result<(), Error> {
        if self.progress.stage == Stage::Created {
            let name = self.progress.name.clone();
            drop_slot(&name, &mut self.reader)?;
            let tables: Vec<_> =
                self.replicas.values().map(|it| format!("ONLY {}", it.table.quoted_name)).collect();
            let tables = if tables.is_empty() {
                String::new()
            } else {
                format!("FOR TABLE {}", tables.join(", "))
            };
            let options = match replica::publishes_generated(&mut self.reader)? {
                true => "WITH (publish_generated_columns = stored)",
                false => "",
            };
            self.reader.batch_execute(&format!("CREATE PUBLICATION {name} {tables} {options}"))?;
            self.progress.applied = WalSender::connect(self.source)?.create_slot(&name, false)?.0;
            self.progress.reach(Stage::Copying, &mut self.keeper)?;
        }
        let name = &self.progress.name;
        (self.tell)(News::Progress(&format!(
            "Copying. The source keeps its log for the slot {name}."
        )));
        let jobs = self.jobs();
        rows::copy(self.source, self.target, &mut self.keeper, self.replicas, jobs)?;
        self.progress.reach(Stage::Verifying, &mut self.keeper)
    }

    /// Both need the target to stand still at one point of the source's log.
    fn verify_and_index(&mut self) -> Result<(), Error> {
        if self.progress.stage == Stage::Verifying {
            (self.tell)(News::Progress("Catching up, and then comparing every table."));
            let mut point = Point::take(self.source)?;
            let (end, anchor) = (point.position, Some(&mut point.anchor));
            self.stream()?.apply_until(end, anchor, &mut self.keeper, &mut self.progress)?;
            let all = self.replicas.keys().copied().collect();
            let rows = rows::verify(self.source, self.target, &mut point, &all, self.jobs())?;
            for (relation, replica) in self.replicas.iter().filter(|it| !rows.contains_key(it.0)) {
                self.progress.unverified.push(*relation);
                let name = &replica.table.quoted_name;
                (self.tell)(News::Warning(&format!(
                    "{name} was rewritten meanwhile, so it is compared only at the cutover"
                )));
            }
            let (tables, rows) = (rows.len(), rows.values().sum::<u64>());
            (self.tell)(News::Progress(&format!(
                "The checksums of {tables} tables and {rows} rows match the source's."
            )));
            self.progress.reach(Stage::Indexing, &mut self.keeper)?;
        }
        if self.progress.stage == Stage::Indexing {
            for object in self.schema.objects(schema::Stage::AfterRows) {
                let mut transaction = self.keeper.transaction()?;
                if Progress::note_built(object.rank, &mut transaction)? {
                    (self.tell)(News::Progress(&format!("Creating {}.", object.label())));
                    object.create(&mut transaction)?;
                }
                transaction.commit()?;
            }
            self.progress.reach(Stage::Following, &mut self.keeper)?;
        }
        Ok(())
    }

    /// Returns once it is time to cut over. A run that is not to do that returns when another wants to.
    fn keep_up(&mut self, stream: &mut Stream<'_>, watch: &mut Watch) -> Result<(), Error> {
        let mut reported = None::<Instant>;
        let mut goal = (self.source_position()?, Instant::now());
        // The changes are still applied meanwhile, since the source's disk would fill if they were not.
        let mut trouble = None;
        loop {
            stream.step(Lsn::MAX, None, &mut self.keeper, &mut self.progress)?;
            let position = self.source_position()?;
            if reported.is_none_or(|then| then.elapsed() >= REPORT_INTERVAL) {
                refuse_to_be_a_standby(&mut self.reader)?;
                let (lag, bytes) =
                    (stream.lag.as_secs_f64(), position.saturating_sub(self.progress.applied));
                let compare = || current_schema(self.source, Some(&self.progress));
                if let Some(schema) = watch.look(&mut self.reader, compare)? {
                    trouble = match schema {
                        Ok(schema) if !schema.has_news() => None,
                        Ok(schema) => match self.adopt(stream, &schema.new_partitions) {
                            Ok(()) => return Err(Error::NotTakenIn),
                            Err(error) => Some(error),
                        },
                        Err(error) => Some(error),
                    };
                }
                if let Some(error) =
                    trouble.take_if(|it| it.is_transient() || self.options.cut_over)
                {
                    return Err(error);
                }
                match &trouble {
                    Some(error) => (self.tell)(News::Warning(&format!(
                        "the copy is not complete, and can't be cut over to: {}",
                        error.with_cause()
                    ))),
                    None => (self.tell)(News::Progress(&format!(
                        "Following: {lag:.1} s and {} KiB of log behind.",
                        bytes >> 10
                    ))),
                }
                reported = Some(Instant::now());
            }
            if self.options.cut_over && self.progress.applied >= goal.0 {
                if goal.1.elapsed() <= CUTOVER_LAG {
                    return Ok(());
                }
                goal = (position, Instant::now());
            }
            let is_free = "SELECT pg_try_advisory_xact_lock_shared($1)";
            if !self.options.cut_over
                && !self.keeper.query_one(is_free, &[&SUCCESSOR])?.get::<_, bool>(0)
            {
                return Ok(());
            }
        }
    }

    fn source_position(&mut self) -> Result<Lsn, Error> {
        Ok(self
            .reader
            .query_one("SELECT pg_current_wal_flush_lsn()", &[])?
            .get::<_, PgLsn>(0)
            .into())
    }
}
