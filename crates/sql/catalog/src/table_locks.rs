//! The spaces of the table locks that the catalog uses. Other layers take theirs from 16 up.

use tidepool_base::TreeId;
use tidepool_txn::TableLock;

use crate::ObjectId;

pub(crate) const OBJECTS: u8 = 1;
const NAMES: u8 = 2;
const SEQUENCE_RESETS: u8 = 3;
const TREES: u8 = 4;
const DEFINITIONS: u8 = 5;

/// Closed by whoever takes or frees a name. Two names that hash alike only wait for each other.
pub(crate) fn for_name(schema: ObjectId, name: &str) -> TableLock {
    // FNV-1a, because every node and release must agree.
    let bytes = schema.0.to_be_bytes().into_iter().chain(name.bytes());
    let id = bytes.fold(0xcbf2_9ce4_8422_2325, |hash: u64, byte| {
        (hash ^ u64::from(byte)).wrapping_mul(0x0100_0000_01b3)
    });
    TableLock { space: NAMES, id }
}

/// No one ever enters this table lock. Closing it only raises the schema version everywhere.
pub(crate) fn for_reset(sequence: ObjectId) -> TableLock {
    TableLock { space: SEQUENCE_RESETS, id: sequence.0.into() }
}

/// Entered by the transaction that answers for an unpublished tree. See [`crate::garbage`].
pub(crate) fn for_tree(tree: TreeId) -> TableLock {
    TableLock { space: TREES, id: tree.0 }
}

/// Closed by everyone who changes a definition, and entered by no one. It keeps apart changes that
/// need not wait for the object's users, such as GRANT.
pub(crate) fn for_definition(object: ObjectId) -> TableLock {
    TableLock { space: DEFINITIONS, id: object.0.into() }
}
