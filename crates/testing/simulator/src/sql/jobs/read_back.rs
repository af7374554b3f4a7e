//! A client that has been told of its commit looks for the new rows by each of their keys and indexes.

use crate::sql::client::{Client, Result};
use crate::sql::connection::sql;

impl Client {
    /// Each of the `ways` is a table with a condition on the request, `$1`, and must find one row.
    pub(super) async fn read_back(&mut self, request: i64, ways: &[String]) -> Result {
        for way in if self.workload.reads_back() { ways } else { &[] } {
            let found = self.value(sql(format!("select count(*) from {way}"), [request])).await?;
            let complaint = || format!("{found} rows of {request} are in {way}");
            self.require(found == 1, "index", complaint);
        }
        Ok(())
    }
}
