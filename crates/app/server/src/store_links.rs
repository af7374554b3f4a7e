//! A tool's own way to the stores: the nodes' quorum client, with links and a clock.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use tidepool_base::storage::{
    LogIndex, PageVersion, PageWrite, StorageCommand, StorageEvent, StoredPage,
};
use tidepool_base::{Epoch, Incarnation, PageId, StoreId};
use tidepool_net::{Link, Sender, now};
use tidepool_store_client::map::quietness;
use tidepool_store_client::protocol::RUN_BYTES;
use tidepool_store_client::{Config, Heard, Lane, QuorumClient, StoreMap};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

use crate::{Operator, ServerError};

const TICK: Duration = Duration::from_millis(10);
/// Enough for the pages of a file of rows, which are all written at once.
const BACKLOG_BYTES: usize = 16 << 20;
/// Of a log. More would hold up its store's appends.
const RUNS_AT_ONCE: usize = 4;
const WRITE_PATIENCE: Duration = Duration::from_secs(60);

enum News {
    Connected(Sender),
    Frame(Vec<u8>),
}

pub struct StoreLinks {
    operator: Operator,
    me: Incarnation,
    client: QuorumClient,
    report: mpsc::Sender<(StoreId, Lane, News)>,
    news: mpsc::Receiver<(StoreId, Lane, News)>,
    senders: BTreeMap<(StoreId, Lane), Sender>,
    ticked: Instant,
    /// If it reads nothing else.
    only_log: Option<Incarnation>,
    /// How many of its entries one reply is likely to hold.
    entries_per_run: Option<u64>,
    called: BTreeSet<StoreId>,
    /// The stores whose links for pages have been made anew, since pages were last written.
    relinked: BTreeSet<StoreId>,
    links: JoinSet<()>,
}

impl StoreLinks {
    /// Nodes write in later ones, so whatever they make of a page outranks a late write of a tool's.
    pub const EPOCH: Epoch = Epoch(0);

    pub fn connect(operator: &Operator) -> StoreLinks {
        StoreLinks::new(operator, Config::default(), None)
    }

    fn new(operator: &Operator, config: Config, only_log: Option<Incarnation>) -> StoreLinks {
        let (me, heard) = (Operator::visitor(), Heard::of(&operator.options().book().map()));
        let config = Config { backlog_bytes: BACKLOG_BYTES, ..config };
        let (client, (report, news)) =
            (QuorumClient::new(config, me, heard, now()), mpsc::channel(16));
        let (operator, (senders, called, links)) = (operator.colleague(), Default::default());
        StoreLinks {
            operator,
            me,
            client,
            report,
            news,
            senders,
            ticked: Instant::now(),
            only_log,
            entries_per_run: None,
            called,
            relinked: BTreeSet::new(),
            links,
        }
    }

    /// For [`Self::read_log`] alone. It calls only that log's stores, since all logs may be read at once.
    pub(crate) fn to_log(operator: &Operator, log: Incarnation) -> StoreLinks {
        let config = Config { window_bytes: RUNS_AT_ONCE * RUN_BYTES, ..Config::default() };
        StoreLinks::new(operator, config, Some(log))
    }

    fn call_new_stores(&mut self) {
        let map = self.client.map();
        self.operator.options().book().learn(map);
        let (stores, lanes) = wanted_links(map, self.only_log);
        let new = stores.into_iter().filter(|store| self.called.insert(*store));
        for (store, lane) in new.flat_map(|store| lanes.iter().map(move |&lane| (store, lane))) {
            let (mut dialer, report) =
                (self.operator.store_dialer(self.me, store, lane), self.report.clone());
            self.links.spawn(async move {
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

    pub(crate) fn sealed_end(&self, log: Incarnation) -> Option<LogIndex> {
        self.client.sealed_end(log)
    }

    /// Takes the first few MiB off `unread`, which are durable entries in order. Returns their places, and in no order those that are not trimmed.
    pub(crate) async fn read_log(
        &mut self,
        log: Incarnation,
        unread: &mut Vec<Range<LogIndex>>,
        patience: Duration,
    ) -> Result<(Vec<Range<LogIndex>>, Vec<Bytes>), ServerError> {
        let deadline = Instant::now() + patience;
        while self.client.map().cluster.is_none() {
            if Instant::now() >= deadline {
                return Err(ServerError::Refused("the stores do not answer".into()));
            }
            self.exchange().await;
        }
        let (mut runs, mut all) = (take_runs(unread, self.entries_per_run), Vec::new());
        runs.iter().for_each(|run| self.client.read_log(now(), log, run.clone()));
        for _ in 0..runs.len() {
            let (entries, next) = match self.next_event(patience).await? {
                StorageEvent::LogRead { entries, next, .. } => (entries, next),
                other => unreachable!("a reader of logs was told {other:?}"),
            };
            all.extend(entries);
            if let Some(next) = next {
                let run = runs.iter_mut().find(|it| it.contains(&next)).expect("it was asked for");
                unread.push(next..std::mem::replace(&mut run.end, next));
            }
        }
        unread.sort_by_key(|it| it.start);
        // A little fewer, so that most runs come whole.
        let bytes = all.iter().map(|it| it.len() + 1).sum();
        let fitting = (all.len() * (RUN_BYTES / 8 * 7)).checked_div(bytes);
        self.entries_per_run = fitting.map(|it| it.max(1) as u64);
        Ok((runs, all))
    }

    /// Writes pages of trees that no node uses yet, and returns once all are synced on a quorum. The third store
    /// gets as long again, and a second more, which sets the pace by the slowest that is well, and leaves it
    /// little to catch up with.
    pub async fn write_pages(&mut self, images: Vec<(PageId, Bytes)>) -> Result<(), ServerError> {
        // Two runs make the same pages, but two releases may compress them differently.
        let version = PageVersion { epoch: Self::EPOCH, counter: rand::random_range(1..1 << 28) };
        let (began, count) = (Instant::now(), images.len());
        self.relinked.clear();
        for (page, image) in images {
            self.command(StorageCommand::WritePage {
                page,
                version,
                write: PageWrite::Image(image),
            });
        }
        for _ in 0..count {
            let event = self.next_event(WRITE_PATIENCE).await?;
            assert!(matches!(event, StorageEvent::PageWritten { .. }), "a write led to {event:?}");
        }
        self.let_all_catch_up(began.elapsed() + Duration::from_secs(1)).await;
        Ok(())
    }

    /// Whether so many stores may have restarted, since [`Self::write_pages`] began, that older disks would go unnoticed.
    pub async fn may_have_restarted(&mut self, written: PageId) -> Result<bool, ServerError> {
        // A link that has broken shows only when it is used.
        self.command(StorageCommand::ReadPage { page: written });
        let is_there = matches!(
            self.next_event(WRITE_PATIENCE).await?,
            StorageEvent::PageRead { stored: StoredPage::Present { .. } | StoredPage::Dropped, .. }
        );
        Ok(!is_there || self.relinked.len() >= self.called.len().min(2))
    }

    /// Goes on sending to the stores that were not needed for a quorum, unless they are down.
    async fn let_all_catch_up(&mut self, patience: Duration) {
        let deadline = Instant::now() + patience;
        while Instant::now() < deadline && self.client.is_any_store_at_work(now()) {
            self.exchange().await;
        }
    }

    /// Sends what there is, and takes in one frame, or none if a tick passes.
    async fn exchange(&mut self) {
        if self.ticked.elapsed() >= TICK {
            self.ticked = Instant::now();
            self.call_new_stores();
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
                sender.quieten(quietness(self.client.map().members().count()));
                if self.senders.insert((store, lane), sender).is_some() && lane != Lane::Log {
                    self.relinked.insert(store);
                }
            }
            Some((store, lane, News::Frame(frame))) => {
                self.client.handle_frame(now(), store, lane, &frame);
            }
            None => {}
        }
    }
}

/// Without a `length`, only the first range, whose reply will show one.
fn take_runs(unread: &mut Vec<Range<LogIndex>>, length: Option<u64>) -> Vec<Range<LogIndex>> {
    let (most, mut runs) = (length.map_or(1, |_| RUNS_AT_ONCE), Vec::new());
    for range in unread.iter_mut() {
        while !range.is_empty() && runs.len() < most {
            let end = length.map_or(range.end, |it| range.end.min(range.start + it));
            runs.push(std::mem::replace(&mut range.start, end)..end);
        }
    }
    unread.retain(|it| !it.is_empty());
    runs
}

fn wanted_links(map: &StoreMap, only_log: Option<Incarnation>) -> (Vec<StoreId>, &'static [Lane]) {
    let Some(log) = only_log else {
        return (map.members().map(|(store, _)| store).collect(), &Lane::ALL);
    };
    let placement = map.placements(Lane::Log).get(map.slice_of_log(log));
    let stores = placement.into_iter().flat_map(|it| it.holders().chain(it.unseated()));
    (stores.collect(), &[Lane::Log])
}

#[cfg(test)]
mod tests {
    use tidepool_store_client::map::Placement;

    use super::*;

    #[test]
    fn a_reader_of_one_log_calls_only_its_stores() {
        let group = |first| Placement::founded_on((3 * first..3 * first + 3).map(StoreId));
        let slices = Lane::ALL.map(|_| (0..68).map(group).collect());
        let map = StoreMap { slices, ..StoreMap::default() };
        for log in (1..100).map(Incarnation) {
            let holders = group(map.slice_of_log(log) as u16).holders().collect();
            assert_eq!(wanted_links(&map, Some(log)), (holders, &[Lane::Log][..]));
        }
    }
}
