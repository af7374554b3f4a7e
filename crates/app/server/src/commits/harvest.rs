//! The entries that one reading of the logs has gathered. However much the logs have, it ends its span where it has enough.

use bytes::Bytes;
use parking_lot::Mutex;
use tidepool_base::Timestamp;
use tidepool_node::{LoggedWrites, Span};

/// Beyond this, the span is cut to about [`KEPT_BYTES`].
const MOST_BYTES: usize = 48 << 20;
const KEPT_BYTES: usize = 32 << 20;

pub(super) struct Harvest {
    pub after: Timestamp,
    gathered: Mutex<Gathered>,
}

#[derive(Default)]
struct Gathered {
    through: Timestamp,
    /// Finding a span takes decoding, which a reader that keeps up is spared.
    unsorted: Vec<Bytes>,
    spanned: Vec<(Span, Bytes)>,
    bytes: usize,
}

impl Harvest {
    pub fn of(after: Timestamp, through: Timestamp) -> Harvest {
        Harvest { after, gathered: Mutex::new(Gathered { through, ..Gathered::default() }) }
    }

    /// It only falls.
    pub fn through(&self) -> Timestamp {
        self.gathered.lock().through
    }

    pub fn limit(&self, through: Timestamp) {
        let gathered = &mut *self.gathered.lock();
        gathered.through = gathered.through.min(through);
    }

    pub fn wants(&self, span: Span) -> bool {
        span.meets(self.after, self.through())
    }

    pub fn add(&self, entry: Bytes) {
        let gathered = &mut *self.gathered.lock();
        gathered.bytes += entry.len();
        gathered.unsorted.push(entry);
        gathered.cut_if_full(self.after);
    }

    /// For an entry that may well lie outside. Returns its span.
    pub fn add_if_wanted(&self, entry: Bytes) -> Span {
        let span = LoggedWrites::span(&entry);
        if self.wants(span) {
            let gathered = &mut *self.gathered.lock();
            gathered.bytes += entry.len();
            gathered.spanned.push((span, entry));
            gathered.cut_if_full(self.after);
        }
        span
    }

    pub fn into_entries(self) -> Vec<Bytes> {
        let Gathered { through, unsorted, spanned, .. } = self.gathered.into_inner();
        let spanned = spanned.into_iter().filter(|it| it.0.meets(self.after, through));
        spanned.map(|it| it.1).chain(unsorted).collect()
    }
}

impl Gathered {
    fn cut_if_full(&mut self, after: Timestamp) {
        if self.bytes <= MOST_BYTES {
            return;
        }
        self.spanned.extend(self.unsorted.drain(..).map(|it| (LoggedWrites::span(&it), it)));
        self.spanned.sort_by_key(|it| it.0.oldest);
        let (through, bytes) = (&mut self.through, &mut self.bytes);
        *bytes = 0;
        self.spanned.retain(|(span, entry)| {
            let is_wanted = span.meets(after, *through);
            *bytes += if is_wanted { entry.len() } else { 0 };
            if *bytes >= KEPT_BYTES {
                *through = span.oldest.max(Timestamp(after.0 + 1)).min(*through);
            }
            is_wanted
        });
    }
}

#[cfg(test)]
mod tests {
    use tidepool_base::{Change, Row, TransactionId, TreeId};
    use tidepool_txn::RowKey;

    use super::*;

    #[test]
    fn many_long_logs_give_a_short_span_that_lacks_nothing() {
        let (logs, harvest) = (20, Harvest::of(Timestamp(5), Timestamp::MAX));
        let row = Row::from_iter([tidepool_base::Field::Bytes(&[0; 100_000])]);
        let writes = vec![(RowKey { tree: TreeId(5000), key: [1][..].into() }, Change::Put(row))];
        for timestamp in (0..logs).flat_map(|log| (0..100).map(move |it| 1 + log + logs * it)) {
            let record = (Timestamp(timestamp), TransactionId::default(), &writes);
            harvest.add(postcard::to_stdvec(&record).unwrap().into());
            assert!(harvest.gathered.lock().bytes <= MOST_BYTES);
        }
        let through = harvest.through().0;
        let found = harvest.into_entries().into_iter().map(|it| LoggedWrites::span(&it).oldest.0);
        let mut found = Vec::from_iter(found.filter(|it| (6..=through).contains(it)));
        found.sort();
        assert!(found.len() >= KEPT_BYTES / 100_100);
        assert_eq!(found, Vec::from_iter(6..=through));
    }
}
