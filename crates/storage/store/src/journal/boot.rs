//! Opening a journal: finding out what it should hold, replaying that, and noticing what is gone.
//!
//! Each segment's first batch lists the segments before it, with their lengths. So only the newest
//! has an end that must be searched for, and only its last batch can have been torn by a crash.

use std::collections::BTreeMap;

use tidepool_base::planted;

use super::batch::{HEADER_BYTES, Mark};
use super::{Journal, Location, Segment};
use crate::record::Record;
use crate::{FileId, StoreError};

type Lengths = BTreeMap<FileId, u64>;

/// What the newest records say of the segments.
#[derive(Default)]
struct Survey {
    /// From the last [`Record::Segments`].
    closed: Lengths,
    /// From the last [`Record::Inventory`].
    inventory: Option<(FileId, Lengths)>,
}

impl Journal {
    /// `files` are in order, with their sizes.
    pub(super) fn boot(
        &mut self,
        files: &[(FileId, u64)],
        takes_inventories: bool,
        mut replay: impl FnMut(&mut Journal, Record, Location),
    ) -> Result<(), StoreError> {
        let mark = self.find_mark(files);
        let Survey { closed, inventory } = self.survey(files, mark, takes_inventories)?;
        let (start, earlier) = inventory.unwrap_or((FileId(0), Lengths::new()));
        self.replay_start = takes_inventories.then_some(start);

        for &(file, file_bytes) in files {
            if file < start {
                self.take_on_trust(file, file_bytes, &earlier);
                continue;
            }
            let end = closed.get(&file).copied();
            self.replay_segment(file, file_bytes, end, mark, &mut |journal, record, location| {
                if !matches!(record, Record::Segments(_)) {
                    journal.count(location);
                    replay(journal, record, location);
                }
            })?;
        }

        let length_of = |file| self.segments.get(file).map_or(0, |segment| segment.length);
        let short = closed.range(start..).find(|(file, length)| length_of(file) < **length);
        let newest = self.segments.iter().rfind(|(_, it)| it.length > 0).map(|(file, _)| *file);
        let gone = self.disk.last_begun().filter(|begun| Some(*begun) > newest);
        if let Some(file) = short.map(|(file, _)| *file).or(gone) {
            tracing::warn!(segment = file.0, "a segment is missing or has been cut short");
            self.is_incomplete = !planted!(missing_segment_unnoticed);
        }
        Ok(())
    }

    /// `None` in a journal of format 3, or an empty one.
    fn find_mark(&mut self, files: &[(FileId, u64)]) -> Option<Mark> {
        let mut firsts = files.iter().rev().filter_map(|&(file, _)| self.load_header(file, 0));
        match firsts.next() {
            Some(newest) => newest.mark,
            // The only one that there was is damaged, but its mark may not be.
            None => Mark::in_damaged_header(self.load(files.first()?.0, 0, HEADER_BYTES)?),
        }
    }

    fn survey(
        &mut self,
        files: &[(FileId, u64)],
        mark: Option<Mark>,
        takes_inventories: bool,
    ) -> Result<Survey, StoreError> {
        let (mut closed, mut inventory) = (None::<Lengths>, None);
        for &(file, file_bytes) in files.iter().rev() {
            let (end, mut listed) = (closed.as_ref().and_then(|it| it.get(&file)).copied(), None);
            self.replay_segment(file, file_bytes, end, mark, &mut |_, record, _| match record {
                Record::Segments(lengths) => listed = Some(Lengths::from_iter(lengths)),
                Record::Inventory { start, lengths } => {
                    inventory = Some((start.min(file), Lengths::from_iter(lengths)));
                }
                _ => {}
            })?;
            closed = closed.or(listed);
            if inventory.is_some() || (closed.is_some() && !takes_inventories) {
                break;
            }
        }
        Ok(Survey { closed: closed.unwrap_or_default(), inventory })
    }

    /// For a segment from before the last inventory. The review finds out if one that is needed is gone.
    fn take_on_trust(&mut self, file: FileId, file_bytes: u64, lengths: &Lengths) {
        // One that is not listed had been removed, though not durably.
        let length = lengths.get(&file).copied().unwrap_or(0);
        self.segments
            .insert(file, Segment { length: length.min(file_bytes), ..Segment::default() });
        if file_bytes < length {
            self.condemn(file, file_bytes);
        }
    }

    /// Lists the closed segments that a boot would replay, without those that are `leaving`.
    pub(super) fn list_segments(&mut self, leaving: &[FileId]) {
        let closed = self.segments.range(self.replay_start.unwrap_or(FileId(0))..self.head());
        let staying = closed.filter(|(file, _)| !leaving.contains(file));
        self.note(&Record::Segments(staying.map(|(file, it)| (*file, it.length)).collect()));
    }
}
