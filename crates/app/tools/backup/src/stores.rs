//! A tool's own way to the stores: the nodes' quorum client, with links and a clock.

use std::collections::BTreeMap;
use std::time::Duration;

use tidepool_base::StoreId;
use tidepool_base::storage::{StorageCommand, StorageEvent};
use tidepool_net::{Link, Sender, now};
use tidepool_server::{Operator, ServerError};
use tidepool_store_client::{Config, Lane, QuorumClient};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

const TICK: Duration = Duration::from_millis(10);
/// Enough for the pages of a file of rows, which are all written at once.
const BACKLOG_BYTES: usize = 16 << 20;

enum News {
    Connected(Sender),
    Frame(Vec<u8>),
}

pub(crate) struct Stores {
    client: QuorumClient,
    news: mpsc::Receiver<(StoreId, Lane, News)>,
    senders: BTreeMap<(StoreId, Lane), Sender>,
    ticked: Instant,
    _links: JoinSet<()>,
}

impl Stores {
    pub fn connect(operator: &Operator, addresses: &[String]) -> Stores {
        let (me, config) = (Operator::visitor(), Config::new(addresses.len()));
        let ((report, news), mut links) = (mpsc::channel(16), JoinSet::new());
        let stores = config.layout.stores().zip(addresses.iter().map(String::as_str));
        for (to @ (store, _), lane) in stores.flat_map(|it| Lane::ALL.map(|lane| (it, lane))) {
            let (mut dialer, report) = (operator.store_dialer(me, to, lane), report.clone());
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
        let config = Config { backlog_bytes: BACKLOG_BYTES, ..config };
        let client = QuorumClient::new(config, me, now());
        Stores { client, news, senders: BTreeMap::new(), ticked: Instant::now(), _links: links }
    }

    pub fn command(&mut self, command: StorageCommand) {
        self.client.handle_command(now(), command);
    }

    pub async fn next_event(&mut self, patience: Duration) -> Result<StorageEvent, ServerError> {
        let deadline = Instant::now() + patience;
        while Instant::now() < deadline {
            match self.client.poll_event() {
                Some(event) => return Ok(event),
                None => self.exchange().await,
            }
        }
        let reason = self.client.waiting_for(now()).unwrap_or("the stores do not answer".into());
        Err(ServerError::Refused(reason))
    }

    /// Goes on sending to the stores that were not needed for a quorum, unless they are down.
    pub async fn let_all_catch_up(&mut self, patience: Duration) {
        let deadline = Instant::now() + patience;
        while Instant::now() < deadline && self.client.is_any_store_at_work(now()) {
            self.exchange().await;
        }
    }

    /// Sends what there is, and takes in one frame, or none if a tick passes.
    async fn exchange(&mut self) {
        if self.ticked.elapsed() >= TICK {
            self.ticked = Instant::now();
            self.client.handle_tick(now());
        }
        self.client.flush(now());
        // The client repeats whatever is lost for lack of a link.
        while let Some((store, lane, frame)) = self.client.poll_frame() {
            if let Some(sender) = self.senders.get(&(store, lane)) {
                sender.send(&frame);
            }
        }
        match timeout(TICK, self.news.recv()).await.ok().flatten() {
            Some((store, lane, News::Connected(sender))) => {
                self.senders.insert((store, lane), sender);
            }
            Some((store, lane, News::Frame(frame))) => {
                self.client.handle_frame(now(), store, lane, &frame);
            }
            None => {}
        }
    }
}
