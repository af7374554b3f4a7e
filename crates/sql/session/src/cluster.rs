//! What a session asks of the rest of the cluster, outside any transaction.

use std::pin::Pin;

use serde::{Deserialize, Serialize};
use tidepool_base::TreeId;
use tidepool_catalog::ObjectId;

use crate::{Delivery, NodeSessions, Signal, StatementUsage, ThreadSessions};

pub type Answering<T> = Pin<Box<dyn Future<Output = T>>>;

/// The server's way to the other processes. One that does not answer is left out.
pub trait Courier {
    fn cluster(&self) -> tidepool_base::ClusterId;

    /// Offers a signal to every node.
    fn signal(&self, signal: Signal) -> Answering<Delivery>;

    /// Has every node, also this one, [answer](NodeSessions::answer).
    fn inquire(&self, inquiry: Inquiry) -> Answering<Vec<Finding>>;

    /// Pairs of process ids: a session that waits for a lock, and one that is in its way.
    fn lock_waits(&self) -> Answering<Vec<(i32, i32)>>;

    /// How many pages of each tree the stores have, if enough of them answer.
    fn stored_pages(&self, trees: Vec<TreeId>) -> Answering<Option<Vec<u64>>>;
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Inquiry {
    Statements,
    ResetStatements,
    Relations,
    ResetRelations,
    /// How many sessions this role has.
    Logins(ObjectId),
}

/// One node's answer. It fills in what was asked for.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Finding {
    pub statements: Vec<StatementUsage>,
    pub relations: Vec<(ObjectId, tidepool_catalog::usage::RelationUsage)>,
    pub logins: usize,
}

impl NodeSessions {
    pub fn answer(&self, inquiry: Inquiry) -> Finding {
        let (mut finding, tables) = (Finding::default(), self.statistics.lock().clone());
        match inquiry {
            Inquiry::Statements => {
                finding.statements = StatementUsage::sum(tables.iter().flat_map(|it| it.read()));
            }
            Inquiry::ResetStatements => tables.iter().for_each(|table| table.reset()),
            Inquiry::Relations => finding.relations = tidepool_catalog::usage::read(),
            Inquiry::ResetRelations => tidepool_catalog::usage::reset(),
            Inquiry::Logins(role) => finding.logins = self.count_of(role),
        }
        finding
    }

    pub(crate) fn inquire(
        &self,
        courier: Option<&dyn Courier>,
        inquiry: Inquiry,
    ) -> Answering<Vec<Finding>> {
        match courier {
            Some(courier) => courier.inquire(inquiry),
            None => Box::pin(std::future::ready(vec![self.answer(inquiry)])),
        }
    }
}

impl ThreadSessions {
    pub(crate) async fn inquire(&self, inquiry: Inquiry) -> Vec<Finding> {
        self.node.inquire(self.courier.as_deref(), inquiry).await
    }
}
