//! Keeping a node within its memory.
//!
//! The allocator holds on to what was freed for a few seconds, in which a bulk load frees hundreds of
//! megabytes. So once the process is well beyond its cache, that is given back at once.
//!
//! The rest is the last defence against the kernel's killing the node. The cache, a statement's rows and a transaction's writes each have a bound, but not their sum
//! over thousands of connections, and not all that an expression may build. Counting every
//! allocation would tax each transfer. So the process watches its own size, and when that is too
//! large and still rising it stops the transactions that have run long enough to be the cause.

use std::sync::Arc;
use std::time::Duration;

use tidepool_pgwire::Server;

use crate::NodeOptions;

const WATCH_INTERVAL: Duration = Duration::from_millis(50);
/// No ordinary transaction takes this long, and none grows large in less.
const LONG_TRANSACTION: Duration = Duration::from_millis(100);
/// The allocator keeps what was freed for a while, so only growth counts.
const GROWTH_BYTES: usize = 16 << 20;
const ROOM_FOR_CLIENTS_BYTES: usize = 4 << 30;
/// A node should need no more than twice this besides its cache.
const USUAL_OVERHEAD_BYTES: usize = 128 << 20;

fn limit_bytes(options: &NodeOptions) -> usize {
    if let Some(mib) = options.memory_mib {
        return mib.get().saturating_mul(1 << 20);
    }
    let cache_bytes = options.cache_mib.get().saturating_mul(1 << 20);
    let number_in = |path| std::fs::read_to_string(path).ok()?.trim().parse::<usize>().ok();
    let machine = rustix::system::sysinfo();
    let machine = machine.totalram as usize * machine.mem_unit as usize;
    let available = number_in("/sys/fs/cgroup/memory.max").unwrap_or(machine).min(machine);
    cache_bytes.saturating_add(cache_bytes / 2 + ROOM_FOR_CLIENTS_BYTES).min(available / 5 * 4)
}

pub(super) async fn keep_within(options: NodeOptions, clients: Arc<Server>) {
    let limit_bytes = limit_bytes(&options);
    let usual_bytes =
        options.cache_mib.get().saturating_mul(1 << 20).saturating_add(USUAL_OVERHEAD_BYTES);
    let mut tolerated_bytes = limit_bytes;
    while let Some(bytes) = resident_bytes() {
        if bytes > usual_bytes {
            mimalloc::collect(true);
        }
        if bytes > tolerated_bytes {
            let stopped = clients.sessions().stop_for_memory(LONG_TRANSACTION);
            tracing::warn!(
                mib = bytes >> 20,
                stopped,
                "over --memory-mib: stopping long transactions"
            );
            tolerated_bytes = bytes + GROWTH_BYTES;
        }
        tolerated_bytes = tolerated_bytes.min(bytes + GROWTH_BYTES).max(limit_bytes);
        tokio::time::sleep(WATCH_INTERVAL).await;
    }
}

fn resident_bytes() -> Option<usize> {
    let pages = std::fs::read_to_string("/proc/self/statm").ok()?;
    Some(pages.split(' ').nth(1)?.parse::<usize>().ok()? * rustix::param::page_size())
}
