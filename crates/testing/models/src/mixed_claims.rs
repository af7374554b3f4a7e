//! One row that some writers add to before they draw an id, and others after.
//!
//! All of them share it. Whoever has drawn under the row must have a higher id than all who committed there before. The model has only
//! the comparisons that keep this, and none of the holds that make refusals rare. One counter gives ids, ranks and timestamps.

use stateright::{Model, Property};

const WRITERS: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Safeguard {
    /// What was asked for beside a lock counts only if it is later than the row's last install.
    HeedTheFloor,
    /// A reservation that is granted beside a claim draws again.
    DrawAgainIfMixed,
    /// A claim that is granted beside a reservation is numbered when it comes for its timestamp.
    NumberMixedClaims,
    /// A commit that has a rank names the rows that it only claims.
    NameClaims,
}

pub struct MixedClaims {
    pub without: Option<Safeguard>,
    /// How far the counter goes.
    pub numbers: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Kind {
    /// It reserves the row beside its draw.
    Ranked,
    /// It draws with no rank, and claims the row beside its timestamp.
    Claimer,
    /// The same, but it has drawn under some other row.
    RankedClaimer,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Stage {
    Asking,
    Holding { is_mixed: bool },
    Committed,
    Refused,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Writer {
    kind: Kind,
    stage: Stage,
    id: Option<u8>,
    stamp: Option<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    writers: [Writer; WRITERS],
    counter: u8,
    written_at: u8,
    /// The newest rank that the coordinator has stamped on the row, or that has claimed it.
    newest_rank: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Draw(usize),
    Grant(usize),
    Stamp(usize),
    Install(usize),
}

impl Writer {
    fn has_row(&self) -> bool {
        matches!(self.stage, Stage::Holding { .. })
    }
}

impl MixedClaims {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn grant(&self, state: &State, mut own: Writer) -> Option<Writer> {
        let is_ranked = own.kind == Kind::Ranked;
        (own.stage == Stage::Asking && (is_ranked || own.id.is_some())).then_some(())?;
        let is_unlike = |it: &Writer| it.has_row() && (it.kind == Kind::Ranked) != is_ranked;
        let is_mixed = state.writers.iter().any(is_unlike);
        let (early, is_void) = match own.kind {
            Kind::Ranked => (&mut own.id, self.has(Safeguard::DrawAgainIfMixed)),
            Kind::Claimer => (&mut own.stamp, true),
            Kind::RankedClaimer => (&mut own.stamp, false),
        };
        let floor = if self.has(Safeguard::HeedTheFloor) { state.written_at } else { 0 };
        early.take_if(|it| *it <= floor || is_mixed && is_void);
        Some(Writer { stage: Stage::Holding { is_mixed }, ..own })
    }

    fn stamp(&self, state: &mut State, mut own: Writer) -> Option<Writer> {
        let may_be_early = own.kind != Kind::Ranked && own.stage == Stage::Asking;
        let id = own.id.filter(|_| own.stamp.is_none() && (own.has_row() || may_be_early))?;
        state.counter += 1;
        let rank = match own.kind {
            Kind::Ranked if state.newest_rank > id => {
                return Some(Writer { stage: Stage::Refused, ..own });
            }
            Kind::Ranked => id,
            Kind::RankedClaimer if self.has(Safeguard::NameClaims) => id,
            Kind::Claimer
                if own.stage == (Stage::Holding { is_mixed: true })
                    && self.has(Safeguard::NumberMixedClaims) =>
            {
                state.counter
            }
            _ => 0,
        };
        (state.newest_rank, own.stamp) = (state.newest_rank.max(rank), Some(state.counter));
        Some(own)
    }
}

impl Model for MixedClaims {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let start = |kinds: [Kind; WRITERS]| State {
            writers: kinds.map(|kind| Writer { kind, stage: Stage::Asking, id: None, stamp: None }),
            counter: 0,
            written_at: 0,
            newest_rank: 0,
        };
        crate::triples(&[Kind::Ranked, Kind::Claimer, Kind::RankedClaimer]).map(start).collect()
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend((0..WRITERS).flat_map(|it| [Draw(it), Grant(it), Stamp(it), Install(it)]));
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        use Action::*;
        let (Draw(it) | Grant(it) | Stamp(it) | Install(it)) = action;
        let (mut state, own) = (before.clone(), before.writers[it]);
        state.writers[it] = match action {
            Draw(_) => {
                own.id.is_none().then(|| state.counter += 1)?;
                Writer { id: Some(state.counter), ..own }
            }
            Grant(_) => self.grant(before, own)?,
            Stamp(_) => self.stamp(&mut state, own)?,
            Install(_) => {
                state.written_at = state.written_at.max(own.stamp.filter(|_| own.has_row())?);
                Writer { stage: Stage::Committed, ..own }
            }
        };
        (state.counter <= self.numbers).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("an id under the row is above all before it", |_, state: &State| {
                let committed = || state.writers.iter().filter(|it| it.stage == Stage::Committed);
                committed().filter(|it| it.kind == Kind::Ranked).all(|own| {
                    committed().all(|other| other.stamp >= own.stamp || other.id < own.id)
                })
            }),
            Property::sometimes("all three kinds have the row at once", |_, state: &State| {
                let [one, two, three] = state.writers.map(|it| it.kind);
                let are_unlike = one != two && two != three && one != three;
                are_unlike && state.writers.iter().all(|it| it.has_row() && it.stamp.is_some())
            }),
        ]
    }
}
