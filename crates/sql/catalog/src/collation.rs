//! The collations that a column, an index or an expression can name.

use serde::{Deserialize, Serialize};
use tidepool_types::{Result, SqlError, bail};

use crate::{Access, Catalog, ObjectId, SearchPath};

/// Under each of these, two texts are equal only if their bytes are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "ObjectId", into = "ObjectId")]
pub struct Collation(pub u32);

/// Made by CREATE COLLATION.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DefinedCollation {
    pub id: ObjectId,
    pub schema: ObjectId,
    pub name: String,
    /// If it is not ICU's, it is one of the C library's that order by bytes.
    pub locale: String,
    pub is_icu: bool,
    pub access: Access,
    pub comment: Option<String>,
}

impl From<ObjectId> for Collation {
    fn from(id: ObjectId) -> Collation {
        Collation(id.0)
    }
}

impl From<Collation> for ObjectId {
    fn from(collation: Collation) -> ObjectId {
        collation.id()
    }
}

impl Catalog {
    pub fn find_collation(
        &self,
        path: &SearchPath,
        schema: Option<&str>,
        name: &str,
    ) -> Option<Collation> {
        self.schemas_to_search(path, schema).into_iter().find_map(|schema| match schema {
            ObjectId::SYSTEM_SCHEMA => Collation::named(name).ok(),
            _ => self
                .collations()
                .find(|it| it.schema == schema && it.name == name)
                .map(|it| it.id.into()),
        })
    }

    pub fn resolve_collation(
        &self,
        path: &SearchPath,
        schema: Option<&str>,
        name: &str,
    ) -> Result<Collation> {
        self.require_schema(path, schema)?;
        match self.find_collation(path, schema, name) {
            Some(found) => Ok(found),
            // PostgreSQL has one for each locale of its machine, such as `en_US`.
            None if name.ends_with("-x-icu")
                || name.starts_with("C.")
                || name.get(2..3) == Some("_") =>
            {
                Collation::named(name)
            }
            None => {
                bail!(UNDEFINED_OBJECT, "collation \"{name}\" for encoding \"UTF8\" does not exist")
            }
        }
    }

    /// The language whose order it has. `None` for the order of bytes.
    pub fn locale_of(&self, collation: Collation) -> Option<&str> {
        match self.collation(collation.id()) {
            Some(defined) => defined.is_icu.then_some(&defined.locale),
            None => collation.locale(),
        }
    }

    pub fn collation_name(&self, collation: Collation) -> String {
        self.collation(collation.id()).map_or_else(|| collation.name(), |it| it.name.clone())
    }
}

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

    pub fn id(self) -> ObjectId {
        ObjectId(self.0)
    }

    /// Those that are built in, which are all that the functions below know.
    pub fn all() -> impl Iterator<Item = Collation> {
        let of_icu = (FIRST_OF_ICU..).take(LOCALES.split(' ').count());
        BY_BYTES.iter().map(|known| known.0).chain(of_icu).map(Collation)
    }

    pub fn named(name: &str) -> Result<Collation> {
        let found = Collation::all().find(|collation| collation.name() == name);
        found.ok_or_else(|| SqlError::unsupported(format_args!("collation \"{name}\"")))
    }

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
