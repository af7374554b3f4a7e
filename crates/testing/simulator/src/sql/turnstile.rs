//! Admission control as a connection meets it. Simulated threads are never short of time, so this holds transactions
//! back at random. Timeouts, evictions and clients that hang up then find them in the queue.

use std::cell::RefCell;
use std::pin::Pin;
use std::task::{Context, Poll};

use tidepool_base::mark;
use tidepool_pgwire::Turnstile;
use tokio::time::{Sleep, sleep};

use crate::random::Random;

pub struct Fickle {
    random: RefCell<Random>,
    wait: RefCell<Option<Pin<Box<Sleep>>>>,
}

impl Fickle {
    pub fn new(seed: [u8; 32]) -> Fickle {
        let seed = u64::from_le_bytes(*seed.first_chunk().expect("it is long enough"));
        Fickle { random: Random::new(seed).into(), wait: RefCell::default() }
    }
}

impl Turnstile for Fickle {
    fn try_enter(&self) -> bool {
        let random = &mut *self.random.borrow_mut();
        let queues = random.percent(3);
        mark!(transaction_waits_for_admission, queues);
        self.wait.replace(queues.then(|| Box::pin(sleep(random.millis(1..=300)))));
        !queues
    }

    fn poll_turn(&self, context: &mut Context<'_>) -> Poll<()> {
        self.wait.borrow_mut().as_mut().expect("it is in the queue").as_mut().poll(context)
    }

    fn leave(&self) {
        self.wait.take();
    }
}
