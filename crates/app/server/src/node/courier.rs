//! How a session reaches the other processes: by the links that an operator's tools use.

use std::sync::Arc;

use futures_util::future::join_all;
use tidepool_base::TreeId;
use tidepool_pgwire::{Answering, Courier, Delivery, Finding, Inquiry, Signal};
use tidepool_store::PageCounts;
use tidepool_store_client::Lane;

use super::Process;
use super::views::{Locks, ask_members};
use crate::admin::{ForNode, ForStore, ask_store};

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

/// The holders of a slice have the same pages, but one may be behind.
pub(super) async fn stored_pages(process: &Process, trees: &[TreeId]) -> Option<Vec<u64>> {
    let book = process.options.cluster.book();
    let addresses = Vec::from_iter(book.addresses().all().into_values());
    let ask = |address| ask_store(address, &process.secret, ForStore::CountPages(trees.to_vec()));
    let answers: Vec<Result<Option<PageCounts>, _>> =
        join_all(addresses.iter().map(String::as_str).map(ask)).await;
    let slices = book.map().placements(Lane::Page).len();
    let of_tree = |position: usize| {
        let of_slice = |slice: usize| {
            let counts = answers.iter().flatten().flatten().filter(|counts| counts.len() == slices);
            counts.filter_map(|counts| counts[slice].as_ref()?.get(position).copied()).max()
        };
        (0..slices).map(of_slice).sum()
    };
    (0..trees.len()).map(of_tree).collect()
}
