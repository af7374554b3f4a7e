//! [`PostOffice`]: sorts a thread's parcels by the member of a team that each is for.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Poll, Waker};

use serde::{Deserialize, Serialize};
use tidepool_base::{Incarnation, KeyRange};
use tidepool_txn::{Engine, Post, Roster};
use tidepool_types::SqlError;

use super::dealer::Want;
use super::team::{Port, Team};
use super::{Contract, loss};

/// A shard with so many workers has no time to spare, and its own statements stay serial.
const MAX_WORKERS_PER_SHARD: usize = 4;
pub(super) const LEADER: u16 = u16::MAX;

/// A leader's workers are started in the order of these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Address {
    pub leader: Incarnation,
    pub team: u64,
    pub seat: u16,
}

/// It follows its payload, which so need not be copied.
#[derive(Serialize, Deserialize)]
pub(super) struct Envelope {
    pub to: Address,
    pub from: u16,
    pub letter: Letter,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Letter {
    /// With a [`Contract`].
    Start,
    Packet {
        stream: u32,
    },
    /// So many bytes of your packets have been taken.
    Credit(usize),
    Want(Want),
    Deal {
        scan: u32,
        ranges: Vec<KeyRange>,
        is_last: bool,
    },
    Finished,
    Failed(SqlError),
    /// The worker's node can't serve.
    Lost,
    Stop,
    /// The worker has waited for as long as any request does.
    Overdue,
}

pub struct PostOffice {
    engine: Rc<dyn Engine>,
    roster: RefCell<Roster>,
    ports: RefCell<BTreeMap<Address, Rc<RefCell<Port>>>>,
    /// Of each leader. Mail for a later worker has overtaken its start, and mail for an earlier one with no port is late.
    last_started: RefCell<BTreeMap<Incarnation, Address>>,
    starts: RefCell<VecDeque<(Address, Vec<u8>)>>,
    waker: Cell<Option<Waker>>,
    teams_hired: Cell<u64>,
}

impl PostOffice {
    pub fn new(engine: Rc<dyn Engine>) -> Rc<PostOffice> {
        let alone = vec![Incarnation::default()];
        let roster = Roster { members: alone.clone(), staying: alone, ..Roster::default() }.into();
        let (ports, last_started, starts, waker, teams_hired) = Default::default();
        Rc::new(PostOffice { engine, roster, ports, last_started, starts, waker, teams_hired })
    }

    /// How many shards can take a worker.
    pub fn shard_count(&self) -> usize {
        self.roster.borrow().staying.len()
    }

    /// Whether so many statements have workers already that one more would only add its overhead.
    pub fn is_busy(&self) -> bool {
        self.ports.borrow().keys().filter(|it| it.seat != LEADER).count() >= MAX_WORKERS_PER_SHARD
    }

    /// Sorts the post until a worker is to start on this thread. One task calls it, again and again.
    pub async fn next_worker(self: &Rc<Self>) -> (Rc<Team>, Contract) {
        poll_fn(|context| {
            loop {
                let start = self.starts.borrow_mut().pop_front();
                if let Some((address, contract)) = start {
                    let contract: Contract =
                        postcard::from_bytes(&contract).expect("members speak one format");
                    let team = Team::join(self.clone(), address, &contract.shards, None);
                    return Poll::Ready((team, contract));
                }
                match self.engine.poll_post(context) {
                    Poll::Ready(Post::Parcel(parcel)) => self.open(parcel),
                    Poll::Ready(Post::Roster(roster)) => self.learn(roster),
                    Poll::Pending => {
                        self.waker.set(Some(context.waker().clone()));
                        return Poll::Pending;
                    }
                }
            }
        })
        .await
    }

    /// The leader's address, and the shards of so many workers. The first is its own, if that stays.
    pub(super) fn new_team(&self, count: usize) -> Option<(Address, Vec<Incarnation>)> {
        let Roster { me, staying, .. } = &*self.roster.borrow();
        self.teams_hired.update(|count| count + 1);
        let shards = staying.iter().cycle().skip(staying.partition_point(|it| it < me)).take(count);
        let address = Address { leader: *me, team: self.teams_hired.get(), seat: LEADER };
        (!staying.is_empty()).then(|| (address, shards.copied().collect()))
    }

    pub(super) fn open_port(&self, address: Address, shards: &[Incarnation]) -> Rc<RefCell<Port>> {
        let port = self.ports.borrow_mut().entry(address).or_default().clone();
        port.borrow_mut().workers = shards.to_vec();
        self.check_members(address, &mut port.borrow_mut());
        port
    }

    pub(super) fn close_port(&self, address: Address) {
        self.ports.borrow_mut().remove(&address);
    }

    pub(super) fn send(&self, shard: Incarnation, envelope: Envelope, payload: Vec<u8>) {
        if shard == self.roster.borrow().me {
            return self.deliver(envelope, payload);
        }
        let length = payload.len() as u64;
        let mut parcel = postcard::to_extend(&envelope, payload).expect("a letter is plain data");
        parcel.extend(length.to_le_bytes());
        self.engine.send_parcel(shard, parcel);
    }

    fn open(&self, mut parcel: Vec<u8>) {
        let (rest, length) = parcel.split_last_chunk().expect("a parcel ends with a length");
        let length = u64::from_le_bytes(*length) as usize;
        let envelope = postcard::from_bytes(&rest[length..]).expect("members speak one format");
        parcel.truncate(length);
        self.deliver(envelope, parcel);
    }

    fn deliver(&self, Envelope { to, from, letter }: Envelope, payload: Vec<u8>) {
        if self.roster.borrow().members.binary_search(&to.leader).is_err() {
            return;
        }
        let (ports, started) =
            (&mut *self.ports.borrow_mut(), &mut *self.last_started.borrow_mut());
        if to.seat != LEADER && started.get(&to.leader) < Some(&to) {
            ports.entry(to).or_default();
        }
        if let Letter::Start = letter {
            started.insert(to.leader, to);
            self.starts.borrow_mut().push_back((to, payload));
            self.waker.take().into_iter().for_each(Waker::wake);
        } else if let Some(port) = ports.get(&to) {
            port.borrow_mut().take_in(from, letter, payload);
        }
    }

    fn learn(&self, roster: Roster) {
        let is_member = |shard: &Incarnation| roster.members.binary_search(shard).is_ok();
        let ports = &mut *self.ports.borrow_mut();
        self.last_started.borrow_mut().retain(|leader, _| is_member(leader));
        ports.retain(|address, port| is_member(&address.leader) || Rc::strong_count(port) > 1);
        self.roster.replace(roster);
        ports
            .iter()
            .for_each(|(address, port)| self.check_members(*address, &mut port.borrow_mut()));
    }

    /// A node that leaves waits for its own clients, but not for others' reports.
    fn check_members(&self, address: Address, port: &mut Port) {
        let Roster { members, leaving, .. } = &*self.roster.borrow();
        let is_gone = |shard: &Incarnation| members.binary_search(shard).is_err();
        if is_gone(&address.leader)
            || port.workers.iter().any(|shard| is_gone(shard) || leaving.contains(shard))
        {
            port.fail(loss());
        }
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn fuzz_envelopes_and_contracts() {
        tidepool_fuzz::decoder::<super::Envelope>(drop);
        tidepool_fuzz::decoder::<super::Contract>(drop);
    }
}
