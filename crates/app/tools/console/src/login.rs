//! Tokens, which open only the read-only console, on any process of the cluster, until they expire.
//!
//! A role gets one for its password, which is good only while that password would still be. A holder of the cluster's secret can make one directly, which
//! works even while the cluster is down.

use std::time::{Duration, SystemTime};

use subtle::ConstantTimeEq;
use tidepool_net::{Key, Secret};

/// The role that a token was given to, and a mark of the password that it had.
pub(crate) struct Holder {
    pub user: String,
    mark: String,
}

impl Holder {
    pub fn new(secret: &Secret, user: &str, verifier: &str) -> Holder {
        Holder { user: user.to_owned(), mark: mark(&secret.key(), verifier) }
    }

    pub fn still_has(&self, secret: &Secret, verifier: &str) -> bool {
        secret.keys().iter().any(|key| mark(key, verifier) == self.mark)
    }
}

fn mark(key: &Key, verifier: &str) -> String {
    hex::encode(&key.derive("console password", verifier.as_bytes())[..8])
}

/// A token that belongs to no role.
pub fn token(secret: &Secret, life: Duration) -> String {
    signed(&secret.key(), &(unix_time() + life.as_secs()).to_string())
}

pub(crate) fn token_for(secret: &Secret, life: Duration, holder: &Holder) -> String {
    let (expiry, user) = (unix_time() + life.as_secs(), hex::encode(&holder.user));
    signed(&secret.key(), &format!("{expiry}.{user}.{}", holder.mark))
}

/// `None` unless the token is of this cluster and has not expired. Otherwise its holder, if any.
pub(crate) fn read(secret: &Secret, token: &str) -> Option<Option<Holder>> {
    let claims = token.split_once('-')?.0;
    let has_signed = |key| signed(key, claims).as_bytes().ct_eq(token.as_bytes()).into();
    let is_ours = secret.keys().iter().any(has_signed);
    let mut claims = claims.split('.');
    if !is_ours || unix_time() >= claims.next()?.parse().ok()? {
        return None;
    }
    let Some(user) = claims.next() else { return Some(None) };
    let user = String::from_utf8(hex::decode(user).ok()?).ok()?;
    Some(Some(Holder { user, mark: claims.next()?.to_owned() }))
}

fn signed(key: &Key, claims: &str) -> String {
    format!("{claims}-{}", hex::encode(&key.derive("console token", claims.as_bytes())[..16]))
}

fn unix_time() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_secs())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_fresh_token_of_this_cluster_is_valid() {
        let [ours, theirs] = [b'a', b'b'].map(|letter| Secret::new(&[letter; 32]).unwrap());
        let is_valid = |secret, token: &str| read(secret, token).is_some();
        let fresh = token(&ours, Duration::from_secs(60));
        assert!(is_valid(&ours, &fresh));
        assert!(!is_valid(&theirs, &fresh));
        assert!(!is_valid(&ours, &token(&ours, Duration::ZERO)));
        assert!(!is_valid(&ours, &format!("9{fresh}")), "its life was extended");
        assert!(!is_valid(&ours, ""));
    }
}
