//! From a time of day to a place in the log.
//!
//! Commits carry no time of day, so a backup keeps noting snapshots, with the time by its own clock.
//! That clock may be set, forwards or back, so nothing here takes the times to rise. A time is restored
//! only if the backup noted a snapshot just before it, and its clock passed it once. Or else if it lies between two
//! snapshots that have the same rows, and the clock was not set back around then. Where the backup has noted none, the spool's stand in, by the clock of a node.

use std::cell::RefCell;
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, stream};
use jiff::SignedDuration;
use serde::{Deserialize, Serialize};
use tidepool_base::{Timestamp, TreeId};
use tidepool_server::{Operator, Sighting};
use tokio::time::{sleep, timeout};

use crate::Error;
use crate::archive::{File, Manifest, Moment, Segment, Series};
use crate::pairing::{Event, Reign};
use crate::plan::Goal;
use crate::survey::Survey;

const INTERVAL: Duration = Duration::from_millis(20);
/// After this long without an answer, the next node is asked too.
const PATIENCE: Duration = Duration::from_millis(50);
/// Each takes a connection, for as long as the cluster is silent.
const MOST_UNANSWERED: usize = 64;
/// The longest that the last snapshot before a time may be before it.
const TOLERANCE: SignedDuration = SignedDuration::from_millis(500);
/// A clock that shows a time this soon after another has passed that one, and not leapt over it.
const SOON: SignedDuration = SignedDuration::from_secs(60);
/// Between two of the backup's own that are this far apart, the spool's are kept.
const HOLE: SignedDuration = SignedDuration::from_millis(200);
const SEGMENTS_READ_AHEAD: usize = 16;

/// What the backup's clock has shown in a series so far.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Clock {
    latest: jiff::Timestamp,
    /// Spans all the times over which it was set back.
    repeated: Option<(jiff::Timestamp, jiff::Timestamp)>,
}

impl Clock {
    pub const NEW: Clock = Clock { latest: jiff::Timestamp::UNIX_EPOCH, repeated: None };

    pub fn showing(self, time: jiff::Timestamp) -> Clock {
        let from = self.repeated.map_or(time, |(from, _)| from.min(time));
        match time < self.latest {
            true => Clock { repeated: Some((from, self.latest)), ..self },
            false => Clock { latest: time, ..self },
        }
    }

    fn may_have_repeated(&self, time: jiff::Timestamp) -> bool {
        self.repeated.is_some_and(|(from, to)| {
            time.duration_until(from) <= SOON && to.duration_until(time) <= SOON
        })
    }
}

/// Runs for ever.
pub(crate) async fn note(operator: &Operator, moments: &RefCell<Vec<Moment>>) {
    let mut asking = FuturesUnordered::new();
    loop {
        asking.push(async {
            let asked = jiff::Timestamp::now();
            if let Ok(snapshot) = operator.snapshot().await {
                let answered = jiff::Timestamp::now();
                moments.borrow_mut().push(Moment { asked, answered, snapshot });
            }
        });
        _ = tokio::join!(timeout(PATIENCE, asking.by_ref().count()), sleep(INTERVAL));
        if asking.len() == MOST_UNANSWERED {
            asking.next().await;
        }
    }
}

pub(crate) fn of_sighting(Sighting { asked, answered, snapshot }: Sighting) -> Option<Moment> {
    let [asked, answered] = [asked, answered].map(|it| jiff::Timestamp::from_microsecond(it).ok());
    Some(Moment { asked: asked?, answered: answered?, snapshot })
}

/// Two clocks never quite agree, so a node's moments must fit between the backup's `own`.
/// One of those whose answer was held up stands for no time after it was asked for.
pub(crate) fn keep_those_in_holes(nodes: &mut Vec<Moment>, mut own: Vec<Moment>) {
    own.sort_by_key(|it| (it.snapshot, it.asked));
    let now = jiff::Timestamp::now();
    nodes.retain(|moment| {
        let (before, after) =
            own.split_at(own.partition_point(|it| it.snapshot <= moment.snapshot));
        let end = after.first().map_or(now, |it| it.answered);
        moment.asked < end
            && before
                .last()
                .is_none_or(|it| it.asked < moment.asked && it.asked.duration_until(end) > HOLE)
    });
}

/// The state just before `wanted`, by way of the newest base that leads there.
pub(crate) async fn aim(surveys: Vec<Survey>, wanted: jiff::Timestamp) -> Result<Goal, Error> {
    let (mut search, mut covered, mut flaw) = (Search::new(wanted), Vec::new(), None);
    for Survey { series, manifests, end, flaw: own, .. } in surveys {
        flaw = own.or(flaw);
        let Some((mut last, end)) = end else { continue };
        let (mut until, mut earliest) = (end.until, None);
        let is_anywhere = end.clock.is_none_or(|clock| clock.may_have_repeated(wanted));
        for manifest in manifests.into_iter().rev() {
            if manifest.first_restorable > last {
                continue;
            }
            let searching = async {
                let first = series.segment_without_writes(manifest.first_restorable).await?;
                // A small step back hides between the ends of two segments.
                let slack = if earliest.is_some() { SOON } else { SignedDuration::ZERO };
                if is_anywhere || first.time <= wanted && until.duration_until(wanted) <= slack {
                    search
                        .look_through(&series, manifest, first.through, last, !is_anywhere)
                        .await?;
                }
                Ok::<_, Error>(first)
            };
            match searching.await {
                Ok(first) => {
                    (last, until, earliest) =
                        (manifest.first_restorable, first.until, Some(first.until));
                }
                Err(error) if error.is_of_one_file() => flaw = Some(error),
                Err(error) => return Err(error),
            }
        }
        covered.extend(earliest.map(|earliest| format!("{earliest} to {}", end.time)));
    }
    match (search.conclude()?, flaw) {
        (Ok(goal), _) => Ok(goal),
        (Err(_), Some(flaw)) => Err(flaw),
        (Err(nearest), None) if nearest.is_empty() => {
            Err(Error::NotCovered { wanted, covered: covered.join(", ") })
        }
        (Err(nearest), None) => Err(Error::NoMoment { wanted, nearest: nearest.join(" and ") }),
    }
}

/// Whether only the cluster's own bookkeeping was committed above `after` and up to `through`, which is no later than the segment `last`.
async fn is_still(
    series: &Series,
    after: Timestamp,
    through: Timestamp,
    last: u64,
) -> Result<bool, Error> {
    let digest = move |segment: Segment| {
        let mut writes = segment.writes.iter().filter(|it| after < it.0 && it.0 <= through);
        let bookkeeping = [TreeId::FEED, TreeId::RESTORE_STATE, TreeId::GARBAGE];
        (writes.all(|it| bookkeeping.contains(&it.1.tree)), segment.after)
    };
    let read = async |number| series.read_with(File::Log(number), digest).await;
    let mut segments = stream::iter((0..=last).rev()).map(read).buffered(SEGMENTS_READ_AHEAD);
    while let Some(digest) = segments.next().await {
        let (is_still, start) = digest?;
        if !is_still || start <= after {
            return Ok(is_still);
        }
    }
    Ok(false)
}

struct Search {
    wanted: jiff::Timestamp,
    best: Option<Goal>,
    /// The least snapshot that was asked for soon after the wanted time.
    passed: Option<Timestamp>,
    /// The nearest times on either side that can be restored.
    before: Option<jiff::Timestamp>,
    after: Option<jiff::Timestamp>,
}

impl Search {
    fn new(wanted: jiff::Timestamp) -> Search {
        Search { wanted, best: None, passed: None, before: None, after: None }
    }

    async fn look_through(
        &mut self,
        series: &Series,
        manifest: Manifest,
        earliest: Timestamp,
        last: u64,
        is_clock_steady: bool,
    ) -> Result<(), Error> {
        // The last moment before the wanted time and the first after it, with their segments.
        let (mut below, mut above) = (None::<(Moment, u64)>, None::<(Moment, u64)>);
        let read = async |number| (number, series.segment_without_writes(number).await);
        let numbers = stream::iter(manifest.first_restorable..=last);
        let mut segments = numbers.map(read).buffered(SEGMENTS_READ_AHEAD);
        // The takeovers that followed no handover. What was committed just before each is lost.
        let (mut failovers, mut previous) = (Vec::new(), None);
        while let Some((number, segment)) = segments.next().await {
            let mut segment = segment?;
            if let Some(Reign { term, event: Some(Event::Takeover) }) = segment.reign
                && previous != Some(Reign { term: term - 1, event: Some(Event::Handover) })
            {
                failovers.push(number);
            }
            previous = segment.reign;
            // One of a node's may have come a segment late.
            segment
                .moments
                .retain(|it| number > manifest.first_restorable && it.snapshot >= earliest);
            for &moment in segment.moments.iter().chain([&segment.end()]) {
                self.consider(moment, || Goal::new(series, manifest, number, moment));
                let Moment { asked, answered, snapshot } = moment;
                if asked.max(answered) <= self.wanted
                    && below.is_none_or(|it| it.0.snapshot < snapshot)
                {
                    below = Some((moment, number));
                } else if asked.min(answered) >= self.wanted
                    && above.is_none_or(|it| snapshot < it.0.snapshot)
                {
                    above = Some((moment, number));
                }
            }
        }
        if let (None, Some((start, number)), Some((end, last))) = (&self.best, below, above)
            && is_clock_steady
            && start.snapshot <= end.snapshot
            && !failovers.iter().any(|it| (number..=last).contains(it))
            && is_still(series, start.snapshot, end.snapshot, last).await?
        {
            let (time, at) = (self.wanted, Some(self.wanted));
            self.best = Some(Goal { time, at, ..Goal::new(series, manifest, number, start) });
        }
        Ok(())
    }

    fn consider(&mut self, moment: Moment, goal: impl FnOnce() -> Goal) {
        let (Moment { asked, answered, snapshot }, wanted) = (moment, self.wanted);
        if asked > wanted && wanted.duration_until(asked) <= SOON {
            self.passed = Some(self.passed.map_or(snapshot, |least| least.min(snapshot)));
        }
        if !(SignedDuration::ZERO..=TOLERANCE).contains(&asked.duration_until(answered)) {
            return;
        }
        if answered > wanted {
            self.after = Some(self.after.map_or(answered, |least| least.min(answered)));
        } else if asked.duration_until(wanted) > TOLERANCE {
            self.before = self.before.max(Some(answered));
        } else if self.best.as_ref().is_none_or(|it| (it.through, it.time) < (snapshot, asked)) {
            self.best = Some(Goal { at: Some(wanted), ..goal() });
        }
    }

    /// The goal, or else the nearest times.
    fn conclude(self) -> Result<Result<Goal, Vec<String>>, Error> {
        match self.best {
            Some(best) if self.passed.is_some_and(|passed| passed < best.through) => {
                Err(Error::Ambiguous(self.wanted))
            }
            Some(best) => Ok(Ok(best)),
            None => {
                Ok(Err(self.before.iter().chain(&self.after).map(|it| it.to_string()).collect()))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_that_straddles_a_hole_does_not_fill_it() {
        let moment = |asked, answered, snapshot| {
            let [asked, answered] =
                [asked, answered].map(|it| jiff::Timestamp::from_millisecond(it).unwrap());
            Moment { asked, answered, snapshot: Timestamp(snapshot) }
        };
        for straddling_snapshot in [2, 6] {
            let own = [(0, 1, 1), (20, 9000, straddling_snapshot), (9001, 9002, 7)];
            let own = own.map(|(asked, answered, snapshot)| moment(asked, answered, snapshot));
            let mut nodes =
                vec![moment(3000, 3001, 3), moment(6000, 6001, 4), moment(9500, 9501, 5)];
            keep_those_in_holes(&mut nodes, own.into());
            assert_eq!(Vec::from_iter(nodes.iter().map(|it| it.snapshot.0)), [3, 4]);
        }
    }
}
