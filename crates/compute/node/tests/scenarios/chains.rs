//! A hot row is passed on before its writer commits.

use tidepool_base::{Edit, Increment, TransactionId, TreeId};
use tidepool_protocol::{
    Commit, EngineError, KeyLock, LockMode, Premise, Reply, Request, SequenceCall, Values, Write,
};

use crate::cluster::{Answer, Cluster, key, put, value_of};

const CUSTOMER: u32 = 1;
const BANK: u32 = 2;
/// Stands for an index entry.
const ENTRY: u32 = 9;
const SEQUENCE: TreeId = TreeId(77);

/// The lock on an account, with the forecast that it will add 1.
fn forecast_for(account: u32) -> KeyLock {
    let edits = [Edit::Add { column: 0, amount: 1.into() }].into();
    let forecast = Some(Increment { edits, guards: Vec::new() }.into());
    (key(account), LockMode::NoKeyUpdate, Premise::successor(forecast, false))
}

/// A transaction, and the values that it has been given.
struct Payment {
    id: TransactionId,
    read: Vec<(u32, i64)>,
}

impl Payment {
    fn begin(cluster: &mut Cluster) -> Payment {
        Payment::begin_on(cluster, 2)
    }

    fn begin_on(cluster: &mut Cluster, node: u32) -> Payment {
        Payment { id: cluster.begin(node), read: Vec::new() }
    }

    fn ask(&self, cluster: &mut Cluster, account: u32) {
        cluster.submit(self.id, Request::Acquire(vec![forecast_for(account)]));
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
        self.start_commit_with(cluster, None);
    }

    fn start_commit_with(&self, cluster: &mut Cluster, entry: Option<Write>) {
        let add = |&(account, value)| Write { claim: Premise::Held, ..put(account, value + 1) };
        let writes = self.read.iter().map(add).chain(entry).collect();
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
    let needs =
        [CUSTOMER, BANK].map(|account| (key(account), LockMode::KeyShare, Premise::Present));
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
fn an_edit_of_a_locked_row_makes_its_forecast_good() {
    let logged_bytes = [false, true].map(|has_edits| {
        let mut cluster = hot_accounts();
        let [mut first, mut second] = [(); 2].map(|()| Payment::begin(&mut cluster));
        assert_eq!([first.take(&mut cluster, BANK), second.take(&mut cluster, BANK)], [0, 1]);
        let before = cluster.count(|metrics| metrics.log_appended_bytes);

        // Only the second knows of the chain, and so logs its whole row.
        for (payment, value) in [(first, 1), (second, 2)] {
            let writes = vec![Write { claim: Premise::Held, ..put(BANK, value) }];
            let add = || (0, [Edit::Add { column: 0, amount: 1.into() }].into());
            let edits = has_edits.then(add).into_iter().collect();
            let commit = Commit { writes, edits, may_pass_on: true, ..Commit::default() };
            assert_eq!(cluster.ask(payment.id, Request::Commit(commit)), Ok(Reply::Committed));
            cluster.end(payment.id);
        }
        let logged_bytes = cluster.count(|metrics| metrics.log_appended_bytes) - before;
        let owner = cluster.owner_of_first_leaf();
        cluster.replace(&[owner], [4]);
        assert_eq!(cluster.read_latest(4, BANK), Some(2));
        logged_bytes
    });
    // This row is even shorter than its edit.
    assert_ne!(logged_bytes[0], logged_bytes[1]);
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

#[test]
fn a_follower_that_asks_for_two_rows_at_once_does_not_pass_its_predecessor_on_the_second() {
    let mut cluster = hot_accounts();
    let mut others = [(); 2].map(|()| Payment::begin(&mut cluster));
    others.iter_mut().for_each(|payment| _ = payment.take(&mut cluster, BANK));
    let [mut first, second] = [(); 2].map(|()| Payment::begin(&mut cluster));
    assert_eq!(first.take(&mut cluster, CUSTOMER), 0);

    cluster.submit(second.id, Request::Acquire([CUSTOMER, BANK].map(forecast_for).into()));
    (0..10).for_each(|_| cluster.step());
    assert_eq!(first.take(&mut cluster, BANK), 2);
    assert!(matches!(cluster.answer(second.id), Ok(Reply::Locked(_))));
}

/// The bank's account has had a queue, so its writers pass it on. Node 1 has used its page last.
fn account_in_demand() -> Cluster {
    let mut cluster = hot_accounts();
    for _ in 0..40 {
        let mut pair = [(); 2].map(|()| Payment::begin_on(&mut cluster, 1));
        pair.iter_mut().for_each(|payment| _ = payment.take(&mut cluster, BANK));
        pair.into_iter().for_each(|it| assert_eq!(it.commit(&mut cluster), Ok(Reply::Committed)));
    }
    cluster.rest();
    cluster
}

#[test]
fn a_shared_entry_keeps_the_version_whose_install_comes_last() {
    let mut cluster = account_in_demand();
    let entry = |value| Some(Write { claim: Premise::Any, ..put(ENTRY, value) });
    let [mut first, mut second] = [2, 3].map(|node| Payment::begin_on(&mut cluster, node));
    first.take(&mut cluster, BANK);
    second.take(&mut cluster, BANK);

    // The first has its timestamp, and then hears nothing for a while.
    cluster.stalled_logs = vec![1];
    first.start_commit_with(&mut cluster, entry(1));
    (0..10).for_each(|_| cluster.step());
    (cluster.stalled_logs, cluster.deaf) = (Vec::new(), vec![2]);
    let reader = cluster.begin(1);
    let between = cluster.snapshot(reader);
    second.start_commit_with(&mut cluster, entry(2));
    assert_eq!(cluster.answer(second.id), Ok(Reply::Committed));
    (0..100).for_each(|_| cluster.step());

    cluster.deaf.clear();
    assert_eq!(cluster.answer(first.id), Ok(Reply::Committed));
    assert_eq!(cluster.read(reader, ENTRY, between), Ok(Some(1)));
}

#[test]
fn a_writer_whose_last_draw_is_lost_does_not_commit_ahead_of_its_follower() {
    let mut cluster = account_in_demand();
    let draw = |call| Request::Sequence(SEQUENCE, call);
    let stocker = cluster.begin(1);
    let Ok(Reply::Dispensed(empty)) = cluster.ask(stocker, draw(SequenceCall::Draw(1))) else {
        panic!("no answer to a draw")
    };
    let stock = SequenceCall::Stock(empty.generation, 0, Values { next: 1, step: 1, count: 32 });
    cluster.ask(stocker, draw(stock)).expect("it is taken");
    let [mut first, mut second] = [2, 3].map(|node| Payment::begin_on(&mut cluster, node));
    first.take(&mut cluster, BANK);
    second.take(&mut cluster, BANK);

    cluster.deaf = vec![2];
    cluster.submit(first.id, draw(SequenceCall::DrawLast(1)));
    let later = cluster.ask(second.id, draw(SequenceCall::DrawLast(1)));
    assert!(matches!(later, Ok(Reply::Dispensed(it)) if it.values.next == 2), "{later:?}");
    cluster.start_epoch();
    cluster.deaf.clear();

    // Whatever it drew now would be above 2.
    assert_eq!(cluster.answer(first.id), Err(EngineError::Cascade));
    assert_eq!(second.commit(&mut cluster), Err(EngineError::Cascade));
}

#[test]
fn a_forwarded_commit_waits_no_longer_for_the_sequencers_log_than_for_its_own() {
    let mut cluster = hot_accounts();
    let [mut first, mut second] = [2, 3].map(|node| Payment::begin_on(&mut cluster, node));
    assert_eq!([first.take(&mut cluster, BANK), second.take(&mut cluster, BANK)], [0, 1]);
    (cluster.stalled_logs, cluster.step_time) = (vec![1], 2 * cluster.step_time);
    [&first, &second].into_iter().for_each(|it| it.start_commit(&mut cluster));
    let answer = cluster.answer(second.id);
    assert!(matches!(answer, Err(EngineError::OutcomeUnknown(_))), "{answer:?}");
    cluster.end(second.id);
    cluster.stalled_logs.clear();
    cluster.rest();
    assert_eq!(cluster.read_latest(3, BANK), Some(2));
}
