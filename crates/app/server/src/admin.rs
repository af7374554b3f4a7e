//! Questions and commands for one process: a link of its own for each, one frame each way.
//!
//! Each names the asker's cluster. A process of another hangs up, except that a store tells anyone its status.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidepool_base::control::Member;
use tidepool_base::{Build, StoreId};
use tidepool_membership::Command;
use tidepool_net::{Greeting, Link, NetError, Party, Secret, Service, connect, resolve};
use tidepool_store::planner;
use tidepool_store_client::StoreMap;
use tokio::time::timeout;

use crate::task::Task;
use crate::{Reached, ServerError};

const PATIENCE: Duration = Duration::from_secs(2);
/// A large answer may share a slow link with many. An asker that falls silent is noticed long before this.
const DELIVERY_PATIENCE: Duration = Duration::from_secs(60);

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Question {
    Store(ForStore),
    Node(ForNode),
    /// For the incarnation that the greeting names, and refused by any other.
    Member(Task),
}

/// Each names the type of its answer.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum ForStore {
    /// [`crate::StoreStatus`]
    Status,
    /// `()`
    Bootstrap,
    /// `Option<State>`, which is `None` unless the store leads.
    Commit(Option<Command>),
    /// `Result<(), String>`
    Found(Arc<StoreMap>),
    /// `Option<Amended>`, which is `None` unless the store leads.
    Amend(Amendment),
    /// `()`. No time forgets it.
    Note(crate::Milestone, Option<std::time::SystemTime>),
    /// `Option<PageCounts>`
    CountPages(Vec<tidepool_base::TreeId>),
    /// `()`
    AcceptLoss { without: Vec<StoreId>, leap: Option<u64> },
    /// `String`. An older release hangs up.
    History,
    /// `Option<Fingerprint>`
    Fingerprint,
    /// `Option<Option<Version>>`: unless the store leads, `None`, and else the version of the map if no move is to come.
    SettledVersion,
    /// [`crate::program::Readiness`] to run the program of that build.
    Expect(Build),
    /// The same, and then it runs that program.
    Become(Build),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Amendment {
    Enlist { store: Option<StoreId>, address: String, zone: Option<String> },
    Remove(StoreId),
}

/// The store that it concerned and a map that has it, or why it was refused.
pub(crate) type Amended = Result<(StoreId, Arc<StoreMap>), planner::Refusal>;

impl Amendment {
    pub fn outcome(answer: Amended) -> Result<(StoreId, Arc<StoreMap>), ServerError> {
        answer.map_err(|refusal| ServerError::Refused(refusal.to_string()))
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum ForNode {
    /// [`crate::NodeStatus`]
    Status,
    /// `Vec<HotPage>`
    HotPages,
    /// `Sessions`
    Sessions,
    /// `bool`: whether the node has started to leave. It does not unless another is staying.
    Drain,
    /// [`tidepool_pgwire::Delivery`]
    Signal(tidepool_pgwire::Signal),
    /// [`tidepool_pgwire::Finding`]
    Inquiry(tidepool_pgwire::Inquiry),
    /// `(Sessions, Vec<TableLockUse>)`
    Locks,
    /// `Vec<QueuedRow>`
    QueuedRows,
    /// `bool`
    IsStaying,
    /// `Result<String, String>`: how its switches stand after these changes, or why it made none.
    TurnShortcuts(String),
    /// [`crate::program::Readiness`] to run the program of that build.
    Expect(Build),
    /// `()`. It keeps its log short for a while.
    HurryCheckpoints,
}

pub(crate) async fn ask_store<Answer: DeserializeOwned>(
    address: &str,
    secret: &Secret,
    question: ForStore,
) -> Result<Answer, ServerError> {
    ask(address, secret, Question::Store(question)).await
}

pub(crate) async fn ask_node<Answer: DeserializeOwned>(
    address: &str,
    secret: &Secret,
    question: ForNode,
) -> Result<Answer, ServerError> {
    ask(address, secret, Question::Node(question)).await
}

pub(crate) async fn ask_nodes<Answer: DeserializeOwned>(
    members: &[Member],
    secret: &Secret,
    question: impl Fn() -> ForNode,
) -> Vec<Reached<Answer>> {
    let addresses = || members.iter().map(|member| &member.peer_address);
    let answers = join_all(addresses().map(|address| ask_node(address, secret, question()))).await;
    addresses().zip(answers).map(Reached::new).collect()
}

async fn ask<Answer: DeserializeOwned>(
    address: &str,
    secret: &Secret,
    question: Question,
) -> Result<Answer, ServerError> {
    let patience = match question {
        Question::Store(ForStore::Expect(_) | ForStore::Become(_))
        | Question::Node(ForNode::Expect(_)) => 2 * PATIENCE + crate::program::REHEARSAL_PATIENCE,
        _ => PATIENCE,
    };
    let asking =
        async { send(address, Party::Anyone, secret, question).await?.receiver.message().await };
    within(patience, address, asking).await
}

/// A member sends `None` now and then while a long task lasts, and `patience` is for its silence.
pub(crate) async fn ask_member<Answer: DeserializeOwned>(
    member: &Member,
    secret: &Secret,
    task: Task,
    patience: Duration,
) -> Result<Answer, ServerError> {
    let (address, callee) = (&member.peer_address, Party::Node(member.incarnation));
    let sending = send(address, callee, secret, Question::Member(task));
    let mut link = within(patience, address, sending).await?;
    loop {
        if let Some(answer) = within(patience, address, link.receiver.message()).await? {
            return Ok(answer);
        }
    }
}

async fn send(
    address: &str,
    callee: Party,
    secret: &Secret,
    question: Question,
) -> Result<Link, NetError> {
    let greeting =
        Greeting { callee, cluster: secret.cluster(), ..Greeting::anonymous(Service::Admin) };
    let link = connect(address, secret, greeting).await?;
    link.sender.send_message(&question);
    Ok(link)
}

async fn within<T>(
    patience: Duration,
    address: &str,
    step: impl Future<Output = Result<T, NetError>>,
) -> Result<T, ServerError> {
    // The first lookup of a name may take longer than the step is allowed to.
    resolve(address).await.ok();
    let outcome = timeout(patience, step).await.unwrap_or(Err(NetError::Timeout));
    outcome.map_err(|source| ServerError::Unreachable { address: address.to_owned(), source })
}

/// Sends the answer, and keeps the link until the asker has read it and hung up.
pub(crate) async fn answer(mut link: Link, answer: &impl Serialize) {
    link.sender.send_message(answer);
    timeout(DELIVERY_PATIENCE, link.receiver.receive()).await.ok();
}

#[cfg(test)]
mod tests {
    use tidepool_fuzz::decoder;

    use super::*;
    use crate::{Mark, NodeStatus, Piece, StoreStatus};

    #[test]
    fn fuzz_questions_and_answers() {
        decoder::<Question>(drop);
        decoder(|status: StoreStatus| drop(status.obstacle()));
        decoder(|status: NodeStatus| status.waits.values().for_each(|it| _ = it.buckets().count()));
        decoder::<(Mark, Vec<tidepool_node::HotPage>, Vec<tidepool_pgwire::Activity>)>(drop);
        decoder(|piece: Piece| piece.rows.iter().for_each(drop));
    }

    #[test]
    fn the_last_release_is_understood() {
        tidepool_fuzz::recorded_message::<Question>("operators");
        tidepool_fuzz::recorded_message::<StoreStatus>("store-status");
        tidepool_fuzz::recorded_message::<NodeStatus>("node-status");
        tidepool_fuzz::recorded_message::<Mark>("marks");
        tidepool_fuzz::recorded_message::<Piece>("pieces");
        tidepool_fuzz::recorded_message::<tidepool_node::LogExcerpt>("log-excerpts");
        tidepool_fuzz::recorded_message::<tidepool_catalog::Inventory>("inventories");
    }
}
