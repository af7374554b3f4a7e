//! Which function a call means. Built-ins, those of extensions, the constructors of ranges and the
//! catalog's functions are ranked together, each in the place that the path gives its schema.

use std::sync::Arc;

use tidepool_catalog::{self as catalog, ObjectId};
use tidepool_types::{Cast, CastContext, Function, Parameter, Result, Signature, SqlState, Type};

use super::Binder;
use super::call::{Arguments, Candidate, PARAMETER_NAMES, SEQUENCE_FUNCTIONS};
use super::derived::constructor_of;

/// The built-ins that the binder assembles.
const ASSEMBLED: [(&str, &str); 6] = [
    ("pg_typeof", "any -> void"),
    ("enum_first", "anyenum -> void"),
    ("enum_last", "anyenum -> void"),
    ("enum_range", "anyenum -> void"),
    ("json_populate_record", "anyelement, json -> void"),
    ("jsonb_populate_record", "anyelement, jsonb -> void"),
];

#[derive(Clone)]
pub(super) enum Overload<'c> {
    BuiltIn,
    Extension(&'c Arc<catalog::Extension>),
    /// Of this range or multirange type.
    Constructor(Type),
    Defined(&'c Arc<catalog::Function>),
}

impl<'a> Binder<'a> {
    /// If there is only one kind of candidate, that is chosen, fit or not, for its own errors.
    pub(super) fn choose_overload(
        &self,
        schema: Option<&str>,
        name: &str,
        arguments: &Arguments<'_>,
    ) -> Result<Overload<'a>> {
        let (types, mut rivals) = (arguments.types(), Vec::new());
        let may_be_built_in = matches!(schema, None | Some("pg_catalog"))
            || (schema == Some("information_schema") && name.starts_with("_pg_"))
            || schema.is_some_and(|schema| self.has_overload_of_built_in(schema, name, &types));
        let mut fallback = may_be_built_in.then_some(Overload::BuiltIn);
        for function in self.functions_named(schema, name)? {
            let fitted = Candidate::fit(function, arguments, false);
            rivals.extend(
                fitted.map(|it| (function.schema, it.signature, Overload::Defined(function))),
            );
        }
        let is_built_in = may_be_built_in && Function::exists(name);
        let is_cast = name == "hstore" && matches!(types[..], [Type::Unknown | Type::Text]);
        let extension = self.catalog.find_extension(self.path(), schema, name);
        if let Some(extension) = extension.filter(|_| !is_cast && !is_built_in) {
            let signatures = Function::signatures(&format!("{}.{name}", extension.name), &types);
            let overload = Overload::Extension(extension);
            rivals
                .extend(signatures.into_iter().map(|it| (extension.schema, it, overload.clone())));
            fallback = Some(overload);
        }
        if let Some(found) = self.catalog.find_called_type(self.path(), schema, name)
            && found.domain.is_none()
            && !(matches!(found.data_type, Type::Range(_)) && types.len() == 1)
            && let Some(signature) = constructor_of(&found.data_type, &types)
        {
            let overload = Overload::Constructor(found.data_type);
            rivals.push((found.schema, signature, overload.clone()));
            fallback = if is_built_in { fallback } else { Some(overload) };
        }
        if let (Some(only), []) = (&fallback, &rivals[..]) {
            return Ok(only.clone());
        }
        // A program for version 15 may have its own `uuidv7()`, and must go on getting that.
        let gives_way = Function::is_newer(name)
            && rivals.iter().any(|it| arguments.choose(name, &[&it.1]).is_ok());
        if may_be_built_in && !gives_way {
            let signatures = self.built_in_signatures(name, arguments, &types).into_iter();
            rivals.extend(signatures.map(|it| (ObjectId::SYSTEM_SCHEMA, it, Overload::BuiltIn)));
        }
        let order = self.catalog.schemas_for_call(self.path(), schema);
        let place = |schema: ObjectId| order.iter().position(|&id| id == schema);
        let is_hidden = |(schema, signature, _): &&(ObjectId, Signature, Overload<'_>)| {
            let mut earlier = rivals.iter().filter(|it| place(it.0) < place(*schema));
            earlier.any(|it| it.1.wants_the_same(signature, types.len()))
        };
        let visible: Vec<_> = rivals.iter().filter(|it| !is_hidden(it)).collect();
        match (arguments.choose(name, &Vec::from_iter(visible.iter().map(|it| &it.1))), fallback) {
            (Ok(chosen), _) => Ok(visible[chosen].2.clone()),
            (Err(error), Some(fallback)) if error.state == SqlState::UNDEFINED_FUNCTION => {
                Ok(fallback)
            }
            (Err(error), _) => Err(error),
        }
    }

    /// As a dump names `strpos` or `max` of `citext`.
    fn has_overload_of_built_in(&self, schema: &str, name: &str, types: &[Type]) -> bool {
        let extension =
            types.iter().find_map(Type::extension).and_then(|it| self.catalog.extension_named(it));
        extension.is_some_and(|it| self.catalog.name_of(it.schema) == schema)
            && Function::resolve(name, types).is_ok_and(|it| it.extension().is_some())
    }

    fn built_in_signatures(
        &self,
        name: &str,
        arguments: &Arguments<'_>,
        types: &[Type],
    ) -> Vec<Signature> {
        let exactly = || Signature::new(types.to_vec(), Type::Void);
        let mut signatures = Function::signatures(name, types);
        if arguments.spread || !arguments.names.is_empty() {
            let known =
                PARAMETER_NAMES.iter().find(|it| name.starts_with(it.0)).map_or("", |it| it.1);
            let is_known =
                |name: &&str| known.split(' ').any(|it| it.split('=').next() == Some(name));
            let fits = |it: &Signature| {
                (!arguments.spread || it.variadic && it.parameters.len() == types.len())
                    && arguments.names.iter().all(is_known)
            };
            return Vec::from_iter(signatures.iter().any(fits).then(exactly));
        }
        let declared = SEQUENCE_FUNCTIONS.iter().chain(&ASSEMBLED).filter(|known| known.0 == name);
        signatures.extend(declared.map(|known| Signature::declare(known.1)));
        for hosted in self.environment.host_functions.iter().filter(|known| known.name == name) {
            // Here `any` stands for PostgreSQL's overloads that take names and those that take oids.
            let mut signature = Signature::declare(hosted.signature);
            for (parameter, given) in signature.parameters.iter_mut().zip(types) {
                if *parameter == Parameter::Any {
                    *parameter = Parameter::Exact(given.clone());
                }
            }
            signatures.push(signature);
        }
        // PostgreSQL has a function named like the type for each cast that does not go through text.
        if let (Ok(Some(to)), [from]) = (Type::from_name(name), types)
            && (*from == Type::Unknown || from.is_string() == to.is_string())
            && Type::from_oid(from.oid()).is_some()
            && Cast::find(from, &to, CastContext::Explicit).is_some()
            && !signatures.iter().any(|it| it.wants_the_same(&exactly(), 1))
        {
            signatures.push(exactly());
        }
        signatures
    }
}
