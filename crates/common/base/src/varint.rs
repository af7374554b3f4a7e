//! Unsigned numbers in as few bytes as they need (LEB128): seven bits to a byte, the lowest first,
//! and the top bit set in all bytes but the last.

pub trait Varint: Sized {
    fn put_varint(self, output: &mut Vec<u8>);

    /// `None` if the input ends first, or the number goes on for too long.
    fn take_varint(input: &mut &[u8]) -> Option<Self>;
}

/// The bytes that nearly every number fits in. They hold 63 bits, which are quicker to work on than 128.
const NARROW_BYTES: u32 = 9;

macro_rules! varint {
    ($($width:ty),*) => {$(
        impl Varint for $width {
            #[inline]
            fn put_varint(mut self, output: &mut Vec<u8>) {
                while self >= 0x80 {
                    output.push(self as u8 | 0x80);
                    self >>= 7;
                }
                output.push(self as u8);
            }

            #[inline]
            fn take_varint(input: &mut &[u8]) -> Option<Self> {
                let mut narrow = 0;
                for (&byte, position) in input.iter().zip(0..NARROW_BYTES) {
                    narrow |= u64::from(byte & 0x7f) << (7 * position);
                    if byte < 0x80 {
                        *input = &input[position as usize + 1..];
                        return Some(narrow.into());
                    }
                }
                input.split_off(..NARROW_BYTES as usize)?;
                let mut number = Self::from(narrow);
                for shift in (7 * NARROW_BYTES..Self::BITS).step_by(7) {
                    let byte = *input.split_off_first()?;
                    number |= Self::from(byte & 0x7f) << shift;
                    if byte < 0x80 {
                        return Some(number);
                    }
                }
                None
            }
        }
    )*};
}

varint!(u64, u128);
