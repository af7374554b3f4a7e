//! The only source of chance in a run.

use std::ops::RangeInclusive;
use std::time::Duration;

pub struct Random(fastrand::Rng);

impl Random {
    pub fn new(seed: u64) -> Random {
        Random(fastrand::Rng::with_seed(seed)).fork()
    }

    /// An independent stream, so that one part's draws don't shift another's.
    pub fn fork(&mut self) -> Random {
        Random(self.0.fork())
    }

    pub fn bits(&mut self) -> u64 {
        self.0.u64(..)
    }

    pub fn percent(&mut self, percent: u32) -> bool {
        self.0.u32(..100) < percent
    }

    pub fn below(&mut self, bound: usize) -> usize {
        self.0.u64(..bound as u64) as usize
    }

    pub fn between(&mut self, range: RangeInclusive<usize>) -> usize {
        range.start() + self.below(range.end() - range.start() + 1)
    }

    /// Each order of magnitude in the range is about as likely as the next.
    pub fn scaled(&mut self, range: RangeInclusive<usize>) -> usize {
        let (least, most) = range.into_inner();
        let magnitude = |number: usize| (usize::BITS - number.leading_zeros()) as usize;
        let top = 1 << self.between(magnitude(least)..=magnitude(most));
        self.between(least.max(top / 2)..=most.min(top - 1))
    }

    pub fn micros(&mut self, range: RangeInclusive<usize>) -> Duration {
        Duration::from_micros(self.scaled(range) as u64)
    }

    pub fn millis(&mut self, range: RangeInclusive<usize>) -> Duration {
        self.micros(range.start() * 1000..=range.end() * 1000)
    }

    pub fn up_to(&mut self, most: Duration) -> Duration {
        Duration::from_nanos(self.0.u64(..=most.as_nanos() as u64))
    }

    pub fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())].clone()
    }

    pub fn pick_any<T: Clone>(&mut self, choices: &[T]) -> Option<T> {
        (!choices.is_empty()).then(|| self.pick(choices))
    }

    pub fn shuffle<T>(&mut self, items: &mut [T]) {
        (1..items.len()).rev().for_each(|last| items.swap(last, self.below(last + 1)));
    }
}

/// Weighted choices. Each seed leaves many out altogether and favours a few, which finds more
/// than an even mix would: features that mask each other's bugs are often not both present.
#[derive(Clone, Debug)]
pub struct Mix<T>(Vec<(T, usize)>);

impl<T: Copy> Mix<T> {
    pub fn draw(random: &mut Random, choices: &[T]) -> Mix<T> {
        let kept_percent = random.pick(&[20, 50, 80, 100]);
        let certain = random.below(choices.len());
        let mut weights = Vec::new();
        for (position, &choice) in choices.iter().enumerate() {
            if position == certain || random.percent(kept_percent) {
                weights.push((choice, random.scaled(1..=15)));
            }
        }
        Mix(weights)
    }

    /// Leaves none out.
    pub fn of_all(random: &mut Random, choices: &[T]) -> Mix<T> {
        Mix(choices.iter().map(|&choice| (choice, random.between(1..=4))).collect())
    }

    pub fn pick(&self, random: &mut Random) -> T {
        let mut point = random.below(self.0.iter().map(|(_, weight)| weight).sum());
        for &(choice, weight) in &self.0 {
            if point < weight {
                return choice;
            }
            point -= weight;
        }
        unreachable!("the point lies below the sum of the weights")
    }
}
