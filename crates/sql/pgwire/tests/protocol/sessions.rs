//! Answers that depend on the session's settings or its database, against PostgreSQL too.

use tidepool_testbed::{Postgres, RawClient};

use crate::server::{PASSWORD, TestServer, on_both};

#[test]
fn a_shared_plan_prints_a_row_in_each_sessions_time_zone() {
    on_both(|connect| {
        connect().query("CREATE EXTENSION hstore").lines();
        for (zone, text) in [("UTC", "00:00:00+00"), ("Asia/Tokyo", "09:00:00+09")] {
            let mut client = connect();
            client.query(&format!("SET TimeZone = '{zone}'")).lines();
            let sql = "SELECT hstore(ROW(to_timestamp(0))) -> 'f1'";
            assert_eq!(client.extended(sql).sync().lines()[0], format!("(1970-01-01 {text})"));
        }
    });
}

#[test]
fn jsonb_is_ordered_by_the_databases_collation() {
    let (postgres, server) = (Postgres::start(), TestServer::start());
    for (port, user) in [(postgres.port(), "postgres"), (server.port, "tidepool")] {
        let log_in = |database| {
            RawClient::log_in_with(port, PASSWORD, &[("user", user), ("database", database)])
                .unwrap()
        };
        let create = "CREATE DATABASE german TEMPLATE template0 ENCODING 'UTF8' LOCALE_PROVIDER icu ICU_LOCALE 'de-DE'";
        assert_eq!(log_in(user).query(create).lines(), ["CREATE DATABASE"]);
        let sql = r#"SELECT array_agg(j ->> 0 ORDER BY j), count(*) FILTER (WHERE j < '["c"]'), jsonb_agg(DISTINCT j)
            FROM (VALUES ('["Z"]'::jsonb), ('["ä"]'), ('["b"]')) v (j)"#;
        assert_eq!(
            log_in("german").query(sql).lines()[0],
            r#"({ä,b,Z}, 2, [["ä"], ["b"], ["Z"]])"#
        );
        // Bounds are compared by their bytes.
        let ranges = "CREATE TABLE t (j jsonb) PARTITION BY RANGE (j)";
        let answer = if port == server.port { "ERROR 0A000" } else { "CREATE TABLE" };
        assert_eq!(log_in("german").query(ranges).lines(), [answer]);
    }
}
