//! A page's entries as they are stored and sent: each says only how it differs from the one before.
//!
//! Neighbours share most of their keys, and were often written at about the same time. So an entry
//! of an index shrinks from 30 bytes to about 10.
//!
//! ```text
//! entry = shared-key-bytes (other-key-bytes << 2 | kind) stamp-difference row-bytes   as varints
//!         other-key-byte* row-byte*
//! ```

use tidepool_base::Varint;

use crate::packed::{Entry, KEY_LENGTH_BITS, Kind};

pub fn encode<'page>(entries: impl Iterator<Item = Entry<'page>>, size_hint: usize) -> Vec<u8> {
    let (mut coded, mut last_key, mut last_stamp) = (Vec::with_capacity(size_hint), &[][..], 0);
    for Entry { key, kind, stamp, row } in entries {
        let shared = key.iter().zip(last_key).take_while(|(new, old)| new == old).count();
        let difference = stamp.wrapping_sub(last_stamp) as i64;
        u64::put_varint(shared as u64, &mut coded);
        u64::put_varint(((key.len() - shared) as u64) << 2 | kind as u64, &mut coded);
        u64::put_varint((difference << 1 ^ difference >> 63) as u64, &mut coded);
        u64::put_varint(row.len() as u64, &mut coded);
        coded.extend_from_slice(&key[shared..]);
        coded.extend_from_slice(row);
        (last_key, last_stamp) = (key, stamp);
    }
    coded
}

/// `None` if `coded` is malformed.
#[inline]
pub fn decode(mut coded: &[u8], mut each: impl FnMut(Entry<'_>)) -> Option<()> {
    let (mut key, mut stamp) = (Vec::with_capacity(64), 0_u64);
    while !coded.is_empty() {
        let (shared, other_and_kind) =
            (u64::take_varint(&mut coded)?, u64::take_varint(&mut coded)?);
        let (difference, row_bytes) =
            (u64::take_varint(&mut coded)?, u64::take_varint(&mut coded)?);
        key.truncate(shared as usize);
        key.extend_from_slice(coded.split_off(..(other_and_kind >> 2) as usize)?);
        if key.len() >= 1 << KEY_LENGTH_BITS {
            return None;
        }
        stamp = stamp.wrapping_add(difference >> 1 ^ (difference & 1).wrapping_neg());
        let row = coded.split_off(..row_bytes as usize)?;
        each(Entry { key: &key, kind: Kind::from_bits(other_and_kind as u8 & 3), stamp, row });
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn entries_come_back_as_they_were(
            rows in prop::collection::btree_map(
                prop::collection::vec(0..3_u8, 0..200),
                (0..3_u8, any::<u64>(), any::<Vec<u8>>()),
                0..30,
            ),
        ) {
            let entries = rows.iter().map(|(key, (kind, stamp, row))| {
                Entry { key, kind: Kind::from_bits(*kind), stamp: *stamp, row }
            });
            let mut decoded = Vec::new();
            decode(&encode(entries, 0), |Entry { key, kind, stamp, row }| {
                decoded.push((key.to_vec(), (kind as u8, stamp, row.to_vec())));
            })
            .unwrap();
            assert_eq!(decoded, Vec::from_iter(rows));
        }
    }
}
