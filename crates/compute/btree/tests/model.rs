//! A leaf against a list of all commits, through installs, prunes, stored forms and cuts.

use std::collections::BTreeMap;

use proptest::prelude::*;
use tidepool_base::{Change, Edit, Field, Key, KeyRange, Row, Timestamp};
use tidepool_btree::{FIRST_LEAF, Horizon, Page};

#[derive(Clone, Debug)]
enum Step {
    Put(u8, i64),
    Add(u8, i64),
    Delete(u8),
    Pin,
    Unpin,
    /// Writes a delta or an image, and prunes to so many commits ago.
    Save {
        as_image: bool,
        lag: u64,
    },
    Reload,
}

fn step() -> impl Strategy<Value = Step> {
    let (key, amount) = (0..6_u8, -300..300_i64);
    prop_oneof![
        3 => (key.clone(), amount.clone()).prop_map(|(key, value)| Step::Put(key, value)),
        4 => (key.clone(), amount).prop_map(|(key, amount)| Step::Add(key, amount)),
        2 => key.prop_map(Step::Delete),
        1 => Just(Step::Pin),
        1 => Just(Step::Unpin),
        3 => (any::<bool>(), 0..4_u64).prop_map(|(as_image, lag)| Step::Save { as_image, lag }),
        1 => Just(Step::Reload),
    ]
}

fn key(byte: u8) -> Key {
    Key::from(&[byte][..])
}

fn row(value: i64) -> Row {
    Row::from_iter([Field::Integer(value)])
}

struct World {
    page: Page,
    stored: Vec<u8>,
    /// The commit at timestamp `n` is at index `n - 1`, and the rows after it at index `n`.
    commits: Vec<(u8, Change)>,
    states: Vec<BTreeMap<u8, i64>>,
    horizon: Horizon,
}

impl World {
    fn new() -> World {
        let mut page = Page::initial(FIRST_LEAF).unwrap();
        let stored = page.take_image();
        World {
            page,
            stored,
            commits: vec![],
            states: vec![BTreeMap::new()],
            horizon: Horizon::default(),
        }
    }

    fn now(&self) -> Timestamp {
        Timestamp(self.commits.len() as u64)
    }

    fn commit(&mut self, byte: u8, change: Change, after: Option<i64>) {
        let mut state = self.states.last().unwrap().clone();
        match after {
            Some(value) => state.insert(byte, value),
            None => state.remove(&byte),
        };
        self.states.push(state);
        self.commits.push((byte, change.clone()));
        let now = self.now();
        assert!(self.page.leaf_mut().unwrap().install(&key(byte), now, change));
    }

    fn run(&mut self, step: Step) {
        match step {
            Step::Put(byte, value) => self.commit(byte, Change::Put(row(value)), Some(value)),
            Step::Delete(byte) => self.commit(byte, Change::Delete, None),
            Step::Add(byte, amount) => {
                if let Some(value) = self.states.last().unwrap().get(&byte) {
                    let edits = [Edit::Add { column: 0, amount: amount.into() }].into();
                    self.commit(byte, Change::Edit(edits), Some(value + amount));
                }
            }
            Step::Pin => self.horizon.pinned.push(self.now()),
            Step::Unpin => drop(self.horizon.pinned.drain(..self.horizon.pinned.len().min(1))),
            Step::Save { as_image, lag } => {
                let through = Timestamp(self.now().0.saturating_sub(lag));
                self.horizon.through = self.horizon.through.max(through);
                let delta = (!as_image).then(|| self.page.take_delta().unwrap());
                self.page.leaf_mut().unwrap().prune(&self.horizon);
                match delta {
                    Some(delta) => self.stored.extend(delta),
                    None => self.stored = self.page.take_image(),
                }
            }
            // What a recovery does: the stored page, and every commit again in a poor order.
            Step::Reload => {
                let mut slowly = Page::from_stored(&self.stored).unwrap();
                slowly.leaf_mut().unwrap().prune(&self.horizon);
                let mut quickly = Page::load(&self.stored, Some(&self.horizon)).unwrap();
                assert_eq!(quickly.take_image(), slowly.take_image());

                self.page = Page::from_stored(&self.stored).unwrap();
                let leaf = self.page.leaf_mut().unwrap();
                let stamped = || self.commits.iter().enumerate();
                for (index, (byte, change)) in stamped().rev().step_by(2).chain(stamped()) {
                    leaf.install(&key(*byte), Timestamp(index as u64 + 1), change.clone());
                }
            }
        }
    }

    fn check(&self, page: &Page) {
        let leaf = page.leaf().unwrap();
        for snapshot in (0..=self.now().0).map(Timestamp) {
            let is_live =
                snapshot >= self.horizon.through || self.horizon.pinned.contains(&snapshot);
            let state = &self.states[snapshot.0 as usize];
            let expected: Vec<_> = (state.iter().map(|(&byte, &value)| (key(byte), row(value))))
                .filter(|(key, _)| page.range.contains(key))
                .collect();
            for reverse in [false, true] {
                let rows = leaf.scan(&page.range, snapshot, reverse);
                let rows =
                    rows.map(|found| found.map(|(key, row)| (Key::from(key), Row::from(&*row))));
                match rows.collect::<Result<Vec<_>, _>>() {
                    Ok(rows) if reverse => assert!(rows.iter().rev().eq(&expected)),
                    Ok(rows) => assert_eq!(rows, expected),
                    Err(_) => assert!(!is_live, "snapshot {snapshot} is live"),
                }
            }
            for byte in (0..6).filter(|&byte| page.range.contains(&[byte])) {
                match leaf.read(&[byte], snapshot) {
                    Ok(found) => assert_eq!(
                        found.map(|it| Row::from(&*it)),
                        state.get(&byte).map(|&it| row(it))
                    ),
                    Err(_) => assert!(!is_live, "snapshot {snapshot} is live"),
                }
                let was_written = self.commits[snapshot.0 as usize..].iter().any(|it| it.0 == byte);
                if is_live {
                    assert_eq!(leaf.newest(&[byte]).1 > snapshot, was_written);
                    let range = KeyRange::only(key(byte));
                    assert_eq!(leaf.changed_between(&range, snapshot, Timestamp::MAX), was_written);
                }
            }
        }
    }
}

proptest! {
    #[test]
    fn snapshots_see_exactly_their_commits_or_are_told_they_are_too_old(
        steps in prop::collection::vec(step(), 1..60),
    ) {
        let mut world = World::new();
        for step in steps {
            world.run(step);
            world.check(&world.page);
        }
        world.check(&world.page.slice(KeyRange { start: key(2), end: Some(key(4)) }, Some(9)));
    }

    #[test]
    fn damaged_bytes_are_an_error_and_not_a_panic(
        steps in prop::collection::vec(step(), 1..30),
        place in any::<prop::sample::Index>(),
        byte in any::<u8>(),
    ) {
        let mut world = World::new();
        steps.into_iter().for_each(|step| world.run(step));
        *place.get_mut(&mut world.stored) = byte;
        drop(Page::from_stored(&world.stored));
    }
}

fn page_with(keys: impl Iterator<Item = u32>) -> Page {
    let mut page = Page::initial(FIRST_LEAF).unwrap();
    for (number, stamp) in keys.zip(1..) {
        let (key, row) = (Key::from(&number.to_be_bytes()[..]), Row::from(&[0; 82][..]));
        page.leaf_mut().unwrap().install(&key, Timestamp(stamp), Change::Put(row));
    }
    page
}

fn cuts(page: &Page) -> Vec<u32> {
    let keys = page.split_keys(10_000);
    keys.iter().map(|key| u32::from_be_bytes(key[..].try_into().unwrap())).collect()
}

#[test]
fn a_page_of_scattered_inserts_is_halved() {
    assert_eq!(cuts(&page_with((0..102).map(|index| index * 37 % 102))), [51]);
}

#[test]
fn a_tail_leaves_full_pages_behind() {
    assert_eq!(cuts(&page_with(0..300)), [94, 188, 282]);
}

#[test]
fn a_tail_is_parted_from_the_next_block_of_its_sequence() {
    assert_eq!(cuts(&page_with((1000..1040).chain(0..62))), [1000]);
}

#[test]
fn fuzz_pages_and_rows() {
    tidepool_fuzz::decoder_from(&[page_with(0..3)], |page| _ = page.flaw());
    tidepool_fuzz::decoder(|row: Row| tidepool_base::Fields::of(&row).for_each(drop));
}

/// A page is not written while its memory is over a limit, which leaves room for two of the largest rows.
#[test]
fn a_pruned_leaf_keeps_no_room_for_what_it_has_dropped() {
    const MIB: usize = 1 << 20;
    let mut page = Page::initial(FIRST_LEAF).unwrap();
    let leaf = page.leaf_mut().unwrap();
    for (time, bytes) in [(1, 4 * MIB), (2, 5 * MIB)] {
        leaf.install(&key(1), Timestamp(time), Change::Put(vec![0; bytes].into()));
        leaf.prune(&Horizon { through: Timestamp(time), pinned: Vec::new() });
        assert!(leaf.memory_bytes() < bytes + 1024, "{} for {bytes}", leaf.memory_bytes());
    }
}
