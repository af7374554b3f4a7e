//! The last step: stop the source's writers, apply the rest, and carry across what is not in the log.

use std::time::{Duration, Instant};

use postgres::error::SqlState;
use postgres::{Client, Transaction};

use super::progress::{Progress, Stage};
use super::rows::Point;
use super::stream::Stream;
use super::watch::Watch;
use super::{CutOver, Import, closing, current_schema};
use crate::access::{Access, Occasion, take_back};
use crate::address::{Address, limit_lock_waits};
use crate::comparison::{self, Comparison, EqualTables};
use crate::differences::Differences;
use crate::existing_roles::Roles;
use crate::interruption::{self, Deferral};
use crate::inventory::objects;
use crate::notes::Note;
use crate::rows::{Table, compare, list_tables};
use crate::way_back::setup as way_back;
use crate::{Error, News, Options, copy_sequences};

/// The smallest tables are compared while the source is closed, up to 64 MiB in all.
const BLOCKS_IN_THE_PAUSE: i64 = 8192;
/// For one transaction of the source. Nothing is applied meanwhile.
const LONGEST_WAIT: Duration = Duration::from_secs(20);

impl Import<'_> {
    /// All is asked first so as not to stop the source in vain, and again once nothing can change.
    pub(super) fn rehearse_cutover(&mut self) -> Result<Differences, Error> {
        self.check_source()?;
        let mut rehearsal = self.keeper.transaction()?;
        let mut differences =
            carry(self.source, &mut self.reader, &self.progress, self.options, &mut rehearsal)?;
        rehearsal.rollback()?;
        let mut of_flags =
            check_flags(&mut self.reader, &mut self.keeper, self.target, self.options)?;
        // The cutover says the other warnings when it finds them again.
        of_flags.warnings.drain(..).for_each(|it| (self.tell)(News::Warning(&it)));
        differences.extend(of_flags);
        Ok(differences)
    }

    /// Does what needs no pause. Returns the tables that it has compared.
    pub(super) fn prepare_cutover(
        &mut self,
        stream: &mut Stream<'_>,
        watch: &mut Watch,
    ) -> Result<EqualTables, Error> {
        stream
            .keep_alive(self.progress.applied, || self.rehearse_cutover())?
            .check(self.options, self.tell)?;
        let all = list_tables(&mut self.reader)?;
        stream.keep_alive(self.progress.applied, || self.fence_the_target(&all))?;
        let (mut large, mut blocks) = (self.tables_to_compare(&all), 0);
        large.sort_by_key(|table| table.blocks);
        large.retain(|table| {
            blocks += table.blocks;
            blocks > BLOCKS_IN_THE_PAUSE
        });
        if large.is_empty() {
            return Ok(EqualTables::new());
        }
        (self.tell)(News::Progress(&format!(
            "Comparing {} while the source stays open, once its present transactions have ended.",
            comparison::describe_size(&large)
        )));
        let mut point = stream.keep_alive(self.progress.applied, || self.take_point())?;
        stream.apply_until(point.position, None, &mut self.keeper, &mut self.progress)?;
        let relations = large.iter().map(|table| table.relation).collect();
        let equal = stream.keep_alive(self.progress.applied, || {
            super::rows::verify(self.source, self.target, &mut point, &relations, self.jobs())
        })?;
        drop(point);
        large.retain(|table| !equal.contains_key(&table.relation));
        if !large.is_empty() {
            (self.tell)(News::Progress(&format!(
                "{} were rewritten meanwhile, and are compared once the source is closed.",
                comparison::describe_size(&large)
            )));
        }
        self.keep_up(stream, watch)?;
        Ok(equal)
    }

    /// A table that is found equal must stay so. The locks wait for whoever has begun to write.
    fn fence_the_target(&mut self, all: &[Table]) -> Result<(), Error> {
        Note::Fence.write(&mut self.keeper, "on")?;
        for table in self.tables_to_compare(all) {
            let mut transaction = self.keeper.transaction()?;
            let name = &table.quoted_name;
            let lock = format!("SET LOCAL lock_timeout = '20s'; LOCK ONLY {name} IN SHARE MODE");
            transaction.batch_execute(&lock).map_err(|error| match error.code() {
                Some(&SqlState::LOCK_NOT_AVAILABLE) => Error::Unfit(format!(
                    "a transaction on the target has written to {name}, or locked it; end that, and cut over again"
                )),
                _ => error.into(),
            })?;
        }
        Ok(())
    }

    /// PostgreSQL gives one only after every transaction that has written, in any database, has ended.
    fn take_point(&mut self) -> Result<Point, Error> {
        match Point::take_within(self.source, LONGEST_WAIT) {
            Err(Error::Replication { code, .. }) if code == SqlState::LOCK_NOT_AVAILABLE.code() => {
            }
            outcome => return outcome,
        }
        let seconds = LONGEST_WAIT.as_secs();
        let open = format!(
            "SELECT format('process %s of %I in the database %I', pid, coalesce(usename, backend_type), datname)
             FROM pg_stat_activity WHERE backend_xid IS NOT NULL AND datname IS NOT NULL
               AND (xact_start > now() - interval '{seconds} s') IS NOT TRUE
             UNION ALL SELECT format('the prepared transaction %L in the database %I', gid, database) FROM pg_prepared_xacts"
        );
        Err(Error::Unfit(format!(
            "the large tables can't be compared while a transaction stays open on the source's server, as one has for \
            {seconds} s ({}). Cut over again once it has ended, or do without that proof with --skip-comparison",
            objects(&mut self.reader, &open)?.join(", ")
        )))
    }

    /// `equal` has the tables that need not be compared in the pause.
    pub(super) fn cut_over(
        &mut self,
        stream: Stream<'_>,
        equal: EqualTables,
    ) -> Result<CutOver, Error> {
        closing::take_charge(&mut self.reader, &mut self.keeper)?;
        limit_lock_waits(&mut self.reader)?;
        limit_lock_waits(&mut self.keeper)?;
        let (_deferral, began) = (Deferral::begin()?, Instant::now());
        let outcome = self.finish(stream, equal);
        // From that stage on, only the target knows whether the cutover has committed.
        if outcome.is_err()
            && (self.progress.stage == Stage::CutOver
                || closing::reopen(&mut self.reader, &self.progress.name, self.tell).is_err())
        {
            (self.tell)(News::Warning(
                "the source may still be closed. The same command opens it again, or finds that the cutover is done",
            ));
        }
        Ok(CutOver { comparison: outcome?, pause: began.elapsed() })
    }

    fn finish(
        &mut self,
        mut stream: Stream<'_>,
        mut equal: EqualTables,
    ) -> Result<Comparison, Error> {
        let end = stream.keep_alive(self.progress.applied, || {
            let mut tables = self.schema.tables.clone();
            tables.retain(|&it| self.schema.creates(it));
            self.source.expect_writes_as_asked()?;
            let end = closing::close(&mut self.reader, &self.progress.name, &tables, self.tell)?;
            self.check_source().map(|()| end)
        })?;
        stream.apply_until(end, None, &mut self.keeper, &mut self.progress)?;
        let all = stream.keep_alive(self.progress.applied, || {
            copy_sequences(&mut self.reader, &mut self.keeper, |it| self.schema.creates(it))?;
            let all = list_tables(&mut self.reader)?;
            self.compare_the_rest(&all, &mut equal).map(|()| all)
        })?;
        let last = closing::flush(&mut self.reader)?;
        if stream.has_changes_before(last, &self.progress)? {
            return Err(Error::Unfit("a superuser or a background worker has written to the source though it is closed; stop it, and cut over again".into()));
        }

        if self.options.way_back.is_some() {
            Progress::unpublish(&mut self.keeper)?;
            way_back::make_slot(&mut self.reader, &mut self.keeper)?;
        }
        let mut transaction = self.keeper.transaction()?;
        carry(self.source, &mut self.reader, &self.progress, self.options, &mut transaction)?
            .report(self.options, self.tell)?;
        Note::Cutover.write(&mut transaction, &self.progress.name)?;
        Note::Fence.take(&mut transaction)?;
        self.schema.finish(&mut transaction)?;
        interruption::check()?;
        self.progress.reach(Stage::CutOver, &mut transaction)?;
        transaction.commit()?;
        Ok(Comparison::of(all, &equal))
    }

    fn tables_to_compare<'t>(&self, all: &'t [Table]) -> Vec<&'t Table> {
        let copied = all.iter().filter(|table| self.replicas.contains_key(&table.relation));
        copied.filter(|table| !self.options.exemptions.has(&table.quoted_name)).collect()
    }

    /// For while both sides stand still.
    fn compare_the_rest(&self, all: &[Table], equal: &mut EqualTables) -> Result<(), Error> {
        let (mut rest, source) = (self.tables_to_compare(all), self.source);
        rest.retain(|table| !equal.contains_key(&table.relation));
        for (table, [sent, stored]) in
            comparison::checksums(&rest, || source.connect(), self.target, self.jobs())?
        {
            equal.insert(table.relation, compare(table, sent, stored)?);
        }
        Ok(())
    }

    /// The schema must be the same, and nothing may be left that can commit without a client.
    fn check_source(&mut self) -> Result<(), Error> {
        let schema = current_schema(self.source, Some(&self.progress))?;
        // A dry run compares no rows, and the run beside it may not have noticed a table in doubt.
        if schema.has_news() && !(self.options.dry_run && schema.new_partitions.is_empty()) {
            return Err(Error::NotTakenIn);
        }
        let sql = "
            SELECT 'prepared transactions; finish them' FROM pg_prepared_xacts WHERE database = current_database()
            UNION ALL
            SELECT 'subscriptions; disable them' FROM pg_subscription JOIN pg_database d ON d.oid = subdbid
            WHERE subenabled AND datname = current_database()";
        match self.reader.query(sql, &[])?.first().map(|row| row.get::<_, &str>(0)) {
            Some(writers) => Err(Error::Unfit(format!("the source has {writers} first"))),
            None => Ok(()),
        }
    }
}

/// Whether the flags for the cutover can be obeyed.
pub(super) fn check_flags(
    source: &mut Client,
    target: &mut Client,
    address: &Address,
    options: &Options,
) -> Result<Differences, Error> {
    let tables = list_tables(source)?;
    options.exemptions.check(|name| tables.iter().any(|table| table.quoted_name == name))?;
    match &options.way_back {
        Some(route) => way_back::rehearse(source, target, address, route),
        None => Ok(Differences::default()),
    }
}

/// Replaces the roles' rights and the settings with those of now, and looks for what else the source
/// has gained that is not in its log.
fn carry(
    address: &Address,
    source: &mut Client,
    progress: &Progress,
    options: &Options,
    target: &mut Transaction<'_>,
) -> Result<Differences, Error> {
    let (roles, created) = (Roles::read(target)?, Progress::load_roles(target)?);
    take_back(&progress.undo, target)?;
    let mut differences = crate::survey(source, target)?;
    let access = Access::with_roles(address, source, target, Occasion::Cutover)?;
    differences.extend(access.carry(target)?.differences);
    differences.warnings.extend(roles.protect(&created, options.existing_roles, source, target)?);
    Ok(differences)
}
