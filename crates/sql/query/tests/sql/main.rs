//! Statements run against the in-memory engine.

mod allocations;
mod connection;
mod duties;
mod equivalence;
mod fragments;
mod limits;
mod operators;
mod reads;
mod scripts;
