//! Whether a hot row is for ranked sharers, or for a chain.
//!
//! The two can't overlap, and each change between them costs the row several round trips. A writer that must read the row can't rank,
//! but one that could rank can follow. So while many must read it, the row sends the others to its chain too.
//!
//! Those that it has sent there don't count as readers, or the chain would keep itself going. Nor do they on their other rows.
//! And the choice lapses a few rounds after the last reader, however slowly the row is served.

use serde::{Deserialize, Serialize};
use tidepool_protocol::Premise;

use crate::floor::Round;
use crate::message::Want;

/// The chain is chosen while more than one writer in this many needs it.
const WEIGHT_OF_READER: u16 = 64;
const LEAST_NEED: u16 = 2 * WEIGHT_OF_READER;
const MOST_NEED: u16 = 8 * WEIGHT_OF_READER;
/// A round takes a round trip or more, and a reader that comes back at once needs five.
const ROUNDS_OF_NEED: u32 = 6;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct NeedForChain {
    weight: u16,
    last_reader: Round,
}

impl NeedForChain {
    /// For each lock that arrives. Says whether it is a ranked one, and should follow instead.
    pub fn turns_away(&mut self, want: &Want, now: Round) -> bool {
        if now > self.last_reader.plus(ROUNDS_OF_NEED) {
            self.weight = 0;
        }
        if want.is_ranked || want.could_rank {
            self.weight = self.weight.saturating_sub(1);
        } else if matches!(want.premise, Premise::Successor { forecast: Some(_), .. }) {
            (self.weight, self.last_reader) = (MOST_NEED.min(self.weight + WEIGHT_OF_READER), now);
        }
        want.is_ranked && self.weight > LEAST_NEED
    }
}

#[cfg(test)]
mod tests {
    use tidepool_base::Increment;
    use tidepool_protocol::LockMode;

    use super::*;

    #[test]
    fn those_that_are_sent_to_the_chain_wear_its_need_down_within_one_round() {
        let (mut need, now) = (NeedForChain::default(), Round::default());
        let want = |premise| Want::new(LockMode::NoKeyUpdate, premise);
        let reader = want(Premise::successor(Some(Increment::default().into()), false));
        let sharer = Want { is_ranked: true, ..want(Premise::escrow(Increment::default())) };
        let follower = Want { could_rank: true, ..reader.clone() };
        assert!((0..4).all(|_| !need.turns_away(&reader, now)));
        let is_sent = |_: &u32| need.turns_away(&sharer, now) && !need.turns_away(&follower, now);
        assert_eq!((0..1000).take_while(is_sent).count(), 64);
    }
}
