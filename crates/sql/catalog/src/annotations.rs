//! What a definition tells PostgreSQL's storage, planner or replication.
//!
//! Only the replica identity changes a result. The rest is kept so that the catalogs show what was declared: a schema
//! tool then finds nothing to migrate, and a dump takes it all back to PostgreSQL.

use serde::{Deserialize, Serialize};

use crate::ObjectId;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TableAnnotations {
    /// How often ANALYZE has run. A change makes every node sample the table again.
    pub analyses: u32,
    /// As the last one found.
    pub rows: Option<f32>,
    /// The index of CLUSTER ON.
    pub clustered_on: Option<ObjectId>,
    pub replica_identity: ReplicaIdentity,
    /// A key and its index have one id, but a comment each. These are the indexes'.
    pub key_index_comments: Vec<(ObjectId, String)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplicaIdentity {
    #[default]
    Default,
    Nothing,
    Full,
    Index(ObjectId),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FunctionAnnotations {
    pub leakproof: bool,
    /// `SAFE` or `RESTRICTED`.
    pub parallel: Option<String>,
    pub cost: Option<f32>,
    pub rows: Option<f32>,
}

impl FunctionAnnotations {
    /// As clauses of CREATE FUNCTION, each after a space.
    pub fn clauses(&self) -> String {
        let clauses = [
            self.parallel.as_ref().map(|it| format!(" PARALLEL {it}")),
            self.leakproof.then(|| " LEAKPROOF".to_owned()),
            self.cost.map(|it| format!(" COST {it}")),
            self.rows.map(|it| format!(" ROWS {it}")),
        ];
        clauses.into_iter().flatten().collect()
    }
}
