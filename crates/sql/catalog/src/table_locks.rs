//! The spaces of the table locks that the catalog uses. Other layers take theirs from 16 up.

use tidepool_base::TreeId;
use tidepool_txn::TableLock;

use crate::ObjectId;

pub(crate) const OBJECTS: u8 = 1;
const NAMES: u8 = 2;
const SEQUENCE_RESETS: u8 = 3;
const TREES: u8 = 4;
const DEFINITIONS: u8 = 5;
pub(crate) const WRITERS: u8 = 6;
const ROW_LOCKERS: u8 = 7;
const BUILDERS: u8 = 8;
const UPGRADES: u8 = 14;
const WEIGHING: u8 = 15;

/// Closed by a commit that measures the definitions. See [`crate::weight`].
pub(crate) const FOR_WEIGHING: TableLock = TableLock { space: WEIGHING, id: 0 };

/// Closed by whoever takes or frees a name. Two names that hash alike only wait for each other.
pub(crate) fn for_name(database: ObjectId, schema: ObjectId, name: &str) -> TableLock {
    // The names outside any schema include those of roles and databases, which all share.
    let database = if schema == ObjectId::default() { schema } else { database };
    let place = [database, schema].map(|id| id.0.to_be_bytes());
    hashed_lock(NAMES, &[place.as_flattened(), name.as_bytes()].concat())
}

/// Whoever keeps out a table's row lockers waits for its writers too.
pub(crate) fn is_implied(lock: TableLock, transaction: &tidepool_txn::Transaction) -> bool {
    lock.space == ROW_LOCKERS && transaction.has_entered(TableLock { space: WRITERS, ..lock })
}

pub(crate) fn is_for_defining(lock: &TableLock) -> bool {
    [NAMES, DEFINITIONS].contains(&lock.space)
}

/// The table lock that stands for a name.
pub fn hashed_lock(space: u8, name: &[u8]) -> TableLock {
    TableLock { space, id: hash_of_name(name) }
}

/// FNV-1a, because every node and release must agree.
pub(crate) fn hash_of_name(name: &[u8]) -> u64 {
    name.iter().fold(0xcbf2_9ce4_8422_2325, |hash: u64, &byte| {
        (hash ^ u64::from(byte)).wrapping_mul(0x0100_0000_01b3)
    })
}

/// No one ever enters this table lock. Closing it only raises the schema version everywhere.
pub(crate) fn for_reset(sequence: ObjectId) -> TableLock {
    TableLock { space: SEQUENCE_RESETS, id: sequence.0.into() }
}

/// Entered by the transaction that answers for an unpublished tree. See [`crate::garbage`].
pub(crate) fn for_tree(tree: TreeId) -> TableLock {
    TableLock { space: TREES, id: tree.0 }
}

impl ObjectId {
    /// Entered as well by SELECT FOR UPDATE and its kin.
    pub fn row_lockers_lock(self) -> TableLock {
        TableLock { space: ROW_LOCKERS, id: self.0.into() }
    }

    /// Closed throughout by a statement that changes a table's indexes in several transactions.
    pub fn builders_lock(self) -> TableLock {
        TableLock { space: BUILDERS, id: self.0.into() }
    }

    /// Of a database. Closed by each step of its upgrade.
    pub fn upgrade_lock(self) -> TableLock {
        TableLock { space: UPGRADES, id: self.0.into() }
    }

    /// Closed by everyone who changes a definition, and entered by no one. It keeps apart changes that
    /// need not wait for the object's users, such as GRANT.
    pub fn definition_lock(self) -> TableLock {
        TableLock { space: DEFINITIONS, id: self.0.into() }
    }
}

/// What a statement does with the rows that it finds in a table.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize,
)]
pub enum RowUse {
    Read,
    Lock,
    Write,
}

impl RowUse {
    /// In this order, one who waits holds nothing of the table.
    pub fn table_locks(self, table: ObjectId) -> smallvec::SmallVec<[TableLock; 2]> {
        let narrower = match self {
            RowUse::Read => None,
            RowUse::Lock => Some(table.row_lockers_lock()),
            RowUse::Write => Some(table.writers_lock()),
        };
        narrower.into_iter().chain([table.table_lock()]).collect()
    }
}
