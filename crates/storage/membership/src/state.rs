//! The replicated state: a pure function of the commands that consensus has committed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidepool_base::control::{Duty, Member, View};
use tidepool_base::{Build, ClusterId, Epoch, Format, Incarnation, planted};
use tidepool_store_client::StoreMap;

/// Numbers the leaderships of one store. Consensus supplies it.
pub type Term = u64;

/// More epochs and incarnations than a store that is given up for lost could have seen alone.
const LEAP: u32 = 4096;
/// Nodes that get a new name at each start never come back under the old one.
const MOST_DEAD: usize = 32;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct State {
    /// Rises with every change, so the newer of two copies is known without asking a leader.
    pub revision: u64,
    pub cluster: Option<ClusterId>,
    /// The SCRAM verifier of the first password. Nodes may join once there is one.
    pub verifier: Option<String>,
    pub view: View,
    /// The members, by the tokens that they applied with.
    tokens: BTreeMap<u64, Incarnation>,
    pub last_incarnation: Incarnation,
    last_departure: Epoch,
    /// The random name of the last loss that was accepted, or zero.
    pub last_leap: u64,
    additions: Additions,
}

/// What later releases have added to the state.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredAdditions", into = "StoredAdditions")]
struct Additions {
    /// A log from before format 16 must make the same state as it did, and some of those kept no such list.
    dead: Option<Vec<Member>>,
    map: Arc<StoreMap>,
    format: Format,
    build: Option<Build>,
    successor: Option<Build>,
}

/// Variants are only ever added, at the end.
#[derive(Serialize, Deserialize)]
enum StoredAdditions {
    Format10,
    Format11 {
        dead: Vec<Member>,
    },
    Placed {
        dead: Option<Vec<Member>>,
        map: Arc<StoreMap>,
    },
    Format16 {
        dead: Option<Vec<Member>>,
        map: Arc<StoreMap>,
        format: Format,
        build: Option<Build>,
        successor: Option<Build>,
    },
}

impl From<StoredAdditions> for Additions {
    fn from(stored: StoredAdditions) -> Additions {
        let none = Additions::default();
        match stored {
            StoredAdditions::Format10 => none,
            StoredAdditions::Format11 { dead } => Additions { dead: Some(dead), ..none },
            StoredAdditions::Placed { dead, map } => Additions { dead, map, ..none },
            StoredAdditions::Format16 { dead, map, format, build, successor } => {
                Additions { dead, map, format, build, successor }
            }
        }
    }
}

impl From<Additions> for StoredAdditions {
    fn from(Additions { dead, map, format, build, successor }: Additions) -> StoredAdditions {
        StoredAdditions::Format16 { dead, map, format, build, successor }
    }
}

/// How a node presents itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub name: String,
    pub shards: u16,
    pub peer_address: String,
    pub sql_address: String,
    pub http_address: String,
}

impl Default for Identity {
    fn default() -> Identity {
        let (name, peer_address, sql_address, http_address) = Default::default();
        Identity { name, shards: 1, peer_address, sql_address, http_address }
    }
}

/// A request to join, which may be repeated and delayed without harm.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Application {
    pub identity: Identity,
    /// Drawn afresh for each incarnation. The applicant finds itself in the state by it.
    pub token: u64,
    /// The newest epoch that the applicant had seen.
    pub epoch: Epoch,
}

/// A command, and the term of the keeper that decided on it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    pub term: Term,
    pub command: Command,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// The first step of `init`. Only the first one counts.
    Create { cluster: ClusterId },
    /// The last step of `init`, once every store knows its cluster. Only the first one counts.
    Open { verifier: String },
    /// Those of this release have no applicants: see `Admit`.
    Change(Changes),
    /// After an operator accepted the loss of a store: evicts everyone, and skips the numbers
    /// that only the lost store may have known to be used.
    Leap { id: u64 },
    /// Before a restore: nodes that join from now on are numbered above `past`, so that they make
    /// no id that the backup's cluster had made.
    SkipIncarnations { past: Incarnation },
    /// Once every process knows the format. There is no way back.
    Upgrade { format: Format },
    /// A dead node is not expected back.
    Forget { name: String },
    /// The members stay as they are.
    NextEpoch { spent: Epoch },
    /// Demotes a member, or gives it its share back.
    Assign {
        member: Incarnation,
        duty: Duty,
        /// In which that was decided. In any other it is void.
        epoch: Epoch,
    },
    /// The next map of the stores. Of two that were made from the same one, only the first counts.
    Place(Arc<StoreMap>),
    /// Changes whose applicants are all of that build. They join only if the members are of it too, or there are none.
    Admit(Build, Changes),
    /// All members are to make way for nodes of that build. It is void while they are making way for another.
    Rollout(Build),
    /// Several of `Assign` in one epoch. It waits for format 16.
    Reassign { duties: Vec<(Incarnation, Duty)>, epoch: Epoch },
}

/// Changes that make one epoch between them. Any that no longer applies is skipped.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Changes {
    /// Members whose leases are over for good.
    pub evict: BTreeSet<Incarnation>,
    pub start_leaving: BTreeSet<Incarnation>,
    pub finish_leaving: BTreeSet<Incarnation>,
    /// By name.
    pub join: BTreeMap<String, Application>,
    pub retire: BTreeSet<Incarnation>,
}

impl State {
    /// From here on no one joins. The rest of the epochs are for those who leave.
    pub const LAST_PERCENT: u64 = 95;

    /// The state just after `init`.
    pub fn opened(cluster: ClusterId, verifier: String) -> State {
        let mut state = State {
            revision: 2,
            cluster: Some(cluster),
            verifier: Some(verifier),
            ..State::default()
        };
        state.upgrade(Format::NEWEST);
        state
    }

    /// Applies an entry that was appended to the log in `term`.
    ///
    /// A proposal that lingered into a later term is void: another leader may have renewed the
    /// very leases that it takes to be over.
    pub fn apply(&mut self, term: Term, proposal: &Proposal) {
        if proposal.term != term {
            return;
        }
        let before = self.clone();
        match &proposal.command {
            Command::Create { cluster } => _ = self.cluster.get_or_insert(*cluster),
            Command::Open { .. } if self.cluster.is_none() => {}
            Command::Open { verifier } => _ = self.verifier.get_or_insert(verifier.clone()),
            Command::Change(changes) => self.change(changes),
            Command::Admit(build, changes) => self.admit_of(*build, changes),
            Command::Rollout(build) if self.is_making_way() || self.build() == Some(*build) => {}
            Command::Rollout(build) => self.additions.successor = Some(*build),
            Command::Leap { id } => self.leap(*id),
            Command::SkipIncarnations { past } => {
                self.last_incarnation = self.last_incarnation.max(*past);
            }
            Command::Upgrade { format } => self.upgrade(*format),
            Command::Forget { name } => self.forget(name),
            Command::Place(map) if map.succeeds(&self.additions.map) => {
                self.additions.map = map.clone()
            }
            Command::Place(_) => {}
            Command::NextEpoch { spent } => {
                self.view.epoch = self.view.epoch.max(Epoch(spent.0 + 1))
            }
            Command::Assign { epoch, .. } | Command::Reassign { epoch, .. }
                if *epoch != self.view.epoch => {}
            Command::Assign { member, duty, .. } => self.assign(&[(*member, *duty)]),
            Command::Reassign { duties, .. } => self.assign(duties),
        }
        if *self != before {
            self.revision += 1;
        }
    }

    pub fn format(&self) -> Format {
        self.additions.format.max(Format::OLDEST)
    }

    /// That of all members, or of the last ones. Releases before format 16 did not tell.
    pub fn build(&self) -> Option<Build> {
        self.additions.build
    }

    /// The build that a rollout has named, until the first node after it has joined.
    pub fn successor(&self) -> Option<Build> {
        self.additions.successor
    }

    /// Whether the members are to finish their transactions, and then be evicted together.
    pub fn is_making_way(&self) -> bool {
        self.successor().is_some() && !self.view.members.is_empty()
    }

    /// The build that comes first when several apply.
    pub fn favourite(&self) -> Option<Build> {
        self.successor().or(self.build())
    }

    /// Nodes of two builds would misread each other, so they are never members together.
    pub(crate) fn is_open_to(&self, build: Build) -> bool {
        self.view.members.is_empty() || self.build() == Some(build) && !self.is_making_way()
    }

    fn admit_of(&mut self, build: Build, changes: &Changes) {
        if !self.is_open_to(build) {
            return self.change(&Changes { join: BTreeMap::new(), ..changes.clone() });
        }
        self.additions.dead.get_or_insert_default();
        self.change(changes);
        if !self.view.members.is_empty() {
            (self.additions.build, self.additions.successor) = (Some(build), None);
        }
    }

    /// Empty until a leader has taken over the one that its store was founded with.
    pub fn map(&self) -> Arc<StoreMap> {
        self.additions.map.clone()
    }

    fn upgrade(&mut self, format: Format) {
        match format {
            Format(16..) => self.additions.format = self.additions.format.max(format),
            // In the logs of earlier releases, an odd format began the list of the dead.
            Format(5 | 7 | 9 | 11 | 13 | 15) => _ = self.additions.dead.get_or_insert_default(),
            Format(_) => {}
        }
    }

    /// The nodes that were evicted and have not joined again, oldest first. Only operators care.
    pub fn dead(&self) -> &[Member] {
        self.additions.dead.as_deref().unwrap_or_default()
    }

    fn remember(&mut self, evicted: Incarnation) {
        let member = self.member(evicted).cloned();
        if let Some(dead) = &mut self.additions.dead {
            dead.extend(member);
            dead.drain(..dead.len().saturating_sub(MOST_DEAD));
        }
    }

    fn forget(&mut self, name: &str) {
        if let Some(dead) = &mut self.additions.dead {
            dead.retain(|member| member.name != name);
        }
    }

    /// Of the epochs or the incarnations, whichever will run out first.
    pub fn percent_of_numbers_used(&self) -> u64 {
        let epochs = (100 * u64::from(self.view.epoch.0)) >> Epoch::BITS;
        epochs.max((100 * u64::from(self.last_incarnation.0)) >> Incarnation::BITS)
    }

    pub fn member(&self, incarnation: Incarnation) -> Option<&Member> {
        self.view.members.iter().find(|member| member.incarnation == incarnation)
    }

    pub fn member_named(&self, name: &str) -> Option<&Member> {
        self.view.members.iter().find(|member| member.name == name)
    }

    pub(crate) fn admitted(&self, token: u64) -> Option<Incarnation> {
        self.tokens.get(&token).copied()
    }

    /// An application from before the last departure may be a stray copy of the one that admitted
    /// the departed. Admitting it would make a member that nobody runs.
    pub(crate) fn admits(&self, application: &Application) -> bool {
        self.has_room_for(&application.identity)
            && application.epoch >= self.last_departure
            && self.admitted(application.token).is_none()
    }

    pub(crate) fn has_room_for(&self, identity: &Identity) -> bool {
        self.verifier.is_some()
            && self.percent_of_numbers_used() < Self::LAST_PERCENT
            && identity.shards > 0
            && self.member_named(&identity.name).is_none()
    }

    fn change(&mut self, changes: &Changes) {
        let members_before = self.view.members.clone();
        let epoch = Epoch(self.view.epoch.0 + 1);

        self.view.former.retain(|log| !changes.retire.contains(log));
        for member in &mut self.view.members {
            if changes.start_leaving.contains(&member.incarnation) {
                member.duty = Duty::Leaving;
            }
        }
        changes.join.values().for_each(|application| self.admit(application));
        for &incarnation in &changes.finish_leaving {
            self.remove(incarnation, epoch);
        }
        for &incarnation in &changes.evict {
            self.remember(incarnation);
            if self.remove(incarnation, epoch) {
                self.view.era = epoch;
            }
        }
        self.keep_the_demoted_a_minority();
        if self.view.members != members_before {
            self.view.epoch = epoch;
            self.view.era = self.view.era.max(Epoch(1));
        }
    }

    fn assign(&mut self, duties: &[(Incarnation, Duty)]) {
        let members_before = self.view.members.clone();
        for &(incarnation, duty) in duties {
            let is_it = |it: &&mut Member| it.incarnation == incarnation && !it.is_leaving();
            self.view.members.iter_mut().filter(is_it).for_each(|member| member.duty = duty);
        }
        self.keep_the_demoted_a_minority();
        self.view.epoch.0 += u32::from(self.view.members != members_before);
    }

    /// Whether the nodes without a share would be a minority, with so many kept outside, and so many
    /// more members demoted.
    pub(crate) fn can_spare(&self, outsiders: usize, members: usize) -> bool {
        let count =
            |test: fn(&Member) -> bool| self.view.members.iter().filter(|it| test(it)).count();
        count(Member::is_demoted) + outsiders + 2 * members < count(Member::is_staying)
    }

    /// A slow node is better than too few.
    fn keep_the_demoted_a_minority(&mut self) {
        while !self.can_spare(0, 0)
            && !planted!(last_nodes_stay_demoted)
            && let Some(member) = self.view.members.iter_mut().find(|it| it.is_demoted())
        {
            member.duty = Duty::Full;
        }
    }

    fn admit(&mut self, application: &Application) {
        if !self.admits(application) {
            return;
        }
        let incarnation = Incarnation(self.last_incarnation.0 + 1);
        self.last_incarnation.0 += u32::from(application.identity.shards);
        self.tokens.insert(application.token, incarnation);
        let Identity { name, shards, peer_address, sql_address, http_address } =
            application.identity.clone();
        self.forget(&name);
        let duty = Duty::Full;
        let member =
            Member { incarnation, shards, name, peer_address, sql_address, http_address, duty };
        self.view.members.push(member);
    }

    fn remove(&mut self, incarnation: Incarnation, epoch: Epoch) -> bool {
        let Some(shards) = self.member(incarnation).map(Member::shards) else { return false };
        self.view.members.retain(|member| member.incarnation != incarnation);
        self.tokens.retain(|_, admitted| *admitted != incarnation);
        self.view.former.extend(shards);
        self.view.former.sort();
        self.last_departure = epoch;
        true
    }

    fn leap(&mut self, id: u64) {
        if std::mem::replace(&mut self.last_leap, id) == id {
            return;
        }
        let epoch = Epoch(self.view.epoch.0 + LEAP);
        while let Some(member) = self.view.members.last() {
            self.remove(member.incarnation, epoch);
        }
        (self.view.epoch, self.view.era, self.last_departure) = (epoch, epoch, epoch);
        self.last_incarnation.0 += LEAP;
        self.revision += u64::from(LEAP).pow(2);
    }
}

#[cfg(test)]
impl State {
    pub(crate) fn of_nodes(count: u64) -> State {
        let mut state = State::opened(ClusterId(1), String::new());
        (1..=count).for_each(|node| state.join(state.application(node, node)));
        state
    }

    pub(crate) fn application(&self, node: u64, token: u64) -> Application {
        let identity = Identity { name: node.to_string(), ..Identity::default() };
        Application { identity, token, epoch: self.view.epoch }
    }

    pub(crate) fn join(&mut self, application: Application) {
        let join = [(String::new(), application)].into();
        self.admit_of(Build::default(), &Changes { join, ..Changes::default() });
    }

    pub(crate) fn evict(&mut self, node: u64) {
        let evict =
            self.member_named(&node.to_string()).map(|it| it.incarnation).into_iter().collect();
        self.change(&Changes { evict, ..Changes::default() });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn apply(state: &mut State, command: Command) {
        state.apply(1, &Proposal { term: 1, command });
    }

    #[test]
    fn of_two_proposals_for_two_builds_only_the_first_admits() {
        let mut state = State::of_nodes(0);
        let admit = |node: u64| {
            let join = [(node.to_string(), state.application(node, node))].into();
            Command::Admit(Build(node), Changes { join, ..Changes::default() })
        };
        for command in [admit(1), admit(2)] {
            apply(&mut state, command);
        }
        assert_eq!((state.view.members.len(), state.build()), (1, Some(Build(1))));
    }

    #[test]
    fn the_format_only_rises_and_outlasts_a_snapshot() {
        let (mut state, next) = (State::of_nodes(1), Format(Format::NEWEST.0 + 1));
        for format in [next, Format::NEWEST, Format(13)] {
            apply(&mut state, Command::Upgrade { format });
        }
        let stored: State = postcard::from_bytes(&postcard::to_stdvec(&state).unwrap()).unwrap();
        assert_eq!((stored.format(), stored), (next, state));
    }
}
