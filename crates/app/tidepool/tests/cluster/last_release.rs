//! What the last release wrote is read, and that release itself is turned away. See `tests/last-release`.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Command;

use tempfile::TempDir;
use tidepool_testbed::{Cluster, fail, repository, rows, succeed};

use crate::start;

struct Written(TempDir);

impl Written {
    fn unpack() -> Written {
        let (directory, packed) =
            (TempDir::new().unwrap(), repository("tests/last-release/written.tar.gz"));
        succeed(Command::new("tar").arg("-xzf").arg(packed).arg("-C").arg(directory.path()));
        Written(directory)
    }

    /// On the stores of a site.
    fn start(&self, site: &str) -> Cluster {
        let cluster = start("--nodes 2");
        cluster.down();
        for store in ["store0", "store1", "store2"] {
            std::fs::remove_dir_all(cluster.dir().join(store)).unwrap();
            succeed(
                Command::new("mv").arg(self.0.path().join(site).join(store)).arg(cluster.dir()),
            );
        }
        cluster.up();
        cluster
    }

    /// Ends a command with the archive.
    fn archive(&self, mut command: Command) -> Command {
        command.arg(self.0.path().join("archive"));
        command.env("TIDEPOOL_BACKUP_KEY_FILE", self.0.path().join("key"));
        command
    }

    fn assert_is_whole(&self, cluster: &Cluster) {
        let mut psql = cluster.command("psql");
        psql.args(["-qXAt", "-v", "ON_ERROR_STOP=1", "-f"])
            .arg(repository("tests/last-release/questions.sql"));
        assert_eq!(
            succeed(&mut psql),
            std::fs::read_to_string(self.0.path().join("answers")).unwrap()
        );
        let writes = "INSERT INTO bank.accounts (holder, balance) VALUES ('new', 0);
            INSERT INTO bank.entries SELECT '2027-06-01', id, 1 FROM bank.accounts;
            ALTER TABLE bank.accounts ADD twice numeric GENERATED ALWAYS AS (2 * balance) STORED;
            ALTER TABLE bank.accounts RENAME state TO standing;
            SELECT sum(total) FROM bank.totals";
        assert_eq!(rows(&mut cluster.connect(1), writes), ["122117.00"]);
        succeed(&mut cluster.tidepool(&["check"]));
    }
}

#[test]
fn its_stores_go_on_and_are_backed_up_to_the_same_place() {
    let written = Written::unpack();
    let cluster = written.start("first");
    succeed(&mut written.archive(cluster.tidepool(&["backup", "--to"])));
    written.assert_is_whole(&cluster);
    assert!(
        cluster.dir().join("store0/tidepool-store-4").exists(),
        "the last release would open it"
    );

    // It would call with formats 4 to 5, and tells of the mismatch when it has read these.
    for address in cluster.manifest().shape.store_addresses().split(',') {
        let (mut call, mut opening) = (TcpStream::connect(address).unwrap(), [0; 10]);
        call.write_all(b"tidepool\x04\x05").unwrap();
        call.read_exact(&mut opening).unwrap();
        assert!(opening[8] > 5, "{opening:?}");
    }

    let restored = start("--nodes 2");
    succeed(&mut written.archive(restored.tidepool(&["restore", "--from"])));
    written.assert_is_whole(&restored);
}

#[test]
fn its_archive_is_restored() {
    let (written, cluster) = (Written::unpack(), start("--nodes 2"));
    succeed(&mut written.archive(cluster.tidepool(&["restore", "--from"])));
    written.assert_is_whole(&cluster);
    let refusal = fail(&mut written.archive(cluster.tidepool(&["backup", "--to"])));
    assert!(refusal.contains("another cluster"), "{refusal}");
}

#[test]
fn its_standby_catches_up_and_is_promoted() {
    let written = Written::unpack();
    let cluster = written.start("second");
    succeed(&mut written.archive(cluster.tidepool(&["promote", "--from"])));
    written.assert_is_whole(&cluster);
}
