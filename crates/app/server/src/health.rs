//! What the status of every process means for the cluster.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use serde::Serialize;
use tidepool_base::control::{Duty, Member, View};
use tidepool_base::{Build, ClusterId, Format, StoreId};
use tidepool_membership::{LeaseReport, ProbationReport, State};
use tidepool_store_client::StoreMap;

use crate::admin::{ForNode, ask_nodes};
use crate::margin::{Healing, Margin};
use crate::status::{
    ARCHIVE_GAPS, Milestone, NodeStatus, OLDEST_PREPARED, RELOAD_FAILED, Reached, SITE_CLOSED,
    SPOOL_BYTES, SPOOL_PERCENT, SPOOL_STANDSTILL, STOPPED_WAYS_BACK, StoreStatus, StoreStatuses,
    WAY_BACK_LAG,
};
use crate::{ClusterOptions, ServerError, advice};

/// A transaction manager that is at work decides within moments.
const OVERDUE_PREPARED_SECONDS: u64 = 60;
/// By default, PostgreSQL says at least every ten seconds how far it has come.
const OVERDUE_ARCHIVE_SECONDS: u64 = 15;
const OVERDUE_WAY_BACK_SECONDS: u64 = 15;

#[derive(Clone, Debug, Serialize)]
pub struct ClusterStatus {
    pub cluster: Option<ClusterId>,
    pub format: Option<Format>,
    /// That of the members, or of the last ones.
    pub build: Option<Build>,
    pub health: Health,
    /// The newest that any store knows.
    pub view: View,
    /// Evicted, and not back yet.
    pub dead: Vec<Member>,
    /// Those of them that are running, and have failed too often to be taken back at once.
    pub on_probation: Vec<ProbationReport>,
    pub leader: Option<StoreId>,
    pub leases: Vec<LeaseReport>,
    pub map: Arc<StoreMap>,
    /// The leader's, unless they are changing.
    pub voters: Option<BTreeSet<StoreId>>,
    pub stores: StoreStatuses,
    /// In the order of the view's members.
    pub nodes: Vec<Reached<NodeStatus>>,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Health {
    /// Whether any node serves, and can commit.
    pub is_up: bool,
    /// Nodes serve, but the stores are too full for a commit.
    pub is_read_only: bool,
    /// How many more stores, whichever they are, may fail before the cluster stops.
    pub spare_stores: usize,
    /// How many more nodes may fail before none serves.
    pub spare_nodes: usize,
    /// How many zones the stores name, and those of which any one may fail with all its stores and nodes.
    pub zones: usize,
    pub spare_zones: Vec<String>,
    pub healing: Option<Healing>,
    /// A sentence for each process that is not well, and then what to do, where that is not plain.
    pub problems: Vec<String>,
}

impl ClusterStatus {
    /// The newest format that each process knows, by its name, unless it does not answer.
    pub fn newest_formats(&self) -> impl Iterator<Item = (String, Option<Format>)> {
        let stores = self.stores.iter().map(|(id, store)| {
            (format!("store {id}"), store.status.as_ref().ok().map(|it| it.newest_format))
        });
        stores.chain(self.view.members.iter().zip(&self.nodes).map(|(member, node)| {
            (member.name.clone(), node.status.as_ref().ok().map(|it| it.newest_format))
        }))
    }

    pub fn age_of(&self, milestone: Milestone) -> Option<Duration> {
        let stores = self.stores.values().filter_map(|store| store.status.as_ref().ok());
        let newest = stores.filter_map(|store| store.milestones.get(&milestone)).max()?;
        Some(newest.elapsed().unwrap_or_default())
    }
}

/// Asks every store, and then every member. Fails only if the options are wrong.
pub async fn cluster_status(options: &ClusterOptions) -> Result<ClusterStatus, ServerError> {
    let secret = options.admission()?;
    let (stores, map) = (options.book().ask_all(&secret).await?, options.book().map());
    let controls =
        || stores.values().filter_map(|store| store.status.as_ref().ok()?.control.as_ref());
    let state = controls().map(|control| &control.state).max_by_key(|state| state.revision);
    let view = state.map(|state| state.view.clone()).unwrap_or_default();
    let leading = controls().filter(|control| control.leases.is_some()).max_by_key(|it| it.term);
    let nodes = ask_nodes(&view.members, &secret, || ForNode::Status).await;
    let voters = leading.and_then(|control| control.voters.clone());
    let margin = Margin {
        map: &map,
        stores: &stores,
        voters: voters.clone().unwrap_or(map.voters().collect()),
    };
    let on_probation = leading.map(|control| control.on_probation.clone()).unwrap_or_default();
    Ok(ClusterStatus {
        cluster: state.and_then(|state| state.cluster),
        format: state.map(State::format),
        build: state.and_then(State::build),
        health: Health::of(state, &on_probation, &margin, &nodes),
        on_probation,
        leader: leading.and_then(|control| control.leader),
        leases: leading.and_then(|control| control.leases.clone()).unwrap_or_default(),
        view,
        dead: state.map(|state| state.dead().to_vec()).unwrap_or_default(),
        map,
        voters,
        stores,
        nodes,
    })
}

/// A sentence for each pair of running voters that could not elect a leader without the third.
fn cuts_between_voters(margin: &Margin) -> Vec<String> {
    let control = |store: StoreId| margin.status(store)?.control.as_ref();
    let voting =
        || margin.map.voters().filter(|it| control(*it).is_some_and(|it| it.waiting_for.is_none()));
    let mut cuts = Vec::new();
    for (store, own) in margin.map.voters().filter_map(|store| Some((store, control(store)?))) {
        let unreached = voting().filter(|other| own.unreached.contains(other));
        cuts.extend(unreached.map(|other| format!("store {store} can't reach store {other}")));
        let out =
            voting().filter(|other| own.voters.as_ref().is_some_and(|it| !it.contains(other)));
        cuts.extend(out.map(|other| format!("store {store} takes store {other} for dead")));
    }
    cuts
}

/// A sentence for each store that takes itself to be well, and that some node can't reach.
fn cuts_from_nodes(margin: &Margin, nodes: &[Reached<NodeStatus>]) -> Vec<String> {
    let about = |store: &StoreId| {
        margin.status(*store).filter(|it| it.data.is_ready())?;
        let nodes = nodes
            .iter()
            .flat_map(|it| &it.status)
            .filter(|it| it.missed_stores.iter().any(|it| it.0 == *store));
        let names = Vec::from_iter(nodes.map(|it| it.name.as_str())).join(", ");
        (!names.is_empty()).then(|| format!("{names} can't reach store {store}"))
    };
    margin.stores.keys().filter_map(about).collect()
}

fn about_demotion(Member { name, duty, .. }: &Member) -> Option<String> {
    let Duty::Demoted(slowness) = duty else { return None };
    Some(format!(
        "{name} is slow, and was demoted: {slowness}. The others have taken over its \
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

fn about_prepared_transactions(nodes: &[Reached<NodeStatus>]) -> Option<String> {
    let seconds = highest(nodes, OLDEST_PREPARED).filter(|age| *age >= OVERDUE_PREPARED_SECONDS)?;
    Some(format!(
        "a transaction has been prepared for {seconds} s, and keeps its locks; see pg_prepared_xacts, \
         and have its manager finish it"
    ))
}

fn about_archives(nodes: &[Reached<NodeStatus>]) -> Option<String> {
    if highest(nodes, SITE_CLOSED)? > 0 {
        return Some(
            "this paired site takes no writes, since it is stepping down or another may have taken over; see that its backup runs, and its log".to_owned(),
        );
    } else if highest(nodes, ARCHIVE_GAPS)? > 0 {
        return Some(
            "an archive has a gap, so nothing newer can be restored from it; start its backup, which reads all rows again".to_owned(),
        );
    }
    let (mib, percent) = (highest(nodes, SPOOL_BYTES)? >> 20, highest(nodes, SPOOL_PERCENT)?);
    (highest(nodes, SPOOL_STANDSTILL)? >= OVERDUE_ARCHIVE_SECONDS || percent >= 10).then(|| {
        format!("{mib} MiB of commits wait for a backup, {percent}% of their budget; see that it runs, and its log")
    })
}

fn about_ways_back(nodes: &[Reached<NodeStatus>]) -> Option<String> {
    if highest(nodes, STOPPED_WAYS_BACK)? > 0 {
        return Some(
            "a way back has stopped, so PostgreSQL gets no commits; see its log, and pg_replication_slots here".to_owned(),
        );
    }
    let seconds = highest(nodes, WAY_BACK_LAG).filter(|lag| *lag >= OVERDUE_WAY_BACK_SECONDS)?;
    Some(format!("a way back is {seconds} s behind; see pg_replication_slots"))
}

fn about_reloads(nodes: &[Reached<NodeStatus>]) -> impl Iterator<Item = String> {
    let nodes = nodes.iter().flat_map(|it| &it.status);
    nodes.filter(|it| it.metrics.get(RELOAD_FAILED) > Some(&0)).map(|NodeStatus { name, .. }| {
        format!("{name} found a file unusable at its last reload, and may not start again; see its log")
    })
}

fn highest(nodes: &[Reached<NodeStatus>], metric: &str) -> Option<u64> {
    nodes.iter().flat_map(|it| &it.status).filter_map(|it| it.metrics.get(metric)).max().copied()
}

impl Health {
    fn of(
        state: Option<&State>,
        on_probation: &[ProbationReport],
        margin: &Margin,
        nodes: &[Reached<NodeStatus>],
    ) -> Health {
        let of_stores: Vec<_> =
            margin.stores.values().map(|it| it.problem(StoreStatus::obstacle)).collect();
        let of_nodes: Vec<_> =
            nodes.iter().map(|node| node.problem(|status| status.obstacle.clone())).collect();
        let healthy =
            |problems: &[Option<String>]| problems.iter().filter(|it| it.is_none()).count();

        let store_names = margin.stores.keys().map(|store| format!("store {store}"));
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
            margin.stores.keys().map(|&store| (store, margin.status(store))).collect();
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
        let numbers = state.map(State::percent_of_numbers_used).filter(|used| *used >= 50);
        let numbers = numbers.map(|used| {
            format!(
                "{used}% of the epochs or incarnations are used, and at {}% no node can join; move \
                 the data to a new cluster with pg_dump",
                State::LAST_PERCENT
            )
        });
        let (advice, cuts) = (advice::about(margin), cuts_between_voters(margin));
        let serves = healthy(&of_nodes) > 0 && margin.spare(|_| true).is_some();
        let has_space = margin.spare(|status| !status.data.is_full()).is_some();
        let spare_without = |zone: Option<&String>| {
            let serving =
                nodes.iter().flat_map(|node| &node.status).filter(|it| it.obstacle.is_none());
            margin.spare_for(serving, zone).filter(|_| cuts.is_empty() && damaged.is_empty())
        };
        let spare_stores = spare_without(None).unwrap_or(0);
        let spare_zones = margin.zones().into_iter().filter(|it| spare_without(Some(it)).is_some());
        let spare_zones = spare_zones.cloned().collect();
        Health {
            is_up: serves && has_space,
            is_read_only: serves && !has_space,
            zones: margin.zones().len(),
            spare_zones,
            healing: margin.healing(),
            spare_stores,
            spare_nodes: healthy(&of_nodes).saturating_sub(1),
            problems: problems
                .chain(demoted)
                .chain(dead)
                .chain(full)
                .chain(damaged)
                .chain(cuts)
                .chain(cuts_from_nodes(margin, nodes))
                .chain(no_node)
                .chain(numbers)
                .chain(about_prepared_transactions(nodes))
                .chain(about_archives(nodes))
                .chain(about_ways_back(nodes))
                .chain(about_reloads(nodes))
                .chain(advice)
                .collect(),
        }
    }
}
