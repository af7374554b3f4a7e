//! Letters and their cases, as the locale C.UTF-8 has them: all of Unicode's, one character for
//! one.

pub(crate) fn upper(character: char) -> char {
    let mut full = character.to_uppercase();
    match (full.next(), full.next(), character) {
        (Some(only), None, _) => only,
        // Greek vowels with a subscript iota have a capital of one character too.
        (.., 'ᾀ'..='ᾇ' | 'ᾐ'..='ᾗ' | 'ᾠ'..='ᾧ') => after(character, 8),
        (.., 'ᾳ' | 'ῃ' | 'ῳ') => after(character, 9),
        _ => character,
    }
}

fn after(character: char, distance: u32) -> char {
    char::from_u32(u32::from(character) + distance).unwrap_or(character)
}

pub(crate) fn lower(character: char) -> char {
    character.to_lowercase().next().unwrap_or(character)
}

pub(crate) fn to_upper(text: &str) -> String {
    text.chars().map(upper).collect()
}

pub(crate) fn to_lower(text: &str) -> String {
    text.chars().map(lower).collect()
}

/// `initcap`.
pub(crate) fn capitalize(text: &str) -> String {
    let mut is_in_word = false;
    let change = |character: char| {
        let is_sign = matches!(character, '²' | '³' | '¹' | '¼'..='¾');
        let was_in_word =
            std::mem::replace(&mut is_in_word, character.is_alphanumeric() && !is_sign);
        if was_in_word { lower(character) } else { upper(character) }
    };
    text.chars().map(change).collect()
}
