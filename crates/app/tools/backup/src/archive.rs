//! The files of a backup, in a directory or a bucket.
//!
//! ```text
//! file = "tidepool backup" format:u8 postcard crc32c(name, all before):u32
//! ```

use std::sync::Arc;

use futures_util::TryStreamExt;
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidepool_base::{Change, Incarnation, Timestamp};
use tidepool_txn::RowKey;

use crate::Error;

const MAGIC: &[u8] = b"tidepool backup";
const FORMAT: u8 = 2;

/// Says that a series has all its rows, and enough log to make them one moment's.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Manifest {
    /// Where the first segment starts.
    pub start: Timestamp,
    pub row_files: u64,
    /// The first segment at whose end the series can be restored.
    pub first_restorable: u64,
}

/// All writes committed above `after` and at or below `through`, in the order of their timestamps.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Segment {
    pub after: Timestamp,
    pub through: Timestamp,
    /// By the clock of the backup's machine. Whatever was acknowledged before it is included.
    pub time: jiff::Timestamp,
    /// No later one has made any id in the series so far.
    pub newest_incarnation: Incarnation,
    /// In order, all between `after` and `through`.
    pub moments: Vec<Moment>,
    pub writes: Vec<(Timestamp, RowKey, Change)>,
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

pub(crate) struct Archive(Arc<dyn ObjectStore>);

impl Archive {
    /// `place` is a directory, or `s3://BUCKET/PREFIX` with the usual `AWS_` variables.
    pub fn open(place: &str, create: bool) -> Result<Archive, Error> {
        let Some(path) = place.strip_prefix("s3://") else {
            let place = place.strip_prefix("file://").unwrap_or(place);
            match create {
                _ if place.contains("://") => return Err(Error::UnknownPlace(place.into())),
                true => std::fs::create_dir_all(place)?,
                false if !std::fs::exists(place)? => return Err(Error::NoBackup(place.into())),
                false => {}
            }
            return Ok(Archive(Arc::new(
                LocalFileSystem::new_with_prefix(place)?.with_fsync(true),
            )));
        };
        #[allow(deprecated, reason = "it lacks post-quantum algorithms, but builds without CMake")]
        rustls::crypto::ring::default_provider().install_default().ok();
        let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
        // Plain HTTP is used only if the operator's endpoint says so.
        let bucket =
            AmazonS3Builder::from_env().with_allow_http(true).with_bucket_name(bucket).build()?;
        Ok(Archive(Arc::new(PrefixStore::new(bucket, prefix))))
    }

    pub fn new_series(&self) -> Series {
        let name = jiff::Timestamp::now().strftime("%Y-%m-%dT%H-%M-%S%.3fZ").to_string();
        Series { store: self.0.clone(), name }
    }

    /// Complete or not, oldest first.
    pub async fn all_series(&self) -> Result<Vec<Series>, Error> {
        let mut names = self.0.list_with_delimiter(None).await?.common_prefixes;
        names.sort();
        Ok(names
            .iter()
            .map(|name| Series { store: self.0.clone(), name: name.to_string() })
            .collect())
    }
}

#[derive(Clone, Copy)]
pub(crate) enum File {
    Manifest,
    /// Holds a `Vec<Piece>`.
    Rows(u64),
    Log(u64),
}

/// One reading of all rows, and the unbroken log from its start.
pub(crate) struct Series {
    store: Arc<dyn ObjectStore>,
    pub name: String,
}

impl Series {
    fn path(&self, file: File) -> String {
        match file {
            File::Manifest => format!("{}/manifest", self.name),
            File::Rows(number) => format!("{}/rows-{number:010}", self.name),
            File::Log(number) => format!("{}/log-{number:010}", self.name),
        }
    }

    pub fn damaged(&self, file: File, problem: &'static str) -> Error {
        Error::Damaged { file: self.path(file), problem }
    }

    /// Returns once the file is durable. It appears whole or not at all. Gives its size.
    pub async fn write(&self, file: File, contents: &impl Serialize) -> Result<usize, Error> {
        let path = self.path(file);
        let mut bytes = [MAGIC, &[FORMAT]].concat();
        postcard::to_io(contents, &mut bytes).expect("writing to memory can't fail");
        bytes.extend(checksum(&path, &bytes));
        let size = bytes.len();
        self.store.put(&path.into(), bytes.into()).await?;
        Ok(size)
    }

    pub async fn read<Contents: DeserializeOwned>(&self, file: File) -> Result<Contents, Error> {
        let path = self.path(file);
        let bytes = match self.store.get(&path.as_str().into()).await {
            Err(object_store::Error::NotFound { .. }) => return Err(Error::Missing(path)),
            found => found?.bytes().await?,
        };
        let intact = bytes.split_last_chunk().filter(|(rest, sum)| **sum == checksum(&path, rest));
        match intact.and_then(|(rest, _)| rest.strip_prefix(MAGIC)?.split_first()) {
            Some((&FORMAT, body)) => {
                postcard::from_bytes(body).map_err(|_| self.damaged(file, "cannot be decoded"))
            }
            Some((&found, _)) => Err(Error::Format { file: path, found, expected: FORMAT }),
            None => Err(self.damaged(file, "fails its checksum")),
        }
    }

    /// The highest number that any segment has.
    pub async fn last_segment(&self) -> Result<Option<u64>, Error> {
        let files = self.store.list(Some(&self.name.as_str().into()));
        let highest = files.try_fold(None, async |highest: Option<u64>, file| {
            let name = file.location.filename().unwrap_or_default();
            Ok(highest.max(name.strip_prefix("log-").and_then(|number| number.parse().ok())))
        });
        Ok(highest.await?)
    }
}

/// The name counts too, so that a file in the wrong place is noticed.
fn checksum(path: &str, bytes: &[u8]) -> [u8; 4] {
    crc32c::crc32c_append(crc32c::crc32c(path.as_bytes()), bytes).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_files_whose_checksums_are_right() {
        tidepool_fuzz::decoder::<Manifest>(drop);
        let (after, through, time, newest_incarnation, moments, writes) = Default::default();
        let empty = Segment { after, through, time, newest_incarnation, moments, writes };
        tidepool_fuzz::decoder_from(&[empty], drop);
        tidepool_fuzz::decoder::<Vec<tidepool_server::Piece>>(drop);
    }
}
