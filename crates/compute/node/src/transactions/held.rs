//! What a transaction's node knows of each lock that it holds: enough to take it again.

use tidepool_base::planted;
use tidepool_cache::Location;
use tidepool_protocol::{LockMode, Premise};

/// All of one transaction's grants on one key.
pub struct Held {
    pub location: Location,
    /// One bit for each mode.
    modes: u8,

    /// Each is a [`Premise::Allows`].
    reservations: Vec<Premise>,
}

impl Held {
    pub fn at(location: Location) -> Held {
        Held { location, modes: 0, reservations: Vec::new() }
    }

    pub fn add(&mut self, mode: LockMode, premise: Premise, location: Location) {
        self.location = location;

        match premise {
            reservation @ Premise::Allows { .. } => self.reservations.push(reservation),
            _ => self.modes |= 1 << mode as u8,
        }
    }

    pub fn is_deferred(&self) -> bool {
        self.reservations.iter().any(|it| matches!(it, Premise::Allows { is_exclusive: false, .. }))
    }

    pub fn is_for_deleting(&self) -> bool {
        self.modes & 1 << LockMode::Delete as u8 != 0
    }

    /// Puts `kept` in the place of the grants that are stronger.
    pub fn weaken(&mut self, kept: LockMode) {
        if self.grants().any(|(mode, _)| mode > kept) {
            self.modes |= 1 << kept as u8;
        }
        self.modes &= (2 << kept as u8) - 1;
        if !kept.writes() {
            self.reservations.clear();
        }
    }

    pub fn grants(&self) -> impl Iterator<Item = (LockMode, Premise)> {
        let locks = LockMode::ALL.into_iter().filter(|&mode| self.modes & 1 << mode as u8 != 0);
        let reservations = self.reservations.iter().map(|it| (LockMode::NoKeyUpdate, it.clone()));

        let reservations = reservations.filter(|_| !planted!(survivor_forgets_reservations));
        locks.map(|mode| (mode, Premise::Any)).chain(reservations)
    }
}
