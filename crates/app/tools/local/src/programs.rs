//! The programs that a cluster's processes run when it asks for another build than theirs.

use std::cmp::Reverse;
use std::fs::{self, File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;

pub(crate) const DIRECTORY: &str = "programs";
/// As many as the package keeps.
const KEPT: usize = 4;

/// Release 0.6 left links to the installed program, which may have been replaced since. The processes in `pids` still have theirs.
pub(crate) fn rescue(directory: &Path, pids: impl Iterator<Item = u32> + Clone) -> io::Result<()> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    for link in Vec::from_iter(entries.filter(|it| it.path().is_symlink())) {
        let build = link.file_name().to_string_lossy().into_owned();
        let is_of_build = |program: &PathBuf| {
            let version = Command::new(program).arg("--version").output();
            version.is_ok_and(|it| String::from_utf8_lossy(&it.stdout).contains(&build))
        };
        let mut running = pids.clone().map(|pid| PathBuf::from(format!("/proc/{pid}/exe")));
        if let Some(program) = running.find(is_of_build) {
            keep(directory, &program, &build)?;
        }
    }
    Ok(())
}

/// The file itself is kept, and not its path, since the next build may be installed there.
pub(crate) fn keep(directory: &Path, program: &Path, build: &str) -> io::Result<()> {
    let (draft, kept) = (directory.join(".new"), directory.join(build));
    let original = program.metadata()?;
    let version = |file: &Metadata| (file.len(), file.modified().ok());
    if kept.symlink_metadata().is_ok_and(|it| version(&it) == version(&original)) {
        return Ok(());
    }
    fs::create_dir_all(directory)?;
    fs::remove_file(&draft).ok();
    if fs::hard_link(program, &draft).is_err() {
        fs::copy(program, &draft)?;
        let copy = File::open(&draft)?;
        copy.set_modified(original.modified()?)?;
        copy.sync_all()?;
    }
    fs::rename(&draft, &kept)?;

    let entries = fs::read_dir(directory)?.flatten();
    let mut others = Vec::from_iter(entries.filter(|it| it.file_name() != build));
    others.sort_by_cached_key(|it| Reverse(it.metadata().map(|it| it.ctime()).ok()));
    others.iter().skip(KEPT - 1).try_for_each(|it| fs::remove_file(it.path()))
}
