//! Taking backups: one task archives the log, another takes a base now and then, and a third sees
//! that the place keeps them.

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use tidepool_base::{Epoch, Incarnation, Timestamp};
use tidepool_server::{Amendment, ClusterOptions, Fingerprint, Milestone, Shipped, Terms};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::admission::check_source;
use crate::archive::{Archive, File, KeyOptions, Manifest, Moment, RETRY_PAUSE, Segment, Series};
use crate::audit::Audit;
use crate::belonging::{Cursors, MOUNT_PATIENCE};
use crate::history::Notes;
use crate::moments::Clock;
use crate::pace::Pace;
use crate::pairing::{Pairing, Reign};
use crate::patience::Patience;
use crate::roles::{News, Site};
use crate::shipping::Shipper;
use crate::starting::{self, Start};
use crate::stepping_down::HANDOVER_KEY;
use crate::target::{Position, Stage, Target};
use crate::{Error, StandbyOptions, jobs_for, moments, rows, survey};

const SEGMENT_INTERVAL: Duration = Duration::from_secs(1);
/// After a segment this big, the next follows at once.
const BUSY_SEGMENT_BYTES: usize = 8 << 20;
/// After this long without the place having taken a segment, the log says so.
const ARCHIVE_PATIENCE: Duration = Duration::from_secs(5);
/// A large bucket takes long to list.
const LAST_AUDIT_PATIENCE: Duration = Duration::from_secs(2);
const FINGERPRINT_INTERVAL: Duration = Duration::from_secs(2);
const NEWS_INTERVAL: Duration = Duration::from_millis(250);
const LOST_TREE_PAUSE: Duration = Duration::from_secs(10);

#[derive(Clone, clap::Parser)]
pub struct BackupOptions {
    /// A directory, or s3://BUCKET/PREFIX with the usual AWS_ variables. It can hold many backups
    #[arg(long, value_name = "REPOSITORY", env = "TIDEPOOL_BACKUP_TO")]
    to: String,
    #[command(flatten)]
    key: KeyOptions,
    /// Then go on archiving commits until stopped, so that any later moment can be restored
    #[arg(long, env = "TIDEPOOL_FOLLOW")]
    follow: bool,
    /// With --follow, pair this site with the standbys that are given it too
    #[arg(long, env = "TIDEPOOL_BACKUP_PAIRED")]
    paired: bool,
    /// With --follow, how often to take a new base backup, which keeps a restore short
    #[arg(long, value_name = "TIME", env = "TIDEPOOL_BACKUP_EVERY", default_value = "24h")]
    every: jiff::SignedDuration,
    /// With --follow, how many base backups to keep, with the commits since [default: all]
    #[arg(long, value_name = "N", env = "TIDEPOOL_BACKUP_KEEP")]
    keep: Option<std::num::NonZeroUsize>,
    /// How much the cluster keeps for this repository while the backup is away or behind, in one copy
    #[arg(long, alias = "backlog-mib", env = "TIDEPOOL_BACKUP_SPOOL_MIB", default_value_t = 256 << 10)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    spool_mib: u32,
    /// Take no backup, but have the cluster keep nothing more for this repository
    #[arg(long, env = "TIDEPOOL_BACKUP_RETIRE")]
    pub retire: bool,
    /// With --retire, end the site's pairing even if this is not its repository, as when that is lost
    #[arg(long, env = "TIDEPOOL_BACKUP_UNPAIR", requires = "retire")]
    unpair: bool,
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
    /// For when a paired standby has taken over. The rest comes from the environment.
    pub(crate) fn usual(place: &str, key: KeyOptions) -> BackupOptions {
        let parsed =
            <BackupOptions as clap::Parser>::parse_from(["backup", &format!("--to={place}")]);
        BackupOptions { key, follow: true, ..parsed }
    }

    pub(crate) fn terms(&self) -> Terms {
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
pub(crate) struct Archived {
    segments: u64,
    pub through: Timestamp,
    /// In which this run read the last segment.
    pub epoch: Option<Epoch>,
    /// By this run.
    time: Option<jiff::Timestamp>,
}

/// The work on one series.
pub(crate) struct Run<'a> {
    pub site: &'a Site<'a>,
    pub source: &'a Target,
    options: &'a BackupOptions,
    pub series: Series,
    tag: u32,
    /// Of its complete bases, but for those that have been found broken.
    manifests: RefCell<Vec<Manifest>>,
    /// The base that a restore of the present would use, unless there is none or it is broken.
    newest: watch::Sender<Option<Manifest>>,
    pub archived: watch::Sender<Archived>,
    moments: RefCell<Vec<Moment>>,
    /// How far the log must reach for the newest base to be complete, or for a node to stop.
    awaited: watch::Sender<Timestamp>,
    notes: Notes<'a>,
    fingerprints: RefCell<Vec<Fingerprint>>,
    clock: Cell<Option<Clock>>,
    pairing: Option<Pairing>,
    /// The turn that closed the site, once no client can commit anything more.
    pub fenced: Cell<Option<u64>>,
    /// Of the standby that was last found ready.
    pub heirs_newest: Cell<Incarnation>,
}

/// With `--follow`, it goes on until `stop` is set, and then archives one last segment.
pub async fn backup(
    cluster: ClusterOptions,
    options: &BackupOptions,
    stop: &Rc<Cell<bool>>,
    announce: &dyn Fn(News),
) -> Result<(), Error> {
    options.key.expect_apart_from(&cluster.secret_file)?;
    let mut archive = Archive::open(&options.to, &options.key, true)?;
    archive.outlasts_outages = options.follow;
    let patience = if options.follow { Patience::until(stop) } else { Patience::default() };
    let (target, archive) = (&Target::open(cluster, patience).await?, &archive);
    if options.paired && options.follow {
        Pairing::expect_no_other(target, archive).await?;
    }
    let site = Site { target, archive, stop, announce };
    let is_paired = async || {
        Ok::<_, Error>(options.follow && Pairing::through(target, archive).await?.is_some())
    };
    if !is_paired().await? {
        // It may become paired as it runs.
        match site.ship(options).await {
            Err(Error::IsCopying) if is_paired().await? => {}
            Err(error) if error.is_of_successor() && is_paired().await? => {}
            outcome => return outcome,
        }
    }
    site.serve(options, &StandbyOptions::usual(&options.to, options.key.clone())).await
}

pub(crate) async fn ship(site: &Site<'_>, options: &BackupOptions) -> Result<(), Error> {
    let Site { target: source, archive, stop, .. } = *site;
    let operator = &*source.operator;
    check_source(source, archive).await?;
    let terms = options.terms();
    let mut start = starting::next(source, archive, &terms, stop).await?;
    while let Some(Start { series, manifests, segments, mut shipper, note, fingerprints, clock }) =
        start
    {
        let seat = shipper.seat;
        if options.paired && options.follow && Pairing::of(source).await?.is_none() {
            Pairing::make(source, archive, &series).await?;
        }
        let pairing = Pairing::through(source, archive).await?.filter(|_| options.follow);
        if segments > 0 {
            series.settle(segments - 1, shipper.archived, options.follow).await;
        }
        let run = Run {
            site,
            source,
            options,
            tag: shipper.tag().0,
            newest: watch::Sender::new(manifests.last().copied()),
            manifests: RefCell::new(manifests),
            notes: Notes::new(operator, &series, note),
            series,
            archived: watch::Sender::new(Archived {
                segments,
                through: shipper.archived,
                epoch: None,
                time: None,
            }),
            moments: RefCell::default(),
            fingerprints: RefCell::new(fingerprints),
            clock: Cell::new(clock),
            awaited: watch::Sender::default(),
            pairing,
            fenced: Cell::default(),
            heirs_newest: Cell::default(),
        };
        let stored = || run.archived.borrow().through;
        let outcome = tokio::select! {
            () = seat.keep_beating(stored) => unreachable!(),
            outcome = run.archive_log(&mut shipper) => outcome,
            outcome = run.take_bases() => outcome,
            error = async { run.watch_sites(pairing.expect("it is there")).await }, if pairing.is_some() => Err(error),
            error = run.watch_volume(&terms, segments == 0), if options.follow => Err(error),
            () = moments::note(operator, &run.moments), if options.follow => unreachable!(),
            () = run.keep_fingerprints() => unreachable!(),
            () = run.report(), if options.follow => unreachable!(),
            () = run.keep_nodes_informed(), if options.follow => unreachable!(),
        };
        archive.unsettle();
        if options.follow && stop.get() {
            run.inform_nodes(false).await;
        }
        if options.follow {
            seat.leave(stored()).await
        } else {
            seat.end().await
        }
        match outcome {
            Err(Error::Replaced | Error::Rival(_)) if options.follow && stop.get() => return Ok(()),
            Err(Error::Gap | Error::Replaced | Error::Rival(_) | Error::VolumeAway(_))
                if options.follow && !stop.get() => {}
            outcome => return outcome,
        }
        start = loop {
            match starting::next(source, archive, &terms, stop).await {
                Err(error) if error.may_pass() && !stop.get() => {
                    tracing::error!(%error, "cannot go on with the archive; trying again");
                    sleep(RETRY_PAUSE).await;
                }
                start => break start?,
            }
        };
    }
    Ok(())
}

/// Has the cluster keep nothing more for the place. Says whether it was keeping anything.
pub async fn retire(cluster: ClusterOptions, options: &BackupOptions) -> Result<bool, Error> {
    let source = Target::open(cluster, Patience::default()).await?;
    let archive = match Archive::open(&options.to, &options.key, false) {
        Err(Error::NoBackup(_)) => None,
        archive => Some(archive?),
    };
    let mut cursors = Cursors::settled(&source, archive.as_ref(), &options.terms()).await?;
    let tags = cursors.retirable(&source).await?;
    let pairing = match &archive {
        Some(archive) if cursors.is_old_copy || is_behind_standby(&source, archive).await? => None,
        Some(archive) => Pairing::through(&source, archive).await?.map(|it| (it, archive)),
        None => None,
    };
    // Unpaired, it could be promoted beside the site that follows its handover.
    if let Some((pairing, archive)) = pairing.filter(|_| !options.unpair)
        && (source.load::<bool>(HANDOVER_KEY).await?.is_some()
            || matches!(source.state().await?.map(|it| it.stage), Some(Stage::Closing)))
        && pairing.expect_no_successor(archive).await.is_ok()
    {
        return Err(Error::NoFirstSite);
    }
    // Only its pairing keeps a site that has been replaced closed, until it is deposed.
    if let Some((pairing, archive)) = pairing
        && !matches!(source.state().await?.map(|it| it.stage), Some(Stage::Deposed { .. }))
        && Pairing::expect_original(&source).await.is_ok()
    {
        match pairing.look_out(&source, archive).await {
            Err(Error::Deposed) => return Err(Error::Deposed),
            Err(error) if !options.unpair && !matches!(error, Error::IsCopying) => {
                return Err(error);
            }
            _ => {}
        }
    }
    for &tag in &tags {
        let end =
            async || Ok(source.operator.amend_spool(Amendment::End { tag, beats: None }).await?);
        source.patience.persist(end).await?;
    }
    if options.unpair || pairing.is_some() {
        Pairing::end(&source, archive.as_ref()).await?;
    }
    Ok(!tags.is_empty())
}

/// Whether the cluster is a standby that has applied more than the place has.
async fn is_behind_standby(target: &Target, archive: &Archive) -> Result<bool, Error> {
    let Some(Stage::Following(position)) = target.state().await?.map(|it| it.stage) else {
        return Ok(false);
    };
    Ok(survey::all(archive).await?.iter().all(|it| it.reach().1 < position.through))
}

impl Run<'_> {
    /// Runs until the directory lacks the series, and that is not to be waited for: it shows another place, or has been retired.
    async fn watch_volume(&self, terms: &Terms, has_begun_series: bool) -> Error {
        let (archive, mut complained) = (self.site.archive, Instant::now());
        loop {
            sleep(RETRY_PAUSE).await;
            let Err(error) = archive.expect_volume().await else {
                complained = Instant::now();
                continue;
            };
            let Ok(cursors) = Cursors::of(self.source, Some(archive), terms).await else {
                continue;
            };
            if archive.expect_volume().await.is_ok() {
                continue;
            } else if self.site.stop.get() && complained.elapsed() > MOUNT_PATIENCE {
                return error;
            } else if !cursors.awaits_volume_of(self.tag) {
                // It was begun beneath the mount point of a place that another machine was writing to.
                if has_begun_series && cursors.has_own() {
                    let end = Amendment::End { tag: self.tag, beats: None };
                    self.source.operator.amend_spool(end).await.ok();
                }
                return error;
            } else if complained.elapsed() > MOUNT_PATIENCE {
                tracing::error!(%error, "waiting for it");
                complained = Instant::now();
            }
        }
    }

    /// Returns when it is told to stop.
    async fn archive_log(&self, shipper: &mut Shipper<'_>) -> Result<(), Error> {
        self.ship_segments(shipper).await?;
        let (newest, Archived { segments, time, .. }) =
            (*self.newest.borrow(), *self.archived.borrow());
        let audit = Audit::new(&self.series, newest.ok_or(Error::Stopped)?);
        timeout(LAST_AUDIT_PATIENCE, audit.check(segments - 1)).await.unwrap_or(Ok(()))?;
        self.note_restorable(time.expect("a last segment has been stored")).await;
        Ok(())
    }

    async fn ship_segments(&self, shipper: &mut Shipper<'_>) -> Result<(), Error> {
        let (first, mut earlier) = (self.archived.borrow().segments, Vec::new());
        for number in first.. {
            let (began, is_last) = (Instant::now(), self.site.stop.get());
            let fenced = self.fenced.get();
            // Until a run has read a segment, the series may be a clone's, and must get no note.
            if is_last && number > first {
                self.notes.write().await;
            }
            let (mut segment, log_bytes) =
                shipper.next_segment(&self.notes, &self.source.patience).await?;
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
            segment.pledge.take_if(|_| !self.options.follow);
            segment.fingerprints.clone_from(&self.fingerprints.borrow());
            let shown = if segment.is_behind { segment.until } else { segment.time };
            self.clock.update(|clock| Some(clock?.showing(shown).showing(segment.until)));
            segment.clock = self.clock.get();
            let (through, has_caught_up) = (segment.through, !segment.is_behind);
            segment.reign = self.pairing.map(|it| Reign { term: it.term, event: None });
            let end = Position {
                series: self.series.name.clone(),
                next_segment: number + 1,
                through,
                time: segment.time,
                until: segment.until,
                newest_incarnation: segment.newest_incarnation,
                listed: Default::default(),
            };
            self.store(number, segment, shipper.epoch).await?;
            if let Some(turn) = fenced.filter(|_| has_caught_up)
                && self.demote(turn, end).await?
            {
                return Err(Error::IsCopying);
            }
            if is_last && has_caught_up {
                break;
            }
            // The logs are kept for this segment until the next begins, and a load waits for that.
            if has_caught_up && log_bytes < BUSY_SEGMENT_BYTES && self.fenced.get().is_none() {
                let mut awaited = self.awaited.subscribe();
                timeout_at(began + SEGMENT_INTERVAL, awaited.wait_for(|&it| it > through))
                    .await
                    .ok();
            }
        }
        Ok(())
    }

    async fn store(
        &self,
        number: u64,
        segment: Segment,
        epoch: Option<Epoch>,
    ) -> Result<(), Error> {
        let (through, time) = (segment.through, Some(segment.time));
        let file = self.series.seal_segment(number, segment).await;
        let mut storing = std::pin::pin!(self.series.write(&file));
        match timeout(ARCHIVE_PATIENCE, &mut storing).await {
            Ok(outcome) => outcome?,
            Err(_) => {
                tracing::warn!("the archive is behind, so commits wait in the cluster's spool");
                storing.await?
            }
        }
        self.series.settle(number, through, self.options.follow).await;
        self.archived.send_replace(Archived { segments: number + 1, through, epoch, time });
        Ok(())
    }

    /// Has the next segment cut at once, unless the log reaches that far.
    pub fn await_segment(&self, through: Timestamp) {
        self.awaited.send_modify(|it| *it = through.max(*it));
    }

    /// Runs for ever. A node that is stopping waits for its commits to be stored, so the next segment is then cut at once.
    async fn keep_nodes_informed(&self) {
        let mut archived = self.archived.subscribe();
        loop {
            let Archived { through, .. } = *archived.borrow_and_update();
            if self.inform_nodes(true).await && self.newest.borrow().is_some() {
                self.await_segment(Timestamp(through.0 + 1));
            }
            timeout(NEWS_INTERVAL, archived.changed()).await.ok();
        }
    }

    /// Says whether some node is waiting for more. Without a base, no commit is safe.
    async fn inform_nodes(&self, goes_on: bool) -> bool {
        let has_base = self.newest.borrow().is_some();
        let through = if has_base { self.archived.borrow().through } else { Timestamp::ZERO };
        let shipped = Shipped { tag: self.tag, through, goes_on };
        self.source.operator.tell_shipped(shipped).await.unwrap_or(false)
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
                        (self.site.announce)(News::Restorable { series: &self.series.name, time });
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
                    tracing::error!(%error, "the repository has lost a part of the new rows, so they are read again");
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
            (self.site.announce)(News::Restorable { series: &self.series.name, time });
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
            () = pace.adapt(&self.source.operator) => unreachable!(),
        };
        self.await_segment(rows.newest_snapshot);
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
        let file = self.series.seal(File::Manifest { base }, (manifest, rows.contents)).await;
        self.series.write(&file).await?;
        audit.patiently(async || audit.check_manifest().await).await?;
        self.manifests.borrow_mut().push(manifest);
        self.newest.send_replace(Some(manifest));
        Ok(end.time.expect("a segment has been stored since the start"))
    }
}
