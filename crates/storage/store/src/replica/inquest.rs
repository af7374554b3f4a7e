//! Giving up the note of a lost page, when the lost version was never acknowledged.
//!
//! A write may reach only store A before its node dies, and A's disk may then spoil it. No peer can
//! mend that, so A would call the page lost for ever, and be of no use for it when a peer is down.
//!
//! So A asks both peers how far they know the page. If neither has reached the lost version, it
//! lowers its note to the higher of their answers, which a sweep then mends as usual.
//!
//! That is safe only if A's acknowledgment can no longer make a quorum: the write may still be on
//! its way to a peer. A boot voids it, and each question tells the peer of that boot. So the
//! answers count only if A has booted since its last loss. If it has not, it boots in place.

use tidepool_base::PageId;
use tidepool_base::storage::PageVersion;
use tidepool_store_client::Spread;
use tidepool_store_client::protocol::PageCopy;

use super::Replica;
use super::catch_up::Step;
use crate::peer::{Answer, Question};
use crate::record::Standing;

#[derive(Default)]
pub(super) struct Inquest {
    losses_at_boot: u64,
    /// As of its opening. None in a move, when a peer may lack a page that has yet to get there.
    spread: Option<Spread>,
    /// The lost pages for which no peer has vouched so far.
    cases: Vec<Case>,
}

struct Case {
    page: PageId,
    lost: PageVersion,
    /// The highest version that a peer has named.
    remains: Option<PageVersion>,
}

impl Inquest {
    pub fn at_boot(losses: u64) -> Inquest {
        Inquest { losses_at_boot: losses, ..Inquest::default() }
    }

    /// A peer sends no bytes for a version that the asker names, nor for an older one.
    pub fn question(&self) -> Option<Question> {
        let pages = self.cases.iter().map(|case| (case.page, Some(case.lost)));
        (!self.cases.is_empty()).then(|| Question::FetchPages(pages.collect()))
    }

    pub fn hear(&mut self, peer: &Standing, answer: Answer) {
        // A peer that may have forgotten the write proves nothing by not having it.
        let mut copies = match answer {
            Answer::Pages(copies) if !peer.has_lost_data && !peer.is_copy => copies.into_iter(),
            _ => Vec::new().into_iter(),
        };
        self.cases.retain_mut(|case| match copies.next() {
            Some(PageCopy::Absent) => true,
            Some(PageCopy::Held(version) | PageCopy::Lost(version)) => {
                case.remains = case.remains.max(Some(version));
                version < case.lost
            }
            _ => false,
        });
    }
}

impl Replica {
    pub(super) fn plan_inquest(&self) -> Vec<Step> {
        let is_due = self.contents.count().1 > 0 && self.missed_seat().is_none();
        let inquiries = self.config.layout.peers_of(self.config.me).map(Step::Inquire);
        let steps = [Step::OpenInquest].into_iter().chain(inquiries).chain([Step::CloseInquest]);
        steps.filter(|_| is_due).collect()
    }

    pub(super) fn open_inquest(&mut self) {
        let lost = self.contents.next_lost_pages(&mut self.journal).into_iter();
        let inquest = &mut self.catch_up.inquest;
        inquest.cases = lost.map(|(page, lost)| Case { page, lost, remains: None }).collect();
        inquest.spread = Some(self.standing.spread).filter(|it| it.newcomer().is_none());
    }

    /// Returns false if the replica must boot first.
    pub(super) fn close_inquest(&mut self) -> bool {
        let inquest = &mut self.catch_up.inquest;
        let cases = std::mem::take(&mut inquest.cases);
        if cases.is_empty() || inquest.spread != Some(self.standing.spread) {
            return true;
        } else if inquest.losses_at_boot != self.contents.losses() {
            tracing::warn!(pages = cases.len(), "no peer has these lost writes; booting in place");
            return false;
        }
        for Case { page, lost, remains } in cases {
            tracing::info!(%page, "the lost write was never acknowledged");
            self.contents.lower_loss(&mut self.journal, page, lost, remains);
        }
        true
    }
}
