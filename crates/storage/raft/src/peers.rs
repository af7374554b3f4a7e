//! Calls from this voter to the others, over one link to each.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use openraft::alias::{SnapshotMetaOf, SnapshotOf, VoteOf};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, StreamAppendResult,
    TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{EmptyNode, RaftNetworkFactory, RaftNetworkV2};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidepool_base::StoreId;
use tidepool_membership::{ProcessId, State};
use tidepool_net::{Dialer, NetError, Sender};
use tokio::sync::oneshot;

use crate::Types;
use crate::plane::Plane;

const CALL_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum ToVoter {
    Call {
        id: u64,
        call: Box<Call>,
    },
    /// A node's request, from a follower's `link` to that node.
    Relay {
        link: u32,
        frame: Bytes,
    },
    /// From one keeper to another.
    Consultation(Bytes),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Call {
    /// Asks for the voter's record, and whether it has recovered. It is answered also while the voter recovers.
    Recover,
    Append(AppendEntriesRequest<Types>),
    PreVote(VoteRequest<Types>),
    Vote(VoteRequest<Types>),
    Snapshot(VoteOf<Types>, SnapshotMetaOf<Types>, Box<State>),
    Transfer(TransferLeaderRequest<Types>),
    /// Asks whether the voter has a link to this third one.
    Reaches(StoreId),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum FromVoter {
    /// Empty if the voter is not running Raft.
    Answer {
        id: u64,
        encoded: Bytes,
    },
    Relay {
        link: u32,
        frame: Bytes,
    },
}

#[derive(Clone, Default)]
pub(crate) struct Peer(Arc<Mutex<Calls>>);

#[derive(Default)]
struct Calls {
    sender: Option<Sender>,
    /// The last that answered at the store's address.
    process: Option<ProcessId>,
    last_answer: Option<Instant>,
    refuses_calls: bool,
    next_id: u64,
    waiting: BTreeMap<u64, oneshot::Sender<Bytes>>,
}

impl Peer {
    /// Keeps a link up for ever. `relayed` gets the leader's answers to nodes.
    pub async fn stay_connected(
        self,
        me: ProcessId,
        mut dialer: Dialer,
        relayed: impl Fn(u32, &[u8]),
    ) {
        loop {
            let mut link = dialer.dial_noting_refusals(|| self.0.lock().refuses_calls = true).await;
            self.0.lock().refuses_calls = false;
            link.sender.send_message(&me);
            let Ok(process) = link.receiver.message().await else { continue };
            self.0.lock().process = Some(process);
            self.0.lock().sender = Some(link.sender);
            while let Ok(message) = link.receiver.message().await {
                match message {
                    FromVoter::Answer { id, encoded } => {
                        self.0.lock().waiting.remove(&id).map(|caller| caller.send(encoded));
                    }
                    FromVoter::Relay { link, frame } => relayed(link, &frame),
                }
            }
            let mut calls = self.0.lock();
            calls.sender = None;
            calls.waiting.clear();
        }
    }

    pub fn is(&self, process: ProcessId) -> bool {
        self.process() == Some(process)
    }

    pub fn process(&self) -> Option<ProcessId> {
        self.0.lock().process
    }

    pub fn is_connected(&self) -> bool {
        self.0.lock().sender.is_some()
    }

    /// When it last answered a call, and whether its machine says that nothing listens.
    pub fn attendance(&self) -> (Option<Instant>, bool) {
        let calls = self.0.lock();
        (calls.last_answer, calls.refuses_calls)
    }

    pub fn relay(&self, link: u32, frame: &[u8]) {
        if let Some(sender) = &self.0.lock().sender {
            sender.send_message(&ToVoter::Relay { link, frame: Bytes::copy_from_slice(frame) });
        }
    }

    pub fn consult(&self, frame: &Bytes) {
        if let Some(sender) = &self.0.lock().sender {
            sender.send_message(&ToVoter::Consultation(frame.clone()));
        }
    }

    pub async fn call<Answer: DeserializeOwned>(&self, call: Call) -> Result<Answer, NetError> {
        let (answerer, answer) = oneshot::channel();
        {
            let calls = &mut *self.0.lock();
            let sender = calls.sender.as_ref().ok_or(NetError::Closed("there is none"))?;
            calls.next_id += 1;
            calls.waiting.retain(|_, caller| !caller.is_closed());
            calls.waiting.insert(calls.next_id, answerer);
            sender.send_message(&ToVoter::Call { id: calls.next_id, call: Box::new(call) });
        }
        let answer = tokio::time::timeout(CALL_TIMEOUT, answer).await;
        let encoded = answer.ok().and_then(Result::ok).ok_or(NetError::Timeout)?;
        let answer = postcard::from_bytes(&encoded);
        let answer = answer.map_err(|_| NetError::Closed("the voter is recovering"))?;
        self.0.lock().last_answer = Some(Instant::now());
        Ok(answer)
    }

    async fn call_raft<Answer: DeserializeOwned>(
        &self,
        call: Call,
    ) -> Result<Answer, Unreachable<Types>> {
        self.call(call).await.map_err(|error| Unreachable::new(&error))
    }
}

/// A peer, as Raft calls it.
pub(crate) struct Callee {
    peer: Peer,
    plane: Weak<Plane>,
}

impl RaftNetworkV2<Types> for Callee {
    type SnapshotData = State;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        let answer: StreamAppendResult<Types> = self.peer.call_raft(Call::Append(request)).await?;
        let stopped = || Unreachable::new(&NetError::Closed("the control plane has stopped"));
        self.plane.upgrade().ok_or_else(stopped)?.outlast_grants().await;
        Ok(answer.map_err(Into::into))
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        // Silence is a no. As an error, it could count as the yes of a peer without pre-votes.
        let refusal = VoteResponse::new(VoteOf::<Types>::new(0, 0), None, false);
        Ok(self.peer.call(Call::PreVote(request)).await.unwrap_or(refusal))
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        Ok(self.peer.call_raft(Call::Vote(request)).await?)
    }

    async fn full_snapshot(
        &mut self,
        vote: VoteOf<Types>,
        snapshot: SnapshotOf<Types, State>,
        _: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        Ok(self
            .peer
            .call_raft(Call::Snapshot(vote, snapshot.meta, snapshot.snapshot.into()))
            .await?)
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        Ok(self.peer.call_raft(Call::Transfer(request)).await?)
    }
}

/// The other stores.
#[derive(Clone, Default)]
pub(crate) struct Peers(Arc<Mutex<BTreeMap<StoreId, Peer>>>);

impl Peers {
    pub fn has(&self, store: StoreId) -> bool {
        self.0.lock().contains_key(&store)
    }

    pub fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }

    /// From now on it is called, if its address is known.
    pub fn get(&self, store: StoreId) -> Peer {
        self.0.lock().entry(store).or_default().clone()
    }
}

pub(crate) struct Network(pub Peers, pub Weak<Plane>);

impl RaftNetworkFactory<Types> for Network {
    type Network = Callee;

    async fn new_client(&mut self, target: u16, _: &EmptyNode) -> Callee {
        let Network(peers, plane) = self;
        Callee { peer: peers.get(StoreId(target)), plane: plane.clone() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_release_is_understood() {
        tidepool_fuzz::recorded::<crate::disk::Record>("raft-record");
        tidepool_fuzz::recorded_message::<ToVoter>("raft-calls");
        tidepool_fuzz::recorded_message::<FromVoter>("raft-answers");
    }
}
