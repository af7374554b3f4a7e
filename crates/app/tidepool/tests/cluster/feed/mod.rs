//! The change feed.

mod bounds;
mod clients;
mod decoding;
mod faults;
mod forks;
mod generated;
mod losses;
mod messages;
mod slots;
mod subscriber;
mod upgrade;
mod waiters;

use tidepool_testbed::{Cluster, PASSWORD, RawClient};

/// A client of the replication protocol, for a slot of `test_decoding`.
struct Consumer(RawClient);

impl Consumer {
    fn connect(cluster: &Cluster, node: u16) -> Consumer {
        let parameters = [("user", "tidepool"), ("replication", "database")];
        Consumer(RawClient::log_in_with(cluster.port(node), PASSWORD, &parameters).unwrap())
    }

    fn ask(&mut self, command: &str) -> Vec<String> {
        self.0.query(command).lines()
    }

    /// Fails with the SQLSTATE.
    fn start(self, slot: &str) -> Result<Consumer, String> {
        self.start_at(slot, "0/0")
    }

    fn start_at(mut self, slot: &str, position: &str) -> Result<Consumer, String> {
        let options = "(\"include-xids\" '0')";
        self.0.query(&format!("START_REPLICATION SLOT {slot} LOGICAL {position} {options}")).send();
        match self.0.receive().expect("an answer") {
            (b'W', _) => Ok(self),
            other => Err(tidepool_testbed::describe(&other).unwrap_or_default()),
        }
    }

    /// The next message with its position, or with no text a keepalive. `None` once the stream has failed.
    fn next(&mut self) -> Option<(u64, String)> {
        let (b'd', body) = self.0.receive()? else { return None };
        let position = u64::from_be_bytes(body[1..9].try_into().unwrap());
        let text = if body[0] == b'w' { &body[25..] } else { &[] };
        Some((position, String::from_utf8(text.to_vec()).unwrap()))
    }

    fn confirm(&mut self, position: u64) {
        let numbers = [position, position, position, 0].map(u64::to_be_bytes);
        self.0.message(b'd', &[b"r", numbers.as_flattened(), b"\0"].concat()).send();
    }
}
