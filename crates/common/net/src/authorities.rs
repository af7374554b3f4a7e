//! Verifies certificates against a file of trusted ones.
//!
//! **Invariant: every link of a chain is checked, whether the peer sent it or the file has it.** So only a certificate that nothing
//! else in the file could have signed is a root. A trust anchor is just a name and a key, so a root's dates and constraints are checked here.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{self, WebPkiSupportedAlgorithms};
use rustls::pki_types::{CertificateDer, ServerName, TrustAnchor, UnixTime};
use rustls::{
    CertificateError, DigitallySignedStruct, DistinguishedName, OtherError, SignatureScheme,
};
use webpki::{EndEntityCert, Error, RevocationOptions, VerifiedPath};
use x509_cert::der::Decode;
use x509_cert::der::oid::ObjectIdentifier;
use x509_cert::der::oid::db::rfc5280::{ID_KP_CLIENT_AUTH, ID_KP_SERVER_AUTH};
use x509_cert::ext::pkix::{
    AuthorityKeyIdentifier, BasicConstraints, ExtendedKeyUsage, KeyUsage, SubjectKeyIdentifier,
};
use x509_cert::{Certificate, TbsCertificate};

#[derive(Debug)]
pub struct Authorities {
    roots: Vec<Trusted>,
    /// One for each root.
    anchors: Vec<TrustAnchor<'static>>,
    issuing: Vec<Trusted>,
    algorithms: WebPkiSupportedAlgorithms,
}

#[derive(Clone, Debug)]
pub struct Trusted {
    encoded: CertificateDer<'static>,
    pub fields: TbsCertificate,
    anchor: TrustAnchor<'static>,
}

#[derive(Clone, Copy)]
pub enum Peer {
    Client,
    Server,
}

impl Trusted {
    pub fn new(encoded: CertificateDer<'static>) -> Result<Trusted, Error> {
        let anchor = webpki::anchor_from_trusted_cert(&encoded)?.to_owned();
        Ok(Trusted { fields: fields_of(&encoded)?, anchor, encoded })
    }

    /// An authority with a new key keeps its name, and may have its old key sign the new one.
    fn signs_itself(&self) -> bool {
        let own = self.fields.get::<SubjectKeyIdentifier>().ok().flatten().map(|it| it.1.0);
        let signer = self.fields.get::<AuthorityKeyIdentifier>().ok().flatten();
        let keys = own.zip(signer.and_then(|it| it.1.key_identifier));
        self.fields.subject == self.fields.issuer && keys.is_none_or(|(own, signer)| own == signer)
    }

    fn check_dates(&self, time: UnixTime) -> Result<(), Error> {
        let validity = self.fields.validity;
        let [not_before, not_after] = [validity.not_before, validity.not_after]
            .map(|it| UnixTime::since_unix_epoch(it.to_unix_duration()));
        if time < not_before {
            Err(Error::CertNotValidYet { time, not_before })
        } else if time > not_after {
            Err(Error::CertExpired { time, not_after })
        } else {
            Ok(())
        }
    }

    fn check_as_root_of(&self, path: &VerifiedPath<'_>, peer: Peer) -> Result<(), Error> {
        // One that is no authority vouches only for itself.
        if path.end_entity().der() == self.encoded {
            return Ok(());
        }
        check_may_sign(&self.fields)?;
        let constraints = self.fields.get::<BasicConstraints>().map_err(|_| Error::BadDer)?;
        let most_between = constraints.and_then(|it| it.1.path_len_constraint);
        let between = path.intermediate_certificates().filter(|it| it.subject() != it.issuer());
        if most_between.is_some_and(|most| between.count() > most.into()) {
            return Err(Error::PathLenConstraintViolated);
        }
        match self.fields.get::<ExtendedKeyUsage>().map_err(|_| Error::BadDer)? {
            Some((_, purposes)) if !purposes.0.contains(&peer.purpose()) => {
                Err(Error::EndEntityUsedAsCa)
            }
            _ => Ok(()),
        }
    }
}

fn fields_of(encoded: &[u8]) -> Result<TbsCertificate, Error> {
    Ok(Certificate::from_der(encoded).map_err(|_| Error::BadDer)?.tbs_certificate)
}

/// As in OpenSSL, a root without basic constraints is an authority if it is of version 1 or its key is for signing certificates.
fn check_may_sign(fields: &TbsCertificate) -> Result<(), Error> {
    let constraints = fields.get::<BasicConstraints>().map_err(|_| Error::BadDer)?;
    let usage = fields.get::<KeyUsage>().map_err(|_| Error::BadDer)?;
    let is_for_signing = usage.map(|it| it.1.key_cert_sign());
    let may_sign = match constraints {
        Some((_, constraints)) => constraints.ca && is_for_signing.unwrap_or(true),
        None => {
            is_for_signing.unwrap_or(fields.extensions.is_none() && fields.subject == fields.issuer)
        }
    };
    may_sign.then_some(()).ok_or(Error::EndEntityUsedAsCa)
}

impl Peer {
    fn purpose(self) -> ObjectIdentifier {
        match self {
            Peer::Client => ID_KP_CLIENT_AUTH,
            Peer::Server => ID_KP_SERVER_AUTH,
        }
    }

    fn usage(self) -> webpki::KeyUsage {
        match self {
            Peer::Client => webpki::KeyUsage::client_auth(),
            Peer::Server => webpki::KeyUsage::server_auth(),
        }
    }
}

impl Authorities {
    pub fn new(all: &[Trusted]) -> Authorities {
        let has_signer = |it: &Trusted| {
            let mut others = all.iter().filter(|other| other.encoded != it.encoded);
            !it.signs_itself() && others.any(|other| other.fields.subject == it.fields.issuer)
        };
        let (issuing, roots): (Vec<_>, Vec<_>) = all.iter().cloned().partition(has_signer);
        #[allow(deprecated, reason = "it lacks post-quantum algorithms, but builds without CMake")]
        let algorithms = crypto::ring::default_provider().signature_verification_algorithms;
        let anchors = roots.iter().map(|it| it.anchor.clone()).collect();
        Authorities { roots, anchors, issuing, algorithms }
    }

    fn all(&self) -> impl Iterator<Item = &Trusted> {
        self.roots.iter().chain(&self.issuing)
    }

    pub fn subjects(&self) -> Vec<DistinguishedName> {
        self.all().map(|it| DistinguishedName::in_sequence(&it.anchor.subject)).collect()
    }

    /// Since 1970.
    pub fn first_expiry(&self) -> Option<Duration> {
        self.all().map(|it| it.fields.validity.not_after.to_unix_duration()).min()
    }

    /// Those that may stand between a peer's certificate and a root.
    pub fn intermediates<'a>(&'a self, shown: &[CertificateDer<'a>]) -> Vec<CertificateDer<'a>> {
        let own = self.issuing.iter().map(|it| CertificateDer::from(&*it.encoded));
        own.chain(shown.iter().cloned()).collect()
    }

    /// Returns the root that the chain ends in.
    pub fn verify(
        &self,
        peer: Peer,
        leaf: &CertificateDer<'_>,
        shown: &[CertificateDer<'_>],
        now: UnixTime,
        revocations: Option<RevocationOptions<'_>>,
    ) -> Result<&Trusted, Error> {
        let root_of = |path: &VerifiedPath<'_>| {
            let position = self.anchors.iter().position(|it| std::ptr::eq(it, path.anchor()));
            &self.roots[position.expect("a path ends in one of the anchors")]
        };
        let check = |path: &VerifiedPath<'_>| {
            root_of(path).check_dates(now)?;
            root_of(path).check_as_root_of(path, peer)?;
            path.intermediate_certificates()
                .try_for_each(|it| check_may_sign(&fields_of(&it.der())?))
        };
        let (leaf, intermediates) = (EndEntityCert::try_from(leaf)?, self.intermediates(shown));
        let path = leaf.verify_for_usage(
            self.algorithms.all,
            &self.anchors,
            &intermediates,
            now,
            peer.usage(),
            revocations,
            Some(&check),
        )?;
        Ok(root_of(&path))
    }
}

impl ServerCertVerifier for Authorities {
    fn verify_server_cert(
        &self,
        leaf: &CertificateDer<'_>,
        shown: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        _: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        // OpenSSL marks a certificate that signs itself as an authority's, and webpki takes none of those from a peer.
        let chain = match self.roots.iter().find(|it| it.encoded == *leaf && it.signs_itself()) {
            Some(root) => root.check_dates(now),
            None => self.verify(Peer::Server, leaf, shown, now, None).map(drop),
        };
        chain
            .and_then(|()| EndEntityCert::try_from(leaf)?.verify_is_valid_for_subject_name(name))
            .map(|()| ServerCertVerified::assertion())
            .map_err(certificate_error)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        leaf: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        crypto::verify_tls12_signature(message, leaf, signature, &self.algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        leaf: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        crypto::verify_tls13_signature(message, leaf, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}

/// The variant chooses the alert that the peer gets.
pub fn certificate_error(error: Error) -> rustls::Error {
    rustls::Error::InvalidCertificate(match error {
        Error::CertExpired { time, not_after } => {
            CertificateError::ExpiredContext { time, not_after }
        }
        Error::CertRevoked => CertificateError::Revoked,
        Error::UnknownIssuer => CertificateError::UnknownIssuer,
        other => CertificateError::Other(OtherError(Arc::new(other))),
    })
}

/// Why a peer's certificate was refused, if that is what ended a handshake. `file` says where the authorities came from.
pub fn refusal_of_certificate(error: &io::Error, file: &str) -> Option<String> {
    let rustls::Error::InvalidCertificate(error) = error.get_ref()?.downcast_ref()? else {
        return None;
    };
    Some(match error {
        CertificateError::Revoked => "it is revoked, or one of its authorities is".to_owned(),
        CertificateError::ExpiredContext { .. } => {
            format!("it has expired, or one of its authorities has ({error})")
        }
        CertificateError::UnknownIssuer => {
            format!(
                "no authority in {file} has signed it, or the certificates between were not sent"
            )
        }
        CertificateError::Other(other) => match other.0.downcast_ref().and_then(in_plain_words) {
            Some(words) => words.to_owned(),
            None => other.to_string(),
        },
        other => other.to_string(),
    })
}

fn in_plain_words(error: &Error) -> Option<&'static str> {
    Some(match error {
        Error::CertNotValidYet { .. } => "it is not valid yet, or one of its authorities is not",
        Error::CrlExpired { .. } => "the revocation lists of one of its authorities have expired",
        Error::UnknownRevocationStatus => "there is no revocation list of one of its authorities",
        Error::UnsupportedCertVersion => {
            "it is not of X.509 version 3; sign it again with an extension, such as basicConstraints or subjectAltName"
        }
        Error::CaUsedAsEndEntity => {
            "it is marked as an authority's; sign it again with basicConstraints=CA:false"
        }
        Error::EndEntityUsedAsCa => {
            "its signer is not marked as an authority for such certificates"
        }
        Error::PathLenConstraintViolated => {
            "its chain is longer than one of its authorities allows"
        }
        Error::CertNotValidForName(_) => "its subjectAltName lacks the name that was called",
        Error::UnsupportedSignatureAlgorithmContext(_)
        | Error::UnsupportedSignatureAlgorithmForPublicKeyContext(_) => {
            "it is signed with SHA-1, or a key in its chain is not RSA, P-256, P-384 or Ed25519"
        }
        Error::InvalidSignatureForPublicKey => {
            "its signature is not that of the authority that it names, or an RSA key has under 2048 bits"
        }
        _ => return None,
    })
}
