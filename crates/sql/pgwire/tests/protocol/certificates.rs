//! Certificates and lists of revoked ones, as OpenSSL makes them.

use std::process::Command;

use tidepool_pgwire::{ClientOptions, Server};
use tidepool_testbed::Authority;

use crate::server::TestServer;

const EXTENSIONS: &str = Authority::EXTENSIONS;

trait Clients {
    fn options(&self, lists: &str) -> ClientOptions;
    fn logs_in(&self, server: &TestServer, parameters: &str) -> bool;
}

impl Clients for Authority {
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
        psql.args(["-Xwc", "SELECT"]).current_dir(self.path("")).output().unwrap().status.success()
    }
}

const CERTIFIED: &str = "sslmode=require sslcert=tidepool.crt sslkey=tidepool.key";

#[test]
fn any_list_revokes_wherever_it_is_in_the_file() {
    let bank = Authority::default();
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
    let [old, new] = [(); 2].map(|()| Authority::default());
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
fn an_issuing_authority_in_the_file_is_admitted_and_revoked_whatever_its_roots_algorithm() {
    let [root, issuing] = [(); 2].map(|()| Authority::default());
    root.openssl("req -x509 -nodes -newkey ec -pkeyopt ec_paramgen_curve:P-521 -keyout ca.key -out ca.crt -subj /CN=root");
    root.write("extensions", "basicConstraints=CA:true\nsubjectKeyIdentifier=hash\n");
    root.issue("issuing", EXTENSIONS);
    issuing.write("ca.crt", &root.read("issuing.crt"));
    issuing.write("ca.key", &root.read("issuing.key"));
    issuing.issue("tidepool", EXTENSIONS);
    let own = issuing.ca("-gencrl");
    issuing.write("ca.crt", &(root.read("ca.crt") + &root.read("issuing.crt")));
    let server = TestServer::with(issuing.options(&(root.ca("-gencrl") + &own)));
    assert!(issuing.logs_in(&server, CERTIFIED));
    root.ca("-revoke issuing.crt");
    issuing.write("lists", &(root.ca("-gencrl") + &own));
    assert!(!issuing.logs_in(&server, CERTIFIED));
}

#[test]
fn no_part_of_the_file_is_passed_over() {
    let bank = Authority::default();
    let list = bank.ca("-gencrl");
    for damaged in [&list[..100], &list[100..], "0\u{2}\u{1}\u{1}"] {
        for lists in [[&list, damaged], [damaged, &list]] {
            assert!(Server::new(&bank.options(&lists.concat())).is_err(), "{lists:?}");
        }
    }
}

#[test]
fn a_list_that_has_expired_admits_no_one_until_it_is_renewed() {
    let bank = Authority::default();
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
    let bank = Authority::default();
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
fn a_list_of_version_1_vouches_and_revokes() {
    let bank = Authority::default();
    bank.issue("tidepool", EXTENSIONS);
    let server = TestServer::with(bank.options(&bank.ca("-name v1 -gencrl")));
    assert!(bank.logs_in(&server, CERTIFIED));
    bank.ca("-revoke tidepool.crt");
    bank.write("lists", &bank.ca("-name v1 -gencrl"));
    assert!(!bank.logs_in(&server, CERTIFIED));
}

#[test]
fn a_nodes_certificate_needs_no_extensions_but_must_match_its_key() {
    let bank = Authority::default();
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

#[test]
fn a_login_is_bound_to_a_certificate_that_is_signed_with_pss() {
    let bank = Authority::default();
    let bound = format!("channel_binding=require password='{}'", crate::server::PASSWORD);
    for hash in ["sha256", "sha384", "sha512"] {
        bank.openssl(&format!(
            "req -x509 -nodes -newkey rsa:2048 -keyout key -out own -subj /CN=localhost -{hash} -sigopt rsa_padding_mode:pss"
        ));
        assert!(bank.logs_in(&TestServer::with(showing(&bank, "own", "key")), &bound), "{hash}");
    }
}

fn showing(bank: &Authority, chain: &str, key: &str) -> ClientOptions {
    ClientOptions {
        tls_certificate: Some(bank.path(chain)),
        tls_key: Some(bank.path(key)),
        ..Default::default()
    }
}

#[test]
fn files_work_as_authorities_and_editors_write_them() {
    let bank = Authority::default();
    ["localhost", "tidepool"].iter().for_each(|name| bank.issue(name, EXTENSIONS));
    bank.write("lists", &bank.ca("-gencrl"));
    let works = |chain, key, authority, lists| {
        let [tls_client_ca, tls_client_crl] = [authority, lists].map(|it| Some(bank.path(it)));
        let server = TestServer::with(ClientOptions {
            tls_client_ca,
            tls_client_crl,
            ..showing(&bank, chain, key)
        });
        bank.logs_in(&server, &format!("{CERTIFIED} sslmode=verify-full sslrootcert=ca.crt"))
    };
    let savings: [fn(&str) -> Vec<u8>; 4] = [
        |text| format!("\u{feff}{text}").replace('\n', "\r\n").into(),
        |text| format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect(),
        |text| format!("Bag Attributes\n  {}", text.replace('\n', " \n  ")).into(),
        |text| text.trim_end().into(),
    ];
    for save in savings {
        for name in ["localhost.crt", "localhost.key", "ca.crt", "lists"] {
            std::fs::write(bank.path(&format!("saved {name}")), save(&bank.read(name))).unwrap();
        }
        assert!(works("saved localhost.crt", "saved localhost.key", "saved ca.crt", "saved lists"));
    }
    bank.write(
        "all",
        &["ca.crt", "localhost.key", "localhost.crt"]
            .map(|it| bank.read(it).trim_end().to_owned())
            .concat(),
    );
    assert!(works("all", "all", "ca.crt", "lists"));
    for (kind, name) in
        [("x509", "localhost.crt"), ("pkey", "localhost.key"), ("x509", "ca.crt"), ("crl", "lists")]
    {
        bank.openssl(&format!("{kind} -in {name} -outform DER -out {name}.der"));
    }
    assert!(works("localhost.crt.der", "localhost.key.der", "ca.crt.der", "lists.der"));
}

#[test]
fn a_file_that_cannot_be_used_is_named_with_the_cause() {
    let bank = Authority::default();
    bank.issue("localhost", EXTENSIONS);
    bank.openssl("pkey -in localhost.key -aes128 -passout pass:word -out locked");
    bank.openssl(
        "pkcs12 -export -in localhost.crt -inkey localhost.key -passout pass: -out bundle",
    );
    bank.openssl("genrsa -out short 1024");
    for (chain, key, words) in [
        ("localhost.crt", "locked", "locked: the key has a passphrase"),
        ("bundle", "localhost.key", "openssl pkcs12"),
        ("localhost.crt", "bundle", "openssl pkcs12"),
        ("localhost.crt", "short", "short: the key is not RSA of 2048"),
        ("request", "localhost.key", "yet to be signed"),
        ("localhost.key", "localhost.crt", "it has no certificate"),
    ] {
        let refusal = Server::new(&showing(&bank, chain, key)).err().unwrap().to_string();
        assert!(refusal.contains(words), "{refusal}");
    }
}
