//! The transactions that the bank's application runs.

use std::collections::BTreeMap;

use serde::Serialize;

use crate::mishap::Mishap;
use crate::session::*;
use crate::{BRANCHES, Error};

const NOTHING: &[i64] = &[];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Style {
    /// The client waits for the answer to each statement
    Interactive,
    /// The client sends all statements, from BEGIN to COMMIT, at once
    Pipelined,
    /// The client calls a PL/pgSQL function
    Function,
}

#[derive(Clone, Copy, Debug, Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct Transfer {
    pub source: i64,
    pub destination: i64,
    pub amount: i64,
    /// Goes to `fee_account`, unless it is zero.
    pub fee: i64,
    pub fee_account: i64,
    /// The branch whose total grows by `amount`, or zero.
    pub branch: i64,
}

impl Transfer {
    pub fn debit(&self) -> i64 {
        self.amount + self.fee
    }

    fn row(&self) -> [i64; 5] {
        [self.source, self.destination, self.amount, self.fee, self.branch]
    }
}

#[derive(Debug)]
pub(crate) enum Work {
    Transfer {
        transfer: Transfer,
        /// Makes it safe to send again when its outcome is unknown.
        key: Option<IdempotencyKey>,
        /// Written as SELECT ... FOR UPDATE, with the new balances computed by the client.
        reads_first: bool,
        /// It writes one of the rows that many clients want.
        hot: bool,
        mishap: Option<Mishap>,
    },
    Balance {
        account: i64,
    },
    RecentTransfers {
        account: i64,
    },
    /// Many transfers without fees, in one transaction.
    Payroll(Vec<Transfer>),
    /// Adds up all money in one snapshot.
    Total {
        expected: i128,
    },
}

impl Work {
    pub fn transfers(&self) -> &[Transfer] {
        match self {
            Work::Transfer { transfer, .. } => std::slice::from_ref(transfer),
            Work::Payroll(transfers) => transfers,
            _ => &[],
        }
    }

    pub fn has_key(&self) -> bool {
        matches!(self, Work::Transfer { key: Some(_), .. })
    }

    pub fn mishap(&self) -> Option<Mishap> {
        if let Work::Transfer { mishap, .. } = self { *mishap } else { None }
    }

    pub async fn attempt(&self, session: &mut Session, style: Style) -> Result<(), Error> {
        session.committing = false;
        match *self {
            Work::Transfer { transfer, key, reads_first, mishap, .. } => {
                if key.is_some() {
                    session.prepare(&[&CLAIM_KEY]).await?;
                }
                match style {
                    Style::Function if !reads_first && mishap.is_none() => {
                        call(session, transfer, key).await
                    }
                    _ => post(session, transfer, key, reads_first, mishap, style).await,
                }
            }
            Work::Balance { account } => {
                session.prepare(&[&READ_BALANCE]).await?;
                session.add(&READ_BALANCE, &[account]);
                session.ask().await.map(|[_balance]| ())
            }
            Work::RecentTransfers { account } => {
                session.prepare(&[&READ_STATEMENT]).await?;
                session.add(&READ_STATEMENT, &[account]);
                session.send().await
            }
            Work::Payroll(ref transfers) => pay(session, transfers).await,
            Work::Total { expected } => add_up(session, expected).await,
        }
    }
}

async fn call(
    session: &mut Session,
    transfer: Transfer,
    key: Option<IdempotencyKey>,
) -> Result<(), Error> {
    let Transfer { source, destination, amount, fee, fee_account, branch } = transfer;
    session.prepare(&[&CALL_TRANSFER]).await?;
    // Statements that are sent together are one transaction, even without BEGIN.
    if let Some(key) = key {
        session.add(&CLAIM_KEY, &[key]);
    }
    session.add(&CALL_TRANSFER, &[source, destination, amount, fee, fee_account, branch]);
    session.committing = true;
    session.send().await
}

async fn post(
    session: &mut Session,
    transfer: Transfer,
    key: Option<IdempotencyKey>,
    reads_first: bool,
    mishap: Option<Mishap>,
    style: Style,
) -> Result<(), Error> {
    macro_rules! run {
        ($statement:expr, $arguments:expr) => {{
            session.add($statement, $arguments);
            if style == Style::Interactive {
                session.send().await?;
            }
        }};
    }
    session.prepare(&[&BEGIN, &DEBIT, &CREDIT, &RECORD, &ADD_FEE, &ADD_TO_BRANCH, &COMMIT]).await?;
    if reads_first {
        session.prepare(&[&LOCK_BALANCE, &SET_BALANCE]).await?;
    }
    if mishap.is_some() {
        session.prepare(&[&OPEN_BRANCH, &NOTE_BRANCH, &DIVIDE, &READ_BALANCE, &ROLLBACK]).await?;
    }
    run!(&BEGIN, NOTHING);
    if let Some(key) = key {
        run!(&CLAIM_KEY, &[key]);
    }
    // Everyone writes accounts in the order of their ids, so that no two deadlock.
    let mut changes =
        [(transfer.source, -transfer.debit()), (transfer.destination, transfer.amount)];
    changes.sort_unstable();
    for (account, change) in changes {
        if reads_first {
            session.add(&LOCK_BALANCE, &[account]);
            let [balance] = session.ask().await?;
            run!(&SET_BALANCE, &[balance as i64 + change, account]);
        } else {
            run!(if change < 0 { &DEBIT } else { &CREDIT }, &[change.abs(), account]);
        }
    }
    if mishap == Some(Mishap::MissingAccount) {
        run!(&CREDIT, &[transfer.amount, -transfer.destination]);
    }
    run!(&RECORD, &transfer.row());
    let branch = 1 + transfer.destination % BRANCHES;
    match mishap {
        Some(Mishap::MissingBranch) => run!(&ADD_TO_BRANCH, &[transfer.amount, -branch]),
        Some(Mishap::ReadBack) => run!(&READ_BALANCE, &[transfer.source]),
        Some(Mishap::Duplicate) => run!(&OPEN_BRANCH, &[branch]),
        Some(Mishap::MissingParent) => run!(&NOTE_BRANCH, &[transfer.destination, -branch]),
        Some(Mishap::Error) => run!(&DIVIDE, &[0]),
        _ => {}
    }
    if transfer.fee > 0 {
        run!(&ADD_FEE, &[transfer.fee, transfer.fee_account]);
    } else if transfer.branch > 0 {
        run!(&ADD_TO_BRANCH, &[transfer.amount, transfer.branch]);
    }
    if mishap == Some(Mishap::Rollback) {
        session.add(&ROLLBACK, NOTHING);
        return session.send().await;
    }
    commit(session).await
}

async fn pay(session: &mut Session, transfers: &[Transfer]) -> Result<(), Error> {
    let mut changes = BTreeMap::<i64, i64>::new();
    for transfer in transfers {
        *changes.entry(transfer.source).or_default() -= transfer.amount;
        *changes.entry(transfer.destination).or_default() += transfer.amount;
    }
    session.prepare(&[&BEGIN, &DEBIT, &CREDIT, &RECORD, &COMMIT]).await?;
    session.add(&BEGIN, NOTHING);
    for (account, change) in changes {
        session.add(if change < 0 { &DEBIT } else { &CREDIT }, &[change.abs(), account]);
    }
    for transfer in transfers {
        session.add(&RECORD, &transfer.row());
    }
    commit(session).await
}

async fn add_up(session: &mut Session, expected: i128) -> Result<(), Error> {
    let statements = [&BEGIN_REPORT, &SUM_ACCOUNTS, &SUM_FEES, &COMMIT];
    session.prepare(&statements).await?;
    for statement in statements {
        session.add(statement, NOTHING);
    }
    match session.ask().await? {
        [accounts, fees] if accounts + fees == expected => Ok(()),
        _ => Err(Error::Unexpected("the total of all money is wrong in a snapshot".into())),
    }
}

async fn commit(session: &mut Session) -> Result<(), Error> {
    session.add(&COMMIT, NOTHING);
    session.committing = true;
    session.send().await
}
