//! The examples of docs/newer-sql.md. `differential.rs` compares more with PostgreSQL 18.

use tidepool_testbed::{rows, sqlstate};

#[test]
fn the_manual_is_right() {
    let cluster = crate::start("--nodes 1");
    let (client, manual) =
        (&mut cluster.connect(0), include_str!("../../../../../docs/newer-sql.md"));
    for line in manual.split("```").filter_map(|it| it.strip_prefix("sql\n")).flat_map(str::lines) {
        match line.split_once(" -- ") {
            Some((sql, "0A000")) => assert_eq!(sqlstate(client, sql), "0A000", "{sql}"),
            Some((sql, answer)) => assert_eq!(rows(client, sql), [answer], "{sql}"),
            None => assert!(rows(client, line).is_empty(), "{line}"),
        }
    }
}
