//! TLS 1.3 without certificates to manage.
//!
//! Both ends derive one Ed25519 key from the secret and the handshake so far, present it as a raw
//! public key (RFC 7250), and accept no other. The key is good for this connection alone, so a
//! relay can neither read the session nor splice it onto another greeting. TLS's own key exchange
//! keeps recorded traffic safe if the secret leaks later.

use std::io::{self, Read, Write};
use std::sync::Arc;

use rustls::client::AlwaysResolvesClientRawPublicKeys;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::ring::cipher_suite;
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms};
use rustls::pki_types::{
    CertificateDer, PrivatePkcs8KeyDer, ServerName, SubjectPublicKeyInfoDer, UnixTime,
};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::CertifiedKey;
use rustls::{
    CertificateError, ClientConfig, ClientConnection, Connection, DigitallySignedStruct,
    DistinguishedName, Error, PeerIncompatible, ServerConfig, ServerConnection, SignatureScheme,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::NetError;

/// PKCS #8 for an Ed25519 key, up to its 32-byte seed (RFC 8410, section 7).
const PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

pub(crate) enum Role {
    Caller,
    Callee,
}

/// An established TLS session, which turns bytes into bytes and touches no socket.
pub(crate) struct Session(Connection);

impl Session {
    pub(crate) fn encrypt(&mut self, plain: &[u8], output: &mut Vec<u8>) -> io::Result<()> {
        self.0.writer().write_all(plain)?;
        while self.0.wants_write() {
            self.0.write_tls(output)?;
        }
        Ok(())
    }

    pub(crate) fn decrypt(
        &mut self,
        mut input: &[u8],
        plain: &mut Vec<u8>,
    ) -> Result<(), NetError> {
        loop {
            let start = plain.len();
            plain.resize(start + self.0.process_new_packets()?.plaintext_bytes_to_read(), 0);
            self.0.reader().read_exact(&mut plain[start..])?;
            if input.is_empty() {
                return Ok(());
            }
            if self.0.read_tls(&mut input)? == 0 {
                return Err(NetError::Closed("the other end hung up"));
            }
        }
    }
}

pub(crate) async fn establish(
    stream: &mut TcpStream,
    role: Role,
    seed: &[u8; 32],
) -> Result<Session, NetError> {
    let mut session = Session(configure(role, seed)?);
    session.0.set_buffer_limit(None);
    loop {
        let mut output = Vec::new();
        session.encrypt(&[], &mut output)?;
        stream.write_all(&output).await?;
        if !session.0.is_handshaking() {
            return Ok(session);
        }
        // One record at a time, so that the first frames are left in the socket for the link.
        let mut record = vec![0; 5];
        stream.read_exact(&mut record).await?;
        record.resize(5 + usize::from(u16::from_be_bytes([record[3], record[4]])), 0);
        stream.read_exact(&mut record[5..]).await?;
        session.decrypt(&record, &mut Vec::new())?;
    }
}

fn configure(role: Role, seed: &[u8; 32]) -> Result<Connection, Error> {
    let cipher_suites = vec![cipher_suite::TLS13_AES_128_GCM_SHA256];
    #[allow(deprecated, reason = "it lacks post-quantum algorithms, but builds without CMake")]
    let defaults = rustls::crypto::ring::default_provider();
    let provider = Arc::new(CryptoProvider { cipher_suites, ..defaults });
    let private = PrivatePkcs8KeyDer::from([PKCS8_PREFIX, seed].concat());
    let signer = provider.key_provider.load_private_key(private.into())?;
    let public = signer.public_key().expect("an Ed25519 key has a public half").to_vec();
    let key = Arc::new(CertifiedKey::new(vec![public.clone().into()], signer));
    let algorithms = provider.signature_verification_algorithms;
    let verifier = Arc::new(SameKey { public, algorithms });
    let versions = [&rustls::version::TLS13];
    Ok(match role {
        Role::Caller => {
            let config = ClientConfig::builder_with_provider(provider)
                .with_protocol_versions(&versions)?
                .dangerous()
                .with_custom_certificate_verifier(verifier)
                .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(key)));
            let name = ServerName::try_from("tidepool").expect("a valid name");
            ClientConnection::new(Arc::new(config), name)?.into()
        }
        Role::Callee => {
            let mut config = ServerConfig::builder_with_provider(provider)
                .with_protocol_versions(&versions)?
                .with_client_cert_verifier(verifier)
                .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(key)));
            config.send_tls13_tickets = 0;
            ServerConnection::new(Arc::new(config))?.into()
        }
    })
}

/// Accepts only a peer that signs with the key that we derived ourselves.
#[derive(Debug)]
struct SameKey {
    public: Vec<u8>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl SameKey {
    fn check(&self, presented: &CertificateDer<'_>) -> Result<(), Error> {
        let same = **presented == *self.public;
        same.then_some(()).ok_or(CertificateError::UnknownIssuer.into())
    }
}

/// The part that rustls's two verifier traits have in common.
macro_rules! verify_signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOfferedOrEnabled.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            _: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let key = SubjectPublicKeyInfoDer::from(&self.public[..]);
            let algorithms = &self.algorithms;
            rustls::crypto::verify_tls13_signature_with_raw_key(
                message, &key, signature, algorithms,
            )
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for SameKey {
    fn verify_server_cert(
        &self,
        presented: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check(presented).map(|()| ServerCertVerified::assertion())
    }

    verify_signatures!();
}

impl ClientCertVerifier for SameKey {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        presented: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check(presented).map(|()| ClientCertVerified::assertion())
    }

    verify_signatures!();
}
