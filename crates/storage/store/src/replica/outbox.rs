//! A replica's frames, between being made and being sent.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use tidepool_base::Incarnation;

use super::Party;
use crate::journal::BatchNumber;

pub(super) struct Frame {
    pub to: Party,
    /// The node's call that it answers.
    pub call: Option<u64>,
    pub bytes: Bytes,
}

#[derive(Default)]
pub(super) struct Outbox {
    /// In the order of the batches whose syncs they wait for.
    held: VecDeque<(BatchNumber, Frame)>,
    released: VecDeque<(Party, Bytes)>,
    /// The calls whose replies are held, or not made yet.
    owed: BTreeSet<(Incarnation, u64)>,
}

impl Outbox {
    pub fn owe(&mut self, node: Incarnation, call: u64) {
        self.owed.insert((node, call));
    }

    /// For the reply to `call`. See [`Reply`](tidepool_store_client::protocol::Reply).
    pub fn oldest_owed(&self, node: Incarnation, call: u64) -> u64 {
        self.owed.range((node, 0)..(node, call)).next().map_or(call, |(_, oldest)| *oldest)
    }

    pub fn hold(&mut self, until: BatchNumber, frame: Frame) {
        if let (Party::Node(node), Some(call)) = (frame.to, frame.call) {
            self.owe(node, call);
        }
        self.held.push_back((until, frame));
    }

    pub fn release(&mut self, frame: Frame) {
        self.settle(&frame);
        self.released.push_back((frame.to, frame.bytes));
    }

    pub fn release_through(&mut self, synced: BatchNumber) {
        while let Some((_, frame)) = self.held.pop_front_if(|(until, _)| *until <= synced) {
            self.release(frame);
        }
    }

    /// The nodes take that for a loss on the way.
    pub fn discard_held(&mut self) {
        std::mem::take(&mut self.held).iter().for_each(|(_, frame)| self.settle(frame));
    }

    pub fn poll(&mut self) -> Option<(Party, Bytes)> {
        self.released.pop_front()
    }

    fn settle(&mut self, frame: &Frame) {
        if let (Party::Node(node), Some(call)) = (frame.to, frame.call) {
            self.owed.remove(&(node, call));
        }
    }
}
