//! `workload follow`: a consumer of the bank's change feed, which measures how far behind it is and checks what it gets.

use std::time::{Duration, Instant, SystemTime};

use hdrhistogram::Histogram;
use serde::Serialize;
use tidepool_pgclient::{Message, ServerError};

use crate::connection::Connection;
use crate::{Error, Target};

const CONFIRM_INTERVAL: Duration = Duration::from_secs(1);
const QUIET: Duration = Duration::from_secs(1);
const MICROS_BEFORE_2000: i64 = 946_684_800_000_000;

#[derive(Clone, clap::Args)]
pub struct FollowOptions {
    #[command(flatten)]
    target: Target,
}

#[derive(Default, Serialize)]
pub struct Followed {
    pub transfers: u64,
    /// From a transfer's start to its arrival here, if the clocks agree.
    pub lag_p50_ms: u64,
    pub lag_p99_ms: u64,
    pub lag_max_ms: u64,
    /// Whether the commits came in order, and had just the transfers that the table has gained.
    pub is_complete: bool,
}

/// The count of transfers, and the sum of their amounts.
const TOTALS: &str = "SELECT count(*), sum(amount) FROM transfers";

/// Calls `until` on another thread once its slot has started, and follows until that has returned and the payments have stopped.
pub fn follow(
    options: &FollowOptions,
    until: impl FnOnce() + Send + 'static,
) -> Result<Followed, Error> {
    crate::block_on(async {
        let (target, endpoints) = (&options.target, options.target.endpoints());
        let parameters = [("replication", "database"), ("TimeZone", "UTC")];
        let mut feed =
            Connection::open_with(target, &endpoints[endpoints.len() - 1], &parameters).await?;
        feed.execute(
            "DROP PUBLICATION IF EXISTS workload; CREATE PUBLICATION workload FOR ALL TABLES",
        )
        .await?;
        feed.execute("BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ").await?;
        feed.execute("CREATE_REPLICATION_SLOT workload TEMPORARY LOGICAL pgoutput USE_SNAPSHOT")
            .await?;
        let totals = feed.query_one(TOTALS).await?;
        feed.execute("COMMIT").await?;
        feed.client.query("START_REPLICATION SLOT workload LOGICAL 0/0 (proto_version '1', publication_names 'workload', messages 'true')")?;

        let ending = async {
            tokio::task::spawn_blocking(until).await.expect("it does not panic");
            let mut control = Connection::open(target, &endpoints[0]).await?;
            let mut before = None::<[i128; 2]>;
            while before.replace(control.query_one(TOTALS).await?) != before {
                tokio::time::sleep(QUIET).await;
            }
            control.execute("SELECT pg_logical_emit_message(true, 'workload', 'end')").await?;
            control.query_one(TOTALS).await
        };
        let lags = Histogram::new(2).expect("a valid precision");
        let mut books =
            Books { totals, lags, transfers_table: None, last_commit: 0, is_in_order: true };
        let (expected, ()) = tokio::try_join!(ending, books.read(&mut feed))?;
        let [lag_p50_ms, lag_p99_ms, lag_max_ms] =
            [0.5, 0.99, 1.0].map(|it| books.lags.value_at_quantile(it));
        let is_complete = books.is_in_order && books.totals == expected;
        Ok(Followed {
            transfers: books.lags.len(),
            lag_p50_ms,
            lag_p99_ms,
            lag_max_ms,
            is_complete,
        })
    })
}

struct Books {
    totals: [i128; 2],
    lags: Histogram<u64>,
    transfers_table: Option<[u8; 4]>,
    last_commit: u64,
    is_in_order: bool,
}

impl Books {
    async fn read(&mut self, feed: &mut Connection) -> Result<(), Error> {
        let mut confirmed = Instant::now();
        loop {
            if feed.client.input.capacity() < 64 << 10 {
                feed.client.input.reserve(1 << 20);
            }
            let body = match feed.receive().await? {
                Message::CopyData(body) => body,
                Message::ErrorResponse(body) => return Err(ServerError::from(&body).into()),
                _ => continue,
            };
            match body.data().get(25..).unwrap_or_default() {
                [b'M', ..] => return Ok(()),
                [] | [b'C', ..] if confirmed.elapsed() > CONFIRM_INTERVAL => {
                    let numbers =
                        [self.last_commit, self.last_commit, self.last_commit, now() as u64];
                    feed.client.copy_data(
                        &[b"r", numbers.map(u64::to_be_bytes).as_flattened(), b"\0"].concat(),
                    )?;
                    confirmed = Instant::now();
                }
                message => self
                    .enter(message)
                    .ok_or_else(|| Error::Unexpected(message.escape_ascii().to_string()))?,
            }
        }
    }

    fn enter(&mut self, message: &[u8]) -> Option<()> {
        match message {
            [b'B', rest @ ..] => {
                let commit = u64::from_be_bytes(*rest.first_chunk()?);
                self.is_in_order &= commit > std::mem::replace(&mut self.last_commit, commit);
            }
            [b'R', rest @ ..]
                if rest.get(4..)?.split(|&byte| byte == 0).nth(1)? == b"transfers" =>
            {
                self.transfers_table = rest.first_chunk().copied()
            }
            [b'I', rest @ ..] if rest.first_chunk() == self.transfers_table.as_ref() => {
                let mut fields = rest.get(7..)?;
                let mut texts = std::iter::from_fn(|| {
                    let [_, length @ ..] = *fields.split_off(..5)?.first_chunk::<5>()?;
                    fields.split_off(..u32::from_be_bytes(length) as usize)
                });
                let (amount, at) =
                    (str::from_utf8(texts.nth(3)?).ok()?, str::from_utf8(texts.nth(2)?).ok()?);
                self.totals = [self.totals[0] + 1, self.totals[1] + amount.parse::<i128>().ok()?];
                let mut parts = at.split([' ', '+']).nth(1)?.split(':');
                let seconds = parts
                    .try_fold(0.0, |sum, part| Some(sum * 60.0 + part.parse::<f64>().ok()?))?;
                self.lags
                    .record((now() / 1000 - (seconds * 1e3) as i64).rem_euclid(86_400_000) as u64)
                    .ok()?;
            }
            _ => {}
        }
        Some(())
    }
}

/// As a `timestamptz`.
fn now() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64 - MICROS_BEFORE_2000
}
