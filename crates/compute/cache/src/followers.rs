//! Whether a hot row is for ranked sharers, or for a chain.
//!
//! The two can't overlap, and each change between them costs the row several round trips. A writer that must read the row can't rank,
//! but one that could rank can follow. So while many must read it, the row sends the others to its chain too.
//!
//! Those that it has sent there don't count as readers, or the chain would keep itself going.

use serde::{Deserialize, Serialize};
use tidepool_protocol::Premise;

use crate::message::Want;

/// The chain is chosen while more than one writer in this many needs it.
const WEIGHT_OF_READER: u16 = 64;
const LEAST_NEED: u16 = 2 * WEIGHT_OF_READER;
const MOST_NEED: u16 = 8 * WEIGHT_OF_READER;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct NeedForChain(u16);

impl NeedForChain {
    /// For each lock that arrives. Says whether it is a ranked one, and should follow instead.
    pub fn turns_away(&mut self, want: &Want) -> bool {
        if want.is_ranked || want.could_rank {
            self.0 = self.0.saturating_sub(1);
        } else if matches!(want.premise, Premise::Successor { forecast: Some(_), .. }) {
            self.0 = MOST_NEED.min(self.0 + WEIGHT_OF_READER);
        }
        want.is_ranked && self.0 > LEAST_NEED
    }
}
