//! `macaddr` and `macaddr8`.

use std::fmt::{self, Write};

use crate::format::bytes::from_hex;
use crate::format::{invalid_syntax, trim_spaces};
use crate::{Result, Type, bail};

/// Pairs of hexadecimal digits, in groups that one kind of separator divides.
pub(crate) fn parse(text: &str, of: &Type) -> Result<Vec<u8>> {
    let bare = trim_spaces(text);
    let separator = bare.chars().find(|it| ":-.".contains(*it)).unwrap_or(':');
    let groups: Vec<_> = bare.split(separator).collect();
    let is_known = match (separator, groups.len()) {
        _ if !groups
            .iter()
            .all(|it| !it.is_empty() && it.bytes().all(|it| it.is_ascii_hexdigit())) =>
        {
            false
        }
        (':' | '-', 6) if *of == Type::MacAddr => {
            let octets = groups.iter().map(|group| u8::from_str_radix(group, 16));
            return match octets.collect() {
                Ok(bytes) => Ok(bytes),
                Err(_) => bail!(
                    NUMERIC_VALUE_OUT_OF_RANGE,
                    "invalid octet value in \"macaddr\" value: \"{text}\""
                ),
            };
        }
        _ if *of == Type::MacAddr8 => groups.iter().all(|group| group.len().is_multiple_of(2)),
        (_, 1) | (':' | '-', 2) | ('.' | '-', 3) => {
            groups.iter().all(|it| it.len() * groups.len() == 12)
        }
        _ => false,
    };
    match from_hex(&groups.concat()).ok().filter(|_| is_known) {
        Some(bytes) if *of == Type::MacAddr8 && bytes.len() == 6 => Ok(widened(&bytes)),
        Some(bytes) if bytes.len() == of.length() as usize => Ok(bytes),
        _ => Err(invalid_syntax(of, text)),
    }
}

pub(crate) fn write(output: &mut dyn Write, bytes: &[u8]) -> fmt::Result {
    output.write_str(&bytes.iter().map(|byte| format!("{byte:02x}")).collect::<Vec<_>>().join(":"))
}

pub(crate) fn widened(six: &[u8]) -> Vec<u8> {
    [&six[..3], &[0xff, 0xfe], &six[3..]].concat()
}

pub(crate) fn narrowed(eight: &[u8]) -> Result<Vec<u8>> {
    if eight[3..5] != [0xff, 0xfe] {
        bail!(NUMERIC_VALUE_OUT_OF_RANGE, "macaddr8 data out of range to convert to macaddr");
    }
    Ok([&eight[..3], &eight[5..]].concat())
}
