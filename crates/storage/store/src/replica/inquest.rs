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
use tidepool_store_client::protocol::PageCopy;

use super::Replica;
use super::catch_up::Step;
use super::share::Share;
use crate::contents::Cursor;
use crate::peer::{Answer, Question};
use crate::record::Doubts;

#[derive(Default)]
pub(super) struct Inquest {
    /// `None` in a boot that was inherited, and with it the losses of another store.
    pub losses_at_boot: Option<u64>,
    next: Cursor,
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
    pub fn at_boot(losses: Option<u64>) -> Inquest {
        Inquest { losses_at_boot: losses, ..Inquest::default() }
    }

    /// A peer sends no bytes for a version that the asker names, nor for an older one.
    pub fn question(&self) -> Option<Question> {
        let pages = self.cases.iter().map(|case| (case.page, Some(case.lost)));
        (!self.cases.is_empty()).then(|| Question::FetchPages(pages.collect()))
    }

    pub fn hear(&mut self, doubts: Doubts, answer: Answer) {
        // A peer that may have forgotten the write proves nothing by not having it.
        let mut copies = match answer {
            Answer::Pages(copies) if !doubts.any() => copies.into_iter(),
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

impl Share {
    pub fn plan_inquest(&self, replica: &Replica) -> Vec<Step> {
        let is_due =
            replica.contents.has_losses_in(self.slice) && self.missed_seat(replica).is_none();
        // In a handover the only other copy may be the former holder's.
        let inquiries = self.peers().map(|(_, peer)| peer).chain(self.former()).map(Step::Inquire);
        let steps = [Step::OpenInquest].into_iter().chain(inquiries).chain([Step::CloseInquest]);
        steps.filter(|_| is_due).collect()
    }

    pub fn open_inquest(&mut self, replica: &mut Replica) {
        let inquest = &mut self.catch_up.inquest;
        let lost =
            replica.contents.next_lost_pages(&mut replica.journal, self.slice, &mut inquest.next);
        inquest.cases =
            lost.into_iter().map(|(page, lost)| Case { page, lost, remains: None }).collect();
    }

    /// Returns false if the share must boot first.
    pub fn close_inquest(&mut self, replica: &mut Replica) -> bool {
        let inquest = &mut self.catch_up.inquest;
        let cases = std::mem::take(&mut inquest.cases);
        if !cases.is_empty() && inquest.losses_at_boot != Some(replica.contents.losses()) {
            tracing::warn!(pages = cases.len(), "no peer has these lost writes; booting in place");
            return false;
        }
        for Case { page, lost, remains } in cases {
            tracing::info!(%page, "the lost write was never acknowledged");
            replica.contents.lower_loss(&mut replica.journal, page, lost, remains);
        }
        true
    }
}
