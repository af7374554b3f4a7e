//! The cluster that is being restored, or that stands by, and the state that it keeps of that.
//!
//! Every write is a [`Turn`] in some lane, and so happens once however often it is sent.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidepool_base::{
    Change, ClusterId, Incarnation, Key, KeyRange, Row, RowBatch, Timestamp, TreeId,
};
use tidepool_catalog::{
    CATALOG_TREES, Listed, RESTORE_STATE, keys_of_transaction_ids, skip_transaction_ids,
};
use tidepool_server::{Basis, ClusterOptions, Operator, Piece, StoreLinks, Turn, standby_time};
use tidepool_txn::RowKey;
use tokio::time::{sleep, timeout};

use crate::Error;
use crate::patience::Patience;
use crate::plan::Goal;

const STATE_KEY: &[u8] = b"state";
const OVERRIDE_INTERVAL: Duration = Duration::from_millis(500);
const OVERRIDE_PATIENCE: Duration = Duration::from_secs(5);

#[derive(Clone, Copy)]
pub(crate) enum Lane {
    /// Each turn stores a new [`State`].
    State,
    /// One for each file of rows. Its only turn says that the file's pages are stored.
    Rows(u64),
    /// Its only turn says that all pages are, so that nodes may use them.
    Trees,
    /// The changes of some segments are cut into parts, which go side by side.
    Log(u64),
    /// Its turns have all of the catalog but the last part.
    Catalog,
    /// One for each writer of pages, in each run. A cluster that has one of its turns is no older than the pages before.
    Writer(u64),
}

impl Lane {
    pub fn key(self) -> Key {
        let name = match self {
            Lane::State => "lane".to_owned(),
            Lane::Rows(file) => format!("lane rows {file:010}"),
            Lane::Trees => "lane trees".to_owned(),
            Lane::Catalog => "lane catalog".to_owned(),
            Lane::Writer(name) => format!("writer {name:016x}"),
            Lane::Log(part) => format!("lane log {part:010}"),
        };
        name.as_bytes().into()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct State {
    /// The turn that stored it.
    pub turn: u64,
    pub stage: Stage,
}

impl State {
    /// The turn that stores it along with `changes`.
    pub fn into_turn(self, mut changes: Vec<(RowKey, Change)>) -> Turn {
        changes.push(stored_as(STATE_KEY, Some(&self)));
        if let Stage::Following(position) | Stage::Promoted(position) = &self.stage {
            let time = tidepool_base::Field::Integer(position.time.as_microsecond());
            changes.push((standby_time(), Change::Put(Row::from_iter([time]))));
        }
        Turn { lane: Lane::State.key(), number: self.turn, changes, overlap: Default::default() }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Stage {
    /// Earlier releases cut a restore into other turns, so this one can't go on from theirs.
    EarlierRestoringRows(Goal),
    EarlierRestored,
    Following(Position),
    /// No more is applied, but the cluster is still read-only.
    Promoting(Position),
    Promoted(Position),
    EarlierRestoringPages(Goal),
    EarlierRestoring(Goal),
    Restored {
        goal: Goal,
        /// Until a run has said that it succeeded, the same command succeeds again.
        is_reported: bool,
    },
    Restoring(Goal),
    /// A paired first site is stepping down. Its sessions only read.
    Closing,
    /// It takes writes again.
    Open,
    /// Another site has taken over with that series' commits, so far if that is known yet.
    Deposed {
        series: String,
        through: Option<Timestamp>,
    },
}

/// How far a standby has come.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Position {
    pub series: String,
    /// The first that it does not have whole.
    pub next_segment: u64,
    pub through: Timestamp,
    /// It has all commits that were acknowledged before `time`, and none that began after `until`.
    pub time: jiff::Timestamp,
    pub until: jiff::Timestamp,
    pub newest_incarnation: Incarnation,
    pub listed: Listed,
}

pub(crate) struct Target {
    pub operator: Arc<Operator>,
    pub patience: Patience,
    /// A cluster that has these turns has all that this run knows to be taken, since it had the others when it took these.
    basis: RefCell<Basis>,
}

impl Target {
    pub async fn open(cluster: ClusterOptions, patience: Patience) -> Result<Target, Error> {
        let operator = Arc::new(Operator::new(cluster)?);
        // If nothing answers now, the addresses are more likely wrong than the cluster briefly down.
        operator.view().await?;
        Ok(Target { operator, patience, basis: RefCell::default() })
    }

    pub fn connect_to_stores(&self) -> StoreLinks {
        StoreLinks::connect(&self.operator)
    }

    pub async fn shards(&self) -> Result<usize, Error> {
        Ok(self.patience.persist(async || Ok(self.operator.view().await?)).await?.members.len())
    }

    pub async fn read(&self, tree: TreeId, mut range: KeyRange) -> Result<RowBatch, Error> {
        let mut all = RowBatch::default();
        while let Some(Piece { rows, next, .. }) = self
            .patience
            .persist(async || Ok(self.operator.scan(tree, range.clone()).await?))
            .await?
        {
            all.append(rows);
            let Some(next) = next else { break };
            range.start = next;
        }
        Ok(all)
    }

    pub async fn cluster(&self) -> Result<ClusterId, Error> {
        self.patience.persist(async || Ok(self.operator.cluster().await?)).await
    }

    pub async fn snapshot(&self) -> Result<Timestamp, Error> {
        self.patience.persist(async || Ok(self.operator.snapshot().await?)).await
    }

    /// What [`stored_as`] has left under that key.
    pub async fn load<T: DeserializeOwned>(&self, key: &[u8]) -> Result<Option<T>, Error> {
        let stored = self.read(RESTORE_STATE, KeyRange::only(key.into())).await?;
        stored.iter().next().map(|(_, row)| decode(row).ok_or(Error::NotEmpty)).transpose()
    }

    pub async fn store<T: Serialize + DeserializeOwned + Clone>(
        &self,
        key: &[u8],
        value: Option<&T>,
    ) -> Result<(), Error> {
        self.update(key, |_| value.cloned()).await.map(drop)
    }

    /// In a lane of its own, so that no other update comes between the reading and the write. Returns the new value.
    pub async fn update<T: Serialize + DeserializeOwned>(
        &self,
        key: &[u8],
        change: impl Fn(Option<T>) -> Option<T>,
    ) -> Result<Option<T>, Error> {
        let lane = Key::from(&[key, b" turns"].concat()[..]);
        loop {
            let last = self.read(RESTORE_STATE, KeyRange::only(lane.clone())).await?;
            let number =
                last.iter().next().and_then(|it| crate::history::number_in(it.1)).unwrap_or(0)
                    as u64
                    + 1;
            let value = change(self.load(key).await?);
            let changes = vec![stored_as(key, value.as_ref())];
            if self
                .take(Turn { lane: lane.clone(), number, changes, overlap: Default::default() })
                .await?
            {
                return Ok(value);
            }
        }
    }

    /// `None` unless the cluster is or has been the target of a restore or a standby.
    pub async fn state(&self) -> Result<Option<State>, Error> {
        let Some(state) = self.load::<State>(STATE_KEY).await? else { return Ok(None) };
        self.rely_on(Lane::State.key(), state.turn);
        Ok(Some(state))
    }

    /// For the turn after which a copy takes writes. It must have all else of the catalog but the definitions.
    pub async fn skip_of_transaction_ids(
        &self,
        takeovers: u64,
    ) -> Result<[(RowKey, Change); 2], Error> {
        let mut rows = [None, None];
        for (row, RowKey { tree, key }) in rows.iter_mut().zip(keys_of_transaction_ids()) {
            *row = self.read(tree, KeyRange::only(key)).await?.iter().next().map(|it| it.1.into());
        }
        let clock = std::time::UNIX_EPOCH.elapsed().unwrap_or_default();
        skip_transaction_ids(rows, clock, takeovers).map_err(Error::of_catalog)
    }

    fn rely_on(&self, lane: Key, number: u64) {
        let mut basis = self.basis.borrow_mut();
        let known = basis.entry(lane).or_default();
        *known = number.max(*known);
    }

    /// `None` for a cluster that has never been used.
    pub async fn stage(&self) -> Result<Option<Stage>, Error> {
        // Another run may begin meanwhile, and writes its state before any of these.
        let mut is_used = false;
        for tree in CATALOG_TREES {
            let first = self
                .patience
                .persist(async || Ok(self.operator.scan(tree, KeyRange::default()).await?));
            is_used |= first.await?.is_some_and(|it| !it.rows.is_empty() || it.next.is_some());
        }
        match self.state().await? {
            None if is_used => Err(Error::NotEmpty),
            state => Ok(state.map(|state| state.stage)),
        }
    }

    /// The keys of the lanes in which some turn has been taken.
    pub async fn taken_lanes(&self) -> Result<BTreeSet<Key>, Error> {
        let stored = self.read(RESTORE_STATE, KeyRange::default()).await?;
        let keys =
            stored.iter().map(|(key, _)| key).filter(|key| key.starts_with(&Lane::State.key()));
        let lanes = BTreeSet::from_iter(keys.map(Key::from));
        lanes.iter().for_each(|lane| self.rely_on(lane.clone(), 1));
        Ok(lanes)
    }

    /// Says whether the turn was taken now. If not, it had been: by this call before its answer was
    /// lost, or by another run.
    pub async fn apply(
        &self,
        lane: Lane,
        number: u64,
        changes: Vec<(RowKey, Change)>,
    ) -> Result<bool, Error> {
        self.take(Turn { lane: lane.key(), number, changes, overlap: Default::default() }).await
    }

    pub async fn take(&self, turn: Turn) -> Result<bool, Error> {
        let (turn, basis) = (Arc::new(turn), self.basis.borrow().clone());
        let take = async || Ok(self.operator.take_turn_after(turn.clone(), basis.clone()).await?);
        let is_ours = self.patience.persist(take).await?;
        if is_ours {
            self.basis.borrow_mut().retain(|lane, number| basis.get(lane) != Some(number));
        }
        // One that went ahead may also have found that the one before it never came.
        if is_ours || turn.overlap.ahead.is_none() {
            self.rely_on(turn.lane.clone(), turn.number);
        }
        Ok(is_ours)
    }

    /// Stores a state along with `changes`, as [`Self::apply`] does.
    pub async fn advance(
        &self,
        state: &State,
        changes: Vec<(RowKey, Change)>,
    ) -> Result<bool, Error> {
        self.take(state.clone().into_turn(changes)).await
    }

    /// A turn that changes a definition waits for the sessions that are using it, and all later turns
    /// wait behind it. So once `work` has taken `patience`, this ends those sessions.
    pub async fn overriding_readers<T>(
        &self,
        patience: Duration,
        work: impl Future<Output = T>,
    ) -> T {
        let sql = "SELECT blocker_pid::text FROM tidepool_lock_waits
                   WHERE CASE WHEN pid IS NULL THEN pg_terminate_backend(blocker_pid) END";
        let overriding = async {
            sleep(patience).await;
            loop {
                let asking = timeout(OVERRIDE_PATIENCE, self.operator.query(sql.to_owned()));
                for pid in asking.await.into_iter().flatten().flatten() {
                    tracing::warn!(pid, "ended a session that held up the first site's DDL");
                }
                sleep(OVERRIDE_INTERVAL).await;
            }
        };
        tokio::select! {
            outcome = work => outcome,
            never = overriding => never,
        }
    }

    /// A session learns whether its cluster is a standby when it starts.
    pub async fn end_stale_sessions(&self) -> Result<(), Error> {
        self.patience.persist(async || Ok(self.operator.end_stale_sessions().await?)).await
    }
}

/// The write that keeps a value among the cluster's own rows, or deletes it.
pub(crate) fn stored_as<T: Serialize>(key: &[u8], value: Option<&T>) -> (RowKey, Change) {
    let encoded = value.map(|it| postcard::to_stdvec(it).expect("it is plain data"));
    let row = encoded.map(|it| Row::from_iter([tidepool_base::Field::Bytes(&it)]));
    (RowKey { tree: RESTORE_STATE, key: key.into() }, row.map_or(Change::Delete, Change::Put))
}

/// Whether a write is of a restore, which writes its pages past the logs, or of a standby.
pub(crate) fn is_of_copying(row: &RowKey, change: &Change) -> bool {
    let Change::Put(state) = change else { return false };
    row.tree == RESTORE_STATE
        && *row.key == *STATE_KEY
        && !matches!(
            decode(state).map(|it: State| it.stage),
            Some(Stage::Promoted(_) | Stage::Closing | Stage::Open | Stage::Deposed { .. })
        )
}

fn decode<T: DeserializeOwned>(row: &[u8]) -> Option<T> {
    match tidepool_base::Fields::of(row).next()? {
        // The last release's position ended before its list of temporary trees.
        tidepool_base::Field::Bytes(encoded) => {
            postcard::from_bytes(&[encoded, &[0]].concat()).ok()
        }
        _ => None,
    }
}
