//! Appending to the node's own log.

use std::collections::VecDeque;

use bytes::Bytes;
use tidepool_base::storage::LogIndex;

use crate::protocol::{MAX_ENTRY_BYTES, Request, Response};
use crate::{COPIES, Seat};

#[derive(Default)]
pub(super) struct OwnLog {
    pub durable: LogIndex,
    /// The entries from `durable` on. Earlier ones are the stores' to copy among themselves.
    pending: VecDeque<Bytes>,
    trimmed: LogIndex,
    acknowledged: [Acknowledged; COPIES],
}

#[derive(Clone, Copy, Default)]
struct Acknowledged {
    end: LogIndex,
    trimmed: LogIndex,
}

impl OwnLog {
    pub fn append(&mut self, index: LogIndex, entry: Bytes) -> Request {
        assert_eq!(index, self.end(), "a log has no gaps");
        assert!(entry.len() <= MAX_ENTRY_BYTES, "a log entry of {} bytes", entry.len());
        self.pending.push_back(entry.clone());
        Request::Append { index, entry, durable: self.durable }
    }

    pub fn trim(&mut self, before: LogIndex) -> Option<Request> {
        assert!(before <= self.durable, "only durable entries can have reached the pages");
        (before > self.trimmed).then(|| {
            self.trimmed = before;
            Request::Trim { before }
        })
    }

    /// Returns whether `durable` rose.
    pub fn handle(&mut self, seat: Seat, response: Response, quorum: usize) -> bool {
        let (own_end, known) = (self.end(), &mut self.acknowledged[seat]);
        match response {
            Response::Appended { end } => known.end = known.end.max(end.min(own_end)),
            Response::Trimmed { before } => known.trimmed = known.trimmed.max(before),
            _ => {}
        }
        let mut ends = self.acknowledged.map(|acknowledged| acknowledged.end);
        ends.sort_unstable();
        let newly_durable = ends[COPIES - quorum].saturating_sub(self.durable);
        self.pending.drain(..newly_durable as usize);
        self.durable += newly_durable;
        newly_durable > 0
    }

    pub fn void(&mut self, seat: Seat) {
        self.acknowledged[seat] = Acknowledged::default();
    }

    /// All that is still wanted from the store in `seat`.
    pub fn requests(&self, seat: Seat) -> impl Iterator<Item = Request> {
        let (durable, known) = (self.durable, self.acknowledged[seat]);
        let trim = (known.trimmed < self.trimmed).then_some(Request::Trim { before: self.trimmed });
        (durable..)
            .zip(&self.pending)
            .filter(move |(index, _)| *index >= known.end)
            .map(move |(index, entry)| Request::Append { index, entry: entry.clone(), durable })
            .chain(trim)
    }

    /// Every append says what was durable when it was made, and the store acknowledges nothing
    /// beyond a gap above that. So the appends that are kept must be told of those that are not.
    pub fn refresh(&self, request: &mut Request) {
        if let Request::Append { durable, .. } = request {
            *durable = self.durable;
        }
    }

    pub fn is_needed(&self, request: &Request) -> bool {
        match request {
            Request::Append { index, .. } => *index >= self.durable,
            Request::Trim { before } => *before == self.trimmed,
            _ => false,
        }
    }

    fn end(&self) -> LogIndex {
        self.durable + self.pending.len() as u64
    }
}
