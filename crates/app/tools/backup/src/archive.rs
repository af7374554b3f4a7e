//! The files of a backup, in a directory or a bucket. README.md has their names.

use std::collections::HashSet;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Duration;

use futures_util::TryStreamExt;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, ObjectStore, ObjectStoreExt, PutMode};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidepool_base::{Change, ClusterId, Incarnation, Timestamp};
use tidepool_server::Fingerprint;
use tidepool_txn::RowKey;
use tokio::time::Instant;

use crate::census::{Census, Pledge, SeriesTag};
use crate::history::Note;
use crate::moments::Clock;
use crate::owner::Owner;
use crate::pairing::Reign;
use crate::volume::{End, Volume};
use crate::{Error, envelope};

/// A file may take this long to store, and a second more for each [`SLOWEST_BYTES_PER_SECOND`].
const PUT_PATIENCE: Duration = Duration::from_secs(15);
const SLOWEST_BYTES_PER_SECOND: usize = 64 << 10;
pub(crate) const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// How long a single backup bears with a place that has taken a file. Giving up may waste hours.
const OUTAGE_PATIENCE: Duration = Duration::from_secs(15 * 60);

#[derive(Clone, Default, clap::Args)]
pub struct KeyOptions {
    /// The key that the backup is encrypted with: at least 32 random characters, in a file of mode 0600
    #[arg(long, value_name = "FILE", env = "TIDEPOOL_BACKUP_KEY_FILE")]
    key_file: Option<PathBuf>,
}

impl KeyOptions {
    /// A rotation asks only nodes and stores, so it would overwrite the key unawares.
    pub(crate) fn expect_apart_from(&self, secret: &std::path::Path) -> Result<(), Error> {
        match self.key_file.as_ref().filter(|it| tidepool_net::is_same_file(it, secret)) {
            Some(path) => Err(Error::KeyIsSecret(path.display().to_string())),
            None => Ok(()),
        }
    }
}

/// Says that a *base* is complete: all rows, and enough log to make them one moment's.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Manifest {
    /// The first segment that it needs. The base goes by this number.
    pub base: u64,
    /// Where that segment starts.
    pub start: Timestamp,
    pub began: jiff::Timestamp,
    pub row_files: u64,
    /// The first segment at whose end the base can be restored.
    pub first_restorable: u64,
}

impl Manifest {
    /// The others that a restore to the end of the segment `last` needs.
    pub fn files(&self, last: u64) -> impl Iterator<Item = File> + use<> {
        let base = self.base;
        let rows = (0..self.row_files).map(move |number| File::Rows { base, number });
        rows.chain((base..=last).map(File::Log))
    }
}

/// All writes committed above `after` and at or below `through`, in the order of their timestamps.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Segment {
    pub after: Timestamp,
    pub through: Timestamp,
    /// By the clock of the backup's machine. Whatever was acknowledged before it is included.
    pub time: jiff::Timestamp,
    /// None of them began to commit after this.
    pub until: jiff::Timestamp,
    /// With `--follow`: what another run needs in order to go on from here.
    pub pledge: Option<Pledge>,
    /// No later one has made any id in the series so far.
    pub newest_incarnation: Incarnation,
    /// In order, and none above `through`.
    pub moments: Vec<Moment>,
    pub writes: Vec<(Timestamp, RowKey, Change)>,
    /// The cluster that has all of the series so far has this note. Earlier releases named none.
    pub note: Option<Note>,
    /// The last that was taken before its end.
    pub census: Option<Census>,
    /// Of the cluster's stores, as they were a moment before.
    pub fingerprints: Vec<Fingerprint>,
    /// Earlier releases kept none.
    pub clock: Option<Clock>,
    /// Whether the cluster had later commits when it was read.
    pub is_behind: bool,
    /// If the site is paired.
    pub reign: Option<Reign>,
}

/// What the other series of a place need to know of a [`Segment`]. It can be read without the key.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Summary {
    pub through: Timestamp,
    pub is_followed: bool,
    pub note: Option<Note>,
    pub census: Option<Census>,
    pub fingerprints: Vec<Fingerprint>,
}

impl Segment {
    pub fn summary(&self) -> Summary {
        Summary {
            through: self.through,
            is_followed: self.pledge.is_some(),
            note: self.note,
            census: self.census.clone(),
            fingerprints: self.fingerprints.clone(),
        }
    }

    pub fn end(&self) -> Moment {
        Moment { asked: self.time, answered: self.until, snapshot: self.through }
    }
}

/// A place within a segment where a restore can stop: a snapshot, and when it was taken.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Moment {
    /// It has every commit that was acknowledged before this.
    pub asked: jiff::Timestamp,
    /// It has none that began to commit after this.
    pub answered: jiff::Timestamp,
    pub snapshot: Timestamp,
}

#[derive(Clone)]
pub(crate) struct Archive {
    /// As the operator has named it.
    pub place: Arc<str>,
    store: Arc<dyn ObjectStore>,
    /// The same without a limit on the wait for an answer, which comes only when all of a file has been sent.
    for_puts: Arc<dyn ObjectStore>,
    key: Option<tidepool_net::Key>,
    /// If the place is a directory.
    volume: Option<Arc<Volume>>,
    owner: Option<Owner>,
    /// Whether a write is tried again for as long as the place is out of reach or out of order.
    pub outlasts_outages: bool,
    /// The series that the operator has named, for when two clusters claim the place.
    pub chosen: Option<String>,
    took_a_file: Arc<Mutex<Option<Instant>>>,
    /// A file without which the directory is only the mount point of the place.
    pub anchor: Arc<OnceLock<String>>,
}

impl Archive {
    /// `place` is a directory, or `s3://BUCKET/PREFIX` with the usual `AWS_` variables.
    pub fn open(place: &str, options: &KeyOptions, create: bool) -> Result<Archive, Error> {
        let key = options.key_file.as_deref().map(tidepool_net::Key::for_data).transpose()?;
        let name = Arc::from(place);
        if place.trim() != place {
            return Err(Error::Padded(format!("{place:?}")));
        }
        let Some(path) = place.strip_prefix("s3://") else {
            let place = place.strip_prefix("file://").unwrap_or(place);
            let is_address = place.contains("://") || place.to_lowercase().starts_with("s3:");
            match create {
                _ if is_address => return Err(Error::UnknownPlace(place.into())),
                true => crate::new_directory::make(place.as_ref())?,
                false if !std::fs::exists(place)? => return Err(Error::NoBackup(place.into())),
                false => {}
            }
            let store = Arc::new(LocalFileSystem::new_with_prefix(place)?.with_fsync(true));
            return Ok(Archive {
                place: name,
                for_puts: store.clone(),
                store,
                key,
                owner: Owner::of(place.as_ref()),
                volume: Some(Arc::new(Volume::of(&std::path::absolute(place)?))),
                outlasts_outages: false,
                chosen: None,
                took_a_file: Arc::default(),
                anchor: Arc::default(),
            });
        };
        for (name, value) in std::env::vars_os() {
            let (name, value) = (name.to_string_lossy(), value.to_string_lossy());
            if name.starts_with("AWS_") && value.trim() != value {
                return Err(Error::Padded(name.into()));
            }
        }
        #[allow(deprecated, reason = "it lacks post-quantum algorithms, but builds without CMake")]
        rustls::crypto::ring::default_provider().install_default().ok();
        let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
        // Plain HTTP is used only if the operator's endpoint says so.
        let bucket = AmazonS3Builder::from_env().with_allow_http(true).with_bucket_name(bucket);
        // A large file on a narrow link takes long, so only silence has a limit.
        let bucket = bucket.with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), "1d");
        let silence = AmazonS3ConfigKey::Client(ClientConfigKey::ReadTimeout);
        Ok(Archive {
            place: name,
            store: Arc::new(PrefixStore::new(
                bucket.clone().with_config(silence, "30s").build()?,
                prefix,
            )),
            for_puts: Arc::new(PrefixStore::new(bucket.build()?, prefix)),
            key,
            volume: None,
            owner: None,
            outlasts_outages: false,
            chosen: None,
            took_a_file: Arc::default(),
            anchor: Arc::default(),
        })
    }

    pub fn new_series(&self, Origin { cluster, start, tag }: Origin) -> Series {
        let time = jiff::Timestamp::now().strftime("%Y-%m-%dT%H-%M-%S%.3fZ");
        let tag = tag.map(|SeriesTag(tag)| format!("_{tag}")).unwrap_or_default();
        self.series(format!("{time}_{cluster}_{start}{tag}"))
    }

    pub fn series(&self, name: String) -> Series {
        Series { archive: self.clone(), name }
    }

    /// A *notice* is a small file beside the series, which needs no key. One of that name may be there already.
    pub async fn put_notice(&self, name: &str, contents: &impl Serialize) -> Result<(), Error> {
        let bytes = envelope::seal(name, None, &[], contents);
        match self.put(&self.store, name.into(), bytes.into(), PutMode::Create).await {
            Err(object_store::Error::AlreadyExists { .. }) => Ok(()),
            outcome => Ok(outcome?),
        }
    }

    /// By name, and `None` for one that is damaged or refused.
    pub async fn notices<Contents: DeserializeOwned>(
        &self,
        prefix: &str,
    ) -> Result<Vec<(String, Option<Contents>)>, Error> {
        let mut notices = Vec::new();
        for name in self.notice_names(prefix).await? {
            match self.get(&name).await.and_then(|bytes| envelope::open(&name, None, &bytes)) {
                Err(error) if !error.is_of_one_file() => return Err(error),
                contents => notices.push((name, contents.ok())),
            }
        }
        Ok(notices)
    }

    /// Makes sure that a write has gone to the place, and not beneath its mount point.
    async fn anchored<T>(
        &self,
        writing: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let check = async || match self.volume.as_ref().zip(self.anchor.get()) {
            Some((volume, anchor))
                if !tokio::fs::try_exists(volume.directory.join(anchor)).await.unwrap_or(false) =>
            {
                Err(Error::Unmounted(self.place.to_string()))
            }
            _ => self.expect_volume().await,
        };
        check().await?;
        let outcome = writing.await?;
        check().await.map(|()| outcome)
    }

    pub fn is_directory(&self) -> bool {
        self.volume.is_some()
    }

    /// `None` for a bucket.
    async fn ask_volume<T: Send + 'static>(
        &self,
        question: impl FnOnce(&Volume) -> T + Send + 'static,
    ) -> Option<T> {
        let volume = self.volume.clone()?;
        Some(aside(move || question(&volume)).await)
    }

    /// Fails while the directory lacks the series that has [settled](Series::settle) there.
    pub async fn expect_volume(&self) -> Result<(), Error> {
        match self.ask_volume(Volume::is_away).await {
            Some(true) => Err(Error::VolumeAway(self.place.to_string())),
            _ => Ok(()),
        }
    }

    pub fn unsettle(&self) {
        self.volume.iter().for_each(|it| it.unsettle());
    }

    /// Those that are [at home](Series::is_at_home) here, and the one that this process has written here, even if it has lost all its files.
    pub async fn homed_series(&self) -> Result<Vec<Series>, Error> {
        let own = self.ask_volume(Volume::own_end).await.flatten();
        let mut homed = Vec::from_iter(own.map(|it| self.series(it.series)));
        for series in self.all_series().await? {
            if series.origin().is_some() && series.is_at_home().await {
                homed.push(series);
            }
        }
        Ok(homed)
    }

    /// Whether a cursor's series once reached that far in this very place, and not only on a volume that is mounted over it.
    pub async fn has_held(&self, tag: u32, through: Timestamp) -> bool {
        let reaches =
            |end: End| end.through >= through && self.series(end.series).tag() == Some(tag);
        self.ask_volume(Volume::held_ends).await.is_none_or(|ends| ends.into_iter().any(reaches))
    }

    pub async fn notice_names(&self, prefix: &str) -> Result<Vec<String>, Error> {
        let files = self.store.list_with_delimiter(None).await?.objects.into_iter();
        Ok(files.map(|it| it.location.to_string()).filter(|it| it.starts_with(prefix)).collect())
    }

    /// A notice that is *sealed* needs the key, so no one can forge it.
    pub async fn get_sealed<Contents: DeserializeOwned>(
        &self,
        name: &str,
    ) -> Result<Option<Contents>, Error> {
        match self.get(name).await {
            Err(Error::Missing(_)) => Ok(None),
            bytes => envelope::open(name, self.key.as_ref(), &bytes?).map(Some),
        }
    }

    /// Says whether there was none of that name.
    pub async fn create_sealed(
        &self,
        name: &str,
        contents: &impl Serialize,
    ) -> Result<bool, Error> {
        let bytes = envelope::seal(name, self.key.as_ref(), &[], contents);
        let creating = async {
            match self.put(&self.store, name.into(), bytes.into(), PutMode::Create).await {
                Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
                outcome => Ok(outcome.map(|_| true)?),
            }
        };
        self.anchored(creating).await
    }

    pub async fn replace_sealed(&self, name: &str, contents: &impl Serialize) -> Result<(), Error> {
        let bytes = envelope::seal(name, self.key.as_ref(), &[], contents);
        let replacing = self.put(&self.store, name.into(), bytes.into(), PutMode::Overwrite);
        self.anchored(async { Ok(replacing.await?) }).await
    }

    /// Every file is written here.
    async fn put(
        &self,
        store: &Arc<dyn ObjectStore>,
        path: Path,
        bytes: bytes::Bytes,
        mode: PutMode,
    ) -> object_store::Result<()> {
        let store = store.clone();
        let putting =
            async move { store.put_opts(&path, bytes.into(), mode.into()).await.map(drop) };
        let Some(owner) = self.owner.clone() else { return putting.await };
        let store = "the directory, as its owner";
        owner
            .does(putting)
            .await
            .map_err(|it| object_store::Error::Generic { store, source: it.into() })?
    }

    pub async fn delete_notice(&self, name: &str) -> Result<(), Error> {
        Ok(self.store.delete(&name.into()).await?)
    }

    async fn get(&self, name: &str) -> Result<bytes::Bytes, Error> {
        let getting = async { self.store.get(&name.into()).await?.bytes().await };
        getting.await.map_err(|error| Error::of_reading(name, error))
    }

    /// Complete or not.
    pub async fn all_series(&self) -> Result<Vec<Series>, Error> {
        let mut names = self.store.list_with_delimiter(None).await?.common_prefixes;
        names.sort();
        Ok(names.iter().map(|name| self.series(name.to_string())).collect())
    }
}

#[derive(Clone, Copy)]
pub(crate) enum File {
    Manifest {
        base: u64,
    },
    /// Holds a `Vec<Piece>`.
    Rows {
        base: u64,
        number: u64,
    },
    Log(u64),
}

/// A file as it is stored.
#[derive(Clone)]
pub(crate) struct Sealed {
    path: Path,
    bytes: bytes::Bytes,
}

impl Sealed {
    pub fn size_bytes(&self) -> usize {
        self.bytes.len()
    }
}

/// An unbroken log, and the bases that were taken along it.
#[derive(Clone)]
pub(crate) struct Series {
    archive: Archive,
    pub name: String,
}

/// Whose a series is, and where it starts. Its name says so, which needs no key to be read, and which
/// every file's checksum covers. The time of day in the name is only for people.
#[derive(Clone, Copy)]
pub(crate) struct Origin {
    pub cluster: ClusterId,
    pub start: Timestamp,
    /// Earlier releases gave none. Their backups can't run beside this one's.
    pub tag: Option<SeriesTag>,
}

impl Origin {
    /// `None` for a series of the first release.
    pub fn of(series: &str) -> Option<Origin> {
        let mut numbers = series.split('_').skip(1).map(|it| it.parse().ok());
        let (cluster, start) = (ClusterId(numbers.next()??), Timestamp(numbers.next()??));
        let tag = numbers.next().and_then(|tag| tag?.try_into().ok()).map(SeriesTag);
        Some(Origin { cluster, start, tag })
    }
}

impl Series {
    pub fn origin(&self) -> Option<Origin> {
        Origin::of(&self.name)
    }

    /// Of its cursor.
    pub fn tag(&self) -> Option<u32> {
        Some(self.origin()?.tag?.0)
    }

    pub fn archive(&self) -> &Archive {
        &self.archive
    }

    /// Not if the folder has only what was written beneath a mount point, just as the volume went.
    pub async fn is_at_home(&self) -> bool {
        let name = self.name.clone();
        self.archive.ask_volume(move |it| it.has(&name)).await.unwrap_or(true)
    }

    /// Notes its last segment. Writes then wait while the directory is only a mount point.
    pub async fn settle(&self, segment: u64, through: Timestamp, is_followed: bool) {
        let end = End { series: self.name.clone(), path: self.path(File::Log(segment)), through };
        self.archive.ask_volume(move |it| it.settle(end, is_followed)).await;
    }

    /// Whether a failure of the place is still to be waited out.
    pub fn outlasts_outages(&self) -> bool {
        self.archive.outlasts_outages
            || self.took_a_file().is_some_and(|time| time.elapsed() < OUTAGE_PATIENCE)
    }

    fn took_a_file(&self) -> MutexGuard<'_, Option<Instant>> {
        self.archive.took_a_file.lock().expect("no holder panics")
    }

    fn path(&self, file: File) -> String {
        match file {
            File::Manifest { base } => format!("{}/manifests/{base:010}", self.name),
            File::Rows { base, number } => format!("{}/rows/{base:010}-{number:010}", self.name),
            File::Log(number) => format!("{}/log/{number:010}", self.name),
        }
    }

    pub fn damaged(&self, file: File, problem: &'static str) -> Error {
        Error::Damaged { file: self.path(file), problem }
    }

    pub async fn seal(&self, file: File, contents: impl Serialize + Send + 'static) -> Sealed {
        self.seal_with_label(file, Vec::new(), contents).await
    }

    pub async fn seal_segment(&self, number: u64, segment: Segment) -> Sealed {
        let label = postcard::to_stdvec(&segment.summary()).expect("it is plain data");
        self.seal_with_label(File::Log(number), label, segment).await
    }

    async fn seal_with_label(
        &self,
        file: File,
        label: Vec<u8>,
        contents: impl Serialize + Send + 'static,
    ) -> Sealed {
        let (name, key) = (self.path(file), self.archive.key.clone());
        let path = Path::from(name.as_str());
        let bytes = aside(move || envelope::seal(&name, key.as_ref(), &label, &contents)).await;
        Sealed { path, bytes: bytes.into() }
    }

    /// Returns once the file is durable. It appears whole or not at all, and never replaces another.
    pub async fn write(&self, file: &Sealed) -> Result<(), Error> {
        self.persist_in_putting(file.size_bytes(), async || {
            self.archive.anchored(self.put(file)).await
        })
        .await
    }

    async fn persist_in_putting<T>(
        &self,
        bytes: usize,
        put: impl AsyncFn() -> Result<T, Error>,
    ) -> Result<T, Error> {
        let seconds = bytes / SLOWEST_BYTES_PER_SECOND;
        let patience = PUT_PATIENCE + Duration::from_secs(seconds as u64);
        loop {
            let error = match tokio::time::timeout(patience, put()).await {
                Ok(Ok(answer)) => {
                    *self.took_a_file() = Some(Instant::now());
                    return Ok(answer);
                }
                Ok(Err(error)) => error,
                Err(_) => Error::Silent(patience),
            };
            let may_pass = match error {
                Error::Silent(_)
                | Error::Unmounted(_)
                | Error::VolumeAway(_)
                | Error::Storage(object_store::Error::Generic { .. }) => true,
                // At the start, a refusal is more likely of a wrong bucket or credential.
                Error::Storage(_) => self.took_a_file().is_some(),
                _ => false,
            };
            if !(may_pass && self.outlasts_outages()) {
                return Err(error);
            }
            tracing::warn!(%error, "cannot write to the archive; trying again");
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }

    async fn put(&self, Sealed { path, bytes }: &Sealed) -> Result<(), Error> {
        let store = &self.archive.for_puts;
        match self.archive.put(store, path.clone(), bytes.clone(), PutMode::Create).await {
            // A request is repeated if its answer was lost.
            Err(object_store::Error::AlreadyExists { .. }) => {
                let is_own = store.get(path).await?.bytes().await? == bytes;
                is_own.then_some(()).ok_or_else(|| Error::Rival(self.name.clone()))
            }
            outcome => Ok(outcome?),
        }
    }

    /// Whether the place refuses to store a segment again. Some buckets ignore that condition.
    pub async fn is_kept_from_rivals(&self, segment: u64) -> Result<bool, Error> {
        let name = self.path(File::Log(segment));
        let (same, path) = (self.archive.get(&name).await?, Path::from(name));
        let store = &self.archive.for_puts;
        let put = async || match self
            .archive
            .put(store, path.clone(), same.clone(), PutMode::Create)
            .await
        {
            Err(object_store::Error::AlreadyExists { .. }) => Ok(true),
            outcome => Ok(outcome.map(|_| false)?),
        };
        self.persist_in_putting(same.len(), put).await
    }

    pub async fn read<Contents: DeserializeOwned + Send + 'static>(
        &self,
        file: File,
    ) -> Result<Contents, Error> {
        self.read_with(file, std::convert::identity).await
    }

    /// Returns what `digest` makes of the contents, on the thread that has decoded them.
    pub async fn read_with<Contents: DeserializeOwned, T: Send + 'static>(
        &self,
        file: File,
        digest: impl FnOnce(Contents) -> T + Send + 'static,
    ) -> Result<T, Error> {
        let (name, key) = (self.path(file), self.archive.key.clone());
        let bytes = self.archive.get(&name).await?;
        aside(move || envelope::open(&name, key.as_ref(), &bytes).map(digest)).await
    }

    /// Reads a file only for its checksum, and returns its size.
    pub async fn verify(&self, file: File) -> Result<usize, Error> {
        let name = self.path(file);
        let bytes = self.archive.get(&name).await?;
        aside(move || envelope::verify(&name, &bytes).map(|_| bytes.len())).await
    }

    /// Those of a base's rows, and of its segments up to `last`, that the folders don't list.
    pub async fn unlisted(&self, manifest: &Manifest, last: u64) -> Result<Vec<File>, Error> {
        let (rows, log) =
            (self.list("rows", manifest.base).await?, self.list("log", manifest.base).await?);
        let listed = HashSet::<&str>::from_iter(rows.iter().chain(&log).map(|it| it.1.as_ref()));
        Ok(manifest.files(last).filter(|&file| !listed.contains(&*self.path(file))).collect())
    }

    pub async fn segment(&self, number: u64) -> Result<Segment, Error> {
        self.read(File::Log(number)).await
    }

    pub async fn segment_without_writes(&self, number: u64) -> Result<Segment, Error> {
        self.read_with(File::Log(number), |it| Segment { writes: Vec::new(), ..it }).await
    }

    /// Of a segment that has another key. Earlier releases wrote none.
    pub async fn summary(&self, number: u64) -> Result<Option<Summary>, Error> {
        let name = self.path(File::Log(number));
        let bytes = self.archive.get(&name).await?;
        aside(move || Ok(postcard::from_bytes(envelope::verify(&name, &bytes)?.label).ok())).await
    }

    /// By when the place had a segment, if it tells. Copying the place can only make that later.
    pub async fn time_stored(&self, number: u64) -> Option<jiff::Timestamp> {
        let file = self.archive.store.head(&self.path(File::Log(number)).into()).await.ok()?;
        // A bucket may round it down to a second.
        let rounding =
            Duration::from_secs((file.last_modified.timestamp_subsec_nanos() == 0).into());
        (std::time::SystemTime::from(file.last_modified) + rounding).try_into().ok()
    }

    /// Whatever the place got before this has no commit that the segment lacks, by the backup's clock and by the place's.
    pub async fn time_covered(&self, number: u64, segment: &Segment) -> Option<jiff::Timestamp> {
        Some(self.time_stored(number).await?.min(segment.time))
    }

    /// Of its complete bases, oldest first, and what is wrong with the newest that can't be read.
    pub async fn manifests(&self) -> Result<(Vec<Manifest>, Option<Error>), Error> {
        let (mut manifests, mut flaw) = (Vec::new(), None);
        for (base, _) in self.list("manifests", 0).await? {
            match self.read(File::Manifest { base }).await {
                Err(error) if error.is_of_one_file() => flaw = Some(error),
                manifest => manifests.push(manifest?),
            }
        }
        Ok((manifests, flaw))
    }

    /// The highest number that any segment has, if it is at least `least`.
    pub async fn last_segment(&self, least: u64) -> Result<Option<u64>, Error> {
        Ok(self.list("log", least).await?.pop().map(|(number, _)| number))
    }

    /// Deletes all that only earlier bases need. They are unlisted first.
    pub async fn prune(&self, first_kept_base: u64) -> Result<(), Error> {
        for folder in ["manifests", "rows", "log"] {
            let files = self.list(folder, 0).await?.into_iter();
            let old: Vec<_> =
                files.filter(|it| it.0 < first_kept_base).map(|it| Ok(it.1)).collect();
            let deleting =
                self.archive.store.delete_stream(Box::pin(futures_util::stream::iter(old)));
            deleting.try_for_each(async |_| Ok(())).await?;
        }
        Ok(())
    }

    /// The files of a folder in order, each with the number that its name starts with.
    async fn list(&self, folder: &str, least: u64) -> Result<Vec<(u64, Path)>, Error> {
        let folder = Path::from(format!("{}/{folder}", self.name));
        let before = Path::from(format!("{folder}/{:010}", least.saturating_sub(1)));
        let listing = match least {
            0 => self.archive.store.list(Some(&folder)),
            _ => self.archive.store.list_with_offset(Some(&folder), &before),
        };
        let numbered = |path: Path| Some((path.filename()?.get(..10)?.parse().ok()?, path));
        let files: Vec<_> =
            listing.try_collect().await.map_err(|it| Error::of_reading(folder.as_ref(), it))?;
        let mut files: Vec<_> = files.into_iter().filter_map(|it| numbered(it.location)).collect();
        files.sort();
        Ok(files)
    }
}

/// Runs work that only computes on another thread, so that many such can run at once.
pub(crate) async fn aside<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    tokio::task::spawn_blocking(work).await.expect("it does not panic")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_place_that_never_answers_the_test_of_its_conditions_is_given_up() {
        use object_store::throttle::{ThrottleConfig, ThrottledStore};
        let directory = tempfile::tempdir().unwrap();
        let place = directory.path().to_str().unwrap();
        let mut series =
            Archive::open(place, &KeyOptions::default(), true).unwrap().series("one".into());
        series.write(&series.seal_segment(0, Segment::default()).await).await.unwrap();
        assert!(series.is_kept_from_rivals(0).await.unwrap());

        let silence =
            ThrottleConfig { wait_put_per_call: Duration::from_secs(3600), ..Default::default() };
        series.archive.for_puts =
            Arc::new(ThrottledStore::new(series.archive.store.clone(), silence));
        assert!(matches!(series.is_kept_from_rivals(0).await, Err(Error::Silent(_))));
    }

    #[tokio::test(start_paused = true)]
    async fn a_single_backup_bears_with_a_busy_place_once_that_has_taken_a_file() {
        let directory = tempfile::tempdir().unwrap();
        let place = directory.path().to_str().unwrap();
        let series =
            Archive::open(place, &KeyOptions::default(), true).unwrap().series("one".into());
        let outlasts = async |seconds| {
            let end = Instant::now() + Duration::from_secs(seconds);
            let busy = || object_store::Error::Generic { store: "S3", source: "SlowDown".into() };
            let put = async || if Instant::now() < end { Err(busy().into()) } else { Ok(()) };
            series.persist_in_putting(0, put).await.is_ok()
        };
        assert!(!outlasts(5).await);
        assert!(outlasts(0).await);
        assert!(outlasts(600).await);
        assert!(!outlasts(3600).await);
    }

    #[test]
    fn the_last_release_is_understood() {
        tidepool_fuzz::recorded_and_padded::<Manifest>(
            "archive-manifests",
            &[0; envelope::LATER_FIELDS],
        );
        tidepool_fuzz::recorded_and_padded::<Segment>(
            "archive-segments",
            &[0; envelope::LATER_FIELDS],
        );
        tidepool_fuzz::recorded::<Summary>("archive-summaries");
        tidepool_fuzz::recorded_and_padded::<crate::dispute::Claim>(
            "archive-disputes",
            &[0; envelope::LATER_FIELDS],
        );
        tidepool_fuzz::recorded_and_padded::<crate::pairing::Claim>(
            "archive-claims",
            &[0; envelope::LATER_FIELDS],
        );
        tidepool_fuzz::recorded_and_padded::<crate::pairing::Report>(
            "archive-reports",
            &[0; envelope::LATER_FIELDS],
        );
        tidepool_fuzz::recorded::<crate::pairing::Pairing>("pairing");
        tidepool_fuzz::recorded::<crate::target::State>("restore-state");
    }

    #[test]
    fn fuzz_files_whose_checksums_are_right() {
        tidepool_fuzz::decoder_from(&[Segment::default()], drop);
        tidepool_fuzz::decoder::<Vec<tidepool_server::Piece>>(drop);
    }
}
