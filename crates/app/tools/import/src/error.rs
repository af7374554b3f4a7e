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
    #[error("{0} objects cannot be created, so nothing was copied; --skip-unsupported omits them")]
    Unsupported(usize),
    #[error("cannot create {object}; drop what was imported before trying again")]
    Create { object: String, source: postgres::Error },
    #[error("cannot copy {table}; drop what was imported before trying again")]
    Copy { table: String, source: Box<Error> },
    #[error("the copy of {table} differs from the source ({stored} rows for {sent})")]
    Mismatch { table: String, sent: u64, stored: u64 },
    #[error(transparent)]
    Database(#[from] postgres::Error),
    #[error(transparent)]
    Stream(#[from] std::io::Error),
}
