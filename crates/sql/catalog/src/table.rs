//! The definition of a table, with its columns, indexes, constraints and triggers.

use serde::{Deserialize, Serialize};
use tidepool_base::{Row, TreeId};
use tidepool_types::{Type, stored_form};

use crate::{
    Access, Collation, ObjectId, Partition, Partitioning, StoredSql, TableAnnotations, View,
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Table {
    pub id: ObjectId,
    pub schema: ObjectId,
    pub name: String,
    /// Holds the rows, by primary key, or by a hidden row id if there is none.
    pub tree: TreeId,
    /// Counts the times that any of its trees was filled outside an ordinary commit. A snapshot
    /// that saw another count can't read the table.
    pub rebuilds: u32,
    /// Column `i` is field `i` of a stored row. Dropped columns keep their places.
    pub columns: Vec<Column>,
    pub primary_key: Option<PrimaryKey>,
    /// The secondary indexes, in order of creation.
    pub indexes: Vec<Index>,
    /// In order of name, which is the order in which they are checked.
    pub checks: Vec<Check>,
    /// Those in which this table is the child. See [`crate::Catalog::references_to`].
    pub foreign_keys: Vec<ForeignKey>,
    /// In order of name, which is the order in which they fire.
    pub triggers: Vec<Trigger>,
    /// In order of name. They count only if it has row security.
    pub policies: Vec<crate::Policy>,
    pub has_row_security: bool,
    /// Whether the policies limit its owner too.
    pub forces_row_security: bool,
    pub materialized: Option<Materialized>,
    /// If it has this, its rows are all in its partitions.
    pub partitioning: Option<Partitioning>,
    pub partition: Option<Partition>,
    /// The table that it names in INHERITS.
    pub inherits: Option<ObjectId>,
    /// Those that inherit from it. Some may have been dropped: see [`crate::Catalog::children_of`].
    pub children: Vec<ObjectId>,
    pub on_commit: OnCommit,
    /// Storage parameters, as `name=value`. They are kept for dumps, and only `increments` changes anything.
    pub options: Vec<String>,
    /// Declared UNLOGGED. It is logged all the same.
    pub unlogged: bool,
    /// After DISABLE TRIGGER ALL, its writes check and cascade no foreign key.
    pub ignores_foreign_keys: bool,
    pub annotations: TableAnnotations,
    pub access: Access,
    pub comment: Option<String>,
    /// The constraints that were made as copies of a parent's, and not found to match them.
    pub copied_members: Vec<ObjectId>,
    pub exclusions: Vec<Exclusion>,
    /// What its triggers call their transition tables.
    pub transitions: Vec<Transition>,
    /// Counts the partitions that it has been given. See [`crate::CatalogSession::check_partitions`].
    pub attachments: u32,
    /// The indexes that an earlier release has filled. Its own rows have `None`, which is read as all.
    pub old_indexes: Option<Vec<ObjectId>>,
    pub answers: Answers,
    /// Its entries in publications.
    pub listings: Vec<crate::Listing>,
    /// Like any later field, it is stored after the table, since the feed's notes have lists of tables.
    #[serde(with = "stored_form::omitted")]
    pub old_calls: crate::OldCalls,
}

/// Whose answers to a table's expressions are in its generated columns, partitions and indexes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Answers {
    /// Perhaps an earlier release's. A definition that one of those stored reads as this.
    Old,
    Current,
    /// The upgrade could not compute them again, for this reason.
    Stuck(String),
}

/// What makes a table a materialized view.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Materialized {
    /// It has the table's id. Its own name, schema and owner mean nothing.
    pub view: View,
    pub is_populated: bool,
}

/// What becomes of a temporary table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OnCommit {
    PreserveRows,
    DeleteRows,
    Drop,
}

/// A constraint that SET CONSTRAINTS can put off until the commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Deferrable {
    InitiallyImmediate,
    InitiallyDeferred,
}

impl Deferrable {
    pub fn new(is_deferrable: bool, is_initially_deferred: bool) -> Option<Deferrable> {
        is_deferrable.then_some(if is_initially_deferred {
            Deferrable::InitiallyDeferred
        } else {
            Deferrable::InitiallyImmediate
        })
    }
}

impl Table {
    /// A table with no columns yet.
    pub fn new(
        id: ObjectId,
        schema: ObjectId,
        name: String,
        tree: TreeId,
        access: Access,
    ) -> Table {
        Table {
            id,
            schema,
            name,
            tree,
            rebuilds: 0,
            columns: Vec::new(),
            primary_key: None,
            indexes: Vec::new(),
            checks: Vec::new(),
            foreign_keys: Vec::new(),
            triggers: Vec::new(),
            policies: Vec::new(),
            has_row_security: false,
            forces_row_security: false,
            materialized: None,
            partitioning: None,
            partition: None,
            inherits: None,
            children: Vec::new(),
            on_commit: OnCommit::PreserveRows,
            options: Vec::new(),
            unlogged: false,
            ignores_foreign_keys: false,
            annotations: TableAnnotations::default(),
            access,
            comment: None,
            copied_members: Vec::new(),
            exclusions: Vec::new(),
            transitions: Vec::new(),
            attachments: 0,
            old_indexes: Some(Vec::new()),
            answers: Answers::Current,
            listings: Vec::new(),
            old_calls: Default::default(),
        }
    }

    /// Whether it keeps what any expression has answered.
    pub(crate) fn has_answers(&self) -> bool {
        let mut key = self.partitioning.iter().flat_map(|it| &it.key);
        key.any(|part| part.column().is_none())
            || self.columns.iter().any(|it| matches!(it.default, Some(ColumnDefault::Generated(_))))
            || self.indexes.iter().any(|index| index.texts().next().is_some())
    }

    pub fn is_temporary(&self) -> bool {
        self.schema == ObjectId::TEMPORARY_SCHEMA
    }

    /// The columns that have not been dropped, with their positions.
    pub fn live_columns(&self) -> impl Iterator<Item = (u16, &Column)> {
        (0..).zip(&self.columns).filter(|(_, column)| !column.dropped)
    }

    pub fn column_named(&self, name: &str) -> Option<(u16, &Column)> {
        self.live_columns().find(|(_, column)| column.name == name)
    }

    pub fn column(&self, position: u16) -> &Column {
        &self.columns[usize::from(position)]
    }

    /// Empty if rows are keyed by a hidden row id.
    pub fn key_columns(&self) -> &[u16] {
        self.primary_key.as_ref().map_or(&[], |key| &key.columns)
    }

    pub fn index(&self, id: ObjectId) -> Option<&Index> {
        self.indexes.iter().find(|index| index.id == id)
    }

    pub fn is_old_index(&self, id: ObjectId) -> bool {
        self.old_indexes.iter().flatten().any(|&old| old == id)
    }

    /// Records that an index has this release's entries.
    pub fn trust_index(&mut self, id: ObjectId) {
        self.old_indexes.iter_mut().for_each(|old| old.retain(|&it| it != id));
        self.old_calls.set(id, None);
    }

    /// The operators of an exclusion constraint, given its index.
    pub fn exclusion(&self, index: ObjectId) -> Option<&[String]> {
        self.exclusions.iter().find(|it| it.index == index).map(|it| &it.operators[..])
    }

    pub fn transition(&self, trigger: ObjectId) -> Option<&Transition> {
        self.transitions.iter().find(|it| it.trigger == trigger)
    }

    /// The ids and names of the primary key and the secondary indexes.
    pub fn index_names(&self) -> impl Iterator<Item = (ObjectId, &str)> {
        let primary = self.primary_key.iter().map(|key| (key.id, key.name.as_str()));
        primary.chain(self.indexes.iter().map(|index| (index.id, index.name.as_str())))
    }

    /// The ids and names of the primary key, UNIQUE and CHECK constraints and foreign keys.
    pub fn constraint_names(&self) -> impl Iterator<Item = (ObjectId, &str)> {
        let unique = self.indexes.iter().filter(|index| index.is_constraint);
        (self.primary_key.iter().map(|key| (key.id, key.name.as_str())))
            .chain(unique.map(|index| (index.id, index.name.as_str())))
            .chain(self.checks.iter().map(|check| (check.id, check.name.as_str())))
            .chain(self.foreign_keys.iter().map(|key| (key.id, key.name.as_str())))
    }

    pub fn has_constraint(&self, name: &str) -> bool {
        self.constraint_names().any(|constraint| constraint.1 == name)
    }

    /// The name and comment of an index, constraint or trigger.
    pub fn member_mut(&mut self, id: ObjectId) -> Option<(&mut String, &mut Option<String>)> {
        macro_rules! members {
            ($list:ident) => {
                self.$list
                    .iter_mut()
                    .map(|member| (member.id, (&mut member.name, &mut member.comment)))
            };
        }
        let indexes = members!(primary_key).chain(members!(indexes));
        let others = members!(checks).chain(members!(foreign_keys)).chain(members!(triggers));
        indexes
            .chain(others)
            .chain(members!(policies))
            .find(|member| member.0 == id)
            .map(|member| member.1)
    }

    /// Without what only describes it, or tells what is known of its rows.
    pub fn essence(&self) -> Table {
        let mut table = Table {
            options: Vec::new(),
            annotations: TableAnnotations::default(),
            access: Access { owner: self.access.owner, grants: Vec::new() },
            comment: None,
            attachments: 0,
            listings: Vec::new(),
            rebuilds: 0,
            ..self.clone()
        };
        table.columns.iter_mut().for_each(|it| (it.comment, it.grants) = Default::default());
        table.checks.iter_mut().for_each(|it| (it.comment, it.validated) = Default::default());
        table
            .foreign_keys
            .iter_mut()
            .for_each(|it| (it.comment, it.validated) = Default::default());
        table.indexes.iter_mut().for_each(|it| (it.comment, it.options) = Default::default());
        table.primary_key.iter_mut().for_each(|it| (it.comment, it.options) = Default::default());
        table.triggers.iter_mut().for_each(|it| it.comment = None);
        table.policies.iter_mut().for_each(|it| it.comment = None);
        table.partition.iter_mut().for_each(|it| it.inherited.clear());
        table
    }

    /// That of its rows, then that of each index, and then the [`Index::reverse_tree`]s.
    pub fn trees(&self) -> impl Iterator<Item = TreeId> {
        let of_indexes = self.indexes.iter().map(|index| index.tree);
        let reverse = self.indexes.iter().filter_map(|index| index.reverse_tree);
        std::iter::once(self.tree).chain(of_indexes).chain(reverse)
    }

    pub fn trees_mut(&mut self) -> impl Iterator<Item = &mut TreeId> {
        std::iter::once(&mut self.tree).chain(self.indexes.iter_mut().flat_map(Index::trees_mut))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Column {
    pub name: String,
    pub data_type: Type,
    /// The domain that it was declared with, whose base `data_type` is.
    pub domain: Option<ObjectId>,
    pub collation: Option<Collation>,
    pub not_null: bool,
    pub default: Option<ColumnDefault>,
    /// The one field that stands for this column in rows stored before it was added. An empty row
    /// stands for null.
    pub missing: Row,
    pub dropped: bool,
    /// What roles may do with it, beyond what they may do with its table.
    pub grants: Vec<(ObjectId, crate::Privileges)>,
    /// Generated, and declared VIRTUAL. It is stored all the same, but must read as if it were computed each time.
    #[serde(with = "stored_form::omitted")]
    pub is_virtual: bool,
    /// See [`numbering_of`].
    #[serde(with = "stored_form::omitted")]
    pub numbering: u32,
    pub comment: Option<String>,
}

/// How often ATTACH PARTITION has given a table's columns other positions.
pub fn numbering_of(columns: &[Column]) -> u32 {
    columns.iter().map(|it| it.numbering).max().unwrap_or(0)
}

impl Column {
    /// What starts a virtual column's expression in a dump. Before 18, pg_dump can only call a column STORED.
    pub const VIRTUAL_MARK: &str = "/* VIRTUAL in tidepool */ ";

    pub fn new(name: String, data_type: Type) -> Column {
        Column {
            name,
            data_type,
            domain: None,
            collation: None,
            not_null: false,
            default: None,
            missing: Row::new(),
            dropped: false,
            grants: Vec::new(),
            comment: None,
            is_virtual: false,
            numbering: 0,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ColumnDefault {
    /// To be cast to the column's type as in an assignment.
    Expression(StoredSql),
    /// `nextval` of a sequence, as for `serial`.
    Sequence(ObjectId),
    Identity {
        sequence: ObjectId,
        always: bool,
    },
    /// GENERATED ALWAYS AS (...) STORED: computed from the row's other columns at every write.
    Generated(StoredSql),
}

impl ColumnDefault {
    pub fn uses(&self) -> &[ObjectId] {
        match self {
            Self::Sequence(sequence) | Self::Identity { sequence, .. } => {
                std::slice::from_ref(sequence)
            }
            Self::Expression(text) | Self::Generated(text) => &text.uses,
        }
    }

    pub fn sequence(&self) -> Option<ObjectId> {
        match *self {
            Self::Sequence(sequence) | Self::Identity { sequence, .. } => Some(sequence),
            Self::Expression(_) | Self::Generated(_) => None,
        }
    }
}

/// The key of the table's own tree, in ascending order. Clients see it as an index too.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PrimaryKey {
    pub id: ObjectId,
    pub name: String,
    pub columns: Vec<u16>,
    /// INCLUDE columns and storage parameters, as an [`Index`] has them.
    pub included: Vec<u16>,
    pub options: Vec<String>,
    pub comment: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Index {
    pub id: ObjectId,
    pub name: String,
    pub tree: TreeId,
    pub method: IndexMethod,
    pub parts: Vec<IndexPart>,
    /// INCLUDE columns. They are listed but not stored, so a scan that needs one reads the table.
    pub included: Vec<u16>,
    pub unique: bool,
    /// A deferrable UNIQUE constraint. Its index is not `unique`, since it holds duplicates for a
    /// while. See [`crate::Cause::KeyTaken`].
    pub deferrable: Option<Deferrable>,
    /// Whether rows with a null part never collide, as is the default.
    pub nulls_distinct: bool,
    /// Made by a UNIQUE constraint, which has the same name.
    pub is_constraint: bool,
    /// Only rows for which this is true have an entry.
    pub predicate: Option<StoredSql>,
    /// Every column that the parts and the predicate read. Changing any other leaves the entry be.
    pub reads: Vec<u16>,
    /// False while it is built alongside writers: they must maintain it, but no one may scan it.
    pub ready: bool,
    /// See [`Table::options`].
    pub options: Vec<String>,
    pub comment: Option<String>,
    /// It is stored beside the rest.
    #[serde(with = "stored_form::omitted")]
    pub upkeep: Upkeep,
    /// If a row's entries can't be found by computing them again, as when a user's function says
    /// IMMUTABLE but isn't: holds an [`crate::EntryList`] for each row. It is stored there too.
    #[serde(with = "stored_form::omitted")]
    pub reverse_tree: Option<TreeId>,
}

/// What writers do for an index. One that is built or dropped beside them goes through these in turn, and
/// no two writers are ever more than one step apart. So none leaves an entry of another's behind.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Upkeep {
    Nothing,
    DeleteOnly,
    #[default]
    Full,
}

/// A hash, BRIN or GiST index gives no result that a B-tree would not, and is stored as one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IndexMethod {
    Btree,
    Hash,
    Brin,
    /// Has an entry for each term of a row: see [`tidepool_types::Term`]. Nothing is in order.
    Gin,
    Gist,
}

impl IndexMethod {
    /// Each with its oid and its name.
    pub const ALL: [(IndexMethod, u32, &str); 5] = [
        (IndexMethod::Btree, 403, "btree"),
        (IndexMethod::Hash, 405, "hash"),
        (IndexMethod::Brin, 3580, "brin"),
        (IndexMethod::Gin, 2742, "gin"),
        (IndexMethod::Gist, 783, "gist"),
    ];

    pub fn named(name: &str) -> Option<IndexMethod> {
        IndexMethod::ALL.iter().find(|method| method.2 == name).map(|method| method.0)
    }

    pub fn oid(self) -> u32 {
        IndexMethod::ALL[self as usize].1
    }

    pub fn name(self) -> &'static str {
        IndexMethod::ALL[self as usize].2
    }
}

impl Index {
    pub fn trees_mut(&mut self) -> impl Iterator<Item = &mut TreeId> {
        std::iter::once(&mut self.tree).chain(&mut self.reverse_tree)
    }

    /// Its expressions and its predicate.
    pub fn texts(&self) -> impl Iterator<Item = &StoredSql> {
        let parts = self.parts.iter().filter_map(|part| match &part.source {
            IndexSource::Expression(text) => Some(text),
            IndexSource::Column(_) => None,
        });
        parts.chain(&self.predicate)
    }

    pub fn is_inverted(&self) -> bool {
        // These values may be too long for a key, and are searched by their terms.
        let has_terms = |part: &IndexPart| {
            matches!(part.data_type, Type::Hstore | Type::TsVector) || part.operator_class.is_some()
        };
        self.method == IndexMethod::Gin
            || (self.method == IndexMethod::Gist && self.parts.iter().any(has_terms))
    }

    /// As clients see it.
    pub fn is_declared_unique(&self) -> bool {
        self.unique || self.deferrable.is_some()
    }

    /// The columns of its parts, unless one is an expression.
    pub fn plain_columns(&self) -> Option<Vec<u16>> {
        self.parts.iter().map(IndexPart::column).collect()
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct IndexPart {
    pub source: IndexSource,
    pub data_type: Type,
    pub descending: bool,
    pub nulls_first: bool,
    /// If it names one that is not its column's.
    pub collation: Option<Collation>,
    /// If it names one that is not the default, such as `text_pattern_ops`.
    pub operator_class: Option<String>,
}

impl IndexPart {
    pub fn ascending(source: IndexSource, data_type: Type) -> IndexPart {
        IndexPart {
            source,
            data_type,
            descending: false,
            nulls_first: false,
            collation: None,
            operator_class: None,
        }
    }

    pub fn column(&self) -> Option<u16> {
        match self.source {
            IndexSource::Column(position) => Some(position),
            IndexSource::Expression(_) => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum IndexSource {
    Column(u16),
    Expression(StoredSql),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Check {
    pub id: ObjectId,
    pub name: String,
    pub expression: StoredSql,
    /// The columns that the expression reads.
    pub reads: Vec<u16>,
    /// False if it was added NOT VALID, so that old rows may break it.
    pub validated: bool,
    pub comment: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ForeignKey {
    pub id: ObjectId,
    pub name: String,
    pub columns: Vec<u16>,
    pub parent: ObjectId,
    pub parent_columns: Vec<u16>,
    /// The parent's primary key or unique index over exactly those columns, in any order.
    pub parent_index: ObjectId,
    pub on_delete: ReferentialAction,
    pub on_update: ReferentialAction,
    /// MATCH FULL: the columns must be all null or none.
    pub match_full: bool,
    pub deferrable: bool,
    pub initially_deferred: bool,
    pub validated: bool,
    pub comment: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReferentialAction {
    NoAction,
    Restrict,
    Cascade,
    SetNull,
    SetDefault,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Trigger {
    pub id: ObjectId,
    pub name: String,
    pub function: ObjectId,
    pub arguments: Vec<String>,
    /// BEFORE, or else AFTER.
    pub before: bool,
    /// FOR EACH ROW, or else FOR EACH STATEMENT.
    pub for_each_row: bool,
    pub on_insert: bool,
    pub on_update: bool,
    pub on_delete: bool,
    pub on_truncate: bool,
    /// UPDATE OF these. Empty for any update.
    pub update_columns: Vec<u16>,
    /// WHEN, over `old` and `new`.
    pub condition: Option<StoredSql>,
    pub enabled: Enabled,
    /// Made by CREATE CONSTRAINT TRIGGER.
    pub is_constraint: bool,
    pub deferrable: Option<Deferrable>,
    pub comment: Option<String>,
    /// Who made it, if that was by a grant and not as the table's owner.
    #[serde(with = "stored_form::omitted")]
    pub author: Option<ObjectId>,
    /// The table's owner is known to have written its condition. Dumps and earlier releases don't say that.
    #[serde(with = "stored_form::omitted")]
    pub is_owners_condition: bool,
}

/// Under which `session_replication_role` a trigger fires.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Enabled {
    Never,
    Origin,
    Replica,
    Always,
}

impl Trigger {
    /// Whether it fires for any connection.
    pub fn is_for(&self, event: crate::Event) -> bool {
        [self.on_insert, self.on_update, self.on_delete, self.on_truncate][event as usize]
    }

    pub fn may_fire(&self) -> bool {
        self.enabled != Enabled::Never
    }

    pub fn fires(&self, is_replica: bool) -> bool {
        let own = if is_replica { Enabled::Replica } else { Enabled::Origin };
        [own, Enabled::Always].contains(&self.enabled)
    }
}

/// No two rows may pass all the operators, one for each part of the index.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Exclusion {
    pub index: ObjectId,
    pub operators: Vec<String>,
}

/// REFERENCING OLD TABLE AS ... NEW TABLE AS ...
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Transition {
    pub trigger: ObjectId,
    pub old: Option<String>,
    pub new: Option<String>,
}
