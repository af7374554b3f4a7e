//! Where statements spill the rows that exceed their `work_mem`.

use std::path::Path;

use crate::ServerError;

/// Many systems keep `/tmp` in memory.
const USUAL_DIRECTORY: &str = "/var/tmp";
const TMPFS_MAGIC: u64 = 0x0102_1994;

/// Comes before any statement.
pub(super) fn choose_directory(wished: Option<&Path>) -> Result<(), ServerError> {
    let directory = match wished {
        Some(wished) => {
            let refusal = |why| format!("cannot write to --temp-dir {}: {why}", wished.display());
            tempfile::tempfile_in(wished).map_err(|why| ServerError::Refused(refusal(why)))?;
            wished.to_owned()
        }
        None if std::env::var_os("TMPDIR").is_none()
            && tempfile::tempfile_in(USUAL_DIRECTORY).is_ok() =>
        {
            USUAL_DIRECTORY.into()
        }
        None => std::env::temp_dir(),
    };
    if rustix::fs::statfs(&directory).is_ok_and(|it| it.f_type as u64 == TMPFS_MAGIC) {
        tracing::warn!(
            ?directory,
            "large statements would spill to memory: put --temp-dir on a disk"
        );
    }
    _ = tempfile::env::override_temp_dir(&directory);
    Ok(())
}
