//! Transfers that do not go as the server hopes. The others should not notice.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use serde::Serialize;

use crate::Error;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Mishap {
    /// It also updates an account that is not there, and commits
    MissingAccount,
    /// It also updates a branch that is not there, after its record, and commits
    MissingBranch,
    /// It reads the payer's new balance, after its record, and commits
    ReadBack,
    /// It pays more than any account has
    Overdraft,
    /// After its record, it inserts a key that is taken
    Duplicate,
    /// After its record, it refers to a branch that is not there
    MissingParent,
    /// After its record, it divides by zero
    Error,
    /// It ends with ROLLBACK
    Rollback,
}

/// For [`Mishap::MissingParent`]. It stays empty.
pub(crate) const NOTES_TABLE: &str = "CREATE TABLE IF NOT EXISTS branch_notes \
    (id bigint PRIMARY KEY, branch integer NOT NULL REFERENCES branches)";

impl Mishap {
    /// One of `kinds`, or of all if there are none.
    pub(crate) fn draw(kinds: &[Mishap], random: &mut SmallRng) -> Mishap {
        let all = <Mishap as clap::ValueEnum>::value_variants();
        *kinds.choose(random).or_else(|| all.choose(random)).expect("there are some")
    }

    pub(crate) fn commits(self) -> bool {
        matches!(self, Mishap::MissingAccount | Mishap::MissingBranch | Mishap::ReadBack)
    }

    /// Whether a transfer with it must end so.
    pub(crate) fn explains(self, outcome: Result<(), &Error>) -> bool {
        let due = match self {
            Mishap::MissingAccount
            | Mishap::MissingBranch
            | Mishap::ReadBack
            | Mishap::Rollback => {
                return outcome.is_ok();
            }
            Mishap::Overdraft => "23514",
            Mishap::Duplicate => "23505",
            Mishap::MissingParent => "23503",
            Mishap::Error => "22012",
        };
        matches!(outcome, Err(Error::Server { code, .. }) if code == due)
    }
}
