//! What a backup's file looks like from outside.
//!
//! ```text
//! file   = "tidepool backup" format:u8 label (0 body | 1 salt:32 sealed) crc32c(name, all before):u32
//! label  = length:u16 bytes, which can be read without the key
//! body   = zstd(postcard)
//! sealed = AES-256-GCM(body), under a key made of the key file, the salt and the file's name
//! ```
//!
//! The checksum tells damage from a wrong key. The name counts in both, so a file in the wrong place
//! is noticed, whether it got there by accident or not.

use ring::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidepool_net::Key;

use crate::Error;

const MAGIC: &[u8] = b"tidepool backup";
/// Earlier formats are read too. Earlier segments lack up to [`LATER_FIELDS`].
const FORMAT: u8 = 8;
pub(crate) const LATER_FIELDS: usize = 6;
const FIRST_WITH_LABEL: u8 = 7;
const OLDEST_FORMAT: u8 = 3;
const PLAIN: u8 = 0;
const ENCRYPTED: u8 = 1;
/// Higher levels gain little on rows, and a backup would wait for them.
const COMPRESSION_LEVEL: i32 = 1;

type Salt = [u8; 32];

pub(crate) fn seal(
    name: &str,
    key: Option<&Key>,
    label: &[u8],
    contents: &impl Serialize,
) -> Vec<u8> {
    let size = postcard::experimental::serialized_size(contents).expect("backups are plain data");
    let encoded = postcard::to_io(contents, Vec::with_capacity(size)).expect("it has the memory");
    let mut body = zstd::bulk::compress(&encoded, COMPRESSION_LEVEL).expect("it has the memory");
    let length = u16::try_from(label.len()).expect("a label is short").to_le_bytes();
    let kind = if key.is_some() { ENCRYPTED } else { PLAIN };
    let mut file = [MAGIC, &[FORMAT], &length, label, &[kind]].concat();
    if let Some(key) = key {
        let salt: Salt = rand::random();
        let sealing = file_key(key, &salt, name).seal_in_place_append_tag(
            nonce(),
            Aad::from(label),
            &mut body,
        );
        sealing.expect("a file is far below the cipher's limit");
        file.extend(salt);
    }
    file.extend(body);
    file.extend(checksum(name, &file));
    file
}

/// With a key, a file that is not encrypted is refused: anyone could have written it.
pub(crate) fn open<Contents: DeserializeOwned>(
    name: &str,
    key: Option<&Key>,
    file: &[u8],
) -> Result<Contents, Error> {
    let damaged = |problem| Error::Damaged { file: name.to_owned(), problem };
    let locked = |problem| Error::Key { file: name.to_owned(), problem };
    let Verified { label, rest } = verify(name, file)?;
    let decrypted;
    let body = match (rest, key) {
        ([PLAIN, body @ ..], None) => body,
        ([PLAIN, ..], Some(_)) => return Err(locked("is not encrypted")),
        ([ENCRYPTED, ..], None) => return Err(locked("needs its --key-file")),
        ([ENCRYPTED, rest @ ..], Some(key)) => {
            let (salt, sealed) = rest.split_first_chunk().ok_or(damaged("is cut short"))?;
            let mut sealed = sealed.to_vec();
            let opened =
                file_key(key, salt, name).open_in_place(nonce(), Aad::from(label), &mut sealed);
            let length = opened.map_err(|_| locked("has another key, or was tampered with"))?.len();
            decrypted = sealed;
            &decrypted[..length]
        }
        _ => return Err(damaged("is cut short")),
    };
    let mut encoded = decompress(body).ok_or(damaged("cannot be decompressed"))?;
    // Each reads as `None`, or as empty.
    encoded.extend([0; LATER_FIELDS]);
    postcard::from_bytes(&encoded).map_err(|_| damaged("cannot be decoded"))
}

/// A file whose checksum is right.
pub(crate) struct Verified<'a> {
    pub label: &'a [u8],
    rest: &'a [u8],
}

pub(crate) fn verify<'a>(name: &str, file: &'a [u8]) -> Result<Verified<'a>, Error> {
    let intact = file.split_last_chunk().filter(|(rest, sum)| **sum == checksum(name, rest));
    match intact.and_then(|(rest, _)| rest.strip_prefix(MAGIC)) {
        Some([FIRST_WITH_LABEL..=FORMAT, rest @ ..]) => {
            let parts = rest.split_first_chunk().and_then(|(length, rest)| {
                rest.split_at_checked(u16::from_le_bytes(*length).into())
            });
            let short = || Error::Damaged { file: name.to_owned(), problem: "is cut short" };
            parts.map(|(label, rest)| Verified { label, rest }).ok_or_else(short)
        }
        Some([OLDEST_FORMAT..FIRST_WITH_LABEL, rest @ ..]) => Ok(Verified { label: &[], rest }),
        Some(&[found, ..]) => Err(Error::Format { file: name.to_owned(), found, expected: FORMAT }),
        _ => Err(Error::Damaged { file: name.to_owned(), problem: "fails its checksum" }),
    }
}

/// In one step, into a buffer of the size that it names.
fn decompress(body: &[u8]) -> Option<Vec<u8>> {
    let (size, mut plain) = (zstd::zstd_safe::get_frame_content_size(body).ok()??, Vec::new());
    plain.try_reserve_exact(size.checked_add(LATER_FIELDS as u64)?.try_into().ok()?).ok()?;
    zstd::bulk::Decompressor::new().ok()?.decompress_to_buffer(body, &mut plain).ok()?;
    Some(plain)
}

fn file_key(key: &Key, salt: &Salt, name: &str) -> LessSafeKey {
    let bytes = key.derive("backup", &[salt, name.as_bytes()].concat());
    LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &bytes).expect("it has the right length"))
}

/// Each key seals one file.
fn nonce() -> Nonce {
    Nonce::assume_unique_for_key([0; 12])
}

fn checksum(name: &str, bytes: &[u8]) -> [u8; 4] {
    crc32c::crc32c_append(crc32c::crc32c(name.as_bytes()), bytes).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_key_opens_a_file_and_only_under_its_name() {
        let [ours, theirs] = [b'a', b'b'].map(|letter| Key::new(&[letter; 32]).unwrap());
        let file = seal("one", Some(&ours), b"label", &"a balance");
        assert!(!file.windows(7).any(|it| it == b"balance"));
        assert_eq!(open::<String>("one", Some(&ours), &file).unwrap(), "a balance");

        let mut moved = file[..file.len() - 4].to_vec();
        moved.extend(checksum("two", &moved));
        let forged = seal("one", None, b"label", &"a balance");
        for (name, key, file) in [
            ("one", None, &file),
            ("one", Some(&theirs), &file),
            ("two", Some(&ours), &moved),
            ("one", Some(&ours), &forged),
        ] {
            assert!(matches!(open::<String>(name, key, file), Err(Error::Key { .. })));
        }
    }
}
