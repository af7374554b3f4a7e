//! Logins by LDAP, against OpenLDAP's server.

use std::fs::{self, Permissions};
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use tidepool_testbed::postgres::NoTls;
use tidepool_testbed::{
    Authority, Background, Cluster, Ports, RawClient, eventually, rows, sqlstate, succeed,
};

use crate::login_rules::{complaint, expect, setting};
use crate::rotation::reload;
use crate::{Load, TIDEPOOL};

const READER: &str = "cn=reader,o=bank";
const ANN: &str = "user=ann password=hush-ann";
const REFUSED: &str = "LDAP authentication failed";
const UNAVAILABLE: &str = "the directory could not check";
const SIMPLE: &str = "ldapprefix=uid= ldapsuffix=\",ou=people,o=bank\"";
const SEARCH: &str = "ldapbasedn=\"o=bank\" ldapbinddn=\"cn=reader,o=bank\"";

/// Like many a directory, it takes a name without a password for an anonymous bind.
const CONFIGURATION: &str = "include /etc/ldap/schema/core.schema
modulepath /usr/lib/ldap
moduleload back_mdb
moduleload ppolicy
allow bind_anon_dn
TLSCertificateFile localhost.crt
TLSCertificateKeyFile localhost.key
database mdb
suffix o=bank
rootdn cn=root,o=bank
rootpw root
directory .
access to * by users read by anonymous auth
overlay ppolicy
ppolicy_default cn=reader,o=bank
";

struct Slapd {
    server: Option<Background>,
    files: Authority,
    ports: Ports,
}

impl Slapd {
    fn start() -> Slapd {
        let mut it = Slapd { server: None, files: Authority::default(), ports: Ports::reserve() };
        it.files.issue("localhost", Authority::EXTENSIONS);
        it.files.write("slapd.conf", CONFIGURATION);
        it.files.write("password", "hush-reader\r\n");
        fs::set_permissions(it.files.path("password"), Permissions::from_mode(0o640)).unwrap();
        let person = |(name, uid, password)| {
            format!(
                "dn: uid={name}\nobjectClass: person\nobjectClass: uidObject\ncn: A\nsn: B\nuid: {uid}\nuserPassword: {password}\n\n"
            )
        };
        let people = [
            ("ann,ou=people,o=bank", "ann", "hush-ann"),
            ("bob,ou=people,o=bank", "bob", "hush-böb "),
            ("o\\2Cb (*),ou=people,o=bank", "o,b (*)", "hush-odd"),
            ("twin,ou=people,o=bank", "twin", "hush-twin"),
            ("twin,ou=guests,ou=people,o=bank", "twin", "hush-twin"),
        ];
        let top = format!(
            "dn: o=bank\nobjectClass: organization\n\ndn: ou=people,o=bank\nobjectClass: organizationalUnit\n\n\
             dn: ou=guests,ou=people,o=bank\nobjectClass: organizationalUnit\n\n\
             dn: {READER}\nobjectClass: person\nobjectClass: pwdPolicy\nsn: R\nuserPassword: hush-reader\npwdAttribute: userPassword\npwdLockout: TRUE\n\n"
        );
        it.run();
        it.change(&(top + &people.map(person).concat()));
        it
    }

    fn run(&mut self) {
        let port = self.ports.first;
        let addresses = format!("ldap://127.0.0.1:{port} ldaps://127.0.0.1:{}", port + 1);
        let mut slapd = Command::new("/usr/sbin/slapd");
        slapd
            .args(["-d", "0", "-f", "slapd.conf", "-h", &addresses])
            .current_dir(self.files.path(""));
        self.server = Some(Background::start(&mut slapd));
        eventually("slapd listens", || TcpStream::connect(("127.0.0.1", port + 1)).is_ok());
    }

    fn change(&self, ldif: &str) {
        self.files.write("change", ldif);
        let address = format!("ldap://127.0.0.1:{}", self.ports.first);
        let mut modify = Command::new("ldapmodify");
        succeed(
            modify
                .args(["-axH", &address, "-D", "cn=root,o=bank", "-w", "root", "-f"])
                .arg(self.files.path("change")),
        );
    }

    fn cluster(&self) -> Cluster {
        self.files.write("trusted", &self.files.read("ca.crt"));
        let [authority, password] =
            ["trusted", "password"].map(|it| self.files.path(it).display().to_string());
        let environment =
            [("TIDEPOOL_LDAP_CA", &*authority), ("TIDEPOOL_LDAP_PASSWORD_FILE", &password)];
        let cluster = Cluster::start_in(&environment, TIDEPOOL, &["--nodes", "2"]);
        let names = ["ann", "bob", "o,b (*)", "twin", "an*", "ann)(cn=A", "twin,ou=guests"];
        let users = names
            .map(|it| format!("CREATE USER \"{it}\" PASSWORD 'stored' IN ROLE staff;"))
            .concat();
        rows(&mut cluster.connect(0), &format!("CREATE ROLE staff; {users}"));
        cluster
    }

    fn at_once(&self) -> String {
        format!("ldapserver=localhost ldapport={} ldapscheme=ldaps", self.ports.first + 1)
    }

    fn by_start_tls(&self) -> String {
        format!("ldapserver=localhost:{} ldaptls=1", self.ports.first)
    }
}

fn ask_for_staff(cluster: &Cluster, options: &str) {
    rows(
        &mut cluster.connect(0),
        &setting(&format!("host all +staff all ldap {options}\nhost all all all md5")),
    );
}

fn logs_of(cluster: &Cluster) -> String {
    cluster.manifest().processes.iter().map(|it| fs::read_to_string(&it.log).unwrap()).collect()
}

#[test]
fn a_directory_is_trusted_by_its_own_certificate_and_not_by_an_expired_authority() {
    let mut slapd = Slapd::start();
    let cluster = slapd.cluster();
    ask_for_staff(&cluster, &format!("{} {SIMPLE}", slapd.at_once()));
    let trust = |text: &str| {
        std::fs::write(slapd.files.path("trusted"), text).unwrap();
        ["node0", "node1"]
            .iter()
            .for_each(|it| reload(&cluster, it, &["read the certificates again"]));
    };
    trust(&slapd.files.openssl("x509 -in ca.crt -signkey ca.key -days -1"));
    expect(&cluster, ANN, UNAVAILABLE);
    assert!(logs_of(&cluster).contains("it has expired, or one of its authorities has"));

    slapd.files.openssl(
        "req -x509 -nodes -newkey rsa:2048 -keyout localhost.key -out localhost.crt -subj /CN=directory -addext subjectAltName=DNS:localhost",
    );
    trust(&slapd.files.read("localhost.crt"));
    slapd.server = None;
    slapd.run();
    expect(&cluster, ANN, "");
}

#[test]
fn a_crowd_gets_in_by_the_second_server_and_the_silent_first_is_then_asked_last() {
    let slapd = Slapd::start();
    let (cluster, silent) = (slapd.cluster(), TcpListener::bind("127.0.0.1:0").unwrap());
    let ports = [silent.local_addr().unwrap().port(), slapd.ports.first];
    let servers = ports.map(|port| format!("localhost:{port}")).join(" ");
    ask_for_staff(&cluster, &format!("ldapserver=\"{servers}\" ldaptls=1 {SIMPLE}"));
    let log_in = || cluster.config(0).user("ann").password("hush-ann").connect(NoTls).map(drop);
    std::thread::scope(|scope| {
        let crowd = Vec::from_iter((0..260).map(|_| scope.spawn(log_in)));
        crowd.into_iter().for_each(|it| it.join().unwrap().unwrap());
    });
    silent.set_nonblocking(true).unwrap();
    while silent.accept().is_ok() {}
    log_in().unwrap();
    assert!(silent.accept().is_err());
}

#[test]
fn a_server_that_has_failed_other_logins_is_still_asked_if_the_next_is_down() {
    const STALLED: usize = 64;
    let slapd = Slapd::start();
    let (cluster, door) = (slapd.cluster(), TcpListener::bind("127.0.0.1:0").unwrap());
    let (port, behind) = (door.local_addr().unwrap().port(), slapd.ports.first);
    std::thread::spawn(move || {
        let _stalled = Vec::from_iter(door.incoming().take(STALLED));
        for node in door.incoming().flatten() {
            let server = TcpStream::connect(("127.0.0.1", behind)).unwrap();
            let back = (server.try_clone().unwrap(), node.try_clone().unwrap());
            for (mut from, mut to) in [(node, server), back] {
                std::thread::spawn(move || std::io::copy(&mut from, &mut to));
            }
        }
    });
    let rule = format!("ldapserver=\"localhost:{port} localhost:1\" ldaptls=1 {SIMPLE}");
    ask_for_staff(&cluster, &rule);
    let log_in = || cluster.config(0).user("ann").password("hush-ann").connect(NoTls).is_ok();
    let refused = std::thread::scope(|scope| {
        let crowd = Vec::from_iter((0..STALLED + 16).map(|_| scope.spawn(log_in)));
        crowd.into_iter().map(|it| it.join().unwrap()).filter(|got_in| !got_in).count()
    });
    assert_eq!(refused, STALLED);
}

#[test]
fn the_directory_alone_decides_and_names_stay_text() {
    let slapd = Slapd::start();
    let cluster = slapd.cluster();
    let filtered = format!("{SEARCH} ldapsearchfilter=\"(&(cn=A)(uid=$username))\"");
    for (server, naming) in
        [(slapd.at_once(), SIMPLE), (slapd.by_start_tls(), SEARCH), (slapd.at_once(), &filtered)]
    {
        ask_for_staff(&cluster, &format!("{server} {naming}"));
        for (parameters, words) in [
            (ANN, ""),
            ("user=bob password='hush-böb '", ""),
            ("user='o,b (*)' password=hush-odd", ""),
            ("user=ann password=stored", REFUSED),
            ("user=an* password=hush-ann", REFUSED),
            ("user=ann)(cn=A password=hush-ann", REFUSED),
            ("user=twin,ou=guests password=hush-twin", REFUSED),
            ("user=twin password=hush-twin", if naming == SIMPLE { "" } else { REFUSED }),
        ] {
            expect(&cluster, &format!("{parameters} sslmode=require"), words);
        }
        // libpq would not send it.
        let mut client = RawClient::open(cluster.port(0));
        client.packet(b"\0\x03\0\0user\0ann\0database\0tidepool\0\0").send();
        assert_eq!(client.receive(), Some((b'R', vec![0, 0, 0, 3])));
        let (kind, body) = client.message(b'p', b"\0").send().receive().unwrap();
        assert!(kind == b'E' && String::from_utf8_lossy(&body).contains(REFUSED));
    }

    let open = &mut cluster.config(1).user("ann").password("hush-ann").connect(NoTls).unwrap();
    slapd.change("dn: uid=ann,ou=people,o=bank\nchangetype: modify\nadd: pwdAccountLockedTime\npwdAccountLockedTime: 000001010000Z\n");
    expect(&cluster, ANN, REFUSED);
    assert_eq!(rows(open, "SELECT current_user"), ["ann"]);
    let admin = &mut cluster.connect(0);
    rows(admin, "ALTER ROLE bob NOLOGIN");
    expect(&cluster, "user=bob password='hush-böb '", "not permitted to log in");

    rows(
        admin,
        "SET pgaudit.log = 'all'; SET log_statement = 'all'; SET tidepool.audit_constants = on; SET log_min_duration_statement = 0",
    );
    let pasted =
        format!("host all all all ldap {} {SEARCH} ldapbindpasswd=hush-reader", slapd.at_once());
    assert_eq!(sqlstate(admin, &setting(&pasted)), "22023");
    let shown = "SELECT query FROM pg_stat_activity UNION SELECT query FROM pg_stat_statements UNION SELECT options::text FROM pg_hba_file_rules";
    let shown = rows(&mut cluster.connect(1), shown).concat();
    assert!(shown.contains("ldapbasedn") && !shown.contains("hush"), "{shown}");
    cluster.down();
    let logs = logs_of(&cluster);
    assert!(
        logs.contains("found 2 entries") && logs.contains("22023") && !logs.contains("hush"),
        "{logs}"
    );
}

#[test]
fn only_a_trusted_server_is_asked_and_the_files_are_read_again() {
    let slapd = Slapd::start();
    let cluster = slapd.cluster();
    let reload_all = |line| ["node0", "node1"].iter().for_each(|it| reload(&cluster, it, &[line]));
    ask_for_staff(
        &cluster,
        &format!("{} {SEARCH}", slapd.at_once().replace("localhost", "127.0.0.1")),
    );
    expect(&cluster, ANN, UNAVAILABLE);
    ask_for_staff(&cluster, &format!("{} {SEARCH}", slapd.by_start_tls()));
    slapd.files.write("trusted", &Authority::default().read("ca.crt"));
    reload_all("read the certificates again");
    expect(&cluster, ANN, UNAVAILABLE);

    slapd.files.write("trusted", &slapd.files.read("ca.crt"));
    slapd.change(&format!(
        "dn: {READER}\nchangetype: modify\nreplace: userPassword\nuserPassword: hush-next\n"
    ));
    reload_all("read the certificates again");
    expect(&cluster, ANN, UNAVAILABLE);
    slapd.files.write("password", "hush-next");
    reload_all("read the certificates again");
    expect(&cluster, ANN, "");
    slapd.files.write("password", "\n");
    reload_all("kept the earlier files for the directory");
    expect(&cluster, ANN, "");
    let logs = logs_of(&cluster);
    for cause in [
        "subjectAltName lacks the name",
        "no authority in --ldap-ca has signed it",
        "the bind as ldapbinddn failed",
    ] {
        assert!(logs.contains(cause), "{logs}");
    }
}

#[test]
fn payments_go_on_while_the_directory_is_down() {
    let mut slapd = Slapd::start();
    let cluster = slapd.cluster();
    succeed(&mut cluster.tidepool(&["workload", "load", "--accounts", "1000"]));
    ask_for_staff(&cluster, &format!("{} {SIMPLE}", slapd.by_start_tls()));
    expect(&cluster, ANN, "");
    let server = slapd.server.as_ref().unwrap();
    server.pause();
    server.wait_until_paused();
    std::thread::scope(|scope| {
        let log_in =
            || cluster.config(0).user("ann").password("hush-ann").connect(NoTls).err().unwrap();
        let people = Vec::from_iter((0..150).map(|_| scope.spawn(log_in)));
        let mut load = Load::start(&cluster, "--clients 8 --seconds 3 --rate 200");
        load.wait_for_progress();
        load.finish();
        for person in people {
            assert_eq!(person.join().unwrap().code().unwrap().code(), "57P03");
        }
    });
    slapd.server = None;
    assert!(complaint(&cluster, 1, ANN).contains(UNAVAILABLE));

    slapd.run();
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let ports = [slapd.ports.first + 2, silent.local_addr().unwrap().port(), slapd.ports.first];
    let servers = ports.map(|port| format!("localhost:{port}")).join(" ");
    ask_for_staff(&cluster, &format!("ldapserver=\"{servers}\" ldaptls=1 {SIMPLE}"));
    expect(&cluster, ANN, "");
}

/// Anyone on the path can write the answer to StartTLS.
#[test]
fn nonsense_from_a_server_only_sends_the_login_to_the_next() {
    let slapd = Slapd::start();
    let (cluster, babbler) = (slapd.cluster(), TcpListener::bind("127.0.0.1:0").unwrap());
    let ports = [babbler.local_addr().unwrap().port(), slapd.ports.first];
    let servers = ports.map(|port| format!("localhost:{port}")).join(" ");
    ask_for_staff(&cluster, &format!("ldapserver=\"{servers}\" ldaptls=1 {SIMPLE}"));
    let open = &mut cluster.connect(0);
    let level = |within: u32| [0x30, 0x84].into_iter().chain((6 * within).to_be_bytes());
    let nested = Vec::from_iter((0..2_000_000).rev().flat_map(level));
    let in_latin_1 = b"\x30\x0d\x02\x01\x01\x78\x08\x0a\x01\x34\x04\0\x04\x01\xe9";
    for answer in [&nested[..], b"\x30\0", in_latin_1, b"HTTP/1.1 400 Bad Request\r\n\r\n", b""] {
        std::thread::scope(|scope| {
            scope.spawn(|| {
                let (mut node, _) = babbler.accept().unwrap();
                assert_ne!(node.read(&mut [0; 100]).unwrap(), 0);
                // The node need not read it all.
                _ = node.write_all(answer);
            });
            assert_eq!(complaint(&cluster, 0, ANN), "");
        });
    }
    assert_eq!(rows(open, "SELECT 1"), ["1"]);
    assert!(!logs_of(&cluster).contains("panicked"));
}
