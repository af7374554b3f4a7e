//! [`Team`]: a leader and its workers, as one of them sees it.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::future::poll_fn;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Poll, Waker};

use serde::Serialize;
use tidepool_base::{Incarnation, KeyRange, TreeId};
use tidepool_txn::{EngineError, Interrupt, Source, Transaction, View};
use tidepool_types::{Result, SqlError};

use super::dealer::{Dealer, Want};
use super::office::{Address, Envelope, LEADER, Letter, PostOffice};
use super::{Contract, Job, encode_brief, is_overdue, loss};
use crate::Host;

/// About how much may be on its way to one member, from all the others together.
const WINDOW_BYTES: usize = 8 << 20;
const LEAST_WINDOW_BYTES: usize = 64 << 10;
/// Payments share the links, and wait behind no more than this.
const MOST_WINDOW_BYTES: usize = 512 << 10;

/// Workers have the numbers from zero, and the leader the next. When the leader drops it, all workers stop.
pub struct Team {
    office: Rc<PostOffice>,
    address: Address,
    /// Of each member.
    shards: Vec<Incarnation>,
    port: Rc<RefCell<Port>>,
    window_bytes: usize,
    /// The leader's. The dealer is away while it works.
    lead: Option<(Transaction, RefCell<Option<Dealer>>)>,
}

pub struct Packet {
    pub from: usize,
    pub stream: u32,
    pub bytes: Vec<u8>,
}

pub enum Deal {
    /// In the order of their keys.
    Ranges(Vec<KeyRange>),
    /// Ask again after [`Team::wait`].
    Pending,
    Done,
}

/// What has come for one member.
#[derive(Default)]
pub(super) struct Port {
    pub workers: Vec<Incarnation>,
    packets: VecDeque<Packet>,
    /// By member: the bytes that it has not yet given credit for, and those that it has not been given credit for.
    accounts: Vec<(usize, usize)>,
    wants: Vec<(usize, Want)>,
    /// By scan: what is still to be read, and whether no more will come.
    deals: BTreeMap<u32, (Option<Vec<KeyRange>>, bool)>,
    finished: usize,
    failure: Option<SqlError>,
    has_news: bool,
    waker: Option<Waker>,
    /// A worker's. It is raised with the failure.
    interrupt: Arc<Interrupt>,
}

impl Port {
    pub fn take_in(&mut self, from: u16, letter: Letter, bytes: Vec<u8>) {
        let from = usize::from(from);
        match letter {
            Letter::Packet { stream } => self.packets.push_back(Packet { from, stream, bytes }),
            Letter::Credit(bytes) => self.accounts[from].0 -= bytes,
            Letter::Want(want) => self.wants.push((from, want)),
            Letter::Deal { scan, ranges, is_last } => {
                self.deals.insert(scan, (Some(ranges), is_last));
            }
            Letter::Finished => self.finished += 1,
            Letter::Failed(error) => self.fail(error),
            Letter::Lost => self.fail(loss()),
            Letter::Overdue => self.fail(EngineError::NO_ANSWER.into()),
            Letter::Stop => self.fail(EngineError::Cancelled.into()),
            Letter::Start => unreachable!("it is for the office"),
        }
        self.wake();
    }

    pub fn fail(&mut self, error: SqlError) {
        self.failure.get_or_insert(error);
        self.interrupt.raise(EngineError::Terminated);
        self.wake();
    }

    fn wake(&mut self) {
        self.has_news = true;
        self.waker.take().into_iter().for_each(Waker::wake);
    }
}

impl Team {
    /// Starts so many workers, at the view's snapshot. `None` if the host can have none, or the brief can't be sent.
    pub async fn hire(
        host: &dyn Host,
        view: &View,
        job: Job,
        brief: &impl Serialize,
        count: usize,
    ) -> Result<Option<Rc<Team>>> {
        let (Some(office), transaction) = (host.post_office(), view.transaction()) else {
            return Ok(None);
        };
        let Some(brief) = encode_brief(brief) else { return Ok(None) };
        transaction.observe(Source::Anything).await?;
        let snapshot = view.snapshot().await?;
        let Some((address, shards)) = office.new_team(count) else { return Ok(None) };
        let team = Team::join(office.clone(), address, &shards, Some(transaction.clone()));
        let (leader, credentials) = (transaction.id(), host.credentials(address.team));
        let table_locks = transaction.held_table_locks();
        let contract = Contract { job, leader, snapshot, table_locks, credentials, brief, shards };
        let contract = postcard::to_stdvec(&contract).map_err(SqlError::internal)?;
        (0..count).for_each(|worker| team.post(worker, Letter::Start, contract.clone()));
        Ok(Some(team))
    }

    pub(super) fn join(
        office: Rc<PostOffice>,
        address: Address,
        workers: &[Incarnation],
        leading: Option<Transaction>,
    ) -> Rc<Team> {
        let (port, shards) =
            (office.open_port(address, workers), [workers, &[address.leader]].concat());
        port.borrow_mut().accounts = vec![(0, 0); shards.len()];
        let window_bytes =
            (WINDOW_BYTES / shards.len()).clamp(LEAST_WINDOW_BYTES, MOST_WINDOW_BYTES);
        let lead = leading.map(|it| (it, RefCell::new(Some(Dealer::new(workers)))));
        Rc::new(Team { office, address, shards, port, window_bytes, lead })
    }

    /// How many workers it has.
    pub fn size(&self) -> usize {
        self.shards.len() - 1
    }

    pub fn me(&self) -> usize {
        self.size().min(self.address.seat.into())
    }

    pub fn leader(&self) -> usize {
        self.size()
    }

    /// What stops a worker.
    pub fn interrupt(&self) -> Arc<Interrupt> {
        self.port.borrow().interrupt.clone()
    }

    /// Packets to one member arrive in order. Before sending more, wait while [`Self::is_congested`].
    pub fn send(&self, to: usize, stream: u32, bytes: Vec<u8>) {
        self.port.borrow_mut().accounts[to].0 += bytes.len();
        self.post(to, Letter::Packet { stream }, bytes);
    }

    pub fn is_congested(&self) -> bool {
        self.port.borrow().accounts.iter().any(|account| account.0 > self.window_bytes)
    }

    /// For the leader: whether all workers have ended well, and it has had all their packets.
    pub fn is_finished(&self) -> bool {
        let port = self.port.borrow();
        port.finished == self.size() && port.packets.is_empty()
    }

    /// A packet that has come already.
    pub fn receive(&self) -> Option<Packet> {
        let mut port = self.port.borrow_mut();
        let packet = port.packets.pop_front()?;
        let taken = &mut port.accounts[packet.from].1;
        *taken += packet.bytes.len();
        if *taken >= self.window_bytes / 2 {
            let credit = Letter::Credit(std::mem::take(taken));
            drop(port);
            self.post(packet.from, credit, Vec::new());
        }
        Some(packet)
    }

    /// The next packet, or `None` after any other news. Only while the leader calls this are ranges dealt out.
    pub async fn wait(&self) -> Result<Option<Packet>> {
        poll_fn(|context| {
            if let Some((transaction, _)) = &self.lead {
                transaction.interrupt().watch(context.waker())?;
            }
            let port = &mut *self.port.borrow_mut();
            if let Some(error) = port.failure.as_ref().filter(|_| port.finished < self.size()) {
                return Poll::Ready(Err(error.clone()));
            } else if std::mem::take(&mut port.has_news) || !port.packets.is_empty() {
                return Poll::Ready(Ok(()));
            }
            port.waker = Some(context.waker().clone());
            Poll::Pending
        })
        .await?;
        let wants = std::mem::take(&mut self.port.borrow_mut().wants);
        if let Some((transaction, place)) = self.lead.as_ref().filter(|_| !wants.is_empty()) {
            let mut dealer = place.take().ok_or_else(loss)?;
            let post = |worker, deal| self.post(worker, deal, Vec::new());
            Box::pin(dealer.serve(transaction, wants, post)).await?;
            place.replace(Some(dealer));
        }
        Ok(self.receive())
    }

    /// Asks for a share of some ranges, which are in order. All workers that ask under one number name the same, and
    /// each key goes to one of them. Those for a worker that never asks may go to none.
    pub fn want(&self, scan: u32, tree: TreeId, ranges: Vec<KeyRange>) {
        if !self.has_wanted(scan) {
            self.port.borrow_mut().deals.insert(scan, (None, false));
            self.post(
                self.leader(),
                Letter::Want(Want { scan, all: Some((tree, ranges)) }),
                Vec::new(),
            );
        }
    }

    pub fn has_wanted(&self, scan: u32) -> bool {
        self.port.borrow().deals.contains_key(&scan)
    }

    /// The next deal is asked for at once, and so is there when this one has been read.
    pub fn take_deal(&self, scan: u32) -> Deal {
        let dealt = self.port.borrow_mut().deals.get_mut(&scan).map(|it| (it.0.take(), it.1));
        match dealt.expect("it has asked") {
            (None, true) => Deal::Done,
            (None, false) => Deal::Pending,
            (Some(ranges), is_last) => {
                if !is_last {
                    self.post(self.leader(), Letter::Want(Want { scan, all: None }), Vec::new());
                }
                Deal::Ranges(ranges)
            }
        }
    }

    /// A worker's last act. It then stays to give credit, since others may still have rows that it did not need.
    pub async fn sign_off(&self, outcome: Result<()>) {
        let has_failed_already = self.port.borrow().failure.is_some();
        let letter = match outcome {
            Ok(()) => Letter::Finished,
            Err(error) if is_overdue(&error) => Letter::Overdue,
            Err(error) => match error.engine {
                Some(EngineError::NotServing(_) | EngineError::Recovery) => Letter::Lost,
                _ if has_failed_already => Letter::Lost,
                _ => Letter::Failed(error),
            },
        };
        self.post(self.leader(), letter, Vec::new());
        while self.wait().await.is_ok() {}
    }

    fn post(&self, member: usize, letter: Letter, payload: Vec<u8>) {
        let seat = if member == self.leader() { LEADER } else { member as u16 };
        let (to, from) = (Address { seat, ..self.address }, self.me() as u16);
        self.office.send(self.shards[member], Envelope { to, from, letter }, payload);
    }
}

impl Drop for Team {
    fn drop(&mut self) {
        self.office.close_port(self.address);
        if self.lead.is_some() {
            (0..self.size()).for_each(|worker| self.post(worker, Letter::Stop, Vec::new()));
        }
    }
}
