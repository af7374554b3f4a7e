//! The kinds of fault, what each needs, and what may be demanded while it lasts.

use std::time::Duration;

use clap::ValueEnum;

use self::Fault::*;
use crate::{Load, Shape};

#[derive(Clone, Copy, Debug, PartialEq, PartialOrd, ValueEnum)]
pub enum Fault {
    /// Nothing, for comparison
    Calm,
    /// SIGTERM, and then a join
    LeaveNode,
    LeaveOldest,
    LeaveHalf,
    LeaveAllNodes,
    /// One node dies while another hands its pages over
    KillDuringLeave,
    /// A node dies while it hands its pages over
    KillLeaver,
    KillNode,
    /// The oldest node serves timestamps
    KillOldest,
    KillHalf,
    KillAllNodes,
    /// A second kill as soon as the first eviction is seen
    KillInRecovery,
    /// For ten seconds, as all pauses of nodes
    PauseNode,
    PauseOldest,
    PauseHalf,
    PauseAllNodes,
    /// Pauses that end just about when the lease does
    Stutter,
    /// Every connection between processes breaks, over and over
    ResetLinks,
    CutFromAll,
    CutOldestFromAll,
    CutFromPeers,
    CutFromStores,
    /// No one hears the node
    CutOutgoing,
    /// The node hears no one, so the stores take appends that it never learns of
    CutIncoming,
    /// One node does not hear one other
    CutOnePair,
    /// A node and a store on one side, and the rest on the other
    CutMinority,
    KillStore,
    PauseStore,
    /// Many short pauses
    SlowStore,
    CutStore,
    WipeStore,
    /// A wiped store is killed again while it catches up, and so is a peer
    KillInCatchUp,
    /// A store comes back with an older copy of its disk
    RollBackStore,
    /// Under a running store, which then restarts
    FlipBits,
    KillTwoStores,
    PauseTwoStores,
    /// One store lags, and then a second loses its disk as all nodes die
    LagThenWipe,
    /// The same, with an older copy of the disk
    LagThenRollBack,
    KillEverything,
    /// Kills, pauses and cuts that overlap at random
    Storm,
    /// The oldest node also relays small frames for the others
    CutOldestFromPeers,
    StutterOldest,
    /// Only the links to that relay
    CutRelay,
    /// A node keeps its links to the control plane, and loses those to the logs
    CutFromLogs,
    CutFromPages,
    /// A statement keeps an event loop busy for longer than a lease
    HoldUpNode,
    /// The same, and meanwhile the node is cut off
    HoldUpAndCut,
    /// A disk has no space left, and then its store restarts
    FillStore,
    FillTwoStores,
    /// Every disk has no space left, and then everything is killed
    FillAllThenKill,
    /// A second kill after one to four seconds, while the first recovery's pages are still unsaved
    KillInTurn,
    /// The same, but the first node leaves on SIGTERM
    KillAfterLeave,
    /// One store dies. While it is being written off, or soon after, a second returns empty
    WriteOffThenWipe,
    /// The same, with an older copy of the disk
    WriteOffThenRollBack,
    /// One more store takes its share and is removed again, while stores, nodes or all of them die
    AddAndRemoveStore,
    /// Of four stores one loses its disk, and a second dies once the others have rebuilt its share
    HealThenKill,
    /// Three more stores take their share, while a store, a node and the command die.
    /// It is only done if it is named, and is not for use with faults of two stores
    AddStores,
    /// Of six stores three fail in turn, each once the last one's share is rebuilt, while nodes stall. Then all nodes die,
    /// and the three come back. It is only done if it is named, and is not for use with faults of two stores
    HealInTurn,
    /// Nodes are paused in turn, and wake just before or after their eviction. Every other time the leading store is paused too
    Zombies,
    /// The backup is killed and started again. It needs `--backup`
    KillBackup,
    /// Up to four nodes, about a second apart
    KillSeveralInTurn,
    PauseSixth,
    /// Two nodes in turn, for about a lease each
    StutterTwo,
    LeaveThird,
    /// Two stores are paused for about a lease, three times
    StallStores,
    /// The leading store and a node die, and another node is paused or cut off
    Medley,
    KillBackupAndNode,
    /// A store and every third node
    IsolateZone,
    CutLeadersZoneFromAnother,
    CutFollowersZonesApart,
    /// Hosts fall silent, and disks lose what was not synced. These and the rest need `--hosts`
    PowerCutInZone,
    PowerCutOfStores,
    PowerCutEverywhere,
    /// The disk stays full, whatever the store frees
    FillOneDisk,
    /// Until commits fail. Reads must go on
    FillAllDisks,
    FillAllDisksAndKillNode,
}

impl Fault {
    /// Each fault that suits these clients, once.
    pub fn all_for(load: &Load) -> Vec<Fault> {
        let is_for_bank = |it: Fault| {
            it.strikes_several()
                || matches!(it, Calm | KillNode | CutFromAll | CutIncoming | WipeStore)
        };
        let is_for_ledger =
            |it: Fault| !it.strikes_several() && !matches!(it, AddStores | HealInTurn);
        let suits = |&it: &Fault| {
            load.clients > 0 && is_for_ledger(it) || load.bank.is_on() && is_for_bank(it)
        };
        Fault::value_variants().iter().copied().filter(suits).collect()
    }

    pub fn is_possible(self, shape: &Shape) -> bool {
        let has_hosts = shape.hosts.is_some();
        match self {
            KillBackup | KillBackupAndNode => shape.backup,
            FillStore | FillTwoStores | FillAllThenKill => has_hosts || shape.disk_mib.is_some(),
            _ if self >= PowerCutInZone => has_hosts,
            // Only a relay can break a connection, or tell what it is for.
            ResetLinks | Storm | CutRelay | CutFromLogs | CutFromPages => {
                !has_hosts && !shape.direct
            }
            _ => !self.cuts() || has_hosts || !shape.direct,
        }
    }

    /// Whether it is one of `zones.rs`.
    pub(super) fn strikes_several(self) -> bool {
        self >= KillSeveralInTurn
    }

    pub(super) fn cuts(self) -> bool {
        matches!(
            self,
            ResetLinks
                | CutFromAll
                | CutOldestFromAll
                | CutFromPeers
                | CutFromStores
                | CutOutgoing
                | CutIncoming
                | CutOnePair
                | CutMinority
                | CutStore
                | LagThenWipe
                | LagThenRollBack
                | Storm
                | CutOldestFromPeers
                | CutRelay
                | CutFromLogs
                | CutFromPages
                | HoldUpAndCut
                | Medley
                | IsolateZone
                | CutLeadersZoneFromAnother
                | CutFollowersZonesApart
        )
    }

    /// Whether its victims reach no quorum of stores.
    pub(super) fn ends_leases(self) -> bool {
        matches!(
            self,
            CutFromAll
                | CutOldestFromAll
                | CutFromStores
                | CutOutgoing
                | CutIncoming
                | CutMinority
                | KillTwoStores
                | PauseTwoStores
                | HoldUpAndCut
                | IsolateZone
                | PowerCutOfStores
        )
    }

    /// Whether every node but its victims must commit. After a cut between zones either side may give way.
    pub(super) fn spares_every_bystander(self) -> bool {
        !matches!(
            self,
            CutLeadersZoneFromAnother
                | CutFollowersZonesApart
                | FillAllDisks
                | FillAllDisksAndKillNode
        )
    }

    /// Whether it gives the archive no reason to start a new folder.
    pub(super) fn is_gentle(self) -> bool {
        matches!(
            self,
            Calm | KillNode
                | PauseSixth
                | LeaveThird
                | CutFromAll
                | CutIncoming
                | WipeStore
                | KillBackupAndNode
                | FillOneDisk
        )
    }

    pub(super) fn least_duration(self) -> Duration {
        Duration::from_secs(match self {
            PauseNode | PauseOldest | PauseHalf | PauseAllNodes => 10,
            _ if self.ends_leases() => 4,
            Calm | CutFromPeers | CutOnePair | PauseStore | CutStore => 3,
            CutOldestFromPeers | CutRelay | FillStore | FillAllThenKill => 3,
            CutFromLogs | CutFromPages => 5,
            _ => 0,
        })
    }
}
