//! Members, leases and epochs. `README.md` has the argument for why they are safe.
//!
//! - [`State`] is what consensus replicates: who is a member, in which epoch.
//! - A [`Keeper`] runs beside each copy of it. Each grants its part of the leases, and the leader's proposes changes.
//! - A [`LeaseClient`] runs in each node, and joins, renews and follows the state.
//!
//! Nothing here does I/O or reads a clock, and nothing depends on which consensus is used.

mod accusations;
mod appeals;
mod client;
mod death;
mod demotion;
mod electorate;
mod grants;
mod keeper;
mod lease;
mod message;
mod probation;
mod probes;
mod ration;
mod reports;
mod silence;
mod standalone;
mod state;
mod succession;
mod suspicion;
pub mod timing;

pub use client::{LeaseClient, LeaseEvent};
pub use death::Death;
pub use electorate::{Electorate, ProcessId};
pub use keeper::{Caller, Keeper, KeeperOutput, LeaseReport};
pub use message::{is_condemnation, wants_relay};
pub use probation::ProbationReport;
pub use probes::Probe;
pub use reports::{Observations, PeerReport, Strain};
pub use standalone::Standalone;
pub use state::{Application, Changes, Command, Identity, Proposal, State, Term};

/// The control plane's voters, until there is a map that names them.
pub fn voters(stores: usize) -> impl Iterator<Item = tidepool_base::StoreId> + Clone {
    (0..stores.min(3) as u16).map(tidepool_base::StoreId)
}
