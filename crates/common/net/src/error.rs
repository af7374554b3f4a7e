//! Why a link could not be made, or ended.

use std::io;

use tidepool_base::Format;

#[derive(Debug, thiserror::Error)]
pub enum NetError {
    #[error("could not listen on {address}: {source}")]
    Listen { address: String, source: io::Error },
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("the other end did not answer in time")]
    Timeout,
    #[error("the other end is not a tidepool store or node")]
    NotTidepool,
    #[error("the other end needs format {needed}, and this release knows none after {known}")]
    WeAreTooOld { needed: Format, known: Format },
    #[error(
        "the other end runs a release that knows no format after {known}, and {needed} is needed; \
         the two can't work together"
    )]
    TheyAreTooOld { needed: Format, known: Format },
    #[error("the other end has a different secret file")]
    WrongSecret,
    #[error("the other end sent a malformed message")]
    Malformed,
    #[error("encryption failed: {0}")]
    Encryption(#[from] rustls::Error),
    #[error("the link closed: {0}")]
    Closed(&'static str),
}

impl NetError {
    /// Whether only an operator can put it right, so that trying again is of little use.
    pub fn is_misconfiguration(&self) -> bool {
        matches!(
            self,
            Self::NotTidepool
                | Self::WrongSecret
                | Self::WeAreTooOld { .. }
                | Self::TheyAreTooOld { .. }
        )
    }
}
