//! Tokens, which open only the read-only console, on any process of the cluster, until they expire.
//!
//! A role gets one for its password. A holder of the cluster's secret can make one directly, which
//! works even while the cluster is down.

use std::time::{Duration, SystemTime};

use subtle::ConstantTimeEq;
use tidepool_net::Secret;

pub fn token(secret: &Secret, life: Duration) -> String {
    signed(secret, unix_time() + life.as_secs())
}

pub(crate) fn is_valid(secret: &Secret, token: &str) -> bool {
    let expiry = token.split_once('-').and_then(|(expiry, _)| expiry.parse().ok());
    expiry.is_some_and(|expiry| {
        unix_time() < expiry && signed(secret, expiry).as_bytes().ct_eq(token.as_bytes()).into()
    })
}

fn signed(secret: &Secret, expiry: u64) -> String {
    format!("{expiry}-{}", hex::encode(&secret.derive("console", &expiry.to_be_bytes())[..16]))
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
        let fresh = token(&ours, Duration::from_secs(60));
        assert!(is_valid(&ours, &fresh));
        assert!(!is_valid(&theirs, &fresh));
        assert!(!is_valid(&ours, &token(&ours, Duration::ZERO)));
        assert!(!is_valid(&ours, &format!("9{fresh}")), "its life was extended");
        assert!(!is_valid(&ours, ""));
    }
}
