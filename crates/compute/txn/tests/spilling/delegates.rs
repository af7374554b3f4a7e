//! Two pieces that write one row, and so one entry of an index.

use std::rc::Rc;

use tidepool_txn::{
    Assignment, Delegation, EngineError, Isolation, Landing, LockMode, Mandate, Transaction,
};

use crate::gated::Gated;
use crate::{ACCOUNT, ENTRY, bank, begin, committed, is_batch, key, large, lock, now, row, spill};

struct Worker {
    transaction: Transaction,
    assignment: Assignment,
}

impl Worker {
    fn hire(engine: &Rc<Gated>, mandate: &Mandate) -> Worker {
        let transaction = begin(engine, Isolation::ReadCommitted);
        let (assignment, _) = now(transaction.take_mandate(mandate.clone()));
        Worker { transaction, assignment }
    }

    fn begin_piece(&self, delegation: &mut Delegation) {
        let piece = delegation.open_piece().unwrap();
        self.assignment.begin_piece(piece, delegation.first_open(), false).unwrap();
    }

    fn report(&self, landing: Landing, delegation: &mut Delegation) {
        assert!(delegation.accept(now(self.assignment.await_landing(landing))).unwrap());
    }

    /// The row's deletion lands, and that of its entry is held at the gate.
    fn remove_account(&self, engine: &Gated, delegation: &mut Delegation) -> Landing {
        self.begin_piece(delegation);
        now(lock(&self.transaction, LockMode::Delete));
        self.transaction.delete(&key(ACCOUNT)).unwrap();
        spill(&self.transaction);
        engine.hold(is_batch);
        self.transaction.delete(&key(ENTRY)).unwrap();
        self.assignment.end_piece().unwrap()
    }

    fn take_key_over(&self, delegation: &mut Delegation) -> Result<Landing, EngineError> {
        self.begin_piece(delegation);
        add_account(&self.transaction);
        self.assignment.end_piece()
    }
}

fn add_account(transaction: &Transaction) {
    assert!(now(transaction.insert(&key(ACCOUNT), row(7))));
    transaction.put(&key(ENTRY), row(7)).unwrap();
}

/// Whichever workers do what, the account and its entry must both be there in the end.
fn lead(statement: impl FnOnce(&Rc<Gated>, &Transaction, Delegation, [Worker; 2])) {
    let engine = bank();
    let leader = large(&engine);
    let (delegation, mandate) = now(leader.view().delegate(&[])).unwrap();
    statement(&engine, &leader, delegation, [(); 2].map(|()| Worker::hire(&engine, &mandate)));
    now(leader.commit());
    assert_eq!([ACCOUNT, ENTRY].map(|it| committed(&engine, it)), [Some(7); 2]);
}

#[test]
fn no_piece_overtakes_the_blind_write_of_another_worker() {
    lead(|engine, leader, mut delegation, [early, late]| {
        let first = early.remove_account(engine, &mut delegation);
        let second = late.take_key_over(&mut delegation);
        engine.open();
        early.report(first, &mut delegation);
        match second {
            Ok(second) => late.report(second, &mut delegation),
            Err(_) => {
                drop(delegation);
                add_account(leader);
            }
        }
    });
}

#[test]
fn a_piece_may_follow_an_open_one_of_its_own_worker() {
    lead(|engine, _, mut delegation, [worker, _]| {
        let first = worker.remove_account(engine, &mut delegation);
        let second = worker.take_key_over(&mut delegation).unwrap();
        engine.open();
        [first, second].into_iter().for_each(|it| worker.report(it, &mut delegation));
    });
}

#[test]
fn a_piece_may_follow_one_that_has_been_accepted() {
    lead(|engine, _, mut delegation, [early, late]| {
        let first = early.remove_account(engine, &mut delegation);
        engine.open();
        early.report(first, &mut delegation);
        late.report(late.take_key_over(&mut delegation).unwrap(), &mut delegation);
    });
}
