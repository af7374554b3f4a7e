//! How a session reaches the other processes: by the links that an operator's tools use.

use std::sync::Arc;

use tidepool_base::TreeId;
use tidepool_pgwire::{Answering, Courier, Delivery, Finding, Inquiry, Signal};

use super::state::Process;
use super::views::{Locks, ask_members, stored_pages};
use crate::admin::ForNode;

pub(super) struct Calls(pub Arc<Process>);

impl Courier for Calls {
    fn cluster(&self) -> tidepool_base::ClusterId {
        self.0.supervisor.lock().cluster().cluster.unwrap_or_default()
    }

    fn signal(&self, signal: Signal) -> Answering<Delivery> {
        Box::pin(self.0.clone().carry_signal(signal))
    }

    fn inquire(&self, inquiry: Inquiry) -> Answering<Vec<Finding>> {
        let process = self.0.clone();
        Box::pin(async move {
            let answers = ask_members(&process, move || ForNode::Inquiry(inquiry)).await;
            answers.filter_map(|(_, answer)| answer.ok()).collect()
        })
    }

    fn lock_waits(&self) -> Answering<Vec<(i32, i32)>> {
        let process = self.0.clone();
        Box::pin(async move { Locks::gather(&process).await.waits_by_process() })
    }

    fn stored_pages(&self, trees: Vec<TreeId>) -> Answering<Option<Vec<u64>>> {
        let process = self.0.clone();
        Box::pin(async move { stored_pages(&process, &trees).await })
    }
}
