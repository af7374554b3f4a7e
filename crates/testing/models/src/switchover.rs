//! Two paired sites and their place, with step-downs, undoing, forced takeovers, kills and power cuts.
//! A step-down may be abandoned, and a claim may be unreadable or get lost.
//!
//! Follows `app/tools/backup/src/{stepping_down,taking_over,successor}.rs` and `app/server/src/node/clearance.rs`. Each site has one
//! shipping process and one `promote`, which may be killed or slow at any step. The spool is taken to be right.

use stateright::{Model, Property};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Safeguard {
    /// The last segment is read after the older sessions have ended.
    EndWriters,
    /// A site becomes a standby only if the turn that closed it is still its last.
    SameClosing,
    /// A claim without consent needs the handover of the last term.
    Handover,
    /// No claim can be created twice.
    OneClaim,
    /// A site opens only when it has applied its own takeover.
    ApplyAll,
    /// After a power cut, a site waits until its backup has found no later claim.
    StartClosed,
    /// The same after a standstill that a node has outlasted.
    Lapse,
    /// A site that pairs anew after its handover claims the next term.
    NewTerm,
    /// A backup looks for every later claim, and not only the next.
    AnyClaim,
    /// A later claim that can't be read withholds writes.
    Withhold,
    /// The series tells of a term whose claim is lost.
    SeriesTerm,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Claim {
    Of(usize),
    /// It has another key, or another owner.
    Unreadable(usize),
    Lost,
}

pub struct Switchover {
    pub without: Option<Safeguard>,
    pub commits: u8,
    pub closings: u8,
    pub terms: usize,
    /// How many claims may be spoiled.
    pub faults: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Stage {
    Open,
    /// With the number of that closing, and whether older sessions are left.
    Closing(u8, bool),
    Following {
        owes_handover: bool,
    },
    Deposed,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Segment {
    Commits(Vec<u8>),
    Handover(usize),
    Takeover(usize),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Shipping {
    /// A segment, and the closing whose writers had ended before it was read.
    Read(Vec<u8>, Option<u8>),
    Stored(u8),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Promoting {
    /// It is about to claim that term.
    Looked(usize),
    Claimed(usize),
    Added(usize),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Site {
    stage: Stage,
    term: usize,
    history: Vec<u8>,
    /// The first segment that it has neither stored nor applied.
    next: usize,
    is_cleared: bool,
    /// Whether another site had claimed a later term when it last came back, or its backup last looked.
    should_know: bool,
    shipping: Option<Shipping>,
    promoting: Option<Promoting>,
}

impl Site {
    fn takes_writes(&self) -> bool {
        self.is_cleared && matches!(self.stage, Stage::Open | Stage::Closing(_, true))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    sites: [Site; 2],
    place: Vec<Segment>,
    /// The site of each term after the first.
    claims: Vec<Claim>,
    faults: u8,
    commits: u8,
    closings: u8,
    was_forced: bool,
}

fn commits_in(segments: &[Segment]) -> Vec<u8> {
    let commits =
        |it: &Segment| if let Segment::Commits(all) = it { all.clone() } else { Vec::new() };
    segments.iter().flat_map(commits).collect()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Commit,
    Close,
    EndWriters,
    Ship,
    Watch,
    Follow,
    Promote,
    Force,
    Kill,
    PowerCut,
    Standstill,
    Abandon,
    Spoil,
    Lose,
}

impl Switchover {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn ship(&self, State { sites, place, .. }: &mut State, me: usize) {
        let site = &mut sites[me];
        site.shipping = match (site.shipping.take(), site.stage) {
            (None, Stage::Open | Stage::Closing(..)) => {
                let fenced = match site.stage {
                    Stage::Closing(number, has_writers)
                        if !has_writers || !self.has(Safeguard::EndWriters) =>
                    {
                        Some(number)
                    }
                    _ => None,
                };
                let shipped = commits_in(&place[..site.next]).len();
                Some(Shipping::Read(
                    site.history.get(shipped..).unwrap_or_default().to_vec(),
                    fenced,
                ))
            }
            (Some(Shipping::Read(commits, fenced)), _) if site.next == place.len() => {
                // Segments without commits would only multiply the states.
                place.extend((!commits.is_empty()).then_some(Segment::Commits(commits)));
                site.next = place.len();
                fenced.map(Shipping::Stored)
            }
            (Some(Shipping::Stored(fenced)), Stage::Closing(number, _)) => {
                if fenced == number || !self.has(Safeguard::SameClosing) {
                    site.stage = Stage::Following { owes_handover: true };
                }
                None
            }
            _ => None,
        };
    }

    fn follow(&self, State { sites, place, .. }: &mut State, me: usize) {
        let site = &mut sites[me];
        match site.stage {
            Stage::Following { owes_handover: true } => {
                place.extend((site.next == place.len()).then_some(Segment::Handover(site.term)));
                site.stage = Stage::Following { owes_handover: false };
            }
            Stage::Following { .. } if site.next < place.len() => {
                site.history.extend(commits_in(&place[site.next..=site.next]));
                site.next += 1;
            }
            _ => {}
        }
    }

    /// As far as the place shows it.
    fn last_term(&self, state: &State) -> usize {
        let listed = state.claims.iter().rposition(|it| *it != Claim::Lost).map_or(0, |it| it + 1);
        let term = |it: &Segment| if let Segment::Takeover(term) = it { *term } else { 0 };
        let in_series = state.place.iter().map(term).filter(|_| self.has(Safeguard::SeriesTerm));
        in_series.fold(listed, Ord::max)
    }

    fn watch(&self, state: &mut State, me: usize) {
        let last = self.last_term(state);
        let (site, claims) = (&mut state.sites[me], &state.claims);
        let end = if self.has(Safeguard::AnyClaim) { last } else { last.min(site.term + 1) };
        let later = claims.get(site.term..end).unwrap_or_default();
        let is_sign = |it: &Claim| match it {
            Claim::Lost => self.has(Safeguard::AnyClaim),
            _ => self.has(Safeguard::Withhold),
        };
        if later.iter().any(|it| matches!(it, Claim::Of(_))) {
            site.stage = Stage::Deposed;
        } else {
            site.is_cleared = !later.iter().any(is_sign);
        }
        site.should_know = site.term < claims.len();
    }

    fn promote(&self, state: &mut State, me: usize, has_consent: bool) {
        let last = self.last_term(state);
        let State { sites, place, claims, was_forced, .. } = state;
        let site = &mut sites[me];
        site.promoting = match (site.promoting, site.stage) {
            (None, Stage::Closing(..)) if site.term == last => {
                (site.stage, site.is_cleared) = (Stage::Open, true);
                None
            }
            (None, Stage::Following { owes_handover: false }) => {
                let is_handed_over = place.last() == Some(&Segment::Handover(last));
                if claims.last() == Some(&Claim::Of(me)) && site.term < last {
                    Some(Promoting::Claimed(last))
                } else if last < self.terms
                    && (is_handed_over || has_consent || !self.has(Safeguard::Handover))
                {
                    *was_forced |= has_consent && !is_handed_over;
                    Some(Promoting::Looked(last + 1))
                } else {
                    None
                }
            }
            (Some(Promoting::Looked(term)), _) if term > last || !self.has(Safeguard::OneClaim) => {
                claims.resize(term.max(claims.len()), Claim::Of(me));
                claims[term - 1] = Claim::Of(me);
                Some(Promoting::Claimed(term))
            }
            (Some(Promoting::Claimed(term)), _) if term == last => {
                let takeover = Segment::Takeover(term);
                place.extend((place.last() != Some(&takeover)).then_some(takeover));
                Some(Promoting::Added(term))
            }
            (Some(Promoting::Added(term)), Stage::Following { .. }) if term == last => {
                if site.next < place.len() && self.has(Safeguard::ApplyAll) {
                    return;
                }
                (site.stage, site.term, site.next) = (Stage::Open, term, place.len());
                (site.is_cleared, site.should_know) = (true, false);
                None
            }
            _ => None,
        };
    }
}

impl Model for Switchover {
    type State = State;
    type Action = (usize, Action);

    fn init_states(&self) -> Vec<State> {
        let site = |stage| Site {
            stage,
            term: 0,
            history: Vec::new(),
            next: 0,
            is_cleared: true,
            should_know: false,
            shipping: None,
            promoting: None,
        };
        let sites = [Stage::Open, Stage::Following { owes_handover: false }].map(site);
        let (place, claims) = Default::default();
        vec![State { sites, place, claims, faults: 0, commits: 0, closings: 0, was_forced: false }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Self::Action>) {
        use Action::*;
        let usual = [Commit, Close, EndWriters, Ship, Watch, Follow, Promote, Force];
        for action in usual.into_iter().chain([Kill, PowerCut, Standstill, Abandon, Spoil, Lose]) {
            actions.extend([(0, action), (1, action)]);
        }
    }

    fn next_state(&self, before: &State, (me, action): Self::Action) -> Option<State> {
        let mut state = before.clone();
        let may_fail =
            state.faults < self.faults && state.sites.iter().all(|it| it.promoting.is_none());
        let site = &mut state.sites[me];
        let is_first_site = matches!(site.stage, Stage::Open | Stage::Closing(..));
        let has_successor = site.term < state.claims.len();
        match (action, site.stage) {
            (Action::Commit, _) if site.takes_writes() && state.commits < self.commits => {
                site.history.push(state.commits);
                state.commits += 1;
            }
            (Action::Close, Stage::Open) if state.closings < self.closings => {
                state.closings += 1;
                site.stage = Stage::Closing(state.closings, true);
            }
            (Action::EndWriters, Stage::Closing(number, _)) => {
                site.stage = Stage::Closing(number, false)
            }
            (Action::Watch, _) if is_first_site => self.watch(&mut state, me),
            (Action::Ship, _) => self.ship(&mut state, me),
            (Action::Follow, _) => self.follow(&mut state, me),
            (Action::Promote | Action::Force, _) => {
                self.promote(&mut state, me, action == Action::Force)
            }
            (Action::Kill, _) => (site.shipping, site.promoting) = (None, None),
            (Action::PowerCut | Action::Standstill, _) if is_first_site => {
                let guard = if action == Action::PowerCut {
                    Safeguard::StartClosed
                } else {
                    Safeguard::Lapse
                };
                site.is_cleared &= !self.has(guard);
                site.should_know = has_successor;
            }
            // It is opened without the place, and pairs anew before the other site has claimed anything.
            (Action::Abandon, Stage::Following { owes_handover: false })
                if state.place.last() == Some(&Segment::Handover(site.term))
                    && site.history == commits_in(&state.place)
                    && !has_successor
                    && site.term < self.terms =>
            {
                if self.has(Safeguard::NewTerm) {
                    state.claims.push(Claim::Of(me));
                    site.term += 1;
                }
                (site.stage, site.next, site.promoting) = (Stage::Open, state.place.len(), None);
                site.is_cleared = true;
            }
            (Action::Spoil, _) if may_fail => {
                *state.claims.iter_mut().rfind(|it| **it == Claim::Of(me))? = Claim::Unreadable(me);
                state.faults += 1;
            }
            // Only a file that is old gets lost.
            (Action::Lose, _) if may_fail => {
                let is_old = |term: &usize| state.place.contains(&Segment::Takeover(term + 1));
                let own = state.claims.iter().position(|it| *it == Claim::Of(me)).filter(is_old)?;
                state.claims[own] = Claim::Lost;
                state.faults += 1;
            }
            _ => {}
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(
                "without consent there is one writer, with every commit",
                |_, state: &State| {
                    let writers = Vec::from_iter(state.sites.iter().filter(|it| it.takes_writes()));
                    let is_whole = |site: &&Site| site.history.iter().copied().eq(0..state.commits);
                    state.was_forced || writers.len() <= 1 && writers.iter().all(is_whole)
                },
            ),
            Property::always("a standby has only what the place has", |_, state: &State| {
                let standbys =
                    state.sites.iter().filter(|it| matches!(it.stage, Stage::Following { .. }));
                standbys.into_iter().all(|it| it.history == commits_in(&state.place[..it.next]))
            }),
            Property::always(
                "a site that comes back or looks after a takeover is closed",
                |_, state: &State| {
                    !state.sites.iter().any(|it| it.should_know && it.takes_writes())
                },
            ),
            Property::always("no two first sites share a term", |_, state: &State| {
                let [one, other] = &state.sites;
                !(one.takes_writes() && other.takes_writes() && one.term == other.term)
            }),
            Property::always("only a later term deposes a site", |_, state: &State| {
                state
                    .sites
                    .iter()
                    .all(|it| it.stage != Stage::Deposed || it.term < state.claims.len())
            }),
            Property::sometimes(
                "the first site writes again after the second",
                |_, state: &State| {
                    !state.was_forced
                        && state.claims == [1, 0].map(Claim::Of)
                        && state.sites[0].takes_writes()
                        && state.commits > 1
                },
            ),
        ]
    }
}
