//! Files of the earlier format, whose headers have no mark. `format_3.txt` has those of a lone store.

use crc32c::crc32c;
use tidepool_base::storage::{StorageCommand, StorageEvent, StoredPage};
use tidepool_base::{Moment, PageId, StoreId, TreeId};
use tidepool_store::{Condition, Config, FileId, Store, StoreError};

use crate::cluster::{A, Cluster, delta};
use crate::forgery::forged_batch;
use crate::memory_disk::{MemoryDisk, Platter};

fn recorded() -> [Platter; 2] {
    let mut platters: [Platter; 2] = Default::default();
    for line in include_str!("format_3.txt").lines() {
        let [lane, file, digits] = line.split(' ').collect::<Vec<_>>()[..] else {
            panic!("{line}")
        };
        let byte = |at| u8::from_str_radix(&digits[at..at + 2], 16).unwrap();
        let bytes = (0..digits.len()).step_by(2).map(byte).collect();
        platters[usize::from(lane == "pages")].files.insert(FileId(file.parse().unwrap()), bytes);
    }
    platters
}

fn expect_all_data(cluster: &mut Cluster) {
    cluster.await_ready();
    cluster.save(2, delta(0, 3, "+3"));
    cluster.run(3000);
    cluster.boot(A);
    cluster.await_ready();
    assert_eq!(cluster.read(3, 0), "image+2+3");
    assert_eq!(cluster.recover(3, 1), ["first", "second"]);
    let page = PageId { tree: TreeId(99), number: 0 };
    let read = cluster.ask(3, StorageCommand::ReadPage { page });
    assert_eq!(read, StorageEvent::PageRead { page, stored: StoredPage::Dropped });
}

#[test]
fn they_are_read_and_added_to() {
    let mut cluster = Cluster::unfounded(1, 0);
    cluster.boot_from(A, recorded());
    expect_all_data(&mut cluster);
}

#[test]
fn what_lies_beyond_a_gap_in_them_is_never_replayed() {
    let (mut cluster, mut platters) = (Cluster::unfounded(1, 0), recorded());
    for (&file, bytes) in platters.iter_mut().flat_map(|platter| &mut platter.files) {
        bytes.resize(bytes.len() + 64, 0);
        bytes.extend(forged_batch(file, bytes.len(), &[]));
    }
    cluster.boot_from(A, platters);
    cluster.run(100);
    assert_eq!(cluster.status(A).logs.condition, Condition::Bereft { with: None });
    cluster.accept_loss(A, &[]);
    expect_all_data(&mut cluster);
}

/// The recorded files, and one more of pages, which a removed file may have become. `finish` ends it.
fn with_a_reused_file(finish: impl Fn(FileId, &mut Vec<u8>)) -> [Platter; 2] {
    let (mut platters, file) = (recorded(), FileId(4));
    let mut bytes = [empty_batch(file, 0), empty_batch(file, 32)].concat();
    finish(file, &mut bytes);
    platters[1].files.insert(file, bytes);
    platters
}

fn empty_batch(file: FileId, offset: usize) -> Vec<u8> {
    let header = [file.0, offset as u32, 0, 0, 0, 0].map(u32::to_le_bytes).concat();
    [&header[..], &crc32c(&header).to_le_bytes(), &[0; 4]].concat()
}

fn open(platters: [Platter; 2], trusts_old_files: bool) -> Result<(), StoreError> {
    let [logs, pages] = platters.map(|platter| {
        let disk = MemoryDisk::default();
        *disk.platter() = platter;
        disk
    });
    let config = Config { trusts_old_files, ..Config::small(StoreId(0), 0) };
    Store::open(config, logs, pages, Moment::default()).map(drop)
}

#[test]
fn they_are_refused_if_a_clients_batch_could_lie_exactly_at_their_end() {
    let forged =
        with_a_reused_file(|file, bytes| bytes.extend(forged_batch(file, bytes.len(), &[])));
    let refusal = open(forged, false).unwrap_err().to_string();
    assert!(refusal.contains("Restore a backup"), "{refusal}");

    let honest = || with_a_reused_file(|_, bytes| bytes.extend(b"what an older file held"));
    assert!(matches!(open(honest(), false), Err(StoreError::Forgeable(4))));
    open(honest(), true).unwrap();
}

#[test]
fn they_are_opened_if_their_end_is_certain() {
    let filled = Config::small(StoreId(0), 0).least_page_segment_bytes as usize;
    let mut never_reused = recorded();
    never_reused[1].files.values_mut().next_back().unwrap().extend(b"a torn batch");
    for platters in [
        with_a_reused_file(|_, _| {}),
        with_a_reused_file(|_, bytes| bytes.resize(filled, 0)),
        with_a_reused_file(|_, bytes| bytes[32..].fill(7)),
        never_reused,
    ] {
        let mut cluster = Cluster::unfounded(1, 0);
        cluster.boot_from(A, platters);
        expect_all_data(&mut cluster);
    }
}
