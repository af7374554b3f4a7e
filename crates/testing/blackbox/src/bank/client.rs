//! Clients that each stay with a random node for a while, and go to another when that one fails.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::SeqCst};
use std::thread::{self, JoinHandle, sleep};
use std::time::Duration;

use anyhow::{Result, anyhow};
use fastrand::Rng;

use super::{Load, Request};
use crate::connection::{Connection, PATIENCE, Rows};
use crate::history::{self, Answer, Operation, Time, now};

/// For all groups of clients, and above the ids of the other workloads.
static NEXT_ID: AtomicI64 = AtomicI64::new(1_000_000_000);

#[derive(Clone, Copy)]
pub struct Role {
    pub name: &'static str,
    turn: fn(&mut Client),
    clients: usize,
    mean_pause_ms: u64,
}

pub const fn role(
    name: &'static str,
    turn: fn(&mut Client),
    clients: usize,
    mean_pause_ms: u64,
) -> Role {
    Role { name, turn, clients, mean_pause_ms }
}

/// A group of clients of one database.
pub struct Clients {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<Vec<Operation>>>,
}

struct Shared {
    endpoints: Vec<String>,
    password: String,
    database: &'static str,
    is_stopping: AtomicBool,
}

impl Clients {
    pub fn start(
        endpoints: Vec<String>,
        password: &str,
        database: &'static str,
        roles: &[Role],
        load: &Load,
        seed: u64,
    ) -> Clients {
        let (password, is_stopping) = (password.to_owned(), AtomicBool::new(false));
        let shared = Arc::new(Shared { endpoints, password, database, is_stopping });
        let mut rng = Rng::with_seed(seed);
        let start = |role: Role| {
            let client = Client {
                shared: shared.clone(),
                load: load.clone(),
                rng: rng.fork(),
                link: None,
                operations: Vec::new(),
                consumed: 0,
            };
            thread::spawn(move || client.run(role))
        };
        let threads = roles.iter().flat_map(|&role| vec![role; role.clients]).map(start).collect();
        Clients { shared, threads }
    }

    pub fn have_had_their_turns(&self) -> bool {
        self.threads.iter().all(JoinHandle::is_finished)
    }

    /// Lets every request end, and returns them all.
    pub fn stop(mut self) -> Result<Vec<Operation>> {
        self.shared.is_stopping.store(true, SeqCst);
        let records: Result<Vec<_>, _> = self.threads.drain(..).map(JoinHandle::join).collect();
        // A client that dies of a mistake in the audit must not pass for one that saw nothing wrong.
        let records = records.map_err(|_| anyhow!("a client ended with the audit's own error"))?;
        Ok(records.into_iter().flatten().collect())
    }
}

impl Drop for Clients {
    fn drop(&mut self) {
        self.shared.is_stopping.store(true, SeqCst);
    }
}

struct Link {
    connection: Connection,
    node: usize,
    connected: Time,
    setting: Option<String>,
}

pub struct Client {
    shared: Arc<Shared>,
    pub load: Load,
    pub rng: Rng,
    link: Option<Link>,
    pub operations: Vec<Operation>,
    /// How far it has read the outbox.
    pub consumed: i64,
}

impl Client {
    fn run(mut self, role: Role) -> Vec<Operation> {
        let turns = self.load.turns.unwrap_or(usize::MAX);
        while !self.shared.is_stopping.load(SeqCst) && self.operations.len() < turns {
            if self.link.is_none() || self.rng.u16(..1000) < 3 {
                self.disconnect();
                self.link = self.connect();
            }
            match self.link {
                Some(_) => (role.turn)(&mut self),
                None => sleep(Duration::from_millis(50)),
            }
            sleep(Duration::from_micros(self.rng.u64(..=2000 * role.mean_pause_ms)));
        }
        self.operations
    }

    fn connect(&mut self) -> Option<Link> {
        let Shared { endpoints, password, database, .. } = &*self.shared;
        let (node, settings) = (self.rng.usize(..endpoints.len()), &self.load.settings);
        let mut connection =
            Connection::log_in(&endpoints[node], "tidepool", password, database, PATIENCE).ok()?;
        let setting = settings.get(self.rng.usize(..=settings.len())).cloned();
        if let Some(setting) = &setting {
            connection.query(&format!("set {setting}")).ok()?;
        }
        Some(Link { connection, node, connected: now(), setting })
    }

    pub fn disconnect(&mut self) {
        self.link = None;
    }

    pub fn percent(&mut self, percent: u8) -> bool {
        self.rng.u8(..100) < percent
    }

    /// Records what `work` does, which is given the operation's id. Returns a success's answer.
    pub fn operation(
        &mut self,
        request: Request,
        work: impl FnOnce(&mut Connection, i64, &mut Rng) -> Result<Rows, Answer>,
    ) -> Option<&[i64]> {
        let Link { connection, node, connected, setting } = self.link.as_mut()?;
        let id = NEXT_ID.fetch_add(1, SeqCst);
        connection.is_committing = false;
        connection.shown.clear();
        let start = now();
        let result = work(connection, id, &mut self.rng);
        let end = now();
        let (answer, shown) = match result {
            Ok(rows) => (Answer::Done(rows.concat()), Vec::new()),
            // Most of these statements commit by themselves.
            Err(Answer::Lost { .. }) => {
                (Answer::Lost { was_committing: true }, connection.shown.clone())
            }
            Err(failure) => (failure, connection.shown.clone()),
        };
        let (node, connected, setting) = (*node, *connected, setting.clone());
        if !matches!(answer, Answer::Done(_)) {
            if connection.is_broken
                || connection.is_in_transaction()
                || matches!(answer.code(), "57P03" | "08007")
            {
                self.disconnect();
            }
            sleep(Duration::from_millis(20));
        }
        let request = history::Request::Bank(request);
        self.operations.push(Operation {
            id,
            node,
            connected,
            start,
            end,
            is_hasty: false,
            setting,
            request,
            answer,
            shown,
        });
        self.operations.last().filter(|it| it.is_done()).map(Operation::rows_shown)
    }

    /// An operation of one query.
    pub fn ask(&mut self, request: Request, sql: &str) {
        self.operation(request, |connection, _, _| connection.query(sql));
    }
}
