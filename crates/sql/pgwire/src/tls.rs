//! The certificate that clients see.

use std::path::Path;
use std::sync::Arc;

use ring::digest;
use rustls::ServerConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, PrivatePkcs8KeyDer};

use crate::SetupError;

pub struct Tls {
    pub config: Arc<ServerConfig>,
    /// The certificate's hash for SCRAM's channel binding, if its algorithm defines one.
    pub binding: Option<Vec<u8>>,
}

impl Tls {
    pub fn from_files(certificate: &Path, key: &Path) -> Result<Tls, SetupError> {
        let unreadable = |path: &Path, cause| SetupError::Unreadable { path: path.into(), cause };
        let chain = CertificateDer::pem_file_iter(certificate)
            .and_then(Iterator::collect)
            .map_err(|cause| unreadable(certificate, cause))?;
        Tls::new(chain, PrivateKeyDer::from_pem_file(key).map_err(|cause| unreadable(key, cause))?)
    }

    /// Hides traffic from eavesdroppers. With channel binding it also defeats impostors, since
    /// the login then proves that both ends saw this certificate.
    pub fn self_signed() -> Result<Tls, SetupError> {
        let made = rcgen::generate_simple_self_signed(["localhost".to_owned()])?;
        let key = PrivatePkcs8KeyDer::from(made.signing_key.serialize_der());
        Tls::new(vec![made.cert.der().clone()], key.into())
    }

    fn new(
        chain: Vec<CertificateDer<'static>>,
        key: PrivateKeyDer<'static>,
    ) -> Result<Tls, SetupError> {
        let binding = chain.first().and_then(|leaf| end_point_hash(leaf));
        #[allow(deprecated, reason = "it lacks post-quantum algorithms, but builds without CMake")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let mut config = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain, key)?;
        config.alpn_protocols = vec![b"postgresql".to_vec()];
        config.send_tls13_tickets = 0;
        Ok(Tls { config: Arc::new(config), binding })
    }
}

/// For a process that has no clients, and so no certificate.
pub fn self_signed_tls() -> Result<ServerConfig, SetupError> {
    Ok(ServerConfig::clone(&Tls::self_signed()?.config))
}

/// RFC 5929's `tls-server-end-point`: the certificate under the hash that signed it.
fn end_point_hash(certificate: &[u8]) -> Option<Vec<u8>> {
    const RSA: &[u8] = &[0x2a, 0x86, 0x48, 0x86, 0xf7, 0x0d, 0x01, 0x01];
    const ECDSA: &[u8] = &[0x2a, 0x86, 0x48, 0xce, 0x3d, 0x04, 0x03];
    // Certificate ::= SEQUENCE { contents, SEQUENCE { algorithm, parameters }, signature }
    let (_contents, rest) = der_element(der_element(certificate)?.0)?;
    let (algorithm, _) = der_element(der_element(rest)?.0)?;
    let hash = match algorithm.split_last()? {
        (5 | 11, RSA) | (2, ECDSA) => &digest::SHA256,
        (12, RSA) | (3, ECDSA) => &digest::SHA384,
        (13, RSA) | (4, ECDSA) => &digest::SHA512,
        _ => return None,
    };
    Some(digest::digest(hash, certificate).as_ref().to_vec())
}

/// The contents of the first element, and what follows it.
fn der_element(input: &[u8]) -> Option<(&[u8], &[u8])> {
    let (&[_tag, first], rest) = input.split_first_chunk()?;
    if first < 0x80 {
        return rest.split_at_checked(first.into());
    }
    let (digits, rest) = rest.split_at_checked(usize::from(first & 0x7f))?;
    rest.split_at_checked(digits.iter().fold(0, |length, &digit| length << 8 | usize::from(digit)))
}
