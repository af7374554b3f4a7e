//! What the planner makes of stores that die, come, go and fill up.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidepool_base::storage::{StorageCommand, StorageEvent, StoredPage};
use tidepool_base::switches::Planted;
use tidepool_base::{PageId, StoreId, TreeId};
use tidepool_store::Party;
use tidepool_store::planner::{self, Refusal};
use tidepool_store_client::map::Placement;
use tidepool_store_client::{Lane, StoreMap};

use crate::cluster::{A, B, C, Cluster, append, first_map, image, store_id};

const PAGES: u64 = 800;
const ZONES: [Option<&str>; 3] = [Some("a"), Some("b"), Some("c")];

fn store(id: u16) -> Party {
    Party::Store(StoreId(id))
}

fn text(number: u64) -> String {
    format!("{number:500}")
}

fn filled(mut cluster: Cluster) -> Cluster {
    (0..PAGES).for_each(|number| cluster.start(1, image(number, 1, &text(number))));
    (0..PAGES).for_each(|_| assert!(matches!(cluster.event(1), StorageEvent::PageWritten { .. })));
    (10..20).for_each(|log| cluster.save(log, append(0, "entry")));
    cluster.nodes.clear();
    cluster.await_balance();
    cluster
}

#[track_caller]
fn audit(cluster: &mut Cluster) {
    (0..PAGES).for_each(|number| assert_eq!(cluster.read(2, number), text(number)));
    (10..20).for_each(|log| assert_eq!(cluster.recover(2, log), ["entry"]));
    cluster.nodes.clear();
}

/// Each has about as many seats as any other, and there are just three copies of each page.
#[track_caller]
fn expect_even(cluster: &mut Cluster, stores: &[Party]) {
    for lane in Lane::ALL {
        let seats = BTreeSet::from_iter(stores.iter().map(|it| cluster.seats_of(lane, *it)));
        assert!(seats.last().unwrap() - seats.first().unwrap() <= 1, "{}", cluster.describe());
    }
    assert_eq!(stores.iter().map(|it| cluster.status(*it).pages.items).sum::<u64>(), 3 * PAGES);
}

/// The fewest zones that any slice has copies in.
fn zones_of_a_slice(map: &StoreMap) -> usize {
    let zones = |it: &Placement| {
        BTreeSet::from_iter(it.holders().map(|it| &map.store(it).unwrap().zone)).len()
    };
    map.all_placements().map(|(.., placement)| zones(placement)).min().unwrap()
}

#[test]
fn of_six_stores_three_may_die_one_after_another_and_then_a_fourth() {
    let mut cluster = filled(Cluster::with(6, 0));
    for dead in [A, B, C] {
        cluster.crash(dead);
        cluster.await_balance();
        let survivors = cluster.stores().split_off(usize::from(store_id(dead).0) + 1);
        expect_even(&mut cluster, &survivors);
        assert!(cluster.map.voters().all(|voter| survivors.contains(&Party::Store(voter))));
    }
    cluster.crash(store(3));
    audit(&mut cluster);
}

#[test]
fn a_store_that_was_healed_away_gets_its_share_back_and_the_groups_are_as_before() {
    let mut cluster = filled(Cluster::with(6, 0));
    cluster.crash(B);
    cluster.await_balance();
    cluster.boot(B);
    cluster.await_balance();
    let all = cluster.stores();
    expect_even(&mut cluster, &all);
    [A, store(4)].into_iter().for_each(|dead| cluster.crash(dead));
    audit(&mut cluster);
}

#[test]
fn many_stores_talk_to_few_others_and_heal_all_the_same() {
    let mut cluster = filled(Cluster::with(24, 0));
    assert!(cluster.addressees(store(20)) <= 16);
    // The leader is among them, and the next must not take for dead those that it had no word from.
    let dead = [store(20), A, store(13)];
    for store in dead {
        cluster.crash(store);
        cluster.await_balance();
    }
    let survivors = Vec::from_iter(cluster.stores().into_iter().filter(|it| !dead.contains(it)));
    expect_even(&mut cluster, &survivors);
    cluster.boot_empty(store(20));
    cluster.boot(store(13));
    cluster.await_balance();
    assert!(
        cluster.seats_of(Lane::Page, store(20)) > 0 && cluster.seats_of(Lane::Log, store(13)) > 0
    );

    let version = cluster.map.version;
    cluster.leader = Some(store(22));
    cluster.run(3200);
    assert_eq!(cluster.map.version, version, "a leader that hears only its circle moves nothing");
    audit(&mut cluster);
}

#[test]
fn healing_is_called_off_if_the_store_returns() {
    let mut cluster = filled(Cluster::with(6, 0));
    let seats = |it: &Cluster| {
        Vec::from_iter(it.map.placements(Lane::Page).iter().map(|it| it.seats.clone()))
    };
    let before = seats(&cluster);
    cluster.crash(B);
    cluster.run_until(|it| it.map.placements(Lane::Page).iter().any(|it| it.handover.is_some()));
    cluster.leader = None;
    cluster.run(100);
    cluster.boot(B);
    cluster.await_ready();
    cluster.run(100);
    cluster.await_balance();
    assert_eq!(seats(&cluster), before);
    assert!(cluster.status(B).pages.counters.copied_bytes < 1000);
    let all = cluster.stores();
    expect_even(&mut cluster, &all);
}

#[test]
fn a_store_that_only_the_leader_misses_keeps_its_seats() {
    let mut cluster = filled(Cluster::with(6, 0));
    let before = cluster.map.clone();
    cluster.cut(A, &[store(4)]);
    cluster.await_balance();
    assert_eq!(cluster.map, before);
}

#[test]
fn a_zone_is_lost_another_store_restarts_and_the_zone_comes_back() {
    let mut cluster = filled(Cluster::in_zones(&ZONES.repeat(2), 0));
    assert_eq!((zones_of_a_slice(&cluster.map), cluster.map.voters().count()), (3, 5));
    [A, store(3)].into_iter().for_each(|dead| cluster.crash(dead));
    audit(&mut cluster);
    cluster.await_balance();
    assert_eq!((zones_of_a_slice(&cluster.map), cluster.seats_of(Lane::Page, A)), (2, 0));
    cluster.crash(C);
    audit(&mut cluster);
    [A, C, store(3)].into_iter().for_each(|store| cluster.boot(store));
    cluster.await_balance();
    assert_eq!((zones_of_a_slice(&cluster.map), cluster.map.voters().count()), (3, 5));
    let all = cluster.stores();
    expect_even(&mut cluster, &all);
}

#[test]
fn no_store_is_made_a_voter_while_a_zone_is_lost() {
    let mut cluster = filled(Cluster::in_zones(&ZONES.repeat(3), 0));
    let (before, zone) = (Vec::from_iter(cluster.map.voters()), [A, store(3), store(6)]);
    zone.into_iter().for_each(|dead| cluster.crash(dead));
    cluster.await_balance();
    let during = Vec::from_iter(cluster.map.voters());
    assert!(during.len() == 3 && during.iter().all(|it| before.contains(it)), "{during:?}");
    zone.into_iter().for_each(|store| cluster.boot(store));
    cluster.await_balance();
    assert_eq!(cluster.map.voters().count(), 5);
}

#[test]
fn no_zone_has_most_of_the_voters() {
    let map = first_map(0, &["a", "a", "a", "a", "b", "c"].map(Some));
    assert_eq!(Vec::from_iter(map.voters()), [0, 4, 5].map(StoreId));
    assert_eq!(zones_of_a_slice(&map), 3);
}

#[test]
fn stores_are_added_one_by_one_and_the_first_three_removed() {
    let mut cluster = filled(Cluster::new());
    cluster.recover(2, 1);
    let dropped = PageId { tree: TreeId(99), number: 0 };
    cluster.start(2, StorageCommand::DropTree { tree: dropped.tree });
    cluster.run(10);
    cluster.nodes.clear();
    for leaving in [None, None, Some(A), None, Some(B), Some(C)] {
        match leaving {
            Some(store) => cluster.remove_store(store).unwrap(),
            None => _ = cluster.add_store(None),
        }
        cluster.await_balance();
        let members = cluster.members();
        expect_even(&mut cluster, &members);
    }
    for removed in [A, B, C] {
        let status = cluster.status(removed);
        assert_eq!((status.logs.items, status.pages.items), (0, 0));
        assert!(status.pages.file_bytes < 100 << 10, "{status:?}");
        cluster.crash(removed);
    }
    audit(&mut cluster);
    let read = cluster.ask(3, StorageCommand::ReadPage { page: dropped });
    assert_eq!(read, StorageEvent::PageRead { page: dropped, stored: StoredPage::Dropped });
    assert_eq!(cluster.ask(1, image(0, 2, "late")), StorageEvent::Fenced);
}

#[test]
fn a_removal_that_needs_a_new_store_waits_for_its_first_report() {
    let mut cluster = filled(Cluster::in_zones(&[None; 3], 0));
    assert_eq!(cluster.remove_store(A), Err(Refusal::TooFew(2)));
    cluster.add_store(None);
    assert_eq!(cluster.remove_store(A), Err(Refusal::NotHeardOfYet(StoreId(3))));
    cluster.await_balance();
    assert_eq!(cluster.remove_store(A), Ok(()));
}

#[test]
fn what_is_unsafe_is_refused() {
    let mut cluster = filled(Cluster::in_zones(&["a", "b", "c", "c"].map(Some), 0));
    assert_eq!(cluster.remove_store(A), Err(Refusal::LastOfZone("a".to_owned())));
    limit_space(&mut cluster, store(3), 100 << 10);
    assert_eq!(cluster.remove_store(C), Err(Refusal::NoRoom(Lane::Page)));
    cluster.crash(store(3));
    cluster.run(1500);
    assert_eq!(cluster.remove_store(C), Err(Refusal::TooFew(2)));
    cluster.remove_store(store(3)).unwrap();
    cluster.await_balance();
    assert_eq!(cluster.remove_store(C), Err(Refusal::TooFew(2)));
    let enlist = |map: &StoreMap, store| planner::enlist(map, store, "new", None).unwrap_err();
    assert_eq!(enlist(&cluster.map, Some(StoreId(3))), Refusal::Removed(StoreId(3)));
    assert_eq!(enlist(&first_map(0, &[None]), None), Refusal::Alone);
}

fn limit_space(cluster: &mut Cluster, store: Party, free_bytes: usize) {
    let disk = cluster.disk(store, Lane::Page);
    let used = disk.platter().used_bytes();
    disk.platter().capacity = Some(used + free_bytes);
    cluster.run(700);
}

#[test]
fn a_full_store_sheds_its_share() {
    let mut cluster = filled(Cluster::with(6, 0));
    let before = cluster.seats_of(Lane::Page, B);
    limit_space(&mut cluster, B, 0);
    cluster.await_balance();
    assert!(cluster.seats_of(Lane::Page, B) < before && !cluster.status(B).is_full());
    audit(&mut cluster);
}

#[test]
fn a_zone_that_is_back_gets_its_share_though_that_fills_most_of_it() {
    let gets_all = || {
        let mut cluster = filled(Cluster::in_zones(&ZONES.repeat(2)[..5], 0));
        cluster.crash(C);
        cluster.await_balance();
        cluster.boot_empty(C);
        run_with_free_bytes(&mut cluster, C, 190 << 10, 8000);
        cluster.seats_of(Lane::Page, C) == cluster.map.placements(Lane::Page).len()
    };
    assert!(gets_all());
    let _bug = Planted::new("copies_stay_in_one_zone");
    assert!(!gets_all());
}

#[test]
fn healing_fills_no_survivor() {
    let mut cluster = filled(Cluster::with(6, 0));
    (3..6).for_each(|id| limit_space(&mut cluster, store(id), 130 << 10));
    let before = cluster.seats_of(Lane::Page, B);
    cluster.crash(B);
    for _ in 0..8000 {
        cluster.step();
        assert!((3..6).all(|id| !cluster.status(store(id)).is_full()));
    }
    assert!((1..before).contains(&cluster.seats_of(Lane::Page, B)), "{}", cluster.describe());
}

/// As after an upgrade: the pages of each section lie in both groups.
#[test]
fn pages_that_were_spread_one_by_one_heal_and_are_not_listed_again_and_again() {
    let mut map = StoreMap { page_groups: 2, ..StoreMap::clone(&first_map(0, &[None; 6])) };
    map.slices.iter_mut().for_each(|slices| slices.truncate(2));
    let mut cluster = filled(Cluster::founded_with(Arc::new(map), 0));
    cluster.crash(A);
    cluster.await_balance();
    let survivors = cluster.stores().split_off(1);
    expect_even(&mut cluster, &survivors);
    survivors.iter().for_each(|store| cluster.boot(*store));
    cluster.run(2000);
    let listed = |it: &mut Cluster| {
        survivors.iter().map(|store| it.status(*store).pages.counters.listed_pages).sum::<u64>()
    };
    let before = listed(&mut cluster);
    cluster.run(2000);
    assert_eq!(listed(&mut cluster), before);
    cluster.crash(B);
    audit(&mut cluster);
}

/// As if another program took whatever the store frees.
fn run_with_a_full_disk(cluster: &mut Cluster, full: Party, steps: u64) {
    run_with_free_bytes(cluster, full, 0, steps);
}

fn run_with_free_bytes(cluster: &mut Cluster, full: Party, free_bytes: usize, steps: u64) {
    let disk = cluster.disk(full, Lane::Page);
    (0..100).for_each(|number| cluster.start(3, image(number, 2, &text(number))));
    for _ in 0..steps {
        let mut platter = disk.platter();
        platter.capacity = Some(platter.used_bytes() + free_bytes);
        drop(platter);
        cluster.step();
    }
}

#[test]
fn a_move_that_waits_for_a_full_store_makes_way_for_that_stores_own() {
    let mut cluster = filled(Cluster::new());
    cluster.add_store(None);
    cluster.run_until(|it| it.map.placements(Lane::Page).iter().any(|it| it.handover.is_some()));
    cluster.leader = None;
    run_with_a_full_disk(&mut cluster, B, 700);
    cluster.remove_store(B).unwrap();
    run_with_a_full_disk(&mut cluster, B, 4000);
    assert!(!cluster.members().contains(&B), "{}", cluster.describe());
    audit(&mut cluster);
}

#[test]
fn a_store_is_removed_beside_a_full_one() {
    let mut cluster = filled(Cluster::with(5, 0));
    cluster.leader = None;
    run_with_a_full_disk(&mut cluster, B, 700);
    cluster.remove_store(C).unwrap();
    run_with_a_full_disk(&mut cluster, B, 6000);
    assert!(!cluster.members().contains(&C), "{}", cluster.describe());
    audit(&mut cluster);
}

#[test]
fn a_store_that_is_too_small_to_catch_up_loses_its_seats() {
    for capacity in (280_000..360_000).step_by(10_000) {
        let mut cluster = filled(Cluster::with(4, 0));
        cluster.boot_empty(B);
        cluster.disk(B, Lane::Page).platter().capacity = Some(capacity);
        cluster.await_balance();
        let serving = cluster.status(B).pages.serving.len();
        assert!(cluster.seats_of(Lane::Page, B) <= serving, "{capacity} bytes");
        cluster.crash(C);
        audit(&mut cluster);
    }
}

#[test]
fn a_zone_is_not_left_to_a_store_that_is_dead_or_has_no_room() {
    let mut cluster = filled(Cluster::in_zones(&ZONES.repeat(2), 0));
    limit_space(&mut cluster, store(5), 150 << 10);
    assert_eq!(cluster.remove_store(C), Err(Refusal::NoRoom(Lane::Page)));
    cluster.crash(store(5));
    cluster.await_balance();
    assert_eq!(cluster.remove_store(C), Err(Refusal::LastOfZone("c".to_owned())));
    assert_eq!(cluster.remove_store(A), Ok(()));
}

#[test]
fn copies_of_the_disks_start_though_two_successors_need_each_other() {
    let mut cluster = filled(Cluster::with(4, 0));
    cluster.cut(B, &[C, store(3)]);
    cluster.cut(C, &[store(3)]);
    cluster.remove_store(B).unwrap();
    // As if the cuts had come just as they were seated.
    let bug = Planted::new("successor_seated_across_a_cut");
    cluster.run(3000);
    drop(bug);
    let is_seated = |it: &&Placement| (0..3).any(|seat| it.former_in(seat).is_some());
    assert!(cluster.map.placements(Lane::Page).iter().filter(is_seated).count() > 1);
    for store in cluster.stores() {
        Lane::ALL.into_iter().for_each(|lane| cluster.disk(store, lane).platter().birth += 1);
        cluster.boot(store);
    }
    cluster.heal();
    cluster.await_ready();
    audit(&mut cluster);
}

#[test]
fn the_planner_rests_while_nothing_changes_and_misses_no_move() {
    let zones = Vec::from_iter(["a", "b", "c"].map(Some).into_iter().cycle().take(9));
    let mut cluster = Cluster::in_zones(&zones, 0);
    cluster.await_balance();
    cluster.leader = None;
    let mut planner = planner::Planner::default();
    let mut take_turns = |cluster: &mut Cluster, turns| {
        let plans = planner.plans();
        for _ in 0..turns {
            cluster.run(20);
            let (now, map) = (cluster.now, cluster.map.clone());
            let leader = cluster.machine(A).store.as_mut().unwrap();
            let next = planner.take_turn(&map, &leader.surveys());
            assert_eq!(next, planner::next_map(&map, &leader.surveys()));
            let map = next.map_or(map, Arc::new);
            leader.handle_map(now, &map);
            cluster.map = map;
        }
        planner.plans() - plans
    };
    assert_eq!(take_turns(&mut cluster, 100), 2);
    cluster.crash(B);
    take_turns(&mut cluster, 600);
    assert_eq!(cluster.seats_of(Lane::Page, B), 0);
    cluster.boot(B);
    take_turns(&mut cluster, 600);
    assert_ne!(cluster.seats_of(Lane::Page, B), 0);
}
