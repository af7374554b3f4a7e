//! The protocol and sessions, over the engine in memory.

mod after_commits;
mod beside_ddl;
mod chains;
mod domain_parameters;
mod drains;
mod encodings;
mod extended;
mod fuzz;
mod inputs;
mod kept_memory;
mod limits;
mod login;
mod mirror;
mod newer_clients;
mod panics;
mod portals;
mod query_strings;
mod reruns;
mod resets;
mod scenarios;
mod server;
mod sessions;
mod trips;
mod turnstile;
mod unknown_outcomes;
mod vanishing;
