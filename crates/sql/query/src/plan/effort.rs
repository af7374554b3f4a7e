//! Bounds the planner's time and memory.

use std::cell::{Cell, OnceCell};

use tidepool_types::{Result, SqlError};

/// Parts that are planned in several ways multiply each other's time. So after this many plans, each gets only one.
const MOST_TRIED_PLANS: usize = 20_000;

#[derive(Default)]
pub struct Effort {
    plans: Cell<usize>,
    interrupt: OnceCell<SqlError>,
}

impl Effort {
    /// Counts a plan, unless the statement has been interrupted. What is planned from then on is only thrown away.
    pub fn may_go_on(&self) -> bool {
        self.plans.set(self.plans.get() + 1);
        if let Err(error) = tidepool_types::check_interrupt() {
            self.interrupt.get_or_init(|| error);
        }
        self.interrupt.get().is_none()
    }

    pub fn may_try_more(&self) -> bool {
        self.plans.get() < MOST_TRIED_PLANS
    }

    pub fn outcome(&self) -> Result<()> {
        self.interrupt.get().cloned().map_or_else(tidepool_types::check_interrupt, Err)
    }
}
