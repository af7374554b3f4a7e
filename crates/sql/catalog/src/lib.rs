//! What a database holds: definitions, their cache, sequences, and how rows map to trees.
//!
//! - A [`Catalog`] is an immutable view of every definition. Binders look names up in it.
//! - A node's threads share the committed definitions ([`SharedCatalogs`]), and each has a [`CatalogCache`].
//! - Each connection has a [`CatalogSession`], which lays its transaction's own DDL over the cache.
//!
//! README.md says why every node sees DDL at once.

mod access;
mod annotations;
mod brackets;
mod cache;
mod client_settings;
mod collation;
mod database;
mod deferral;
mod defined_type;
mod definitions;
mod departure;
mod describe;
mod distribution;
mod drawing;
mod errand;
mod exports;
mod feed;
mod foreign_key;
mod garbage;
mod ids;
mod inventory;
mod layout;
mod live_trees;
mod loading;
mod locking;
mod names;
mod news;
mod object;
mod old_calls;
mod operator_class;
mod outcomes;
mod overtaken;
mod parents;
mod partition;
mod policy;
mod publication;
mod quota;
mod references;
mod refill;
mod replayed;
mod resolver;
mod sequence;
mod session;
mod shown;
mod snapshot;
mod stamp;
mod statistics;
mod stored;
mod stored_sql;
pub mod system;
mod table;
mod table_locks;
mod temporary;
mod transaction_ids;
mod trigger_authors;
mod turns;
mod two_phase;
mod type_links;
pub mod usage;
mod verifier;
mod virtual_table;
mod weight;

pub use access::{Access, DefaultGrants, Grantable, LOGIN_RULES, Privileges, Role};
pub use annotations::{FunctionAnnotations, ReplicaIdentity, TableAnnotations};
pub use cache::{CatalogCache, NodeCatalog, RowKeys, Spawner};
pub use collation::{Collation, DefinedCollation};
pub use database::{Database, NewIds, renumbered};
pub use deferral::{Claim, DueWork, Event, Firing};
pub use defined_type::{Composite, Domain, Enum, Range};
pub use departure::Departure;
pub use describe::value_list;
pub use distribution::Distribution;
pub use errand::{Errand, unless_interrupted};
pub use feed::{
    FEED_ANNOUNCEMENT, FeedAttribute, FeedEvent, FeedKey, FeedName, FeedRelation, FeedRoute,
    FeedRow, FeedState, Followed, FollowedTables, Scope, Truncation, begin_recording,
    database_exists, feed_lock, name_in_full, names_of_roles,
};
pub use garbage::{collect_garbage, entry as garbage_entry, listed_tree};
pub use inventory::{
    CATALOG_TREES, Inventory, RESTORE_STATE, named_objects, object_in, pairing_row, standby_mark,
    table_locks_of_changes,
};
pub use layout::{EntryList, IndexEntry};
pub use live_trees::{Listed, LiveTrees, trees_named_by};
pub use loading::SharedCatalogs;
pub use locking::Excluded;
pub use names::{MAX_NAME_BYTES, split_identifiers};
pub use news::{news_of, trim_news};
pub use object::{
    Aggregation, Callee, Extension, Function, Language, Object, ObjectId, Parameter, ParameterMode,
    Returns, Schema, Sequence, SequencePosition, View, ViewOptions,
};
pub use old_calls::{Doubt, OldCalls};
pub use operator_class::type_compared_by;
pub use outcomes::TransactionStatus;
pub use overtaken::overtaken;
pub use partition::{
    Inherited, Partition, PartitionBound, PartitionMap, Partitioning, RangeEdge, RegionSet,
    Regions, Restriction, Strategy,
};
pub use policy::Policy;
pub use publication::{Listing, Publication, Route};
pub use references::{
    Cause, Children, Link, Obligation, Survey, already_modified, lock_parent_rows,
};
pub use refill::Refill;
pub use replayed::ReplayedCatalogs;
pub use resolver::{FoundType, SearchPath, TEMPORARY_SCHEMA_NAME};
pub use sequence::sequence_position;
pub use session::{CatalogSession, InUse, Mark, Scanning};
pub use snapshot::{Catalog, Relation};
pub use statistics::Statistics;
pub use stored::{GARBAGE, OBJECTS, TRANSACTION_NUMBERS, curtain};
pub use stored_sql::{Place, StoredSql};
pub use table::{
    Answers, Check, Column, ColumnDefault, Deferrable, Enabled, Exclusion, ForeignKey, Index,
    IndexMethod, IndexPart, IndexSource, Materialized, OnCommit, PrimaryKey, ReferentialAction,
    Table, Transition, Trigger, Upkeep, numbering_of,
};
pub use table_locks::RowUse;
pub use table_locks::hashed_lock;
pub use temporary::{Heirloom, Mender};
pub use transaction_ids::{keys_of_transaction_ids, skip_transaction_ids};
pub use turns::Turns;
pub use type_links::{linked, row_type};
pub use verifier::{Verifier, VerifierParts};
pub use virtual_table::{PendingRows, Viewer, VirtualSource, VirtualTable};

/// The name of the database that a cluster starts with, and that its tools connect to.
pub const DATABASE: &str = "tidepool";

/// The extensions that can be created, each with its version and PostgreSQL's comment on it.
pub const EXTENSIONS: [(&str, &str, &str); 11] = [
    ("btree_gin", "1.3", "support for indexing common datatypes in GIN"),
    ("btree_gist", "1.7", "support for indexing common datatypes in GiST"),
    ("citext", "1.6", "data type for case-insensitive character strings"),
    ("hstore", "1.8", "data type for storing sets of (key, value) pairs"),
    ("ltree", "1.2", "data type for hierarchical tree-like structures"),
    ("pg_trgm", "1.6", "text similarity measurement and index searching based on trigrams"),
    (
        "pg_stat_statements",
        "1.10",
        "track planning and execution statistics of all SQL statements executed",
    ),
    ("pgaudit", "1.7", "provides auditing functionality"),
    ("pgcrypto", "1.3", "cryptographic functions"),
    ("unaccent", "1.1", "text search dictionary that removes accents"),
    ("uuid-ossp", "1.1", "generate universally unique identifiers (UUIDs)"),
];
