//! The protocol and sessions, over the engine in memory.

mod chains;
mod extended;
mod fuzz;
mod inputs;
mod limits;
mod login;
mod mirror;
mod panics;
mod portals;
mod scenarios;
mod server;
mod sessions;
