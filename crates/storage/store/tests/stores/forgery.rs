//! A segment's file is used again without being erased, so a boot meets bytes that a client chose.

use crc32c::crc32c;
use tidepool_store::FileId;
use tidepool_store_client::Lane;

use crate::cluster::{A, Cluster, append, image};

/// Says that the tree of the tests' pages is dropped, and that all logs are deleted.
const DIRECTORY: [u8; 9] = [7, 1, 7, 0, 4, 1, 0, 100, 0];

/// Right in all that a client can know. `mark` is its guess at the rest, or empty for format 3.
pub fn forged_batch(segment: FileId, offset: usize, mark: &[u8]) -> Vec<u8> {
    let words = [segment.0, offset as u32, 0, DIRECTORY.len() as u32, 0, crc32c(&DIRECTORY)];
    let header = [words.map(u32::to_le_bytes).as_flattened(), mark].concat();
    [&header[..], &crc32c(&header).to_le_bytes(), &DIRECTORY, &[0; 8]].concat()
}

/// `leave` puts stale bytes in one lane's newest file, or in the one that is prepared after it.
fn survives(leave: impl Fn(FileId, &mut Vec<u8>, &mut Vec<u8>)) {
    let mut cluster = Cluster::new();
    cluster.save(1, append(0, "an entry"));
    cluster.save(1, image(0, 1, "a page"));
    cluster.run(1000);
    cluster.crash(A);
    for lane in Lane::ALL {
        let (disk, mut prepared) = (cluster.disk(A, lane), Vec::new());
        let files = &mut disk.platter().files;
        let (&newest, bytes) = files.iter_mut().next_back().unwrap();
        leave(newest, bytes, &mut prepared);
        files.insert(FileId(newest.0 + 1), prepared);
    }
    cluster.boot(A);
    cluster.await_ready();
    cluster.run(1000);
    let status = cluster.status(A);
    assert_eq!(status.logs.counters.checksum_failures + status.pages.counters.checksum_failures, 0);
    assert_eq!(cluster.read(2, 0), "a page");
    assert_eq!(cluster.recover(2, 1), ["an entry"]);
}

#[test]
fn stale_bytes_are_taken_neither_for_a_batch_nor_for_damage() {
    for mark in [&[][..], &[0; 8]] {
        for gap in [0, 64] {
            survives(|newest, bytes, _| {
                bytes.resize(bytes.len() + gap, 0);
                bytes.extend(forged_batch(newest, bytes.len(), mark));
            });
        }
        survives(|newest, _, prepared| {
            prepared.resize(64, 0);
            prepared.extend(forged_batch(FileId(newest.0 + 1), 64, mark));
        });
    }
}
