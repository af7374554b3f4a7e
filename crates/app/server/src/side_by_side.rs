//! Sharing plain computation among a few threads.

use std::num::NonZeroUsize;
use std::thread;

use parking_lot::Mutex;

/// More would only wait for whoever feeds them.
const MOST_THREADS: usize = 6;

/// Maps the items, and keeps their order. Each should be worth the start of a thread: a single one starts none.
pub fn side_by_side<Item: Send, Made: Send>(
    items: Vec<Item>,
    make: impl Fn(Item) -> Made + Sync,
) -> Vec<Made> {
    let threads = match items.len() {
        0 | 1 => 1,
        count => thread::available_parallelism().map_or(1, NonZeroUsize::get).min(count),
    };
    let (items, all) = (Mutex::new(items.into_iter().enumerate()), Mutex::new(Vec::new()));
    let work = || {
        for (index, item) in std::iter::from_fn(|| items.lock().next()) {
            let made = make(item);
            all.lock().push((index, made));
        }
    };
    thread::scope(|scope| {
        // If there is no thread to be had, the others do its share.
        (1..threads.min(MOST_THREADS))
            .for_each(|_| _ = thread::Builder::new().spawn_scoped(scope, work));
        work();
    });
    let mut all = all.into_inner();
    all.sort_unstable_by_key(|it| it.0);
    all.into_iter().map(|it| it.1).collect()
}
