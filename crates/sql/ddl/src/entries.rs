//! The crate's asynchronous entry points.
//!
//! An `async fn`, with all that it awaits, is compiled again in each crate that awaits it. Behind a boxed future it is
//! compiled once, here (`journal/profile-guided-builds.md`).

use std::sync::Arc;

use tidepool_query::workers::Team;
use tidepool_query::{Host, NodeEnum, Pending, Plan, ast};
use tidepool_types::{SqlError, Value};

use crate::UpgradeStep;

macro_rules! entries {
    ($($(#[$doc:meta])* fn $name:ident($($argument:ident: $of:ty),*) -> $output:ty = $work:path;)*) => {$(
        $(#[$doc])*
        #[inline(never)]
        pub fn $name<'a>(host: &'a mut dyn Host, $($argument: $of),*) -> Pending<'a, $output> {
            Box::pin($work(host, $($argument),*))
        }
    )*};
}

entries! {
    /// Runs a statement that is neither a query nor the connection's own, and returns its command tag.
    /// `is_alone` says that the statement is a whole transaction.
    fn execute(statement: &'a NodeEnum, text: &'a str, span: std::ops::Range<usize>, is_alone: bool, notices: &'a mut Vec<SqlError>) -> String
        = crate::run_statement;
    /// CREATE TABLE AS, for a query that has inputs. The caller has entered the plan's table locks.
    fn create_table_as(statement: &'a ast::CreateTableAsStmt, plan: Arc<Plan>, inputs: &'a [Value]) -> String
        = crate::store_query;
    /// Runs one of [`crate::catalog_functions`].
    fn call_catalog_function(name: &'a str, arguments: &'a [Value]) -> Value = crate::call_function;
    /// For a superuser's session that has the database's upgrade lock. Given the `failure` of a try that would fail again, it only records that.
    fn upgrade(step: UpgradeStep, failure: Option<&'a SqlError>) -> () = crate::upgrade::take_step;
    fn store_chunks(team: &'a Team, brief: &'a [u8]) -> () = crate::copy::store_chunks;
    fn build_share(team: &'a Team, brief: &'a [u8]) -> () = crate::bulk::build_share;
    fn sum_share(team: &'a Team, brief: &'a [u8]) -> () = crate::checksums::sum_share;
}
