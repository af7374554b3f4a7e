//! Small models of the riskiest protocols, checked in every interleaving. Each is also checked
//! with one safeguard at a time removed, and must then fail. See README.md.

pub mod chains;
pub mod confirmations;
pub mod ghosts;
pub mod guesses;
pub mod handover;
pub mod healing;
pub mod inheritance;
pub mod intents;
pub mod lazy_draws;
pub mod lazy_replay;
pub mod lazy_turns;
pub mod leases;
pub mod mixed_claims;
pub mod ordered_ids;
pub mod register;
pub mod retiring;
pub mod sealing;
pub mod spool;
pub mod standing_in;
pub mod switchover;
pub mod voters;
pub mod witnesses;

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, Expectation, HasDiscoveries, Model};

/// Visits every state, and returns how many there are. Panics with the steps to a violation, or if
/// something that should be possible never happens.
pub fn verify<M>(model: M) -> usize
where
    M: Model + Send + Sync + 'static,
    M::State: Clone + Debug + Hash + PartialEq + Send + Sync,
    M::Action: Clone + Debug + PartialEq + Send,
{
    let checker = model.checker().threads(4).spawn_bfs().join();
    checker.assert_properties();
    checker.unique_state_count()
}

/// The property that the model violates first, with the fewest steps that do it.
pub fn refute<M>(model: M) -> Option<(&'static str, Vec<M::Action>)>
where
    M: Model + Send + Sync + 'static,
    M::State: Clone + Debug + Hash + PartialEq + Send + Sync,
    M::Action: Clone + Debug + PartialEq + Send,
{
    let properties = model.properties();
    let checker = model.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    let invariants = properties.iter().filter(|each| each.expectation == Expectation::Always);
    let violations = invariants
        .filter_map(|each| Some((each.name, checker.discovery(each.name)?.into_actions())));
    violations.min_by_key(|(_, steps)| steps.len())
}

/// Every choice of three, in one order, since a model's actors are alike.
fn triples<T: Copy>(choices: &[T]) -> impl Iterator<Item = [T; 3]> {
    let count = choices.len();
    let pairs = (0..count).flat_map(move |first| (first..count).map(move |second| (first, second)));
    pairs.flat_map(move |(first, second)| {
        (second..count).map(move |third| [first, second, third].map(|index| choices[index]))
    })
}

/// Whether `start` waits for itself, through any of `count` actors.
fn is_on_cycle(start: usize, count: usize, waits: impl Fn(usize, usize) -> bool) -> bool {
    let (mut is_reached, mut frontier) = (vec![false; count], vec![start]);
    while let Some(from) = frontier.pop() {
        for to in (0..count).filter(|&to| to != from && waits(from, to)) {
            frontier.extend((!std::mem::replace(&mut is_reached[to], true)).then_some(to));
        }
    }
    is_reached[start]
}
