//! Writing to a directory of paired sites as the user whom their services run as. Only its owner can read a file.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::process::{Gid, Uid, geteuid};
use rustix::thread::{set_thread_gid, set_thread_groups, set_thread_uid};

use crate::pairing::REPORT_PREFIX;

#[derive(Clone)]
pub(crate) struct Owner {
    user: Uid,
    group: Gid,
    /// Those of the directories on the way, which the services may reach by any of their groups.
    other_groups: Vec<Gid>,
}

impl Owner {
    /// Of the sites' own files, if this process is root's and they are not. Any other stranger can't even read them.
    pub fn of(directory: &Path) -> Option<Owner> {
        geteuid().is_root().then_some(())?;
        let files = std::fs::read_dir(directory).ok()?.flatten();
        let reports =
            files.filter(|it| it.file_name().to_string_lossy().starts_with(REPORT_PREFIX));
        let owned = reports.filter_map(|it| it.metadata().ok()).find(|it| it.uid() != 0);
        let (user, group) = owned.map(|it| (Uid::from_raw(it.uid()), Gid::from_raw(it.gid())))?;
        let ways = [std::path::absolute(directory).ok()?, directory.canonicalize().ok()?];
        let passed = ways.iter().flat_map(|it| it.ancestors()).flat_map(Path::metadata);
        Some(Owner {
            user,
            group,
            other_groups: passed.map(|it| Gid::from_raw(it.gid())).collect(),
        })
    }

    /// On a thread that becomes that user, so that a file is never root's, however the command ends.
    pub async fn does<T: Send + 'static>(
        self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> io::Result<T> {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        let run = move || {
            set_thread_groups(&self.other_groups)?;
            set_thread_gid(self.group)?;
            set_thread_uid(self.user)?;
            Ok(tokio::runtime::Builder::new_current_thread().build()?.block_on(work))
        };
        std::thread::Builder::new().spawn(move || sender.send(run()).is_ok())?;
        receiver.await.expect("it does not panic")
    }
}
