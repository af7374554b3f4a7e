//! The models of mechanisms that are designed and not yet built.

mod common;

use common::expect_violation;
use tidepool_models::{lazy_draws, lazy_turns, mixed_claims, ordered_ids, refute, verify};

fn ordered_ids(without: Option<ordered_ids::Safeguard>) -> ordered_ids::OrderedIds {
    ordered_ids::OrderedIds { without, ids: 7 }
}

#[test]
fn ordered_ids_are_safe() {
    println!("ordered ids: {} states", verify(ordered_ids(None)));
}

#[test]
fn ordered_ids_need_each_safeguard() {
    use ordered_ids::Safeguard::*;
    for safeguard in [
        HoldTheStamp,
        HoldersNameTheRow,
        WaitersLeave,
        HeldIsAnEdge,
        OneStampForAPlace,
        SecondDrawTurnsOut,
        RegisterAgain,
    ] {
        expect_violation(safeguard, refute(ordered_ids(Some(safeguard))));
    }
}

#[test]
fn mixed_claims_are_safe_and_need_each_safeguard() {
    use mixed_claims::Safeguard::*;
    let model = |without| mixed_claims::MixedClaims { without, numbers: 9 };
    println!("mixed claims: {} states", verify(model(None)));
    for safeguard in [HeedTheFloor, DrawAgainIfMixed, NumberMixedClaims, NameClaims] {
        expect_violation(safeguard, refute(model(Some(safeguard))));
    }
}

#[test]
fn lazy_turns_are_safe() {
    println!("lazy turns: {} states", verify(lazy_turns::LazyTurns { without: None }));
}

#[test]
fn lazy_turns_need_each_safeguard() {
    use lazy_turns::Safeguard::*;
    for safeguard in [
        PassReservations,
        SharersAwaitTheTurn,
        StatementOrder,
        AwaitEarlier,
        Reorder,
        DoubtTakesTheTurn,
        DoomSharers,
        TurnOutlastsSavepoint,
        PrepareTakesTurns,
        CheckAgain,
        KeepPlaces,
    ] {
        expect_violation(safeguard, refute(lazy_turns::LazyTurns { without: Some(safeguard) }));
    }
}

#[test]
fn lazy_draws_are_safe() {
    println!("lazy draws: {} states", verify(lazy_draws::LazyDraws { without: None }));
}

#[test]
fn lazy_draws_need_each_safeguard() {
    use lazy_draws::Safeguard::*;
    for safeguard in [
        KeepOthersOut,
        PassLaterDrawers,
        AwaitEarlierEnds,
        AwaitEarlierShares,
        AwaitUntoldRanks,
        HoldTheStamp,
        HoldLaterDraws,
        RefuseOvertakenDraws,
    ] {
        expect_violation(safeguard, refute(lazy_draws::LazyDraws { without: Some(safeguard) }));
    }
}
