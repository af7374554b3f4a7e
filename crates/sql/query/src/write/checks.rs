//! [`Checks`]: a statement's queue of checks of keys, whose middle may be in a temporary file.

use std::collections::VecDeque;
use std::rc::Rc;

use tidepool_catalog::Obligation;
use tidepool_types::{Result, SqlError};

use crate::Host;
use crate::execute::{Budget, Extent};

/// A statement makes or spills its checks whenever it has this many, so that they don't fill its memory.
const CHECKS_AT_ONCE: usize = 4096;

#[derive(Default)]
pub(super) struct Checks {
    /// Read back from the file.
    oldest: Vec<Obligation>,
    spilled: VecDeque<Extent>,
    newest: Vec<Obligation>,
    file: Option<Rc<Budget>>,
    asked: usize,
    passed: usize,
}

impl Checks {
    pub fn push(&mut self, check: Obligation) {
        if self.newest.last() != Some(&check) {
            self.newest.push(check);
            self.asked += 1;
        }
    }

    /// How many there have been, with those that have passed.
    pub fn asked(&self) -> usize {
        self.asked
    }

    pub fn have_passed_through(&self, last: usize) -> bool {
        self.passed >= last.min(self.asked)
    }

    pub fn is_empty(&self) -> bool {
        self.passed == self.asked
    }

    pub fn are_many(&self) -> bool {
        self.newest.len() >= CHECKS_AT_ONCE
    }

    pub fn into_list(self) -> Vec<Obligation> {
        assert!(self.file.is_none(), "checks that are handed on are never spilled");
        self.newest
    }

    pub async fn spill(&mut self, host: &dyn Host) -> Result<()> {
        let new_file = || Budget::new(host.work_space().clone(), host.memory_limit_bytes());
        let bytes = postcard::to_stdvec(&self.newest).map_err(SqlError::internal)?;
        self.spilled.push_back(self.file.get_or_insert_with(new_file).write(bytes).await?);
        self.newest.clear();
        Ok(())
    }

    /// Makes them up to the statement's `last`, and keeps a batch in which one fails. Returns that violation, if it may be mended.
    pub async fn make_through(&mut self, host: &dyn Host, last: usize) -> Result<Option<SqlError>> {
        while !self.have_passed_through(last) {
            if self.oldest.is_empty()
                && let Some((file, extent)) = self.file.as_ref().zip(self.spilled.pop_front())
            {
                let bytes = Box::pin(file.read(extent)).await?;
                self.oldest = postcard::from_bytes(&bytes).map_err(SqlError::internal)?;
            }
            let next = if self.oldest.is_empty() { &mut self.newest } else { &mut self.oldest };
            let (session, count) = (host.catalog_session(), next.len().min(last - self.passed));
            assert!(count > 0, "a check that has not passed is in the queue");
            let violation =
                session.find_violation(host.transaction(), &next[..count], host.context()).await?;
            if violation.is_some() {
                return Ok(violation);
            }
            self.passed += next.drain(..count).len();
        }
        Ok(None)
    }
}
