//! Seeded runs in which an operator takes the status at its word, while seats change hands and stores fall behind.
//!
//! `STORE_SEEDS=first..last` runs other seeds than the usual ones.

use std::collections::BTreeMap;

use rand::RngExt;
use rand::seq::SliceRandom;
use tidepool_base::StoreId;
use tidepool_base::switches::Planted;
use tidepool_store::outlook::{self, Risk};
use tidepool_store::{Party, Status};
use tidepool_store_client::Lane;
use tidepool_store_client::map::{Handover, Placement};

use crate::cluster::{Cluster, Weather, store_id};
use crate::random::{Run, failing_seeds};

fn in_use(seed: u64, least_stores: usize) -> Run {
    let zones = ["a", "b", "c"].map(|zone| Some(zone).filter(|_| seed.is_multiple_of(2)));
    let stores = least_stores + seed as usize / 2 % 4;
    let zones = Vec::from_iter(zones.into_iter().cycle().take(stores));
    let mut run = Run::on(Cluster::in_zones(&zones, seed), 8);
    run.work_for(600);
    run
}

impl Run {
    fn work_for(&mut self, steps: u64) {
        (0..steps).for_each(|_| self.step(true));
    }

    fn statuses(&mut self) -> BTreeMap<StoreId, Status> {
        let members = self.cluster.members().into_iter();
        let status = |it| Some((store_id(it), self.cluster.machine(it).store.as_ref()?.status()));
        members.filter_map(status).collect()
    }

    fn running(&mut self) -> Vec<Party> {
        self.statuses().into_keys().map(Party::Store).collect()
    }

    fn kill(&mut self, store: Party) {
        self.cluster.crash(store);
        self.cluster.refuse_calls(store, true);
    }

    fn seated(&self) -> Vec<Placement> {
        let placements = self.cluster.map.all_placements().map(|(.., it)| it);
        placements
            .filter(|it| matches!(it.handover, Some(Handover::Seated { .. })))
            .cloned()
            .collect()
    }

    /// Returns just when a seat has changed hands, if one does.
    fn stir(&mut self) {
        let members = self.cluster.members();
        let (leaving, zone) = (self.pick(&members), self.pick(&["a", "b", "c"]));
        if self.chance(2) || self.cluster.remove_store(leaving).is_err() {
            self.cluster.add_store(self.cluster.map.stores[0].zone.as_ref().and(Some(zone)));
        }
        self.cluster.elect();
        for _ in 0..4000 {
            if self.seated().is_empty() {
                self.step(true);
            }
        }
    }

    /// A store that has a part in a handover, if there is one.
    fn party(&mut self, has_seat_at_stake: bool) -> Party {
        let parties = |it: &Placement| {
            let all = it.holders().chain(it.unseated());
            let is_at_stake = |store| it.former_in(it.role_of(store).unwrap().1).is_some();
            Vec::from_iter(all.filter(|it| is_at_stake(*it) == has_seat_at_stake).map(Party::Store))
        };
        let parties = Vec::from_iter(self.seated().iter().flat_map(parties));
        self.pick(&if parties.is_empty() { self.cluster.members() } else { parties })
    }

    /// One store hears no node.
    fn fall_behind(&mut self) {
        let stores = self.cluster.stores();
        let laggard = self.pick(&stores);
        for node in self.nodes() {
            self.cluster.set(node, laggard, Weather::Cut);
        }
    }
}

/// Loses a store as soon as the status has said for a while that one can be lost.
fn spend_the_margin(seed: u64) {
    let mut run = in_use(seed, 3);
    run.stir();
    let (restarted, victim) = (run.party(true), run.party(seed % 5 == 4));
    // The successor takes its time.
    let successors = Vec::from_iter(
        run.seated()
            .iter()
            .filter_map(|it| it.role_of(it.unseated()?).map(|(_, seat)| it.seats[seat].store)),
    );
    for (from, to) in run
        .cluster
        .stores()
        .into_iter()
        .flat_map(|from| successors.iter().map(move |to| (from, *to)))
    {
        run.cluster.set(from, Party::Store(to), Weather::Rough(2));
    }
    run.work_for(seed % 3 * 20);
    match seed / 8 % 4 {
        0 | 1 => run.cluster.boot(restarted),
        2 => run.cluster.boot_empty(restarted),
        _ => {}
    }
    for _ in 0..1000 {
        let steps = run.cluster.random.random_range(1..20);
        run.work_for(steps);
        let statuses = run.statuses();
        if outlook::spare(&run.cluster.map, |store, _| statuses.get(&store)) > Some(0) {
            run.kill(victim);
            run.cluster.heal();
            run.cluster.elect();
            return assert!(
                run.audit(),
                "it could not lose {victim:?}: {}",
                run.cluster.describe()
            );
        }
    }
    panic!("it never has a margin again: {}", run.cluster.describe());
}

/// A store dies while others restart, one perhaps on a bad disk. It is given up if that is said to lose nothing.
fn give_up_a_store(seed: u64) {
    let mut run = in_use(seed, 3);
    run.fall_behind();
    run.stir();
    let dead = run.party(seed % 5 == 4);
    let restarted = if run.chance(3) { run.running() } else { vec![run.party(true)] };
    let steps = run.pick(&[0, 2, 4, 6, 30]);
    run.work_for(steps);
    run.cluster.crash(dead);
    let running = run.running();
    let (bad, lane) = (run.pick(&running), run.pick(&Lane::ALL));
    match seed / 8 % 4 {
        2 => run.cluster.boot_empty(bad),
        3 => {
            run.cluster.crash(bad);
            let disk = run.cluster.disk(bad, lane);
            (0..3).for_each(|_| disk.platter().flip_any_bit(&mut run.cluster.random));
            run.cluster.boot(bad);
        }
        _ => {}
    }
    restarted.into_iter().filter(|it| *it != dead).for_each(|store| run.cluster.boot(store));
    run.replace_all_writers();
    run.cluster.heal();
    run.cluster.elect();
    // Long enough for a scrub.
    (0..5000).for_each(|_| run.step(false));

    let (statuses, missing) = (run.statuses(), store_id(dead));
    if statuses.values().any(|it| outlook::awaits(it, missing)) {
        let risk = outlook::risk_without(&run.cluster.map, &[missing], |it| statuses.get(&it));
        println!("seed {seed}: {dead:?} is awaited, {bad:?} may be bad, and the risk is {risk:?}");
        match risk {
            Risk::Nothing => {
                run.running().into_iter().for_each(|it| run.cluster.accept_loss(it, &[dead]))
            }
            Risk::SharedSlice | Risk::Beside(_) => run.cluster.boot(dead),
        }
    }
    assert!(run.audit(), "the advice has not helped: {}", run.cluster.describe());
}

/// Beside a dead third, one disk of a slice is lost and one put back. The stores start in any order.
fn lose_two_disks(seed: u64) {
    let mut run = in_use(seed, 4);
    let slice = run.cluster.map.slice_of_page(crate::cluster::page(0));
    let mut holders = Vec::from_iter(run.cluster.map.slices[1][slice].holders().map(Party::Store));
    holders.shuffle(&mut run.cluster.random);
    let [away, old, lost] = holders[..] else { unreachable!() };
    if seed / 8 % 2 == 1 {
        run.stir();
    }
    run.kill(away);
    run.work_for(400);
    let snapshot = run.cluster.snapshot(old);
    run.work_for(600);

    let mut stores = run.cluster.members();
    stores.iter().for_each(|store| run.cluster.crash(*store));
    run.replace_all_writers();
    stores.shuffle(&mut run.cluster.random);
    if run.chance(2) {
        stores.sort_by_key(|it| !holders.contains(it));
    }
    for store in stores {
        match store {
            _ if store == old => run.cluster.boot_from(store, snapshot.clone()),
            _ if store == lost => run.cluster.boot_empty(store),
            _ => run.cluster.boot(store),
        }
        let steps = run.pick(&[0, 100, 1200]);
        run.work_for(steps);
    }
    run.work_for(1500);
    let says_so = run.statuses().values().any(Status::is_bereft);
    assert!(says_so || run.audit(), "it does not say why it waits: {}", run.cluster.describe());
}

fn holds_but_for(bug: &'static str, drill: fn(u64)) {
    assert_eq!(Vec::from_iter(failing_seeds(drill)), []);
    let _bug = Planted::new(bug);
    assert!(failing_seeds(drill).next().is_some(), "{bug} is not caught");
}

#[test]
fn a_store_can_be_lost_when_the_status_says_so() {
    holds_but_for("any_successor_counts", spend_the_margin);
}

#[test]
fn nothing_is_lost_when_the_status_says_so() {
    // In these the bad disk is a damaged one, or a former holder's.
    [56, 190, 501].into_iter().for_each(give_up_a_store);
    holds_but_for("excused_boot_skips_former", give_up_a_store);
}

#[test]
fn the_status_says_so_when_something_is_lost() {
    holds_but_for("witness_not_awaited", lose_two_disks);
}
