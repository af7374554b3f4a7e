//! The collations that a column, an index or an expression can name.

use serde::{Deserialize, Serialize};
use tidepool_types::{Result, SqlError};

/// Under each of these, two texts are equal only if their bytes are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Collation(pub u32);

const BY_BYTES: [(u32, &str); 4] =
    [(100, "default"), (950, "C"), (951, "POSIX"), (12340, "ucs_basic")];

const FIRST_OF_ICU: u32 = 12400;
/// A locale's place here gives its oid, so new ones go at the end.
const LOCALES: &str = "und ar bg ca cs cs-CZ da da-DK de de-AT de-CH de-DE el en en-AU en-CA en-GB \
    en-IE en-IN en-NZ en-US es es-ES es-MX et fa fi fi-FI fr fr-BE fr-CA fr-CH fr-FR he hi hr hu \
    hu-HU id is it it-IT ja ja-JP ko ko-KR lt lv nb nb-NO nl nl-BE nl-NL pl pl-PL pt pt-BR pt-PT ro \
    ru ru-RU sk sl sr sv sv-SE th tr tr-TR uk uk-UA vi zh";

impl Collation {
    pub const DEFAULT: Collation = Collation(100);
    pub const C: Collation = Collation(950);

    pub fn all() -> impl Iterator<Item = Collation> {
        let of_icu = (FIRST_OF_ICU..).take(LOCALES.split(' ').count());
        BY_BYTES.iter().map(|known| known.0).chain(of_icu).map(Collation)
    }

    pub fn named(name: &str) -> Result<Collation> {
        let found = Collation::all().find(|collation| collation.name() == name);
        found.ok_or_else(|| SqlError::unsupported(format_args!("collation \"{name}\"")))
    }

    /// The language whose order it has. `None` for the order of bytes.
    pub fn locale(self) -> Option<&'static str> {
        LOCALES.split(' ').nth(self.0.checked_sub(FIRST_OF_ICU)? as usize)
    }

    pub fn name(self) -> String {
        match (self.locale(), BY_BYTES.iter().find(|known| known.0 == self.0)) {
            (Some(locale), _) => format!("{locale}-x-icu"),
            (None, known) => known.map_or("default", |known| known.1).to_owned(),
        }
    }
}
