//! Whatever is given a list of stores that is not the cluster's is refused.

use tidepool_testbed::{fail, succeed};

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
