//! The programs that a cluster's processes run when it asks for another build than theirs.

use std::cmp::Reverse;
use std::fs::{self, File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

pub(crate) const DIRECTORY: &str = "programs";
/// As many as the package keeps.
const KEPT: usize = 4;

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
