//! Whose turn it is among those who share the background's slice.
//!
//! There is a queue for each [`Task`], and the queues take turns. So however many reports run, they hold up
//! neither a login, nor the COMMIT of a long transaction, nor a statement that has been told to stop.

use std::cell::{Cell, OnceCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use tidepool_txn::Interrupt;

use super::LONG_WORK;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Task {
    Login,
    /// One that is no part of a storm.
    LoginAhead,
    ShortRequest,
    LongRequest,
}

const TASKS: usize = Task::LongRequest as usize + 1;
/// More than a login takes, unless its client sends a byte at a time.
const LOGIN_STEPS: u32 = 32;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Turn {
    #[default]
    Unasked,
    Awaited,
    Given,
}

/// What the background knows of a connection.
#[derive(Default)]
pub(super) struct Sharer {
    pub turn: Cell<Turn>,
    /// How long its present request has computed.
    pub worked: Cell<Duration>,
    /// Once it has logged in.
    pub interrupt: OnceCell<Arc<Interrupt>>,
    pub goes_ahead: bool,
    pub login_steps: Cell<u32>,
}

impl Sharer {
    fn task(&self) -> Task {
        match self.interrupt.get() {
            None if self.goes_ahead => Task::LoginAhead,
            None => Task::Login,
            Some(it) if self.worked.get() < LONG_WORK || it.check().is_err() => Task::ShortRequest,
            Some(_) => Task::LongRequest,
        }
    }
}

#[derive(Default)]
pub(super) struct Background {
    queues: [VecDeque<(Rc<Sharer>, Waker)>; TASKS],
    last_queue: usize,
}

impl Background {
    pub fn is_empty(&self) -> bool {
        self.queues.iter().all(VecDeque::is_empty)
    }

    pub fn waiting_logins(&self) -> usize {
        self.queues[Task::Login as usize].len()
    }

    pub fn join(&mut self, sharer: Rc<Sharer>, waker: Waker) {
        sharer.turn.set(Turn::Awaited);
        let queue = &mut self.queues[sharer.task() as usize];
        // If each step went to the end of a storm's queue, all its logins would time out half done.
        let is_under_way = (1..LOGIN_STEPS).contains(&sharer.login_steps.get());
        match sharer.task() == Task::Login && is_under_way {
            true => queue.push_front((sharer, waker)),
            false => queue.push_back((sharer, waker)),
        }
    }

    pub fn give_turn(&mut self) {
        let mut in_turn = (1..=TASKS).map(|step| (self.last_queue + step) % TASKS);
        let next = in_turn.find_map(|queue| Some((queue, self.queues[queue].pop_front()?)));
        if let Some((queue, (sharer, waker))) = next {
            self.last_queue = queue;
            sharer.turn.set(Turn::Given);
            waker.wake();
        }
    }

    /// Moves up those that have been interrupted while they waited.
    pub fn review(&mut self) {
        let [.., short, long] = &mut self.queues;
        long.retain(|waiter| {
            let stays = waiter.0.task() == Task::LongRequest;
            short.extend((!stays).then(|| waiter.clone()));
            stays
        });
    }
}

#[cfg(test)]
mod tests {
    use tidepool_txn::EngineError;

    use super::*;

    #[test]
    fn reports_hold_up_no_login_or_commit_or_timeout_and_still_have_their_turns() {
        let mut background = Background::default();
        let mut join = |worked: Option<Duration>| {
            let interrupt =
                worked.map_or_else(OnceCell::new, |_| Arc::<Interrupt>::default().into());
            let worked = worked.unwrap_or_default().into();
            let sharer = Rc::new(Sharer { worked, interrupt, ..Sharer::default() });
            background.join(sharer.clone(), Waker::noop().clone());
            sharer
        };
        let reports = [Some(LONG_WORK); 300].map(&mut join);
        let (login, commit) = (join(None), join(Some(Duration::ZERO)));
        reports[200].interrupt.get().unwrap().raise(EngineError::StatementTimeout);
        background.review();
        (0..4).for_each(|_| background.give_turn());
        for served in [&login, &commit, &reports[200], &reports[0]] {
            assert!(served.turn.get() == Turn::Given);
        }
    }

    #[test]
    fn a_storm_holds_up_no_login_that_goes_ahead() {
        let mut background = Background::default();
        let mut join = |goes_ahead| {
            let sharer = Rc::new(Sharer { goes_ahead, ..Sharer::default() });
            background.join(sharer.clone(), Waker::noop().clone());
            sharer
        };
        let (storm, operator) = ([false; 300].map(&mut join), join(true));
        (0..2).for_each(|_| background.give_turn());
        assert!([&operator, &storm[0]].iter().all(|it| it.turn.get() == Turn::Given));
    }

    #[test]
    fn a_login_that_has_begun_is_finished_first_unless_it_drags_on() {
        let mut background = Background::default();
        let [new, begun, dragging] = [0, 1, LOGIN_STEPS].map(|steps| {
            let sharer = Rc::new(Sharer { login_steps: steps.into(), ..Sharer::default() });
            background.join(sharer.clone(), Waker::noop().clone());
            sharer
        });
        for next in [begun, new, dragging] {
            background.give_turn();
            assert!(next.turn.get() == Turn::Given);
        }
    }
}
