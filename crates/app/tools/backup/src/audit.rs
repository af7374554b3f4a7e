//! Seeing that a place still has what a restore of the present needs.
//!
//! A stored file can go: a volume is mounted anew, a lifecycle rule or a person deletes it, a disk rots.
//! Three checks find that, each as often as its cost allows. The manifest is read after every segment,
//! which shows that the folder is there. The folders are listed for holes. And all is slowly read back.

use std::convert::Infallible;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::Error;
use crate::archive::{File, Manifest, RETRY_PAUSE, Series};

const LEAST_LISTING_PAUSE: Duration = Duration::from_secs(5);
/// The pause after a listing, as a multiple of the time that it took.
const LISTING_REST: u32 = 50;
/// A bucket's owner pays for each request, and often for each byte.
const LEAST_READING_PAUSE: Duration = Duration::from_millis(250);
const READ_BYTES_PER_SECOND: f64 = (256 << 10) as f64;

/// Of one base, and the log since.
pub(crate) struct Audit<'a> {
    series: &'a Series,
    manifest: Manifest,
}

impl<'a> Audit<'a> {
    pub fn new(series: &'a Series, manifest: Manifest) -> Audit<'a> {
        Audit { series, manifest }
    }

    pub async fn check(&self, last_segment: u64) -> Result<(), Error> {
        self.check_manifest().await?;
        self.check_list(last_segment).await
    }

    pub async fn check_manifest(&self) -> Result<(), Error> {
        self.series.verify(File::Manifest { base: self.manifest.base }).await.map(drop)
    }

    pub async fn check_list(&self, last_segment: u64) -> Result<(), Error> {
        // Some buckets list a file only a while after it was written.
        for file in self.series.unlisted(&self.manifest, last_segment).await? {
            self.series.verify(file).await?;
        }
        Ok(())
    }

    /// Repeats a check until the place has answered. It then fails only for a loss.
    pub async fn patiently<T>(
        &self,
        check: impl AsyncFn() -> Result<T, Error>,
    ) -> Result<T, Error> {
        let mut is_repeat = false;
        loop {
            let outcome = match check().await {
                Err(loss) if loss.is_loss() => {
                    self.series.archive().expect_volume().await.and(Err(loss))
                }
                outcome => outcome,
            };
            match outcome {
                Err(error) if !self.series.outlasts_outages() => return Err(error),
                // The volume may have come back just after the check.
                Err(error) if error.is_loss() && is_repeat => return Err(error),
                Err(error) if error.is_loss() => is_repeat = true,
                Err(error) => {
                    is_repeat = false;
                    tracing::warn!(%error, "cannot check the archive; trying again");
                    sleep(RETRY_PAUSE).await;
                }
                outcome => return outcome,
            }
        }
    }

    /// Until it finds a loss.
    pub async fn keep_listing(&self, last_segment: impl Fn() -> u64) -> Result<Infallible, Error> {
        let mut took = Duration::ZERO;
        loop {
            sleep(LEAST_LISTING_PAUSE.max(took * LISTING_REST)).await;
            let listing = async || {
                let began = Instant::now();
                self.check_list(last_segment()).await.map(|()| began.elapsed())
            };
            took = self.patiently(listing).await?;
        }
    }

    /// Until it finds a loss.
    pub async fn keep_reading(&self, last_segment: impl Fn() -> u64) -> Result<Infallible, Error> {
        loop {
            for file in self.manifest.files(last_segment()) {
                let reading = async || match self.series.verify(file).await {
                    // It may be in cold storage, from where it can be had again.
                    Err(error @ Error::Unreadable { is_faulty: false, .. }) => {
                        tracing::warn!(%error, "a restore would need this file");
                        Ok(0)
                    }
                    size => size,
                };
                let seconds = self.patiently(reading).await? as f64 / READ_BYTES_PER_SECOND;
                sleep(LEAST_READING_PAUSE.max(Duration::from_secs_f64(seconds))).await;
            }
        }
    }
}
