//! The folders of a place may have different keys. One that can't be opened counts for as far as it goes.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;

use tidepool_testbed::{Background, Cluster, eventually, fail, rows, succeed};

use crate::archives::{clone_of, stop};
use crate::start;

/// Ends a command with the archive in `site`, and the key that is made of `letter`.
pub fn with_key(
    cluster: &Cluster,
    arguments: &[&str],
    site: &Path,
    letter: Option<&str>,
) -> Command {
    let mut command = cluster.tidepool(arguments);
    command.arg(site.join("archive"));
    if let Some(letter) = letter {
        std::fs::write(site.join(letter), letter.repeat(32)).unwrap();
        std::fs::set_permissions(site.join(letter), PermissionsExt::from_mode(0o600)).unwrap();
        command.arg("--key-file").arg(site.join(letter));
    }
    command
}

fn running(mut command: Command) -> Background {
    let mut tool = Background::start(&mut command);
    tool.output_line();
    tool
}

const FOLLOW: &[&str] = &["backup", "--follow", "--to"];
const VERIFY: &[&str] = &["restore", "--dry-run", "--from"];

#[test]
fn after_a_change_of_key_the_old_one_gives_no_stale_copy() {
    let (first, second) = (start("--nodes 1"), start("--nodes 1"));
    let (site, old, new) = (first.scratch(), Some("o"), Some("n"));
    let backup = running(with_key(&first, FOLLOW, site, old));
    let mut standby = running(with_key(&second, &["standby", "--from"], site, old));
    stop(backup);
    let backup = running(with_key(&first, FOLLOW, site, new));
    rows(&mut first.connect(0), "CREATE TABLE payments AS SELECT 1");
    stop(backup);

    let refusal = fail(&mut with_key(&second, &["promote", "--from"], site, old));
    assert!(refusal.contains("goes further than this standby"), "{refusal}");
    assert!(fail(&mut with_key(&second, VERIFY, site, old)).contains("has another key"));
    succeed(&mut with_key(&second, VERIFY, site, new));
    while !standby.error_line().contains("has started anew") {}
}

#[test]
fn a_backup_without_the_key_hides_none_that_goes_further() {
    let cluster = start("--nodes 1");
    let (site, key) = (cluster.scratch(), Some("k"));
    let clone = clone_of(&cluster);
    let backup = running(with_key(&cluster, FOLLOW, site, key));
    let refusal = fail(&mut with_key(&clone, &["backup", "--to"], site, None));
    assert!(refusal.contains("commits that this cluster lacks"), "{refusal}");
    succeed(&mut with_key(&cluster, &["backup", "--to"], site, None));
    rows(&mut cluster.connect(0), "CREATE TABLE payments AS SELECT 1");
    stop(backup);

    assert!(fail(&mut with_key(&cluster, VERIFY, site, None)).contains("needs its --key-file"));
    succeed(&mut with_key(&cluster, VERIFY, site, key));
}

#[test]
fn a_standby_that_lacks_segments_of_the_old_key_goes_on_with_the_new_one() {
    let (first, second) = (start("--nodes 1"), start("--nodes 1"));
    let standby = |key| with_key(&second, &["standby", "--from"], first.scratch(), Some(key));
    let backup = running(with_key(&first, FOLLOW, first.scratch(), Some("o")));
    drop(running(standby("o")));
    stop(backup);
    rows(&mut first.connect(0), "CREATE TABLE payments AS SELECT 1");
    stop(running(with_key(&first, FOLLOW, first.scratch(), Some("n"))));

    assert!(fail(&mut standby("w")).contains("has another key"));
    let (_standby, reader) = (running(standby("n")), &mut second.connect(0));
    eventually("it has crossed", || reader.simple_query("TABLE payments").is_ok());
    assert_eq!(rows(reader, "TABLE payments"), ["1"]);
}
