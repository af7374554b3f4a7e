//! The character encodings of clients and their files. Stored text is always UTF-8.
//!
//! Each that is offered has one byte for a character and agrees with ASCII, so a message or a file
//! can be cut into its parts before they are converted.

use serde::{Deserialize, Serialize};

use std::borrow::Cow;
use std::sync::OnceLock;

use encoding_rs as web;

use crate::{Result, SqlError, bail, checked_utf8, sql_error};

/// By PostgreSQL's number for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Encoding(u8);

/// The library follows the web's standard, which differs from PostgreSQL as each variant says.
enum Mapping {
    /// UTF8, or SQL_ASCII, which asks for no conversion and so comes to the same.
    Unconverted,
    /// The bytes 0x80 to 0x9f are control characters. The web takes two of these for code pages of Windows.
    Iso(&'static web::Encoding),
    /// The web reads an unassigned byte as a control character, where PostgreSQL refuses it.
    CodePage(&'static web::Encoding),
    /// Several bytes for a character. The web's tables for these are not PostgreSQL's.
    Missing,
}

use Mapping::*;

/// In the order of their numbers, each with its other names.
static ALL: [(&str, &[&str], Mapping); 42] = [
    ("SQL_ASCII", &[], Unconverted),
    ("EUC_JP", &[], Missing),
    ("EUC_CN", &[], Missing),
    ("EUC_KR", &[], Missing),
    ("EUC_TW", &[], Missing),
    ("EUC_JIS_2004", &[], Missing),
    ("UTF8", &["unicode"], Unconverted),
    ("MULE_INTERNAL", &[], Missing),
    ("LATIN1", &["iso88591"], Iso(web::WINDOWS_1252)),
    ("LATIN2", &["iso88592"], Iso(web::ISO_8859_2)),
    ("LATIN3", &["iso88593"], Iso(web::ISO_8859_3)),
    ("LATIN4", &["iso88594"], Iso(web::ISO_8859_4)),
    ("LATIN5", &["iso88599"], Iso(web::WINDOWS_1254)),
    ("LATIN6", &["iso885910"], Iso(web::ISO_8859_10)),
    ("LATIN7", &["iso885913"], Iso(web::ISO_8859_13)),
    ("LATIN8", &["iso885914"], Iso(web::ISO_8859_14)),
    ("LATIN9", &["iso885915"], Iso(web::ISO_8859_15)),
    ("LATIN10", &["iso885916"], Iso(web::ISO_8859_16)),
    ("WIN1256", &["windows1256"], CodePage(web::WINDOWS_1256)),
    ("WIN1258", &["windows1258", "abc", "tcvn", "tcvn5712", "vscii"], CodePage(web::WINDOWS_1258)),
    ("WIN866", &["windows866", "alt"], CodePage(web::IBM866)),
    ("WIN874", &["windows874"], CodePage(web::WINDOWS_874)),
    ("KOI8R", &["koi8"], CodePage(web::KOI8_R)),
    ("WIN1251", &["windows1251", "win"], CodePage(web::WINDOWS_1251)),
    ("WIN1252", &["windows1252"], CodePage(web::WINDOWS_1252)),
    ("ISO_8859_5", &[], Iso(web::ISO_8859_5)),
    ("ISO_8859_6", &[], Iso(web::ISO_8859_6)),
    ("ISO_8859_7", &[], Iso(web::ISO_8859_7)),
    ("ISO_8859_8", &[], Iso(web::ISO_8859_8)),
    ("WIN1250", &["windows1250"], CodePage(web::WINDOWS_1250)),
    ("WIN1253", &["windows1253"], CodePage(web::WINDOWS_1253)),
    ("WIN1254", &["windows1254"], CodePage(web::WINDOWS_1254)),
    ("WIN1255", &["windows1255"], CodePage(web::WINDOWS_1255)),
    ("WIN1257", &["windows1257"], CodePage(web::WINDOWS_1257)),
    ("KOI8U", &[], CodePage(web::KOI8_U)),
    ("SJIS", &["shiftjis", "mskanji", "win932", "windows932"], Missing),
    ("BIG5", &["win950", "windows950"], Missing),
    ("GBK", &["win936", "windows936"], Missing),
    ("UHC", &["win949", "windows949"], Missing),
    ("GB18030", &[], Missing),
    ("JOHAB", &[], Missing),
    ("SHIFT_JIS_2004", &[], Missing),
];

/// Bytes to which the web has given another meaning than the encoding's own standard.
const CORRECTIONS: [(&str, u8, Option<char>); 3] =
    [("KOI8U", 0xae, Some('╝')), ("KOI8U", 0xbe, Some('╬')), ("WIN1255", 0xca, None)];

/// The bytes beyond ASCII.
struct Table {
    letters: [Option<char>; 128],
    /// In order of their letters.
    bytes: Vec<(char, u8)>,
}

impl Default for Encoding {
    fn default() -> Encoding {
        Encoding::UTF8
    }
}

impl Encoding {
    pub const SQL_ASCII: Encoding = Encoding(0);
    pub const UTF8: Encoding = Encoding(6);

    /// `None` if PostgreSQL knows no such name either. One that only tidepool lacks is 0A000.
    pub fn named(name: &str) -> Result<Option<Encoding>> {
        let found = Encoding::number_of(name).map(Encoding);
        match found.map(|it| &ALL[usize::from(it.0)]) {
            Some((name, _, Missing)) => {
                Err(SqlError::unsupported(format_args!("the encoding {name}"))
                    .with_hint("Convert the text to UTF-8 first, such as with iconv."))
            }
            _ => Ok(found),
        }
    }

    /// Only the letters and digits of a name count.
    pub fn number_of(name: &str) -> Option<u8> {
        fn plain(name: &str) -> impl Iterator<Item = u8> {
            name.bytes().filter(u8::is_ascii_alphanumeric).map(|it| it.to_ascii_lowercase())
        }
        let is_meant = |known: &&str| plain(known).eq(plain(name));
        let found = ALL.iter().position(|it| is_meant(&it.0) || it.1.iter().any(is_meant));
        found.map(|number| number as u8)
    }

    pub fn name_of(number: i64) -> Option<&'static str> {
        Some(ALL.get(usize::try_from(number).ok()?)?.0)
    }

    pub fn name(self) -> &'static str {
        ALL[usize::from(self.0)].0
    }

    #[inline]
    pub fn is_converted(self) -> bool {
        self != Encoding::UTF8 && self != Encoding::SQL_ASCII
    }

    /// Text from a client. It may hold no zero byte.
    #[inline]
    pub fn decode(self, bytes: &[u8]) -> Result<Cow<'_, str>> {
        if !self.is_converted() {
            return checked_utf8(bytes).map(Cow::Borrowed);
        }
        let table = self.table();
        let letter = |&byte: &u8| match byte {
            0 => Err(self.zero_byte()),
            1..0x80 => Ok(char::from(byte)),
            _ => table.letters[usize::from(byte - 0x80)]
                .ok_or_else(|| untranslatable(&[byte], self, Encoding::UTF8)),
        };
        bytes.iter().map(letter).collect()
    }

    /// Converts the UTF-8 that `output` holds from `start` on.
    #[inline]
    pub fn encode_from(self, start: usize, output: &mut Vec<u8>) -> Result<()> {
        if !self.is_converted() || output[start..].is_ascii() {
            return Ok(());
        }
        let text = output.split_off(start);
        for letter in String::from_utf8_lossy(&text).chars() {
            output.push(self.byte_for(letter).ok_or_else(|| {
                untranslatable(letter.to_string().as_bytes(), Encoding::UTF8, self)
            })?);
        }
        Ok(())
    }

    /// For a message that cannot fail, such as an error: a character that the encoding lacks is spelled `\u{20ac}`.
    pub fn encode_or_escape(self, text: &str) -> Cow<'_, [u8]> {
        if !self.is_converted() {
            return Cow::Borrowed(text.as_bytes());
        }
        let mut bytes = Vec::new();
        for letter in text.chars() {
            match self.byte_for(letter) {
                Some(byte) => bytes.push(byte),
                None => bytes.extend(letter.escape_unicode().map(|it| it as u8)),
            }
        }
        Cow::Owned(bytes)
    }

    /// SQL's `convert`.
    pub(crate) fn convert(self, bytes: &[u8], target: Encoding) -> Result<Vec<u8>> {
        let checked = if self == Encoding::SQL_ASCII { target } else { self };
        if bytes.contains(&0) {
            return Err(self.zero_byte());
        } else if checked == Encoding::UTF8 {
            checked_utf8(bytes)?;
        }
        if checked == target || target == Encoding::SQL_ASCII || bytes.is_empty() {
            return Ok(bytes.to_vec());
        }
        if self.is_converted() && target.is_converted() {
            let (from, to) = (self.name(), target.name());
            return Err(SqlError::unsupported(format_args!("converting {from} straight to {to}"))
                .with_hint("Convert to UTF8, and from there."));
        }
        let mut converted = self.decode(bytes)?.into_owned().into_bytes();
        target.encode_from(0, &mut converted).map(|()| converted)
    }

    fn byte_for(self, letter: char) -> Option<u8> {
        if letter.is_ascii() {
            return Some(letter as u8);
        }
        let bytes = &self.table().bytes;
        bytes.binary_search_by_key(&letter, |it| it.0).ok().map(|at| bytes[at].1)
    }

    fn table(self) -> &'static Table {
        static TABLES: [OnceLock<Box<Table>>; ALL.len()] = [const { OnceLock::new() }; ALL.len()];
        TABLES[usize::from(self.0)].get_or_init(|| {
            let letters = std::array::from_fn(|at| self.look_up(0x80 + at as u8));
            let pairs = letters.iter().zip(0x80..=0xff).filter_map(|it| Some(((*it.0)?, it.1)));
            let mut bytes: Vec<_> = pairs.collect();
            bytes.sort_unstable();
            Box::new(Table { letters, bytes })
        })
    }

    fn look_up(self, byte: u8) -> Option<char> {
        if let Some(it) = CORRECTIONS.iter().find(|it| (it.0, it.1) == (self.name(), byte)) {
            return it.2;
        }
        match ALL[usize::from(self.0)].2 {
            Iso(_) if byte < 0xa0 => Some(byte.into()),
            Iso(page) | CodePage(page) => page
                .decode_without_bom_handling_and_without_replacement(&[byte])?
                .chars()
                .find(|letter| !letter.is_control()),
            Unconverted | Missing => None,
        }
    }

    /// For the binary formats whose text is not converted. They are right while it is ASCII.
    pub(crate) fn check_unconverted(self, text: impl FnOnce() -> String) -> Result<()> {
        if self.is_converted() && !text().is_ascii() {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "the binary format of this type is not supported in the encoding {}",
                self.name()
            );
        }
        Ok(())
    }

    fn zero_byte(self) -> SqlError {
        let name = self.name();
        sql_error!(
            CHARACTER_NOT_IN_REPERTOIRE,
            "invalid byte sequence for encoding \"{name}\": 0x00"
        )
    }
}

fn untranslatable(bytes: &[u8], from: Encoding, to: Encoding) -> SqlError {
    let bytes: Vec<_> = bytes.iter().map(|byte| format!("{byte:#04x}")).collect();
    sql_error!(
        UNTRANSLATABLE_CHARACTER,
        "character with byte sequence {} in encoding \"{}\" has no equivalent in encoding \"{}\"",
        bytes.join(" "),
        from.name(),
        to.name()
    )
}
