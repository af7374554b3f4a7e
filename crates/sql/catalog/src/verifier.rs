//! What checks a password without holding it: SCRAM-SHA-256's salted keys (RFC 5802).

use std::fmt;
use std::num::NonZeroU32;

use base64::Engine as _;
use base64::engine::general_purpose::STANDARD;
use ring::{digest, hmac, pbkdf2};
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;

const PREFIX: &str = "SCRAM-SHA-256$";
const ITERATIONS: NonZeroU32 = NonZeroU32::new(4096).unwrap();

/// In PostgreSQL's form: `SCRAM-SHA-256$iterations:salt$stored key:server key`.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Verifier(pub String);

pub struct VerifierParts {
    pub iterations: u32,
    pub salt: Vec<u8>,
    pub stored_key: [u8; 32],
    pub server_key: [u8; 32],
}

impl Verifier {
    pub fn new(password: &str, salt: &[u8]) -> Verifier {
        Verifier::derive(password, salt, ITERATIONS)
    }

    /// For a login that has the password itself. A client may store any count of iterations, and
    /// one that would take seconds here is refused.
    pub fn accepts(&self, password: &str) -> bool {
        let Some(VerifierParts { iterations: count @ 1..=1_000_000, salt, stored_key, .. }) =
            self.parts()
        else {
            return false;
        };
        let derived = Verifier::derive(password, &salt, count.try_into().expect("it is not zero"));
        derived.parts().is_some_and(|parts| parts.stored_key.ct_eq(&stored_key).into())
    }

    fn derive(password: &str, salt: &[u8], iterations: NonZeroU32) -> Verifier {
        // As in PostgreSQL, a password that can't be normalised is used as it is.
        let password = stringprep::saslprep(password).unwrap_or(password.into());
        let mut salted = [0; 32];
        pbkdf2::derive(
            pbkdf2::PBKDF2_HMAC_SHA256,
            iterations,
            salt,
            password.as_bytes(),
            &mut salted,
        );
        let key = hmac::Key::new(hmac::HMAC_SHA256, &salted);
        let stored_key = digest::digest(&digest::SHA256, hmac::sign(&key, b"Client Key").as_ref());
        let server_key = hmac::sign(&key, b"Server Key");
        let (salt, stored_key, server_key) =
            (STANDARD.encode(salt), STANDARD.encode(stored_key), STANDARD.encode(server_key));
        Verifier(format!("{PREFIX}{iterations}:{salt}${stored_key}:{server_key}"))
    }

    /// From what follows PASSWORD, which psql's `\password` and dumps have already hashed.
    pub fn from_client(text: &str, salt: &[u8]) -> Verifier {
        let hashed = Verifier(text.to_owned());
        if hashed.parts().is_some() { hashed } else { Verifier::new(text, salt) }
    }

    pub fn parts(&self) -> Option<VerifierParts> {
        let (salting, keys) = self.0.strip_prefix(PREFIX)?.split_once('$')?;
        let ((iterations, salt), (stored_key, server_key)) =
            (salting.split_once(':')?, keys.split_once(':')?);
        let key = |text| STANDARD.decode(text).ok()?.try_into().ok();
        Some(VerifierParts {
            iterations: iterations.parse().ok()?,
            salt: STANDARD.decode(salt).ok()?,
            stored_key: key(stored_key)?,
            server_key: key(server_key)?,
        })
    }
}

impl fmt::Debug for Verifier {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Verifier(..)")
    }
}
