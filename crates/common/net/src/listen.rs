//! Taking a port.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::time::Duration;

use tokio::net::{TcpListener, TcpSocket, lookup_host};
use tokio::time::{Instant, sleep};

/// Thousands of clients reconnect at once when another node dies. The kernel may lower this.
const BACKLOG: u32 = 8192;
/// A killed process keeps its ports until the kernel has freed its memory, which takes most of a second for 64 GB.
const PREDECESSOR_PATIENCE: Duration = Duration::from_secs(3);
const RETRY_INTERVAL: Duration = Duration::from_millis(10);

/// Listens on the first of the name's addresses that it can. A port that is in use is tried for a few seconds.
pub async fn listen(address: &str) -> io::Result<TcpListener> {
    let deadline = Instant::now() + PREDECESSOR_PATIENCE;
    let mut outcome = Err(ErrorKind::AddrNotAvailable.into());
    for resolved in lookup_host(address).await? {
        outcome = bind(resolved);
        while outcome.as_ref().is_err_and(|error| error.kind() == ErrorKind::AddrInUse) {
            if Instant::now() >= deadline {
                return outcome;
            }
            sleep(RETRY_INTERVAL).await;
            outcome = bind(resolved);
        }
        if outcome.is_ok() {
            break;
        }
    }
    outcome
}

fn bind(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_port_is_taken_once_its_holder_is_gone_and_refused_if_that_stays() {
        let holder = listen("127.0.0.1:0").await.unwrap();
        let address = holder.local_addr().unwrap().to_string();
        let leaving = async {
            sleep(5 * RETRY_INTERVAL).await;
            drop(holder);
        };
        let (successor, ()) = tokio::join!(listen(&address), leaving);
        assert!(successor.is_ok(), "{successor:?}");
        assert_eq!(listen(&address).await.unwrap_err().kind(), ErrorKind::AddrInUse);
    }
}
