//! What every shard of a node has to say, said once for them all.
//!
//! **Invariant.** A node speaks only when the last of its shards has, and each shard hands its
//! earlier messages over first. So the merged message follows all of those, on every channel. To the
//! receiver it is as if the other shards' parts had been slow.

use tidepool_base::{Epoch, Incarnation, mark, planted};

use crate::transport::message::{Barrier, Headway, Message, Report};

/// One shard's part. It has one for each barrier of an epoch, and one for each round.
pub enum Part {
    Reached { barrier: Barrier, headway: Headway },
    Report { coordinator: Incarnation, report: Box<Report> },
}

#[derive(Default)]
pub struct Merge {
    epoch: Epoch,
    reached: [usize; Barrier::COUNT],
    headway: Headway,
    reports: usize,
    report: Option<Report>,
}

impl Merge {
    /// After the part of the last of `shards`, returns the node's message, and whom it is for unless
    /// that is everyone. An epoch that a sibling has left will never be complete.
    pub fn add(
        &mut self,
        shards: usize,
        epoch: Epoch,
        part: Part,
    ) -> Option<(Option<Incarnation>, Message)> {
        mark!(part_meets_later_epoch, epoch < self.epoch);
        if epoch > self.epoch {
            *self = Merge { epoch, ..Merge::default() };
        } else if epoch < self.epoch {
            return None;
        }
        match part {
            Part::Reached { barrier, headway } => {
                self.headway = self.headway.max(headway);
                self.reached[barrier as usize] += 1;
                let needed = if planted!(barrier_with_the_first_shard) { 1 } else { shards };
                let message = Message::Reached { barrier, headway: self.headway };
                (self.reached[barrier as usize] == needed).then_some((None, message))
            }
            Part::Report { coordinator, report } => {
                let earlier = self.report.take().filter(|_| !planted!(report_of_the_last_shard));
                let all = earlier.into_iter().fold(*report, Report::merge);
                self.reports = (self.reports + 1) % shards;
                if self.reports > 0 {
                    self.report = Some(all);
                    return None;
                }
                Some((Some(coordinator), Message::Report(Box::new(all))))
            }
        }
    }
}
