//! What every process says about itself, and what that means for the cluster.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tidepool_base::control::{Duty, Member, View};
use tidepool_base::{ClusterId, Epoch, Format, Incarnation, StoreId};
use tidepool_membership::{LeaseReport, PeerReport, ProbationReport, State};
use tidepool_net::Secret;
use tidepool_node::Wait;
use tidepool_raft::ControlStatus;
use tidepool_store::Condition;
use tidepool_store_client::{COPIES, Layout, Spread};

use crate::admin::{ForNode, ForStore, ask_node, ask_store};
use crate::{ClusterOptions, Histogram, ServerError, advice};

#[derive(Clone, Debug, Serialize)]
pub struct ClusterStatus {
    pub cluster: Option<ClusterId>,
    pub format: Option<Format>,
    pub health: Health,
    /// The newest that any store knows.
    pub view: View,
    /// Evicted, and not back yet.
    pub dead: Vec<Member>,
    /// Those of them that are running, and have failed too often to be taken back at once.
    pub on_probation: Vec<ProbationReport>,
    pub leader: Option<StoreId>,
    pub leases: Vec<LeaseReport>,
    /// In the order of `--stores`.
    pub stores: Vec<Reached<StoreStatus>>,
    /// In the order of the view's members.
    pub nodes: Vec<Reached<NodeStatus>>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Reached<Status> {
    pub address: String,
    /// Or why it did not answer.
    pub status: Result<Status, String>,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Health {
    /// Whether any node serves, and can commit.
    pub is_up: bool,
    /// Nodes serve, but the stores are too full for a commit.
    pub is_read_only: bool,
    /// How many stores the cluster has, if `--stores` lists too few.
    pub unlisted_stores: Option<usize>,
    /// How many more stores, whichever they are, may fail before the cluster stops.
    pub spare_stores: usize,
    /// How many more nodes may fail before none serves.
    pub spare_nodes: usize,
    /// A sentence for each process that is not well, and then what to do, where that is not plain.
    pub problems: Vec<String>,
}

/// A moment up to which some copy has every commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Milestone {
    /// A backup of this cluster.
    Restorable,
    /// This cluster, of the one that it stands by for.
    Standby,
}

impl ClusterStatus {
    /// The newest format that each process knows, by its name, unless it does not answer.
    pub fn newest_formats(&self) -> impl Iterator<Item = (String, Option<Format>)> {
        let stores = self.stores.iter().enumerate().map(|(id, store)| {
            (format!("store {id}"), store.status.as_ref().ok().map(|it| it.newest_format))
        });
        stores.chain(self.view.members.iter().zip(&self.nodes).map(|(member, node)| {
            (member.name.clone(), node.status.as_ref().ok().map(|it| it.newest_format))
        }))
    }

    pub fn age_of(&self, milestone: Milestone) -> Option<Duration> {
        let stores = self.stores.iter().filter_map(|store| store.status.as_ref().ok());
        let newest = stores.filter_map(|store| store.milestones.get(&milestone)).max()?;
        Some(newest.elapsed().unwrap_or_default())
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoreStatus {
    pub id: StoreId,
    pub newest_format: Format,
    /// How many its `--stores` lists.
    pub stores: usize,
    pub uptime: Duration,
    pub processor_time: Duration,
    pub data: tidepool_store::Status,
    /// On the disk that holds its pages.
    pub free_bytes: u64,
    /// What it has been told since it started.
    pub milestones: BTreeMap<Milestone, SystemTime>,
    /// Without the password's verifier.
    pub control: Option<ControlStatus>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    pub name: String,
    pub newest_format: Format,
    pub incarnation: Option<Incarnation>,
    pub epoch: Epoch,
    /// Why it does not serve, if it doesn't.
    pub obstacle: Option<String>,
    /// Whether it serves the timestamps.
    pub is_coordinator: bool,
    pub lease_left: Duration,
    pub uptime: Duration,
    pub processor_time: Duration,
    pub time_without_a_core: Duration,
    pub threads: usize,
    /// How many its `--stores` lists.
    pub stores: usize,
    /// The counters and gauges of `/metrics`, by their names without the prefix `tidepool_`.
    pub metrics: BTreeMap<String, u64>,
    /// How long SQL waited for the engine, by what it had asked for, such as `commit` or `lock`.
    pub waits: BTreeMap<String, Histogram>,
    /// The lasting waits for locks on this node's pages.
    pub lock_waits: Vec<Wait>,
    /// To each of the view's members, since the two have both been members.
    pub sent_bytes: Vec<(Incarnation, u64)>,
    /// How it hears each of them.
    pub peers: Vec<PeerReport>,
}

impl StoreStatus {
    /// Why the store is not ready, if it is not.
    pub fn obstacle(&self) -> Option<String> {
        if !self.data.is_ready() {
            return Some(format!("it {}", self.data));
        }
        let waiting_for = self.control.as_ref()?.waiting_for.as_ref()?;
        Some(format!("its control plane waits for {waiting_for}"))
    }

    /// Whether it can be at this place in a list of `listed` stores. Lists differ while stores are added.
    pub(crate) fn fits(&self, position: usize, listed: usize) -> bool {
        usize::from(self.id.0) == position && (self.stores == 1) == (listed == 1)
    }

    /// Whether so many stores hold all the pages, as far as it knows.
    pub(crate) fn is_covered_by(&self, listed: usize) -> bool {
        self.data.spread().zip(Layout::new(listed)).is_none_or(|(spread, list)| spread.fits(list))
    }

    pub(crate) fn is_starting(&self) -> bool {
        [&self.data.logs, &self.data.pages].iter().any(|lane| lane.condition == Condition::Starting)
    }
}

/// Asks every store, and then every member. Fails only if the options are wrong.
pub async fn cluster_status(options: &ClusterOptions) -> Result<ClusterStatus, ServerError> {
    let secret = options.admission()?;
    // A store's own console may well have a list from before the cluster grew.
    let stores = ask_listed_stores(&options.stores, &secret).await?;
    let controls =
        || stores.iter().filter_map(|store| store.status.as_ref().ok()?.control.as_ref());
    let state = controls().map(|control| &control.state).max_by_key(|state| state.revision);
    let view = state.map(|state| state.view.clone()).unwrap_or_default();
    let leading = controls().filter(|control| control.leases.is_some()).max_by_key(|it| it.term);
    let nodes = ask_nodes(&view.members, &secret, || ForNode::Status).await;
    let on_probation = leading.map(|control| control.on_probation.clone()).unwrap_or_default();
    Ok(ClusterStatus {
        cluster: state.and_then(|state| state.cluster),
        format: state.map(State::format),
        health: Health::of(state, &on_probation, &stores, &nodes),
        on_probation,
        leader: leading.and_then(|control| control.leader),
        leases: leading.and_then(|control| control.leases.clone()).unwrap_or_default(),
        view,
        dead: state.map(|state| state.dead().to_vec()).unwrap_or_default(),
        stores,
        nodes,
    })
}

/// Refuses a list that is not the cluster's.
pub(crate) async fn ask_stores(
    addresses: &[String],
    secret: &Secret,
) -> Result<Vec<Reached<StoreStatus>>, ServerError> {
    let stores = ask_listed_stores(addresses, secret).await?;
    unlisted_stores(&stores).map_or(Ok(stores), |count| Err(ServerError::UnlistedStores(count)))
}

fn unlisted_stores(stores: &[Reached<StoreStatus>]) -> Option<usize> {
    let layout = Layout::new(stores.len())?;
    spread_of(stores).filter(|spread| !spread.fits(layout)).map(Spread::store_count)
}

/// The same, but the list may stop short of the last groups.
pub(crate) async fn ask_listed_stores(
    addresses: &[String],
    secret: &Secret,
) -> Result<Vec<Reached<StoreStatus>>, ServerError> {
    let asking = addresses.iter().map(|address| ask_store(address, secret, ForStore::Status));
    let mut answers: Vec<Result<StoreStatus, _>> = join_all(asking).await;
    let positions = Vec::from_iter(0..addresses.len());
    for group in positions.chunks(COPIES) {
        let answering = group.iter().filter_map(|&at| Some((at, answers[at].as_ref().ok()?)));
        let (fitting, misplaced): (Vec<_>, Vec<_>) =
            answering.partition(|(at, status)| status.fits(*at, addresses.len()));
        // If more agree with the list, it is the other that is wrong.
        let is_list_wrong = misplaced.len() >= fitting.len();
        for at in Vec::from_iter(misplaced.into_iter().map(|(at, _)| at)) {
            let error = ServerError::OtherStores(addresses[at].clone());
            if is_list_wrong {
                return Err(error);
            }
            answers[at] = Err(error);
        }
    }
    let is_our_fault =
        |answer: &Result<_, _>| answer.as_ref().is_err_and(ServerError::is_misconfiguration);
    if !answers.iter().any(Result::is_ok)
        && let Some(position) = answers.iter().position(is_our_fault)
    {
        answers.swap_remove(position)?;
    }
    Ok(addresses.iter().zip(answers).map(Reached::new).collect())
}

/// The latest that any store knows.
pub(crate) fn spread_of(stores: &[Reached<StoreStatus>]) -> Option<Spread> {
    stores.iter().filter_map(|store| store.status.as_ref().ok()?.data.spread()).max()
}

pub(crate) async fn ask_nodes<Answer: serde::de::DeserializeOwned>(
    members: &[Member],
    secret: &Secret,
    question: impl Fn() -> ForNode,
) -> Vec<Reached<Answer>> {
    let addresses = || members.iter().map(|member| &member.peer_address);
    let answers = join_all(addresses().map(|address| ask_node(address, secret, question()))).await;
    addresses().zip(answers).map(Reached::new).collect()
}

impl<Status> Reached<Status> {
    fn new((address, answer): (&String, Result<Status, ServerError>)) -> Self {
        let status = answer.map_err(|error| match error {
            ServerError::Unreachable { source, .. } => source.to_string(),
            other => other.to_string(),
        });
        Reached { address: address.clone(), status }
    }

    fn problem(&self, obstacle: impl Fn(&Status) -> Option<String>) -> Option<String> {
        match &self.status {
            Ok(status) => obstacle(status).map(|why| format!("is not ready: {why}")),
            Err(why) => Some(format!("does not answer at {}: {why}", self.address)),
        }
    }
}

/// A sentence for each pair of running voters that could not elect a leader without the third.
fn cuts_between_voters(statuses: &[(StoreId, Option<&StoreStatus>)]) -> Vec<String> {
    let control = |store: StoreId| statuses.get(usize::from(store.0))?.1?.control.as_ref();
    let mut cuts = Vec::new();
    for (store, own) in statuses.iter().filter_map(|(store, _)| Some((store, control(*store)?))) {
        let votes = |other: &&StoreId| control(**other).is_some_and(|it| it.waiting_for.is_none());
        let unreached = own.unreached.iter().filter(votes);
        cuts.extend(unreached.map(|other| format!("store {store} can't reach store {other}")));
        let out = own.does_without.iter().filter(votes);
        cuts.extend(out.map(|other| format!("store {store} takes store {other} for dead")));
    }
    cuts
}

fn about_demotion(Member { name, duty, .. }: &Member) -> Option<String> {
    let Duty::Demoted { round_trip_ms } = duty else { return None };
    Some(format!(
        "{name} is slow, and was demoted: its answers took {round_trip_ms} ms. The others have taken over its \
         pages and roles, and it turns clients away until it is prompt again"
    ))
}

fn about_probation(ProbationReport { name, failures, time_left }: &ProbationReport) -> String {
    let seconds = time_left.as_secs() + 1;
    format!(
        "{name} is flapping, and was demoted: it has failed {failures} times in a row. It gets its share back \
         if it stays up for {seconds} s more"
    )
}

impl Health {
    /// For a command, which must know of every store.
    pub fn check_list(&self) -> Result<(), ServerError> {
        self.unlisted_stores.map_or(Ok(()), |count| Err(ServerError::UnlistedStores(count)))
    }

    fn of(
        state: Option<&State>,
        on_probation: &[ProbationReport],
        stores: &[Reached<StoreStatus>],
        nodes: &[Reached<NodeStatus>],
    ) -> Health {
        let of_stores: Vec<_> = stores.iter().map(|it| it.problem(StoreStatus::obstacle)).collect();
        let of_nodes: Vec<_> =
            nodes.iter().map(|node| node.problem(|status| status.obstacle.clone())).collect();
        let healthy =
            |problems: &[Option<String>]| problems.iter().filter(|it| it.is_none()).count();

        let layout = Layout::new(stores.len()).expect("the list has been checked");
        let in_use = spread_of(stores).map_or(usize::MAX, |spread| spread.groups().count());
        let groups = of_stores.chunks(layout.seats().len()).take(in_use);
        let weakest_group = groups.map(healthy).min().unwrap_or(0);
        let store_names = layout.stores().map(|store| format!("store {store}"));
        let members = || state.into_iter().flat_map(|it| &it.view.members);
        let others = members().zip(&of_nodes).filter(|(it, _)| !it.is_demoted());
        let named = store_names.zip(&of_stores).chain(others.map(|(it, of)| (it.name.clone(), of)));
        let demoted = members().filter_map(about_demotion);
        let demoted = demoted.chain(on_probation.iter().map(about_probation));
        let is_down = |dead: &&Member| on_probation.iter().all(|it| it.name != dead.name);
        let problems = named.filter_map(|(name, it)| Some(format!("{name} {}", it.as_ref()?)));
        let dead = state.into_iter().flat_map(State::dead).filter(is_down).map(
            |Member { name, .. }| {
                format!("{name} was evicted; start it, or give it up with `tidepool drain {name}`")
            },
        );
        let no_node = nodes.is_empty().then(|| "no node has joined".to_owned());
        let statuses: Vec<_> =
            layout.stores().zip(stores.iter().map(|store| store.status.as_ref().ok())).collect();
        let full = statuses.iter().filter_map(|(store, status)| {
            let data = &status.filter(|it| it.data.is_ready() && it.data.is_full())?.data;
            Some(format!("store {store} {data}; add space, or drop a table"))
        });
        let damaged = statuses.iter().filter_map(|(store, status)| {
            let data = &(*status)?.data;
            let lost = data.logs.lost_items + data.pages.lost_items;
            (lost > 0).then(|| {
                format!(
                    "store {store} has lost {lost} pages or log entries, which no peer has mended \
                     yet; if that lasts, run `tidepool check`"
                )
            })
        });
        let damaged = Vec::from_iter(damaged);
        let groups = || statuses.chunks(layout.seats().len()).take(in_use);
        let takes_data = |(_, status): &&(StoreId, Option<&StoreStatus>)| {
            status.is_some_and(|it| it.obstacle().is_none() && !it.data.is_full())
        };
        let with_space = groups().map(|group| group.iter().filter(takes_data).count()).min();
        let numbers = state.map(State::percent_of_numbers_used).filter(|used| *used >= 50);
        let numbers = numbers.map(|used| {
            format!(
                "{used}% of the epochs or incarnations are used, and at {}% no node can join; move \
                 the data to a new cluster with pg_dump",
                State::LAST_PERCENT
            )
        });
        let advice = groups().filter_map(advice::about_group);
        let (cuts, unlisted_stores) = (cuts_between_voters(&statuses), unlisted_stores(stores));
        let serves = healthy(&of_nodes) > 0 && weakest_group >= layout.quorum();
        let spare_stores = with_space.unwrap_or(0).checked_sub(layout.quorum());
        Health {
            is_up: serves && spare_stores.is_some(),
            is_read_only: serves && spare_stores.is_none(),
            unlisted_stores,
            spare_stores: spare_stores
                .filter(|_| cuts.is_empty() && damaged.is_empty())
                .unwrap_or(0),
            spare_nodes: healthy(&of_nodes).saturating_sub(1),
            problems: problems
                .chain(demoted)
                .chain(dead)
                .chain(full)
                .chain(damaged)
                .chain(cuts)
                .chain(no_node)
                .chain(numbers)
                .chain(advice)
                .collect(),
        }
    }
}
