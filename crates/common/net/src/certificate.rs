//! Reads what a chain's checks need of a certificate or a revocation list.
//!
//! Authorities in use stray from RFC 5280, and OpenSSL takes them. So a field that no check needs is not decoded.

use std::time::Duration;

use rustls::crypto::{self, WebPkiSupportedAlgorithms};
use webpki::Error;
use x509_cert::der::oid::AssociatedOid;
use x509_cert::der::{Decode, Encode};
use x509_cert::ext::pkix::name::GeneralName::{DnsName, IpAddress};
use x509_cert::ext::pkix::{
    AuthorityKeyIdentifier, BasicConstraints, NameConstraints, SubjectKeyIdentifier,
};
use x509_cert::time::Time;

/// Equal where OpenSSL finds names equal: whatever their types of string, their case and their spacing.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Name(Vec<(Vec<u8>, String)>);

/// Of a certificate or a list.
#[derive(Clone, Debug)]
pub struct Signature {
    pub issuer: Name,
    key_identifier: Option<Vec<u8>>,
    message: Vec<u8>,
    algorithm: Vec<u8>,
    value: Vec<u8>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Authorship {
    Proven,
    /// Names and keys' identifiers agree, but the algorithm is not one that can be checked here.
    Claimed,
    Disproven,
}

#[derive(Clone, Debug)]
pub struct Certificate {
    pub serial_number: Vec<u8>,
    pub subject: Name,
    /// Since 1970.
    pub not_before: Duration,
    pub not_after: Duration,
    pub signature: Signature,
    key_algorithm: Vec<u8>,
    key: Vec<u8>,
    extensions: Vec<u8>,
}

pub struct Constraints {
    pub is_authority: bool,
    /// How many authorities may stand below it.
    pub most_below: Option<usize>,
}

const BOOLEAN: u8 = 0x01;
const INTEGER: u8 = 0x02;
const UTF8_STRING: u8 = 0x0c;
const UNIVERSAL_STRING: u8 = 0x1c;
const BMP_STRING: u8 = 0x1e;
const VERSION: u8 = 0xa0;
const EXTENSIONS_OF_LIST: u8 = 0xa0;
const EXTENSIONS_OF_CERTIFICATE: u8 = 0xa3;

#[allow(deprecated, reason = "it lacks post-quantum algorithms, but builds without CMake")]
pub(crate) fn algorithms() -> WebPkiSupportedAlgorithms {
    crypto::ring::default_provider().signature_verification_algorithms
}

impl Name {
    fn new(encoded: &[u8]) -> Name {
        let attribute = |encoded| {
            let (kind, value) = der_element(encoded)?;
            let bytes = der_element(value)?.0;
            let of_width = |width| {
                let characters = bytes.chunks(width).map(|it| char::from_u32(number(it) as u32));
                characters.map(|it| it.unwrap_or(char::REPLACEMENT_CHARACTER)).collect()
            };
            let text: String = match value[0] {
                UTF8_STRING => String::from_utf8_lossy(bytes).into_owned(),
                UNIVERSAL_STRING => of_width(4),
                BMP_STRING => of_width(2),
                _ => of_width(1),
            };
            let words = Vec::from_iter(text.split_ascii_whitespace());
            Some((kind.to_vec(), words.join(" ").to_ascii_lowercase()))
        };
        Name(der_elements(encoded).flat_map(der_elements).filter_map(attribute).collect())
    }
}

impl Signature {
    /// With the time of the next list, since 1970.
    pub fn of_list(encoded: &[u8]) -> Option<(Signature, Duration)> {
        let mut fields = signed_fields(encoded);
        // A version and an algorithm come first, and the list's own time follows the issuer.
        let (issuer, end) = (fields.nth(2)?, fields.nth(1)?);
        let extensions = extensions_among(fields, EXTENSIONS_OF_LIST);
        Some((Signature::new(encoded, issuer, extensions)?, time(end)))
    }

    fn new(encoded: &[u8], issuer: &[u8], extensions: &[u8]) -> Option<Signature> {
        let mut parts = whole_elements(contents(encoded));
        let signer = decode::<AuthorityKeyIdentifier>(extensions).ok().flatten();
        Some(Signature {
            issuer: Name::new(contents(issuer)),
            key_identifier: signer.and_then(|it| Some(it.key_identifier?.into_bytes())),
            message: parts.next()?.to_vec(),
            algorithm: contents(parts.next()?).to_vec(),
            value: bits(parts.next()?)?,
        })
    }

    /// By what both say of themselves.
    pub fn may_share_signer(&self, other: &Signature) -> bool {
        self.may_be_by(&other.issuer, other.key_identifier.as_deref())
    }

    fn may_be_by(&self, name: &Name, key_identifier: Option<&[u8]>) -> bool {
        let keys = self.key_identifier.as_deref().zip(key_identifier);
        self.issuer == *name && keys.is_none_or(|(own, other)| own == other)
    }
}

impl Certificate {
    pub fn new(encoded: &[u8]) -> Result<Certificate, Error> {
        Certificate::read(encoded).ok_or(Error::BadDer)
    }

    fn read(encoded: &[u8]) -> Option<Certificate> {
        let mut fields = signed_fields(encoded).skip_while(|it| it[0] == VERSION);
        let (serial_number, _algorithm, issuer) = (fields.next()?, fields.next()?, fields.next()?);
        let mut dates = whole_elements(contents(fields.next()?)).map(time);
        let subject = Name::new(contents(fields.next()?));
        let mut key = whole_elements(contents(fields.next()?));
        let extensions = extensions_among(fields, EXTENSIONS_OF_CERTIFICATE);
        Some(Certificate {
            serial_number: contents(serial_number).to_vec(),
            subject,
            not_before: dates.next()?,
            not_after: dates.next()?,
            signature: Signature::new(encoded, issuer, extensions)?,
            key_algorithm: contents(key.next()?).to_vec(),
            key: bits(key.next()?)?,
            extensions: extensions.to_vec(),
        })
    }

    /// Its constraints of DNS names and addresses, as an anchor has them. webpki takes any other kind for a violation.
    pub(crate) fn constraints_of_hosts(&self) -> Result<Option<Vec<u8>>, Error> {
        let Some(mut all) = self.extension::<NameConstraints>()? else { return Ok(None) };
        for subtrees in [&mut all.permitted_subtrees, &mut all.excluded_subtrees] {
            if let Some(subtrees) = subtrees {
                subtrees.retain(|it| matches!(it.base, DnsName(_) | IpAddress(_)));
            }
            subtrees.take_if(|it| it.is_empty());
        }
        Ok(Some(contents(&all.to_der().map_err(|_| Error::BadDer)?).to_vec()))
    }

    pub fn extension<'a, T: Decode<'a> + AssociatedOid>(&'a self) -> Result<Option<T>, Error> {
        decode(&self.extensions)
    }

    pub(crate) fn has_extensions(&self) -> bool {
        !self.extensions.is_empty()
    }

    /// x509-cert takes no length of a path above 255, and Java's keytool writes 2147483647 for "any".
    pub(crate) fn constraints(&self) -> Option<Constraints> {
        let fields = contents(value_of::<BasicConstraints>(&self.extensions)?);
        let field = |tag| whole_elements(fields).find(|it| it[0] == tag).map(contents).map(number);
        Some(Constraints {
            is_authority: field(BOOLEAN).is_some_and(|it| it != 0),
            most_below: field(INTEGER),
        })
    }

    /// A root does, and so does an authority's new key that its old one has signed.
    pub fn names_itself_as_issuer(&self) -> bool {
        self.subject == self.signature.issuer
    }

    pub fn authorship_of(&self, signature: &Signature) -> Authorship {
        if self.subject != signature.issuer {
            return Authorship::Disproven;
        }
        let known = algorithms().all.iter();
        let for_key = known.clone().filter(|it| *it.public_key_alg_id() == *self.key_algorithm);
        let for_signature = known.filter(|it| *it.signature_alg_id() == *signature.algorithm);
        let Signature { message, value, .. } = signature;
        if for_key.count() > 0 && for_signature.clone().count() > 0 {
            let mut fitting =
                for_signature.filter(|it| *it.public_key_alg_id() == *self.key_algorithm);
            let holds = fitting.any(|it| it.verify_signature(&self.key, message, value).is_ok());
            return if holds { Authorship::Proven } else { Authorship::Disproven };
        }
        let own = self.extension::<SubjectKeyIdentifier>().ok().flatten();
        if signature.may_be_by(&self.subject, own.as_ref().map(|it| it.0.as_bytes())) {
            Authorship::Claimed
        } else {
            Authorship::Disproven
        }
    }
}

fn signed_fields(encoded: &[u8]) -> impl Iterator<Item = &[u8]> {
    whole_elements(contents(contents(encoded)))
}

fn extensions_among<'a>(mut fields: impl Iterator<Item = &'a [u8]>, tag: u8) -> &'a [u8] {
    contents(contents(fields.find(|it| it[0] == tag).unwrap_or_default()))
}

fn value_of<T: AssociatedOid>(extensions: &[u8]) -> Option<&[u8]> {
    let is_wanted = |extension: &&[u8]| contents(extension) == T::OID.as_bytes();
    der_elements(der_elements(extensions).find(is_wanted)?).last()
}

fn decode<'a, T: Decode<'a> + AssociatedOid>(extensions: &'a [u8]) -> Result<Option<T>, Error> {
    value_of::<T>(extensions).map(T::from_der).transpose().map_err(|_| Error::BadDer)
}

/// An earlier time than 1970, or one that is malformed, counts as long past.
fn time(element: &[u8]) -> Duration {
    Time::from_der(element).map(Time::to_unix_duration).unwrap_or_default()
}

/// Without the count of unused ones, which comes first.
fn bits(element: &[u8]) -> Option<Vec<u8>> {
    Some(contents(element).get(1..)?.to_vec())
}

fn number(digits: &[u8]) -> usize {
    digits.iter().fold(0, |number, &digit| number.saturating_mul(256) | usize::from(digit))
}

fn contents(element: &[u8]) -> &[u8] {
    der_element(element).unwrap_or_default().0
}

/// Each begins with its tag.
fn whole_elements(mut input: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let element;
        (element, input) = input.split_at(input.len() - der_element(input)?.1.len());
        Some(element)
    })
}

/// The contents of each.
pub fn der_elements(input: &[u8]) -> impl Iterator<Item = &[u8]> {
    whole_elements(input).map(contents)
}

/// The contents of the first element, and what follows it.
pub fn der_element(input: &[u8]) -> Option<(&[u8], &[u8])> {
    let (&[_tag, first], rest) = input.split_first_chunk()?;
    if first < 0x80 {
        return rest.split_at_checked(first.into());
    }
    let (digits, rest) = rest.split_at_checked(usize::from(first & 0x7f))?;
    rest.split_at_checked(number(digits))
}
