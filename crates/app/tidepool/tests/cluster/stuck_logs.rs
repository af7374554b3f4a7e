//! A log that is not being trimmed stops commits in the end, so an operator must hear of it before.

use tidepool_testbed::{eventually, succeed};

use crate::backups::follow;
use crate::start;

#[test]
fn the_status_says_that_logs_are_not_being_trimmed() {
    let (cluster, archive) = (start("--nodes 1"), tempfile::tempdir().unwrap());
    let says_so = || succeed(&mut cluster.tidepool(&["status"])).contains("not being trimmed");
    let mut backup = follow(&cluster, archive.path());
    assert!(backup.output_line().contains("is complete"));
    assert!(!says_so());

    backup.pause();
    cluster.connect(0).batch_execute("CREATE TABLE t AS SELECT 1").unwrap();
    eventually("the status says so", says_so);
    backup.resume();
    eventually("it no longer does", || !says_so());
}
