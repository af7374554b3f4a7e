//! The shortcuts' switches, as benchmarks and the comparisons with PostgreSQL use them.

use tidepool_base::Shortcuts;
use tidepool_testbed::{Cluster, fail, rows, succeed};

use crate::{TIDEPOOL, words};

/// Clusters with no shortcut, with all under each kind of load, and with random subsets. All must give PostgreSQL's answers.
/// `TIDEPOOL_SHORTCUTS=drawn=SEED` runs any other test with a subset.
pub fn unusual_clusters(arguments: &str) -> impl Iterator<Item = Cluster> {
    let drawn = (0..).map(Shortcuts::drawn).filter(|it| *it != Shortcuts::NONE).take(3);
    let fixed = ["all=off", "seem_busy=on", "seem_crowded=on"].map(String::from);
    fixed.into_iter().chain(drawn.map(|it| it.to_string())).map(move |shortcuts| {
        println!("TIDEPOOL_SHORTCUTS={shortcuts}");
        Cluster::start_in(&[("TIDEPOOL_SHORTCUTS", &shortcuts)], TIDEPOOL, &words(arguments))
    })
}

#[test]
fn a_switch_is_set_at_the_start_and_turned_on_running_nodes() {
    let cluster =
        Cluster::start_in(&[("TIDEPOOL_SHORTCUTS", "guesses=off")], TIDEPOOL, &["--nodes", "2"]);
    let turn = |changes| succeed(&mut cluster.tidepool(&["shortcuts", changes]));
    assert_eq!(turn(""), "node0\tguesses=off\nnode1\tguesses=off\n");

    let client = &mut cluster.connect(0);
    rows(client, "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)");
    let mut commits_early = || {
        let before = cluster.metric("tidepool_early_commits_total");
        (0..200).for_each(|_| drop(rows(client, "UPDATE t SET n = n + 1 WHERE id = 1")));
        cluster.metric("tidepool_early_commits_total") > before
    };
    turn("early_timestamps=off");
    assert!(!commits_early());
    assert_eq!(turn("all=default"), "node0\tall=default\nnode1\tall=default\n");
    assert!(commits_early());

    // A wrong name changes nothing, and nor does a wrong secret.
    let said = fail(&mut cluster.tidepool(&["shortcuts", "guesses=off,geusses=off"]));
    assert!(said.contains(r#"there is no shortcut "geusses""#), "{said}");
    let said = fail(cluster.tidepool(&["up"]).env("TIDEPOOL_SHORTCUTS", "geusses=off"));
    assert!(said.contains(r#"TIDEPOOL_SHORTCUTS: there is no shortcut "geusses""#), "{said}");
    let secret = cluster.scratch().join("another-secret");
    std::fs::write(&secret, "0123456789abcdef".repeat(4)).unwrap();
    let mut stranger = cluster.tidepool(&["shortcuts", "all=off"]);
    stranger.env("TIDEPOOL_STORES", cluster.manifest().shape.store_addresses());
    fail(stranger.env("TIDEPOOL_SECRET_FILE", secret));
    assert_eq!(turn(""), "node0\tall=default\nnode1\tall=default\n");
}
