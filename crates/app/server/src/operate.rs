//! An operator's commands to a running cluster.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::join_all;
use serde::de::DeserializeOwned;
use tidepool_base::{Format, StoreId};
use tidepool_membership::{Command, State};
use tidepool_store::outlook::{self, Risk};
use tokio::time::{Instant, sleep};

use crate::admin::{ForNode, ForStore, ask_node, ask_store};
use crate::{ClusterOptions, ClusterStatus, ServerError, cluster_status};

const POLL: Duration = Duration::from_millis(50);
const ELECTION_PATIENCE: Duration = Duration::from_secs(15);
/// Two nodes that are asked to leave at the same moment may both decline.
const DRAIN_TRIES: usize = 5;

/// Has the stores' leader commit a command that may be repeated, and returns the state after it.
pub(crate) async fn commit(
    options: &ClusterOptions,
    command: Command,
) -> Result<State, ServerError> {
    ask_leader(options, || ForStore::Commit(Some(command.clone()))).await
}

/// Waits for an election, if need be.
pub(crate) async fn ask_leader<Answer: DeserializeOwned>(
    options: &ClusterOptions,
    question: impl Fn() -> ForStore,
) -> Result<Answer, ServerError> {
    let (secret, book, began) = (options.admission()?, options.book(), Instant::now());
    while began.elapsed() < ELECTION_PATIENCE {
        if let Some(answer) = book.ask_leader(&secret, &question).await {
            return Ok(answer);
        }
        book.ask_all(&secret).await?;
        sleep(POLL).await;
    }
    Err(ServerError::Refused("the stores have no leader".into()))
}

/// Moves the cluster to the newest format that this release knows, if every process knows it too.
pub async fn upgrade(options: &ClusterOptions) -> Result<Format, ServerError> {
    let format = Format::NEWEST;
    let status = cluster_status(options).await?;
    let lack = |known| (known < format).then(|| format!("knows no format after {known}"));
    match obstacles(status.newest_formats(), lack) {
        None => Ok(commit(options, Command::Upgrade { format }).await?.format()),
        Some(all) => Err(ServerError::Refused(format!("cannot move to format {format}: {all}"))),
    }
}

/// Names each process that has not answered, or whose answer shows a `lack`.
pub(crate) fn obstacles<Answer>(
    answers: impl Iterator<Item = (String, Option<Answer>)>,
    lack: impl Fn(Answer) -> Option<String>,
) -> Option<String> {
    let all = Vec::from_iter(answers.filter_map(|(name, answer)| {
        let obstacle = answer.map_or(Some("does not answer".into()), &lack)?;
        Some(format!("{name} {obstacle}"))
    }));
    (!all.is_empty()).then(|| all.join("; "))
}

/// Has the node called `name` hand over its work and exit, and waits until it is no member.
/// Returns whether the others were spared a recovery. A dead node is just no longer expected back.
pub async fn drain(options: &ClusterOptions, name: &str) -> Result<bool, ServerError> {
    let ClusterStatus { view: before, dead, .. } = cluster_status(options).await?;
    if dead.iter().any(|member| member.name == name) {
        commit(options, Command::Forget { name: name.to_owned() }).await?;
        return Ok(false);
    }
    let members = Vec::from_iter(before.members.iter().filter(|member| member.name == name));
    let Some(member) = members.first() else {
        return Err(ServerError::Refused(format!("no member of the cluster is named {name}")));
    };
    let (secret, mut tries) = (options.admission()?, 1..DRAIN_TRIES);
    while !ask_node::<bool>(&member.peer_address, &secret, ForNode::Drain).await? {
        if tries.next().is_none() {
            let reason = format!("{name} is the last node, so there is no one to hand over to");
            return Err(ServerError::Refused(reason));
        }
        sleep(rand::random_range(POLL..4 * POLL)).await;
    }
    loop {
        let stores = options.book().ask_all(&secret).await?;
        let mut states = stores.into_values().filter_map(|it| Some(it.status.ok()?.control?.state));
        let is_gone = |state: &State| {
            state.view.epoch > before.epoch
                && members.iter().all(|member| state.member(member.incarnation).is_none())
        };
        if let Some(state) = states.find(is_gone) {
            return Ok(state.view.era == before.era);
        }
        sleep(POLL).await;
    }
}

/// Has every node make `changes` to its [`Shortcuts`](tidepool_base::Shortcuts), which last until it stops.
/// Returns each one's name, and how its switches then stand.
pub async fn turn_shortcuts(
    options: &ClusterOptions,
    changes: &str,
) -> Result<Vec<(String, String)>, ServerError> {
    let (secret, state): (_, State) =
        (options.admission()?, ask_leader(options, || ForStore::Commit(None)).await?);
    let nodes =
        BTreeMap::from_iter(state.view.members.iter().map(|it| (&it.name, &it.peer_address)));
    let turns = nodes.into_iter().map(async |(name, address)| {
        let question = ForNode::TurnShortcuts(changes.to_owned());
        match ask_node::<Result<String, String>>(address, &secret, question).await? {
            Ok(shortcuts) => Ok((name.clone(), shortcuts)),
            Err(reason) => Err(ServerError::Refused(format!("{name} refuses: {reason}"))),
        }
    });
    // One failure must not cancel the other requests.
    join_all(turns).await.into_iter().collect()
}

/// Tells the stores that wait to go on without those in `without`, or if there are none, though several have lost
/// their disks. **Commits that only the lost copies held are gone, though they were acknowledged.**
/// Returns the stores that were waiting.
pub async fn accept_loss(
    options: &ClusterOptions,
    without: &[StoreId],
) -> Result<Vec<StoreId>, ServerError> {
    let secret = options.admission()?;
    let stores = options.book().ask_all(&secret).await?;
    if let Some(store) = without.iter().find(|store| !stores.contains_key(store)) {
        return Err(ServerError::Refused(format!("the cluster has no store {store}")));
    }
    let mut remaining = Vec::new();
    let map = options.book().map();
    let is_needed = |store| map.store(store).is_none_or(|it| it.votes) || map.has_role(store);
    // Accepting bad disks excuses no missing store: those that need one go on waiting for it.
    let is_for_bad_disks = without.is_empty()
        && stores.values().any(|it| it.status.as_ref().is_ok_and(|it| it.data.is_bereft()));
    for (id, store) in stores {
        let refuse =
            |why| Err(ServerError::Refused(format!("store {id} at {} {why}", store.address)));
        match (store.status, without.contains(&id)) {
            (Ok(status), false) => remaining.push((store.address, status)),
            (Err(_), is_given_up) if is_given_up || is_for_bad_disks || !is_needed(id) => {}
            (Ok(_), true) => return refuse("is running, so there is no need to give it up"),
            (Err(_), _) => return refuse("does not answer; start it, or give it up too"),
        }
    }

    // Numbers can have been forgotten if some voter has yet to recover them, or two did so from bad disks.
    let mut controls = remaining.iter().filter_map(|(_, status)| status.control.as_ref());
    let may_have_forgotten = is_for_bad_disks || controls.any(|it| it.waiting_for.is_some());
    // The leap also tells backups and the feed that commits may be gone.
    let status_of = |id| remaining.iter().find(|it| it.1.id == Some(id)).map(|it| &it.1.data);
    let may_lose = !matches!(outlook::risk_without(&map, without, status_of), Risk::Nothing);
    let leap = (may_have_forgotten || may_lose).then(|| rand::random::<u64>() | 1);
    // Those that already vote must hear of the leap before another's vote lets them lead.
    remaining.sort_by_key(|(_, status)| status.obstacle().is_some());
    for (address, _) in &remaining {
        let question = ForStore::AcceptLoss { without: without.to_vec(), leap };
        ask_store::<()>(address, &secret, question).await?;
    }
    let waiting = remaining.iter().filter(|(_, status)| status.obstacle().is_some());
    Ok(waiting.filter_map(|(_, status)| status.id).collect())
}
