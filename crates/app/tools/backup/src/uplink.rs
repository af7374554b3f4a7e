//! The way to the archive, which may be narrow, or broken for a while.
//!
//! Segments wait in a [`Backlog`] until they are stored, so the cluster need not keep its logs through
//! an outage. Files of rows go through a [`Window`], which leaves the segments room on a slow link.

use std::cell::Cell;
use std::collections::VecDeque;
use std::time::Duration;

use tidepool_base::Timestamp;
use tokio::sync::{Semaphore, watch};
use tokio::time::Instant;

use crate::archive::Sealed;

/// While files of rows are stored this quickly, more may go at once. At twice this, fewer.
const QUICK: Duration = Duration::from_secs(2);

/// A segment that has been read, and is not stored yet.
#[derive(Clone)]
pub(crate) struct Unstored {
    pub file: Sealed,
    pub through: Timestamp,
    pub time: jiff::Timestamp,
}

#[derive(Default)]
struct Queue {
    segments: VecDeque<Unstored>,
    bytes: usize,
    is_closed: bool,
}

/// Segments in order. The first stays while it is being stored.
#[derive(Default)]
pub(crate) struct Backlog(watch::Sender<Queue>);

impl Backlog {
    pub fn push(&self, segment: Unstored) {
        self.0.send_modify(|queue| {
            queue.bytes += segment.file.size_bytes();
            queue.segments.push_back(segment);
        });
    }

    /// No more will be pushed.
    pub fn close(&self) {
        self.0.send_modify(|queue| queue.is_closed = true);
    }

    /// `None` once it is closed and empty.
    pub async fn first(&self) -> Option<Unstored> {
        self.wait_for(|queue| queue.is_closed || !queue.segments.is_empty()).await;
        self.0.borrow().segments.front().cloned()
    }

    pub fn remove_first(&self) {
        self.0.send_modify(|queue| {
            queue.bytes -= queue.segments.pop_front().map_or(0, |it| it.file.size_bytes());
        });
    }

    pub fn size_bytes(&self) -> usize {
        self.0.borrow().bytes
    }

    pub async fn shrunk_to(&self, bytes: usize) {
        self.wait_for(|queue| queue.bytes <= bytes).await;
    }

    async fn wait_for(&self, holds: impl FnMut(&Queue) -> bool) {
        self.0.subscribe().wait_for(holds).await.expect("the sender is here");
    }
}

/// How many files of rows may be on their way. TCP shares a link evenly among connections, so beside
/// fifty of them a segment would get a fiftieth.
pub(crate) struct Window {
    places: Semaphore,
    size: Cell<usize>,
}

impl Window {
    pub fn new() -> Window {
        Window { places: Semaphore::new(1), size: Cell::new(1) }
    }

    pub async fn pass<T>(&self, upload: impl Future<Output = T>) -> T {
        let place = self.places.acquire().await.expect("it is never closed");
        let (began, outcome) = (Instant::now(), upload.await);
        if began.elapsed() < QUICK && self.places.available_permits() == 0 {
            self.size.update(|size| size + 1);
            self.places.add_permits(1);
        } else if began.elapsed() > 2 * QUICK && self.size.get() > 1 {
            self.size.update(|size| size - 1);
            place.forget();
        }
        outcome
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The size that a window settles at, if each file has a link to itself for `alone`.
    async fn settled_size(alone: Duration) -> usize {
        let (window, link) = (Window::new(), tokio::sync::Mutex::new(()));
        let upload = async || {
            let _turn = link.lock().await;
            tokio::time::sleep(alone).await;
        };
        futures_util::future::join_all((0..500).map(|_| window.pass(upload()))).await;
        window.size.get()
    }

    #[tokio::test(start_paused = true)]
    async fn few_files_go_at_once_on_a_slow_link_and_many_on_a_fast_one() {
        assert_eq!(settled_size(Duration::from_secs(3)).await, 1);
        assert!(settled_size(Duration::from_secs(1)).await <= 6);
        assert!(settled_size(Duration::from_millis(10)).await >= 48);
    }
}
