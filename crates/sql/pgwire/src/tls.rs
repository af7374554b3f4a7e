//! The certificate that clients see, and those that they show.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use openssl::x509::X509;
use parking_lot::Mutex;
use ring::digest;
use rustls::ServerConfig;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{
    ClientHello, NoServerSessionStorage, ResolvesServerCert, WebPkiClientVerifier,
};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use tidepool_net::authorities::Authorities;
use x509_cert::Certificate;
use x509_cert::der::{Decode, Encode};
use x509_cert::time::Validity;

use crate::der::{der_element, der_elements};
use crate::revocations::ClientVerifier;
use crate::{ClientOptions, SetupError, pem};

#[derive(Debug)]
pub struct Tls(Mutex<Arc<Offer>>);

/// What the files held at one time. A login keeps the one that it began with, since its channel binding
/// must be that of the certificate that it was shown.
#[derive(Debug)]
pub struct Offer {
    pub config: Arc<ServerConfig>,
    /// The certificate's hash for SCRAM's channel binding, if its algorithm defines one.
    pub binding: Option<Vec<u8>>,
    own: Arc<CertifiedKey>,
    verifier: Option<Arc<ClientVerifier>>,
}

impl Tls {
    /// Without a certificate, it signs one itself. That hides traffic from eavesdroppers. With channel
    /// binding it also defeats impostors, since the login then proves that both ends saw it.
    pub fn new(options: &ClientOptions) -> Result<Arc<Tls>, SetupError> {
        let own = read_own(options)?.map_or_else(self_signed, Ok)?;
        if let Some(fault) = fault_of_dates(&own) {
            tracing::warn!("clients that check --tls-certificate will refuse it: {fault}");
        }
        Ok(Arc::new(Tls(Mutex::new(Offer::new(own, read_verifier(options)?)?))))
    }

    pub fn offer(&self) -> Arc<Offer> {
        self.0.lock().clone()
    }

    /// Reads the files again, and says whether all could be used. The node's own certificate and the authorities for
    /// clients are each taken or kept by itself.
    pub fn reload(&self, options: &ClientOptions) -> bool {
        let earlier = self.offer();
        let own = read_own(options).and_then(|own| match (own, &options.tls_certificate) {
            (Some(own), Some(path)) => match (fault_of_dates(&own), fault_of_dates(&earlier.own)) {
                (Some(fault), None) => Err(pem::unreadable(path, fault)),
                _ => Ok(own),
            },
            _ => Ok(earlier.own.clone()),
        });
        let own = own.inspect_err(|error| tracing::error!(%error, "kept the earlier certificate"));
        let verifier = read_verifier(options).inspect_err(
            |error| tracing::error!(%error, "kept the earlier authorities for clients"),
        );
        let is_whole = own.is_ok() && verifier.is_ok();
        let offer = Offer::new(
            own.unwrap_or_else(|_| earlier.own.clone()),
            verifier.unwrap_or_else(|_| earlier.verifier.clone()),
        );
        *self.0.lock() = offer.expect("the same versions of TLS were offered before");
        is_whole
    }

    /// It shows the latest certificate, and asks for none.
    pub fn for_browsers(self: &Arc<Self>) -> Result<ServerConfig, SetupError> {
        configure(self.clone(), WebPkiClientVerifier::no_client_auth())
    }

    /// When the first of each kind expires, since 1970.
    pub fn expiries(&self) -> [(&'static str, Option<Duration>); 3] {
        let offer = self.offer();
        let verifier = offer.verifier.as_ref();
        [
            ("node", first_expiry(&offer.own.cert)),
            ("authority", verifier.and_then(|it| it.authorities.first_expiry())),
            ("revocation_list", verifier.and_then(|it| it.first_expiry_of_lists())),
        ]
    }
}

impl ResolvesServerCert for Tls {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.offer().own.clone())
    }
}

impl Offer {
    fn new(
        own: Arc<CertifiedKey>,
        verifier: Option<Arc<ClientVerifier>>,
    ) -> Result<Arc<Offer>, SetupError> {
        let asking = match verifier.clone() {
            Some(verifier) => verifier,
            None => WebPkiClientVerifier::no_client_auth(),
        };
        let config = configure(Arc::new(SingleCertAndKey::from(own.clone())), asking)?;
        let binding = end_point_hash(own.end_entity_cert()?);
        Ok(Arc::new(Offer { config: config.into(), binding, own, verifier }))
    }
}

#[allow(deprecated, reason = "it lacks post-quantum algorithms, but builds without CMake")]
pub fn provider() -> Arc<CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
}

fn configure(
    own: Arc<dyn ResolvesServerCert>,
    verifier: Arc<dyn ClientCertVerifier>,
) -> Result<ServerConfig, SetupError> {
    let mut config = ServerConfig::builder_with_provider(provider())
        .with_safe_default_protocol_versions()?
        .with_client_cert_verifier(verifier)
        .with_cert_resolver(own);
    config.alpn_protocols = vec![b"postgresql".to_vec()];
    // A session that is resumed would skip the check of its certificate.
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    Ok(config)
}

fn self_signed() -> Result<Arc<CertifiedKey>, SetupError> {
    // With rcgen's default, P-384, the signature is half of what a login costs.
    let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
    let made = rcgen::CertificateParams::new(["localhost".to_owned()])?.self_signed(&key)?;
    let key = PrivatePkcs8KeyDer::from(key.serialize_der()).into();
    Ok(Arc::new(CertifiedKey::from_der(vec![made.der().clone()], key, &provider())?))
}

fn read_own(options: &ClientOptions) -> Result<Option<Arc<CertifiedKey>>, SetupError> {
    let (Some(chain_file), Some(key_file)) = (&options.tls_certificate, &options.tls_key) else {
        return Ok(None);
    };
    let mut chain = pem::certificates(chain_file)?;
    let key = provider().key_provider.load_private_key(pem::private_key(key_file)?).map_err(|_| {
        pem::unreadable(key_file, "the key is not RSA of 2048, 3072 or 4096 bits, ECDSA on the named curve P-256 or P-384, or Ed25519")
    })?;
    // rustls can show a certificate of version 1, which OpenSSL makes when it is given no extensions. It only can't read one.
    let has_key = |certificate: &CertificateDer<'static>| match Certificate::from_der(certificate) {
        Ok(it) => {
            it.tbs_certificate.subject_public_key_info.to_der().ok().as_deref()
                == key.public_key().as_deref()
        }
        Err(_) => CertifiedKey::new(vec![certificate.clone()], key.clone()).keys_match().is_ok(),
    };
    let Some(leaf) = chain.iter().position(has_key) else {
        let cause = format!("no certificate in it belongs to the key in {}", key_file.display());
        return Err(pem::unreadable(chain_file, cause));
    };
    chain[..=leaf].rotate_right(1);
    Ok(Some(Arc::new(CertifiedKey::new(chain, key))))
}

fn read_verifier(options: &ClientOptions) -> Result<Option<Arc<ClientVerifier>>, SetupError> {
    let Some(path) = &options.tls_client_ca else { return Ok(None) };
    let verifier = ClientVerifier::new(read_authorities(path)?, options.tls_client_crl.clone())?;
    Ok(Some(verifier.into()))
}

pub fn read_authorities(path: &Path) -> Result<Authorities, SetupError> {
    let all: Result<Vec<_>, _> =
        pem::certificates(path)?.iter().map(|it| X509::from_der(it)).collect();
    let damaged =
        |error| pem::unreadable(path, format!("a certificate in it is malformed: {error}"));
    Ok(Authorities::new(all.map_err(damaged)?))
}

fn validity(certificate: &CertificateDer<'_>) -> Option<Validity> {
    Some(Certificate::from_der(certificate).ok()?.tbs_certificate.validity)
}

fn first_expiry(certificates: &[CertificateDer<'_>]) -> Option<Duration> {
    certificates.iter().filter_map(validity).map(|it| it.not_after.to_unix_duration()).min()
}

fn fault_of_dates(own: &CertifiedKey) -> Option<String> {
    let Validity { not_before, not_after } = validity(own.cert.first()?)?;
    let is_valid =
        (not_before.to_system_time()..=not_after.to_system_time()).contains(&SystemTime::now());
    (!is_valid).then(|| format!("it is valid only from {not_before} to {not_after}"))
}

/// For a process that has no clients, and so no certificate.
pub fn self_signed_tls() -> Result<ServerConfig, SetupError> {
    Tls::new(&ClientOptions::default())?.for_browsers()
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

/// RFC 5929's `tls-server-end-point`: the certificate under the hash that signed it.
fn end_point_hash(certificate: &[u8]) -> Option<Vec<u8>> {
    const RSA: &[u8] = &[0x2a, 0x86, 0x48, 0x86, 0xf7, 0x0d, 0x01, 0x01];
    const ECDSA: &[u8] = &[0x2a, 0x86, 0x48, 0xce, 0x3d, 0x04, 0x03];
    const SHA2: &[u8] = &[0x60, 0x86, 0x48, 0x01, 0x65, 0x03, 0x04, 0x02];
    const PSS: u8 = 10;
    // Certificate ::= SEQUENCE { contents, SEQUENCE { algorithm, parameters }, signature }
    let (_contents, rest) = der_element(der_element(certificate)?.0)?;
    let (mut algorithm, parameters) = der_element(der_element(rest)?.0)?;
    if algorithm.split_last()? == (&PSS, RSA) {
        // Its parameters begin with the hash, under a tag.
        algorithm = (0..4).try_fold(parameters, |outer, _| Some(der_element(outer)?.0))?;
    }
    let hash = match algorithm.split_last()? {
        (5 | 11, RSA) | (2, ECDSA) | (1, SHA2) => &digest::SHA256,
        (12, RSA) | (3, ECDSA) | (2, SHA2) => &digest::SHA384,
        (13, RSA) | (4, ECDSA) | (3, SHA2) => &digest::SHA512,
        _ => return None,
    };
    Some(digest::digest(hash, certificate).as_ref().to_vec())
}
