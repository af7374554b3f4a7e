//! What plans cost in round trips, which only a cluster counts.

use tidepool_testbed::rows;

use crate::start;

#[test]
fn an_accounts_last_postings_are_read_from_all_partitions_at_once() {
    let cluster = start("--nodes 3");
    let (mut loader, mut reader) = (cluster.connect(0), cluster.connect(1));
    let mut setup = "CREATE TABLE postings (id int, month int, account int, amount int) PARTITION BY RANGE (month);".to_owned();
    for month in 0..13 {
        setup += &format!(
            "CREATE TABLE postings{month} PARTITION OF postings FOR VALUES FROM ({month}) TO ({month} + 1);"
        );
    }
    loader.batch_execute(&(setup + "CREATE INDEX ON postings (account, id)")).unwrap();
    for month in 0..13 {
        let load = format!(
            "INSERT INTO postings SELECT {month} * 2000 + n, {month}, n % 1000, 1 FROM generate_series(0, 1999) n"
        );
        loader.batch_execute(&load).unwrap();
    }
    let last = |account| {
        format!("SELECT * FROM postings WHERE account = {account} ORDER BY id DESC LIMIT 20")
    };
    assert_eq!(rows(&mut reader, &last(7)).len(), 20);
    let plan = rows(&mut reader, &format!("EXPLAIN ANALYZE {}", last(700)));
    let trips = plan.iter().find_map(|line| line.split_once("Round Trips: ")).expect("a count");
    // The snapshot, the count of partitions, the entries and the rows. A range that crosses into another leaf may take one more.
    assert!(trips.1.parse::<u32>().unwrap() <= 6, "{plan:#?}");
}
