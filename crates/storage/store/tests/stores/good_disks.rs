//! A disk that lacks nothing must not pass for old.

use tidepool_base::StoreId;
use tidepool_store::Replica;
use tidepool_store_client::Lane;
use tidepool_store_client::protocol::{self, Call, MapNews, Piece, Reply, Request, Ticket};

use crate::cluster::{A, B, Cluster, image, node, page, version};

#[test]
fn a_store_that_hears_of_its_write_off_amid_a_batch_has_lost_nothing() {
    let mut cluster = Cluster::new();
    cluster.save(1, image(0, 1, "kept"));
    cluster.run(500);
    let now = cluster.now;
    let replica = cluster.machine(A).store.as_mut().unwrap().replica(Lane::Page);
    let map = MapNews::of(replica.map(), 1);
    let send = |replica: &mut Replica, call: Call| {
        replica.handle_frame(
            now,
            node(2),
            &protocol::encode(&Call { map: map.clone(), ..call }, 0),
        );
    };

    // The answer to the write waits for its batch, which is still open when the news comes.
    let piece = Piece { base: None, version: version(1), deltas: 0, bytes: "late".into() };
    let write = Request::WritePage { page: page(1), piece, urgency: Default::default() };
    send(replica, Call { requests: vec![(Ticket(1), write)], ..Call::default() });
    send(replica, Call { number: 1, boots: vec![(0, [3, 0, 0])], ..Call::default() });
    while let Some(job) = replica.start_flush(now).ok().and_then(|()| replica.poll_job()) {
        replica.handle_done(now, job.run()).unwrap();
    }
    let (_, answer) =
        std::iter::from_fn(|| replica.poll_frame()).find(|it| it.0 == node(2)).unwrap();
    let Reply { progress, .. } = protocol::decode(&answer).unwrap();
    send(
        replica,
        Call {
            number: 2,
            progress: [(StoreId(0), progress)].into_iter().collect(),
            ..Call::default()
        },
    );

    // So the group can still bear the loss of a disk.
    cluster.boot_empty(B);
    cluster.await_ready();
    assert_eq!(cluster.read(1, 0), "kept");
}
