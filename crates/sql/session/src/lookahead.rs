//! Whether the client has already sent the commit that follows a statement.
//!
//! An increment is usually assumed, and shares its row at the commit. In a second run it can't be, nor after some waits.
//! If it then took the row for itself, others would have to wait, and do likewise.
//!
//! **Invariant.** A transaction shares a row from its statement on only if it will read and lock nothing more.

use pg_query::NodeEnum;
use pg_query::protobuf::TransactionStmtKind;

use crate::Session;
use crate::block::Phase;
use crate::literals::after_comments;
use crate::statement::Parsed;

/// What the input has straight after a statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Following<'a> {
    Unknown,
    /// A Sync, or the end of a simple query.
    End,
    /// The prepared statement of this name is run.
    Prepared(&'a str),
    /// This text is parsed and run.
    Text(&'a str),
}

/// What a statement does to the transaction block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Control {
    Begin,
    End,
}

impl Parsed {
    pub fn is_commit(&self) -> bool {
        self.control == Some(TransactionStmtKind::TransStmtCommit)
    }
}

/// Its first word after any comments, and the rest.
fn first_word(text: &str) -> (&str, &str) {
    let text = after_comments(text);
    text.split_at(text.bytes().take_while(u8::is_ascii_alphabetic).count())
}

impl Session {
    /// Comes before each statement.
    #[inline]
    pub fn look_ahead(&mut self, following: Following<'_>) {
        self.attempt.ends_request = following == Following::End;
        self.interrupt().grounds.expect_answer(false);
        let assumes = self.transaction.as_ref().is_some_and(|it| it.may_assume_rows());
        self.attempt.is_commit_next = !assumes
            && match following {
                Following::Unknown => false,
                Following::End => matches!(self.block.phase, Phase::Idle | Phase::Implicit),
                Following::Prepared(name) => {
                    self.statements.get(name).is_ok_and(|it| it.parsed.is_commit())
                }
                Following::Text(text) => {
                    let (word, rest) = first_word(text);
                    word.eq_ignore_ascii_case("commit") && after_comments(rest).is_empty()
                }
            };
    }

    /// Of texts, it knows only those that are spelled as drivers do.
    pub fn control_of(&self, statement: Following<'_>) -> Option<Control> {
        use TransactionStmtKind::{
            TransStmtBegin, TransStmtCommit, TransStmtRollback, TransStmtStart,
        };
        const WORDS: [(&str, Control); 4] = [
            ("begin", Control::Begin),
            ("start", Control::Begin),
            ("commit", Control::End),
            ("rollback", Control::End),
        ];
        match statement {
            Following::Unknown | Following::End => None,
            Following::Prepared(name) => match self.statements.get(name).ok()?.parsed.control? {
                TransStmtBegin | TransStmtStart => Some(Control::Begin),
                TransStmtCommit | TransStmtRollback => Some(Control::End),
                _ => None,
            },
            Following::Text(text) => {
                let (first, rest) = first_word(text);
                let (_, control) = WORDS.iter().find(|it| it.0.eq_ignore_ascii_case(first))?;
                rest.find(';')
                    .is_none_or(|end| after_comments(&rest[end..]).is_empty())
                    .then_some(*control)
            }
        }
    }

    /// For a statement whose transaction has begun. Deferred triggers and held cursors run at the commit, and may read.
    pub(crate) fn pass_on_lookahead(&mut self, statement: &Parsed) {
        let is_last = self.attempt.is_commit_next
            && self.calls.routine_depth + self.calls.trigger_depth == 0
            && matches!(statement.node, Some(NodeEnum::UpdateStmt(_)))
            && !self.catalog.has_firings()
            && self.portals.named().is_empty();
        self.transaction.iter().for_each(|it| it.expect_commit(is_last));
    }
}
