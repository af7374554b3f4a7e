//! CREATE COLLATION, and the COLLATE clauses of definitions.

use std::sync::Arc;

use tidepool_catalog::{Collation, DefinedCollation, Grantable, Object, ObjectId};
use tidepool_query::ast;
use tidepool_types::{Result, Type, bail, check_locale, sql_error};

use crate::context::Ddl;
use crate::syntax::{self, Name, inner, name_parts, option_boolean, option_text, refuse, strings};

impl Ddl<'_> {
    pub async fn create_collation(&mut self, statement: &ast::DefineStmt) -> Result<()> {
        let name = Name::from_parts(&strings(&statement.defnames))?;
        let schema = self.lasting_home_for(name).await?;
        let (locale, is_icu) = self.locale_given(&statement.definition)?;
        if let Err(error) = self.take_collation_name(schema, name.name).await {
            return self.fail_unless(statement.if_not_exists, error);
        }
        self.session.put(Object::Collation(Arc::new(DefinedCollation {
            id: self.session.new_id().await?,
            schema,
            name: name.name.to_owned(),
            locale,
            is_icu,
            access: Grantable::Type.first_access(self.role),
            comment: None,
        })));
        Ok(())
    }

    pub async fn take_collation_name(&self, schema: ObjectId, name: &str) -> Result<()> {
        let catalog = self.close_name(schema, name).await?;
        match catalog.collations().any(|it| it.schema == schema && it.name == name) {
            true => Err(sql_error!(DUPLICATE_OBJECT, "collation \"{name}\" already exists")),
            false => Ok(()),
        }
    }

    /// The locale that the options name, and whether it is ICU's.
    fn locale_given(&self, written: &[ast::Node]) -> Result<(String, bool)> {
        let (options, catalog) = (syntax::options(written)?, self.catalog());
        let (mut locale, mut parts, mut is_icu) = (None, Vec::new(), false);
        for option in &options {
            match option.defname.as_str() {
                "from" if options.len() == 1 => {
                    let parts = inner(&option.arg).map(name_parts).unwrap_or_default();
                    let name = Name::from_parts(&parts)?;
                    let model = catalog.resolve_collation(&self.path, name.schema, name.name)?;
                    return match (catalog.collation(model.id()), model.locale()) {
                        _ if model == Collation::DEFAULT => bail!(
                            INVALID_OBJECT_DEFINITION,
                            "collation \"default\" cannot be copied"
                        ),
                        (Some(defined), _) => Ok((defined.locale.clone(), defined.is_icu)),
                        (None, locale) => Ok((locale.unwrap_or("C").to_owned(), locale.is_some())),
                    };
                }
                "locale" => locale = Some(option_text(option)?),
                "lc_collate" | "lc_ctype" => parts.push(option_text(option)?),
                "provider" => match option_text(option)?.to_lowercase().as_str() {
                    provider @ ("icu" | "libc") => is_icu = provider == "icu",
                    other => {
                        bail!(INVALID_OBJECT_DEFINITION, "unrecognized collation provider: {other}")
                    }
                },
                "deterministic" => {
                    refuse(!option_boolean(option)?, "a nondeterministic collation")?
                }
                // Indexes keep bytes, so no version of a collation can harm them.
                "version" => {}
                "from" => bail!(SYNTAX_ERROR, "conflicting or redundant options"),
                other => bail!(SYNTAX_ERROR, "collation attribute \"{other}\" not recognized"),
            }
        }
        let locale = match (locale, &parts[..]) {
            (Some(locale), []) => locale,
            (Some(_), _) => bail!(SYNTAX_ERROR, "conflicting or redundant options"),
            (None, [order, letters]) if !is_icu => {
                refuse(
                    order.contains('.') != letters.contains('.') || !is_of_bytes(letters),
                    "a collation of two locales",
                )?;
                order.clone()
            }
            _ => bail!(INVALID_OBJECT_DEFINITION, "parameter \"locale\" must be specified"),
        };
        if !is_icu {
            refuse(!is_of_bytes(&locale), format_args!("the C library's locale \"{locale}\""))?;
            return Ok((locale, false));
        }
        let locale = if locale.is_empty() { "und".to_owned() } else { locale.replace('_', "-") };
        check_locale(&locale).map(|()| (locale, true))
    }

    /// What COLLATE names for a value of this type. It can't be dropped from now on.
    pub async fn collation_named(
        &self,
        name: &[ast::Node],
        of: &Type,
    ) -> Result<Option<Collation>> {
        if name.is_empty() {
            return Ok(None);
        }
        let name = Name::from_parts(&strings(name))?;
        let collation = self.catalog().resolve_collation(&self.path, name.schema, name.name)?;
        if !of.is_collatable() {
            bail!(DATATYPE_MISMATCH, "collations are not supported by type {of}");
        }
        self.rely_on(&[collation.id()]).await?;
        Ok(Some(collation))
    }

    /// The same for a column or a domain, unless it is the default.
    pub async fn collation_of(
        &self,
        clause: &Option<Box<ast::CollateClause>>,
        of: &Type,
    ) -> Result<Option<Collation>> {
        let name = clause.as_ref().map_or(&[][..], |clause| &clause.collname);
        Ok(self.collation_named(name, of).await?.filter(|it| *it != Collation::DEFAULT))
    }
}

fn is_of_bytes(locale: &str) -> bool {
    ["C", "POSIX", "C.UTF-8", "C.utf8"].contains(&locale)
}
