//! Reads certificates and keys as authorities hand them out and editors save them.

use std::path::Path;

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use x509_cert::Certificate;
use x509_cert::der::Decode;

use crate::SetupError;
use crate::der::{der_element, der_elements};

const PKCS12_VERSION: &[u8] = &[3];

/// Whether it is one whole sequence in DER.
pub fn is_der(bytes: &[u8]) -> bool {
    bytes.first() == Some(&0x30) && der_element(bytes).is_some_and(|it| it.1.is_empty())
}

pub fn read(path: &Path) -> Result<Vec<u8>, SetupError> {
    std::fs::read(path).map_err(|error| unreadable(path, error))
}

/// The reader of PEM passes over a section unless its marks stand alone on their lines.
pub fn text_of(bytes: &[u8]) -> String {
    let text = encoding_rs::UTF_8.decode(bytes).0.replace("-----BEGIN", "\n-----BEGIN");
    text.split(['\r', '\n']).flat_map(|line| [line.trim(), "\n"]).collect()
}

/// No part of the file is passed over.
pub fn sections<Item: PemObject>(text: &str, label: &str) -> Option<Vec<Item>> {
    let items: Vec<_> = Item::pem_slice_iter(text.as_bytes()).collect::<Result<_, _>>().ok()?;
    let marks = ["BEGIN", "END"].map(|it| text.matches(&format!("{it} {label}-")).count());
    (marks == [items.len(); 2]).then_some(items)
}

/// There is at least one.
pub fn certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, SetupError> {
    let bytes = read(path)?;
    let text = text_of(&bytes);
    let cause = match sections(&text, "CERTIFICATE") {
        _ if Certificate::from_der(&bytes).is_ok() => return Ok(vec![bytes.into()]),
        _ if is_der(&bytes) || text.contains("BEGIN PKCS7") => {
            "it is no certificate in PEM or DER; convert a bundle with `openssl pkcs12 -nokeys` or `openssl pkcs7 -print_certs`"
        }
        _ if text.contains("BEGIN TRUSTED CERTIFICATE") => {
            "it has OpenSSL's own trust settings; write it again with `openssl x509`"
        }
        Some(all) if !all.is_empty() => return Ok(all),
        Some(_) if text.contains("CERTIFICATE REQUEST") => {
            "it is a request that is yet to be signed"
        }
        Some(_) => "it has no certificate, which begins with -----BEGIN CERTIFICATE-----",
        None => "a certificate in it is cut short or damaged",
    };
    Err(unreadable(path, cause))
}

pub fn private_key(path: &Path) -> Result<PrivateKeyDer<'static>, SetupError> {
    let bytes = read(path)?;
    let text = text_of(&bytes);
    let key = if is_der(&bytes) {
        let is_bundle = der_elements(&bytes).flat_map(der_elements).next() == Some(PKCS12_VERSION);
        let key = PrivateKeyDer::try_from(bytes).ok().filter(|_| !is_bundle);
        key.ok_or("it is no plain key in PEM or DER; convert a bundle with `openssl pkcs12 -nocerts -nodes`")
    } else if text.contains("ENCRYPTED") {
        Err("the key has a passphrase; write it again without one, with `openssl pkey`")
    } else {
        PrivateKeyDer::from_pem_slice(text.as_bytes())
            .map_err(|_| "it has no whole private key in PEM")
    };
    key.map_err(|cause| unreadable(path, cause))
}

pub fn unreadable(path: &Path, cause: impl ToString) -> SetupError {
    SetupError::Unreadable { path: path.into(), cause: cause.to_string() }
}
