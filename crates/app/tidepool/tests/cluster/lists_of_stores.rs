//! Whatever is given a list of stores that is not the cluster's is refused. One that is only untidy is not.

use tidepool_testbed::{Background, eventually, fail, succeed};

use crate::{TIDEPOOL, start, words};

#[test]
fn a_list_that_is_short_or_out_of_order_is_refused() {
    let cluster = start("--nodes 1 --stores 6");
    let archive = cluster.scratch().join("archive").display().to_string();
    succeed(&mut cluster.tidepool(&["backup", "--to", &archive]));
    let [listen, sql, http] = [50, 51, 52].map(|offset| cluster.port(offset));
    let commands = [
        "status".to_owned(),
        "check".to_owned(),
        "upgrade".to_owned(),
        "drain node0".to_owned(),
        "accept-loss --commits-may-be-lost".to_owned(),
        format!("backup --to {archive}-again"),
        format!("restore --from {archive}"),
        format!(
            "node --name stray --threads 1 --listen 127.0.0.1:{listen} --sql 127.0.0.1:{sql} \
             --http 127.0.0.1:{http}"
        ),
    ];
    for list in [&[0][..], &[0, 1, 2], &[1, 2, 0, 4, 5, 3]] {
        let list = list.iter().map(|number| cluster.process(&format!("store{number}")).listen);
        let list = list.collect::<Vec<_>>().join(",");
        for arguments in &commands {
            let mut command = cluster.command("timeout");
            command.args(["60", TIDEPOOL]).args(words(arguments)).env("TIDEPOOL_STORES", &list);
            let complaint = fail(command.env("TIDEPOOL_SECRET_FILE", cluster.dir().join("secret")));
            let last = complaint.lines().last().unwrap_or_default();
            assert!(last.contains("--stores"), "{arguments} with {list}: {complaint}");
        }
    }
}

#[test]
fn spaces_and_carriage_returns_around_addresses_do_not_count() {
    let cluster = start("--nodes 1");
    let stores = cluster.manifest().shape.store_addresses();
    let with = |list: &str, arguments: &str| {
        let mut command = cluster.command(TIDEPOOL);
        command.args(words(arguments)).env("TIDEPOOL_STORES", list);
        command.env("TIDEPOOL_SECRET_FILE", cluster.dir().join("secret"));
        command
    };
    let untidy = format!(" {}\r", stores.replace(',', " , "));
    let status = succeed(&mut with(&untidy, "status"));
    assert!(!status.contains("does not answer"), "{status}");
    let mut giving_up = with(&untidy, "accept-loss --commits-may-be-lost");
    assert!(fail(giving_up.env("TIDEPOOL_WITHOUT", "1, 2\r")).contains("is running"));

    let [listen, sql, http] =
        [50, 51, 52].map(|offset| format!("127.0.0.1:{}\r", cluster.port(offset)));
    let mut node = with(&untidy, "node --name extra --threads 1");
    let _node = Background::start(node.args(["--listen", &listen, "--sql", &sql, "--http", &http]));
    eventually("it has joined", || succeed(&mut with(&stores, "status")).contains("extra"));

    for (list, cause) in [
        (stores.replace(',', " "), "separated by commas"),
        (stores.replace(',', ";"), "separated by commas"),
        (format!("{stores},"), "a comma too many"),
        (format!("\"{stores}\""), "no quotes"),
        (format!("tcp://{stores}"), "scheme"),
    ] {
        for arguments in ["status", "init"] {
            let complaint = fail(&mut with(&list, arguments));
            assert!(complaint.contains(cause), "{arguments} with {list}: {complaint}");
        }
    }
}

#[test]
fn a_value_that_its_file_has_spoiled_names_no_other_place() {
    let cluster = start("--nodes 1");
    let backup = |place: &str| {
        let mut command = cluster.tidepool(&["backup"]);
        command.env("TIDEPOOL_BACKUP_TO", place).current_dir(cluster.scratch());
        command
    };
    for (place, cause) in [
        ("ledger\r", "TIDEPOOL_BACKUP_TO ends in a carriage return"),
        ("ledger ", "a space"),
        ("'ledger'", "in quotes"),
        ("ledger # nightly", "a comment"),
        ("~/ledger", "only a shell"),
        ("s3:/bucket/ledger", "neither a directory nor s3://"),
    ] {
        let complaint = fail(&mut backup(place));
        assert!(complaint.contains(cause), "{place:?}: {complaint}");
    }
    let mut to_bucket = backup("s3://bucket/ledger");
    to_bucket.env("AWS_ENDPOINT", format!("http://127.0.0.1:{}", cluster.port(50)));
    to_bucket.env("AWS_ACCESS_KEY_ID", "bank\r").env("AWS_SECRET_ACCESS_KEY", "vault");
    assert!(fail(&mut to_bucket).contains("AWS_ACCESS_KEY_ID has a space or a line break"));
    assert!(
        fail(cluster.tidepool(&["up"]).env("TIDEPOOL_PASSWORD", "secret\r"))
            .contains("carriage return")
    );
    succeed(&mut backup("a ledger"));
}
