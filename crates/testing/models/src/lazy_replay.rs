//! A recovery that opens before it has replayed, and gives each page its lost writes as it is loaded (`cache/src/pending/`).
//!
//! Two keys begin in one leaf, which may split. Its parent hears of that later, or never. The second leaf may then be
//! retired, and absorbed by the first. Two nodes own the leaves, and a death may come at any step, also during a replay and
//! while writes are pending. A dead node is replaced by an empty one of the same name.
//!
//! Copies, splits, scans for a backup and the feed all start from a cached page, so the check of those covers them. Each
//! era has new keepers, so it does not matter who they are. It leaves out pages that move, and writes that dead owners left on one store.

use stateright::{Model, Property};

const KEYS: usize = 2;
const NODES: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Safeguard {
    /// A page takes the pending writes within its own fences, whatever its parent says.
    ByFences,
    /// The writes above the watermark are installed before the cluster opens, since a cached page or an outline may lack them.
    NewestFirst,
    /// A replay that starts again goes by no later watermark.
    SameWatermark,
    /// A replay that follows an unfinished eager one is eager too.
    StayEager,
    /// A leaf takes the pending writes of a retired one as it absorbs that.
    HeirAsks,
    /// A page takes its writes when it arrives, though it was asked for in an earlier era.
    OnArrival,
    /// A page that has taken a write is dirty.
    TakingDirties,
    /// No log is trimmed past a pending write.
    TrimBehindPending,
    /// Each recovery starts from all logs, and not only from the newly dead node's.
    ReadFormerLogs,
    /// A survivor's word that it saw a write installed ends when that write is replayed.
    NoWordForPending,
}

pub struct LazyReplay {
    pub without: Option<Safeguard>,
    pub commits: u8,
    pub deaths: u8,
}

/// For each key, the commit that wrote it, or 0.
type Rows = [u8; KEYS];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Page {
    #[default]
    Absent,
    /// Its owner has asked the stores, in this era or not.
    Loading(u8, bool),
    Cached {
        owner: u8,
        rows: Rows,
        is_dirty: bool,
    },
    /// What its home remembers of a page that it has dropped.
    Outline(u8, Rows),
}

/// A key's newest write, while a log has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Logged {
    writer: u8,
    /// Its writer is alive, and has the key's lock until it installs.
    is_installing: bool,
    is_of_former_member: bool,
    seen_at: Option<u8>,
    /// The page that the parent named when the write was indexed.
    pending: Option<usize>,
    is_below_watermark: bool,
    /// The replay has yet to install it, and the cluster is closed.
    is_due: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    committed: Rows,
    logs: [Option<Logged>; KEYS],
    stored: [Rows; KEYS],
    pages: [Page; KEYS],
    is_split: bool,
    parent_knows: bool,
    is_retired: bool,
    /// By the first leaf as it is cached, and as it is stored.
    is_absorbed: [bool; 2],
    is_eager: bool,
    deaths: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Ask(usize, u8),
    Arrive(usize),
    Log(usize, u8),
    Install(usize),
    Save(usize),
    Drop(usize, bool),
    Split(u8),
    TellParent,
    Trim(usize),
    /// With whether the replay is to be eager.
    Kill(u8, bool),
    RaiseWatermark(usize),
    Replay(usize),
    Drain(usize),
    Retire,
    Absorb,
}

impl State {
    fn page_of(&self, key: usize) -> usize {
        if self.is_split && !self.is_absorbed[0] { key } else { 0 }
    }

    fn is_closed(&self) -> bool {
        self.logs.iter().flatten().any(|logged| logged.is_due)
    }

    fn is_locked(&self, key: usize) -> bool {
        self.logs[key].is_some_and(|logged| logged.is_installing)
    }

    fn is_pending(&self, key: usize) -> bool {
        self.logs[key].is_some_and(|logged| logged.pending.is_some())
    }
}

impl LazyReplay {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn take_pending(&self, state: &mut State, page: usize) {
        for key in 0..KEYS {
            let is_within = state.page_of(key) == page;
            let Page::Cached { rows, is_dirty, .. } = &mut state.pages[page] else { return };
            let Some(Logged { pending, .. }) = &mut state.logs[key] else { continue };
            let is_named = *pending == Some(page) || self.has(Safeguard::ByFences);
            if is_within && is_named && pending.take().is_some() {
                rows[key] = state.committed[key];
                *is_dirty |= self.has(Safeguard::TakingDirties);
            }
        }
    }

    fn recover(&self, state: &mut State, dead: u8, is_eager: bool) {
        state.deaths += 1;
        state.is_eager =
            is_eager || state.is_eager && state.is_closed() && self.has(Safeguard::StayEager);
        for page in &mut state.pages {
            *page = match *page {
                Page::Loading(owner, _) | Page::Cached { owner, .. } | Page::Outline(owner, _)
                    if owner == dead =>
                {
                    Page::Absent
                }
                Page::Loading(owner, _) => Page::Loading(owner, false),
                kept => kept,
            };
        }
        if state.pages[0] == Page::Absent {
            state.is_absorbed[0] = state.is_absorbed[1];
        }
        for (key, logged) in state.logs.iter_mut().enumerate() {
            let Some(logged) = logged else { continue };
            let is_read = !logged.is_of_former_member || self.has(Safeguard::ReadFormerLogs);
            logged.is_of_former_member |= logged.writer == dead;
            let is_vouched_for =
                !logged.is_of_former_member && logged.seen_at.is_some_and(|owner| owner != dead);
            let named = if state.parent_knows { key } else { 0 };
            let may_wait = logged.is_below_watermark || !self.has(Safeguard::NewestFirst);
            logged.is_due = is_read && !is_vouched_for && (state.is_eager || !may_wait);
            logged.pending = (is_read && !is_vouched_for && !logged.is_due).then_some(named);
            logged.is_installing = false;
            if !is_vouched_for && self.has(Safeguard::NoWordForPending) {
                logged.seen_at = None;
            }
        }
    }
}

impl Model for LazyReplay {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        for it in 0..KEYS {
            actions.extend([Arrive(it), Install(it), Save(it), Trim(it)]);
            actions.extend([RaiseWatermark(it), Replay(it), Drain(it)]);
            actions.extend([Drop(it, false), Drop(it, true)]);
            actions.extend((0..NODES).flat_map(|node| [Ask(it, node), Log(it, node)]));
        }
        actions.extend((0..NODES).map(Split).chain([TellParent, Retire, Absorb]));
        // One more node has neither pages nor a log.
        let victims = (0..=NODES).filter(|_| state.deaths < self.deaths);
        actions.extend(victims.flat_map(|node| [Kill(node, false), Kill(node, true)]));
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        let cached = |page: usize| match before.pages[page] {
            Page::Cached { owner, rows, is_dirty } => Some((owner, rows, is_dirty)),
            _ => None,
        };
        match action {
            // Clients and the drain in the background load pages alike.
            Action::Ask(page, node) => {
                let is_uncached = matches!(before.pages[page], Page::Absent | Page::Outline(..));
                (is_uncached && (page == 0 || before.is_split && !before.is_retired))
                    .then_some(())?;
                state.pages[page] = Page::Loading(node, true);
            }
            Action::Arrive(page) => {
                let Page::Loading(owner, is_of_era) = before.pages[page] else { return None };
                let rows = before.stored[page];
                state.pages[page] = Page::Cached { owner, rows, is_dirty: false };
                if is_of_era || self.has(Safeguard::OnArrival) {
                    self.take_pending(&mut state, page);
                }
            }
            Action::Log(key, writer) => {
                let number = before.committed.into_iter().max()? + 1;
                cached(before.page_of(key))
                    .filter(|_| !before.is_locked(key) && !before.is_closed())?;
                state.committed[key] = Some(number).filter(|&it| it <= self.commits)?;
                state.logs[key] = Some(Logged {
                    writer,
                    is_installing: true,
                    is_of_former_member: false,
                    seen_at: None,
                    pending: None,
                    is_below_watermark: false,
                    is_due: false,
                });
            }
            Action::Install(key) => {
                let page = before.page_of(key);
                let (owner, mut rows, _) = cached(page).filter(|_| before.is_locked(key))?;
                rows[key] = before.committed[key];
                state.pages[page] = Page::Cached { owner, rows, is_dirty: true };
                let logged = state.logs[key].as_mut()?;
                (logged.is_installing, logged.seen_at) = (false, Some(owner));
            }
            Action::Save(page) => {
                let (owner, rows, _) = cached(page).filter(|it| it.2)?;
                state.stored[page] = rows;
                state.is_absorbed[1] = state.is_absorbed[0];
                state.pages[page] = Page::Cached { owner, rows, is_dirty: false };
            }
            // An install may come with no lock before it, so its page need not stay cached.
            Action::Drop(page, keeps_outline) => {
                let (owner, rows, _) = cached(page).filter(|it| !it.2)?;
                state.pages[page] =
                    if keeps_outline { Page::Outline(owner, rows) } else { Page::Absent };
            }
            Action::Split(heir) => {
                let (owner, rows, _) = cached(0).filter(|_| !before.is_split)?;
                (state.is_split, state.stored) = (true, [rows; KEYS]);
                state.pages =
                    [owner, heir].map(|owner| Page::Cached { owner, rows, is_dirty: false });
            }
            Action::TellParent => state.parent_knows = before.is_split,
            Action::Trim(key) => {
                let is_dirty = cached(before.page_of(key)).is_some_and(|it| it.2);
                let is_held = before.is_pending(key) && self.has(Safeguard::TrimBehindPending);
                let is_settled = before.logs[key]?.is_below_watermark && !before.is_closed();
                (!is_dirty && !is_held && is_settled).then_some(())?;
                state.logs[key] = None;
            }
            Action::Kill(node, is_eager) => self.recover(&mut state, node, is_eager),
            Action::RaiseWatermark(key) => {
                let is_replaying = before.is_closed() && self.has(Safeguard::SameWatermark);
                let logged = state.logs[key].as_mut().filter(|it| !it.is_installing)?;
                logged.is_below_watermark |= !is_replaying;
            }
            Action::Replay(key) => {
                let page = before.page_of(key);
                let (owner, mut rows, _) = cached(page)?;
                state.logs[key].as_mut().filter(|it| it.is_due)?.is_due = false;
                rows[key] = before.committed[key];
                state.pages[page] = Page::Cached { owner, rows, is_dirty: true };
            }
            // The keeper takes the leaf's word, and installs nothing.
            Action::Drain(key) => {
                let page = before.pages[before.page_of(key)];
                let is_known = matches!(page, Page::Cached { .. } | Page::Outline(..));
                state.logs[key].as_mut().filter(|_| is_known && !before.is_closed())?.pending =
                    None;
            }
            Action::Retire => {
                cached(1).filter(|it| !it.2 && before.logs[1].is_none())?;
                (state.is_retired, state.pages[1]) = (true, Page::Absent);
            }
            Action::Absorb => {
                let (owner, mut rows, _) =
                    cached(0).filter(|_| before.is_retired && !before.is_absorbed[0])?;
                (rows[1], state.is_absorbed[0]) = (before.stored[1][1], true);
                state.pages[0] = Page::Cached { owner, rows, is_dirty: true };
                if self.has(Safeguard::HeirAsks) {
                    self.take_pending(&mut state, 0);
                }
            }
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no old row can be served", |_, state: &State| {
                (0..KEYS).all(|key| match state.pages[state.page_of(key)] {
                    Page::Cached { rows, .. } | Page::Outline(_, rows) => {
                        rows[key] == state.committed[key]
                            || state.is_locked(key)
                            || state.is_closed()
                    }
                    Page::Absent | Page::Loading(..) => true,
                })
            }),
            Property::always("a commit is stored or logged", |_, state: &State| {
                let page_of = |key| if state.is_split && !state.is_absorbed[1] { key } else { 0 };
                let is_stored = |key| state.stored[page_of(key)][key] == state.committed[key];
                (0..KEYS).all(|key| is_stored(key) || state.logs[key].is_some())
            }),
            Property::sometimes("a key commits while another is pending", |_, state: &State| {
                state.deaths > 1 && state.is_locked(0) && state.is_pending(1)
            }),
            Property::sometimes("an outline is kept beside a pending write", |_, state: &State| {
                matches!(state.pages[0], Page::Outline(..)) && state.is_pending(1)
            }),
        ]
    }
}
