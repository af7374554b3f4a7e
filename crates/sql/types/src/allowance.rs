//! A limit on expressions that are evaluated where they can neither yield nor be cancelled.

use std::time::Duration;

use tidepool_txn::Instant;

use crate::{Result, Value, sql_error};

/// A function's time may grow with the product of its arguments' sizes, as LIKE's does. A call
/// can't be stopped once it has begun, so one that could take a millisecond is not begun.
const MAX_ARGUMENT_BYTES: usize = 64 << 10;
const TRIFLING_BYTES: usize = 2 * size_of::<Value>();
const MAX_PRODUCT_OF_SIZES: usize = 1 << 20;

#[derive(Clone, Copy)]
pub struct Allowance {
    deadline: Instant,
}

impl Allowance {
    pub fn starting_now(time: Duration) -> Allowance {
        Allowance { deadline: Instant::now() + time }
    }

    /// Fails unless there is time left, and a call with these arguments is sure to be short.
    pub fn admit(&self, arguments: &[Value]) -> Result<()> {
        let (mut total, mut largest) = (0, 0);
        for bytes in arguments.iter().map(Value::size_bytes) {
            (total, largest) = (total + bytes, bytes.max(largest));
        }
        let is_short =
            total <= MAX_ARGUMENT_BYTES && largest * (total - largest) <= MAX_PRODUCT_OF_SIZES;
        // Reading the clock takes as long as such a call. The caller asks, with no arguments, now and then.
        let is_trifle = (1..=TRIFLING_BYTES).contains(&total);
        match is_trifle || is_short && Instant::now() < self.deadline {
            true => Ok(()),
            false => Err(sql_error!(PROGRAM_LIMIT_EXCEEDED, "the expression takes too long")),
        }
    }
}
