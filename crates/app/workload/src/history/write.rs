//! Writing the history as pages, into two trees that the table gets only once they are whole.
//!
//! No node knows of those trees until then, so none has cached a page of them. Every step may be repeated, by any machine.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use clap::value_parser;
use tidepool_base::{Incarnation, KeyRange, PageId, RowBatch, TreeId};
use tidepool_btree::EvenTree;
use tidepool_catalog::{ObjectId, Refill};
use tidepool_server::{ClusterOptions, Operator, StoreLinks, Turn, cluster_status};

use super::ledger::{Ledger, Plan};
use super::read_plan;
use crate::connection::Connection;
use crate::{Error, Target, block_on, cores};

/// One section of a store's index, which lies on three stores.
const PAGES_PER_SECTION: u64 = 1024;
const SECTIONS_PER_PART: u64 = 4;
const PAGES_PER_PART: u64 = SECTIONS_PER_PART * PAGES_PER_SECTION;
/// Of each section of a part at once, so that no store gets a burst.
const PAGES_PER_WRITE: u64 = 256;
/// Each takes 32 bytes of memory.
const MAX_ROUNDS: u64 = 1 << 20;
const POLL: Duration = Duration::from_millis(200);
const REPORT_INTERVAL: Duration = Duration::from_secs(10);

const COLUMNS: [&str; 7] = ["id", "src", "dst", "amount", "fee", "branch", "at"];
/// A part whose machine has died is taken again.
const TAKE_PART: &str = "UPDATE history_parts SET taken = now() WHERE part = (
    SELECT part FROM history_parts WHERE taken IS NULL OR taken < now() - interval '30 s'
    ORDER BY part LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING part";

#[derive(Clone, clap::Args)]
pub struct HistoryOptions {
    #[command(flatten)]
    target: Target,
    /// How many; it is rounded up to an even number for each account
    #[arg(long, env = "TIDEPOOL_TRANSFERS")]
    #[arg(value_parser = value_parser!(u64).range(1..=10_000_000_000_000))]
    transfers: u64,
    /// Threads that make pages on this machine [default: one for each core]
    #[arg(long, env = "TIDEPOOL_JOBS", value_parser = value_parser!(u16).range(1..))]
    jobs: Option<u16>,
}

/// Returns how many transfers there are, once the table has them. `on_progress` gets the number of parts that
/// all machines have written, and of all parts.
pub fn write_history(
    options: &HistoryOptions,
    cluster: ClusterOptions,
    on_progress: impl Fn(u64, u64) + Sync,
) -> Result<u64, Error> {
    let (target, operator) = (&options.target, Operator::new(cluster)?);
    let ledger = Ledger::new(block_on(async {
        target.probe().await?;
        operator.map().await?;
        target.persist(0, async |it| begin(it, &operator, options.transfers).await).await
    })?);
    let trees = Trees::of(&ledger);
    let job = |job: usize| {
        let on_progress = |done| {
            if job == 0 {
                on_progress(done, trees.parts())
            }
        };
        let work = async |it: &mut Connection| {
            unless_finished(write_parts(it, &operator, &trees, on_progress).await)
        };
        block_on(target.persist(rand::random_range(..target.endpoints().len()), work))
    };
    std::thread::scope(|scope| {
        let jobs = 0..options.jobs.map_or(cores(), usize::from);
        let threads = Vec::from_iter(jobs.map(|number| scope.spawn(move || job(number))));
        threads.into_iter().try_for_each(|thread| thread.join().expect("a job panicked"))
    })?;
    block_on(target.persist(0, async |it| publish(it, &operator, &trees).await))?;
    Ok(ledger.plan.transfers())
}

type Rows<'ledger> = Box<dyn Fn(Range<u64>) -> RowBatch + Sync + 'ledger>;

/// Of the table, and of its index.
struct Trees<'ledger>([(TreeId, EvenTree<Rows<'ledger>>); 2]);

impl Trees<'_> {
    fn of(ledger: &Ledger) -> Trees<'_> {
        // No node has this number, so none hands out these ids.
        let id = |index| TreeId(Incarnation(0).unique_number((ledger.plan.seed >> 23) * 2 + index));
        let tree = |index, rows| (id(index), EvenTree::new(ledger.plan.transfers(), rows));
        let rows: Rows<'_> = Box::new(|places| ledger.rows(places));
        Trees([tree(0, rows), tree(1, Box::new(|places| ledger.entries(places)))])
    }

    fn parts(&self) -> u64 {
        self.0.iter().map(|(_, tree)| tree.page_count().div_ceil(PAGES_PER_PART)).sum()
    }

    async fn write(&self, part: u64, stores: &mut StoreLinks) -> Result<(), Error> {
        let [table, index] = &self.0;
        let of_index = part.checked_sub(table.1.page_count().div_ceil(PAGES_PER_PART));
        let ((id, tree), part) = of_index.map_or((table, part), |part| (index, part));
        let all = part * PAGES_PER_PART..tree.page_count().min((part + 1) * PAGES_PER_PART);
        for write in 0..PAGES_PER_SECTION / PAGES_PER_WRITE {
            let due = all.clone().filter(|it| it % PAGES_PER_SECTION / PAGES_PER_WRITE == write);
            let images = due
                .map(|ordinal| tree.page(ordinal))
                .map(|(number, mut page)| (PageId { tree: *id, number }, page.take_image().into()));
            stores.write_pages(images.collect()).await?;
        }
        Ok(())
    }
}

/// Stores a plan, unless another machine has. From then until the end, the table takes no rows.
async fn begin(
    connection: &mut Connection,
    operator: &Operator,
    transfers: u64,
) -> Result<Plan, Error> {
    let refuse = |why: String| Err(Error::Unsuitable(why));
    let [accounts] =
        connection.query_one("SELECT max(id) FROM accounts").await?.map(|it| it as u64);
    if !(2..=u32::MAX.into()).contains(&accounts) {
        return refuse(format!("a history needs from 2 to {} accounts", u32::MAX));
    }
    let rounds = transfers.div_ceil(accounts).next_multiple_of(2);
    if rounds > MAX_ROUNDS {
        return refuse(format!("an account can have at most {MAX_ROUNDS} old transfers"));
    }
    find_table(connection, operator).await?;

    connection.execute("BEGIN; SELECT FROM accounts WHERE id = 1 FOR UPDATE").await?;
    let plan = match read_plan(connection).await? {
        Some(plan) if (plan.accounts, plan.rounds) == (accounts, rounds) => plan,
        Some(plan) => {
            return refuse(format!("the bank's history is one of {} transfers", plan.transfers()));
        }
        None if connection.query_one("SELECT max(id) FROM transfers").await? != [0] => {
            return refuse(
                "the bank has transfers already; `tidepool workload load` makes a new one".into(),
            );
        }
        None => {
            let [ended] =
                connection.query_one("SELECT extract(epoch FROM now())::bigint - 1").await?;
            let (seed, ended) = (rand::random::<u64>() >> 1, ended as u64);
            let plan = Plan { accounts, rounds, seed, ended };
            let (last_id, parts) = (plan.transfers(), Trees::of(&Ledger::new(plan)).parts());
            let sql = format!(
                "ALTER TABLE transfers ADD CONSTRAINT history_is_unfinished CHECK (false);
                 ALTER SEQUENCE transfers_id_seq RESTART WITH {};
                 CREATE TABLE history_plan (accounts bigint, rounds bigint, seed bigint, ended bigint);
                 INSERT INTO history_plan VALUES ({accounts}, {rounds}, {seed}, {ended});
                 CREATE TABLE history_parts (part bigint PRIMARY KEY, taken timestamptz);
                 INSERT INTO history_parts SELECT generate_series(0, {parts} - 1)",
                last_id + 1
            );
            connection.execute(&sql).await.map(|()| plan)?
        }
    };
    connection.execute("COMMIT").await.map(|()| plan)
}

/// Returns once no part is left.
async fn write_parts(
    connection: &mut Connection,
    operator: &Operator,
    trees: &Trees<'_>,
    on_progress: impl Fn(u64),
) -> Result<(), Error> {
    let (mut stores, mut reported) = (StoreLinks::connect(operator), Instant::now());
    loop {
        let taken = connection.query(TAKE_PART).await?.concat().pop();
        if let Some(part) = taken {
            trees.write(part as u64, &mut stores).await?;
            connection.execute(&format!("DELETE FROM history_parts WHERE part = {part}")).await?;
        }
        let is_due = reported.elapsed() >= REPORT_INTERVAL;
        if is_due || taken.is_none() {
            match connection.query_one("SELECT count(*) FROM history_parts").await? {
                [0] => return Ok(()),
                [left] if is_due => {
                    reported = Instant::now();
                    on_progress(trees.parts() - left as u64);
                }
                _ => tokio::time::sleep(POLL).await,
            }
        }
    }
}

/// Whoever finishes first drops the list of parts.
fn unless_finished(outcome: Result<(), Error>) -> Result<(), Error> {
    match outcome {
        Err(Error::Server { code, .. }) if code == "42P01" => Ok(()),
        outcome => outcome,
    }
}

async fn publish(
    connection: &mut Connection,
    operator: &Operator,
    trees: &Trees<'_>,
) -> Result<(), Error> {
    let ids = trees.0.each_ref().map(|(id, _)| *id);
    // The lock keeps the bank from being loaded anew, and other machines from changing the definition.
    connection.execute("BEGIN; SELECT FROM history_plan FOR UPDATE").await?;
    let plan = read_plan(connection).await?;
    if plan.is_none_or(|plan| Trees::of(&Ledger::new(plan)).0[0].0 != ids[0]) {
        return Err(Error::Unsuitable("the bank was loaded anew meanwhile".into()));
    }
    if super::has_table(connection, "history_parts").await? {
        let changes = find_table(connection, operator).await?.changes(&ids);
        let lane = format!("history {}", ids[0]).as_bytes().into();
        operator
            .take_turn(Arc::new(Turn { overlap: Default::default(), lane, number: 1, changes }))
            .await?;
        let sql =
            "ALTER TABLE transfers DROP CONSTRAINT history_is_unfinished; DROP TABLE history_parts";
        connection.execute(sql).await?;
    }
    connection.execute("COMMIT").await
}

/// Fails unless its trees may be replaced.
async fn find_table(connection: &mut Connection, operator: &Operator) -> Result<Refill, Error> {
    let stores = cluster_status(operator.options()).await?.stores;
    if stores.values().flat_map(|it| &it.status).any(|status| !status.milestones.is_empty()) {
        let why = "this cluster has a backup, whose archive would lack pages that skip the log";
        return Err(Error::Unsuitable(why.into()));
    }
    let sql = "SELECT oid, 'transfers'::regclass::oid FROM pg_database WHERE datname = current_database()";
    let [database, table] = connection.query_one(sql).await?.map(|id| ObjectId(id as u32));
    let place = Refill::place(database, table);
    let piece = operator.scan(place.tree, KeyRange::only(place.key.clone())).await?;
    let found = piece.and_then(|piece| Refill::of(place, piece.rows.iter().next()?.1));
    let is_as_loaded = |Refill { table, .. }: &Refill| {
        let parts = table.indexes.iter().flat_map(|index| &index.parts);
        table.columns.iter().map(|column| &column.name).eq(COLUMNS)
            && table.key_columns() == [0]
            && table.indexes.len() == 1
            && parts.map(|it| (it.column(), it.descending)).eq([(Some(1), false), (Some(0), false)])
    };
    let why = "these stores have no table `transfers` as `tidepool workload load` makes it";
    found.filter(is_as_loaded).ok_or_else(|| Error::Unsuitable(why.into()))
}
