//! What clients have offered since PostgreSQL 17: TLS without a request for it, and protocol 3.2.

use std::io::{Read, Write};
use std::sync::Arc;
use std::time::Duration;

use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use tidepool_pgwire::{ClientOptions, TlsRequirement};
use tidepool_testbed::RawClient;

use crate::server::{PASSWORD, TestServer};

#[test]
fn tls_may_begin_at_once_if_it_names_the_protocol() {
    let made = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
    let directory = tempfile::tempdir().unwrap();
    let [certificate, key] = ["certificate", "key"].map(|name| directory.path().join(name));
    std::fs::write(&certificate, made.cert.pem()).unwrap();
    std::fs::write(&key, made.signing_key.serialize_pem()).unwrap();
    let server = TestServer::with(ClientOptions {
        tls_certificate: Some(certificate),
        tls_key: Some(key),
        require_tls: Some(TlsRequirement::Always),
        ..Default::default()
    });
    let first_answer = |protocols: &[&str]| {
        let mut roots = RootCertStore::empty();
        roots.add(made.cert.der().clone()).unwrap();
        #[allow(deprecated, reason = "it is the provider that the server has")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let mut config = ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(roots)
            .with_no_client_auth();
        config.alpn_protocols = protocols.iter().map(|it| it.as_bytes().to_vec()).collect();
        let tls = ClientConnection::new(config.into(), "localhost".try_into().unwrap()).unwrap();
        let mut client = RawClient::open(server.port);
        let startup = client.packet(b"\0\x03\0\0user\0tidepool\0\0").take_unsent();
        let (mut stream, mut answer) = (StreamOwned::new(tls, client.stream), [0; 40]);
        stream.write_all(&startup).and_then(|()| stream.read_exact(&mut answer)).ok()?;
        Some(String::from_utf8_lossy(&answer).into_owned())
    };
    assert!(first_answer(&["postgresql"]).unwrap().contains("SCRAM-SHA-256-PLUS"));
    assert!(first_answer(&[]).unwrap().contains("08P01"));
    assert_eq!(first_answer(&["http/1.1"]), None);
}

#[test]
fn only_the_whole_of_a_longer_key_cancels() {
    let server = TestServer::start();
    let log_in = |minor| {
        RawClient::log_in_speaking(minor, server.port, PASSWORD, &[("user", "tidepool")]).unwrap()
    };
    assert_eq!([0, 1, 2, 3].map(|minor| log_in(minor).cancel_key.len() - 4), [4, 4, 32, 32]);
    let mut client = log_in(2);
    client.query("DO $$ BEGIN PERFORM pg_sleep(1000); END $$").send();
    let key = client.cancel_key.clone();
    for wrong in [&key[..4], &key[..8], &[&key[..], &[0]].concat()] {
        assert!(client.is_silent_for(Duration::from_millis(200)));
        client.cancel_key = wrong.to_vec();
        client.cancel();
    }
    assert!(client.is_silent_for(Duration::from_millis(200)));
    client.cancel_key = key;
    client.cancel();
    assert_eq!(client.lines(), ["ERROR 57014"]);
}

#[test]
fn only_a_client_beyond_3_2_is_told_another_version() {
    let server = TestServer::start();
    let first_message = |minor| {
        let startup = [&[0, 3, 0, minor][..], b"user\0tidepool\0\0"].concat();
        RawClient::open(server.port).packet(&startup).send().receive().unwrap()
    };
    assert_eq!(first_message(2).0, b'R');
    assert_eq!(first_message(9), (b'v', vec![0, 3, 0, 2, 0, 0, 0, 0]));
}
