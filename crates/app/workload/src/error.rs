use std::io;

use tidepool_pgclient::ServerError;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{message} (SQLSTATE {code})")]
    Server { code: String, message: String },
    #[error(transparent)]
    Network(#[from] io::Error),
    #[error("cannot connect to {endpoint}: {cause}")]
    Connect { endpoint: String, cause: Box<Error> },
    #[error("the server's answer makes no sense: {0}")]
    Unexpected(String),
    #[error(transparent)]
    Cluster(#[from] tidepool_server::ServerError),
    #[error("{0}")]
    Unsuitable(String),
}

impl From<ServerError> for Error {
    fn from(ServerError { code, message, .. }: ServerError) -> Error {
        Error::Server { code, message }
    }
}

/// What an error means for the transaction that met it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Meaning {
    /// It did not commit, and may succeed on this connection.
    Retry,
    /// It did not commit, and may succeed on another node.
    NotServing,
    /// The connection is no use any more. If the commit was sent, its outcome is unknown.
    Lost,
    InsufficientFunds,
    Duplicate,
    /// Trying again will not help.
    Fatal,
}

impl Error {
    pub(crate) fn meaning(&self) -> Meaning {
        match self {
            Error::Server { code, .. } => match code.as_str() {
                "40001" | "40P01" => Meaning::Retry,
                "57P03" => Meaning::NotServing,
                "08007" | "08006" | "57P01" | "57P02" => Meaning::Lost,
                "23514" => Meaning::InsufficientFunds,
                "23505" => Meaning::Duplicate,
                _ => Meaning::Fatal,
            },
            Error::Network(_) | Error::Cluster(_) => Meaning::Lost,
            Error::Connect { cause, .. } => cause.meaning(),
            Error::Unexpected(_) | Error::Unsuitable(_) => Meaning::Fatal,
        }
    }

    /// By a cancel request, or by `statement_timeout`.
    pub(crate) fn is_cancellation(&self) -> bool {
        matches!(self, Error::Server { code, .. } if code == "57014")
    }

    pub(crate) fn is_transient(&self) -> bool {
        matches!(self.meaning(), Meaning::Retry | Meaning::NotServing | Meaning::Lost)
    }

    pub(crate) fn timed_out() -> Error {
        io::Error::new(io::ErrorKind::TimedOut, "no answer in time").into()
    }
}
