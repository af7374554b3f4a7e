//! The certificate that clients see, and those that they show.

use std::path::Path;
use std::sync::Arc;

use ring::digest;
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{PrivateKeyDer, PrivatePkcs8KeyDer};
use rustls::server::{NoServerSessionStorage, WebPkiClientVerifier};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{CertificateError, InconsistentKeys, RootCertStore, ServerConfig};
use x509_cert::der::{Decode, Encode};
use x509_cert::{Certificate, Version};

use crate::revocations::{Authorities, ClientVerifier};
use crate::{ClientOptions, SetupError};

pub struct Tls {
    pub config: Arc<ServerConfig>,
    pub for_browsers: ServerConfig,
    /// The certificate's hash for SCRAM's channel binding, if its algorithm defines one.
    pub binding: Option<Vec<u8>>,
}

impl Tls {
    /// Without a certificate, it signs one itself. That hides traffic from eavesdroppers. With channel
    /// binding it also defeats impostors, since the login then proves that both ends saw it.
    pub fn new(options: &ClientOptions) -> Result<Tls, SetupError> {
        let (chain, key) = match (&options.tls_certificate, &options.tls_key) {
            (Some(chain), Some(key)) => {
                (read_all(chain)?, PrivateKeyDer::from_pem_file(key).map_err(unreadable(key))?)
            }
            _ => {
                // With rcgen's default, P-384, the signature is half of what a login costs.
                let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
                let made =
                    rcgen::CertificateParams::new(["localhost".to_owned()])?.self_signed(&key)?;
                (vec![made.der().clone()], PrivatePkcs8KeyDer::from(key.serialize_der()).into())
            }
        };
        #[allow(deprecated, reason = "it lacks post-quantum algorithms, but builds without CMake")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let binding = chain.first().and_then(|leaf| end_point_hash(leaf));
        let own = CertifiedKey::new(chain, provider.key_provider.load_private_key(key)?);
        check_key(&own)?;
        let own = Arc::new(SingleCertAndKey::from(own));
        let configure = |verifier| {
            let mut config = ServerConfig::builder_with_provider(provider.clone())
                .with_safe_default_protocol_versions()?
                .with_client_cert_verifier(verifier)
                .with_cert_resolver(own.clone());
            config.alpn_protocols = vec![b"postgresql".to_vec()];
            // A session that is resumed would skip the check of its certificate.
            config.session_storage = Arc::new(NoServerSessionStorage {});
            config.send_tls13_tickets = 0;
            Ok::<_, SetupError>(config)
        };
        let mut verifier = WebPkiClientVerifier::no_client_auth();
        let for_browsers = configure(verifier.clone())?;
        if let Some(path) = &options.tls_client_ca {
            let mut roots = RootCertStore::empty();
            read_all(path)?.into_iter().try_for_each(|authority| roots.add(authority))?;
            let (lists, provider) = (options.tls_client_crl.clone(), provider.clone());
            let authorities = Authorities { roots: roots.into(), lists, provider };
            verifier = Arc::new(ClientVerifier::new(authorities)?);
        }
        Ok(Tls { config: Arc::new(configure(verifier)?), for_browsers, binding })
    }
}

/// rustls can show a certificate of version 1, which OpenSSL makes when it is given no extensions. It only can't read one.
fn check_key(own: &CertifiedKey) -> Result<(), rustls::Error> {
    let leaf = Certificate::from_der(own.end_entity_cert()?).map(|it| it.tbs_certificate);
    let matches = match (leaf, own.key.public_key()) {
        (Ok(leaf), Some(key)) if leaf.version == Version::V1 => {
            leaf.subject_public_key_info.to_der().is_ok_and(|it| it == key.as_ref())
        }
        _ => return own.keys_match(),
    };
    if matches { Ok(()) } else { Err(InconsistentKeys::KeyMismatch.into()) }
}

/// Why the client's certificate was refused, if that is what ended its handshake.
pub fn refusal_of_certificate(error: &std::io::Error) -> Option<String> {
    use CertificateError::{ExpiredRevocationListContext, Other, Revoked, UnknownRevocationStatus};
    let cause = match error.get_ref()?.downcast_ref()? {
        rustls::Error::InvalidCertificate(Revoked) => "it is revoked".to_owned(),
        rustls::Error::InvalidCertificate(ExpiredRevocationListContext { .. }) => {
            "its authority's lists in --tls-client-crl have expired".to_owned()
        }
        rustls::Error::InvalidCertificate(UnknownRevocationStatus) => {
            "--tls-client-crl lacks a list of one of its authorities".to_owned()
        }
        rustls::Error::InvalidCertificate(Other(it)) if it.to_string() == "UnsupportedCertVersion" => {
            "it is not of X.509 version 3; sign it again with an extension, such as basicConstraints".to_owned()
        }
        rustls::Error::InvalidCertificate(other) => other.to_string(),
        other @ rustls::Error::InvalidCertRevocationList(_) => other.to_string(),
        _ => return None,
    };
    Some(format!("the client's certificate was refused: {cause}"))
}

fn read_all<Item: PemObject>(path: &Path) -> Result<Vec<Item>, SetupError> {
    let items: Result<Vec<_>, _> = Item::pem_file_iter(path).and_then(Iterator::collect);
    let some =
        |items: Vec<_>| Some(items).filter(|it| !it.is_empty()).ok_or(pem::Error::NoItemsFound);
    items.and_then(some).map_err(unreadable(path))
}

pub fn unreadable(path: &Path) -> impl Fn(pem::Error) -> SetupError {
    |cause| SetupError::Unreadable { path: path.into(), cause }
}

/// For a process that has no clients, and so no certificate.
pub fn self_signed_tls() -> Result<ServerConfig, SetupError> {
    Ok(Tls::new(&ClientOptions::default())?.for_browsers)
}

/// Of a certificate's subject, if it has exactly one.
pub fn common_name(certificate: &[u8]) -> Option<String> {
    const COMMON_NAME: &[u8] = &[0x55, 0x04, 0x03];
    // Its contents are a version, a serial number, an algorithm, the issuer, a period and the subject.
    let subject = der_elements(der_elements(der_element(certificate)?.0).next()?).nth(5)?;
    let mut names = der_elements(subject).flat_map(der_elements).filter_map(|attribute| {
        let mut parts = der_elements(attribute);
        (parts.next()? == COMMON_NAME).then(|| parts.next())?
    });
    let name = names.next().filter(|_| names.next().is_none())?;
    String::from_utf8(name.to_vec()).ok()
}

pub fn der_elements(mut input: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let contents;
        (contents, input) = der_element(input)?;
        Some(contents)
    })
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
pub fn der_element(input: &[u8]) -> Option<(&[u8], &[u8])> {
    let (&[_tag, first], rest) = input.split_first_chunk()?;
    if first < 0x80 {
        return rest.split_at_checked(first.into());
    }
    let (digits, rest) = rest.split_at_checked(usize::from(first & 0x7f))?;
    rest.split_at_checked(digits.iter().fold(0, |length, &digit| length << 8 | usize::from(digit)))
}
