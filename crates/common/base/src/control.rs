//! What a node asks of the control plane, and what it hears back.

use serde::{Deserialize, Serialize};

use crate::{Epoch, Incarnation, Moment};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub incarnation: Incarnation,
    /// Stays the same across a node's incarnations.
    pub name: String,
    /// Where peers, SQL clients and operators reach it, as host:port.
    pub peer_address: String,
    pub sql_address: String,
    pub http_address: String,
    /// It is handing over its pages, and takes no new work.
    pub leaving: bool,
}

impl Member {
    /// Parts a node's name from the number of any of its members but the first.
    pub const NUMBER_SIGN: char = '#';

    /// The process that runs this member. One with many threads runs several.
    pub fn node_name(&self) -> &str {
        self.name.split_once(Member::NUMBER_SIGN).map_or(&self.name, |(node, _)| node)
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
    /// Former members, evicted or gone in good order, whose logs have not been retired.
    pub former: Vec<Incarnation>,
}

impl View {
    /// Incarnations are numbered in order, so one that is older than a member can't join later.
    pub fn has_lost(&self, node: Incarnation) -> bool {
        let mut members = self.members.iter().map(|member| member.incarnation);
        members.find(|&member| member >= node).is_some_and(|member| member > node)
    }

    /// For operators: the eldest member of each process, under the name of the process.
    pub fn nodes(&self) -> Vec<Member> {
        let mut nodes = Vec::<Member>::new();
        for member in &self.members {
            if nodes.iter().all(|node| node.name != member.node_name()) {
                nodes.push(Member { name: member.node_name().to_owned(), ..member.clone() });
            }
        }
        nodes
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
