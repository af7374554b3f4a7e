//! Verifies certificates against a file of trusted ones.
//!
//! **Invariant: every link of a chain is checked, whether the peer sent it or the file has it.** webpki finds a path from the peer
//! to any certificate of the file. That is only a name and a key to it, so the chain is followed from there, through the file, to its top.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{self, WebPkiSupportedAlgorithms};
use rustls::pki_types::{CertificateDer, ServerName, TrustAnchor, UnixTime};
use rustls::{
    CertificateError, DigitallySignedStruct, DistinguishedName, OtherError, SignatureScheme,
};
use webpki::{EndEntityCert, Error, VerifiedPath};
use x509_cert::der::oid::ObjectIdentifier;
use x509_cert::der::oid::db::rfc5280::{ID_KP_CLIENT_AUTH, ID_KP_SERVER_AUTH};
use x509_cert::ext::pkix::{ExtendedKeyUsage, KeyUsage};

use crate::certificate::{Authorship, Certificate, Signature, algorithms};

#[derive(Debug)]
pub struct Authorities {
    all: Vec<Trusted>,
    /// One for each.
    anchors: Vec<TrustAnchor<'static>>,
    /// For each, the positions of those that have signed it. A renewed authority has several certificates.
    signers: Vec<Vec<usize>>,
    algorithms: WebPkiSupportedAlgorithms,
}

#[derive(Clone, Debug)]
pub struct Trusted {
    encoded: CertificateDer<'static>,
    fields: Certificate,
    anchor: TrustAnchor<'static>,
}

#[derive(Clone, Copy)]
pub enum Peer {
    Client,
    Server,
}

/// One certificate of a chain.
pub struct Link<'a> {
    pub certificate: &'a Certificate,
    /// The file may lack that of the top.
    pub signer: Option<&'a Certificate>,
    pub place: Place,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Place {
    Leaf,
    /// An authority that the peer has sent.
    Shown,
    /// An authority in the file, below another there.
    Issuing,
    Top,
}

/// A path that webpki has verified, and what the rest of its chain is held to.
struct Ascent<'a> {
    authorities: &'a Authorities,
    peer: Peer,
    now: UnixTime,
    path: &'a VerifiedPath<'a>,
    /// From the leaf up.
    shown: &'a [Certificate],
    check: &'a dyn Fn(Link<'_>) -> Result<(), Error>,
}

#[derive(Debug, thiserror::Error)]
#[error("its keyUsage lacks digitalSignature")]
struct KeyNotForTls;

impl Trusted {
    pub fn new(encoded: CertificateDer<'static>) -> Result<Trusted, Error> {
        let anchor = webpki::anchor_from_trusted_cert(&encoded)?.to_owned();
        Ok(Trusted { fields: Certificate::new(&encoded)?, anchor, encoded })
    }
}

fn check_dates(certificate: &Certificate, time: UnixTime) -> Result<(), Error> {
    let [not_before, not_after] =
        [certificate.not_before, certificate.not_after].map(UnixTime::since_unix_epoch);
    if time < not_before {
        Err(Error::CertNotValidYet { time, not_before })
    } else if time > not_after {
        Err(Error::CertExpired { time, not_after })
    } else {
        Ok(())
    }
}

/// As in OpenSSL, a top without basic constraints is an authority if it is a root of version 1 or its key is for signing certificates.
fn check_may_sign(signer: &Certificate, place: Place, peer: Peer) -> Result<(), Error> {
    let is_for_signing = signer.extension::<KeyUsage>()?.map(|it| it.key_cert_sign());
    let is_authority = match signer.constraints() {
        Some(constraints) => constraints.is_authority && is_for_signing.unwrap_or(true),
        None => {
            let is_old_root = !signer.has_extensions() && signer.names_itself_as_issuer();
            place == Place::Top && is_for_signing.unwrap_or(is_old_root)
        }
    };
    let purposes = signer.extension::<ExtendedKeyUsage>()?;
    let may_sign = is_authority && purposes.is_none_or(|it| it.0.contains(&peer.purpose()));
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

    /// As in OpenSSL.
    fn may_have(self, usage: KeyUsage) -> bool {
        usage.digital_signature()
            || usage.key_agreement()
            || matches!(self, Peer::Server) && usage.key_encipherment()
    }
}

impl Ascent<'_> {
    fn check_from(&self, anchor: usize) -> Result<(), Error> {
        let signers = self.shown[1..].iter().chain([&self.authorities.all[anchor].fields]);
        for (height, (certificate, signer)) in self.shown.iter().zip(signers).enumerate() {
            let place = if height == 0 { Place::Leaf } else { Place::Shown };
            if place == Place::Shown {
                check_may_sign(certificate, place, self.peer)?;
            }
            (self.check)(Link { certificate, signer: Some(signer), place })?;
        }
        self.climb(anchor, &[])
    }

    /// Checks a certificate of the file and all above it. `below` are those of the file that led to it.
    fn climb(&self, position: usize, below: &[usize]) -> Result<(), Error> {
        let Authorities { all, signers, .. } = self.authorities;
        let (certificate, signers) = (&all[position].fields, &signers[position]);
        let signs_itself = signers.contains(&position);
        let place = if signs_itself || signers.is_empty() { Place::Top } else { Place::Issuing };
        check_dates(certificate, self.now)?;
        // One that is no authority vouches only for itself.
        if self.path.end_entity().der() != all[position].encoded {
            check_may_sign(certificate, place, self.peer)?;
            self.check_constraints(&all[position], below)?;
        }
        if place == Place::Top {
            let signer = signs_itself.then_some(certificate);
            return (self.check)(Link { certificate, signer, place });
        }
        let below = [below, &[position]].concat();
        let mut verdict = Err(Error::UnknownIssuer);
        for &signer in signers.iter().filter(|it| !below.contains(it)) {
            match (self.check)(Link { certificate, signer: Some(&all[signer].fields), place }) {
                // Where its signature can't be checked, any of them may be its real signer.
                Err(Error::CertRevoked) => return Err(Error::CertRevoked),
                link => {
                    verdict = verdict.or_else(|_| link.and_then(|()| self.climb(signer, &below)))
                }
            }
        }
        verdict
    }

    fn check_constraints(&self, authority: &Trusted, below: &[usize]) -> Result<(), Error> {
        let of_file = below.iter().map(|&it| &self.authorities.all[it].fields);
        let between =
            self.shown[1..].iter().chain(of_file).filter(|it| !it.names_itself_as_issuer());
        let most = authority.fields.constraints().and_then(|it| it.most_below);
        if most.is_some_and(|most| between.count() > most) {
            return Err(Error::PathLenConstraintViolated);
        }
        // webpki has held the path only to the name constraints of its own anchor.
        if below.is_empty() || authority.anchor.name_constraints.is_none() {
            return Ok(());
        }
        let name_constraints = authority.fields.constraints_of_hosts()?.map(Into::into);
        let anchors = [TrustAnchor { name_constraints, ..self.path.anchor().clone() }];
        let between = Vec::from_iter(self.path.intermediate_certificates().map(|it| it.der()));
        let (algorithms, usage) = (self.authorities.algorithms.all, self.peer.usage());
        let leaf = self.path.end_entity();
        leaf.verify_for_usage(algorithms, &anchors, &between, self.now, usage, None, None).map(drop)
    }
}

impl Authorities {
    pub fn new(all: Vec<Trusted>) -> Authorities {
        let signers_of = |signed: &Trusted| {
            let has_signed = |&position: &usize| {
                all[position].fields.authorship_of(&signed.fields.signature)
                    != Authorship::Disproven
            };
            (0..all.len()).filter(has_signed).collect()
        };
        let signers = all.iter().map(signers_of).collect();
        let anchors = all.iter().map(|it| it.anchor.clone()).collect();
        Authorities { all, anchors, signers, algorithms: algorithms() }
    }

    pub fn subjects(&self) -> Vec<DistinguishedName> {
        self.anchors.iter().map(|it| DistinguishedName::in_sequence(&it.subject)).collect()
    }

    /// Since 1970.
    pub fn first_expiry(&self) -> Option<Duration> {
        self.all.iter().map(|it| it.fields.not_after).min()
    }

    pub fn has_author_of(&self, signature: &Signature) -> bool {
        self.all.iter().any(|it| it.fields.authorship_of(signature) == Authorship::Proven)
    }

    /// Succeeds if there is one chain of which every link is sound, and passes `check`.
    pub fn verify(
        &self,
        peer: Peer,
        leaf: &CertificateDer<'_>,
        shown: &[CertificateDer<'_>],
        now: UnixTime,
        check: &dyn Fn(Link<'_>) -> Result<(), Error>,
    ) -> Result<(), rustls::Error> {
        let check_path = |path: &VerifiedPath<'_>| {
            let between = path.intermediate_certificates().map(|it| it.der());
            let shown = [leaf.clone()].into_iter().chain(between).map(|it| Certificate::new(&it));
            let shown = &shown.collect::<Result<Vec<_>, _>>()?;
            let anchor = self.anchors.iter().position(|it| std::ptr::eq(it, path.anchor()));
            Ascent { authorities: self, peer, now, path, shown, check }
                .check_from(anchor.expect("a path ends in one of the anchors"))
        };
        let usage_of_key = EndEntityCert::try_from(leaf).and_then(|it| {
            let (algorithms, usage) = (self.algorithms.all, peer.usage());
            it.verify_for_usage(
                algorithms,
                &self.anchors,
                shown,
                now,
                usage,
                None,
                Some(&check_path),
            )?;
            Certificate::new(leaf)?.extension::<KeyUsage>()
        });
        if usage_of_key.map_err(certificate_error)?.is_some_and(|it| !peer.may_have(it)) {
            return Err(CertificateError::Other(OtherError(Arc::new(KeyNotForTls))).into());
        }
        Ok(())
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
        match self.all.iter().position(|it| it.encoded == *leaf) {
            Some(own) if self.signers[own].contains(&own) => {
                check_dates(&self.all[own].fields, now).map_err(certificate_error)?;
            }
            _ => self.verify(Peer::Server, leaf, shown, now, &|_| Ok(()))?,
        }
        EndEntityCert::try_from(leaf)
            .and_then(|it| it.verify_is_valid_for_subject_name(name))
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
fn certificate_error(error: Error) -> rustls::Error {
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
        Error::UnknownRevocationStatus => {
            "one of its authorities has no revocation list that covers it and whose signature can be verified"
        }
        Error::IssuerNotCrlSigner => "the keyUsage of one of its authorities lacks cRLSign",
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
