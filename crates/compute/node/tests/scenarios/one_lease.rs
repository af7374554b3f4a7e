//! A node speaks to the control plane for all its shards, and so waits for the slowest of them.

use std::time::Duration;

use tidepool_base::control::{ControlCommand, View};
use tidepool_base::{ClusterId, Incarnation, Moment, StoreId};
use tidepool_membership::{Caller, Standalone};
use tidepool_node::{Identity, Report, Supervisor};

/// The supervisor of a node with three shards, whose reports the story makes up.
struct Story {
    supervisor: Supervisor,
    control_plane: Standalone,
    now: Moment,
}

impl Story {
    fn of_a_member() -> Story {
        let identity = Identity { name: "a".into(), shards: 3, ..Identity::default() };
        let (supervisor, now) = (Supervisor::new(identity, 1, 7), Moment::ZERO);
        let mut story =
            Story { supervisor, control_plane: Standalone::new(now, ClusterId(1)), now };
        story.wait();
        story
    }

    /// Long enough for any wish to be met, and too short for a lease to run out.
    fn wait(&mut self) {
        for _ in 0..30 {
            self.now += Duration::from_millis(10);
            self.supervisor.handle_tick(self.now);
            self.control_plane.handle_tick(self.now);
            while let Some((_, frame)) = self.supervisor.poll_frame() {
                self.control_plane.handle_frame(self.now, Caller(0), &frame);
            }
            while let Some((_, frame)) = self.control_plane.poll_frame(self.now) {
                self.supervisor.handle_frame(self.now, StoreId(0), &frame);
            }
        }
    }

    fn report(&mut self, shards: &[usize], report: Report) {
        for &shard in shards {
            self.supervisor.handle_report(self.now, shard, report.clone());
        }
        self.wait();
    }

    fn view(&self) -> &View {
        &self.control_plane.state().view
    }

    fn shards(&self) -> Vec<u32> {
        self.view().shards().map(|shard| shard.0).collect()
    }
}

#[test]
fn a_node_gives_up_its_lease_only_when_no_shard_can_still_answer() {
    let mut story = Story::of_a_member();
    assert_eq!((story.view().members.len(), story.shards()), (1, vec![1, 2, 3]));

    // The stores fence one shard. Shard 2 is in a long step, and believes that it has a lease.
    story.report(&[0], Report::Fenced);
    story.report(&[0, 1], Report::Ended);
    assert_eq!(story.shards(), [1, 2, 3]);

    story.report(&[2], Report::Ended);
    assert_eq!(story.shards(), [4, 5, 6]);
    assert_eq!(story.view().former, [1, 2, 3].map(Incarnation));
}

#[test]
fn a_node_has_left_only_when_every_shard_has_handed_its_pages_over() {
    let mut story = Story::of_a_member();
    story.supervisor.start_leaving();
    story.report(&[0, 1, 2], Report::Command(ControlCommand::StartLeaving));
    story.report(&[0, 2], Report::Command(ControlCommand::FinishLeaving));
    assert!(story.view().members[0].is_leaving());

    story.report(&[1], Report::Command(ControlCommand::FinishLeaving));
    assert!(story.view().members.is_empty());
    story.report(&[0, 1, 2], Report::Ended);
    assert!(story.supervisor.has_left());
}
