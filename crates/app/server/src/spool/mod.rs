//! The spool: the commits that some place of backups lacks, kept by the cluster itself.
//!
//! Each place has a *cursor*, in one row. While its backup keeps up, that reads the logs, and nothing is copied. When it falls
//! behind, the scribe moves the logs' entries into *reels*, trees that are dropped whole (`node/spool/`).
//!
//! **Invariant:** every commit above a cursor is in a reel if it is at or below [`Spool::through`], and in a log otherwise.
//! No log is trimmed above [`Spool::floor`], which never falls. So whoever has read the logs above some timestamp, and then
//! finds the floor no higher, has missed nothing. `testing/models/src/spool.rs` checks that.

mod batch;
mod cursors;

pub(crate) use self::batch::Packed;
pub use self::batch::{Sighting, Tick, take_sightings};
pub use self::cursors::{Amendment, Cursor, Spool, Terms};

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_release_is_understood() {
        tidepool_fuzz::recorded::<Spool>("spool");
        tidepool_fuzz::recorded::<batch::Header>("spool-batches");
        tidepool_fuzz::recorded::<Tick>("spool-ticks");
    }
}
