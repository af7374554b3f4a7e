//! Keeping a node within its memory.
//!
//! What was freed is given back from here, or the allocator would stop a shard for milliseconds to do so. That happens
//! seldom while the node is busy, since it breaks up huge pages, and at once when the process is well beyond its cache.
//!
//! The rest is the last defence against the kernel's killing the node. The cache, a statement's rows and a transaction's writes each have a bound, but not their sum
//! over thousands of connections, and not all that an expression may build. Counting every
//! allocation would tax each transfer. So the process watches its own size, and when that is too
//! large and still rising it stops the transactions that have run long enough to be the cause.
//! Before that, it tells the sessions to keep no more than their share (`session/src/memory.rs`).

use std::fs::File;
use std::num::NonZeroUsize;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidepool_pgwire::{ClientOptions, Shortage};

use super::allowance::allowed_bytes;
use super::pace::BUSY;
use super::state::Process;
use crate::NodeOptions;

const WATCH_INTERVAL: Duration = Duration::from_millis(50);
/// How long freed memory is kept by a calm node, and by a busy one.
const KEPT_FOR: [Duration; 2] = [Duration::from_secs(3), Duration::from_secs(30)];
/// No ordinary transaction takes this long, and none grows large in less.
const LONG_TRANSACTION: Duration = Duration::from_millis(100);
/// The allocator keeps what was freed for a while, so only growth counts.
const GROWTH_BYTES: usize = 16 << 20;
const ROOM_FOR_CLIENTS_BYTES: usize = 4 << 30;
/// What it takes to receive one of the longest.
const LONGEST_MESSAGE_MIB: usize = 64;
/// A node should need no more than twice this besides its cache.
const USUAL_OVERHEAD_BYTES: usize = 128 << 20;

fn limit_bytes(options: &NodeOptions) -> usize {
    if let Some(mib) = options.memory_mib {
        return mib.get().saturating_mul(1 << 20);
    }
    let cache_bytes = options.cache_mib.get().saturating_mul(1 << 20);
    cache_bytes
        .saturating_add(cache_bytes / 2 + ROOM_FOR_CLIENTS_BYTES)
        .min(allowed_bytes() / 5 * 4)
}

/// Lowers `--memory-mib` and `--cache-mib` where the kernel would kill the node first.
pub(super) fn fit(options: &mut NodeOptions) {
    let allowed_mib = allowed_bytes() >> 20;
    let (memory_mib, cache_mib) = fitted(allowed_mib, options.memory_mib, options.cache_mib);
    if memory_mib != options.memory_mib {
        tracing::warn!(
            allowed_mib,
            "ignoring --memory-mib, which is more than this process may have"
        );
    }
    if cache_mib != options.cache_mib {
        tracing::warn!(
            allowed_mib,
            cache_mib,
            "the cache is smaller than --cache-mib, which would not fit"
        );
    }
    (options.memory_mib, options.cache_mib) = (memory_mib, cache_mib);
}

fn fitted(
    allowed_mib: usize,
    memory_mib: Option<NonZeroUsize>,
    cache_mib: NonZeroUsize,
) -> (Option<NonZeroUsize>, NonZeroUsize) {
    let memory_mib = memory_mib.filter(|it| it.get() <= allowed_mib);
    let usable_mib = memory_mib.map_or(0, NonZeroUsize::get).max(allowed_mib / 5 * 4);
    let rest_mib = ((2 * USUAL_OVERHEAD_BYTES) >> 20).clamp(usable_mib / 8, usable_mib / 2);
    let most_mib = NonZeroUsize::new(usable_mib - rest_mib).unwrap_or(NonZeroUsize::MIN);
    (memory_mib, cache_mib.min(most_mib))
}

/// What the limit leaves beside the cache.
pub(super) fn room_bytes(options: &NodeOptions) -> usize {
    let limit_bytes = limit_bytes(options);
    limit_bytes.saturating_sub(options.cache_mib.get().saturating_mul(1 << 20)).max(limit_bytes / 4)
}

/// Touches the memory that the shards' first steps will take, which the allocator then has at hand. The kernel needs
/// milliseconds for each thread's, and once the node has joined, others would wait for that.
pub(super) fn warm_up(threads: usize) {
    const BYTES_PER_THREAD: usize = 4 << 20;
    std::hint::black_box(vec![vec![1u8; BYTES_PER_THREAD]; threads]);
}

/// For the definitions of all databases, which each thread may keep as the rows of system views.
pub(super) fn catalog_bytes(options: &NodeOptions, threads: usize) -> usize {
    room_bytes(options) / 3 / threads
}

/// Messages that have half arrived belong to no statement, so nothing that the guard does frees them.
pub(super) fn client_options(options: &NodeOptions) -> ClientOptions {
    let most_mib = ((room_bytes(options) / 2) >> 20).max(LONGEST_MESSAGE_MIB);
    let input_memory_mib = options.clients.input_memory_mib.min(most_mib);
    ClientOptions { input_memory_mib, ..options.clients.clone() }
}

pub(super) struct Guard {
    /// It stays open, since there may be no descriptor to spare when it matters most.
    statm: File,
    limit_bytes: usize,
    room_bytes: usize,
    usual_bytes: usize,
}

/// Tells when a size is beyond a threshold, and again whenever it has grown further.
struct Tripwire {
    threshold_bytes: usize,
    tolerated_bytes: usize,
}

impl Guard {
    pub fn new(options: &NodeOptions) -> std::io::Result<Guard> {
        let cache_bytes = options.cache_mib.get().saturating_mul(1 << 20);
        Ok(Guard {
            statm: File::open("/proc/self/statm")?,
            limit_bytes: limit_bytes(options),
            room_bytes: room_bytes(options),
            usual_bytes: cache_bytes.saturating_add(USUAL_OVERHEAD_BYTES),
        })
    }

    pub async fn keep_watch(self, process: Arc<Process>) {
        let mut near = Tripwire::at(self.limit_bytes - self.room_bytes / 4);
        let mut over = Tripwire::at(self.limit_bytes);
        let (sessions, mut given_back) = (process.clients.sessions(), Instant::now());
        // The allocator's own timer then never runs out.
        crate::keep_freed_memory_for(2 * KEPT_FOR[1]);
        loop {
            tokio::time::sleep(WATCH_INTERVAL).await;
            let Some(bytes) = self.resident_bytes() else { continue };
            let is_busy = process.hubs.iter().any(|hub| hub.vitals.load.lock().ran > BUSY);
            let is_due = given_back.elapsed() > KEPT_FOR[usize::from(is_busy)];
            if is_due || bytes > self.usual_bytes.min(near.threshold_bytes) {
                mimalloc::collect(true);
                given_back = Instant::now();
                process.prefault.forget();
            } else if is_busy {
                process.prefault.touch(2 + process.hubs.len() / 8);
            }
            sessions.set_shortage((bytes > near.threshold_bytes).then(|| Shortage {
                share_bytes: self.room_bytes / 8 / sessions.count().max(1),
                is_severe: bytes > self.limit_bytes,
            }));
            if near.is_tripped_by(bytes) {
                sessions.drop_cached_plans();
            }
            if over.is_tripped_by(bytes) {
                let stopped = sessions.stop_for_memory(LONG_TRANSACTION);
                let mib = bytes >> 20;
                tracing::warn!(mib, stopped, "over --memory-mib: stopping long transactions");
            }
        }
    }

    fn resident_bytes(&self) -> Option<usize> {
        let mut line = [0; 128];
        let length = self.statm.read_at(&mut line, 0).ok()?;
        let pages = str::from_utf8(&line[..length]).ok()?.split(' ').nth(1)?;
        Some(pages.parse::<usize>().ok()? * rustix::param::page_size())
    }
}

impl Tripwire {
    fn at(threshold_bytes: usize) -> Tripwire {
        Tripwire { threshold_bytes, tolerated_bytes: threshold_bytes }
    }

    fn is_tripped_by(&mut self, bytes: usize) -> bool {
        let (is_tripped, next) = (bytes > self.tolerated_bytes, bytes + GROWTH_BYTES);
        self.tolerated_bytes = if is_tripped {
            next
        } else {
            self.tolerated_bytes.min(next).max(self.threshold_bytes)
        };
        is_tripped
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_would_not_fit_is_lowered() {
        let fit = |allowed, memory, cache| {
            let (memory, cache) =
                fitted(allowed, NonZeroUsize::new(memory), NonZeroUsize::new(cache).unwrap());
            (memory.map_or(0, NonZeroUsize::get), cache.get())
        };
        assert_eq!(fit(50_000, 0, 32_768), (0, 32_768));
        assert_eq!(fit(10_000, 0, 32_768), (0, 7_000));
        assert_eq!(fit(10_000, 20_000, 32_768), (0, 7_000));
        assert_eq!(fit(10_000, 9_600, 8_192), (9_600, 8_192));
        assert_eq!(fit(1_000, 0, 1_024), (0, 544));
        assert_eq!(fit(0, 0, 1_024), (0, 1));
    }
}
