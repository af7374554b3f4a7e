//! A plugin's messages, framed for the replication protocol, so that the session's thread need only send them.

use tidepool_types::Result;

use crate::Lsn;

/// CopyData's type and length, and XLogData's type, two positions and time.
const HEADER_BYTES: usize = 5 + 25;

#[derive(Default)]
pub struct Messages {
    frames: Vec<u8>,
    /// Of each message: its position, its transaction, and where its frame ends.
    index: Vec<(Lsn, u32, usize)>,
    /// For the next ones.
    pub(super) position: Lsn,
    pub(super) transaction_id: u32,
    pub(super) time: i64,
}

pub struct Message<'a> {
    pub position: Lsn,
    pub transaction_id: u32,
    pub data: &'a [u8],
}

impl Messages {
    pub fn iter(&self) -> impl Iterator<Item = Message<'_>> {
        self.index.iter().scan(0, |start, &(position, transaction_id, end)| {
            let data = &self.frames[std::mem::replace(start, end) + HEADER_BYTES..end];
            Some(Message { position, transaction_id, data })
        })
    }

    pub fn into_frames(self) -> Vec<u8> {
        self.frames
    }

    pub fn size_bytes(&self) -> usize {
        self.frames.len()
    }

    pub(super) fn count(&self) -> u64 {
        self.index.len() as u64
    }

    pub(super) fn add(&mut self, write: impl FnOnce(&mut Vec<u8>) -> Result<()>) -> Result<()> {
        self.add_frame(self.position, write)
    }

    /// For one that only prepares the next. As in PostgreSQL, its frame has no position.
    pub(super) fn add_preamble(
        &mut self,
        write: impl FnOnce(&mut Vec<u8>) -> Result<()>,
    ) -> Result<()> {
        self.add_frame(Lsn::default(), write)
    }

    fn add_frame(
        &mut self,
        shown: Lsn,
        write: impl FnOnce(&mut Vec<u8>) -> Result<()>,
    ) -> Result<()> {
        let start = self.frames.len();
        self.frames.extend_from_slice(b"d\0\0\0\0w");
        self.frames.extend_from_slice(
            [shown.0, shown.0, self.time as u64].map(u64::to_be_bytes).as_flattened(),
        );
        write(&mut self.frames)?;
        let length = (self.frames.len() - start - 1) as u32;
        self.frames[start + 1..start + 5].copy_from_slice(&length.to_be_bytes());
        self.index.push((self.position, self.transaction_id, self.frames.len()));
        Ok(())
    }
}
