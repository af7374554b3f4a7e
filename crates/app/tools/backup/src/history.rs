//! Telling whether a series belongs to a cluster's past.
//!
//! A cluster that was started on copies of another's disks has its id, and timestamps like its own. So a
//! backup commits numbered *notes* to the cluster. Invariant: each segment names a note that only a cluster
//! with all the series' commits so far can have. So one that lacks it has parted from the series.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidepool_base::{Change, Field, Fields, Key, KeyRange, Row, Timestamp, TreeId};
use tidepool_catalog::RESTORE_STATE;
use tidepool_server::{Operator, Piece, Turn};
use tidepool_txn::RowKey;
use tidepool_txn::intent::Covered;

use crate::Error;
use crate::archive::{Archive, File, Segment, Series};
use crate::large::intent_of;
use crate::survey::Survey;
use crate::target::{Position, Target};

const PREFIX: &str = "backup ";
/// Where a standby keeps the note of the last segment that it has applied.
const APPLIED_KEY: &[u8] = b"applied note";
/// The segments of earlier releases name no note, but one of so many has one among its writes.
const SEGMENTS_PER_OLD_NOTE: usize = 64;
/// How many rows are looked for in a cluster, where no note tells.
const SAMPLED_ROWS: usize = 256;
const SAMPLED_FILES: usize = 8;
const SAMPLED_ROWS_PER_PIECE: usize = 4;
/// How long anything waits for a note.
const PATIENCE: Duration = Duration::from_secs(3);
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

/// The write of a note for a series, with that number.
pub(crate) fn note_of(series: &Series, Timestamp(number): Timestamp) -> (RowKey, Change) {
    let row = RowKey { tree: RESTORE_STATE, key: key_of(&series.name) };
    (row, Change::Put(Row::from_iter([Field::Integer(number as i64)])))
}

pub(crate) fn number_in(row: &[u8]) -> Option<i64> {
    if let Field::Integer(number) = Fields::of(row).next()? { Some(number) } else { None }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Note {
    /// A snapshot from before it was committed.
    number: i64,
    /// The cluster has had it since then at the latest. [`Timestamp::MAX`] while it is only owed.
    pub committed: Timestamp,
}

impl Note {
    /// Names the position, since a turn that keeps no note may move the standby on.
    pub fn kept_at(self, position: &Position) -> (RowKey, Change) {
        let kept = (&position.series, position.through, self);
        let encoded = postcard::to_stdvec(&kept).expect("it is plain data");
        let row = Row::from_iter([Field::Bytes(&encoded)]);
        (RowKey { tree: RESTORE_STATE, key: APPLIED_KEY.into() }, Change::Put(row))
    }
}

/// Commits the notes of one series.
pub(crate) struct Notes<'a> {
    operator: &'a Operator,
    lane: Key,
    last: Cell<Option<Note>>,
    /// For how many segments a note has been owed.
    owed_for: Cell<u64>,
}

impl<'a> Notes<'a> {
    pub fn new(operator: &'a Operator, series: &Series, last: Option<Note>) -> Notes<'a> {
        let (lane, last) = (key_of(&series.name), Cell::new(last));
        Notes { operator, lane, last, owed_for: Cell::new(0) }
    }

    pub fn last(&self) -> Option<Note> {
        self.last.get()
    }

    /// Says whether it is known to have committed. A backup must go on when the cluster takes none.
    pub async fn write(&self) -> bool {
        let write = async || {
            let number = self.operator.snapshot().await?.0;
            let turn = Turn {
                overlap: Default::default(),
                lane: self.lane.clone(),
                number,
                changes: Vec::new(),
            };
            self.operator.take_turn(turn.into()).await?;
            let committed = self.operator.snapshot().await?;
            self.last.update(|last| last.max(Some(Note { number: number as i64, committed })));
            Ok::<_, Error>(())
        };
        // The first try may have met a recovery, and a note that is only owed puts the place at risk.
        let writing = async { if write().await.is_ok() { Ok(()) } else { write().await } };
        let outcome = tokio::time::timeout(PATIENCE, writing).await;
        if let Ok(Err(error)) = &outcome {
            tracing::debug!(%error, "the cluster took no note of the backup");
        }
        matches!(outcome, Ok(Ok(())))
    }

    /// Commits a note after a segment's writes, if it has any. Returns false if that fails.
    pub async fn cover(&self, writes: &[(Timestamp, RowKey, Change)]) -> bool {
        let is_owed = self.last().is_some_and(|note| note.committed == Timestamp::MAX);
        self.owed_for.update(|count| if is_owed { count + 1 } else { 0 });
        // Ever more rarely, since each try may cost a full store some of its reserve.
        let is_due = self.owed_for.get().is_power_of_two();
        !(is_due || writes.iter().any(|(_, row, _)| !is_note(row))) || self.write().await
    }

    /// For writes that could not be covered. Until a note is committed, no cluster passes for the series'.
    pub fn owe(&self, writes: &[(Timestamp, RowKey, Change)]) {
        let Some((Timestamp(last_write), ..)) = writes.iter().rfind(|it| !is_note(&it.1)) else {
            return;
        };
        let owed = Note { number: *last_write as i64, committed: Timestamp::MAX };
        self.last.update(|last| last.filter(|it| it.number >= owed.number).or(Some(owed)));
    }
}

/// What a cluster must have, to have all of a series.
pub(crate) struct LastNote {
    pub series: String,
    pub note: Note,
}

impl LastNote {
    /// What a cluster must have, to have all that a standby has. If it has kept none, only a note from after its position will do.
    pub async fn of_standby(target: &Target, position: &Position) -> Result<LastNote, Error> {
        let rows = target.read(RESTORE_STATE, KeyRange::only(APPLIED_KEY.into())).await?;
        let kept = rows.iter().find_map(|(_, row)| {
            let Field::Bytes(encoded) = Fields::of(row).next()? else { return None };
            let (series, through, note): (String, Timestamp, Note) =
                postcard::from_bytes(encoded).ok()?;
            (series == position.series && through == position.through).then_some(note)
        });
        let later = Note { number: position.through.0 as i64, committed: Timestamp::MAX };
        Ok(LastNote { series: position.series.clone(), note: kept.unwrap_or(later) })
    }
}

/// Of those of the series that were completed. One of the earliest releases has none.
pub(crate) async fn last_notes(surveys: &[Survey]) -> Result<Vec<LastNote>, Error> {
    let mut notes = Vec::new();
    for Survey { series, end, summary, .. } in surveys.iter().filter(|it| it.is_complete()) {
        let note = match end {
            Some((_, Segment { note: Some(note), .. })) => Some(*note),
            Some((last, _)) if series.origin().is_some() => old_note(series, *last).await?,
            _ => summary.as_ref().and_then(|it| it.note),
        };
        notes.extend(note.map(|note| LastNote { series: series.name.clone(), note }));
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
            Err(error @ Error::Unreadable { .. }) => {
                tracing::warn!(%error, "cannot tell whether {name} is this cluster's");
            }
            Err(error) => return Err(error),
        }
    }
    Ok(recent)
}

async fn old_note(series: &Series, last_segment: u64) -> Result<Option<Note>, Error> {
    for number in (0..=last_segment).rev().take(SEGMENTS_PER_OLD_NOTE) {
        let name = series.name.clone();
        match series.read_with(File::Log(number), |it| last_note_in(it, name)).await {
            Err(error) if error.is_of_one_file() => break,
            Ok(None) => {}
            found => return found,
        }
    }
    Ok(None)
}

fn last_note_in(segment: Segment, series: String) -> Option<Note> {
    let own = RowKey { tree: RESTORE_STATE, key: key_of(&series) };
    let (committed, _, Change::Put(row)) = segment.writes.iter().rfind(|it| it.1 == own)? else {
        return None;
    };
    Some(Note { committed: *committed, number: number_in(row)? })
}

/// The notes that a cluster has, or that it had at the moment which is to be restored.
#[derive(Default)]
pub(crate) struct History(BTreeMap<Key, i64>);

impl History {
    pub fn add(&mut self, key: &[u8], row: &[u8]) {
        self.0.extend(number_in(row).map(|number| (key.into(), number)));
    }

    /// It has each series' commits at least so far.
    pub fn reaches(&self) -> impl Iterator<Item = (String, Timestamp)> {
        self.0.iter().filter_map(|(key, &number)| {
            let series = str::from_utf8(key).ok()?.strip_prefix(PREFIX)?;
            Some((series.to_owned(), Timestamp(number as u64)))
        })
    }

    /// For a series to which another cluster has added, beyond `through`. A later note of its own then proves nothing.
    pub fn part_from(&mut self, LastNote { series, note }: &LastNote, through: Timestamp) {
        if let Some(own) = self.0.get_mut(&key_of(series)).filter(|own| **own != note.number) {
            *own = (*own).min(through.0 as i64).min(note.number - 1);
        }
    }

    pub fn has_part_of(&self, series: &Series) -> bool {
        self.0.contains_key(&key_of(&series.name))
    }

    pub fn has(&self, LastNote { series, note }: &LastNote) -> bool {
        self.0.get(&key_of(series)).is_some_and(|&number| number >= note.number)
    }

    /// The earliest notes came only after their segment was stored, so such a series may end in commits that none covers.
    /// Says whether it does, and the cluster has none of the last rows that they wrote.
    pub async fn misses_unnoted_rows(
        &self,
        source: &Target,
        survey: &Survey,
        note: Note,
    ) -> Result<bool, Error> {
        let Some((last, Segment { note: None, .. })) = survey.end else { return Ok(false) };
        let own = self.0.get(&key_of(&survey.series.name)).map_or(0, |&number| number as u64);
        let mut sample = Sample::default();
        sample.add_log(&survey.series, last, note.committed.max(Timestamp(own))).await?;
        sample.is_missing_from(source).await
    }
}

/// A series of the first release has no notes, and does not name its cluster. Says whether it has rows, and the cluster none of a sample.
pub(crate) async fn misses_all_rows(source: &Target, survey: &Survey) -> Result<bool, Error> {
    let (Some((last, _)), Some(manifest)) = (&survey.end, survey.manifests.last()) else {
        return Ok(false);
    };
    let (mut of_log, mut of_base) = (Sample::default(), Sample::default());
    of_log.add_log(&survey.series, *last, Timestamp::ZERO).await?;
    let step = (manifest.row_files as usize).div_ceil(SAMPLED_FILES).max(1);
    for number in (0..manifest.row_files).step_by(step) {
        let pieces: Vec<Piece> =
            survey.series.read(File::Rows { base: manifest.base, number }).await?;
        for Piece { tree, rows, .. } in pieces {
            for (key, row) in
                rows.iter().step_by(rows.len().div_ceil(SAMPLED_ROWS_PER_PIECE).max(1))
            {
                of_base.add(RowKey { tree, key: key.into() }, Change::Put(row.into()));
            }
        }
    }
    of_base.0.append(&mut of_log.0);
    of_base.is_missing_from(source).await
}

/// The last changes of some rows of a series' tables.
#[derive(Default)]
struct Sample(BTreeMap<RowKey, Change>);

impl Sample {
    fn add(&mut self, row: RowKey, change: Change) {
        if row.tree >= TreeId::FIRST_UNRESERVED && self.0.len() < SAMPLED_ROWS {
            self.0.entry(row).or_insert(change);
        }
    }

    async fn add_log(&mut self, series: &Series, last: u64, after: Timestamp) -> Result<(), Error> {
        for number in (0..=last).rev().take(SEGMENTS_PER_OLD_NOTE) {
            let segment = series.segment(number).await?;
            for (_, row, change) in segment.writes.into_iter().rev().take_while(|it| it.0 > after) {
                self.add(row, change);
            }
            if segment.after <= after {
                break;
            }
        }
        Ok(())
    }

    /// Whether the cluster lacks some of the rows, and has none. A tree that it has dropped tells nothing.
    async fn is_missing_from(&self, source: &Target) -> Result<bool, Error> {
        let mut misses_some = false;
        for (RowKey { tree, key }, change) in &self.0 {
            let (Change::Put(row), None) = (change, intent_of(change)) else { continue };
            let scan =
                async || Ok(source.operator.scan(*tree, KeyRange::only(key.clone())).await?);
            let is_same = |found: &[u8]| {
                *found == row[..]
                    || Covered::decode(found).is_some_and(|it| it.row == Some(&row[..]))
            };
            match source.patience.persist(scan).await? {
                Some(piece) if piece.rows.iter().any(|(_, found)| is_same(found)) => {
                    return Ok(false);
                }
                piece => misses_some |= piece.is_some(),
            }
        }
        Ok(misses_some)
    }
}
