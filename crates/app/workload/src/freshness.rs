//! Looks for stale reads beside a run.
//!
//! Each endpoint has a counter in a table of its own. Only that endpoint reads it, and so comes to cache its
//! page. Another raises it. A read must show every raise that was acknowledged before the read was sent.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::connection::Connection;
use crate::{Check, Error, Target};

const RAISE_INTERVAL: Duration = Duration::from_millis(100);
/// After this, a raise goes to the next endpoint.
const RAISE_PATIENCE: Duration = Duration::from_millis(700);
/// The slow reader's query is apt to reach a node while that is paused, and to be the first that it sees on waking.
const READ_INTERVALS: [Duration; 2] = [Duration::from_millis(10), Duration::from_millis(1500)];

#[derive(Default)]
struct Counter {
    acknowledged: Cell<i128>,
    reads: Cell<u64>,
    stale_reads: Cell<u64>,
}

pub(crate) async fn create_counters(
    target: &Target,
    connection: &mut Connection,
) -> Result<(), Error> {
    for number in 0..target.endpoints().len() {
        let table = format!("freshness_{number}");
        let sql = format!(
            "CREATE TABLE IF NOT EXISTS {table} (id int PRIMARY KEY, value bigint NOT NULL);
             INSERT INTO {table} VALUES (1, 0) ON CONFLICT DO NOTHING"
        );
        connection.execute(&sql).await?;
    }
    Ok(())
}

/// Raises and reads the counters until `is_over`.
pub(crate) async fn watch(target: &Target, is_over: impl Fn() -> bool) -> Check {
    let counters: Vec<Rc<Counter>> = target.endpoints().iter().map(|_| Rc::default()).collect();
    let mut tasks = JoinSet::new();
    for (number, counter) in counters.iter().enumerate() {
        tasks.spawn_local(keep_raising(target.clone(), number, counter.clone()));
        for interval in READ_INTERVALS {
            tasks.spawn_local(keep_reading(target.clone(), number, counter.clone(), interval));
        }
    }
    while !is_over() {
        sleep(RAISE_INTERVAL).await;
    }
    let was_tried = counters.iter().any(|it| it.acknowledged.get() > 0 && it.reads.get() > 0);
    let holds = was_tried && counters.iter().all(|it| it.stale_reads.get() == 0);
    Check { name: "reads show every commit that was acknowledged before them", holds }
}

async fn keep_raising(target: Target, number: usize, counter: Rc<Counter>) {
    let sql =
        format!("UPDATE freshness_{number} SET value = value + 1 WHERE id = 1 RETURNING value");
    for endpoint in target.endpoints().iter().cycle().skip(number + 1) {
        if let Ok(Ok(mut connection)) =
            timeout(RAISE_PATIENCE, Connection::open(&target, endpoint)).await
        {
            while let Ok(Ok([value])) = timeout(RAISE_PATIENCE, connection.query_one(&sql)).await {
                counter.acknowledged.update(|before| before.max(value));
                sleep(RAISE_INTERVAL).await;
            }
        }
        sleep(RAISE_INTERVAL).await;
    }
}

async fn keep_reading(target: Target, number: usize, counter: Rc<Counter>, interval: Duration) {
    let sql = format!("SELECT value FROM freshness_{number} WHERE id = 1");
    loop {
        if let Ok(mut connection) = Connection::open(&target, &target.endpoints()[number]).await {
            loop {
                let least = counter.acknowledged.get();
                let Ok([value]) = connection.query_one(&sql).await else { break };
                counter.reads.update(|count| count + 1);
                counter.stale_reads.update(|count| count + u64::from(value < least));
                sleep(interval).await;
            }
        }
        sleep(interval.max(RAISE_INTERVAL)).await;
    }
}
