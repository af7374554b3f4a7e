//! The same stores with real threads, sockets and files.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidepool_base::storage::{StorageCommand, StorageEvent, StoredPage};
use tidepool_base::{Incarnation, Moment, StoreId};
use tidepool_net::{Addresses, Dialer, Greeting, Listener, Party, Secret, Sender, Service};
use tidepool_store::{Config, DataDirectory, DataPath};
use tidepool_store_client::{Heard, Lane, QuorumClient};
use tokio::sync::{mpsc, watch};
use tokio::time::{sleep, timeout};

use crate::cluster::{append, first_map, image, page};

fn secret() -> Secret {
    Secret::new(&[b's'; 32]).unwrap()
}

/// Keeps its address while the store in it comes and goes.
struct Machine {
    directory: PathBuf,
    running: watch::Sender<Option<Arc<DataPath>>>,
}

impl Machine {
    async fn listen(directory: PathBuf) -> (Machine, String) {
        let mut listener = Listener::bind("127.0.0.1:0", secret()).await.unwrap();
        let (address, (running, current)) =
            (listener.address(), watch::channel(None::<Arc<DataPath>>));
        tokio::spawn(async move {
            loop {
                let link = listener.accept().await;
                if let Some(path) = &*current.borrow() {
                    path.accept(link);
                }
            }
        });
        (Machine { directory, running }, address.to_string())
    }

    fn boot(&self, me: u16, addresses: &[String]) {
        self.running.send_replace(None);
        let directory = DataDirectory::open(&self.directory).unwrap();
        let config = Config::small(StoreId(me), rand::random());
        let path =
            DataPath::start(directory, config, &Addresses::in_order(addresses), &secret()).unwrap();
        self.running.send_replace(Some(Arc::new(path)));
    }

    fn path(&self) -> Arc<DataPath> {
        self.running.borrow().clone().unwrap()
    }

    async fn await_ready(&self) {
        while !self.path().status().is_ready() {
            sleep(Duration::from_millis(5)).await;
        }
    }
}

struct Node {
    client: QuorumClient,
    senders: Vec<watch::Receiver<Option<Sender>>>,
    frames: mpsc::UnboundedReceiver<(StoreId, Lane, Vec<u8>)>,
    started: Instant,
}

impl Node {
    fn connect(me: Incarnation, addresses: &[String]) -> Node {
        let (inbox, frames) = mpsc::unbounded_channel();
        let mut senders = Vec::new();
        for (store, address) in (0..).map(StoreId).zip(addresses) {
            for (lane, service) in [(Lane::Log, Service::Log), (Lane::Page, Service::Page)] {
                let (caller, callee) = (Party::Node(me), Party::Store(store));
                let mut dialer = Dialer::new(
                    address,
                    secret(),
                    Greeting { service, caller, callee, cluster: None },
                );
                let ((publish, sender), inbox) = (watch::channel(None), inbox.clone());
                senders.push(sender);
                tokio::spawn(async move {
                    loop {
                        let mut link = dialer.dial().await;
                        publish.send_replace(Some(link.sender));
                        while link.receiver.receive().await.is_ok() {
                            let _ = inbox.send((
                                store,
                                lane,
                                link.receiver.next_frame().unwrap().to_vec(),
                            ));
                        }
                    }
                });
            }
        }
        let client = QuorumClient::new(
            tidepool_store_client::Config::default(),
            me,
            Heard::default(),
            Moment::ZERO,
        );
        Node { client, senders, frames, started: Instant::now() }
    }

    async fn ask(&mut self, command: StorageCommand) -> StorageEvent {
        self.client.handle_command(Moment::ZERO + self.started.elapsed(), command);
        loop {
            let now = Moment::ZERO + self.started.elapsed();
            self.client.handle_tick(now);
            self.client.flush(now);
            while let Some((store, lane, frame)) = self.client.poll_frame() {
                let sender = self.senders[2 * usize::from(store.0) + lane as usize].borrow();
                sender.iter().for_each(|sender| sender.send(&frame));
            }
            if let Ok(Some((store, lane, frame))) =
                timeout(Duration::from_millis(5), self.frames.recv()).await
            {
                self.client.handle_frame(now, store, lane, &frame);
            }
            if let Some(event) = self.client.poll_event() {
                return event;
            }
        }
    }
}

#[tokio::test]
async fn stores_are_wiped_one_after_another_and_keep_everything() {
    timeout(Duration::from_secs(120), wipe_in_turn()).await.unwrap();
}

async fn wipe_in_turn() {
    const PAGES: u64 = 20;
    let root = tempfile::tempdir().unwrap();
    let (mut machines, mut addresses) = (Vec::new(), Vec::new());
    for name in ["a", "b", "c"] {
        let (machine, address) = Machine::listen(root.path().join(name)).await;
        machines.push(machine);
        addresses.push(address);
    }
    (0..).zip(&machines).for_each(|(me, machine)| machine.boot(me, &addresses));
    machines[0].path().found(&first_map(1, &[None; 3])).await.unwrap();

    // Enough to fill, clean and recycle segments.
    let mut writer = Node::connect(Incarnation(1), &addresses);
    let text = |counter: u64| format!("{counter:2000}");
    for index in 0..30 * PAGES {
        writer.ask(append(index, &text(index))).await;
        writer.ask(image(index % PAGES, index, &text(index))).await;
    }
    for (me, machine) in (0..).zip(&machines) {
        machine.running.send_replace(None);
        std::fs::remove_dir_all(&machine.directory).unwrap();
        machine.boot(me, &addresses);
        machine.await_ready().await;
    }
    (0..).zip(&machines).for_each(|(me, machine)| machine.boot(me, &addresses));

    let (mut reader, log) = (Node::connect(Incarnation(2), &addresses), Incarnation(1));
    reader.ask(StorageCommand::Seal { log }).await;
    let entries = (29 * PAGES..30 * PAGES).map(|index| text(index).into()).collect();
    let read = reader.ask(StorageCommand::ReadLog { log, from: 29 * PAGES }).await;
    assert_eq!(read, StorageEvent::LogRead { log, entries, next: None });
    for number in 0..PAGES {
        let read = reader.ask(StorageCommand::ReadPage { page: page(number) }).await;
        let StorageEvent::PageRead { stored: StoredPage::Present { bytes, .. }, .. } = read else {
            panic!("{read:?}")
        };
        assert_eq!(bytes, text(29 * PAGES + number));
    }
    assert_eq!(writer.ask(append(30 * PAGES, "late")).await, StorageEvent::Fenced);
}
