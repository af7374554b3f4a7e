#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the {side}'s URL is wrong: {problem}")]
    Url { side: &'static str, problem: String },
    #[error("cannot connect to the {side}")]
    Connect { side: &'static str, source: postgres::Error },
    #[error("cannot run pg_dump, which comes with PostgreSQL's client programs")]
    NoPgDump(#[source] std::io::Error),
    #[error("{0}")]
    PgDump(String),
    #[error(
        "{0} objects cannot be created, so the import went no further; --skip-unsupported omits them"
    )]
    Unsupported(usize),
    #[error(
        "the locale would change, so the import went no further; --change-locale consents to that"
    )]
    Locale,
    #[error(
        "the target already has {}. An import adds to nothing that exists: drop that, or import into a new database",
        .0.join(", ")
    )]
    AlreadyExists(Vec<String>),
    #[error(
        "the target already has roles that differ from the source's: {}. Other databases may depend on them; \
        rename them on one side, or say --existing-roles=keep or --existing-roles=replace",
        .0.join(", ")
    )]
    ExistingRoles(Vec<String>),
    #[error("the source's ordinary role {0} has the name of a superuser of the target; rename it")]
    SuperusersNamesake(String),
    #[error("--from is not the database that PostgreSQL follows: {0}")]
    NotThePublisher(String),
    #[error(
        "PostgreSQL has other rows than tidepool in {}. Have it copy each again, as \"The way back\" in the manual says",
        .0.join(", ")
    )]
    Diverged(Vec<String>),
    #[error(
        "PostgreSQL still has what tidepool does not:\n  {}\nRevoke or change them there, or consent to them with --accept-old-rights",
        .0.join("\n  ")
    )]
    OldRights(Vec<String>),
    #[error(
        "the two sides' definitions differ:\n  {}\nMake them alike, or consent to PostgreSQL's with --accept-old-rights",
        .0.join("\n  ")
    )]
    OtherDefinitions(Vec<String>),
    #[error(
        "this was undone on PostgreSQL at the cutover, and only tidepool knew whether a migration has dropped it since:\n  {};\n\
        Say --suspended=restore to have it all done again, or run what you still want yourself and say --suspended=leave",
        .0.join(";\n  ")
    )]
    Suspended(Vec<String>),
    #[error("interrupted")]
    Interrupted,
    #[error(
        "the source has new partitions or rewritten tables, which the import has yet to take in"
    )]
    NotTakenIn,
    #[error("cannot create {object}; drop what was imported before trying again")]
    Create { object: String, source: postgres::Error },
    #[error("cannot copy {table}; drop what was imported before trying again")]
    Copy { table: String, source: Box<Error> },
    #[error(
        "the copy of {table} differs from the source ({stored} rows for {sent}); if it has generated columns, the source's may be out of date"
    )]
    Mismatch { table: String, sent: u64, stored: u64 },
    #[error("{0}")]
    Unfit(String),
    #[error("the source says: {message}")]
    Replication { code: String, message: String },
    #[error("the source's stream of changes has an unknown form")]
    Malformed,
    #[error(transparent)]
    Database(#[from] postgres::Error),
    #[error(transparent)]
    Stream(#[from] std::io::Error),
}

impl Error {
    pub(crate) fn with_cause(&self) -> String {
        let cause = std::error::Error::source(self);
        let answer = cause.and_then(|it| it.downcast_ref::<postgres::Error>()?.as_db_error());
        match (answer, cause) {
            (Some(answer), _) => format!("{self}: {}", answer.message()),
            (None, Some(cause)) => format!("{self}: {cause}"),
            (None, None) => self.to_string(),
        }
    }

    /// Whether it may come of a restart, a failover or a lost connection on either side.
    pub(crate) fn is_transient(&self) -> bool {
        // The last two: a slot, or the import itself, is still held by the session that was lost.
        let is_transient = |code: &str| {
            ["08", "40", "57", "53300", "55006", "55P03"].iter().any(|it| code.starts_with(it))
        };
        match self {
            Error::Connect { source, .. }
            | Error::Create { source, .. }
            | Error::Database(source) => source.code().is_none_or(|code| is_transient(code.code())),
            Error::Stream(error) => {
                let inner = error.get_ref().and_then(|it| it.downcast_ref::<postgres::Error>());
                inner.and_then(|it| it.code()).is_none_or(|code| is_transient(code.code()))
            }
            Error::Copy { source, .. } => source.is_transient(),
            Error::Replication { code, .. } => is_transient(code),
            Error::NotTakenIn => true,
            Error::PgDump(message) => message.contains("connect"),
            _ => false,
        }
    }
}
