//! Taking a backup: rows and commit records, side by side.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use tidepool_base::{Key, Timestamp, TreeId};
use tidepool_server::{ClusterOptions, Operator, progress_bar};
use tokio::time::{Instant, sleep, sleep_until};

use crate::Error;
use crate::archive::{Archive, File, Manifest, Moment, Series};
use crate::commits::Commits;

/// More members than this don't dilute the cost: most transactions then wait for the busy one.
const MAX_SHARERS: usize = 4;
const ROW_FILE_BYTES: usize = 16 << 20;
const SEGMENT_INTERVAL: Duration = Duration::from_secs(1);
/// After a segment this big, the next follows at once.
const BUSY_SEGMENT_BYTES: usize = 8 << 20;
const MOMENT_INTERVAL: Duration = Duration::from_millis(20);
/// How long the cluster may be unable to answer before a backup fails.
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Clone, clap::Args)]
pub struct BackupOptions {
    /// A directory, or s3://BUCKET/PREFIX with the usual AWS_ variables. It can hold many backups
    #[arg(long, env = "TIDEPOOL_BACKUP_TO")]
    to: String,
    /// Then go on archiving commits until stopped, so that any later moment can be restored
    #[arg(long, env = "TIDEPOOL_FOLLOW")]
    follow: bool,
    /// The most of the nodes' time that reading the rows may take, in percent
    #[arg(long, env = "TIDEPOOL_BACKUP_PERCENT", default_value_t = 10)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=100))]
    percent: u32,
    /// The most rows to read in a second
    #[arg(long, env = "TIDEPOOL_MIB_PER_SECOND", default_value_t = 200)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    mib_per_second: u32,
}

/// Calls `on_restorable` with the name and time of each series as it becomes complete. With
/// `--follow`, it goes on until `stop` is set, and then archives one last segment.
pub async fn backup(
    cluster: ClusterOptions,
    options: &BackupOptions,
    stop: &Cell<bool>,
    mut on_restorable: impl FnMut(&str, jiff::Timestamp),
) -> Result<(), Error> {
    let (operator, archive) = (Operator::new(cluster)?, Archive::open(&options.to, true)?);
    // If nothing answers now, the addresses are more likely wrong than the cluster briefly down.
    operator.view().await?;
    loop {
        let mut commits = persist(async || Ok(Commits::hold(&operator).await?)).await?;
        let series = archive.new_series();
        let outcome = async {
            let (start, trees) = persist(async || Ok(operator.inventory().await?)).await?;
            commits.archived = start;
            let rows = Cell::new(None);
            let copying = async {
                rows.set(Some(copy_rows(&operator, &series, trees, options, stop).await?));
                Ok(())
            };
            let on_restorable = |time| on_restorable(&series.name, time);
            let moments = RefCell::default();
            let logging =
                archive_log(&mut commits, &series, &rows, &moments, options, stop, on_restorable);
            tokio::select! {
                outcome = async { tokio::try_join!(copying, logging) } => outcome.map(drop),
                () = note_moments(&operator, &moments), if options.follow => unreachable!(),
            }
        }
        .await;
        commits.release().await;
        match outcome {
            Err(Error::Gap) if options.follow && !stop.get() => {
                tracing::warn!("starting a new backup: {}", Error::Gap);
            }
            outcome => return outcome,
        }
    }
}

#[derive(Clone, Copy)]
struct CopiedRows {
    files: u64,
    newest_snapshot: Timestamp,
}

async fn copy_rows(
    operator: &Operator,
    series: &Series,
    trees: BTreeMap<TreeId, String>,
    options: &BackupOptions,
    stop: &Cell<bool>,
) -> Result<CopiedRows, Error> {
    let progress = progress_bar("{spinner} {bytes} of rows, {bytes_per_sec}: {wide_msg}", "bytes");
    let mut copied = CopiedRows { files: 0, newest_snapshot: Timestamp::ZERO };
    // One piece is read at a time. Even if that keeps a node busy throughout, this bounds the cost.
    let members = persist(async || Ok(operator.view().await?)).await?.members.len();
    let stretch = 100.0 / (f64::from(options.percent) * members.clamp(1, MAX_SHARERS) as f64);
    let (mut pieces, mut unwritten_bytes) = (Vec::new(), 0);
    for (tree, name) in trees {
        progress.set_message(name);
        let mut next = Some(Key::new());
        while let Some(start) = next.take() {
            if stop.get() {
                return Err(Error::Stopped);
            }
            let began = Instant::now();
            let scanned = persist(async || Ok(operator.scan(tree, start.clone()).await?)).await?;
            let Some(piece) = scanned else { break };
            let (bytes, took) = (piece.rows.size_bytes(), began.elapsed().min(SEGMENT_INTERVAL));
            next.clone_from(&piece.next);
            copied.newest_snapshot = copied.newest_snapshot.max(piece.snapshot);
            pieces.push(piece);
            unwritten_bytes += bytes;
            if unwritten_bytes >= ROW_FILE_BYTES {
                series.write(File::Rows(copied.files), &std::mem::take(&mut pieces)).await?;
                (copied.files, unwritten_bytes) = (copied.files + 1, 0);
            }
            progress.inc(bytes as u64);
            let share = bytes as f64 / (f64::from(options.mib_per_second) * f64::from(1 << 20));
            sleep_until(began + Duration::from_secs_f64(share).max(took.mul_f64(stretch))).await;
        }
    }
    series.write(File::Rows(copied.files), &pieces).await?;
    progress.abandon_with_message("done");
    Ok(CopiedRows { files: copied.files + 1, ..copied })
}

/// Writes the manifest too, after the first segment that is newer than all `rows`.
async fn archive_log(
    commits: &mut Commits<'_>,
    series: &Series,
    rows: &Cell<Option<CopiedRows>>,
    moments: &RefCell<Vec<Moment>>,
    options: &BackupOptions,
    stop: &Cell<bool>,
    mut on_restorable: impl FnMut(jiff::Timestamp),
) -> Result<(), Error> {
    let (start, mut is_restorable) = (commits.archived, false);
    for number in 0.. {
        let (began, is_last) = (Instant::now(), stop.get() || !options.follow);
        let mut segment = persist(async || commits.next_segment().await).await?;
        let is_covered = |moment: &mut Moment| moment.snapshot <= segment.through;
        segment.moments = moments.borrow_mut().extract_if(.., is_covered).collect();
        segment.moments.retain(|moment| moment.snapshot >= segment.after);
        let bytes = series.write(File::Log(number), &segment).await?;
        if !is_restorable
            && let Some(rows) = rows.get().filter(|rows| rows.newest_snapshot <= segment.through)
        {
            let manifest = Manifest { start, row_files: rows.files, first_restorable: number };
            series.write(File::Manifest, &manifest).await?;
            on_restorable(segment.time);
            is_restorable = true;
        }
        if is_restorable && is_last {
            break;
        }
        // The logs are held for this segment until the next begins, and a load waits for that.
        if bytes < BUSY_SEGMENT_BYTES {
            sleep_until(began + SEGMENT_INTERVAL).await;
        }
    }
    Ok(())
}

/// Commits carry no time of day. This keeps asking where they have got to, for ever.
async fn note_moments(operator: &Operator, moments: &RefCell<Vec<Moment>>) {
    loop {
        let asked = jiff::Timestamp::now();
        if let Ok(snapshot) = operator.snapshot().await {
            moments.borrow_mut().push(Moment { asked, answered: jiff::Timestamp::now(), snapshot });
        }
        sleep(MOMENT_INTERVAL).await;
    }
}

/// Repeats a question to the cluster through a recovery.
pub(crate) async fn persist<T>(mut ask: impl AsyncFnMut() -> Result<T, Error>) -> Result<T, Error> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match ask().await {
            Err(Error::Cluster(_)) if Instant::now() < deadline => {
                sleep(SEGMENT_INTERVAL / 10).await
            }
            outcome => return outcome,
        }
    }
}
