//! Certificates and lists of revoked ones, as OpenSSL makes them.

use std::path::PathBuf;
use std::process::Command;

use tempfile::TempDir;
use tidepool_pgwire::{ClientOptions, Server};
use tidepool_testbed::succeed;

use crate::server::TestServer;

const EXTENSIONS: &str = "-extfile extensions";
const KEY: &str = "-nodes -newkey ec -pkeyopt ec_paramgen_curve:prime256v1";

struct Authority(TempDir);

impl Authority {
    fn new() -> Authority {
        let it = Authority(tempfile::tempdir().unwrap());
        it.openssl(&format!("req -x509 {KEY} -keyout ca.key -out ca.crt -subj /CN=bank"));
        let section = "database=index\ndefault_md=sha256\ndefault_crl_days=30\n";
        it.write(
            "ca.cnf",
            &format!("[ca]\ndefault_ca=v2\n[v2]\n{section}crlnumber=number\n[v1]\n{section}"),
        );
        it.write("index", "");
        it.write("number", "FF\n");
        it.write("extensions", "basicConstraints=CA:false\n");
        it
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn write(&self, name: &str, text: &str) {
        std::fs::write(self.path(name), text).unwrap();
    }

    fn openssl(&self, line: &str) -> String {
        succeed(Command::new("openssl").args(line.split_whitespace()).current_dir(self.0.path()))
    }

    fn issue(&self, name: &str, how: &str) {
        self.openssl(&format!("req -new {KEY} -keyout {name}.key -out request -subj /CN={name}"));
        self.openssl(&format!(
            "x509 -req -in request -CA ca.crt -CAkey ca.key -out {name}.crt {how}"
        ));
    }

    fn ca(&self, line: &str) -> String {
        self.openssl(&format!("ca -config ca.cnf -cert ca.crt -keyfile ca.key {line}"))
    }

    fn options(&self, lists: &str) -> ClientOptions {
        self.write("lists", lists);
        let [tls_client_ca, tls_client_crl] = ["ca.crt", "lists"].map(|it| Some(self.path(it)));
        ClientOptions { tls_client_ca, tls_client_crl, ..Default::default() }
    }

    fn logs_in(&self, server: &TestServer, parameters: &str) -> bool {
        let mut psql = Command::new("psql");
        psql.arg(format!(
            "host=localhost hostaddr=127.0.0.1 port={} user=tidepool {parameters}",
            server.port
        ));
        psql.args(["-Xwc", "SELECT"]).current_dir(self.0.path()).output().unwrap().status.success()
    }
}

const CERTIFIED: &str = "sslmode=require sslcert=tidepool.crt sslkey=tidepool.key";

#[test]
fn any_list_revokes_wherever_it_is_in_the_file() {
    let bank = Authority::new();
    bank.issue("tidepool", EXTENSIONS);
    let same_second = "-gencrl -crl_lastupdate 20200101000000Z -crl_nextupdate 20990101000000Z";
    let old = bank.ca(same_second);
    let dated_ahead =
        bank.ca("-gencrl -crl_lastupdate 20980101000000Z -crl_nextupdate 20990601000000Z");
    bank.ca("-revoke tidepool.crt");
    let logs_in =
        |lists: &[&str]| bank.logs_in(&TestServer::with(bank.options(&lists.concat())), CERTIFIED);
    assert!(logs_in(&[&old]));
    for new in [bank.ca(same_second), bank.ca("-gencrl")] {
        assert_eq!([logs_in(&[&old, &new]), logs_in(&[&new, &old])], [false; 2]);
        assert!(!logs_in(&[old.trim_end(), &new]));
        assert!(!logs_in(&[&dated_ahead, &new]));
    }
}

#[test]
fn an_authority_with_a_new_key_has_lists_for_both() {
    let [old, new] = [(); 2].map(|()| Authority::new());
    let both = [&old, &new];
    both.iter().for_each(|it| it.issue("tidepool", &format!("{EXTENSIONS} -set_serial 7")));
    let options = old.options(&both.map(|it| it.ca("-gencrl")).concat());
    old.write(
        "both.crt",
        &both.map(|it| std::fs::read_to_string(it.path("ca.crt")).unwrap()).concat(),
    );
    let server =
        TestServer::with(ClientOptions { tls_client_ca: Some(old.path("both.crt")), ..options });
    assert_eq!(both.map(|it| it.logs_in(&server, CERTIFIED)), [true, true]);
    let earlier = new.ca("-gencrl -crldays 60");
    new.ca("-revoke tidepool.crt");
    old.write("lists", &(earlier + &both.map(|it| it.ca("-gencrl")).concat()));
    assert_eq!(both.map(|it| it.logs_in(&server, CERTIFIED)), [true, false]);
}

#[test]
fn no_part_of_the_file_is_passed_over() {
    let bank = Authority::new();
    let list = bank.ca("-gencrl");
    for damaged in [&list[..100], &list[100..], "0\u{2}\u{1}\u{1}"] {
        for lists in [[&list, damaged], [damaged, &list]] {
            assert!(Server::new(&bank.options(&lists.concat())).is_err(), "{lists:?}");
        }
    }
}

#[test]
fn a_list_that_has_expired_admits_no_one_until_it_is_renewed() {
    let bank = Authority::new();
    bank.issue("tidepool", EXTENSIONS);
    let expired =
        bank.ca("-gencrl -crl_lastupdate 20200101000000Z -crl_nextupdate 20200201000000Z");
    let server = TestServer::with(bank.options(&expired));
    assert!(!bank.logs_in(&server, CERTIFIED));
    bank.write("lists", &(expired + &bank.ca("-gencrl")));
    assert!(bank.logs_in(&server, CERTIFIED));
}

#[test]
fn a_revocation_needs_no_restart_and_outlasts_a_damaged_file() {
    let bank = Authority::new();
    bank.issue("tidepool", EXTENSIONS);
    let server = TestServer::with(bank.options(&bank.ca("-gencrl")));
    bank.write("lists", "-----BEGIN X509 CRL-----\n");
    assert!(bank.logs_in(&server, CERTIFIED));
    bank.ca("-revoke tidepool.crt");
    bank.write("lists", &bank.ca("-gencrl"));
    assert!(!bank.logs_in(&server, CERTIFIED));
    std::fs::remove_file(bank.path("lists")).unwrap();
    assert!(!bank.logs_in(&server, CERTIFIED));
}

#[test]
fn a_list_of_version_1_is_refused_with_the_remedy() {
    let bank = Authority::new();
    let refusal = Server::new(&bank.options(&bank.ca("-name v1 -gencrl"))).err().unwrap();
    assert!(refusal.to_string().contains("crlnumber"), "{refusal}");
}

#[test]
fn a_nodes_certificate_needs_no_extensions_but_must_match_its_key() {
    let bank = Authority::new();
    bank.issue("localhost", "");
    let options = |key| ClientOptions {
        tls_certificate: Some(bank.path("localhost.crt")),
        tls_key: Some(bank.path(key)),
        ..Default::default()
    };
    let verified = format!(
        "sslmode=verify-full sslrootcert=ca.crt channel_binding=require password='{}'",
        crate::server::PASSWORD
    );
    assert!(bank.logs_in(&TestServer::with(options("localhost.key")), &verified));
    assert!(Server::new(&options("ca.key")).is_err());
}
