//! Nodes that are slow but never silent, and what is demanded of the cluster meanwhile.

use std::time::Duration;

use tidepool_base::control::{Duty, Slowness};

use crate::check::{Verdict, require};
use crate::director::Director;
use crate::faults::Saboteur;
use crate::history::SlowSpell;
use crate::network::{Place, Route};
use crate::program::process_of;
use crate::shape::Stack;
use crate::time::{Time, millis, seconds};
use crate::world::World;

const ONE_WAY: Duration = millis(28);
const STUTTER_PERIOD: Duration = millis(75);

impl World {
    fn set_distance(&mut self, process: usize, one_way: Duration) {
        let from = Place::Node(process);
        for route in self.places().into_iter().map(|to| Route { from, to }) {
            self.network.set_extra_delay(route, one_way);
            self.network.set_extra_delay(route.reversed(), one_way);
        }
    }

    fn demoted_nodes(&self) -> Vec<usize> {
        self.membership.view.members.iter().filter(|it| it.is_demoted()).map(process_of).collect()
    }

    fn why_not_all_have_a_share(&mut self) -> Option<String> {
        self.demoted_nodes().first().map(|process| format!("node{process} is demoted"))
    }

    /// The ideal control plane takes more liberties.
    pub fn check_demotions(&self) -> Verdict {
        let members = self.membership.view.members.iter();
        let (staying, demoted) =
            (members.filter(|it| it.is_staying()).count(), self.demoted_nodes());
        require!(
            demoted.len() < staying.max(1) || self.shape.stack == Stack::Ideal,
            "demotion",
            self.now(),
            "nodes {demoted:?} are demoted, and only {staying} have a share"
        );
        Ok(())
    }
}

impl Saboteur {
    pub async fn slow_node(&mut self, any: usize) {
        let coordinator = self.world.with(|world| world.oldest_node());
        let victim = coordinator.filter(|_| self.random.percent(30)).unwrap_or(any);
        if self.world.with(|world| world.shape.stack) == Stack::Ideal {
            return self.demote_at_will(victim).await;
        }
        let end = self.world.now() + self.random.millis(1500..=3000);
        self.world.with(|world| {
            let shards = world.nodes[victim].shards().iter().map(|it| it.incarnation()).collect();
            let (time, frames) = (world.now()..end, Vec::new());
            world.history.slow_spells.push(SlowSpell { process: victim, shards, time, frames });
        });
        if self.random.percent(50) {
            self.world.with(|world| world.set_distance(victim, ONE_WAY));
            self.world.sleep(end - self.world.now()).await;
            self.world.with(|world| world.set_distance(victim, Duration::ZERO));
        }
        while self.world.now() < end {
            // By the world's clock, so that two such faults on one node don't add up to a long silence.
            let phase = (self.world.now() - Time::ZERO).as_micros() % STUTTER_PERIOD.as_micros();
            self.world.sleep(STUTTER_PERIOD - Duration::from_micros(phase as u64)).await;
            self.world.with(|world| world.pause(Place::Node(victim)));
            self.world.sleep(STUTTER_PERIOD * 4 / 5).await;
            self.world.with(|world| world.resume(Place::Node(victim)));
        }
    }

    /// So quickly that the views catch pages and copies in transit, and some are skipped.
    async fn demote_at_will(&mut self, victim: usize) {
        let demoted = Duty::Demoted(Slowness::Delay { millis: 0 });
        for round in 0..self.random.between(1..=4) {
            // Changes may share an epoch, either way.
            let steps: [&[_]; 2] = match round {
                1 => [&[(victim, demoted), (victim ^ 1, demoted)], &[(victim, Duty::Full)]],
                2 => [&[(victim, demoted), (victim ^ 1, Duty::Full)], &[(victim, Duty::Full)]],
                _ => [&[(victim, demoted)], &[(victim, Duty::Full)]],
            };
            for duties in steps {
                self.world.with(|world| world.assign_ideal_duties(duties));
                self.world.sleep(self.random.micros(100..=600_000)).await;
            }
        }
        self.world.with(|world| world.assign_ideal_duties(&[(victim ^ 1, Duty::Full)]));
    }
}

impl Director {
    /// No one is demoted while all are slow. One that alone is slow is, and gets its share back afterwards.
    pub async fn try_slow_nodes(&mut self) -> Verdict {
        let (nodes, network) = self.world.with(|it| (it.staying_nodes(), it.shape.network));
        if !(3..=8).contains(&nodes.len()) || network.usual > millis(2) {
            return Ok(());
        }
        let set_distance = |nodes: &[usize], one_way| {
            self.world.with(|world| nodes.iter().for_each(|&it| world.set_distance(it, one_way)))
        };
        // What earlier faults have left in the reports has worn off by then.
        self.world.sleep(seconds(2)).await;
        self.demand("all have a share", World::why_not_all_have_a_share).await?;
        set_distance(&nodes, ONE_WAY);
        self.world.sleep(seconds(3)).await;
        let demoted = self.world.with(|world| world.demoted_nodes());
        require!(
            demoted.is_empty(),
            "demotion",
            self.world.now(),
            "{demoted:?} are no slower than the rest"
        );

        let victim = self.random.pick(&nodes);
        set_distance(&nodes, Duration::ZERO);
        set_distance(&[victim], ONE_WAY);
        let obstacle = |world: &mut World| {
            let held =
                world.nodes[victim].shards().into_iter().flat_map(|it| it.held_pages()).count();
            let demoted = world.demoted_nodes();
            (demoted != [victim] || held > 0)
                .then(|| format!("{demoted:?} are demoted, and node{victim} holds {held} pages"))
        };
        self.demand("a slow node loses its share", obstacle).await?;
        set_distance(&[victim], Duration::ZERO);
        self.demand("it gets its share back", World::why_not_all_have_a_share).await
    }
}
