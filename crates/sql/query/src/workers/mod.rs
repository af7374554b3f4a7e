//! Workers: tasks on any shard of any node that do a part of one statement. `README.md` has the design.

mod dealer;
mod office;
mod team;

use serde::{Deserialize, Serialize};
use tidepool_base::{Incarnation, Timestamp, TransactionId};
use tidepool_txn::{EngineError, TableLock};
use tidepool_types::SqlError;

pub use self::dealer::cut;
pub use self::office::PostOffice;
pub use self::team::{Deal, Packet, Team};
use crate::parse::with_deep_stack;

const LARGEST_BRIEF_BYTES: usize = 4 << 20;

/// What a statement may use, by its settings and the size of the cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Parallelism {
    /// With fewer than two, all is serial.
    pub workers: usize,
    /// The same, for index builds and their like.
    pub maintenance_workers: usize,
    /// `parallel_setup_cost`, as a multiple of its default.
    pub reluctance: f64,
    /// `debug_parallel_query`: whatever can be done by workers is, however little it gains.
    pub is_forced: bool,
    /// Users' functions run only in the leader, whose audit trail records what they do.
    pub keeps_functions: bool,
}

/// Which function a worker runs. The session has the list.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Job {
    Query,
    /// Locks and writes the rows that its leader sends.
    Write,
    /// Stores chunks of a COPY.
    Copy,
    /// Fills a range of new trees.
    Build,
    /// Compares a table with its indexes.
    Check,
}

/// All that a worker is told at its start.
#[derive(Serialize, Deserialize)]
pub struct Contract {
    pub job: Job,
    pub leader: TransactionId,
    pub snapshot: Timestamp,
    /// The leader's.
    pub table_locks: Vec<TableLock>,
    /// From [`crate::Host::credentials`].
    #[serde(with = "serde_bytes")]
    pub credentials: Vec<u8>,
    #[serde(with = "serde_bytes")]
    pub brief: Vec<u8>,
    /// Where each worker runs.
    shards: Vec<Incarnation>,
}

/// For packets.
pub fn encode<T: Serialize>(value: &T) -> Result<Vec<u8>, SqlError> {
    postcard::to_stdvec(value).map_err(SqlError::internal)
}

pub fn decode<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> Result<T, SqlError> {
    postcard::from_bytes(bytes).map_err(SqlError::internal)
}

/// `None` if it has what only this session can evaluate, or is too large.
fn encode_brief(brief: &impl Serialize) -> Option<Vec<u8>> {
    let mut room = Bounded(Vec::new());
    with_deep_stack(|| postcard::to_io(brief, &mut room).is_ok()).then_some(room.0)
}

pub fn decode_brief<'b, T: Deserialize<'b>>(bytes: &'b [u8]) -> Result<T, SqlError> {
    with_deep_stack(|| postcard::from_bytes(bytes)).map_err(SqlError::internal)
}

/// What is shared in memory is repeated in a brief, which could so take gigabytes.
struct Bounded(Vec<u8>);

impl std::io::Write for Bounded {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.0.write(&bytes[..bytes.len().min(LARGEST_BRIEF_BYTES - self.0.len())])
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

const LOSS: &str = "a node that was working on the statement has left the cluster";

/// Whether a team has failed only because it lost a worker, so that another may well succeed.
pub fn is_loss(error: &SqlError) -> bool {
    error.engine == Some(EngineError::Recovery) && error.message == LOSS
}

/// Whether a worker has waited in vain. The statement must then fail, since whoever did the work again would wait as long.
pub fn is_overdue(error: &SqlError) -> bool {
    error.engine == Some(EngineError::NO_ANSWER)
}

fn loss() -> SqlError {
    let mut error = SqlError::from(EngineError::Recovery);
    error.message = LOSS.to_owned();
    error
}
