//! The protocol and sessions, over the engine in memory.

mod extended;
mod fuzz;
mod limits;
mod login;
mod mirror;
mod panics;
mod scenarios;
mod server;
