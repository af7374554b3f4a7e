use std::io;
use std::path::{Path, PathBuf};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{} is not empty and holds no tidepool cluster; choose another directory", .0.display())]
    ForeignDirectory(PathBuf),
    #[error("there is no cluster in {}; `tidepool up` creates one", .0.display())]
    NoCluster(PathBuf),
    #[error("{} does not describe a tidepool cluster", path.display())]
    BadManifest { path: PathBuf, source: serde_json::Error },
    #[error("the cluster in {} is not running; the one at its ports runs from {}", dir.display(), twin.display())]
    Twin { dir: PathBuf, twin: PathBuf },
    #[error("this cluster was created with --{flag} {value}, and that cannot be changed here")]
    Unchangeable { flag: &'static str, value: u16 },
    #[error("--port {0} is too high: a cluster uses the 500 ports from there")]
    PortTooHigh(u16),
    #[error("{name} cannot listen on {address}; choose another --port")]
    PortUnavailable { name: String, address: String, source: io::Error },
    #[error("{0} is running with other settings; stop the cluster with `tidepool down` first")]
    RunningDifferently(String),
    #[error("{name} stopped while starting. The end of {}:\n{tail}", log.display())]
    Exited { name: String, log: PathBuf, tail: String },
    #[error("{name} did not become ready; it is still running. The end of {}:\n{tail}", log.display())]
    NotReady { name: String, log: PathBuf, tail: String },
    #[error("{0} does not end, even when killed")]
    Unkillable(String),
    #[error("the cluster could not be initialized:\n{0}")]
    Init(String),
    #[error("cannot use {}", path.display())]
    Io { path: PathBuf, source: io::Error },
}

impl Error {
    /// For `map_err`.
    pub(crate) fn at(path: impl AsRef<Path>) -> impl FnOnce(io::Error) -> Error {
        move |source| Error::Io { path: path.as_ref().to_owned(), source }
    }
}
