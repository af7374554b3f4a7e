//! Which member is so much slower than the rest that they are better off with its share.
//!
//! Each change takes an epoch, which costs all members. So only a member that hurts them is demoted at once.
//! Other changes are rationed, and share their epochs.
//!
//! **Invariant.** The demoted are a minority, and there is no verdict without at least two other members to
//! compare with. Nothing here bears on safety: a demoted member keeps its lease, and goes through each
//! epoch like any other.

use std::collections::BTreeMap;
use std::time::Duration;

use tidepool_base::control::{Duty, Member, Slowness, View};
use tidepool_base::{Epoch, Format, Incarnation, Moment, planted};

use crate::reports::{Reports, Strain};
use crate::timing::{
    CHANGE_INTERVAL_PER_MEMBER, FIRST_DEMOTION, LONGEST_CHANGE_INTERVAL, LONGEST_DEMOTION,
    MILD_STANDING, RELAPSE_MEMORY, RESTLESS_STANDING, SETTLING, SLOW_STANDING,
};
use crate::{Command, State};

const INTERVAL: Duration = Duration::from_millis(50);
/// An outlier's answers take at least this long, or it loses so many packets, and so many times what is usual.
const LEAST_SLOW: Duration = Duration::from_millis(10);
const LEAST_LOSS_PER_MILLE: u32 = 25;
const OUTLIER_RATIO: u32 = 4;
/// A slow member holds up everyone, so the less its share is missed, the longer it must be prompt. Up to so many times.
const MOST_CAUTION: u32 = 8;
/// So many changes of one kind may come in a row.
const BURST: u32 = 3;

#[derive(Default)]
pub(crate) struct Demotions {
    cases: BTreeMap<Incarnation, Case>,
    last_review: Moment,
    /// The newest epoch, and when it began.
    epoch: (Epoch, Moment),
    /// For epochs that relieve the cluster of a member that hurts it. Without it, the evidence must be stronger.
    urgent: Allowance,
    /// For all other changes, which wait for it.
    optional: Allowance,
    /// Whether the last proposal is to be charged to each of those, if it makes the next epoch.
    proposed: Option<(Epoch, [bool; 2])>,
}

/// A token bucket of [`BURST`] epochs, as the time when it will be full again.
#[derive(Default)]
struct Allowance(Moment);

impl Allowance {
    fn is_spent(&self, now: Moment, interval: Duration) -> bool {
        self.0 - now > interval * (BURST - 1)
    }

    fn charge(&mut self, now: Moment, interval: Duration) {
        self.0 = (self.0.max(now) + interval).min(now + interval * BURST);
    }
}

/// An epoch costs more with each member, and one member's share is missed less.
fn change_interval(view: &View) -> Duration {
    (CHANGE_INTERVAL_PER_MEMBER * view.members.len() as u32).min(LONGEST_CHANGE_INTERVAL)
}

#[derive(Default)]
struct Case {
    is_demoted: bool,
    /// For how long it has deserved the other duty.
    evidence: Duration,
    /// For how long it has hurt the others, up to [`SLOW_STANDING`].
    harm: Duration,
    /// For how long it must be prompt to get its share back.
    term: Duration,
    restored_at: Option<Moment>,
}

impl Case {
    /// Of a member with a share. Evidence fades no faster than it grew, so one that is slow by fits and starts is caught too.
    fn weigh(&mut self, severity: Option<Severity>, elapsed: Duration, is_restless: bool) {
        self.evidence = match severity {
            Some(_) => (self.evidence + elapsed).min(MILD_STANDING),
            None => self.evidence.saturating_sub(elapsed),
        };
        self.harm = match severity {
            None => self.harm.saturating_sub(elapsed),
            Some(Severity::Mild) => self.harm.saturating_sub(elapsed / 2),
            Some(Severity::Harmful) if is_restless => {
                self.harm + elapsed.mul_f64(SLOW_STANDING.div_duration_f64(RESTLESS_STANDING))
            }
            Some(Severity::Harmful | Severity::Crippling) => self.harm + elapsed,
        }
        .min(SLOW_STANDING);
    }

    /// Of a demoted member.
    fn credit(&mut self, pace: &Pace, elapsed: Duration, term: Duration) {
        self.evidence = match pace {
            Pace::Prompt => self.evidence + elapsed,
            Pace::Tolerable => self.evidence + elapsed / 2,
            Pace::Unclear => self.evidence.saturating_sub(elapsed),
            Pace::Slow(..) => self.evidence.saturating_sub(8 * elapsed),
        }
        .min(term);
    }
}

#[derive(PartialEq, Eq)]
enum Pace {
    Prompt,
    /// Slower than the others, but not by enough to be demoted for it.
    Tolerable,
    Unclear,
    Slow(Slowness, Severity),
}

/// Each is twice as slow as the one before.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Severity {
    /// As a machine that has lost half its time to other tenants. That mostly passes before an epoch has paid for itself.
    Mild,
    Harmful,
    Crippling,
}

impl Severity {
    /// Of a measure that is so many times the most that is tolerated.
    fn of(excess: u128) -> Severity {
        match excess {
            ..2 => Severity::Mild,
            2..4 => Severity::Harmful,
            4.. => Severity::Crippling,
        }
    }
}

/// The members that deserve the other duty.
#[derive(Default)]
struct Due {
    harmful: Vec<(Slowness, Incarnation)>,
    mild: Vec<(Slowness, Incarnation)>,
    recovered: Vec<Incarnation>,
}

impl Demotions {
    /// All changes that are due share one epoch.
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
        let due = self.judge(now, elapsed, view, reports);
        let (duties, epoch) = (self.choose(now, state, due), view.epoch);
        match duties[..] {
            [] => None,
            [_, _, ..] if state.format() >= Format(16) => Some(Command::Reassign { duties, epoch }),
            [(member, duty), ..] => Some(Command::Assign { member, duty, epoch }),
        }
    }

    fn judge(&mut self, now: Moment, elapsed: Duration, view: &View, reports: &Reports) -> Due {
        let (field, mut due) = (Field::of(view, reports), Due::default());
        let count = |has_duty: fn(&Member) -> bool| {
            view.members.iter().filter(|it| has_duty(it)).count() as u32
        };
        let caution = (count(Member::is_staying) / (2 * count(Member::is_demoted)).max(1))
            .clamp(1, MOST_CAUTION);
        let is_restless = self.urgent.is_spent(now, change_interval(view));
        for member in view.members.iter().filter(|it| !it.is_leaving()).map(|it| it.incarnation) {
            let case = self.cases.entry(member).or_default();
            match field.pace_of(member).unwrap_or(Pace::Unclear) {
                pace if case.is_demoted => {
                    let term = LONGEST_DEMOTION.min(case.term * caution);
                    case.credit(&pace, elapsed, term);
                    due.recovered.extend((case.evidence == term).then_some(member));
                }
                Pace::Slow(slowness, severity) => {
                    case.weigh(Some(severity), elapsed, is_restless);
                    if case.harm == SLOW_STANDING {
                        due.harmful.push((slowness, member));
                    } else if case.evidence == MILD_STANDING {
                        due.mild.push((slowness, member));
                    }
                }
                _ => case.weigh(None, elapsed, is_restless),
            }
        }
        due
    }

    /// The changes to make now, the most pressing first.
    fn choose(&mut self, now: Moment, state: &State, mut due: Due) -> Vec<(Incarnation, Duty)> {
        // Members that have recovered must not keep the room from one that hurts.
        let lacks_room = !due.harmful.is_empty() && !state.can_spare(0, due.harmful.len());
        if self.optional.is_spent(now, change_interval(&state.view)) {
            due.mild.clear();
            due.recovered.retain(|_| lacks_room);
        }
        let has_room =
            |for_more: &usize| state.can_spare(0, for_more.saturating_sub(due.recovered.len()));
        let room = (1..=due.harmful.len() + due.mild.len()).take_while(has_room).count();
        due.harmful.sort_unstable_by(|a, b| b.cmp(a));
        due.mild.sort_unstable_by(|a, b| b.cmp(a));
        let slow = due.harmful.iter().chain(&due.mild).take(room);
        let demoted = slow.map(|&(slowness, member)| (member, Duty::Demoted(slowness)));
        let restored = due.recovered.iter().map(|&member| (member, Duty::Full));
        let duties = match lacks_room {
            true => Vec::from_iter(restored.chain(demoted)),
            false => Vec::from_iter(demoted.chain(restored)),
        };
        let urgent = room.min(due.harmful.len());
        if !duties.is_empty() {
            self.proposed = Some((state.view.epoch, [urgent > 0, duties.len() > urgent]));
        }
        duties
    }

    fn follow(&mut self, now: Moment, view: &View) {
        if let Some((epoch, kinds)) = self.proposed.take()
            && epoch.0 + 1 == view.epoch.0
        {
            let allowances = [&mut self.urgent, &mut self.optional].into_iter().zip(kinds);
            for (allowance, _) in allowances.filter(|(_, is_charged)| *is_charged) {
                allowance.charge(now, change_interval(view));
            }
        }
        self.cases.retain(|&member, _| view.member_with(member).is_some_and(|it| !it.is_leaving()));
        for member @ Member { name, duty, .. } in &view.members {
            let case = self.cases.entry(member.incarnation).or_default();
            if std::mem::replace(&mut case.is_demoted, member.is_demoted()) == case.is_demoted {
                continue;
            }
            (case.evidence, case.harm) = (Duration::ZERO, Duration::ZERO);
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
        // Each lost packet holds up all that follow it, so no such loss is mild.
        let excess_loss = 2 * u128::from(loss / most_loss);
        // Its bulk would delay and crowd out the other packets of any node.
        let fills_its_link = self.reports.strain(member).is_some_and(|it| it.fills_its_link);
        Some(if fills_its_link && (time >= most_time || loss >= most_loss) {
            Pace::Unclear
        } else if time >= most_time {
            let millis = own.round_trip.as_millis().try_into().unwrap_or(u16::MAX);
            let excess = (time.as_nanos() / most_time.as_nanos()).max(excess_loss);
            Pace::Slow(Slowness::Delay { millis }, Severity::of(excess))
        } else if loss >= most_loss {
            Pace::Slow(Slowness::Loss { per_mille: own.loss_per_mille }, Severity::of(excess_loss))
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
        /// The round trip between two sound nodes.
        usual: Duration,
        is_exporting: bool,
        /// From one node to another.
        loss_per_mille: fn(u32, u32) -> u16,
    }

    impl Cluster {
        fn of(nodes: u64) -> Cluster {
            let (mut state, demotions) = (State::of_nodes(nodes), Demotions::default());
            state.apply(0, &Proposal { term: 0, command: Command::Upgrade { format: Format(16) } });
            let mut cluster = Cluster {
                now: Moment::ZERO,
                state,
                demotions,
                strain: |_| [0; 3],
                slow_by: Duration::from_millis(50),
                usual: Duration::ZERO,
                is_exporting: false,
                loss_per_mille: |_, _| 0,
            };
            cluster.run(1000, &[]);
            cluster
        }

        /// The `slow` nodes each add `slow_by` to their links. Returns who is demoted at the end.
        fn run(&mut self, millis: u64, slow: &[u32]) -> Vec<u32> {
            let slow_by = self.slow_by;
            self.run_with(millis, |node| slow_by * slow.contains(&node.0).into())
        }

        fn run_with(&mut self, millis: u64, delay: impl Fn(Incarnation) -> Duration) -> Vec<u32> {
            for _ in 0..millis / 50 {
                self.now += Duration::from_millis(50);
                let (view, mut reports) = (&self.state.view, Reports::default());
                for from in view.shards() {
                    let peers = view.shards().map(|peer| {
                        let round_trip = Some(self.usual + delay(from) + delay(peer));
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
        assert_eq!(cluster.run(1100, &[1, 2, 3, 4, 5, 6, 7]).len(), 7);
        let epoch = cluster.state.view.epoch;
        assert_eq!(cluster.run(4000, &[]).len(), 7);
        assert_eq!(cluster.run(1200, &[]), [0; 0]);
        assert_eq!(cluster.state.view.epoch.0, epoch.0 + 1);
    }

    /// 48 rented machines with round trips of 5 ms. At any time a quarter are slower, by up to `most_millis`,
    /// for 2 to 8 s each. Returns the cluster after five minutes, and how many epochs those took.
    fn among_other_tenants(most_millis: u64) -> (Cluster, u32) {
        let mut cluster = Cluster { usual: Duration::from_millis(5), ..Cluster::of(48) };
        let first = cluster.state.view.epoch;
        for second in 0..300 {
            cluster.run_with(1000, |Incarnation(node)| {
                let spell = (second + u64::from(node)) / (2 + u64::from(node) % 7);
                let mix = |it: u64| (it ^ it >> 31).wrapping_mul(0x9e37_79b9_7f4a_7c15);
                let random = mix(mix(spell << 8 | u64::from(node))) >> 32;
                Duration::from_millis(u64::from(random % 4 == 0) * (random / 4 % most_millis))
            });
        }
        let epochs = cluster.state.view.epoch.0 - first.0;
        (cluster, epochs)
    }

    #[test]
    fn spells_of_mild_slowness_cost_no_epoch() {
        assert_eq!(among_other_tenants(35).1, 0);
    }

    #[test]
    fn many_worse_spells_cost_few_epochs_and_a_crippled_node_still_goes_at_once() {
        let (mut cluster, epochs) = among_other_tenants(50);
        assert!((1..=30).contains(&epochs), "{epochs} epochs");
        let victim = cluster.state.view.members.iter().find(|it| it.is_staying()).unwrap();
        let victim = victim.incarnation.0;
        cluster.slow_by = Duration::from_millis(80);
        assert!(cluster.run(1600, &[victim]).contains(&victim));
        assert_eq!(cluster.run(600_000, &[]), [0; 0]);
    }

    #[test]
    fn a_node_that_stays_mildly_slow_is_demoted_in_the_end() {
        let mut cluster = Cluster { slow_by: Duration::from_millis(12), ..Cluster::of(3) };
        assert_eq!(cluster.run(29_000, &[1]), [0; 0]);
        assert_eq!(cluster.run(1100, &[1]), [1]);
    }

    #[test]
    fn a_recovered_node_makes_room_for_a_slow_one_though_changes_are_rationed() {
        let mut cluster = Cluster::of(5);
        assert_eq!(cluster.run(1100, &[1, 2]), [1, 2]);
        cluster.demotions.optional.0 = cluster.now + Duration::from_secs(60);
        assert_eq!(cluster.run(9000, &[]), [1, 2]);
        assert_eq!(cluster.run(1100, &[3]), [3]);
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
    fn only_a_minority_is_demoted() {
        assert_eq!(Cluster::of(2).run(9000, &[1]), [0; 0]);
        assert_eq!(Cluster::of(3).run(9000, &[1, 2]), [0; 0]);
        assert_eq!(Cluster::of(5).run(9000, &[1, 2, 3, 4, 5]), [0; 0]);
        let mut cluster = Cluster::of(5);
        assert_eq!(cluster.run(1100, &[2, 4]), [2, 4]);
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
