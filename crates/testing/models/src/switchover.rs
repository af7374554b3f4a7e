//! Two paired sites and their place, with step-downs, undoing, forced takeovers, kills and power cuts.
//!
//! Follows `app/tools/backup/src/{stepping_down,taking_over}.rs` and `app/server/src/node/clearance.rs`. Each site has one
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
}

pub struct Switchover {
    pub without: Option<Safeguard>,
    pub commits: u8,
    pub closings: u8,
    pub terms: usize,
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
    /// Whether another site had claimed a later term when the power last came back.
    came_back_late: bool,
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
    claims: Vec<usize>,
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

    fn promote(&self, state: &mut State, me: usize, has_consent: bool) {
        let State { sites, place, claims, was_forced, .. } = state;
        let (site, last) = (&mut sites[me], claims.len());
        site.promoting = match (site.promoting, site.stage) {
            (None, Stage::Closing(..)) if site.term == last => {
                (site.stage, site.is_cleared) = (Stage::Open, true);
                None
            }
            (None, Stage::Following { owes_handover: false }) => {
                let is_handed_over = place.last() == Some(&Segment::Handover(last));
                if claims.last() == Some(&me) && site.term < last {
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
                claims.resize(term.max(last), me);
                claims[term - 1] = me;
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
                (site.is_cleared, site.came_back_late) = (true, false);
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
            came_back_late: false,
            shipping: None,
            promoting: None,
        };
        let sites = [Stage::Open, Stage::Following { owes_handover: false }].map(site);
        let (place, claims) = Default::default();
        vec![State { sites, place, claims, commits: 0, closings: 0, was_forced: false }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Self::Action>) {
        use Action::*;
        for action in
            [Commit, Close, EndWriters, Ship, Watch, Follow, Promote, Force, Kill, PowerCut]
        {
            actions.extend([(0, action), (1, action)]);
        }
    }

    fn next_state(&self, before: &State, (me, action): Self::Action) -> Option<State> {
        let mut state = before.clone();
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
            (Action::Watch, _) if is_first_site && has_successor => site.stage = Stage::Deposed,
            (Action::Watch, _) if is_first_site => site.is_cleared = true,
            (Action::Ship, _) => self.ship(&mut state, me),
            (Action::Follow, _) => self.follow(&mut state, me),
            (Action::Promote | Action::Force, _) => {
                self.promote(&mut state, me, action == Action::Force)
            }
            (Action::Kill, _) => (site.shipping, site.promoting) = (None, None),
            (Action::PowerCut, _) if is_first_site => {
                (site.is_cleared, site.came_back_late) =
                    (!self.has(Safeguard::StartClosed), has_successor);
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
                "a site that comes back after a takeover is closed",
                |_, state: &State| {
                    !state.sites.iter().any(|it| it.came_back_late && it.takes_writes())
                },
            ),
            Property::sometimes(
                "the first site writes again after the second",
                |_, state: &State| {
                    !state.was_forced
                        && state.claims == [1, 0]
                        && state.sites[0].takes_writes()
                        && state.commits > 1
                },
            ),
        ]
    }
}
