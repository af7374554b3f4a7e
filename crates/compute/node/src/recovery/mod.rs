//! A change of members: entering the new epoch, and redoing the logs after an eviction.

pub(crate) mod membership;
pub(crate) mod newcomers;
pub(crate) mod prepared;
pub(crate) mod relock;
pub(crate) mod replay;
pub mod starts;
