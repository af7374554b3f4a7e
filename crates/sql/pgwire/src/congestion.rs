//! Counts the large results and loads that queue up in the network.

use tidepool_net::congestion::{self, BULK_BYTES};

use crate::socket::Socket;

/// A load is looked at once for so many bytes.
const SAMPLED_BYTES: usize = 256 << 10;

#[inline]
pub(crate) fn note_write(socket: &Socket, bytes: usize) {
    if bytes >= BULK_BYTES
        && let Some(stream) = socket.tcp()
    {
        congestion::note_sending(&stream, bytes);
    }
}

/// What a COPY FROM has received since it was last looked at.
#[derive(Default)]
pub(crate) struct Inflow(usize);

impl Inflow {
    #[inline]
    pub fn note(&mut self, socket: &Socket, bytes: usize) {
        self.0 += bytes;
        if self.0 >= SAMPLED_BYTES
            && let Some(stream) = socket.tcp()
        {
            congestion::note_bulk(&stream, std::mem::take(&mut self.0));
        }
    }
}
