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
    if bytes > 0 {
        for offset in (0..skew + bytes).step_by(LINE_BYTES) {
            branches::prefetch_read_data::<u8, 0>(start.wrapping_add(offset).wrapping_sub(skew));
        }
    }
}
