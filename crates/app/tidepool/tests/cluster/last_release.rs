//! What earlier releases wrote is read, and they themselves are turned away. See `tests/last-release`.

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Command;

use tempfile::TempDir;
use tidepool_testbed::postgres::NoTls;
use tidepool_testbed::{Cluster, fail, repository, rows, sqlstate, succeed};

use crate::start;

struct Written(TempDir);

impl Written {
    fn named(name: &str) -> Written {
        let (directory, packed) =
            (TempDir::new().unwrap(), repository(&format!("tests/last-release/{name}.tar.gz")));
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

    /// `transfers` names the file of those that must have survived, in a fixture that had a load.
    fn assert_is_whole(&self, cluster: &Cluster, transfers: &str) {
        let recorded = |name| std::fs::read_to_string(self.0.path().join(name));
        let ask = |questions| {
            let mut psql = cluster.command("psql");
            psql.args(["-qXAt", "-v", "ON_ERROR_STOP=1", "-f"]);
            succeed(psql.arg(repository("tests/last-release").join(questions)))
        };
        assert_eq!(ask("questions.sql"), recorded("answers").unwrap());
        if let Ok(answers) = recorded("more-answers") {
            assert_eq!(ask("more-questions.sql"), answers);
            let stored = rows(&mut cluster.connect(0), "SELECT id FROM more.transfers");
            let (stored, wanted) = (BTreeSet::from_iter(stored), recorded(transfers).unwrap());
            assert!(wanted.lines().count() > 20, "there was no load");
            assert_eq!(wanted.lines().find(|id| !stored.contains(*id)), None, "a lost transfer");
        }
        let writes = "INSERT INTO bank.accounts (holder, balance) VALUES ('new', 0);
            INSERT INTO bank.entries SELECT '2027-06-01', id, 1 FROM bank.accounts;
            ALTER TABLE bank.accounts ADD twice numeric GENERATED ALWAYS AS (2 * balance) STORED;
            ALTER TABLE bank.accounts RENAME state TO standing;
            SELECT sum(total) FROM bank.totals";
        assert_eq!(rows(&mut cluster.connect(1), writes), ["122117.00"]);
        succeed(&mut cluster.tidepool(&["check"]));
    }
}

macro_rules! for_each_release {
    ($($release:ident: $fixture:literal),*) => {$(
        mod $release {
            #[test]
            fn its_stores_go_on_and_are_backed_up_to_the_same_place() {
                super::go_on_with_its_stores($fixture);
            }

            #[test]
            fn its_archive_is_restored() {
                super::restore_its_archive($fixture);
            }

            #[test]
            fn its_standby_catches_up_and_is_promoted() {
                super::promote_its_standby($fixture);
            }
        }
    )*};
}

for_each_release!(formats_4_and_5: "written", formats_6_and_7: "26ad91b", formats_8_and_9: "0f2cabe1");

fn go_on_with_its_stores(fixture: &str) {
    let written = Written::named(fixture);
    let cluster = written.start("first");
    succeed(&mut written.archive(cluster.tidepool(&["backup", "--to"])));
    written.assert_is_whole(&cluster, "acknowledged");
    assert!(
        cluster.dir().join("store0/tidepool-store-5").exists(),
        "the last release would open it"
    );

    // It would call with formats 4 to 5, or a later build with up to 9, and tells of the mismatch when it has read these.
    for address in cluster.manifest().shape.store_addresses().split(',') {
        let (mut call, mut opening) = (TcpStream::connect(address).unwrap(), [0; 10]);
        call.write_all(b"tidepool\x04\x05").unwrap();
        call.read_exact(&mut opening).unwrap();
        assert!(opening[8] > 9, "{opening:?}");
    }

    let restored = start("--nodes 2");
    succeed(&mut written.archive(restored.tidepool(&["restore", "--from"])));
    written.assert_is_whole(&restored, "acknowledged");
}

fn restore_its_archive(fixture: &str) {
    let (written, cluster) = (Written::named(fixture), start("--nodes 2"));
    succeed(&mut written.archive(cluster.tidepool(&["restore", "--from"])));
    written.assert_is_whole(&cluster, "archived");
    let refusal = fail(&mut written.archive(cluster.tidepool(&["backup", "--to"])));
    assert!(refusal.contains("another cluster"), "{refusal}");
}

fn promote_its_standby(fixture: &str) {
    let written = Written::named(fixture);
    let cluster = written.start("second");
    succeed(&mut written.archive(cluster.tidepool(&["promote", "--from"])));
    written.assert_is_whole(&cluster, "archived");
}

#[test]
fn its_indexes_on_expressions_that_have_changed_are_not_trusted_until_rebuilt() {
    let written = Written::named("old-indexes");
    let cluster = crate::backups::restore(&written.0.path().join("archive"), &[]);
    let connect = |database| cluster.config(1).dbname(database).connect(NoTls).unwrap();
    rows(&mut connect("icu"), "CREATE DATABASE copied TEMPLATE tidepool");
    // Each with its index, and how many rows it finds.
    let questions = [
        ("tidepool", r"payees WHERE name !~ '^\w+$'", "by_predicate", "100"),
        ("tidepool", r"payees WHERE substring(name FROM '^\w\w') = 'Mü'", "by_expression", "0"),
        ("tidepool", "payees WHERE is_odd(name) = true", "by_function", "100"),
        ("copied", r"payees WHERE name !~ '^\w+$'", "by_predicate", "100"),
        ("icu", r#"documents WHERE (body < '"B"') = true AND body = '"a"'"#, "by_order", "100"),
    ];
    let uses = |database, from: &str, index: &str| {
        let plan = rows(&mut connect(database), &format!("EXPLAIN SELECT count(*) FROM {from}"));
        plan.concat().contains(index)
    };
    let ask = |is_rebuilt| {
        for (database, from, index, count) in questions {
            let found = rows(&mut connect(database), &format!("SELECT count(*) FROM {from}"));
            assert_eq!(found, [count], "{from}");
            assert_eq!(uses(database, from, index), is_rebuilt, "{from}");
        }
    };
    // Other DDL does not make them pass for new.
    let admin = &mut connect("tidepool");
    rows(admin, "ALTER TABLE payees ADD memo text; CREATE INDEX ON payees (memo)");
    ask(false);
    assert!(uses("tidepool", "payees WHERE lower(name) = 'mu1'", "unaffected"));
    assert!(rows(admin, "SELECT tidepool_check_table('payees')")[0].contains("until REINDEX"));
    let twin = "INSERT INTO logins VALUES ('Mller')";
    assert_eq!(sqlstate(admin, twin), "55000");
    rows(admin, "UPDATE logins SET note = 'kept'");

    for database in ["tidepool", "copied"] {
        rows(&mut connect(database), "REINDEX TABLE payees; REINDEX INDEX one_login");
    }
    rows(&mut connect("icu"), "REINDEX TABLE documents");
    ask(true);
    assert_eq!(sqlstate(admin, twin), "23505");
    succeed(&mut cluster.tidepool(&["check"]));
}

#[test]
fn its_indexes_on_functions_lose_the_entries_that_it_left_behind() {
    let written = Written::named("old-functions");
    let cluster = crate::backups::restore(&written.0.path().join("archive"), &[]);
    let client = &mut cluster.connect(0);
    rows(client, "DELETE FROM closings WHERE id = 2; SET timezone = 'Asia/Tokyo'");
    let early = "SELECT total FROM closings WHERE day_of(at) > '2030-01-01' AND total IN (0, 2, 3)";
    assert!(rows(client, &format!("EXPLAIN {early}")).concat().contains("early"));
    assert_eq!(rows(client, early), ["3"]);
    let close = |id, day| format!("INSERT INTO closings VALUES ({id}, '2030-01-0{day} 12:00')");
    for day in [2, 4, 6] {
        rows(client, &close(-day, day));
    }
    // The other rows keep the keys that their writers' time zone gave them.
    assert_eq!(sqlstate(client, &close(-8, 8)), "23505");
    rows(client, "DELETE FROM closings WHERE id = 1");
    assert_eq!(
        rows(client, "SELECT coalesce(tidepool_check_table('closings'), 'sound')"),
        ["sound"]
    );
}

#[test]
fn its_archive_is_not_hidden_by_the_backup_of_a_younger_cluster() {
    let (written, stranger) = (Written::named("written"), start("--nodes 1"));
    let refusal = fail(&mut written.archive(stranger.tidepool(&["backup", "--to"])));
    assert!(refusal.contains("commits that this cluster lacks"), "{refusal}");
}

#[test]
fn its_view_of_several_statements_gets_into_no_dump() {
    let written = Written::named("old-views");
    let cluster = crate::backups::restore(&written.0.path().join("archive"), &[]);
    let refusal = fail(&mut cluster.command("pg_dump"));
    assert!(refusal.contains("view bait is not one query"), "{refusal}");
    rows(&mut cluster.connect(0), "DROP VIEW bait");
    assert!(succeed(&mut cluster.command("pg_dump")).contains("CREATE VIEW public.harmless"));
}
