//! Which member is so much slower than the rest that they are better off with its share.
//!
//! **Invariant.** The demoted are a minority, and there is no verdict without at least two other members to
//! compare with. Nothing here bears on safety: a demoted member keeps its lease, and goes through each
//! epoch like any other.

use std::collections::BTreeMap;
use std::time::Duration;

use tidepool_base::control::{Duty, Member, Slowness, View};
use tidepool_base::{Epoch, Incarnation, Moment, planted};

use crate::reports::{Reports, Strain};
use crate::timing::{FIRST_DEMOTION, LONGEST_DEMOTION, RELAPSE_MEMORY, SETTLING, SLOW_STANDING};
use crate::{Command, State};

const INTERVAL: Duration = Duration::from_millis(50);
/// An outlier's answers take at least this long, or it loses so many packets, and so many times what is usual.
const LEAST_SLOW: Duration = Duration::from_millis(10);
const LEAST_LOSS_PER_MILLE: u32 = 25;
const OUTLIER_RATIO: u32 = 4;
/// A slow member holds up everyone, so the less its share is missed, the longer it must be prompt. Up to so many times.
const MOST_CAUTION: u32 = 8;

#[derive(Default)]
pub(crate) struct Demotions {
    cases: BTreeMap<Incarnation, Case>,
    last_review: Moment,
    /// The newest epoch, and when it began.
    epoch: (Epoch, Moment),
}

#[derive(Default)]
struct Case {
    is_demoted: bool,
    /// For how long it has deserved the other duty.
    evidence: Duration,
    /// For how long it must be prompt to get its share back.
    term: Duration,
    restored_at: Option<Moment>,
}

#[derive(PartialEq, Eq)]
enum Pace {
    Prompt,
    /// Slower than the others, but not by enough to be demoted for it.
    Tolerable,
    Unclear,
    Slow(Slowness),
}

impl Demotions {
    /// Returns at most one change, since the next is judged by how the cluster fares after that.
    pub fn review(&mut self, now: Moment, state: &State, reports: &Reports) -> Option<Command> {
        if now - self.last_review < INTERVAL {
            return None;
        }
        let elapsed = (now - std::mem::replace(&mut self.last_review, now)).min(2 * INTERVAL);
        let view = &state.view;
        if self.epoch.0 != view.epoch {
            self.epoch = (view.epoch, now);
            self.follow(now, view);
        }
        if now - self.epoch.1 < SETTLING {
            return None;
        }

        let (field, mut due) = (Field::of(view, reports), Vec::new());
        let count = |has_duty: fn(&Member) -> bool| {
            view.members.iter().filter(|it| has_duty(it)).count() as u32
        };
        let caution = (count(Member::is_staying) / (2 * count(Member::is_demoted)).max(1))
            .clamp(1, MOST_CAUTION);
        for member in view.members.iter().filter(|it| !it.is_leaving()) {
            let case = self.cases.entry(member.incarnation).or_default();
            match (field.pace_of(member.incarnation).unwrap_or(Pace::Unclear), case.is_demoted) {
                (Pace::Slow(slowness), false) => {
                    case.evidence = (case.evidence + elapsed).min(SLOW_STANDING);
                    if case.evidence == SLOW_STANDING && state.can_spare(0, 1) {
                        due.push((Some(slowness), member.incarnation));
                    }
                }
                // So that a node which is slow by fits and starts is caught too.
                (_, false) => case.evidence = case.evidence.saturating_sub(elapsed),
                (pace @ (Pace::Prompt | Pace::Tolerable), true) => {
                    case.evidence += if pace == Pace::Prompt { elapsed } else { elapsed / 2 };
                    let term = LONGEST_DEMOTION.min(case.term * caution);
                    due.extend((case.evidence >= term).then_some((None, member.incarnation)));
                }
                (Pace::Unclear, true) => case.evidence = case.evidence.saturating_sub(elapsed),
                (Pace::Slow(_), true) => case.evidence = case.evidence.saturating_sub(8 * elapsed),
            }
        }
        let (slowness, member) = due.into_iter().max()?;
        let duty = slowness.map_or(Duty::Full, Duty::Demoted);
        Some(Command::Assign { member, duty, epoch: view.epoch })
    }

    fn follow(&mut self, now: Moment, view: &View) {
        self.cases.retain(|&member, _| view.member_with(member).is_some_and(|it| !it.is_leaving()));
        for member @ Member { name, duty, .. } in &view.members {
            let case = self.cases.entry(member.incarnation).or_default();
            if std::mem::replace(&mut case.is_demoted, member.is_demoted()) == case.is_demoted {
                continue;
            }
            case.evidence = Duration::ZERO;
            if let Duty::Demoted(slowness) = duty {
                // It may be slow only under load, and so look well whenever it has none.
                case.term = match case.restored_at.is_some_and(|at| now - at < RELAPSE_MEMORY) {
                    true => (2 * case.term).min(LONGEST_DEMOTION),
                    false => FIRST_DEMOTION,
                };
                tracing::warn!(name, "demoted a node, because {slowness}");
            } else {
                case.restored_at = Some(now);
                tracing::info!(name, "gave a demoted node its share back");
            }
        }
    }
}

/// How most of its peers find a member.
struct Reading<'a> {
    member: &'a Member,
    round_trip: Duration,
    loss_per_mille: u16,
}

struct Field<'a> {
    reports: &'a Reports,
    readings: Vec<Reading<'a>>,
}

impl<'a> Field<'a> {
    fn of(view: &'a View, reports: &'a Reports) -> Field<'a> {
        let read = |member: &'a Member| {
            let round_trip = reports.agreed(view, member.incarnation, |it| it.round_trip)?;
            let inward = reports.agreed(view, member.incarnation, |it| Some(it.loss_per_mille));
            let outward =
                median(reports.made_by(member.incarnation).iter().map(|it| it.loss_per_mille));
            Some(Reading { member, round_trip, loss_per_mille: inward.max(outward)? })
        };
        Field { reports, readings: view.members.iter().filter_map(read).collect() }
    }

    fn others(&self, member: Incarnation) -> impl Iterator<Item = &Reading<'a>> {
        self.readings
            .iter()
            .filter(move |it| it.member.is_staying() && it.member.incarnation != member)
    }

    fn pace_of(&self, member: Incarnation) -> Option<Pace> {
        let own = self.readings.iter().find(|it| it.member.incarnation == member)?;
        let usual_time = median(self.others(member).map(|it| it.round_trip))?;
        let usual_loss = median(self.others(member).map(|it| u32::from(it.loss_per_mille)))?;
        let ratio = if planted!(slow_among_the_slow) { 0 } else { OUTLIER_RATIO };
        let most_time = LEAST_SLOW.max(usual_time.saturating_mul(ratio));
        let most_loss = LEAST_LOSS_PER_MILLE.max(usual_loss * ratio);
        let (time, loss) =
            (own.round_trip.saturating_sub(self.excuse(member)), u32::from(own.loss_per_mille));
        // Its bulk would delay and crowd out the other packets of any node.
        let fills_its_link = self.reports.strain(member).is_some_and(|it| it.fills_its_link);
        Some(if fills_its_link && (time >= most_time || loss >= most_loss) {
            Pace::Unclear
        } else if time >= most_time {
            Pace::Slow(Slowness::Delay {
                millis: own.round_trip.as_millis().try_into().unwrap_or(u16::MAX),
            })
        } else if loss >= most_loss {
            Pace::Slow(Slowness::Loss { per_mille: own.loss_per_mille })
        } else if loss > most_loss / 2 {
            Pace::Unclear
        } else if time > most_time / 2 {
            Pace::Tolerable
        } else {
            Pace::Prompt
        })
    }

    /// The delay that a member's own work explains. A big statement or a hot page would slow any node
    /// that had it. That does not hold if it does no more than the others, and gets a core far more seldom.
    fn excuse(&self, member: Incarnation) -> Duration {
        let Some(own) = self.reports.strain(member) else { return Duration::ZERO };
        let usual = |of: fn(Strain) -> Duration| {
            let strains =
                self.others(member).filter_map(|it| self.reports.strain(it.member.incarnation));
            median(strains.map(of)).unwrap_or_default()
        };
        let is_starved = own.ran / 2 < usual(|it| it.ran)
            && own.waited / OUTLIER_RATIO > own.ran.max(usual(|it| it.waited));
        // A frame waits for one step to end before it is read, and for another before it is answered.
        if is_starved { Duration::ZERO } else { own.lag.saturating_mul(3) }
    }
}

/// The lower one, of an even number.
fn median<T: Ord + Copy>(values: impl Iterator<Item = T>) -> Option<T> {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    values.get(values.len().checked_sub(1)? / 2).copied()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Observations, PeerReport, Proposal};

    /// Its nodes are numbered from 1.
    struct Cluster {
        now: Moment,
        state: State,
        demotions: Demotions,
        /// In milliseconds: lag, ran and waited.
        strain: fn(u32) -> [u64; 3],
        slow_by: Duration,
        is_exporting: bool,
        /// From one node to another.
        loss_per_mille: fn(u32, u32) -> u16,
    }

    impl Cluster {
        fn of(nodes: u64) -> Cluster {
            let (state, demotions) = (State::of_nodes(nodes), Demotions::default());
            let mut cluster = Cluster {
                now: Moment::ZERO,
                state,
                demotions,
                strain: |_| [0; 3],
                slow_by: Duration::from_millis(50),
                is_exporting: false,
                loss_per_mille: |_, _| 0,
            };
            cluster.run(1000, &[]);
            cluster
        }

        /// The `slow` nodes each add `slow_by` to their links. Returns who is demoted at the end.
        fn run(&mut self, millis: u64, slow: &[u32]) -> Vec<u32> {
            let delay = |node: Incarnation| self.slow_by * slow.contains(&node.0).into();
            for _ in 0..millis / 50 {
                self.now += Duration::from_millis(50);
                let (view, mut reports) = (&self.state.view, Reports::default());
                for from in view.shards() {
                    let peers = view.shards().map(|peer| {
                        let round_trip = Some(delay(from) + delay(peer));
                        let loss_per_mille = (self.loss_per_mille)(from.0, peer.0);
                        PeerReport { peer, round_trip, loss_per_mille }
                    });
                    let [lag, ran, waited] = (self.strain)(from.0).map(Duration::from_millis);
                    let strain = Strain { lag, ran, waited, fills_its_link: self.is_exporting };
                    reports.record(self.now, from, Observations { peers: peers.collect(), strain });
                }
                if let Some(command) = self.demotions.review(self.now, &self.state, &reports) {
                    self.state.apply(0, &Proposal { term: 0, command });
                }
            }
            let demoted = self.state.view.members.iter().filter(|it| it.is_demoted());
            demoted.map(|it| it.incarnation.0).collect()
        }
    }

    #[test]
    fn an_outlier_loses_its_share_for_longer_each_time() {
        let mut cluster = Cluster::of(3);
        for term in [4000, 8000, 16_000] {
            assert_eq!(cluster.run(1100, &[1]), [1]);
            assert_eq!(cluster.run(term, &[]), [1]);
            assert_eq!(cluster.run(1200, &[]), [0; 0]);
        }
    }

    #[test]
    fn a_large_cluster_is_in_no_hurry_for_a_share_that_it_hardly_misses() {
        let mut cluster = Cluster::of(24);
        assert_eq!(cluster.run(1100, &[1]), [1]);
        assert_eq!(cluster.run(32_000, &[]), [1]);
        assert_eq!(cluster.run(1200, &[]), [0; 0]);

        let mut cluster = Cluster::of(24);
        assert_eq!(cluster.run(9000, &[1, 2, 3, 4, 5, 6, 7]).len(), 7);
        assert_eq!(cluster.run(6000, &[]).len(), 4);
    }

    #[test]
    fn a_node_that_would_not_be_demoted_does_not_stay_so() {
        let mut cluster = Cluster::of(3);
        assert_eq!(cluster.run(1100, &[1]), [1]);
        cluster.slow_by = Duration::from_millis(7);
        assert_eq!(cluster.run(6000, &[1]), [1]);
        assert_eq!(cluster.run(3000, &[1]), [0; 0]);
    }

    #[test]
    fn only_a_minority_is_demoted_and_one_at_a_time() {
        assert_eq!(Cluster::of(2).run(9000, &[1]), [0; 0]);
        assert_eq!(Cluster::of(3).run(9000, &[1, 2]), [0; 0]);
        assert_eq!(Cluster::of(5).run(9000, &[1, 2, 3, 4, 5]), [0; 0]);
        let mut cluster = Cluster::of(5);
        assert_eq!(cluster.run(1400, &[2, 4]), [4]);
        assert_eq!(cluster.run(400, &[2, 4]), [2, 4]);
        assert_eq!(cluster.run(9000, &[1, 2, 4]), [2, 4]);
        cluster.state.evict(5);
        assert_eq!(cluster.run(9000, &[2, 4]), [4]);
    }

    #[test]
    fn losses_either_way_count_unless_all_links_have_them() {
        let demoted = |loss_per_mille| Cluster { loss_per_mille, ..Cluster::of(3) }.run(2000, &[]);
        assert_eq!(demoted(|from, _| if from == 2 { 50 } else { 0 }), [2]);
        assert_eq!(demoted(|_, to| if to == 2 { 50 } else { 0 }), [2]);
        assert_eq!(demoted(|from, to| if from + to == 3 { 50 } else { 0 }), [0; 0]);
        assert_eq!(demoted(|_, _| 50), [0; 0]);
    }

    #[test]
    fn a_stall_now_and_then_is_forgiven() {
        let mut cluster = Cluster::of(3);
        for _ in 0..50 {
            assert_eq!(cluster.run(700, &[1]), [0; 0]);
            cluster.run(1000, &[]);
        }
    }

    #[test]
    fn its_own_work_excuses_a_node_and_a_lack_of_cores_does_not() {
        let is_demoted = |strain| !Cluster { strain, ..Cluster::of(3) }.run(9000, &[1]).is_empty();
        let big_statement = |node| if node == 1 { [30, 1000, 0] } else { [0, 100, 0] };
        let the_same_on_a_busy_host = |node| if node == 1 { [30, 100, 900] } else { [0, 10, 50] };
        let equally_busy_host = |node| [if node == 1 { 30 } else { 0 }, 100, 900];
        let far_and_busy = |node| if node == 1 { [1, 1000, 0] } else { [0, 100, 0] };
        let starved = |node| if node == 1 { [30, 50, 900] } else { [0, 100, 0] };
        let cases =
            [big_statement, the_same_on_a_busy_host, equally_busy_host, far_and_busy, starved];
        assert_eq!(cases.map(is_demoted), [false, false, false, true, true]);
    }

    #[test]
    fn a_node_is_not_judged_while_its_own_results_fill_its_link() {
        let mut cluster = Cluster { is_exporting: true, ..Cluster::of(3) };
        assert_eq!(cluster.run(5000, &[1]), [0; 0]);
        cluster.is_exporting = false;
        assert_eq!(cluster.run(1100, &[1]), [1]);
    }
}
