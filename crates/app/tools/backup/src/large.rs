//! Decoding large transactions: a log has their intents, and some time later their outcomes.
//!
//! No one else writes a key between an intent that counts and its commit. So once the outcome is known, each intent can
//! be taken for a plain change where it stands, with the commit's timestamp. A key's last such change is the commit's.

use std::collections::BTreeMap;

use tidepool_base::{Change, Timestamp};
use tidepool_btree::Page;
use tidepool_txn::RowKey;
use tidepool_txn::intent::{Covered, Intent, Step, Undone, WriterId};

#[derive(Default)]
pub(crate) struct Outcomes(BTreeMap<WriterId, (Timestamp, Undone)>);

pub(crate) fn intent_of(change: &Change) -> Option<Intent<'_>> {
    if let Change::Put(row) = change { Intent::decode(row) } else { None }
}

pub(crate) fn with_intents(row: Option<&[u8]>) -> Covered<'_> {
    row.and_then(Covered::decode).unwrap_or(Covered { row, intents: Default::default() })
}

impl Outcomes {
    /// Takes note of a write, if it is an outcome.
    pub fn follow(&mut self, timestamp: Timestamp, row: &RowKey, change: &Change) {
        if let (Some(writer), Change::Put(undone)) = (WriterId::of_outcome_key(row), change) {
            self.0.insert(writer, (timestamp, Undone::decode(undone)));
        }
    }

    /// What a logged change comes to, and when. An intent without an outcome stays as it is, and counts as yet to come.
    pub fn decode(&self, logged: Timestamp, change: Change) -> Option<(Timestamp, Change)> {
        let Some(intent) = intent_of(&change) else { return Some((logged, change)) };
        match self.0.get(&intent.writer) {
            Some((committed, undone)) => {
                Some((*committed, intent.last_write(Step::MAX, undone)?.into()))
            }
            None => Some((Timestamp::MAX, change.clone())),
        }
    }

    pub fn has(&self, writer: WriterId) -> bool {
        self.0.contains_key(&writer)
    }

    /// What a row comes to that was read with its intents.
    pub fn settle<'a>(&self, row: Option<&'a [u8]>) -> Covered<'a> {
        let mut covered = with_intents(row);
        covered.intents.retain(|intent| {
            let Some((_, undone)) = self.0.get(&intent.writer) else { return true };
            if let Some(written) = intent.last_write(Step::MAX, undone) {
                covered.row = written;
            }
            false
        });
        covered
    }

    /// The same for a page that has been made of a base's rows.
    pub fn resolve(&self, page: &mut Page) {
        let Some(leaf) = page.leaf_mut() else { return };
        leaf.uncover_rows();
        while let Some((&writer, (_, undone))) =
            leaf.intents().all().iter().find_map(|it| self.0.get_key_value(&it.writer))
        {
            leaf.resolve(writer, Timestamp::ZERO, undone);
        }
    }
}
