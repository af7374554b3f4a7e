//! The events that a large transaction has spilled, in the order of their steps.
//!
//! Its blocks are stored by their first steps. A few overlap, so an event waits until no earlier one can be in a later block.

use std::collections::{BTreeMap, VecDeque};

use tidepool_base::{KeyRange, Row, TreeId};
use tidepool_txn::intent::{Step, Undone};
use tidepool_types::Result;

use super::Need;
use crate::Lsn;
use crate::event::{Descriptions, Event};
use crate::record::damaged;
use crate::segments::Spill;

pub(super) struct Playback {
    tree: TreeId,
    undone: Undone,
    blocks: VecDeque<Row>,
    /// Every event below this step has been unpacked.
    unpacked_below: Step,
    events: BTreeMap<Step, Event>,
    /// The step at which it is to pause, and the next event's position. Each takes one.
    stretch: Option<(Step, Lsn)>,
    is_starved: bool,
}

pub(super) enum Played {
    Event(Lsn, Event),
    Starved(Need),
}

impl Playback {
    pub fn new(tree: TreeId, undone: Undone) -> Playback {
        let (blocks, events) = Default::default();
        Playback {
            tree,
            undone,
            blocks,
            unpacked_below: 0,
            events,
            stretch: None,
            is_starved: false,
        }
    }

    pub fn play(&mut self, below: Step, position: Lsn) {
        self.stretch = Some((below, position));
    }

    pub fn is_starved(&self) -> bool {
        self.is_starved
    }

    /// The answer to [`Played::Starved`].
    pub fn supply(&mut self, blocks: Vec<Row>) {
        if blocks.is_empty() {
            self.unpacked_below = Step::MAX;
        }
        (self.blocks, self.is_starved) = (blocks.into(), false);
    }

    /// `None` while it pauses.
    pub fn next(&mut self) -> Result<Option<Played>> {
        while let Some((below, position)) = &mut self.stretch {
            let known_below = self.unpacked_below.min(*below);
            if let Some(first) = self.events.first_entry().filter(|it| *it.key() < known_below) {
                let own = std::mem::replace(position, Lsn(position.0 + 1));
                return Ok(Some(Played::Event(own, first.remove())));
            } else if known_below == *below {
                self.stretch = None;
            } else if let Some(block) = self.blocks.pop_front() {
                let mut events = Vec::new();
                Event::decode(&block, &mut Descriptions::default(), &mut events)?;
                self.unpacked_below = events.first().ok_or_else(damaged)?.step + 1;
                let standing = events.into_iter().filter(|it| !self.undone.contains(it.step));
                self.events.extend(standing.map(|event| (event.step, event)));
            } else {
                let start = Spill::block_key(self.unpacked_below);
                let need = Need::Blocks(self.tree, KeyRange { start, end: None });
                self.is_starved = true;
                return Ok(Some(Played::Starved(need)));
            }
        }
        Ok(None)
    }
}
