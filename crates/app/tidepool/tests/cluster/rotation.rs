//! New certificates and a new secret, while the cluster serves.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::RwLock;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, SystemTime};

use tidepool_testbed::{Authority, Background, Cluster, eventually, fail, rows, succeed};

use crate::import_differences::assert_names;
use crate::operating::status_of_get;
use crate::standby::eventually_has;
use crate::upgrades::{other_build, rollout_by};
use crate::{TIDEPOOL, start};

const PROCESSES: [&str; 6] = ["node0", "node1", "node2", "store0", "store1", "store2"];
const BOOKS: &str = "SELECT sum(balance), (SELECT count(*) FROM payments) FROM accounts";

fn log_of(cluster: &Cluster, name: &str) -> String {
    fs::read_to_string(cluster.process(name).log).unwrap()
}

/// Returns once the process has logged one more of each of the `lines`.
pub fn reload(cluster: &Cluster, name: &str, lines: &[&str]) {
    let count = |line| log_of(cluster, name).matches(line).count();
    let before = Vec::from_iter(lines.iter().map(|&line| (line, count(line))));
    cluster.hang_up(name);
    eventually(&format!("{name} logs {lines:?}"), || before.iter().all(|it| count(it.0) > it.1));
}

fn write_secret(path: &Path, letter: &str) {
    fs::write(path, letter.repeat(32)).unwrap();
    fs::set_permissions(path, Permissions::from_mode(0o640)).unwrap();
}

/// What is said of the processes to one who has only this secret.
fn status_with(cluster: &Cluster, secret: &Path) -> String {
    let stores = cluster.manifest().shape.store_addresses();
    let mut status = cluster.tidepool(&["status", "--stores", &stores, "--secret-file"]);
    let output = status.arg(secret).output().unwrap();
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
}

/// The files that the nodes' flags name.
struct Files(tempfile::TempDir);

impl Files {
    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn show(&self, authority: &Authority) {
        for name in ["localhost.crt", "localhost.key"] {
            fs::write(self.path(name), authority.read(name)).unwrap();
        }
    }

    fn trust(&self, authorities: &[&Authority]) {
        let all = |text: fn(&&Authority) -> String| String::from_iter(authorities.iter().map(text));
        fs::write(self.path("lists.new"), all(|it| it.ca("-gencrl"))).unwrap();
        fs::rename(self.path("lists.new"), self.path("lists")).unwrap();
        fs::write(self.path("ca.crt"), all(|it| it.read("ca.crt"))).unwrap();
    }
}

fn authority(days: u32) -> Authority {
    let (it, how) = (Authority::default(), format!("{} -days {days}", Authority::EXTENSIONS));
    ["localhost", "tidepool"].iter().for_each(|name| it.issue(name, &how));
    it
}

fn start_with_certificates(authority: &Authority, nodes: &str) -> (Cluster, Files) {
    let files = Files(tempfile::tempdir().unwrap());
    files.show(authority);
    files.trust(&[authority]);
    let paths = ["localhost.crt", "localhost.key", "ca.crt", "lists"].map(|it| files.path(it));
    let variables = [
        "TIDEPOOL_TLS_CERTIFICATE",
        "TIDEPOOL_TLS_KEY",
        "TIDEPOOL_TLS_CLIENT_CA",
        "TIDEPOOL_TLS_CLIENT_CRL",
    ];
    let mut environment =
        Vec::from_iter(variables.into_iter().zip(paths.iter().map(|it| it.to_str().unwrap())));
    environment.push(("TIDEPOOL_ENCRYPT_LOOPBACK", "true"));
    (Cluster::start_in(&environment, TIDEPOOL, &["--nodes", nodes]), files)
}

/// It checks the node's certificate, and logs in with its own or else with a password that is bound to the node's.
fn psql(
    cluster: &Cluster,
    node: u16,
    trusted: &Path,
    own: Option<&Authority>,
    sql: &str,
) -> std::process::Command {
    let mut psql = cluster.command("psql");
    psql.env("PGHOST", "localhost")
        .env("PGHOSTADDR", "127.0.0.1")
        .env("PGPORT", cluster.port(node).to_string());
    psql.env("PGSSLMODE", "verify-full").env("PGSSLROOTCERT", trusted).args(["-XAtwc", sql]);
    match own {
        Some(own) => psql
            .env_remove("PGPASSWORD")
            .env("PGSSLCERT", own.path("tidepool.crt"))
            .env("PGSSLKEY", own.path("tidepool.key")),
        None => psql.env("PGCHANNELBINDING", "require"),
    };
    psql
}

fn payment() -> String {
    let (from, to) = (rand::random_range(0..50), rand::random_range(50..100));
    format!(
        "BEGIN; UPDATE accounts SET balance = balance - 1 WHERE id = {from};
         UPDATE accounts SET balance = balance + 1 WHERE id = {to}; INSERT INTO payments DEFAULT VALUES; COMMIT"
    )
}

/// The connections that processes have made to this one's port for links.
fn callers_of(cluster: &Cluster, name: &str) -> Vec<String> {
    let argv = cluster.process(name).argv;
    let listen = &argv[argv.iter().position(|it| it == "--listen").unwrap() + 1];
    let port = format!(":{:04X}", listen.rsplit(':').next().unwrap().parse::<u16>().unwrap());
    let table = fs::read_to_string("/proc/net/tcp").unwrap();
    let sockets = table.lines().map(|line| Vec::from_iter(line.split_whitespace()));
    sockets
        .filter(|it| it[1].ends_with(&port) && it[3] == "01")
        .map(|it| it[9].to_owned())
        .filter(|inode| inode != "0")
        .collect()
}

struct SetOnDrop<'a>(&'a AtomicBool);

impl Drop for SetOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, SeqCst);
    }
}

/// The steps are those of `docs/rotation.md`. No client tries anything twice.
#[test]
fn a_rotation_of_every_certificate_and_of_the_secret_fails_no_payment() {
    let (old, new) = (authority(10), authority(20));
    let ((cluster, files), second_site) = (start_with_certificates(&old, "3"), start("--nodes 1"));
    rows(
        &mut cluster.connect(0),
        "CREATE TABLE accounts (id int PRIMARY KEY, balance int); CREATE TABLE payments (id serial PRIMARY KEY);
         INSERT INTO accounts SELECT generate_series(0, 99), 0",
    );
    let place = cluster.scratch().join("archive");
    let mut backup =
        Background::start(cluster.tidepool(&["backup", "--follow", "--to"]).arg(&place));
    backup.output_line();
    let mut standby = Background::start(second_site.tidepool(&["standby", "--from"]).arg(&place));
    standby.output_line();
    let both = files.path("both.crt");
    fs::write(&both, old.read("ca.crt") + &new.read("ca.crt")).unwrap();
    let (secret, next, retired) =
        (cluster.dir().join("secret"), cluster.dir().join("secret.new"), files.path("retired"));
    fs::copy(&secret, &retired).unwrap();

    let (paid, is_over, issuer_of_clients) =
        (AtomicU64::new(0), AtomicBool::new(false), RwLock::new(&old));
    std::thread::scope(|scope| {
        let _over = SetOnDrop(&is_over);
        let keep_paying = |pay: &mut dyn FnMut()| {
            let _over = SetOnDrop(&is_over);
            while !is_over.load(SeqCst) {
                pay();
                paid.fetch_add(1, SeqCst);
                std::thread::sleep(Duration::from_millis(5));
            }
        };
        for node in 0..3 {
            let (cluster, both, issuer_of_clients) = (&cluster, &both, &issuer_of_clients);
            let mut pooled = cluster.connect(node);
            scope.spawn(move || keep_paying(&mut || pooled.batch_execute(&payment()).unwrap()));
            scope.spawn(move || {
                keep_paying(&mut || {
                    let issuer = issuer_of_clients.read().unwrap();
                    succeed(&mut psql(
                        cluster,
                        node,
                        both,
                        rand::random_bool(0.5).then_some(*issuer),
                        &payment(),
                    ));
                })
            });
        }
        let reload_in_turn = |names: &[&str], line| {
            for name in names {
                reload(&cluster, name, &[line]);
                let goal = paid.load(SeqCst) + 30;
                eventually("payments go on", || paid.load(SeqCst) >= goal || is_over.load(SeqCst));
            }
        };
        files.trust(&[&old, &new]);
        files.show(&new);
        reload_in_turn(&PROCESSES[..3], "read the certificates again");
        *issuer_of_clients.write().unwrap() = &new;
        files.trust(&[&new]);
        reload_in_turn(&PROCESSES[..3], "read the certificates again");

        let earlier_links = PROCESSES.map(|name| callers_of(&cluster, name)).concat();
        write_secret(&next, "n");
        assert!(status_with(&cluster, &next).contains("different secret"));
        reload_in_turn(&PROCESSES, "read the secret again valid=2");
        backup.hang_up();
        while !backup.error_line().contains("read the secret again valid=2") {}
        assert!(!status_with(&cluster, &next).contains("different secret"));
        fs::rename(&next, &secret).unwrap();
        // Links are made anew while some processes have both secrets and others only the new one.
        let are_remade = |names: &[&str]| {
            names
                .iter()
                .flat_map(|it| callers_of(&cluster, it))
                .all(|it| !earlier_links.contains(&it))
        };
        reload_in_turn(&["node0", "store0"], "read the secret again valid=1");
        eventually("their links are new", || are_remade(&["node0", "store0"]));
        reload_in_turn(&PROCESSES, "read the secret again valid=1");
        [&backup, &standby].iter().for_each(|it| it.hang_up());
        eventually("no link of the old secret is left", || are_remade(&PROCESSES));
    });

    let books = [format!("0|{}", paid.into_inner())];
    assert_eq!(rows(&mut cluster.connect(0), BOOKS), books);
    eventually_has(&mut second_site.connect(0), BOOKS, &books);
    assert!(!backup.has_ended() && !standby.has_ended());
    assert!(status_with(&cluster, &retired).contains("different secret"));
    for node in 0..3 {
        succeed(&mut psql(&cluster, node, &new.path("ca.crt"), Some(&new), "SELECT"));
        fail(&mut psql(&cluster, node, &old.path("ca.crt"), Some(&new), "SELECT"));
        fail(&mut psql(&cluster, node, &new.path("ca.crt"), Some(&old), "SELECT"));
    }
    let console = format!(
        "s_client -verify_return_error -CAfile ca.crt -connect {}",
        cluster.process("node0").http
    );
    new.openssl(&console);

    // Its watcher has had no signal, and must still be believed.
    cluster.kill("node2");
    eventually("it is evicted", || status_with(&cluster, &secret).contains("node2 was evicted"));
    assert!(PROCESSES.iter().all(|it| !log_of(&cluster, it).contains("lease ran out")));
}

#[test]
fn a_bad_file_leaves_the_earlier_one_in_force() {
    let (old, new) = (authority(10), authority(20));
    let (cluster, files) = start_with_certificates(&old, "1");
    let logs_in = |trusted: &Authority, own| {
        psql(&cluster, 0, &trusted.path("ca.crt"), Some(own), "SELECT")
            .output()
            .unwrap()
            .status
            .success()
    };
    let has_failed =
        |it| eventually("the metric says so", || cluster.metric("tidepool_reload_failed") == it);
    fs::write(files.path("localhost.crt"), new.read("localhost.crt")).unwrap();
    files.trust(&[&old, &new]);
    reload(&cluster, "node0", &["kept the earlier certificate", "belongs to the key"]);
    assert!(logs_in(&old, &new), "the authorities were good");
    has_failed(1.0);

    let expired = Authority::default();
    expired.issue("localhost", "-days -1");
    files.show(&expired);
    reload(&cluster, "node0", &["it is valid only from"]);
    assert!(logs_in(&old, &new));

    files.show(&new);
    fs::write(files.path("ca.crt"), &old.read("ca.crt")[..200]).unwrap();
    reload(&cluster, "node0", &["kept the earlier authorities", "cut short"]);
    assert!(logs_in(&new, &old) && logs_in(&new, &new));
    files.trust(&[&new]);
    reload(&cluster, "node0", &["read the certificates again"]);
    has_failed(0.0);

    let link = succeed(&mut cluster.tidepool(&["console"]));
    let cookie = format!("tidepool={}", link.trim().split_once("token=").unwrap().1);
    let (secret, copy) = (cluster.dir().join("secret"), files.path("copy"));
    fs::copy(&secret, &copy).unwrap();
    fs::write(&secret, "").unwrap();
    for name in ["node0", "store0"] {
        reload(&cluster, name, &["kept the earlier secret"]);
        assert_eq!(status_of_get(&cluster.process(name).http, "/overview", &cookie), "200");
    }
    has_failed(1.0);
    assert!(!status_with(&cluster, &copy).contains("different secret"));
    fs::copy(&copy, &secret).unwrap();
}

#[test]
fn a_new_secret_with_a_byte_order_mark_is_refused() {
    let cluster = start("--nodes 1");
    write_secret(&cluster.dir().join("secret.new"), "\u{feff}n");
    reload(&cluster, "node0", &["begins with a byte order mark"]);
}

#[test]
fn a_secret_that_encrypts_data_is_not_rotated_away() {
    let cluster = start("--nodes 1");
    let secret = cluster.dir().join("secret");
    cluster.kill("store0");
    cluster.wipe("store0");
    succeed(cluster.tidepool(&["up"]).env("TIDEPOOL_STORE_KEY_FILE", &secret));
    write_secret(&cluster.dir().join("secret.new"), "n");
    reload(&cluster, "store0", &["is also this process's --key-file"]);

    cluster.kill("store0");
    succeed(cluster.tidepool(&["up"]).env("TIDEPOOL_STORE_KEY_FILE", &secret));
    let addresses = cluster.manifest().shape.store_addresses();
    let first = addresses.split(',').next().unwrap();
    ["store1", "store2"].iter().for_each(|it| reload(&cluster, it, &["read the secret again"]));
    let said = status_with(&cluster, &cluster.dir().join("secret.new"));
    let refuses = |line: &str| line.contains(first) && line.contains("different secret");
    assert!(said.lines().any(refuses), "{said}");
}

#[test]
fn no_backup_is_made_with_a_key_that_a_rotation_would_overwrite() {
    let (cluster, scratch) = (start("--nodes 1"), tempfile::tempdir().unwrap());
    let secret = cluster.dir().join("secret");
    let [link, copy, repository] = ["link", "copy", "repository"].map(|it| scratch.path().join(it));
    std::os::unix::fs::symlink(&secret, &link).unwrap();
    fs::copy(&secret, &copy).unwrap();
    let backup = |key: &Path| {
        let mut command = cluster.tidepool(&["backup", "--to"]);
        command.arg(&repository).arg("--key-file").arg(key);
        command
    };
    for key in [&secret, &link] {
        assert_names(&fail(&mut backup(key)), &["is the cluster's secret file"]);
    }
    succeed(&mut backup(&copy));
}

#[test]
fn a_rollout_touches_nothing_unless_every_process_could_start_again() {
    let bank = authority(10);
    let (cluster, files) = start_with_certificates(&bank, "2");
    let other = other_build(cluster.scratch());
    let refusal = || {
        let refusal = fail(&mut rollout_by(&other, &cluster));
        assert!(!log_of(&cluster, "store0").contains("going on as"), "{refusal}");
        refusal
    };
    let status =
        || String::from_utf8(cluster.tidepool(&["status"]).output().unwrap().stdout).unwrap();

    fs::write(files.path("localhost.crt"), bank.read("tidepool.crt")).unwrap();
    assert_names(&refusal(), &["node0 could not start again", "node1", "belongs to the key"]);
    reload(&cluster, "node0", &["kept the earlier certificate"]);
    eventually("the status says so", || status().contains("node0 found a file unusable"));
    files.show(&bank);
    fs::remove_file(files.path("lists")).unwrap();
    assert_names(&refusal(), &["node1 could not start again", "lists"]);
    files.trust(&[&bank]);
    succeed(&mut rollout_by(&other, &cluster));
}

#[test]
fn expiries_and_encryption_are_shown() {
    let bank = authority(10);
    bank.issue(
        "tidepool",
        &format!("{} -days 3 -set_serial 0xFFFFFFFFFFFFFFFFFF", Authority::EXTENSIONS),
    );
    let (cluster, files) = start_with_certificates(&bank, "2");
    fs::write(files.path("lists"), bank.ca("-gencrl -crldays 5") + &bank.ca("-gencrl -crldays 2"))
        .unwrap();
    let own = "SELECT ssl, version, cipher, bits, client_dn, client_serial, issuer_dn FROM pg_stat_ssl WHERE pid = pg_backend_pid()";
    let mut client = psql(&cluster, 0, &bank.path("ca.crt"), Some(&bank), own);
    let expected =
        "t|TLSv1.3|TLS_AES_256_GCM_SHA384|256|/CN=tidepool|4722366482869645213695|/CN=bank\n";
    assert_eq!(succeed(&mut client), expected);
    let older = succeed(client.env("PGSSLMAXPROTOCOLVERSION", "TLSv1.2"));
    assert!(older.starts_with("t|TLSv1.2|ECDHE-ECDSA-AES256-GCM-SHA384|256|"), "{older}");

    let _open = Background::start(&mut psql(
        &cluster,
        0,
        &bank.path("ca.crt"),
        Some(&bank),
        "SELECT pg_sleep(99)",
    ));
    let (admin, all) =
        (&mut cluster.connect(1), "SELECT count(*), count(ssl), count(client_dn) FROM pg_stat_ssl");
    eventually_has(
        admin,
        "SELECT count(*) FROM pg_stat_activity WHERE query LIKE 'SELECT pg_sleep%'",
        &["1".to_owned()],
    );
    eventually_has(admin, all, &["2|2|1".to_owned()]);
    assert_eq!(rows(admin, &format!("CREATE ROLE clerk; SET ROLE clerk; {all}")), ["2|0|0"]);
    let (metrics, now) = (
        cluster.process("node0").get("/metrics").unwrap(),
        SystemTime::UNIX_EPOCH.elapsed().unwrap(),
    );
    let days_left = |of| {
        let series = format!("tidepool_certificate_expiry_timestamp_seconds{{of=\"{of}\"}} ");
        let time: f64 =
            metrics.lines().find_map(|it| it.strip_prefix(&series)).unwrap().parse().unwrap();
        ((time - now.as_secs_f64()) / 86400.0).round()
    };
    assert_eq!(
        ["node", "authority", "revocation_list", "client"].map(days_left),
        [10.0, 30.0, 5.0, 3.0]
    );
}
