//! A tree that unfinished work has filled is in every copy, and one that is lost does not go unnoticed.

use std::time::Duration;

use tidepool_base::storage::StorageCommand;
use tidepool_base::{KeyRange, TreeId};
use tidepool_server::StoreLinks;
use tidepool_testbed::{Cluster, fail, rows, succeed};

use crate::archives::{followed, operator_of, stop};
use crate::copies::side_by_side;
use crate::start;
use crate::takeovers::standing_by;

const FILL: &str = "SELECT n AS id, repeat('x', 100) AS memo FROM generate_series(1, 20000) n";

/// Each leaves its table with the rows of [`FILL`], which stands for `%`.
const WORK: [(&str, &str); 5] = [
    ("reloaded", "TRUNCATE reloaded; INSERT INTO reloaded %"),
    ("created", "CREATE TABLE created (id int PRIMARY KEY, memo text); INSERT INTO created %"),
    ("copied", "CREATE TABLE copied AS %"),
    ("rewritten", "ALTER TABLE rewritten ALTER id TYPE numeric"),
    ("indexed", "CREATE INDEX ON indexed (memo, id)"),
];

/// A cluster that `command` has made of `source`. Its copy had begun before `meanwhile`.
pub fn heir_of(source: Cluster, command: &str, meanwhile: impl FnOnce(&Cluster)) -> Cluster {
    let (heir, archive) = (start("--nodes 1"), source.scratch().join("archive"));
    let backup = followed(&source, &archive);
    let _standby = (command == "promote").then(|| standing_by(&heir, &archive));
    meanwhile(&source);
    stop(backup);
    succeed(heir.tidepool(&[command, "--from"]).arg(&archive));
    heir
}

/// The garbage collector would come to it only a minute later.
pub fn assert_no_live_tree_is_listed(cluster: &Cluster) {
    let operator = operator_of(cluster);
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let listed = operator.scan(TreeId::GARBAGE, KeyRange::default()).await.unwrap().unwrap();
        let inventory = operator.inventory().await.unwrap();
        for (key, _) in listed.rows.iter() {
            let tree = TreeId(u64::from_be_bytes(key.try_into().unwrap()));
            assert_eq!(inventory.published_name(tree), None);
        }
    });
}

#[test]
fn what_a_prepared_transaction_has_filled_is_in_a_copy_of_a_copy() {
    let commands = ["restore", "promote"];
    side_by_side(
        commands.map(|one| commands.map(|other| (one, other))).concat(),
        |(one, other)| {
            let first = start("--nodes 1");
            for table in ["reloaded", "rewritten", "indexed"] {
                rows(&mut first.connect(0), &format!("CREATE TABLE {table} AS {FILL}"));
            }
            let second = heir_of(first, one, |first| {
                for (name, work) in WORK {
                    let work = work.replace('%', FILL);
                    rows(
                        &mut first.connect(0),
                        &format!("BEGIN; {work}; PREPARE TRANSACTION '{name}'"),
                    );
                }
            });
            let third = heir_of(second, other, assert_no_live_tree_is_listed);
            for (name, _) in WORK {
                rows(&mut third.connect(0), &format!("COMMIT PREPARED '{name}'"));
            }
            assert_no_live_tree_is_listed(&third);
            third.down();
            third.up();
            for (table, _) in WORK {
                let count = rows(&mut third.connect(0), &format!("SELECT count(*) FROM {table}"));
                assert_eq!(count, ["20000"], "{table} after {one} and {other}");
            }
            succeed(&mut third.tidepool(&["check"]));
        },
    );
}

#[test]
fn a_table_whose_tree_was_freed_fails_the_check_and_the_backup_until_it_is_dropped() {
    let (cluster, archive) = (start("--nodes 1"), tempfile::tempdir().unwrap());
    rows(&mut cluster.connect(0), &format!("CREATE TABLE ledger AS {FILL}"));
    let operator = operator_of(&cluster);
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let names = operator.inventory().await.unwrap().names;
        let (tree, _) = names.into_iter().find(|(_, name)| name == "ledger").unwrap();
        let mut stores = StoreLinks::connect(&operator);
        stores.command(StorageCommand::DropTree { tree });
        let page = tidepool_base::PageId { tree, number: 0 };
        loop {
            use tidepool_base::storage::{StorageEvent::PageRead, StoredPage::Dropped};
            stores.command(StorageCommand::ReadPage { page });
            let event = stores.next_event(Duration::from_secs(120)).await.unwrap();
            if matches!(event, PageRead { stored: Dropped, .. }) {
                break;
            }
        }
    });
    for _cached_and_then_not in 0..2 {
        let report = cluster.tidepool(&["check"]).output().unwrap();
        let findings = String::from_utf8_lossy(&report.stdout);
        assert!(findings.contains("ledger: the stores have freed its pages"), "{report:?}");
        cluster.down();
        cluster.up();
    }
    let refusal = fail(cluster.tidepool(&["backup", "--to"]).arg(archive.path()));
    assert!(refusal.contains("has lost the pages of ledger"), "{refusal}");
    rows(&mut cluster.connect(0), "DROP TABLE ledger");
    succeed(cluster.tidepool(&["backup", "--to"]).arg(archive.path()));
}
