//! Reads that don't wait for a sync.

use tidepool_base::Moment;
use tidepool_store::{Job, Replica};
use tidepool_store_client::protocol::{self, Call, Piece, Reply, Request, Ticket};
use tidepool_store_client::{Lane, RangeSet};

use crate::cluster::{A, Cluster, image, node, page, version};

/// A store with pages 0 and 1, whose writes are done only when the test says so.
struct Stalled {
    cluster: Cluster,
    writes: Vec<Job>,
}

impl Stalled {
    fn new() -> Stalled {
        let mut cluster = Cluster::with(1, 0);
        (0..2).for_each(|number| cluster.save(1, image(number, 1, "synced")));
        Stalled { cluster, writes: Vec::new() }
    }

    fn replica(&mut self) -> (&mut Replica, Moment) {
        let now = self.cluster.now;
        (self.cluster.machine(A).store.as_mut().unwrap().replica(Lane::Page), now)
    }

    /// Returns the numbers of the calls that are answered, each with the oldest that is owed.
    fn call(&mut self, number: u64, fenced: RangeSet, request: Request) -> Vec<(u64, u64)> {
        let (replica, now) = self.replica();
        let requests = vec![(Ticket(1), request)];
        let call = Call { number, fenced, requests, ..Call::default() };
        replica.handle_frame(now, node(2), &protocol::encode(&call, 0));
        self.replies()
    }

    fn replies(&mut self) -> Vec<(u64, u64)> {
        let (replica, now) = self.replica();
        let mut writes = Vec::new();
        while let Some(job) = replica.start_flush(now).ok().and_then(|()| replica.poll_job()) {
            match job.is_write() {
                true => writes.push(job),
                false => replica.handle_done(now, job.run()).unwrap(),
            }
        }
        let frames = Vec::from_iter(std::iter::from_fn(|| replica.poll_frame()));
        self.writes.extend(writes);
        let replies = frames.iter().map(|(_, frame)| protocol::decode::<Reply>(frame).unwrap());
        replies.map(|reply| (reply.number, reply.oldest_owed)).collect()
    }

    fn sync(&mut self) -> Vec<(u64, u64)> {
        let done = self.writes.pop().unwrap().run();
        let (replica, now) = self.replica();
        replica.handle_done(now, done).unwrap();
        self.replies()
    }
}

fn read(number: u64) -> Request {
    Request::ReadPage { page: page(number), with_bytes: true }
}

#[test]
fn a_read_waits_only_for_the_sync_of_its_own_page() {
    let (mut store, none) = (Stalled::new(), RangeSet::default);
    let piece = Piece { base: None, version: version(2), deltas: 0, bytes: "unsynced".into() };
    assert_eq!(
        store.call(
            0,
            none(),
            Request::WritePage { page: page(0), piece, urgency: Default::default() }
        ),
        []
    );
    assert_eq!(store.call(1, none(), read(0)), []);
    assert_eq!(store.call(2, none(), read(1)), [(2, 0)]);
    assert_eq!(store.sync(), [(0, 0), (1, 0)]);
    assert_eq!(store.call(3, none(), read(0)), [(3, 3)]);
}

#[test]
fn a_read_that_fences_waits_for_the_fence_and_so_do_later_ones() {
    let mut store = Stalled::new();
    assert_eq!(store.call(0, RangeSet::only(1), read(0)), []);
    assert_eq!(store.call(1, RangeSet::only(1), read(1)), []);
    assert_eq!(store.sync(), [(0, 0), (1, 0)]);
}
