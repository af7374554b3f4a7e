//! The other side of the store-engine trade-off: raft-engine for logs and fjall for pages.
//!
//! It speaks the real protocol with the same two threads and group commit, but has no fences,
//! boots, catching up or scrub, which can only flatter it.

use std::cell::RefCell;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::Result;
use fjall::{
    Database, Keyspace, KeyspaceCreateOptions, KvSeparationOptions, OwnedWriteBatch, PersistMode,
};
use protobuf::well_known_types::BytesValue;
use raft_engine::{Engine, LogBatch, MessageExt, ReadableSize};
use rustc_hash::FxHashMap;
use tidepool_base::storage::PageVersion;
use tidepool_base::{ClusterId, PageId};
use tidepool_net::{Link, Listener, Party, Service};
use tidepool_quorum::protocol::{self, Call, Outcome, PageCopy, Piece, Reply, Request, Response};
use tokio::io::AsyncReadExt;
use tokio::sync::{Notify, mpsc};
use tokio::task::{LocalSet, spawn_local};

trait Backend {
    fn serve(&mut self, node: u64, request: Request) -> Response;
    fn sync(&mut self);
}

struct Logs {
    engine: Engine,
    batch: LogBatch,
    trims: Vec<(u64, u64)>,
    last_purge: Instant,
    /// raft-engine takes no gaps, so entries are numbered as they come.
    counts: FxHashMap<u64, u64>,
}

struct Indexed;

impl MessageExt for Indexed {
    type Entry = BytesValue;

    fn index(entry: &BytesValue) -> u64 {
        u64::from_le_bytes(*entry.value.first_chunk().unwrap())
    }
}

impl Backend for Logs {
    fn serve(&mut self, node: u64, request: Request) -> Response {
        match request {
            Request::Append { index, entry, .. } => {
                let count = self.counts.entry(node).or_default();
                *count += 1;
                let value = [&count.to_le_bytes()[..], &entry].concat();
                self.batch
                    .add_entries::<Indexed>(node, &[BytesValue { value, ..Default::default() }])
                    .unwrap();
                Response::Appended { end: index + 1 }
            }
            Request::Trim { before } => {
                self.trims.push((node, before));
                Response::Trimmed { before }
            }
            _ => Response::Done,
        }
    }

    fn sync(&mut self) {
        for (node, index) in self.trims.drain(..) {
            self.batch.add_command(node, raft_engine::Command::Compact { index });
        }
        self.engine.write(&mut self.batch, true).unwrap();
        if self.last_purge.elapsed() > Duration::from_secs(1) {
            self.last_purge = Instant::now();
            self.engine.purge_expired_files().unwrap();
        }
    }
}

/// Each piece is a key of its own: the page, then the piece's position in the chain.
struct Pages {
    database: Database,
    pieces: Keyspace,
    batch: OwnedWriteBatch,
    index: FxHashMap<PageId, (PageVersion, u32)>,
}

fn key(page: PageId, position: u32) -> Vec<u8> {
    [&page.tree.0.to_be_bytes()[..], &page.number.to_be_bytes(), &position.to_be_bytes()].concat()
}

impl Backend for Pages {
    fn serve(&mut self, _: u64, request: Request) -> Response {
        match request {
            Request::WritePage { page, piece } => {
                let (version, count) = self.index.entry(page).or_default();
                if *version >= piece.version {
                    return Response::Done;
                } else if piece.base.is_some_and(|base| base != *version) {
                    return Response::Lacking;
                } else if piece.base.is_none() {
                    (1..*count)
                        .for_each(|position| self.batch.remove(&self.pieces, key(page, position)));
                    *count = 0;
                }
                self.batch.insert(&self.pieces, key(page, *count), &piece.bytes[..]);
                (*version, *count) = (piece.version, *count + 1);
                Response::Done
            }
            Request::ReadPage { page, with_bytes } => Response::Page(match self.index.get(&page) {
                None => PageCopy::Absent,
                Some(&(version, _)) if !with_bytes => PageCopy::Held(version),
                Some(&(version, count)) => {
                    let mut bytes = Vec::new();
                    for piece in self.pieces.range(key(page, 0)..key(page, count)) {
                        bytes.extend_from_slice(&piece.value().unwrap());
                    }
                    PageCopy::Sent(Piece {
                        base: None,
                        version,
                        deltas: count - 1,
                        bytes: bytes.into(),
                    })
                }
            }),
            _ => Response::Done,
        }
    }

    fn sync(&mut self) {
        let batch = std::mem::replace(&mut self.batch, self.database.batch());
        if !batch.is_empty() {
            batch.durability(Some(PersistMode::SyncData)).commit().unwrap();
        }
    }
}

fn open_logs(directory: PathBuf) -> Box<dyn Backend> {
    let config = raft_engine::Config {
        dir: directory.display().to_string(),
        target_file_size: ReadableSize::mb(16),
        purge_threshold: ReadableSize::mb(192),
        batch_compression_threshold: ReadableSize(0),
        enable_log_recycle: true,
        ..Default::default()
    };
    let (engine, batch) = (Engine::open(config).unwrap(), LogBatch::default());
    Box::new(Logs {
        engine,
        batch,
        trims: Vec::new(),
        last_purge: Instant::now(),
        counts: FxHashMap::default(),
    })
}

fn open_pages(directory: PathBuf, separates: bool) -> Box<dyn Backend> {
    let builder = Database::builder(directory).cache_size(256 << 20);
    let database = builder.journal_compression(fjall::CompressionType::None).open().unwrap();
    let options = || {
        KeyspaceCreateOptions::default()
            .with_kv_separation(separates.then(KvSeparationOptions::default))
    };
    let pieces = database.keyspace("pieces", options).unwrap();
    Box::new(Pages { batch: database.batch(), database, pieces, index: FxHashMap::default() })
}

#[tokio::main(flavor = "current_thread")]
pub async fn serve(directory: &Path, address: &str, separates: bool) -> Result<()> {
    std::fs::create_dir(directory)?;
    let lanes = ["logs", "pages"].map(|name| {
        let ((links, inbox), directory) = (mpsc::unbounded_channel(), directory.join(name));
        let open = move || {
            if name == "logs" { open_logs(directory) } else { open_pages(directory, separates) }
        };
        std::thread::Builder::new().name(name.into()).spawn(|| run_lane(open(), inbox)).unwrap();
        links
    });
    let (mut listener, mut parent) =
        (Listener::bind(address, crate::secret()).await?, tokio::io::stdin());
    loop {
        tokio::select! {
            link = listener.accept() => drop(lanes[usize::from(link.greeting.service == Service::Page)].send(link)),
            _ = parent.read_u8() => return Ok(()),
        }
    }
}

#[tokio::main(flavor = "current_thread")]
async fn run_lane(backend: Box<dyn Backend>, mut inbox: mpsc::UnboundedReceiver<Link>) {
    let shared = Rc::new((RefCell::new(backend), RefCell::new(Vec::new()), Notify::new()));
    let work = async {
        loop {
            let link = tokio::select! {
                Some(link) = inbox.recv() => link,
                () = shared.2.notified() => {
                    shared.0.borrow_mut().sync();
                    let held: Vec<(tidepool_net::Sender, bytes::Bytes)> = shared.1.take();
                    held.iter().for_each(|(sender, frame)| sender.queue(frame));
                    held.iter().for_each(|(sender, _)| sender.flush());
                    continue;
                }
            };
            let (mut link, shared) = (link.move_here().unwrap(), shared.clone());
            let Party::Node(node) = link.greeting.caller else { continue };
            spawn_local(async move {
                while link.receiver.receive().await.is_ok() {
                    while let Some(frame) = link.receiver.next_frame() {
                        let Call { number, requests, .. } = protocol::decode(frame).unwrap();
                        let serve = |(ticket, request)| {
                            (ticket, shared.0.borrow_mut().serve(node.0.into(), request))
                        };
                        let responses = requests.into_iter().map(serve).collect();
                        let outcome =
                            Outcome::Served { cluster: ClusterId(1), boots: [1; 3], responses };
                        shared.1.borrow_mut().push((
                            link.sender.clone(),
                            protocol::encode(&Reply { number, outcome }, 0),
                        ));
                    }
                    shared.2.notify_one();
                }
            });
        }
    };
    LocalSet::new().run_until(work).await
}
