//! What nodes say to each other, and how it arrives once and in order.

pub(crate) mod channel;
pub(crate) mod message;
