//! Rules that choose how a client logs in, on every node at once.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};

use socket2::{Domain, Socket, Type};
use tidepool_testbed::{Authority, Client, Cluster, RawClient, rows, sqlstate, succeed};

use crate::operating::status_of_get;
use crate::{TIDEPOOL, start};

const SHOW: &str = "SHOW tidepool.login_rules";

pub fn setting(rules: &str) -> String {
    format!("ALTER SYSTEM SET tidepool.login_rules = $rules${rules}$rules$")
}

/// What psql complains of, which is nothing if it has logged in.
pub fn complaint(cluster: &Cluster, node: u16, parameters: &str) -> String {
    let mut psql = cluster.command("psql");
    let done = psql
        .env("PGPORT", cluster.port(node).to_string())
        .args([parameters, "-Xwc", "SELECT"])
        .output()
        .unwrap();
    assert_eq!(done.status.success(), done.stderr.is_empty());
    String::from_utf8(done.stderr).unwrap()
}

#[track_caller]
pub fn expect(cluster: &Cluster, parameters: &str, words: &str) {
    for node in 0..cluster.manifest().shape.nodes {
        let said = complaint(cluster, node, parameters);
        assert!(
            said.contains(words) && said.is_empty() == words.is_empty(),
            "{parameters}: {said}"
        );
    }
}

fn call_from(own: [u8; 4], address: &str) -> TcpStream {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    socket.bind(&SocketAddr::from((own, 0)).into()).unwrap();
    socket.connect(&address.parse::<SocketAddr>().unwrap().into()).unwrap();
    socket.into()
}

#[test]
fn the_first_rule_that_matches_chooses_the_method_on_every_node() {
    let bank = Authority::default();
    ["service", "ann"].iter().for_each(|name| bank.issue(name, Authority::EXTENSIONS));
    let authority = bank.path("ca.crt");
    let cluster = Cluster::start_in(
        &[("TIDEPOOL_TLS_CLIENT_CA", authority.to_str().unwrap())],
        TIDEPOOL,
        &["--nodes", "2"],
    );
    let admin = &mut cluster.connect(0);
    rows(admin, "CREATE DATABASE ledger");
    rows(admin, "CREATE ROLE staff; CREATE ROLE tellers NOINHERIT IN ROLE staff; CREATE USER ann PASSWORD 'a' IN ROLE tellers;
        CREATE USER service PASSWORD 's'; CREATE USER other PASSWORD 'o'");
    let certified = |name: &str| {
        let file = |kind| bank.path(&format!("{name}.{kind}")).display().to_string();
        format!("user={name} sslmode=require sslcert={} sslkey={}", file("crt"), file("key"))
    };
    let implied = "SELECT line_number IS NULL, type, address, auth_method FROM pg_hba_file_rules";
    assert_eq!(rows(admin, implied), ["t|host|all|scram-sha-256"]);
    expect(&cluster, &certified("ann"), "");

    let rules = "# It's for a test.
        hostssl ledger service 127.0.0.0/8 cert
        hostssl ledger +staff  all         scram-sha-256 clientcert=verify-full
        host    all    service all         reject
        hostssl all    +staff  all         scram-sha-256
        host    all    tidepool all        md5";
    rows(admin, &format!("BEGIN; {}; ROLLBACK", setting(rules)));
    expect(&cluster, "user=other password=o", "");
    rows(admin, &setting(rules));
    for (parameters, words) in [
        (certified("service") + " dbname=ledger", ""),
        (
            certified("service"),
            "a login rule rejects host \"127.0.0.1\", user \"service\", database \"tidepool\"",
        ),
        (
            certified("ann") + " user=service password=s dbname=ledger",
            "requires a valid client certificate",
        ),
        (certified("ann") + " dbname=ledger password=a", ""),
        (certified("ann") + " dbname=ledger", "password authentication failed"),
        (certified("ann"), "password authentication failed"),
        ("user=ann password=a dbname=ledger".into(), "requires a valid client certificate"),
        ("user=ann password=a".into(), ""),
        ("user=ann password=a sslmode=disable".into(), "no login rule admits"),
        ("user=other password=o".into(), "no login rule admits"),
        ("user=other password=o replication=database".into(), "no login rule admits"),
        ("dbname=ledger sslmode=disable".into(), ""),
    ] {
        expect(&cluster, &parameters, words);
    }
    rows(admin, "REVOKE staff FROM tellers");
    expect(&cluster, "user=ann password=a", "no login rule admits");

    let elsewhere =
        &mut cluster.config(1).dbname("ledger").connect(tidepool_testbed::postgres::NoTls).unwrap();
    assert_eq!(rows(elsewhere, SHOW), [rules]);
    let first = "SELECT line_number, type, database, user_name, address, netmask, auth_method FROM pg_hba_file_rules LIMIT 1";
    assert_eq!(rows(elsewhere, first), ["2|hostssl|{ledger}|{service}|127.0.0.0|255.0.0.0|cert"]);
    rows(elsewhere, "ALTER ROLE tidepool RESET ALL");
    expect(&cluster, "user=other password=o", "no login rule admits");
    rows(elsewhere, "ALTER SYSTEM RESET tidepool.login_rules");
    expect(&cluster, "user=other password=o", "");
}

#[test]
fn only_a_superuser_sees_or_changes_them() {
    let cluster = start("--nodes 1");
    let (admin, rules) = (&mut cluster.connect(0), "host all all all md5");
    rows(admin, &setting(rules));
    let stored = "SELECT count(*) FROM (SELECT rolconfig FROM pg_roles UNION ALL SELECT useconfig FROM pg_user
        UNION ALL SELECT setconfig FROM pg_db_role_setting) it WHERE rolconfig::text LIKE '%md5%'";
    assert_eq!(rows(admin, stored), ["3"]);
    for elsewhere in
        ["SET", "ALTER DATABASE tidepool SET", "ALTER ROLE tidepool IN DATABASE tidepool SET"]
    {
        assert_eq!(
            sqlstate(admin, &format!("{elsewhere} tidepool.login_rules = '{rules}'")),
            "55P02"
        );
    }
    assert_eq!(sqlstate(admin, "ALTER SYSTEM SET work_mem = 100"), "0A000");
    rows(admin, "CREATE ROLE clerk CREATEROLE IN ROLE pg_monitor; SET ROLE clerk");
    assert_eq!(rows(admin, stored), ["0"]);
    let by_role = "ALTER ROLE tidepool RESET tidepool.login_rules";
    for sql in [SHOW, "TABLE pg_hba_file_rules", "ALTER SYSTEM RESET ALL", by_role, &setting(rules)]
    {
        assert_eq!(sqlstate(admin, sql), "42501", "{sql}");
    }
}

#[test]
fn the_superuser_is_confined_to_a_network_and_never_locked_out_for_good() {
    let cluster = start("--nodes 2");
    let admin = &mut cluster.connect(0);
    rows(admin, "ALTER ROLE tidepool PASSWORD 'word'; CREATE USER clerk PASSWORD 'c'");
    let console = cluster.process("store0").http;
    let cookie_from = |own| {
        let (mut socket, form) = (call_from(own, &console), "user=tidepool&password=word");
        write!(socket, "POST /login HTTP/1.0\r\nContent-Length: {}\r\n\r\n{form}", form.len())
            .unwrap();
        let answer = std::io::read_to_string(socket).unwrap();
        answer.split([' ', ';']).find(|it| it.starts_with("tidepool=")).map(str::to_owned)
    };
    let earlier = cookie_from([127, 0, 0, 1]).unwrap();
    for rules in [
        "",
        "# host all all all md5",
        "host all clerk all md5",
        "host all all all reject",
        "local all all md5",
    ] {
        assert_eq!(sqlstate(admin, &setting(rules)), "22023", "{rules}");
    }
    let rules =
        "host all tidepool 127.0.9.0/24 md5\nhost all tidepool all reject\nhost all all all md5";
    let done = cluster
        .command("psql")
        .env("PGPASSWORD", "word")
        .args(["-Xc", &setting(rules)])
        .output()
        .unwrap();
    assert!(
        String::from_utf8(done.stderr).unwrap().contains("this session could not log in again")
    );
    expect(&cluster, "password=word", "a login rule rejects");
    expect(&cluster, "user=clerk password=c", "");
    let (mut inside, mut answer) =
        (call_from([127, 0, 9, 5], &format!("127.0.0.1:{}", cluster.port(1))), [0]);
    inside.write_all(b"\0\0\0\x17\0\x03\0\0user\0tidepool\0\0").unwrap();
    inside.read_exact(&mut answer).unwrap();
    assert_eq!(&answer, b"R", "it is asked for its password");
    assert!(cookie_from([127, 0, 9, 5]).is_some() && cookie_from([127, 0, 0, 1]).is_none());
    assert_eq!(status_of_get(&console, "/history", &earlier), "401");
    succeed(&mut cluster.tidepool(&["check"]));

    rows(admin, &setting("host all tidepool 192.0.2.0/24 md5"));
    cluster.terminate("node1");
    succeed(
        cluster
            .tidepool(&["up"])
            .env("TIDEPOOL_ADMIT_LOCAL_SUPERUSERS", "true")
            .env_remove("TIDEPOOL_PASSWORD"),
    );
    let log_in = |user, password| RawClient::log_in(cluster.port(1), user, password);
    assert_eq!(log_in("clerk", "c").err().unwrap(), "FATAL 28000");
    assert_eq!(log_in("tidepool", "wrong").err().unwrap(), "FATAL 28P01");
    log_in("tidepool", "word").unwrap().query("ALTER SYSTEM RESET ALL").lines();
    expect(&cluster, "password=word", "");
}

#[test]
fn dumps_and_backups_have_them() {
    let (cluster, rules) =
        (start("--nodes 1"), "# \\ it's \"so\"\nhost all +barred all reject\nhost all all all md5");
    let admin: &mut Client = &mut cluster.connect(0);
    rows(admin, &format!("CREATE ROLE barred; CREATE USER ann IN ROLE barred; {}", setting(rules)));
    let (script, place) = (cluster.scratch().join("roles.sql"), cluster.scratch().join("backup"));
    succeed(cluster.command("pg_dumpall").args(["--roles-only", "-f"]).arg(&script));
    succeed(cluster.tidepool(&["backup", "--to"]).arg(&place));
    let copies = [start("--nodes 1"), start("--nodes 1")];
    succeed(copies[0].command("psql").arg("-Xf").arg(&script));
    succeed(copies[1].tidepool(&["restore", "--from"]).arg(&place));
    for copy in &copies {
        assert_eq!(rows(&mut copy.connect(0), SHOW), [rules]);
        expect(copy, "user=ann", "a login rule rejects");
    }
}
