//! A connection's TLS, in the words of `pg_stat_ssl`.

use rustls::{ProtocolVersion, ServerConnection};
use tidepool_session::{ClientCertificate, Encryption};
use x509_cert::Certificate;
use x509_cert::der::Decode;
use x509_cert::name::Name;

/// `None` until the handshake has ended.
pub fn describe(connection: &ServerConnection) -> Option<Encryption> {
    let suite = connection.negotiated_cipher_suite()?.suite().as_str()?;
    let (version, cipher) = match connection.protocol_version()? {
        ProtocolVersion::TLSv1_3 => ("TLSv1.3", suite.replace("TLS13_", "TLS_")),
        _ => {
            let shorter =
                [("TLS_", ""), ("WITH_", ""), ("AES_", "AES"), ("1305_SHA256", "1305"), ("_", "-")];
            (
                "TLSv1.2",
                shorter.iter().fold(suite.to_owned(), |name, (from, to)| name.replace(from, to)),
            )
        }
    };
    let shown =
        connection.peer_certificates().and_then(|chain| Certificate::from_der(chain.first()?).ok());
    let certificate = shown.map(|it| it.tbs_certificate).map(|it| ClientCertificate {
        subject: with_slashes(&it.subject),
        issuer: with_slashes(&it.issuer),
        serial_number: num_bigint::BigInt::from_signed_bytes_be(it.serial_number.as_bytes())
            .to_string(),
        expiry: it.validity.not_after.to_unix_duration(),
    });
    let bits = if suite.contains("AES_128") { 128 } else { 256 };
    Some(Encryption { version: version.to_owned(), cipher, bits, certificate })
}

fn with_slashes(name: &Name) -> String {
    name.0.iter().flat_map(|it| it.0.iter()).map(|it| format!("/{it}")).collect()
}
