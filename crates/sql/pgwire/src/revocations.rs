//! Checks clients' certificates against each authority's newest list of revoked ones.
//!
//! Lists expire within days, so their file is read again whenever it has changed.

use std::cmp::Reverse;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use rustls::client::danger::HandshakeSignatureValid;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{DigitallySignedStruct, DistinguishedName, Error, RootCertStore, SignatureScheme};
use x509_cert::crl::CertificateList;
use x509_cert::der::Decode;
use x509_cert::der::oid::db::rfc5280::ID_CE_CRL_NUMBER;
use x509_cert::ext::pkix::CrlNumber;

use crate::SetupError;
use crate::tls::read_all;

#[derive(Debug)]
pub struct ClientVerifier {
    authorities: Authorities,
    subjects: Vec<DistinguishedName>,
    current: Mutex<(Option<Edition>, Arc<dyn ClientCertVerifier>)>,
}

#[derive(Debug)]
pub struct Authorities {
    pub roots: Arc<RootCertStore>,
    pub lists: Option<PathBuf>,
    pub provider: Arc<CryptoProvider>,
}

/// Differs once a file has been written to or replaced.
#[derive(Debug, PartialEq, Eq)]
struct Edition {
    inode: u64,
    bytes: u64,
    changed_at: (i64, i64),
}

impl Authorities {
    fn edition(&self) -> Option<Edition> {
        let file = std::fs::metadata(self.lists.as_ref()?).ok()?;
        let changed_at = (file.ctime(), file.ctime_nsec());
        Some(Edition { inode: file.ino(), bytes: file.len(), changed_at })
    }

    fn verifier(&self) -> Result<Arc<dyn ClientCertVerifier>, SetupError> {
        let lists = self.lists.as_deref().map(newest_first).transpose()?;
        // A client without a certificate is told so by the login, in words that it can show.
        Ok(WebPkiClientVerifier::builder_with_provider(self.roots.clone(), self.provider.clone())
            .with_crls(lists.unwrap_or_default())
            .enforce_revocation_expiration()
            .allow_unauthenticated()
            .build()?)
    }
}

/// rustls consults only the first list that speaks for a certificate.
fn newest_first(path: &Path) -> Result<Vec<CertificateRevocationListDer<'static>>, SetupError> {
    let mut lists = Vec::new();
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    // Of two that are equally new, the later one in the file comes first.
    for bytes in read_all::<CertificateRevocationListDer>(path)?.into_iter().rev() {
        let list = CertificateList::from_der(&bytes)
            .map_err(|cause| SetupError::Revocations { path: path.into(), cause })?;
        lists.push((age(&list), list.tbs_cert_list.next_update, bytes));
    }
    lists.sort_by(|left, right| left.0.cmp(&right.0));
    if lists.iter().all(|(_, end, _)| end.is_some_and(|it| it.to_unix_duration() < now)) {
        tracing::warn!(file = %path.display(), "every list of revoked certificates has expired");
    }
    Ok(lists.into_iter().map(|(.., bytes)| bytes).collect())
}

/// Its time counts only seconds, so its number decides a tie.
fn age(list: &CertificateList) -> Reverse<(Duration, usize, Vec<u8>)> {
    let mut extensions = list.tbs_cert_list.crl_extensions.iter().flatten();
    let number = extensions.find(|it| it.extn_id == ID_CE_CRL_NUMBER);
    let number = number.and_then(|it| CrlNumber::from_der(it.extn_value.as_bytes()).ok());
    let digits = number.map(|it| it.0.as_bytes().to_vec()).unwrap_or_default();
    Reverse((list.tbs_cert_list.this_update.to_unix_duration(), digits.len(), digits))
}

impl ClientVerifier {
    pub fn new(authorities: Authorities) -> Result<ClientVerifier, SetupError> {
        let current = Mutex::new((authorities.edition(), authorities.verifier()?));
        Ok(ClientVerifier { subjects: authorities.roots.subjects(), authorities, current })
    }

    fn last(&self) -> Arc<dyn ClientCertVerifier> {
        self.current.lock().1.clone()
    }

    /// A file that can't be used, as when it is half written, leaves the earlier lists in force until they expire.
    fn refresh(&self) {
        let (edition, current) = (self.authorities.edition(), &mut *self.current.lock());
        if edition != current.0 {
            current.0 = edition;
            match self.authorities.verifier() {
                Ok(verifier) => {
                    current.1 = verifier;
                    tracing::info!("read the lists of revoked certificates again");
                }
                Err(error) => tracing::error!(%error, "kept the earlier revoked certificates"),
            }
        }
    }
}

impl ClientCertVerifier for ClientVerifier {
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
        self.refresh();
        self.last().verify_client_cert(leaf, intermediates, now)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        leaf: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.last().verify_tls12_signature(message, leaf, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        leaf: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.last().verify_tls13_signature(message, leaf, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.last().supported_verify_schemes()
    }
}
