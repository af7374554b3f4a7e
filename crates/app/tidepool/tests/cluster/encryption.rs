//! Stores that encrypt their files.

use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use tidepool_testbed::{fail, rows, succeed};

use crate::{Load, start_with_bank};

const KEY: &str = "TIDEPOOL_STORE_KEY_FILE";
const CONFIDENCE: &str = "something said in confidence";

#[test]
fn stores_become_encrypted_one_by_one_under_load_and_survive_a_crash() {
    let cluster = start_with_bank("--nodes 2", 1000);
    let [key, other_key] = ["a", "b"].map(|letter| {
        let path = cluster.scratch().join(letter);
        std::fs::write(&path, letter.repeat(32)).unwrap();
        std::fs::set_permissions(&path, std::fs::Permissions::from_mode(0o600)).unwrap();
        path
    });
    let store0 = || {
        let argv = cluster.process("store0").argv;
        let mut command = Command::new(&argv[0]);
        command.args(&argv[1..]);
        command
    };
    let is_legible = || {
        let mut grep = Command::new("grep");
        grep.args(["-rqa", CONFIDENCE]).arg(cluster.dir()).status().unwrap().success()
    };
    let confide = format!("CREATE TABLE secrets AS SELECT '{CONFIDENCE}' AS said");
    cluster.connect(0).batch_execute(&confide).unwrap();
    assert!(is_legible());

    let mut load = Load::start(&cluster, "--clients 6 --seconds 5 --rate 500");
    load.wait_for_progress();
    cluster.kill("store0");
    assert!(fail(store0().env(KEY, &key)).contains("is not encrypted"));
    for store in ["store0", "store1", "store2"] {
        if store != "store0" {
            cluster.kill(store);
        }
        cluster.wipe(store);
        succeed(cluster.tidepool(&["up"]).env(KEY, &key));
    }
    load.finish();
    cluster.connect(0).batch_execute("INSERT INTO secrets SELECT * FROM secrets").unwrap();

    cluster.kill_all();
    assert!(!is_legible());
    assert!(fail(&mut store0()).contains("needs its --key-file"));
    assert!(fail(store0().env(KEY, &other_key)).contains("has another key"));
    succeed(cluster.tidepool(&["up"]).env(KEY, &key));
    assert_eq!(rows(&mut cluster.connect(1), "SELECT * FROM secrets"), [CONFIDENCE; 2]);
    succeed(&mut cluster.tidepool(&["check"]));
    let metrics = cluster.process("store0").get("/metrics").unwrap();
    let mut damage =
        metrics.lines().filter(|it| it.starts_with("tidepool_store_checksum_failures"));
    assert!(damage.all(|line| line.ends_with(" 0")), "{metrics}");
}
