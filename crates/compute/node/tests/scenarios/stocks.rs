//! A busy sequence's stock outlasts a change of members.

use tidepool_base::Epoch;
use tidepool_base::control::Duty;
use tidepool_protocol::{Dispensed, Request, SequenceCall, Values};

use crate::cluster::Cluster;
use crate::early_draws::{SEQUENCE, call};

fn draw(cluster: &mut Cluster) -> Dispensed {
    let drawer = cluster.begin(4);
    let drawn = call(cluster, drawer, SequenceCall::Draw(1));
    cluster.end(drawer);
    drawn
}

fn next_value(cluster: &mut Cluster) -> Option<i64> {
    Some(draw(cluster).values).filter(|it| it.count > 0).map(|it| it.next)
}

fn stocked() -> Cluster {
    let mut cluster = Cluster::start(4, |_| {});
    let (generation, stocker) = (draw(&mut cluster).generation, cluster.begin(4));
    let stock = Values { next: 1, step: 1, count: 1000 };
    call(&mut cluster, stocker, SequenceCall::Stock(generation, 0, stock));
    cluster.end(stocker);
    cluster
}

#[test]
fn only_the_coordinators_death_leaves_a_gap() {
    let changes: [fn(&mut Cluster); 6] = [
        |it| it.join(5),
        |it| it.replace(&[3], []),
        |it| it.demote(2),
        |it| it.demote(1),
        |it| it.assign(1, Duty::Full),
        |it| it.replace(&[1], []),
    ];
    let cluster = &mut stocked();
    let values = changes.map(|change| {
        change(cluster);
        next_value(cluster)
    });
    assert_eq!(values, [Some(1), Some(2), Some(3), Some(4), Some(5), None]);
}

#[test]
fn a_site_that_takes_over_has_no_stock() {
    let cluster = &mut stocked();
    cluster.view.epoch.0 += Epoch::TAKEOVER_MARGIN;
    cluster.start_epoch();
    assert_eq!(next_value(cluster), None);
}

#[test]
fn a_value_is_given_back_only_once() {
    let cluster = &mut stocked();
    let (Dispensed { generation, values, .. }, carrier) = (draw(cluster), cluster.begin(3));
    let give_back = SequenceCall::GiveBack(generation, values);
    cluster.submit(carrier, Request::Sequence(SEQUENCE, give_back));
    cluster.rest();
    assert_eq!(next_value(cluster), Some(1));
    cluster.join(5);
    assert_eq!(next_value(cluster), Some(2));
}
