//! Reading the log of a node that is no longer a member, as a recovery does.

use std::time::Duration;

use bytes::Bytes;
use tidepool_base::storage::{StorageCommand, StorageEvent};
use tidepool_base::{Incarnation, StoreId};
use tidepool_net::{Link, now};
use tidepool_server::{Operator, ServerError};
use tidepool_store_client::{Config, Lane, QuorumClient};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

const TICK: Duration = Duration::from_millis(10);
const PATIENCE: Duration = Duration::from_secs(10);

enum News {
    Connected(tidepool_net::Sender),
    Frame(Vec<u8>),
}

/// All its untrimmed entries. A log that has been retired has none.
pub(crate) async fn read(operator: &Operator, log: Incarnation) -> Result<Vec<Bytes>, ServerError> {
    let (me, layout) = (Operator::visitor(), operator.layout());
    let (report, mut news) = mpsc::channel(16);
    let mut links = JoinSet::new();
    for (store, lane) in layout.stores().flat_map(|store| Lane::ALL.map(|lane| (store, lane))) {
        let (mut dialer, report) = (operator.store_dialer(me, store, lane), report.clone());
        links.spawn(async move {
            loop {
                let Link { sender, mut receiver, .. } = dialer.dial().await;
                report.send((store, lane, News::Connected(sender))).await.ok();
                while receiver.receive().await.is_ok() {
                    let frame = receiver.next_frame().expect("a frame has arrived").to_vec();
                    report.send((store, lane, News::Frame(frame))).await.ok();
                }
            }
        });
    }

    let mut senders = std::collections::BTreeMap::<(StoreId, Lane), tidepool_net::Sender>::new();
    let mut client = QuorumClient::new(Config::new(layout.store_count()), me, now());
    client.handle_command(now(), StorageCommand::Seal { log });
    let (mut all_entries, mut deadline) = (Vec::new(), Instant::now() + PATIENCE);
    while Instant::now() < deadline {
        match timeout(TICK, news.recv()).await.ok().flatten() {
            Some((store, lane, News::Connected(sender))) => {
                _ = senders.insert((store, lane), sender)
            }
            Some((store, lane, News::Frame(frame))) => {
                client.handle_frame(now(), store, lane, &frame)
            }
            None => {}
        }
        client.handle_tick(now());
        while let Some(event) = client.poll_event() {
            let next = match event {
                StorageEvent::Sealed { .. } => Some(0),
                StorageEvent::LogRead { entries, next, .. } => {
                    all_entries.extend(entries);
                    next
                }
                other => unreachable!("a reader of logs was told {other:?}"),
            };
            let Some(from) = next else { return Ok(all_entries) };
            client.handle_command(now(), StorageCommand::ReadLog { log, from });
            deadline = Instant::now() + PATIENCE;
        }
        client.flush(now());
        // The client repeats whatever is lost for lack of a link.
        while let Some((store, lane, frame)) = client.poll_frame() {
            if let Some(sender) = senders.get(&(store, lane)) {
                sender.send(&frame);
            }
        }
    }
    let reason = client.waiting_for(now()).unwrap_or("the stores do not answer".into());
    Err(ServerError::Refused(reason))
}
