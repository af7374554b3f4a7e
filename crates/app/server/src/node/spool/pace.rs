//! When the scribe makes the next batch, by what it has seen of the backups.

use std::collections::BTreeMap;
use std::time::Duration;

use tidepool_base::Timestamp;
use tidepool_node::Pressure;
use tokio::time::Instant;

use super::PATIENCE;
use crate::{Cursor, Spool};

const BATCH_INTERVAL: Duration = Duration::from_millis(500);
/// A backup that keeps up moves the floor every second, and nothing is then copied.
const FIRST_BATCH_DELAY: Duration = Duration::from_secs(3);
/// Less than a log may go without a trim.
const LONGEST_BATCH_DELAY: Duration = Duration::from_secs(10);
/// A backup that has come near the spool's end needs so many segments to get from there into the logs.
const STEPS_INTO_LOGS: u32 = 4;
/// So many segments take out at least as much as a batch puts in.
const STEPS_PER_BATCH: u32 = 3;

/// A value, and when it last changed.
pub(super) struct Since<T>(T, pub Instant);

impl<T: PartialEq> Since<T> {
    pub fn now(value: T) -> Since<T> {
        Since(value, Instant::now())
    }

    /// If it has changed, returns how long the last one stood.
    pub fn update(&mut self, value: T) -> Option<Duration> {
        (self.0 != value).then(|| std::mem::replace(self, Since::now(value)).1.elapsed())
    }
}

/// Of one cursor.
pub(super) struct Seen {
    pub beats: Since<u64>,
    pub stored: Since<Timestamp>,
    runner: Since<Option<u64>>,
    /// How long its last move took.
    step: Option<Duration>,
    steps_since_batch: u32,
}

impl Seen {
    pub fn of(cursor: &Cursor) -> Seen {
        let (beats, stored) = (Since::now(cursor.beats), Since::now(cursor.stored));
        Seen { beats, stored, runner: Since::now(cursor.runner), step: None, steps_since_batch: 0 }
    }

    pub fn update(&mut self, cursor: &Cursor) {
        self.beats.update(cursor.beats);
        let (moved, changed_hands) =
            (self.stored.update(cursor.stored), self.runner.update(cursor.runner));
        self.steps_since_batch += u32::from(moved.is_some());
        self.step = moved.or(changed_hands).or(self.step);
    }

    pub fn note_batch(&mut self) {
        self.steps_since_batch = 0;
    }

    /// If batches came faster than its segments, a backup would chase the spool's end for ever.
    fn leeway(&self) -> Option<Duration> {
        let is_at_work = self.beats.1.elapsed() < FIRST_BATCH_DELAY
            && self.stored.1.max(self.runner.1).elapsed() < PATIENCE;
        let step = self.step.filter(|_| is_at_work)?;
        Some((step * STEPS_INTO_LOGS).clamp(FIRST_BATCH_DELAY, LONGEST_BATCH_DELAY))
    }
}

/// For how long the floor must have stood still. `None` while no batch is to be made.
pub(super) fn delay(
    spool: &Spool,
    seen: &BTreeMap<u32, Seen>,
    pressure: Pressure,
) -> Option<Duration> {
    let floor = spool.floor().filter(|_| !spool.has_new_cursor())?;
    if pressure >= Pressure::Shelving {
        return Some(BATCH_INTERVAL);
    }
    let running = spool.unbroken().filter(|it| it.1.runner.is_some() && it.1.stored <= floor);
    let running = Vec::from_iter(running.filter_map(|(tag, it)| Some((it, seen.get(&tag)?))));
    // A load waits for room in the logs, and so goes at the pace of a backup that runs, before it has used up the budget.
    let is_pacing = running.iter().any(|(cursor, seen)| {
        cursor.stored <= spool.through
            && seen.stored.1.elapsed() < PATIENCE
            && seen.steps_since_batch < STEPS_PER_BATCH
            && 2 * spool.bytes_after(cursor.stored) > cursor.terms.budget_bytes
    });
    let would_pass_one = spool.unbroken().any(|it| it.1.stored == floor);
    let least = if would_pass_one { FIRST_BATCH_DELAY } else { BATCH_INTERVAL };
    let leeways =
        running.iter().filter_map(|it| it.1.leeway()).filter(|_| pressure == Pressure::None);
    (!is_pacing).then(|| leeways.fold(least, Ord::max))
}

#[cfg(test)]
mod tests {
    use tidepool_base::TreeId;

    use super::*;
    use crate::{Amendment, Terms};

    /// After each of three segments, with so many percent of the budget spooled.
    fn delays_while_catching_up(bytes: u64) -> Vec<Option<Duration>> {
        let (tag, runner, tree, through) = (1, 7, TreeId(5000), Timestamp(99));
        let terms = Terms { place: 1, is_followed: true, budget_bytes: 100 };
        let begin = Amendment::Begin { tag, runner, terms, known: vec![], replaced: vec![] };
        let mut spool = Spool::default().amended(begin).unwrap();
        spool.start_new_cursors(Timestamp(1));
        let fill = Amendment::Fill { tree, is_new: true, through, bytes };
        let previous = Some((tree, Timestamp::ZERO));
        let publish = Amendment::Publish { after: Timestamp(1), through, previous };
        spool = [fill, publish].into_iter().try_fold(spool, Spool::amended).unwrap();
        let mut seen = BTreeMap::from([(tag, Seen::of(&spool.cursors[&tag]))]);
        let step = |stored| {
            let advance = Amendment::Advance { tag, runner, stored };
            spool = spool.clone().amended(advance).unwrap();
            seen.get_mut(&tag).unwrap().update(&spool.cursors[&tag]);
            delay(&spool, &seen, Pressure::None)
        };
        [2, 3, 4].map(Timestamp).map(step).into()
    }

    #[tokio::test(start_paused = true)]
    async fn a_backup_that_catches_up_gets_time_to_leave_the_spool() {
        assert_eq!(delays_while_catching_up(10), [Some(FIRST_BATCH_DELAY); 3]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_load_goes_on_at_the_pace_of_a_backup_that_is_far_behind() {
        assert_eq!(delays_while_catching_up(90), [None, None, Some(FIRST_BATCH_DELAY)]);
    }
}
