//! The shipped stores and lease keepers on simulated disks, with a watchdog for Raft.

mod consensus;
mod disk;
mod faults;
mod growth;
mod host;
mod stores;

pub use self::consensus::Consensus;
pub use self::faults::StoreFault;
pub use self::growth::add_stores;
pub use self::host::FullHost;
pub use self::stores::{StoreEvent, StoreProcess};
