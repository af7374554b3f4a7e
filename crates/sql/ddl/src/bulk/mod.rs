//! Writing more than a transaction can hold: loads, index builds and rewrites. See README.md.

mod building;
mod filler;
mod loader;
mod online;
mod parents;
mod rebuild;
mod reverse;
mod rows;
mod run;
mod sorter;
mod stretch;

pub use building::build_share;
pub use filler::{GENTLE_COMMIT_BYTES, Runs, insertion, whole_row};
pub use loader::{Loaded, Loader};
pub use parents::Parents;
pub use rebuild::{Conversion, contains_nulls, violated_by_some_row};
pub use reverse::{lacks_reverse_tree, needs_reverse_tree};
pub use rows::{DealtRows, TableRows, TreeRows};
