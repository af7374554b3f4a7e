//! Many seeds on several threads, and a count of what they did.

use std::collections::BTreeMap;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::Range;
use std::sync::Mutex;

use tidepool_base::switches::Marks;

use crate::world::World;
use crate::{Shape, Violation};

/// What happened in some runs. It shows that they were not idle.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    pub counts: BTreeMap<String, u64>,
    /// A digest of when each request was asked and answered, for showing that a seed replays.
    pub fingerprint: u64,
}

impl Summary {
    pub(crate) fn of(world: &World, marks: &Marks) -> Summary {
        let counts = world.counts.iter().map(|(name, count)| (name.to_string(), *count));
        let mut summary = Summary { counts: counts.collect(), fingerprint: 0 };
        for (name, count) in marks.counts() {
            summary.count(&format!("mark {name}"), count);
        }
        summary.count("runs", 1);
        summary.count("events", world.events);
        summary.count("simulated seconds", world.now().as_secs());
        summary.count("transactions", world.history.transactions.len() as u64);
        let mut hasher = world.sql.history.fingerprint.clone();
        let mut outcomes = BTreeMap::new();
        for (attempt, call) in world.history.calls() {
            (attempt.id, call.asked, call.answered).hash(&mut hasher);
            *outcomes.entry(call.outcome()).or_insert(0) += 1;
        }
        outcomes
            .into_iter()
            .for_each(|(name, count)| summary.count(&format!("heard {name}"), count));
        Summary { fingerprint: hasher.finish(), ..summary }
    }

    /// How often the runs reached a `mark!`.
    pub fn mark(&self, name: &str) -> u64 {
        self.counts.get(&format!("mark {name}")).copied().unwrap_or(0)
    }

    fn count(&mut self, name: &str, count: u64) {
        *self.counts.entry(name.to_owned()).or_insert(0) += count;
    }

    fn add(&mut self, other: Summary) {
        other.counts.iter().for_each(|(name, count)| self.count(name, *count));
        self.fingerprint ^= other.fingerprint;
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.counts.iter().try_for_each(|(name, count)| writeln!(formatter, "{count:>14}  {name}"))
    }
}

/// Runs the seeds, until `on_failure` returns false, and sums up those that passed.
pub fn sweep(
    seeds: Range<u64>,
    threads: usize,
    shape_of: impl Fn(u64) -> Shape + Sync,
    on_failure: impl FnMut(&Shape, Violation) -> bool + Send,
) -> Summary {
    let shared = Mutex::new((seeds, Summary::default(), on_failure));
    let lock = || shared.lock().expect("runs catch their own panics");
    let next_seed = || lock().0.next();
    std::thread::scope(|scope| {
        for _ in 0..threads {
            scope.spawn(|| {
                while let Some(shape) = next_seed().map(&shape_of) {
                    let result = crate::run(&shape, false);
                    let (seeds, total, on_failure) = &mut *lock();
                    match result {
                        Ok(summary) => total.add(summary),
                        Err(violation) => {
                            if !on_failure(&shape, violation) {
                                seeds.start = seeds.end;
                            }
                        }
                    }
                }
            });
        }
    });
    lock().1.clone()
}
