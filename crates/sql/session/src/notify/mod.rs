//! LISTEN and NOTIFY, across nodes.
//!
//! A notification must arrive if its transaction commits, even if that node dies a moment later,
//! and never otherwise. So it is a row, which the same commit writes.
//!
//! - A node on which someone listens has an [`Inbox`]: a range of a reserved tree, which it reads
//!   every few milliseconds and empties.
//! - Another reserved tree lists, for each channel, the inboxes that want it. Threads cache that
//!   list as they do the catalog, so NOTIFY costs no message while no one listens.
//! - A commit that notifies enters the channel's table lock and then looks at the list. The commit
//!   of a node's first LISTEN closes that table lock and adds to the list. So of the two, either
//!   the notifier sees the listener, or it has committed before the LISTEN has.
//! - LISTEN is no write to its client, so it must work on full disks. The node then *owes* the
//!   entry, and says so by holding a lock until it has written it. Meanwhile no notifier trusts the list.
//!
//! Each read of an inbox is at a snapshot, and hands its rows out in the order of their commits' timestamps. So all
//! listeners hear one order. Commits that share a timestamp go by their keys, which begin with a snapshot that
//! was taken once all locks were held and all predecessors in a chain had committed.

pub(crate) mod inbox;
pub(crate) mod listeners;
mod pending;

pub use inbox::Notification;
pub(crate) use pending::{Action, Notifications};
