//! One page changing hands among three nodes, while members change and logs are trimmed.
//!
//! Follows `compute/cache/src/{handover,epoch,listing,checkpoint}.rs` and `compute/node/src/{membership,rounds}.rs`. Links
//! keep their order. An evicted node goes on acting until the stores stop it, which covers a crash,
//! a pause and a cut alike. A commit is logged and installed in one step: the watermark holds the
//! logs back in between, and this is about what holds them back afterwards.

use stateright::{Model, Property};

const NODES: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Safeguard {
    /// The directory is not complete until the evicted are fenced.
    Fence,
    /// A node lists its pages only when all have entered the epoch, so none is in transit to it.
    AwaitEntering,
    /// A page that is being read is listed too.
    ListLoading,
    /// So is one whose move a change of epochs overtook, though it keeps its home.
    ListUnsettled,
    /// And every page of a node that has skipped a view.
    ListAfterSkipping,
    /// A home loads no page while an owner that owes it a list has yet to say whether it has that one.
    Search,
    /// A list that is unfinished at the next epoch is still owed.
    OweOn,
    /// A home heeds what it is told in an earlier epoch of the era.
    HeedLateNews,
    /// A page does not move while it is being written.
    StayWhileWriting,
    /// The sender of a dirty page keeps its mark until the page has arrived.
    MarkInTransit,
    /// And then for one more report.
    OneMoreReport,
    /// Nothing is served in a new era until the logs have been replayed.
    Replay,
}

pub struct Handover {
    pub without: Option<Safeguard>,
    pub commits: u8,
    pub moves: u8,
    pub loads: u8,
    pub view_changes: usize,
}

type NodeId = usize;
type Epoch = u8;
/// A set of commits, as bits.
type Commits = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct View {
    era: Epoch,
    members: [bool; NODES],
    home: NodeId,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Image {
    version: (Epoch, u8),
    commits: Commits,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Page {
    image: Image,
    is_dirty: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Message {
    Enter,
    Holdings {
        has_page: bool,
        owes: bool,
    },
    /// The answer to a search, or the end of a list. For one page they are the same.
    Searched {
        has_page: bool,
    },
    MayMove,
    Move,
    Page(Page),
    PageReceived {
        was_dirty: bool,
    },
    Arrived,
    Evicted,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Entry {
    #[default]
    Nobody,
    Owner(NodeId),
    Moving,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    epoch: Epoch,
    entered: [bool; NODES],
    listed: [bool; NODES],
    directory: Entry,
    page: Option<Page>,
    /// Its page has an entry at its home, and need not be listed.
    is_known: bool,
    owes: bool,
    debtors: [bool; NODES],
    is_loading: bool,
    writing: Option<Image>,
    departing_to: Option<NodeId>,
    marks_in_transit: u8,
    has_handed_over: bool,
    /// By sender, each with the sender's epoch.
    inbox: [Vec<(Epoch, Message)>; NODES],
}

/// A round that no node has yet spoilt by reporting a mark.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Round {
    watermark: Commits,
    reported: [bool; NODES],
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// By epoch.
    views: Vec<View>,
    nodes: [Node; NODES],
    fenced: [bool; NODES],
    replayed_era: Epoch,
    stored: Image,
    committed: Commits,
    logged: Commits,
    round: Option<Round>,
    moves: u8,
    loads: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Evict(NodeId),
    /// A join or a leave, which starts an epoch and may move the page's bucket.
    Rehome(NodeId),
    LearnView(NodeId),
    Fence(NodeId),
    /// With whether it leaves its page for later.
    List(NodeId, bool),
    FinishListing(NodeId),
    Replay,
    Deliver {
        from: NodeId,
        to: NodeId,
    },
    StartLoad(NodeId),
    FinishLoad(NodeId),
    Commit(NodeId),
    StartWrite(NodeId),
    FinishWrite(NodeId),
    DropPage(NodeId),
    StartMove {
        from: NodeId,
        to: NodeId,
    },
    StartRound,
    Report(NodeId),
}

impl State {
    fn newest(&self) -> View {
        self.views[self.views.len() - 1]
    }

    fn view_of(&self, node: NodeId) -> View {
        self.views[usize::from(self.nodes[node].epoch)]
    }

    fn members(&self) -> impl Iterator<Item = NodeId> + use<> {
        let members = self.newest().members;
        (0..NODES).filter(move |&node| members[node])
    }

    fn has_directory(&self, node: NodeId) -> bool {
        self.nodes[node].listed == self.view_of(node).members
    }

    fn is_open(&self, node: NodeId) -> bool {
        self.has_directory(node) && self.replayed_era >= self.view_of(node).era
    }

    fn all_have_the_newest_directory(&self) -> bool {
        let is_current = |node: NodeId| usize::from(self.nodes[node].epoch) == self.views.len() - 1;
        self.members().all(|node| is_current(node) && self.has_directory(node))
    }

    fn send(&mut self, from: NodeId, to: NodeId, message: Message) {
        if self.view_of(from).members[to] && self.view_of(to).members[from] && !self.fenced[to] {
            let epoch = self.nodes[from].epoch;
            self.nodes[to].inbox[from].push((epoch, message));
        }
    }

    fn enter(&mut self, model: &Handover, me: NodeId, epoch: Epoch) {
        let (before, view) = (self.view_of(me), self.views[usize::from(epoch)]);
        let (was_open, node) = (self.has_directory(me), &mut self.nodes[me]);
        let keeps_home = (view.era, view.home) == (before.era, before.home);
        if !keeps_home || node.directory == Entry::Moving {
            node.directory = Entry::Nobody;
        }
        node.is_known = keeps_home
            && was_open
            && (!node.owes || !model.has(Safeguard::OweOn))
            && (epoch == node.epoch + 1 || !model.has(Safeguard::ListAfterSkipping))
            && (node.departing_to.is_none() || !model.has(Safeguard::ListUnsettled));
        (node.epoch, node.departing_to) = (epoch, None);
        (node.entered, node.listed, node.debtors, node.owes) = Default::default();
        node.entered[me] = true;
        if view.era > before.era {
            (node.marks_in_transit, node.has_handed_over) = (0, false);
        }
        for peer in (0..NODES).filter(|&peer| peer != me) {
            if !view.members[peer] {
                self.nodes[me].inbox[peer].clear();
            }
            self.send(me, peer, Message::Enter);
        }
    }
}

impl Handover {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn deliver(&self, state: &mut State, from: NodeId, me: NodeId) {
        let (epoch, message) = state.nodes[me].inbox[from].remove(0);
        if message == Message::Enter && epoch > state.nodes[me].epoch {
            state.enter(self, me, epoch);
        }
        let View { era, home, .. } = state.view_of(me);
        let node = &mut state.nodes[me];
        let is_current = epoch == node.epoch;
        match message {
            _ if epoch < era => {}
            Message::Page(page) => {
                node.page = Some(page);
                node.is_known &= is_current || !self.has(Safeguard::ListUnsettled);
                if home == me {
                    node.directory = Entry::Nobody;
                } else if is_current && home != from {
                    state.send(me, home, Message::Arrived);
                }
                state.send(me, from, Message::PageReceived { was_dirty: page.is_dirty });
            }
            Message::PageReceived { was_dirty } => {
                node.marks_in_transit -= u8::from(was_dirty);
                node.has_handed_over |= was_dirty && self.has(Safeguard::OneMoreReport);
            }
            _ if !is_current && (home != me || !self.has(Safeguard::HeedLateNews)) => {}
            Message::Arrived => node.directory = Entry::Owner(from),
            Message::Evicted => node.directory = Entry::Nobody,
            Message::Holdings { has_page, .. } | Message::Searched { has_page } => {
                node.listed[from] |= is_current;
                node.debtors[from] =
                    is_current && matches!(message, Message::Holdings { owes: true, .. });
                if has_page {
                    node.directory = Entry::Owner(from);
                }
            }
            _ if !is_current => {}
            Message::Enter => node.entered[from] = true,
            Message::MayMove => {
                node.directory = Entry::Moving;
                state.send(me, from, Message::Move);
            }
            Message::Move => self.ship(state, me),
        }
    }

    fn ship(&self, state: &mut State, me: NodeId) {
        let node = &mut state.nodes[me];
        let (page, to) = node.page.take().zip(node.departing_to.take()).expect("it is departing");
        node.marks_in_transit += u8::from(page.is_dirty);
        state.send(me, to, Message::Page(page));
    }

    fn list(&self, state: &mut State, me: NodeId, is_put_off: bool) {
        let (home, node) = (state.view_of(me).home, &mut state.nodes[me]);
        node.listed[me] = true;
        let is_known = std::mem::take(&mut node.is_known);
        node.owes = is_put_off && node.page.is_some() && !is_known && home != me;
        let owes = node.owes;
        let holds = node.page.is_some() && !is_known && !owes
            || node.is_loading && self.has(Safeguard::ListLoading);
        for peer in (0..NODES).filter(|&peer| peer != me) {
            state.send(
                me,
                peer,
                Message::Holdings { has_page: holds && peer == home, owes: owes && peer == home },
            );
        }
    }

    /// One member seals the evicted nodes' logs, and the others wait for its list.
    fn may_list(&self, state: &State, me: NodeId) -> bool {
        let (node, members) = (&state.nodes[me], state.view_of(me).members);
        let is_sealer = members.iter().position(|&is_member| is_member) == Some(me);
        let are_fenced = (0..NODES).all(|other| members[other] || state.fenced[other]);
        !node.listed[me]
            && (node.entered == members || !self.has(Safeguard::AwaitEntering))
            && (are_fenced || !is_sealer || !self.has(Safeguard::Fence))
    }

    fn report(&self, state: &mut State, me: NodeId) {
        let node = &mut state.nodes[me];
        let has_mark = std::mem::take(&mut node.has_handed_over)
            || node.page.is_some_and(|page| page.is_dirty)
            || node.writing.is_some()
            || node.marks_in_transit > 0 && self.has(Safeguard::MarkInTransit);
        let Some(mut round) = state.round.take().filter(|_| !has_mark) else { return };
        round.reported[me] = true;
        if round.reported == state.newest().members {
            state.logged &= !round.watermark;
        } else {
            state.round = Some(round);
        }
    }

    fn page_actions(&self, state: &State, me: NodeId, actions: &mut Vec<Action>) {
        let (node, view) = (&state.nodes[me], state.view_of(me));
        actions.extend(node.is_loading.then_some(Action::FinishLoad(me)));
        actions.extend(node.writing.map(|_| Action::FinishWrite(me)));
        let Some(page) = node.page else {
            let is_free = view.home == me && node.directory == Entry::Nobody && !node.is_loading;
            let is_sure = !node.debtors.contains(&true) || !self.has(Safeguard::Search);
            let may_load =
                is_free && is_sure && state.has_directory(me) && state.loads < self.loads;
            return actions.extend(may_load.then_some(Action::StartLoad(me)));
        };
        if state.is_open(me) && state.committed.count_ones() < self.commits.into() {
            actions.push(Action::Commit(me));
        }
        if node.departing_to.is_some() {
            return;
        }
        let is_idle = node.writing.is_none();
        actions.extend((is_idle && page.is_dirty).then_some(Action::StartWrite(me)));
        if state.has_directory(me) {
            actions.extend((is_idle && !page.is_dirty).then_some(Action::DropPage(me)));
            if state.moves < self.moves && (is_idle || !self.has(Safeguard::StayWhileWriting)) {
                let others = (0..NODES).filter(|&to| to != me && view.members[to]);
                actions.extend(others.map(|to| Action::StartMove { from: me, to }));
            }
        }
    }
}

impl Model for Handover {
    type State = State;
    type Action = Action;

    /// The page starts at its home, or at another node.
    fn init_states(&self) -> Vec<State> {
        let start = |owner: NodeId| {
            let node = Node { entered: [true; NODES], listed: [true; NODES], ..Node::default() };
            let mut nodes: [Node; NODES] = std::array::from_fn(|_| node.clone());
            nodes[owner].page = Some(Page { image: Image::default(), is_dirty: false });
            nodes[0].directory = if owner == 0 { Entry::Nobody } else { Entry::Owner(owner) };
            State {
                views: vec![View { era: 0, members: [true; NODES], home: 0 }],
                nodes,
                fenced: [false; NODES],
                replayed_era: 0,
                stored: Image::default(),
                committed: 0,
                logged: 0,
                round: None,
                moves: 0,
                loads: 0,
            }
        };
        vec![start(0), start(1)]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let newest = state.newest();
        if state.views.len() <= self.view_changes && state.members().count() > 1 {
            actions.extend(state.members().map(Action::Evict));
            actions.extend(state.members().map(Action::Rehome));
        }
        for me in (0..NODES).filter(|&node| !state.fenced[node]) {
            let node = &state.nodes[me];
            let senders = (0..NODES).filter(|&from| !node.inbox[from].is_empty());
            actions.extend(senders.map(|from| Action::Deliver { from, to: me }));
            if !newest.members[me] {
                actions.push(Action::Fence(me));
            } else if usize::from(node.epoch) < state.views.len() - 1 {
                actions.push(Action::LearnView(me));
            }
            if self.may_list(state, me) {
                actions.extend([Action::List(me, false), Action::List(me, true)]);
            }
            actions.extend(node.owes.then_some(Action::FinishListing(me)));
            self.page_actions(state, me, actions);
        }
        match state.round {
            Some(round) => actions
                .extend(state.members().filter(|&node| !round.reported[node]).map(Action::Report)),
            None if !state.all_have_the_newest_directory() => {}
            None if state.replayed_era < newest.era => actions.push(Action::Replay),
            None => actions.extend((state.logged != 0).then_some(Action::StartRound)),
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        let epoch = state.views.len() as Epoch;
        match action {
            Action::Evict(evicted) => {
                let mut view = View { era: epoch, ..state.newest() };
                view.members[evicted] = false;
                if view.home == evicted {
                    view.home = view.members.iter().position(|&is_member| is_member)?;
                }
                state.views.push(view);
                state.round = None;
            }
            Action::Rehome(home) => {
                state.views.push(View { home, ..state.newest() });
                state.round = None;
            }
            Action::LearnView(me) => state.enter(self, me, epoch - 1),
            // All that it can still do is to deliver what it has sent.
            Action::Fence(me) => {
                state.fenced[me] = true;
                state.nodes[me] = Node::default();
            }
            Action::List(me, is_put_off) => self.list(&mut state, me, is_put_off),
            Action::FinishListing(me) => {
                let (home, node) = (state.view_of(me).home, &mut state.nodes[me]);
                node.owes = false;
                let has_page = node.page.is_some() && node.departing_to.is_none();
                state.send(me, home, Message::Searched { has_page });
            }
            Action::Replay => {
                if state.logged != 0 && self.has(Safeguard::Replay) {
                    let owner = state.members().find(|&node| state.nodes[node].page.is_some())?;
                    let page = state.nodes[owner].page.as_mut()?;
                    (page.image.commits, page.is_dirty) = (page.image.commits | state.logged, true);
                }
                state.replayed_era = state.newest().era;
            }
            Action::Deliver { from, to } => self.deliver(&mut state, from, to),
            Action::StartLoad(me) => {
                (state.nodes[me].is_loading, state.loads) = (true, state.loads + 1)
            }
            Action::FinishLoad(me) => {
                state.nodes[me].is_loading = false;
                state.nodes[me].page = Some(Page { image: state.stored, is_dirty: false });
            }
            Action::Commit(me) => {
                let (commit, page) = (state.committed + 1, state.nodes[me].page.as_mut()?);
                (page.image.commits, page.is_dirty) = (page.image.commits | commit, true);
                (state.committed, state.logged) = (state.committed | commit, state.logged | commit);
            }
            Action::StartWrite(me) => {
                let node = &mut state.nodes[me];
                let page = node.page.as_mut()?;
                let (last_epoch, counter) = page.image.version;
                (page.image.version, page.is_dirty) =
                    ((node.epoch.max(last_epoch), counter + 1), false);
                node.writing = Some(page.image);
            }
            Action::FinishWrite(me) => {
                let image = state.nodes[me].writing.take()?;
                if image.version > state.stored.version {
                    state.stored = image;
                }
            }
            Action::DropPage(me) => {
                state.nodes[me].page = None;
                let home = state.view_of(me).home;
                if home != me {
                    state.send(me, home, Message::Evicted);
                }
            }
            Action::StartMove { from, to } => {
                let (home, node) = (state.view_of(from).home, &mut state.nodes[from]);
                (node.departing_to, state.moves) = (Some(to), state.moves + 1);
                if home == from {
                    node.directory = Entry::Owner(to);
                }
                if home == from || home == to {
                    self.ship(&mut state, from);
                } else {
                    state.send(from, home, Message::MayMove);
                }
            }
            Action::StartRound => {
                state.round = Some(Round { watermark: state.committed, reported: [false; NODES] })
            }
            Action::Report(me) => self.report(&mut state, me),
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("at most one member has the page", |_, state: &State| {
                let holds = |&node: &NodeId| {
                    state.nodes[node].page.is_some() || state.nodes[node].is_loading
                };
                state.members().filter(holds).count() <= 1
            }),
            Property::always(
                "the stored page and the logs have every commit",
                |_, state: &State| state.stored.commits | state.logged == state.committed,
            ),
            Property::always("no member serves a stale page", |_, state: &State| {
                let mut served = state
                    .members()
                    .filter(|&node| state.is_open(node))
                    .filter_map(|node| state.nodes[node].page);
                served.all(|page| page.image.commits == state.committed)
            }),
            Property::always("no entry outlasts its page", |_, state: &State| {
                let is_quiet = |node: NodeId| state.nodes[node].inbox.iter().all(Vec::is_empty);
                match state.nodes[state.newest().home].directory {
                    _ if !state.all_have_the_newest_directory()
                        || !state.members().all(is_quiet) =>
                    {
                        true
                    }
                    Entry::Owner(owner) => {
                        state.nodes[owner].page.is_some() || state.nodes[owner].is_loading
                    }
                    entry => entry == Entry::Nobody,
                }
            }),
            Property::sometimes(
                "a page moves, is recovered, and its log is trimmed",
                |model: &Handover, state: &State| {
                    state.moves == model.moves
                        && state.loads > 0
                        && state.replayed_era > 0
                        && state.committed.count_ones() == u32::from(model.commits)
                        && state.logged == 0
                },
            ),
        ]
    }
}
