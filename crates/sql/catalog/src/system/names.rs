//! Names to oids and back, for `regclass` and its kin.

use tidepool_types::{ObjectNames, Oid, Result, Text, bail};

use super::objects::{INPUT_FUNCTIONS, type_with_oid};
use super::*;
use crate::split_identifiers;

/// The schema, if any, and the name in `schema.name`.
fn split_name(text: &str) -> Result<(Option<String>, String)> {
    let mut parts = split_identifiers(text, '.').unwrap_or_default();
    match (parts.pop(), parts.pop(), parts.len()) {
        (Some(name), schema, 0 | 1) => Ok((schema, name)),
        _ => bail!(INVALID_NAME, "invalid name syntax"),
    }
}

impl Viewer {
    /// With the domain, if it names one.
    fn type_named(&self, text: &str) -> Result<(Type, Option<ObjectId>)> {
        let element = text.trim_end_matches(['[', ']', ' ']);
        if let Some(built_in) = Type::from_sql(text.trim_start_matches("pg_catalog.")) {
            return Ok((built_in, None));
        }
        let found = match split_name(element) {
            Ok((schema, name))
                if self.catalog.find_type(&self.path, schema.as_deref(), &name)?.is_none()
                    && let Some(array) =
                        self.catalog.find_array_type(&self.path, schema.as_deref(), &name) =>
            {
                return Ok((array, None));
            }
            Ok((schema, name)) => self.catalog.find_type(&self.path, schema.as_deref(), &name)?,
            Err(_) => None,
        };
        match found {
            Some(found) if !text.ends_with(']') => Ok((found.data_type, found.domain)),
            Some(found) if found.domain.is_none() => Ok((found.data_type.array(), None)),
            _ => bail!(UNDEFINED_OBJECT, "type \"{text}\" does not exist"),
        }
    }

    /// `name`, or `name(types)`.
    fn function_named(&self, text: &str) -> Result<Oid> {
        let (written, inputs) =
            text.split_once('(').map_or((text, None), |(name, rest)| (name, Some(rest)));
        let (schema, name) = split_name(written)?;
        if let Some(known) = INPUT_FUNCTIONS.iter().find(|known| known.1 == name) {
            return Ok(known.0);
        }
        let types = inputs.map(|inputs| {
            let names = inputs.trim_end().trim_end_matches(')').split(',').map(str::trim);
            names
                .filter(|it| !it.is_empty())
                .map(|it| self.type_named(it))
                .collect::<Result<Vec<_>>>()
        });
        let types = types.transpose()?;
        let found =
            self.catalog.find_functions_that(&self.path, schema.as_deref(), &name, |it| {
                types.as_ref().is_none_or(|types| crate::Parameter::are_of(it.inputs(), types))
            })?;
        match &found[..] {
            [function] => Ok(function.id.0),
            [] if tidepool_types::Function::exists(&name) => {
                bail!(
                    FEATURE_NOT_SUPPORTED,
                    "the oid of the built-in function {name} is not supported"
                )
            }
            [] => bail!(UNDEFINED_FUNCTION, "function \"{text}\" does not exist"),
            _ => bail!(AMBIGUOUS_FUNCTION, "more than one function named \"{text}\""),
        }
    }
}

impl ObjectNames for Viewer {
    fn lineage_of(&self, relation: Oid) -> Vec<tidepool_types::Value> {
        super::partitions::lineage(self, ObjectId(relation))
    }

    fn partition_tree(&self, relation: Oid) -> Vec<Vec<Value>> {
        super::partitions::tree(self, ObjectId(relation))
    }

    fn oid_of(&self, kind: &Type, text: &str) -> Result<Oid> {
        let Viewer { catalog, path, .. } = self;
        match kind {
            Type::RegClass => Ok(catalog.resolve_relation_text(path, text)?.id().0),
            Type::RegType => {
                let (of, domain) = self.type_named(text)?;
                Ok(domain.map_or(of.oid(), |id| id.0))
            }
            Type::RegNamespace | Type::RegRole if split_name(text)?.0.is_some() => {
                bail!(INVALID_NAME, "invalid name syntax")
            }
            Type::RegNamespace => match catalog.schema_named(&split_name(text)?.1) {
                Some(schema) => Ok(schema.id.0),
                None => bail!(INVALID_SCHEMA_NAME, "schema \"{text}\" does not exist"),
            },
            Type::RegRole => match catalog.role_named(&split_name(text)?.1) {
                Some(role) => Ok(role.id.0),
                None => bail!(UNDEFINED_OBJECT, "role \"{text}\" does not exist"),
            },
            _ => self.function_named(text),
        }
    }

    fn name_of(&self, kind: &Type, oid: Oid) -> Option<Text> {
        let (catalog, describer, id) = (&self.catalog, self.describer(), ObjectId(oid));
        let name = match (kind, catalog.function(id)) {
            (Type::RegClass, _) => describer.relation(id)?,
            (Type::RegType, _) if catalog.domain(id).is_some() => describer.defined_type(id)?,
            (Type::RegType, _) => match type_with_oid(catalog, oid)? {
                Type::Bpchar(_) => "character".to_owned(),
                other => describer.data_type(&other),
            },
            (Type::RegNamespace, _) => quote_identifier(&catalog.schema(id)?.name).into_owned(),
            (Type::RegRole, _) => quote_identifier(&catalog.role(id)?.name).into_owned(),
            (Type::RegProc, Some(function)) => describer.function(function),
            (_, Some(function)) => {
                format!("{}({})", describer.function(function), describer.input_list(function))
            }
            (_, None) => INPUT_FUNCTIONS.iter().find(|known| known.0 == oid)?.1.to_owned(),
        };
        Some(name.into())
    }
}
