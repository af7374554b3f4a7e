//! Promoting a paired site, which then goes on in the same series. Each step can be repeated.
//!
//! 1. It creates the next term's [`Claim`], which needs consent unless the series ends in a handover.
//! 2. It adds an [`Event::Takeover`] to the series, and applies all up to that.
//! 3. It moves its timestamps and its shards' numbers above the series', and gets a cursor and the slots.
//! 4. One commit opens it.

use std::time::Duration;

use tidepool_base::{Change, Epoch, Timestamp};
use tidepool_catalog::{pairing_row, standby_mark};
use tidepool_server::{Amendment, Milestone, Terms};
use tidepool_txn::RowKey;
use tokio::time::{Instant, sleep};

use crate::archive::{Archive, Segment, Series};
use crate::pairing::{Claim, Event, Pairing, Reign};
use crate::plan::Consent;
use crate::roles::{POLL, keep_ahead, pass_incarnations};
use crate::skipping::skip_ids;
use crate::standby::{Follower, Promoted, expect_chosen, opening_changes};
use crate::stepping_down::{HANDOVER_KEY, hand_over};
use crate::survey::Survey;
use crate::target::{Position, Stage, State, Target, stored_as};
use crate::{BackupOptions, Error, history, slots, survey};

const APPLIER_PATIENCE: Duration = Duration::from_secs(1);

type Changes = Vec<(RowKey, Change)>;

/// `None` if the cluster is to be promoted as an unpaired one.
pub(crate) async fn promote(
    target: &Target,
    archive: Option<&Archive>,
    consent: &Consent,
) -> Result<Option<Promoted>, Error> {
    if archive.is_some() && Pairing::of(target).await?.is_some() {
        Pairing::expect_original(target).await?;
    }
    loop {
        let state = target.state().await?;
        let Some(pairing) = Pairing::of(target).await? else {
            return match state {
                // Its pairing was ended while it was closed.
                Some(State { turn, stage: Stage::Closing | Stage::Deposed { .. } }) => {
                    consent.accepts_loss.then_some(()).ok_or(Error::Deposed)?;
                    target
                        .advance(
                            &State { turn: turn + 1, stage: Stage::Open },
                            vec![(standby_mark(), Change::Delete)],
                        )
                        .await?;
                    open(target, jiff::Timestamp::now(), jiff::Timestamp::now()).await
                }
                _ => Ok(None),
            };
        };
        if let Some(archive) = archive {
            Pairing::expect_no_other(target, archive).await?;
        }
        let turn = state.as_ref().map_or(0, |it| it.turn) + 1;
        let (opened, now) = ((standby_mark(), Change::Delete), jiff::Timestamp::now());
        let unpaired = stored_as::<Pairing>(&pairing_row().key, None);
        let (stage, changes) = match (state.map(|it| it.stage), archive) {
            (Some(Stage::Following(_)), Some(archive)) => {
                if reach_own_takeover(target, archive, consent).await? {
                    continue;
                }
                Pairing::end(target, Some(archive)).await?;
                return Ok(None);
            }
            (Some(Stage::Promoting(position)), Some(archive)) => {
                match prepare_to_open(target, archive, pairing, &position).await? {
                    Some(changes) => (Stage::Promoted(position), changes),
                    None => (Stage::Following(position), Vec::new()),
                }
            }
            (Some(Stage::Following(_) | Stage::Promoting(_)), None) if !consent.accepts_loss => {
                return Err(Error::NoHandover);
            }
            (Some(Stage::Following(position)), None) => (Stage::Promoting(position), Vec::new()),
            (Some(Stage::Promoting(position)), None) => {
                pass_incarnations(target, position.newest_incarnation).await?;
                let changes =
                    [opening_changes(target, &position).await?, skip_ids(target, &position).await?];
                let ended = [unpaired, stored_as::<bool>(HANDOVER_KEY, None)];
                (Stage::Promoted(position), [&changes.concat(), &ended[..]].concat())
            }
            (Some(Stage::Deposed { .. }), None) if consent.accepts_loss => {
                Pairing::end(target, None).await?;
                continue;
            }
            (Some(Stage::Deposed { .. }), _) => return Err(Error::Deposed),
            (stage, _) => {
                let is_cleared = target
                    .patience
                    .persist(async || Ok(target.operator.is_cleared().await?))
                    .await?;
                match archive {
                    _ if is_cleared && stage.is_none() => return Err(Error::NoStandby),
                    Some(archive) => {
                        pairing.look_out(target, archive).await?;
                        if !is_cleared {
                            pairing.look_into(target, survey::all(archive).await?.iter()).await?;
                        }
                    }
                    None if !is_cleared && !consent.accepts_loss => return Err(Error::Uncleared),
                    None => {}
                }
                if let Some(archive) = archive {
                    slots::forget(archive, pairing.term).await;
                }
                match stage {
                    Some(Stage::Closing) => (Stage::Open, vec![opened]),
                    Some(Stage::Promoted(Position { time, until, .. })) => {
                        return open(target, time, until).await;
                    }
                    _ => return open(target, now, now).await,
                }
            }
        };
        let ends_pairing = changes.iter().any(|it| it.0 == pairing_row() && it.1 == Change::Delete);
        let [time, until] =
            if let Stage::Promoted(it) = &stage { [it.time, it.until] } else { [now; 2] };
        if target.advance(&State { turn, stage }, changes).await? && ends_pairing {
            return open(target, time, until).await;
        }
    }
}

async fn open(
    target: &Target,
    time: jiff::Timestamp,
    until: jiff::Timestamp,
) -> Result<Option<Promoted>, Error> {
    let clearing = async || {
        target.operator.clear(target.operator.snapshot().await?.epoch()).await?;
        Ok(target.operator.is_cleared().await?)
    };
    while !target.patience.persist(clearing).await? {
        sleep(POLL).await;
    }
    target.end_stale_sessions().await?;
    target.operator.forget(Milestone::Standby).await;
    Ok(Some(Promoted { time, until }))
}

/// The first two steps. Returns false if the first site is no longer paired.
async fn reach_own_takeover(
    target: &Target,
    archive: &Archive,
    consent: &Consent,
) -> Result<bool, Error> {
    hand_over(target, archive).await?;
    let position = match keep_ahead(target).await {
        Err(Error::Promoted) => return Ok(true),
        position => position?,
    };
    let mut term = Claim::last_term(archive).await?;
    let last = Claim::of(archive, term)
        .await
        .or_else(|it| if it.is_of_one_file() { Ok(None) } else { Err(it) })?;
    let reigned = Pairing::of(target).await?.map_or(0, |it| it.term);
    let mut claim = match last {
        Some(last) if reigned < term && last.is_own(target).await? => last,
        _ => {
            let known = term.max(reigned);
            let Some((next, claim)) =
                draft_claim(target, archive, &position, known, consent).await?
            else {
                return Ok(false);
            };
            if !claim.make(archive, next).await? {
                return Ok(true);
            }
            term = next;
            claim
        }
    };
    let mut follower = match Follower::load(target, archive).await {
        Err(Error::Promoted) => return Ok(true),
        follower => follower?,
    };
    let series = archive.series(follower.at.position.series.clone());
    let (number, through) = add_takeover(
        target,
        archive,
        &series,
        (term, &claim),
        follower.at.position.next_segment - 1,
    )
    .await?;
    (claim.series, claim.through) = (series.name.clone(), Some(through));
    archive.replace_sealed(&Claim::name(term), &claim).await?;
    await_applier(target, number).await?;
    match follower.reload().await {
        Err(Error::Promoted) => return Ok(true),
        outcome => outcome?,
    }
    while follower.at.position.next_segment <= number {
        match follower.step().await {
            Ok(false) => {
                return Err(series.damaged(
                    crate::archive::File::Log(follower.at.position.next_segment),
                    "is missing",
                ));
            }
            Err(Error::Promoted) => return Ok(true),
            outcome => _ = outcome?,
        }
    }
    let stage = Stage::Promoting(follower.at.position);
    target.advance(&State { turn: follower.at.turn + 1, stage }, Vec::new()).await?;
    Ok(true)
}

/// The next term and its claim, or `None` if the first site is no longer paired. A claim closes the other site for good, so
/// all that the later steps need of the place has then been read.
async fn draft_claim(
    target: &Target,
    archive: &Archive,
    position: &Position,
    known_term: u64,
    consent: &Consent,
) -> Result<Option<(u64, Claim)>, Error> {
    let mut series = archive.series(position.series.clone());
    let end = match end_of(&series, position.next_segment - 1).await {
        Err(error) if !error.is_of_one_file() => return Err(error),
        end => end.map(|it| it.1),
    };
    let later =
        series_after(archive, end.as_ref().map_or(position.through, |it| it.through)).await?;
    let reign = match end {
        // The backup answers a new key with a new series.
        Err(error) if !error.is_loss() && later.iter().all(|it| it.end.is_none()) => {
            return Err(error);
        }
        end => end.ok().map(|it| it.reign),
    };
    let followed = later.iter().filter(|it| it.is_followed());
    let newest = followed.max_by_key(|it| it.reach());
    if newest.map_or(reign, |it| it.end.as_ref().map(|it| it.1.reign)) == Some(None) {
        return Ok(None);
    }
    let reigns = later.iter().filter_map(Survey::reign).chain(reign.flatten());
    let term = reigns.map(|it| it.term).fold(known_term, Ord::max);
    let obstacle = match (reign.flatten(), later.last()) {
        (Some(Reign { event: Some(Event::Handover), .. }), Some(later)) => {
            Some(Error::StaleHandover(later.series.name.clone()))
        }
        (Some(Reign { term: ended, event: Some(Event::Handover) }), None) if ended == term => {
            match slots::fetch(archive, term).await {
                Err(error) if error.is_loss() => Some(Error::LostSlots(Box::new(error))),
                parcel => parcel.map(|_| None)?,
            }
        }
        _ => Some(Error::NoHandover),
    };
    let is_forced = obstacle.is_some();
    if let Some(obstacle) = obstacle {
        consent.accepts_loss.then_some(()).ok_or(obstacle)?;
        expect_chosen(archive, position, consent).await?;
        let mut follower = Follower::load(target, archive).await?;
        follower.catch_up(true).await?;
        series = archive.series(follower.at.position.series);
        end_of(&series, follower.at.position.next_segment - 1).await?;
    }
    let token = Claim::token_for(target, term + 1).await?;
    Ok(Some((term + 1, Claim { token, series: series.name, is_forced, through: None })))
}

/// Those that show that the first site went on after that. The others are not listed, which may take long.
async fn series_after(archive: &Archive, through: Timestamp) -> Result<Vec<Survey>, Error> {
    let mut later = Vec::new();
    for series in archive.all_series().await? {
        if series.origin().is_some_and(|it| it.start > through) {
            later.push(Survey::of(series).await?);
        }
    }
    later.retain(|it| it.is_followed() || it.is_complete());
    Ok(later)
}

/// Leaves the work to a running `standby` for as long as that gets on, up to the end of that segment.
async fn await_applier(target: &Target, segment: u64) -> Result<(), Error> {
    let (mut last, mut moved) = (0, Instant::now());
    while let Some(State { turn, stage: Stage::Following(position) }) = target.state().await?
        && position.next_segment <= segment
        && moved.elapsed() < APPLIER_PATIENCE
    {
        if std::mem::replace(&mut last, turn) != turn {
            moved = Instant::now();
        }
        sleep(POLL / 5).await;
    }
    Ok(())
}

/// Without listing the series, which may take long.
async fn end_of(series: &Series, mut number: u64) -> Result<(u64, Segment), Error> {
    let mut end = series.segment_without_writes(number).await?;
    loop {
        match series.segment_without_writes(number + 1).await {
            Err(Error::Missing(_)) => return Ok((number, end)),
            next => (number, end) = (number + 1, next?),
        }
    }
}

/// Returns its number and its timestamp.
async fn add_takeover(
    target: &Target,
    archive: &Archive,
    series: &Series,
    (term, claim): (u64, &Claim),
    mut number: u64,
) -> Result<(u64, Timestamp), Error> {
    let fingerprints = target.operator.fingerprints().await;
    loop {
        let end;
        (number, end) = end_of(series, number).await?;
        if Claim::of(archive, term + 1).await?.is_some() {
            return Err(Error::Outclaimed);
        } else if end.reign == Some(Reign { term, event: Some(Event::Takeover) }) {
            return Ok((number, end.through));
        }
        let mut takeover = Segment {
            fingerprints: fingerprints.clone(),
            ..end.followed_by(Event::Takeover, term)
        };
        if !claim.is_forced {
            takeover.time = jiff::Timestamp::now().max(takeover.until);
            takeover.until = takeover.time;
        }
        match series.write(&series.seal_segment(number + 1, takeover).await).await {
            Ok(()) | Err(Error::Rival(_)) => {}
            Err(error) => return Err(error),
        }
    }
}

/// The third step, and the changes of the fourth. `None` unless the standby stands at the takeover of the last claim, its own.
async fn prepare_to_open(
    target: &Target,
    archive: &Archive,
    pairing: Pairing,
    position: &Position,
) -> Result<Option<Changes>, Error> {
    let series = archive.series(position.series.clone());
    let end = series.segment_without_writes(position.next_segment - 1).await?;
    let (Some(Reign { term, event: Some(Event::Takeover) }), Some(pledge)) =
        (end.reign, end.pledge)
    else {
        return Ok(None);
    };
    let claim = match Claim::of(archive, term).await? {
        Some(claim) if claim.is_own(target).await? => claim,
        _ => return Ok(None),
    };
    if Claim::of(archive, term + 1).await?.is_some() {
        let is_open = Pairing::of(target).await?.is_some_and(|it| it.term >= term);
        if !is_open {
            slots::discard(target, position.through).await?;
        }
        return Ok(None);
    }
    pass_incarnations(target, position.newest_incarnation).await?;
    // The last note is committed after its segment was read, and a recovery may have come between.
    let noted = end.note.map(|it| it.committed).filter(|&it| it < Timestamp::MAX);
    let mut last = noted.map_or(position.through, |it| it.max(position.through));
    if claim.is_forced {
        last = survey::all(archive).await?.iter().map(|it| it.reach().1).fold(last, Ord::max);
    }
    let spent = Epoch(last.epoch().0 + Epoch::TAKEOVER_MARGIN);
    while target.snapshot().await?.epoch() <= spent {
        target.patience.persist(async || Ok(target.operator.skip_epochs(spent).await?)).await?;
        sleep(POLL / 10).await;
    }
    let terms = BackupOptions::usual(&archive.place, Default::default()).terms();
    let Some(start) = inherit_cursor(target, pledge.tag(), pledge.token, terms).await? else {
        return Ok(None);
    };

    let mut changes = opening_changes(target, position).await?;
    if claim.is_forced {
        changes.extend(skip_ids(target, position).await?);
    } else {
        slots::receive(target, archive, term, position.through).await?;
    }
    // The site now stands for all that the place has.
    changes.extend(archive.all_series().await?.iter().map(|it| history::note_of(it, start)));
    changes.push(stored_as(&pairing_row().key, Some(&Pairing { term, ..pairing })));
    changes.push(stored_as::<bool>(HANDOVER_KEY, None));
    Ok(Some(changes))
}

/// Returns where it starts. `None` if another run has opened the site.
async fn inherit_cursor(
    target: &Target,
    tag: u32,
    token: u64,
    terms: Terms,
) -> Result<Option<Timestamp>, Error> {
    let amend = async |amendment: Amendment| {
        target
            .patience
            .persist(async || Ok(target.operator.amend_spool(amendment.clone()).await?))
            .await
    };
    loop {
        let (is_accepted, spool) =
            amend(Amendment::Inherit { tag, terms: terms.clone(), token }).await?;
        match spool.cursors.get(&tag).filter(|_| is_accepted) {
            None => return Ok(None),
            // It is left from a promotion that lost its term.
            Some(cursor) if !cursor.has_pledged(token) || cursor.gap.is_some() => {
                amend(Amendment::End { tag, beats: Some(cursor.beats) }).await?;
            }
            Some(cursor) if cursor.stored > Timestamp::ZERO => return Ok(Some(cursor.stored)),
            Some(_) => {}
        }
    }
}
