//! Telling whether a series belongs to a cluster's past.
//!
//! A cluster that was started on copies of another's disks has its id, and timestamps like its own. So a
//! backup commits *notes* to the cluster, which reach the archive through the log like any commit. A
//! cluster that lacks the last note in a series has parted from the one that wrote it.

use std::collections::BTreeMap;
use std::time::Duration;

use tidepool_base::{Change, Field, Fields, Key, KeyRange, Timestamp};
use tidepool_catalog::RESTORE_STATE;
use tidepool_server::{Operator, Turn};
use tidepool_txn::RowKey;

use crate::Error;
use crate::archive::{Archive, File, Segment, Series};
use crate::survey::Survey;

const PREFIX: &str = "backup ";
/// An idle cluster gets a note only once in so many segments.
pub(crate) const SEGMENTS_PER_NOTE: u64 = 32;
/// How many series a backup looks into before it adds one. A restore looks into all.
const RECENT_SERIES: usize = 16;

/// A series has one row, which is the lane of its notes. Each has a higher number than the last.
fn key_of(series: &str) -> Key {
    [PREFIX, series].concat().as_bytes().into()
}

/// Where in [`RESTORE_STATE`] the notes are.
pub(crate) fn range() -> KeyRange {
    KeyRange::with_prefix(PREFIX.as_bytes().into())
}

pub(crate) fn is_note(row: &RowKey) -> bool {
    row.tree == RESTORE_STATE && row.key.starts_with(PREFIX.as_bytes())
}

fn number_in(row: &[u8]) -> Option<i64> {
    if let Field::Integer(number) = Fields::of(row).next()? { Some(number) } else { None }
}

/// A backup must go on when the cluster takes no writes, as with full disks. A note that fails is in
/// neither the cluster nor the archive, and so blames no one.
pub(crate) async fn write_note(operator: &Operator, series: &Series, patience: Duration) {
    let writing = async {
        let number = operator.snapshot().await?.0;
        let turn = Turn { lane: key_of(&series.name), number, changes: Vec::new() };
        operator.take_turn(turn.into()).await
    };
    if let Ok(Err(error)) = tokio::time::timeout(patience, writing).await {
        tracing::debug!(%error, "the cluster took no note of the backup");
    }
}

/// The last that a series has of its own notes.
pub(crate) struct LastNote {
    pub series: String,
    pub committed: Timestamp,
    number: i64,
}

/// Of those of the series that were completed. One of an earlier release has none.
pub(crate) async fn last_notes(surveys: &[Survey]) -> Result<Vec<LastNote>, Error> {
    let mut notes = Vec::new();
    for Survey { series, end, .. } in surveys.iter().filter(|it| it.is_complete()) {
        if let (Some((last, _)), Some(_)) = (end, series.origin()) {
            notes.extend(last_note(series, *last).await?);
        }
    }
    Ok(notes)
}

/// The series that began last, with their notes. Old ones may be in cold storage, and must not stop a backup.
pub(crate) async fn recent(archive: &Archive) -> Result<Vec<(Survey, Option<LastNote>)>, Error> {
    let (mut all, mut recent) = (archive.all_series().await?, Vec::new());
    all.sort_by_key(|series| series.origin().map(|origin| origin.start));
    for series in all.into_iter().rev().take(RECENT_SERIES) {
        let name = series.name.clone();
        let reading = async {
            let survey = Survey::of(series).await?;
            let note = last_notes(std::slice::from_ref(&survey)).await?.pop();
            Ok::<_, Error>((survey, note))
        };
        match reading.await {
            Ok(read) => recent.push(read),
            Err(error) => tracing::warn!(%error, "cannot tell whether {name} is this cluster's"),
        }
    }
    Ok(recent)
}

async fn last_note(series: &Series, last_segment: u64) -> Result<Option<LastNote>, Error> {
    for number in (0..=last_segment).rev().take(2 * SEGMENTS_PER_NOTE as usize) {
        let name = series.name.clone();
        match series.read_with(File::Log(number), |it| last_note_in(it, name)).await {
            Err(error) if error.is_of_one_file() => break,
            Ok(None) => {}
            found => return found,
        }
    }
    Ok(None)
}

fn last_note_in(segment: Segment, series: String) -> Option<LastNote> {
    let own = RowKey { tree: RESTORE_STATE, key: key_of(&series) };
    let (committed, _, Change::Put(row)) = segment.writes.iter().rfind(|it| it.1 == own)? else {
        return None;
    };
    Some(LastNote { series, committed: *committed, number: number_in(row)? })
}

/// The notes that a cluster has, or that it had at the moment which is to be restored.
#[derive(Default)]
pub(crate) struct History(BTreeMap<Key, i64>);

impl History {
    pub fn add(&mut self, key: &[u8], row: &[u8]) {
        self.0.extend(number_in(row).map(|number| (key.into(), number)));
    }

    pub fn has(&self, note: &LastNote) -> bool {
        self.0.get(&key_of(&note.series)).is_some_and(|&number| number >= note.number)
    }
}
