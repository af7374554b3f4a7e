//! Raft's durable state. It is a few KiB and changes rarely, so each change writes all of it.
//!
//! Two files take turns, so a torn write leaves the one before. A damaged file only makes the disk
//! look older than it was, and recovery expects that of any disk.
//!
//! ```text
//! file = checksum:u32 length:u32 version:u8 postcard(sequence, record)
//! ```

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use openraft::alias::{EntryOf, LogIdOf, SnapshotMetaOf, VoteOf};
use openraft::{EmptyNode, EntryPayload, Membership};
use serde::{Deserialize, Serialize};
use tidepool_base::ClusterId;
use tidepool_membership::State;

use crate::{ControlError, Types};

const VERSION: u8 = 1;
/// Claimed in advance, so that the control plane goes on when logs and pages fill the disk.
const RESERVED_BYTES: usize = 256 << 10;

/// All that a voter has promised.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Record {
    pub vote: Option<VoteOf<Types>>,
    pub snapshot: Option<(SnapshotMetaOf<Types>, State)>,
    pub purged: Option<LogIdOf<Types>>,
    pub entries: Vec<EntryOf<Types>>,
}

impl Record {
    pub fn last_log_id(&self) -> Option<LogIdOf<Types>> {
        let snapshot = self.snapshot.as_ref().and_then(|(meta, _)| meta.last_log_id);
        self.entries.last().map(|entry| entry.log_id).max(self.purged).max(snapshot)
    }

    /// Who votes, by the last word in it. There are two lists while that changes, and none before `init`.
    pub fn lists_of_voters(&self) -> &[BTreeSet<u16>] {
        self.membership().map_or(&[], |it| it.get_joint_config())
    }

    fn membership(&self) -> Option<&Membership<u16, EmptyNode>> {
        let meta = self.snapshot.as_ref().map(|(meta, _)| meta);
        let is_later =
            |entry: &&EntryOf<Types>| Some(entry.log_id) > meta.and_then(|it| it.last_log_id);
        let logged =
            self.entries.iter().filter(is_later).rev().find_map(|entry| match &entry.payload {
                EntryPayload::Membership(membership) => Some(membership),
                _ => None,
            });
        logged.or(meta.map(|meta| meta.last_membership.membership()))
    }

    /// Until `init` has finished, a leader's own attempt at an id may be in its log, uncommitted.
    pub fn cluster(&self) -> Option<ClusterId> {
        let state = self.tentative_state();
        state.verifier.and(state.cluster)
    }

    /// The state if all entries were committed, which some may never be.
    pub fn tentative_state(&self) -> State {
        let (meta, mut state) = self.snapshot.clone().unwrap_or_default();
        for entry in self.entries.iter().filter(|entry| Some(entry.log_id) > meta.last_log_id) {
            apply(&mut state, entry);
        }
        state
    }
}

pub(crate) fn apply(state: &mut State, entry: &EntryOf<Types>) {
    if let EntryPayload::Normal(decree) = &entry.payload {
        state.apply(entry.log_id.leader_id.term, &decree.0);
    }
}

pub(crate) struct Disk {
    files: [(PathBuf, File); 2],
    sequence: u64,
}

impl Disk {
    pub fn open(directory: &Path) -> Result<(Disk, Record), ControlError> {
        fs::create_dir_all(directory).map_err(failed_at(directory))?;
        let mut newest = (0, Record::default());
        let mut open = |name| {
            let path = directory.join(name);
            let (file, bytes) = open_reserved(&path).map_err(failed_at(&path))?;
            match decode(&path, &bytes)? {
                Some(found) if found.0 > newest.0 => newest = found,
                _ => {}
            }
            Ok((path, file))
        };
        let files = [open("raft.even")?, open("raft.odd")?];
        File::open(directory).and_then(|file| file.sync_all()).map_err(failed_at(directory))?;
        Ok((Disk { files, sequence: newest.0 }, newest.1))
    }

    /// Blocks until `record` is durable. After an error, the disk must not be used again.
    pub fn write(&mut self, record: &Record) -> Result<(), ControlError> {
        self.sequence += 1;
        let bytes = encode(self.sequence, record);
        let (path, file) = &self.files[(self.sequence % 2) as usize];
        while let Err(error) = file.write_all_at(&bytes, 0) {
            if error.kind() != io::ErrorKind::StorageFull {
                return Err(failed_at(path)(error));
            }
            tracing::warn!(path = %path.display(), "the disk is full; waiting for room");
            std::thread::sleep(Duration::from_secs(1));
        }
        file.sync_data().map_err(failed_at(path))
    }
}

fn failed_at(path: &Path) -> impl FnOnce(io::Error) -> ControlError {
    move |source| ControlError::Disk { path: path.to_owned(), source }
}

fn open_reserved(path: &Path) -> io::Result<(File, Vec<u8>)> {
    let mut file =
        File::options().read(true).write(true).create(true).truncate(false).open(path)?;
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes)?;
    let padding = vec![0; RESERVED_BYTES.saturating_sub(bytes.len())];
    match file.write_all_at(&padding, bytes.len() as u64) {
        Err(error) if error.kind() != io::ErrorKind::StorageFull => return Err(error),
        _ => file.sync_all()?,
    }
    Ok((file, bytes))
}

fn encode(sequence: u64, record: &Record) -> Vec<u8> {
    let body = postcard::to_extend(&(sequence, record), vec![VERSION]).expect("it can be encoded");
    [&crc32c::crc32c(&body).to_le_bytes()[..], &(body.len() as u32).to_le_bytes(), &body].concat()
}

/// `None` if the file is blank or damaged.
fn decode(path: &Path, bytes: &[u8]) -> Result<Option<(u64, Record)>, ControlError> {
    match checked_body(bytes) {
        Some([VERSION, encoded @ ..]) => Ok(postcard::from_bytes(encoded).ok()),
        Some(&[theirs, ..]) => {
            Err(ControlError::Format { path: path.to_owned(), ours: VERSION, theirs })
        }
        _ => Ok(None),
    }
}

fn checked_body(bytes: &[u8]) -> Option<&[u8]> {
    let (checksum, rest) = bytes.split_first_chunk()?;
    let (length, rest) = rest.split_first_chunk()?;
    let body = rest.get(..u32::from_le_bytes(*length) as usize)?;
    (crc32c::crc32c(body) == u32::from_le_bytes(*checksum)).then_some(body)
}

#[cfg(test)]
mod tests {
    use openraft::Vote;

    use super::*;

    #[test]
    fn damage_to_any_byte_leaves_the_record_before() {
        let directory = tempfile::tempdir().unwrap();
        let record = |term| Record { vote: Some(Vote::new(term, 0)), ..Record::default() };
        let (mut disk, _) = Disk::open(directory.path()).unwrap();
        disk.write(&record(1)).unwrap();
        disk.write(&record(2)).unwrap();
        let reopened = || Disk::open(directory.path()).unwrap().1.vote;
        assert_eq!(reopened(), record(2).vote);

        let (file, whole) = (&disk.files[0].1, encode(2, &record(2)));
        for position in 0..whole.len() {
            let mut damaged = whole.clone();
            damaged[position] ^= 0x10;
            file.write_all_at(&damaged, 0).unwrap();
            assert_eq!(reopened(), record(1).vote);
        }
    }
}
