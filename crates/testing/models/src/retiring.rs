//! A leaf is retired and its left neighbour absorbs it, while owners die in mid-write.
//!
//! Follows `compute/cache/src/{retire,detour}.rs` and `compute/btree/src/leaf.rs`. Each page has one key. Commits
//! insert and delete them, each commit has a log of its own, and operations come by any link.
//! The stores are as `ghosts.rs` shows them to be: a read finds the last write that reached a
//! quorum or any higher ghost, and later reads find nothing lower. Splits are left out.

use stateright::{Model, Property};

/// Of a page, and of the key that it starts with.
const LEFT: usize = 0;
const RIGHT: usize = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Safeguard {
    /// A retirement from an earlier era is written again before it is used.
    Repeat,
    /// So is a leaf without rows from an earlier era, since its retirement may be a ghost.
    Outrank,
    /// No operation passes a page until its retirement is on a quorum.
    AwaitQuorum,
    /// A leaf is retired only when all pages have saved all commits through its last deletion.
    AwaitSaving,
    /// The heir takes over that deletion's timestamp.
    InheritDeletion,
}

pub struct Retiring {
    pub without: Option<Safeguard>,
    pub eras: u8,
    pub commits: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Change {
    timestamp: u8,
    key: usize,
    is_insert: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Image {
    era: u8,
    /// The last change to each key, unless that is forgotten.
    rows: [Option<Change>; 2],
    forgotten: u8,
    is_retired: bool,
    has_absorbed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Cached {
    image: Image,
    /// The oldest change that is not known to be on a quorum.
    unsaved: Option<u8>,
    is_writing: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// For each page, the versions that a read may find, lowest first.
    stored: [Vec<Image>; 2],
    cached: [Option<Cached>; 2],
    era: u8,
    is_present: [bool; 2],
    logged: Vec<Change>,
    unreplayed: Vec<Change>,
    committed: u8,
    saved_through: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Load {
        page: usize,
        version: usize,
    },
    /// With the page that the link leads to.
    Commit {
        key: usize,
        by: usize,
    },
    Replay {
        position: usize,
        by: usize,
    },
    Absorb,
    Prune(usize),
    Write(usize),
    Retire,
    FinishWrite(usize),
    Evict(usize),
    Round,
    Trim(usize),
    Die,
}

impl State {
    fn start_write(&mut self, page: usize) -> Option<()> {
        let cached = self.cached[page].as_mut()?;
        // Nothing asks for the left page's era, and leaving it out saves states.
        (cached.image.era, cached.is_writing) = (if page == RIGHT { self.era } else { 0 }, true);
        self.stored[page].push(cached.image);
        Some(())
    }
}

impl Retiring {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    /// Here a page takes no change while it is written, which `handover.rs` allows for.
    fn usable(&self, state: &State, page: usize) -> Option<Image> {
        let cached = state.cached[page]?;
        let is_hasty = cached.image.is_retired && !self.has(Safeguard::AwaitQuorum);
        (!cached.is_writing || is_hasty).then_some(cached.image)
    }

    /// Where an operation on `key` runs if it is sent to the page `by`, unless it has to wait.
    fn place(&self, state: &State, key: usize, by: usize) -> Option<usize> {
        if by == LEFT && (key == LEFT || self.usable(state, LEFT)?.has_absorbed) {
            return self.usable(state, LEFT).map(|_| LEFT);
        }
        match self.usable(state, RIGHT)?.is_retired {
            true => self.usable(state, LEFT)?.has_absorbed.then_some(LEFT),
            false => Some(RIGHT),
        }
    }

    fn install(&self, state: &mut State, change: Change, by: usize) -> Option<()> {
        let Cached { image, unsaved, .. } =
            state.cached[self.place(state, change.key, by)?].as_mut()?;
        let row = &mut image.rows[change.key];
        if change.timestamp > row.map_or(image.forgotten, |last| last.timestamp) {
            *row = Some(change);
        }
        *unsaved = Some(unsaved.unwrap_or(u8::MAX).min(change.timestamp));
        Some(())
    }
}

impl Model for Retiring {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { stored: [vec![Image::default()], vec![Image::default()]], ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let is_open = state.unreplayed.is_empty();
        for page in [LEFT, RIGHT] {
            match state.cached[page] {
                None => actions.extend(
                    (0..state.stored[page].len()).map(|version| Action::Load { page, version }),
                ),
                Some(Cached { is_writing: true, .. }) => actions.push(Action::FinishWrite(page)),
                Some(Cached { unsaved, .. }) => {
                    actions.extend(unsaved.is_none().then_some(Action::Evict(page)));
                    actions.extend(unsaved.is_some().then_some(Action::Write(page)));
                    actions.extend(is_open.then_some(Action::Prune(page)));
                }
            }
            if is_open && state.committed < self.commits {
                actions.extend((page..=RIGHT).map(|key| Action::Commit { key, by: page }));
            }
            let replayable = state.unreplayed.iter().enumerate().filter(|(_, it)| it.key >= page);
            actions.extend(replayable.map(|(position, _)| Action::Replay { position, by: page }));
        }
        if is_open {
            actions.push(Action::Round);
            actions.extend((0..state.logged.len()).map(Action::Trim));
            actions.push(Action::Retire);
        }
        actions.push(Action::Absorb);
        actions.extend((state.era + 1 < self.eras).then_some(Action::Die));
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match action {
            Action::Load { page, version } => {
                state.stored[page].drain(..version);
                let image = state.stored[page][0];
                state.cached[page] = Some(Cached { image, unsaved: None, is_writing: false });
                let is_deserted = page == RIGHT && image.rows[RIGHT].is_none_or(|it| !it.is_insert);
                let rule = if image.is_retired { Safeguard::Repeat } else { Safeguard::Outrank };
                if is_deserted && image.era < state.era && self.has(rule) {
                    state.start_write(page)?;
                }
            }
            Action::Commit { key, by } => {
                (state.committed, state.is_present[key]) =
                    (state.committed + 1, !state.is_present[key]);
                let change =
                    Change { timestamp: state.committed, key, is_insert: state.is_present[key] };
                state.logged.push(change);
                self.install(&mut state, change, by)?;
            }
            Action::Replay { position, by } => {
                let change = state.unreplayed.remove(position);
                self.install(&mut state, change, by)?;
            }
            Action::Absorb => {
                let retired = self.usable(&state, RIGHT).filter(|it| it.is_retired)?;
                self.usable(&state, LEFT).filter(|it| !it.has_absorbed)?;
                let heir = state.cached[LEFT].as_mut()?;
                heir.image.has_absorbed = true;
                heir.unsaved.get_or_insert(u8::MAX);
                if self.has(Safeguard::InheritDeletion) {
                    heir.image.forgotten = heir.image.forgotten.max(retired.forgotten);
                }
            }
            Action::Prune(page) => {
                let Image { rows, forgotten, .. } = &mut state.cached[page].as_mut()?.image;
                for deletion in rows.iter_mut().filter_map(|row| row.take_if(|it| !it.is_insert)) {
                    *forgotten = deletion.timestamp.max(*forgotten);
                }
            }
            Action::Write(page) => state.start_write(page)?,
            Action::Retire => {
                let Cached { image, unsaved, is_writing } = state.cached[RIGHT].as_mut()?;
                let is_blank = image.rows == [None; 2] && unsaved.is_none() && !*is_writing;
                let is_saved =
                    image.forgotten <= state.saved_through || !self.has(Safeguard::AwaitSaving);
                (is_blank && is_saved && !image.is_retired).then(|| image.is_retired = true)?;
                state.start_write(RIGHT)?;
            }
            Action::FinishWrite(page) => {
                let cached = state.cached[page].as_mut()?;
                (cached.unsaved, cached.is_writing) = (None, false);
                state.stored[page] = vec![cached.image];
            }
            Action::Evict(page) => state.cached[page] = None,
            Action::Round => {
                let marks = state.cached.iter().flatten().filter_map(|it| Some(it.unsaved? - 1));
                state.saved_through = marks.fold(state.committed, u8::min).max(state.saved_through);
            }
            Action::Trim(position) => {
                (state.logged.remove(position).timestamp <= state.saved_through).then_some(())?;
            }
            Action::Die => {
                (state.era, state.cached) = (state.era + 1, [None; 2]);
                state.unreplayed = state.logged.clone();
            }
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(
                "every link leads to the committed row",
                |model: &Self, state: &State| {
                    let finds = |(key, by)| {
                        let Some(page) = model.place(state, key, by) else { return true };
                        let row = state.cached[page].and_then(|it| it.image.rows[key]);
                        row.is_some_and(|last| last.is_insert) == state.is_present[key]
                    };
                    !state.unreplayed.is_empty()
                        || [(LEFT, LEFT), (RIGHT, LEFT), (RIGHT, RIGHT)].into_iter().all(finds)
                },
            ),
            Property::sometimes("a narrow ghost outranks a wide version", |_, state: &State| {
                state.stored[LEFT].windows(2).any(|two| two[0].has_absorbed && !two[1].has_absorbed)
            }),
        ]
    }
}
