//! A cursor, its spool and its place, with two shipping processes, full stops and a clone.
//!
//! Follows `app/server/src/spool/mod.rs` and `app/tools/backup/src/shipping.rs`. A commit's timestamp is its position in its
//! cluster's history. The clone is a copy of the disks, made at any moment, at a second site with its own process. A process may be
//! killed at any step, or only slow while another takes over. A standby applies a prefix of the place, so it is not modelled.
//! Nor are notes, fingerprints and claims, which decide only whether a cluster that can't go on may begin a new series.

use stateright::{Model, Property};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Safeguard {
    /// A scribe keeps all logs until it has read the floor.
    HoldAtStart,
    /// A process looks at the floor again after it has read the logs.
    LookAgain,
    /// A process goes on only from a segment whose token its cluster has.
    Token,
    /// The cursor moves only when the segment is stored.
    StoreFirst,
    CreateOnly,
    /// A batch is published only if it goes beyond the floor.
    RisingFloor,
    /// Once commits have been given up, the cursor takes no pledge.
    LoudGap,
}

pub struct Spool {
    pub without: Option<Safeguard>,
    pub commits: usize,
    pub segments: u8,
    pub has_clone: bool,
}

/// By timestamp: which cluster made the commit, or `None` if it could not be found.
type Commits = Vec<Option<usize>>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Cluster {
    history: Commits,
    trimmed: usize,
    stored: usize,
    runner: Option<usize>,
    pledges: Vec<(u8, usize)>,
    has_gap: bool,
    /// Up to the spool's `through`.
    reels: Commits,
    /// The scribe's memory: the floor that it has read, and a batch with its start.
    floor: Option<usize>,
    batch: Option<(usize, Commits)>,
    /// That of a scribe which has been replaced, and does not know it.
    late_batch: Option<(usize, Commits)>,
}

impl Cluster {
    fn stored_floor(&self) -> usize {
        if self.has_gap { self.history.len() } else { self.stored.max(self.reels.len()) }
    }

    fn logs_after(&self, after: usize) -> Commits {
        (after..self.history.len())
            .map(|at| self.history[at].filter(|_| at >= self.trimmed))
            .collect()
    }

    fn has_pledged(&self, token: Option<u8>) -> bool {
        token.is_none_or(|token| self.pledges.iter().any(|it| it.0 == token))
    }

    fn advance(&mut self, stored: usize) {
        self.stored = self.stored.max(stored);
        self.pledges.retain(|it| it.1 >= self.stored);
        self.reels.iter_mut().take(self.stored).for_each(|it| *it = None);
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Step {
    /// It has looked at the place.
    Arrived,
    Seated,
    Looked {
        is_spooled: bool,
    },
    Read {
        is_spooled: bool,
        commits: Commits,
    },
    Pledged {
        token: u8,
        commits: Commits,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Process {
    number: usize,
    after: usize,
    token: Option<u8>,
    step: Step,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    clusters: Vec<Cluster>,
    processes: [Option<Process>; 2],
    /// Each segment's token and commits.
    place: Vec<(u8, Commits)>,
    tokens: u8,
}

impl State {
    fn archived(&self) -> Commits {
        self.place.iter().flat_map(|it| it.1.clone()).collect()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Commit(usize),
    Learn(usize),
    Trim(usize),
    Batch(usize),
    LateBatch,
    Restart(usize),
    GiveUp,
    Clone,
    Proceed(usize),
    Kill(usize),
}

impl Spool {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn publish(&self, cluster: &mut Cluster, (after, commits): (usize, Commits)) {
        if cluster.stored_floor() < after + commits.len() || !self.has(Safeguard::RisingFloor) {
            cluster.reels.resize(after, None);
            cluster.reels.extend(commits);
        }
    }

    /// What the process is after its next step. It starts afresh if that is refused.
    fn proceed(&self, state: &mut State, me: usize) -> Option<Process> {
        let Some(mut process) = state.processes[me].clone() else {
            let (number, after, token) =
                (state.place.len(), state.archived().len(), state.place.last().map(|it| it.0));
            return Some(Process { number, after, token, step: Step::Arrived });
        };
        let cluster = state.clusters.get_mut(if self.has_clone { me } else { 0 })?;
        let is_whole = !cluster.has_gap || !self.has(Safeguard::LoudGap);
        let is_known = cluster.has_pledged(process.token) || !self.has(Safeguard::Token);
        let (is_mine, after) = (is_whole && cluster.runner == Some(me), process.after);
        process.step = match process.step {
            Step::Arrived if is_whole && is_known && cluster.stored <= after => {
                cluster.runner = Some(me);
                Step::Seated
            }
            // Segments without commits would only multiply the states.
            Step::Seated if is_mine && after == cluster.history.len() => {
                cluster.advance(after);
                Step::Seated
            }
            Step::Seated if is_mine => {
                cluster.advance(after);
                Step::Looked { is_spooled: after < cluster.reels.len() }
            }
            Step::Looked { is_spooled: true } => {
                Step::Read { is_spooled: true, commits: cluster.reels.get(after..)?.to_vec() }
            }
            Step::Looked { is_spooled } => {
                Step::Read { is_spooled, commits: cluster.logs_after(after) }
            }
            Step::Read { is_spooled: false, .. }
                if cluster.reels.len() > after && self.has(Safeguard::LookAgain) =>
            {
                Step::Seated
            }
            Step::Read { commits, .. } if is_mine && is_known && state.tokens < self.segments => {
                state.tokens += 1;
                cluster.pledges.push((state.tokens, after + commits.len()));
                if !self.has(Safeguard::StoreFirst) {
                    cluster.advance(after + commits.len());
                }
                Step::Pledged { token: state.tokens, commits }
            }
            Step::Pledged { token, commits } => {
                (process.after, process.token) = (after + commits.len(), Some(token));
                match state.place.get_mut(process.number) {
                    Some(_) if self.has(Safeguard::CreateOnly) => return None,
                    Some(segment) => *segment = (token, commits),
                    None => state.place.push((token, commits)),
                }
                process.number += 1;
                Step::Seated
            }
            _ => return None,
        };
        Some(process)
    }
}

impl Model for Spool {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let clusters = vec![Cluster::default()];
        vec![State { clusters, processes: [None, None], place: Vec::new(), tokens: 0 }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (site, cluster) in state.clusters.iter().enumerate() {
            actions.extend((cluster.history.len() < self.commits).then_some(Action::Commit(site)));
            // Only the original spools, which keeps the states few.
            if site == 0 {
                actions.extend(
                    [Action::Learn, Action::Trim, Action::Batch, Action::Restart]
                        .map(|it| it(site)),
                );
            }
        }
        actions.extend([
            Action::LateBatch,
            if self.has_clone { Action::Clone } else { Action::GiveUp },
        ]);
        actions.extend((0..2).flat_map(|me| [Action::Proceed(me), Action::Kill(me)]));
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match action {
            Action::Commit(site) => state.clusters[site].history.push(Some(site)),
            Action::Learn(site) => {
                let cluster = &mut state.clusters[site];
                cluster.floor = cluster.floor.max(Some(cluster.stored_floor()));
            }
            Action::Trim(site) => {
                let cluster = &mut state.clusters[site];
                let untold =
                    if self.has(Safeguard::HoldAtStart) { 0 } else { cluster.history.len() };
                cluster.trimmed = cluster.trimmed.max(cluster.floor.unwrap_or(untold));
            }
            Action::Batch(site) => {
                let cluster = &mut state.clusters[site];
                let floor = cluster.stored_floor();
                match cluster.batch.take() {
                    None if floor == cluster.history.len() => {}
                    None => cluster.batch = Some((floor, cluster.logs_after(floor))),
                    Some(batch) => self.publish(cluster, batch),
                }
            }
            Action::LateBatch => {
                let batch = state.clusters[0].late_batch.take()?;
                self.publish(&mut state.clusters[0], batch);
            }
            Action::Restart(site) => {
                let cluster = &mut state.clusters[site];
                (cluster.floor, cluster.late_batch) =
                    (None, cluster.batch.take().filter(|_| !self.has_clone));
            }
            Action::GiveUp => {
                let cluster = &mut state.clusters[0];
                cluster.has_gap = true;
                cluster.reels.fill(None);
            }
            Action::Clone if state.clusters.len() == 1 => {
                state.clusters.push(Cluster {
                    floor: None,
                    batch: None,
                    ..before.clusters[0].clone()
                });
            }
            Action::Clone => {}
            Action::Proceed(me) => state.processes[me] = self.proceed(&mut state, me),
            Action::Kill(me) => state.processes[me] = None,
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(
                "the place has one cluster's commits, and no hole",
                |_, state: &State| {
                    state.clusters.iter().any(|it| it.history.starts_with(&state.archived()))
                },
            ),
            Property::always("a cluster can go on from the place's end", |_, state: &State| {
                let (end, token) = (state.archived().len(), state.place.last().map(|it| it.0));
                state.clusters.iter().any(|it| {
                    let spooled = it.reels.get(end..).unwrap_or_default();
                    let mut rest = it.logs_after(end + spooled.len());
                    rest.extend(spooled);
                    it.has_gap || it.has_pledged(token) && it.stored <= end && !rest.contains(&None)
                })
            }),
            Property::sometimes("a commit that no log has is read", |_, state: &State| {
                let is_spooled =
                    |it: &Process| matches!(it.step, Step::Read { is_spooled: true, .. });
                state.clusters[0].trimmed > state.archived().len()
                    && state.processes.iter().flatten().any(is_spooled)
            }),
        ]
    }
}
