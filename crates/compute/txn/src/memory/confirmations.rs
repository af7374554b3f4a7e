//! Confirmations that come at once, unless a test holds them up.

use std::task::{Poll, Waker};

use tidepool_base::Moment;

use super::MemoryEngine;
use crate::{Arrivals, EngineError};

#[derive(Default)]
pub(super) struct Confirmations {
    /// It moves only by being read.
    clock: u64,
    /// While they are held up.
    waiters: Option<Vec<Waker>>,
    evicted_at: Moment,
    confirmed_until: Option<Moment>,
    /// While reads are held up.
    pub readers: Option<Vec<Waker>>,
}

impl Confirmations {
    pub fn read_clock(&mut self) -> Moment {
        self.clock += 1;
        Moment::from_nanos(self.clock)
    }

    pub fn poll(&mut self, arrivals: Arrivals, waker: &Waker) -> Poll<Result<(), EngineError>> {
        if let Some(waiters) = &mut self.waiters {
            waiters.push(waker.clone());
            Poll::Pending
        } else if arrivals.first < self.evicted_at
            || self.confirmed_until.is_some_and(|it| arrivals.last > it)
        {
            Poll::Ready(Err(EngineError::NotServing("it was evicted from the cluster")))
        } else {
            Poll::Ready(Ok(()))
        }
    }
}

impl MemoryEngine {
    pub fn hold_confirmations(&self) {
        self.0.borrow_mut().confirmations.waiters.get_or_insert_default();
    }

    /// If the node `was_evicted`, the input so far gets none.
    pub fn release_confirmations(&self, was_evicted: bool) {
        let confirmations = &mut self.0.borrow_mut().confirmations;
        if was_evicted {
            confirmations.evicted_at = confirmations.read_clock();
        }
        confirmations.waiters.take().into_iter().flatten().for_each(Waker::wake);
    }

    /// As if the node were frozen and evicted now.
    pub fn confirm_nothing_later(&self) {
        let confirmations = &mut self.0.borrow_mut().confirmations;
        confirmations.confirmed_until = Some(confirmations.read_clock());
    }

    /// As if the rows were on a distant node.
    pub fn hold_reads(&self) {
        self.0.borrow_mut().confirmations.readers.get_or_insert_default();
    }

    pub fn is_read_held(&self) -> bool {
        self.0.borrow().confirmations.readers.as_ref().is_some_and(|it| !it.is_empty())
    }

    pub fn release_reads(&self) {
        let readers = self.0.borrow_mut().confirmations.readers.take();
        readers.into_iter().flatten().for_each(Waker::wake);
    }

    pub fn is_confirmation_awaited(&self) -> bool {
        self.0.borrow().confirmations.waiters.as_ref().is_some_and(|it| !it.is_empty())
    }
}
