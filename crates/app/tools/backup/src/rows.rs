//! Reading every row of a cluster, many ranges at once.
//!
//! Nothing knows beforehand how a tree's keys are spread. So each tree starts as one range, and while
//! some job is idle, a busy one gives away the upper half of what it has left: from midway between its
//! next key and its last.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::try_join_all;
use indicatif::ProgressBar;
use tidepool_base::{Key, KeyRange, Timestamp, TreeId};
use tidepool_catalog::RESTORE_STATE;
use tidepool_server::{Operator, Piece, progress_bar};
use tokio::time::{Instant, sleep};

use crate::archive::{File, Series};
use crate::pace::Pace;
use crate::patience::Patience;
use crate::selection::Contents;
use crate::target::Target;
use crate::uplink::Window;
use crate::{Error, history};

const ROW_FILE_BYTES: usize = 8 << 20;
const IDLE_POLL: Duration = Duration::from_millis(5);

pub(crate) struct CopiedRows {
    pub files: u64,
    pub contents: Contents,
    pub newest_snapshot: Timestamp,
}

struct Copying<'a> {
    operator: &'a Arc<Operator>,
    patience: &'a Patience,
    series: &'a Series,
    base: u64,
    pace: &'a Pace,
    window: Window,
    names: BTreeMap<TreeId, String>,
    untaken: RefCell<VecDeque<(TreeId, KeyRange)>>,
    /// The trees that were found freed.
    dropped: RefCell<Vec<TreeId>>,
    jobs: usize,
    busy_jobs: Cell<usize>,
    files: Cell<u64>,
    contents: RefCell<Contents>,
    progress: ProgressBar,
}

pub(crate) async fn copy(
    source: &Target,
    series: &Series,
    base: u64,
    jobs: usize,
    pace: &Pace,
) -> Result<CopiedRows, Error> {
    let Target { operator, patience, .. } = source;
    // A read does not wait for intents that are on their way to its page. By now, those from before the log have arrived.
    patience.persist(async || Ok(operator.mark().await?)).await?;
    let mut names = patience.persist(async || Ok(operator.inventory().await?)).await?.names;
    let whole = names.keys().map(|&tree| (tree, KeyRange::default()));
    let untaken = RefCell::new(whole.chain([(RESTORE_STATE, history::range())]).collect());
    names.insert(RESTORE_STATE, "the notes of backups".into());
    let copying = Copying {
        operator,
        patience,
        series,
        base,
        pace,
        window: Window::new(),
        untaken,
        names,
        dropped: RefCell::default(),
        jobs,
        busy_jobs: Cell::new(0),
        files: Cell::new(0),
        contents: RefCell::default(),
        progress: progress_bar("{spinner} {bytes} of rows, {bytes_per_sec}: {wide_msg}", "bytes"),
    };
    try_join_all((0..jobs).map(|_| copying.work())).await?;
    copying.progress.abandon_with_message("done");
    expect_unnamed(source, &copying.dropped.take()).await?;
    // A tree that was dropped meanwhile may have been read in part. By now no catalog names it.
    let newest_snapshot = patience.persist(async || Ok(operator.snapshot().await?)).await?;
    Ok(CopiedRows {
        files: copying.files.get(),
        contents: copying.contents.take(),
        newest_snapshot,
    })
}

/// Fails if the cluster still needs one of some trees that it has freed.
pub(crate) async fn expect_unnamed(source: &Target, freed: &[TreeId]) -> Result<(), Error> {
    if freed.is_empty() {
        return Ok(());
    }
    let Target { operator, patience, .. } = source;
    let present = patience.persist(async || Ok(operator.inventory().await?)).await?;
    let loss = |&tree| Some(Error::LostTree { tree, name: present.published_name(tree)?.into() });
    freed.iter().find_map(loss).map_or(Ok(()), Err)
}

impl Copying<'_> {
    async fn work(&self) -> Result<(), Error> {
        let mut pieces = Vec::new();
        loop {
            let taken = self.untaken.borrow_mut().pop_front();
            match taken {
                Some((tree, range)) => {
                    self.busy_jobs.update(|count| count + 1);
                    self.progress.set_message(self.names[&tree].clone());
                    self.read(tree, range, &mut pieces).await?;
                    self.busy_jobs.update(|count| count - 1);
                }
                None if self.busy_jobs.get() > 0 => sleep(IDLE_POLL).await,
                None if pieces.is_empty() => return Ok(()),
                None => return self.write(pieces).await,
            }
        }
    }

    async fn read(
        &self,
        tree: TreeId,
        mut range: KeyRange,
        pieces: &mut Vec<Piece>,
    ) -> Result<(), Error> {
        loop {
            let began = Instant::now();
            // Receiving and decrypting the pieces of all jobs is too much for one thread.
            let scanned = self.patience.persist(async || {
                let (operator, range) = (Arc::clone(self.operator), range.clone());
                let scanning = tokio::spawn(async move { operator.scan(tree, range).await });
                Ok(scanning.await.expect("it does not panic")?)
            });
            let Some(piece) = scanned.await? else {
                self.dropped.borrow_mut().push(tree);
                return Ok(());
            };
            let (bytes, next) = (piece.rows.size_bytes(), piece.next.clone());
            self.progress.inc(bytes as u64);
            pieces.push(piece);
            if let Some(next) = &next {
                range.start = next.clone();
                self.share(tree, &mut range).await?;
            }
            self.pace.rest(began, bytes).await;
            if pieces.iter().map(|piece| piece.rows.size_bytes()).sum::<usize>() >= ROW_FILE_BYTES {
                self.write(std::mem::take(pieces)).await?;
            }
            if next.is_none() {
                return Ok(());
            }
        }
    }

    async fn share(&self, tree: TreeId, range: &mut KeyRange) -> Result<(), Error> {
        if self.busy_jobs.get() + self.untaken.borrow().len() < self.jobs {
            let last = self
                .patience
                .persist(async || Ok(self.operator.last_key(tree, range.clone()).await?))
                .await?;
            if let Some(start) = last.and_then(|last| midway(&range.start, &last)) {
                let end = range.end.replace(start.clone());
                self.untaken.borrow_mut().push_back((tree, KeyRange { start, end }));
            }
        }
        Ok(())
    }

    async fn write(&self, pieces: Vec<Piece>) -> Result<(), Error> {
        let number = self.files.replace(self.files.get() + 1);
        pieces.iter().for_each(|piece| self.contents.borrow_mut().add(piece.tree, number));
        let file = self.series.seal(File::Rows { base: self.base, number }, pieces).await;
        self.window.pass(self.series.write(&file)).await
    }
}

/// A key above `low` and at most `high`, taking the bytes in which they first differ as numbers.
fn midway(low: &[u8], high: &[u8]) -> Option<Key> {
    let common = low.iter().zip(high).take_while(|(one, other)| one == other).count();
    let number = |key: &[u8]| {
        u64::from_be_bytes(std::array::from_fn(|at| key.get(common + at).copied().unwrap_or(0)))
    };
    let mut middle = Key::from(&high[..common]);
    middle.extend_from_slice(&number(low).midpoint(number(high)).to_be_bytes());
    (low < &*middle && &*middle <= high).then_some(middle)
}

#[cfg(test)]
mod tests {
    use super::midway;

    #[test]
    fn a_range_is_halved_unless_it_is_too_narrow() {
        assert_eq!(&midway(b"id-2", b"id-8x").unwrap()[..4], b"id-5");
        assert!(midway(b"", b"\xff").is_some());
        assert_eq!(
            [midway(b"a", b"a"), midway(b"a", b"a\0"), midway(b"b", b"a")],
            [None, None, None]
        );
    }
}
