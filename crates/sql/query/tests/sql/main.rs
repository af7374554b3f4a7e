//! Statements run against the in-memory engine.

mod allocations;
mod connection;
mod equivalence;
mod fragments;
mod limits;
mod operators;
mod reads;
mod scripts;
