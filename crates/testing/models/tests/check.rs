//! Run with `--nocapture` to see the numbers of states, and the steps of each counterexample.

mod common;

use common::expect_violation;
use tidepool_models::{
    chains, confirmations, ghosts, guesses, handover, healing, inheritance, intents, lazy_replay,
    leases, refute, register, retiring, sealing, spool, standing_in, switchover, verify, voters,
    witnesses,
};

fn sealing(without: Option<sealing::Safeguard>) -> sealing::Sealing {
    sealing::Sealing { without, sealers: 2 }
}

fn handover(without: Option<handover::Safeguard>) -> handover::Handover {
    handover::Handover { without, commits: 1, moves: 1, loads: 2, view_changes: 1 }
}

fn lazy_replay(without: Option<lazy_replay::Safeguard>) -> lazy_replay::LazyReplay {
    lazy_replay::LazyReplay { without, commits: 2, deaths: 2 }
}

fn ghosts(without: Option<ghosts::Safeguard>) -> ghosts::Ghosts {
    ghosts::Ghosts { without, eras: 4, commits: 2, writes: 4 }
}

fn retiring(without: Option<retiring::Safeguard>) -> retiring::Retiring {
    retiring::Retiring { without, eras: 3, commits: 3 }
}

#[test]
fn sealing_is_safe() {
    println!("sealing: {} states", verify(sealing(None)));
}

#[test]
fn sealing_needs_each_safeguard() {
    use sealing::Safeguard::*;
    for safeguard in [Fence, CatchUp, BothPeers, BootNumbers, CopyTail, FollowProposal] {
        expect_violation(safeguard, refute(sealing(Some(safeguard))));
    }
}

#[test]
fn handover_is_safe() {
    println!("handover: {} states", verify(handover(None)));
}

#[test]
fn handover_is_safe_when_a_recovery_is_interrupted() {
    let model = handover::Handover { moves: 0, loads: 1, view_changes: 2, ..handover(None) };
    println!("handover, two changes of view: {} states", verify(model));
}

#[test]
fn handover_is_safe_when_two_epochs_overtake_a_move() {
    let model = handover::Handover { commits: 0, loads: 1, view_changes: 2, ..handover(None) };
    println!("handover, a move and two changes of view: {} states", verify(model));
}

#[test]
fn handover_needs_each_safeguard() {
    use handover::Safeguard::*;
    for safeguard in [
        Fence,
        AwaitEntering,
        ListLoading,
        ListUnsettled,
        Search,
        HeedLateNews,
        StayWhileWriting,
        MarkInTransit,
        OneMoreReport,
        Replay,
    ] {
        expect_violation(safeguard, refute(handover(Some(safeguard))));
    }
    for safeguard in [ListAfterSkipping, OweOn] {
        let model = handover(Some(safeguard));
        let model = handover::Handover { commits: 0, moves: 0, view_changes: 2, ..model };
        expect_violation(safeguard, refute(model));
    }
}

#[test]
fn lazy_replay_is_safe() {
    println!("lazy replay: {} states", verify(lazy_replay(None)));
}

#[test]
fn lazy_replay_needs_each_safeguard() {
    use lazy_replay::Safeguard::*;
    for safeguard in [
        ByFences,
        NewestFirst,
        SameWatermark,
        StayEager,
        HeirAsks,
        OnArrival,
        TakingDirties,
        TrimBehindPending,
        ReadFormerLogs,
        NoWordForPending,
    ] {
        expect_violation(safeguard, refute(lazy_replay(Some(safeguard))));
    }
}

#[test]
fn ghosts_are_harmless() {
    println!("ghosts: {} states", verify(ghosts(None)));
}

#[test]
fn ghosts_need_each_safeguard() {
    use ghosts::Safeguard::*;
    for safeguard in [EpochInVersion, ReplayDirties, RepeatCut] {
        expect_violation(safeguard, refute(ghosts(Some(safeguard))));
    }
}

#[test]
fn retiring_is_safe() {
    println!("retiring: {} states", verify(retiring(None)));
}

#[test]
fn retiring_needs_each_safeguard() {
    use retiring::Safeguard::*;
    for safeguard in [Repeat, Outrank, AwaitQuorum, AwaitSaving, InheritDeletion] {
        expect_violation(safeguard, refute(retiring(Some(safeguard))));
    }
}

#[test]
fn chains_are_safe() {
    println!("chains: {} states", verify(chains::Chains { without: None }));
}

#[test]
fn chains_need_each_safeguard() {
    use chains::Safeguard::*;
    for safeguard in [AwaitPredecessor, KeepOffer, CompareInstall, DropOvertaken, AskTheLog] {
        expect_violation(safeguard, refute(chains::Chains { without: Some(safeguard) }));
    }
}

#[test]
fn standing_in_is_safe() {
    println!("standing in: {} states", verify(standing_in::StandingIn { without: None }));
}

#[test]
fn standing_in_needs_each_safeguard() {
    use standing_in::Safeguard::*;
    for safeguard in [PeersWord, ServingSource] {
        expect_violation(safeguard, refute(standing_in::StandingIn { without: Some(safeguard) }));
    }
}

fn register(without: Option<register::Safeguard>) -> register::Register {
    register::Register { without, boots: 3, panels: 2 }
}

#[test]
fn the_register_is_safe() {
    println!("register: {} states", verify(register(None)));
}

#[test]
fn the_register_needs_each_safeguard() {
    use register::Safeguard::*;
    for safeguard in
        [ReturnIsRegistered, WordIsChecked, WarrantIsProved, PanelIsSaved, ServingNamer]
    {
        expect_violation(safeguard, refute(register(Some(safeguard))));
    }
}

#[test]
fn leases_are_safe() {
    for upheaval in [leases::Upheaval::Restart, leases::Upheaval::Replacement] {
        let states = verify(leases::Leases { upheaval, without: None });
        println!("leases, {upheaval:?}: {states} states");
    }
}

#[test]
fn leases_need_each_safeguard() {
    use leases::Safeguard::*;
    use leases::Upheaval::*;
    for (safeguard, upheaval) in [
        (HeedTheLog, Restart),
        (FollowerWaits, Restart),
        (LeaderWaits, Restart),
        (Margin, Restart),
        (CountFromSending, Restart),
        (PresumeGrant, Restart),
        (PresumeAfterRecovery, Restart),
        (RecoverLog, Restart),
        (NameProcesses, Restart),
        (NameVoters, Replacement),
        (OutwaitFormerVoters, Replacement),
        (NameTheIncarnation, Restart),
    ] {
        expect_violation(safeguard, refute(leases::Leases { upheaval, without: Some(safeguard) }));
    }
}

#[test]
fn confirmations_are_safe_and_need_each_safeguard() {
    use confirmations::{Confirmations, Safeguard::*};
    println!("confirmations: {} states", verify(Confirmations { without: None }));
    for safeguard in [AfterTheRequest, AfterTheWait, OnlyPlainReads, OnlyStores, Seal, SameLife] {
        expect_violation(safeguard, refute(Confirmations { without: Some(safeguard) }));
    }
}

#[test]
fn healing_is_safe() {
    println!("healing: {} states", verify(healing::Healing { without: None }));
}

#[test]
fn healing_needs_each_safeguard() {
    use healing::Safeguard::*;
    for safeguard in [
        Generations,
        CopyAfterAnnouncing,
        FollowSuccessors,
        SoundSource,
        ReturnIsUnsound,
        ClientHeedsBoots,
        FreeWhenSound,
    ] {
        expect_violation(safeguard, refute(healing::Healing { without: Some(safeguard) }));
    }
}

#[test]
fn inheritance_is_safe_and_needs_each_safeguard() {
    use inheritance::Inheritance;
    use inheritance::Safeguard::*;
    println!("inheritance: {} states", verify(Inheritance { without: None }));
    for safeguard in [
        FormerAbstains,
        FormerServed,
        InheritsNumbers,
        OneRun,
        PeerKnows,
        SweepsFormer,
        SoundSource,
    ] {
        expect_violation(safeguard, refute(Inheritance { without: Some(safeguard) }));
    }
}

#[test]
fn witnesses_are_safe() {
    println!("witnesses: {} states", verify(witnesses::Witnesses { without: None }));
}

#[test]
fn witnesses_need_each_safeguard() {
    use witnesses::Safeguard::*;
    for safeguard in
        [AskTheWitness, WitnessOnlyRefuses, EveryNode, DeadNodesToo, WordVoidsAcknowledgments]
    {
        expect_violation(safeguard, refute(witnesses::Witnesses { without: Some(safeguard) }));
    }
}

#[test]
fn voters_recover_from_all_others_or_with_boot_numbers() {
    let voters = |hears, has_boot_numbers| voters::Voters { hears, has_boot_numbers };
    println!("voters, four heard: {} states", verify(voters(4, false)));
    println!("voters, three heard: {} states", verify(voters(3, true)));
    expect_violation("boot numbers", refute(voters(3, false)));
    expect_violation("a third voter", refute(voters(2, true)));
}

#[test]
fn a_guess_shows_one_moment_of_its_statement() {
    println!("guesses: {} states", verify(guesses::Guesses { without: None }));
}

#[test]
fn a_guess_needs_each_safeguard() {
    use guesses::Safeguard::*;
    let of_reads = [AwaitStamped, RefuseNewer, RefuseForgotten, RefuseIntent, RevokeCopies, Floor];
    let of_settling = [Rewind, FirstChange, AwaitInstalls, HoldVersions, SettleFirst];
    for safeguard in of_reads.into_iter().chain(of_settling) {
        expect_violation(safeguard, refute(guesses::Guesses { without: Some(safeguard) }));
    }
}

#[test]
fn intents_are_safe() {
    println!("intents: {} states", verify(intents::Intents { without: None }));
}

#[test]
fn intents_need_each_safeguard() {
    use intents::Safeguard::*;
    for safeguard in [LandFirst, UndoAttempt, FreshInquiry, IntentIsLock, PruningLimit, AwaitReplay]
    {
        expect_violation(safeguard, refute(intents::Intents { without: Some(safeguard) }));
    }
}

fn spool(without: Option<spool::Safeguard>, has_clone: bool) -> spool::Spool {
    spool::Spool { without, commits: 2, segments: 2, has_clone }
}

#[test]
fn the_spool_is_safe() {
    println!("spool, with a spare: {} states", verify(spool(None, false)));
    println!("spool, with a clone: {} states", verify(spool(None, true)));
}

#[test]
fn the_spool_needs_each_safeguard() {
    use spool::Safeguard::*;
    for safeguard in [HoldAtStart, LookAgain, Token, StoreFirst, CreateOnly, RisingFloor, LoudGap] {
        expect_violation(safeguard, refute(spool(Some(safeguard), safeguard == Token)));
    }
}

fn switchover(without: Option<switchover::Safeguard>) -> switchover::Switchover {
    switchover::Switchover { without, commits: 2, closings: 2, terms: 2, faults: 1 }
}

#[test]
fn a_switchover_is_safe() {
    println!("switchover: {} states", verify(switchover(None)));
}

#[test]
fn a_switchover_needs_each_safeguard() {
    use switchover::Safeguard::*;
    let of_switching = [EndWriters, SameClosing, Handover, OneClaim, ApplyAll, NewTerm];
    let of_closing = [StartClosed, Lapse, AnyClaim, Withhold, SeriesTerm];
    for safeguard in of_switching.into_iter().chain(of_closing) {
        expect_violation(safeguard, refute(switchover(Some(safeguard))));
    }
}
