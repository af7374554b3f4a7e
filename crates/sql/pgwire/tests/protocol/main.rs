//! The protocol and sessions, over the engine in memory.

mod chains;
mod extended;
mod fuzz;
mod limits;
mod login;
mod mirror;
mod panics;
mod scenarios;
mod server;
