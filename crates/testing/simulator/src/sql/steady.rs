//! A steady load on one hot row, with DDL beside it. Its rate shows whether a fault has left a slow mode behind.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use super::Client;
use super::client::Result;
use super::connection::{Statement, sql};
use crate::random::Random;
use crate::tasks::Handle;
use crate::time::{Time, millis, seconds};

/// Together they ask for several times what the row could pass if each held it through a sync.
const PAYERS: usize = 32;
const MEAN_THINKING: Duration = millis(30);
const DDL_INTERVAL: Duration = millis(40);
const SPELL: Duration = seconds(2);

const SCHEMA: [&str; 3] = [
    "create table if not exists tills (id int primary key, total bigint)",
    "create table if not exists receipts (id bigint primary key)",
    "insert into tills values (1, 0) on conflict do nothing",
];

#[derive(Clone)]
pub struct SteadyLoad {
    world: Handle,
    state: Rc<RefCell<State>>,
}

#[derive(Default)]
struct State {
    is_over: bool,
    spell: Spell,
    /// For each payer that is waiting.
    asked_at: [Option<Time>; PAYERS],
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Spell {
    pub commits: u64,
    /// Of the payments that ended in it, or are still unanswered.
    pub longest_wait: Duration,
}

impl SteadyLoad {
    /// The cluster must be sound until this returns.
    pub async fn start(world: Handle, random: &mut Random) -> SteadyLoad {
        let load = SteadyLoad { world: world.clone(), state: Rc::default() };
        for statement in SCHEMA {
            while load
                .client(random)
                .await
                .attempt(async |it| it.query(statement).await)
                .await
                .is_none()
            {}
        }
        for payer in 0..PAYERS {
            let state = load.state.clone();
            let pay = async move |client: &mut Client| pay(client, payer, &state).await;
            world.spawn(None, load.clone().repeat(random.fork(), MEAN_THINKING, pay));
        }
        let change = async |client: &mut Client| {
            let comment = format!("comment on table receipts is '{}'", client.fresh_number());
            client.query(comment).await.map(drop)
        };
        world.spawn(None, load.clone().repeat(random.fork(), DDL_INTERVAL, change));
        load
    }

    pub async fn measure(&self) -> Spell {
        self.state.borrow_mut().spell = Spell::default();
        self.world.sleep(SPELL).await;
        let State { spell, asked_at, .. } = &*self.state.borrow();
        let waits = asked_at.iter().flatten().map(|&since| self.world.now() - since);
        Spell { longest_wait: waits.fold(spell.longest_wait, Duration::max), ..*spell }
    }

    /// Leaves every payer in the row's queue.
    pub async fn hold_the_row(&self, random: &mut Random) {
        let hold = async |client: &mut Client| {
            client
                .run_all(&["begin", "select id from tills for update"].map(Statement::from))
                .await?;
            self.world.sleep(millis(500)).await;
            client.query("commit").await
        };
        self.client(random).await.attempt(hold).await;
    }

    pub fn stop(self) {
        self.state.borrow_mut().is_over = true;
    }

    async fn client(&self, random: &mut Random) -> Client {
        loop {
            if let Some(process) = random.pick_any(&self.world.with(|it| it.staying_nodes())) {
                let mut client = Client::new(self.world.clone(), process);
                client.is_patient = true;
                return client;
            }
            self.world.sleep(millis(50)).await;
        }
    }

    /// After a failure it goes to any node.
    async fn repeat(
        self,
        mut random: Random,
        mean_pause: Duration,
        job: impl AsyncFn(&mut Client) -> Result,
    ) {
        let mut client = self.client(&mut random).await;
        while !self.state.borrow().is_over {
            if client.attempt(&job).await.is_none() {
                client = self.client(&mut random).await;
            }
            self.world.sleep(random.up_to(2 * mean_pause)).await;
        }
    }
}

async fn pay(client: &mut Client, payer: usize, state: &RefCell<State>) -> Result {
    let statements = [
        "begin".into(),
        "update tills set total = total + 1 where id = 1".into(),
        sql("insert into receipts values ($1)", [client.fresh_number()]),
        "commit".into(),
    ];
    let asked_at = client.world.now();
    state.borrow_mut().asked_at[payer] = Some(asked_at);
    let outcome = client.run_all(&statements).await;
    let state = &mut *state.borrow_mut();
    state.asked_at[payer] = None;
    state.spell.commits += u64::from(outcome.is_ok());
    state.spell.longest_wait = state.spell.longest_wait.max(client.world.now() - asked_at);
    outcome.map(drop)
}
