//! Finding deadlocks in the waits that all nodes report.
//!
//! Reports are not made at one instant, so a cycle in one round's waits may never have existed.
//! But a wait that is in two rounds in a row lasted through the moment between them, and so a
//! cycle of such waits was really there.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tidepool_base::TransactionId;
use tidepool_cache::{Ticket, Wait};
use tidepool_protocol::{TableLock, TableLockMode};

/// What a transaction that waits for a table lock is after.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Intention {
    pub wanted: Vec<(TableLock, TableLockMode)>,
    /// What it would still hold if it began again. `None` if it can't.
    pub kept: Option<Vec<(TableLock, TableLockMode)>>,
}

impl Intention {
    /// Whether it is in the other's way only because it asked first.
    fn may_give_way_to(&self, other: &Intention) -> bool {
        let is_in_the_way = |&(lock, mode): &(TableLock, TableLockMode)| {
            let mut wanted = other.wanted.iter();
            wanted.any(|it| it.0 == lock && [mode, it.1].contains(&TableLockMode::Exclusive))
        };
        self.wanted.iter().any(is_in_the_way)
            && self.kept.as_ref().is_some_and(|kept| !kept.iter().any(is_in_the_way))
    }
}

/// What a waiter must do to end a cycle. `GoAhead` and `GiveWay` are how PostgreSQL reorders a lock's queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Remedy {
    /// It only queues behind a closer, which is itself still waiting with this ticket.
    GoAhead(Ticket),
    /// It is such a closer, and lets go of what it has got so far.
    GiveWay,
    /// It waits for a lazy increment that has no lock, and goes past it.
    PassBooking,
    Fail,
}

/// A client that is stuck in one of its transactions can't release the locks of its others, so a
/// wait for any is also a wait for all its companions, and for theirs.
pub fn extend_to_companions(waits: &mut Vec<Wait>, pairs: &[(TransactionId, TransactionId)]) {
    let mut companions = BTreeMap::<_, Vec<_>>::new();
    for &(one, other) in pairs {
        companions.entry(one).or_default().push(other);
        companions.entry(other).or_default().push(one);
    }
    for index in 0..waits.len() {
        let wait = waits[index];
        let mut unvisited = companions.get(&wait.blocker).cloned().unwrap_or_default();
        let mut seen = BTreeSet::new();
        while let Some(blocker) = unvisited.pop() {
            if blocker != wait.blocker && seen.insert(blocker) {
                waits.push(Wait { blocker, behind: None, is_for_booking: false, ..wait });
                unvisited.extend(&companions[&blocker]);
            }
        }
    }
}

/// If someone must fail it is the youngest wait, which is the one that closed the cycle. Among those of one age it is the one with
/// the fewest `other_waits`: a crowd's cycles all pass through its first waiter, and without that one no more are found in this round.
fn remedy(
    cycle: &[Wait],
    intentions: &BTreeMap<TransactionId, Intention>,
    other_waits: impl Fn(TransactionId) -> usize,
) -> (usize, Remedy) {
    let (places, next) = (|| 0..cycle.len(), |place: usize| (place + 1) % cycle.len());
    let may_pass = |&place: &usize| {
        let pair = intentions.get(&cycle[place].blocker).zip(intentions.get(&cycle[place].waiter));
        pair.is_some_and(|(blocker, waiter)| blocker.may_give_way_to(waiter))
    };
    if let Some(place) = places().find(|&it| cycle[it].is_for_booking) {
        (place, Remedy::PassBooking)
    } else if let Some(place) =
        places().find(|&it| cycle[it].behind == Some(cycle[next(it)].ticket))
    {
        (place, Remedy::GoAhead(cycle[next(place)].ticket))
    } else if let Some(place) = places().find(may_pass) {
        (next(place), Remedy::GiveWay)
    } else {
        let cost = |&place: &usize| (cycle[place].age, other_waits(cycle[place].waiter));
        (places().min_by_key(cost).expect("a cycle has a wait"), Remedy::Fail)
    }
}

/// One wait from each cycle.
pub fn victims(
    previous: &[Wait],
    current: &[Wait],
    intentions: &BTreeMap<TransactionId, Intention>,
) -> Vec<(Wait, Remedy)> {
    let identity = |wait: &Wait| (wait.waiter, wait.ticket, wait.blocker);
    let lasting: FxHashSet<_> = previous.iter().map(identity).collect();
    let mut unexplored = FxHashMap::<TransactionId, SmallVec<[Wait; 1]>>::default();
    unexplored.reserve(current.len());
    for wait in current.iter().filter(|wait| lasting.contains(&identity(wait))) {
        unexplored.entry(wait.waiter).or_default().push(*wait);
    }

    // A depth-first search that uses up each edge. A cycle that it misses because it shares an
    // edge with one that it found is found in a later round.
    let mut starts = Vec::from_iter(unexplored.keys().copied());
    starts.sort_unstable();
    // A queue of thousands is one path, so each waiter's place on that is kept.
    let (mut victims, mut path, mut places) =
        (Vec::new(), Vec::<Wait>::new(), FxHashMap::default());
    for start in starts {
        loop {
            let at = path.last().map_or(start, |wait| wait.blocker);
            let Some(wait) = unexplored.get_mut(&at).and_then(SmallVec::pop) else {
                unexplored.remove(&at);
                if path.pop().is_none() {
                    break;
                }
                continue;
            };
            places.insert(wait.waiter, path.len());
            path.push(wait);
            let is_on_path = |&it: &usize| path.get(it).is_some_and(|it| it.waiter == wait.blocker);
            if let Some(first) = places.get(&wait.blocker).copied().filter(is_on_path) {
                let other_waits = |waiter| unexplored.get(&waiter).map_or(0, SmallVec::len);
                let (place, remedy) = remedy(&path[first..], intentions, other_waits);
                victims.push((path[first + place], remedy));
                unexplored.remove(&path[first + place].waiter);
                path.truncate(first + place);
            }
        }
    }
    victims
}

#[cfg(test)]
mod tests {
    use tidepool_base::Incarnation;

    use super::*;

    /// Waits of the form (waiter, blocker, age).
    fn waits(edges: &[(u64, u64, u32)]) -> Vec<Wait> {
        let id = |number| TransactionId { node: Incarnation(1), number };
        let wait = |&(waiter, blocker, age)| Wait {
            waiter: id(waiter),
            ticket: Ticket(1),
            blocker: id(blocker),
            age,
            behind: None,
            is_for_booking: false,
        };
        edges.iter().map(wait).collect()
    }

    fn victim_numbers(previous: &[Wait], current: &[Wait]) -> Vec<u64> {
        victims(previous, current, &BTreeMap::new())
            .iter()
            .map(|(wait, _)| wait.waiter.number)
            .collect()
    }

    #[test]
    fn the_wait_that_closed_a_cycle_is_its_victim() {
        let cycle = waits(&[(1, 2, 9), (2, 3, 3), (3, 1, 7), (4, 1, 2)]);
        assert_eq!(victim_numbers(&cycle, &cycle), [2]);
    }

    #[test]
    fn one_who_only_queues_behind_a_waiting_closer_is_chosen_to_go_ahead() {
        for (behind, expected) in
            [(Ticket(1), (1, Remedy::GoAhead(Ticket(1)))), (Ticket(7), (2, Remedy::Fail))]
        {
            let mut cycle = waits(&[(1, 2, 9), (2, 3, 3), (3, 1, 7)]);
            cycle[0].behind = Some(behind);
            let [(chosen, remedy)] = victims(&cycle, &cycle, &BTreeMap::new())[..] else {
                panic!("there is one cycle")
            };
            assert_eq!((chosen.waiter.number, remedy), expected);
        }
    }

    #[test]
    fn a_chain_is_no_deadlock() {
        let chain = waits(&[(1, 2, 9), (2, 3, 3), (1, 3, 9)]);
        assert!(victim_numbers(&chain, &chain).is_empty());
    }

    #[test]
    fn a_cycle_must_last_for_two_rounds() {
        let cycle = waits(&[(1, 2, 3), (2, 1, 2)]);
        assert!(victim_numbers(&cycle[..1], &cycle).is_empty());
    }

    #[test]
    fn a_cycle_may_pass_from_a_transaction_to_its_companion() {
        let id = |number| TransactionId { node: Incarnation(1), number };
        let through_a_third = [(id(2), id(7)), (id(3), id(7))];
        for pairs in [&[(id(2), id(3))][..], &[(id(3), id(2))], &through_a_third] {
            let mut cycle = waits(&[(1, 2, 9), (3, 1, 4)]);
            assert!(victim_numbers(&cycle, &cycle).is_empty());
            extend_to_companions(&mut cycle, pairs);
            assert_eq!(victim_numbers(&cycle, &cycle), [3]);
        }
    }

    #[test]
    fn a_crowd_of_one_age_loses_all_but_one_in_one_round() {
        let crowd = waits(&Vec::from_iter((2..=100).flat_map(|it| [(1, it, 0), (it, 1, 0)])));
        assert_eq!(victim_numbers(&crowd, &crowd).len(), 99);
    }

    #[test]
    fn separate_cycles_each_lose_one() {
        let cycles = waits(&[(1, 2, 3), (2, 1, 4), (3, 4, 6), (4, 3, 5)]);
        assert_eq!(victim_numbers(&cycles, &cycles), [1, 4]);
    }
}
