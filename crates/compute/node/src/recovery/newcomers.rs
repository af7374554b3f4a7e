//! A view that only adds or demotes members waits until one of them is ready for it.
//!
//! Entering closes a shard until all have entered. A new node must first start its shards and make its links, and a slow one must get its turn. So the others
//! work on in the old epoch until a message of the new one comes, which is normally that node's at the first barrier. That is as
//! safe as a view that is slow to arrive: no epoch opens until every member has entered it.

use std::time::Duration;

use tidepool_base::control::{Member, View};
use tidepool_base::{Epoch, Incarnation, Moment};

use crate::standing::Standing;

/// Then they enter anyway, so that a node which can't be heard is complained of.
const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct PostponedView(Option<(View, Moment)>);

impl PostponedView {
    /// Returns the view if it is to be entered now.
    pub fn consider(
        &mut self,
        me: Incarnation,
        view: View,
        standing: &Standing,
        now: Moment,
    ) -> Option<View> {
        if self.0.as_ref().is_some_and(|(known, _)| known.epoch >= view.epoch) {
            return None;
        }
        let since = self.0.take().map_or(now, |(_, since)| since);
        let is_later = view.era == standing.view.era && view.epoch > standing.view.epoch;
        if !is_later || !standing.is_open() || !awaits_others(&standing.view, &view, me) {
            return Some(view);
        }
        self.0 = Some((view, since));
        None
    }

    /// For a message of this epoch, to a shard that has `entered` that one.
    #[inline]
    pub fn take_for(&mut self, epoch: Epoch, entered: Epoch) -> Option<View> {
        self.0.take_if(|_| epoch > entered).map(|(view, _)| view)
    }

    pub fn take_if_overdue(&mut self, now: Moment) -> Option<View> {
        self.0.take_if(|(_, since)| now - *since >= PATIENCE).map(|(view, _)| view)
    }
}

fn awaits_others(old: &View, new: &View, me: Incarnation) -> bool {
    let pairs = || old.members.iter().zip(&new.members);
    let is_demotion = |(was, is): (&Member, &Member)| was.is_staying() && is.is_demoted();
    let may_wait = |(was, is): (&Member, &Member)| {
        let is_another = !is.shards().any(|it| it == me);
        let is_restoration = was.is_demoted() && is.is_staying();
        was == is
            || was.incarnation == is.incarnation
                && (is_restoration || is_demotion((was, is)) && is_another)
    };
    new.members.len() >= old.members.len()
        && (new.members.len() > old.members.len() || pairs().any(is_demotion))
        && pairs().all(may_wait)
}
