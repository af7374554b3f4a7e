//! A crowd of transfers with ordered ids, busy payers and a few fee rows, on a slow network.
//!
//! Nothing fails. But whatever waits, or runs again, may make others do so, and then the rate decays by itself.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use super::Client;
use super::connection::sql;
use crate::check::{Verdict, require};
use crate::random::Random;
use crate::tasks::Handle;
use crate::time::millis;

const ACCOUNTS: usize = 20_000;
const FEE_ROWS: usize = 2;
const CLIENTS: usize = 300;
/// So long that a few clients meet as thousands do on a real network.
const ROUND_TRIP: Duration = millis(200);
const SPELLS: usize = 4;
const TRIPS_PER_SPELL: u32 = 50;
/// On average, after the first spell. A transfer that meets no other takes three, and one in this crowd six or seven.
const MOST_TRIPS_PER_TRANSFER: usize = 12;

/// How the load is doing.
#[derive(Default)]
struct Tally {
    commits: Cell<usize>,
    clients: Cell<usize>,
    is_over: Cell<bool>,
}

/// The cluster must be sound, and stay so.
pub async fn demand_a_lasting_rate(world: &Handle, random: &mut Random) -> Verdict {
    let nodes = world.with(|it| it.staying_nodes());
    let client = |number: usize| {
        let mut client = Client::new(world.clone(), nodes[number % nodes.len()]);
        client.is_patient = true;
        client
    };
    let schema = format!(
        "create table wallets (id int primary key, balance bigint not null check (balance >= 0));
        create table fees (id int primary key, total bigint not null);
        create table wages (id bigserial primary key, payer int, payee int);
        insert into wallets select generate_series(0, {ACCOUNTS}), 1000000;
        insert into fees select generate_series(0, {FEE_ROWS}), 0"
    );
    for statement in schema.split(';') {
        client(0).attempt(async |it| it.query(statement).await).await.expect("nothing fails");
    }

    let tally = Rc::new(Tally::default());
    let start = |number| world.spawn(None, pay(client(number), random.fork(), tally.clone()));
    let payers = Vec::from_iter((0..CLIENTS).map(start));
    while tally.clients.get() < CLIENTS {
        world.sleep(ROUND_TRIP).await;
    }
    world.with(|it| it.network.distance = ROUND_TRIP / 2);
    let mut spells = Vec::new();
    for _ in 0..SPELLS {
        tally.commits.set(0);
        world.sleep(ROUND_TRIP * TRIPS_PER_SPELL).await;
        spells.push(tally.commits.get());
    }
    world.with(|it| it.network.distance = Duration::ZERO);
    tally.is_over.set(true);
    world.join(&payers).await;

    let least = CLIENTS * TRIPS_PER_SPELL as usize / MOST_TRIPS_PER_TRANSFER;
    require!(
        spells[1..].iter().all(|&commits| commits >= least),
        "rate",
        world.now(),
        "the commits of each spell were {spells:?}, and {least} are due after the first"
    );
    Ok(())
}

async fn pay(mut client: Client, mut random: Random, tally: Rc<Tally>) {
    client.attempt(async |it| it.query("select from wallets, fees, wages limit 1").await).await;
    tally.clients.update(|it| it + 1);
    while tally.clients.get() < CLIENTS {
        client.world.sleep(millis(100)).await;
    }
    client.world.sleep(random.millis(100..=500)).await;
    while !tally.is_over.get() {
        // Each doubling of the number has as many transfers as the last.
        let share = random.below(1 << 20) as f64 / f64::from(1 << 20);
        let payer = (ACCOUNTS as f64).powf(share) as i64;
        let payee = random.below(ACCOUNTS) as i64;
        let change = |id| {
            let amount = if id == payer { -2 } else { 1 };
            sql("update wallets set balance = balance + $1 where id = $2", [amount, id])
        };
        let statements = [
            "begin".into(),
            change(payer.min(payee)),
            change(payer.max(payee)),
            sql("insert into wages (payer, payee) values ($1, $2)", [payer, payee]),
            sql("update fees set total = total + 1 where id = $1", [random.below(FEE_ROWS) as i64]),
            "commit".into(),
        ];
        let outcome = client.attempt(async |it| it.run_all(&statements).await).await;
        tally.commits.update(|it| it + usize::from(outcome.is_some()));
    }
}
