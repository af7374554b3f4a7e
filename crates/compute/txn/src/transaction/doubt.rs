//! [`Doubt`]: how a statement remembers that a gamble has failed.

use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

/// Failures raise it, and each run takes one off. Threads that share it may lose an update, which only
/// makes for one gamble more or less.
#[derive(Debug, Default)]
pub struct Doubt(AtomicU8);

impl Doubt {
    /// Counts one run, and returns what it was before.
    #[inline]
    pub fn fade(&self) -> u8 {
        let doubt = self.0.load(Relaxed);
        if doubt > 0 {
            self.set(doubt - 1);
        }
        doubt
    }

    pub fn add(&self, more: u8) {
        if more > 0 {
            self.set(self.0.load(Relaxed).saturating_add(more));
        }
    }

    pub fn add_up_to(&self, more: u8, most: u8) {
        self.set(self.0.load(Relaxed).saturating_add(more).min(most));
    }

    pub fn set(&self, doubt: u8) {
        self.0.store(doubt, Relaxed);
    }
}

impl Clone for Doubt {
    fn clone(&self) -> Doubt {
        Doubt(self.0.load(Relaxed).into())
    }
}
