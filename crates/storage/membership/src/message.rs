//! What nodes and keepers say to each other. Any message may be lost, repeated or late.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidepool_base::storage::Reach;
use tidepool_base::{Build, ClusterId, Epoch, Incarnation, StoreId};

use crate::{Application, Electorate, Identity, Observations, State, Term};

/// Goes to every keeper, so a node never has to find out which one leads. It restates all that the
/// node still wants, and the node sees in the state when a wish has been met.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Request {
    /// The leader has not answered lately. A follower may have a way to it that the node lacks.
    pub relay: bool,
    /// The node's clock, which means nothing to the keeper.
    pub sent_nanos: u64,
    pub cluster: Option<ClusterId>,
    /// Of the node's copy of the state.
    pub revision: u64,
    pub application: Option<Application>,
    pub renewal: Option<Renewal>,
    /// An incarnation that this node has thrown away, so its lease need not be waited out.
    pub surrendered: Option<Incarnation>,
    /// Its last incarnation ended because the stores were full, which is no fault of the node's.
    pub lacked_space: bool,
    pub build: Build,
    pub appeal: Option<Appeal>,
}

/// From a node that would apply, if only it reached every member.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Appeal {
    pub identity: Identity,
    pub unreached: BTreeSet<Incarnation>,
    /// The names of the other appellants that it reaches.
    pub reached: BTreeSet<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Renewal {
    pub incarnation: Incarnation,
    pub departure: Departure,
    pub retire: BTreeSet<Incarnation>,
    pub suspects: BTreeSet<Incarnation>,
    pub reach: Reach,
    /// An epoch that is running out of timestamps.
    pub spent: Option<Epoch>,
    pub observations: Observations,
    /// It has made way for a successor, and has no transactions left.
    pub is_quiet: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Departure {
    Staying,
    Leaving,
    Finished,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Response {
    /// From any keeper: what was committed stays true, whoever tells it.
    State(State),
    /// From any keeper that has no grant to give.
    Heard { sent_nanos: u64 },
    /// From any keeper whose log has the member. It stands for `Heard` too.
    Grant(Grant),
    /// The voters have agreed to evict the incarnation.
    Condemned { cluster: ClusterId, incarnation: Incarnation },
    /// Answers an appeal: these nodes are kept out too.
    Appellants(Vec<Identity>),
    /// Answers an application from a node that has been flapping.
    Probation { time_left: Duration },
    /// Only the keepers of 0.6 say it, and it is ignored.
    Whereabouts { voter: StoreId, machine: MachineId },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct MachineId(u64);

/// One voter's part of a lease.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Grant {
    pub cluster: ClusterId,
    pub incarnation: Incarnation,
    pub sent_nanos: u64,
    /// The last that the voter knows to be committed. The grant counts only for a node that has seen as much.
    pub revision: u64,
    pub voter: StoreId,
    pub electorate: Electorate,
}

/// What keepers say to each other. `asked_nanos` is on the leader's clock.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Consultation {
    Question { term: Term, asked_nanos: u64, charges: BTreeMap<Incarnation, Charge> },
    Answer { term: Term, asked_nanos: u64, agreed: BTreeSet<Incarnation> },
}

/// Why the leader would evict a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Charge {
    /// A follower agrees if it has missed the member too.
    Silence,
    /// Only the leader hears what nodes say of their links, so a follower agrees if it still follows.
    CutOff,
}

/// Whether a follower that received this frame from a node should pass it on to the leader.
pub fn wants_relay(frame: &[u8]) -> bool {
    postcard::from_bytes::<Request>(frame).is_ok_and(|request| request.relay)
}

/// Whether this frame from a keeper makes a node give up its membership.
pub fn is_condemnation(frame: &[u8]) -> bool {
    matches!(postcard::from_bytes(frame), Ok(Response::Condemned { .. }))
}

pub(crate) fn encode(message: &impl Serialize) -> Bytes {
    postcard::to_stdvec(message).expect("a message can be encoded").into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_release_is_understood() {
        tidepool_fuzz::recorded::<crate::state::Proposal>("raft-log");
        tidepool_fuzz::recorded_message::<Request>("lease-requests");
        tidepool_fuzz::recorded_message::<Response>("lease-responses");
        tidepool_fuzz::recorded_message::<Consultation>("keeper-consultations");
    }
}
