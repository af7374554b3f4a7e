//! The design's invariants, checked while the run goes on by looking inside the nodes and at what
//! they say to the stores. They catch a bug when it happens, even if no client would have noticed.

mod feed;
mod intents;
mod logs;
mod membership;
mod ownership;
mod pages;
mod repeats;
mod retirement;

use tidepool_base::storage::{PageWrite, StorageCommand, StorageEvent};
use tidepool_base::{Incarnation, PageId};

pub use self::membership::Membership;
pub use self::pages::StoredPages;
use crate::check::{Verdict, require};
use crate::world::World;

impl World {
    pub fn observe_command(&mut self, node: Incarnation, command: &StorageCommand) {
        if let StorageCommand::WritePage { page, write: PageWrite::Image(image), .. } = command {
            self.judge(self.check_image(*page, image));
        }
        let verdict = match command {
            StorageCommand::Append { index, entry } => self.observe_append(node, *index, entry),
            StorageCommand::Trim { before } => self.check_trim(node, *before),
            _ => return self.stored_pages.observe_command(self.timeline.now(), node, command),
        };
        self.judge(verdict);
    }

    pub fn observe_event(&mut self, node: Incarnation, event: &StorageEvent) {
        let now = self.now();
        if let StorageEvent::PageWritten { page } = event {
            let sent = self.stored_pages.write_began(node, *page);
            self.judge(self.membership.check_acknowledgment(now, node, sent));
            self.judge(self.check_late_write(node, *page));
        }
        let verdict = match event {
            StorageEvent::Durable { end } => self.observe_durable(node, *end),
            StorageEvent::Sealed { log } => return self.membership.observe_seal(now, *log),
            StorageEvent::LogRead { log, entries, next } => {
                self.observe_log_read(*log, entries, *next)
            }
            _ => self.stored_pages.observe_event(now, node, event),
        };
        self.judge(verdict);
    }

    /// An evicted node that hears of a write may trim its log, which is still to be replayed onto
    /// the page as its new owner found it.
    pub fn check_late_write(&self, node: Incarnation, page: PageId) -> Verdict {
        let reader = self.stored_pages.reader_that_missed(node, page);
        require!(
            reader.is_none() || !self.membership.view.former.contains(&node),
            "fence",
            self.now(),
            "evicted node {node} was told of a write of page {page} that {reader:?} has missed"
        );
        Ok(())
    }

    pub fn inspect_nodes(&mut self) -> Verdict {
        let (now, nodes) = (self.now(), self.nodes.iter().flat_map(|process| process.shards()));
        let waits = nodes.flat_map(|node| node.waits());
        self.history.seen_waiting.extend(waits.map(|wait| (wait.waiter, now)));
        let shards = self.nodes.iter().flat_map(|process| process.shards());
        self.check_feed_has(
            shards.filter_map(|it| it.cache().prunes_through()).max().unwrap_or_default(),
        )?;
        self.check_ownership()?;
        self.check_fences()
    }

    /// With no client running, a healthy cluster lets go of everything.
    pub fn why_not_at_rest(&mut self) -> Option<String> {
        for node in self.nodes.iter().flat_map(|process| process.shards()) {
            let (name, metrics) = (node.incarnation(), node.metrics());
            if metrics.open_transactions > 0 {
                return Some(format!("node {name} has transactions"));
            } else if let Some(held) = node.held_pages().find(|held| held.has_locks) {
                return Some(format!("node {name} has locks or waiters on page {}", held.page));
            } else if node.cache().has_local_locks() {
                return Some(format!("node {name} has locks under a copy"));
            } else if node.closed_table_locks().next().is_some() {
                return Some(format!("node {name} has a closed table_lock"));
            } else if metrics.untrimmed_log_bytes > 0 {
                return Some(format!("node {name} has not trimmed its log"));
            }
        }
        if !self.membership.view.former.is_empty() {
            return Some("logs have not been retired".to_owned());
        }
        let kept = self.ideal_storage.any_log_in_use();
        kept.map(|log| format!("the stores still keep log {log}"))
            .or_else(|| self.why_stores_are_busy())
    }
}
