//! What backups, restores and checks ask of a running cluster, below SQL.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use serde::de::DeserializeOwned;
use tidepool_base::control::{Member, View};
use tidepool_base::storage::LogIndex;
use tidepool_base::{
    Change, ClusterId, Epoch, Incarnation, Key, KeyRange, StoreId, Timestamp, TreeId,
};
use tidepool_catalog::{Inventory, ObjectId, Verifier};
use tidepool_feed::{Arrival, Luggage};
use tidepool_membership::{Command, State};
use tidepool_net::{Dialer, Greeting, NetError, Party, Secret, Service};
use tidepool_node::{HotPage, LogExcerpt, QueuedRow};
use tidepool_store_client::{Lane, StoreMap};
use tidepool_txn::RowKey;
use tokio::time::{Instant, sleep};

use crate::admin::{self, ForNode, ForStore, ask_nodes, ask_store};
use crate::commits::FormerLogs;
use crate::roster::Roster;
use crate::task::{Basis, Mark, Order, Piece, Shipped, Task, Turn};
use crate::{
    Amendment, ClusterOptions, Fingerprint, Milestone, NodeStatus, Reached, ServerError, Spool,
    StoreStatus, cluster_status,
};

const READ_PATIENCE: Duration = Duration::from_secs(5);
const NEWS_PATIENCE: Duration = Duration::from_millis(500);
const TURN_PATIENCE: Duration = Duration::from_secs(20);
/// For what can't simply be tried again.
const LONG_PATIENCE: Duration = Duration::from_secs(60);

/// The row in which a standby keeps the time that it shows, in microseconds since 1970.
pub fn standby_time() -> RowKey {
    RowKey { tree: TreeId::RESTORE_STATE, key: b"time shown"[..].into() }
}

/// A holder of the cluster's secret.
pub struct Operator {
    options: ClusterOptions,
    secret: Secret,
    roster: Roster,
    pub(crate) former_logs: FormerLogs,
}

impl Operator {
    pub fn new(options: ClusterOptions) -> Result<Operator, ServerError> {
        let secret = options.admission()?;
        Ok(Operator::with_secret(options, secret))
    }

    /// Another of the same cluster.
    pub fn colleague(&self) -> Operator {
        Operator::with_secret(self.options.clone(), self.secret.clone())
    }

    pub(crate) fn with_secret(options: ClusterOptions, secret: Secret) -> Operator {
        Operator { options, secret, roster: Roster::default(), former_logs: FormerLogs::default() }
    }

    pub fn options(&self) -> &ClusterOptions {
        &self.options
    }

    /// Tells the stores how far a backup or a standby has come, for monitoring.
    pub async fn note(&self, milestone: Milestone, time: SystemTime) {
        self.tell_stores(|| ForStore::Note(milestone, Some(time))).await;
    }

    pub async fn forget(&self, milestone: Milestone) {
        self.tell_stores(|| ForStore::Note(milestone, None)).await;
    }

    /// One that is slow to answer gets the news all the same.
    async fn tell_stores(&self, news: impl Fn() -> ForStore) {
        let telling = self.options.book().addresses().all().into_values().map(|address| {
            let (secret, news) = (self.secret.clone(), news());
            tokio::spawn(async move { ask_store::<()>(&address, &secret, news).await })
        });
        let all = futures_util::future::join_all(telling);
        tokio::time::timeout(Duration::from_millis(100), all).await.ok();
    }

    /// From the [`crate::Recorder`] of each voter that answers.
    pub async fn histories(&self) -> Vec<String> {
        let (map, addresses) = (self.options.book().map(), self.options.book().addresses().all());
        let voters =
            addresses.iter().filter(|(store, _)| map.store(**store).is_none_or(|it| it.votes));
        let asking = Vec::from_iter(
            voters.map(|(_, address)| ask_store(address, &self.secret, ForStore::History)),
        );
        futures_util::future::join_all(asking).await.into_iter().flatten().collect()
    }

    /// Of those among the first few stores that answer.
    pub async fn fingerprints(&self) -> Vec<Fingerprint> {
        let addresses = Vec::from_iter(self.options.book().addresses().all().into_values());
        Fingerprint::gather(&addresses, &self.secret).await
    }

    /// At how many of the addresses a second process answers for one of the cluster's `own` stores.
    /// One with another secret or release counts, since it does not say whose it is, and a copy may have been given a new one.
    pub async fn count_twins(&self, mut addresses: Vec<String>, own: &[Fingerprint]) -> usize {
        addresses
            .retain(|address| !address.is_empty() && own.iter().all(|it| it.address != *address));
        let asking = addresses.into_iter().map(async |address| {
            match ask_store::<StoreStatus>(&address, &self.secret, ForStore::Status).await {
                Ok(other) => {
                    other.map.cluster == self.secret.cluster()
                        && own
                            .iter()
                            .any(|it| other.id == Some(it.store) && other.address != it.address)
                }
                Err(ServerError::Unreachable { source, .. }) => matches!(
                    source,
                    NetError::WrongSecret
                        | NetError::TheyAreTooOld { .. }
                        | NetError::WeAreTooOld { .. }
                ),
                Err(_) => false,
            }
        });
        futures_util::future::join_all(asking).await.into_iter().filter(|&is_twin| is_twin).count()
    }

    /// A name under which a tool can read from the stores, far above any node's.
    pub fn visitor() -> Incarnation {
        Incarnation(rand::random_range(1 << 31..u32::MAX))
    }

    /// Which stores hold what.
    pub async fn map(&self) -> Result<Arc<StoreMap>, ServerError> {
        self.options.book().ask_all(&self.secret).await?;
        let map = Some(self.options.book().map()).filter(|map| map.cluster.is_some());
        map.ok_or(ServerError::Refused("no store answers".into()))
    }

    pub fn store_dialer(&self, visitor: Incarnation, store: StoreId, lane: Lane) -> Dialer {
        let service = if lane == Lane::Log { Service::Log } else { Service::Page };
        let (caller, callee) = (Party::Node(visitor), Party::Store(store));
        let greeting = Greeting { service, caller, callee, cluster: self.secret.cluster() };
        Dialer::to_store(self.options.book().addresses(), store, self.secret.clone(), greeting)
    }

    pub async fn cluster(&self) -> Result<ClusterId, ServerError> {
        Ok(self.state().await?.cluster.expect("the book gives no state without one"))
    }

    /// The newest that any store knows, [by shard](View::by_shard): each has a log, and takes tasks.
    pub async fn view(&self) -> Result<View, ServerError> {
        Ok(self.view_of_nodes().await?.by_shard())
    }

    /// The name of the last loss that was accepted, and an epoch that came after it.
    pub async fn last_leap(&self) -> Result<(Option<u64>, Epoch), ServerError> {
        let state = self.options.book().recent_state(&self.secret).await?;
        Ok((Some(state.last_leap).filter(|&name| name != 0), state.view.epoch))
    }

    async fn view_of_nodes(&self) -> Result<View, ServerError> {
        Ok(self.state().await?.view)
    }

    async fn state(&self) -> Result<State, ServerError> {
        self.options.book().state(&self.secret).await
    }

    /// Every tree that matters as of a new snapshot, with its name.
    pub async fn inventory(&self) -> Result<Inventory, ServerError> {
        self.ask_any(Task::Inventory).await
    }

    /// About a MiB of rows, or fewer if they are slow to find. `None` if the tree has been dropped.
    pub async fn scan(&self, tree: TreeId, range: KeyRange) -> Result<Option<Piece>, ServerError> {
        self.ask_any(Task::Scan(tree, range)).await
    }

    /// A key at or above the last in the range, if that is soon found.
    pub async fn last_key(
        &self,
        tree: TreeId,
        range: KeyRange,
    ) -> Result<Option<Key>, ServerError> {
        self.ask_any(Task::LastKey(tree, range)).await
    }

    /// At or above every commit that has been acknowledged.
    pub async fn snapshot(&self) -> Result<Timestamp, ServerError> {
        self.ask_any(Task::Snapshot).await
    }

    /// Of the password of a superuser or a member of `pg_monitor`, if it may log in with that.
    pub async fn console_verifier(
        &self,
        user: &str,
        caller: crate::HttpCaller,
    ) -> Result<Option<Verifier>, ServerError> {
        self.ask_any(Task::Verifier(user.to_owned(), caller.address.ip(), caller.is_encrypted))
            .await
    }

    pub async fn mark(&self) -> Result<Mark, ServerError> {
        self.ask_any(Task::Mark).await
    }

    /// Says whether some node is waiting for more. A silent one does not hold up the others' news.
    pub async fn tell_shipped(&self, shipped: Shipped) -> Result<bool, ServerError> {
        let members = self.options.book().recent_state(&self.secret).await?.view.members;
        let telling =
            members.iter().map(|it| self.ask::<bool>(it, Task::Shipped(shipped), NEWS_PATIENCE));
        Ok(futures_util::future::join_all(telling).await.into_iter().flatten().any(|waits| waits))
    }

    /// With the epoch whose members they are. It asks only a few stores, and so may be called often.
    pub async fn node_statuses(&self) -> Result<(Epoch, Vec<Reached<NodeStatus>>), ServerError> {
        let view = self.options.book().recent_state(&self.secret).await?.view;
        Ok((view.epoch, ask_nodes(&view.members, &self.secret, || ForNode::Status).await))
    }

    /// Has the time of day noted in the logs.
    pub(crate) async fn tick(&self) -> Result<(), ServerError> {
        self.ask_any(Task::Tick).await
    }

    pub async fn spool(&self) -> Result<Spool, ServerError> {
        self.ask_any(Task::Spool).await
    }

    /// Says whether it was accepted, and what the spool is then. After an error it may have been.
    pub async fn amend_spool(&self, amendment: Amendment) -> Result<(bool, Spool), ServerError> {
        self.fill_spool(amendment, Vec::new()).await
    }

    pub(crate) async fn fill_spool(
        &self,
        amendment: Amendment,
        changes: Vec<(RowKey, Change)>,
    ) -> Result<(bool, Spool), ServerError> {
        let answer: Option<_> =
            self.ask_next(Task::AmendSpool(amendment, changes), READ_PATIENCE).await?;
        answer.ok_or(ServerError::NoRoom)
    }

    pub async fn log_excerpt(
        &self,
        member: &Member,
        after: Timestamp,
        through: Timestamp,
        from: LogIndex,
    ) -> Result<LogExcerpt, ServerError> {
        self.ask(member, Task::LogExcerpt { after, through, from }, READ_PATIENCE).await
    }

    /// Says whether it was committed now, and not before. After an error it may have been.
    pub async fn take_turn(&self, turn: Arc<Turn>) -> Result<bool, ServerError> {
        self.take_turn_after(turn, Basis::new()).await
    }

    pub async fn take_turn_after(
        &self,
        turn: Arc<Turn>,
        basis: Basis,
    ) -> Result<bool, ServerError> {
        let answer: Option<bool> = self.ask_next(Task::Turn(turn, basis), TURN_PATIENCE).await?;
        answer.ok_or(ServerError::WentBack)
    }

    /// Has every member end the sessions that are wrong about whether the cluster is a standby. Any other node does so when it joins.
    pub async fn end_stale_sessions(&self) -> Result<(), ServerError> {
        for member in self.view_of_nodes().await?.members {
            self.order(&member, Order::EndStaleSessions).await?;
        }
        Ok(())
    }

    /// For a cluster that has been closed. Returns once no client can commit anything more.
    pub async fn end_writers(&self) -> Result<(), ServerError> {
        let shards = self.view().await?.members;
        let orders = shards.iter().map(|shard| self.order(shard, Order::EndWriters));
        futures_util::future::try_join_all(orders).await.map(drop)
    }

    /// Lets the nodes that had joined by that epoch take writes. They tell the others.
    pub async fn clear(&self, epoch: Epoch) -> Result<(), ServerError> {
        let members = self.view_of_nodes().await?.members;
        let telling = members.iter().map(|it| self.ask(it, Task::Clear(epoch), READ_PATIENCE));
        futures_util::future::try_join_all(telling).await.map(|_: Vec<()>| ())
    }

    /// Has the nodes that it reaches take no writes until they are cleared again.
    pub async fn withhold(&self) -> Result<(), ServerError> {
        self.tell_nodes(Task::Withhold).await.map(|_: Vec<()>| ())
    }

    /// The nodes give out no earlier time of day from now on. Returns the latest that they have given out.
    pub async fn share_time(&self, time: i64) -> Result<i64, ServerError> {
        Ok(self.tell_nodes(Task::ShareTime(time)).await?.into_iter().fold(time, Ord::max))
    }

    /// The answers of those that give one.
    async fn tell_nodes<Answer: DeserializeOwned>(
        &self,
        task: Task,
    ) -> Result<Vec<Answer>, ServerError> {
        let members = self.view_of_nodes().await?.members;
        let telling = members.iter().map(|it| self.ask(it, task.clone(), READ_PATIENCE));
        Ok(futures_util::future::join_all(telling).await.into_iter().flatten().collect())
    }

    /// See [`Luggage::weigh`].
    pub async fn weigh_slots(&self) -> Result<Option<(u64, String)>, ServerError> {
        self.ask_any(Task::WeighSlots).await
    }

    pub async fn pack_slots(&self) -> Result<Luggage, ServerError> {
        self.ask_next(Task::PackSlots, TURN_PATIENCE).await
    }

    /// See [`Luggage::unpack`].
    pub async fn unpack_slots(
        &self,
        luggage: Arc<Luggage>,
        arrival: Arrival,
    ) -> Result<(), ServerError> {
        self.ask_next(Task::UnpackSlots(luggage, arrival), TURN_PATIENCE).await
    }

    pub async fn is_cleared(&self) -> Result<bool, ServerError> {
        self.ask_any(Task::IsCleared).await
    }

    /// All timestamps are then of later epochs, once the nodes have heard of it.
    pub async fn skip_epochs(&self, past: Epoch) -> Result<(), ServerError> {
        crate::operate::commit(&self.options, Command::NextEpoch { spent: past }).await.map(drop)
    }

    async fn order(&self, member: &Member, order: Order) -> Result<(), ServerError> {
        match self.order_directly(member, order).await {
            Err(ServerError::Unreachable { .. }) => {
                self.ask_any(Task::PassOn(member.clone(), order)).await
            }
            answer => answer,
        }
    }

    pub(crate) async fn order_directly(
        &self,
        member: &Member,
        order: Order,
    ) -> Result<(), ServerError> {
        let task = match order {
            Order::EndStaleSessions => Task::EndStaleSessions,
            Order::EndWriters => Task::EndWriters,
            Order::StartOver => Task::StartOver,
        };
        self.ask(member, task, READ_PATIENCE).await
    }

    /// Runs a statement that only reads, for as long as it takes. Returns the texts in its rows.
    pub async fn query(&self, sql: String) -> Result<Vec<String>, ServerError> {
        self.query_in(ObjectId::FIRST_DATABASE, sql).await
    }

    pub async fn query_in(
        &self,
        database: ObjectId,
        sql: String,
    ) -> Result<Vec<String>, ServerError> {
        self.ask_next(Task::Query(database, sql), Duration::MAX).await
    }

    /// Compares a table with its indexes, and describes the faults.
    pub async fn check_table(
        &self,
        database: ObjectId,
        table: ObjectId,
    ) -> Result<Vec<String>, ServerError> {
        self.ask_next(Task::CheckTable { database, table }, Duration::MAX).await
    }

    /// With the names of their owners.
    pub async fn hot_pages(&self) -> Result<Vec<(String, HotPage)>, ServerError> {
        let members = self.view_of_nodes().await?.members;
        let answers = ask_nodes::<Vec<HotPage>>(&members, &self.secret, || ForNode::HotPages).await;
        let owned = members.iter().zip(answers).flat_map(|(member, answer)| {
            answer.status.into_iter().flatten().map(|page| (member.name.clone(), page))
        });
        Ok(owned.collect())
    }

    /// The row for which the most transactions are waiting.
    pub async fn longest_queue(&self) -> Result<Option<QueuedRow>, ServerError> {
        let members = self.view_of_nodes().await?.members;
        let answers =
            ask_nodes::<Vec<QueuedRow>>(&members, &self.secret, || ForNode::QueuedRows).await;
        let rows = answers.into_iter().flat_map(|answer| answer.status).flatten();
        Ok(rows.max_by_key(|row| row.waiters))
    }

    /// Returns once all members are numbered above `past`, and serve. Open transactions abort.
    pub async fn skip_incarnations(&self, past: Incarnation) -> Result<(), ServerError> {
        let members_before = self.view_of_nodes().await?.members.len();
        crate::operate::commit(&self.options, Command::SkipIncarnations { past }).await?;
        let began = Instant::now();
        while began.elapsed() < LONG_PATIENCE {
            let status = cluster_status(&self.options).await?;
            let old: Vec<_> =
                status.view.members.iter().filter(|it| it.incarnation <= past).collect();
            let serves = status.health.is_up || status.health.is_read_only;
            let serving = status.health.spare_nodes + usize::from(serves);
            // One that has died meanwhile is waited for only a little.
            let awaited = if began.elapsed() < READ_PATIENCE { members_before.max(1) } else { 1 };
            if old.is_empty() && serving >= awaited {
                self.roster.adopt(self.state().await?);
                return Ok(());
            }
            for member in old {
                self.order(member, Order::StartOver).await.ok();
            }
            sleep(Duration::from_millis(100)).await;
        }
        Err(ServerError::Refused("the nodes did not all join again".into()))
    }

    async fn members_in_turn(&self) -> Result<VecDeque<Member>, ServerError> {
        self.roster.in_turn(self.options.book(), &self.secret).await
    }

    async fn ask_next<Answer: DeserializeOwned>(
        &self,
        task: Task,
        patience: Duration,
    ) -> Result<Answer, ServerError> {
        self.ask_first(&mut self.members_in_turn().await?, task, patience).await
    }

    /// A member that fails is taken off both that list and the roster. So are its node's other shards, if it can't be reached.
    async fn ask_first<Answer: DeserializeOwned>(
        &self,
        members: &mut VecDeque<Member>,
        task: Task,
        patience: Duration,
    ) -> Result<Answer, ServerError> {
        let member = members.pop_front().expect("there is someone to ask");
        self.ask(&member, task, patience).await.inspect_err(|error| {
            let has_failed = |other: &Member| match error {
                ServerError::Unreachable { .. } => other.peer_address == member.peer_address,
                _ => other.incarnation == member.incarnation,
            };
            members.retain(|other| !has_failed(other));
            self.roster.pass_over(has_failed);
        })
    }

    /// Fails only when every member has.
    async fn ask_any<Answer: DeserializeOwned>(&self, task: Task) -> Result<Answer, ServerError> {
        if let Ok(answer) = self.ask_each(&task).await {
            return Ok(answer);
        }
        // The first list may have been stale.
        self.ask_each(&task).await
    }

    async fn ask_each<Answer: DeserializeOwned>(&self, task: &Task) -> Result<Answer, ServerError> {
        let mut members = self.members_in_turn().await?;
        loop {
            let answer = self.ask_first(&mut members, task.clone(), READ_PATIENCE).await;
            if answer.is_ok() || members.is_empty() {
                return answer;
            }
        }
    }

    /// The cluster gives up on a silent node long before `patience` would, and so does this.
    pub(crate) async fn ask<Answer: DeserializeOwned>(
        &self,
        member: &Member,
        task: Task,
        patience: Duration,
    ) -> Result<Answer, ServerError> {
        let answer: Result<Answer, String> = tokio::select! {
            biased;
            answer = admin::ask_member(member, &self.secret, task, patience) => answer?,
            () = self.roster.departure_of(member, self.options.book(), &self.secret) => {
                Err("it has left the cluster".into())
            }
        };
        answer.map_err(|why| ServerError::Refused(format!("{}: {why}", member.name)))
    }
}
