use tidepool_server::ServerError;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{0} is neither a directory nor s3://BUCKET/PREFIX")]
    UnknownPlace(String),
    #[error(transparent)]
    Cluster(#[from] ServerError),
    #[error(transparent)]
    Storage(#[from] object_store::Error),
    #[error("the archive did not take a file in {0:.0?}")]
    Silent(std::time::Duration),
    #[error("cannot use the backup's directory")]
    Directory(#[from] std::io::Error),
    #[error("the logs were not kept, because all nodes restarted or the backup fell far behind")]
    Gap,
    #[error("another backup is writing to {0}")]
    Rival(String),
    #[error("the key file cannot be used")]
    KeyFile(#[from] tidepool_net::SecretError),
    #[error("{file} {problem}")]
    Key { file: String, problem: &'static str },
    #[error("stopped before the backup was complete")]
    Stopped,
    #[error("there is no complete backup in {0}")]
    NoBackup(String),
    #[error("the backup is incomplete: {0} is missing")]
    Missing(String),
    #[error("the backup is damaged: {file} {problem}")]
    Damaged { file: String, problem: &'static str },
    #[error("{file} has format {found}, but this release reads format {expected}")]
    Format { file: String, found: u8, expected: u8 },
    #[error("the backup's catalog cannot be read: {0}")]
    Catalog(String),
    #[error("no backup covers {wanted}; there are {covered}")]
    NotCovered { wanted: jiff::Timestamp, covered: String },
    #[error("this cluster has been used; restore into a new one")]
    NotEmpty,
    #[error("the restore failed part-way; the same command goes on from there")]
    Interrupted(#[source] Box<Error>),
    #[error("this cluster is not a standby, or has not yet got all its rows")]
    NoStandby,
    #[error("this cluster has been promoted, and follows no archive any more")]
    Promoted,
    #[error(
        "the archive broke off at {0:.3} and has started anew. This standby stays as it is, and can \
         be promoted. To follow again, start with a new cluster"
    )]
    Abandoned(jiff::Timestamp),
}
