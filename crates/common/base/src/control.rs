//! What a node asks of the control plane, and what it hears back.

use serde::{Deserialize, Serialize};

use crate::{Epoch, Incarnation, Moment};

/// A node's entry in a view.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// The number of the node, and of its first shard. The other shards have the next numbers.
    pub incarnation: Incarnation,
    /// One for each of its threads.
    pub shards: u16,
    /// Stays the same across a node's incarnations.
    pub name: String,
    /// Where peers, SQL clients and operators reach it, as host:port.
    pub peer_address: String,
    pub sql_address: String,
    pub http_address: String,
    pub duty: Duty,
}

/// How much of the cluster's work a member has. Older formats stored the first two as a boolean.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Duty {
    Full,
    /// It is handing over its pages, and takes no new work.
    Leaving,
    /// It keeps only its lease and its open transactions.
    Demoted(Slowness),
}

/// What a member was demoted for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Slowness {
    Loss { per_mille: u16 },
    Delay { millis: u16 },
}

impl std::fmt::Display for Slowness {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match *self {
            Slowness::Loss { per_mille } => {
                write!(out, "its links lost {:.1}% of their packets", f64::from(per_mille) / 10.0)
            }
            Slowness::Delay { millis } => write!(out, "its answers took {millis} ms"),
        }
    }
}

impl Default for Member {
    fn default() -> Member {
        let (incarnation, name, peer_address, sql_address, http_address) = Default::default();
        Member {
            incarnation,
            shards: 1,
            name,
            peer_address,
            sql_address,
            http_address,
            duty: Duty::Full,
        }
    }
}

impl Member {
    /// Only such a member has homes, copies and roles.
    pub fn is_staying(&self) -> bool {
        self.duty == Duty::Full
    }

    pub fn is_leaving(&self) -> bool {
        self.duty == Duty::Leaving
    }

    pub fn is_demoted(&self) -> bool {
        matches!(self.duty, Duty::Demoted { .. })
    }

    pub fn shards(&self) -> impl Iterator<Item = Incarnation> + Clone + use<> {
        let first = self.incarnation.0;
        (0..self.shards).map(move |index| Incarnation(first + u32::from(index)))
    }
}

/// The membership of one epoch, as committed by the control plane. A node may skip views.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    pub epoch: Epoch,
    /// The latest epoch that evicted someone, or 1. An evicted node's lease ended before it began.
    pub era: Epoch,
    /// In order of incarnation.
    pub members: Vec<Member>,
    /// The shards of former members, evicted or gone in good order, whose logs have not been retired.
    pub former: Vec<Incarnation>,
}

impl View {
    /// All that take part in the protocols, in order.
    pub fn shards(&self) -> impl Iterator<Item = Incarnation> + Clone {
        self.members.iter().flat_map(Member::shards)
    }

    /// The shards of the members that are neither leaving nor demoted.
    pub fn staying_shards(&self) -> impl Iterator<Item = Incarnation> {
        self.members.iter().filter(|member| member.is_staying()).flat_map(Member::shards)
    }

    pub fn shard_count(&self) -> usize {
        self.members.iter().map(|member| usize::from(member.shards)).sum()
    }

    #[inline]
    pub fn member_with(&self, shard: Incarnation) -> Option<&Member> {
        let after = self.members.partition_point(|member| member.incarnation <= shard);
        let member = &self.members[after.checked_sub(1)?];
        (shard.0 - member.incarnation.0 < member.shards.into()).then_some(member)
    }

    /// Incarnations are numbered in order, so one that is older than a member can't join later.
    pub fn has_lost(&self, shard: Incarnation) -> bool {
        let is_older = self.members.last().is_some_and(|newest| shard < newest.incarnation);
        is_older && self.member_with(shard).is_none()
    }

    /// For a shard whose commit has been read here. It had joined by this view, since no epoch opens
    /// until every member has entered it.
    pub fn has_left(&self, writer: Incarnation) -> bool {
        self.member_with(writer).is_none()
    }

    /// For tools that deal with each log: every shard, as if it were a member of its own.
    pub fn by_shard(&self) -> View {
        let split = |member: &Member| -> Vec<_> {
            let alone = |incarnation| Member { incarnation, shards: 1, ..member.clone() };
            member.shards().map(alone).collect()
        };
        View { members: self.members.iter().flat_map(split).collect(), ..self.clone() }
    }
}

/// The lease client repeats each of these, but `Suspect`, until it has taken effect.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ControlCommand {
    /// This node has not heard from `peer` for a second. Sent again while that lasts. If both
    /// keep renewing, the control plane evicts whichever node best explains the complaints.
    Suspect { peer: Incarnation },
    /// Starts an epoch in which this node is `leaving`.
    StartLeaving,
    /// This node holds nothing any more. Starts an epoch without it, in the same era.
    FinishLeaving,
    /// Everything in these logs is in stored pages. Later views omit them; no epoch starts.
    RetireLogs { logs: Vec<Incarnation> },
    /// Starts an epoch with the same members, unless `spent` is over already.
    NextEpoch { spent: Epoch },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ControlEvent {
    /// The node may serve until `until`, counted from when it sent the renewal.
    Lease { until: Moment },
    /// A view of a higher epoch than the last.
    View(View),
    /// `RetireLogs` has taken effect: no view of a later epoch will name these.
    LogsRetired { logs: Vec<Incarnation> },
    /// This incarnation is no longer a member, because it was evicted or finished leaving.
    Removed,
}
