//! Making a directory that outlasts a power cut.

use std::fs::File;
use std::io;
use std::path::Path;

pub(crate) fn make(path: &Path) -> io::Result<()> {
    make_with(&std::path::absolute(path)?, |parent| match File::open(parent) {
        // One may have the right to add to a directory, and not to read it.
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Ok(()),
        directory => directory?.sync_all(),
    })
}

fn make_with(path: &Path, sync: impl FnMut(&Path) -> io::Result<()>) -> io::Result<()> {
    let missing = path.ancestors().take_while(|it| !it.exists()).count();
    std::fs::create_dir_all(path)?;
    path.ancestors().skip(1).take(missing).try_for_each(sync)
}

#[cfg(test)]
mod tests {
    #[test]
    fn each_directory_that_gains_an_entry_is_synced() {
        let (root, mut synced) = (tempfile::tempdir().unwrap(), Vec::new());
        let place = root.path().join("backups/ledger");
        let note = |parent: &std::path::Path| {
            assert!(place.is_dir());
            synced.push(parent.to_owned());
            Ok(())
        };
        super::make_with(&place, note).unwrap();
        assert_eq!(synced, [&root.path().join("backups"), root.path()]);
    }
}
