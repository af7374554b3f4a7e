//! Where the servers are, and how to log in.

use std::cell::RefCell;
use std::str::FromStr;
use std::time::{Duration, Instant};

use futures_util::future::try_join_all;

use crate::Error;
use crate::connection::Connection;
use crate::error::Meaning;

/// How long work outside the measured run keeps trying while a cluster recovers.
const PATIENCE: Duration = Duration::from_secs(60);
const READERS_PER_ENDPOINT: usize = 8;

#[derive(Clone, clap::Args)]
#[command(after_help = "The password is PGPASSWORD, or else TIDEPOOL_PASSWORD.")]
pub struct Target {
    /// The servers, as host:port or host:first-last, separated by commas
    #[arg(long, env = "TIDEPOOL_ENDPOINTS", default_value = "127.0.0.1:5433")]
    endpoints: Endpoints,
    /// The role to log in as
    #[arg(long, env = "PGUSER", default_value = "tidepool")]
    pub(crate) user: String,
    /// The database that holds the bank
    #[arg(long, env = "PGDATABASE", default_value = "tidepool")]
    pub(crate) database: String,
}

impl Target {
    pub(crate) fn endpoints(&self) -> &[String] {
        &self.endpoints.0
    }

    pub(crate) fn password(&self) -> Option<String> {
        std::env::var("PGPASSWORD").or_else(|_| std::env::var("TIDEPOOL_PASSWORD")).ok()
    }

    /// Fails at once if no endpoint is there at all, which is more likely a typo than an outage.
    pub(crate) async fn probe(&self) -> Result<(), Error> {
        let mut outcome = Ok(());
        for endpoint in self.endpoints() {
            outcome = Connection::open(self, endpoint).await.map(drop);
            match outcome.as_ref().map_err(Error::meaning) {
                Ok(()) | Err(Meaning::NotServing) => return Ok(()),
                Err(_) => {}
            }
        }
        outcome
    }

    /// Runs `task`, which must be safe to repeat, on endpoint `first`. After a failure that may
    /// pass, tries the next endpoint.
    pub(crate) async fn persist<T>(
        &self,
        first: usize,
        mut task: impl AsyncFnMut(&mut Connection) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let mut failing_since = None;
        for endpoint in self.endpoints().iter().cycle().skip(first) {
            match async { task(&mut Connection::open(self, endpoint).await?).await }.await {
                Err(error)
                    if error.is_transient()
                        && failing_since.get_or_insert_with(Instant::now).elapsed() < PATIENCE =>
                {
                    tokio::time::sleep(Duration::from_millis(100)).await;
                }
                outcome => return outcome,
            }
        }
        unreachable!("there is at least one endpoint")
    }

    /// Runs `task` for each item, as [`Target::persist`] does, on several connections to every endpoint.
    pub(crate) async fn spread<Item>(
        &self,
        items: impl Iterator<Item = Item>,
        task: impl AsyncFn(&mut Connection, &Item) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let items = RefCell::new(items);
        let next = || items.borrow_mut().next();
        let job = async |endpoint: usize| {
            while let Some(item) = next() {
                self.persist(endpoint, async |connection| task(connection, &item).await).await?;
            }
            Ok(())
        };
        try_join_all((0..READERS_PER_ENDPOINT * self.endpoints().len()).map(job)).await.map(drop)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct Endpoints(Vec<String>);

impl FromStr for Endpoints {
    type Err = String;

    fn from_str(text: &str) -> Result<Endpoints, String> {
        let expand = |part: &str| {
            let (host, ports) =
                part.rsplit_once(':').filter(|_| !part.contains(char::is_whitespace))?;
            let (first, last) = ports.split_once('-').unwrap_or((ports, ports));
            let ports = first.parse::<u16>().ok()?..=last.parse().ok()?;
            let addresses: Vec<_> = ports.map(|port| format!("{host}:{port}")).collect();
            (!addresses.is_empty()).then_some(addresses)
        };
        let mut endpoints = Vec::new();
        for part in text.split(',').map(str::trim) {
            endpoints.extend(
                expand(part)
                    .ok_or_else(|| format!("'{part}' is not host:port or host:first-last"))?,
            );
        }
        Ok(Endpoints(endpoints))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_expand() {
        let Endpoints(endpoints) = "a:1-2, [::1]:5\r".parse().unwrap();
        assert_eq!(endpoints, ["a:1", "a:2", "[::1]:5"]);
        for wrong in ["", "a", "a:2-1", "a:70000", "a:1,", "a:1 b:2"] {
            assert!(wrong.parse::<Endpoints>().is_err(), "{wrong}");
        }
    }
}
