//! Feeds scripts to a real session over the engine in memory. See `README.md`.

mod generate;
mod mutate;
mod neighbours;
mod play;
mod seeds;

pub use mutate::Mutator;
pub use play::play;
pub use seeds::{findings, seeds};
