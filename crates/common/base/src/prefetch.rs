//! Asking for memory ahead of its use.
//!
//! A busy node waits for memory more than it computes: nearly every page, route and connection
//! that it touches is cold. Misses that are asked for together take the time of one.

pub(crate) const LINE_BYTES: usize = 64;
/// The processor follows a longer stretch by itself.
const MOST_BYTES: usize = 4096;

/// Starts to load `value`, but not what it points to, into the processor's cache.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    let (skew, bytes) = (start.addr() % LINE_BYTES, size_of_val(value).min(MOST_BYTES));
    let (mut line, end) = (start.wrapping_sub(skew), start.wrapping_add(bytes));
    while bytes > 0 && line < end {
        branches::prefetch_read_data::<u8, 0>(line);
        line = line.wrapping_add(LINE_BYTES);
    }
}
