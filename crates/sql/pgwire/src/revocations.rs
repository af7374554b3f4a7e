//! Checks clients' certificates against the lists of revoked ones.
//!
//! **Invariant.** A certificate that any list of its authority names is refused, whatever that list's date, number or place in
//! the file. Any other needs a list of its authority that has not expired. Lists expire within days, so their file is read
//! again whenever it has changed.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{DigitallySignedStruct, DistinguishedName, Error, SignatureScheme};
use tidepool_net::authorities::{Authorities, Link, Peer, Place};
use tidepool_net::certificate::{Authorship, Signature};
use webpki::{CertRevocationList, OwnedCertRevocationList};
use x509_cert::der::Decode;
use x509_cert::ext::pkix::name::DistributionPointName::FullName;
use x509_cert::ext::pkix::{CrlDistributionPoints, IssuingDistributionPoint, KeyUsage};

use crate::{SetupError, pem};

#[derive(Debug)]
pub struct ClientVerifier {
    pub authorities: Authorities,
    subjects: Vec<DistinguishedName>,
    file_of_lists: Option<PathBuf>,
    /// Those that expire last come first.
    current: Mutex<(Option<Edition>, Arc<[List]>)>,
}

/// Differs once a file has been written to or replaced.
#[derive(Debug, PartialEq, Eq)]
struct Edition {
    inode: u64,
    bytes: u64,
    changed_at: (i64, i64),
}

impl Edition {
    fn of(path: &Path) -> Option<Edition> {
        let file = std::fs::metadata(path).ok()?;
        let changed_at = (file.ctime(), file.ctime_nsec());
        Some(Edition { inode: file.ino(), bytes: file.len(), changed_at })
    }
}

#[derive(Debug)]
struct List {
    entries: CertRevocationList<'static>,
    signature: Signature,
    /// Since 1970.
    end: Duration,
    /// Set if it speaks only of some of its authority's certificates.
    scope: Option<IssuingDistributionPoint>,
}

impl List {
    fn new(encoded: &CertificateRevocationListDer<'_>) -> Result<List, webpki::Error> {
        let entries = CertRevocationList::from(OwnedCertRevocationList::from_der(encoded)?);
        let (signature, end) = Signature::of_list(encoded).ok_or(webpki::Error::BadDer)?;
        let scope = entries.issuing_distribution_point().map(IssuingDistributionPoint::from_der);
        let scope = scope.transpose().map_err(|_| webpki::Error::MalformedExtensions)?;
        Ok(List { entries, signature, end, scope })
    }

    fn has(&self, serial_number: &[u8]) -> bool {
        !matches!(self.entries.find_serial(serial_number), Ok(None))
    }

    /// Whether it would name the certificate, had its authority revoked that.
    fn covers(&self, link: &Link<'_>) -> bool {
        let Some(scope) = &self.scope else { return true };
        let is_for_others = match link.place {
            Place::Leaf => scope.only_contains_ca_certs,
            _ => scope.only_contains_user_certs,
        };
        let is_named = match link.certificate.extension::<CrlDistributionPoints>() {
            Ok(None) => true,
            Ok(Some(points)) => points.0.iter().any(|point| {
                let is_whole = point.crl_issuer.is_none() && point.reasons.is_none();
                match (&point.distribution_point, &scope.distribution_point) {
                    (Some(FullName(wanted)), Some(FullName(own))) => {
                        is_whole && wanted.iter().any(|it| own.contains(it))
                    }
                    _ => false,
                }
            }),
            Err(_) => false,
        };
        is_named && !is_for_others
    }
}

fn read_lists(path: &Path) -> Result<Arc<[List]>, SetupError> {
    let bytes = pem::read(path)?;
    let text = pem::text_of(&bytes);
    let lists = if pem::is_der(&bytes) {
        Some(vec![CertificateRevocationListDer::from(bytes)])
    } else {
        // A list in DER that was appended to others would be passed over.
        pem::sections(&text, "X509 CRL").filter(|_| !text.contains(|it| it < '\t'))
    };
    let Some(lists) = lists.filter(|it| !it.is_empty()) else {
        let cause = "it is neither whole PEM nor one list in DER".into();
        return Err(SetupError::Revocations { path: path.into(), cause });
    };
    let lists: Result<Vec<_>, _> = lists.iter().map(List::new).collect();
    let mut lists = lists
        .map_err(|cause| SetupError::Revocations { path: path.into(), cause: cause.to_string() })?;
    lists.sort_by_key(|it| Reverse(it.end));
    Ok(lists.into())
}

impl ClientVerifier {
    pub fn new(
        authorities: Authorities,
        file_of_lists: Option<PathBuf>,
    ) -> Result<ClientVerifier, SetupError> {
        let current = match &file_of_lists {
            Some(path) => (Edition::of(path), read_lists(path)?),
            None => Default::default(),
        };
        let subjects = authorities.subjects();
        Ok(ClientVerifier { authorities, subjects, file_of_lists, current: current.into() })
    }

    /// When the first authority is left without a valid list.
    pub fn first_expiry_of_lists(&self) -> Option<Duration> {
        let lists = self.lists();
        let by_issuer: HashMap<_, _> =
            lists.iter().rev().map(|it| (&it.signature.issuer, it.end)).collect();
        by_issuer.into_values().min()
    }

    /// A file that can't be used, as when it is half written, leaves the earlier lists in force until they expire.
    fn lists(&self) -> Arc<[List]> {
        let Some(path) = &self.file_of_lists else { return Arc::default() };
        let (edition, current) = (Edition::of(path), &mut *self.current.lock());
        if edition != current.0 {
            current.0 = edition;
            match read_lists(path) {
                Ok(lists) => {
                    current.1 = lists;
                    tracing::info!("read the lists of revoked certificates again");
                }
                Err(error) => tracing::error!(%error, "kept the earlier revoked certificates"),
            }
        }
        current.1.clone()
    }

    /// An authority with a new key keeps its name, so only its signature tells whose a list is.
    fn authorship(&self, list: &List, link: &Link<'_>) -> Authorship {
        let authorship = match link.signer {
            Some(signer) => signer.authorship_of(&list.signature),
            None if list.signature.may_share_signer(&link.certificate.signature) => {
                Authorship::Claimed
            }
            None => Authorship::Disproven,
        };
        match authorship {
            Authorship::Claimed if self.authorities.has_author_of(&list.signature) => {
                Authorship::Disproven
            }
            other => other,
        }
    }

    fn check(&self, link: &Link<'_>, lists: &[List], time: UnixTime) -> Result<(), webpki::Error> {
        let mut naming = lists.iter().filter(|it| it.has(&link.certificate.serial_number));
        if naming.any(|it| self.authorship(it, link) != Authorship::Disproven) {
            return Err(webpki::Error::CertRevoked);
        }
        let needs_list = !lists.is_empty() && link.place != Place::Top;
        let Some(signer) = link.signer.filter(|_| needs_list) else { return Ok(()) };
        // The operator has put an issuing authority in the file, so it is not shut out for its root's choice of algorithm.
        let vouches = |list: &&List| match self.authorship(list, link) {
            Authorship::Proven => true,
            Authorship::Claimed => link.place == Place::Issuing,
            Authorship::Disproven => false,
        };
        let latest = lists.iter().filter(|it| it.covers(link)).find(vouches);
        let end = latest.ok_or(webpki::Error::UnknownRevocationStatus)?.end;
        let next_update = UnixTime::since_unix_epoch(end);
        if time >= next_update {
            return Err(webpki::Error::CrlExpired { time, next_update });
        }
        let may_sign_lists = signer.names_itself_as_issuer()
            || signer.extension::<KeyUsage>()?.is_none_or(|it| it.crl_sign());
        may_sign_lists.then_some(()).ok_or(webpki::Error::IssuerNotCrlSigner)
    }
}

impl ClientCertVerifier for ClientVerifier {
    /// A client without a certificate is told so by the login, in words that it can show.
    fn client_auth_mandatory(&self) -> bool {
        false
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &self.subjects
    }

    fn verify_client_cert(
        &self,
        leaf: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        let lists = self.lists();
        let check = |link: Link<'_>| self.check(&link, &lists, now);
        self.authorities.verify(Peer::Client, leaf, intermediates, now, &check)?;
        Ok(ClientCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        leaf: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.authorities.verify_tls12_signature(message, leaf, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        leaf: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.authorities.verify_tls13_signature(message, leaf, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.authorities.supported_verify_schemes()
    }
}
