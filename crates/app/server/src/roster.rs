//! What an [`crate::Operator`] knows of the cluster's members: whom to ask next, and whom not to wait for.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use tidepool_base::control::Member;
use tidepool_membership::State;
use tidepool_net::Secret;
use tokio::time::{Instant, sleep};

use crate::{ServerError, StoreBook};

/// How long a list of members is used, so that one which has come back gets its share again.
const LIST_LIFE: Duration = Duration::from_secs(10);
/// While an answer is overdue, the stores are asked this often whether its member is still one.
const EVICTION_POLL: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(crate) struct Roster {
    known: Mutex<Known>,
    /// When the stores were last asked about evictions. All who wait share one question.
    polled: tokio::sync::Mutex<Option<Instant>>,
}

#[derive(Default)]
struct Known {
    state: Option<State>,
    /// The shards to ask in turn. One that fails is dropped, and the list is refilled when empty.
    turns: VecDeque<Member>,
    listed: Option<Instant>,
}

impl Known {
    fn adopt(&mut self, state: State) {
        self.turns = self.state.insert(state).view.by_shard().members.into();
    }
}

impl Roster {
    pub fn adopt(&self, state: State) {
        self.known.lock().adopt(state);
    }

    /// At least one. Each call starts with another.
    pub async fn in_turn(
        &self,
        book: &StoreBook,
        secret: &Secret,
    ) -> Result<VecDeque<Member>, ServerError> {
        let is_due = {
            let Known { turns, listed, .. } = &mut *self.known.lock();
            listed.take_if(|it| it.elapsed() > LIST_LIFE).is_some() || turns.is_empty()
        };
        let news = if is_due { Some(book.recent_state(secret).await) } else { None };
        let known = &mut *self.known.lock();
        if let Some(news) = news {
            known.listed = Some(Instant::now());
            known.adopt(news?);
        }
        if known.turns.is_empty() {
            return Err(ServerError::Refused("no node has joined".into()));
        }
        let members = known.turns.clone();
        known.turns.rotate_left(1);
        Ok(members)
    }

    /// Until the list is refilled.
    pub fn pass_over(&self, has_failed: impl Fn(&Member) -> bool) {
        self.known.lock().turns.retain(|member| !has_failed(member));
    }

    /// Returns once it is known to be no member any more.
    pub async fn departure_of(&self, member: &Member, book: &StoreBook, secret: &Secret) {
        // A store that lags may not have heard of it yet.
        let has_left = |state: &State, member: &Member| {
            member.incarnation <= state.last_incarnation && state.view.has_left(member.incarnation)
        };
        while !self.known.lock().state.as_ref().is_some_and(|state| has_left(state, member)) {
            sleep(EVICTION_POLL).await;
            let mut polled = self.polled.lock().await;
            if polled.is_none_or(|it| it.elapsed() >= EVICTION_POLL) {
                *polled = Some(Instant::now());
                if let Ok(state) = book.recent_state(secret).await {
                    self.pass_over(|member| has_left(&state, member));
                    self.known.lock().state = Some(state);
                }
            }
        }
    }
}
