//! A node's process on the ideal stack: one incarnation after another, and their renewals.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::Duration;

use tidepool_base::control::{ControlCommand, ControlEvent};
use tidepool_base::storage::StorageEvent;
use tidepool_base::{Incarnation, Moment, Timestamp, TransactionId, TreeId};
use tidepool_node::{Config, Frame, LiveShard, Posted, Switch, Waiters};
use tidepool_txn::{
    Arrivals, Cost, EngineError, Pushdown, Reply, Request, SchemaVersion, TableLock,
};

use super::control::LEASE;
use super::{Answer, Renewal};
use crate::network::Packet;
use crate::program::{Output, Program};
use crate::shape::Shape;
use crate::time::millis;
use crate::world::Input;

const RENEWAL_INTERVAL: Duration = millis(100);
const NO_NODE: EngineError = EngineError::NotServing("it has not joined");

pub struct IdealNode {
    config: Config,
    pushdown: fn() -> Box<dyn Pushdown>,
    process: usize,
    unconfirmed: Waiters,
    attempt: u64,
    node: Option<LiveShard>,
    /// Kept so that their clients can collect their replies.
    abandoned: BTreeMap<Incarnation, LiveShard>,
    /// Repeated with every renewal.
    wishes: Vec<ControlCommand>,
    next_renewal: Moment,
    is_leaving: bool,
    outputs: VecDeque<Output>,
    frames: VecDeque<Frame>,
}

impl IdealNode {
    /// No two processes may have the same `seed`.
    pub fn new(shape: &Shape, process: usize, seed: u64) -> IdealNode {
        IdealNode {
            config: shape.node.clone(),
            pushdown: shape.pushdown(),
            process,
            unconfirmed: Waiters::default(),
            attempt: seed,
            node: None,
            abandoned: BTreeMap::new(),
            wishes: Vec::new(),
            next_renewal: Moment::ZERO,
            is_leaving: false,
            outputs: VecDeque::new(),
            frames: VecDeque::new(),
        }
    }

    fn node_of(&mut self, incarnation: Incarnation) -> &mut LiveShard {
        let present = self.node.as_mut().filter(|node| node.incarnation() == incarnation);
        present.or(self.abandoned.get_mut(&incarnation)).expect("it ran in this process")
    }

    /// Sessions outlive an incarnation, and the versions that they see must go on rising.
    fn schema_versions_before(&self, incarnation: Incarnation) -> SchemaVersion {
        self.abandoned.range(..incarnation).map(|(_, node)| node.schema_version() + 1).sum()
    }

    fn handle_answer(&mut self, now: Moment, to: Incarnation, answer: Answer) {
        match (answer, self.node.as_mut().filter(|node| node.incarnation() == to)) {
            (Answer::Joined { attempt }, None) if attempt == self.attempt => {
                let (config, switch) = (self.config.clone(), Switch::new(1));
                let pushdown = (self.pushdown)();
                self.node =
                    Some(LiveShard::of_node(config, Arc::new(switch), to, 0, pushdown, now));
            }
            (
                Answer::Storage(StorageEvent::Fenced) | Answer::Control(ControlEvent::Removed),
                Some(_),
            ) => self.end_life(now),
            (Answer::Storage(event), Some(node)) => {
                self.outputs.push_back(Output::Event(to, event.clone()));
                node.handle_storage(now, event);
            }
            (Answer::Control(event), Some(node)) => {
                if let ControlEvent::LogsRetired { logs } = &event {
                    self.wishes
                        .retain(|wish| *wish != ControlCommand::RetireLogs { logs: logs.clone() });
                }
                if let ControlEvent::Lease { until } = event {
                    node.handle_renewal(Moment::ZERO + (until - (Moment::ZERO + LEASE)));
                }
                node.handle_control(now, event);
            }
            _ => {}
        }
    }

    fn end_life(&mut self, now: Moment) {
        let Some(mut node) = self.node.take() else { return };
        node.abandon();
        self.unconfirmed.end_life(&node, now);
        self.outputs.extend(std::iter::from_fn(|| node.poll_ready()).map(Output::Ready));
        self.abandoned.insert(node.incarnation(), node);
        self.wishes.clear();
        self.attempt = self.attempt.wrapping_add(1);
    }

    fn renew(&mut self, now: Moment) {
        let commands = self.wishes.clone();
        self.wishes.retain(|wish| !matches!(wish, ControlCommand::Suspect { .. }));
        self.next_renewal = now + RENEWAL_INTERVAL;
        let renewal = Renewal { process: self.process, attempt: self.attempt, sent: now, commands };
        self.outputs.push_back(Output::Renew(renewal));
    }
}

impl Program for IdealNode {
    fn handle(&mut self, now: Moment, input: Input) {
        let is_tick = matches!(input, Input::Tick);
        let ends_round = is_tick || matches!(input, Input::Flush);
        self.is_leaving |= matches!(input, Input::Leave);
        match (input, &mut self.node) {
            (Input::Answer(to, answer), _) => self.handle_answer(now, to, answer),
            (Input::Tick, Some(node)) if node.cache().wants_new_era() => self.end_life(now),
            (Input::PageLost(page), Some(node)) => node.note_lost_pages([page].into_iter()),
            (Input::Tick, Some(node)) => node.handle_tick(now),
            (Input::Flush, Some(node)) => node.flush(now),
            (Input::Leave, Some(node)) => node.start_leaving(now),
            (Input::Packet(_, Packet::Peer { to, frame, .. }), Some(node))
                if to == node.incarnation() =>
            {
                node.switch().receive(now, &frame, &mut Posted::default());
                node.take_mail(now);
            }
            _ => {}
        }
        if let Some(node) = self.node.as_ref().filter(|_| ends_round) {
            node.switch().transmit(now, |frame| self.frames.push_back(frame));
        }
        let wished = self.wishes.len();
        self.wishes.extend(std::iter::from_fn(|| self.node.as_mut()?.poll_control()));
        if self.wishes.len() > wished || is_tick && now >= self.next_renewal {
            self.renew(now);
        }
    }

    fn wants_flush(&self) -> bool {
        self.node.as_ref().is_some_and(|it| it.wants_flush() || it.switch().wants_to_transmit())
    }

    fn poll_output(&mut self) -> Option<Output> {
        let confirmed = || self.unconfirmed.poll_woken(self.node.as_ref()).map(Output::Wake);
        self.outputs.pop_front().or_else(confirmed).or_else(|| {
            let node = self.node.as_mut()?;
            let from = node.incarnation();
            (node.poll_storage().map(|command| Output::Command(from, command)))
                .or_else(|| {
                    let Frame { from, to, bytes: frame, .. } = self.frames.pop_front()?;
                    Some(Output::ToPeer { from, to, frame })
                })
                .or_else(|| node.poll_ready().map(Output::Ready))
        })
    }

    fn has_left(&self) -> bool {
        self.is_leaving && self.node.is_none()
    }

    fn first_shard(&mut self) -> Option<&mut LiveShard> {
        self.node.as_mut()
    }

    fn shards(&self) -> Vec<&LiveShard> {
        self.node.iter().collect()
    }

    fn waiting_for(&mut self, now: Moment) -> Option<String> {
        let reason =
            self.node.as_mut().map_or(Some("joining"), |node| node.status(now).waiting_for);
        reason.map(str::to_owned)
    }

    fn thread_count(&self) -> usize {
        1
    }

    fn vouch(
        &mut self,
        _: usize,
        now: Moment,
        id: Option<TransactionId>,
    ) -> Result<(), EngineError> {
        match &self.node {
            Some(node) if id.is_none_or(|id| id.node == node.incarnation()) => node.vouch(now, id),
            _ => Err(NO_NODE),
        }
    }

    fn poll_confirmation(
        &mut self,
        _: usize,
        now: Moment,
        arrivals: Arrivals,
        waker: &Waker,
    ) -> Poll<Result<(), EngineError>> {
        self.unconfirmed.poll(self.node.as_mut(), now, arrivals, waker)
    }

    fn schema_holds(&mut self, _: usize, premise: &tidepool_txn::SchemaPremise) -> bool {
        let earlier = self.schema_versions_before(Incarnation(u32::MAX));
        let mut own = premise.clone();
        own.version = own.version.wrapping_sub(earlier);
        self.node.as_ref().is_some_and(|node| node.schema_holds(&own))
    }

    fn schema_version(&mut self, _: usize) -> SchemaVersion {
        self.schema_versions_before(Incarnation(u32::MAX))
            + self.node.as_ref().map_or(0, LiveShard::schema_version)
    }

    fn is_crowded(&mut self, _: usize, row: &tidepool_txn::RowKey) -> bool {
        self.node.as_ref().is_some_and(|node| node.is_crowded(row))
    }

    fn cost(&mut self, _: usize, id: TransactionId) -> Cost {
        self.node.as_ref().map(|node| node.cost(id)).unwrap_or_default()
    }

    fn refused_rows(&mut self, _: usize, id: TransactionId) -> Vec<tidepool_txn::RowKey> {
        self.node.as_ref().map(|node| node.refused_rows(id)).unwrap_or_default()
    }

    fn has_lost(&mut self, _: usize, other: Incarnation) -> bool {
        self.node.as_ref().is_some_and(|node| node.view().has_left(other))
    }

    fn begin(&mut self, _: usize, now: Moment) -> Result<TransactionId, EngineError> {
        self.node.as_mut().ok_or(NO_NODE)?.begin(now)
    }

    fn submit(&mut self, now: Moment, id: TransactionId, mut request: Request) {
        if let Request::Commit(commit) = &mut request
            && let Some(premise) = &mut commit.schema
        {
            premise.version = premise.version.wrapping_sub(self.schema_versions_before(id.node));
        }
        self.node_of(id.node).submit(now, id, request);
    }

    fn take_reply(&mut self, now: Moment, id: TransactionId) -> Option<Result<Reply, EngineError>> {
        Some(match self.node_of(id.node).take_reply(now, id)? {
            Ok(Reply::Entered(own)) => {
                Ok(Reply::Entered(self.schema_versions_before(id.node) + own))
            }
            other => other,
        })
    }

    fn cancel(&mut self, now: Moment, id: TransactionId) {
        self.node_of(id.node).cancel(now, id);
    }

    fn end(&mut self, now: Moment, id: TransactionId) {
        self.node_of(id.node).end(now, id);
    }

    fn try_enter(&mut self, id: TransactionId, table_lock: TableLock) -> Option<SchemaVersion> {
        Some(
            self.node_of(id.node).try_enter(id, table_lock)? + self.schema_versions_before(id.node),
        )
    }

    fn release_snapshot(&mut self, id: TransactionId, snapshot: Timestamp) {
        self.node_of(id.node).release_snapshot(id, snapshot);
    }

    fn new_tree(&mut self, _: usize) -> Result<TreeId, EngineError> {
        self.node.as_mut().ok_or(NO_NODE)?.new_tree()
    }

    fn drop_tree(&mut self, _: usize, tree: TreeId) {
        self.node.iter_mut().for_each(|node| node.drop_tree(tree));
    }
}
