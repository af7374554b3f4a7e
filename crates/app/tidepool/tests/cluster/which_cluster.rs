//! A command acts on the cluster that its flags name, and on no other.

use std::process::Command;

use tidepool_testbed::{fail, succeed};

use crate::start;

#[test]
fn a_directory_on_the_command_line_beats_stores_in_the_environment() {
    let [production, drill] = [(); 2].map(|()| start("--nodes 1"));
    drill.down();
    let status = || {
        let mut command = drill.tidepool(&["status"]);
        command.env("TIDEPOOL_STORES", production.manifest().shape.store_addresses());
        command.env("TIDEPOOL_SECRET_FILE", production.dir().join("secret"));
        command
    };
    succeed(&mut status());
    assert_eq!(status().arg("--dir").arg(drill.dir()).output().unwrap().status.code(), Some(1));
}

#[test]
fn a_copy_of_a_directory_does_not_lead_to_the_original() {
    let cluster = start("--nodes 2");
    let copy = cluster.scratch().join("copy");
    std::fs::create_dir(&copy).unwrap();
    let files = ["cluster.json", "secret"].map(|file| cluster.dir().join(file));
    succeed(Command::new("cp").args(files).arg(&copy));
    let said = succeed(cluster.tidepool(&["down", "--dir"]).arg(&copy));
    assert!(said.contains("Nothing was running"), "{said}");
    for arguments in [&["status"][..], &["drain", "node1"]] {
        let said = fail(cluster.tidepool(arguments).arg("--dir").arg(&copy));
        assert!(said.contains("the one at its ports runs from"), "{said}");
    }
    assert!(cluster.manifest().processes.iter().all(|process| process.find().is_some()));
}
