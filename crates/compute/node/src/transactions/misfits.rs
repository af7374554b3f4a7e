//! What a request takes for granted about its transaction.
//!
//! A panic here would end the node. So all that SQL must have seen to is checked before a request starts, and a slip fails only its own transaction.

use tidepool_base::TreeId;
use tidepool_protocol::{Commit, Premise, Request, Write};

use crate::transactions::Transaction;

impl Transaction {
    /// Why the request can't start, if it can't.
    pub fn misfit_of(&self, request: &Request) -> Option<&'static str> {
        match request {
            Request::TakeTurns { draw: Some(_), .. } if self.ranking.is_active() => {
                Some("a transaction has asked for a second rank")
            }
            Request::Commit(commit) => self.misfit_of_commit(commit),
            _ => None,
        }
    }

    fn misfit_of_commit(&self, commit: &Commit) -> Option<&'static str> {
        let is_event = |write: &Write| write.row.tree == TreeId::EVENTS;
        let first_event = commit.writes.iter().position(is_event).unwrap_or(commit.writes.len());
        let (rows, events) = commit.writes.split_at(first_event);
        let mut held = rows.iter().filter(|write| matches!(write.claim, Premise::Held));
        // The end of a prepared transaction brings that one's locks along.
        let lacks_lock = |write: &Write| {
            commit.two_phase.is_none() && !self.held.has(&write.row)
                || self.held.lacks_turn(&write.row)
        };
        if !events.iter().all(is_event) {
            Some("a commit has a row among its events")
        } else if held.any(lacks_lock) {
            Some("a commit writes a row that its transaction does not hold")
        } else {
            None
        }
    }
}
