//! Files of the earlier format, whose headers have no mark. `format_3.txt` has those of a lone store.

use tidepool_base::storage::{StorageCommand, StorageEvent, StoredPage};
use tidepool_base::{PageId, TreeId};
use tidepool_store::{Condition, FileId};

use crate::cluster::{A, Cluster, delta};
use crate::forgery::forged_batch;
use crate::memory_disk::Platter;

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

/// A known issue. Nothing tells such a batch from a real one, until a boot has listed the segment's length.
#[test]
#[should_panic(expected = "Dropped")]
fn nor_is_a_clients_batch_that_lies_exactly_at_their_end() {
    let (mut cluster, mut platters) = (Cluster::unfounded(1, 0), recorded());
    let (&file, bytes) = platters[1].files.iter_mut().next_back().unwrap();
    bytes.extend(forged_batch(file, bytes.len(), &[]));
    cluster.boot_from(A, platters);
    cluster.await_ready();
    assert_eq!(cluster.read(2, 0), "image+2");
}
