//! Which goal is chosen from archives whose clocks and files have gone wrong.

use jiff::SignedDuration;
use tempfile::TempDir;
use tidepool_base::{
    Change, ClusterId, Incarnation, Key, RowBatch, Timestamp, TransactionId, TreeId,
};
use tidepool_server::Piece;
use tidepool_txn::prepared::{Body, Label, Pledge};

use crate::Error;
use crate::archive::{Archive, File, KeyOptions, Manifest, Moment, Origin, Segment, Series};
use crate::census::{Census, SeriesTag};
use crate::moments::Clock;
use crate::plan::{Goal, Plan, Wish};
use crate::selection::Selection;

const HOUR: i64 = 3_600_000;
/// The series that starts here holds the logs throughout. Any other has ended when the next starts.
const STILL_RUNNING: u64 = 1000;

/// The cluster's timestamps here are the true time, in milliseconds.
struct Place(Archive, TempDir);

fn time(milliseconds: i64) -> jiff::Timestamp {
    jiff::Timestamp::UNIX_EPOCH + SignedDuration::from_millis(1000 * HOUR + milliseconds)
}

impl Place {
    fn new() -> Place {
        let directory = TempDir::new().unwrap();
        let place = directory.path().to_str().unwrap();
        Place(Archive::open(place, &KeyOptions::default(), true).unwrap(), directory)
    }

    fn series(&self, cluster: u64, start: u64) -> Series {
        self.0.new_series(Origin {
            cluster: ClusterId(cluster),
            start: Timestamp(start),
            tag: Some(SeriesTag(start as u32)),
        })
    }

    async fn through(&self, wish: Wish) -> Result<u64, Error> {
        Ok(Goal::choose(&self.0, crate::survey::complete(&self.0).await?, wish).await?.through.0)
    }

    fn damage(&self, series: &Series, file: &str) {
        std::fs::write(self.1.path().join(&series.name).join(file), "rot").unwrap();
    }
}

/// A segment for each of these seconds. `noted` says when a snapshot was asked for and answered.
async fn write(
    series: &Series,
    seconds: std::ops::Range<u64>,
    noted: impl Fn(i64) -> Option<(i64, i64)>,
) {
    let moment = |snapshot: u64| {
        let (asked, answered) = noted(snapshot as i64)?;
        Some(Moment { asked: time(asked), answered: time(answered), snapshot: Timestamp(snapshot) })
    };
    let (start, mut after) = (Timestamp(1000 * seconds.start), 1000 * seconds.start);
    let ends = seconds.filter_map(|second| moment(1000 * (second + 1)));
    let mut clock = Clock::NEW;
    for (number, end) in (0..).zip(ends) {
        clock = clock.showing(end.asked).showing(end.answered);
        let segment = Segment {
            after: Timestamp(after),
            through: end.snapshot,
            time: end.asked,
            until: end.answered,
            pledge: None,
            reign: None,
            newest_incarnation: Incarnation(1),
            moments: (after..end.snapshot.0).step_by(20).skip(1).filter_map(moment).collect(),
            writes: Vec::new(),
            note: None,
            census: Some(Census {
                after: start,
                holding: [SeriesTag(STILL_RUNNING as u32)].into(),
            }),
            fingerprints: Vec::new(),
            clock: Some(clock),
            is_behind: false,
        };
        series.write(&series.seal_segment(number, segment).await).await.unwrap();
        after = end.snapshot.0;
    }
    let manifest = Manifest { base: 0, start, began: time(0), row_files: 0, first_restorable: 0 };
    series.write(&series.seal(File::Manifest { base: 0 }, manifest).await).await.unwrap();
}

fn off_by(error: i64) -> impl Fn(i64) -> Option<(i64, i64)> {
    move |now| Some((now + error, now + error + 1))
}

#[tokio::test]
async fn the_latest_backup_is_the_latest_by_the_clusters_timestamps() {
    let place = Place::new();
    write(&place.series(1, 0), 0..1, off_by(HOUR)).await;
    write(&place.series(1, 9000), 9..10, off_by(-HOUR)).await;
    write(&place.series(1, 5000), 5..6, off_by(0)).await;
    assert_eq!(place.through(Wish::Latest).await.unwrap(), 10_000);

    write(&place.series(2, 0), 0..1, off_by(0)).await;
    assert!(matches!(place.through(Wish::Latest).await, Err(Error::Mixed(..))));
}

#[tokio::test]
async fn an_unreadable_series_of_the_last_release_is_passed_over_if_it_was_stored_earlier() {
    let place = Place::new();
    let [old, new] = [0, 5000].map(|start| {
        place.0.new_series(Origin { cluster: ClusterId(1), start: Timestamp(start), tag: None })
    });
    write(&old, 0..1, off_by(0)).await;
    write(&new, 5..6, off_by(0)).await;
    let end = Segment { census: None, ..new.segment(0).await.unwrap() };
    let path = |series: &Series| place.1.path().join(&series.name).join("log/0000000000");
    std::fs::remove_file(path(&new)).unwrap();
    new.write(&new.seal_segment(0, end).await).await.unwrap();
    place.damage(&old, "log/0000000000");

    // In order; the old one went on; and copied in the order of the names.
    for (stored, is_passed_over) in
        [([1001, 6001], true), ([7001, 6001], false), ([8001, 9001], false)]
    {
        for (series, stored) in [&old, &new].into_iter().zip(stored) {
            std::fs::File::open(path(series))
                .unwrap()
                .set_modified(crate::system_time(time(stored)))
                .unwrap();
        }
        match place.through(Wish::Latest).await {
            Ok(6000) if is_passed_over => {}
            Err(Error::MayGoFurther { .. }) if !is_passed_over => {}
            other => panic!("{stored:?}: {other:?}"),
        }
    }
}

#[tokio::test]
async fn series_that_name_no_cluster_must_agree_with_the_clock() {
    let place = Place::new();
    write(&place.0.series("first".into()), 5..6, off_by(0)).await;
    write(&place.0.series("second".into()), 7..8, off_by(0)).await;
    assert_eq!(place.through(Wish::Latest).await.unwrap(), 8000);
    write(&place.0.series("of-an-heir".into()), 0..1, off_by(HOUR)).await;
    assert!(matches!(place.through(Wish::Latest).await, Err(Error::Mixed(..))));
}

#[tokio::test]
async fn a_time_is_found_though_the_clock_was_wrong_for_a_while() {
    for error in [-HOUR, HOUR] {
        let place = Place::new();
        let clock = |now| off_by(if (6000..12_000).contains(&now) { error } else { 0 })(now);
        write(&place.series(1, 0), 0..16, clock).await;
        for wanted in [3510, 14_510] {
            assert_eq!(place.through(Wish::At(time(wanted))).await.unwrap() as i64, wanted - 10);
        }
        let Err(Error::NoMoment { nearest, .. }) = place.through(Wish::At(time(9000))).await else {
            panic!("it was not refused for want of a moment");
        };
        let (before, after) = nearest.split_once(" and ").unwrap();
        assert!(place.through(Wish::At(before.parse().unwrap())).await.unwrap() <= 6000);
        assert!(place.through(Wish::At(after.parse().unwrap())).await.unwrap() >= 12_000);
    }
}

#[tokio::test]
async fn a_time_that_the_clock_showed_twice_is_refused() {
    let place = Place::new();
    write(&place.series(1, 0), 0..12, |now| off_by(if now < 6000 { 0 } else { -2000 })(now)).await;
    assert!(matches!(place.through(Wish::At(time(5000))).await, Err(Error::Ambiguous(_))));
    assert_eq!(place.through(Wish::At(time(7010))).await.unwrap(), 9000);
}

#[tokio::test]
async fn a_new_base_does_not_hide_that_the_clock_showed_a_time_twice() {
    for step in [4000, 100_000] {
        let place = Place::new();
        let series = place.series(1, 0);
        write(&series, 0..220, |now| off_by(if now < 110_000 { 0 } else { -step })(now)).await;
        let (base, start) = (110, Timestamp(110_000));
        let manifest =
            Manifest { base, start, began: time(0), row_files: 0, first_restorable: base };
        series.write(&series.seal(File::Manifest { base }, manifest).await).await.unwrap();
        let outcome = place.through(Wish::At(time(108_500))).await;
        assert!(matches!(outcome, Err(Error::Ambiguous(_))), "{step}: {outcome:?}");
    }
}

#[tokio::test]
async fn a_segment_that_was_slow_to_end_is_not_taken_for_an_earlier_time() {
    let place = Place::new();
    // The end of the third segment is asked for at 2 s, and comes at 7 s.
    let stalled = |now| match now {
        7000 => Some((2005, 7001)),
        3000 | 4000 | 5000 | 6000 => None,
        _ => off_by(0)(now),
    };
    write(&place.series(1, 0), 0..9, stalled).await;
    assert_eq!(place.through(Wish::At(time(2510))).await.unwrap(), 2500);
}

#[tokio::test]
async fn damage_is_in_the_way_only_of_what_needs_the_file() {
    let place = Place::new();
    let (old, new) = (place.series(1, 0), place.series(1, 5000));
    write(&old, 0..3, off_by(0)).await;
    write(&new, 5..9, off_by(0)).await;
    for file in ["log/0000000002", "log/0000000000", "manifests/0000000000"] {
        place.damage(&old, file);
        assert_eq!(place.through(Wish::Latest).await.unwrap(), 9000);
    }
    place.damage(&new, "log/0000000003");
    assert!(matches!(place.through(Wish::Latest).await, Err(Error::Damaged { .. })));
    assert_eq!(place.through(Wish::At(time(7010))).await.unwrap(), 7000);
}

#[tokio::test]
async fn a_base_that_lacks_any_part_of_a_named_tree_is_refused() {
    const LOADED: TreeId = TreeId(1 << 30);
    let piece = |tree, start: &str, next: Option<&str>| {
        let (start, next) = (start.as_bytes().into(), next.map(|it| Key::from(it.as_bytes())));
        Piece { tree, start, next, snapshot: Timestamp(500), rows: RowBatch::default() }
    };
    let halves = [("", Some("m")), ("m", None)];
    let (loaded, replaced) = (Some(Change::Delete), Some(Change::Put(Default::default())));
    let mut cases = Vec::new();
    for listing in [&None, &loaded, &replaced] {
        let parts = [(0..0, false), (0..1, false), (1..2, false), (0..2, true)];
        cases.extend(parts.clone().map(|it| (Some(SeriesTag(0)), listing, it)));
        // Earlier releases gave no tag, and read no tree that a prepared transaction had only made.
        match *listing == loaded {
            true => cases.extend(parts.map(|it| (None, listing, it))),
            false => cases.push((None, listing, (0..0, true))),
        }
    }
    for (tag, listing, (stored, is_whole)) in cases {
        let entry = tidepool_catalog::garbage_entry(LOADED);
        let writes = Vec::from_iter(listing.clone().map(|change| (entry, change)));
        let prepared = TransactionId { node: Incarnation(1), number: 1 };
        let pledge = Pledge { prepared, holdings: Default::default() };
        let label = Label { new_trees: vec![LOADED], ..Label::default() };
        let mut pieces = vec![piece(TreeId::PREPARED, "", None)];
        for (at, row) in (Body { pledge, writes }).record(b"load", label, Vec::new()) {
            pieces[0].rows.push(&at.key, &row);
        }
        pieces.extend(halves[stored].iter().map(|&(start, next)| piece(LOADED, start, next)));

        let place = Place::new();
        let series = place.0.new_series(Origin { cluster: ClusterId(1), start: Timestamp(0), tag });
        write(&series, 0..1, off_by(0)).await;
        series.write(&series.seal(File::Rows { base: 0, number: 0 }, pieces).await).await.unwrap();
        let mut goal = Plan::choose(&place.0, Wish::Latest, Selection::ALL, &Default::default())
            .await
            .unwrap()
            .goal;
        goal.manifest.row_files = 1;
        match Plan::check(&place.0, goal, Selection::ALL).await {
            Ok(_) => assert!(is_whole),
            Err(error) => assert!(!is_whole && error.to_string().contains("\"load\""), "{error}"),
        }
    }
}

#[tokio::test]
async fn a_series_whose_end_cannot_be_read_is_not_taken_for_older() {
    let place = Place::new();
    let followed = place.series(1, STILL_RUNNING);
    write(&followed, 1..6, off_by(0)).await;
    write(&place.series(1, 3000), 3..4, off_by(0)).await;
    (2..5).for_each(|number| place.damage(&followed, &format!("log/{number:010}")));
    assert!(matches!(place.through(Wish::Latest).await, Err(Error::MayGoFurther { .. })));
}
