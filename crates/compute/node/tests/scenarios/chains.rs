//! A hot row is passed on before its writer commits.

use tidepool_base::{Edit, Increment, TransactionId};
use tidepool_txn::{Claim, Commit, EngineError, LockMode, Need, Reply, Request, Write};

use crate::cluster::{Answer, Cluster, key, put, value_of};

const CUSTOMER: u32 = 1;
const BANK: u32 = 2;

/// A transaction, and the values that it has been given.
struct Payment {
    id: TransactionId,
    read: Vec<(u32, i64)>,
}

impl Payment {
    fn begin(cluster: &mut Cluster) -> Payment {
        Payment { id: cluster.begin(2), read: Vec::new() }
    }

    /// Asks for an account, with the forecast that it will add 1.
    fn ask(&self, cluster: &mut Cluster, account: u32) {
        let edits = [Edit::Add { column: 0, amount: 1.into() }].into();
        let forecast = Some(Increment { edits, guards: Vec::new() }.into());
        let need = Need::Successor { mode: LockMode::NoKeyUpdate, forecast, is_ahead: false };
        cluster.submit(self.id, Request::Acquire(vec![(key(account), need)]));
    }

    fn hear(&mut self, cluster: &mut Cluster, account: u32) -> i64 {
        let answer = cluster.answer(self.id);
        let Ok(Reply::Locked(rows)) = answer else { panic!("{answer:?} to a lock") };
        let value = value_of(rows[0].as_ref().and_then(|it| it.row.as_deref()).expect("it exists"));
        self.read.push((account, value));
        value
    }

    fn take(&mut self, cluster: &mut Cluster, account: u32) -> i64 {
        self.ask(cluster, account);
        self.hear(cluster, account)
    }

    fn start_commit(&self, cluster: &mut Cluster) {
        let add = |&(account, value)| Write { claim: Claim::Held, ..put(account, value + 1) };
        let writes = self.read.iter().map(add).collect();
        let commit = Commit { writes, may_pass_on: true, ..Commit::default() };
        cluster.submit(self.id, Request::Commit(commit));
    }

    fn commit(self, cluster: &mut Cluster) -> Answer {
        self.start_commit(cluster);
        let answer = cluster.answer(self.id);
        cluster.end(self.id);
        answer
    }
}

/// Two accounts that have each had 20 payments in a row, and so trust forecasts. A foreign key's lock
/// keeps them from being forgotten in between.
fn hot_accounts() -> Cluster {
    let mut cluster = Cluster::start(3, |_| {});
    cluster.commit(1, [put(CUSTOMER, -20), put(BANK, -20)]);
    let keeper = cluster.begin(1);
    let needs = [CUSTOMER, BANK].map(|account| (key(account), Need::Presence));
    cluster.ask(keeper, Request::Acquire(needs.into())).expect("they exist");
    for _ in 0..20 {
        let mut payment = Payment::begin(&mut cluster);
        payment.take(&mut cluster, CUSTOMER);
        payment.take(&mut cluster, BANK);
        assert_eq!(payment.commit(&mut cluster), Ok(Reply::Committed));
    }
    cluster.rest();
    cluster
}

#[test]
fn a_follower_runs_again_if_its_predecessor_rolls_back() {
    let mut cluster = hot_accounts();
    let [mut first, mut second] = [(); 2].map(|()| Payment::begin(&mut cluster));
    assert_eq!([first.take(&mut cluster, BANK), second.take(&mut cluster, BANK)], [0, 1]);

    second.start_commit(&mut cluster);
    cluster.end(first.id);
    assert_eq!(cluster.answer(second.id), Err(EngineError::Cascade));
    assert_eq!(cluster.read_latest(3, BANK), Some(0));
}

#[test]
fn a_follower_stays_behind_its_predecessor_on_a_crowded_row() {
    let mut cluster = hot_accounts();
    let mut crowd: Vec<_> = (0..10).map(|_| Payment::begin(&mut cluster)).collect();
    crowd.iter_mut().for_each(|payment| _ = payment.take(&mut cluster, BANK));
    let [mut first, mut second] = [(); 2].map(|()| Payment::begin(&mut cluster));
    assert_eq!([first.take(&mut cluster, CUSTOMER), second.take(&mut cluster, CUSTOMER)], [0, 1]);

    second.ask(&mut cluster, BANK);
    (0..5).for_each(|_| cluster.step());
    assert_eq!([first.take(&mut cluster, BANK), second.hear(&mut cluster, BANK)], [10, 11]);
    for payment in crowd.into_iter().chain([first, second]) {
        assert_eq!(payment.commit(&mut cluster), Ok(Reply::Committed));
    }
}
