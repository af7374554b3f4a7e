//! The rows that have come to one member of a team.
//!
//! It takes in all that it is sent, whatever it is working on, and puts in its temporary file what does not fit in
//! memory. So no two members can wait for each other's credit.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use tidepool_base::KeyRange;
use tidepool_types::{Result, SqlError, Value};

use super::codec;
use crate::Host;
use crate::execute::budget::{Extent, Reservation};
use crate::execute::operator::Operator;
use crate::execute::permutation::Order;
use crate::execute::run::Run;
use crate::execute::wait::Step;
use crate::expr::Slot;
use crate::node::{Exchange, Node};
use crate::workers::{Deal, Packet, Team};

pub struct Station {
    pub team: Rc<Team>,
    pub by_date: crate::execute::by_date::ByDate,
    inboxes: BTreeMap<u32, Inbox>,
    memory: Reservation,
    /// The streams and scans that have been begun with, and that would not give their rows again.
    begun: BTreeSet<u32>,
}

/// One stream. An empty packet ends a sender's part of it.
pub struct Inbox {
    by_sender: Vec<Vec<Chunk>>,
    ended: usize,
    memory: Reservation,
}

/// Whole rows.
enum Chunk {
    Held(Vec<u8>),
    Spilled(Extent),
}

impl Station {
    pub fn new(team: Rc<Team>, memory: Reservation) -> Station {
        Station {
            team,
            by_date: Default::default(),
            inboxes: BTreeMap::new(),
            memory,
            begun: BTreeSet::new(),
        }
    }

    /// A tree is run again if an error in it was only met ahead of its time.
    pub fn begin_once(&mut self, number: u32) -> Result<()> {
        match self.begun.insert(number) {
            true => Ok(()),
            false => Err(SqlError::unsupported("a second pass over a worker's share")),
        }
    }

    /// For an earlier stage: whether it was run.
    pub fn has_had(&self, stream: u32) -> bool {
        self.inboxes.contains_key(&stream)
    }

    fn inbox(&mut self, stream: u32) -> &mut Inbox {
        self.inboxes.entry(stream).or_insert_with(|| {
            let by_sender = (0..self.team.size()).map(|_| Vec::new()).collect();
            Inbox { by_sender, ended: 0, memory: self.memory.another() }
        })
    }

    async fn put_away(&mut self, Packet { from, stream, mut bytes }: Packet) -> Result<()> {
        let held: usize = self.inboxes.values().map(|it| it.memory.bytes()).sum();
        let Inbox { by_sender, ended, memory } = self.inbox(stream);
        // The operators spill once half of the memory is in use, by whomever.
        let is_full = held + bytes.len() > memory.budget().limit_bytes() / 3 || memory.is_crowded();
        if bytes.is_empty() {
            *ended += 1;
        } else if is_full {
            by_sender[from].push(Chunk::Spilled(memory.budget().write(bytes).await?));
        } else {
            bytes.shrink_to_fit();
            memory.add(bytes.len())?;
            by_sender[from].push(Chunk::Held(bytes));
        }
        Ok(())
    }

    /// Whatever has come, so that its senders get their credit.
    pub async fn take_in(&mut self) -> Result<()> {
        while let Some(packet) = self.team.receive() {
            self.put_away(packet).await?;
        }
        Ok(())
    }

    /// For any news.
    pub async fn wait(&mut self) -> Result<()> {
        match self.team.wait().await? {
            Some(packet) => self.put_away(packet).await,
            None => Ok(()),
        }
    }

    pub async fn wait_for_end(&mut self, stream: u32) -> Result<()> {
        while self.inbox(stream).ended < self.team.size() {
            self.wait().await?;
        }
        Ok(())
    }

    /// `None` once it has had its share.
    pub async fn next_deal(&mut self, share: u32) -> Result<Option<Vec<KeyRange>>> {
        loop {
            match self.team.take_deal(share) {
                Deal::Ranges(ranges) => return Ok(Some(ranges)),
                Deal::Done => return Ok(None),
                Deal::Pending => self.wait().await?,
            }
        }
    }

    pub async fn take_all(&mut self, stream: u32) -> Result<Inbox> {
        self.wait_for_end(stream).await?;
        Ok(self.inboxes.remove(&stream).expect("it has ended"))
    }

    /// All that each worker has sent on a stream.
    pub async fn take_bytes(&mut self, stream: u32) -> Result<Vec<Vec<u8>>> {
        let (Inbox { by_sender, memory, .. }, mut all) = (self.take_all(stream).await?, Vec::new());
        for chunks in by_sender {
            let mut bytes = Vec::new();
            for chunk in chunks {
                bytes.extend(match chunk {
                    Chunk::Held(held) => held,
                    Chunk::Spilled(extent) => memory.budget().read(extent).await?,
                });
            }
            all.push(bytes);
        }
        Ok(all)
    }
}

/// One pass over an inbox that is complete. The rows come sender by sender, or merged with ties in that order. So all
/// who were sent the same rows read the same sequence.
pub struct Receiving<'p> {
    exchange: &'p Exchange,
    carried: &'p [Slot],
    order: Order,
    /// Those that have rows left. The last gives the next, and has no keys ready if it is to be `advanced`.
    #[expect(clippy::vec_box, reason = "a merge moves them for each row")]
    senders: Vec<Box<Sender>>,
    is_advancing: bool,
    /// How many have been begun with.
    begun: usize,
}

struct Sender {
    number: usize,
    next_chunk: usize,
    bytes: Vec<u8>,
    offset: usize,
    /// Of the row at the offset.
    keys: Vec<Value>,
}

impl<'p> Receiving<'p> {
    pub fn new(node: &'p Node, exchange: &'p Exchange) -> Self {
        let order = exchange.order.iter().map(|key| key.order).collect();
        let (senders, is_advancing, begun) = Default::default();
        Receiving { exchange, carried: &node.carried, order, senders, is_advancing, begun }
    }

    #[inline]
    pub fn read(&mut self, inbox: &mut Inbox, slots: &mut [Value]) -> Step {
        let is_merge = !self.exchange.order.is_empty();
        loop {
            if self.is_advancing {
                self.advance(inbox)?;
            }
            if self.begun == inbox.by_sender.len() || !is_merge && !self.senders.is_empty() {
                break;
            }
            let (number, keys) = (self.begun, vec![Value::Null; self.exchange.order.len()]);
            self.senders
                .push(Sender { number, next_chunk: 0, bytes: Vec::new(), offset: 0, keys }.into());
            (self.begun, self.is_advancing) = (number + 1, true);
        }
        let Some(sender) = self.senders.last_mut() else { return Ok(false) };
        let rest = &mut &sender.bytes[sender.offset..];
        for slot in self.carried {
            slots[slot.0].set(codec::read(rest).ok_or_else(malformed)?);
        }
        // A row of no values still takes a byte.
        sender.offset = sender.bytes.len() - rest.len() + usize::from(self.carried.is_empty());
        self.is_advancing = is_merge || sender.offset == sender.bytes.len();
        Ok(true)
    }

    /// Moves the last sender to its place by its next row, or drops it if it has none.
    fn advance(&mut self, inbox: &mut Inbox) -> Step<()> {
        let sender = self.senders.last_mut().expect("one has given a row, or is new");
        if sender.offset == sender.bytes.len() {
            sender.bytes = match inbox.by_sender[sender.number].get_mut(sender.next_chunk) {
                None => Vec::new(),
                Some(Chunk::Spilled(extent)) => inbox.memory.budget().try_read(*extent)?,
                Some(Chunk::Held(bytes)) if self.exchange.is_reread => bytes.clone(),
                Some(Chunk::Held(bytes)) => {
                    inbox.memory.give_back(bytes.len());
                    std::mem::take(bytes)
                }
            };
            (sender.offset, sender.next_chunk) = (0, sender.next_chunk + 1);
        }
        self.is_advancing = false;
        let Some(mut sender) = self.senders.pop().filter(|it| !it.bytes.is_empty()) else {
            return Ok(());
        };
        let rest = &mut &sender.bytes[sender.offset..];
        for key in &mut sender.keys {
            key.set(codec::read(rest).ok_or_else(malformed)?);
        }
        sender.offset = sender.bytes.len() - rest.len();
        let place = self.senders.partition_point(|other| {
            let order = self.order.compare(&other.keys, &sender.keys);
            order.then(other.number.cmp(&sender.number)) == Ordering::Greater
        });
        self.senders.insert(place, sender);
        Ok(())
    }
}

fn malformed() -> SqlError {
    SqlError::internal("a worker has sent a malformed row")
}

impl<'p> Operator<'p> for Receiving<'p> {
    fn open(&mut self, _: &mut Run<'p>) {}

    fn next(&mut self, run: &mut Run<'p>, _: &dyn Host) -> Step {
        let station = run.station.as_mut().expect("only a worker has exchanges");
        if self.begun == 0 && !self.exchange.is_reread {
            station.begin_once(self.exchange.stream)?;
        }
        let inbox = station.inboxes.get_mut(&self.exchange.stream).expect("its stage is over");
        self.read(inbox, &mut run.slots)
    }

    fn held_bytes(&self) -> usize {
        self.senders.iter().map(|sender| sender.bytes.len()).sum()
    }
}

impl Run<'_> {
    pub fn station(&self) -> &Station {
        self.station.as_ref().expect("it is a worker's")
    }

    pub fn station_mut(&mut self) -> &mut Station {
        self.station.as_mut().expect("it is a worker's")
    }
}
