//! Lazy increments keep their places in a row's line, whichever node dies.

use tidepool_base::switches::Planted;
use tidepool_base::{Change, Edit, Increment, TransactionId};
use tidepool_protocol::{EngineError, LockMode, Premise, Reply, Request, Write};

use crate::cluster::{Cluster, commit, key, put};

const OWNER: u32 = 5;

fn one_more() -> Increment {
    Increment { edits: [Edit::Add { column: 0, amount: 1.into() }].into(), guards: Vec::new() }
}

fn share() -> Request {
    let locks = vec![(key(0), LockMode::NoKeyUpdate, Premise::escrow(one_more()))];
    Request::TakeTurns { locks, since: None, draw: None }
}

fn book(cluster: &mut Cluster, node: u32) -> TransactionId {
    let (transaction, increment) = (cluster.begin(node), one_more().into());
    let lazy = (key(0), LockMode::NoKeyUpdate, Premise::Lazy { increment, may_have_turn: false });
    assert!(matches!(
        cluster.ask(transaction, Request::Acquire(vec![lazy])),
        Ok(Reply::Booked(..))
    ));
    transaction
}

/// Says whether the later of two bookings has waited for the earlier, after the row's owner has died.
fn keeps_order(nodes: [u32; 2]) -> bool {
    let mut cluster = Cluster::start(5, |_| {});
    cluster.commit(1, [put(0, 0)]);
    cluster.rest();
    assert_eq!(cluster.owner_of_first_leaf(), OWNER);
    let [earlier, later] = nodes.map(|node| book(&mut cluster, node));
    cluster.replace(&[OWNER], []);
    cluster.submit(later, share());
    (0..200).for_each(|_| cluster.step());
    let now = cluster.now;
    if cluster.node(later.node.0).take_reply(now, later).is_some() {
        return false;
    }
    assert!(matches!(cluster.ask(earlier, share()), Ok(Reply::Locked(_))));
    assert!(matches!(cluster.answer(later), Ok(Reply::Locked(_))));
    for transaction in [later, earlier] {
        let added =
            Write { row: key(0), change: Change::Edit(one_more().edits), claim: Premise::Held };
        assert_eq!(cluster.ask(transaction, commit([added])), Ok(Reply::Committed));
    }
    assert_eq!(cluster.scan(4), [2]);
    cluster.rest();
    assert!(!cluster.has_locks());
    true
}

#[test]
fn bookings_keep_their_order_through_an_eviction() {
    assert!(keeps_order([2, 3]) && keeps_order([3, 2]));
    let _bug = Planted::new("booking_loses_its_place");
    assert!(!(keeps_order([2, 3]) && keeps_order([3, 2])));
}

#[test]
fn a_commit_without_its_turn_or_its_lock_fails_alone() {
    let mut cluster = Cluster::start(2, |_| {});
    cluster.commit(1, [put(0, 0)]);
    for transaction in [book(&mut cluster, 1), cluster.begin(1)] {
        let added =
            Write { row: key(0), change: Change::Edit(one_more().edits), claim: Premise::Held };
        assert!(matches!(cluster.ask(transaction, commit([added])), Err(EngineError::Misfit(_))));
    }
    assert_eq!(cluster.scan(1), [0]);
    cluster.rest();
    assert!(!cluster.has_locks());
}
