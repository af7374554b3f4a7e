//! Ports that no other test on this machine will take, even while their process is down.

use std::fs::File;
use std::net::TcpListener;

use tidepool_local::Shape;

/// Below the ports that the system gives to outgoing connections.
const FIRST_PORT: u16 = 10_000;
const SLOTS: u16 = 60;
/// A cluster uses the start of five bands of 100 ports, so three clusters can interleave.
const MAX_NODES: u16 = 33;

/// Room for one cluster, held through a lock file until dropped.
pub struct Ports {
    pub first: u16,
    _lock: File,
}

impl Ports {
    pub fn reserve() -> Ports {
        let mut found = None;
        crate::eventually("a range of ports is free", || {
            found = Ports::try_slot(rand::random_range(0..SLOTS));
            found.is_some()
        });
        found.expect("the wait has ended")
    }

    fn try_slot(slot: u16) -> Option<Ports> {
        let first = FIRST_PORT + slot / 3 * 500 + slot % 3 * MAX_NODES;
        let path = std::env::temp_dir().join(format!("tidepool-test-ports-{first}.lock"));
        let lock = File::create(path).ok()?;
        lock.try_lock().ok()?;
        let shape = Shape { port: first, nodes: MAX_NODES, stores: MAX_NODES, ..Shape::default() };
        let free = shape.addresses().all(|address| TcpListener::bind(address).is_ok());
        free.then_some(Ports { first, _lock: lock })
    }
}
