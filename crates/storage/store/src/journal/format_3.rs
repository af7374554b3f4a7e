//! Refusing files of format 3 whose last batches could be a client's bytes.
//!
//! Their headers have no mark, and nothing lists their lengths. In a file that was used before, a stored
//! value that looks like a batch, and lies just where the real ones end, can't be told from one. The rest of
//! that older file then follows it. So an end is certain if nothing follows, or only the zeros of a new file.

use super::Journal;
use crate::{FileId, StoreError};

impl Journal {
    /// A new file is either empty, or has `filled_bytes` of zeros.
    pub(super) fn refuse_forgeable_ends(
        &mut self,
        files: &[(FileId, u64)],
        filled_bytes: u64,
    ) -> Result<(), StoreError> {
        // A boot that made a marked segment has listed the lengths of all the others.
        let newest = files.iter().rev().find_map(|&(file, _)| self.load_header(file, 0));
        if newest.is_none_or(|header| header.mark.is_some()) {
            return Ok(());
        }
        // A file can have been used before only if an earlier one is gone.
        for (&(file, file_bytes), _) in files.iter().zip(1..).filter(|(it, place)| it.0.0 > *place)
        {
            let (mut last, mut end) = (0, 0);
            while let Some(header) = self.load_header(file, end) {
                (last, end) = (end, header.end());
            }
            let rest = file_bytes.saturating_sub(end) as usize;
            let is_blank = |bytes: &[u8]| bytes.iter().all(|&byte| byte == 0);
            // No value has ever been at the start of a file.
            let is_certain = last == 0
                || end == file_bytes
                || file_bytes == filled_bytes && self.load(file, end, rest).is_some_and(is_blank);
            if !is_certain {
                return Err(StoreError::Forgeable(file.0));
            }
        }
        Ok(())
    }
}
