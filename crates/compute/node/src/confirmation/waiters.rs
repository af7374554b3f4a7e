//! The answers of one thread that wait for a confirmation, across its shard's lives.

use std::collections::VecDeque;
use std::task::{Poll, Waker};

use tidepool_base::{Moment, mark, planted};
use tidepool_protocol::{Arrivals, EngineError};

use crate::live::LiveShard;
use crate::standing::{EVICTED, NO_LEASE};

#[derive(Default)]
pub struct Waiters {
    /// In order of their last times.
    queue: VecDeque<(Arrivals, Waker)>,
    last_life: PastLife,
    /// When the lives before that stopped answering.
    earlier_served_until: Moment,
}

#[derive(Default)]
struct PastLife {
    served_until: Moment,
    confirmed: Moment,
}

impl Waiters {
    /// `None` while answers that were made between those times must wait.
    #[inline]
    pub fn judge(
        &self,
        live: Option<&LiveShard>,
        Arrivals { first, last }: Arrivals,
    ) -> Option<Result<(), EngineError>> {
        // That a later life is confirmed says nothing of what an earlier one has read.
        if first < self.last_life.served_until && !planted!(next_life_confirms) {
            let is_good = first >= self.earlier_served_until && last < self.last_life.confirmed;
            mark!(answer_is_withdrawn, !is_good);
            return Some(is_good.then_some(()).ok_or(EngineError::NotServing(EVICTED)));
        }
        // A shard that has had no lease since the input came has only refused.
        let Some(live) = live.filter(|it| first < it.lease_until()) else { return Some(Ok(())) };
        if last < live.switch().confirmations.confirmed() || planted!(answer_without_confirmation) {
            Some(Ok(()))
        } else {
            live.has_given_up_on_lease().then_some(Err(EngineError::NotServing(NO_LEASE)))
        }
    }

    /// See [`tidepool_protocol::Engine::poll_confirmation`]. Call [`Self::poll_woken`] afterwards.
    pub fn poll(
        &mut self,
        live: Option<&mut LiveShard>,
        now: Moment,
        arrivals: Arrivals,
        waker: &Waker,
    ) -> Poll<Result<(), EngineError>> {
        if let Some(outcome) = self.judge(live.as_deref(), arrivals) {
            return Poll::Ready(outcome);
        }
        let live = live.expect("only a live shard makes an answer wait");
        live.switch().confirmations.want(arrivals.last);
        live.seek_confirmation(now);
        let place = self.queue.partition_point(|(it, _)| it.last <= arrivals.last);
        self.queue.insert(place, (arrivals, waker.clone()));
        Poll::Pending
    }

    /// One whose wait is over. It may have news after any call on the shard.
    #[inline]
    pub fn poll_woken(&mut self, live: Option<&LiveShard>) -> Option<Waker> {
        if self.queue.is_empty() { None } else { self.judge_first(live) }
    }

    fn judge_first(&mut self, live: Option<&LiveShard>) -> Option<Waker> {
        let (arrivals, _) = self.queue.front()?;
        let announce = |arrival| {
            live.inspect(|it| it.switch().confirmations.await_in(it.index(), arrival));
        };
        if self.judge(live, *arrivals).is_none() {
            announce(Some(arrivals.last));
            self.judge(live, *arrivals)?.ok();
        }
        if self.queue.len() == 1 {
            announce(None);
        }
        self.queue.pop_front().map(|(_, waker)| waker)
    }

    pub fn end_life(&mut self, live: &LiveShard, now: Moment) {
        // An answer may have been vouched for at the very time at which its request came.
        let served_until = live.lease_until().min(now + std::time::Duration::from_nanos(1));
        let ended = PastLife { served_until, confirmed: live.switch().confirmations.confirmed() };
        if served_until > Moment::ZERO {
            self.earlier_served_until = std::mem::replace(&mut self.last_life, ended).served_until;
        }
    }
}
