//! Crowds at one row. All must get their turn, and an operation must cost the same whether 10 others share it or 100,000. Cost is counted, and not timed: it is
//! the holders, waiters, bookings and reads that are looked at, and the messages that are sent.

use std::cell::Cell;

use tidepool_base::{
    Change, Edit, Field, Guard, Incarnation, Increment, Key, PageId, Row, Timestamp, TransactionId,
    TreeId,
};
use tidepool_btree::Leaf;
use tidepool_protocol::{LockMode, Premise};

use crate::bookings::Turn;
use crate::line::{Awaits, State};
use crate::locks::LockTable;
use crate::message::{Action, Locks, Message, Operation, Outcome, Probe, Ticket, Want};
use crate::outbox::Outbox;
use crate::report::Wait;

thread_local!(static WORK: Cell<u64> = const { Cell::new(0) });

pub fn count_work() {
    WORK.set(WORK.get() + 1);
}

const PAGE: PageId = PageId { tree: TreeId(1), number: 1 };
const SHARDS: u64 = 7;

/// One row, whose only column must not go below zero. Transactions go by their numbers.
struct Owner {
    key: Key,
    leaf: Leaf,
    locks: LockTable,
    outbox: Outbox,
    last_ticket: u64,
    clock: u64,
    /// Who has had a lock or a booking, in order, and whose read has gone ahead.
    granted: Vec<u64>,
    have_read: Vec<u64>,
    probes: Vec<Probe>,
}

fn transaction(number: u64) -> TransactionId {
    TransactionId { node: Incarnation(1 + (number % SHARDS) as u32), number }
}

fn lock_in(mode: LockMode) -> Want {
    Want::new(mode, Premise::Fetch)
}

fn addition(amount: i64, is_exclusive: bool) -> Want {
    let edits = [Edit::Add { column: 0, amount: amount.into() }].into();
    let increment = Increment { edits, guards: vec![Guard::AtLeast { column: 0, units: 0 }] };
    let premise = Premise::Allows { increment: increment.into(), is_exclusive };
    Want { awaits: Awaits::All(State::InHand), ..Want::new(LockMode::NoKeyUpdate, premise) }
}

impl Owner {
    fn of(balance: u64) -> Owner {
        let (key, mut leaf) = (Key::from(&b"total"[..]), Leaf::default());
        let row = Row::from_iter([Field::Integer(balance as i64)]);
        leaf.install(&key, Timestamp(1), Change::Put(row));
        Owner {
            key,
            leaf,
            locks: LockTable::default(),
            outbox: Outbox::new(Incarnation(0)),
            last_ticket: 0,
            clock: 1,
            granted: Vec::new(),
            have_read: Vec::new(),
            probes: Vec::new(),
        }
    }

    fn operation(&mut self, number: u64, action: Action) -> Operation {
        self.last_ticket += 1;
        Operation::new(transaction(number), Ticket(self.last_ticket), PAGE, action)
    }

    fn collect(&mut self, reads: impl IntoIterator<Item = Operation>) {
        self.have_read.extend(reads.into_iter().map(|read| read.transaction.number));
        for (_, message) in self.outbox.messages.drain(..) {
            count_work();
            match message {
                Message::Answer(answer) => {
                    use Outcome::{Booked, Chained, Entered, Granted, Shared};
                    if let Granted(_)
                    | Shared { .. }
                    | Entered(_)
                    | Chained { .. }
                    | Booked { .. } = answer.outcome
                    {
                        self.granted.push(answer.transaction);
                    }
                }
                Message::Probe(probe) => self.probes.push(probe),
                _ => {}
            }
        }
    }

    fn lock(&mut self, number: u64, want: Want) -> Ticket {
        let operation =
            self.operation(number, Action::Lock { key: self.key.clone(), want, wait: true });
        let caller = operation.caller();
        self.locks.lock(operation, caller, &self.leaf, &mut self.outbox);
        self.collect([]);
        caller.ticket
    }

    fn cancel(&mut self, number: u64, ticket: Ticket) {
        self.locks.cancel(&self.key, (transaction(number), ticket), &self.leaf, &mut self.outbox);
        self.collect([]);
    }

    fn release(&mut self, number: u64) {
        let all = (transaction(number), Locks::All);
        let reads = self.locks.release(self.key.clone(), all, &self.leaf, &mut self.outbox);
        self.collect(reads);
    }

    fn commit(&mut self, number: u64, amount: i64) {
        let Owner { key, leaf, locks, outbox, .. } = self;
        for state in [State::InHand, State::Stamped] {
            locks.advance(key, (transaction(number), state), None, leaf, outbox);
        }
        self.clock += 1;
        let change = Change::Edit([Edit::Add { column: 0, amount: amount.into() }].into());
        locks.note_install(
            key,
            (transaction(number), Timestamp(self.clock)),
            &change,
            leaf,
            outbox,
        );
        leaf.install(key, Timestamp(self.clock), change);
        self.release(number);
    }

    /// Commits those that are granted the row, in turn, until no more are. Says how many that were.
    fn commit_in_turn(&mut self, amount: i64) -> u64 {
        let mut count = 0;
        while let Some(&number) = self.granted.get(count) {
            self.commit(number, amount);
            count += 1;
        }
        self.granted.clear();
        count as u64
    }

    fn read(&mut self, number: u64) {
        let read = Action::Read {
            key: self.key.clone(),
            snapshot: Timestamp(self.clock + number),
            is_guess: false,
            is_bulk: false,
            is_batched: false,
            uncommitted: None,
        };
        let operation = self.operation(number, read);
        let admitted = self.locks.admit_read(operation, &mut self.outbox);
        self.collect(admitted);
    }

    /// All say that they will commit later.
    fn answer_probes(&mut self) {
        for Probe { transaction, sight, .. } in std::mem::take(&mut self.probes) {
            let reads = self.locks.clear(transaction, sight, &mut self.outbox);
            self.collect(reads);
        }
    }

    fn report(&mut self) {
        self.report_waits();
    }

    fn report_waits(&mut self) -> Vec<Wait> {
        let mut waits = Vec::new();
        self.locks.wake_overdue(&self.leaf, &mut self.outbox);
        self.locks.report_waits(&mut waits, u32::MAX, &mut self.outbox);
        waits.iter().for_each(|_| count_work());
        self.collect([]);
        waits
    }

    fn move_page(&mut self) {
        self.locks = postcard::from_bytes(&postcard::to_stdvec(&self.locks).unwrap()).unwrap();
    }
}

/// `run` is given the size of the crowd, and must leave the row free.
fn costs_the_same_in_any_crowd(run: impl Fn(&mut Owner, u64)) {
    let cost_for_each = |crowd| {
        let mut owner = Owner::of(crowd);
        WORK.set(0);
        run(&mut owner, crowd);
        assert!(owner.locks.is_empty());
        WORK.get() / crowd
    };
    let among_ten = cost_for_each(10);
    for crowd in [1000, 100_000] {
        let cost = cost_for_each(crowd);
        assert!(
            cost <= 2 * among_ten,
            "{cost} for each of {crowd}, and {among_ten} for each of 10"
        );
    }
}

#[test]
fn sharers_that_gather_behind_a_lock_and_are_read_meanwhile() {
    costs_the_same_in_any_crowd(|owner, crowd| {
        owner.lock(0, lock_in(LockMode::ForUpdate));
        (1..=crowd).for_each(|it| _ = owner.lock(it, addition(it as i64, false)));
        (0..3).for_each(|_| owner.report());
        owner.move_page();
        owner.granted.clear();
        owner.release(0);
        (1..=crowd).for_each(|it| owner.read(crowd + it));
        owner.move_page();
        owner.answer_probes();
        assert_eq!(owner.commit_in_turn(1), crowd);
        assert_eq!(owner.have_read.len() as u64, crowd);
    });
}

#[test]
fn reads_that_wait_for_one_writer() {
    costs_the_same_in_any_crowd(|owner, crowd| {
        owner.lock(0, lock_in(LockMode::Update));
        (1..=crowd).for_each(|it| owner.read(it));
        owner.answer_probes();
        assert_eq!(owner.have_read, Vec::from_iter(1..=crowd));
        owner.release(0);
    });
}

#[test]
fn increments_of_all_kinds_whose_transactions_have_checked_a_foreign_key() {
    costs_the_same_in_any_crowd(|owner, crowd| {
        (1..=crowd).for_each(|it| _ = owner.lock(it, lock_in(LockMode::KeyShare)));
        owner.granted.clear();
        for it in 1..=crowd {
            let is_exclusive = it % 3 != 0;
            let is_ranked = it % 9 == 0;
            owner.lock(it, Want { is_ranked, ..addition(1, is_exclusive) });
        }
        (0..3).for_each(|_| owner.report());
        assert_eq!(owner.commit_in_turn(1), crowd);
    });
}

#[test]
fn sharers_that_all_want_more() {
    costs_the_same_in_any_crowd(|owner, crowd| {
        (1..=crowd).for_each(|it| _ = owner.lock(it, lock_in(LockMode::Share)));
        owner.granted.clear();
        let tickets = Vec::from_iter((1..=crowd).map(|it| owner.lock(it, addition(1, true))));
        (0..3).for_each(|_| owner.report());
        let survivor = crowd / 2;
        let from_the_end = (1..=crowd).rev().zip(tickets.into_iter().rev());
        for (number, ticket) in from_the_end.filter(|it| it.0 != survivor) {
            owner.cancel(number, ticket);
            assert_eq!(owner.granted, []);
            owner.release(number);
        }
        assert_eq!(owner.granted, [survivor]);
        owner.commit_in_turn(1);
    });
}

#[test]
fn withdrawals_that_wait_to_see_how_the_others_end() {
    costs_the_same_in_any_crowd(|owner, crowd| {
        (1..=2 * crowd).for_each(|it| _ = owner.lock(it, addition(-1, false)));
        assert_eq!(std::mem::take(&mut owner.granted), Vec::from_iter(1..=crowd));
        for it in 1..=crowd {
            if it % 2 == 0 { owner.commit(it, -1) } else { owner.release(it) }
        }
        assert_eq!(owner.commit_in_turn(-1), crowd / 2);
    });
}

#[test]
fn bookings_that_come_for_their_turns_in_reverse() {
    for is_exclusive in [false, true] {
        costs_the_same_in_any_crowd(|owner, crowd| {
            let lazy = Turn::Lazy { may_have_turn: false, is_holding: false };
            (1..=crowd)
                .for_each(|it| _ = owner.lock(it, Want { turn: lazy, ..addition(-1, true) }));
            assert_eq!(std::mem::take(&mut owner.granted).len() as u64, crowd);
            for it in (1..=crowd).rev() {
                assert_eq!(owner.granted, []);
                if it == 1 {
                    (0..3).for_each(|_| owner.report());
                    owner.move_page();
                }
                owner.lock(it, Want { turn: Turn::Take, ..addition(-1, is_exclusive) });
            }
            assert!(owner.granted.iter().copied().eq(1..=if is_exclusive { 1 } else { crowd }));
            assert_eq!(owner.commit_in_turn(-1), crowd);
        });
    }
}

#[test]
fn a_waiter_that_stands_behind_many_who_must_stay_goes_at_the_next_report() {
    let mut owner = Owner::of(100);
    owner.lock(0, addition(-60, false));
    owner.lock(1, addition(-40, false));
    (2..=50).for_each(|it| _ = owner.lock(it, addition(0, false)));
    for it in 2..=50 {
        owner.lock(it, addition(if it == 50 { -40 } else { -41 }, false));
    }
    owner.granted.clear();
    owner.release(1);
    owner.report();
    assert_eq!(owner.granted, [50]);
}

#[test]
fn a_read_takes_no_answer_that_was_given_before_it_came() {
    let mut owner = Owner::of(0);
    (1..=100).for_each(|it| _ = owner.lock(it, addition(1, false)));
    owner.read(300);
    owner.read(200);
    owner.read(400);
    owner.answer_probes();
    assert_eq!(owner.have_read, [300]);
    let last = owner.probes.pop().expect("all are asked again");
    assert_eq!(last.sight, crate::Sight::Through(Timestamp(401)));
    owner.answer_probes();
    assert_eq!(owner.have_read, [300]);
    owner.commit(last.transaction.number, 1);
    assert_eq!(owner.have_read, [300, 200, 400]);
}

#[test]
fn an_update_passes_a_locker_that_waits_for_a_long_check() {
    let mut owner = Owner::of(0);
    owner.lock(1, lock_in(LockMode::KeyShare));
    owner.lock(2, lock_in(LockMode::ForUpdate));
    owner.lock(3, lock_in(LockMode::NoKeyUpdate));
    (0..100).for_each(|_| owner.report());
    owner.commit(3, 1);
    owner.lock(4, addition(1, true));
    owner.commit(4, 1);
    owner.lock(5, lock_in(LockMode::KeyShare));
    assert_eq!(owner.granted, [1, 3, 4, 5]);
    [1, 5].into_iter().for_each(|it| owner.release(it));
    assert_eq!(owner.granted, [1, 3, 4, 5, 2]);
}

#[test]
fn checks_that_overlap_without_end_let_a_locker_in() {
    for mode in [LockMode::ForUpdate, LockMode::Delete] {
        let mut owner = Owner::of(0);
        (1..=5).for_each(|it| _ = owner.lock(it, lock_in(LockMode::KeyShare)));
        owner.lock(0, lock_in(mode));
        for next in 6..=30 {
            owner.lock(next, lock_in(LockMode::KeyShare));
            owner.release(next - 5);
            owner.report();
        }
        assert_eq!(owner.granted.last(), Some(&0));
        owner.release(0);
        assert_eq!(owner.granted.len(), 31);
    }
}

/// The check that has the row may be waiting for the one that comes.
#[test]
fn a_check_is_delayed_for_a_locker_only_so_long_and_waits_for_no_one() {
    let mut owner = Owner::of(0);
    owner.lock(1, lock_in(LockMode::KeyShare));
    owner.lock(0, lock_in(LockMode::ForUpdate));
    owner.report();
    owner.lock(2, lock_in(LockMode::KeyShare));
    owner.release(1);
    (0..5).for_each(|_| owner.report());
    owner.lock(3, lock_in(LockMode::KeyShare));
    assert_eq!(owner.granted, [1, 2]);
    let waits = Vec::from_iter((0..25).flat_map(|_| owner.report_waits()));
    assert!(waits.iter().all(|wait| wait.waiter == transaction(0)));
    assert_eq!(owner.granted, [1, 2, 3]);
}
