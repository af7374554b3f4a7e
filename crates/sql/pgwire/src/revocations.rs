//! Checks clients' certificates against the lists of revoked ones.
//!
//! **Invariant.** A certificate that any list of its authority names is refused, whatever that list's date, number or place in
//! the file. Any other needs a list of its authority that has not expired. Lists expire within days, so their file is read
//! again whenever it has changed.

use std::collections::{HashMap, HashSet};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustls::client::danger::HandshakeSignatureValid;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{ClientCertVerifierBuilder, VerifierBuilderError, WebPkiClientVerifier};
use rustls::{
    CertificateError, DigitallySignedStruct, DistinguishedName, Error, RootCertStore,
    SignatureScheme,
};
use x509_cert::der::asn1::GeneralizedTime;
use x509_cert::der::{AnyRef, Tag};

use crate::tls::{der_element, der_elements};
use crate::{SetupError, pem};

const REVOKED: Error = Error::InvalidCertificate(CertificateError::Revoked);

#[derive(Debug)]
pub struct ClientVerifier {
    pub authorities: Authorities,
    subjects: Vec<DistinguishedName>,
    current: Mutex<(Option<Edition>, Arc<Lists>)>,
}

#[derive(Debug)]
pub struct Authorities {
    pub roots: Arc<RootCertStore>,
    pub first_expiry: Option<Duration>,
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

#[derive(Debug)]
struct Lists {
    /// Those that expire last come first.
    all: Vec<List>,
    /// rustls consults only the first list that has the name of a certificate's authority.
    verifier: Arc<dyn ClientCertVerifier>,
}

/// What is read here only chooses the lists that rustls is asked about.
#[derive(Debug)]
struct List {
    encoded: CertificateRevocationListDer<'static>,
    /// As digits, from the century on.
    end: Vec<u8>,
    serial_numbers: HashSet<Vec<u8>>,
}

impl List {
    fn new(encoded: CertificateRevocationListDer<'static>) -> List {
        // A version, an algorithm, the issuer, two times, and the entries if there are any.
        let mut fields = signed_fields(&encoded).skip(4);
        let end = match fields.next().unwrap_or_default() {
            short if short.len() == "YYMMDDhhmmssZ".len() => [b"20", short].concat(),
            long => long.to_vec(),
        };
        let entries = der_elements(fields.next().unwrap_or_default());
        let serial_numbers = entries.filter_map(der_element).map(|it| it.0.to_vec()).collect();
        drop(fields);
        List { encoded, end, serial_numbers }
    }

    fn may_name(&self, certificate: &[u8]) -> bool {
        signed_fields(certificate).nth(1).is_some_and(|it| self.serial_numbers.contains(it))
    }
}

/// Of a certificate or a list.
fn signed_fields(encoded: &[u8]) -> impl Iterator<Item = &[u8]> {
    let signed = der_element(encoded).and_then(|whole| der_element(whole.0));
    der_elements(signed.unwrap_or_default().0)
}

fn read_lists(path: &Path) -> Result<Vec<List>, SetupError> {
    let bytes = pem::read(path)?;
    let text = pem::text_of(&bytes);
    let lists = if pem::is_der(&bytes) {
        Some(vec![bytes.into()])
    } else {
        // A list in DER that was appended to others would be passed over.
        pem::sections(&text, "X509 CRL").filter(|_| !text.contains(|it| it < '\t'))
    };
    let Some(lists) = lists.filter(|it| !it.is_empty()) else {
        let cause = "it is neither whole PEM nor one list in DER".into();
        return Err(SetupError::Revocations { path: path.into(), cause });
    };
    let mut lists = Vec::from_iter(lists.into_iter().map(List::new));
    lists.sort_by(|left, right| right.end.cmp(&left.end));
    Ok(lists)
}

impl Authorities {
    fn edition(&self) -> Option<Edition> {
        let file = std::fs::metadata(self.lists.as_ref()?).ok()?;
        let changed_at = (file.ctime(), file.ctime_nsec());
        Some(Edition { inode: file.ino(), bytes: file.len(), changed_at })
    }

    fn going_by<'a>(&self, lists: impl IntoIterator<Item = &'a List>) -> ClientCertVerifierBuilder {
        WebPkiClientVerifier::builder_with_provider(self.roots.clone(), self.provider.clone())
            .with_crls(lists.into_iter().map(|it| it.encoded.clone()))
    }

    fn read(&self) -> Result<Arc<Lists>, SetupError> {
        let all = self.lists.as_deref().map(read_lists).transpose()?.unwrap_or_default();
        match (self.going_by(&all).enforce_revocation_expiration().build(), &self.lists) {
            (Err(VerifierBuilderError::InvalidCrl(cause)), Some(path)) => {
                Err(SetupError::Revocations { path: path.clone(), cause: format!("{cause:?}") })
            }
            (verifier, _) => Ok(Arc::new(Lists { all, verifier: verifier? })),
        }
    }

    fn verify(
        &self,
        lists: &Lists,
        leaf: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        let ask = |builder: ClientCertVerifierBuilder| {
            builder.build().expect("it has taken these lists before").verify_client_cert(
                leaf,
                intermediates,
                now,
            )
        };
        let verified = match lists.verifier.verify_client_cert(leaf, intermediates, now) {
            // An authority with a new key keeps its name, so the first list may be the other key's.
            Err(
                error @ (Error::InvalidCertRevocationList(_)
                | Error::InvalidCertificate(CertificateError::BadSignature)),
            ) => {
                // A stranger must not cost that much.
                ask(self.going_by([]))?;
                let led_by = |first| self.going_by(std::iter::once(first).chain(&lists.all));
                let mut verdicts =
                    lists.all.iter().map(|it| ask(led_by(it).enforce_revocation_expiration()));
                verdicts
                    .find(|it| it.as_ref().err().is_none_or(|it| *it == REVOKED))
                    .unwrap_or(Err(error))?
            }
            verdict => verdict?,
        };
        let revokes = |list: &List| {
            intermediates.iter().chain([leaf]).any(|it| list.may_name(it))
                && ask(self.going_by([list]).allow_unknown_revocation_status()).err()
                    == Some(REVOKED)
        };
        if lists.all.iter().any(revokes) { Err(REVOKED) } else { Ok(verified) }
    }
}

impl ClientVerifier {
    pub fn new(authorities: Authorities) -> Result<ClientVerifier, SetupError> {
        let current = Mutex::new((authorities.edition(), authorities.read()?));
        Ok(ClientVerifier { subjects: authorities.roots.subjects(), authorities, current })
    }

    fn last(&self) -> Arc<Lists> {
        self.current.lock().1.clone()
    }

    /// When the first authority is left without a valid list.
    pub fn first_expiry_of_lists(&self) -> Option<Duration> {
        self.refresh();
        let lists = self.last();
        let latest_last = lists.all.iter().rev();
        let by_issuer: HashMap<_, _> =
            latest_last.map(|it| (signed_fields(&it.encoded).nth(2), &it.end)).collect();
        let end = AnyRef::new(Tag::GeneralizedTime, by_issuer.values().min()?).ok()?;
        Some(end.decode_as::<GeneralizedTime>().ok()?.to_unix_duration())
    }

    /// A file that can't be used, as when it is half written, leaves the earlier lists in force until they expire.
    fn refresh(&self) {
        let (edition, current) = (self.authorities.edition(), &mut *self.current.lock());
        if edition != current.0 {
            current.0 = edition;
            match self.authorities.read() {
                Ok(lists) => {
                    current.1 = lists;
                    tracing::info!("read the lists of revoked certificates again");
                }
                Err(error) => tracing::error!(%error, "kept the earlier revoked certificates"),
            }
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
        self.refresh();
        self.authorities.verify(&self.last(), leaf, intermediates, now)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        leaf: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.last().verifier.verify_tls12_signature(message, leaf, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        leaf: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.last().verifier.verify_tls13_signature(message, leaf, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.last().verifier.supported_verify_schemes()
    }
}
