//! Who may log in, from where and how.
//!
//! The [`Rules`] are lines in the form of `pg_hba.conf`, which the catalog keeps for the whole cluster. A login that no
//! line admits is refused. A [`Directory`] checks the passwords of those whose line says `ldap`.
//!
//! **Invariant: the rules hold no password.** So they can be logged, shown and dumped like any other setting.

mod conversation;
mod directory;
mod ldap_options;
mod parse;
mod rules;
mod tokens;

pub use directory::{Directory, DirectoryError};
pub use ldap_options::Ldap;
pub use parse::mentions_bind_password;
pub use rules::{Applicant, Method, Rule, Rules};
pub use tokens::Token;
