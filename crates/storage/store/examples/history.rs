//! What a store's boot, memory and writing cost as its history grows.
//!
//! One page lane on real files, with no network. Each round adds pages that are never touched
//! again, mixed with deltas to a fixed set of pages in use, and then boots. The pages are tiny, so
//! that a small disk holds as many as a large one would; the index doesn't depend on their size.

use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Result, ensure};
use clap::Parser;
use tidepool_base::storage::{PageVersion, PageWrite};
use tidepool_base::{ClusterId, Epoch, Incarnation, Moment, PageId, StoreId, TreeId};
use tidepool_store::{Condition, Config, Files, Lane, Party, Replica, planner};
use tidepool_store_client::protocol::{
    self, Call, Outcome, PageCopy, Piece, Reply, Request, Response, Ticket,
};

const NODES: u64 = 24;
const NODE: Party = Party::Node(Incarnation(1));
const WRITES_PER_CALL: u64 = 4000;
const DELTAS_PER_IMAGE: u64 = 48;

#[derive(Parser)]
struct Options {
    /// A new directory, which is removed afterwards
    #[arg(long)]
    dir: PathBuf,
    /// Millions of pages of history after each round
    #[arg(long, value_delimiter = ',', default_value = "2,4,8,16")]
    millions: Vec<u64>,
    #[arg(long, default_value_t = 100_000)]
    pages_in_use: u64,
    #[arg(long, default_value_t = 128)]
    index_mib: usize,
}

struct Store {
    replica: Replica,
    started: Instant,
}

impl Store {
    fn boot(options: &Options) -> Result<Store> {
        let started = Instant::now();
        let config = Config { index_bytes: options.index_mib << 20, ..Config::new(StoreId(0), 0) };
        let files = Files::open(options.dir.clone(), config.page_segment_bytes, false)?;
        let mut replica = Replica::open(config, Lane::Page, Box::new(files), Moment::ZERO)?;
        let map = planner::first_map(ClusterId(1), vec![Default::default()], config.section_mask);
        replica.found(Moment::ZERO, &map.into())?;
        let mut store = Store { replica, started };
        while store.replica.status().condition != Condition::Serving {
            store.call(Vec::new())?;
        }
        Ok(store)
    }

    fn call(&mut self, requests: Vec<Request>) -> Result<Vec<(Ticket, Response)>> {
        let now = Moment::ZERO + self.started.elapsed();
        let call = Call { requests: (1..).map(Ticket).zip(requests).collect(), ..Call::default() };
        self.replica.handle_tick(now);
        self.replica.handle_frame(now, NODE, &protocol::encode(&call, 0));
        self.replica.flush(now)?;
        let (_, frame) = self.replica.poll_frame().expect("every call is answered");
        Ok(match protocol::decode::<Reply>(&frame)?.outcome {
            Outcome::Served { responses, .. } => responses,
            _ => Vec::new(),
        })
    }
}

/// The pages of a tree, as all nodes would number them.
fn page(tree: u64, count: u64) -> PageId {
    let maker = Incarnation((count % NODES) as u32);
    PageId { tree: TreeId(tree), number: maker.unique_number(count / NODES) }
}

fn write(page: PageId, counter: u64) -> Request {
    let version = |counter| PageVersion { epoch: Epoch(1), counter };
    let bytes = page.number.to_le_bytes().to_vec().into();
    let write = match counter == 0
        || (counter + page.stable_hash() % 1000).is_multiple_of(DELTAS_PER_IMAGE)
    {
        true => PageWrite::Image(bytes),
        false => PageWrite::Delta { base: version(counter - 1), bytes },
    };
    Request::WritePage {
        page,
        piece: Piece::of(version(counter), write),
        urgency: Default::default(),
    }
}

fn main() -> Result<()> {
    let options = Options::parse();
    std::fs::create_dir(&options.dir)?;
    let (mut store, mut pages) = (Store::boot(&options)?, 0);
    println!("pages  bytes a write  of them index  boot ms  index MB  cold read µs");
    for millions in &options.millions {
        let (before, first) = (store.replica.status().counters, pages);
        while pages < millions * 1_000_000 {
            let writes = (pages..pages + WRITES_PER_CALL / 2).flat_map(|count| {
                let (in_use, round) = (count % options.pages_in_use, count / options.pages_in_use);
                [write(page(1, count), 0), write(page(2, in_use), round)]
            });
            let responses = store.call(writes.collect())?;
            ensure!(responses.iter().all(|(_, response)| *response == Response::Done));
            pages += WRITES_PER_CALL / 2;
        }
        let after = store.replica.status().counters;
        let per_write = |bytes| bytes as f64 / (2 * (pages - first)) as f64;

        drop(store);
        store = Store::boot(&options)?;
        let (boot, status) = (store.started.elapsed(), store.replica.status());
        ensure!(status.items == pages + options.pages_in_use);

        let (start, reads) = (Instant::now(), 500);
        let wanted: Vec<_> = (0..reads).map(|_| page(1, rand::random_range(0..pages))).collect();
        let read = |&page: &PageId| Request::ReadPage { page, with_bytes: true };
        let responses = store.call(wanted.iter().map(read).collect())?;
        let is_right = |(page, (_, response)): (&PageId, &(Ticket, Response))| matches!(response, Response::Page(PageCopy::Sent(piece)) if piece.bytes[..] == page.number.to_le_bytes());
        ensure!(wanted.iter().zip(&responses).filter(|each| is_right(*each)).count() == reads);
        println!(
            "{millions:4}M  {:13.1}  {:13.1}  {:7}  {:8}  {:12}",
            per_write(after.written_bytes - before.written_bytes),
            per_write(after.inventory_bytes - before.inventory_bytes),
            boot.as_millis(),
            status.index_bytes / 1_000_000,
            start.elapsed().as_micros() / reads as u128,
        );
    }
    drop(store);
    Ok(std::fs::remove_dir_all(&options.dir)?)
}
