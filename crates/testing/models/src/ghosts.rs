//! Owners that die, one after another, in the middle of writing a page.
//!
//! Follows `compute/cache/src/{cache,checkpoint,split}.rs` over the quorum reads and writes of
//! `storage/client/src/client/page_{reading,writing}.rs`. The page has one row, which a split moves to a
//! new page. That page's own writes are atomic here, since they are this same problem over again.

use stateright::{Model, Property};

const STORES: usize = 3;
const QUORUM: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Safeguard {
    /// A version's epoch outranks its counter.
    EpochInVersion,
    /// A replayed change dirties its page even if the page has it, unless its owner has written the page.
    ReplayDirties,
    /// A cut from an earlier era is written again before it is used.
    RepeatCut,
}

pub struct Ghosts {
    pub without: Option<Safeguard>,
    pub eras: u8,
    pub commits: u8,
    pub writes: u8,
}

/// A set of commits, as bits.
type Commits = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Row {
    Here(Commits),
    /// In the piece at this position.
    Moved(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Image {
    version: (u8, u8),
    row: Row,
    is_cut: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Owner {
    page: Image,
    is_dirty: bool,
    has_written: bool,
    /// With the stores that have acknowledged it.
    writing: Option<(Image, [bool; STORES])>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    stores: [Image; STORES],
    pieces: Vec<Commits>,
    /// A piece that an owner has used, and so its parent may link to.
    linked: Option<usize>,
    era: u8,
    owner: Option<Owner>,
    /// The logged commits that this era has yet to replay.
    unreplayed: Commits,
    committed: Commits,
    logged: Commits,
    writes: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Load {
        missed_store: usize,
    },
    Replay(Commits),
    Commit,
    StartWrite,
    StartSplit,
    Reach(usize),
    Trim,
    Evict,
    Die,
    /// It begins an era too, in which the owner keeps its page.
    AnotherDies,
    /// The sweeps that stores run all the time.
    Compare {
        store: usize,
        peer: usize,
    },
}

impl State {
    fn store(&mut self, store: usize, image: Image) {
        if image.version > self.stores[store].version {
            self.stores[store] = image;
        }
    }

    /// The owner, unless it is waiting for a cut to reach a quorum.
    fn usable(&self) -> Option<Owner> {
        self.owner.filter(|owner| owner.writing.is_none_or(|(image, _)| !image.is_cut))
    }

    fn commits_in(&self, row: Row) -> Commits {
        match row {
            Row::Here(commits) => commits,
            Row::Moved(piece) => self.pieces[piece],
        }
    }

    fn install(&mut self, commit: Commits, always_dirties: bool) -> Option<()> {
        let owner = self.owner.as_mut()?;
        match &mut owner.page.row {
            Row::Here(commits) => {
                owner.is_dirty |= always_dirties || *commits & commit == 0;
                *commits |= commit;
            }
            Row::Moved(piece) => {
                self.pieces[*piece] |= commit;
                self.linked.get_or_insert(*piece);
            }
        }
        Some(())
    }
}

impl Ghosts {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn start_write(&self, state: &mut State, is_cut: bool) -> Option<()> {
        let owner = state.owner.as_mut()?;
        let epoch = if self.has(Safeguard::EpochInVersion) { state.era } else { 0 };
        owner.page = Image { version: (epoch, owner.page.version.1 + 1), is_cut, ..owner.page };
        (owner.is_dirty, owner.writing) = (is_cut, Some((owner.page, [false; STORES])));
        state.writes += 1;
        Some(())
    }

    fn load(&self, state: &mut State, missed_store: usize) -> Option<()> {
        let asked = (0..STORES).filter(|&store| store != missed_store);
        let page =
            asked.clone().map(|store| state.stores[store]).max_by_key(|image| image.version)?;
        asked.for_each(|store| state.store(store, page));
        state.owner =
            Some(Owner { page, is_dirty: page.is_cut, has_written: false, writing: None });
        if page.is_cut && page.version.0 < state.era && self.has(Safeguard::RepeatCut) {
            self.start_write(state, true)?;
        }
        Some(())
    }
}

impl Model for Ghosts {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            stores: [Image { version: (0, 0), row: Row::Here(0), is_cut: false }; STORES],
            pieces: Vec::new(),
            linked: None,
            era: 0,
            owner: None,
            unreplayed: 0,
            committed: 0,
            logged: 0,
            writes: 0,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for store in 0..STORES {
            actions.extend((0..STORES).map(|peer| Action::Compare { store, peer }));
            match state.owner {
                None => actions.push(Action::Load { missed_store: store }),
                Some(Owner { writing: Some(_), .. }) => actions.push(Action::Reach(store)),
                Some(_) => {}
            }
        }
        if state.era + 1 < self.eras {
            actions.extend([Action::Die, Action::AnotherDies]);
        }
        let is_clean = state.owner.is_none_or(|owner| !owner.is_dirty && owner.writing.is_none());
        if is_clean {
            actions.push(Action::Evict);
        }
        // The write that follows a cut takes no change, and so holds no log back.
        let has_moved = state.usable().is_some_and(|owner| matches!(owner.page.row, Row::Moved(_)));
        if state.unreplayed == 0 && (is_clean || has_moved) {
            actions.push(Action::Trim);
        }
        let Some(owner) = state.usable() else { return };
        let commits = (0..self.commits).map(|position| 1 << position);
        actions.extend(commits.filter(|commit| state.unreplayed & commit != 0).map(Action::Replay));
        if state.unreplayed == 0 && state.committed.count_ones() < self.commits.into() {
            actions.push(Action::Commit);
        }
        if owner.writing.is_none() && state.writes < self.writes {
            actions.extend(owner.is_dirty.then_some(Action::StartWrite));
            actions.extend(matches!(owner.page.row, Row::Here(_)).then_some(Action::StartSplit));
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match action {
            Action::Load { missed_store } => self.load(&mut state, missed_store)?,
            Action::Replay(commit) => {
                state.unreplayed &= !commit;
                let may_have_ghost = !state.owner?.has_written;
                state.install(commit, may_have_ghost && self.has(Safeguard::ReplayDirties))?;
            }
            Action::Commit => {
                let commit = state.committed + 1;
                (state.committed, state.logged) = (state.committed | commit, state.logged | commit);
                state.install(commit, true)?;
            }
            Action::StartWrite => self.start_write(&mut state, false)?,
            Action::StartSplit => {
                let row = std::mem::replace(
                    &mut state.owner.as_mut()?.page.row,
                    Row::Moved(state.pieces.len()),
                );
                state.pieces.push(state.commits_in(row));
                self.start_write(&mut state, true)?;
            }
            Action::Reach(store) => {
                let owner = state.owner.as_mut()?;
                let (image, mut acknowledged) = owner.writing?;
                acknowledged[store] = true;
                let is_done = acknowledged.iter().filter(|&&has| has).count() >= QUORUM;
                owner.writing = (!is_done).then_some((image, acknowledged));
                owner.has_written |= is_done;
                state.store(store, image);
            }
            Action::Trim => state.logged = 0,
            Action::Evict => state.owner = None,
            Action::Die => {
                (state.era, state.owner, state.unreplayed) = (state.era + 1, None, state.logged)
            }
            Action::AnotherDies => (state.era, state.unreplayed) = (state.era + 1, state.logged),
            Action::Compare { store, peer } => state.store(store, before.stores[peer]),
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("an owner that has replayed has every commit", |_, state: &State| {
                let served = state.usable().filter(|_| state.unreplayed == 0);
                served.is_none_or(|owner| state.commits_in(owner.page.row) == state.committed)
            }),
            Property::always("the row never lives in two pages", |_, state: &State| {
                let both = state.usable().zip(state.linked);
                both.is_none_or(|(owner, piece)| owner.page.row == Row::Moved(piece))
            }),
            Property::sometimes("three stores have three versions", |_, state: &State| {
                let [first, second, third] = state.stores.map(|image| image.version.0);
                first < second && second < third
            }),
        ]
    }
}
