//! Any of the cluster's stores lead to all the others, however untidy the list.

use tidepool_testbed::postgres::NoTls;
use tidepool_testbed::{Background, eventually, fail, rows, succeed};

use crate::{TIDEPOOL, start, words};

#[test]
fn a_list_that_is_short_or_out_of_order_will_do() {
    let cluster = start("--nodes 1 --stores 6");
    let notes = "CREATE TABLE notes AS SELECT n FROM generate_series(1, 5000) n";
    cluster.connect(0).batch_execute(notes).unwrap();
    for (offset, list) in [(50, &[4][..]), (60, &[0, 1, 2]), (70, &[1, 2, 0, 4, 5, 3])] {
        let list = list.iter().map(|number| cluster.process(&format!("store{number}")).listen);
        let list = list.collect::<Vec<_>>().join(",").replace("127.0.0.1", "localhost");
        let with_list = |arguments: &str| {
            let mut command = cluster.command(TIDEPOOL);
            command.args(words(arguments)).env("TIDEPOOL_STORES", &list);
            command.env("TIDEPOOL_SECRET_FILE", cluster.dir().join("secret"));
            command
        };
        let [sql, listen, http] = [0, 1, 2].map(|more| cluster.port(offset + more));
        let _node = Background::start(&mut with_list(&format!(
            "node --name stray --threads 1 --listen 127.0.0.1:{listen} --sql 127.0.0.1:{sql} \
             --http 127.0.0.1:{http}"
        )));
        eventually("the node serves", || cluster.config(offset).connect(NoTls).is_ok());
        assert_eq!(rows(&mut cluster.connect(offset), "SELECT count(*) FROM notes"), ["5000"]);
        assert!(succeed(&mut with_list("status")).contains("store 5"));
        let backup = format!("backup --to {}/{offset}", cluster.scratch().display());
        for arguments in ["check", "upgrade", &backup, "drain stray"] {
            succeed(&mut with_list(arguments));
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

#[test]
fn a_store_is_found_at_its_new_address_by_those_who_list_the_old_one() {
    let cluster = start("--nodes 1 --threads 1");
    let (mut store, old) = (cluster.process("store2"), cluster.process("store2").listen);
    let new = format!("127.0.0.1:{}", cluster.port(50));
    store.argv.iter_mut().for_each(|argument| *argument = argument.replace(&old, &new));
    cluster.terminate("store2");
    let _running = Background::start(cluster.command(TIDEPOOL).args(&store.argv[1..]));
    eventually("its peers have found it", || store.is_ready());
    eventually("and so have all others", || crate::healing::status(&cluster)["spare_stores"] == 1);
    cluster.terminate("store0");
    eventually("it makes a quorum", || {
        let client = cluster.config(0).connect(NoTls);
        client.and_then(|mut it| it.batch_execute("CREATE TABLE IF NOT EXISTS t ()")).is_ok()
    });
}
