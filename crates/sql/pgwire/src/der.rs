//! Walks over DER without decoding it, since certificates in use stray from RFC 5280.

/// The contents of each.
pub fn der_elements(mut input: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let contents;
        (contents, input) = der_element(input)?;
        Some(contents)
    })
}

/// The contents of the first element, and what follows it.
pub fn der_element(input: &[u8]) -> Option<(&[u8], &[u8])> {
    let (&[_tag, first], rest) = input.split_first_chunk()?;
    if first < 0x80 {
        return rest.split_at_checked(first.into());
    }
    let (digits, rest) = rest.split_at_checked(usize::from(first & 0x7f))?;
    let add = |length: usize, &digit| length.saturating_mul(256) | usize::from(digit);
    rest.split_at_checked(digits.iter().fold(0, add))
}
