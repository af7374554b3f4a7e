//! What `tidepool check` looks at.

use tidepool_testbed::postgres::NoTls;
use tidepool_testbed::{rows, succeed};

use crate::start;

#[test]
fn a_wrong_index_is_found_in_any_database_and_on_a_materialized_view() {
    let cluster = start("--nodes 1");
    rows(&mut cluster.connect(0), "CREATE DATABASE bank");
    let function = |body| {
        format!(
            "CREATE OR REPLACE FUNCTION f(n int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT {body}'"
        )
    };
    for (database, kind) in [("bank", "TABLE"), ("tidepool", "MATERIALIZED VIEW")] {
        let client = &mut cluster.config(0).dbname(database).connect(NoTls).unwrap();
        rows(client, &function("n"));
        rows(client, &format!("CREATE {kind} t AS SELECT 1 AS n; CREATE INDEX ON t (f(n))"));
        succeed(&mut cluster.tidepool(&["check"]));
        rows(client, &function("-n"));
        let report = cluster.tidepool(&["check"]).output().unwrap();
        assert_eq!(report.status.code(), Some(1), "{kind} in {database}: {report:?}");
        rows(client, &format!("DROP {kind} t"));
    }
}
