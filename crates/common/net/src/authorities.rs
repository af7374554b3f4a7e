//! Verifies certificates against a file of trusted ones, with OpenSSL, as PostgreSQL does.
//!
//! **Invariant: every link of a chain is checked, whether the peer sent it or the file has it.** Two more kinds of file work than in
//! PostgreSQL: one that lacks the root, and one in which only a signature tells two authorities apart.

use std::ffi::c_int;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use foreign_types::ForeignType;
use openssl::asn1::{Asn1Time, Asn1TimeRef};
use openssl::error::ErrorStack;
use openssl::stack::Stack;
use openssl::x509::store::X509StoreBuilder;
use openssl::x509::verify::{X509VerifyFlags, X509VerifyParam};
use openssl::x509::{CrlStatus, X509, X509Crl, X509PurposeId, X509StoreContext, X509VerifyResult};
use openssl_sys::{
    X509_V_ERR_CERT_HAS_EXPIRED, X509_V_ERR_CERT_REVOKED, X509_V_ERR_CERT_SIGNATURE_FAILURE,
    X509_V_ERR_DEPTH_ZERO_SELF_SIGNED_CERT, X509_V_ERR_SELF_SIGNED_CERT_IN_CHAIN,
    X509_V_ERR_UNABLE_TO_GET_ISSUER_CERT, X509_V_ERR_UNABLE_TO_GET_ISSUER_CERT_LOCALLY,
};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{self, WebPkiSupportedAlgorithms};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{
    CertificateError, DigitallySignedStruct, DistinguishedName, OtherError, SignatureScheme,
};
use webpki::EndEntityCert;

/// 112 bits, as on Debian: no SHA-1, and no RSA key of under 2048 bits.
const SECURITY_LEVEL: c_int = 2;

#[derive(Debug)]
pub struct Authorities {
    all: Vec<X509>,
    algorithms: WebPkiSupportedAlgorithms,
}

#[derive(Debug, thiserror::Error)]
enum Refusal {
    /// `height` is 0 for the peer's own certificate.
    #[error("{cause}, in {}", if *height == 0 { "the certificate itself" } else { "one of its authorities" })]
    Flaw { cause: X509VerifyResult, height: usize },
    #[error("it is revoked, or one of its authorities is")]
    Revoked,
    #[error("it is marked as an authority's; sign it again with basicConstraints=CA:false")]
    IsAuthority,
    #[error(
        "it is not of X.509 version 3; sign it again with an extension, such as basicConstraints or subjectAltName"
    )]
    OldVersion,
    #[error("its subjectAltName lacks the name that was called")]
    OtherName,
    #[error("it is malformed: {0}")]
    Malformed(#[from] ErrorStack),
    #[error(transparent)]
    Unusable(webpki::Error),
}

/// What each verification of one peer has in common.
#[derive(Clone, Copy)]
struct Trial<'a> {
    leaf: &'a X509,
    purpose: X509PurposeId,
    now: UnixTime,
}

impl Trial<'_> {
    /// Returns as much of the chain as was found, from the leaf up, and its first flaw.
    fn run(
        self,
        trusted: &[X509],
        others: &[X509],
        lists: &[&X509Crl],
        flags: X509VerifyFlags,
    ) -> Result<(Vec<X509>, Result<(), Refusal>), ErrorStack> {
        let mut rules = X509VerifyParam::new()?;
        rules.set_flags(flags)?;
        rules.set_purpose(self.purpose)?;
        rules.set_auth_level(SECURITY_LEVEL);
        rules.set_time(self.now.as_secs() as libc::time_t);
        let (mut store, mut untrusted) = (X509StoreBuilder::new()?, Stack::new()?);
        store.set_param(&rules)?;
        trusted.iter().try_for_each(|it| store.add_cert(it.clone()))?;
        lists.iter().try_for_each(|it| add_list(&mut store, it))?;
        others.iter().try_for_each(|it| untrusted.push(it.clone()))?;
        let outcome = X509StoreContext::new()?.init(&store.build(), self.leaf, &untrusted, |it| {
            let is_sound = it.verify_cert()?;
            let flaw = Refusal::Flaw { cause: it.error(), height: it.error_depth() as usize };
            let chain = it.chain().into_iter().flatten().map(ToOwned::to_owned).collect();
            Ok((chain, is_sound.then_some(()).ok_or(flaw)))
        });
        // What it has left in the thread's queue would pass for the cause of a later error.
        drop(ErrorStack::get());
        outcome
    }

    /// Of a chain whose top is trusted, root or not.
    fn run_along(
        self,
        chain: &[X509],
        lists: &[&X509Crl],
        flags: X509VerifyFlags,
    ) -> Result<(), Refusal> {
        let (below, top) = chain.split_at(chain.len() - 1);
        self.run(top, below, lists, flags | X509VerifyFlags::PARTIAL_CHAIN)?.1
    }
}

#[allow(unsafe_code, reason = "the bindings take lists only from a file, and only in PEM")]
fn add_list(store: &mut X509StoreBuilder, list: &X509Crl) -> Result<(), ErrorStack> {
    unsafe extern "C" {
        fn X509_STORE_add_crl(
            store: *mut openssl_sys::X509_STORE,
            list: *mut openssl_sys::X509_CRL,
        ) -> c_int;
    }
    // SAFETY: both are alive, and the store takes a counted reference of its own.
    let is_added = unsafe { X509_STORE_add_crl(store.as_ptr(), list.as_ptr()) } == 1;
    is_added.then_some(()).ok_or_else(ErrorStack::get)
}

fn is_signed_by(certificate: &X509, signer: &X509) -> bool {
    signer.public_key().and_then(|key| certificate.verify(&key)).unwrap_or(false)
}

fn is_root(certificate: &X509) -> bool {
    (is_marked_as_authority(certificate) || certificate.version() == 0)
        && certificate.issued(certificate) == X509VerifyResult::OK
        && is_signed_by(certificate, certificate)
}

fn has_signed(authority: &X509, list: &X509Crl) -> bool {
    authority.subject_name().try_cmp(list.issuer_name()).is_ok_and(|it| it.is_eq())
        && authority.public_key().and_then(|key| list.verify(&key)).unwrap_or(false)
}

/// An earlier time counts as 1970.
pub fn since_1970(time: &Asn1TimeRef) -> Duration {
    let span = Asn1Time::from_unix(0).and_then(|start| start.diff(time));
    let seconds = span.map_or(0, |it| i64::from(it.days) * 86_400 + i64::from(it.secs));
    Duration::from_secs(seconds.max(0) as u64)
}

impl Authorities {
    #[allow(deprecated, reason = "it lacks post-quantum algorithms, but builds without CMake")]
    pub fn new(all: Vec<X509>) -> Authorities {
        let algorithms = crypto::ring::default_provider().signature_verification_algorithms;
        Authorities { all, algorithms }
    }

    pub fn subjects(&self) -> Vec<DistinguishedName> {
        self.all.iter().flat_map(|it| it.subject_name().to_der()).map(Into::into).collect()
    }

    /// Since 1970.
    pub fn first_expiry(&self) -> Option<Duration> {
        self.all.iter().map(|it| since_1970(it.not_after())).min()
    }

    /// Without lists, no revocation is checked.
    pub fn verify_client(
        &self,
        leaf: &CertificateDer<'_>,
        shown: &[CertificateDer<'_>],
        lists: &[X509Crl],
        now: UnixTime,
    ) -> Result<(), rustls::Error> {
        let verify = || {
            let (parsed, _) = parse_leaf(leaf)?;
            let trial = Trial { leaf: &parsed, purpose: X509PurposeId::SSL_CLIENT, now };
            let chain = self.find_chain(trial, shown, !lists.is_empty())?;
            if is_marked_as_authority(&parsed) {
                return Err(Refusal::IsAuthority);
            }
            if lists.is_empty() { Ok(()) } else { self.check_lists(trial, &chain, lists) }
        };
        Ok(verify()?)
    }

    /// Returns one that is sound but for revocations. `is_revocable` says that those will be checked.
    fn find_chain(
        &self,
        trial: Trial<'_>,
        shown: &[CertificateDer<'_>],
        is_revocable: bool,
    ) -> Result<Vec<X509>, Refusal> {
        let shown = shown.iter().map(|it| X509::from_der(it)).collect::<Result<Vec<_>, _>>()?;
        let (mut trusted, mut first_refusal) = (self.all.clone(), None);
        loop {
            let (chain, mut verdict) =
                trial.run(&trusted, &shown, &[], X509VerifyFlags::empty())?;
            // It ends in the file, but in no root. Beside a root, that may be a gap, which would hide a revoked authority.
            if let Err(Refusal::Flaw { cause, .. }) = verdict
                && cause.as_raw() == X509_V_ERR_UNABLE_TO_GET_ISSUER_CERT
                && !(is_revocable && self.all.iter().any(is_root))
            {
                verdict = trial.run_along(&chain, &[], X509VerifyFlags::empty());
            }
            let Err(refusal) = verdict else { return Ok(chain) };
            // OpenSSL takes the first namesake for the signer, unless the certificate names its signer's key.
            let stranger =
                chain.windows(2).find(|it| !is_signed_by(&it[0], &it[1])).map(|it| &it[1]);
            let refusal = first_refusal.unwrap_or(refusal);
            let Some(position) = trusted.iter().position(|it| Some(it) == stranger) else {
                return Err(refusal);
            };
            first_refusal = Some(refusal);
            trusted.remove(position);
        }
    }

    fn check_lists(
        &self,
        trial: Trial<'_>,
        chain: &[X509],
        lists: &[X509Crl],
    ) -> Result<(), Refusal> {
        let top = chain.last().expect("it has the leaf");
        let signer_of_top = self
            .all
            .iter()
            .find(|it| it.issued(top) == X509VerifyResult::OK && is_signed_by(top, it));
        let signers = chain[1..].iter().map(Some).chain([signer_of_top]);
        // OpenSSL goes by one list for each link. Where the file lacks the signer, any list in its name counts that is not another's.
        for (certificate, signer) in chain.iter().zip(signers) {
            let names_it =
                |it: &&X509Crl| matches!(it.get_by_cert(certificate), CrlStatus::Revoked(_));
            let is_signers = |list| match signer {
                Some(signer) => has_signed(signer, list),
                None => !self.all.iter().any(|it| has_signed(it, list)),
            };
            if lists.iter().filter(names_it).any(is_signers) {
                return Err(Refusal::Revoked);
            }
        }
        if chain.len() == 1 {
            return Ok(());
        }
        let is_own = |list: &&X509Crl| chain.iter().any(|it| has_signed(it, list));
        let own = Vec::from_iter(lists.iter().filter(is_own));
        match trial.run_along(
            chain,
            &own,
            X509VerifyFlags::CRL_CHECK | X509VerifyFlags::CRL_CHECK_ALL,
        ) {
            // It goes from the leaf up, and the top needs no list to vouch for it.
            Err(Refusal::Flaw { height, .. }) if height == chain.len() - 1 => Ok(()),
            verdict => verdict,
        }
    }
}

/// The handshake's signature is checked by webpki, so that must be able to read it too.
fn parse_leaf<'a>(leaf: &'a CertificateDer<'a>) -> Result<(X509, EndEntityCert<'a>), Refusal> {
    let for_handshake = EndEntityCert::try_from(leaf).map_err(|error| match error {
        webpki::Error::UnsupportedCertVersion => Refusal::OldVersion,
        other => Refusal::Unusable(other),
    })?;
    Ok((X509::from_der(leaf)?, for_handshake))
}

#[allow(unsafe_code, reason = "the bindings don't show the flags")]
fn is_marked_as_authority(certificate: &X509) -> bool {
    // SAFETY: it is alive, and OpenSSL fills its cache of extensions under a lock.
    let flags = unsafe { openssl_sys::X509_get_extension_flags(certificate.as_ptr()) };
    flags & openssl_sys::EXFLAG_CA != 0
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
        let (parsed, named) = parse_leaf(leaf)?;
        self.find_chain(
            Trial { leaf: &parsed, purpose: X509PurposeId::SSL_SERVER, now },
            shown,
            false,
        )?;
        named.verify_is_valid_for_subject_name(name).map_err(|_| Refusal::OtherName)?;
        Ok(ServerCertVerified::assertion())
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
impl From<Refusal> for rustls::Error {
    fn from(refusal: Refusal) -> rustls::Error {
        let code = match refusal {
            Refusal::Flaw { cause, .. } => cause.as_raw(),
            Refusal::Revoked => X509_V_ERR_CERT_REVOKED,
            _ => 0,
        };
        rustls::Error::InvalidCertificate(match code {
            X509_V_ERR_CERT_HAS_EXPIRED => CertificateError::Expired,
            X509_V_ERR_CERT_REVOKED => CertificateError::Revoked,
            X509_V_ERR_CERT_SIGNATURE_FAILURE => CertificateError::BadSignature,
            X509_V_ERR_UNABLE_TO_GET_ISSUER_CERT_LOCALLY
            | X509_V_ERR_DEPTH_ZERO_SELF_SIGNED_CERT
            | X509_V_ERR_SELF_SIGNED_CERT_IN_CHAIN => CertificateError::UnknownIssuer,
            _ => CertificateError::Other(OtherError(Arc::new(refusal))),
        })
    }
}

/// Why a peer's certificate was refused, if that is what ended a handshake. `file` says where the authorities came from.
pub fn refusal_of_certificate(error: &io::Error, file: &str) -> Option<String> {
    let rustls::Error::InvalidCertificate(error) = error.get_ref()?.downcast_ref()? else {
        return None;
    };
    Some(match error {
        CertificateError::Revoked => Refusal::Revoked.to_string(),
        CertificateError::Expired => "it has expired, or one of its authorities has".to_owned(),
        CertificateError::BadSignature => {
            "its signature is not that of the authority that it names, or its handshake's is not its own".to_owned()
        }
        CertificateError::UnknownIssuer => {
            format!(
                "no authority in {file} has signed it, or the certificates between were not sent"
            )
        }
        CertificateError::Other(other) => other.to_string(),
        other => other.to_string(),
    })
}
