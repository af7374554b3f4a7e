//! Whether the two databases sort text, and change its case, alike. A dump does not say.

use postgres::{Client, GenericClient, Transaction};

use crate::Error;

#[derive(Debug, PartialEq)]
enum Locale {
    /// With any rules of the database's own.
    Icu { name: String, rules: Option<String> },
    /// The C library's, or one that is built into PostgreSQL.
    Plain { order: String, letters: String },
}

/// Each way in which the target would treat text differently.
pub(crate) fn changes(
    source: &mut Client,
    target: &mut Transaction<'_>,
) -> Result<Vec<String>, Error> {
    let target = match Locale::read(target)? {
        // Whichever name it was given.
        Locale::Plain { .. } => Locale::Plain { order: "C".into(), letters: "C.UTF-8".into() },
        icu => icu,
    };
    Ok(Locale::read(source)?.changes_under(&target))
}

/// Whether it is the C locale, in any encoding.
pub(crate) fn is_c(name: &str) -> bool {
    matches!(name, "C" | "POSIX") || name.starts_with("C.")
}

impl Locale {
    fn read(client: &mut impl GenericClient) -> Result<Locale, Error> {
        // Only newer versions have ICU's columns, and they have renamed them.
        let sql = "SELECT coalesce(it->>'datlocprovider', 'c'), coalesce(it->>'datlocale', it->>'daticulocale'),
                it->>'daticurules', it->>'datcollate', it->>'datctype'
            FROM (SELECT to_jsonb(d) AS it FROM pg_database d WHERE datname = current_database()) own";
        let row = client.query_one(sql, &[])?;
        Ok(match (row.get(0), row.get::<_, Option<String>>(1)) {
            ("i", Some(name)) => Locale::Icu { name: name.replace('_', "-"), rules: row.get(2) },
            ("b", Some(letters)) => Locale::Plain { order: "C".into(), letters },
            _ => Locale::Plain { order: row.get(3), letters: row.get(4) },
        })
    }

    fn changes_under(&self, target: &Locale) -> Vec<String> {
        let here = match target {
            Locale::Icu { name, .. } => format!("by ICU's \"{name}\""),
            Locale::Plain { .. } => "by its bytes, with 'Z' before 'a'".to_owned(),
        };
        let reorders = |there: String, remedy: String| {
            format!(
                "the source sorts text by {there}, and the target {here}, so ORDER BY, <, min and max \
                would change. {remedy}"
            )
        };
        let create = |name: &str| {
            format!(
                "import into a database made by CREATE DATABASE ... TEMPLATE template0 \
                LOCALE_PROVIDER icu ICU_LOCALE '{name}'"
            )
        };
        match (self, target) {
            _ if self == target => Vec::new(),
            (Locale::Icu { name, rules: None }, _) => {
                vec![reorders(
                    format!("ICU's \"{name}\""),
                    format!("To keep that, {}", create(name)),
                )]
            }
            (Locale::Icu { .. }, _) => {
                vec![reorders("ICU rules of its own".into(), "tidepool has no such rules".into())]
            }
            (Locale::Plain { order, .. }, _) if !is_c(order) => {
                let nearest = order.split(['.', '@']).next().unwrap_or_default().replace('_', "-");
                let remedy =
                    format!("To come near that, though not for punctuation, {}", create(&nearest));
                vec![reorders(format!("the C library's \"{order}\""), remedy)]
            }
            (_, Locale::Icu { .. }) => {
                let remedy = "To keep that, import into a database without ICU";
                vec![reorders("its bytes".into(), remedy.into())]
            }
            (Locale::Plain { letters, .. }, _) if changes_case_as_unicode(letters) => Vec::new(),
            (Locale::Plain { letters, .. }, _) => vec![format!(
                "the source's character type is \"{letters}\", and the target's is C.UTF-8, so upper, \
                lower and ILIKE would change for letters such as 'é', 'ß' or 'İ'"
            )],
        }
    }
}

/// One letter for one, which the C library does in UTF-8 but for the Turkic languages' dotless i.
fn changes_case_as_unicode(name: &str) -> bool {
    let is_turkic = ["tr_", "az_", "crh_", "ku_", "tt_"].iter().any(|it| name.starts_with(it));
    name.to_lowercase().replace('-', "").ends_with(".utf8") && !is_turkic
}

#[cfg(test)]
mod tests {
    use super::Locale;

    #[test]
    fn only_the_same_order_and_letters_are_no_change() {
        let plain = |order: &str, letters: &str| Locale::Plain {
            order: order.into(),
            letters: letters.into(),
        };
        let icu = |name: &str| Locale::Icu { name: name.into(), rules: None };
        let change = |from: Locale, to: Locale| from.changes_under(&to).concat();
        let bytes = || plain("C", "C.UTF-8");
        assert_eq!(change(plain("C.utf8", "C.utf8"), bytes()), "");
        assert_eq!(change(plain("POSIX", "en_US.UTF-8"), bytes()), "");
        assert_eq!(change(icu("de-DE"), icu("de-DE")), "");
        assert!(change(icu("de-DE"), icu("sv-SE")).contains("ICU_LOCALE 'de-DE'"));
        assert!(change(plain("de_DE.UTF-8", "C"), icu("de-DE")).contains("not for punctuation"));
        assert!(change(bytes(), icu("de-DE")).contains("without ICU"));
        for letters in ["C", "tr_TR.UTF-8", "PG_UNICODE_FAST"] {
            assert!(change(plain("C", letters), bytes()).contains("upper"), "{letters}");
        }
    }
}
