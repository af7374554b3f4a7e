//! The way to the archive, which may be narrow. Files of rows go through a [`Window`], which leaves the segments room.

use std::cell::Cell;
use std::time::Duration;

use tokio::sync::Semaphore;
use tokio::time::Instant;

/// While files of rows are stored this quickly, more may go at once. At twice this, fewer.
const QUICK: Duration = Duration::from_secs(2);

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
