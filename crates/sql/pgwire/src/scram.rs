//! The server's side of SCRAM-SHA-256 (RFC 5802 and 7677), with channel binding over TLS.

use base64::Engine as _;
use base64::engine::general_purpose::STANDARD as BASE64;
use ring::{digest, hmac};
use tidepool_catalog::{Verifier, VerifierParts};
use tidepool_types::{Result, SqlError, sql_error};

const PLAIN: &str = "SCRAM-SHA-256";
const BOUND: &str = "SCRAM-SHA-256-PLUS";

/// What checks a password without revealing it, in the form that PostgreSQL stores.
pub fn scram_verifier(password: &str) -> String {
    Verifier::new(password, &crate::server::random_bytes::<16>()).0
}

/// For a user who has no password or doesn't exist. No proof matches it, and its salt is the same
/// at every try on every node, so that the exchange doesn't tell who exists.
pub fn decoy(user: &str, cluster_secret: &[u8]) -> VerifierParts {
    let salt = sign(cluster_secret, user.as_bytes()).as_ref()[..16].to_vec();
    VerifierParts { iterations: 4096, salt, stored_key: [0; 32], server_key: [0; 32] }
}

/// The mechanisms to offer, as a list of C strings. `binding` is the hash of our certificate.
pub fn mechanisms(binding: Option<&[u8]>) -> String {
    if binding.is_some() { format!("{BOUND}\0{PLAIN}\0\0") } else { format!("{PLAIN}\0\0") }
}

/// An exchange that awaits the client's proof.
pub struct Challenge {
    verifier: VerifierParts,
    /// What the client's last message must start with: its channel binding, and both nonces.
    expected: String,
    client_first: String,
    pub message: String,
}

impl Challenge {
    pub fn new(
        verifier: VerifierParts,
        mechanism: &str,
        first: &str,
        binding: Option<&[u8]>,
        nonce: &[u8],
    ) -> Result<Challenge> {
        let (flag, rest) = first.split_once(',').ok_or_else(malformed)?;
        let client_first = rest.strip_prefix(',').ok_or_else(malformed)?;
        let bound_to = match (mechanism, flag, binding) {
            (BOUND, "p=tls-server-end-point", Some(hash)) => hash,
            // "y" says that we seemed not to offer binding. If we did, someone removed the offer.
            (PLAIN, "n", _) | (PLAIN, "y", None) => &[],
            (PLAIN | BOUND, ..) => {
                return Err(sql_error!(
                    INVALID_AUTHORIZATION_SPECIFICATION,
                    "SCRAM channel binding negotiation error"
                ));
            }
            _ => {
                return Err(sql_error!(
                    PROTOCOL_VIOLATION,
                    "client selected an invalid SASL authentication mechanism"
                ));
            }
        };
        let mut attributes = client_first.split(',');
        attributes.next().filter(|name| name.starts_with("n=")).ok_or_else(malformed)?;
        let client_nonce = attributes.next().and_then(|it| it.strip_prefix("r="));
        let nonces = client_nonce.ok_or_else(malformed)?.to_owned() + &BASE64.encode(nonce);
        let channel = BASE64.encode([flag.as_bytes(), b",,", bound_to].concat());
        Ok(Challenge {
            expected: format!("c={channel},r={nonces},"),
            client_first: client_first.to_owned(),
            message: format!(
                "r={nonces},s={},i={}",
                BASE64.encode(&verifier.salt),
                verifier.iterations
            ),
            verifier,
        })
    }

    /// Our own proof if the client's is right, and `None` if it is wrong.
    pub fn check(self, last: &str) -> Result<Option<String>> {
        let (unproved, proof) = last.rsplit_once(",p=").ok_or_else(malformed)?;
        let proof = BASE64.decode(proof).ok().filter(|proof| proof.len() == 32);
        let proof = proof.filter(|_| last.starts_with(&self.expected)).ok_or_else(malformed)?;
        let transcript = format!("{},{},{unproved}", self.client_first, self.message);
        let VerifierParts { stored_key, server_key, .. } = &self.verifier;
        let mask = sign(stored_key, transcript.as_bytes());
        let client_key: Vec<u8> = proof.iter().zip(mask.as_ref()).map(|(a, b)| a ^ b).collect();
        let claimed = digest::digest(&digest::SHA256, &client_key);
        // Equal keys give equal signatures, and ring compares those in constant time.
        let claimed = hmac::Key::new(hmac::HMAC_SHA256, claimed.as_ref());
        let is_right = hmac::verify(&claimed, transcript.as_bytes(), mask.as_ref()).is_ok();
        Ok(is_right
            .then(|| format!("v={}", BASE64.encode(sign(server_key, transcript.as_bytes())))))
    }
}

fn sign(key: &[u8], message: &[u8]) -> hmac::Tag {
    hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), message)
}

fn malformed() -> SqlError {
    sql_error!(PROTOCOL_VIOLATION, "malformed SCRAM message")
}

#[cfg(test)]
mod tests {
    use postgres_protocol::authentication::sasl::{ChannelBinding, ScramSha256};

    use super::*;

    fn log_in(password: &str, client_sees: Option<&[u8]>, ours: Option<&[u8]>) -> Result<bool> {
        let (mechanism, binding) = match client_sees {
            Some(hash) => (BOUND, ChannelBinding::tls_server_end_point(hash.to_vec())),
            None => (PLAIN, ChannelBinding::unrequested()),
        };
        let mut client = ScramSha256::new(password.as_bytes(), binding);
        let verifier = Verifier(scram_verifier("right")).parts().unwrap();
        let first = str::from_utf8(client.message()).unwrap();
        let challenge = Challenge::new(verifier, mechanism, first, ours, b"nonce")?;
        client.update(challenge.message.as_bytes()).unwrap();
        let proof = challenge.check(str::from_utf8(client.message()).unwrap())?;
        Ok(proof.is_some_and(|proof| client.finish(proof.as_bytes()).is_ok()))
    }

    #[test]
    fn only_the_right_password_logs_in() {
        assert_eq!(log_in("right", None, None), Ok(true));
        assert_eq!(log_in("wrong", None, None), Ok(false));
    }

    #[test]
    fn a_man_in_the_middle_is_noticed() {
        assert_eq!(log_in("right", Some(b"ours"), Some(b"ours")), Ok(true));
        assert!(log_in("right", Some(b"another certificate"), Some(b"ours")).is_err());
        assert!(log_in("right", None, Some(b"an offer that was removed")).is_err());
    }
}
