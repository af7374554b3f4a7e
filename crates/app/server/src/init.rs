//! `tidepool init`: the only thing that ever creates a cluster.
//!
//! It commits the cluster's id, gives every store the first map, and then commits the first password,
//! which lets nodes join. An `init` that was interrupted before that last step can be run again;
//! no node has written anything yet. Any later one is refused.

use std::sync::Arc;
use std::time::Duration;

use serde::de::DeserializeOwned;
use tidepool_base::{ClusterId, Format, StoreId};
use tidepool_membership::{Command, State, voters};
use tidepool_net::Secret;
use tidepool_store::{Config, planner};
use tidepool_store_client::COPIES;
use tidepool_store_client::map::{MAX_STORES, StoreEntry};
use tokio::time::{Instant, sleep};

use crate::admin::{ForStore, ask_store};
use crate::{InitOptions, ServerError, StoreStatus, process};

const RETRY: Duration = Duration::from_millis(20);
const REMINDER: Duration = Duration::from_secs(3);

pub struct Initialized {
    pub cluster: ClusterId,
    /// Unless `TIDEPOOL_PASSWORD` gave one.
    pub generated_password: Option<String>,
}

/// Waits for all stores, for as long as that takes.
pub fn init(options: InitOptions) -> Result<Initialized, ServerError> {
    let given = std::env::var("TIDEPOOL_PASSWORD").ok().filter(|password| !password.is_empty());
    let password = given.clone().unwrap_or_else(|| hex::encode(rand::random::<[u8; 12]>()));
    let named = options.cluster.id;
    let secret = options.cluster.clone().tied_to(None).admission()?;
    if !matches!(options.cluster.stores.len(), 1 | COPIES..=MAX_STORES) {
        return Err(ServerError::StoreCount(options.cluster.stores.len()));
    }
    let reminder = Instant::now() + REMINDER;
    let mut founder = Founder { stores: options.cluster.stores, named, secret, reminder };
    let cluster = process::run(founder.create(tidepool_pgwire::scram_verifier(&password)))?;
    Ok(Initialized { cluster, generated_password: given.is_none().then_some(password) })
}

struct Founder {
    stores: Vec<String>,
    named: Option<ClusterId>,
    secret: Secret,
    reminder: Instant,
}

impl Founder {
    async fn create(&mut self, verifier: String) -> Result<ClusterId, ServerError> {
        let statuses = self.wait_for_stores().await?;
        if let Some(named) = self.named {
            return Err(ServerError::NamedBeforeInit(named));
        }
        let with_data = statuses.iter().find_map(|status| status.data.cluster());
        if statuses.iter().flat_map(|status| &status.control).all(|control| control.is_blank) {
            // Data without a control plane is a cluster in trouble, not room for a new one.
            if let Some(cluster) = with_data {
                return Err(ServerError::AlreadyInitialized(cluster));
            }
            self.ask::<()>(0, || ForStore::Bootstrap).await?;
        }

        let state = self.commit(Command::Create { cluster: ClusterId(rand::random()) }).await?;
        let cluster = state.cluster.expect("one has been created");
        if let Some(other) = with_data.filter(|&other| other != cluster) {
            return Err(ServerError::AlreadyInitialized(other));
        } else if state.verifier.is_some() {
            return Err(ServerError::AlreadyInitialized(cluster));
        }
        let entry = |it: &StoreStatus| StoreEntry {
            address: it.address.clone(),
            zone: it.zone.clone(),
            ..StoreEntry::default()
        };
        let drawn = || {
            let section_mask = Config::new(StoreId(0), 0).section_mask;
            Arc::new(planner::first_map(
                cluster,
                statuses.iter().map(entry).collect(),
                section_mask,
            ))
        };
        // An `init` that was interrupted may have handed one out, and zones may have changed since.
        let map = statuses
            .iter()
            .map(|it| &it.map)
            .find(|it| it.cluster.is_some())
            .map_or_else(drawn, Arc::clone);
        for store in 0..self.stores.len() {
            let found: Result<(), String> =
                self.ask(store, || ForStore::Found(map.clone())).await?;
            found.map_err(|why| ServerError::Refused(format!("{}: {why}", self.stores[store])))?;
        }
        let known = statuses.iter().map(|status| status.newest_format);
        let format = known.fold(Format::NEWEST, Ord::min);
        self.commit(Command::Upgrade { format }).await?;
        let state = self.commit(Command::Open { verifier: verifier.clone() }).await?;
        (state.verifier == Some(verifier))
            .then_some(cluster)
            .ok_or(ServerError::AlreadyInitialized(cluster))
    }

    /// Until every store has read its disk, and every voter votes.
    async fn wait_for_stores(&mut self) -> Result<Vec<StoreStatus>, ServerError> {
        let mut statuses = Vec::new();
        while let Some(address) = self.stores.get(statuses.len()).cloned() {
            let status: StoreStatus = self.ask(statuses.len(), || ForStore::Status).await?;
            let control = status.control.as_ref();
            if let Some(state) = control.map(|control| &control.state)
                && let (Some(cluster), Some(_)) = (state.cluster, &state.verifier)
            {
                return Err(ServerError::AlreadyInitialized(cluster));
            } else if status.stores != self.stores.len()
                || status.id.is_some_and(|id| usize::from(id.0) != statuses.len())
            {
                return Err(ServerError::OtherStores(address));
            } else if status.is_starting() || control.is_none_or(|each| each.waiting_for.is_some())
            {
                self.pause(&format!("the store at {address} to start")).await;
            } else {
                statuses.push(status);
            }
        }
        Ok(statuses)
    }

    async fn commit(&mut self, command: Command) -> Result<State, ServerError> {
        loop {
            for voter in voters(self.stores.len()) {
                let question = || ForStore::Commit(Some(command.clone()));
                if let Some(state) = self.ask(voter.0.into(), question).await? {
                    return Ok(state);
                }
            }
            self.pause("the stores to elect a leader").await;
        }
    }

    async fn ask<Answer: DeserializeOwned>(
        &mut self,
        store: usize,
        question: impl Fn() -> ForStore,
    ) -> Result<Answer, ServerError> {
        loop {
            match ask_store(&self.stores[store], &self.secret, question()).await {
                Err(ServerError::Unreachable { address, source })
                    if !source.is_misconfiguration() =>
                {
                    self.pause(&format!("the store at {address} ({source})")).await;
                }
                outcome => return outcome,
            }
        }
    }

    async fn pause(&mut self, waiting_for: &str) {
        if Instant::now() >= self.reminder {
            self.reminder = Instant::now() + REMINDER;
            tracing::info!("waiting for {waiting_for}");
        }
        sleep(RETRY).await;
    }
}
