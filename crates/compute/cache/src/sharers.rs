//! Who may hold a read right on a page: a copy of it, or a vacancy in its range (`queue.rs`).

use std::ops::Range;

use tidepool_base::Incarnation;

use crate::site::Site;

#[derive(Default)]
pub struct Sharers {
    /// During a revocation, those that have yet to answer.
    shards: Vec<Incarnation>,
    rights: Rights,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Rights {
    #[default]
    Any,
    Revoking(Revoked),
    /// No copy is left, and no grant is on its way. The page's keys may now pass to another page,
    /// together with the duty to revoke their vacancies.
    OnlyVacancies,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Revoked {
    /// Before a row can appear.
    All,
    /// Before the page's fences change, as it retires or absorbs a retired neighbour.
    Copies,
}

impl Sharers {
    /// Anyone may have a vacancy here, and no more.
    pub fn of_vacancies(everyone: &[Incarnation]) -> Sharers {
        Sharers { shards: everyone.to_vec(), rights: Rights::OnlyVacancies }
    }

    pub fn is_empty(&self) -> bool {
        self.shards.is_empty()
    }

    /// Whether there is anything to revoke, or to wait for, before such a change.
    pub fn hold(&self, revoked: Revoked) -> bool {
        !self.is_empty() && (revoked == Revoked::All || self.rights != Rights::OnlyVacancies)
    }

    pub fn may_have_copy(&self, node: Range<Incarnation>) -> bool {
        self.hold(Revoked::Copies) && self.shards.iter().any(|shard| node.contains(shard))
    }

    pub fn latest(&self) -> Option<Incarnation> {
        self.shards.last().copied()
    }

    pub fn is_revoking(&self) -> bool {
        matches!(self.rights, Rights::Revoking(_))
    }

    pub fn add(&mut self, shard: Incarnation) {
        assert!(!self.is_revoking());
        self.shards.retain(|&sharer| sharer != shard);
        self.shards.push(shard);
        self.rights = Rights::Any;
    }

    /// Returns whom to tell: no one, if a revocation is under way already.
    ///
    /// A shard that is not staying gave up its rights before the epoch opened (`epoch.rs`). It may be slow
    /// or gone, so the owner answers in its place.
    pub fn start_revoking(&mut self, site: &Site, revoked: Revoked) -> &[Incarnation] {
        assert!(site.is_open);
        if self.is_revoking() {
            return &[];
        }
        self.shards.retain(|&sharer| site.homes.is_staying(sharer));
        if self.shards.is_empty() {
            self.shards.push(site.me);
        }
        self.rights = Rights::Revoking(revoked);
        &self.shards
    }

    /// Takes in one answer, and says whether it was the last.
    pub fn note_revoked(&mut self, from: Incarnation, everyone: &[Incarnation]) -> bool {
        self.shards.retain(|&sharer| sharer != from);
        if !self.shards.is_empty() {
            return false;
        }
        *self = match self.rights {
            Rights::Revoking(Revoked::Copies) => Sharers::of_vacancies(everyone),
            _ => Sharers::default(),
        };
        true
    }
}
