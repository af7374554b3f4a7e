//! One client: a connection, and what a careful application does when a request fails.

use std::cell::RefCell;
use std::pin::pin;
use std::rc::Rc;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use rand::RngExt;
use rand::rngs::SmallRng;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use crate::connection::Connection;
use crate::error::Meaning;
use crate::receipts::Receipts;
use crate::scenario::{Bank, Scenario};
use crate::schedule::Schedule;
use crate::session::Session;
use crate::tally::Tally;
use crate::work::{Transfer, Work};
use crate::{Error, RunOptions};

/// How often a client that has failed over looks whether its own endpoint is back.
const HOMESICKNESS: Duration = Duration::from_secs(3);
/// A client does not go back to an endpoint that takes longer than this to let it in.
const HOMECOMING_LIMIT: Duration = Duration::from_millis(250);
/// A client that keeps its connection at a timeout still closes it after this.
const LONGEST_WAIT: Duration = Duration::from_secs(30);

/// What a client does about a request that has had no answer in time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum GiveUp {
    /// Close the connection, and log in again. The timeout covers that login too
    Close,
    /// Send a cancel request, and keep the connection
    Cancel,
    /// Leave it to the server's statement_timeout
    StatementTimeout,
}

/// What the clients of one thread share.
pub(crate) struct Crew {
    pub options: RunOptions,
    pub bank: Arc<Bank>,
    /// Emptied every second by the thread that reports.
    pub tally: Arc<Mutex<Tally>>,
    pub receipts: RefCell<Receipts>,
    /// Without one, each client sends its next request as soon as it is answered.
    pub schedule: Option<Schedule>,
}

impl Crew {
    fn tally(&self) -> MutexGuard<'_, Tally> {
        self.tally.lock().expect("no one panics with a tally")
    }
}

enum Outcome {
    Succeeded,
    Refused,
    Unknown,
    /// It did not commit.
    GivenUp,
    /// It committed after its client had given up.
    Late,
    Failed(Error),
}

pub(crate) struct Client {
    crew: Rc<Crew>,
    random: SmallRng,
    /// Indexes into the endpoints: where it belongs, and where it is.
    home: usize,
    endpoint: usize,
    session: Option<Session>,
    homecoming: Instant,
}

impl Client {
    pub async fn connect(crew: Rc<Crew>, number: usize) -> Client {
        let home = number % crew.options.target.endpoints().len();
        let (random, homecoming) = (rand::make_rng(), Instant::now());
        let mut client = Client { crew, random, home, endpoint: home, session: None, homecoming };
        // If this fails, the first request tries again and reports why.
        client.session = client.open(home).await.ok();
        client
    }

    async fn open(&self, endpoint: usize) -> Result<Session, Error> {
        let RunOptions { target, protocol, set, give_up, timeout_seconds, .. } = &self.crew.options;
        let limit = format!("{timeout_seconds}s");
        let limit =
            (*give_up == Some(GiveUp::StatementTimeout)).then_some(("statement_timeout", &*limit));
        let mut connection =
            Connection::open_with(target, &target.endpoints()[endpoint], limit.as_slice()).await?;
        for setting in set {
            connection.execute(&format!("SET {setting}")).await?;
        }
        Ok(Session::new(connection, *protocol))
    }

    /// Sends the scenario's requests from `start` to `end`.
    pub async fn serve(mut self, start: Instant, end: Instant) {
        if self.crew.options.give_up.is_some() {
            // Or all would time out at once, again and again.
            let timeout = Duration::from_secs(self.crew.options.timeout_seconds.into());
            sleep_until(start + timeout.min(end - start).mul_f64(self.random.random())).await;
        }
        loop {
            self.try_to_go_home().await;
            let (schedule, now) = (self.crew.schedule.as_ref(), Instant::now());
            let due = schedule.map_or(now, |it| it.next_due(start, &mut self.random));
            if due.max(now) >= end {
                return;
            }
            if let Some(schedule) = schedule.filter(|_| due > now) {
                schedule.wait_until(due).await;
            }
            let work = self.crew.bank.draw(&mut self.random, self.home, due - start);
            let first_endpoint = self.endpoint;
            let outcome = self.perform(&work, end).await;
            let wait = due.elapsed();
            self.crew.tally().waited(first_endpoint, wait);
            let is_measured = !self.crew.options.unmeasured.contains(&first_endpoint);
            self.record(&work, outcome, is_measured.then_some(wait));
        }
    }

    /// Sends one request of its own kind every `period`, or back to back if they take longer.
    pub async fn repeat(
        mut self,
        period: Duration,
        end: Instant,
        draw: fn(&Bank, &mut SmallRng) -> Work,
    ) {
        while Instant::now() < end {
            let began = Instant::now();
            let work = draw(&self.crew.bank, &mut self.random);
            let outcome = self.perform(&work, end).await;
            self.record(&work, outcome, Some(began.elapsed()));
            sleep_until(end.min(began + period)).await;
        }
    }

    async fn try_to_go_home(&mut self) {
        if self.endpoint != self.home && Instant::now() > self.homecoming {
            self.homecoming =
                Instant::now() + HOMESICKNESS.mul_f64(0.5 + self.random.random::<f64>());
            if let Ok(Ok(session)) = timeout(HOMECOMING_LIMIT, self.open(self.home)).await {
                (self.endpoint, self.session) = (self.home, Some(session));
            }
        }
    }

    /// Tries until the request has an outcome, or the run has been over for a whole timeout.
    async fn perform(&mut self, work: &Work, end: Instant) -> Outcome {
        let patience = Duration::from_secs(self.crew.options.timeout_seconds.into());
        let drain = self.crew.options.overtime_seconds.map(|it| Duration::from_secs(it.into()));
        let last_call = end + drain.unwrap_or(2 * patience);
        let failing = work.mishap().filter(|it| !it.commits());
        let (mut may_have_committed, give_up) = (false, self.crew.options.give_up);
        for failures in 0u32.. {
            let deadline = last_call.min(Instant::now() + patience);
            let (answer, is_late) = self.attempt_until(deadline, patience, work).await;
            let error = match (answer, failing) {
                (Ok(()), None) => return if is_late { Outcome::Late } else { Outcome::Succeeded },
                (Ok(()), Some(it)) if it.explains(Ok(())) => return Outcome::Refused,
                (Ok(()), Some(it)) => Error::Unexpected(format!("no error for {it:?}")),
                (Err(error), _) => error,
            };
            let gives_up = give_up.is_some() && (is_late || error.is_cancellation());
            let meaning = error.meaning();
            may_have_committed |= meaning == Meaning::Lost
                && failing.is_none()
                && self.session.as_ref().is_some_and(|session| session.committing);
            self.recover(meaning, if gives_up { Instant::now() + LONGEST_WAIT } else { deadline })
                .await;
            self.crew.tally().given_up += u64::from(gives_up);

            let too_late = Instant::now() >= last_call.min(end + patience);
            match meaning {
                _ if failing.is_some_and(|it| it.explains(Err(&error))) => return Outcome::Refused,
                Meaning::Duplicate if may_have_committed => return Outcome::Succeeded,
                Meaning::InsufficientFunds if self.crew.options.scenario == Scenario::Employer => {
                    return Outcome::Refused;
                }
                _ if may_have_committed && (too_late || gives_up || !work.has_key()) => {
                    return Outcome::Unknown;
                }
                _ if gives_up => return Outcome::GivenUp,
                _ if too_late || !error.is_transient() => return Outcome::Failed(error),
                _ => self.crew.tally().retries += 1,
            }
            if failures > 0 {
                let longest = Duration::from_millis(1 << failures.min(6));
                sleep(longest.mul_f64(self.random.random())).await;
            }
        }
        unreachable!("the run ends first")
    }

    /// Also says whether the client has given up by then.
    async fn attempt_until(
        &mut self,
        deadline: Instant,
        patience: Duration,
        work: &Work,
    ) -> (Result<(), Error>, bool) {
        let (crew, endpoint) = (self.crew.clone(), self.endpoint);
        let key = self.session.as_ref().map(|session| session.connection.cancel_key);
        let mut attempt = pin!(self.attempt(work));
        let (mut until, mut is_late) = (deadline, false);
        loop {
            if let Ok(answer) = timeout_at(until, attempt.as_mut()).await {
                return (answer, is_late);
            }
            match (crew.options.give_up, key) {
                _ if until >= deadline + LONGEST_WAIT => break,
                (Some(GiveUp::StatementTimeout), _) => {}
                (Some(GiveUp::Cancel), Some(key)) => {
                    _ = timeout(LONGEST_WAIT, key.send(&crew.options.target.endpoints()[endpoint]))
                        .await;
                    is_late = true;
                }
                _ => break,
            }
            until = Instant::now() + patience;
        }
        (Err(Error::timed_out()), true)
    }

    async fn attempt(&mut self, work: &Work) -> Result<(), Error> {
        let session = match &mut self.session {
            Some(session) => session,
            None => {
                let session = self.open(self.endpoint).await?;
                self.session.insert(session)
            }
        };
        let RunOptions { style, locking_style, .. } = self.crew.options;
        let reads_first = matches!(work, Work::Transfer { reads_first: true, .. });
        work.attempt(session, locking_style.filter(|_| reads_first).unwrap_or(style)).await
    }

    /// Leaves the client with a clean session, or with none and another endpoint to try.
    async fn recover(&mut self, meaning: Meaning, deadline: Instant) {
        if let Some(session) = &mut self.session
            && !matches!(meaning, Meaning::Lost | Meaning::NotServing)
            && let Ok(Ok(())) = timeout_at(deadline, session.roll_back()).await
        {
            return;
        }
        let count = self.crew.options.target.endpoints().len();
        self.endpoint = (self.endpoint + self.random.random_range(1..count.max(2))) % count;
        self.session = None;
        self.homecoming = Instant::now() + HOMESICKNESS;
    }

    fn record(&self, work: &Work, outcome: Outcome, wait: Option<Duration>) {
        let (mut tally, mut receipts) = (self.crew.tally(), self.crew.receipts.borrow_mut());
        match outcome {
            Outcome::Succeeded => {
                match wait {
                    Some(wait) => tally.succeeded(work, wait),
                    None => tally.unmeasured += 1,
                }
                receipts.acknowledged(work.transfers());
            }
            Outcome::Refused => {
                tally.refused += 1;
                if work.mishap().is_none() {
                    receipts.refused(work.transfers().iter().map(Transfer::debit).sum());
                }
            }
            Outcome::Unknown => {
                tally.unknown += 1;
                receipts.unknown(work.transfers());
            }
            Outcome::GivenUp => {}
            Outcome::Late => {
                (tally.given_up, tally.wasted) = (tally.given_up + 1, tally.wasted + 1);
                receipts.acknowledged(work.transfers());
            }
            Outcome::Failed(error) => tally.failed(&error),
        }
    }
}
