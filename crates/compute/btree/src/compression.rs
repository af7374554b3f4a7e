//! Compressing a page's image. The node does it, once for three disks and the network between.

use std::borrow::Cow;
use std::cell::RefCell;

use zstd::bulk::{Compressor, Decompressor};

/// A smaller image lies in a block or two of a disk anyway, and would only be slower to load.
const MIN_BYTES: usize = 4 << 10;
/// A larger one, of huge rows or many versions, would hold up the node's other work.
const MAX_BYTES: usize = 1 << 20;
const LEVEL: i32 = 1;

thread_local! {
    // Making a context costs more than compressing a page does.
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(LEVEL).expect("the level is valid"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// `None` unless it saves a fifth, which is about what pays for the slower loads.
pub fn compress(plain: &[u8]) -> Option<Vec<u8>> {
    if !(MIN_BYTES..=MAX_BYTES).contains(&plain.len()) {
        return None;
    }
    let compressed = COMPRESSOR.with_borrow_mut(|compressor| compressor.compress(plain)).ok()?;
    (compressed.len() <= plain.len() / 5 * 4).then_some(compressed)
}

/// `None` if it is malformed.
pub fn expand(stored: &[u8], is_compressed: bool) -> Option<Cow<'_, [u8]>> {
    if !is_compressed {
        return Some(Cow::Borrowed(stored));
    }
    let size = zstd::zstd_safe::get_frame_content_size(stored).ok()??.min(MAX_BYTES as u64);
    let plain = DECOMPRESSOR.with_borrow_mut(|it| it.decompress(stored, size as usize));
    plain.ok().map(Cow::Owned)
}
