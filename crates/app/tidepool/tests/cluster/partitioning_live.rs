//! The manual's recipe for partitioning a table that is in use.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::thread;

use tidepool_testbed::postgres::NoTls;
use tidepool_testbed::rows;

use crate::start;

#[test]
fn the_step_that_keeps_everyone_out_reads_no_row_and_fails_no_payment() {
    let manual = include_str!("../../../../../docs/schema-changes.md");
    let section = manual.split_once("### Partitioning a table that is in use").unwrap().1;
    let recipe = section.split("```").nth(1).unwrap().strip_prefix("sql").unwrap();
    let (online, exclusive) = recipe.split_once("-- This reads no row.").unwrap();

    let (cluster, notices) = (start("--nodes 2"), Arc::new(Mutex::new(Vec::new())));
    let (mut config, heard) = (cluster.config(0), notices.clone());
    config.notice_callback(move |it| heard.lock().unwrap().push(it.message().to_owned()));
    let admin = &mut config.connect(NoTls).unwrap();
    rows(
        admin,
        "CREATE TABLE transfers (id bigserial PRIMARY KEY, amount int, created_at timestamptz NOT NULL DEFAULT now());
         INSERT INTO transfers (amount) SELECT 0 FROM generate_series(1, 20000); SET client_min_messages = debug",
    );
    let (is_over, mut payer) = (AtomicBool::new(false), cluster.connect(1));
    let pay = payer.prepare("INSERT INTO transfers (amount) VALUES (1)").unwrap();
    let (paid, outcome) = thread::scope(|threads| {
        let paying = threads.spawn(|| {
            (0..)
                .take_while(|_| !is_over.load(Relaxed))
                .map(|_| payer.execute(&pay, &[]).unwrap())
                .sum::<u64>()
        });
        let outcome = online.split(';').try_for_each(|it| admin.batch_execute(it)).and_then(|()| {
            let earlier = std::mem::take(&mut *notices.lock().unwrap());
            admin.batch_execute(exclusive).map(|()| earlier)
        });
        is_over.store(true, Relaxed);
        (paying.join().unwrap(), outcome)
    });
    assert!(!outcome.unwrap().is_empty(), "a statement says which tables it reads");
    let reads = Vec::from_iter(
        notices.lock().unwrap().iter().filter(|it| it.contains("transfers_old")).cloned(),
    );
    assert!(reads.iter().all(|it| it.contains("is implied by existing constraints")), "{reads:?}");
    payer.execute(&pay, &[]).unwrap();
    rows(admin, "INSERT INTO transfers (amount, created_at) VALUES (1, '2040-05-05')");
    let totals = "SELECT tableoid::regclass, sum(amount) FROM transfers GROUP BY 1 ORDER BY 2";
    assert_eq!(
        rows(admin, totals),
        ["transfers_2040|1".to_owned(), format!("transfers_old|{}", paid + 1)]
    );
}
