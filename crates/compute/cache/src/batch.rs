//! How many operations are prepared together (`warming.rs`).

use smallvec::SmallVec;

/// About as many misses as a core keeps in flight, and few enough pages to stay in its first cache.
pub const BATCH: usize = 16;

pub type Batch<T> = SmallVec<[T; BATCH]>;
