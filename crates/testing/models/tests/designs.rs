//! The models of mechanisms that are designed and not yet built.

mod common;

use common::expect_violation;
use tidepool_models::{lazy_turns, ordered_ids, refute, register, verify};

fn ordered_ids(without: Option<ordered_ids::Safeguard>) -> ordered_ids::OrderedIds {
    ordered_ids::OrderedIds { without, ids: 7 }
}

fn register(without: Option<register::Safeguard>) -> register::Register {
    register::Register { without, boots: 3 }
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
fn the_register_is_safe() {
    println!("register: {} states", verify(register(None)));
}

#[test]
fn the_register_needs_each_safeguard() {
    use register::Safeguard::*;
    for safeguard in [FourthSeat, ServingTrader, TraderHeeds] {
        expect_violation(safeguard, refute(register(Some(safeguard))));
    }
}
