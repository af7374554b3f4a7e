//! Taking backups: one task archives the log, another takes a base now and then, and a third sees
//! that the place keeps them.

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use tidepool_base::{Shortcut, Timestamp};
use tidepool_server::{Amendment, ClusterOptions, Fingerprint, Milestone, Shipped, Terms};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::admission::check_source;
use crate::archive::{Archive, File, KeyOptions, Manifest, Moment, RETRY_PAUSE, Series};
use crate::audit::Audit;
use crate::history::Notes;
use crate::moments::Clock;
use crate::pace::Pace;
use crate::patience::Patience;
use crate::starting::{self, Source, Start};
use crate::target::Target;
use crate::uplink::{Backlog, Unstored};
use crate::{Error, jobs_for, moments, rows};

const SEGMENT_INTERVAL: Duration = Duration::from_secs(1);
/// After a segment this big, the next follows at once.
const BUSY_SEGMENT_BYTES: usize = 8 << 20;
/// How long the next segment waits for the last to be stored. A load waits with it, and so goes at
/// the archive's pace, but the cluster can't keep its logs for much longer.
const ARCHIVE_PATIENCE: Duration = Duration::from_secs(5);
/// A large bucket takes long to list, and the next run must come before the holds lapse.
const LAST_AUDIT_PATIENCE: Duration = Duration::from_secs(2);
const FINGERPRINT_INTERVAL: Duration = Duration::from_secs(2);
const NEWS_INTERVAL: Duration = Duration::from_millis(250);
const LOST_TREE_PAUSE: Duration = Duration::from_secs(10);

#[derive(Clone, clap::Args)]
pub struct BackupOptions {
    /// A directory, or s3://BUCKET/PREFIX with the usual AWS_ variables. It can hold many backups
    #[arg(long, env = "TIDEPOOL_BACKUP_TO")]
    to: String,
    #[command(flatten)]
    key: KeyOptions,
    /// Then go on archiving commits until stopped, so that any later moment can be restored
    #[arg(long, env = "TIDEPOOL_FOLLOW")]
    follow: bool,
    /// With --follow, how often to read all rows again, which keeps a restore short
    #[arg(long, value_name = "TIME", env = "TIDEPOOL_BACKUP_EVERY", default_value = "24h")]
    every: jiff::SignedDuration,
    /// With --follow, how many of those readings to keep, with the commits since [default: all]
    #[arg(long, value_name = "N", env = "TIDEPOOL_BACKUP_KEEP")]
    keep: Option<std::num::NonZeroUsize>,
    /// Memory for commits, compressed, while the archive is out of reach or too slow for them
    #[arg(long, env = "TIDEPOOL_BACKUP_BACKLOG_MIB", default_value_t = 2048)]
    backlog_mib: usize,
    /// With the spool, how much the cluster keeps for this place while the backup is away, in one copy
    #[arg(long, env = "TIDEPOOL_BACKUP_SPOOL_MIB", default_value_t = 256 << 10)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    spool_mib: u32,
    /// Take no backup, but have the cluster keep nothing more for this place
    #[arg(long, env = "TIDEPOOL_BACKUP_RETIRE")]
    pub retire: bool,
    /// The share of busy nodes' time that reading the rows may take. Of idle ones it takes more
    #[arg(long, env = "TIDEPOOL_BACKUP_PERCENT", default_value_t = 10)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=100))]
    percent: u32,
    /// The most rows to read in a second [default: no limit]
    #[arg(long, env = "TIDEPOOL_MIB_PER_SECOND")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    mib_per_second: Option<u32>,
    /// How many pieces to read at once [default: two for each thread of a node, up to 48]
    #[arg(long, value_name = "N", env = "TIDEPOOL_JOBS")]
    jobs: Option<std::num::NonZeroUsize>,
}

impl BackupOptions {
    fn terms(&self) -> Terms {
        let endpoint =
            ["AWS_ENDPOINT", "AWS_ENDPOINT_URL"].map(|it| std::env::var(it).unwrap_or_default());
        let name = match self.to.starts_with("s3://") {
            true => endpoint.concat() + &self.to,
            false => std::path::absolute(&self.to).unwrap_or_default().display().to_string(),
        };
        let place = crc32c::crc32c(name.trim_end_matches('/').as_bytes());
        Terms { place, is_followed: self.follow, budget_bytes: u64::from(self.spool_mib) << 20 }
    }
}

/// How far the log is stored.
#[derive(Clone, Copy)]
struct Archived {
    segments: u64,
    through: Timestamp,
    /// By this run.
    time: Option<jiff::Timestamp>,
}

/// The work on one series.
struct Run<'a> {
    source: &'a Target,
    options: &'a BackupOptions,
    series: Series,
    /// Of its complete bases, but for those that have been found broken.
    manifests: RefCell<Vec<Manifest>>,
    /// The base that a restore of the present would use, unless there is none or it is broken.
    newest: watch::Sender<Option<Manifest>>,
    archived: watch::Sender<Archived>,
    moments: RefCell<Vec<Moment>>,
    /// How far the log must reach for the newest base to be complete, or for a node to stop.
    awaited: watch::Sender<Timestamp>,
    notes: Notes<'a>,
    fingerprints: RefCell<Vec<Fingerprint>>,
    clock: Cell<Option<Clock>>,
    stop: &'a Cell<bool>,
    on_restorable: &'a dyn Fn(&str, jiff::Timestamp),
}

/// Calls `on_restorable` with the name of the series and a time, whenever a base is complete. With
/// `--follow`, it goes on until `stop` is set, and then archives one last segment.
pub async fn backup(
    cluster: ClusterOptions,
    options: &BackupOptions,
    stop: &Rc<Cell<bool>>,
    on_restorable: &dyn Fn(&str, jiff::Timestamp),
) -> Result<(), Error> {
    let mut archive = Archive::open(&options.to, &options.key, true)?;
    archive.outlasts_outages = options.follow;
    let patience = if options.follow { Patience::until(stop) } else { Patience::default() };
    let source = &Target::open(cluster, patience).await?;
    let operator = &*source.operator;
    check_source(source, &archive).await?;
    let terms = Shortcut::Spool.is_on().then(|| options.terms());
    let mut start = starting::first(source, &archive, options.follow, terms.as_ref(), stop).await?;
    while let Some(Start { series, manifests, segments, mut commits, note, fingerprints, clock }) =
        start
    {
        let seat = commits.seat();
        if options.follow && seat.is_none() {
            source.patience.persist(async || note_hold(source, options, true).await).await?;
        }
        let run = Run {
            source,
            options,
            newest: watch::Sender::new(manifests.last().copied()),
            manifests: RefCell::new(manifests),
            notes: Notes::new(operator, &series, note),
            series,
            archived: watch::Sender::new(Archived {
                segments,
                through: commits.archived(),
                time: None,
            }),
            moments: RefCell::default(),
            fingerprints: RefCell::new(fingerprints),
            clock: Cell::new(clock),
            awaited: watch::Sender::default(),
            stop,
            on_restorable,
        };
        let stored = || run.archived.borrow().through;
        let outcome = tokio::select! {
            () = async { seat.expect("it is there").keep_beating(stored).await }, if seat.is_some() => unreachable!(),
            outcome = run.archive_log(&mut commits) => outcome,
            outcome = run.take_bases() => outcome,
            () = moments::note(operator, &run.moments), if options.follow => unreachable!(),
            () = run.keep_fingerprints() => unreachable!(),
            () = run.report(), if options.follow => unreachable!(),
            () = run.keep_nodes_informed(), if options.follow => unreachable!(),
        };
        if options.follow && stop.get() {
            run.inform_nodes(false).await;
            if seat.is_none() && outcome.is_ok() {
                note_hold(source, options, false).await.ok();
            }
        }
        match &commits {
            // Otherwise the holds are left for the next run to take over, until they lapse.
            Source::Held(held) if !options.follow || matches!(outcome, Err(Error::Gap)) => {
                held.release().await
            }
            Source::Held(_) => {}
            Source::Spooled(shipper) if options.follow => shipper.seat.leave(stored()).await,
            Source::Spooled(shipper) => shipper.seat.end().await,
        }
        match outcome {
            Err(Error::Replaced | Error::Rival(_))
                if options.follow && seat.is_some() && stop.get() =>
            {
                return Ok(());
            }
            Err(Error::Gap | Error::Replaced | Error::Rival(_))
                if options.follow && seat.is_some() && !stop.get() => {}
            Err(Error::Gap) if options.follow && !stop.get() => {
                // The holds may have moved on because another run has.
                let next = run.archived.borrow().segments;
                if run.series.last_segment(next).await.is_ok_and(|last| last.is_some()) {
                    return Err(Error::Rival(run.series.name));
                }
                tracing::warn!("starting a new series: {}", Error::Gap);
            }
            outcome => return outcome,
        }
        let starting = async {
            loop {
                match starting::next(source, &archive, terms.as_ref(), stop).await {
                    Err(error) if error.may_pass() && !stop.get() => {
                        tracing::error!(%error, "cannot start a new series; trying again");
                        sleep(RETRY_PAUSE).await;
                    }
                    start => return start,
                }
            }
        };
        // A node that stops meanwhile must know that its commits are not safe. With the spool, it asks the cursor.
        let warning = async {
            loop {
                tell_nodes(source, options, Timestamp::ZERO, true).await;
                sleep(NEWS_INTERVAL).await;
            }
        };
        start = tokio::select! {
            start = starting => start?,
            never = warning, if terms.is_none() => never,
        };
    }
    Ok(())
}

/// After a full stop, only this tells the nodes that there is a backup to wait for.
async fn note_hold(source: &Target, options: &BackupOptions, goes_on: bool) -> Result<(), Error> {
    let hold = Amendment::Hold { place: options.terms().place, goes_on };
    Ok(source.operator.amend_spool(hold).await.map(drop)?)
}

/// Says whether some node is waiting for more.
async fn tell_nodes(
    source: &Target,
    options: &BackupOptions,
    through: Timestamp,
    goes_on: bool,
) -> bool {
    let shipped = Shipped { place: options.terms().place, through, goes_on };
    source.operator.tell_shipped(shipped).await.unwrap_or(false)
}

/// Has the cluster keep nothing more for the place. Says whether it was keeping anything.
pub async fn retire(cluster: ClusterOptions, options: &BackupOptions) -> Result<bool, Error> {
    let source = Target::open(cluster, Patience::default()).await?;
    let archive = match Archive::open(&options.to, &options.key, false) {
        Err(Error::NoBackup(_)) => None,
        archive => Some(archive?),
    };
    let tags = starting::cursors_of(&source, archive.as_ref(), &options.terms()).await?;
    for &tag in &tags {
        let end =
            async || Ok(source.operator.amend_spool(Amendment::End { tag, beats: None }).await?);
        source.patience.persist(end).await?;
    }
    source.patience.persist(async || note_hold(&source, options, false).await).await?;
    Ok(!tags.is_empty())
}

impl Run<'_> {
    /// Returns when it is told to stop. Whatever ends the reading, all that was read is stored first.
    async fn archive_log(&self, commits: &mut Source<'_>) -> Result<(), Error> {
        let backlog = Backlog::default();
        let reading = async {
            let outcome = self.read_segments(commits, &backlog).await;
            backlog.close();
            Ok(outcome)
        };
        tokio::try_join!(reading, self.store_segments(&backlog))?.0?;
        let (newest, Archived { segments, time, .. }) =
            (*self.newest.borrow(), *self.archived.borrow());
        let audit = Audit::new(&self.series, newest.ok_or(Error::Stopped)?);
        timeout(LAST_AUDIT_PATIENCE, audit.check(segments - 1)).await.unwrap_or(Ok(()))?;
        self.note_restorable(time.expect("a last segment has been stored")).await;
        Ok(())
    }

    async fn read_segments(
        &self,
        commits: &mut Source<'_>,
        backlog: &Backlog,
    ) -> Result<(), Error> {
        let (first, mut earlier) = (self.archived.borrow().segments, Vec::new());
        for number in first.. {
            let (began, is_last) = (Instant::now(), self.stop.get());
            // Until a run has read a segment, the series may be a clone's, and must get no note.
            if is_last && number > first {
                self.notes.write().await;
            }
            let (mut segment, reading) =
                commits.next_segment(&self.notes, &self.source.patience).await?;
            let is_covered = |moment: &mut Moment| moment.snapshot <= segment.through;
            let mut own = Vec::from_iter(self.moments.borrow_mut().extract_if(.., is_covered));
            own.retain(|moment| moment.snapshot >= segment.after);
            let next = self.moments.borrow().first().copied();
            moments::keep_those_in_holes(
                &mut segment.moments,
                [&earlier[..], &own, next.as_slice()].concat(),
            );
            segment.moments.extend(&own);
            earlier = if own.is_empty() { earlier } else { own };
            segment.moments.sort_by_key(|moment| moment.snapshot);
            segment.holds.take_if(|_| !self.options.follow);
            segment.fingerprints.clone_from(&self.fingerprints.borrow());
            let shown = if reading.has_caught_up { segment.time } else { segment.until };
            self.clock.update(|clock| Some(clock?.showing(shown).showing(segment.until)));
            segment.clock = self.clock.get();
            let (through, time) = (segment.through, segment.time);
            let file = self.series.seal_segment(number, segment).await;
            backlog.push(Unstored { file, through, time });
            if is_last && reading.has_caught_up {
                break;
            }
            self.await_room(commits, backlog).await?;
            // The logs are held for this segment until the next begins, and a load waits for that.
            if reading.has_caught_up && reading.log_bytes < BUSY_SEGMENT_BYTES {
                let mut awaited = self.awaited.subscribe();
                timeout_at(began + SEGMENT_INTERVAL, awaited.wait_for(|&it| it > through))
                    .await
                    .ok();
            }
        }
        Ok(())
    }

    async fn await_room(&self, commits: &mut Source<'_>, backlog: &Backlog) -> Result<(), Error> {
        if timeout(ARCHIVE_PATIENCE, backlog.shrunk_to(0)).await.is_ok() {
            return Ok(());
        }
        let Source::Held(held) = commits else {
            tracing::warn!("the archive is behind, so commits wait in the cluster's spool");
            backlog.shrunk_to(0).await;
            return Ok(());
        };
        let backlog_kib = backlog.size_bytes() >> 10;
        tracing::warn!(backlog_kib, "the archive is behind, so commits wait in memory");
        backlog.shrunk_to(self.options.backlog_mib.saturating_mul(1 << 20)).await;
        if backlog.size_bytes() > 0 {
            self.source.patience.persist(async || held.change_holder().await).await?;
        }
        Ok(())
    }

    async fn store_segments(&self, backlog: &Backlog) -> Result<(), Error> {
        while let Some(Unstored { file, through, time }) = backlog.first().await {
            let segments = self.archived.borrow().segments;
            if let Some(last) = segments.checked_sub(1) {
                // Written beneath a mount point, it would leave a hole.
                self.series.await_directory(File::Log(last)).await;
            }
            self.series.write(&file).await?;
            backlog.remove_first();
            self.archived.send_replace(Archived {
                segments: segments + 1,
                through,
                time: Some(time),
            });
        }
        Ok(())
    }

    /// Runs for ever. A node that is stopping waits for its commits to be stored, so the next segment is then cut at once.
    async fn keep_nodes_informed(&self) {
        let mut archived = self.archived.subscribe();
        loop {
            let Archived { through, .. } = *archived.borrow_and_update();
            if self.inform_nodes(true).await && self.newest.borrow().is_some() {
                self.awaited.send_modify(|it| *it = Timestamp(through.0 + 1).max(*it));
            }
            timeout(NEWS_INTERVAL, archived.changed()).await.ok();
        }
    }

    /// Without a base, no commit is safe.
    async fn inform_nodes(&self, goes_on: bool) -> bool {
        let has_base = self.newest.borrow().is_some();
        let through = if has_base { self.archived.borrow().through } else { Timestamp::ZERO };
        tell_nodes(self.source, self.options, through, goes_on).await
    }

    /// Runs for ever, so that segments say where the stores are now.
    async fn keep_fingerprints(&self) {
        loop {
            sleep(FINGERPRINT_INTERVAL).await;
            let present = self.source.operator.fingerprints().await;
            if !present.is_empty() {
                self.fingerprints.replace(present);
            }
        }
    }

    async fn note_restorable(&self, time: jiff::Timestamp) {
        self.source.operator.note(Milestone::Restorable, crate::system_time(time)).await;
    }

    /// Runs for ever. Tells the status how far the newest base can be restored, or has it replaced.
    async fn report(&self) {
        let mut newest = self.newest.subscribe();
        let mut is_inherited = newest.borrow().is_some();
        loop {
            let base =
                newest.wait_for(Option::is_some).await.expect("the sender is here").expect("it is");
            let loss = tokio::select! {
                biased;
                _ = newest.changed() => None,
                loss = self.watch(base, is_inherited) => Some(loss),
            };
            is_inherited = false;
            if let Some(error) = loss {
                tracing::error!(%error, "the archive cannot be restored, so all rows are read again");
                self.manifests.borrow_mut().pop();
                self.newest.send_replace(None);
                self.source.operator.forget(Milestone::Restorable).await;
            }
        }
    }

    /// Returns what the place has lost of a base, or of the log since.
    async fn watch(&self, base: Manifest, mut is_unannounced: bool) -> Error {
        let (audit, mut archived) = (Audit::new(&self.series, base), self.archived.subscribe());
        let last_segment = || self.archived.borrow().segments - 1;
        let reporting = async {
            audit.patiently(async || audit.check(last_segment()).await).await?;
            loop {
                let stored = *archived.borrow_and_update();
                if let Some(time) = stored.time {
                    audit.patiently(async || audit.check_manifest().await).await?;
                    self.note_restorable(time).await;
                    if std::mem::take(&mut is_unannounced) {
                        (self.on_restorable)(&self.series.name, time);
                    }
                }
                archived.changed().await.expect("the sender is here");
            }
        };
        let Err(loss): Result<Infallible, _> = tokio::select! {
            loss = reporting => loss,
            loss = audit.keep_listing(last_segment) => loss,
            loss = audit.keep_reading(last_segment) => loss,
        };
        loss
    }

    /// With `--follow`, it never returns but for an error.
    async fn take_bases(&self) -> Result<(), Error> {
        let (mut archived, mut newest) = (self.archived.subscribe(), self.newest.subscribe());
        let mut last_tried = None;
        loop {
            let last = *newest.borrow();
            if let Some(Manifest { began, .. }) = last {
                // A time in the future is from a wrong clock.
                let age = began.duration_until(jiff::Timestamp::now());
                let left = self.options.every - age.max(jiff::SignedDuration::ZERO);
                timeout(left.try_into().unwrap_or_default(), newest.wait_for(Option::is_none))
                    .await
                    .ok();
            }
            // An earlier run may have left the rows of a base at the segment where it stopped.
            let is_fresh = |it: &Archived| {
                (it.segments == 0 || it.time.is_some()) && Some(it.segments) > last_tried
            };
            let start = *archived.wait_for(is_fresh).await.expect("the sender is here");
            last_tried = Some(start.segments);
            let time = match self.take_base(start).await {
                Err(error) if error.is_loss() && self.options.follow => {
                    tracing::error!(%error, "the place has lost a part of the new rows, so they are read again");
                    continue;
                }
                // The log is archived meanwhile, so an earlier base stays of use.
                Err(Error::LostTree { tree, .. }) if self.options.follow => {
                    while let Err(error) = rows::expect_unnamed(self.source, &[tree]).await {
                        tracing::error!(%error, "the rows cannot be read");
                        sleep(LOST_TREE_PAUSE).await;
                    }
                    continue;
                }
                time => time?,
            };
            self.note_restorable(time).await;
            (self.on_restorable)(&self.series.name, time);
            if !self.options.follow {
                return Ok(());
            }
            let count = self.manifests.borrow().len();
            if let Some(surplus @ 1..) =
                self.options.keep.and_then(|keep| count.checked_sub(keep.get()))
            {
                self.manifests.borrow_mut().drain(..surplus);
                let first_kept = self.manifests.borrow()[0].base;
                if let Err(error) = self.series.prune(first_kept).await {
                    tracing::warn!(%error, "could not delete old backups");
                }
            }
        }
    }

    /// Returns the first time to which it can be restored.
    async fn take_base(&self, start: Archived) -> Result<jiff::Timestamp, Error> {
        let (began, BackupOptions { percent, mib_per_second, jobs, .. }) =
            (jiff::Timestamp::now(), self.options);
        let shards = self
            .source
            .patience
            .persist(async || Ok(self.source.operator.view().await?))
            .await?
            .members
            .len();
        let jobs = jobs_for(shards, *jobs);
        let (base, pace) = (start.segments, Pace::new(jobs, shards, *percent, *mib_per_second));
        self.notes.write().await;
        let rows = tokio::select! {
            rows = rows::copy(self.source, &self.series, base, jobs, &pace) => rows?,
            () = pace.adapt(self.source.operator.options()) => unreachable!(),
        };
        self.awaited.send_modify(|it| *it = rows.newest_snapshot.max(*it));
        let mut archived = self.archived.subscribe();
        let covers = |it: &Archived| it.segments > base && it.through >= rows.newest_snapshot;
        let end = *archived.wait_for(covers).await.expect("the sender is here");
        let manifest = Manifest {
            base,
            start: start.through,
            began,
            row_files: rows.files,
            first_restorable: end.segments - 1,
        };
        let audit = Audit::new(&self.series, manifest);
        audit.patiently(async || audit.check_list(manifest.first_restorable).await).await?;
        self.series.write(&self.series.seal(File::Manifest { base }, manifest).await).await?;
        audit.patiently(async || audit.check_manifest().await).await?;
        self.manifests.borrow_mut().push(manifest);
        self.newest.send_replace(Some(manifest));
        Ok(end.time.expect("a segment has been stored since the start"))
    }
}
