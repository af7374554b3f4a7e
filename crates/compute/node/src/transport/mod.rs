//! What shards say to each other, and how it arrives once and in order.
//!
//! A shard collects a round's messages (`outgoing`), and hands them to its node's [`switch::Switch`].
//! That puts them into a sibling's `mailbox`, or as a `section` into the `channel` to another node,
//! whose switch posts them. What all of a node's shards have to say is `merge`d into one message.
//!
//! **Invariant.** A shard handles the messages of another in the order in which they were sent,
//! broadcasts included, and it knows the view of each message's epoch. It misses some only if one of
//! the two is no longer a member, and then it misses all later ones too.

pub(crate) mod channel;
pub(crate) mod layout;
pub(crate) mod mailbox;
pub(crate) mod merge;
pub(crate) mod message;
pub(crate) mod outgoing;
pub(crate) mod section;
mod stopwatch;
pub(crate) mod switch;
pub(crate) mod time_of_day;
