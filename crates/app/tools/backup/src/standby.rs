//! A second cluster that follows an archive, and its promotion.
//!
//! It applies the first site's commits in the order of their timestamps, many in one transaction but
//! never part of one. So whatever a reader sees there is a snapshot of the first site.

use std::cell::Cell;
use std::ffi::OsStr;
use std::num::NonZeroUsize;
use std::rc::Rc;
use std::time::Duration;

use clap::builder::{StringValueParser, TypedValueParser};
use clap::parser::ValueSource;
use clap::{Arg, Command};
use futures_util::{StreamExt, stream};
use tidepool_base::{Change, KeyRange, TreeId};
use tidepool_catalog::{LiveTrees, standby_mark};
use tidepool_server::{ClusterOptions, Milestone, Turn};
use tidepool_txn::RowKey;
use tokio::time::{Instant, sleep};

use crate::archive::{Archive, File, KeyOptions, RETRY_PAUSE, Segment, Series, aside};
use crate::crossing::Crossing;
use crate::history::LastNote;
use crate::pairing::{Claim, Pairing, Report};
use crate::patience::Patience;
use crate::plan::{Consent, Goal, Plan, Wish};
use crate::roles::{News, Site};
use crate::selection::Selection;
use crate::survey::Survey;
use crate::target::{Position, Stage, State, Target};
use crate::turns::{Cursor, Schedule, TURNS_AT_ONCE, garbage};
use crate::{BackupOptions, Error, dispute, first_site, restore, survey, taking_over};

const POLL: Duration = Duration::from_millis(100);
/// After this long without a segment, it looks for a series that has taken the place of its own.
const SILENCE: Duration = Duration::from_secs(10);
const DISPUTE_INTERVAL: Duration = Duration::from_secs(2);
/// Whether the standby was last run with a delay.
const DELAYED_KEY: &[u8] = b"delayed";

#[derive(Clone, clap::Parser)]
pub struct StandbyOptions {
    /// Where `tidepool backup --follow` writes
    #[arg(long, value_name = "REPOSITORY", env = "TIDEPOOL_RESTORE_FROM")]
    from: String,
    #[command(flatten)]
    key: KeyOptions,
    /// If two clusters claim the repository: the subdirectory of the series to follow
    #[arg(long, value_name = "NAME", env = "TIDEPOOL_RESTORE_FOLDER")]
    folder: Option<String>,
    /// How many files of the first copy to write at once [default: as for a restore]
    #[arg(long, value_name = "N", env = "TIDEPOOL_JOBS")]
    jobs: Option<NonZeroUsize>,
    /// How long readers may hold up the first site's DDL, and all that follows it, before they are ended
    #[arg(long, value_name = "TIME", env = "TIDEPOOL_STANDBY_MAX_DELAY", default_value = "30s")]
    max_delay: jiff::SignedDuration,
    /// Apply a commit only once it is this old, such as 1h, so that the rows from before a mistake can still be read
    #[arg(long, value_name = "TIME", env = "TIDEPOOL_STANDBY_DELAY", default_value = "0s", value_parser = delay)]
    delay: Duration,
    /// Pair this site with the first, whose backup is given it too, so that they can swap roles
    #[arg(long, env = "TIDEPOOL_STANDBY_PAIRED")]
    paired: bool,
}

fn delay(text: &str) -> Result<Duration, jiff::Error> {
    text.parse::<jiff::Span>()?.to_duration(jiff::SpanRelativeTo::days_are_24_hours())?.try_into()
}

impl StandbyOptions {
    /// For when a paired first site has stepped down. The rest comes from the environment.
    pub(crate) fn usual(place: &str, key: KeyOptions) -> StandbyOptions {
        StandbyOptions {
            key,
            delay: Duration::ZERO,
            ..<StandbyOptions as clap::Parser>::parse_from(["standby", &format!("--from={place}")])
        }
    }
}

#[derive(Clone, clap::Args)]
pub struct PromoteOptions {
    /// The archive, if it can be reached. What the standby lacks of it is applied first
    #[arg(long, value_name = "REPOSITORY", env = "TIDEPOOL_RESTORE_FROM", value_parser = WithSource)]
    from: Option<(String, ValueSource)>,
    /// Take over even if the archive shows that the first site has later commits, or goes on committing. Those are lost
    #[arg(long, env = "TIDEPOOL_PROMOTE_ACCEPT_LOSS")]
    accept_loss: bool,
    /// If two clusters claim the repository: the subdirectory of the series to take over
    #[arg(long, value_name = "NAME", env = "TIDEPOOL_RESTORE_FOLDER", requires = "from")]
    folder: Option<String>,
    #[command(flatten)]
    key: KeyOptions,
}

/// Tells a flag from its variable.
#[derive(Clone)]
struct WithSource;

impl TypedValueParser for WithSource {
    type Value = (String, ValueSource);

    fn parse_ref(
        &self,
        command: &Command,
        flag: Option<&Arg>,
        text: &OsStr,
    ) -> Result<Self::Value, clap::Error> {
        self.parse_ref_(command, flag, text, ValueSource::CommandLine)
    }

    fn parse_ref_(
        &self,
        command: &Command,
        flag: Option<&Arg>,
        text: &OsStr,
        source: ValueSource,
    ) -> Result<Self::Value, clap::Error> {
        Ok((StringValueParser::new().parse_ref(command, flag, text)?, source))
    }
}

/// By the clock of the machine that ran the backup.
pub struct Promoted {
    /// It has every commit that was acknowledged before this.
    pub time: jiff::Timestamp,
    /// It has none that began after this.
    pub until: jiff::Timestamp,
}

/// Fills a new cluster, and follows until `stop` is set or, unless it is paired, it is promoted.
pub async fn standby(
    cluster: ClusterOptions,
    options: &StandbyOptions,
    stop: &Rc<Cell<bool>>,
    announce: &dyn Fn(News),
) -> Result<(), Error> {
    let target = &Target::open(cluster, Patience::until(stop)).await?;
    let mut archive = Archive::open(&options.from, &options.key, false)?;
    archive.chosen.clone_from(&options.folder);
    let is_paired = Pairing::of(target).await?.is_some();
    if (is_paired || options.paired) && !options.delay.is_zero() {
        return Err(Error::PairedDelay);
    }
    if !is_paired {
        if options.paired && Report::of_others(target, &archive).await?.is_empty() {
            return Err(Error::NotPaired);
        }
        let site = Site { target, archive: &archive, stop, announce };
        fill(&site, options).await?;
        if !options.paired {
            return follow(&site, options).await;
        }
        let series = Follower::load(target, &archive).await?.series;
        Pairing::make(target, &archive, &series).await?;
    }
    Pairing::expect_no_other(target, &archive).await?;
    archive.outlasts_outages = true;
    let site = Site { target, archive: &archive, stop, announce };
    site.serve(&BackupOptions::usual(&options.from, options.key.clone()), options).await
}

async fn fill(site: &Site<'_>, options: &StandbyOptions) -> Result<(), Error> {
    let Site { target, archive, stop, .. } = *site;
    let consent = Consent { accepts_loss: false, folder: options.folder.clone() };
    while let Err(error) =
        restore::fill(target, archive, Wish::Standby, Selection::ALL, &consent, options.jobs).await
    {
        // Until the copy has begun, the options are more likely wrong than anything briefly down.
        if !error.may_pass() || stop.get() || target.state().await?.is_none() {
            return Err(error);
        }
        let cause = std::error::Error::source(&error).map(ToString::to_string);
        tracing::error!(%error, cause, "the first copy is held up; trying again");
        sleep(RETRY_PAUSE).await;
    }
    Ok(())
}

pub(crate) async fn follow(site: &Site<'_>, options: &StandbyOptions) -> Result<(), Error> {
    let Site { target, archive, stop, announce } = *site;
    let mut follower = match Follower::load(target, archive).await {
        Err(Error::NoStandby) => return Err(Error::NotEmpty),
        follower => Follower { delay: options.delay, ..follower? },
    };
    match follower.last_segment().await {
        Err(Error::WrongPlace { .. }) if follower.has_successor().await? => {}
        Err(error) if !error.may_pass() => return Err(error),
        _ => {}
    }
    let is_delayed = !options.delay.is_zero();
    if target.load(DELAYED_KEY).await?.unwrap_or(false) != is_delayed {
        target.store(DELAYED_KEY, Some(&is_delayed)).await?;
    }
    announce(News::Serving(follower.at.position.time));
    let (mut heard, max_delay) = (Instant::now(), options.max_delay.unsigned_abs());
    let mut looked = Instant::now();
    while !stop.get() {
        if looked.elapsed() >= DISPUTE_INTERVAL {
            if let Err(error) = dispute::tell_standby(target, archive, &follower.at.position).await
            {
                tracing::warn!(%error, "cannot vouch for the archive");
            }
            looked = Instant::now();
        }
        match target.overriding_readers(max_delay, follower.step()).await {
            Ok(true) => heard = Instant::now(),
            Ok(false) => sleep(POLL).await,
            // The backup answers a damaged segment with a new base, and a new key with a new series.
            Err(error)
                if error.may_pass()
                    || error.is_loss()
                    || matches!(error, Error::Key { .. })
                        && follower.has_successor().await.unwrap_or_else(|it| it.may_pass()) =>
            {
                let stands_at = follower.at.position.time;
                tracing::warn!(%error, %stands_at, "cannot follow the archive");
                sleep(RETRY_PAUSE).await;
            }
            Err(error) => return Err(error),
        }
        if heard.elapsed() >= SILENCE {
            follower.reload().await?;
            let stopping = async {
                while !stop.get() {
                    sleep(POLL).await;
                }
            };
            tokio::select! {
                outcome = follower.look_beyond(max_delay) => outcome?,
                () = stopping => {}
            }
            heard = Instant::now();
        }
    }
    Ok(())
}

/// Can be run again if it is interrupted, and then says the same.
pub async fn promote(cluster: ClusterOptions, options: &PromoteOptions) -> Result<Promoted, Error> {
    let target = Target::open(cluster, Patience::default()).await?;
    // The standby's service has that variable too. Either guess would be final.
    if matches!(options.from, Some((_, ValueSource::EnvVariable)))
        && target.load(DELAYED_KEY).await? == Some(true)
        && matches!(target.state().await?.map(|it| it.stage), Some(Stage::Following(_)))
    {
        return Err(Error::DelayedByVariable);
    }
    if options.from.is_none()
        && !options.accept_loss
        && matches!(target.state().await?.map(|it| it.stage), Some(Stage::Following(_)))
    {
        dispute::expect_none_known(&target).await?;
    }
    let open = |(from, _): &(String, _)| Archive::open(from, &options.key, false);
    let mut archive = options.from.as_ref().map(open).transpose()?;
    archive.iter_mut().for_each(|it| it.chosen.clone_from(&options.folder));
    let consent = Consent { accepts_loss: options.accept_loss, folder: options.folder.clone() };
    let paired = taking_over::promote(&target, archive.as_ref(), &consent);
    if let Some(promoted) = target.overriding_readers(POLL, paired).await? {
        return Ok(promoted);
    }
    if let Some(archive) = &archive
        && let Some(State { stage: Stage::Following(position), .. }) = target.state().await?
    {
        expect_chosen(archive, &position, &consent).await?;
        if !consent.accepts_loss {
            first_site::expect_nothing_left_behind(archive, &archive.series(position.series))
                .await?;
        }
    }
    target.overriding_readers(POLL, take_over(&target, archive.as_ref(), options.accept_loss)).await
}

/// Comes before the standby catches up, since it can't go back.
pub(crate) async fn expect_chosen(
    archive: &Archive,
    at: &Position,
    consent: &Consent,
) -> Result<(), Error> {
    let own = archive.series(at.series.clone());
    let mut surveys = survey::all(archive).await?;
    surveys.retain(|it| it.series.name == own.name || it.may_continue(&own) && it.is_complete());
    let ends = surveys.into_iter().map(|it| (it.reach().1, it.series));
    let (through, series) = ends.max_by_key(|it| it.0).unwrap_or((at.through, own));
    match &consent.folder {
        None => dispute::expect_none(archive, &series, through.max(at.through)).await,
        Some(_) if consent.allows(&series.name) => Ok(()),
        Some(chosen) => Err(Error::OtherFolder { series: series.name, chosen: chosen.clone() }),
    }
}

async fn take_over(
    target: &Target,
    archive: Option<&Archive>,
    accepts_loss: bool,
) -> Result<Promoted, Error> {
    loop {
        let State { turn, stage } = target.state().await?.ok_or(Error::NoStandby)?;
        let (turn, stage, changes) = match stage {
            Stage::Following(position) => match archive {
                Some(archive) => {
                    let mut follower = Follower::load(target, archive).await?;
                    follower.catch_up(accepts_loss).await?;
                    (follower.at.turn, Stage::Promoting(follower.at.position), Vec::new())
                }
                None => (turn, Stage::Promoting(position), Vec::new()),
            },
            Stage::Promoting(position) => {
                target.operator.skip_incarnations(position.newest_incarnation).await?;
                let takeovers = match archive {
                    Some(archive) => Claim::last_term(archive).await?,
                    None => 0,
                };
                let mut changes = opening_changes(target, &position).await?;
                changes.extend(target.skip_of_transaction_ids(takeovers).await?);
                (turn, Stage::Promoted(position), changes)
            }
            Stage::Promoted(Position { time, until, .. }) => {
                target.end_stale_sessions().await?;
                target.operator.forget(Milestone::Standby).await;
                return Ok(Promoted { time, until });
            }
            _ => return Err(Error::NoStandby),
        };
        // The follower may have taken this turn. The next reading tells.
        target.advance(&State { turn: turn + 1, stage }, changes).await?;
    }
}

/// Of the turn after which a standby takes writes.
pub(crate) async fn opening_changes(
    target: &Target,
    position: &Position,
) -> Result<Vec<(RowKey, Change)>, Error> {
    // No one will finish what the first site was loading.
    let unfinished = trees_at(target, position).await?.unnamed().into_iter().map(garbage);
    Ok(unfinished.chain([(standby_mark(), Change::Delete)]).collect())
}

async fn trees_at(target: &Target, position: &Position) -> Result<LiveTrees, Error> {
    let mut trees = LiveTrees::default();
    for source in LiveTrees::SOURCES {
        let rows = target.read(source, KeyRange::default()).await?;
        trees.add(source, &rows).map_err(Error::of_catalog)?;
    }
    trees.listed.clone_from(&position.listed);
    Ok(trees)
}

pub(crate) struct Follower<'a> {
    target: &'a Target,
    archive: &'a Archive,
    series: Series,
    /// As of the last segment that the cluster is known to have taken.
    pub at: Cursor,
    /// The next, if it has been read meanwhile.
    next: Option<Schedule>,
    /// The rows of the transactions that were unfinished at a goal which proved too far. It is worth trying again once one has gone.
    obstacles: Vec<RowKey>,
    /// How old a commit must be before it is applied.
    delay: Duration,
    /// The end of the last segment that was too young, so that it is not read again and again.
    held_back: Cell<jiff::Timestamp>,
}

impl<'a> Follower<'a> {
    pub async fn load(target: &'a Target, archive: &'a Archive) -> Result<Follower<'a>, Error> {
        let (turn, position) = match target.state().await? {
            Some(State { turn, stage: Stage::Following(position) }) => (turn, position),
            Some(State { stage: Stage::Promoting(_) | Stage::Promoted(_), .. }) => {
                return Err(Error::Promoted);
            }
            _ => return Err(Error::NoStandby),
        };
        // If another run changes the catalog meanwhile, it takes the next turn too, and ours fails.
        let trees = trees_at(target, &position).await?;
        target.operator.note(Milestone::Standby, crate::system_time(position.time)).await;
        Ok(Follower {
            target,
            archive,
            series: archive.series(position.series.clone()),
            at: Cursor { turn, position, trees },
            next: None,
            obstacles: Vec::new(),
            delay: Duration::ZERO,
            held_back: Cell::default(),
        })
    }

    pub async fn reload(&mut self) -> Result<(), Error> {
        let loaded = Follower::load(self.target, self.archive).await?;
        *self = Follower {
            obstacles: std::mem::take(&mut self.obstacles),
            delay: self.delay,
            ..loaded
        };
        Ok(())
    }

    /// Whether commits that began before that time may be applied. Without a delay, no clock is asked.
    fn is_due(&self, until: jiff::Timestamp) -> bool {
        let age = Duration::try_from(until.duration_until(jiff::Timestamp::now()));
        age.unwrap_or_default() >= self.delay
    }

    /// Applies the next segments, and says whether there were any.
    pub async fn step(&mut self) -> Result<bool, Error> {
        let mut schedule = match self.next.take() {
            Some(schedule) => schedule,
            None if !self.is_due(self.held_back.get()) => return Ok(false),
            None => match self.schedule(Schedule::new(self.at.clone()), |_| true).await {
                Err(Error::Missing(_) | Error::NotDue) => return Ok(false),
                Err(Error::Damaged { .. }) if self.rewind().await? => return Ok(true),
                schedule => schedule?,
            },
        };
        // What is left of it goes on from its end.
        let (waves, end) = (std::mem::take(&mut schedule.waves), schedule.end.clone());
        let (taken, next) =
            tokio::join!(self.take_turns(waves, &end), self.schedule(schedule, Schedule::is_long));
        match taken? {
            true => (self.at, self.next) = (end, next.ok()),
            false => self.reload().await?,
        }
        Ok(true)
    }

    /// A backup writes lost segments anew, with later ends. Goes back to the first that the standby
    /// does not have whole, and says whether there is one.
    async fn rewind(&mut self) -> Result<bool, Error> {
        let Position { through, next_segment, .. } = self.at.position;
        for number in (1..next_segment).rev() {
            match self.series.segment_without_writes(number).await {
                Ok(segment) if segment.after > through => {}
                Ok(segment) if segment.through > through => {
                    (self.at.position.next_segment, self.next) = (number, None);
                    return Ok(true);
                }
                Err(error) if !error.is_of_one_file() => return Err(error),
                _ => break,
            }
        }
        Ok(false)
    }

    /// Whether a series that this key opens, complete or not, has taken the place of its own.
    async fn has_successor(&self) -> Result<bool, Error> {
        Ok(survey::all(self.archive).await?.iter().any(|it| {
            it.series.name != self.series.name
                && it.may_continue(&self.series)
                && it.end.as_ref().is_some_and(|(_, end)| end.through > self.at.position.through)
        }))
    }

    /// Adds the next segments to one that has no turns: at least one, and as many as there are until it `is_enough`.
    async fn schedule(
        &self,
        mut schedule: Schedule,
        is_enough: fn(&Schedule) -> bool,
    ) -> Result<Schedule, Error> {
        let mut segment = match schedule.spare.take() {
            Some(segment) => segment,
            None => self.due_segment(schedule.end.position.next_segment).await?,
        };
        loop {
            let (series, next) = (self.series.clone(), schedule.end.position.next_segment + 1);
            match tokio::join!(
                aside(move || schedule.with(segment, &series)),
                self.due_segment(next)
            ) {
                (Ok(longer), Ok(next)) if next.after == longer.end.position.through => {
                    if is_enough(&longer) {
                        return Ok(longer.followed_by(next));
                    }
                    (schedule, segment) = (longer, next)
                }
                (longer, _) => return longer,
            }
        }
    }

    async fn due_segment(&self, number: u64) -> Result<Segment, Error> {
        let segment = self.series.segment(number).await?;
        if !self.is_due(segment.until) {
            self.held_back.set(segment.until);
            return Err(Error::NotDue);
        }
        Ok(segment)
    }

    /// Returns false if some turn was not ours, or may not have been.
    async fn take_turns(&self, waves: Vec<Vec<Turn>>, end: &Cursor) -> Result<bool, Error> {
        // A wave's first turn claims whole gaps, which the locks of the next would get in the way of.
        let apart = |mut wave: Vec<Turn>| {
            let rest = wave.split_off(wave[0].overlap.ahead.is_none().into());
            [wave, rest]
        };
        for wave in waves.into_iter().flat_map(apart) {
            let mut outcomes =
                stream::iter(wave).map(|turn| self.target.take(turn)).buffered(TURNS_AT_ONCE);
            while let Some(is_ours) = outcomes.next().await {
                if !is_ours? {
                    return Ok(false);
                }
            }
        }
        self.target.operator.note(Milestone::Standby, crate::system_time(end.position.time)).await;
        Ok(true)
    }

    /// Of its series. A place that lacks what the standby has can't tell what else there is.
    async fn last_segment(&self) -> Result<u64, Error> {
        let last = self.series.last_segment(self.at.position.next_segment - 1).await?;
        last.ok_or_else(|| Error::WrongPlace {
            place: self.archive.place.to_string(),
            series: self.series.name.clone(),
        })
    }

    /// The other series that go further than the standby has come. Fails if it is in doubt whether any does.
    async fn later_series(&self) -> Result<Vec<Survey>, Error> {
        let Position { through, next_segment, .. } = self.at.position;
        let mut others = survey::all(self.archive).await?;
        others.retain(|other| other.series.name != self.series.name);
        let (later, mut rest): (Vec<_>, Vec<_>) =
            others.into_iter().partition(|it| it.reach() > survey::reach(&self.series, through));
        let own = self.series.segment_without_writes(next_segment - 1).await;
        let covered = match &own {
            Ok(own) => self.series.time_covered(next_segment - 1, own).await,
            Err(_) => None,
        };
        let own = own.map(|it| it.summary());
        let known = || rest.iter().filter_map(|it| it.summary.as_ref()).chain(&own);
        match rest.iter().position(|it| it.may_outlast(known(), covered)) {
            Some(position) if !later.iter().any(Survey::is_complete) => {
                Err(rest.swap_remove(position).into_doubt())
            }
            _ => Ok(later),
        }
    }

    /// Returns once the standby has every commit that the archive could restore.
    pub async fn catch_up(&mut self, accepts_loss: bool) -> Result<(), Error> {
        loop {
            let outcome = self.finish_series().await;
            if outcome.as_ref().is_err_and(|error| !error.is_gap()) {
                return outcome;
            }
            let Some(goal) = self.goal_beyond().await? else { break outcome? };
            let is_nearest = self.obstacles.is_empty();
            match self.cross(goal, POLL).await {
                Err(Error::TooFar) if is_nearest && !self.obstacles.is_empty() => {
                    self.reload().await?
                }
                Err(Error::Outrun) => self.reload().await?,
                outcome => outcome?,
            }
        }
        for later in self.later_series().await? {
            if later.is_complete() {
                return Err(Error::Overtaken(later.series.name));
            } else if !accepts_loss {
                let (series, time) = (later.series.name, self.at.position.time);
                return Err(Error::LaterCommits { series, time });
            }
            tracing::warn!(
                "doing without the commits in {}, which was never completed",
                later.series.name
            );
        }
        let Position { next_segment, time, .. } = self.at.position;
        match self.series.segment_without_writes(next_segment - 1).await {
            Ok(last) if last.is_behind && !accepts_loss => Err(Error::Behind(time)),
            Err(error) if !error.is_of_one_file() => Err(error),
            _ => Ok(()),
        }
    }

    async fn finish_series(&mut self) -> Result<(), Error> {
        let mut last = self.last_segment().await?;
        self.rewind().await?;
        while self.at.position.next_segment <= last {
            let (series, next) = (self.series.clone(), File::Log(self.at.position.next_segment));
            if !self.step().await? {
                return Err(series.damaged(next, "is missing"));
            } else if self.series.name != series.name {
                // Another run has crossed a gap.
                last = self.last_segment().await?;
            }
        }
        Ok(())
    }

    /// The nearest state of the newest base that is followed, unless the standby has passed it, or the way there is its next segment.
    /// If that was too far, its last state.
    async fn goal_beyond(&self) -> Result<Option<Goal>, Error> {
        let Position { through, next_segment, .. } = self.at.position;
        let mut surveys = survey::all(self.archive).await?;
        surveys.iter_mut().for_each(|it| it.manifests.retain(|base| self.is_due(base.began)));
        let surveys = surveys
            .into_iter()
            .filter(|it| it.may_continue(&self.series) && !it.manifests.is_empty());
        let Some(Survey { series, manifests, end: Some((last, end)), .. }) =
            surveys.max_by_key(Survey::reach)
        else {
            return Ok(None);
        };
        let newest = *manifests.last().expect("it was chosen for that");
        if end.through <= through || series.name == self.series.name && newest.base <= next_segment
        {
            return Ok(None);
        }
        let first = series.segment_without_writes(newest.first_restorable).await?;
        let (last, end) = match first.through >= through && self.obstacles.is_empty() {
            true => (newest.first_restorable, first),
            false => (last, end),
        };
        Ok(self.is_due(end.until).then(|| Goal::new(&series, newest, last, end.end())))
    }

    async fn cross(&mut self, goal: Goal, patience_with_readers: Duration) -> Result<(), Error> {
        let stands_at = self.at.position.time;
        tracing::warn!(%stands_at, to = goal.series, "the log has a gap, so all rows are compared");
        let goal = Goal { is_for_standby: true, ..goal };
        let plan = Plan::choose_by(self.archive, Selection::ALL, async |_| Ok(goal)).await?;
        // The plan was held against the series in the place. Without its own, the standby must tell a clone's backup.
        if let Err(error) = self.last_segment().await
            && !plan.history.has(&LastNote::of_standby(self.target, &self.at.position).await?)
        {
            return Err(error);
        }
        let catalog = &plan.catalog.by_key;
        if !self.obstacles.is_empty() && self.obstacles.iter().all(|it| catalog.contains_key(it)) {
            return Err(Error::TooFar);
        }
        let outcome =
            Crossing::new(self.target, &plan, self.at.clone()).run(patience_with_readers).await;
        self.obstacles.clear();
        if let Err(Error::TooFar) = outcome {
            let is_unfinished =
                |row: &&RowKey| [TreeId::SPILLS, TreeId::PREPARED].contains(&row.tree);
            self.obstacles.extend(catalog.keys().filter(is_unfinished).cloned());
        }
        outcome?;
        self.reload().await
    }

    /// For when the next segment does not come. Fails only if waiting is of no use.
    async fn look_beyond(&mut self, patience_with_readers: Duration) -> Result<(), Error> {
        let Position { time, next_segment, .. } = self.at.position;
        let looking = async {
            if self.rewind().await? {
                return Ok(());
            }
            let last = self.last_segment().await;
            let next = self.series.segment_without_writes(next_segment).await;
            let next = next.and_then(|it| self.at.check_next(&it, &self.series));
            if !next.as_ref().is_err_and(Error::is_gap) {
                return next;
            } else if let Some(goal) = self.goal_beyond().await? {
                return self.cross(goal, patience_with_readers).await;
            } else if last? >= next_segment {
                // The next step tells whether a series with this key is under way.
                return if matches!(next, Err(Error::Key { .. })) { Ok(()) } else { next };
            }
            let mut followed = self.later_series().await?;
            followed.retain(Survey::is_followed);
            match followed.last().map(|it| &it.series.name) {
                Some(series) => {
                    tracing::warn!(stands_at = %time, series, "the archive broke off, and its new backup is not complete")
                }
                None => tracing::warn!(stands_at = %time, "nothing reaches the archive"),
            }
            followed.into_iter().find_map(|it| it.flaw).map_or(Ok(()), Err)
        };
        match looking.await {
            Err(error)
                if error.may_pass()
                    || error.is_loss()
                    || matches!(error, Error::TooFar) && !self.obstacles.is_empty()
                    || matches!(error, Error::WrongPlace { .. } | Error::MayGoFurther { .. }) =>
            {
                tracing::error!(%error, stands_at = %time, "cannot follow the archive");
                Ok(())
            }
            Err(cause) if !matches!(cause, Error::Cluster(_) | Error::Promoted) => {
                Err(Error::Abandoned { time, cause: Box::new(cause) })
            }
            outcome => outcome,
        }
    }
}
