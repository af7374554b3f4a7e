//! A limit on the transactions that run at once.

/// A transaction stops counting after so many reviews. It may be waiting for its client, for a lock or for the
/// clock, and any of those may in turn be waiting for a transaction that is still in the queue.
pub(super) const COUNTED_REVIEWS: usize = 20;

pub(super) struct Window {
    pub limit: f64,
    running: u32,
    /// By the review after which they began, in a ring.
    begun: [u32; COUNTED_REVIEWS],
    reviews: usize,
}

/// A transaction's place in a window.
#[derive(Clone, Copy)]
pub(super) struct Place(usize);

impl Window {
    pub fn new(limit: f64) -> Window {
        Window { limit, running: 0, begun: [0; COUNTED_REVIEWS], reviews: 0 }
    }

    pub fn running(&self) -> f64 {
        self.running.into()
    }

    pub fn enter(&mut self) -> Place {
        self.running += 1;
        self.begun[self.reviews % COUNTED_REVIEWS] += 1;
        Place(self.reviews)
    }

    pub fn leave(&mut self, Place(review): Place) {
        if self.reviews - review < COUNTED_REVIEWS {
            self.running -= 1;
            self.begun[review % COUNTED_REVIEWS] -= 1;
        }
    }

    pub fn note_review(&mut self) {
        self.reviews += 1;
        self.running -= std::mem::take(&mut self.begun[self.reviews % COUNTED_REVIEWS]);
    }
}
