//! What operators, monitors and backups ask of a live shard.

use std::time::Duration;

use tidepool_base::control::View;
use tidepool_base::storage::LogIndex;
use tidepool_base::{Epoch, Incarnation, Moment, Timestamp};
use tidepool_cache::{HeldPage, HotPage, QueuedRow, Wait};
use tidepool_protocol::TableLock;

use super::LiveShard;
use crate::metrics::Metrics;
use crate::standing::{NO_LEASE, UNHEARD_PEER};
use crate::transactions::table_locks::TableLockUse;
use crate::transport::channel::HEADER_BYTES;
use crate::transport::layout::Encoded;
use crate::transport::section::sections;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Status {
    pub epoch: Epoch,
    /// Why it is not serving, if it is not.
    pub waiting_for: Option<&'static str>,
    pub is_coordinator: bool,
    pub lease_left: Duration,
}

impl LiveShard {
    pub fn incarnation(&self) -> Incarnation {
        self.services.me
    }

    /// The newest membership that it knows, which it may have learnt from a peer.
    pub fn view(&self) -> &View {
        &self.services.standing.view
    }

    /// Every commit through this one is in the stored pages, as the last round found.
    pub fn saved_through(&self) -> tidepool_base::Timestamp {
        self.services.progress.saved_through
    }

    pub fn status(&mut self, now: Moment) -> Status {
        self.services.advance(now);
        let standing = &self.services.standing;
        Status {
            epoch: standing.view.epoch,
            waiting_for: self
                .services
                .refusal()
                .or((self.services.now >= standing.lease_until).then_some(NO_LEASE))
                .or(standing.step.waiting_for())
                .or(self.switch().misses_a_peer(now).then_some(UNHEARD_PEER)),
            is_coordinator: self.coordinator.is_some(),
            lease_left: standing.lease_until - now,
        }
    }

    pub fn metrics(&self) -> Metrics {
        let log = &self.services.log;
        Metrics {
            sibling_posts: self.services.outbox.messages.sibling_posts,
            log_appends: log.end(),
            log_appended_bytes: log.appended_bytes,
            untrimmed_log_bytes: log.untrimmed_bytes() as u64,
            stuck_logs: log.is_stuck(self.services.now).into(),
            open_transactions: self.transactions.iter().len() as u64,
            cache: self.services.cache.counters(),
            ..self.services.metrics
        }
    }

    pub fn hot_pages(&mut self, now: Moment) -> Vec<HotPage> {
        self.services.advance(now);
        self.services.cache.hot_pages()
    }

    pub fn hurry_checkpoints(&mut self, until: Moment) {
        self.services.cache.hurry_checkpoints(until);
    }

    pub fn queued_rows(&self) -> Vec<QueuedRow> {
        self.services.cache.queued_rows()
    }

    pub fn held_pages(&self) -> impl Iterator<Item = HeldPage> {
        self.services.cache.held_pages()
    }

    /// For checks of the whole cluster.
    pub fn cache(&self) -> &tidepool_cache::PageCache {
        &self.services.cache
    }

    pub fn table_lock_uses(&self) -> Vec<TableLockUse> {
        self.transactions.iter().map(|transaction| transaction.table_lock_use()).collect()
    }

    pub fn closed_table_locks(&self) -> impl Iterator<Item = TableLock> {
        self.services.table_locks.closed()
    }

    /// The lasting waits for locks and table locks that this shard keeps, as of its last report.
    pub fn waits(&self) -> &[Wait] {
        self.reporter.waits()
    }

    /// The messages in a frame, for a trace.
    pub fn describe_frame(frame: &[u8]) -> impl Iterator<Item = String> {
        sections(frame.get(HEADER_BYTES..).unwrap_or_default()).flat_map(|section| {
            let (from, to) = (section.address.from, section.address.to);
            let mut rest = section.messages;
            let messages = std::iter::from_fn(move || Encoded::split_from(&mut rest)?.message());
            messages.map(move |it| format!("+{from} to +{to}: {it:?}"))
        })
    }

    /// Whether some commit goes on whose client has left.
    pub fn has_orphaned_commits(&self) -> bool {
        self.transactions.has_ended_ones()
    }

    pub fn is_feed_scribe(&self) -> bool {
        crate::wal::retention::scribe(&self.services.standing.view) == Some(self.services.me)
    }

    /// For a scribe's driver that is about to read the feed's state. `None` if it need not.
    pub fn feed_inquiry(&self) -> Option<crate::FeedInquiry> {
        let shard = &self.services;
        self.reporter.retention.inquire(
            shard.me,
            shard.table_locks.schema_version,
            shard.stamps.last_issued,
        )
    }

    /// `needed_after` is `None` if there is no feed.
    pub fn learn_of_feed(&mut self, inquiry: crate::FeedInquiry, needed_after: Option<Timestamp>) {
        if inquiry.shard == self.services.me {
            self.reporter.retention.learn(inquiry, needed_after);
        }
    }

    /// The same for the spool of backups.
    pub fn spool_inquiry(&self) -> Option<(crate::FeedInquiry, crate::Pressure)> {
        let (shard, reporter) = (&self.services, &self.reporter);
        let (version, issued) = (shard.table_locks.schema_version, shard.stamps.last_issued);
        Some((reporter.spooling.inquire(shard.me, version, issued)?, reporter.pressure))
    }

    pub fn learn_of_spool(&mut self, inquiry: crate::FeedInquiry, floor: Option<Timestamp>) {
        if inquiry.shard == self.services.me {
            self.reporter.spooling.learn(inquiry, floor);
        }
    }

    /// Every commit at or below this is durable, and no more will be made there.
    pub fn watermark(&self) -> Timestamp {
        self.services.progress.watermark
    }

    /// Of this shard's own log: the commits above `after` and at or below `through`, starting at the entry `from`.
    pub fn log_excerpt(
        &self,
        after: Timestamp,
        through: Timestamp,
        from: LogIndex,
    ) -> crate::LogExcerpt {
        self.services.log.excerpt(after, through, from)
    }
}
