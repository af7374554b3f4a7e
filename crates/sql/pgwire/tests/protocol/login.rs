//! Passwords, TLS and limits.

use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use tidepool_pgwire::{ClientCertificates, ClientOptions, TlsRequirement};
use tidepool_testbed::{RawClient, eventually, fail, succeed};

use crate::server::{PASSWORD, TestServer};

fn psql(server: &TestServer, parameters: &str) -> Command {
    let mut psql = Command::new("psql");
    psql.arg(format!("hostaddr=127.0.0.1 port={} user=tidepool {parameters}", server.port));
    psql.args(["-XAtc", "SELECT count(*) FROM generate_series(1, 5)"]).env("PGPASSWORD", PASSWORD);
    psql
}

#[test]
fn only_a_role_that_may_log_in_does_and_with_its_password() {
    let server = TestServer::start();
    let refusal = |user, password, database| {
        RawClient::log_in_with(server.port, password, &[("user", user), ("database", database)])
            .err()
    };
    server.connect().query("CREATE USER teller PASSWORD 'till'; CREATE ROLE tellers PASSWORD 'till'; CREATE USER bare").lines();
    assert_eq!(refusal("teller", "till", "tidepool"), None);
    for (user, password) in [
        ("tidepool", "till"),
        ("teller", PASSWORD),
        ("nobody", PASSWORD),
        ("bare", PASSWORD),
        ("bare", ""),
    ] {
        assert_eq!(refusal(user, password, "tidepool").unwrap(), "FATAL 28P01");
    }
    assert_eq!(refusal("tellers", "till", "tidepool").unwrap(), "FATAL 28000");
    assert_eq!(refusal("teller", "till", "elsewhere").unwrap(), "FATAL 3D000");
    let escalation = [("user", "teller"), ("database", "tidepool"), ("role", "tidepool")];
    assert_eq!(
        RawClient::log_in_with(server.port, "till", &escalation).err().unwrap(),
        "FATAL 42501"
    );
}

#[test]
fn settings_come_from_the_database_the_role_and_the_startup_packet() {
    let server = TestServer::start();
    let show = |options| {
        let parameters = [("user", "tidepool"), ("options", options)];
        let mut client = RawClient::log_in_with(server.port, PASSWORD, &parameters).unwrap();
        client.query("RESET ALL; SHOW tidepool.increments").lines().swap_remove(1)
    };
    assert_eq!(show(""), "(committing)");
    server.connect().query("ALTER DATABASE tidepool SET tidepool.increments = deferred").lines();
    assert_eq!(show(""), "(deferred)");
    server.connect().query("ALTER ROLE tidepool SET tidepool.increments = locked").lines();
    assert_eq!(show(""), "(locked)");
    assert_eq!(show("-c tidepool.increments=committing --application-name=a\\ b"), "(committing)");
    server.connect().query("ALTER ROLE tidepool RESET ALL").lines();
    assert_eq!(show(""), "(deferred)");
}

#[test]
fn tls_is_always_offered_and_bound_to_the_login() {
    let server = TestServer::start();
    assert_eq!(
        succeed(&mut psql(&server, "host=localhost sslmode=require channel_binding=require")),
        "5\n"
    );
    assert_eq!(succeed(&mut psql(&server, "sslmode=disable")), "5\n");
}

#[test]
fn a_certificate_can_be_verified_and_tls_required() {
    let mut authority = CertificateParams::default();
    authority.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    authority.distinguished_name.push(DnType::CommonName, "the bank");
    let authority = CertifiedIssuer::self_signed(authority, KeyPair::generate().unwrap()).unwrap();
    let key = KeyPair::generate().unwrap();
    let leaf = CertificateParams::new(["ledger.example".to_owned()])
        .unwrap()
        .signed_by(&key, &authority)
        .unwrap();
    let directory = tempfile::tempdir().unwrap();
    let [root, certificate, key] =
        [("root", authority.pem()), ("leaf", leaf.pem()), ("key", key.serialize_pem())].map(
            |(name, pem)| {
                let path = directory.path().join(name);
                std::fs::write(&path, pem).map(|()| path).unwrap()
            },
        );
    let (tls_certificate, tls_key) = (Some(certificate), Some(key));
    let server = TestServer::with(ClientOptions {
        tls_certificate,
        tls_key,
        require_tls: Some(TlsRequirement::Always),
        ..Default::default()
    });
    let verified = |host| {
        psql(&server, &format!("host={host} sslmode=verify-full sslrootcert={}", root.display()))
    };
    assert_eq!(succeed(&mut verified("ledger.example")), "5\n");
    assert!(fail(&mut verified("impostor.example")).contains("does not match host name"));
    assert!(fail(&mut psql(&server, "sslmode=disable")).contains("this server requires TLS"));
}

#[test]
fn a_client_may_have_to_show_its_users_certificate() {
    let directory = tempfile::tempdir().unwrap();
    let save = |name: &str, pem: String| {
        let path = directory.path().join(name);
        std::fs::write(&path, pem).unwrap();
        std::fs::set_permissions(&path, PermissionsExt::from_mode(0o600)).unwrap();
        path
    };
    let named = |name: &str| {
        let mut parameters = CertificateParams::default();
        parameters.distinguished_name.push(DnType::CommonName, name);
        parameters
    };
    let [bank, forger] = [(); 2].map(|()| {
        let mut authority = named("the bank");
        authority.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        CertifiedIssuer::self_signed(authority, KeyPair::generate().unwrap()).unwrap()
    });
    let shown = [("tidepool", &bank), ("teller", &bank), ("tidepool", &forger)];
    let [own, anothers, forged] = [0, 1, 2].map(|number| {
        let key = KeyPair::generate().unwrap();
        let leaf = named(shown[number].0).signed_by(&key, shown[number].1).unwrap();
        let leaf = save(&format!("{number}.crt"), leaf.pem());
        let key = save(&format!("{number}.key"), key.serialize_pem());
        format!(
            "host=localhost sslmode=require sslcert={} sslkey={}",
            leaf.display(),
            key.display()
        )
    });
    let attempts = [
        (&*own, "wrong"),
        (&own, PASSWORD),
        ("", PASSWORD),
        (&anothers, "wrong"),
        (&forged, "wrong"),
    ];
    for (rule, expected) in [
        (ClientCertificates::OrPassword, [true, true, true, false, false]),
        (ClientCertificates::Alone, [true, true, false, false, false]),
        (ClientCertificates::AndPassword, [false, true, false, false, false]),
    ] {
        let server = TestServer::with(ClientOptions {
            tls_client_ca: Some(save("authority", bank.pem())),
            client_certificate: Some(rule),
            ..Default::default()
        });
        let is_admitted = |(parameters, password)| {
            psql(&server, parameters).env("PGPASSWORD", password).output().unwrap().status.success()
        };
        assert_eq!(attempts.map(is_admitted), expected, "{rule:?}");
    }
}

#[test]
fn a_password_expires() {
    let server = TestServer::start();
    let parameters = [("user", "teller"), ("database", "tidepool")];
    let refusal = || RawClient::log_in_with(server.port, "till", &parameters).err();
    server.connect().query("CREATE USER teller PASSWORD 'till' VALID UNTIL '2001-01-01'").lines();
    assert_eq!(refusal().unwrap(), "FATAL 28P01");
    server.connect().query("ALTER USER teller VALID UNTIL 'infinity'").lines();
    assert_eq!(refusal(), None);
}

#[test]
fn long_messages_share_a_budget() {
    let server = TestServer::with(ClientOptions { input_memory_mib: 1, ..Default::default() });
    let query = |bytes| format!("SELECT length('{}')", "x".repeat(bytes));
    let mut modest = server.connect();
    for _ in 0..3 {
        assert_eq!(modest.query(&query(900_000)).lines(), ["(900000)", "SELECT 1"]);
    }
    // Exactly the first MiB of a longer message, so that the server leaves nothing unread.
    let mut start = b"Q\x00\x20\x00\x00".to_vec();
    start.resize(1 << 20, b' ');
    assert_eq!(modest.query("SELECT 1").lines(), ["(1)", "SELECT 1"]);
    assert_eq!(server.connect().bytes(&start).lines(), ["FATAL 53200"]);
    assert_eq!(modest.query(&query(900_000)).lines(), ["(900000)", "SELECT 1"]);
}

#[test]
fn connections_messages_and_logins_have_limits() {
    let server = TestServer::with(ClientOptions { max_connections: 1, ..Default::default() });
    let mut only = server.connect();
    assert_eq!(RawClient::log_in(server.port, "tidepool", PASSWORD).err().unwrap(), "FATAL 53300");
    assert_eq!(only.bytes(b"Q\x7f\xff\xff\xff").lines(), ["FATAL 08P01"]);
    eventually("there is room", || RawClient::log_in(server.port, "tidepool", PASSWORD).is_ok());
    assert_eq!(
        RawClient::open(server.port).bytes(b"GET / HTTP/1.1\r\n\r\n").lines(),
        ["FATAL 08P01"]
    );
    let smuggled = RawClient::open(server.port).packet(&[4, 210, 22, 47]).query("SELECT 1").lines();
    assert_eq!(smuggled, ["FATAL 08P01"]);

    let server = TestServer::with(ClientOptions { login_timeout_seconds: 1, ..Default::default() });
    assert_eq!(RawClient::open(server.port).lines(), ["FATAL 57014"]);
}

#[test]
fn strangers_who_say_nothing_keep_no_one_out() {
    let server = TestServer::with(ClientOptions { max_connections: 2, ..Default::default() });
    let mut first = server.connect();
    let connect = |_| std::net::TcpStream::connect(("127.0.0.1", server.port)).unwrap();
    let _strangers: Vec<_> = (0..1100).map(connect).collect();
    assert_eq!(server.connect().query("SELECT 1").lines(), ["(1)", "SELECT 1"]);
    assert_eq!(first.query("SELECT 1").lines(), ["(1)", "SELECT 1"]);
}

#[test]
fn a_client_that_says_goodbye_before_its_login_hears_nothing() {
    use std::io::{Read, Write};
    let server = TestServer::start();
    let mut client = std::net::TcpStream::connect(("127.0.0.1", server.port)).unwrap();
    client.write_all(b"X\0\0\0\x04").unwrap();
    // A reset counts as nothing too.
    assert_eq!(client.read(&mut [0; 1]).unwrap_or(0), 0);
}
