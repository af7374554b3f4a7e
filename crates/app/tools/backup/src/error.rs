use std::io::ErrorKind;

use tidepool_base::TreeId;
use tidepool_server::ServerError;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{0} has a space or a line break at its start or end")]
    Padded(String),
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
    #[error("the cluster has not kept all commits since the last segment")]
    Gap,
    #[error("another backup has taken over")]
    Replaced,
    #[error("another backup is writing to {0}")]
    Rival(String),
    #[error(
        "{place} has {series}, a backup of another cluster. Give each cluster a repository of its own"
    )]
    ForeignPlace { place: String, series: String },
    #[error(
        "{place} has {series}, with commits that this cluster lacks. That is of another cluster, \
         perhaps on copies of the same disks, or this one has lost commits. Give it a repository of its own"
    )]
    ForkedPlace { place: String, series: String },
    #[error(
        "{place} has {series}, and this cluster runs on copies of the stores that it was taken \
         from. Give it a repository of its own"
    )]
    OriginalsPlace { place: String, series: String },
    #[error(
        "{0} has commits that the later {1} lacks, so one is of a cluster that was started on copies \
         of the other's disks. Move the unwanted one's series away"
    )]
    Forked(String, String),
    #[error(
        "{series} may be of a clone: another cluster with the same past was refused this repository, and has \
         left {file} there. Name the series that you want with --folder{}. If the refused cluster was the \
         clone, delete that file",
        common.as_ref().map(|it| format!(" (the last that both have is {it})")).unwrap_or_default()
    )]
    Disputed { series: String, file: String, common: Option<String> },
    #[error(
        "this standby's rows may be of a clone: another cluster with the same past was refused its repository, \
         and has left {0} there. To promote it all the same, add --accept-loss"
    )]
    DisputedStandby(String),
    #[error("the standby would end up in {series}, and not in {chosen}")]
    OtherFolder { series: String, chosen: String },
    #[error(
        "this cluster is a standby, or is being restored. Back up the first site, or this one once \
         it takes writes"
    )]
    IsCopying,
    #[error("the key file cannot be used")]
    KeyFile(#[from] tidepool_net::SecretError),
    #[error(
        "the --key-file {0} is the cluster's secret file, so a new secret would destroy the key to every backup. \
         Copy the file, and give the copy as the key"
    )]
    KeyIsSecret(String),
    #[error("{file} {problem}")]
    Key { file: String, problem: &'static str },
    #[error("stopped before the backup was complete")]
    Stopped,
    #[error("there is no complete backup in {0}")]
    NoBackup(String),
    #[error("the backup is incomplete: {0} is missing")]
    Missing(String),
    #[error("the backup is incomplete: {series} lacks rows of {name}")]
    LacksTree { series: String, name: String },
    #[error(
        "the cluster has lost the pages of {name}, so no backup would be complete. Drop that, and \
         get its rows from an earlier backup"
    )]
    LostTree { tree: TreeId, name: String },
    #[error("{file} cannot be read: {source}")]
    Unreadable {
        file: String,
        source: object_store::Error,
        /// The disk has failed, rather than refused.
        is_faulty: bool,
    },
    #[error("the backup is damaged: {file} {problem}")]
    Damaged { file: String, problem: &'static str },
    #[error("{file} has format {found}, but this release reads format {expected}")]
    Format { file: String, found: u8, expected: u8 },
    #[error("the backup's catalog cannot be read: {0}")]
    Catalog(String),
    #[error("no backup covers {wanted}; there are {covered}")]
    NotCovered { wanted: jiff::Timestamp, covered: String },
    #[error(
        "the backup noted no moment shortly before {wanted}, since it or the cluster stood still. \
         The nearest that can be restored are {nearest}"
    )]
    NoMoment { wanted: jiff::Timestamp, nearest: String },
    #[error(
        "the clock of the backup's machine was set back, and showed {0} twice. Choose a time that \
         it showed once"
    )]
    Ambiguous(jiff::Timestamp),
    #[error(
        "{0} and {1} may be backups of different clusters. Move the unwanted one's series away"
    )]
    Mixed(String, String),
    #[error(
        "{series} may have later commits, but {cause}. Make that series readable, or move it away to \
         do without it"
    )]
    MayGoFurther { series: String, cause: Box<Error> },
    #[error("no `tidepool backup --follow` has completed a backup in {0}, so none can be followed")]
    NotFollowed(String),
    #[error("this cluster has been used; restore into a new one")]
    NotEmpty,
    #[error(
        "this cluster was restored from {series} as of {time:.3}. For anything else, restore into \
         a new one"
    )]
    Restored { series: String, time: jiff::Timestamp },
    #[error("an earlier release began to restore this cluster; restore into a new one")]
    BegunEarlier,
    #[error(
        "this cluster's restore began with a backup that {place} lacks: {file} is missing. If that \
         is the right repository, and --keep has deleted it, restore into a new one"
    )]
    Vanished { place: String, file: String },
    #[error(
        "{place} lacks {series} as far as this standby has it. Is it the right repository, and mounted?"
    )]
    WrongPlace { place: String, series: String },
    #[error(
        "{0} goes further than this standby, which can't follow it. Restore that into a new cluster, \
         or promote without --from to do without its commits"
    )]
    Overtaken(String),
    #[error("the restore failed part-way; the same command goes on from there")]
    Interrupted(#[source] Box<Error>),
    #[error("this cluster is not a standby, or has not yet got all its rows")]
    NoStandby,
    #[error(
        "the first site's commits keep reaching the archive, and its later ones would be lost; stop its clients and \
         promote again, or consent with --accept-loss"
    )]
    FirstSiteInUse,
    #[error(
        "the first site is still writing {0}, and its commits since the archive broke off would be lost; promote again \
         once that backup is complete, or consent with --accept-loss"
    )]
    BackupUnderWay(String),
    #[error(
        "the cluster went on after {time:.3}, as {series} shows, but that backup is not complete. Let it \
         finish, or do without the later commits with --accept-loss"
    )]
    LaterCommits { series: String, time: jiff::Timestamp },
    #[error(
        "the cluster went on after {0:.3}, but its backup has not caught up. Let it, or do without the \
         later commits with --accept-loss"
    )]
    Behind(jiff::Timestamp),
    #[error("this cluster has been promoted, and follows no archive any more")]
    Promoted,
    #[error(
        "the archive broke off at {time:.3} and has started anew, but {cause}. This standby stays \
         as it is, and can be promoted"
    )]
    Abandoned { time: jiff::Timestamp, cause: Box<Error> },
    #[error("another run has moved the standby on")]
    Outrun,
    #[error(
        "too much must change at once. Let the first site's large and prepared transactions end, or follow with a new cluster"
    )]
    TooFar,
    #[error("this cluster has freed {0:?}, so it takes a new one to follow")]
    FreedTree(TreeId),
    #[error(
        "the sites are not paired. Give --paired to the first site's `backup --follow`, and then to the standby"
    )]
    NotPaired,
    #[error(
        "this cluster is paired through another repository than {0}. Is it the right one, and mounted? \
         `backup --retire --unpair` ends the pairing"
    )]
    PairedElsewhere(String),
    #[error(
        "this cluster runs on copies of a paired site's stores. To use it apart, end its pairing with \
         `tidepool backup --retire --to REPOSITORY`, which leaves the original's alone"
    )]
    CopyOfPairedSite,
    #[error("this site has stepped down, and no site has taken over. Promote one first")]
    NoFirstSite,
    #[error("{0} lacks this site's file. Is it mounted?")]
    Unmounted(String),
    #[error(
        "the volume of {0} is no longer mounted, or the repository there is gone or is an old copy. Mount it, or else give up its commits with `tidepool backup --to {0} --retire`"
    )]
    VolumeAway(String),
    #[error("{0} lets a file be created twice, so it can't keep two sites from both taking writes")]
    CarelessPlace(String),
    #[error("this site stays as it is, because {0}")]
    CannotStepDown(String),
    #[error(
        "this site is closed, but its backup has not stored the handover. See that it runs, and \
         run this again. Or open the site again with `promote`"
    )]
    HandoverHeldUp,
    #[error(
        "the first site is not known to have stepped down. Run `tidepool step-down` there, and give --from \
         here. If that site is lost, do without its last commits with --accept-loss"
    )]
    NoHandover,
    #[error("another site has claimed the repository first")]
    Outclaimed,
    #[error(
        "another site has taken over, so this one takes no more writes. `tidepool lost-commits` lists \
         what only it has"
    )]
    Deposed,
    #[error(
        "another site may have taken over, so this one takes no writes: {0}. If none has, delete that \
         file. Otherwise let the backup read it"
    )]
    UnreadClaim(Box<Error>),
    #[error(
        "another site has taken over, as {0} shows, so this one takes no writes. The repository has lost \
         that site's `takeover` file, so compare the two sites' tables"
    )]
    LostClaim(String),
    #[error(
        "the first site has gone on since it stepped down, as {0} shows. Let this standby follow that, \
         and step down again. If that site is lost, do without its last commits with --accept-loss"
    )]
    StaleHandover(String),
    #[error("the replication slots can't come along: {0}. Do without them with --accept-loss")]
    LostSlots(Box<Error>),
    #[error(
        "another site may have taken over while this one was down. Give --from to find out, or open \
         it all the same with --accept-loss"
    )]
    Uncleared,
    #[error(
        "no other site is known to have taken over from this one. Its `backup --follow --paired` finds that out"
    )]
    NotDeposed,
    #[error("the spool has not kept this site's last commits. Compare its tables with the other's")]
    NotKept,
    #[error("the list is not complete: {0} of its lines say what is `missing`")]
    Incomplete(usize),
    #[error(
        "the list is not complete: {0} of its lines say what is `missing`. That is in the repository, which \
         can't be read. See --from and --key-file"
    )]
    IncompleteWithoutPast(usize, #[source] Box<Error>),
    #[error("this site has not noted where its repository is")]
    PlaceUnknown,
    #[error("{0} no longer has the tables as they were at the failover")]
    NoPast(String),
    #[error(
        "{0:?} is no name of a table. Write TABLE, SCHEMA.TABLE or DATABASE.SCHEMA.TABLE, as in SQL"
    )]
    MalformedTable(String),
    #[error("the backup has no table {0} at that moment")]
    NoTable(String),
    #[error("several tables have that name, so give one in full: {0}")]
    SeveralTables(String),
    #[error("this cluster has been given a restore of other tables; restore into a new one")]
    OtherTables,
    #[error(
        "a paired standby must be current, so it can't have a --delay. Keep a second one for that"
    )]
    PairedDelay,
    #[error(
        "this standby has a delay, and TIDEPOOL_RESTORE_FROM would apply all that it has held back. Unset \
         that variable to keep its state, or give --from to apply everything"
    )]
    DelayedByVariable,
    #[error("the next segment is younger than the standby's delay")]
    NotDue,
    #[error("cannot print")]
    Output(#[source] std::io::Error),
}

impl Error {
    pub(crate) fn of_catalog(cause: impl ToString) -> Error {
        Error::Catalog(cause.to_string())
    }

    /// Whether the archive answered, and its other files may well be readable.
    pub(crate) fn is_of_one_file(&self) -> bool {
        self.is_loss()
            || matches!(self, Error::Key { .. } | Error::Format { .. } | Error::Unreadable { .. })
    }

    /// Whether it shows that a paired site must take no writes.
    pub(crate) fn is_of_successor(&self) -> bool {
        matches!(self, Error::Deposed | Error::UnreadClaim(_) | Error::LostClaim(_))
    }

    /// Whether a later base may take a standby past it.
    pub(crate) fn is_gap(&self) -> bool {
        self.is_of_one_file() || matches!(self, Error::WrongPlace { .. })
    }

    pub(crate) fn is_loss(&self) -> bool {
        matches!(
            self,
            Error::Damaged { .. } | Error::Missing(_) | Error::Unreadable { is_faulty: true, .. }
        )
    }

    /// Whether the same step may succeed later, as when the network or a credential is back.
    pub(crate) fn may_pass(&self) -> bool {
        match self {
            Error::Cluster(cause) => !cause.is_final(),
            Error::Storage(_)
            | Error::Unreadable { .. }
            | Error::Outrun
            | Error::Unmounted(_)
            | Error::VolumeAway(_)
            | Error::UnreadClaim(_)
            | Error::LostClaim(_) => true,
            Error::Interrupted(cause) => cause.may_pass(),
            _ => false,
        }
    }

    /// Tells a refusal of this file, such as cold storage gives, from a failure of the whole place.
    pub(crate) fn of_reading(file: &str, source: object_store::Error) -> Error {
        const EIO: i32 = 5;
        let causes =
            std::iter::successors(Some(&source as &dyn std::error::Error), |it| it.source());
        let mut causes = causes.filter_map(|cause| cause.downcast_ref::<std::io::Error>());
        if causes.clone().any(|it| it.raw_os_error() == Some(EIO)) {
            return Error::Unreadable { file: file.into(), source, is_faulty: true };
        }
        let is_refused = causes
            .any(|it| matches!(it.kind(), ErrorKind::PermissionDenied | ErrorKind::NotADirectory));
        match source {
            object_store::Error::NotFound { .. } => Error::Missing(file.into()),
            _ if is_refused || matches!(source, object_store::Error::PermissionDenied { .. }) => {
                Error::Unreadable { file: file.into(), source, is_faulty: false }
            }
            _ => Error::Storage(source),
        }
    }
}
