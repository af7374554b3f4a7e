//! Looking up host names, when a name server may take seconds to answer.
//!
//! A link must be made in well under a second, or its node is taken to be cut off. So the process
//! remembers each answer, and uses it while a newer one is slow to come. An address that is out of
//! date does no harm, since a handshake names whom it is for.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::timeout;

/// How long a caller that has an earlier answer waits for a fresh one.
const PATIENCE: Duration = Duration::from_millis(50);
/// And one that has none. The system's resolver takes up to 30 s over three silent name servers.
const FIRST_PATIENCE: Duration = Duration::from_secs(35);

static NAMES: Mutex<BTreeMap<String, watch::Sender<Name>>> = Mutex::new(BTreeMap::new());

#[derive(Default)]
struct Name {
    /// From the last lookup that succeeded.
    addresses: Vec<SocketAddr>,
    last_failure: String,
    is_being_looked_up: bool,
}

/// `address` is host:port. Only the first lookup of a name can take long.
pub async fn resolve(address: &str) -> io::Result<Vec<SocketAddr>> {
    resolve_with(address, |address| Ok(address.to_socket_addrs()?.collect())).await
}

async fn resolve_with(
    address: &str,
    look_up: fn(&str) -> io::Result<Vec<SocketAddr>>,
) -> io::Result<Vec<SocketAddr>> {
    if let Ok(literal) = address.parse() {
        return Ok(vec![literal]);
    }
    let name = NAMES.lock().entry(address.to_owned()).or_default().clone();
    let mut news = name.subscribe();
    if name.send_if_modified(|it| !std::mem::replace(&mut it.is_being_looked_up, true)) {
        let (address, same_name) = (address.to_owned(), name.clone());
        // On a thread of its own, so that the answer is kept though the caller has given up.
        let spawned = std::thread::Builder::new().name("lookup".to_owned()).spawn(move || {
            let answer = look_up(&address);
            same_name.send_modify(|name| name.finish_lookup(answer));
        });
        spawned
            .err()
            .into_iter()
            .for_each(|it| name.send_modify(|name| name.finish_lookup(Err(it))));
    }
    let patience = if name.borrow().addresses.is_empty() { FIRST_PATIENCE } else { PATIENCE };
    timeout(patience, async { news.wait_for(|it| !it.is_being_looked_up).await.is_ok() })
        .await
        .ok();
    let Name { addresses, last_failure, is_being_looked_up } = &*name.borrow();
    match addresses.is_empty() {
        true if *is_being_looked_up && last_failure.is_empty() => {
            Err(io::Error::other("the lookup of its name got no answer"))
        }
        true => Err(io::Error::other(last_failure.clone())),
        false => Ok(addresses.clone()),
    }
}

impl Name {
    fn finish_lookup(&mut self, answer: io::Result<Vec<SocketAddr>>) {
        match answer {
            Ok(addresses) => self.addresses = addresses,
            Err(error) => self.last_failure = error.to_string(),
        }
        self.is_being_looked_up = false;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn port(number: u16) -> Vec<SocketAddr> {
        vec![SocketAddr::from(([127, 0, 0, 1], number))]
    }

    #[tokio::test(start_paused = true)]
    async fn a_first_lookup_that_never_ends_is_an_error() {
        let silent = |_: &str| loop {
            std::thread::park();
        };
        let outcome = timeout(2 * FIRST_PATIENCE, resolve_with("nowhere:1", silent)).await;
        assert!(outcome.expect("it gives up").unwrap_err().to_string().contains("no answer"));
    }

    #[tokio::test]
    async fn a_slow_or_failing_name_server_delays_only_the_first_call() {
        let slow = |_: &str| {
            std::thread::sleep(Duration::from_millis(1200));
            Ok(port(1))
        };
        assert_eq!(resolve_with("store:1", slow).await.unwrap(), port(1));
        assert_eq!(
            resolve_with("store:1", |_| Err(io::Error::other("no"))).await.unwrap(),
            port(1)
        );
        let silent = |_: &str| loop {
            std::thread::park();
        };
        while resolve_with("store:1", |_| Ok(port(2))).await.unwrap() != port(2) {}
        assert_eq!(resolve_with("store:1", silent).await.unwrap(), port(2));
    }
}
