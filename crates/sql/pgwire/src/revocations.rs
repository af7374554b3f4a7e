//! Checks clients' certificates against the lists of revoked ones.
//!
//! **Invariant.** A certificate that any list of its authority names is refused, whatever that list's date, number or place in
//! the file. Any other needs a list of its authority that has not expired. Lists expire within days, so their file is read
//! again whenever it has changed.

use std::collections::HashMap;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use openssl::x509::X509Crl;
use parking_lot::Mutex;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{DigitallySignedStruct, DistinguishedName, Error, SignatureScheme};
use tidepool_net::authorities::{Authorities, since_1970};

use crate::{SetupError, pem};

pub struct ClientVerifier {
    pub authorities: Authorities,
    subjects: Vec<DistinguishedName>,
    file_of_lists: Option<PathBuf>,
    current: Mutex<(Option<Edition>, Arc<[X509Crl]>)>,
}

impl std::fmt::Debug for ClientVerifier {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("ClientVerifier").finish_non_exhaustive()
    }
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

fn read_lists(path: &Path) -> Result<Arc<[X509Crl]>, SetupError> {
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
    let lists: Result<_, _> = lists.iter().map(|it| X509Crl::from_der(it)).collect();
    lists.map_err(|cause| SetupError::Revocations { path: path.into(), cause: cause.to_string() })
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
        let mut by_issuer = HashMap::new();
        for list in self.lists().iter() {
            let end = by_issuer.entry(list.issuer_name().to_der().ok()).or_default();
            *end = list.next_update().map_or(Duration::MAX, since_1970).max(*end);
        }
        by_issuer.into_values().filter(|it| *it < Duration::MAX).min()
    }

    /// A file that can't be used, as when it is half written, leaves the earlier lists in force until they expire.
    fn lists(&self) -> Arc<[X509Crl]> {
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
        self.authorities.verify_client(leaf, intermediates, &self.lists(), now)?;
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
