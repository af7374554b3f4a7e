//! What earlier releases wrote is read, and they themselves are turned away. See `tests/last-release`.

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Command;

use tempfile::TempDir;
use tidepool_testbed::postgres::{Client, NoTls};
use tidepool_testbed::{Cluster, eventually, fail, repository, rows, sqlstate, succeed};

use crate::outcomes::{assert_new_outcomes_are_told, status};
use crate::start;

const FIRST_TRANSACTION_ID: u64 = 16384;

/// A fixture, and whether its release kept the outcomes of transactions.
pub struct Written(TempDir, bool);

impl Written {
    pub fn named(name: &str) -> Written {
        let (directory, packed) =
            (TempDir::new().unwrap(), repository(&format!("tests/last-release/{name}.tar.gz")));
        succeed(Command::new("tar").arg("-xzf").arg(packed).arg("-C").arg(directory.path()));
        Written(directory, ["69d893fa", "d6ca74a0", "format-15", "0.6"].contains(&name))
    }

    /// On the stores of a site.
    pub fn start(&self, site: &str) -> Cluster {
        let cluster = start("--nodes 2");
        cluster.down();
        for store in ["store0", "store1", "store2"] {
            std::fs::remove_dir_all(cluster.dir().join(store)).unwrap();
            succeed(
                Command::new("mv").arg(self.0.path().join(site).join(store)).arg(cluster.dir()),
            );
            seat_here(&cluster, store);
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
        if let Ok(answers) = recorded("newer-answers") {
            assert_eq!(ask("newer-questions.sql"), answers);
            let paid = "SELECT sum(paid), count(*) FROM newer.payees";
            rows(&mut cluster.connect(0), "COMMIT PREPARED 'in doubt'");
            assert_eq!(rows(&mut cluster.connect(1), paid), ["25|3"]);
        }
        let writes = "INSERT INTO bank.accounts (holder, balance) VALUES ('new', 0);
            INSERT INTO bank.entries SELECT '2027-06-01', id, 1 FROM bank.accounts;
            ALTER TABLE bank.accounts ADD twice numeric GENERATED ALWAYS AS (2 * balance) STORED;
            ALTER TABLE bank.accounts RENAME state TO standing;
            SELECT sum(total) FROM bank.totals";
        assert_eq!(rows(&mut cluster.connect(1), writes), ["122117.00"]);

        // No outcome is made up for the id that `after.sql` took, and none is lost.
        let outcome = if self.1 { "committed" } else { "forgotten" };
        let client = &mut cluster.connect(0);
        assert_eq!(status(client, FIRST_TRANSACTION_ID), outcome);
        assert_new_outcomes_are_told(client);
        assert_eq!(status(client, FIRST_TRANSACTION_ID), outcome);
        succeed(&mut cluster.tidepool(&["check"]));
    }
}

/// A store that notes where it ran takes itself for a copy anywhere else. An upgrade leaves it where it is.
fn seat_here(cluster: &Cluster, store: &str) {
    let file = cluster.dir().join(store).join("lineage");
    let Ok(noted) = std::fs::read(&file) else { return };
    let ((marks, _, _), rest) =
        postcard::take_from_bytes::<(Vec<u64>, &str, &str)>(&noted).unwrap();
    let host = std::fs::read_to_string("/proc/sys/kernel/hostname").unwrap();
    let seated = postcard::to_stdvec(&(marks, host.trim(), cluster.process(store).listen)).unwrap();
    std::fs::write(file, [&seated, rest].concat()).unwrap();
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

for_each_release!(formats_4_and_5: "written", formats_6_and_7: "26ad91b", formats_8_and_9: "0f2cabe1", formats_10_and_11: "69d893fa", formats_12_and_13: "d6ca74a0", formats_14_and_15: "format-15", format_16: "0.6");

fn go_on_with_its_stores(fixture: &str) {
    let written = Written::named(fixture);
    let cluster = written.start("first");
    succeed(&mut written.archive(cluster.tidepool(&["backup", "--to"])));
    written.assert_is_whole(&cluster, "acknowledged");
    if let Ok(changes) = std::fs::read_to_string(written.0.path().join("changes")) {
        let read = "SELECT data FROM pg_logical_slot_get_changes('unread', NULL, NULL)";
        assert_eq!(changes.lines().filter(|it| it.starts_with("table")).count(), 94);
        assert_eq!(
            succeed(cluster.command("psql").args(["-XAtd", "followed", "-c", read])),
            changes
        );
    }
    for store in ["store0", "store1", "store2"] {
        let has = |format| cluster.dir().join(format!("{store}/tidepool-store-{format}")).exists();
        eventually("the last release would not open it", || has(16) && !has(7) && !has(6));
    }

    // It would call with formats 4 to 5, or a later build with up to 13, and tells of the mismatch when it has read these.
    for address in cluster.manifest().shape.store_addresses().split(',') {
        let (mut call, mut opening) = (TcpStream::connect(address).unwrap(), [0; 10]);
        call.write_all(b"tidepool\x04\x05").unwrap();
        call.read_exact(&mut opening).unwrap();
        assert!(opening[8] > 13, "{opening:?}");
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

/// Three of its batches have committed, and three have not. None has been swept to its end.
fn assert_batches_are_whole_or_gone(cluster: &Cluster, has_last: bool) {
    let client = &mut cluster.connect(0);
    for when in ["early", "late", "last"] {
        for (ending, expected) in [("committed", "640|2880|320"), ("aborted", "400|400|0")] {
            let table = format!("{ending}_{when}");
            let totals = format!(
                "SELECT count(*), sum(n), (SELECT count(*) FROM {table} WHERE n = 7) FROM {table}"
            );
            let found = rows(client, &totals);
            // The last commit came too late for the archive to be sure of it.
            assert!(
                found == [expected] || when == "last" && !has_last && found == ["400|400|0"],
                "{table}: {found:?}"
            );
            rows(client, &format!("UPDATE {table} SET n = n + 1 WHERE id = 301"));
            rows(client, &format!("UPDATE {table} SET n = n - (id = 301)::int"));
            assert_eq!(rows(client, &totals), found);
        }
    }
    succeed(&mut cluster.tidepool(&["check"]));
}

#[test]
fn its_intents_are_resolved_in_its_stores_and_in_those_that_it_restored() {
    let written = Written::named("intents");
    assert_batches_are_whole_or_gone(&written.start("first"), true);
    assert_batches_are_whole_or_gone(&written.start("third"), false);
}

#[test]
fn its_intents_are_resolved_in_its_archive_and_its_standby() {
    let written = Written::named("intents");
    for (cluster, command) in
        [(start("--nodes 2"), "restore"), (written.start("second"), "promote")]
    {
        succeed(&mut written.archive(cluster.tidepool(&[command, "--from"])));
        assert_batches_are_whole_or_gone(&cluster, false);
    }
}

#[test]
fn its_indexes_on_expressions_that_have_changed_are_not_trusted_until_the_upgrade_rebuilds_them() {
    let (written, cluster) = (Written::named("old-indexes"), start("--nodes 2"));
    // Only a connection that is made after the restore upgrades anything.
    let early = &mut cluster.connect(1);
    succeed(cluster.tidepool(&["restore", "--from"]).arg(written.0.path().join("archive")));
    let connect = |database| cluster.config(1).dbname(database).connect(NoTls).unwrap();
    // Each with its index, and how many rows it finds.
    let questions = [
        ("tidepool", r"payees WHERE name !~ '^\w+$'", "by_predicate", "100"),
        ("tidepool", r"payees WHERE substring(name FROM '^\w\w') = 'Mü'", "by_expression", "0"),
        ("tidepool", "payees WHERE is_odd(name) = true", "by_function", "100"),
        ("copied", r"payees WHERE name !~ '^\w+$'", "by_predicate", "100"),
        ("icu", r#"documents WHERE (body < '"B"') = true AND body = '"a"'"#, "by_order", "100"),
    ];
    let uses = |client: &mut Client, from: &str, index: &str| {
        rows(client, &format!("EXPLAIN SELECT count(*) FROM {from}")).concat().contains(index)
    };
    let ask =
        |client: &mut Client, (_, from, index, count): (&str, &str, &str, &str), is_rebuilt| {
            assert_eq!(rows(client, &format!("SELECT count(*) FROM {from}")), [count], "{from}");
            assert_eq!(uses(client, from, index), is_rebuilt, "{from}");
        };
    // Other DDL does not make them pass for new.
    rows(early, "ALTER TABLE payees ADD memo text; CREATE INDEX ON payees (memo)");
    questions[..3].iter().for_each(|&question| ask(early, question, false));
    assert!(uses(early, "payees WHERE lower(name) = 'mu1'", "unaffected"));
    assert!(rows(early, "SELECT tidepool_check_table('payees')")[0].contains("until REINDEX"));
    let twin = "INSERT INTO logins VALUES ('Mller')";
    assert_eq!(sqlstate(early, twin), "55000");
    rows(early, "UPDATE logins SET note = 'kept'");
    rows(early, "CREATE DATABASE copied TEMPLATE tidepool");

    questions.iter().for_each(|&question| ask(&mut connect(question.0), question, true));
    assert_eq!(sqlstate(early, twin), "23505");
    succeed(&mut cluster.tidepool(&["check"]));
}

#[test]
fn such_indexes_can_be_rebuilt_by_hand() {
    let (written, cluster) = (Written::named("old-indexes"), start("--nodes 2"));
    let admin = &mut cluster.connect(1);
    succeed(cluster.tidepool(&["restore", "--from"]).arg(written.0.path().join("archive")));
    let question = r"SELECT count(*) FROM payees WHERE name !~ '^\w+$'";
    rows(admin, "REINDEX TABLE payees");
    assert_eq!(rows(admin, question), ["100"]);
    assert!(rows(admin, &format!("EXPLAIN {question}")).concat().contains("by_predicate"));
    let twin = "INSERT INTO logins VALUES ('Mller')";
    assert_eq!(sqlstate(admin, twin), "55000");
    rows(admin, "REINDEX INDEX one_login");
    assert_eq!(sqlstate(admin, twin), "23505");
}

fn assert_has_new_answers(client: &mut Client) {
    assert_eq!(rows(client, "SELECT is_word FROM payees"), ["f"]);
    assert_eq!(rows(client, "SELECT tableoid::regclass FROM names"), ["others"]);
}

#[test]
fn its_generated_columns_and_partitions_are_refused_until_they_get_new_answers() {
    let (written, cluster) = (Written::named("old-rows"), start("--nodes 2"));
    let early = &mut cluster.connect(1);
    succeed(cluster.tidepool(&["restore", "--from"]).arg(written.0.path().join("archive")));
    for sql in
        ["TABLE payees", "TABLE words", "DELETE FROM names", "INSERT INTO payees VALUES ('')"]
    {
        assert_eq!(sqlstate(early, sql), "55000", "{sql}");
    }
    assert_has_new_answers(&mut cluster.connect(0));
    assert_has_new_answers(early);
}

fn assert_kept_rows_are_mended(cluster: &Cluster) {
    let admin = &mut cluster.connect(0);
    assert_has_new_answers(admin);
    let holders = "SELECT count(*) FILTER (WHERE plain = replace(name, 'ü', '')), max(unaffected) FROM holders";
    assert_eq!(rows(admin, holders), ["8000|1"]);
    assert_eq!(rows(admin, "SELECT id FROM holders WHERE plain = 'M2'"), ["2"]);
    assert_eq!(rows(admin, "TABLE cards ORDER BY 1"), ["M2", "Mu1"]);
    let streets = "SELECT tableoid::regclass::text, size FROM streets ORDER BY 1";
    assert_eq!(rows(admin, streets), ["elsewhere|2", "lanes|3", "quay|4", "quay|4"]);
    assert_eq!(
        sqlstate(admin, "UPDATE holders SET id = id WHERE id = 9"),
        "P0001",
        "its trigger is back"
    );
    let findings =
        String::from_utf8(cluster.tidepool(&["check"]).output().unwrap().stdout).unwrap();
    for finding in ["table \"twins\" has rows", "table \"towns\" has rows", "Problems: 2."] {
        assert!(findings.contains(finding), "{findings}");
    }
}

#[test]
fn rows_that_a_later_release_kept_are_mended_once_through_crashes() {
    let cluster = Written::named("kept-rows").start("first");
    for milliseconds in [10, 40, 80, 160] {
        std::thread::scope(|scope| {
            for node in [0, 1] {
                let mut guest = cluster.config(node);
                guest.user("guest").options("-c search_path=bait,public -c statement_timeout=1");
                scope.spawn(move || drop(guest.connect(NoTls)));
            }
            std::thread::sleep(std::time::Duration::from_millis(milliseconds));
            cluster.kill_all();
        });
        cluster.up();
    }
    assert_kept_rows_are_mended(&cluster);

    let admin = &mut cluster.connect(1);
    for (table, cause) in [("twins", "\"once\""), ("cologne", "no partition")] {
        let refusal = admin.simple_query(&format!("TABLE {table}")).unwrap_err();
        let detail = refusal.as_db_error().unwrap().detail().unwrap();
        assert!(detail.contains(cause), "{detail}");
    }
    rows(
        admin,
        "ALTER TABLE twins DROP CONSTRAINT once; CREATE TABLE villages PARTITION OF towns DEFAULT",
    );
    ["twins", "towns"]
        .iter()
        .for_each(|table| drop(rows(admin, &format!("REINDEX TABLE {table}"))));
    // What has been computed again is now kept, as any generated value is.
    let other = "CREATE OR REPLACE FUNCTION same(text) RETURNS text IMMUTABLE RETURN lower($1)";
    rows(admin, other);
    let client = &mut cluster.connect(0);
    assert_eq!(rows(client, "SELECT plain FROM twins"), ["mller", "mller"]);
    assert_eq!(rows(client, "TABLE villages"), ["Köln"]);
    assert_eq!(rows(client, "SELECT plain FROM holders WHERE id = 2"), ["M2"]);
}

#[test]
fn a_standby_refuses_such_rows_until_it_is_promoted() {
    let (written, cluster) = (Written::named("kept-rows"), start("--nodes 2"));
    let _standby = crate::takeovers::standing_by(&cluster, &written.0.path().join("archive"));
    assert_eq!(sqlstate(&mut cluster.connect(0), "TABLE payees"), "55000");
    succeed(&mut cluster.tidepool(&["promote"]));
    let mut guest = cluster.config(1);
    guest.user("guest").options("-c search_path=bait,public").connect(NoTls).unwrap();
    assert_kept_rows_are_mended(&cluster);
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
fn its_last_commit_is_not_hidden_by_a_clone_that_has_every_note() {
    let written = Written::named("unnoted");
    let (clone, original) = (written.start("clone"), written.start("first"));
    let refusal = fail(&mut written.archive(clone.tidepool(&["backup", "--to"])));
    assert!(refusal.contains("commits that this cluster lacks"), "{refusal}");
    succeed(&mut written.archive(original.tidepool(&["backup", "--to"])));
}

/// As if that release had run on the stores where they are now.
fn at_home(written: &Written) -> Cluster {
    let cluster = written.start("first");
    eventually("the map has the new addresses", || {
        let operator = crate::archives::operator_of(&cluster);
        let map = tokio::runtime::Runtime::new().unwrap().block_on(operator.map()).unwrap();
        map.stores.iter().all(|it| operator.options().stores.contains(&it.address))
    });
    // That release kept no such file.
    for store in ["store0", "store1", "store2"] {
        std::fs::remove_file(cluster.dir().join(store).join("former-address")).unwrap();
    }
    cluster
}

#[test]
fn a_clone_that_it_has_given_new_addresses_does_not_get_the_place() {
    let written = Written::named("69d893fa");
    let clone = at_home(&written);
    for _before_a_restart_and_after in 0..2 {
        let refusal = fail(&mut written.archive(clone.tidepool(&["backup", "--to"])));
        assert!(refusal.contains("runs on copies"), "{refusal}");
        clone.down();
        clone.up();
    }
}

#[test]
fn its_clone_does_not_get_the_place_by_being_moved_in_the_upgrades_stop() {
    let written = Written::named("69d893fa");
    let clone = at_home(&written);
    crate::moved_stores::move_to_other_disks(&clone);
    let refusal = fail(&mut written.archive(clone.tidepool(&["backup", "--to"])));
    assert!(refusal.contains("runs on copies"), "{refusal}");
}

#[test]
fn its_archive_is_not_hidden_by_the_backup_of_an_older_cluster() {
    let (written, stranger) = (Written::named("written"), start("--nodes 2"));
    for _ in 0..3 {
        stranger.terminate("node1");
        stranger.up();
    }
    let refusal = fail(&mut written.archive(stranger.tidepool(&["backup", "--to"])));
    assert!(refusal.contains("commits that this cluster lacks"), "{refusal}");
}

#[test]
fn a_role_that_exempted_itself_under_it_is_audited() {
    let written = Written::named("old-exemptions");
    let cluster = crate::backups::restore(&written.0.path().join("archive"), &[]);
    rows(
        &mut cluster.connect(0),
        "GRANT SELECT ON cards TO auditor; ALTER DATABASE tidepool SET pgaudit.role = auditor;
         ALTER ROLE clerk SET pgaudit.log = 'read'",
    );
    let clerk = &mut cluster.config(0).user("clerk").password("secret").connect(NoTls).unwrap();
    rows(clerk, "TABLE cards; DELETE FROM cards");
    let log = std::fs::read_to_string(cluster.process("node0").log).unwrap();
    for record in ["OBJECT,1,1,READ", "SESSION,1,1,READ", "SESSION,2,1,WRITE"] {
        assert!(log.contains(record), "{record}");
    }
}

#[test]
fn its_auditors_get_strings_only_if_they_ask() {
    let written = Written::named("old-exemptions");
    let cluster = crate::backups::restore(&written.0.path().join("archive"), &[]);
    let admin = &mut cluster.connect(0);
    rows(
        admin,
        "CREATE USER newcomer PASSWORD 'secret'; ALTER ROLE newcomer SET pgaudit.log = 'read'",
    );
    let log_in = || cluster.config(0).user("newcomer").password("secret").connect(NoTls).unwrap();
    rows(&mut log_in(), "SELECT 'sesame'");
    rows(admin, "ALTER DATABASE tidepool SET tidepool.audit_constants = on");
    rows(&mut log_in(), "SELECT 'in plain sight'");
    let log = std::fs::read_to_string(cluster.process("node0").log).unwrap();
    assert_eq!(
        ["in plain sight", "SELECT '...'", "sesame"].map(|it| log.contains(it)),
        [true, true, false]
    );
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

#[test]
fn its_indexes_on_calls_that_have_changed_are_rebuilt_and_its_rows_are_kept() {
    let written = Written::named("old-calls");
    let cluster = crate::backups::restore(&written.0.path().join("archive"), &[]);
    let client = &mut cluster.connect(0);
    for (call, index) in [("fee(cents) = 7035", "by_fee"), ("owed(cents) = 7245", "by_owed")] {
        let question = format!("SELECT id FROM loans WHERE {call}");
        assert_eq!(rows(client, &question), ["7"]);
        assert!(rows(client, &format!("EXPLAIN {question}")).concat().contains(index));
    }
    assert_eq!(sqlstate(client, "INSERT INTO loans VALUES (0, 7000)"), "23505");
    assert_eq!(rows(client, "SELECT total FROM bills"), ["7000"]);
    assert!(rows(client, "SELECT tidepool_check_table('low')")[0].contains("another partition"));
    rows(client, "UPDATE bands SET cents = cents");
    assert_eq!(rows(client, "SELECT cents FROM high ORDER BY 1"), ["7000", "9000"]);

    // Only one table's owner has the search_path that the function needs.
    let connect = |database| cluster.config(0).dbname(database).connect(NoTls).unwrap();
    let client = &mut connect("paths");
    rows(client, "SET search_path = core");
    rows(client, "INSERT INTO by_role VALUES (300)");
    for (table, is_rebuilt, refusal) in [("by_role", "t", "23505"), ("by_client", "f", "55000")] {
        assert_eq!(sqlstate(client, &format!("INSERT INTO {table} VALUES (100)")), refusal);
        let check = format!("SELECT tidepool_check_table('{table}') IS NULL");
        assert_eq!(rows(client, &check), [is_rebuilt]);
    }
    let replace = |client: &mut Client, function: &str| {
        let definition = rows(client, &format!("SELECT pg_get_functiondef('{function}'::regproc)"));
        rows(client, &definition[0]);
    };
    replace(client, "fee");
    assert!(rows(client, "SELECT tidepool_check_table('by_client')")[0].contains("until REINDEX"));
    rows(client, "ALTER FUNCTION fee SET search_path = core; REINDEX TABLE by_client");
    rows(client, "INSERT INTO by_client VALUES (300)");
    assert_eq!(sqlstate(client, "INSERT INTO by_client VALUES (100)"), "23505");

    // A prepared transaction holds the table, so the next login rebuilds its index.
    let client = &mut connect("held");
    rows(client, "COMMIT PREPARED 'loan'");
    replace(client, "due");
    assert_eq!(rows(client, "SELECT cents FROM loans WHERE due(cents) = 7245"), ["7000"]);
    succeed(&mut cluster.tidepool(&["check"]));
}

#[test]
fn no_login_waits_for_its_prepared_transaction_through_an_indexs_function() {
    let written = Written::named("held-lookup");
    let cluster = crate::backups::restore(&written.0.path().join("archive"), &[]);
    let config = cluster.config(0);
    let manager = std::thread::spawn(move || {
        rows(&mut config.connect(NoTls).unwrap(), "COMMIT PREPARED 'reload'")
    });
    eventually("the transaction is finished", || manager.is_finished());
    manager.join().unwrap();
    assert_eq!(sqlstate(&mut cluster.connect(0), "INSERT INTO payments VALUES (1)"), "23505");
    succeed(&mut cluster.tidepool(&["check"]));
}

#[test]
fn logins_that_queue_for_a_blocked_step_do_not_each_wait_for_its_lock() {
    let written = Written::named("held-lookup");
    let cluster = crate::backups::restore(&written.0.path().join("archive"), &[]);
    // A second for each would be more than anyone's patience.
    let pool = [(); 150].map(|()| {
        let config = cluster.config(0);
        std::thread::spawn(move || drop(config.connect(NoTls).unwrap()))
    });
    eventually("all have logged in", || pool.iter().all(|it| it.is_finished()));
    pool.into_iter().for_each(|it| it.join().unwrap());
    rows(&mut cluster.connect(0), "COMMIT PREPARED 'reload'");
    assert_eq!(sqlstate(&mut cluster.connect(0), "INSERT INTO payments VALUES (1)"), "23505");
}

#[test]
fn its_sound_indexes_are_not_rebuilt_for_a_domain_out_of_reach() {
    let written = Written::named("sound-calls");
    let cluster = crate::backups::restore(&written.0.path().join("archive"), &[]);
    let client = &mut cluster.connect(0);
    rows(client, "SET timezone = 'Europe/Berlin'");
    for (condition, index) in [
        ("booking_day(at) = '2020-01-05'", "by_day"),
        ("tagged(amount) = 'cents 4'", "by_column"),
        ("tagged(id::cents) = 'cents 4'", "by_cast"),
        ("tagged_inside(id) = 'cents 4'", "by_body"),
    ] {
        let question = format!("SELECT id FROM postings WHERE {condition}");
        assert_eq!(rows(client, &question), ["4"], "{index}");
        assert!(rows(client, &format!("EXPLAIN {question}")).concat().contains(index));
    }
}

#[test]
fn a_later_migration_puts_none_of_its_indexes_in_doubt() {
    let written = Written::named("sound-calls");
    let cluster = crate::backups::restore(&written.0.path().join("archive"), &[]);
    let client = &mut cluster.connect(0);
    rows(client, "CREATE FUNCTION tidy() RETURNS int RETURN 1");
    rows(client, "INSERT INTO payees VALUES ('de2')");
    assert_eq!(sqlstate(client, "INSERT INTO payees VALUES ('DE1')"), "23505");
}

fn with_old_types() -> Cluster {
    crate::backups::restore(&Written::named("old-types").0.path().join("archive"), &[])
}

#[test]
fn its_indexes_and_materialized_views_take_the_wider_type_of_a_call() {
    let cluster = with_old_types();
    let client = &mut cluster.connect(0);
    rows(client, "INSERT INTO loans VALUES (1001)");
    assert_eq!(sqlstate(client, "INSERT INTO loans VALUES (1000)"), "23505");
    rows(client, "REFRESH MATERIALIZED VIEW CONCURRENTLY dues; REFRESH MATERIALIZED VIEW highest");
    assert_eq!(rows(client, "SELECT cents FROM dues WHERE due = 35.035"), ["1001"]);
    assert_eq!(rows(client, "TABLE highest"), ["35.035"]);
    let copy = "CREATE FUNCTION copied() RETURNS text LANGUAGE plpgsql AS 'DECLARE r shown_dues;
        BEGIN SELECT * INTO r FROM shown_dues WHERE cents = 1001; RETURN r.due; END'; SELECT copied()";
    assert_eq!(rows(client, copy), ["35.035"]);
    let faults = "SELECT concat(tidepool_check_table('loans'), tidepool_check_table('dues'))";
    assert_eq!(rows(client, faults), [""]);
}

#[test]
fn its_indexes_agree_with_calls_that_a_domain_now_decides() {
    let cluster = with_old_types();
    let client = &mut cluster.connect(0);
    for (condition, index) in [
        ("round(balance) = 5", ""),
        ("pg_catalog.round(balance) = 4", "by_built_in"),
        ("rounded(balance) = 5", "by_body"),
        ("third(balance) = 1.42", "by_renamed"),
    ] {
        let question = format!("SELECT id FROM shown WHERE {condition}");
        assert_eq!(rows(client, &question), ["4"], "{condition}");
        assert!(rows(client, &format!("EXPLAIN {question}")).concat().contains(index), "{index}");
    }
}

#[test]
fn its_functions_are_found_by_the_text_that_made_them() {
    let cluster = with_old_types();
    let client = &mut cluster.connect(0);
    let made = std::fs::read_to_string(repository("tests/last-release/old-types.sql")).unwrap();
    for definition in made.lines().filter(|it| it.contains("%TYPE") && !it.contains("unused")) {
        rows(client, &definition.replace("CREATE", "CREATE OR REPLACE").repeat(2));
    }
    assert_eq!(sqlstate(client, "DROP FUNCTION unused(eur)"), "42883");
    for name in ["fee", "split", "unused"] {
        rows(client, &format!("DROP FUNCTION {name}(shown.balance%TYPE)"));
    }
    rows(client, "CREATE FUNCTION fee(numeric) RETURNS int RETURN 1");
    assert_eq!(sqlstate(client, "DROP FUNCTION fee(shown.balance%TYPE)"), "42883");
}

#[test]
fn no_handler_catches_the_end_of_an_upgrades_wait() {
    let cluster = with_old_types();
    let mut config = cluster.config(0);
    let login = std::thread::spawn(move || config.dbname("held").connect(NoTls).unwrap());
    eventually("the login has ended", || login.is_finished());
    rows(&mut login.join().unwrap(), "COMMIT PREPARED 'rates'");
    succeed(&mut cluster.tidepool(&["check"]));
}

#[test]
fn its_indexes_on_functions_with_mended_queries_are_rebuilt() {
    let cluster =
        crate::backups::restore(&Written::named("old-queries").0.path().join("archive"), &[]);
    for table in ["typed", "counted", "summed"] {
        assert_eq!(
            sqlstate(&mut cluster.connect(0), &format!("INSERT INTO {table} VALUES (7)")),
            "23505"
        );
    }
}

#[test]
fn its_indexes_on_a_cast_over_collate_are_rebuilt() {
    let cluster =
        crate::backups::restore(&Written::named("old-names").0.path().join("archive"), &[]);
    let again = |table| format!("INSERT INTO {table} VALUES ('Ä')");
    let states = ["spelled", "called"].map(|it| sqlstate(&mut cluster.connect(0), &again(it)));
    assert_eq!(states, ["23505"; 2]);
}

#[test]
fn its_bodies_keep_the_table_of_a_bare_tableoid() {
    let cluster =
        crate::backups::restore(&Written::named("old-names").0.path().join("archive"), &[]);
    for sql in ["SELECT joined()", "SELECT crossed()", "SELECT * FROM crossed()"] {
        assert_eq!(rows(&mut cluster.connect(0), sql), ["spelled"]);
    }
}

#[test]
fn its_indexes_that_follow_the_styles_are_not_read_and_are_named_by_the_check() {
    let cluster =
        crate::backups::restore(&Written::named("old-queries").0.path().join("archive"), &[]);
    let client = &mut cluster.connect(0);
    rows(client, "SET datestyle = German; INSERT INTO days VALUES ('2020-01-02'); RESET datestyle");
    assert_eq!(
        rows(client, "SELECT day FROM days WHERE quote_literal(day) = $$'2020-01-02'$$"),
        ["2020-01-02"]
    );
    for table in ["days", "labels"] {
        assert!(
            rows(client, &format!("SELECT tidepool_check_table('{table}')"))[0]
                .contains("DateStyle")
        );
    }
}

#[test]
fn its_sound_indexes_are_not_rebuilt_without_their_clients_settings() {
    let cluster =
        crate::backups::restore(&Written::named("clients-settings").0.path().join("archive"), &[]);
    let client = &mut cluster.connect(0);
    rows(client, "SET timezone = 'America/New_York'; SET app.tenant = '1'");
    for table in ["plain", "zoned", "salted", "guarded"] {
        let again = format!("INSERT INTO {table} TABLE {table}");
        assert_eq!(sqlstate(client, &again), if table == "plain" { "23505" } else { "55000" });
        let faults = format!("SELECT count(tidepool_check_table('{table}'))");
        assert_eq!(rows(client, &faults), [if table == "plain" { "0" } else { "1" }], "{table}");
        rows(client, &format!("REINDEX TABLE {table}"));
        assert_eq!(rows(client, &faults), ["0"], "{table}");
        assert_eq!(sqlstate(client, &again), "23505");
    }
}

fn restored(fixture: &str) -> Cluster {
    crate::backups::restore(&Written::named(fixture).0.path().join("archive"), &[])
}

#[test]
fn its_unique_indexes_that_follow_settings_take_no_keys_until_the_operator_has_chosen_those() {
    let cluster = restored("old-texts");
    let client = &mut cluster.connect(0);
    rows(client, "SET datestyle = German; SET search_path = app, public");
    for (table, after_reindex) in [("styled", "23505"), ("shadowed", "23505"), ("quoted", "55000")]
    {
        let again = format!("INSERT INTO {table} TABLE {table}");
        assert_eq!(sqlstate(client, &again), "55000", "{table}");
        rows(client, &format!("UPDATE {table} SET e = 2"));
        if table != "quoted" {
            rows(client, &format!("REINDEX TABLE {table}"));
        }
        assert_eq!(sqlstate(client, &again), after_reindex, "{table}");
    }
    rows(client, "DROP INDEX quoted_quote_literal_idx; INSERT INTO quoted TABLE quoted");
}

#[test]
fn its_definitions_are_printed_as_what_they_mean() {
    let cluster = restored("old-texts");
    let client = &mut cluster.connect(0);
    for (view, answer) in [("called", "1|1"), ("joined", "t")] {
        let text = rows(client, &format!("SELECT pg_get_viewdef('{view}')")).concat();
        assert_eq!([rows(client, &format!("TABLE {view}")), rows(client, &text)], [[answer]; 2]);
    }
    let definition = rows(client, "SELECT pg_get_functiondef('crossed'::regproc)").concat();
    rows(client, &definition);
    assert_eq!(rows(client, "SELECT crossed()"), ["u"]);
}

#[test]
fn its_definitions_that_compare_two_collations_keep_working() {
    let cluster = restored("old-collations");
    let client = &mut cluster.connect(0);
    assert_eq!(rows(client, "SELECT id FROM pairs WHERE differs"), ["1"]);
    rows(client, "INSERT INTO pairs VALUES (2, 'p', 'q'); DELETE FROM pairs WHERE id = 1");
    assert_eq!(sqlstate(client, "INSERT INTO pairs VALUES (3, 'p', 'p')"), "23514");
    assert_eq!(sqlstate(client, "SELECT a IS DISTINCT FROM b FROM pairs"), "42P22");
    succeed(&mut cluster.tidepool(&["check"]));
}

#[test]
fn its_unique_indexes_come_to_compare_as_their_operator_classes_do() {
    let cluster = restored("old-classes");
    let client = &mut cluster.connect(0);
    assert_eq!(sqlstate(client, "INSERT INTO padded VALUES ('a ')"), "23505");
    assert_eq!(sqlstate(client, "INSERT INTO split VALUES (1, 'a ')"), "23505");
    rows(client, "INSERT INTO cased VALUES ('A')");
    assert_eq!(rows(client, "SELECT count(*) FROM cased WHERE k = 'a'"), ["2"]);

    assert_eq!(sqlstate(client, "INSERT INTO twins VALUES ('b')"), "55000");
    rows(client, "DELETE FROM twins WHERE k = 'a '");
    rows(client, "REINDEX TABLE CONCURRENTLY twins");
    assert_eq!(sqlstate(client, "INSERT INTO twins VALUES ('a ')"), "23505");

    assert_eq!(sqlstate(client, "INSERT INTO parents VALUES ('b')"), "55000");
    let refusal = client.batch_execute("INSERT INTO parents VALUES ('b')").unwrap_err();
    let hint = refusal.as_db_error().and_then(|it| it.hint()).unwrap();
    for advice in [hint, &rows(client, "SELECT tidepool_check_table('parents')")[0]] {
        assert!(advice.contains("a unique index that names no operator class"), "{advice}");
    }
    assert_eq!(sqlstate(client, "REINDEX TABLE parents"), "0A000");
    rows(
        client,
        "DROP INDEX parents_k_idx CASCADE; ALTER TABLE parents ADD UNIQUE (k);
         ALTER TABLE children ADD FOREIGN KEY (k) REFERENCES parents (k); INSERT INTO parents VALUES ('b')",
    );
    let options = "ALTER VIEW guarded RESET (security_invoker); SELECT reloptions FROM pg_class WHERE relname = 'guarded'";
    assert_eq!(rows(client, options), ["{security_barrier=true,check_option=cascaded}"]);
    succeed(&mut cluster.tidepool(&["check"]));
}
