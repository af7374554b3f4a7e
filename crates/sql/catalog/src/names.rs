//! Identifiers inside strings: reading them, and quoting them.

/// PostgreSQL cuts identifiers to this many bytes.
pub const MAX_NAME_BYTES: usize = 63;

/// Splits `text` at `separator`, unquoting or lowercasing each part. `None` if it is malformed.
pub fn split_identifiers(text: &str, separator: char) -> Option<Vec<String>> {
    let mut names = Vec::new();
    let mut rest = text.trim_start();
    while !rest.is_empty() {
        let mut name = String::new();
        if rest.starts_with('"') {
            while let Some(quoted) = rest.strip_prefix('"') {
                let (part, after) = quoted.split_once('"')?;
                name.push_str(part);
                if after.starts_with('"') {
                    name.push('"');
                }
                rest = after;
            }
        } else {
            let ends = |letter: char| letter == separator || letter.is_whitespace();
            let (word, after) = rest.split_at(rest.find(ends).unwrap_or(rest.len()));
            if word.is_empty() {
                return None;
            }
            name = word.to_ascii_lowercase();
            rest = after;
        }
        name.truncate(name.floor_char_boundary(MAX_NAME_BYTES));
        names.push(name);
        rest = rest.trim_start();
        if !rest.is_empty() {
            rest =
                Some(rest.strip_prefix(separator)?.trim_start()).filter(|rest| !rest.is_empty())?;
        }
    }
    Some(names)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn identifiers_are_unquoted_or_lowercased() {
        assert_eq!(split_identifiers(r#" "$user", Public"#, ',').unwrap(), ["$user", "public"]);
        assert_eq!(split_identifiers(r#"a."b"".c""#, '.').unwrap(), ["a", "b\".c"]);
        for malformed in ["a.", ".a", "a b", "\"a"] {
            assert_eq!(split_identifiers(malformed, '.'), None, "{malformed}");
        }
    }
}
