//! Surrendering the incarnation of a process that has ended, in its name.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidepool_base::{ClusterId, Incarnation};

use crate::message::{Request, Response, encode};

/// It names the incarnation and not the node, which may have started again before this is heard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Death {
    pub cluster: ClusterId,
    pub incarnation: Incarnation,
}

impl Death {
    /// For every keeper. Send it only once no thread of the process can run again.
    pub fn announcement(self) -> Bytes {
        encode(&Request {
            relay: true,
            cluster: Some(self.cluster),
            surrendered: Some(self.incarnation),
            ..Request::default()
        })
    }

    /// Whether this frame from a keeper shows that there is no more need to announce it.
    pub fn is_known(self, frame: &[u8]) -> bool {
        let Ok(Response::State(state)) = postcard::from_bytes(frame) else { return false };
        state.last_incarnation >= self.incarnation && state.member(self.incarnation).is_none()
    }
}
