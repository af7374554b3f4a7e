//! Which of a leaf's intents bear on an operation.

use smallvec::SmallVec;
use tidepool_base::KeyRange;
use tidepool_btree::{Intents, Pending};
use tidepool_protocol::Premise;
use tidepool_protocol::intent::{Uncommitted, WriterId};
use tidepool_protocol::prepared::Hold;

use crate::message::{Action, Operation, Sight};

/// The other writers whose commits would change its answer, or whose locks may be in its way.
pub fn writers_in_the_way(intents: &Intents, action: &Action) -> SmallVec<[WriterId; 2]> {
    let own = |shown: &Option<std::sync::Arc<Uncommitted>>| match shown.as_deref() {
        Some(&Uncommitted::Own { writer, .. }) => Some(writer),
        _ => None,
    };
    let (met, mode, own) = match action {
        Action::Read { key, uncommitted, .. } => (intents.at(key), None, own(uncommitted)),
        Action::Scan { range, uncommitted, .. } => (intents.within(range), None, own(uncommitted)),
        Action::ReadNewest { key } | Action::Glimpse { key, .. } => (intents.at(key), None, None),
        Action::Validate { range, .. } => (intents.within(range), None, None),
        Action::Sample { .. } => (intents.all(), None, None),
        // A gap with an intent in it is simply not vacant.
        Action::Lock { key, want, .. }
            if !want.is_blind() && !matches!(want.premise, Premise::Vacant { .. }) =>
        {
            (intents.at(key), Some(want.mode), want.writer)
        }
        Action::LockMany { keys, want } => {
            let (start, end) =
                (keys.first().cloned().unwrap_or_default(), keys.last().map(|it| it.successor()));
            (intents.within(&KeyRange { start, end }), Some(want.mode), want.writer)
        }
        // The terms of a reservation depend on the row, which may be a committed writer's intent still.
        Action::Pledge { key, holds, .. }
            if holds.iter().any(|it| matches!(it, Hold::Reservation { .. })) =>
        {
            (intents.at(key), None, None)
        }
        Action::LockFirst { range, mode, .. } => (intents.within(range), Some(*mode), None),
        _ => return SmallVec::new(),
    };
    let matters =
        |it: &&Pending| it.writes || mode.is_some_and(|mode| mode.conflicts_with(it.mode));
    let mut writers = SmallVec::new();
    for &Pending { writer, .. } in met.iter().filter(matters) {
        if Some(writer) != own && !writers.contains(&writer) {
            writers.push(writer);
        }
    }
    writers
}

/// The commits that it must see.
pub fn sight_of(operation: &Operation) -> Sight {
    match operation.action {
        Action::Read { snapshot, is_guess: false, .. }
        | Action::Scan { snapshot, is_guess: false, .. }
        | Action::Validate { through: snapshot, .. } => Sight::Through(snapshot),
        _ => Sight::StampedBefore(operation.transaction, operation.ticket),
    }
}
