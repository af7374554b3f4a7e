//! One shard's record of what DDL has changed, and at which schema version.
//!
//! A commit of DDL is announced to every shard before anyone can read it or have its rows. To close or open a table
//! lock changes no definition, and leaves no trace here.

use std::collections::{BTreeSet, VecDeque};

use tidepool_protocol::{ChangedTopic, Redefinition, SchemaPremise, SchemaVersion};

#[derive(Default)]
pub struct Redefinitions {
    /// Anything may have changed up to this version.
    unknown_through: SchemaVersion,
    /// The last change of each topic since then, oldest first.
    changes: VecDeque<(SchemaVersion, ChangedTopic)>,
}

impl Redefinitions {
    pub fn note(&mut self, version: SchemaVersion, redefinition: Redefinition) {
        let Redefinition::Of(changed) = redefinition else {
            self.changes.clear();
            return self.unknown_through = version;
        };
        let changed = BTreeSet::from_iter(changed);
        self.changes.retain(|(_, topic)| !changed.contains(topic));
        self.changes.extend(changed.into_iter().map(|topic| (version, topic)));
        let surplus = self.changes.len().saturating_sub(Redefinition::MOST_TOPICS);
        if let Some((forgotten, _)) = self.changes.drain(..surplus).next_back() {
            self.unknown_through = forgotten;
        }
    }

    pub fn refute(&self, SchemaPremise { version, reliance, .. }: &SchemaPremise) -> bool {
        let mut later = self.changes.iter().rev().take_while(|(at, _)| at > version);
        *version < self.unknown_through || later.any(|&(_, topic)| reliance.includes(topic))
    }
}

#[cfg(test)]
mod tests {
    use tidepool_protocol::{Reliance, TopicHash};

    use super::*;

    #[test]
    fn a_change_counts_even_when_it_has_been_forgotten() {
        let change = |database| {
            let changed = ChangedTopic { database: Some(database), topic: TopicHash::of(1) };
            Redefinition::from_iter([changed])
        };
        let premise = |version| SchemaPremise {
            version,
            reliance: Reliance::Database(1),
            ..SchemaPremise::default()
        };
        let mut record = Redefinitions::default();
        for database in 1..3 * Redefinition::MOST_TOPICS as u32 {
            record.note(database.into(), change(database));
            assert!(record.refute(&premise(0)));
            assert!(database < 10 || !record.refute(&premise(u64::from(database) - 9)));
        }
        assert_eq!(record.changes.len(), Redefinition::MOST_TOPICS);
    }
}
