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

use parking_lot::Mutex;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{DigitallySignedStruct, DistinguishedName, Error, SignatureScheme};
use tidepool_net::authorities::{Authorities, Peer, certificate_error};
use webpki::{
    CertRevocationList, ExpirationPolicy, OwnedCertRevocationList, RevocationOptionsBuilder,
    UnknownStatusPolicy,
};
use x509_cert::der::asn1::GeneralizedTime;
use x509_cert::der::{AnyRef, Encode, Tag};

use crate::tls::{der_element, der_elements};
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
    /// As digits, from the century on.
    end: Vec<u8>,
}

impl List {
    fn new(encoded: &CertificateRevocationListDer<'_>) -> Result<List, webpki::Error> {
        // A version, an algorithm, the issuer, and two times.
        let end = match signed_fields(encoded).nth(4).unwrap_or_default() {
            short if short.len() == "YYMMDDhhmmssZ".len() => [b"20", short].concat(),
            long => long.to_vec(),
        };
        Ok(List { entries: OwnedCertRevocationList::from_der(encoded)?.into(), end })
    }

    fn has(&self, serial_number: &[u8]) -> bool {
        !matches!(self.entries.find_serial(serial_number), Ok(None))
    }

    fn may_name(&self, certificate: &[u8]) -> bool {
        signed_fields(certificate).nth(1).is_some_and(|it| self.has(it))
    }
}

/// Of a certificate or a list.
fn signed_fields(encoded: &[u8]) -> impl Iterator<Item = &[u8]> {
    let signed = der_element(encoded).and_then(|whole| der_element(whole.0));
    der_elements(signed.unwrap_or_default().0)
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
    lists.sort_by(|left, right| right.end.cmp(&left.end));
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
            lists.iter().rev().map(|it| (it.entries.issuer(), &it.end)).collect();
        let end = AnyRef::new(Tag::GeneralizedTime, by_issuer.values().min()?).ok()?;
        Some(end.decode_as::<GeneralizedTime>().ok()?.to_unix_duration())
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

    fn verify(
        &self,
        leaf: &CertificateDer<'_>,
        shown: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<(), webpki::Error> {
        use webpki::Error::{CertRevoked, InvalidCrlSignatureForPublicKey};
        let lists = self.lists();
        // webpki consults only the first list that has the name of a certificate's authority.
        let ask = |order: &[&CertRevocationList<'_>], unknown, expiration| {
            let options = RevocationOptionsBuilder::new(order).ok();
            let options =
                options.map(|it| it.with_status_policy(unknown).with_expiration_policy(expiration));
            self.authorities.verify(Peer::Client, leaf, shown, now, options.map(|it| it.build()))
        };
        let led_by = |first: Option<&List>| {
            let order = Vec::from_iter(first.into_iter().chain(&*lists).map(|it| &it.entries));
            ask(&order, UnknownStatusPolicy::Deny, ExpirationPolicy::Enforce)
        };
        let only = |lists: &[&CertRevocationList<'_>]| {
            ask(lists, UnknownStatusPolicy::Allow, ExpirationPolicy::Ignore)
        };
        let root = match led_by(None) {
            // An authority with a new key keeps its name, so the first list may be the other key's.
            Err(
                error @ (InvalidCrlSignatureForPublicKey
                | webpki::Error::InvalidSignatureForPublicKey),
            ) => {
                // A stranger must not cost that much.
                only(&[])?;
                let mut verdicts = lists.iter().map(|it| led_by(Some(it)));
                verdicts.find(|it| matches!(it, Ok(_) | Err(CertRevoked))).unwrap_or(Err(error))?
            }
            verdict => verdict?,
        };
        // The key that signed a root may be missing from the file, so that list is taken at its word.
        let signer = root.fields.issuer.to_der().map_err(|_| webpki::Error::BadDer)?;
        let revokes_root = |list: &List| {
            der_element(&signer).is_some_and(|it| it.0 == list.entries.issuer())
                && list.has(root.fields.serial_number.as_bytes())
        };
        let intermediates = self.authorities.intermediates(shown);
        let revokes = |list: &List| {
            intermediates.iter().chain([leaf]).any(|it| list.may_name(it))
                && matches!(only(&[&list.entries]), Err(CertRevoked))
        };
        if lists.iter().any(|it| revokes_root(it) || revokes(it)) {
            Err(CertRevoked)
        } else {
            Ok(())
        }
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
        self.verify(leaf, intermediates, now).map_err(certificate_error)?;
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
