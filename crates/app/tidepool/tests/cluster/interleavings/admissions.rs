//! The differences from PostgreSQL that the manual or the known issues name.

use tidepool_testbed::repository;

use super::grammar::DEFINING;
use super::{Reaction, Sent};

/// A write to `children` may fire a trigger that does.
const INCREMENTING: [&str; 4] = ["SET n = n ", "pay(", "INTO children", "DELETE FROM children"];

/// A step that has come out differently.
pub struct Difference<'a> {
    pub ours: &'a Reaction,
    pub theirs: &'a Reaction,
    pub client: usize,
    pub sent: &'a [Sent; 3],
    /// Another client, which was waiting when this one's query came.
    pub waiter: Option<usize>,
    /// The setting `tidepool.increments`.
    pub increments: &'a str,
}

impl Difference<'_> {
    fn asks(&self, parts: &[&str]) -> bool {
        parts.iter().any(|part| self.sent[self.client].last.contains(part))
    }

    /// Whether it waits for a client that has sent one of these.
    fn waits_for(&self, parts: &[&str]) -> bool {
        let Reaction::Waits(blockers) = self.ours else { return false };
        blockers.iter().any(|&it| parts.iter().any(|part| self.sent[it].all.contains(part)))
    }

    fn others_have(&self, parts: &[&str]) -> bool {
        let others = (0..3).filter(|&it| it != self.client);
        others.into_iter().any(|it| parts.iter().any(|part| self.sent[it].all.contains(part)))
    }

    /// Those that only the wide grammar needs.
    pub fn further_admission(&self) -> Option<&'static str> {
        let skips = self.asks(&["SKIP LOCKED"]) && self.ours.says("SELECT 0");
        if self.theirs.says("ERROR 40001")
            && self.sent[self.client].all.contains("REPEATABLE READ")
            && (skips || self.ours.says("ERROR 55P03"))
        {
            return Some("NOWAIT gives 55P03 and SKIP LOCKED skips, where PostgreSQL gives 40001");
        }
        if let Some(waiter) = self.waiter
            && *self.ours == Reaction::Waits(vec![waiter])
            && self.asks(&["UPDATE parents"])
            && ["FROM parents", "FOR UPDATE"].iter().all(|it| self.sent[waiter].last.contains(it))
        {
            return Some("Waiters for a row keep their order");
        }
        let was_busy =
            self.theirs.waits() || self.theirs.says("ERROR 55P03") || self.asks(&["SKIP LOCKED"]);
        admission_of_fewer_locks(self.sent).filter(|_| was_busy && !self.ours.waits())
    }

    /// The words by which the manual admits to it, if it does.
    pub fn admission(&self) -> Option<&'static str> {
        let Difference { ours, theirs, .. } = *self;
        let own = &self.sent[self.client].all;
        let (updates, inserts) =
            (self.asks(&["UPDATE parents", "pay("]), self.asks(&["INSERT", "MERGE", "pay("]));
        let is_duplicate = |it: &Reaction| {
            ["ERROR 23505", "INSERT 0 0", "(23505)"].iter().any(|line| it.says(line))
        };
        let (defines, undoes) = (self.asks(&DEFINING), self.waits_for(&["SAVEPOINT", "pay("]));
        let waiter_has = |parts: &[&str]| {
            self.waiter.is_some_and(|it| parts.iter().any(|part| self.sent[it].last.contains(part)))
        };
        let admissions = [
            (
                "Any UPDATE waits for a row's writer before it checks constraints",
                updates && ours.waits() && (theirs.says("ERROR 23514") || theirs.says("(23514)")),
            ),
            (
                "An INSERT of an existing key waits for a holder of FOR NO KEY UPDATE",
                inserts
                    && is_duplicate(theirs)
                    && self.waits_for(&["NO KEY UPDATE", "DO UPDATE", "MERGE", "UPDATE parents"]),
            ),
            (
                "An INSERT with ON CONFLICT may wait for a writer of its other unique keys",
                self.asks(&["ON CONFLICT"])
                    && self.waits_for(&["DELETE FROM parents", "INTO parents", "UPDATE parents"]),
            ),
            (
                "An existing key is refused at once",
                theirs.waits() && is_duplicate(ours) && (inserts || self.asks(&["SET code"])),
            ),
            (
                "ROLLBACK TO gives up the locks on rows since the savepoint, but not those on tables",
                undoes && (defines || self.waits_for(&DEFINING)),
            ),
            (
                "FOR SHARE queues behind a writer that is waiting for the row",
                (self.asks(&["FOR SHARE"]) || self.asks(&["FETCH"]) && own.contains("FOR SHARE"))
                    && self.waiter.is_some()
                    && !ours.says("ERROR 40P01")
                    && !ours.says("ERROR 40001"),
            ),
            (
                "A DELETE or an update of a unique key that waits for a foreign key's check holds the row meanwhile",
                waiter_has(&["SET code", "DELETE FROM parents", "MERGE"])
                    && (ours.says("ERROR 40P01")
                        || ours.says("ERROR 55P03")
                        || *ours == Reaction::Waits(Vec::from_iter(self.waiter))),
            ),
            (
                "a statement waits for a row's holder even if the row has changed since its snapshot",
                own.contains("REPEATABLE READ") && theirs.says("ERROR 40001") && ours.waits(),
            ),
            (
                "whose insert turns out to be a duplicate, runs again as if it had arrived later",
                inserts
                    && theirs.says("ERROR 40001")
                    && !ours.waits()
                    && own.matches(';').count() <= 3,
            ),
            (
                "A foreign key's check that has waited for its parent accepts another row under the same key",
                self.asks(&["children"])
                    && theirs.says("ERROR 23503")
                    && !ours.waits()
                    && self.others_have(&["DELETE FROM parents", "MERGE"])
                    && self.others_have(&["INTO parents"]),
            ),
            (
                "A transaction that waits for a row may have entered the tables of its later statements",
                defines && self.waiter.is_some_and(|it| *ours == Reaction::Waits(vec![it])),
            ),
            (
                "NOWAIT and SKIP LOCKED never wait",
                self.asks(&["NOWAIT", "SKIP LOCKED"])
                    && theirs.waits()
                    && !ours.waits()
                    && self.asks(&["KEY SHARE"]),
            ),
            (
                "DETACH PARTITION waits for the users of the parent, but keeps out only those of the partition",
                self.asks(&["ledger"])
                    && theirs.waits()
                    && !ours.waits()
                    && self.others_have(&["DETACH"]),
            ),
            (
                "ATTACH PARTITION counts as a user of its table while it waits",
                waiter_has(&["ATTACH"]) && defines && ours.says("ERROR 40P01"),
            ),
            (
                "an increment is answered at once",
                self.increments == "lazy"
                    && (theirs.waits() && !ours.waits() || theirs.says("ERROR 55P03"))
                    && self.asks(&INCREMENTING)
                    && self.others_have(&INCREMENTING),
            ),
            (
                "A deadlock between rows gets 40001 in place of 40P01",
                self.increments == "lazy"
                    && theirs.waits()
                    && ours.says("ERROR 40001")
                    && self.waiter.is_some(),
            ),
            (
                "So an UPDATE no longer blocks another",
                self.increments == "deferred"
                    && theirs.waits()
                    && self.asks(&INCREMENTING)
                    && self.others_have(&INCREMENTING),
            ),
        ];
        admissions.into_iter().find(|it| it.1).map(|it| it.0)
    }
}

/// Whether a request may be waiting for its turn at a later statement than in PostgreSQL, and so hold more.
pub fn may_be_past_booking(sent: &[Sent; 3], waiter: usize) -> bool {
    let increments = |sql: &str| INCREMENTING.iter().any(|part| sql.contains(part));
    increments(&sent[waiter].last) && (0..3).any(|it| it != waiter && increments(&sent[it].all))
}

/// The words by which the known issues admit that a row may be free now, though PostgreSQL would have it locked.
pub fn admission_of_fewer_locks(sent: &[Sent; 3]) -> Option<&'static str> {
    let has_waited_in_vain = sent.iter().any(|it| it.has_waited_in_vain);
    has_waited_in_vain
        .then_some("A row that no longer matches after the wait for it is not left locked")
}

pub fn is_documented(words: &str) -> bool {
    let pages = std::fs::read_dir(repository("docs")).unwrap().map(|it| it.unwrap().path());
    pages.chain([repository("README.md")]).filter(|it| it.extension() == Some("md".as_ref())).any(
        |page| {
            let text = std::fs::read_to_string(page).unwrap();
            Vec::from_iter(text.split_whitespace()).join(" ").contains(words)
        },
    )
}
